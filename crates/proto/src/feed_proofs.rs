//! The compression of the proofs in a page of a feed.

use vatrena_types::{MAX_FEED_PAGE_ENTRIES, SettlementProof, decode};

use crate::GetFeedResponse;

/// Exceeds the size of any proof.
const MAX_SHARED_PROOF_BYTES: usize = 4_096;

impl GetFeedResponse {
    /// Removes from each proof the end that it shares with the previous one. Within a batch, that is the
    /// block's header, the batch's path and the upper part of the result's path.
    pub fn compress_proofs(&mut self) {
        let mut previous_proof = prost::bytes::Bytes::new();
        for entry in &mut self.entries {
            let byte_pairs = entry.proof.iter().rev().zip(previous_proof.iter().rev());
            let shared_bytes = byte_pairs
                .take_while(|(own, previous)| own == previous)
                .count();
            previous_proof = entry.proof.clone();
            entry.proof.truncate(entry.proof.len() - shared_bytes);
            self.shared_proof_bytes.push(shared_bytes as u32);
        }
    }

    /// Reverses [`Self::compress_proofs`], or returns why the page is malformed.
    pub fn decode_proofs(&self) -> Result<Vec<SettlementProof>, String> {
        let entry_count = self.entries.len();
        if entry_count > MAX_FEED_PAGE_ENTRIES {
            return Err(format!(
                "the page has {entry_count} entries, expected at most {MAX_FEED_PAGE_ENTRIES}"
            ));
        }
        let (mut encoding, mut proofs) = (Vec::new(), Vec::with_capacity(entry_count));
        for (index, entry) in self.entries.iter().enumerate() {
            let shared_bytes = self
                .shared_proof_bytes
                .get(index)
                .map_or(0, |&count| count as usize);
            if shared_bytes > encoding.len().min(MAX_SHARED_PROOF_BYTES) {
                return Err(format!(
                    "entry {index} shares {shared_bytes} bytes with a proof of {} bytes",
                    encoding.len()
                ));
            }
            encoding.splice(..encoding.len() - shared_bytes, entry.proof.iter().copied());
            proofs.push(decode(&encoding).map_err(|error| error.to_string())?);
        }
        Ok(proofs)
    }
}
