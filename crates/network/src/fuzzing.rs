//! Entry points through which the fuzz targets reach the private decoders.

use std::time::{Duration, Instant};

use vatrena_types::Digest;

use crate::MeshConfig;
use crate::clock::Clock;
use crate::decoder::{DecodeError, Decoded, Decoder};
use crate::encoder::ChunkEncoder;
use crate::frame::{Frame, MAX_CHUNK_BYTES, PRIORITY_COUNT, Priority};
use crate::preface::{PREFACE_BYTES, check_preface, decode_verdict, encode_protocol_name};
use crate::probe::Prober;
use crate::send_queue::SendQueue;

/// Large enough for a continuation chunk.
pub const MAX_FRAME_BYTES: usize = 2 * MAX_CHUNK_BYTES + 1_000;

/// Panics if a preface is accepted that does not name the network, the plane and a listed key.
pub fn check_handshake(config: &MeshConfig, bytes: &[u8]) {
    if let Some(&verdict) = bytes.first() {
        assert_eq!(decode_verdict(verdict).is_ok(), verdict == 0);
    }
    if let Some(preface) = bytes.first_chunk::<PREFACE_BYTES>()
        && let Ok(peer) = check_preface(config, preface)
    {
        assert!(preface.starts_with(&encode_protocol_name(config)));
        assert!(preface.ends_with(&config.peers[peer].key.0));
    }
}

/// Panics if the result of decoding `stream` depends on the size of the reads, or exceeds a limit.
pub fn check_stream(stream: &[u8], read_bytes: usize) {
    let result = decode_stream(stream, read_bytes);
    assert_eq!(result, decode_stream(stream, usize::MAX));
    let mut now = Instant::now();
    let (clock, mut prober) = (Clock::new(now), Prober::default());
    for item in result.0 {
        now += Duration::from_secs(1);
        match item {
            Decoded::Frame(frame) => assert!(frame.len() <= MAX_FRAME_BYTES),
            Decoded::Probe(probe) => {
                prober.handle_probe(probe, now, clock);
                _ = (prober.get_round_trip(), prober.get_offset_us());
            }
        }
    }
}

/// Panics unless a frame of `head` and `body` is decoded as it was sent. Each run of 32 zeros in `body`
/// is the chain id, and so is packed.
pub fn check_round_trip(head: &[u8], body: &[u8], read_bytes: usize) {
    let frame = Frame {
        head: head.to_vec().into(),
        body: body.to_vec().into(),
    };
    let (mut queue, mut stream) = (SendQueue::new([usize::MAX; PRIORITY_COUNT]), Vec::new());
    queue
        .push_frame(Priority::Live, frame)
        .expect("the queue is empty");
    let mut encoder = ChunkEncoder::new(Digest::ZERO);
    queue.encode_chunks(Priority::Live, usize::MAX, &mut encoder, |part| {
        stream.extend(part)
    });
    assert_eq!(
        decode_stream(&stream, read_bytes),
        (vec![Decoded::Frame([head, body].concat().into())], None)
    );
}

fn decode_stream(stream: &[u8], read_bytes: usize) -> (Vec<Decoded>, Option<DecodeError>) {
    let (mut decoder, mut items) = (Decoder::new(MAX_FRAME_BYTES, Digest::ZERO), Vec::new());
    for mut input in stream.chunks(read_bytes) {
        while let Some(result) = decoder.decode_next(&mut input).transpose() {
            match result {
                Ok(item) => items.push(item),
                Err(error) => return (items, Some(error)),
            }
        }
    }
    (items, None)
}
