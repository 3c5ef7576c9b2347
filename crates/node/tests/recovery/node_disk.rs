//! A node's directory on a simulated disk, written by the real stores.

use std::collections::BTreeSet;

use rand::{prelude::*, rngs::StdRng};
use vatrena_consensus::WalRecord;
use vatrena_node::recovery::{Application, StoppedNode, apply_decision, inspect_node};
use vatrena_recovery::{Decision, MemberDirectory, Report};
use vatrena_storage::{
    BatchStore, BlockStore, LogCursor, Wal, create_directory, disk::DiskPath, write_atomically,
    write_checksummed,
};
use vatrena_testkit::MemoryDisk;
use vatrena_types::{
    BatchId, Digest, Genesis, MAX_VALIDATORS, SignedBatchHeader, ValidatorIndex, Vote,
    testing::parse_account,
};

use crate::history::Block;

/// What the nodes have synced, and not lost since.
#[derive(Default)]
pub struct DurableData {
    pub headers: BTreeSet<Digest>,
    pub batches: BTreeSet<BatchId>,
    pub committed: BTreeSet<Digest>,
    pub locked: BTreeSet<Digest>,
}

/// The heights up to which a node has written each part of a chain.
#[derive(Debug, Clone, Copy, Default)]
pub struct Progress {
    pub synced_headers: usize,
    pub headers: usize,
    pub assembled: usize,
    pub synced_batches: usize,
    pub batches: usize,
    pub wal: usize,
}

impl Progress {
    pub fn create_uniform(height: usize) -> Self {
        let [
            synced_headers,
            headers,
            assembled,
            synced_batches,
            batches,
            wal,
        ] = [height; 6];
        Self {
            synced_headers,
            headers,
            assembled,
            synced_batches,
            batches,
            wal,
        }
    }

    /// Each part lags by its own amount, and may be lost.
    pub fn draw_random(random: &mut StdRng, height: usize) -> Self {
        let mut draw_below = |limit: usize| match random.random_range(0..8) {
            0 => 0,
            _ => limit.saturating_sub(random.random_range(0..4)),
        };
        let (headers, batches, wal) = (draw_below(height), draw_below(height), draw_below(height));
        let (synced_headers, synced_batches) = (draw_below(headers), draw_below(batches));
        Self {
            synced_headers,
            headers,
            assembled: draw_below(synced_batches),
            synced_batches,
            batches,
            wal,
        }
    }
}

pub struct NodeDisk {
    pub disk: MemoryDisk,
    pub member: Option<MemberDirectory>,
}

impl NodeDisk {
    pub fn create_empty(seed: u64, index: usize) -> Self {
        let node = Self {
            disk: MemoryDisk::new(seed),
            member: Some(MemberDirectory {
                name: parse_account(&format!("member-{index}")),
                directory_id: Digest::ZERO,
            }),
        };
        create_directory(node.get_path("data")).unwrap();
        let text = Block::create_genesis().network.genesis.format_toml();
        write_atomically(node.get_path("genesis.toml"), text.as_bytes()).unwrap();
        node
    }

    pub fn get_root(&self) -> DiskPath {
        self.disk.get_path("/node")
    }

    /// The node has no object store.
    pub fn get_stopped(&self) -> StoppedNode {
        StoppedNode {
            directory: self.get_root(),
            store: None,
            owner: None,
        }
    }

    pub fn read_genesis(&self) -> Genesis {
        let text = self.get_path("genesis.toml").read_file(1 << 20).unwrap();
        Genesis::parse_toml(&String::from_utf8(text).unwrap()).unwrap()
    }

    pub fn get_path(&self, name: &str) -> DiskPath {
        self.get_root().join(name)
    }

    pub fn inspect_files(&self, verified_bytes: u64) -> Report {
        let mutation_count = self.disk.get_mutation_count();
        let report = inspect_node(&self.get_stopped(), self.member, verified_bytes, &[]).unwrap();
        assert_eq!(
            self.disk.get_mutation_count(),
            mutation_count,
            "the inspection has written"
        );
        report
    }

    pub fn apply_decision(&self, decision: &Decision) -> anyhow::Result<Application> {
        apply_decision(&self.get_stopped(), self.member, decision.clone(), false)
    }

