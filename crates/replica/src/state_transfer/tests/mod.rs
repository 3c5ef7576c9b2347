//! The download against sources that lie.

pub(crate) mod records;

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use vatrena_ledger::{
    AccountState, MAX_CHUNK_ACCOUNTS, StateChunk, StateTree, create_result_header,
    create_state_header,
};
use vatrena_types::{
    AccountStatus, BlockHeader, CertifiedChange, Change, Committee, Digest, MemberRecord,
    PeerIndex, PublicKey, Role, Signer, StateHeader, ValidatorIndex, encode,
    testing::{TestNetwork, derive_key, extend_block, parse_account},
};

use super::{
    Download, DownloadAction,
    download::STALL_TIMEOUT,
    message::{Message, Offer, Request},
    requests::Requests,
};
use crate::{
    Peer, Role as NodeRole,
    routing::{BulkInput, PeerEvent},
};

const ACCOUNT_COUNT: u32 = 5 * MAX_CHUNK_ACCOUNTS + 7;
const LINK_BYTES_PER_S: f64 = 125e6;
const STEP: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Behavior {
    Honest,
    WithoutSnapshot,
    Silent,
    /// Offers the snapshot, and answers no request for a chunk.
    Withholding,
    /// Changes one balance in each chunk.
    Forging,
    /// Answers with a valid chunk of one account.
    Trickling,
    /// Answers with the valid chunk of other accounts.
    Misplacing,
    /// Offers a later certified state that only it has, and withholds that.
    OfferingLater,
    /// Offers that state, and answers with a valid chunk of one account.
    TricklingLater,
    /// Offers a later state under the certificate of the real one.
    OfferingUncertified,
    /// Offers the later state, and serves only that.
    ServingLater,
    /// Replaces its snapshot with the later one during the wait for a majority.
    Replacing,
    /// Answers with four accounts, which is about 30 kB/s. After `STALL_TIMEOUT` it offers only the later
    /// snapshot, and still serves both.
    SlowAndReplacing,
    /// Is silent for three times `STALL_TIMEOUT`, like a source that downloads a snapshot itself.
    Late,
    /// Is honest, and connects only after that time.
    Unreachable,
}

struct State {
    network: TestNetwork,
    /// What the downloading node knows.
    committee: Arc<Committee>,
    /// A validator has index 0, and the behavior at that index is ignored.
    role: NodeRole,
    link_bytes_per_s: f64,
    accounts: Vec<AccountState>,
    tree: StateTree,
    /// At heights 1 and 2. Honest sources have the first.
    offers: [Offer; 2],
}

pub(crate) fn certify_empty_change(
    network: &TestNetwork,
    boundary: BlockHeader,
) -> CertifiedChange {
    let results = create_result_header(&boundary, Digest::ZERO);
    CertifiedChange {
        change: Change {
            chain_id: network.committee.get_chain_id(),
            epoch: 1,
            expires_at_ms: u64::MAX,
            actions: Vec::new(),
        },
        certificate: Arc::new(network.certify_statement(results)),
        boundary,
    }
}

impl State {
    fn new() -> Self {
        Self::create_with_approvals(0)
    }

    /// The last `approval_count` accounts approve one digest. The quorum is 2.
    fn create_with_approvals(approval_count: usize) -> Self {
        let network = TestNetwork::new(3);
        let role = Role::Member {
            member: ValidatorIndex(0),
        };
        let create_account = |index| {
            AccountState::new(
                parse_account(&format!("a-{index}")),
                role,
                PublicKey([1; 32]),
            )
        };
        let mut accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
        for account in accounts.iter_mut().rev().take(approval_count) {
            account.status = AccountStatus::Member(Arc::new(MemberRecord {
                approval: Some(Digest::ZERO),
                ..MemberRecord::default()
            }));
        }
        let tree = StateTree::new(&accounts);
        let first = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
        let offers = [first.clone(), extend_block(&first, &[])].map(|header| Offer {
            certificate: network.certify_statement(create_state_header(&header, tree.get_root())),
            header,
        });
        Self {
            committee: network.committee.clone(),
            role: NodeRole::Follower,
            link_bytes_per_s: LINK_BYTES_PER_S,
            network,
            accounts,
            tree,
            offers,
        }
    }

    /// Lets the downloading node know of a change, with `boundary`, that has replaced every key.
    fn retire_keys(&mut self, boundary: BlockHeader) {
        let change = certify_empty_change(&self.network, boundary);
        let keys = ["a", "b", "c"].map(|label| Some(derive_key(label).get_public_key()));
        self.committee = Arc::new(self.committee.create_successor(change.into(), keys.into()));
    }

