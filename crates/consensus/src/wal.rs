//! The records of the write-ahead log, and which of them are durable.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BlockHeader, Certificate, CommitCertificate, DecodeError, QuorumCertificate, decode, encode,
};

use crate::{
    BlameCertificate, FastVote, SyncToken, VoteCertificate, VoterSetVote,
    clock::{Clock, StallHistory},
};

pub const WAL_VERSION: u8 = 4;
/// Each version only adds kinds of record: 2 [`WalRecord::FastLock`], 3 those after it, and 4 [`WalRecord::Epoch`].
/// [`WalRecord::VoterSetLock`] needs none, since only a release with protocol version 4 opens a log that has one.
const OLDEST_WAL_VERSION: u8 = 1;

/// Votes are not logged: after a restart, a validator abstains from every round that it could have
/// voted in (C7).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WalRecord {
    /// The validator has left the certificate's view.
    ViewEnded(Arc<BlameCertificate>),
    Lock(Arc<QuorumCertificate>),
    /// A header that the validator may have voted or commit-voted for.
    Header(BlockHeader),
    /// The latest commit certificate. Only checkpoints have it.
    Finalized(Arc<CommitCertificate>),
    FastLock(Arc<Certificate<FastVote>>),
    /// The operator has created this log for the network's first start, or the validator has finished
    /// a start-up with it.
    Joined,
    /// The validator has found no log, and has not finished a start-up since.
    DataLost,
    /// The operator has confirmed that the wall clock was right at this Unix time.
    ClockConfirmed {
        time_ms: u64,
    },
    /// The epoch of the views, locks and headers in this log. Without it, that is epoch 0.
    Epoch(u64),
    VoterSetLock(Arc<Certificate<VoterSetVote>>),
}

impl WalRecord {
    /// Returns the epoch of the log that consists of `records`.
    pub fn find_epoch(records: &[Self]) -> u64 {
        let epochs = records.iter().map(|record| match record {
            Self::Epoch(epoch) => *epoch,
            _ => 0,
        });
        epochs.max().unwrap_or(0)
    }

    /// Returns whether the validator may have signed something that `records` lack (C7). A log of
    /// version 1 or 2 has no mark, and is complete.
    pub fn shows_lost_data(records: &[Self]) -> bool {
        let mut marks =
            (records.iter()).filter(|record| matches!(record, Self::Joined | Self::DataLost));
        match marks.next_back() {
            Some(mark) => *mark == Self::DataLost,
            None => (records.iter()).all(|record| matches!(record, Self::ClockConfirmed { .. })),
        }
    }

    pub(crate) fn from_lock(lock: &VoteCertificate) -> Self {
        match lock.clone() {
            VoteCertificate::Ordinary(certificate) => Self::Lock(certificate),
            VoteCertificate::Fast(certificate) => Self::FastLock(certificate),
            VoteCertificate::VoterSet(certificate) => Self::VoterSetLock(certificate),
        }
    }

    /// Returns the certificate, if the record is a lock of any kind.
    pub fn get_lock(&self) -> Option<VoteCertificate> {
        match self {
            Self::Lock(certificate) => Some(VoteCertificate::Ordinary(certificate.clone())),
            Self::FastLock(certificate) => Some(VoteCertificate::Fast(certificate.clone())),
            Self::VoterSetLock(certificate) => Some(VoteCertificate::VoterSet(certificate.clone())),
            _ => None,
        }
    }

    pub fn encode_record(&self) -> Vec<u8> {
        encode(&(WAL_VERSION, self))
    }

    pub fn decode_record(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&(OLDEST_WAL_VERSION..=WAL_VERSION), body)) => decode(body),
            Some((version, _)) => Err(DecodeError::new::<Self>(format!(
                "version {version} is not supported, expected {OLDEST_WAL_VERSION} to {WAL_VERSION}"
            ))),
            None => Err(DecodeError::new::<Self>("no bytes")),
        }
    }
}

/// Numbers the writes and tracks their completion.
#[derive(Debug, Default)]
pub(crate) struct WalProgress {
    written: SyncToken,
    requested: SyncToken,
    synced: SyncToken,
    /// The appends since the last checkpoint.
    pub append_count: usize,
    /// The records in the last checkpoint.
    pub checkpoint_length: usize,
    /// The sync that is being timed, and its start.
    timed_sync: Option<(SyncToken, Duration)>,
    /// The parts of recent syncs that exceeded the hop allowance.
    stalls: StallHistory,
}

impl WalProgress {
    /// Returns the token whose sync covers a write that is issued now.
    pub fn register_write(&mut self) -> SyncToken {
        self.written.0 += 1;
        self.written
    }

    /// Returns a token to sync if there were writes since the last one.
    pub fn take_sync_request(&mut self, now: Duration) -> Option<SyncToken> {
        (self.requested < self.written).then(|| {
            self.requested = self.written;
            self.timed_sync.get_or_insert((self.written, now));
            self.written
        })
    }

    pub fn complete_sync(&mut self, token: SyncToken, hop: Duration, clock: &Clock) {
        assert!(token <= self.requested, "{token:?} was never requested");
        self.synced = self.synced.max(token);
        if self.timed_sync.is_some_and(|(timed, _)| timed <= token) {
            self.stalls
                .record_stall(clock.now, self.get_open_stall(hop, clock));
            self.timed_sync = (token < self.requested).then_some((self.requested, clock.now));
        }
    }

    /// Returns by how much the open sync exceeds `hop`, without the stalls of the thread.
    fn get_open_stall(&self, hop: Duration, clock: &Clock) -> Duration {
        self.timed_sync.map_or(Duration::ZERO, |(_, start)| {
            (clock.now - start).saturating_sub(hop + clock.get_stalled_time(start))
        })
    }

    /// Returns by how much the syncs since `start` have exceeded `hop`.
    pub fn get_stalled_time(&self, start: Duration, hop: Duration, clock: &Clock) -> Duration {
        let open_stall = self.get_open_stall(hop, clock);
        self.stalls.sum_stalls(start) + open_stall.min(clock.now.saturating_sub(start))
    }

    pub fn is_synced(&self, token: SyncToken) -> bool {
        token <= self.synced
    }
}