    /// Writes `chain` up to `progress`, and then loses power.
    pub fn write_chain(&self, chain: &[Block], progress: Progress, durable: &mut DurableData) {
        let blocks =
            (progress.headers > 0).then(|| BlockStore::open(self.get_path("data/blocks")).unwrap());
        for (block, store) in chain[1..progress.headers + 1]
            .iter()
            .zip(blocks.iter().cycle())
        {
            store.put_block(&block.to_finalized()).unwrap();
            if block.header.height <= progress.synced_headers as u64 {
                store.sync_blocks().unwrap();
                durable.headers.insert(block.header.get_hash());
                durable
                    .committed
                    .extend(block.is_certified.then(|| block.header.get_hash()));
            }
        }
        self.write_wal(&chain[..=progress.wal], progress.synced_headers, durable);
        let lane_count = chain[progress.batches].header.lanes.len();
        let open_writer = || {
            BatchStore::open(self.get_path("data/batches"), lane_count)
                .unwrap()
                .0
        };
        let mut writer = None;
        for (height, block) in chain.iter().enumerate().take(progress.batches + 1).skip(1) {
            let writer = writer.get_or_insert_with(open_writer);
            for batch in &block.batches {
                let (location, id) = (writer.append_batch(batch).unwrap(), batch.get_id());
                if height <= progress.assembled {
                    writer.mark_ordered(id.lane, id.height, location);
                }
            }
            if height <= progress.synced_batches {
                writer.sync_batches().unwrap();
                durable
                    .batches
                    .extend(block.batches.iter().map(|batch| batch.get_id()));
            }
            if height == progress.assembled {
                let cursor = LogCursor::from(&block.header);
                writer
                    .write_checkpoint(cursor.height, &cursor.lane_heights)
                    .unwrap();
            }
        }
        // The writer waits for its checkpoint, and syncs nothing else.
        drop(writer);
        self.disk.crash_after(0);
        drop(blocks);
        self.disk.lose_power();
    }

    /// Logs the headers of the last epoch of `chain` above `stored_height`, and a lock on the last one.
    fn write_wal(&self, chain: &[Block], stored_height: usize, durable: &mut DurableData) {
        let last = chain.last().unwrap();
        let committee = &last.network.committee;
        if last.header.height == committee.get_first_height() {
            return;
        }
        let first_index = stored_height
            .min(chain.len() - 2)
            .max(committee.get_first_height().0 as usize)
            + 1;
        let mut headers = Vec::from_iter(
            chain[first_index..]
                .iter()
                .map(|block| block.header.clone()),
        );
        durable
            .headers
            .extend(headers.iter().map(|header| header.get_hash()));
        durable.locked.insert(last.header.get_hash());
        headers.extend(last.header.ends_epoch().then(|| last.create_padding()));
        let lock = last
            .network
            .certify_statement(Vote(headers.last().unwrap().get_ref()));
        let mut records = vec![
            WalRecord::Joined,
            WalRecord::Epoch(committee.get_epoch()),
            WalRecord::Lock(lock.into()),
        ];
        records.extend(headers.into_iter().map(WalRecord::Header));
        let (mut wal, _) = Wal::open(self.get_path("data/wal")).unwrap();
        wal.rewrite_records(records.iter().map(WalRecord::encode_record))
            .unwrap();
    }

    /// Stores the changes that precede `block` in the file `name`.
    pub fn write_changes(&self, name: &str, block: &Block) {
        let genesis = &block.network.genesis;
        match name {
            "genesis.toml" => {
                write_atomically(self.get_path(name), genesis.format_toml().as_bytes())
            }
            _ => write_checksummed(self.get_path(name), 1, &genesis.list_changes(0)),
        }
        .unwrap();
    }

    /// Stores a block and its batches above a gap, as a catch-up does before it detects a fork.
    pub fn write_unlinked_block(&self, block: &Block) {
        let store = BlockStore::open(self.get_path("data/blocks")).unwrap();
        store.put_block(&block.to_finalized()).unwrap();
        store.sync_blocks().unwrap();
        let (mut writer, ..) = BatchStore::open(self.get_path("data/batches"), 8).unwrap();
        block
            .batches
            .iter()
            .for_each(|batch| _ = writer.append_batch(batch).unwrap());
        writer.sync_batches().unwrap();
    }

    /// Returns every batch that the node can serve.
    pub fn list_readable_batches(&self) -> BTreeSet<BatchId> {
        let path = self.get_path("data/batches");
        if !path.try_exists().unwrap() {
            return BTreeSet::new();
        }
        let (reader, recovered) = BatchStore::open_read_only(path, MAX_VALIDATORS).unwrap();
        let unordered = recovered
            .pending
            .into_iter()
            .chain(reader.list_quarantined());
        let mut records =
            Vec::from_iter(unordered.map(|(_, location)| reader.read_batch(location).unwrap()));
        for (lane, &lane_height) in ValidatorIndex::enumerate(&recovered.lane_heights) {
            records.extend(
                (1..=lane_height).map(|height| reader.read_ordered(lane, height).unwrap().unwrap()),
            );
        }
        let decode_id = |bytes: &[u8]| {
            SignedBatchHeader::decode_prefix(bytes)
                .unwrap()
                .header
                .compute_id()
        };
        records.iter().map(|bytes| decode_id(bytes)).collect()
    }
}
