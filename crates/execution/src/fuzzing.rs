//! Entry points through which the fuzz targets reach the private decoders.

use std::path::Path;

use crc_fast::crc32_iscsi;
use vatrena_storage::{
    sequence_index::{
        Key,
        page::PAGE_BYTES,
        run::{Run, RunCursor},
    },
    snapshot_store::decode_snapshot,
};
use vatrena_types::{Committee, Height};

use vatrena_replica::certification::messages::{
    BulkMessage, HeaderSignature, decode_message, encode_message,
};

/// Decodes `bytes` as a message of either plane. A result record on disk has the same encoding.
pub fn check_message(committee: &Committee, bytes: &[u8]) {
    if let Some(signatures) = decode_message::<Vec<HeaderSignature>>(bytes) {
        assert_eq!(encode_message(&signatures), bytes);
    }
    let Some(message) = decode_message::<BulkMessage>(bytes) else {
        return;
    };
    assert_eq!(encode_message(&message), bytes);
    if let BulkMessage::RecordResponse(record) = message {
        _ = record.certificates.verify_quorums(committee);
        _ = record.into_block().iter_outcomes().count();
    }
}

/// Returns whether `bytes` is accepted as a snapshot.
pub fn accepts_snapshot(committee: &Committee, bytes: &[u8]) -> bool {
    decode_snapshot(bytes.to_vec(), committee, Height::MAX).is_ok()
}

/// Writes a run file of one page to `path`, with correct checksums, and reads it back.
pub fn check_run_file(path: &Path, page_content: &[u8], footer: &[u8]) {
    let mut page_content = page_content.to_vec();
    page_content.resize(PAGE_BYTES - size_of::<u32>(), 0);
    let parts = [
        &crc32_iscsi(&page_content).to_le_bytes(),
        &page_content[..],
        footer,
        &(footer.len() as u32).to_le_bytes(),
        &crc32_iscsi(footer).to_le_bytes(),
    ];
    std::fs::write(path, parts.concat()).expect("the path is writable");
    if let Ok(run) = Run::open(path.to_owned()) {
        _ = run.find_position(Key::default());
        let mut cursor = RunCursor::new(&run);
        while let Ok(Some(entry)) = cursor.read_entry() {
            _ = run.find_position(entry.key);
        }
    }
}
