use vatrena_types::{
    Batch, BlockFields, ChangeAction, FinalizedBlock, Height, MemberStatus, PeerIndex, Signer,
    testing::{TestNetwork, derive_key, extend_block, parse_account},
};

use super::*;
use crate::{header_sync::tests::MemoryStore, state_transfer::tests::certify_empty_change};

const NOW: Duration = Duration::ZERO;

/// Validator 0 of three. A location is an index.
struct Fixture {
    network: TestNetwork,
    plane: BulkPlane<usize>,
    store: MemoryStore,
}

impl Fixture {
    fn new() -> Self {
        Self::recover_batches(&[], MemoryStore::default())
    }

    fn recover_batches(batches: &[Batch], store: MemoryStore) -> Self {
        let network = TestNetwork::new(3);
        let config = Config {
            signer: Some(network.signers[0].clone()),
            sources: vec![false, true, true],
            link_bytes_per_second: 1e9,
        };
        let recovered = Recovered {
            assembled_height: Height(0),
            lane_heights: vec![0; 3],
            pending: batches
                .iter()
                .map(|batch| *batch.get_signed_header())
                .zip(0..)
                .collect(),
        };
        let plane = BulkPlane::new(config, network.committee.clone(), recovered);
        Self {
            network,
            plane,
            store,
        }
    }

    fn apply_input(&mut self, input: Input<usize>) -> Vec<Action<usize>> {
        self.plane.handle_input(NOW, input);
        self.plane.handle_timers(NOW, &self.store, |_| 0);
        std::iter::from_fn(|| self.plane.poll_action()).collect()
    }

    fn list_held(&mut self, input: Input<usize>) -> Vec<BatchId> {
        let select_held = |action| match action {
            Action::Control(ControlInput::Held { batch: id, .. }) => Some(id),
            _ => None,
        };
        self.apply_input(input)
            .into_iter()
            .filter_map(select_held)
            .collect()
    }

    fn list_assembled(&mut self, input: BulkInput) -> Vec<Height> {
        let select_assembled = |action| match action {
            Action::Assembled(header, _) => Some(header.height),
            _ => None,
        };
        self.apply_input(Input::Local(input))
            .into_iter()
            .filter_map(select_assembled)
            .collect()
    }

    fn receive_batch(&mut self, sender: PeerIndex, batch: &Batch) -> VerificationJob {
        let mut frame = vec![Channel::Lanes as u8];
        let body = Message::Batch {
            routes: None,
            bytes: batch.get_bytes().clone(),
        }
        .encode_parts(&mut frame);
        frame.extend(body);
        let actions = self.apply_input(Input::Peer(PeerEvent::Message(sender, frame.into())));
        let select_job = |action| match action {
            Action::Verify(job) => Some(job),
            _ => None,
        };
        actions
            .into_iter()
            .find_map(select_job)
            .expect("the batch is verified")
    }
}

fn seal_batch(lane: usize, sequence: u64) -> Batch {
    let network = TestNetwork::new(3);
    let payment = network.sign_payment("alice", sequence, "bob", 1);
    Batch::seal_transactions(&network.signers[lane], 1, Digest::ZERO, vec![payment])
}

fn finalize_header(header: &BlockHeader) -> FinalizedBlock {
    FinalizedBlock {
        header: header.clone(),
        certificate: None,
    }
}

#[test]
fn batch_is_held_after_its_sync_unless_it_is_rejected() {
    let (mut fixture, batch) = (Fixture::new(), seal_batch(1, 0));
    let token = fixture.receive_batch(PeerIndex(2), &batch).token;
    assert_eq!(fixture.list_held(Input::Rejected(token)), []);
    let token = fixture.receive_batch(PeerIndex(1), &batch).token;
    assert_eq!(fixture.list_held(Input::Synced(token, 0)), [batch.get_id()]);
    assert_eq!(fixture.plane.in_flight.get_charged_bytes(), 0);
}

#[test]
fn held_batches_that_the_control_queue_refuses_are_reported_again_in_order() {
    let mut fixture = Fixture::new();
    let batches = [1, 2].map(|lane| seal_batch(lane, 0));
    let tokens = [1, 2].map(|lane| {
        fixture
            .receive_batch(PeerIndex(lane), &batches[lane - 1])
            .token
    });
    for token in tokens {
        fixture.plane.handle_input(NOW, Input::Synced(token, 0));
    }
    fixture.plane.handle_timers(NOW, &fixture.store, |_| 0);
    let mut refused_count = 0;
    while let Some(action) = fixture.plane.poll_action() {
        if let Action::Control(ControlInput::Held { batch, .. }) = action {
            refused_count += 1;
            fixture.plane.defer_held_batch(batch);
        }
    }
    assert_eq!(refused_count, 1);
    assert!(fixture.plane.get_next_deadline(NOW) <= NOW + CONGESTION_POLL_INTERVAL);
    let expected = batches.each_ref().map(Batch::get_id);
    assert_eq!(
        fixture.list_held(Input::Local(BulkInput::BlocksStored)),
        expected
    );
    assert_eq!(fixture.list_held(Input::Local(BulkInput::BlocksStored)), []);
}

