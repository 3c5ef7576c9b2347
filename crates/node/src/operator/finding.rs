//! What the diagnosis concludes: findings, and the verdict that follows from them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A text names at most this many parties. The report has all of them.
const MAX_PRINTED_PARTIES: usize = 8;

/// Declares a fieldless enum with a list of its variants. Its text is its snake-case name.
macro_rules! declare_enumeration {
    ($(#[$attribute:meta])* $name:ident { $($(#[$detail:meta])* $variant:ident,)* }) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum $name { $($(#[$detail])* $variant,)* }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }
    };
}

declare_enumeration! {
    /// What a finding means for payments, mildest first. A node's verdict is the worst of its findings.
    #[derive(Default)]
    Verdict {
        #[default]
        Healthy,
        /// Payments commit and settle, but something needs attention.
        Degraded,
        /// Payments commit and settle, but the assumptions of the protocol are at risk.
        AtRisk,
        /// This node cannot serve clients. Other nodes may.
        NotServing,
        /// As far as this node can see, payments do not commit or do not settle.
        Stopped,
    }
}

impl Verdict {
    /// Whether clients should be sent to the node.
    pub fn is_ready(self) -> bool {
        self < Self::NotServing
    }

    pub fn get_title(self) -> &'static str {
        match self {
            Self::Healthy => "Healthy",
            Self::Degraded => "Degraded",
            Self::AtRisk => "Safety at risk",
            Self::NotServing => "This node is not serving",
            Self::Stopped => "Payments have stopped",
        }
    }
}

declare_enumeration! {
    /// The stable identifier of a finding. Findings of equal impact are listed in this order.
    FindingCode {
        NodeRetired,
        NoFinality,
        PaymentsNotOrdered,
        PaymentsNotSettled,
        NoQuorum,
        ControlHung,
        DataLost,
        ClockUnconfirmed,
        StateTransfer,
        Starting,
        LaneLag,
        ExecutionLag,
        ApiRefusing,
        ToleranceExceeded,
        ToleranceLow,
        Equivocation,
        DuplicateKey,
        OwnDeltaBreach,
        OwnStall,
        OwnClockOffset,
        MemberSuspended,
        UpstreamsAbsent,
        ValidatorsAbsent,
        ValidatorStall,
        ValidatorStorage,
        ValidatorLag,
        ValidatorDisksFull,
        TimingMismatch,
        DeltaBreach,
        DeltaMargin,
        PacketLoss,
        ClockOffset,
        LogDatedAhead,
        Abstaining,
        LeaderChurn,
        LaneStuck,
        BatchesWithheld,
        BulkAbsent,
        PeerLinkDown,
        SlowBulk,
        BulkBackoff,
        SlowDisk,
        DiskUnreadable,
        DiskSpace,
        ArchiveUnavailable,
        StoreUnavailable,
        StoreDamaged,
        DamagedData,
        IncompleteLog,
        IndexRebuild,
        IndexRepaired,
        IdFilterMemory,
        IdsFillDisk,
        QueueOverflow,
        ApiFull,
        ClientsRefused,
        CredentialExpiry,
        InvalidMessages,
        LaneFork,
    }
}

declare_enumeration! {
    /// How a validator behaved in the recent past, as this node saw it. Mildest first.
    #[derive(Default)]
    MemberState {
        Timely,
        /// In the start-up with which every validator begins an epoch.
        Starting,
        /// This node cannot tell: it is a follower, a connection is about to open, or the bulk connection is silent.
        #[default]
        Unknown,
        /// It is selected to explain links that were recently missing, late or silent.
        LinkFault,
        /// Its Δ or its clock skew differs from that of most validators.
        Misconfigured,
        /// By its own report, it is behind in storing, executing or indexing the finalized blocks.
        Lagging,
        /// Connected on the control port only.
        BulkDown,
        /// It does not vote yet after a restart or a stall.
        Abstaining,
        /// By its own report, one of its syncs is blocked or its log is incomplete.
        StorageFault,
        ClockOffset,
        Late,
        Stalling,
        /// Connected, but it has not finished start-up, or it is ignored for invalid messages.
        NotVoting,
        Down,
        /// Evidence of its equivocation is stored.
        Byzantine,
    }
}

impl MemberState {
    /// Whether the validator counts toward f.
    pub fn is_faulty(self) -> bool {
        self > Self::Unknown
    }
}

/// A validator, an upstream, a directory or a queue that the evidence points to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Party {
    pub name: String,
    /// The measurement or the error that concerns this party. It may be empty.
    pub detail: String,
}

/// With `String` as its `Code`, it can hold a finding of any version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding<Code = FindingCode> {
    pub code: Code,
    pub impact: Verdict,
    pub message: String,
    /// Worst first.
    pub parties: Vec<Party>,
    /// What the operator of this node should do.
    pub action: String,
}

impl<Code: fmt::Display> fmt::Display for Finding<Code> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}: {}", self.code, self.message)?;
        for Party { name, detail } in self.parties.iter().take(MAX_PRINTED_PARTIES) {
            let separator = if detail.is_empty() { "" } else { ": " };
            writeln!(formatter, "  - {name}{separator}{detail}")?;
        }
        if let omitted_count @ 1.. = self.parties.len().saturating_sub(MAX_PRINTED_PARTIES) {
            writeln!(formatter, "  - and {omitted_count} more")?;
        }
        write!(formatter, "  Action: {}", self.action)
    }
}
