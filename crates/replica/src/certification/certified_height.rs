//! The newest block whose results are known to be certified. It releases the lane windows.
//!
//! A validator that lags must know that block without executing it, or it stops attesting. It cannot
//! verify the signatures that its peers broadcast, since they do not include the signed header. But a
//! quorum of senders includes as many correct executors as a certificate does, so it counts as one.

use std::collections::BTreeMap;

use vatrena_types::{Committee, Height, ValidatorIndex};

#[derive(Debug, Default)]
pub(super) struct CertifiedHeight {
    /// For each voter, the highest block for whose results it has sent a signature in this epoch.
    signed_heights: BTreeMap<ValidatorIndex, Height>,
    height: Height,
    reported_height: Height,
}

impl CertifiedHeight {
    /// A replaced key may have been faulty, so the signatures of the previous epoch no longer count.
    pub fn enter_epoch(&mut self) {
        self.signed_heights.clear();
    }

    /// Records a verified certificate.
    pub fn record_certificate(&mut self, height: Height) {
        self.height = self.height.max(height);
    }

    /// Records an unverified signature from the authenticated `sender`.
    pub fn record_signature(
        &mut self,
        committee: &Committee,
        sender: ValidatorIndex,
        height: Height,
    ) {
        if committee.get_key(sender).is_some() {
            let signed_height = self.signed_heights.entry(sender).or_default();
            *signed_height = height.max(*signed_height);
        }
    }

    /// Returns the certified height if it has risen since the last call. Up to `executed_height`, the
    /// signatures can be verified, so only certificates count.
    pub fn poll_height(&mut self, quorum: usize, executed_height: Height) -> Option<Height> {
        let signed_heights = self.signed_heights.values().copied();
        let mut heights = Vec::from_iter(signed_heights.filter(|&height| height > executed_height));
        if let Some(index) = heights.len().checked_sub(quorum) {
            self.record_certificate(*heights.select_nth_unstable(index).1);
        }
        let previous_height = std::mem::replace(&mut self.reported_height, self.height);
        (self.height > previous_height).then_some(self.height)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn quorum_of_senders_certifies_only_a_block_that_is_not_executed() {
        let committee = TestNetwork::new(5).committee;
        let mut certified = CertifiedHeight::default();
        let mut add_signature = |sender, height, executed_height| {
            certified.record_signature(&committee, ValidatorIndex(sender), Height(height));
            certified.poll_height(committee.get_quorum(), Height(executed_height))
        };
        assert_eq!(add_signature(1, u64::MAX, 0), None);
        assert_eq!(add_signature(2, u64::MAX, 0), None);
        assert_eq!(add_signature(2, 50, 0), None, "a sender counts once");
        assert_eq!(add_signature(3, 10, 0), Some(Height(10)));
        assert_eq!(add_signature(4, 5, 0), None);
        assert_eq!(add_signature(4, 20, 20), None, "block 20 is executed");
        assert_eq!(add_signature(4, 21, 20), Some(Height(21)));
    }

    #[test]
    fn signatures_of_the_previous_epoch_do_not_count() {
        let committee = TestNetwork::new(3).committee;
        let mut certified = CertifiedHeight::default();
        certified.record_signature(&committee, ValidatorIndex(1), Height::MAX);
        certified.enter_epoch();
        certified.record_signature(&committee, ValidatorIndex(2), Height::MAX);
        assert_eq!(certified.poll_height(2, Height(0)), None);
    }
}