    /// Makes the downloading node a validator of a later epoch with `member_count` active members.
    fn promote_to_validator(&mut self, member_count: usize) {
        let change = certify_empty_change(&self.network, self.offers[1].header.clone());
        let keys =
            Vec::from_iter((0..member_count).map(|index| derive_key(&format!("new-{index}"))));
        let public_keys = keys.iter().map(|key| Some(key.get_public_key())).collect();
        self.committee = Arc::new(self.committee.create_successor(change.into(), public_keys));
        let signer = Signer::new(self.committee.clone(), keys[0].clone()).unwrap();
        self.role = NodeRole::Validator(signer.into());
    }

    fn create_chunk(&self, indexes: Range<u32>, is_forged: bool) -> StateChunk {
        let mut accounts =
            self.accounts[indexes.start as usize..indexes.end.min(ACCOUNT_COUNT) as usize].to_vec();
        accounts.last_mut().unwrap().balance += i64::from(is_forged);
        StateChunk {
            path: self.tree.get_path(indexes.start),
            accounts: accounts.iter().flat_map(encode).collect(),
        }
    }

    fn answer_request(&self, behavior: Behavior, request: Request) -> Option<Message> {
        let [stored, later] = self.offers.clone();
        let Request::Chunk { height, index } = request else {
            let offers = match behavior {
                Behavior::Silent => return None,
                Behavior::WithoutSnapshot => vec![],
                Behavior::OfferingLater | Behavior::TricklingLater | Behavior::ServingLater => {
                    vec![later]
                }
                Behavior::OfferingUncertified => vec![Offer {
                    header: later.header,
                    ..stored
                }],
                _ => vec![stored],
            };
            return Some(Message::Offers(encode(&offers).into()));
        };
        let start = index - index % MAX_CHUNK_ACCOUNTS;
        let other_start = if start == 0 { MAX_CHUNK_ACCOUNTS } else { 0 };
        let chunk = Some(match behavior {
            Behavior::Honest => self.create_chunk(start..start + MAX_CHUNK_ACCOUNTS, false),
            Behavior::ServingLater if height == later.header.height => {
                self.create_chunk(start..start + MAX_CHUNK_ACCOUNTS, false)
            }
            Behavior::Forging => self.create_chunk(start..start + MAX_CHUNK_ACCOUNTS, true),
            Behavior::Trickling | Behavior::TricklingLater => {
                self.create_chunk(index..index + 1, false)
            }
            Behavior::SlowAndReplacing => self.create_chunk(index..index + 4, false),
            Behavior::Misplacing => {
                self.create_chunk(other_start..other_start + MAX_CHUNK_ACCOUNTS, false)
            }
            _ => return None,
        });
        Some(Message::Chunk {
            height,
            index,
            chunk,
        })
    }

    #[track_caller]
    fn run_download(&self, behaviors: &[Behavior], seed: u64) -> (DownloadAction, Duration) {
        let Some(result) = self.try_download(behaviors, seed) else {
            panic!("the download from {behaviors:?} with seed {seed} does not end");
        };
        result
    }

    /// Returns the last action and its time. An answer takes one step, and the first sources answer first.
    fn try_download(
        &self,
        behaviors: &[Behavior],
        seed: u64,
    ) -> Option<(DownloadAction, Duration)> {
        let mut peers = list_sources(behaviors.len());
        peers[0].is_source = !self.role.is_validator();
        let mut download = Download::new(
            self.committee.clone(),
            &self.role,
            &peers,
            self.link_bytes_per_s,
            seed,
        );
        let mut events = VecDeque::new();
        for now in (0..10_000).map(|step| step * STEP) {
            let connects_now = |peer: &PeerIndex| {
                now == 3 * STALL_TIMEOUT * u32::from(behaviors[peer.0] == Behavior::Unreachable)
            };
            let peers = PeerIndex::iter_below(behaviors.len()).filter(connects_now);
            events.extend(peers.map(PeerEvent::Connected));
            for _ in 0..events.len().max(1) {
                if let Some(event) = events.pop_front() {
                    download.handle_input(now, &event);
                }
                download.handle_timers(now);
                while let Some(action) = download.poll_action() {
                    match action {
                        DownloadAction::Bulk(input) => {
                            let (peer, request) = decode_request(input);
                            let behavior = match behaviors[peer.0] {
                                Behavior::Replacing if now < STALL_TIMEOUT / 2 => Behavior::Honest,
                                Behavior::Replacing => Behavior::ServingLater,
                                Behavior::SlowAndReplacing
                                    if now >= STALL_TIMEOUT
                                        && matches!(request, Request::Offers) =>
                                {
                                    Behavior::OfferingLater
                                }
                                Behavior::Late if now < 3 * STALL_TIMEOUT => Behavior::Silent,
                                Behavior::Late | Behavior::Unreachable => Behavior::Honest,
                                behavior => behavior,
                            };
                            let answer = self.answer_request(behavior, request);
                            events.extend(
                                answer.map(|answer| PeerEvent::Message(peer, answer.encode())),
                            );
                        }
                        DownloadAction::Started(_) => {}
                        action => return Some((action, now)),
                    }
                }
            }
        }
        None
    }

