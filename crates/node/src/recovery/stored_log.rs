//! A read-only view of a stopped node's headers and batches, any part of which may be lost.

use anyhow::{Result, ensure};
use vatrena_storage::{BatchReader, BatchStore, BlockStore, NodeDirectory, Recovered};
use vatrena_types::{BlockHeader, FinalizedBlock, Height, MAX_VALIDATORS};

use super::NodeFiles;

pub(super) struct StoredLog {
    pub blocks: Option<BlockStore>,
    pub batches: Option<(BatchReader, Recovered)>,
    pub assembled_height: Height,
    pub highest_height: Height,
    /// The end of the node's own chain. A block above it is not linked, and may be of another chain.
    pub own_height: Height,
}

/// Treats a corrupt record as absent. Any other failure says nothing about the record, and stays an error.
pub(super) fn ignore_corruption<T>(
    result: vatrena_storage::Result<Option<T>>,
) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corruption() => Ok(None),
        result => Ok(result?),
    }
}

impl StoredLog {
    /// Fails while the node runs.
    pub fn open(files: &NodeFiles) -> Result<Self> {
        let blocks = files.find_store(NodeDirectory::get_blocks_directory)?;
        let blocks = blocks.map(BlockStore::open_read_only).transpose()?;
        // A batch may be of a lane that no known change has added.
        let open_batches = |directory| BatchStore::open_read_only(directory, MAX_VALIDATORS);
        let batches = files
            .find_store(NodeDirectory::get_batches_directory)?
            .map(open_batches)
            .transpose()?;
        let sealed_log = files.open_sealed_log()?;
        blocks.iter().for_each(|store| {
            store
                .get_height_store()
                .attach_sealed_log(sealed_log.as_ref())
        });
        batches
            .iter()
            .for_each(|(reader, _)| reader.attach_sealed_log(sealed_log.as_ref()));
        let assembled_height = batches
            .as_ref()
            .map_or(Height(0), |(_, recovered)| recovered.assembled_height);
        let highest_height = blocks
            .as_ref()
            .map_or(Height(0), |store| store.get_heights().get_highest_height());
        let own_height = assembled_height.min(highest_height);
        let mut log = Self {
            blocks,
            batches,
            assembled_height,
            highest_height,
            own_height,
        };
        let mut parent_hash = log.read_header(own_height)?.map(|header| header.get_hash());
        while let Some(child) = log.read_header(log.own_height + 1)?
            && (log.own_height == 0 || parent_hash == Some(child.parent))
        {
            (log.own_height, parent_hash) = (child.height, Some(child.get_hash()));
        }
        Ok(log)
    }

    pub fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        let Some(store) = self.blocks.as_ref().filter(|_| height > 0) else {
            return Ok(None);
        };
        ensure!(
            !store.is_archive_unavailable(height),
            "block {height} is archived, and cannot be read; mount the archive"
        );
        ignore_corruption(store.get_block(height))
    }

    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        Ok(self.read_block(height)?.map(|block| block.header))
    }

    pub fn read_own_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        match height <= self.own_height {
            true => self.read_header(height),
            false => Ok(None),
        }
    }
}
