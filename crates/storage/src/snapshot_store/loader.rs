//! Reads and verifies a snapshot. The parts of the file are decoded in parallel, so it is never in memory as a whole.

use std::{io::ErrorKind, ops::Range, sync::Arc};

use anyhow::{Context as _, Result, ensure};
use borsh::BorshDeserialize;
use crc_fast::{CrcAlgorithm, checksum_combine, crc32_iscsi};
use vatrena_ledger::{AccountState, Ledger, StateTree, Workers};
use vatrena_types::{
    Committee, Height, PublicKey, Role, StateCertificate, StateHeader, ValidatorIndex,
};

use super::{
    CHECKSUM_BYTES, CURRENT_FILE, FIRST_CHECKSUM_VERSION, FORMAT_VERSION, MAX_CERTIFICATE_BYTES,
    PREVIOUS_FILE, increments::IncrementChain, remove_increments,
};
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::snapshot_chunks::{ReadRange, read_range, read_table};

/// No encoded account is shorter, so a damaged count cannot exhaust the memory.
const MIN_ACCOUNT_BYTES: u64 = 64;
const PART_CHUNK_COUNT: usize = 16;

pub struct Snapshot {
    pub certificate: Arc<StateCertificate>,
    pub ledger: Ledger,
    pub tree: StateTree,
}

/// The index and the file offset of an account, or of the end of the accounts.
type Boundary = (u32, u64);

/// The state from which execution resumes.
pub struct LoadedState {
    /// `None` at height 0.
    pub certificate: Option<Arc<StateCertificate>>,
    pub ledger: Ledger,
    pub tree: StateTree,
    /// The snapshot to which the increments were applied, or `None` for the state at height 0.
    pub snapshot: Option<StateHeader>,
    /// See [`IncrementEnd::transaction_count`](super::IncrementEnd::transaction_count).
    pub transaction_count: u64,
}

struct Loader<'a> {
    directory: &'a DiskPath,
    committee: &'a Committee,
    max_height: Height,
    workers: &'a Workers,
}

/// Returns the newest valid state at or below `max_height`: a snapshot or else the result of `load_genesis`, with
/// the increments that continue it. It deletes the other increments.
pub fn load_state(
    directory: impl Into<DiskPath>,
    committee: &Committee,
    max_height: Height,
    workers: &Workers,
    load_genesis: impl Fn() -> Result<Ledger>,
) -> Result<LoadedState> {
    let directory = &directory.into();
    let loader = Loader {
        directory,
        committee,
        max_height,
        workers,
    };
    let load_snapshot = |name| {
        let path = directory.join(name);
        let state = match path.open_file(OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            file => (file.map_err(Into::into)).and_then(|file| loader.load_snapshot(&*file)),
        };
        state
            .inspect_err(
                |error| tracing::warn!(path = %path.display(), "ignoring the snapshot: {error:#}"),
            )
            .ok()
    };
    let state = ([CURRENT_FILE, PREVIOUS_FILE]
        .into_iter()
        .find_map(load_snapshot))
    .map_or_else(|| loader.load_genesis(load_genesis), Ok)?;
    let [snapshot_height, height] = [
        state.snapshot,
        state
            .certificate
            .as_ref()
            .map(|certificate| certificate.statement),
    ]
    .map(|header| header.map_or(Height(0), |header| header.height));
    remove_increments(directory, |last_height| {
        last_height <= snapshot_height || last_height > height
    })?;
    Ok(state)
}

