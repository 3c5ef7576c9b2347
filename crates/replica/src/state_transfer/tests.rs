//! The download against sources that lie, and the record fetcher against forged records.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use vatrena_ledger::{
    AccountState, BatchResults, BlockResults, Certificates, MAX_CHUNK_ACCOUNTS, ResultRecord,
    StateChunk, StateTree, create_result_header, create_state_header,
};
use vatrena_types::{
    Batch, BlockHeader, Digest, Height, Outcome, PeerIndex, PublicKey, Role, ValidatorIndex,
    encode,
    testing::{TestNetwork, extend_block, parse_account},
};

use super::{
    Download, DownloadAction, RecordFetcher,
    download::STALL_TIMEOUT,
    message::{Message, Offer, Request},
};
use crate::{
    Peer,
    certification::{OrderedLog, RecordStore},
    routing::{BulkInput, PeerEvent},
};

const ACCOUNT_COUNT: u32 = 5 * MAX_CHUNK_ACCOUNTS + 7;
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
    /// Offers a later state under the certificate of the real one.
    OfferingUncertified,
}

struct State {
    network: TestNetwork,
    accounts: Vec<AccountState>,
    tree: StateTree,
    /// At heights 1 and 2. Honest sources have the first.
    offers: [Offer; 2],
}

impl State {
    fn new() -> Self {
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
        let accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
        let tree = StateTree::new(&accounts);
        let first = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
        let offers = [first.clone(), extend_block(&first, &[])].map(|header| Offer {
            certificate: network.certify_statement(create_state_header(&header, tree.get_root())),
            header,
        });
        Self {
            network,
            accounts,
            tree,
            offers,
        }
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
                Behavior::OfferingLater => vec![later],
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
            Behavior::Forging => self.create_chunk(start..start + MAX_CHUNK_ACCOUNTS, true),
            Behavior::Trickling => self.create_chunk(index..index + 1, false),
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

    /// Returns the last action and its time. An answer takes one step, and the first sources answer first.
    fn run_download(&self, behaviors: &[Behavior], seed: u64) -> (DownloadAction, Duration) {
        let mut download = Download::new(
            self.network.committee.clone(),
            &list_sources(behaviors.len()),
            seed,
        );
        let mut events: VecDeque<_> = PeerIndex::iter_below(behaviors.len())
            .map(PeerEvent::Connected)
            .collect();
        for now in (0..1_000).map(|step| step * STEP) {
            for _ in 0..events.len().max(1) {
                if let Some(event) = events.pop_front() {
                    download.handle_input(now, &event);
                }
                download.handle_timers(now);
                while let Some(action) = download.poll_action() {
                    match action {
                        DownloadAction::Bulk(input) => {
                            let (peer, request) = decode_request(input);
                            let answer = self.answer_request(behaviors[peer.0], request);
                            events.extend(
                                answer.map(|answer| PeerEvent::Message(peer, answer.encode())),
                            );
                        }
                        DownloadAction::Started(_) => {}
                        action => return (action, now),
                    }
                }
            }
        }
        panic!("the download from {behaviors:?} with seed {seed} does not end");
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

fn list_sources(count: usize) -> Vec<Peer> {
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

#[derive(Default)]
struct Records(BTreeMap<Height, ResultRecord>);

impl RecordStore for Records {
    type Error = Infallible;

    fn read_record(&self, height: Height) -> Result<Option<ResultRecord>, Infallible> {
        Ok(self.0.get(&height).cloned())
    }

    fn write_record(
        &mut self,
        certificates: &Certificates,
        batches: &[BatchResults],
    ) -> Result<(), Infallible> {
        let record = vatrena_types::decode(&encode(&(certificates, batches))).unwrap();
        self.0.insert(certificates.results.statement.height, record);
        Ok(())
    }

    fn get_stored_height(&self) -> Height {
        Height(self.0.len() as u64)
    }

    fn find_corrupt_height(&self) -> Option<Height> {
        None
    }
}

impl OrderedLog for (BlockHeader, Arc<Batch>) {
    fn get_header(&self, height: Height) -> Option<BlockHeader> {
        (height == self.0.height).then(|| self.0.clone())
    }

    fn read_batch(&self, _: ValidatorIndex, _: u64) -> Option<Arc<Batch>> {
        Some(self.1.clone())
    }
}

/// A node without an index would pay twice if it believed that a repeated id had settled.
#[test]
fn only_the_certified_outcomes_are_stored() {
    let network = TestNetwork::new(3);
    let payment = network.sign_detailed_payment("alice", "bob", 1, &Default::default());
    let batch = Batch::seal_transactions(&network.signers[0], 1, Digest::ZERO, vec![payment]);
    let header = extend_block(
        &BlockHeader::create_genesis(&network.committee),
        &[batch.get_id()],
    );
    let create_record = |outcome| {
        let batches = vec![BatchResults::new(&batch, vec![outcome], false)];
        let root = BlockResults::new(batches.clone()).get_root();
        let results = Arc::new(network.certify_statement(create_result_header(&header, root)));
        ResultRecord {
            certificates: Certificates {
                results,
                state: None,
            },
            batches,
        }
    };
    let (certified, settled) = (
        create_record(Outcome::IdUsed),
        create_record(Outcome::Settled),
    );
    let mut forgeries = [
        certified.clone(),
        certified.clone(),
        settled.clone(),
        certified.clone(),
    ];
    forgeries[3].batches[0].outcomes.push(Outcome::IdUsed);
    forgeries[0].batches[0].outcomes[0] = Outcome::Settled;
    forgeries[1].batches = settled.batches;
    Arc::make_mut(&mut forgeries[2].certificates.results).signatures =
        certified.certificates.results.signatures.clone();

    let log = (header.clone(), Arc::new(batch.clone()));
    let mut fetcher = RecordFetcher::new(network.committee.clone(), &list_sources(5), 0);
    let (now, mut store) = (Duration::ZERO, Records::default());
    PeerIndex::iter_below(5)
        .for_each(|peer| fetcher.handle_input(now, &PeerEvent::Connected(peer)));
    let mut asked_peers = Vec::new();
    for record in forgeries.into_iter().chain([certified]) {
        assert!(store.0.is_empty());
        let inputs = fetcher.poll_requests(now, [Height(1)..=Height(1)], |_| false);
        let (peer, _) = decode_request(inputs.into_iter().next().unwrap());
        assert!(
            !asked_peers.contains(&peer),
            "a source that lied is asked again"
        );
        asked_peers.push(peer);
        let answer = Message::Records {
            first_height: Height(1),
            records: encode(&vec![record]).into(),
        };
        fetcher.handle_input(now, &PeerEvent::Message(peer, answer.encode()));
        assert_eq!(fetcher.store_answer(now, &mut store, &log), Ok(true));
    }
    assert_eq!(store.0[&Height(1)].batches[0].outcomes, [Outcome::IdUsed]);
}

/// That leaves the node time to learn of the committee that has certified them.
#[test]
fn offers_that_do_not_verify_are_declined_only_after_the_timeout() {
    let (action, time) = State::new().run_download(&[Behavior::OfferingUncertified; 3], 0);
    assert!(matches!(action, DownloadAction::Declined));
    assert_eq!(time, STALL_TIMEOUT);
}
