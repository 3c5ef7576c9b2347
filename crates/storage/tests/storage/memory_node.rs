//! The stores of one node on a disk that can crash at any write.

use vatrena_storage::disk::DiskPath;
use vatrena_storage::{
    BatchStore, BatchWriter, BlockStore, FinalizedLog, HeightStore, Recovered, Result,
};
use vatrena_testkit::{MemoryDisk, list_closed_segments};
use vatrena_types::testing::{TestNetwork, extend_block};
use vatrena_types::{Batch, BlockHeader, Digest, FinalizedBlock, Height, ValidatorIndex};

pub const STORE_NAMES: [&str; 3] = ["batches", "blocks", "results"];
pub const BLOCK_COUNT: u64 = 12;
pub const LANE: ValidatorIndex = ValidatorIndex(0);
const SEGMENT_BYTES: u32 = 600;

pub static NETWORK: std::sync::LazyLock<TestNetwork> =
    std::sync::LazyLock::new(|| TestNetwork::new(2));

/// A header and the two batches of [`LANE`] that it orders.
pub type Block = (BlockHeader, [Batch; 2]);

/// Returns [`BLOCK_COUNT`] blocks. Chains with different values of `fork_height` differ from the lower one on.
pub fn create_chain(fork_height: u64) -> Vec<Block> {
    let (mut header, mut parent) = (
        BlockHeader::create_genesis(&NETWORK.committee),
        Digest::ZERO,
    );
    let create_block = |height| {
        if height == fork_height {
            parent = Digest([1; 32]);
        }
        let batches = [2 * height - 1, 2 * height].map(|lane_height| {
            let batch =
                Batch::seal_transactions(&NETWORK.signers[0], lane_height, parent, Vec::new());
            parent = batch.get_id().digest;
            batch
        });
        header = extend_block(&header, &[batches[1].get_id()]);
        (header.clone(), batches)
    };
    (1..=BLOCK_COUNT).map(create_block).collect()
}

pub struct Node {
    pub log: FinalizedLog,
    pub writer: BatchWriter,
    pub results: HeightStore,
    pub recovered: Recovered,
}

impl Node {
    pub fn open(disk: &MemoryDisk) -> Result<Self> {
        let [batches, blocks, results] = STORE_NAMES.map(|name| disk.get_path("/data").join(name));
        let blocks = BlockStore::open_with_segment_bytes(blocks, SEGMENT_BYTES)?;
        BatchStore::rebuild_lost_index(&batches, &NETWORK.committee, &blocks)?;
        let (writer, reader, recovered) =
            BatchStore::open_with_segment_bytes(batches, 2, SEGMENT_BYTES)?;
        Ok(Self {
            log: FinalizedLog::new(blocks, reader, recovered.assembled_height, 0),
            writer,
            results: HeightStore::open_with_segment_bytes(results, SEGMENT_BYTES / 3)?,
            recovered,
        })
    }

    /// A block's result record is its hash.
    pub fn store_blocks(&mut self, blocks: &[Block]) -> Result<()> {
        for (header, batches) in blocks {
            let block = FinalizedBlock {
                header: header.clone(),
                certificate: None,
            };
            self.log.get_block_store().put_block(&block)?;
            self.log.get_block_store().sync_blocks()?;
            for batch in batches {
                let location = self.writer.append_batch(batch)?;
                self.writer
                    .mark_ordered(LANE, batch.get_id().height, location);
            }
            self.writer
                .write_checkpoint(header.height, &[2 * header.height.0, 0])?;
            // This returns a failure of the checkpoint.
            self.writer.sync_batches()?;
            self.results
                .put_record(header.height, &header.get_hash().0)?;
            self.results.sync_records()?;
        }
        Ok(())
    }

    pub fn has_blocks(&self, blocks: &[Block]) -> bool {
        blocks.iter().all(|(header, batches)| {
            let result = self.results.get_record(header.height).ok().flatten();
            let has_batch = |batch: &Batch| {
                let bytes = self.log.read_batch_bytes(LANE, batch.get_id().height);
                bytes.is_ok_and(|bytes| bytes == batch.get_bytes())
            };
            self.log.get_header(header.height).unwrap().as_ref() == Some(header)
                && result.is_some_and(|result| *result == header.get_hash().0)
                && batches.iter().all(has_batch)
        })
    }

    pub fn get_highest_height(&self) -> Height {
        self.log
            .get_block_store()
            .get_heights()
            .get_highest_height()
    }
}

/// Returns a disk that has stored `blocks`, and has a checkpoint in each store.
pub fn create_disk(blocks: &[Block]) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    Node::open(&disk).unwrap().store_blocks(blocks).unwrap();
    Node::open(&disk).unwrap();
    disk
}

/// Moves every closed segment to `/mount/archive` as 0.5.0 did, and returns the copies of each store.
pub fn archive_segments(disk: &MemoryDisk) -> [Vec<DiskPath>; 3] {
    STORE_NAMES.map(|name| {
        let paths = list_closed_segments(disk.get_path("/data").join(name));
        let archive_segment =
            |path: DiskPath| disk.archive_segment(&path, "/mount/archive".as_ref());
        paths.into_iter().map(archive_segment).collect()
    })
}

/// Interrupts `run` at each of its writes, on a copy of `disk`, and then calls `check` with the result.
///
/// A crash is a kill or one of three power losses. A second power loss follows the check, which is then repeated,
/// since a restart must not rely on what the killed process has left unsynced.
pub fn crash_at_every_write<T>(
    disk: &MemoryDisk,
    run: impl Fn(&MemoryDisk) -> T,
    check: impl Fn(&MemoryDisk, &T),
) {
    for mutation_count in 0.. {
        let mut has_crashed = false;
        for variant in 0..4 {
            let disk = disk.copy_disk(4 * mutation_count + variant + 1);
            disk.crash_after(mutation_count);
            let result = run(&disk);
            has_crashed |= disk.has_crashed();
            match variant {
                0 => disk.kill_process(),
                _ => _ = disk.lose_power(),
            }
            println!("crash after {mutation_count} mutations, variant {variant}");
            check(&disk, &result);
            disk.lose_power();
            check(&disk, &result);
        }
        if !has_crashed {
            return assert!(mutation_count > 0);
        }
    }
}
