//! The thread that answers peers from the result store, and repairs corrupt records from peers.
//!
//! Each peer has at most one request in the queue, and the thread paces its output, so no peer can
//! occupy more than its share of a bounded budget.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use crossbeam_channel::Sender;
use rand::seq::IteratorRandom;
use vatrena_ledger::{Certificates, ResultRecord};
use vatrena_replica::{
    PeerIndex,
    routing::{BulkInput, Channel},
};
use vatrena_runtime::{QueueSender, STOP_CHECK_INTERVAL};

use super::{
    ExecutionContext, Shared,
    messages::{
        BulkMessage, HeaderSignature, MAX_RESPONSE_BLOCKS, MAX_RESPONSE_BYTES, decode_message,
        encode_message,
    },
};

/// The certificates of about 7,000 blocks a second with 64 validators.
const SERVED_BYTES_PER_SECOND: f64 = 16e6;
const REPAIR_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub enum Request {
    Certificates {
        first_height: u64,
        block_count: u16,
        signatures: Vec<HeaderSignature>,
    },
    Record {
        height: u64,
    },
    /// An encoded [`BulkMessage::RecordResponse`].
    Repair(Bytes),
}

pub struct RequestSender {
    sender: Sender<(PeerIndex, Request)>,
    is_queued: Arc<[AtomicBool]>,
}

impl RequestSender {
    /// Queues a request, unless `peer` already has one in the queue.
    pub fn submit_request(&self, peer: PeerIndex, create_request: impl FnOnce() -> Request) {
        if !self.is_queued[peer].swap(true, Ordering::Relaxed) {
            // The receiver is gone only when the node stops.
            _ = self.sender.send((peer, create_request()));
        }
    }
}

struct Server {
    context: Arc<ExecutionContext>,
    shared: Arc<Shared>,
    bulk: QueueSender<BulkInput>,
    repair_requested_at: Option<Instant>,
    /// For each peer, the height of the record that it was asked for and has not sent.
    repair_requests: Vec<Option<u64>>,
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    bulk: QueueSender<BulkInput>,
) -> Result<RequestSender> {
    let (sender, receiver) = crossbeam_channel::bounded(context.peers.len());
    let is_queued: Arc<[_]> = context
        .peers
        .iter()
        .map(|_| AtomicBool::new(false))
        .collect();
    let request_sender = RequestSender {
        sender,
        is_queued: is_queued.clone(),
    };
    let mut server = Server {
        context: context.clone(),
        shared: shared.clone(),
        bulk,
        repair_requested_at: None,
        repair_requests: vec![None; context.peers.len()],
    };
    context.spawn_thread("result-server", move |context| {
        while !context.is_stopping() {
            match receiver.recv_timeout(STOP_CHECK_INTERVAL) {
                Ok((peer, request)) => {
                    is_queued[peer].store(false, Ordering::Relaxed);
                    server.handle_request(peer, request)?;
                }
                Err(error) if error.is_disconnected() => break,
                Err(_) => {}
            }
            server.request_repair();
        }
        Ok(())
    })?;
    Ok(request_sender)
}

pub fn send_bulk(bulk: &QueueSender<BulkInput>, peer: PeerIndex, payload: Bytes) {
    let heap_bytes = payload.len();
    bulk.push_or_drop(
        BulkInput::Send {
            peer,
            channel: Channel::Execution,
            payload,
        },
        heap_bytes,
    );
}

impl Server {
    fn handle_request(&mut self, peer: PeerIndex, request: Request) -> Result<()> {
        match request {
            Request::Certificates {
                first_height,
                block_count,
                signatures,
            } => {
                let certificates = self.read_certificates(first_height, block_count)?;
                self.send_response(
                    peer,
                    &BulkMessage::CertificateResponse {
                        certificates,
                        signatures,
                    },
                );
            }
            Request::Record { height } => {
                if let Some(record) = self.shared.results.read_record(height)? {
                    self.send_response(peer, &BulkMessage::RecordResponse(record));
                }
            }
            Request::Repair(bytes) => {
                if let Some(height) = self.repair_requests[peer].take()
                    && self.shared.results.find_corrupt_height() == Some(height)
                    && let Some(BulkMessage::RecordResponse(record)) = decode_message(&bytes)
                    && record.certificates.results.statement.height == height
                {
                    self.repair_record(record)?;
                }
            }
        }
        Ok(())
    }

    fn read_certificates(&self, first_height: u64, block_count: u16) -> Result<Vec<Certificates>> {
        let (mut certificates, mut size_bytes) = (Vec::new(), 0);
        for height in (first_height..u64::MAX).take(block_count.min(MAX_RESPONSE_BLOCKS).into()) {
            let Some(record) = self.shared.results.read_record(height)? else {
                break;
            };
            size_bytes += borsh::object_length(&record.certificates)?;
            if size_bytes > MAX_RESPONSE_BYTES {
                break;
            }
            certificates.push(record.certificates);
        }
        Ok(certificates)
    }

    fn send_response(&self, peer: PeerIndex, response: &BulkMessage) {
        let payload = encode_message(response);
        let transmission_time =
            Duration::from_secs_f64(payload.len() as f64 / SERVED_BYTES_PER_SECOND);
        send_bulk(&self.bulk, peer, payload);
        std::thread::sleep(transmission_time);
    }

    fn request_repair(&mut self) {
        let peers = &self.context.peers;
        if self
            .repair_requested_at
            .is_none_or(|requested_at| requested_at.elapsed() >= REPAIR_RETRY_INTERVAL)
            && let Some(height) = self.shared.results.find_corrupt_height()
            && let Some(peer) = (0..peers.len())
                .filter(|&peer| peers[peer].is_source)
                .choose(&mut rand::rng())
        {
            self.repair_requested_at = Some(Instant::now());
            self.repair_requests[peer] = Some(height);
            send_bulk(
                &self.bulk,
                peer,
                encode_message(&BulkMessage::RecordRequest { height }),
            );
        }
    }

    /// Stores `record` if its certificates are valid and it agrees with them and with the log.
    fn repair_record(&mut self, record: ResultRecord) -> Result<()> {
        let ExecutionContext { committee, log, .. } = &*self.context;
        let (certificates, header) = (
            record.certificates.clone(),
            record.certificates.results.statement,
        );
        let Some(finalized) = log.get_block(header.height)? else {
            return Ok(());
        };
        let block = record.into_block();
        let positions = block
            .get_batches()
            .iter()
            .map(|batch| (batch.lane, batch.lane_height));
        let is_valid = certificates.verify_quorums(committee).is_ok()
            && certificates
                .state
                .as_ref()
                .is_none_or(|state| state.statement.height == header.height)
            && block.matches_certificate()
            && positions.eq(finalized.header.iter_batches())
            && finalized.header.iter_batches().all(|(lane, lane_height)| {
                log.read_batch(lane, lane_height)
                    .is_ok_and(|batch| block.create_prover(&batch).is_some())
            });
        if is_valid {
            tracing::info!(
                height = header.height,
                "repaired a result record from a peer"
            );
            self.shared
                .results
                .write_record(&certificates, block.get_batches())?;
            self.repair_requested_at = None;
        }
        Ok(())
    }
}
