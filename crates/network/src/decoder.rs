//! Reassembly of frames from a peer's chunks.

use bytes::Bytes;
use thiserror::Error;
use vatrena_types::Digest;

use crate::frame::{
    CHUNK_HEADER_BYTES, ChunkHeader, MAX_CHUNK_BYTES, MIN_RUN_BYTES, PRIORITY_COUNT, Priority,
};
use crate::probe::{PROBE_BYTES, Probe};

#[derive(Debug, Error, PartialEq, Eq)]
pub(crate) enum DecodeError {
    #[error("invalid chunk header {0:02x?}")]
    InvalidHeader([u8; CHUNK_HEADER_BYTES]),
    #[error("frame of {frame_bytes} bytes exceeds the limit of {max_frame_bytes}")]
    FrameTooLarge {
        frame_bytes: usize,
        max_frame_bytes: usize,
    },
    #[error("a {0:?} frame started before the previous one ended")]
    UnfinishedFrame(Priority),
    #[error("continuation chunk without a started {0:?} frame")]
    UnstartedFrame(Priority),
    #[error("invalid run of {run_bytes} bytes in a packed chunk with {chunk_bytes} bytes left")]
    InvalidRun {
        run_bytes: usize,
        chunk_bytes: usize,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decoded {
    Frame(Bytes),
    Probe(Probe),
}

#[derive(Clone, Copy)]
enum State {
    Header,
    Probe,
    /// In a packed chunk, of which `chunk_bytes` remain once unpacked.
    RunLength {
        priority: Priority,
        chunk_bytes: usize,
    },
    /// A chunk that is not packed is one run.
    Run {
        priority: Priority,
        remaining_bytes: usize,
        /// The unpacked rest of the chunk, which starts with the chain id.
        following_bytes: usize,
    },
}

#[derive(Default)]
struct PartialFrame {
    content: Vec<u8>,
    /// 0 while no frame is in progress.
    frame_bytes: usize,
}

/// Holds at most one partial frame per priority.
pub(crate) struct Decoder {
    max_frame_bytes: usize,
    chain_id: Digest,
    state: State,
    /// The received prefix of a chunk header, a run's length or a probe.
    field: [u8; PROBE_BYTES],
    field_bytes: usize,
    frames: [PartialFrame; PRIORITY_COUNT],
    /// Transmitted frame bytes of each priority since the owner last took them.
    pub(crate) new_bytes: [u64; PRIORITY_COUNT],
}

impl Decoder {
    pub(crate) fn new(max_frame_bytes: usize, chain_id: Digest) -> Self {
        Self {
            max_frame_bytes,
            chain_id,
            state: State::Header,
            field: [0; PROBE_BYTES],
            field_bytes: 0,
            frames: Default::default(),
            new_bytes: [0; PRIORITY_COUNT],
        }
    }

    /// Consumes `input` up to the end of the next frame or probe. Returns `None` once `input` is
    /// exhausted.
    pub(crate) fn decode_next(
        &mut self,
        input: &mut &[u8],
    ) -> Result<Option<Decoded>, DecodeError> {
        loop {
            match self.state {
                State::Header => match self.read_field(input) {
                    Some(header) => self.state = self.start_chunk(header)?,
                    None => return Ok(None),
                },
                State::Probe => {
                    let Some(probe) = self.read_field(input) else {
                        return Ok(None);
                    };
                    self.state = State::Header;
                    return Ok(Some(Decoded::Probe(Probe::decode(probe))));
                }
                State::RunLength {
                    priority,
                    chunk_bytes,
                } => {
                    let Some(length) = self.read_field(input) else {
                        return Ok(None);
                    };
                    let run_bytes = usize::from(u16::from_le_bytes(length));
                    let max_run_bytes = chunk_bytes.saturating_sub(size_of::<Digest>());
                    if run_bytes != chunk_bytes
                        && !(MIN_RUN_BYTES..=max_run_bytes).contains(&run_bytes)
                    {
                        return Err(DecodeError::InvalidRun {
                            run_bytes,
                            chunk_bytes,
                        });
                    }
                    self.new_bytes[priority as usize] += length.len() as u64;
                    self.state = State::Run {
                        priority,
                        remaining_bytes: run_bytes,
                        following_bytes: chunk_bytes - run_bytes,
                    };
                }
                State::Run {
                    priority,
                    remaining_bytes,
                    following_bytes,
                } => {
                    let frame = &mut self.frames[priority as usize];
                    let content = take_prefix(input, remaining_bytes);
                    frame.content.extend_from_slice(content);
                    self.new_bytes[priority as usize] += content.len() as u64;
                    let remaining_bytes = remaining_bytes - content.len();
                    if remaining_bytes > 0 {
                        self.state = State::Run {
                            priority,
                            remaining_bytes,
                            following_bytes,
                        };
                        return Ok(None);
                    }
                    if following_bytes > 0 {
                        frame.content.extend_from_slice(&self.chain_id.0);
                        self.state = State::RunLength {
                            priority,
                            chunk_bytes: following_bytes - size_of::<Digest>(),
                        };
                        continue;
                    }
                    self.state = State::Header;
                    if frame.content.len() == frame.frame_bytes {
                        return Ok(Some(Decoded::Frame(std::mem::take(frame).content.into())));
                    }
                }
            }
        }
    }

    fn read_field<const N: usize>(&mut self, input: &mut &[u8]) -> Option<[u8; N]> {
        let part = take_prefix(input, N - self.field_bytes);
        self.field[self.field_bytes..][..part.len()].copy_from_slice(part);
        self.field_bytes += part.len();
        if self.field_bytes < N {
            return None;
        }
        self.field_bytes = 0;
        self.field.first_chunk().copied()
    }

    fn start_chunk(&mut self, header: [u8; CHUNK_HEADER_BYTES]) -> Result<State, DecodeError> {
        let (priority, is_packed) =
            match ChunkHeader::decode(header).ok_or(DecodeError::InvalidHeader(header))? {
                ChunkHeader::Probe => return Ok(State::Probe),
                ChunkHeader::Start {
                    priority,
                    frame_bytes,
                    is_packed,
                } => {
                    let max_frame_bytes = self.max_frame_bytes;
                    if frame_bytes > max_frame_bytes {
                        return Err(DecodeError::FrameTooLarge {
                            frame_bytes,
                            max_frame_bytes,
                        });
                    }
                    let frame = &mut self.frames[priority as usize];
                    if frame.frame_bytes != 0 {
                        return Err(DecodeError::UnfinishedFrame(priority));
                    }
                    *frame = PartialFrame {
                        content: Vec::with_capacity(frame_bytes),
                        frame_bytes,
                    };
                    (priority, is_packed)
                }
                ChunkHeader::Continuation {
                    priority,
                    is_packed,
                } => {
                    if self.frames[priority as usize].frame_bytes == 0 {
                        return Err(DecodeError::UnstartedFrame(priority));
                    }
                    (priority, is_packed)
                }
            };
        let frame = &self.frames[priority as usize];
        let remaining_bytes = (frame.frame_bytes - frame.content.len()).min(MAX_CHUNK_BYTES);
        Ok(match is_packed {
            true => State::RunLength {
                priority,
                chunk_bytes: remaining_bytes,
            },
            false => State::Run {
                priority,
                remaining_bytes,
                following_bytes: 0,
            },
        })
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_bytes: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_bytes.min(input.len()));
    *input = rest;
    prefix
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::encoder::ChunkEncoder;
    use crate::frame::Frame;
    use crate::send_queue::SendQueue;

    const MAX_FRAME_BYTES: usize = 3 * MAX_CHUNK_BYTES;
    const CHAIN_ID: Digest = Digest([7; 32]);

    fn decode_stream(stream: &[u8], read_bytes: usize) -> Result<Vec<Bytes>, DecodeError> {
        let mut decoder = Decoder::new(MAX_FRAME_BYTES, CHAIN_ID);
        let mut messages = Vec::new();
        for mut input in stream.chunks(read_bytes) {
            while let Some(decoded) = decoder.decode_next(&mut input)? {
                if let Decoded::Frame(message) = decoded {
                    messages.push(message);
                }
            }
        }
        Ok(messages)
    }

    fn build_frame(priority: Priority, size_bytes: usize, head_bytes: usize) -> Frame {
        let tag = |index| {
            if index == 0 {
                priority as u8
            } else {
                (index % 251) as u8
            }
        };
        let mut body: Bytes = (0..size_bytes).map(tag).collect();
        Frame {
            head: body.split_to(head_bytes.min(size_bytes)),
            body,
        }
    }

    #[test]
    fn live_frame_overtakes_a_partly_sent_frame() {
        let mut queue = SendQueue::new([usize::MAX; PRIORITY_COUNT]);
        let mut encoder = ChunkEncoder::new(CHAIN_ID);
        let mut stream = Vec::new();
        let history = build_frame(Priority::CatchUp, MAX_FRAME_BYTES, 5);
        queue
            .push_frame(Priority::CatchUp, history.clone())
            .unwrap();
        queue.encode_chunks(Priority::CatchUp, 1, &mut encoder, |part| {
            stream.extend_from_slice(part)
        });
        queue.push_frame(Priority::Live, Frame::default()).unwrap();
        queue.encode_chunks(Priority::Live, 1, &mut encoder, |part| {
            stream.extend_from_slice(part)
        });
        queue.encode_chunks(Priority::CatchUp, usize::MAX, &mut encoder, |part| {
            stream.extend_from_slice(part)
        });
        assert_eq!(
            decode_stream(&stream, 1000),
            Ok(vec![Bytes::new(), history.to_bytes()])
        );
    }

    #[test]
    fn invalid_chunk_sequences_are_rejected() {
        let priority = Priority::Repair;
        let encode_start = |frame_bytes| {
            ChunkHeader::Start {
                priority,
                frame_bytes,
                is_packed: false,
            }
            .encode()
        };
        let (frame_bytes, max_frame_bytes) = (MAX_FRAME_BYTES + 1, MAX_FRAME_BYTES);
        assert_eq!(
            decode_stream(&encode_start(frame_bytes), 4),
            Err(DecodeError::FrameTooLarge {
                frame_bytes,
                max_frame_bytes
            })
        );
        assert_eq!(
            decode_stream(
                &ChunkHeader::Continuation {
                    priority,
                    is_packed: false
                }
                .encode(),
                4
            ),
            Err(DecodeError::UnstartedFrame(priority))
        );
        let unfinished = [&encode_start(MAX_FRAME_BYTES)[..], &[0; MAX_CHUNK_BYTES]].concat();
        assert_eq!(
            decode_stream(&unfinished.repeat(2), 4096),
            Err(DecodeError::UnfinishedFrame(priority))
        );
        assert_eq!(
            decode_stream(&[3, 0, 0, 0], 4),
            Err(DecodeError::InvalidHeader([3, 0, 0, 0]))
        );
    }

    fn encode_frame(frame: Frame) -> Vec<u8> {
        let mut queue = SendQueue::new([usize::MAX; PRIORITY_COUNT]);
        let mut encoder = ChunkEncoder::new(CHAIN_ID);
        let mut stream = Vec::new();
        queue.push_frame(Priority::Live, frame).unwrap();
        let byte_count = queue.encode_chunks(Priority::Live, usize::MAX, &mut encoder, |part| {
            stream.extend(part)
        });
        assert_eq!(byte_count, stream.len());
        stream
    }

    #[test]
    fn each_chain_id_is_replaced_by_the_length_of_the_next_run() {
        let body = [&[1; 40][..], &CHAIN_ID.0, &[2; 32], &CHAIN_ID.0].concat();
        let frame = Frame {
            head: vec![9].into(),
            body: body.into(),
        };
        let expected = [
            &[0x40, 137, 0, 0, 41, 0, 9][..],
            &[1; 40],
            &[32, 0],
            &[2; 32],
            &[0, 0],
        ];
        assert_eq!(encode_frame(frame), expected.concat());
    }

    #[test]
    fn run_that_is_too_short_or_exceeds_its_chunk_is_rejected() {
        for run_bytes in [0, 31, 69, 99, 101] {
            assert_eq!(
                decode_stream(&[0x40, 100, 0, 0, run_bytes, 0], 1),
                Err(DecodeError::InvalidRun {
                    run_bytes: run_bytes.into(),
                    chunk_bytes: 100
                })
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn frames_of_one_priority_arrive_intact_and_in_order(
            steps in prop::collection::vec(
                (0..PRIORITY_COUNT, 1..=MAX_FRAME_BYTES, 0..2 * MAX_CHUNK_BYTES, 0..MAX_FRAME_BYTES),
                1..8,
            ),
            read_bytes in 1..70_000usize,
        ) {
            let mut queue = SendQueue::new([usize::MAX; PRIORITY_COUNT]);
            let mut encoder = ChunkEncoder::new(CHAIN_ID);
            let mut stream = Vec::new();
            let mut expected = Vec::new();
            for (priority_index, size_bytes, head_bytes, budget_bytes) in steps {
                let priority = Priority::ALL[priority_index];
                let frame = build_frame(priority, size_bytes, head_bytes);
                expected.push(frame.to_bytes());
                queue.push_frame(priority, frame).unwrap();
                queue.encode_chunks(priority, budget_bytes, &mut encoder, |part| stream.extend(part));
            }
            for priority in Priority::ALL {
                queue.encode_chunks(priority, usize::MAX, &mut encoder, |part| stream.extend(part));
            }
            let mut received = decode_stream(&stream, read_bytes).unwrap();
            received.sort_by_key(|message| message[0]);
            expected.sort_by_key(|message| message[0]);
            prop_assert!(received == expected);
        }

        #[test]
        fn frame_with_chain_ids_at_any_offsets_arrives_intact(
            gaps in prop::collection::vec(prop_oneof![0..70usize, 0..3_000usize], 0..30),
            head_bytes in prop_oneof![0..70usize, 0..2 * MAX_CHUNK_BYTES],
            read_bytes in prop_oneof![1..8usize, 1..70_000usize],
        ) {
            let repeat_id = |&gap| [vec![1; gap], CHAIN_ID.0.to_vec()].concat();
            let body: Vec<_> = gaps.iter().flat_map(repeat_id).take(MAX_CHUNK_BYTES).collect();
            let frame = Frame { head: vec![2; head_bytes].into(), body: body.into() };
            let stream = encode_frame(frame.clone());
            prop_assert!(decode_stream(&stream, read_bytes) == Ok(vec![frame.to_bytes()]));
        }

        #[test]
        fn arbitrary_input_never_panics(
            stream in prop::collection::vec(prop_oneof![0..3u8, 0x10..0x22u8, 0x40..0x43u8, any::<u8>()], 0..512),
            read_bytes in 1..64usize,
        ) {
            let _ = decode_stream(&stream, read_bytes);
        }
    }
}
