//! Networks of freshness machines in virtual time. The chain grows by one block per `BLOCK_INTERVAL`.

use std::collections::BTreeMap;

use vatrena_types::{
    Signer, encode,
    testing::{TestNetwork, derive_key},
};

use super::*;

mod slow_follower;

const DELTA: Duration = Duration::from_millis(50);
const CONTROL_DELAY: Duration = Duration::from_millis(10);
const BLOCK_INTERVAL: Duration = Duration::from_millis(50);
const STEP: Duration = Duration::from_millis(10);
const LEASE_DURATION: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Correct,
    /// It exchanges no control messages.
    Disconnected,
    /// It signs a height that the chain never reaches.
    Inflating,
}

struct Node {
    machine: FreshnessMachine<Digest>,
    lease: Lease,
    behavior: Behavior,
}

struct Network {
    committee: Arc<Committee>,
    nodes: Vec<Node>,
    now: Duration,
    delta: Duration,
    bulk_delay: Duration,
    /// Of this many bulk messages, one arrives.
    bulk_delivery_divisor: u64,
    inputs: BTreeMap<Duration, Vec<(usize, Input<Digest>)>>,
    control_message_count: usize,
    bulk_message_count: u64,
    replies: Vec<(Digest, HeadProof)>,
}

impl Network {
    /// `upstreams` has the upstreams of each follower. The followers' indexes follow the validators'.
    fn new(validator_count: usize, upstreams: &[Vec<usize>], lease_duration: Duration) -> Self {
        Self::with_delta(validator_count, upstreams, lease_duration, DELTA)
    }

    fn with_delta(
        validator_count: usize,
        upstreams: &[Vec<usize>],
        lease_duration: Duration,
        delta: Duration,
    ) -> Self {
        let committee = Committee::clone(&TestNetwork::new(validator_count).committee);
        let committee = Arc::new(committee.with_simulated_signatures());
        let (key, node_count) = (
            derive_key("peer").get_public_key(),
            validator_count + upstreams.len(),
        );
        let create_node = |index: usize| {
            let signer = Signer::new(committee.clone(), derive_key(&format!("validator-{index}")));
            let role = signer.map_or(Role::Follower, |signer| Role::Validator(signer.into()));
            let peers = Vec::from_iter((0..node_count).map(|peer| Peer {
                key,
                bulk_address: None,
                is_source: index >= validator_count
                    && upstreams[index - validator_count].contains(&peer),
            }));
            let lease = Lease::new(lease_duration);
            Node {
                machine: FreshnessMachine::new(committee.clone(), &role, &peers, &lease, delta),
                lease,
                behavior: Behavior::Correct,
            }
        };
        Self {
            nodes: (0..node_count).map(create_node).collect(),
            committee,
            now: Duration::ZERO,
            delta,
            bulk_delay: CONTROL_DELAY,
            bulk_delivery_divisor: 1,
            inputs: BTreeMap::new(),
            control_message_count: 0,
            bulk_message_count: 0,
            replies: Vec::new(),
        }
    }

    fn schedule_input(&mut self, delay: Duration, node: usize, input: Input<Digest>) {
        self.inputs
            .entry(self.now + delay)
            .or_default()
            .push((node, input));
    }

