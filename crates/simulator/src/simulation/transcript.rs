//! Everything that has been created or signed so far. The checker and the adversary both read it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatrena_consensus::{Blame, FastVote, VoteCertificate, VoterSetVote, get_fast_threshold};
use vatrena_types::{
    Batch, BatchHeader, BatchId, BlockHeader, BlockRef, Certificate, CommitVote, Committee, Digest,
    Signature, Signer, Statement, ValidatorIndex, ValidatorSet, Vote,
};

/// The honest signatures on one statement.
struct Signatures {
    /// How many complete a certificate together with the Byzantine validators.
    honest_quorum: usize,
    entries: Vec<(ValidatorIndex, Signature)>,
}

impl Signatures {
    fn is_complete(&self) -> bool {
        self.entries.len() == self.honest_quorum
    }
}

/// The honest signatures on statements of one type.
pub(super) struct SignatureLog<K> {
    /// That of an ordinary certificate.
    honest_quorum: usize,
    signatures: BTreeMap<K, Signatures>,
}

impl<K: Ord + Copy> SignatureLog<K> {
    fn new(honest_quorum: usize) -> Self {
        Self {
            honest_quorum,
            signatures: BTreeMap::new(),
        }
    }

    /// Returns whether this signature is the one that makes a certificate possible.
    pub fn add_signature(&mut self, key: K, signer: ValidatorIndex, signature: Signature) -> bool {
        self.add_to_quorum(key, signer, signature, self.honest_quorum)
    }

    fn add_to_quorum(
        &mut self,
        key: K,
        signer: ValidatorIndex,
        signature: Signature,
        honest_quorum: usize,
    ) -> bool {
        let signatures = self.signatures.entry(key).or_insert(Signatures {
            honest_quorum,
            entries: Vec::new(),
        });
        if signatures.is_complete() || signatures.entries.iter().any(|(known, _)| *known == signer)
        {
            return false;
        }
        signatures.entries.push((signer, signature));
        signatures.is_complete()
    }

    /// Iterates, in ascending order, over the keys for which a certificate is possible.
    pub fn iter_certified_keys(&self) -> impl DoubleEndedIterator<Item = K> {
        (self.signatures.iter())
            .filter(|(_, signatures)| signatures.is_complete())
            .map(|(key, _)| *key)
    }

    fn build_certificate<'a, T: Statement>(
        &self,
        key: K,
        statement: T,
        byzantine: impl IntoIterator<Item = &'a Signer>,
    ) -> Option<Certificate<T>> {
        let honest_signatures =
            (self.signatures.get(&key)).filter(|signatures| signatures.is_complete())?;
        let mut signatures = honest_signatures.entries.clone();
        signatures.extend(
            (byzantine.into_iter())
                .map(|attacker| (attacker.get_index(), attacker.sign_statement(&statement))),
        );
        signatures.sort_unstable();
        Some(Certificate {
            statement,
            signatures,
        })
    }
}

pub(super) struct BatchRecord {
    pub header: BatchHeader,
    pub is_valid: bool,
    pub sealed_at: Duration,
}

pub(super) struct Transcript {
    pub byzantine_signers: Vec<Signer>,
    pub genesis: BlockHeader,
    pub headers: BTreeMap<Digest, BlockHeader>,
    /// The order in which the headers were proposed.
    header_positions: BTreeMap<Digest, usize>,
    pub batches: BTreeMap<BatchId, BatchRecord>,
    pub votes: SignatureLog<BlockRef>,
    fast_votes: SignatureLog<BlockRef>,
    pub commit_votes: SignatureLog<BlockRef>,
    /// By view.
    pub blames: SignatureLog<u64>,
}

impl Transcript {
    pub fn new(committee: &Committee, byzantine_signers: Vec<Signer>) -> Self {
        let honest_quorum = committee.get_quorum() - byzantine_signers.len();
        let genesis = BlockHeader::create_genesis(committee);
        Self {
            byzantine_signers,
            headers: BTreeMap::from([(genesis.get_hash(), genesis.clone())]),
            header_positions: BTreeMap::from([(genesis.get_hash(), 0)]),
            genesis,
            batches: BTreeMap::new(),
            votes: SignatureLog::new(honest_quorum),
            fast_votes: SignatureLog::new(honest_quorum),
            commit_votes: SignatureLog::new(honest_quorum),
            blames: SignatureLog::new(honest_quorum),
        }
    }

    pub fn record_header(&mut self, header: &BlockHeader) {
        (self.header_positions.entry(header.get_hash())).or_insert(self.headers.len());
        self.headers.insert(header.get_hash(), header.clone());
    }

    /// Returns the voter set that the parent of an accepted `block` has named for it.
    pub fn find_voter_set(&self, block: BlockRef) -> Option<ValidatorSet> {
        let parent = &self.headers[&self.headers[&block.hash].parent];
        parent
            .child_setting
            .get_voter_set()
            .filter(|_| block.round > 0)
    }

