//! Answers requests for certificates from the result store.
//!
//! Each peer has at most one waiting request, and the bulk plane forwards a request only within its
//! serving budget.

use std::collections::VecDeque;

use vatrena_ledger::Certificates;
use vatrena_types::{Height, PeerIndex};

use super::{
    RecordStore,
    messages::{BulkMessage, HeaderSignature, MAX_RESPONSE_BLOCKS, MAX_RESPONSE_BYTES},
};
use crate::routing::{BulkInput, HeapSize};

#[derive(Debug, Clone)]
pub struct Request {
    pub first_height: Height,
    pub block_count: u16,
    /// This node's own signatures, which go into the response.
    pub signatures: Vec<HeaderSignature>,
}

impl HeapSize for Request {
    fn get_heap_bytes(&self) -> usize {
        size_of_val(&self.signatures[..])
    }
}

#[derive(Default)]
pub struct ResultServer {
    requests: VecDeque<(PeerIndex, Request)>,
}

impl ResultServer {
    /// Queues `request`, unless `peer` already has one that waits.
    pub fn handle_request(&mut self, peer: PeerIndex, request: Request) {
        if self.requests.iter().all(|(other, _)| *other != peer) {
            self.requests.push_back((peer, request));
        }
    }

    pub fn has_waiting_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns the response to the oldest request.
    pub fn serve_request<S: RecordStore>(
        &mut self,
        store: &S,
    ) -> Result<Option<BulkInput>, S::Error> {
        let create_response = |(peer, request): (_, Request)| request.create_response(peer, store);
        self.pop_request().map(create_response).transpose()
    }

    /// Removes the oldest request.
    pub fn pop_request(&mut self) -> Option<(PeerIndex, Request)> {
        self.requests.pop_front()
    }
}

impl Request {
    pub fn create_response<S: RecordStore>(
        &self,
        peer: PeerIndex,
        store: &S,
    ) -> Result<BulkInput, S::Error> {
        let response = BulkMessage::CertificateResponse {
            certificates: read_certificates(store, self.first_height, self.block_count)?,
            signatures: self.signatures.clone(),
        };
        Ok(response.address_to(peer))
    }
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
