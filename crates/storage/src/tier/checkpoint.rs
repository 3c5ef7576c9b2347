//! The store's checkpoints, from which a node without a manifest finds its objects.
//!
//! They are numbered and create-only, so of two nodes that write to one store, one notices the other and stops.

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{Digest, Height, ValidatorIndex};

use super::catalog::{Entry, truncate_entries};
use super::remote_store::{PutMode, RemoteStore, encode_value};
use crate::{LogCursor, RecoveryPlan, Result};

const DIRECTORY: &str = "checkpoints";
/// The older ones replace a damaged newest one.
const RETAINED_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackupRef {
    pub snapshot_height: Height,
    /// No file of the backup reflects a later block.
    pub last_height: Height,
    pub digest: Digest,
}

/// What the store has.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreContents {
    pub root: Vec<Entry>,
    /// Newest first.
    pub backups: Vec<BackupRef>,
}

impl StoreContents {
    pub fn get_sealed_height(&self) -> Height {
        self.root
            .last()
            .map_or(Height(0), |entry| entry.last.height)
    }

    /// Forgets the blocks after `end`. Their objects stay in the store.
    pub fn truncate_log(&mut self, end: &LogCursor) {
        truncate_entries(&mut self.root, end);
        self.backups
            .retain(|backup| backup.last_height <= end.height);
    }
}

/// The manifest's entry for the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TierState {
    pub store_id: Option<u64>,
    /// The newest checkpoint that the node knows of, or 0.
    pub checkpoint_number: u64,
    pub contents: StoreContents,
    /// The store had the blocks up to this height before this manifest knew of it, so the staging files may lack them.
    pub adopted_height: Height,
    /// The sealed blocks up to this height are known to be of the node's own chain. Later ones are from a
    /// checkpoint that this disk has not seen written, and after a fork may be of another chain.
    pub verified_height: Height,
    /// The sealed segments from this height on are verified and repaired, up to the first intact one.
    pub suspect_height: Option<Height>,
}

impl TierState {
    /// Returns the state of a node that finds `newest`, with `number`, as its store's newest checkpoint.
    ///
    /// The store is ahead after a crash, or if the manifest is old or lost. It is behind if it has lost objects.
    pub(super) fn reconcile_with_store(
        &self,
        store_id: u64,
        number: u64,
        newest: Option<Checkpoint>,
        recoveries: &[RecoveryPlan],
        evicted: &LogCursor,
    ) -> Self {
        let (mut contents, known_recoveries) = newest
            .map(|newest| (newest.contents, newest.recoveries))
            .unwrap_or_default();
        for plan in recoveries {
            if !known_recoveries.iter().any(|known| {
                known.decision == plan.decision && known.agreed_hash == plan.agreed_hash
            }) {
                contents.truncate_log(&plan.kept);
            }
        }
        let (stored_height, mut state) = (contents.get_sealed_height(), self.clone());
        (state.store_id, state.checkpoint_number) = (Some(store_id), number);
        if self.store_id.is_none() {
            state.adopted_height = stored_height;
        }
        if stored_height >= evicted.height {
            state.contents = contents;
        } else {
            // The staging files still have the later blocks. The others may have to come from peers.
            state.contents.truncate_log(evicted);
            state.contents.backups = contents.backups;
            state.suspect_height = Some(
                self.suspect_height
                    .unwrap_or(Height::MAX)
                    .min(stored_height + 1),
            );
        }
        state.verified_height = (self.verified_height)
            .min(self.contents.get_sealed_height())
            .min(state.contents.get_sealed_height());
        state
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    /// Random for each start of a node.
    pub writer_id: u64,
    /// `None` for a follower.
    pub member: Option<ValidatorIndex>,
    /// Those that `contents` reflects.
    pub recoveries: Vec<RecoveryPlan>,
    pub contents: StoreContents,
}

fn get_name(number: u64) -> String {
    format!("{DIRECTORY}/{number:020}")
}

/// Returns the numbers in descending order.
fn list_numbers(store: &RemoteStore) -> Result<Vec<u64>> {
    let names = store.list_objects(DIRECTORY)?;
    let mut numbers = Vec::from_iter(
        names
            .iter()
            .filter_map(|name| name.rsplit('/').next()?.parse::<u64>().ok()),
    );
    numbers.sort_unstable_by(|first, second| second.cmp(first));
    Ok(numbers)
}

/// Returns the highest number, or 0, and the newest intact checkpoint.
pub(super) fn read_newest(store: &RemoteStore) -> Result<(u64, Option<Checkpoint>)> {
    let (numbers, mut checkpoint) = (list_numbers(store)?, None);
    for name in numbers.iter().copied().map(get_name) {
        if checkpoint.is_none() {
            checkpoint = store.decode_value(&name, &store.read_object(&name, None)?)?;
        }
    }
    // An unmounted store lists nothing.
    store.check_identity()?;
    Ok((numbers.first().copied().unwrap_or(0), checkpoint))
}

/// Writes the checkpoint after `previous_number`, unless the store's newest one has another number.
pub(super) fn write_next(
    store: &RemoteStore,
    previous_number: u64,
    checkpoint: &Checkpoint,
) -> Result<()> {
    store.check_identity()?;
    let numbers = list_numbers(store)?;
    if numbers.first().copied().unwrap_or(0) != previous_number
        || !store.upload_object(
            &get_name(previous_number + 1),
            &encode_value(checkpoint),
            PutMode::Create,
        )?
    {
        return Err(store.create_unavailable(format!(
            "its newest checkpoint is not number {previous_number}"
        )));
    }
    for &number in numbers.iter().skip(RETAINED_COUNT - 1) {
        store.discard_object(&get_name(number));
    }
    store.check_identity().map(drop)
}
