//! Answers peers from the result store, and repairs corrupt records from peers.
//!
//! Each peer has at most one waiting request, and the bulk plane forwards a request only within its
//! serving budget.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use vatrena_flow::Outcome;
use vatrena_ledger::{Certificates, ResultRecord, SettledBlock};
use vatrena_types::{Committee, Height, PeerIndex};

use super::{
    Config, OrderedLog, RecordStore,
    messages::{
        BulkMessage, HeaderSignature, MAX_RESPONSE_BLOCKS, MAX_RESPONSE_BYTES, decode_message,
    },
};
use crate::routing::{BulkInput, HeapSize};

const REPAIR_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How often the store is examined for corrupt records while no request waits.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub enum Request {
    Certificates {
        first_height: Height,
        block_count: u16,
        signatures: Vec<HeaderSignature>,
    },
    Record {
        height: Height,
    },
    /// An encoded [`BulkMessage::RecordResponse`].
    Repair(Bytes),
}

impl HeapSize for Request {
    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Certificates { signatures, .. } => size_of_val(&signatures[..]),
            Self::Record { .. } => 0,
            Self::Repair(bytes) => bytes.len(),
        }
    }
}

pub struct ResultServer {
    config: Config,
    requests: VecDeque<(PeerIndex, Request)>,
    next_repair_at: Duration,
    /// For each peer, the height of the record that it was asked for and has not sent.
    repair_requests: Vec<Option<Height>>,
    random: StdRng,
    actions: VecDeque<BulkInput>,
}

impl ResultServer {
    pub fn new(config: Config, seed: u64) -> Self {
        Self {
            requests: VecDeque::new(),
            next_repair_at: Duration::ZERO,
            repair_requests: vec![None; config.peers.len()],
            random: StdRng::seed_from_u64(seed),
            actions: VecDeque::new(),
            config,
        }
    }

    /// Queues `request`, unless `peer` already has one that waits.
    pub fn handle_request(&mut self, peer: PeerIndex, request: Request) {
        if self.requests.iter().all(|(other, _)| *other != peer) {
            self.requests.push_back((peer, request));
        }
    }

    /// Serves the oldest request, and requests a repair if one is due.
    pub fn handle_timers<S: RecordStore>(
        &mut self,
        now: Duration,
        store: &mut S,
        log: &impl OrderedLog,
    ) -> Result<(), S::Error> {
        if let Some((peer, request)) = self.requests.pop_front() {
            self.serve_request(peer, request, store, log)?;
        }
        if now >= self.next_repair_at
            && let Some(height) = store.find_corrupt_height()
            && let Some(peer) = self.config.iter_sources().choose(&mut self.random)
        {
            self.next_repair_at = now + REPAIR_RETRY_INTERVAL;
            self.repair_requests[peer] = Some(height);
            self.actions
                .push_back(BulkMessage::RecordRequest { height }.address_to(peer));
        }
        Ok(())
    }

    pub fn poll_action(&mut self) -> Option<BulkInput> {
        self.actions.pop_front()
    }

    pub fn get_next_deadline(&self, now: Duration) -> Duration {
        if self.requests.is_empty() {
            now + IDLE_POLL_INTERVAL
        } else {
            now
        }
    }

    fn serve_request<S: RecordStore>(
        &mut self,
        peer: PeerIndex,
        request: Request,
        store: &mut S,
        log: &impl OrderedLog,
    ) -> Result<(), S::Error> {
        match request {
            Request::Certificates {
                first_height,
                block_count,
                signatures,
            } => {
                let certificates = read_certificates(store, first_height, block_count)?;
                self.send_response(
                    peer,
                    &BulkMessage::CertificateResponse {
                        certificates,
                        signatures,
                    },
                );
            }
            Request::Record { height } => {
                if let Some(record) = store.read_record(height)? {
                    self.send_response(peer, &BulkMessage::RecordResponse(record));
                }
            }
            Request::Repair(bytes) => {
                if let Some(height) = self.repair_requests[peer].take()
                    && store.find_corrupt_height() == Some(height)
                    && let Some(BulkMessage::RecordResponse(record)) = decode_message(&bytes)
                    && record.certificates.results.statement.height == height
                {
                    self.repair_record(record, store, log)?;
                }
            }
        }
        Ok(())
    }

    fn send_response(&mut self, peer: PeerIndex, response: &BulkMessage) {
        self.actions.push_back(response.address_to(peer));
    }

    /// Stores `record` if its certificates are valid and it agrees with them and with the log.
    fn repair_record<S: RecordStore>(
        &mut self,
        record: ResultRecord,
        store: &mut S,
        log: &impl OrderedLog,
    ) -> Result<(), S::Error> {
        let certificates = record.certificates.clone();
        let height = certificates.results.statement.height;
        if let Ok(block) = verify_record(record, &self.config.committee, log) {
            tracing::info!(height = height.0, "repaired a result record from a peer");
            store.write_record(&certificates, block.get_batches())?;
            self.next_repair_at = Duration::ZERO;
        }
        Ok(())
    }
}

/// Returns the block of a peer's `record` if its certificates are valid and it agrees with them and with
/// the log. The error is [`Outcome::Incomplete`] if the log lacks the block.
pub(crate) fn verify_record(
    record: ResultRecord,
    committee: &Committee,
    log: &impl OrderedLog,
) -> Result<SettledBlock, Outcome> {
    let certificates = record.certificates.clone();
    let statement = certificates.results.statement;
    let header = log
        .get_header(statement.height)
        .ok_or(Outcome::Incomplete)?;
    let block = record.into_block();
    let positions = (block.get_batches().iter()).map(|batch| (batch.lane, batch.lane_height));
    let is_valid = statement.block_hash == header.get_hash()
        && certificates.verify_quorums(committee).is_ok()
        && (certificates.state.as_ref())
            .is_none_or(|state| state.statement.height == statement.height)
        && block.matches_certificate()
        && positions.eq(header.iter_batches());
    if !is_valid {
        return Err(Outcome::Invalid);
    }
    for (lane, lane_height) in header.iter_batches() {
        let batch = log
            .read_batch(lane, lane_height)
            .ok_or(Outcome::Incomplete)?;
        block.create_prover(&batch).ok_or(Outcome::Invalid)?;
    }
    Ok(block)
}

fn read_certificates<S: RecordStore>(
    store: &S,
    first_height: Height,
    block_count: u16,
) -> Result<Vec<Certificates>, S::Error> {
    let (mut certificates, mut size_bytes) = (Vec::new(), 0);
    for height in Height::iter_range(first_height..Height::MAX)
        .take(block_count.min(MAX_RESPONSE_BLOCKS).into())
    {
        let Some(record) = store.read_record(height)? else {
            break;
        };
        size_bytes +=
            borsh::object_length(&record.certificates).expect("certificates are encodable");
        if size_bytes > MAX_RESPONSE_BYTES {
            break;
        }
        certificates.push(record.certificates);
    }
    Ok(certificates)
}
