//! What happens to the nodes during a run.

mod epochs;
mod lost_files;
mod random;
pub mod recovery;
mod spare_count;
mod stalls;
mod store_recovery;
mod upgrade;

use anyhow::Result;
use vatrena_types::GENESIS_VERSION;

use crate::{
    cluster::Cluster,
    network::{choose_value, generate_genesis},
};

/// In a scripted scenario that states no other.
const VALIDATOR_COUNT: usize = 3;
/// The last version of the genesis file whose network starts in the first protocol version.
const OLD_GENESIS_VERSION: u32 = 4;

/// The seed varies the timing, the load and the configuration of every scenario.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// Random faults, changes and Byzantine validators.
    #[default]
    Random,
    /// All hosts crash during changes. Consecutive seeds from 0 select consecutive disk operations.
    BoundaryCrashes,
    /// The same for every kind of change, among five validators of which one or two lie.
    BoundaryLiars,
    /// Changes need neither a start-up nor a view change. With an odd seed, f validators are down.
    SmoothChanges,
    /// A validator misses a change, and then loses its disk. In seeds 4 to 7 of every 8, four changes precede that.
    MissedChange,
    /// A quorum restores its data directories from before a change.
    RestoredQuorum,
    /// One thread stalls across a suspension, the replacement of a key and a resumption. The seed selects it.
    StalledThread,
    /// A validator is resumed while its control queue has a batch whose key was replaced meanwhile.
    StaleHolding,
    /// Records of a write-ahead log are damaged while no running peer has the last blocks. With an odd seed, a change precedes that.
    DamagedWal,
    /// Validators upgrade and roll back, and all hosts crash during an activation with a false readiness.
    Upgrade,
    /// A validator loses each part of its log. With an odd seed, a change precedes that.
    LostLog,
    /// A validator loses each derived file after a change.
    LostDerivedFiles,
    /// A validator loses each part of its data directory while it lacks the log below its snapshot.
    LostFilesDuringBackfill,
    /// Every validator loses its index of batches, before and after the replacement of a key.
    LostIndexes,
    /// The size field of a stored block header is corrupted, and the sector under the header of a result record fails.
    CorruptFraming,
    /// A majority loses its data, twice, and the members recover the network.
    Recovery,
    /// The members recover from their stores, after up to two changes. With an odd seed, every disk is old; otherwise lost.
    StoreRecovery,
    /// Links among four to six validators are late in bursts or flap, and no status may overstate how many more may fail.
    SpareCount,
}

impl Scenario {
    pub fn create_cluster(self) -> Result<Cluster> {
        if self != Self::Random {
            let validator_count = match self {
                Self::BoundaryLiars | Self::SmoothChanges | Self::StaleHolding => 5,
                Self::StalledThread => 4,
                Self::SpareCount => choose_value(&[4, 5, 5, 6]),
                _ => VALIDATOR_COUNT,
            };
            let mut coalitions =
                std::iter::repeat_with(|| random::generate_coalition(validator_count)).flatten();
            return Cluster::new(
                generate_genesis(validator_count, GENESIS_VERSION)?,
                (self == Self::BoundaryLiars)
                    .then(|| coalitions.next())
                    .flatten(),
                match self {
                    // Without a snapshot there is no backup.
                    Self::StoreRecovery => choose_value(&[8, 4_096]),
                    _ => choose_value(&[1, 2, 8]),
                },
                f64::from(self == Self::StoreRecovery),
            );
        }
        let validator_count = choose_value(&[3, 3, 4, 5]);
        let coalition = random::generate_coalition(validator_count);
        let version = if rand::random_bool(0.2) {
            OLD_GENESIS_VERSION
        } else {
            GENESIS_VERSION
        };
        Cluster::new(
            generate_genesis(validator_count, version)?,
            coalition,
            choose_value(&[8, 32, 4_096]),
            0.5,
        )
    }

    pub fn run_steps(self, cluster: &mut Cluster, seed: u64) -> Result<()> {
        match self {
            Self::Random => random::run_rounds(cluster),
            Self::BoundaryCrashes | Self::BoundaryLiars => {
                epochs::crash_at_boundaries(cluster, seed)
            }
            Self::SmoothChanges => epochs::change_without_pause(cluster, seed % 2 == 1),
            Self::MissedChange => epochs::miss_change(cluster, seed / 4 % 2 * 4),
            Self::RestoredQuorum => epochs::restore_quorum(cluster),
            Self::Recovery => (0..2).try_for_each(|_| recovery::recover_network(cluster)),
            Self::StoreRecovery => store_recovery::recover_from_stores(cluster, seed % 2 == 1),
            Self::SpareCount => spare_count::compare_spare_counts(cluster),
            Self::CorruptFraming => lost_files::corrupt_framing(cluster),
            Self::StalledThread => {
                let index = seed as usize % stalls::EPOCH_THREADS.len();
                stalls::stall_across_changes(cluster, stalls::EPOCH_THREADS[index])
            }
            Self::StaleHolding => stalls::resume_with_stale_holding(cluster),
            Self::DamagedWal => lost_files::damage_wal(cluster, seed % 2 == 1),
            Self::Upgrade => upgrade::upgrade_validators(cluster),
            Self::LostLog => lost_files::lose_log(cluster, seed % 2 == 1),
            Self::LostDerivedFiles => lost_files::lose_derived_files(cluster),
            Self::LostFilesDuringBackfill => lost_files::lose_files_during_backfill(cluster),
            Self::LostIndexes => lost_files::lose_all_indexes(cluster),
        }
    }
}
