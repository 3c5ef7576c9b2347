//! Which past balances the nodes keep; see `docs/feeds.md`.

use crate::{Movement, Outcome, Transaction};

impl Transaction {
    /// Returns the movement whose two accounts' balances every node records after the block in which this
    /// transaction has `outcome`. That is so for one in 256 payments, whatever the rate.
    #[inline]
    pub fn find_sampled_movement(&self, outcome: Outcome) -> Option<Movement> {
        if self.get_id().0[0] != 0 {
            return None;
        }
        let is_in_both_feeds = match self.is_instant_payment() {
            true => outcome == Outcome::Reserved,
            false => outcome == Outcome::Settled,
        };
        self.get_body().get_movement().filter(|_| is_in_both_feeds)
    }
}