    #[track_caller]
    fn assert_completes(&self, behaviors: &[Behavior], seed: u64, timeout: Duration) {
        let (DownloadAction::Completed(offer, chunks), time) = self.run_download(behaviors, seed)
        else {
            panic!("the download from {behaviors:?} with seed {seed} was declined");
        };
        let received = chunks
            .iter()
            .flat_map(|chunk| chunk.accounts.iter().copied());
        assert!(received.eq(self.accounts.iter().flat_map(encode)));
        assert_eq!(offer.header.height, 1);
        assert!(
            time <= timeout,
            "{behaviors:?} with seed {seed} took {time:?}"
        );
    }
}

pub(crate) fn list_sources(count: usize) -> Vec<Peer> {
    let peer = Peer {
        key: PublicKey([1; 32]),
        bulk_address: None,
        is_source: true,
    };
    vec![peer; count]
}

fn decode_request(input: BulkInput) -> (PeerIndex, Request) {
    let BulkInput::Send { peer, payload, .. } = input else {
        panic!("{input:?} is no message");
    };
    match Message::decode(&payload) {
        Some(Message::Request(request)) => (peer, request),
        message => panic!("{message:?} is no request"),
    }
}

#[test]
fn a_byzantine_minority_neither_changes_nor_stalls_the_download() {
    use Behavior::*;
    let state = State::new();
    let behaviors = [
        WithoutSnapshot,
        Silent,
        Withholding,
        Forging,
        Trickling,
        Misplacing,
        OfferingLater,
        OfferingUncertified,
    ];
    for (behavior, seed) in behaviors.into_iter().zip(0..) {
        let sources = [[behavior; 3].as_slice(), &[Honest; 4]].concat();
        state.assert_completes(&sources, seed, STALL_TIMEOUT / 2);
    }
}

#[test]
fn a_follower_leaves_an_upstream_that_withholds_its_snapshot() {
    let sources = [Behavior::OfferingLater, Behavior::Honest];
    State::new().assert_completes(&sources, 0, STALL_TIMEOUT + Duration::from_secs(1));
}

#[test]
fn the_choice_after_the_wait_for_a_majority_is_among_present_offers() {
    let (action, time) = State::new().run_download(&[Behavior::Replacing, Behavior::Silent], 0);
    assert!(matches!(action, DownloadAction::Completed(offer, _) if offer.header.height == 2));
    assert!(
        time <= STALL_TIMEOUT + Duration::from_secs(1),
        "the download took {time:?}"
    );
}

#[test]
fn execution_starts_at_genesis_if_no_source_has_a_snapshot() {
    use Behavior::*;
    let state = State::new();
    for (sources, timeout) in [
        ([OfferingLater, WithoutSnapshot, WithoutSnapshot], 2 * STEP),
        ([Silent, Silent, WithoutSnapshot], STALL_TIMEOUT),
    ] {
        let (action, time) = state.run_download(&sources, 0);
        assert!(
            matches!(action, DownloadAction::Declined) && time <= timeout,
            "{sources:?} after {time:?}"
        );
    }
}

/// A committee that the node does not know yet may have certified them.
#[test]
fn offers_that_do_not_verify_are_neither_downloaded_nor_a_denial() {
    let result = State::new().try_download(&[Behavior::OfferingUncertified; 3], 0);
    assert!(result.is_none(), "{result:?}");
}

#[test]
fn silence_of_the_only_upstream_is_no_denial() {
    State::new().assert_completes(&[Behavior::Late], 0, 4 * STALL_TIMEOUT);
}

