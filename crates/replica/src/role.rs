//! What a node is in one epoch: whether it votes, and who its peers are.

use std::sync::Arc;

use vatrena_types::{Committee, Genesis, Parameters, PublicKey, SecretKey, Signer, ValidatorIndex};

/// Everything that a change can alter for a node. A thread that keeps a part of it must look for an update
/// after it has received an input, and before it handles that: the sender may already be in the next epoch.
#[derive(Debug, Clone)]
pub struct Membership {
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
    /// The parameters of `genesis` with the node's lower bounds. They set timers, and never a result.
    pub timing: Parameters,
    /// The member that runs this node. It is a follower unless that member is active.
    pub member: Option<ValidatorIndex>,
    pub role: Role,
    /// A change has replaced a key of `member`, and the node does not have the new one.
    pub lacks_key: bool,
    /// Authenticates connections. Only `role` has the voting key.
    pub transport_key: SecretKey,
    /// Never shorter than in an earlier epoch of the same process, so every queued index stays valid.
    pub peers: Arc<[Peer]>,
}

impl Membership {
    pub fn get_epoch(&self) -> u64 {
        self.genesis.get_epoch()
    }

    /// Returns, for each peer, whether it may be asked for data.
    pub fn list_sources(&self) -> Vec<bool> {
        self.peers.iter().map(|peer| peer.is_source).collect()
    }

    /// Returns `member`, unless a change has replaced the transport key of this node.
    pub fn get_connectable_member(&self) -> Option<ValidatorIndex> {
        let own_key = self.transport_key.get_public_key();
        self.member
            .filter(|&member| self.genesis.validators[member].get_transport_key() == own_key)
    }

    /// Returns false if a change has replaced a key that this node needs.
    pub fn has_current_keys(&self) -> bool {
        self.member.is_none_or(|member| {
            self.get_connectable_member().is_some()
                && (self.role.is_validator() || !self.genesis.is_active_member(member))
        })
    }
}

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

    pub fn get_voting_key(&self) -> Option<&PublicKey> {
        let signer = self.get_signer()?;
        signer.get_committee().get_key(signer.get_index())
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

#[cfg(test)]
impl Membership {
    /// Returns the membership of a follower of `network`.
    pub(crate) fn create_follower(
        network: &vatrena_types::testing::TestNetwork,
        peers: &[Peer],
    ) -> Self {
        Self {
            genesis: Arc::new(network.genesis.clone()),
            committee: network.committee.clone(),
            timing: network.genesis.parameters,
            member: None,
            role: Role::Follower,
            lacks_key: false,
            transport_key: vatrena_types::testing::derive_key("follower"),
            peers: peers.into(),
        }
    }
}
