//! The `[[fault]]` tables of a workload.

use serde::{Deserialize, Serialize};

/// One fault, active from `at_s` for `duration_s` or until the last phase ends.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub duration_s: Option<f64>,
    pub validators: FaultTarget,
    pub kind: FaultKind,
    /// Additional one-way delay of `slow_bulk` and `slow_control`.
    pub delay_ms: Option<f64>,
    /// The share of the time for which `slow_cpu` stops the process.
    pub withheld_percent: Option<f64>,
    /// Also confines the process of a `slow_cpu` fault to this many cores.
    pub core_count: Option<usize>,
    /// Behavior of `byzantine`.
    pub behavior: Option<Behavior>,
    /// Makes a `partition` spare the links of Byzantine validators, which then reach both sides.
    #[serde(default)]
    pub except_byzantine: bool,
}

/// The validators that a fault affects.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a list of validator indexes, \"leader\", \"byzantine\" or { random = K }"
)]
pub enum FaultTarget {
    List(Vec<usize>),
    Role(Role),
    Random { random: usize },
}

/// Validators identified by their role when the fault begins.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    /// Every validator that has been Byzantine so far.
    Byzantine,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    /// SIGTERM instead of SIGKILL.
    Stop,
    Pause,
    Partition,
    WipeDisk,
    RollbackDisk,
    SlowBulk,
    SlowControl,
    SlowCpu,
    Byzantine,
}

impl FaultKind {
    /// Returns whether the fault is applied inside the validator process.
    pub fn needs_hooks(self) -> bool {
        matches!(
            self,
            Self::Partition | Self::SlowBulk | Self::SlowControl | Self::Byzantine
        )
    }

    /// Returns whether the validator process is down while the fault is active.
    pub fn stops_process(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::Stop | Self::WipeDisk | Self::RollbackDisk
        )
    }

    /// Returns whether an affected validator counts toward the fault limit.
    pub fn counts_as_faulty(self) -> bool {
        !matches!(self, Self::SlowBulk | Self::SlowCpu)
    }
}

/// What a Byzantine validator does. Validators with the same behavior collude.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    Equivocate,
    WithholdBody,
    VaryBody,
    Silent,
    SlowLeader,
    Censor,
    FalseAck,
    FalseStarvation,
    Flood,
    FreeRide,
    ReflectBatches,
    BadSync,
    StaleRead,
    StallControl,
    DelayFinality,
    JunkHeaders,
    ComplaintFlood,
    StarveLane,
    UseDeadlines,
    FailAsLeader,
}
