//! Damages the files of the write-ahead log, the batch store and the block store. Opening them may
//! fail or lose records, but must never return one that was not written.
#![no_main]

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::{BATCHES, BLOCKS, VALIDATOR_COUNT, split_parts};
use vatrena_storage::{BatchStore, BlockStore, Wal};
use vatrena_types::{Height, ValidatorIndex};

const WAL_RECORDS: [&[u8]; 3] = [b"first record", b"second", b"the third record"];

/// The relative path and the contents of each intact file, without preallocated zeros.
static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    write_stores(directory.path());
    let (mut files, mut pending_paths) = (Vec::new(), vec![directory.path().to_owned()]);
    while let Some(path) = pending_paths.pop() {
        if path.is_dir() {
            pending_paths.extend(
                fs::read_dir(&path)
                    .unwrap()
                    .map(|entry| entry.unwrap().path()),
            );
        } else {
            let mut contents = fs::read(&path).unwrap();
            let last_offset = contents.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            contents.truncate(last_offset + 64);
            files.push((path.strip_prefix(&directory).unwrap().to_owned(), contents));
        }
    }
    files.sort();
    files
});

fn write_stores(directory: &Path) {
    let (mut wal, _) = Wal::open(&directory.join("wal")).unwrap();
    let (mut writer, ..) = BatchStore::open(&directory.join("batches"), VALIDATOR_COUNT).unwrap();
    let blocks = BlockStore::open(&directory.join("blocks")).unwrap();
    for ((record, batch), block) in WAL_RECORDS.iter().zip(&*BATCHES).zip(&*BLOCKS) {
        wal.append_record(record).unwrap();
        wal.sync_records().unwrap();
        let location = writer.append_batch(batch).unwrap();
        writer.sync_batches().unwrap();
        blocks.put_block(block).unwrap();
        if let height @ 1..=2 = block.header.height.0 {
            writer.mark_ordered(ValidatorIndex(1), height, location);
            writer
                .write_checkpoint(Height(height), &[0, height, 0])
                .unwrap();
            blocks.sync_blocks().unwrap();
        }
    }
}

/// An edit is a kind, a file index, a 16-bit offset and the bytes to write.
fn apply_edit(files: &mut [(PathBuf, Vec<u8>)], edit: &[u8]) {
    let [kind, file_index, low, high, bytes @ ..] = edit else {
        return;
    };
    let contents = &mut files[usize::from(*file_index) % files.len()].1;
    let offset = usize::from(u16::from_le_bytes([*low, *high])) % (contents.len() + 1);
    let end = (offset + bytes.len()).min(contents.len());
    match kind % 4 {
        0 => contents.truncate(offset),
        1 => _ = contents.splice(offset..end, bytes.iter().copied()),
        2 => _ = contents.splice(offset..offset, bytes.iter().copied()),
        // A misdirected write: intact bytes at a wrong offset.
        _ => {
            let target = usize::from(bytes.first().copied().unwrap_or(0));
            if target + end - offset <= contents.len() {
                contents.copy_within(offset..end, target);
            }
        }
    }
}

fn check_stores(directory: &Path) {
    if let Ok((_, records)) = Wal::open(&directory.join("wal")) {
        let loss_record = vatrena_consensus::WalRecord::DataLost.encode_record();
        assert!(
            records
                .iter()
                .all(|record| WAL_RECORDS.contains(&&record[..]) || *record == loss_record)
        );
    }
    if let Ok((_, reader, recovered)) =
        BatchStore::open(&directory.join("batches"), VALIDATOR_COUNT)
    {
        for (signed, location) in recovered.pending {
            let expected = BATCHES[signed.header.height as usize - 1].get_bytes();
            assert_eq!(reader.read_batch(location).unwrap(), expected);
        }
        for batch in &*BATCHES {
            if let Ok(Some(bytes)) = reader.read_ordered(ValidatorIndex(1), batch.get_id().height) {
                assert_eq!(bytes, batch.get_bytes());
            }
        }
    }
    if let Ok(blocks) = BlockStore::open(&directory.join("blocks")) {
        for expected in &*BLOCKS {
            if let Ok(Some(block)) = blocks.get_block(expected.header.height) {
                assert_eq!(block, *expected);
            }
        }
    }
}

fuzz_target!(|input: &[u8]| {
    let mut files = FILES.clone();
    for edit in split_parts(input) {
        apply_edit(&mut files, edit);
    }
    let directory = tempfile::tempdir().unwrap();
    for (path, contents) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
    check_stores(directory.path());
});
