//! Entry points through which the fuzz targets reach the private decoders.

use crc_fast::crc32_iscsi;
use vatrena_storage::{
    sequence_index::{Key, PAGE_BYTES, SequenceIndex, page::decode_page},
    snapshot_store::decode_snapshot,
};
use vatrena_types::{Committee, Day, Height, decode};

use vatrena_replica::certification::messages::{
    BulkMessage, HeaderSignature, decode_message, encode_message,
};
use vatrena_replica::state_transfer::message::{Message as TransferMessage, RecordAnswer};

/// Decodes `bytes` as a message of either plane. A result record on disk has the same encoding.
pub fn check_message(committee: &Committee, bytes: &[u8]) {
    if let Some(signatures) = decode_message::<Vec<HeaderSignature>>(bytes) {
        assert_eq!(encode_message(&signatures), bytes);
    }
    match TransferMessage::decode(bytes) {
        Some(TransferMessage::Chunk {
            chunk: Some(chunk), ..
        }) => assert_eq!(chunk.verify_accounts(&committee.get_chain_id()), None),
        Some(TransferMessage::Records { records, .. }) => {
            if let Ok(RecordAnswer::Whole(records)) = decode(&records) {
                for record in records {
                    _ = record.certificates.verify_quorums(committee);
                    _ = record.into_block().iter_outcomes().count();
                }
            }
        }
        _ => {}
    }
    let Some(message) = decode_message::<BulkMessage>(bytes) else {
        return;
    };
    assert_eq!(encode_message(&message), bytes);
}

/// Returns whether `bytes` is accepted as a snapshot.
pub fn accepts_snapshot(committee: &Committee, bytes: &[u8]) -> bool {
    decode_snapshot(bytes, committee, Height::MAX).is_ok()
}

/// Decodes a page of entries. Then writes it as a run file of an earlier format version, with correct
/// checksums, and reads that back through the migration.
pub fn check_run_file(page_content: &[u8], footer: &[u8]) {
    let mut page_content = page_content.to_vec();
    page_content.resize(PAGE_BYTES - size_of::<u32>(), 0);
    let parts = [
        &crc32_iscsi(&page_content).to_le_bytes(),
        &page_content[..],
        footer,
        &(footer.len() as u32).to_le_bytes(),
        &crc32_iscsi(footer).to_le_bytes(),
    ];
    let contents = parts.concat();
    let entries = contents
        .first_chunk()
        .and_then(decode_page)
        .unwrap_or_default();
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    let path = directory.path().join(format!("{0:020}-{0:020}.run", 1));
    std::fs::write(path, contents).expect("the path is writable");
    if let Ok(index) = SequenceIndex::open(directory.path().to_owned(), (Height(2), Day::MIN), 0) {
        for key in entries
            .iter()
            .map(|entry| entry.key)
            .chain([Key::default()])
        {
            _ = index.find_entries(key, Day::MIN);
        }
    }
}
