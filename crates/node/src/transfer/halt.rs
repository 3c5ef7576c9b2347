//! Decides when a result record that no peer supplies has halted the network.

use std::time::Duration;

use vatrena_types::Height;

const HALT_TIMEOUT: Duration = Duration::from_secs(20);
/// A longer time between two blocks counts only in part, since this node may be cut off from its peers.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(2);

/// Execution waits for the results of the block above `certified_height`, since the id index needs the corrupt
/// record at `record_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Stall {
    pub record_height: Height,
    pub certified_height: Height,
}

#[derive(Default)]
pub(super) struct HaltDetector {
    stall: Option<Stall>,
    duration: Duration,
    assembled_height: Height,
    assembled_at: Duration,
}

impl HaltDetector {
    /// Returns whether `stall` has lasted for [`HALT_TIMEOUT`] while blocks were assembled. Peers are then
    /// connected, and supply neither of the two records.
    pub fn update_stall(
        &mut self,
        now: Duration,
        stall: Option<Stall>,
        assembled_height: Height,
    ) -> bool {
        if stall.is_none() || stall != self.stall {
            (self.stall, self.duration) = (stall, Duration::ZERO);
        } else if assembled_height > self.assembled_height {
            self.duration += (now - self.assembled_at).min(MAX_BLOCK_INTERVAL);
        } else {
            return false;
        }
        (self.assembled_height, self.assembled_at) = (assembled_height, now);
        self.duration >= HALT_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stall_with_new_blocks_and_without_new_results_is_a_halt() {
        let find_halt_second = |get_heights: fn(u64) -> [u64; 2]| {
            let mut detector = HaltDetector::default();
            (0..100).find(|&second| {
                let [certified_height, assembled_height] = get_heights(second).map(Height);
                let stall = Stall {
                    record_height: Height(1),
                    certified_height,
                };
                detector.update_stall(Duration::from_secs(second), Some(stall), assembled_height)
            })
        };
        assert_eq!(find_halt_second(|second| [5, 6 + second]), Some(20));
        assert_eq!(find_halt_second(|second| [5, 6 + second / 90]), None);
        assert_eq!(find_halt_second(|second| [second / 10, 6 + second]), None);
    }
}
