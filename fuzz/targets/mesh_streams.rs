//! The preface, chunks and probes of a peer connection.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::write_seeds;
use vatrena_network::{MeshConfig, PeerConfig, fuzzing};
use vatrena_types::{Digest, testing::derive_key};

static CONFIG: LazyLock<MeshConfig> = LazyLock::new(|| {
    let peer = PeerConfig {
        key: derive_key("dialer").get_public_key(),
        dial_address: None,
    };
    MeshConfig::new_bulk(Digest::ZERO, &derive_key("acceptor"), None, vec![peer])
});

fn list_seeds() -> [Vec<u8>; 2] {
    let prefix = [1, CONFIG.plane as u8];
    let preface = [
        &b"VATRENA"[..],
        &prefix,
        &Digest::ZERO.0,
        &CONFIG.peers[0].key.0,
    ];
    // The size of a read, and a packed chunk of 100 bytes with runs of 40 and 28.
    let packed_chunk = [
        &[7, 0x40, 100, 0, 0, 40, 0][..],
        &[1; 40],
        &[28, 0],
        &[2; 28],
    ];
    [preface.concat(), packed_chunk.concat()]
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    fuzzing::check_handshake(&CONFIG, input);
    if let Some((&read_bytes, stream)) = input.split_first() {
        fuzzing::check_stream(stream, 1 + usize::from(read_bytes));
        // The repetitions put chain ids across the ends of chunks.
        let mut content = stream.repeat(1 + usize::from(read_bytes % 64));
        content.truncate(fuzzing::MAX_FRAME_BYTES);
        let (head, body) = content.split_at(content.len().min(read_bytes.into()));
        fuzzing::check_round_trip(head, body, 1 + usize::from(read_bytes));
    }
});
