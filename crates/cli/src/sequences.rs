//! What a command proves about a sequence: that a generated one is unused, or that one is retired.

use std::time::Duration;

use anyhow::Result;
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_types::{AccountId, Transaction};

use crate::session::{Instruction, Session};

/// After this time, a generated sequence is replaced by one that needs no lookup.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

impl Session {
    /// Returns a sequence that no transaction of the instruction's payer has used.
    ///
    /// The state file and its token may be those of a machine's snapshot, so its next sequence counts only if it is proven unused.
    /// Otherwise a repetition with that sequence could report the outcome of an earlier, equal instruction.
    pub async fn generate_sequence(
        &self,
        instruction: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<u64> {
        let sequence = self.state_file.reserve_sequence(instruction.payer)?;
        // It has expired, and only lets a credential with the scope `submit` learn the absence.
        let body = instruction.create_body(self.chain_id, key, sequence);
        let proof = Transaction::sign_with_nonce(body, None, rand::random(), &[], key)?;
        let lookup = (self.get_reader()).get_settlement_as_payer(proof.get_claim(), None, &proof);
        match tokio::time::timeout(LOOKUP_TIMEOUT, lookup).await {
            Ok(Ok(None)) => Ok(sequence),
            _ => {
                self.state_file
                    .reset_sequences(instruction.payer, sequence)?;
                self.state_file.reserve_sequence(instruction.payer)
            }
        }
    }

    /// Returns whether `sequence` is proven to be unusable, although no transaction has consumed it.
    pub async fn is_sequence_retired(
        &self,
        payer: AccountId,
        sequence: u64,
    ) -> Result<bool, ReadError> {
        let proof = self.get_reader().get_account_with_sequences(payer).await?;
        let sequences = proof.and_then(|proof| proof.sequences);
        // The absence is at or above the height of the account's proof.
        Ok(
            sequences.is_some_and(|sequences| sequences.contains_sequence(sequence))
                && self
                    .get_reader()
                    .get_settlement(payer, sequence)
                    .await?
                    .is_none(),
        )
    }
}
