//! The lies must be well-formed and correctly signed, or they would test only the decoders.

use std::time::Instant;

use vatrena_consensus::{Equivocation, Message, SignedProposal};
use vatrena_network::{FilterOutput, FrameFilter};
use vatrena_types::{BlockFields, BlockHeader, Height, Proposal, Signer, ValidatorIndex, Vote};

use super::wire::WireMessage;
use super::*;
use crate::generate::tests::build_test_genesis;
use crate::identity::derive_key;
use crate::random::Stream;
use crate::workload::FaultKind;
use crate::workload::tests::build_workload;

/// The leader of view 0 out of 8 validators, in a coalition of three.
struct LeaderFixture {
    adversary: Adversary,
    coalition: Arc<Coalition>,
    filter: StrategyFilter<ControlMessage>,
}

impl LeaderFixture {
    fn new(behavior: Behavior) -> Self {
        Self::with_led_views(behavior, [0, 1, 2])
    }

    /// The node is in view 0.
    fn with_led_views(behavior: Behavior, views: [u64; 3]) -> Self {
        let workload = build_workload("");
        let genesis = build_test_genesis(&workload);
        let members = views.map(|view| usize::from(genesis.build_committee().get_leader(view)));
        let adversary = Adversary::new(&genesis, workload.seed, members[0], Counters::default());
        adversary.apply_faults(&[ScheduledFault {
            kind: FaultKind::Byzantine,
            behavior: Some(behavior),
            delay_ms: None,
            cpu_limit: None,
            except_byzantine: false,
            role: None,
            start_s: 0.0,
            end_s: 1.0,
            validators: Some(members.into()),
        }]);
        Self {
            coalition: adversary.get_coalition().unwrap(),
            filter: StrategyFilter::new(adversary.clone(), create_control_strategy),
            adversary,
        }
    }

    fn build_proposal(&self) -> Message {
        let parent = BlockHeader::create_genesis(self.coalition.get_committee());
        let header = BlockHeader::new(BlockFields {
            height: Height(1),
            parent: parent.get_hash(),
            timestamp_ms: 1,
            ..BlockFields::clone(&parent)
        });
        let signature = self.coalition.sign_statement(&Proposal(header.get_ref()));
        Message::Proposal { header, signature }
    }

    fn send_message(&mut self, now: Instant, peer: usize, message: Message) -> Vec<Message> {
        let mut output = FilterOutput::default();
        let (priority, frame) = ControlMessage::from(message).encode_frame(&self.coalition);
        self.filter
            .filter_outbound(now, peer, priority, frame, &mut output);
        self.decode_output(output)
    }

    fn receive_message(&mut self, peer: usize, message: Message) -> Vec<Message> {
        let mut output = FilterOutput::default();
        let (_, frame) = ControlMessage::from(message).encode_frame(&self.coalition);
        self.filter
            .filter_inbound(Instant::now(), peer, frame.to_bytes(), &mut output);
        self.decode_output(output)
    }

    fn decode_output(&self, output: FilterOutput) -> Vec<Message> {
        (output.outbound.into_iter())
            .map(|(_, _, frame)| {
                match ControlMessage::decode_frame(frame.to_bytes(), &self.coalition) {
                    ControlMessage::Consensus(message) => message,
                    opaque => panic!("{opaque:?}"),
                }
            })
            .collect()
    }
}

fn get_signed_proposal(messages: &[Message]) -> SignedProposal {
    let [Message::Proposal { header, signature }] = messages else {
        panic!("{messages:?}");
    };
    SignedProposal {
        block: header.get_ref(),
        signature: *signature,
    }
}

#[test]
fn equivocating_leader_certifies_a_rival_with_the_victims_votes() {
    let mut fixture = LeaderFixture::new(Behavior::Equivocate);
    let (coalition, proposal) = (fixture.coalition.clone(), fixture.build_proposal());
    std::thread::sleep(equivocate::START_DELAY);
    let [first, second] = [0, 1].map(|position| {
        get_signed_proposal(&fixture.send_message(
            Instant::now(),
            coalition.outsiders[position],
            proposal.clone(),
        ))
    });
    Equivocation { first, second }
        .verify_evidence(coalition.get_committee())
        .unwrap();

    let mut sent = Vec::new();
    for victim in coalition.iter_victims() {
        let identity = &fixture.adversary.identity;
        let key = derive_key(identity.seed, Stream::ValidatorKey, victim);
        let signer = Signer::new(identity.first_genesis.build_committee().into(), key).unwrap();
        assert_eq!(signer.get_index(), ValidatorIndex::from_usize(victim));
        let (block, signature) = (second.block, signer.sign_statement(&Vote(second.block)));
        sent = fixture.receive_message(victim, Message::Vote { block, signature });
    }
    let Some(Message::Lock(vatrena_consensus::VoteCertificate::Ordinary(certificate))) =
        sent.first()
    else {
        panic!("{sent:?}");
    };
    assert_eq!(certificate.statement, Vote(second.block));
    certificate
        .verify_quorum(coalition.get_committee())
        .unwrap();
}

#[test]
fn delayed_messages_are_released_after_the_behavior_ends() {
    let mut fixture = LeaderFixture::new(Behavior::SlowLeader);
    let (now, peer, proposal) = (
        Instant::now(),
        fixture.coalition.outsiders[0],
        fixture.build_proposal(),
    );
    assert_eq!(fixture.send_message(now, peer, proposal.clone()), []);

    fixture.adversary.apply_faults(&[]);
    assert_eq!(
        fixture.send_message(now, peer, proposal.clone()),
        std::slice::from_ref(&proposal)
    );
    let (deadline, mut output) = (
        fixture.filter.get_next_deadline().unwrap(),
        FilterOutput::default(),
    );
    assert_eq!(deadline - now, fixture.coalition.get_delta());
    fixture.filter.handle_timeout(deadline, &mut output);
    assert_eq!(fixture.decode_output(output), [proposal]);
    assert_eq!(
        fixture.adversary.get_lie_counts().to_string(),
        "delayed_leader_messages 1"
    );
}

#[test]
fn members_blame_only_outside_leaders() {
    for (led_views, expected_count) in [([0, 1, 2], 0), ([1, 2, 3], 1)] {
        let mut fixture = LeaderFixture::with_led_views(Behavior::Censor, led_views);
        let view = fixture.coalition.list_blamable_views().start;
        let signature = fixture
            .coalition
            .sign_statement(&vatrena_consensus::Blame { view });
        let peer = fixture.coalition.outsiders[0];
        let sent = fixture.send_message(Instant::now(), peer, Message::Blame { view, signature });
        assert_eq!(sent.len(), expected_count);
    }
}
