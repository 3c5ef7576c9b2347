//! The bounds and versions of messages and log records, and arbitrary bytes from a peer.

use std::sync::Arc;

use proptest::prelude::*;
use vatrena_consensus::{
    Attestation, Blame, Complaint, Equivocation, Input, Message, MessageError, Phase, Poll,
    SignedAttestation, SignedFastVote, StateSource, WalRecord,
};
use vatrena_types::{BatchId, CommitVote, Digest, Height, ValidatorIndex};

use crate::subject::{Subject, VALIDATOR_COUNT, build_rival};

/// Returns a well-formed message of each kind for view 1.
fn list_sample_messages(subject: &Subject) -> Vec<Message> {
    let header = subject.build_block(None, 1, 0);
    let (proposal, lock) = (
        subject.sign_proposal(&header),
        subject.certify_block(&header),
    );
    let (block, signature) = (proposal.block, proposal.signature);
    let batch = BatchId {
        lane: subject.network.committee.get_leader(1),
        height: 1,
        digest: Digest([1; 32]),
    };
    let poll = Poll {
        timestamp_ms: header.timestamp_ms,
        candidates: vec![batch],
    };
    let attestation = Attestation::attest_all(&poll);
    let signed = SignedAttestation {
        signer: ValidatorIndex(0),
        held: attestation.held.clone(),
        signature,
    };
    let certificate = subject.network.certify_statement(attestation.clone());
    let ticket = subject.network.signers[0].draw_ticket(1);
    vec![
        Message::Heartbeat {
            view: 1,
            finalized_height: Height(1),
            phase: Phase::Voting,
        },
        Message::Acknowledge(BatchId {
            lane: subject.index,
            ..batch
        }),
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
        Message::CertifiedPoll(poll.clone()),
        Message::OwnerPoll(poll.clone()),
        Message::Complaint(Arc::new(Complaint {
            poll: poll.clone(),
            certificate: certificate.clone(),
        })),
        Message::ParentCertificate(lock.clone()),
        Message::Proposal {
            header: header.clone(),
            signature,
        },
        Message::Echo {
            proposal,
            finalized_height: Height(0),
            fast_vote: Some(SignedFastVote {
                voter_set: None,
                signature,
            }),
        },
        Message::Equivocation(Box::new(Equivocation {
            first: proposal,
            second: subject.sign_proposal(&build_rival(&header)),
        })),
        Message::Vote { block, signature },
        Message::Lock(subject.fast_certify_block(&header)),
        Message::CommitVote { block, signature },
        Message::CommitCertificate(Arc::new(
            subject.network.certify_statement(CommitVote(block)),
        )),
        Message::Blame { view: 1, signature },
        Message::BlameCertificate(Arc::new(
            subject.network.certify_statement(Blame { view: 5 }),
        )),
        Message::Status {
            view: 1,
            lock: Some(lock.clone()),
        },
        Message::NewView {
            view: 6,
            lock: Some(lock),
        },
        Message::StateRequest { nonce: 1 },
        Message::StateEnd {
            nonce: 1,
            source: StateSource::Stored,
        },
        Message::CommitRequest {
            finalized_height: Height(0),
        },
        Message::HeaderRequest(block.hash),
        Message::Header(header),
        Message::AnnounceEarly(batch),
        Message::PollPart(vec![batch]),
        Message::ComplaintNotice(vec![batch]),
        Message::ComplaintRequest(vec![batch.lane]),
        Message::CertifiedComplaint(Arc::new(Complaint { poll, certificate })),
        Message::Ticket { term: 1, ticket },
        Message::Nomination {
            term: 1,
            owner: ValidatorIndex(0),
            ticket,
        },
        Message::AvailabilityRequest(vec![batch]),
        Message::FarProposal(proposal),
        Message::HighestVote {
            view: 2,
            block: Some(block),
        },
    ]
}