impl Loader<'_> {
    fn load_snapshot(&self, file: &dyn DiskFile) -> Result<LoadedState> {
        let read_file = |offset, length| read_range(file, offset, length);
        let source: (ReadRange, _) = (&read_file, file.read_metadata()?.size_bytes);
        let read_accounts = || read_snapshot(source, self.committee, self.max_height, self.workers);
        let (mut certificate, mut accounts) = read_accounts()?;
        let snapshot = Some(certificate.statement);
        let chain = IncrementChain::select_files(
            self.directory,
            certificate.statement.height,
            self.max_height,
        );
        if !chain.is_empty() {
            if let Some(state) = self.apply_increments(snapshot, accounts, &chain) {
                return Ok(state);
            }
            (certificate, accounts) = read_accounts()?;
        }
        Ok(verify_accounts(certificate, accounts, self.workers)?.into_state(snapshot, 0))
    }

    fn load_genesis(&self, load_genesis: impl Fn() -> Result<Ledger>) -> Result<LoadedState> {
        let chain = IncrementChain::select_files(self.directory, Height(0), self.max_height);
        if !chain.is_empty()
            && let Some(state) =
                self.apply_increments(None, load_genesis()?.into_accounts(), &chain)
        {
            return Ok(state);
        }
        let ledger = load_genesis()?;
        Ok(LoadedState {
            certificate: None,
            tree: StateTree::build_tree(ledger.get_accounts(), self.workers),
            ledger,
            snapshot: None,
            transaction_count: 0,
        })
    }

    /// Returns `None` if `chain` yields no certified state from the `accounts` of `snapshot`.
    fn apply_increments(
        &self,
        snapshot: Option<StateHeader>,
        mut accounts: Vec<AccountState>,
        chain: &IncrementChain,
    ) -> Option<LoadedState> {
        let end = chain
            .apply_to(&mut accounts, self.committee, self.workers)
            .transpose()?;
        end.and_then(|end| {
            let verified = verify_accounts(end.certificate, accounts, self.workers)?;
            Ok(verified.into_state(snapshot, end.transaction_count))
        })
        .inspect_err(|error| tracing::warn!("ignoring the increments of the snapshot: {error:#}"))
        .ok()
    }
}

impl Snapshot {
    fn into_state(self, snapshot: Option<StateHeader>, transaction_count: u64) -> LoadedState {
        LoadedState {
            certificate: Some(self.certificate),
            ledger: self.ledger,
            tree: self.tree,
            snapshot,
            transaction_count,
        }
    }
}

pub fn decode_snapshot(
    contents: &[u8],
    committee: &Committee,
    max_height: Height,
) -> Result<Snapshot> {
    let read_contents = |offset: u64, length: usize| {
        let bytes = contents
            .get(offset as usize..)
            .and_then(|bytes| bytes.get(..length));
        Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    };
    let workers = &Workers::default();
    let (certificate, accounts) = read_snapshot(
        (&read_contents, contents.len() as u64),
        committee,
        max_height,
        workers,
    )?;
    verify_accounts(certificate, accounts, workers)
}

/// Verifies the certificate and the checksum, but not the accounts' root.
fn read_snapshot(
    (read_file, size_bytes): (ReadRange, u64),
    committee: &Committee,
    max_height: Height,
    workers: &Workers,
) -> Result<(Arc<StateCertificate>, Vec<AccountState>)> {
    let prefix = read_file(0, size_bytes.min(MAX_CERTIFICATE_BYTES) as usize)?;
    let mut remainder = &prefix[..];
    let version = u8::deserialize(&mut remainder)?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&version),
        "its format version is not between 1 and {FORMAT_VERSION}"
    );
    let (certificate, account_count) = <(Arc<StateCertificate>, u32)>::deserialize(&mut remainder)?;
    certificate.verify_quorum(committee)?;
    let height = certificate.statement.height;
    ensure!(
        height <= max_height,
        "it is at height {height}, but the result store ends at height {max_height}"
    );
    ensure!(
        u64::from(account_count) * MIN_ACCOUNT_BYTES <= size_bytes,
        "it is too short for {account_count} accounts"
    );

    let header = &prefix[..prefix.len() - remainder.len()];
    let boundaries = list_boundaries(
        (read_file, size_bytes),
        version,
        (account_count, header.len() as u64),
    )
    .context("its table of chunks is malformed")?;
    let (accounts, checksum) = read_accounts(read_file, &boundaries, crc32_iscsi(header), workers)?;
    if version >= FIRST_CHECKSUM_VERSION {
        let (_, tail_offset) = boundaries[boundaries.len() - 1];
        let tail = read_file(tail_offset, (size_bytes - tail_offset) as usize)?;
        let (table, stored) = tail.split_at(tail.len() - CHECKSUM_BYTES);
        let checksum = extend_checksum(checksum, crc32_iscsi(table), 0..table.len() as u64);
        ensure!(checksum.to_le_bytes() == stored, "it fails its checksum");
    }
    Ok((certificate, accounts))
}

