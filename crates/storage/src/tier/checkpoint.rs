//! The store's checkpoints, from which a node without a manifest finds its objects.
//!
//! They are numbered and create-only, so of two nodes that write to one store, one notices the other and stops.

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{Digest, Height, RecoveryPoint, ValidatorIndex, decode};

use super::catalog::{Entry, truncate_entries};
use super::remote_store::{PutMode, RemoteStore, encode_value};
use crate::{LogCursor, RecoveryPlan, Result};

const DIRECTORY: &str = "checkpoints";
/// The older ones replace a damaged newest one.
const RETAINED_COUNT: usize = 4;
/// A listing begins this many numbers below the known checkpoint, since a bucket may refuse to delete the older ones.
const LISTED_COUNT: u64 = 16;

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

    pub fn get_last_block(&self) -> LogCursor {
        self.root
            .last()
            .map(|entry| entry.last.clone())
            .unwrap_or_default()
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
    /// The store had the blocks up to this height before this manifest knew of it. The staging files may lack them,
    /// or have the only copy of one from `suspect_height` on.
    pub adopted_height: Height,
    /// The sealed blocks up to this height are known to be of the node's own chain. Later ones are from a
    /// checkpoint that this disk has not seen written, and after a fork may be of another chain.
    pub verified_height: Height,
    /// The sealed segments from this height on may be damaged or missing.
    pub suspect_height: Option<Height>,
}

impl TierState {
    /// Returns the state of a node that finds `contents` in its store, whose newest checkpoint has `number`.
    ///
    /// The store is ahead after a crash, or if the manifest is old or lost. It is behind if it has lost objects. It
    /// may also be an earlier store of this node, which has the same id, and other segments or another chain.
    pub(super) fn reconcile_with_store(
        &self,
        store_id: u64,
        number: u64,
        contents: StoreContents,
        evicted: &LogCursor,
    ) -> Self {
        let (stored_height, mut state) = (contents.get_sealed_height(), self.clone());
        (state.store_id, state.checkpoint_number) = (Some(store_id), number);
        if self.store_id.is_none() {
            state.adopted_height = stored_height;
        }
        let has_other_root = contents.root != self.contents.root;
        if stored_height >= evicted.height {
            state.contents = contents;
        } else {
            // The staging files still have the later blocks. The others may have to come from peers.
            state.contents.truncate_log(evicted);
            state.contents.backups = contents.backups;
        }
        let entries = self.contents.root.iter().zip(&state.contents.root);
        let common_height = entries
            .take_while(|(own, new)| own.target == new.target)
            .last()
            .map_or(Height(0), |(own, new)| own.last.height.min(new.last.height));
        state.verified_height = self.verified_height.min(common_height);
        // No checkpoint says whether the objects that it lists have been written again after a loss.
        if has_other_root {
            let follows_crash = number == self.checkpoint_number + 1
                && stored_height >= self.contents.get_sealed_height();
            let first_height = if follows_crash {
                common_height + 1
            } else {
                Height(1)
            };
            state.mark_suspect(first_height);
        }
        state
    }

    pub(super) fn mark_suspect(&mut self, first_height: Height) {
        self.suspect_height = Some(first_height.min(self.suspect_height.unwrap_or(Height::MAX)));
    }
}

/// Returns the highest number of `recoveries`, or 0.
pub(super) fn find_recovery_number<'a>(
    recoveries: impl IntoIterator<Item = &'a RecoveryPlan>,
) -> u16 {
    let decode_number = |plan: &RecoveryPlan| {
        decode::<RecoveryPoint>(&plan.decision).map_or(u16::MAX, |point| point.number)
    };
    recoveries.into_iter().map(decode_number).max().unwrap_or(0)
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

/// Returns the numbers in descending order. It omits those far below `known_number`, unless the store has no others.
fn list_numbers(store: &RemoteStore, known_number: u64) -> Result<Vec<u64>> {
    let offset_number = known_number.saturating_sub(LISTED_COUNT);
    let mut names = store.list_objects_after(DIRECTORY, &get_name(offset_number))?;
    if names.is_empty() && offset_number > 0 {
        names = store.list_objects(DIRECTORY)?;
    }
    let mut numbers = Vec::from_iter(
        names
            .iter()
            .filter_map(|name| name.rsplit('/').next()?.parse::<u64>().ok()),
    );
    numbers.sort_unstable_by(|first, second| second.cmp(first));
    Ok(numbers)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct NewestCheckpoint {
    /// The highest number, or 0.
    pub number: u64,
    /// The newest intact one.
    pub checkpoint: Option<Checkpoint>,
    /// Names each newer one.
    pub damage: Vec<String>,
}

impl NewestCheckpoint {
    pub fn get_recoveries(&self) -> &[RecoveryPlan] {
        (self.checkpoint.as_ref()).map_or(&[], |checkpoint| &checkpoint.recoveries)
    }

    /// Returns the contents, without the blocks above those that the node has kept in `own_recoveries`.
    pub fn get_contents(&self, own_recoveries: &[RecoveryPlan]) -> StoreContents {
        let checkpoint = self.checkpoint.as_ref();
        let mut contents = checkpoint
            .map(|checkpoint| checkpoint.contents.clone())
            .unwrap_or_default();
        for plan in own_recoveries {
            if !(self.get_recoveries().iter()).any(|known| {
                known.decision == plan.decision && known.agreed_hash == plan.agreed_hash
            }) {
                contents.truncate_log(&plan.kept);
            }
        }
        contents
    }
}

/// `known_number` is that of the newest checkpoint that the manifest knows of, or 0.
pub(super) fn read_newest(store: &RemoteStore, known_number: u64) -> Result<NewestCheckpoint> {
    let numbers = list_numbers(store, known_number)?;
    let mut newest = NewestCheckpoint {
        number: numbers.first().copied().unwrap_or(0),
        checkpoint: None,
        damage: Vec::new(),
    };
    let mut failures = Vec::new();
    for name in numbers.into_iter().map(get_name) {
        let read_object = || store.read_object(&name, None);
        newest.checkpoint = match store.read_with_retry(read_object)? {
            Ok(contents) => store.decode_value(&name, &contents)?,
            Err(error) => {
                failures.extend((!error.is_corruption()).then_some(error));
                None
            }
        };
        if newest.checkpoint.is_some() {
            break;
        }
        let error = store.create_corrupt(&name, "the checkpoint is damaged");
        newest.damage.push(error.to_string());
    }
    // One unreadable checkpoint beside a readable one is damage. More is an outage, which shows nothing.
    if let Some(error) = failures.pop()
        && (newest.checkpoint.is_none() || !failures.is_empty())
    {
        return Err(error);
    }
    // An unmounted store lists nothing.
    store.check_identity()?;
    Ok(newest)
}

/// Writes the checkpoint after `previous_number`, unless the store's newest one has another number.
pub(super) fn write_next(
    store: &RemoteStore,
    previous_number: u64,
    checkpoint: &Checkpoint,
) -> Result<()> {
    store.check_identity()?;
    let numbers = list_numbers(store, previous_number)?;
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
    let mut expired_numbers = numbers.iter().skip(RETAINED_COUNT - 1);
    _ = expired_numbers.all(|&number| store.discard_object(&get_name(number)));
    store.check_identity().map(drop)
}