#[test]
fn the_encodings_are_stable() {
    let mut subject = Subject::start_in_view_one();
    let messages = list_sample_messages(&subject);
    let message_bytes: Vec<_> = messages
        .iter()
        .map(|message| message.encode_bounded(VALIDATOR_COUNT).unwrap())
        .collect();
    for (message, bytes) in messages.iter().zip(&message_bytes) {
        assert_eq!(
            Message::decode_bounded(bytes, VALIDATOR_COUNT).as_ref(),
            Ok(message)
        );
    }
    let header = subject.build_block(None, 1, 0);
    subject.receive_proposal(&header);
    subject.receive_lock(&header);
    subject.records.push(WalRecord::Finalized(Arc::new(
        subject
            .network
            .certify_statement(CommitVote(header.get_ref())),
    )));
    subject
        .records
        .retain(|record| *record != WalRecord::Joined);
    let mut record_bytes: Vec<_> = subject
        .records
        .iter()
        .map(WalRecord::encode_record)
        .collect();
    for (bytes, record) in record_bytes.iter_mut().zip(&subject.records) {
        assert_eq!(WalRecord::decode_record(bytes).as_ref(), Ok(record));
        // These records are the same in version 1, which must stay readable.
        bytes[0] = 1;
        assert_eq!(WalRecord::decode_record(bytes).as_ref(), Ok(record));
    }
    let time_ms = 258;
    assert_eq!(
        [
            WalRecord::Joined,
            WalRecord::DataLost,
            WalRecord::ClockConfirmed { time_ms },
            WalRecord::Epoch(3)
        ]
        .map(|record| record.encode_record()),
        [
            &[4, 5][..],
            &[4, 6],
            &[4, 7, 2, 1, 0, 0, 0, 0, 0, 0],
            &[4, 8, 3, 0, 0, 0, 0, 0, 0, 0]
        ]
    );
    let digests = [message_bytes, record_bytes]
        .map(|bytes| format!("{:?}", Digest::hash_value("test", &bytes)));
    assert_eq!(
        digests,
        ["44eb82cfa465", "546a2e0e7041"],
        "a changed encoding needs a new version"
    );
}

#[test]
fn oversized_messages_and_other_versions_are_refused() {
    let batch = BatchId {
        lane: ValidatorIndex(0),
        height: 1,
        digest: Digest::ZERO,
    };
    let message = Message::OwnerPoll(Poll {
        timestamp_ms: 0,
        candidates: vec![batch; 100],
    });
    let error = MessageError::TooLarge {
        size_bytes: 4_214,
        limit_bytes: 4_096,
    };
    assert_eq!(message.encode_bounded(64), Err(error.clone()));
    assert_eq!(
        Message::decode_bounded(&message.encode_bounded(65).unwrap(), 64),
        Err(error)
    );
    assert_eq!(
        Message::decode_bounded(&[3, 0], 64),
        Err(MessageError::UnsupportedVersion(3))
    );
    assert!(
        WalRecord::decode_record(&[5, 0])
            .unwrap_err()
            .to_string()
            .contains("version 5")
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn arbitrary_bytes_never_panic_a_decoder(body in prop::collection::vec(any::<u8>(), 0..300), tag in 0..36_u8) {
        let bytes = [&[vatrena_consensus::MESSAGE_VERSION, tag], &body[..]].concat();
        _ = Message::decode_bounded(&bytes, 64);
        _ = WalRecord::decode_record(&bytes);
    }

    #[test]
    fn corrupted_messages_never_panic_a_voter_or_a_leader(
        view in prop::sample::select(vec![1, 6]),
        edits in prop::collection::vec((0..35_usize, 0..6_usize, 2..80_usize, 0..9_usize, any::<bool>()), 1..40),
    ) {
        let mut subject = Subject::start_in_view_one();
        let samples = list_sample_messages(&subject);
        if view > 1 {
            subject.activate_view(view);
        }
        for (kind, peer_position, offset, length, is_from_leader) in edits {
            let mut bytes = samples[kind].encode_bounded(VALIDATOR_COUNT).unwrap();
            bytes.iter_mut().skip(offset).take(length).for_each(|byte| *byte = 0xff);
            if let Ok(message) = Message::decode_bounded(&bytes, VALIDATOR_COUNT) {
                let peer = if is_from_leader { subject.network.committee.get_leader(1) } else { subject.list_peers()[peer_position] };
                subject.apply_input(Input::Message { peer, message });
                subject.advance_time(10);
            }
        }
    }
}