/// A known issue: the decision to replay is final, and an upstream that is down looks like a slow one.
#[test]
#[should_panic(expected = "was declined")]
fn false_denial_of_the_only_answering_upstream_causes_no_replay() {
    let sources = [Behavior::WithoutSnapshot, Behavior::Late];
    State::new().assert_completes(&sources, 0, 4 * STALL_TIMEOUT);
}

/// The other new host has no snapshot, and the last two sources are the stopped hosts.
#[test]
fn replaced_nodes_do_not_count_toward_the_majority_of_sources() {
    use Behavior::*;
    let mut state = State::new();
    state.promote_to_validator(5);
    let sources = [
        Silent,
        WithoutSnapshot,
        Honest,
        Honest,
        Honest,
        Silent,
        Silent,
    ];
    state.assert_completes(&sources, 0, STALL_TIMEOUT / 2);
    let sources = [Silent, Honest, Honest, Silent, Silent, Honest, Honest];
    let (action, _) = state.run_download(&sources, 0);
    assert!(matches!(action, DownloadAction::Declined));
}

#[test]
fn validator_declines_only_once_it_could_complete_a_quorum() {
    use Behavior::*;
    let mut state = State::new();
    state.promote_to_validator(5);
    let sources = [
        Silent,
        WithoutSnapshot,
        Unreachable,
        Unreachable,
        Unreachable,
    ];
    state.assert_completes(&sources, 0, 5 * STALL_TIMEOUT);
    // No source can take a snapshot of this epoch without the validator's signature.
    for behavior in [WithoutSnapshot, Honest] {
        let (action, time) = state.run_download(&[Silent, behavior, behavior, Silent, Silent], 0);
        assert!(matches!(action, DownloadAction::Declined), "{behavior:?}");
        assert_eq!(time, STALL_TIMEOUT);
    }
}

#[test]
fn a_follower_leaves_an_upstream_that_trickles_its_snapshot() {
    let sources = [Behavior::TricklingLater, Behavior::Honest];
    State::new().assert_completes(&sources, 0, 5 * STALL_TIMEOUT);
}

/// The source needs two rounds of one step per four accounts of a chunk, which is 102 s.
#[test]
fn download_at_the_link_rate_keeps_its_snapshot_when_the_source_takes_a_newer_one() {
    let state = State {
        link_bytes_per_s: 40e3,
        ..State::new()
    };
    let timeout = 2 * MAX_CHUNK_ACCOUNTS / 4 * STEP + Duration::from_secs(1);
    state.assert_completes(&[Behavior::SlowAndReplacing], 0, timeout);
}

#[test]
fn follower_on_a_slow_link_leaves_an_upstream_that_trickles_its_snapshot() {
    let state = State {
        link_bytes_per_s: 1.25e6,
        ..State::new()
    };
    let sources = [Behavior::TricklingLater, Behavior::Honest];
    state.assert_completes(&sources, 0, 5 * STALL_TIMEOUT);
}

/// The source needs two rounds of one step per account of a chunk, and a step per request for offers.
#[test]
fn a_slow_download_keeps_its_chunks_when_the_sources_are_asked_again() {
    let timeout = 2 * MAX_CHUNK_ACCOUNTS * STEP + Duration::from_secs(1);
    State::new().assert_completes(&[Behavior::Trickling], 0, timeout);
}

/// The honest source takes no snapshot while its quorum needs the downloading validator.
#[test]
fn execution_starts_at_genesis_if_the_only_offer_is_never_delivered() {
    use Behavior::*;
    let state = State::new();
    for behavior in [OfferingLater, TricklingLater] {
        let (action, _) = state.run_download(&[behavior, WithoutSnapshot], 0);
        assert!(matches!(action, DownloadAction::Declined), "{behavior:?}");
    }
}

#[test]
fn retired_keys_cannot_offer_the_state_of_a_later_block() {
    let mut state = State::new();
    let [boundary, later] = state.offers.clone().map(|offer| offer.header);
    let statement = StateHeader {
        height: boundary.height,
        ..create_state_header(&later, state.tree.get_root())
    };
    state.offers[0] = Offer {
        certificate: state.network.certify_statement(statement),
        header: later,
    };
    state.retire_keys(boundary);
    assert!(state.try_download(&[Behavior::Honest], 0).is_none());
}

