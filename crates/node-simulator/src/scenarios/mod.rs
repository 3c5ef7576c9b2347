//! What happens to the nodes during a run.

mod epochs;
mod lost_files;
mod random;

use anyhow::Result;

use crate::{
    cluster::Cluster,
    network::{choose_value, generate_genesis},
};

/// The seed varies the timing, the load and the configuration of every scenario.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// Random faults, changes and Byzantine validators.
    #[default]
    Random,
    /// All hosts crash during changes. Consecutive seeds from 0 select consecutive disk operations.
    BoundaryCrashes,
    /// A validator misses a change, and then loses its disk.
    MissedChange,
    /// A quorum restores its data directories from before a change.
    RestoredQuorum,
    /// A validator loses each part of its data directory, before and after a change.
    LostFiles,
    /// A validator loses each part of its data directory while it lacks the log below its snapshot.
    LostFilesDuringBackfill,
    /// Every validator loses its index of batches, before and after the replacement of a key.
    LostIndexes,
}

impl Scenario {
    pub fn create_cluster(self) -> Result<Cluster> {
        if self != Self::Random {
            return Cluster::new(generate_genesis(3)?, None, choose_value(&[1, 2, 8]));
        }
        let validator_count = choose_value(&[3, 3, 4, 5]);
        let coalition = random::generate_coalition(validator_count);
        let mut cluster = Cluster::new(
            generate_genesis(validator_count)?,
            coalition,
            choose_value(&[8, 32, 4_096]),
        )?;
        cluster.has_archives = rand::random_bool(0.5);
        Ok(cluster)
    }

    pub fn run_steps(self, cluster: &mut Cluster, seed: u64) -> Result<()> {
        match self {
            Self::Random => random::run_rounds(cluster),
            Self::BoundaryCrashes => epochs::crash_at_boundaries(cluster, seed),
            Self::MissedChange => epochs::miss_change(cluster),
            Self::RestoredQuorum => epochs::restore_quorum(cluster),
            Self::LostFiles => lost_files::lose_each_file(cluster),
            Self::LostFilesDuringBackfill => lost_files::lose_files_during_backfill(cluster),
            Self::LostIndexes => lost_files::lose_all_indexes(cluster),
        }
    }
}