    fn execute_action(&mut self, index: usize, action: Action<Digest>) {
        let behavior = self.nodes[index].behavior;
        match action {
            Action::SendControl(recipients, payload, _) => {
                for recipient in recipients.iter().map(usize::from) {
                    self.control_message_count += 1;
                    if ![behavior, self.nodes[recipient].behavior].contains(&Behavior::Disconnected)
                    {
                        let input =
                            Input::Control(ValidatorIndex::from_usize(index), payload.clone());
                        self.schedule_input(CONTROL_DELAY, recipient, input);
                    }
                }
            }
            Action::SendBulk(peer, payload) => {
                assert!(payload.len() <= MAX_MESSAGE_BYTES);
                self.bulk_message_count += 1;
                let draw = Digest::hash_value("loss", &self.bulk_message_count).0[0];
                if u64::from(draw).is_multiple_of(self.bulk_delivery_divisor) {
                    self.schedule_input(
                        self.bulk_delay,
                        peer.0,
                        Input::Bulk(PeerIndex(index), payload),
                    );
                }
            }
            Action::RequestReadIndex(number) => {
                let height = match behavior {
                    Behavior::Inflating => Height::MAX,
                    _ => get_height(self.now + self.delta),
                };
                self.schedule_input(self.delta, index, Input::ReadIndex(number, height));
            }
            Action::RequestImmediateReadIndex(number) => {
                let height = match behavior {
                    Behavior::Inflating => Height::MAX,
                    _ => get_height(self.now),
                };
                self.schedule_input(STEP, index, Input::ImmediateReadIndex(number, height));
            }
            Action::Reply(nonce, proof) => self.replies.push((nonce, proof)),
            Action::RenewLease { started_at, height } => {
                assert!(height >= get_height(started_at));
                self.nodes[index].lease.record_proof(started_at, height);
            }
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            let now = self.now;
            for (index, input) in self.inputs.remove(&now).unwrap_or_default() {
                self.nodes[index].machine.handle_input(now, input);
            }
            for index in 0..self.nodes.len() {
                let machine = &mut self.nodes[index].machine;
                machine.handle_input(now, Input::Finalized(get_height(now)));
                machine.handle_timers(now, || {
                    Digest::hash_value("nonce", &(index, now.as_millis()))
                });
                while let Some(action) = self.nodes[index].machine.poll_action() {
                    self.execute_action(index, action);
                }
            }
        }
    }

    fn is_current(&self, index: usize) -> bool {
        self.nodes[index]
            .lease
            .covers_height(self.now, get_height(self.now))
    }

    fn assert_stay_current(
        &mut self,
        indexes: impl Iterator<Item = usize> + Clone,
        duration: Duration,
    ) {
        let end = self.now + duration;
        while self.now < end {
            self.advance_time(STEP);
            let expired = indexes.clone().find(|&index| !self.is_current(index));
            assert_eq!(expired, None, "a lease has expired at {:?}", self.now);
        }
    }
}

fn get_height(time: Duration) -> Height {
    Height((time.as_millis() / BLOCK_INTERVAL.as_millis()) as u64)
}

#[test]
fn exactly_a_quorum_keeps_its_leases_without_the_bulk_plane() {
    for behavior in [Behavior::Disconnected, Behavior::Inflating] {
        let mut network = Network::new(7, &[], LEASE_DURATION);
        network.nodes[..3]
            .iter_mut()
            .for_each(|node| node.behavior = behavior);
        network.advance_time(4 * DELTA);
        network.assert_stay_current(3..7, 3 * LEASE_DURATION);
        assert_eq!(network.bulk_message_count, 0);
    }
}

#[test]
fn proof_waits_for_delta_only_if_a_validator_does_not_answer_correctly() {
    for behavior in [
        Behavior::Correct,
        Behavior::Disconnected,
        Behavior::Inflating,
    ] {
        let mut network = Network::new(64, &[], LEASE_DURATION);
        network.nodes[63].behavior = behavior;
        network.advance_time(4 * DELTA);
        // The second nonce does not wait for the least interval between rounds.
        for nonce in [Digest([1; 32]), Digest([2; 32])] {
            let started_at = network.now;
            network.nodes[0]
                .machine
                .handle_input(started_at, Input::Prove(nonce, nonce));
            while network.replies.is_empty() {
                network.advance_time(STEP);
            }
            let (_, mut proof) = network.replies.remove(0);
            let is_unanimous = behavior == Behavior::Correct;
            assert_eq!(proof.is_immediate, is_unanimous);
            assert_eq!(network.now - started_at < DELTA, is_unanimous);
            assert!(
                proof.verify_nonce(nonce, &network.committee).unwrap() >= get_height(started_at)
            );
            // A quorum of immediate bounds proves nothing, whatever the proof claims to be.
            proof.signatures.truncate(network.committee.get_quorum());
            for is_immediate in [true, false] {
                proof.is_immediate = is_immediate;
                assert_eq!(
                    proof.verify_nonce(nonce, &network.committee).is_ok(),
                    !is_unanimous && !is_immediate
                );
            }
        }
    }
}

