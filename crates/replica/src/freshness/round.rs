//! One round of the prover: a tree of nonces, and the answers to its root.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatrena_types::{
    Committee, Digest, HeadBound, HeadProof, Height, PeerIndex, Signature, ValidatorIndex,
};

/// A proof with a longer path is not accepted. It allows for a chain of ten busy followers.
pub(super) const MAX_PATH_LENGTH: usize = 256;

/// Who gets the proof of a leaf.
pub(super) enum Recipient<R> {
    Client(R),
    Follower(PeerIndex),
}

pub(super) struct NonceTree {
    /// From the leaves to the root. The last node of an odd level moves up unchanged.
    levels: Vec<Vec<Digest>>,
}

impl NonceTree {
    /// `leaves` must not be empty.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let hash_level = |level: &Vec<Digest>| {
            let hash_pair = |pair: &[Digest]| pair.iter().copied().reduce(HeadProof::hash_siblings);
            (level.len() > 1).then(|| level.chunks(2).filter_map(hash_pair).collect())
        };
        Self {
            levels: std::iter::successors(Some(leaves), hash_level).collect(),
        }
    }

    pub fn get_root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn get_leaf(&self, index: usize) -> Digest {
        self.levels[0][index]
    }

    pub fn iter_siblings(&self, index: usize) -> impl Iterator<Item = Digest> {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(move |(depth, level)| level.get((index >> depth) ^ 1).copied())
    }
}

pub(super) struct Round<R> {
    pub started_at: Duration,
    /// Its leaves are the nonces of `recipients`, and then that of this node.
    pub tree: NonceTree,
    pub recipients: Vec<Recipient<R>>,
    /// The root of the previous round, if that was unfinished. It is the sibling of the tree, so a proof of
    /// this round also proves that one, and no lost message needs to be repeated.
    pub previous_root: Option<Digest>,
    pub root: Digest,
    /// Only the first answer of each is verified.
    responders: BTreeSet<PeerIndex>,
    /// A validator's verified signatures.
    signatures: Vec<(ValidatorIndex, Height, Signature)>,
    /// The first immediate bound of each validator. They are verified together, once all have arrived.
    immediate_signatures: BTreeMap<ValidatorIndex, (Height, Signature)>,
    /// A validator's verified immediate proof, or a follower's verified proof with the lowest height.
    proof: Option<HeadProof>,
}

impl<R> Round<R> {
    pub fn new(
        started_at: Duration,
        tree: NonceTree,
        recipients: Vec<Recipient<R>>,
        previous_root: Option<Digest>,
    ) -> Self {
        Self {
            started_at,
            root: previous_root
                .into_iter()
                .fold(tree.get_root(), HeadProof::hash_siblings),
            tree,
            recipients,
            previous_root,
            responders: BTreeSet::new(),
            signatures: Vec::new(),
            immediate_signatures: BTreeMap::new(),
            proof: None,
        }
    }

    pub fn discard_answers(&mut self) {
        (self.responders, self.signatures, self.proof) = Default::default();
        self.immediate_signatures.clear();
    }

    pub fn add_signature(
        &mut self,
        committee: &Committee,
        signer: ValidatorIndex,
        bound: HeadBound,
        signature: Signature,
    ) {
        if bound.is_immediate {
            self.add_immediate_signature(committee, signer, bound.height, signature);
        } else if self.responders.insert(signer.into())
            && committee.verify_signature(signer, &bound, &signature)
        {
            self.signatures.push((signer, bound.height, signature));
        }
    }

    fn add_immediate_signature(
        &mut self,
        committee: &Committee,
        signer: ValidatorIndex,
        height: Height,
        signature: Signature,
    ) {
        if !committee.get_voters().contains(signer)
            || self.immediate_signatures.contains_key(&signer)
        {
            return;
        }
        self.immediate_signatures
            .insert(signer, (height, signature));
        if self.immediate_signatures.len() == committee.get_voter_count() {
            let signatures = self.immediate_signatures.iter();
            let proof = HeadProof {
                path: Vec::new(),
                signatures: signatures
                    .map(|(&signer, &(height, signature))| (signer, height, signature))
                    .collect(),
                is_immediate: true,
            };
            self.proof = proof
                .verify_nonce(self.root, committee)
                .is_ok()
                .then_some(proof);
        }
    }

    pub fn add_proof(&mut self, committee: &Committee, upstream: PeerIndex, proof: HeadProof) {
        if self.responders.insert(upstream)
            && proof.path.len() <= MAX_PATH_LENGTH
            && self
                .proof
                .as_ref()
                .is_none_or(|known| proof.get_height() < known.get_height())
            && proof.verify_nonce(self.root, committee).is_ok()
        {
            self.proof = Some(proof);
        }
    }

    pub fn is_answered(&self, quorum: usize) -> bool {
        self.proof.is_some() || self.signatures.len() >= quorum
    }

    /// Returns a proof of the root whose height is at most `finalized_height`. A Byzantine validator may sign
    /// any height, so a greater one must not end the round.
    pub fn find_proof(&self, quorum: usize, finalized_height: Height) -> Option<HeadProof> {
        if let Some(proof) = &self.proof
            && proof.get_height() <= finalized_height
        {
            return Some(proof.clone());
        }
        let reached = self
            .signatures
            .iter()
            .filter(|signature| signature.1 <= finalized_height);
        (reached.clone().count() >= quorum).then(|| {
            let mut signatures = Vec::from_iter(reached.copied().take(quorum));
            signatures.sort_unstable_by_key(|signature| signature.0);
            HeadProof {
                path: Vec::new(),
                signatures,
                is_immediate: false,
            }
        })
    }
}