#[test]
fn lane_with_a_forgery_is_not_held_for_ten_minutes_of_the_log() {
    let mut fixture = Fixture::new();
    let batches = [1, 2].map(|lane| seal_batch(lane, 0));
    let (batch, timestamp_ms) = (batches[0].get_id(), 5_000);
    fixture.apply_input(Input::Local(BulkInput::Forgery {
        batch,
        timestamp_ms,
    }));
    let held_ids = batches.each_ref().map(|batch| {
        let token = fixture.receive_batch(PeerIndex(1), batch).token;
        fixture.list_held(Input::Synced(token, 0))
    });
    assert_eq!(held_ids, [vec![], vec![batches[1].get_id()]]);
    let mut header = BlockHeader::create_genesis(&fixture.network.committee);
    for (timestamp_ms, expected_height) in [(604_999, 0), (605_000, 1)] {
        let fields = BlockFields::clone(&extend_block(&header, &[]));
        header = BlockHeader::new(BlockFields {
            timestamp_ms,
            ..fields
        });
        let (now, plane) = (
            Duration::from_millis(timestamp_ms * 100),
            &mut fixture.plane,
        );
        plane.handle_input(now, Input::Local(BulkInput::Finalized(header.clone())));
        plane.handle_timers(now, &fixture.store, |_| 0);
        assert_eq!(
            plane.get_lanes().get_lane_progress(batch.lane).held_height,
            expected_height
        );
    }
}

#[test]
fn recovered_batch_at_a_finalized_height_is_assembled() {
    let batch = seal_batch(1, 0);
    let header = extend_block(
        &BlockHeader::create_genesis(&TestNetwork::new(3).committee),
        &[batch.get_id()],
    );
    let store = MemoryStore::new(&[finalize_header(&header)]);
    let mut fixture = Fixture::recover_batches(&[batch], store);
    assert_eq!(fixture.list_assembled(BulkInput::BlocksStored), [1]);
}

#[test]
fn finalized_header_is_assembled_before_it_is_stored_only_if_it_extends_its_predecessor() {
    let mut fixture = Fixture::new();
    let first = extend_block(
        &BlockHeader::create_genesis(&fixture.network.committee),
        &[],
    );
    fixture.store = MemoryStore::new(&[finalize_header(&first)]);
    let second = extend_block(&first, &[]);
    assert_eq!(fixture.list_assembled(BulkInput::Finalized(second)), [1, 2]);

    let rival_second = extend_block(&first, &[seal_batch(1, 0).get_id()]);
    assert!(
        fixture
            .list_assembled(BulkInput::Finalized(extend_block(&rival_second, &[])))
            .is_empty()
    );
}

#[test]
fn frames_for_other_machines_are_limited_per_peer() {
    let mut fixture = Fixture::new();
    let burst_count = forwarding::FRAME_LIMIT.get_burst_tokens();
    let mut count_forwarded = |peer| {
        let frame = Bytes::from_static(&[Channel::Chain as u8]);
        let actions = (0..2 * burst_count).flat_map(|_| {
            fixture.apply_input(Input::Peer(PeerEvent::Message(peer, frame.clone())))
        });
        actions
            .filter(|action| matches!(action, Action::Chain(PeerEvent::Message(..))))
            .count()
    };
    for peer in [1, 2] {
        assert!((1..=burst_count as usize).contains(&count_forwarded(PeerIndex(peer))));
    }
}

