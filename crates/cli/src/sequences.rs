//! Generated sequences, and the proof that a sequence is retired.

use anyhow::Result;
use vatrena_client::{ReadError, Settled, Submission, SubmitError};
use vatrena_types::{AccountId, Outcome};

use crate::client_state::SequenceStep;
use crate::output::warn_on_error;
use crate::session::Session;

impl Session {
    /// Returns a sequence for a new transaction of `payer`.
    pub fn generate_sequence(&self, payer: AccountId) -> Result<SequenceStep> {
        // Transaction version 7 belongs to the same protocol version as payment ids.
        let can_skip = self.genesis.get_rules().has_payment_ids();
        self.state_file.reserve_sequence(payer, can_skip)
    }

    /// Returns whether `result` reports that the sequence of `submission` is retired, and that is proven. After such
    /// a report, the run of that sequence is abandoned.
    pub async fn prove_retirement(
        &self,
        submission: &Submission,
        result: &Result<Settled, SubmitError>,
    ) -> bool {
        let Err(SubmitError::NoEffect {
            reported_outcome: Some(Outcome::SequenceUsed | Outcome::SequenceRetired),
            ..
        }) = result
        else {
            return false;
        };
        let body = submission.get_transaction().get_body();
        warn_on_error(self.state_file.reset_sequences(body.payer, body.sequence));
        matches!(self.is_sequence_retired(submission).await, Ok(true))
    }

    /// Returns whether the sequence of `submission` is proven unusable, although no transaction has consumed it.
    async fn is_sequence_retired(&self, submission: &Submission) -> Result<bool, ReadError> {
        let (client, transaction) = (self.get_reader(), submission.get_transaction().clone());
        let body = transaction.get_body();
        let is_unusable = match client.get_account_with_sequences(body.payer).await {
            Err(error) if error.is_outside_scope() => {
                submission.confirm_unusable_sequence().await
                    && client.get_head_height().await.is_ok()
            }
            proof => proof?
                .and_then(|proof| proof.sequences)
                .is_some_and(|set| set.contains_sequence(body.sequence)),
        };
        // The absence is at or above the height at which the sequence was unusable.
        let lookup = client.get_settlement_as_payer(transaction.get_claim(), None, &transaction);
        Ok(is_unusable && lookup.await?.is_none())
    }
}