/// Retired keys can forge such a state, and a certified one can lack the approved change.
#[test]
fn a_state_of_an_earlier_epoch_needs_a_majority_of_sources() {
    use Behavior::*;
    let mut state = State::new();
    state.retire_keys(state.offers[1].header.clone());
    state.assert_completes(&[Silent, Honest, Honest], 0, STALL_TIMEOUT / 2);
    assert!(state.try_download(&[Silent, Honest], 0).is_none());
    state.assert_completes(&[Late, Honest], 0, 4 * STALL_TIMEOUT);
}

#[test]
fn state_with_an_approved_change_is_discarded_whoever_offers_it() {
    let behaviors = [Behavior::Honest; 3];
    State::create_with_approvals(1).assert_completes(&behaviors, 0, STALL_TIMEOUT);
    let (action, _) = State::create_with_approvals(2).run_download(&behaviors, 0);
    assert!(matches!(action, DownloadAction::Declined));
}

#[test]
fn abandoned_snapshot_is_not_downloaded_after_a_recovery() {
    use vatrena_types::{BlockFields, RecoveryPoint};

    let mut state = State::new();
    let [_, abandoned] = state.offers;
    // The recovery has kept the other branch of a fork.
    state.network.genesis.set_recovery(RecoveryPoint {
        id: Digest::ZERO,
        number: 1,
        agreed: BlockHeader::new(BlockFields {
            view: 7,
            ..BlockFields::clone(&abandoned.header)
        }),
    });
    let peers = list_sources(3);
    let mut download = Download::new(
        state.network.genesis.build_committee().into(),
        &NodeRole::Follower,
        &peers,
        LINK_BYTES_PER_S,
        1,
    );
    (0..peers.len()).for_each(|index| {
        download.handle_input(Duration::ZERO, &PeerEvent::Connected(PeerIndex(index)))
    });
    download.handle_timers(Duration::ZERO);
    // Only the Byzantine source answers within `STALL_TIMEOUT`.
    let payload = Message::Offers(encode(&vec![abandoned]).into()).encode();
    download.handle_input(STEP, &PeerEvent::Message(PeerIndex(0), payload));
    download.handle_timers(STALL_TIMEOUT);
    let decision = std::iter::from_fn(|| download.poll_action())
        .find(|action| !matches!(action, DownloadAction::Bulk(_)));
    assert!(
        matches!(decision, Some(DownloadAction::Declined)),
        "{decision:?}"
    );
}

#[test]
fn snapshot_of_the_first_block_of_an_epoch_is_downloaded_after_a_recovery() {
    use vatrena_types::{ChangeAction, Height, RecoveryPoint};

    let State {
        mut network,
        offers: [earlier, _],
        ..
    } = State::new();
    let action = ChangeAction::ProtectNames {
        substituted_names: Vec::new(),
    };
    network.apply_change(vec![action], Height(5), 1_000);
    network.genesis.set_recovery(RecoveryPoint {
        id: Digest::ZERO,
        number: 1,
        agreed: earlier.header,
    });
    let header = BlockHeader::create_genesis(&network.committee);
    let statement = create_state_header(&header, earlier.certificate.statement.accounts_root);
    let offer = Offer {
        certificate: network.certify_statement(statement),
        header,
    };
    let mut download = Download::new(
        network.genesis.build_committee().into(),
        &NodeRole::Follower,
        &list_sources(1),
        LINK_BYTES_PER_S,
        1,
    );
    download.handle_input(Duration::ZERO, &PeerEvent::Connected(PeerIndex(0)));
    download.handle_timers(Duration::ZERO);
    let payload = Message::Offers(encode(&vec![offer]).into()).encode();
    download.handle_input(STEP, &PeerEvent::Message(PeerIndex(0), payload));
    download.handle_timers(STALL_TIMEOUT);
    let mut actions = std::iter::from_fn(|| download.poll_action());
    assert!(actions.any(|action| matches!(action, DownloadAction::Started(_))));
}

/// The answer may have had a certificate that only the new committee verifies.
#[test]
fn new_epoch_ends_the_back_off_after_an_invalid_answer() {
    let (mut requests, peer) = (Requests::new(&list_sources(1), 0), PeerIndex(0));
    requests.handle_event(Duration::ZERO, &PeerEvent::Connected(peer));
    requests.record_outcome(Duration::ZERO, peer, vatrena_flow::Outcome::Invalid);
    assert_eq!(requests.assign_keys(STEP, 0..1, |_| true), []);
    requests.set_sources(&[true]);
    assert_eq!(requests.assign_keys(STEP, 0..1, |_| true), [(peer, 0)]);
}