/// Peer 1 asks for headers and peer 2 for certificates, and each answer is 1 MB.
#[test]
fn requests_of_every_channel_share_one_serving_budget() {
    use crate::{
        certification::messages::BulkMessage,
        header_sync::message::{Message, Query, Request},
    };
    let query = Query::Tail {
        after_height: Height(0),
    };
    let requests = [
        Message::Request(Request { id: 1, query }).address_to(PeerIndex(1)),
        BulkMessage::CertificateRequest {
            first_height: Height(1),
            block_count: 1,
        }
        .address_to(PeerIndex(2)),
    ];
    let Fixture {
        mut plane, store, ..
    } = Fixture::new();
    let (answer, mut answer_counts) = (Bytes::from(vec![1; 1_000_000]), [0; 3]);
    for now in (0..2_000).map(Duration::from_millis) {
        for request in &requests {
            let BulkInput::Send {
                peer,
                channel,
                payload,
            } = request
            else {
                unreachable!()
            };
            let frame = [&[*channel as u8], &payload[..]].concat().into();
            plane.handle_input(now, Input::Peer(PeerEvent::Message(*peer, frame)));
        }
        plane.handle_timers(now, &store, |_| 0);
        while let Some(action) = plane.poll_action() {
            if let Action::Chain(PeerEvent::Message(peer, _))
            | Action::Execution(PeerEvent::Message(peer, _)) = action
            {
                answer_counts[peer] += 1;
                let (channel, payload) = (Channel::Chain, answer.clone());
                plane.handle_input(
                    now,
                    Input::Local(BulkInput::Send {
                        peer,
                        channel,
                        payload,
                    }),
                );
            }
        }
    }
    // Half of the link for 2 s, and the burst.
    assert!(
        (1_000..=1_102).contains(&(answer_counts[1] + answer_counts[2])),
        "{answer_counts:?}"
    );
    assert_eq!(answer_counts[1], answer_counts[2]);
}

#[test]
fn data_that_is_read_but_not_sent_is_charged_to_the_serving_budget() {
    use crate::state_transfer::message::{Message, Request};
    let peer = PeerIndex(1);
    let payload = Message::Request(Request::Offers).encode();
    let frame = Bytes::from([&[Channel::Transfer as u8], &payload[..]].concat());
    let is_request_forwarded = |fixture: &mut Fixture| {
        let actions = fixture.apply_input(Input::Peer(PeerEvent::Message(peer, frame.clone())));
        (actions.iter()).any(|action| matches!(action, Action::Transfer(PeerEvent::Message(..))))
    };
    let mut fixture = Fixture::new();
    assert!(is_request_forwarded(&mut fixture));
    // One second of the link.
    let size_bytes = 1_000_000_000;
    fixture.apply_input(Input::Local(BulkInput::ChargeRead { peer, size_bytes }));
    assert!(!is_request_forwarded(&mut fixture));
}

#[test]
fn an_outcome_of_one_machine_reaches_the_others() {
    let Fixture {
        mut plane, store, ..
    } = Fixture::new();
    plane.handle_input(
        NOW,
        Input::Local(BulkInput::Outcome(
            PeerIndex(1),
            vatrena_flow::Outcome::Invalid,
        )),
    );
    plane.handle_timers(NOW, &store, |_| 0);
    let (mut sources, later) = (
        crate::sources::Sources::new(&[true; 3]),
        Duration::from_secs(1_000),
    );
    while let Some(action) = plane.poll_action() {
        if let Action::Execution(event) = action {
            sources.handle_event(later, &event);
        }
    }
    let scores = sources.get_scores();
    assert!(scores.get_cost(later, PeerIndex(1)) > 1_000.0 * scores.get_cost(later, PeerIndex(2)));
}

/// Returns the input that finalizes `batch` in the first block, whose header the store then has.
fn finalize_batch(fixture: &mut Fixture, batch: &Batch) -> BulkInput {
    let genesis = BlockHeader::create_genesis(&fixture.network.committee);
    let header = extend_block(&genesis, &[batch.get_id()]);
    fixture.store = MemoryStore::new(&[finalize_header(&header)]);
    BulkInput::Finalized(header)
}

#[test]
fn ordered_batch_is_assembled_only_after_its_sync() {
    let (mut fixture, batch) = (Fixture::new(), seal_batch(1, 0));
    let token = fixture.receive_batch(PeerIndex(1), &batch).token;
    let finality = finalize_batch(&mut fixture, &batch);
    assert!(fixture.list_assembled(finality).is_empty());
    let actions = fixture.apply_input(Input::Synced(token, 0));
    assert!((actions.iter()).any(|action| matches!(action, Action::Assembled(..))));
}

#[test]
fn conflicting_batch_at_an_ordered_height_is_neither_held_nor_assembled() {
    let mut fixture = Fixture::new();
    let token = fixture.receive_batch(PeerIndex(1), &seal_batch(1, 1)).token;
    let finality = finalize_batch(&mut fixture, &seal_batch(1, 0));
    let inputs = [Input::Local(finality), Input::Synced(token, 0)];
    for action in inputs
        .into_iter()
        .flat_map(|input| fixture.apply_input(input))
    {
        assert!(
            !matches!(action, Action::Control(_) | Action::Assembled(..)),
            "{action:?}"
        );
    }
    assert_eq!(fixture.plane.in_flight.get_charged_bytes(), 0);
}

