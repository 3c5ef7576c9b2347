//! Whether a node votes, and who its peers are.

use std::sync::Arc;

use vatrena_types::{PublicKey, Signer, ValidatorIndex};

#[derive(Debug, Clone)]
pub enum Role {
    /// Runs consensus, owns a lane and signs execution results.
    Validator(Arc<Signer>),
    /// Copies the finalized log from its upstreams, executes it and serves reads.
    Follower,
}

impl Role {
    pub fn get_signer(&self) -> Option<&Signer> {
        match self {
            Self::Validator(signer) => Some(signer.as_ref()),
            Self::Follower => None,
        }
    }

    /// Returns the validator's index, which is also the index of its lane.
    pub fn get_validator_index(&self) -> Option<ValidatorIndex> {
        self.get_signer().map(Signer::get_index)
    }

    pub fn is_validator(&self) -> bool {
        matches!(self, Self::Validator(_))
    }
}

/// A node that may connect on the bulk plane. A node lists the validators in genesis order, then its
/// other upstreams, then its followers; a [`PeerIndex`](vatrena_types::PeerIndex) is an index into that list.
#[derive(Debug, Clone)]
pub struct Peer {
    pub key: PublicKey,
    /// Where this node can dial the peer.
    pub bulk_address: Option<String>,
    /// Whether this node asks the peer for data: a validator asks the other validators and the nodes
    /// that hand the previous epoch over, and a follower its upstreams.
    pub is_source: bool,
}
