//! How a network continues from an agreed block, after a fork or the loss of most write-ahead logs.
//!
//! A node that has met another chain may hold that chain's later blocks, locks and changes. A node with a
//! new disk cannot know that its log is complete. The operator's confirmation resolves both.

use std::{
    collections::HashMap, fmt, fs, io::ErrorKind, path::PathBuf, str::FromStr, time::UNIX_EPOCH,
};

use anyhow::{Context as _, Result, bail, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use vatrena_consensus::WalRecord;
use vatrena_replica::header_sync::{HeaderStore as _, find_change_conflict};
use vatrena_runtime::get_unix_time_ms;
use vatrena_storage::{
    BatchStore, BlockStore, HeightStore, LogGap, Recovered, Wal, sync_directory, write_atomically,
};
use vatrena_types::{BlockHeader, Digest, FinalizedBlock, Genesis, Height};

use crate::{
    chain::StoredHeaders,
    config::{NodeDirectory, read_genesis},
    control::open_wal,
    epochs::{read_known_genesis, store_changes, store_last_boundary},
    fork::resolve_fork,
    identity::read_node_key,
};

/// What the members agree on. Its text is `HASH@TIME`, or `HASH`.
#[derive(Debug, Clone, Copy)]
pub struct AgreedBlock {
    pub hash: Digest,
    /// A Unix time at which every node was stopped, before the chain continued from this block.
    pub stopped_at_ms: Option<u64>,
}

impl fmt::Display for AgreedBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.stopped_at_ms {
            Some(time_ms) => write!(formatter, "{}@{time_ms}", self.hash),
            None => write!(formatter, "{}", self.hash),
        }
    }
}

impl FromStr for AgreedBlock {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (hash, time) = text.split_once('@').unzip();
        Ok(Self {
            hash: hash.unwrap_or(text).parse()?,
            stopped_at_ms: (time.map(str::parse).transpose())
                .context("expected a Unix time in milliseconds after @")?,
        })
    }
}

/// The end of a stopped node's own chain.
pub struct LogEnd {
    directory: NodeDirectory,
    store: BlockStore,
    /// In the last epoch that the chain has reached.
    genesis: Genesis,
    /// The height of the boundary of the next known change, unless a stored block contradicts that change.
    unreached_boundary: Option<Height>,
    /// The node has the transactions of every block up to this height.
    pub assembled_height: Height,
    /// The blocks with which the log can end, in ascending height. There is at least one.
    pub blocks: Vec<FinalizedBlock>,
}

impl LogEnd {
    pub fn read_directory(directory: &NodeDirectory) -> Result<Self> {
        let known = read_known_genesis(directory)?;
        let batches_directory = directory.get_batches_directory();
        ensure!(
            batches_directory.try_exists()?
                && LogGap::read_file(&batches_directory)? == LogGap::Absent,
            "{} lacks a part of the log; run the node until `vatrena status` shows no missing blocks",
            directory.get_data_directory().display()
        );
        let store = BlockStore::open(&directory.get_blocks_directory())?;
        let (_, _, recovered) = BatchStore::open(&batches_directory, known.validators.len())?;
        let results = HeightStore::open(&directory.get_results_directory())?;
        store_reached_boundary(&store, &known)?;
        let checkpoint_height =
            (recovered.assembled_height).max(results.get_heights().get_highest_height());

        // Only a linked block is assembled. A later one may be of the other chain.
        let mut blocks = Vec::<FinalizedBlock>::new();
        let mut height = checkpoint_height.max(Height(1));
        while let Some(block) = store.get_block(height)?
            && (blocks.last()).is_none_or(|parent| parent.header.get_hash() == block.header.parent)
        {
            blocks.push(block);
            height += 1;
        }
        let assembled_height = find_assembled_height(checkpoint_height, &blocks, &recovered);
        let (mut genesis, mut next_genesis) = (&known, None);
        while let Some(previous) = genesis.get_previous_epoch() {
            let first = BlockHeader::create_genesis(&genesis.build_committee());
            ensure!(
                !store.is_archive_unavailable(first.height),
                "block {} is archived, and cannot be read; mount the archive",
                first.height
            );
            let stored = store.get_block(first.height)?;
            if first.height < height && stored.is_some_and(|block| block.header == first) {
                break;
            }
            (genesis, next_genesis) = (previous, Some(genesis));
        }
        // Only the node's own chain can contradict a change, and it ends below `height`.
        let headers = StoredHeaders(store.clone());
        let get_own_block = |other| headers.get_block(other).filter(|_| other < height);
        let unreached_boundary = next_genesis
            .filter(|next| find_change_conflict(&next.build_committee(), get_own_block).is_none())
            .and_then(|next| Some(next.get_last_change()?.boundary.height));
        let first_height = genesis.build_committee().get_first_height();
        blocks.retain(|block| {
            let height = block.header.height;
            height == first_height || (height > first_height && block.certificate.is_some())
        });
        let assembled_count =
            blocks.partition_point(|block| block.header.height <= assembled_height);
        blocks.drain(..assembled_count.saturating_sub(1));
        ensure!(
            !blocks.is_empty(),
            "{} has no certified block at or above height {checkpoint_height}; let the node catch up",
            directory.get_blocks_directory().display()
        );
        Ok(Self {
            directory: directory.clone(),
            genesis: genesis.clone(),
            store,
            unreached_boundary,
            assembled_height,
            blocks,
        })
    }