#[test]
fn only_answers_are_accepted_from_a_removed_member() {
    use crate::header_sync::message::{Message as ChainMessage, Query, Request};
    let is_answer = |channel: Channel, payload: &[u8]| {
        is_answer_frame(&[&[channel as u8], payload].concat().into())
    };
    let query = Query::Tail {
        after_height: Height(0),
    };
    let request = ChainMessage::Request(Request { id: 1, query });
    let response = ChainMessage::Response {
        request_id: 1,
        blocks: Bytes::new(),
    };
    assert!(!is_answer(Channel::Chain, &request.encode()));
    assert!(is_answer(Channel::Chain, &response.encode()));
    let fetch = Message::Fetch {
        ranges: Vec::new(),
        is_urgent: true,
    };
    assert!(!is_answer(Channel::Lanes, &vatrena_types::encode(&fetch)));
    assert!(!is_answer(Channel::Assertions, &[]));
}

/// Peer 2 is a removed member, and peer 3 a node with a replaced transport key.
#[test]
fn sources_that_only_hand_over_an_earlier_epoch_get_no_batch() {
    let mut fixture = Fixture::new();
    let (network, removed) = (&fixture.network, ValidatorIndex(2));
    let boundary = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
    let keys = ValidatorIndex::iter_below(3)
        .map(|member| (network.committee.get_key(member).copied()).filter(|_| member != removed));
    let change = certify_empty_change(network, boundary).into();
    let committee = Arc::new(network.committee.create_successor(change, keys.collect()));
    let config = Config {
        signer: Signer::new(committee.clone(), derive_key("validator-0")),
        sources: vec![false, true, true, true],
        link_bytes_per_second: 1e9,
    };
    let recovered = Recovered {
        assembled_height: Height(0),
        lane_heights: vec![0; 3],
        pending: Vec::new(),
    };
    fixture.plane = BulkPlane::new(config, committee, recovered);
    let connections = PeerIndex::iter_below(4).skip(1).map(PeerEvent::Connected);
    let inputs = (connections.map(Input::Peer)).chain([Input::OwnBatch(seal_batch(0, 1).into())]);
    let receivers = inputs
        .flat_map(|input| fixture.apply_input(input))
        .filter_map(|action| match action {
            Action::Send { peer, body, .. } if !body.is_empty() => Some(peer),
            _ => None,
        });
    assert_eq!(Vec::from_iter(receivers), [PeerIndex(1)]);
}

#[test]
fn stored_batch_with_the_signature_of_another_key_is_not_held_in_epoch_0() {
    let network = TestNetwork::new(3);
    let keys =
        ["validator-0", "abandoned", "validator-2"].map(|label| derive_key(label).get_public_key());
    let committee = vatrena_types::Committee::new(network.committee.get_chain_id(), keys.to_vec());
    let signer = Signer::new(committee.into(), derive_key("abandoned")).unwrap();
    let batches = [&signer, &network.signers[2]].map(|signer| {
        Batch::seal_transactions(
            signer,
            1,
            vatrena_types::Digest::ZERO,
            vec![network.sign_payment("alice", 0, "bob", 1)],
        )
    });
    let mut fixture = Fixture::recover_batches(&batches, MemoryStore::default());
    let held = fixture.list_held(Input::Local(BulkInput::BlocksStored));
    assert_eq!(held, [batches[1].get_id()]);
}

#[test]
fn quarantined_batch_is_never_held_and_is_assembled_only_by_its_digest() {
    for (ordered_sequence, expected) in [(0, vec![Height(1)]), (1, vec![])] {
        let mut fixture = Fixture::new();
        let quarantined = [0, 1].map(|lane| (*seal_batch(lane, 0).get_signed_header(), lane));
        assert_eq!(
            fixture.list_held(Input::Quarantined(quarantined.into())),
            []
        );
        let genesis = BlockHeader::create_genesis(&fixture.network.committee);
        let header = extend_block(&genesis, &[seal_batch(1, ordered_sequence).get_id()]);
        fixture.store.put_block(&finalize_header(&header)).unwrap();
        assert_eq!(fixture.list_assembled(BulkInput::BlocksStored), expected);
    }
}

