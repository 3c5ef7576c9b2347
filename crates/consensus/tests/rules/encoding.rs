//! The bounds and versions of messages and log records, and arbitrary bytes from a peer.

use std::sync::Arc;

use proptest::prelude::*;
use vatrena_consensus::{
    Attestation, Blame, Complaint, Equivocation, Input, Message, MessageError, Phase, Poll,
    SignedAttestation, WalRecord,
};
use vatrena_types::{BatchId, CommitRule, CommitVote, Digest};

use crate::probe::{Probe, VALIDATOR_COUNT, build_rival};

/// Returns a well-formed message of each kind for view 1.
fn list_sample_messages(probe: &Probe) -> Vec<Message> {
    let header = probe.build_block(None, 1, 0);
    let (proposal, lock) = (probe.sign_proposal(&header), probe.certify_block(&header));
    let (block, signature) = (proposal.block, proposal.signature);
    let batch = BatchId {
        lane: probe.network.committee.get_leader(1),
        height: 1,
        digest: Digest([1; 32]),
    };
    let poll = Poll {
        timestamp_ms: header.timestamp_ms,
        candidates: vec![batch],
    };
    let attestation = Attestation::attest_all(&poll);
    let signed = SignedAttestation {
        signer: 0,
        held: attestation.held.clone(),
        signature,
    };
    let certificate = probe.network.certify_statement(attestation.clone());
    vec![
        Message::Heartbeat {
            view: 1,
            finalized_height: 1,
            phase: Phase::Voting,
        },
        Message::Acknowledge(BatchId {
            lane: probe.index,
            ..batch
        }),
        Message::Announce(batch),
        Message::Poll {
            round: 0,
            poll: poll.clone(),
        },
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
        Message::Complaint(Arc::new(Complaint { poll, certificate })),
        Message::ParentCertificate(lock.clone()),
        Message::Proposal {
            header: header.clone(),
            signature,
        },
        Message::Echo {
            proposal,
            finalized_height: 0,
        },
        Message::Equivocation(Box::new(Equivocation {
            first: proposal,
            second: probe.sign_proposal(&build_rival(&header)),
        })),
        Message::Vote { block, signature },
        Message::QuorumCertificate(lock.clone()),
        Message::CommitVote { block, signature },
        Message::CommitCertificate(Arc::new(probe.network.certify_statement(CommitVote(block)))),
        Message::Blame { view: 1, signature },
        Message::BlameCertificate(Arc::new(probe.network.certify_statement(Blame { view: 5 }))),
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
            phase: Phase::Starting,
        },
        Message::CommitRequest {
            finalized_height: 0,
        },
        Message::HeaderRequest(block.hash),
        Message::Header(header),
        Message::AnnounceEarly(batch),
    ]
}

#[test]
fn the_encodings_of_version_one_are_stable() {
    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let messages = list_sample_messages(&probe);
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
    let header = probe.build_block(None, 1, 0);
    probe.receive_proposal(&header);
    probe.receive_quorum_certificate(&header);
    probe.records.push(WalRecord::Finalized(Arc::new(
        probe
            .network
            .certify_statement(CommitVote(header.get_ref())),
    )));
    let record_bytes: Vec<_> = probe.records.iter().map(WalRecord::encode_record).collect();
    let digests = [message_bytes, record_bytes]
        .map(|bytes| format!("{:?}", Digest::hash_value("test", &bytes)));
    assert_eq!(
        digests,
        ["ef3d6ad26c61", "546a2e0e7041"],
        "a changed encoding needs a new version"
    );
}

#[test]
fn oversized_messages_and_other_versions_are_refused() {
    let batch = BatchId {
        lane: 0,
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
        Message::decode_bounded(&[2, 0], 64),
        Err(MessageError::UnsupportedVersion(2))
    );
    assert!(
        WalRecord::decode_record(&[2, 0])
            .unwrap_err()
            .to_string()
            .contains("version 2")
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn arbitrary_bytes_never_panic_a_decoder(body in prop::collection::vec(any::<u8>(), 0..300), tag in 0..30_u8) {
        let bytes = [&[1, tag], &body[..]].concat();
        _ = Message::decode_bounded(&bytes, 64);
        _ = WalRecord::decode_record(&bytes);
    }

    #[test]
    fn corrupted_messages_never_panic_a_follower_or_a_leader(
        view in prop::sample::select(vec![1, 6]),
        edits in prop::collection::vec((0..27_usize, 0..6_usize, 2..80_usize, 0..9_usize, any::<bool>()), 1..40),
    ) {
        let mut probe = Probe::start_in_view_one(CommitRule::Adaptive);
        let samples = list_sample_messages(&probe);
        if view > 1 {
            probe.activate_view(view);
        }
        for (kind, peer_position, offset, length, is_from_leader) in edits {
            let mut bytes = samples[kind].encode_bounded(VALIDATOR_COUNT).unwrap();
            bytes.iter_mut().skip(offset).take(length).for_each(|byte| *byte = 0xff);
            if let Ok(message) = Message::decode_bounded(&bytes, VALIDATOR_COUNT) {
                let peer = if is_from_leader { probe.network.committee.get_leader(1) } else { probe.list_peers()[peer_position] };
                probe.apply_input(Input::Message { peer, message });
                probe.advance_time(10);
            }
        }
    }
}
