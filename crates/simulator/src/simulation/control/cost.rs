//! The CPU time of a control thread: from a deterministic cost model, or measured.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vatrena_types::simulation::take_signature_work;

// The costs are those of an AMD EPYC with AVX-512 IFMA, rounded up. `journal/simulator.md` compares
// them with measured iterations.
const SIGNING_COST: Duration = Duration::from_micros(12);
const SINGLE_CHECK_COST: Duration = Duration::from_micros(25);
const BATCH_COST: Duration = Duration::from_micros(70);
const BATCHED_CHECK_COST: Duration = Duration::from_micros(8);
/// Decoding an input and running the rules, or encoding a message.
const EVENT_COST: Duration = Duration::from_micros(3);
const BYTE_COST: Duration = Duration::from_nanos(2);
/// One system call on a socket with its TLS record, or one poll of all sockets.
const SYSTEM_CALL_COST: Duration = Duration::from_micros(8);

/// How the time that a control thread spends is determined.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CpuModel {
    /// Signatures, signature checks, events, bytes and system calls are counted, and cost
    /// `slowdown` times what they cost on the reference machine.
    Counted { slowdown: u32 },
    /// Signatures are real, and the CPU time of the simulator's thread is charged, plus the counted
    /// system calls. A run is not reproducible.
    Measured,
}

fn read_thread_cpu_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).expect("CPU time is not negative")
}

/// Adds up the CPU time of one iteration.
pub(super) struct CpuMeter {
    model: CpuModel,
    /// The thread's CPU time at the start, under [`CpuModel::Measured`].
    started_at: Duration,
    computation_time: Duration,
    system_call_count: u32,
}

impl CpuMeter {
    pub fn start(model: CpuModel) -> Self {
        take_signature_work();
        Self {
            model,
            started_at: match model {
                CpuModel::Counted { .. } => Duration::ZERO,
                CpuModel::Measured => read_thread_cpu_time(),
            },
            computation_time: Duration::ZERO,
            system_call_count: 0,
        }
    }

    pub fn count_event(&mut self, size_bytes: usize) {
        self.computation_time += EVENT_COST + BYTE_COST * size_bytes as u32;
    }

    pub fn count_system_calls(&mut self, count: u32) {
        self.system_call_count += count;
    }

    /// Returns the CPU time since the start.
    pub fn read_cpu_time(&mut self) -> Duration {
        let system_time = SYSTEM_CALL_COST * self.system_call_count;
        let CpuModel::Counted { slowdown } = self.model else {
            return read_thread_cpu_time() - self.started_at + system_time;
        };
        let work = take_signature_work();
        if work != Default::default() {
            self.computation_time += SIGNING_COST * work.signing_count
                + SINGLE_CHECK_COST * work.single_check_count
                + BATCH_COST * work.batch_count
                + BATCHED_CHECK_COST * work.batched_check_count;
        }
        (self.computation_time + system_time) * slowdown
    }
}