impl Fixture {
    /// Enters an epoch in which `lane` has a new voting key, and returns its signer.
    fn replace_key(&mut self, lane: usize) -> Signer {
        let key = derive_key("replacement");
        let action = ChangeAction::SetValidatorKey {
            member: parse_account(&format!("member-{lane}")),
            key: key.get_public_key(),
        };
        self.network.apply_change(vec![action], Height(1), 0);
        let committee = self.network.committee.clone();
        let signer = Signer::new(committee.clone(), key).unwrap();
        let config = Config {
            signer: Some(
                if lane == 0 {
                    &signer
                } else {
                    &self.network.signers[0]
                }
                .clone(),
            ),
            sources: vec![false, true, true],
            link_bytes_per_second: 1e9,
        };
        self.plane.enter_epoch(NOW, config, committee);
        signer
    }
}

#[test]
fn resumed_validator_continues_its_lane_above_its_unsynced_batch() {
    let (mut fixture, batch) = (Fixture::new(), seal_batch(0, 0));
    let actions = fixture.apply_input(Input::OwnBatch(batch.clone().into()));
    let Some(&Action::Store(token, _)) = actions.first() else {
        panic!("the batch is not stored");
    };
    let member = parse_account("member-0");
    let changes = [MemberStatus::Suspended, MemberStatus::Active]
        .map(|status| ChangeAction::SetStatus { member, status });
    for (action, height) in changes.into_iter().zip([1, 3]) {
        fixture
            .network
            .apply_change(vec![action], Height(height), 0);
        let committee = fixture.network.committee.clone();
        let config = Config {
            signer: Signer::new(committee.clone(), derive_key("validator-0")),
            sources: vec![false, true, true],
            link_bytes_per_second: 1e9,
        };
        fixture.plane.enter_epoch(NOW, config, committee);
    }
    let header = BlockHeader::create_genesis(&fixture.network.committee);
    (fixture.plane.lanes).handle_input(NOW, lanes::Input::Finalized(header));
    let mut tips = Vec::new();
    // Both timeouts of the resumption have passed by then.
    let now = NOW + Duration::from_secs(10);
    for input in [
        Input::Local(BulkInput::BlocksStored),
        Input::Synced(token, 0),
    ] {
        fixture.plane.handle_input(now, input);
        fixture.plane.handle_timers(now, &fixture.store, |_| 0);
        while let Some(action) = fixture.plane.poll_action() {
            if let Action::OwnTip(tip) = action {
                tips.push(tip);
            }
        }
    }
    assert_eq!(tips, [batch.get_id()]);
}

/// A replay reports the forgery again after the replacement.
#[test]
fn ban_of_a_forger_ends_with_the_replacement_of_its_key() {
    let mut fixture = Fixture::new();
    let report_forgery = |height| {
        let batch = BatchId {
            height,
            ..seal_batch(1, 0).get_id()
        };
        Input::Local(BulkInput::Forgery {
            batch,
            timestamp_ms: 5_000,
        })
    };
    fixture.apply_input(report_forgery(0));
    let signer = fixture.replace_key(1);
    let mut parent = Digest::ZERO;
    for (height, forged_height, is_held) in
        [(1, None, true), (2, Some(0), true), (3, Some(1), false)]
    {
        if let Some(forged_height) = forged_height {
            fixture.apply_input(report_forgery(forged_height));
        }
        let payment = fixture.network.sign_payment("alice", height, "bob", 1);
        let batch = Batch::seal_transactions(&signer, height, parent, vec![payment]);
        parent = batch.get_id().digest;
        let token = fixture.receive_batch(PeerIndex(1), &batch).token;
        let held_ids = fixture.list_held(Input::Synced(token, 0));
        assert_eq!(
            held_ids.contains(&batch.get_id()),
            is_held,
            "height {height}"
        );
    }
}

#[test]
fn acknowledgement_of_an_ended_epoch_does_not_cover_a_batch_that_is_sealed_again() {
    let mut fixture = Fixture::new();
    let signer = fixture.replace_key(0);
    let payment = fixture.network.sign_payment("alice", 0, "bob", 1);
    fixture.apply_input(Input::OwnBatch(
        Batch::seal_transactions(&signer, 1, Digest::ZERO, vec![payment]).into(),
    ));
    for (epoch, is_disseminated) in [(0, false), (1, true)] {
        let (peer, height) = (ValidatorIndex(1), 1);
        let actions = fixture.apply_input(Input::Local(BulkInput::Acknowledged {
            epoch,
            peer,
            height,
        }));
        let is_report = |action: &Action<usize>| matches!(action, Action::OwnDisseminated(1));
        assert_eq!(actions.iter().any(is_report), is_disseminated);
    }
}
