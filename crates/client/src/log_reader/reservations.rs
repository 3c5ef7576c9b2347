//! Joins the resolutions of a log's blocks with their transactions, which earlier blocks have.

use std::collections::HashMap;

use vatrena_types::{Digest, Outcome, Resolution, Transaction};

use super::VerifiedBlock;
use crate::{Client, LogContent, ReadError};

/// The open reservations of the blocks that a reader has seen.
#[derive(Default)]
pub struct OpenReservations(HashMap<Digest, Transaction>);

impl OpenReservations {
    /// Records the reservations of `block`, and returns each of its resolutions with its `Reserve`. It reads the
    /// block of a `Reserve` that it has not seen.
    pub async fn join_resolutions(
        &mut self,
        client: &Client,
        block: &VerifiedBlock,
    ) -> Result<Vec<(Transaction, Resolution)>, ReadError> {
        self.add_reservations(block);
        for Resolution { origin, .. } in &block.resolutions {
            if !self.0.contains_key(&origin.transaction_id) {
                let mut reader = client.read_log(origin.height.0, LogContent::Outcomes);
                self.add_reservations(&reader.read_block().await?);
            }
        }
        let join_resolution = |resolution: &Resolution| {
            let reserve = self.0.remove(&resolution.origin.transaction_id);
            (
                reserve.expect("a certified resolution names the block of its reservation"),
                *resolution,
            )
        };
        Ok(block.resolutions.iter().map(join_resolution).collect())
    }

    fn add_reservations(&mut self, block: &VerifiedBlock) {
        for (transaction, &outcome) in block.iter_transactions().zip(&block.outcomes) {
            if outcome == Outcome::Reserved {
                // A copy, so that the batch is released.
                self.0
                    .insert(transaction.get_id(), transaction.copy_undecoded());
            }
        }
    }
}