    /// Returns whether the node is that of an active member, from which validators fetch the log.
    pub fn is_voter(&self) -> Result<bool> {
        let (member, _) = read_node_key(&self.directory, &self.genesis)?;
        Ok(member.is_some_and(|member| self.genesis.is_active_member(member)))
    }

    /// Makes the `agreed` block the end of the log, and lets the validator vote on its children
    /// without waiting for peers that have their write-ahead logs. Returns its height. It can be repeated
    /// until the validator votes. It deletes a change that the log does not contradict only if `discards_changes`.
    pub fn confirm_block(self, agreed: AgreedBlock, discards_changes: bool) -> Result<Height> {
        let hash = agreed.hash;
        let Self {
            directory, genesis, ..
        } = &self;
        let last = &self.blocks.last().expect("the log has an end").header;
        let block = (self.blocks.iter())
            .find(|block| block.header.get_hash() == hash)
            .with_context(|| {
                format!(
                    "the log ends with block {}, whose hash is {}, expected {hash}; nothing was changed",
                    last.height,
                    last.get_hash()
                )
            })?;
        let (height, epoch) = (block.header.height, genesis.get_epoch());
        if let Some(boundary) = self.unreached_boundary.filter(|_| !discards_changes) {
            bail!(
                "this node knows a change after block {boundary}, but its log ends with block {height}, so \
                 it is behind; nothing was changed. Let it fetch the agreed block (\"A fork\" in \
                 docs/monitoring.md, steps 5 to 7). Only if the members abandon that change, pass \
                 --discard-changes, and apply step 5 to every node without the agreed block"
            );
        }
        let genesis_path = directory.get_genesis_path();
        ensure!(
            read_genesis(&genesis_path)?.get_epoch() <= epoch,
            "{} has a change that block {height} does not follow; delete the text from that [[change]] to the end",
            genesis_path.display()
        );
        ensure_no_new_votes(directory, height, agreed)?;
        if self.store.get_heights().get_highest_height() > height {
            self.discard_later_blocks(height)?;
        }
        // This sets the modification time, so any earlier failure leaves the command repeatable.
        let (mut wal, records) = open_wal(directory)?;

        // Views belong to no chain. The commit certificate takes the place of the lock.
        let is_same_epoch = WalRecord::find_epoch(&records) == epoch;
        let mut records = Vec::from_iter(records.into_iter().filter(|record| match record {
            WalRecord::ViewEnded(_) => is_same_epoch,
            _ => matches!(record, WalRecord::ClockConfirmed { .. }),
        }));
        records.extend([WalRecord::Joined, WalRecord::Epoch(epoch)]);
        if let Some(certificate) = block.certificate.clone() {
            let header = WalRecord::Header(block.header.clone());
            records.extend([WalRecord::Finalized(certificate), header]);
        }
        wal.rewrite_records(records.iter().map(WalRecord::encode_record))?;
        wal.sync_records()?;
        write_atomically(
            &get_confirmation_path(directory),
            hash.to_string().as_bytes(),
        )?;
        store_changes(directory, genesis)?;
        resolve_fork(directory)?;
        Ok(height)
    }

    /// Replaces the block store atomically with a copy up to `height`. The original stays beside it.
    fn discard_later_blocks(&self, height: Height) -> Result<()> {
        let path = self.directory.get_blocks_directory();
        let other_path = path.with_extension(format!("abandoned-{}", get_unix_time_ms()));
        let copy = BlockStore::open(&other_path)?;
        for height in Height::iter_range(Height(1)..=height) {
            let block = self.store.get_block(height)?;
            copy.put_block(&block.with_context(|| format!("block {height} is missing"))?)?;
        }
        copy.sync_blocks()?;
        drop(copy);
        renameat_with(CWD, &path, CWD, &other_path, RenameFlags::EXCHANGE).with_context(|| {
            format!(
                "cannot exchange {} and {}",
                path.display(),
                other_path.display()
            )
        })?;
        Ok(sync_directory(&self.directory.get_data_directory())?)
    }
}

