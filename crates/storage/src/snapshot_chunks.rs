//! The table at the end of a snapshot, with which a node serves it in [`StateChunk`]s without parsing or
//! hashing an account.
//!
//! ```text
//! table = Borsh (certificate, chunk entries) | its length: u32 | its checksum
//! ```

use std::{
    cell::LazyCell,
    io,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use vatrena_ledger::{AccountIndex, AccountState, StateChunk, StateTree};
use vatrena_types::{Height, SequenceSet, StateCertificate, decode, encode, merkle::MerklePath};

use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::snapshot_store::{CHECKSUM_BYTES, CURRENT_FILE, FORMAT_VERSION, PREVIOUS_FILE};

/// A larger chunk is split, unless it is one account.
const MAX_CHUNK_BYTES: usize = 1 << 20;
const TRAILER_BYTES: usize = 8;
/// A replaced snapshot stays open for this long after its last read, so that a transfer can finish.
const RETENTION_TIME: Duration = Duration::from_secs(30);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkEntry {
    pub path: MerklePath,
    pub offset: u64,
    length: u32,
    checksum: u32,
}

/// Builds the contents of a snapshot from consecutive chunks.
pub struct SnapshotEncoder<'a> {
    certificate: &'a StateCertificate,
    /// What follows the bytes that [`Self::take_bytes`] has returned.
    contents: Vec<u8>,
    taken: Digest,
    entries: Vec<ChunkEntry>,
}

impl<'a> SnapshotEncoder<'a> {
    pub fn new(
        certificate: &'a StateCertificate,
        account_count: u32,
        capacity_bytes: usize,
    ) -> Self {
        let mut contents = Vec::with_capacity(capacity_bytes);
        contents.extend(encode(&(FORMAT_VERSION, certificate, account_count)));
        Self {
            certificate,
            contents,
            taken: Digest::new(CrcAlgorithm::Crc32Iscsi),
            entries: Vec::new(),
        }
    }

    pub fn append_chunk(&mut self, chunk: StateChunk) {
        let offset = self.contents.len();
        self.contents.extend_from_slice(&chunk.accounts);
        self.record_chunk(chunk.path, offset);
    }

    /// Appends the `accounts` from one multiple of [`MAX_CHUNK_ACCOUNTS`](vatrena_ledger::MAX_CHUNK_ACCOUNTS) to
    /// the next. `path` is that of the first.
    pub fn append_accounts(&mut self, accounts: &[AccountState], path: &MerklePath) {
        let subtree = LazyCell::new(|| StateTree::new(accounts));
        let find_path = |position: u32| {
            let mut path = MerklePath {
                index: path.index + position,
                ..path.clone()
            };
            if position > 0 {
                let inner_count = subtree.get_path(0).siblings.len();
                path.siblings
                    .splice(..inner_count, subtree.get_path(position).siblings);
            }
            path
        };
        self.append_subtree(accounts, 0, &find_path);
    }

    fn append_subtree(
        &mut self,
        accounts: &[AccountState],
        position: u32,
        find_path: &impl Fn(u32) -> MerklePath,
    ) {
        let offset = self.contents.len();
        for (index, account) in accounts.iter().enumerate() {
            SequenceSet::prefetch_upcoming(|distance| {
                Some(&accounts.get(index + distance)?.sequences)
            });
            account
                .serialize(&mut self.contents)
                .expect("writing to a vector succeeds");
            if accounts.len() > 1 && self.contents.len() - offset > MAX_CHUNK_BYTES {
                self.contents.truncate(offset);
                let (left, right) = accounts.split_at(accounts.len().next_power_of_two() / 2);
                self.append_subtree(left, position, find_path);
                return self.append_subtree(right, position + left.len() as u32, find_path);
            }
        }
        self.record_chunk(find_path(position), offset);
    }

    fn record_chunk(&mut self, path: MerklePath, offset: usize) {
        let bytes = &self.contents[offset..];
        self.entries.push(ChunkEntry {
            path,
            offset: self.taken.get_amount() + offset as u64,
            length: bytes.len() as u32,
            checksum: crc32_iscsi(bytes),
        });
    }

    /// Removes and returns the next bytes of the file, if there are at least `min_bytes`.
    pub fn take_bytes(&mut self, min_bytes: usize) -> Option<Vec<u8>> {
        (self.contents.len() >= min_bytes).then(|| {
            self.taken.update(&self.contents);
            let next = Vec::with_capacity(self.contents.capacity());
            std::mem::replace(&mut self.contents, next)
        })
    }