#[test]
fn leases_of_a_disconnected_validator_and_its_follower_expire_although_blocks_arrive() {
    let mut network = Network::new(3, &[vec![0]], LEASE_DURATION);
    network.advance_time(LEASE_DURATION);
    assert!(network.is_current(0) && network.is_current(3));
    network.nodes[0].behavior = Behavior::Disconnected;
    network.advance_time(LEASE_DURATION);
    assert!(!network.is_current(0) && !network.is_current(3));
    network.nodes[0].behavior = Behavior::Correct;
    network.advance_time(Duration::from_secs(1));
    assert!(network.is_current(0) && network.is_current(3));
}

#[test]
fn follower_with_every_block_is_current_only_if_its_round_trip_is_within_the_lease() {
    let lease_duration = Duration::from_secs(32);
    for (round_trip_s, expected) in [(22, true), (32, false)] {
        let mut network = Network::new(3, &[vec![0]], lease_duration);
        network.bulk_delay = Duration::from_secs(round_trip_s / 2);
        network.advance_time(2 * lease_duration);
        for _ in 0..100 {
            network.advance_time(10 * STEP);
            assert_eq!(network.is_current(3), expected);
        }
    }
}

#[test]
fn followers_add_no_message_between_validators() {
    let count_messages = |follower_count: usize| {
        // A binary tree below validator 0.
        let get_upstream =
            |index: usize| vec![index.checked_sub(1).map_or(0, |index| 64 + index / 2)];
        let upstreams = Vec::from_iter((0..follower_count).map(get_upstream));
        let mut network = Network::new(64, &upstreams, LEASE_DURATION);
        network.advance_time(LEASE_DURATION / 2);
        (network.control_message_count, network.bulk_message_count) = (0, 0);
        network.assert_stay_current(0..64 + follower_count, 2 * LEASE_DURATION);
        assert!(network.bulk_message_count <= 12 * 8 * follower_count as u64);
        network.control_message_count
    };
    // Each of 16 rounds has a request and a signature for every ordered pair of validators.
    assert_eq!([0, 300].map(count_messages), [16 * 2 * 64 * 63; 2]);
}

#[test]
fn clients_of_followers_get_proofs_although_most_bulk_messages_are_lost() {
    let mut network = Network::new(4, &[vec![0]], LEASE_DURATION);
    network.bulk_delivery_divisor = 3;
    let mut minimum_heights = BTreeMap::new();
    for index in 0..1_000u32 {
        let nonce = Digest::hash_value("client", &index);
        network.schedule_input(STEP, 4, Input::Prove(nonce, nonce));
        minimum_heights.insert(nonce, get_height(network.now));
        network.advance_time(STEP * (index % 3 / 2));
    }
    network.bulk_delivery_divisor = 1;
    network.advance_time(Duration::from_secs(2));
    assert_eq!(network.replies.len(), minimum_heights.len());
    for (nonce, proof) in &network.replies {
        assert!(proof.verify_nonce(*nonce, &network.committee).unwrap() >= minimum_heights[nonce]);
        assert!(
            proof
                .verify_nonce(Digest::ZERO, &network.committee)
                .is_err()
        );
    }
}