/// The file has the hash of the last confirmed block.
fn get_confirmation_path(directory: &NodeDirectory) -> PathBuf {
    directory.get_wal_directory().join("confirmed-block")
}

/// Fails if the validator may have voted above `height` after the `agreed` time, or after it has confirmed
/// that block, and so on the continued chain. It modifies no file.
fn ensure_no_new_votes(
    directory: &NodeDirectory,
    height: Height,
    agreed: AgreedBlock,
) -> Result<()> {
    let path = directory.get_wal_directory();
    let records = (Wal::read_records(&path)?.iter())
        .map(|record| WalRecord::decode_record(record))
        .collect::<Result<Vec<_>, _>>()
        .with_context(|| format!("cannot decode {}", path.display()))?;
    if !may_have_voted_above(&records, height) {
        return Ok(());
    }
    let confirmation_path = get_confirmation_path(directory);
    let confirmed_hash = match fs::read(&confirmation_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot read {}", confirmation_path.display()))?,
    };
    ensure!(
        confirmed_hash != agreed.hash.to_string().as_bytes(),
        "this validator has confirmed block {height}, and may have voted above it since; nothing was changed. \
         If the network has continued, start it without a confirmation. Only if every node is stopped for a \
         second recovery from that block, delete {} (\"A fork\" in docs/monitoring.md)",
        confirmation_path.display()
    );
    let modified_at = Wal::read_modification_time(&path)?;
    let modified_at_ms = modified_at.duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let reason = match agreed.stopped_at_ms {
        None => "--block-hash lacks the @TIME of step 3".to_owned(),
        Some(time_ms) if time_ms > get_unix_time_ms() => {
            format!("the agreed time {time_ms} is ahead of this host's clock")
        }
        Some(time_ms) if time_ms < modified_at_ms => format!(
            "its write-ahead log was modified at {modified_at_ms}, after the agreed time {time_ms}"
        ),
        Some(_) => return Ok(()),
    };
    bail!(
        "this validator may have voted above block {height}, and {reason}; nothing was changed. If the \
         network has continued, start it without a confirmation. Otherwise stop every node, and agree on \
         HASH@TIME again (\"A fork\" in docs/monitoring.md, step 3)"
    )
}

fn may_have_voted_above(records: &[WalRecord], height: Height) -> bool {
    !WalRecord::shows_lost_data(records)
        && records.iter().any(|record| match record {
            WalRecord::Lock(certificate) => certificate.statement.0.height > height,
            WalRecord::FastLock(certificate) => certificate.statement.0.height > height,
            WalRecord::Header(header) => header.height > height,
            _ => false,
        })
}

/// Stores the blocks around the last boundary if they continue the stored chain, as the next start would.
/// A node stores a change first, and may be killed before it stores them.
fn store_reached_boundary(store: &BlockStore, known: &Genesis) -> Result<()> {
    let (committee, headers) = (known.build_committee(), StoredHeaders(store.clone()));
    if let Some(change) = committee.get_last_change()
        && let Some(parent) = headers.get_block(change.boundary.height - 1)
        && parent.header.get_hash() == change.boundary.parent
        && find_change_conflict(&committee, |height| headers.get_block(height)).is_none()
    {
        store_last_boundary(store, &committee)?;
        store.sync_blocks()?;
    }
    Ok(())
}

/// Advances `checkpoint_height` through those of the consecutive `blocks` whose batches are all pending.
/// A killed node has written no checkpoint for its last blocks.
fn find_assembled_height(
    checkpoint_height: Height,
    blocks: &[FinalizedBlock],
    recovered: &Recovered,
) -> Height {
    let parent_ids: HashMap<_, _> = (recovered.pending.iter())
        .map(|(signed, _)| (signed.header.compute_id(), signed.header.get_parent_id()))
        .collect();
    let has_batches = |header: &&BlockHeader| {
        header.iter_advanced_lanes().all(|(lane, entry)| {
            (entry.get_heights())
                .try_fold(entry.get_tip_id(lane), |id, _| parent_ids.get(&id).copied())
                .is_some()
        })
    };
    (blocks.iter().map(|block| &block.header))
        .skip_while(|header| header.height <= checkpoint_height)
        .take_while(has_batches)
        .last()
        .map_or(checkpoint_height, |header| header.height)
}