    /// Returns the remaining bytes of the file.
    pub fn finish_contents(mut self) -> Vec<u8> {
        let table = encode(&(self.certificate, &self.entries));
        self.contents.extend(&table);
        self.contents
            .extend(encode(&(table.len() as u32, crc32_iscsi(&table))));
        self.taken.update(&self.contents);
        self.contents
            .extend((self.taken.finalize() as u32).to_le_bytes());
        self.contents
    }
}

/// Reads the bytes at an offset and of a length.
pub(crate) type ReadRange<'a> = &'a (dyn Fn(u64, usize) -> io::Result<Vec<u8>> + Sync);

/// Returns the table of a file of the current version, after its offset, unless it is damaged.
pub(crate) fn read_table(
    read_range: ReadRange,
    size_bytes: u64,
) -> Option<(u64, StateCertificate, Vec<ChunkEntry>)> {
    let end = size_bytes.checked_sub((TRAILER_BYTES + CHECKSUM_BYTES) as u64)?;
    let (length, checksum): (u32, u32) = decode(&read_range(end, TRAILER_BYTES).ok()?).ok()?;
    let offset = end.checked_sub(length.into())?;
    let table = read_range(offset, length as usize).ok()?;
    (crc32_iscsi(&table) == checksum).then_some(())?;
    let (certificate, entries) = decode(&table).ok()?;
    Some((offset, certificate, entries))
}

struct OpenSnapshot {
    file: Box<dyn DiskFile>,
    inode: u64,
    certificate: StateCertificate,
    entries: Vec<ChunkEntry>,
    read_at: Instant,
}

impl OpenSnapshot {
    /// Returns `None` for a damaged table, and for a format without one.
    fn open_file(path: &DiskPath) -> Option<Self> {
        let file = path.open_file(OpenMode::Read).ok()?;
        let metadata = file.read_metadata().ok()?;
        (read_range(&*file, 0, 1).ok()? == [FORMAT_VERSION]).then_some(())?;
        let (_, certificate, entries) = read_table(
            &|offset, length| read_range(&*file, offset, length),
            metadata.size_bytes,
        )?;
        Some(Self {
            file,
            inode: metadata.inode,
            certificate,
            entries,
            read_at: Instant::now(),
        })
    }
}