    fn iter_byzantine_members(&self, members: ValidatorSet) -> impl Iterator<Item = &Signer> {
        (self.byzantine_signers.iter()).filter(move |signer| members.contains(signer.get_index()))
    }

    /// Returns whether this fast vote is the one that makes a certificate possible.
    pub fn add_fast_vote(
        &mut self,
        committee: &Committee,
        block: BlockRef,
        signer: ValidatorIndex,
        signature: Signature,
    ) -> bool {
        let members = self.find_voter_set(block).unwrap_or(committee.get_voters());
        let honest_quorum = get_fast_threshold(committee, members.len())
            - self.iter_byzantine_members(members).count();
        (self.fast_votes).add_to_quorum(block, signer, signature, honest_quorum)
    }

    pub fn get_header_position(&self, hash: &Digest) -> usize {
        self.header_positions[hash]
    }

    pub fn record_batch(&mut self, batch: &Batch, is_valid: bool, sealed_at: Duration) {
        let record = BatchRecord {
            header: *batch.get_header(),
            is_valid,
            sealed_at,
        };
        self.batches.insert(batch.get_id(), record);
    }

    /// Returns the batches that `header` orders, or the first of them that no one ever sealed.
    pub fn list_ordered_batches(&self, header: &BlockHeader) -> Result<Vec<BatchId>, BatchId> {
        let mut ids = Vec::new();
        for (lane, entry) in header.iter_advanced_lanes() {
            let mut id = entry.get_tip_id(lane);
            for _ in 0..entry.batch_count {
                ids.push(id);
                id = self.batches.get(&id).ok_or(id)?.header.get_parent_id();
            }
        }
        Ok(ids)
    }

    /// Returns whether one of two accepted blocks is the other or extends it.
    pub fn share_chain(&self, first: BlockRef, second: BlockRef) -> bool {
        let (lower, higher) = if first.height < second.height {
            (first, second)
        } else {
            (second, first)
        };
        let mut header = &self.headers[&higher.hash];
        while header.height > lower.height {
            header = &self.headers[&header.parent];
        }
        header.get_ref() == lower
    }

    /// Returns up to `count` of the highest blocks below `view` for which a certificate of votes or
    /// of fast votes is possible, highest first.
    pub fn list_certified_blocks(&self, view: u64, count: usize) -> Vec<BlockRef> {
        let mut blocks = Vec::new();
        for log in [&self.votes, &self.fast_votes] {
            let keys = log.iter_certified_keys().rev();
            blocks.extend(keys.filter(|block| block.view < view).take(count));
        }
        blocks.sort_unstable_by(|left, right| right.cmp(left));
        blocks.dedup();
        blocks.truncate(count);
        blocks
    }

    /// Returns the fast certificate of `block` if that is preferred or the only one.
    pub fn build_vote_certificate(
        &self,
        block: BlockRef,
        prefers_fast: bool,
    ) -> Option<VoteCertificate> {
        let signers = &self.byzantine_signers;
        let build_fast = || {
            let log = &self.fast_votes;
            log.signatures.get(&block)?;
            Some(match self.find_voter_set(block) {
                None => VoteCertificate::Fast(
                    log.build_certificate(block, FastVote(block), signers)?
                        .into(),
                ),
                Some(members) => {
                    let (statement, signers) = (
                        VoterSetVote { block, members },
                        self.iter_byzantine_members(members),
                    );
                    VoteCertificate::VoterSet(
                        log.build_certificate(block, statement, signers)?.into(),
                    )
                }
            })
        };
        let build_ordinary = || {
            let certificate = self.votes.build_certificate(block, Vote(block), signers)?;
            Some(VoteCertificate::Ordinary(Arc::new(certificate)))
        };
        match prefers_fast {
            true => build_fast().or_else(build_ordinary),
            false => build_ordinary().or_else(build_fast),
        }
    }

    /// Iterates over the sealed batches of `lane`, highest first.
    pub fn iter_lane_batches(
        &self,
        lane: ValidatorIndex,
    ) -> impl Iterator<Item = (&BatchId, &BatchRecord)> {
        let get_bound = |height| BatchId {
            lane,
            height,
            digest: Digest::ZERO,
        };
        self.batches.range(get_bound(0)..get_bound(u64::MAX)).rev()
    }

    pub fn build_commit_certificate(&self, block: BlockRef) -> Option<Certificate<CommitVote>> {
        (self.commit_votes).build_certificate(block, CommitVote(block), &self.byzantine_signers)
    }

    pub fn build_blame_certificate(&self, view: u64) -> Option<Certificate<Blame>> {
        (self.blames).build_certificate(view, Blame { view }, &self.byzantine_signers)
    }
}
