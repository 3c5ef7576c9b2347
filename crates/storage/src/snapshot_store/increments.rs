//! Increments: the accounts that have changed between two checkpoints. They are a few percent of the log's size,
//! so a restart applies them to its snapshot instead of replaying those blocks.
//!
//! An increment has the final value of everything that changed in its range of heights, so it applies to the state
//! at any height of that range. It is derived data, and the loader verifies the result against its certificate.

use std::sync::Arc;

use anyhow::{Context as _, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::{CrcAlgorithm, Digest};
use vatrena_ledger::{AccountIndex, AccountState, Extent, Ledger, Workers};
use vatrena_types::{Committee, Height, SequenceSet, StateCertificate, encode};

use super::{SnapshotWriter, WRITE_STEP_BYTES};
use crate::{create_directory, decode_checksummed, disk::DiskPath, error::IoContext};

const FORMAT_VERSION: u32 = 1;
const FILE_PREFIX: &str = "increment-";
const TEMPORARY_FILE: &str = "incomplete-increment";
/// The loader has this many decoded increments in memory.
const PARALLEL_FILE_COUNT: usize = 8;
/// The increments take at most this fraction of the free space.
const FREE_SPACE_DIVISOR: u64 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
enum Patch {
    Balance(i64),
    Sequences(i64, SequenceSet),
    Account(Box<AccountState>),
}

impl Patch {
    fn new(extent: Extent, account: &AccountState) -> Self {
        match extent {
            Extent::Balance => Self::Balance(account.balance),
            Extent::Sequences => Self::Sequences(account.balance, account.sequences.clone()),
            Extent::Account => Self::Account(account.clone().into()),
        }
    }

    fn apply_to(self, accounts: &mut Vec<AccountState>, index: AccountIndex) -> Result<()> {
        let is_next = index as usize == accounts.len();
        match (self, accounts.get_mut(index as usize)) {
            (Self::Balance(balance), Some(account)) => account.balance = balance,
            (Self::Sequences(balance, sequences), Some(account)) => {
                (account.balance, account.sequences) = (balance, sequences);
            }
            (Self::Account(changed), Some(account)) => *account = *changed,
            (Self::Account(opened), None) if is_next => accounts.push(*opened),
            (_, None) => bail!("an increment changes account {index}, which does not exist"),
        }
        Ok(())
    }
}

/// The accounts that have changed since the last increment, in ascending order of index.
#[derive(Default)]
pub struct AccountPatches(Vec<(AccountIndex, Patch)>);

impl AccountPatches {
    /// Appends `changes`, which ascend from above all earlier ones, with their values in the retained state of `ledger`.
    pub fn add_changes(&mut self, ledger: &Ledger, changes: &[(AccountIndex, Extent)]) {
        let indexes = Vec::from_iter(changes.iter().map(|(index, _)| *index));
        let accounts = changes
            .iter()
            .zip(ledger.iter_retained_accounts(&indexes, None));
        (self.0).extend(
            accounts.map(|(&(index, extent), account)| (index, Patch::new(extent, &account))),
        );
    }
}

/// The checkpoint at which an increment ends.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct IncrementEnd {
    pub certificate: Arc<StateCertificate>,
    /// The transactions since the start of the last snapshot, from which the next one is due.
    pub transaction_count: u64,
}

/// The patches are in ascending order of index.
type Contents = (IncrementEnd, Vec<(AccountIndex, Patch)>);

struct IncrementFile {
    /// The changes are those above this height.
    base_height: Height,
    last_height: Height,
    path: DiskPath,
}

impl IncrementFile {
    fn parse_name(path: DiskPath) -> Option<Self> {
        let heights = path.file_name()?.to_str()?.strip_prefix(FILE_PREFIX)?;
        let (base_height, last_height) = heights.split_once('-')?;
        Some(Self {
            base_height: base_height.parse().ok()?,
            last_height: last_height.parse().ok()?,
            path,
        })
    }

    fn read_contents(&self, committee: &Committee) -> Result<Contents> {
        let bytes = self.path.read_file(u64::from(u32::MAX))?;
        let contents: Contents = decode_checksummed(&self.path, &bytes, FORMAT_VERSION)?;
        let certificate = &contents.0.certificate;
        certificate.verify_quorum(committee)?;
        let height = certificate.statement.height;
        ensure!(height == self.last_height, "it ends at height {height}");
        Ok(contents)
    }
}

/// Returns the increments in ascending order of their last height.
fn list_files(directory: &DiskPath) -> Vec<IncrementFile> {
    let paths = directory.list_directory().into_iter().flatten();
    let mut files = Vec::from_iter(paths.filter_map(IncrementFile::parse_name));
    files.sort_by_key(|file| (file.last_height, file.base_height));
    files
}

pub(super) fn read_last_height(directory: &DiskPath) -> Height {
    (list_files(directory).last()).map_or(Height(0), |file| file.last_height)
}

/// Returns the size of all increments.
pub fn measure_increment_bytes(directory: &DiskPath) -> u64 {
    let files = list_files(directory).into_iter();
    (files.flat_map(|file| file.path.read_metadata()))
        .map(|metadata| metadata.size_bytes)
        .sum()
}

