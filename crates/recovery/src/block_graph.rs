//! The headers of all reports, linked by their hashes, with the certificates that verify.

use std::collections::BTreeMap;

use vatrena_types::{BlockHeader, Committee, Digest, FinalizedBlock, Genesis, Height};

use crate::{BlockCertificate, ChainHashes};

#[derive(Default)]
pub(crate) struct BlockGraph {
    committees: Vec<Committee>,
    headers: BTreeMap<Digest, BlockHeader>,
    /// By block hash, at most one of each kind. The first block of an epoch needs none, and has an entry.
    certificates: BTreeMap<Digest, Vec<BlockCertificate>>,
    /// By the hash of a boundary block, that of a certified padding block above it.
    paddings: BTreeMap<Digest, Digest>,
}

impl BlockGraph {
    /// Adds the committee of `epoch`, and the two blocks that its change proves.
    pub fn add_epoch(&mut self, epoch: &Genesis) {
        let committee = epoch.build_committee();
        let first_header = BlockHeader::create_genesis(&committee);
        self.committees.push(committee);
        if let Some(change) = epoch.get_last_change() {
            self.certificates
                .entry(first_header.get_hash())
                .or_default();
            self.add_headers(&[change.boundary.clone(), first_header]);
            self.add_certificate(&BlockCertificate::Results(change.certificate.clone()));
        }
    }

    pub fn add_headers(&mut self, headers: &[BlockHeader]) {
        self.headers.extend(
            headers
                .iter()
                .map(|header| (header.get_hash(), header.clone())),
        );
    }

    /// Returns whether the block of `certificate` now has a valid one of that kind.
    pub fn add_certificate(&mut self, certificate: &BlockCertificate) -> bool {
        let (block, kind) = (certificate.get_block(), std::mem::discriminant(certificate));
        let is_equivalent = |known: &BlockCertificate| {
            std::mem::discriminant(known) == kind && known.get_block() == block
        };
        if self.get_certificates(&block.1).iter().any(is_equivalent) {
            return true;
        }
        let is_valid = self
            .committees
            .iter()
            .any(|committee| certificate.is_valid(committee));
        if is_valid {
            let logged_hash = self
                .iter_ancestors(&block.1)
                .next()
                .map(BlockHeader::get_hash);
            self.paddings.extend(
                logged_hash
                    .filter(|&hash| hash != block.1)
                    .map(|hash| (hash, block.1)),
            );
            self.certificates
                .entry(block.1)
                .or_default()
                .push(certificate.clone());
        }
        is_valid
    }

    pub fn get_certificates(&self, hash: &Digest) -> &[BlockCertificate] {
        self.certificates.get(hash).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the padding by which a certificate proves the block with `hash`.
    pub fn iter_padding(&self, hash: Digest) -> impl Iterator<Item = &BlockHeader> {
        let last = self
            .paddings
            .get(&hash)
            .and_then(|hash| self.headers.get(hash));
        std::iter::successors(last, |header| self.headers.get(&header.parent))
            .take_while(|header| header.is_padding())
    }

    pub fn find_header(&self, height: Height, hash: &Digest) -> Option<&BlockHeader> {
        self.headers
            .get(hash)
            .filter(|header| header.height == height)
    }

    /// Iterates from the block with `hash` down to the first missing header, without padding.
    pub fn iter_ancestors(&self, hash: &Digest) -> impl Iterator<Item = &BlockHeader> {
        std::iter::successors(self.headers.get(hash), |header| {
            self.headers.get(&header.parent)
        })
        .filter(|header| !header.is_padding())
    }

    /// Returns the known hashes of `tip` and its ancestors. They follow from the headers, and from each of
    /// `known_chains` below a block that it has in common with them.
    pub fn collect_chain(
        &self,
        tip: (Height, Digest),
        known_chains: &[&ChainHashes],
    ) -> ChainHashes {
        let (mut chain, mut unmerged) = (ChainHashes::from([tip]), known_chains.to_vec());
        let mut next = Some(tip);
        while let Some((height, hash)) = next {
            for known in unmerged.extract_if(.., |known| known.get(&height) == Some(&hash)) {
                for (&height, &hash) in known.range(..height) {
                    chain.entry(height).or_insert(hash);
                }
            }
            if let Some(header) = self.find_header(height, &hash).filter(|_| height > 1) {
                chain.insert(height - 1, header.parent);
            }
            next = chain
                .range(..height)
                .next_back()
                .map(|(&height, &hash)| (height, hash));
        }
        chain
    }

    /// Returns the descendants of `tip` up to the certified one with the highest rank. As in a view change,
    /// that one extends every block that may have been committed.
    pub fn find_extension(&self, (height, hash): (Height, Digest)) -> ChainHashes {
        let certified = self
            .certificates
            .keys()
            .filter_map(|hash| self.headers.get(hash));
        let mut candidates = Vec::from_iter(certified.filter(|header| header.height > height));
        // Within a round, a fast certificate ranks lowest.
        candidates
            .sort_by_key(|header| (header.view, header.round, !self.has_only_fast_lock(header)));
        let extension = candidates.iter().rev().find_map(|candidate| {
            let candidate_hash = candidate.get_hash();
            let ancestors = self.iter_ancestors(&candidate_hash);
            let path = Vec::from_iter(ancestors.take_while(|header| header.height > height));
            let blocks = path.iter().map(|header| (header.height, header.get_hash()));
            (path.last()?.parent == hash).then(|| blocks.collect())
        });
        extension.unwrap_or_default()
    }

    fn has_only_fast_lock(&self, header: &BlockHeader) -> bool {
        matches!(
            self.get_certificates(&header.get_hash()),
            [BlockCertificate::Lock(lock)] if lock.is_fast()
        )
    }

    /// Returns the blocks of `chain` that a certificate proves, directly or through hash links, highest first.
    pub fn list_proven_blocks(&self, chain: &ChainHashes) -> Vec<FinalizedBlock> {
        let mut blocks = Vec::<FinalizedBlock>::new();
        for (&height, hash) in chain.iter().rev() {
            let has_proven_child = blocks
                .last()
                .is_some_and(|child| child.header.parent == *hash);
            if let Some(header) = self.find_header(height, hash)
                && !header.is_padding()
                && (has_proven_child
                    || self.certificates.contains_key(hash)
                    || self.paddings.contains_key(hash))
            {
                let certificate =
                    self.get_certificates(hash)
                        .iter()
                        .find_map(|certificate| match certificate {
                            BlockCertificate::Commit(commit) => Some(commit.clone()),
                            _ => None,
                        });
                blocks.push(FinalizedBlock {
                    header: header.clone(),
                    certificate,
                });
            }
        }
        blocks
    }
}