fn verify_accounts(
    certificate: Arc<StateCertificate>,
    accounts: Vec<AccountState>,
    workers: &Workers,
) -> Result<Snapshot> {
    let tree = StateTree::build_tree(&accounts, workers);
    ensure!(
        tree.get_root() == certificate.statement.accounts_root,
        "its accounts do not match the certified state root"
    );
    Ok(Snapshot {
        certificate,
        ledger: Ledger::restore_accounts(accounts, workers)?,
        tree,
    })
}

/// Returns the ascending boundaries of the file's parts. A format without a table has one part.
fn list_boundaries(
    (read_file, size_bytes): (ReadRange, u64),
    version: u8,
    (account_count, header_bytes): (u32, u64),
) -> Option<Vec<Boundary>> {
    let mut boundaries = vec![(0, header_bytes)];
    let end_offset = match version {
        ..FIRST_CHECKSUM_VERSION => size_bytes,
        FIRST_CHECKSUM_VERSION => size_bytes.checked_sub(CHECKSUM_BYTES as u64)?,
        _ => {
            let (table_offset, _, entries) = read_table(read_file, size_bytes)?;
            let first_entries = entries.iter().step_by(PART_CHUNK_COUNT).skip(1);
            boundaries.extend(first_entries.map(|entry| (entry.path.index, entry.offset)));
            table_offset
        }
    };
    boundaries.push((account_count, end_offset));
    boundaries
        .is_sorted_by(|left, right| left.0 <= right.0 && left.1 <= right.1)
        .then_some(boundaries)
}

/// Returns the accounts, and `checksum` extended by their bytes.
fn read_accounts(
    read_file: ReadRange,
    boundaries: &[Boundary],
    checksum: u32,
    workers: &Workers,
) -> Result<(Vec<AccountState>, u32)> {
    let placeholder = AccountState::new(
        "0".parse()?,
        Role::Member {
            member: ValidatorIndex(0),
        },
        PublicKey([0; 32]),
    );
    let mut accounts =
        workers.fill_vector(placeholder, boundaries[boundaries.len() - 1].0 as usize);
    let mut remaining = &mut accounts[..];
    let parts = boundaries.windows(2).map(|pair| {
        let part = remaining.split_off_mut(..(pair[1].0 - pair[0].0) as usize);
        (part.expect("the boundaries ascend"), pair[0].1..pair[1].1)
    });
    let checksums = workers.map_parts(parts, |(part, offsets)| {
        let bytes = read_file(offsets.start, (offsets.end - offsets.start) as usize)?;
        let mut encoding = &bytes[..];
        for account in part {
            *account = AccountState::deserialize(&mut encoding)?;
        }
        ensure!(
            encoding.is_empty(),
            "{} bytes follow the accounts at offset {}",
            encoding.len(),
            offsets.start
        );
        Ok((crc32_iscsi(&bytes), offsets))
    });
    let checksum = checksums.into_iter().try_fold(checksum, |checksum, part| {
        part.map(|(next, offsets)| extend_checksum(checksum, next, offsets))
    })?;
    Ok((accounts, checksum))
}

fn extend_checksum(checksum: u32, next_checksum: u32, next_offsets: Range<u64>) -> u32 {
    let length = next_offsets.end - next_offsets.start;
    checksum_combine(
        CrcAlgorithm::Crc32Iscsi,
        checksum.into(),
        next_checksum.into(),
        length,
    ) as u32
}
