//! The index of a ledger that has already consumed many payment ids.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::RngExt;
use vatrena_storage::NodeDirectory;
use vatrena_storage::sequence_index::{Entry, Key, Position, RunHeader, RunWriter};
use vatrena_types::{Day, Height, IdDigest};

use crate::random::{Stream, create_generator};

/// Returns an index run of `id_count` random ids at height 0, which precedes every log. It is written
/// below `cache_directory`, unless an earlier call did that. If it `is_merged`, the first merge of a node includes it.
pub fn prepare_old_ids(cache_directory: &Path, id_count: u64, is_merged: bool) -> Result<PathBuf> {
    let (suffix, tier) = if is_merged {
        ("-merged", 0)
    } else {
        ("", u8::MAX)
    };
    let directory = cache_directory.join(format!("old-ids-{id_count}{suffix}"));
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    for entry in directory.read_dir()? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "run") {
            return Ok(path);
        }
    }
    let header = RunHeader {
        heights: Height(0)..=Height(0),
        tier,
        id_count,
        first_complete_day: Day::MIN,
    };
    let mut writer = RunWriter::create(&directory, header)?;
    let mut generator = create_generator(0, Stream::OldIds, id_count);
    // The minimum of n uniform values is about Exp(1) / n, so this draws them in ascending order.
    let mut high = 0;
    for remaining_count in (1..=id_count).rev() {
        let free_count = (u64::MAX >> 1) - high;
        let fraction = generator.sample::<f64, _>(rand_distr::Exp1) / (remaining_count + 1) as f64;
        high += ((free_count as f64 * fraction) as u64).min(free_count / 2) + 1;
        let digest =
            IdDigest(u128::from(high) << u64::BITS | u128::from(generator.random::<u64>()));
        writer.push_entry(Entry {
            key: Key::from_id(digest),
            position: Position::default(),
            last_day: Day::MAX,
        })?;
    }
    Ok(writer.finish_run()?.to_path_buf())
}

/// Adds the run at `run_path` to the index of `node`, as a link, so that validators share the file.
pub fn link_old_ids(run_path: &Path, node: &NodeDirectory) -> Result<()> {
    let directory = node.get_sequence_index_directory();
    let link_path = directory.join(run_path.file_name().context("the run has no file name")?);
    fs::create_dir_all(&directory)
        .and_then(|()| std::os::unix::fs::symlink(run_path.canonicalize()?, &link_path))
        .with_context(|| format!("cannot create {}", link_path.display()))
}