pub(crate) fn read_range(file: &dyn DiskFile, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Reads the stored snapshots for peers.
pub struct SnapshotSource {
    directory: DiskPath,
    stored: Vec<OpenSnapshot>,
    /// At most one deleted file keeps its disk space.
    replaced: Option<OpenSnapshot>,
}

impl SnapshotSource {
    pub fn new(directory: impl Into<DiskPath>) -> Self {
        let directory = directory.into();
        Self {
            directory,
            stored: Vec::new(),
            replaced: None,
        }
    }

    /// Returns the certificates of the stored snapshots, newest first.
    pub fn list_certificates(&mut self) -> Vec<StateCertificate> {
        self.close_replaced();
        for path in self.list_paths() {
            let inode = read_inode(&path);
            if self.stored.iter().all(|open| Some(open.inode) != inode) {
                self.stored.extend(OpenSnapshot::open_file(&path));
            }
        }
        (self.stored).sort_by_key(|open| std::cmp::Reverse(open.certificate.statement.height));
        let certificates = self.stored.iter().map(|open| open.certificate.clone());
        certificates.collect()
    }

    /// Returns the chunk with the account at `index` of a listed snapshot, unless it is damaged.
    pub fn read_chunk(&mut self, height: Height, index: AccountIndex) -> Option<StateChunk> {
        let mut snapshots = self.stored.iter_mut().chain(&mut self.replaced);
        let open = snapshots.find(|open| open.certificate.statement.height == height)?;
        open.read_at = Instant::now();
        let entry_count = (open.entries).partition_point(|entry| entry.path.index <= index);
        let entry = open.entries[..entry_count].last()?;
        let accounts = read_range(&*open.file, entry.offset, entry.length as usize).ok()?;
        (crc32_iscsi(&accounts) == entry.checksum).then(|| StateChunk {
            path: entry.path.clone(),
            accounts: accounts.into(),
        })
    }

    /// Closes the files that newer snapshots have replaced, except one that a peer is still reading.
    pub fn close_replaced(&mut self) {
        if !self.stored.is_empty() {
            let inodes = self.list_paths().map(|path| read_inode(&path));
            let replaced = (self.stored).extract_if(.., |open| !inodes.contains(&Some(open.inode)));
            self.replaced = (replaced.chain(self.replaced.take())).max_by_key(|open| open.read_at);
        }
        (self.replaced).take_if(|open| open.read_at.elapsed() > RETENTION_TIME);
    }

    fn list_paths(&self) -> [DiskPath; 2] {
        [CURRENT_FILE, PREVIOUS_FILE].map(|name| self.directory.join(name))
    }
}

fn read_inode(path: &DiskPath) -> Option<u64> {
    Some(path.read_metadata().ok()?.inode)
}

#[cfg(test)]
mod tests {
    use vatrena_ledger::{MAX_CHUNK_ACCOUNTS, create_state_header};
    use vatrena_types::{
        BlockHeader, PublicKey, Role, ValidatorIndex,
        testing::{TestNetwork, extend_block, parse_account},
    };

    use super::*;
    use crate::snapshot_store::{decode_snapshot, encode_snapshot, write_snapshot};

    const ACCOUNT_COUNT: u32 = MAX_CHUNK_ACCOUNTS + 100;

    /// Returns a snapshot at height 1 in which three adjacent accounts have 0.6 MiB of sequences each.
    fn create_snapshot(network: &TestNetwork) -> (StateCertificate, Vec<u8>) {
        let role = Role::Member {
            member: ValidatorIndex(0),
        };
        let create_account = |index| {
            AccountState::new(
                parse_account(&format!("a-{index}")),
                role,
                PublicKey([1; 32]),
            )
        };
        let mut accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
        for account in &mut accounts[9..12] {
            (0..40_000).for_each(|index| account.sequences.insert_sequence(2 * index));
        }
        let tree = StateTree::new(&accounts);
        let block = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
        let certificate = network.certify_statement(create_state_header(&block, tree.get_root()));
        let contents = encode_snapshot(&certificate, &accounts, &tree);
        (certificate, contents)
    }

    #[test]
    fn chunks_are_bounded_and_rebuild_the_snapshot_after_its_file_is_replaced() {
        let (network, directory) = (TestNetwork::new(1), tempfile::tempdir().unwrap());
        let (certificate, contents) = create_snapshot(&network);
        write_snapshot(directory.path(), &contents, || true).unwrap();
        let mut source = SnapshotSource::new(directory.path().to_owned());
        assert_eq!(
            source.list_certificates(),
            std::slice::from_ref(&certificate)
        );
        std::fs::remove_file(directory.path().join(CURRENT_FILE)).unwrap();
        assert_eq!(source.list_certificates(), []);

        let (mut encoder, mut index) = (SnapshotEncoder::new(&certificate, ACCOUNT_COUNT, 0), 0);
        let mut streamed = Vec::new();
        while index < ACCOUNT_COUNT {
            let chunk = source.read_chunk(Height(1), index).unwrap();
            let indexes = chunk
                .verify_accounts(&certificate.statement.accounts_root)
                .unwrap();
            assert!(indexes.start == index && chunk.accounts.len() <= MAX_CHUNK_BYTES);
            assert_eq!(
                source.read_chunk(Height(1), indexes.end - 1).unwrap(),
                chunk
            );
            encoder.append_chunk(chunk);
            streamed.extend(encoder.take_bytes(1_000).unwrap_or_default());
            index = indexes.end;
        }
        streamed.extend(encoder.finish_contents());
        assert!(streamed == contents);
        decode_snapshot(&contents, &network.committee, Height(1)).unwrap();
    }

    #[test]
    fn damaged_chunk_is_not_served() {
        let directory = tempfile::tempdir().unwrap();
        let (_, mut contents) = create_snapshot(&TestNetwork::new(1));
        contents[500] ^= 1;
        write_snapshot(directory.path(), &contents, || true).unwrap();
        let mut source = SnapshotSource::new(directory.path().to_owned());
        source.list_certificates();
        assert_eq!(source.read_chunk(Height(1), 0), None);
        assert!(source.read_chunk(Height(1), ACCOUNT_COUNT - 1).is_some());
    }
}
