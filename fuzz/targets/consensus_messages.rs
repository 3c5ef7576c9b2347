//! Control frames and write-ahead log records. Decoded messages go to a running validator, from an
//! authenticated Byzantine peer that signs whatever the fuzzer produces. The validator leads in half
//! the runs.
#![no_main]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use vatrena_consensus::{
    Action, Attestation, Blame, Config, Consensus, Input, Message, Now, Phase, Poll,
    SignedAttestation, SignedProposal, StateSource, WalRecord,
};
use vatrena_fuzz::{
    BATCHES, BLOCKS, NETWORK, VALIDATOR_COUNT, join_parts, split_parts, write_seeds,
};
use vatrena_replica::control_plane::{ControlFrame, ENVELOPE_BYTES};
use vatrena_types::{
    BlockFields, BlockHeader, CommitVote, Height, Proposal, Signature, Signer, ValidatorIndex, Vote,
};

const UNSIGNED: Signature = Signature([0; 64]);
const STEP: Duration = Duration::from_millis(20);

struct Validator {
    consensus: Consensus,
    byzantine: &'static Signer,
    now: Duration,
}

impl Validator {
    /// Returns a validator in active view 1.
    fn start_in_view_one(is_leader: bool) -> Self {
        let [leader, follower] = [1, 2].map(|view| NETWORK.committee.get_leader(view));
        let (own, byzantine) = if is_leader {
            (leader, follower)
        } else {
            (follower, leader)
        };
        let signer = NETWORK.signers[usize::from(own)].clone();
        let now = Now {
            monotonic: Duration::ZERO,
            suspended: Duration::ZERO,
            wall_ms: 0,
        };
        let mut validator = Self {
            consensus: Consensus::new(Config::new(NETWORK.genesis.parameters), signer, [], 0, now),
            byzantine: &NETWORK.signers[usize::from(byzantine)],
            now: Duration::ZERO,
        };
        for peer in NETWORK
            .committee
            .iter_validators()
            .filter(|&peer| peer != own)
        {
            validator.apply_input(Input::Connected(peer));
            validator.apply_input(Input::LinkMeasured {
                peer,
                round_trip: Some(STEP),
            });
            validator.receive_message(
                peer,
                Message::StateEnd {
                    nonce: 0,
                    source: StateSource::Current,
                },
            );
        }
        (0..6).for_each(|_| validator.advance_time());
        let blames = Arc::new(NETWORK.certify_statement(Blame { view: 0 }));
        validator.receive_message(byzantine, Message::BlameCertificate(blames));
        validator.receive_message(
            byzantine,
            Message::Status {
                view: 1,
                lock: None,
            },
        );
        (0..6).for_each(|_| validator.advance_time());
        validator.apply_input(Input::Held(BATCHES[0].get_id()));
        assert!(validator.consensus.get_status().is_view_active);
        validator
    }

    fn advance_time(&mut self) {
        self.now += STEP;
        self.apply_input(Input::Tick);
    }

    fn receive_message(&mut self, peer: ValidatorIndex, message: Message) {
        self.apply_input(Input::Message { peer, message });
    }

    fn apply_input(&mut self, input: Input) {
        let now = Now {
            monotonic: self.now,
            suspended: Duration::ZERO,
            wall_ms: self.now.as_millis() as u64,
        };
        self.consensus.handle_input(now, input);
        while let Some(action) = self.consensus.poll_action() {
            match action {
                Action::Send { message, .. } => {
                    message.encode_bounded(VALIDATOR_COUNT).unwrap();
                }
                Action::StartBarrier(token) => self.consensus.handle_input(
                    now,
                    Input::BarrierPassed {
                        token,
                        started_at: now.monotonic,
                    },
                ),
                Action::SyncWal(token) => self.consensus.handle_input(now, Input::Synced(token)),
                _ => {}
            }
        }
    }
}

fn sign_message(byzantine: &Signer, message: &mut Message) {
    match message {
        Message::Proposal { header, signature } => {
            *signature = byzantine.sign_statement(&Proposal(header.get_ref()));
        }
        Message::Echo { proposal, .. } => {
            proposal.signature = byzantine.sign_statement(&Proposal(proposal.block));
        }
        Message::Vote { block, signature } => *signature = byzantine.sign_statement(&Vote(*block)),
        Message::CommitVote { block, signature } => {
            *signature = byzantine.sign_statement(&CommitVote(*block));
        }
        Message::Blame { view, signature } => {
            *signature = byzantine.sign_statement(&Blame { view: *view })
        }
        Message::Attest {
            attestation,
            signature,
        } => *signature = byzantine.sign_statement(attestation),
        _ => {}
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let header = BlockHeader::new(BlockFields {
        view: 1,
        round: 0,
        ..(*BLOCKS[0].header).clone()
    });
    let (block, batch, signature) = (header.get_ref(), BATCHES[0].get_id(), UNSIGNED);
    let poll = Poll {
        timestamp_ms: 250,
        candidates: vec![batch],
    };
    let attestation = Attestation::attest_all(&poll);
    let signed = SignedAttestation {
        signer: ValidatorIndex(0),
        held: attestation.held.clone(),
        signature,
    };
    let lock = Arc::new(NETWORK.certify_statement(Vote(block)));
    let messages = [
        Message::Heartbeat {
            view: 1,
            finalized_height: Height(0),
            phase: Phase::Voting,
        },
        Message::NewView {
            view: 1,
            lock: None,
        },
        Message::Announce(batch),
        Message::Poll { poll: poll.clone() },
        Message::Availability {
            poll: attestation.poll,
            attestations: vec![signed],
        },
        Message::Attest {
            attestation,
            signature,
        },
        Message::OwnerPoll(poll),
        Message::Proposal {
            header: header.clone(),
            signature,
        },
        Message::Echo {
            fast_vote: None,
            proposal: SignedProposal { block, signature },
            finalized_height: Height(0),
        },
        Message::Vote { block, signature },
        Message::Lock(vatrena_consensus::VoteCertificate::Ordinary(lock.clone())),
        Message::CommitCertificate(Arc::new(NETWORK.certify_statement(CommitVote(block)))),
        Message::Blame {
            view: NETWORK.committee.get_term_start_view(1),
            signature,
        },
        Message::AvailabilityRequest(vec![batch]),
    ];
    let frames = messages.map(|message| {
        [
            vec![0; ENVELOPE_BYTES],
            message.encode_bounded(VALIDATOR_COUNT).unwrap(),
        ]
        .concat()
    });
    let mut seeds = frames.to_vec();
    seeds.extend(
        [WalRecord::Header(header), WalRecord::Lock(lock)].map(|record| record.encode_record()),
    );
    seeds.push(join_parts(frames));
    seeds
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    if let Ok(record) = WalRecord::decode_record(input) {
        assert_eq!(record.encode_record(), input);
    }
    let decode_frame = |part: &[u8]| {
        let payload = ControlFrame::decode(Bytes::copy_from_slice(part))?.payload;
        let message = Message::decode_bounded(&payload, VALIDATOR_COUNT).ok()?;
        assert_eq!(message.encode_bounded(VALIDATOR_COUNT).unwrap(), payload);
        Some(message)
    };
    let messages: Vec<_> = split_parts(input).into_iter().filter_map(decode_frame).collect();
    for is_leader in [false, true].into_iter().filter(|_| !messages.is_empty()) {
        let mut validator = Validator::start_in_view_one(is_leader);
        for mut message in messages.iter().cloned() {
            sign_message(validator.byzantine, &mut message);
            validator.receive_message(validator.byzantine.get_index(), message);
            validator.advance_time();
        }
    }
});
