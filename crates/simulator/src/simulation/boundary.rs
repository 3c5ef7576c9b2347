//! The end of an epoch (E2 to E4 of `docs/epochs.md`). A run with a change ends when every honest
//! validator has the handover certificate.

use vatrena_replica::routing::ControlInput;
use vatrena_types::{BlockFields, BlockHeader, Digest, Height, ValidatorIndex, VoteSetting};

use super::{Failure, Mark, World, clock::get_true_wall_ms, host::HostIndex};

fn get_approved_digest() -> Digest {
    Digest::hash_value("vatrena/1/simulated-change", &0u8)
}

impl World {
    /// Returns whether the change is approved in the state after `block`.
    fn is_change_approved(&self, block: &BlockHeader) -> bool {
        (self.scenario.change_time).is_some_and(|time| block.timestamp_ms >= get_true_wall_ms(time))
    }

    pub fn is_epoch_ending(&self) -> bool {
        (self.checker.chain.last()).is_some_and(|tip| self.is_change_approved(tip))
    }

    /// Returns whether an honest validator cannot accept a boundary block yet, the exception to P4.
    pub fn is_approval_unexecuted(&self) -> bool {
        let mut processes = (self.honest.iter())
            .filter_map(|validator| self.hosts[usize::from(validator)].process.as_ref());
        self.is_epoch_ending() && processes.any(|process| !process.has_executed_approval)
    }

    pub fn find_boundary_height(&self) -> Option<Height> {
        match self.checker.chain.last()?.child_setting {
            VoteSetting::EndOfEpoch { height, .. } => Some(height),
            _ => None,
        }
    }

    /// Does what the node does between executing `block` and signing its results.
    pub fn prepare_result_signature(&mut self, host: HostIndex, block: &BlockHeader) {
        if block.ends_epoch() {
            let disk = &mut self.hosts[host].disk;
            disk.blocks.sync_all();
            disk.results.sync_all();
        } else if self.is_change_approved(block) {
            self.get_process(host).has_executed_approval = true;
            self.post_control_input(
                host,
                ControlInput::ChangeApproved {
                    epoch: 1,
                    digest: get_approved_digest(),
                },
            );
        }
    }

    /// A boundary block follows the approval and names its change, and only padding follows it.
    pub fn check_epoch_end(&mut self, header: &BlockHeader, parent: &BlockHeader) {
        if !header.ends_epoch() && !parent.ends_epoch() {
            return;
        }
        let (expected_marker, mark) = match parent.ends_epoch() {
            true => (parent.child_setting, Mark::PaddingCommitted),
            false => {
                let (height, change) = (header.height, get_approved_digest());
                let marker = VoteSetting::EndOfEpoch { height, change };
                (marker, Mark::BoundaryCommitted)
            }
        };
        self.coverage.add_mark(mark);
        if header.child_setting != expected_marker
            || !self.is_change_approved(parent)
            || header.iter_batches().next().is_some()
        {
            self.report_failure(Failure::InvalidEpochEnd(header.get_ref()));
        }
    }

    /// Returns an honest validator that has not settled the boundary block.
    pub fn find_validator_without_handover(&self) -> Option<ValidatorIndex> {
        let boundary_height = self.find_boundary_height();
        self.honest.iter().find(|&validator| {
            let settled_height = self.hosts[usize::from(validator)].get_settled_height();
            boundary_height.is_none_or(|height| settled_height < height)
        })
    }

    /// Gives some forged blocks a marker, which may be early, repeated, or of another height or change.
    pub fn forge_end_marker(&mut self, fields: &mut BlockFields, parent: &BlockHeader) {
        if self.scenario.change_time.is_none() {
            return;
        }
        let (height, change) = (fields.height, get_approved_digest());
        fields.child_setting = match self.random.draw_below(24) {
            0 => VoteSetting::EndOfEpoch { height, change },
            1 => VoteSetting::EndOfEpoch {
                height,
                change: Digest::ZERO,
            },
            2 => VoteSetting::EndOfEpoch {
                height: Height(height.0 ^ self.random.choose_item(&[1, 2])),
                change,
            },
            3..=18 if parent.ends_epoch() => parent.child_setting,
            3..=12 if self.is_epoch_ending() => VoteSetting::EndOfEpoch { height, change },
            _ => fields.child_setting,
        };
    }
}
