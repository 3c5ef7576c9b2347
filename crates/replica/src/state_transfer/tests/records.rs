//! The record fetcher against forged, incomplete and large records.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use vatrena_ledger::{
    BatchResults, BlockResults, Certificates, RecordPart, ResultRecord, create_result_header,
    create_state_header,
};
use vatrena_types::{
    Batch, BlockHeader, Digest, Height, Outcome, PeerIndex, Transaction, ValidatorIndex, encode,
    testing::{TestNetwork, extend_block},
};

use super::{decode_request, list_sources};
use crate::{
    certification::{OrderedLog, RecordStore},
    routing::{BulkInput, HeapSize, PeerEvent},
    state_transfer::{
        RecordFetcher,
        message::{MAX_RECORD_BYTES, RecordAnswer, RecordRange, Request},
    },
};

#[derive(Default)]
pub(crate) struct Records(BTreeMap<Height, ResultRecord>);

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
}

/// A log of one block, whose batches are in lane 0. Each has the same transactions.
struct Log {
    network: TestNetwork,
    header: BlockHeader,
    batches: Vec<Arc<Batch>>,
}

impl OrderedLog for Log {
    fn get_header(&self, height: Height) -> Option<BlockHeader> {
        (height == self.header.height).then(|| self.header.clone())
    }

    fn read_batch(&self, _: ValidatorIndex, lane_height: u64) -> Option<Arc<Batch>> {
        self.batches.get(lane_height as usize - 1).cloned()
    }
}

impl Log {
    fn new(batch_count: u64, transaction_count: usize) -> Self {
        let network = TestNetwork::new(3);
        let sign_payment = |sequence| network.sign_payment("alice", sequence, "bob", 1);
        let transactions: Vec<Transaction> =
            (0..).map(sign_payment).take(transaction_count).collect();
        let seal_batch = |height| {
            Batch::seal_transactions(
                &network.signers[0],
                height,
                Digest::ZERO,
                transactions.clone(),
            )
        };
        let batches: Vec<_> = (1..=batch_count).map(seal_batch).map(Arc::new).collect();
        let tip = batches.last().unwrap().get_id();
        Self {
            header: extend_block(&BlockHeader::create_genesis(&network.committee), &[tip]),
            network,
            batches,
        }
    }

    /// Returns a certified record in which every transaction has `outcome`.
    fn create_record(&self, outcome: Outcome, is_checkpoint: bool) -> ResultRecord {
        let create_results = |batch: &Arc<Batch>| {
            BatchResults::new(batch, vec![outcome; batch.get_transactions().len()], false)
        };
        let batches: Vec<_> = self.batches.iter().map(create_results).collect();
        let results =
            create_result_header(&self.header, BlockResults::new(batches.clone()).get_root());
        let state = create_state_header(&self.header, Digest::ZERO);
        let certificates = Certificates {
            results: Arc::new(self.network.certify_statement(results)),
            state: is_checkpoint.then(|| Arc::new(self.network.certify_statement(state))),
        };
        ResultRecord {
            certificates,
            batches,
        }
    }

