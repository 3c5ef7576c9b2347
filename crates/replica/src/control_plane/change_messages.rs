//! Passes the approval of a change, and then its certificate, over the control links (E2 and E5 of `docs/epochs.md`).
//!
//! Payments wait from the boundary block until a quorum has executed it and the next leader has entered. So the
//! boundary is proposed only when a quorum's execution has reached the approval, and no entry waits for bulk data.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_consensus::{Input, get_message_limit};
use vatrena_types::{
    BlockHeader, CertifiedChange, Change, Committee, Digest, ResultCertificate, ValidatorIndex,
    ValidatorSet, decode, encode,
};

use super::{ControlChannel, ControlFrame, ControlIo, ControlPlane};

#[derive(BorshSerialize, BorshDeserialize)]
enum ChangeMessage {
    /// The sender has executed the approval of the change with this digest.
    Approved(Digest),
    /// A certified change without its boundary block, with which it would exceed the limit of a frame.
    Certified(Change, Arc<ResultCertificate>),
}

/// The progress of the change that ends the own epoch.
#[derive(Debug)]
pub(super) struct EpochEnd {
    quorum: usize,
    /// Includes the own one.
    approvals: BTreeMap<ValidatorIndex, Digest>,
    /// Set once it is finalized.
    pub boundary: Option<BlockHeader>,
    /// The peers whose certified change was passed on for verification.
    certificate_senders: ValidatorSet,
}

impl EpochEnd {
    pub fn new(committee: &Committee) -> Self {
        Self {
            quorum: committee.get_quorum(),
            approvals: BTreeMap::new(),
            boundary: None,
            certificate_senders: ValidatorSet::default(),
        }
    }

    /// A quorum has a correct validator, so its statements prove the approval.
    fn record_approval(&mut self, validator: ValidatorIndex, digest: Digest) -> Option<Input> {
        self.approvals.insert(validator, digest);
        let approvals = self.approvals.values().filter(|&&other| other == digest);
        (approvals.count() >= self.quorum).then_some(Input::ChangeApproved(digest))
    }
}

impl ControlPlane {
    pub(super) fn handle_own_approval(&mut self, digest: Digest) -> Option<Input> {
        if !self.epoch_end.approvals.contains_key(&self.own_index) {
            self.send_change_message(self.list_peers(), &ChangeMessage::Approved(digest));
        }
        self.epoch_end.record_approval(self.own_index, digest)
    }

    pub(super) fn resend_approval(&mut self, peer: ValidatorIndex) {
        if let Some(&digest) = self.epoch_end.approvals.get(&self.own_index) {
            self.send_change_message(
                ValidatorSet::from_iter([peer]),
                &ChangeMessage::Approved(digest),
            );
        }
    }

    /// Call before leaving the epoch that `certified` ends.
    pub(super) fn send_certified_change(&mut self, certified: &CertifiedChange) {
        let message =
            ChangeMessage::Certified(certified.change.clone(), certified.certificate.clone());
        let recipients = self
            .gate
            .get_connected_peers()
            .subtract(&self.epoch_end.certificate_senders);
        self.send_change_message(recipients, &message);
    }

    /// Drops a message above the limit, since the bulk plane passes every change on as well.
    fn send_change_message(&mut self, recipients: ValidatorSet, message: &ChangeMessage) {
        let frame = ControlFrame {
            channel: ControlChannel::Change,
            timestamp_us: 0,
            payload: encode(message).into(),
        };
        if frame.payload.len() <= get_message_limit(self.validator_count) {
            self.outbox.push_frame(recipients, frame, None);
        }
    }

    pub(super) fn handle_change_message(
        &mut self,
        io: &mut impl ControlIo,
        peer: ValidatorIndex,
        payload: &[u8],
    ) -> Option<Input> {
        let end = &mut self.epoch_end;
        // A change may have an action that only a later release decodes, so no error is the peer's fault.
        match decode(payload).ok()? {
            ChangeMessage::Approved(digest) => end.record_approval(peer, digest),
            ChangeMessage::Certified(change, certificate) => {
                let boundary = end.boundary.clone()?;
                if end.certificate_senders.insert(peer) {
                    io.forward_change(CertifiedChange {
                        change,
                        boundary,
                        certificate,
                    });
                }
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn approval_needs_a_quorum_of_distinct_validators_for_one_digest() {
        let mut end = EpochEnd::new(&TestNetwork::new(5).committee);
        let (digest, other) = (Digest([1; 32]), Digest([2; 32]));
        for (validator, digest) in [(0, digest), (0, digest), (1, other), (2, digest)] {
            assert_eq!(end.record_approval(ValidatorIndex(validator), digest), None);
        }
        assert_eq!(
            end.record_approval(ValidatorIndex(3), digest),
            Some(Input::ChangeApproved(digest))
        );
    }
}