#[test]
fn urgency_does_not_circulate_among_mutual_upstreams() {
    let mut network = Network::new(3, &[vec![0, 4], vec![3]], LEASE_DURATION);
    network.advance_time(Duration::from_secs(1));
    network.schedule_input(STEP, 4, Input::Prove(Digest::ZERO, Digest::ZERO));
    network.advance_time(4 * DELTA);
    assert_eq!(network.replies.len(), 1);
    network.advance_time(Duration::from_secs(1));
    network.control_message_count = 0;
    network.assert_stay_current(0..5, LEASE_DURATION);
    assert_eq!(network.control_message_count, 8 * 2 * 3 * 2);
}

#[test]
fn upstream_cannot_replay_the_proof_of_another_nonce() {
    let mut network = Network::new(3, &[vec![0]], LEASE_DURATION);
    network.schedule_input(STEP, 0, Input::Prove(Digest::ZERO, Digest::ZERO));
    network.advance_time(4 * DELTA);
    let (_, proof) = network.replies.pop().unwrap();
    let (machine, now) = (&mut network.nodes[3].machine, 2 * LEASE_DURATION);
    let nonce = Digest::hash_value("nonce", &0);
    machine.handle_timers(now, || nonce);
    assert!(matches!(machine.poll_action(), Some(Action::SendBulk(..))));
    let payload = encode(&BulkMessage::Proof { nonce, proof });
    machine.handle_input(now, Input::Bulk(PeerIndex(0), payload.into()));
    machine.handle_timers(now, || nonce);
    assert!(machine.poll_action().is_none());
}

#[test]
fn lease_covers_a_state_only_by_a_proof_that_it_includes() {
    let mut lease = Lease::new(LEASE_DURATION);
    for (time_s, height) in [(1, 10), (2, 40), (3, 30)] {
        lease.record_proof(Duration::from_secs(time_s), Height(height));
    }
    let find_lowest_height = |time_s| {
        (0..50).find(|&height| lease.covers_height(Duration::from_secs(time_s), Height(height)))
    };
    assert_eq!(
        [7, 8, 9, 10].map(find_lowest_height),
        [Some(10), Some(30), Some(30), None]
    );
}

#[test]
fn follower_whose_first_request_is_lost_does_not_wait_for_a_renewal() {
    let mut network = Network::new(3, &[vec![0], vec![3]], LEASE_DURATION);
    network.advance_time(STEP);
    network
        .inputs
        .values_mut()
        .for_each(|inputs| inputs.retain(|(_, input)| !matches!(input, Input::Bulk(..))));
    network.advance_time(8 * DELTA);
    assert!(network.is_current(3) && network.is_current(4));
}

#[test]
fn lost_round_is_repeated_soon_however_long_the_lease_is() {
    let mut network = Network::new(3, &[vec![0]], Duration::from_secs(400));
    network.nodes[0].behavior = Behavior::Disconnected;
    network.bulk_delivery_divisor = u64::MAX;
    network.advance_time(Duration::from_secs(1));
    assert!(!network.is_current(0) && !network.is_current(3));
    network.nodes[0].behavior = Behavior::Correct;
    network.advance_time(8 * DELTA);
    assert!(network.is_current(0));
    network.bulk_delivery_divisor = 1;
    network.advance_time(Duration::from_secs(1) + 8 * DELTA);
    assert!(network.is_current(3));
}

/// `min_delta_ms` raises the wait for a read index, and not the lease.
fn assert_current_under_lower_bound(last_behavior: Behavior) {
    let mut network = Network::with_delta(3, &[vec![0]], LEASE_DURATION, LEASE_DURATION);
    network.nodes[2].behavior = last_behavior;
    network.advance_time(3 * LEASE_DURATION);
    network.assert_stay_current([0, 1, 3].into_iter(), 2 * LEASE_DURATION);
}

#[test]
fn nodes_are_current_although_delta_is_as_long_as_the_lease() {
    assert_current_under_lower_bound(Behavior::Correct);
}

#[test]
#[should_panic(expected = "a lease has expired")]
fn quorum_is_current_although_delta_is_as_long_as_the_lease() {
    assert_current_under_lower_bound(Behavior::Disconnected);
}