    /// Asserts that the fetcher ends with `record`, and asks no source again that has lied. Each of
    /// `forgeries` changes one answer, in order. Returns the sizes of the messages.
    #[track_caller]
    fn assert_fetches(&self, record: &ResultRecord, forgeries: &[&Forgery<'_>]) -> Vec<usize> {
        let (genesis, committee) = (self.network.genesis.clone(), self.network.committee.clone());
        let peers = list_sources(forgeries.len() + 1);
        let mut fetcher = RecordFetcher::new(Arc::new(genesis), committee, &peers, 0);
        let (now, mut store) = (Duration::ZERO, Records::default());
        PeerIndex::iter_below(peers.len())
            .for_each(|peer| fetcher.handle_input(now, &PeerEvent::Connected(peer)));
        let source = Records(BTreeMap::from([(Height(1), record.clone())]));
        let (mut lying_peers, mut sizes_bytes) = (Vec::new(), Vec::new());
        while store.0.is_empty() {
            let mut inputs = fetcher.poll_requests(now, [Height(1)..=Height(1)], |_| false);
            let (peer, Request::Records(range)) = decode_request(inputs.pop().unwrap()) else {
                panic!("the fetcher sent no request for records");
            };
            assert!(
                !lying_peers.contains(&peer),
                "a source that lied is asked again"
            );
            let (mut answer, _) = RecordAnswer::read_range(&source, range);
            if let Some(forge_answer) = forgeries.get(lying_peers.len()) {
                forge_answer(&mut answer);
                lying_peers.push(peer);
            }
            let payload = answer.into_message(range.first_height).encode();
            sizes_bytes.push(payload.len());
            fetcher.handle_input(now, &PeerEvent::Message(peer, payload));
            assert_eq!(fetcher.store_answer(now, &mut store, self), Ok(true));
        }
        assert_eq!(lying_peers.len(), forgeries.len());
        assert!(encode(&store.0[&Height(1)]) == encode(record));
        sizes_bytes
    }
}

type Forgery<'a> = dyn Fn(&mut RecordAnswer) + 'a;

fn get_record(answer: &mut RecordAnswer) -> &mut ResultRecord {
    match answer {
        RecordAnswer::Whole(records) => &mut records[0],
        RecordAnswer::Part(_) => panic!("a small record is sent in parts"),
    }
}

fn get_part(answer: &mut RecordAnswer) -> &mut RecordPart {
    match answer {
        RecordAnswer::Part(part) => part,
        RecordAnswer::Whole(_) => panic!("a large record is sent whole"),
    }
}

/// A node without an index would pay twice if it believed that a repeated id had settled.
#[test]
fn only_the_certified_outcomes_are_stored() {
    let log = Log::new(1, 1);
    let [certified, settled] =
        [Outcome::IdUsed, Outcome::Settled].map(|outcome| log.create_record(outcome, true));
    let forgeries: [&Forgery; _] = [
        &|answer| get_record(answer).batches[0].outcomes[0] = Outcome::Settled,
        &|answer| get_record(answer).batches = settled.batches.clone(),
        &|answer| {
            *get_record(answer) = settled.clone();
            Arc::make_mut(&mut get_record(answer).certificates.results).signatures =
                certified.certificates.results.signatures.clone();
        },
        &|answer| get_record(answer).batches[0].outcomes.push(Outcome::IdUsed),
    ];
    log.assert_fetches(&certified, &forgeries);
}

#[test]
fn a_checkpoint_is_stored_only_with_its_state_certificate() {
    let log = Log::new(1, 4);
    let record = log.create_record(Outcome::Settled, true);
    log.assert_fetches(
        &record,
        &[&|answer| get_record(answer).certificates.state = None],
    );
    let log = Log::new(1, 5);
    log.assert_fetches(&log.create_record(Outcome::Settled, false), &[]);
}

#[test]
fn request_for_an_empty_part_is_charged_the_whole_record() {
    let record = Log::new(23_000, 1).create_record(Outcome::IdUsed, false);
    let record_bytes = encode(&record).len();
    let source = Records(BTreeMap::from([(Height(1), record)]));
    let range = RecordRange {
        first_height: Height(1),
        last_height: Height(1),
        first_batch_index: u32::MAX,
    };
    let inputs = RecordAnswer::answer_request(&source, PeerIndex(1), range);
    let [send, BulkInput::ChargeRead { size_bytes, .. }] = &inputs[..] else {
        panic!("the read of {record_bytes} bytes is not charged");
    };
    assert!(send.get_heap_bytes() < 1_000);
    assert_eq!(send.get_heap_bytes() + size_bytes, record_bytes);
}

#[test]
fn a_record_that_exceeds_one_message_is_fetched_in_verified_parts() {
    let log = Log::new(23_000, 1);
    let record = log.create_record(Outcome::IdUsed, false);
    assert!(encode(&record).len() > MAX_RECORD_BYTES);
    let settled = log
        .create_record(Outcome::Settled, false)
        .into_part(0, MAX_RECORD_BYTES);
    let forgeries: [&Forgery; _] = [
        &|answer| get_part(answer).batches = settled.batches.clone(),
        &|answer| {
            *get_part(answer) = settled.clone();
            Arc::make_mut(&mut get_part(answer).certificates.results).signatures =
                record.certificates.results.signatures.clone();
        },
        &|answer| get_part(answer).batches[7].0.outcomes[0] = Outcome::Settled,
        &|answer| get_part(answer).batches[7].0.outcomes.push(Outcome::IdUsed),
        &|answer| get_part(answer).batches[7].0.lane_height += 1,
        &|answer| get_part(answer).batches.clear(),
    ];
    let sizes_bytes = log.assert_fetches(&record, &forgeries);
    assert!(
        sizes_bytes
            .iter()
            .all(|&size_bytes| size_bytes < MAX_RECORD_BYTES + 4_096)
    );
}

/// The sources have no record of the live heights before this node has its backfill's, and signs too.
#[test]
fn heights_that_no_source_has_do_not_starve_a_later_range() {
    let log = Log::new(1, 1);
    let source = Records(BTreeMap::from([(
        Height(1),
        log.create_record(Outcome::Settled, true),
    )]));
    // The first takes every request that a source allows, and the second the group of height 1.
    for live_heights in [Height(100)..=Height(1_000), Height(2)..=Height(2)] {
        let (genesis, committee) = (log.network.genesis.clone(), log.network.committee.clone());
        let mut fetcher = RecordFetcher::new(Arc::new(genesis), committee, &list_sources(1), 0);
        fetcher.handle_input(Duration::ZERO, &PeerEvent::Connected(PeerIndex(0)));
        let mut store = Records::default();
        for now in (0..100).map(|step| Duration::from_millis(10 * step)) {
            let ranges = [live_heights.clone(), Height(1)..=Height(1)];
            for input in fetcher.poll_requests(now, ranges, |height| store.0.contains_key(&height))
            {
                let (peer, Request::Records(range)) = decode_request(input) else {
                    panic!("the fetcher sent no request for records");
                };
                let answer = RecordAnswer::read_range(&source, range)
                    .0
                    .into_message(range.first_height);
                fetcher.handle_input(now, &PeerEvent::Message(peer, answer.encode()));
            }
            while fetcher.store_answer(now, &mut store, &log) == Ok(true) {}
        }
        assert_eq!(store.0.len(), 1, "live heights {live_heights:?}");
    }
}