/// Deletes the increments whose last height `is_obsolete`.
pub fn remove_increments(
    directory: &DiskPath,
    is_obsolete: impl Fn(Height) -> bool,
) -> crate::Result<()> {
    for file in list_files(directory) {
        if is_obsolete(file.last_height) {
            file.path.remove_file().with_path("delete", &file.path)?;
        }
    }
    Ok(())
}

/// Durably writes the `patches` of the checkpoints above `base_height`. It stops pausing once `is_urgent` returns true.
pub fn write_increment(
    directory: &DiskPath,
    base_height: Height,
    end: IncrementEnd,
    patches: AccountPatches,
    is_urgent: impl Fn() -> bool,
) -> Result<()> {
    let name = format!(
        "{FILE_PREFIX}{base_height}-{}",
        end.certificate.statement.height
    );
    create_directory(directory)?;
    let mut total_bytes = measure_increment_bytes(directory);
    let free_bytes =
        (directory.measure_free_bytes()).with_path("measure the free space of", directory)?;
    let mut writer = SnapshotWriter::create_temporary(directory.clone(), TEMPORARY_FILE)?;
    let result = encode_in_steps(end, patches, |bytes| {
        total_bytes += bytes.len() as u64;
        ensure!(
            total_bytes <= free_bytes / FREE_SPACE_DIVISOR,
            "the increments would take at least {total_bytes} bytes, and only {free_bytes} are free"
        );
        writer.append_bytes(bytes, &is_urgent)
    });
    // If the file stays, the next increment truncates it.
    result.inspect_err(|_| _ = writer.temporary_path.remove_file())?;
    writer.rename_file(&name)
}

/// Passes the checksummed [`Contents`] to `write_bytes` in steps. A buffer for the whole file took more time for
/// its page faults than for its encoding.
fn encode_in_steps(
    end: IncrementEnd,
    AccountPatches(patches): AccountPatches,
    mut write_bytes: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let mut buffer = encode(&(FORMAT_VERSION, end, u32::try_from(patches.len())?));
    let (mut checksum, mut patches) = (Digest::new(CrcAlgorithm::Crc32Iscsi), patches.into_iter());
    while let Some(patch) = patches.next() {
        SequenceSet::prefetch_upcoming(|distance| match patches.as_slice().get(distance)? {
            (_, Patch::Sequences(_, sequences)) => Some(sequences),
            _ => None,
        });
        patch.serialize(&mut buffer)?;
        while buffer.len() >= WRITE_STEP_BYTES {
            checksum.update(&buffer[..WRITE_STEP_BYTES]);
            write_bytes(&buffer[..WRITE_STEP_BYTES])?;
            buffer.drain(..WRITE_STEP_BYTES);
        }
    }
    checksum.update(&buffer);
    buffer.extend((checksum.finalize() as u32).to_le_bytes());
    write_bytes(&buffer)
}

/// The increments that continue a state without a gap.
pub(super) struct IncrementChain(Vec<IncrementFile>);

impl IncrementChain {
    /// Selects those from the state at `height` up to `max_height`.
    pub fn select_files(directory: &DiskPath, mut height: Height, max_height: Height) -> Self {
        let mut files = list_files(directory);
        files.retain(|file| {
            let is_next = (file.base_height..file.last_height).contains(&height)
                && file.last_height <= max_height;
            if is_next {
                height = file.last_height;
            }
            is_next
        });
        Self(files)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Applies the increments before the first unreadable one, and returns the end of the last.
    pub fn apply_to(
        &self,
        accounts: &mut Vec<AccountState>,
        committee: &Committee,
        workers: &Workers,
    ) -> Result<Option<IncrementEnd>> {
        let mut last_end = None;
        for files in self.0.chunks(PARALLEL_FILE_COUNT) {
            let results = workers.map_parts(files, |file| {
                (file.read_contents(committee))
                    .with_context(|| format!("cannot use {}", file.path.display()))
            });
            for result in results {
                let Ok((end, patches)) = result.inspect_err(|error| tracing::warn!("{error:#}"))
                else {
                    return Ok(last_end);
                };
                for (index, patch) in patches {
                    patch.apply_to(accounts, index)?;
                }
                last_end = Some(end);
            }
        }
        Ok(last_end)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_ledger::create_state_header;
    use vatrena_types::{BlockHeader, testing::TestNetwork};

    use super::*;
    use crate::files::encode_checksummed;

    #[test]
    fn steps_form_the_checksummed_contents() {
        let network = TestNetwork::new(1);
        let block = BlockHeader::create_genesis(&network.committee);
        let header = create_state_header(&block, vatrena_types::Digest::ZERO);
        let end = IncrementEnd {
            certificate: network.certify_statement(header).into(),
            transaction_count: 7,
        };
        for patch_count in [0, 1, 200_000] {
            let patches =
                Vec::from_iter((0..patch_count).map(|index| (index, Patch::Balance(index.into()))));
            let expected = encode_checksummed(FORMAT_VERSION, &(&end, &patches));
            let mut steps = Vec::new();
            let write_bytes = |bytes: &[u8]| {
                steps.push(bytes.to_vec());
                Ok(())
            };
            encode_in_steps(end.clone(), AccountPatches(patches), write_bytes).unwrap();
            assert_eq!(steps.len(), expected.len().div_ceil(WRITE_STEP_BYTES));
            assert!(steps.concat() == expected);
        }
    }
}
