//! Answers peers from the snapshots and the result store. The bulk plane forwards a request only within
//! its serving budget.

use std::{collections::VecDeque, sync::OnceLock};

use anyhow::Result;
use vatrena_execution::{Settlements, StoredRecords};
use vatrena_replica::routing::BulkInput;
use vatrena_replica::state_transfer::{
    MAX_PEER_REQUESTS,
    message::{Message, Offer, RecordAnswer, Request},
};
use vatrena_runtime::{QueueReceiver, STOP_CHECK_INTERVAL};
use vatrena_storage::{Deferral, LogGap, SnapshotSource};
use vatrena_types::{PeerIndex, encode};

use super::TransferContext;

pub(super) fn run_server(
    context: &TransferContext,
    requests: &QueueReceiver<(PeerIndex, Request)>,
    deferral: &Deferral<(PeerIndex, Request)>,
    settlements: &OnceLock<Settlements>,
) -> Result<()> {
    let mut snapshots = SnapshotSource::new(context.directory.get_snapshot_directory());
    let mut waiting = VecDeque::new();
    while !context.supervisor.is_stopping() {
        snapshots.close_replaced();
        let first_request = waiting
            .is_empty()
            .then(|| requests.pop_with_timeout(STOP_CHECK_INTERVAL));
        // The budget is charged per answer, so it admits a burst of requests before the first one.
        for (peer, request) in first_request
            .flatten()
            .into_iter()
            .chain(requests.drain_items())
        {
            if waiting.iter().filter(|(other, _)| *other == peer).count() < MAX_PEER_REQUESTS {
                waiting.push_back((peer, request));
            }
        }
        let Some((peer, request)) = waiting.pop_front() else {
            continue;
        };
        let answers = deferral.read_or_defer(
            || answer_request(context, &mut snapshots, settlements.get(), (peer, request)),
            || ((peer, request), 0),
        );
        (answers.into_iter().flatten()).for_each(|input| context.push_bulk(input));
    }
    Ok(())
}

fn answer_request(
    context: &TransferContext,
    snapshots: &mut SnapshotSource,
    settlements: Option<&Settlements>,
    (peer, request): (PeerIndex, Request),
) -> Vec<BulkInput> {
    let answer = match request {
        Request::Offers => match list_offers(context, snapshots) {
            Some(offers) => Message::Offers(encode(&offers).into()),
            // Validators without data would otherwise wait for each other.
            None if context.membership.get_value().peers[peer].is_source => {
                Message::Offers(encode(&Vec::<Offer>::new()).into())
            }
            None => return Vec::new(),
        },
        Request::Chunk { height, index } => Message::Chunk {
            height,
            index,
            chunk: snapshots.read_chunk(height, index),
        },
        Request::Records(range) => match settlements {
            Some(settlements) => {
                let store = StoredRecords(settlements.get_stores().0);
                return Vec::from_iter(RecordAnswer::answer_request(&store, peer, range));
            }
            None => RecordAnswer::Whole(Vec::new()).into_message(range.first_height),
        },
    };
    vec![answer.address_to(peer)]
}

/// Returns `None` while the node may yet download a snapshot, or cannot read the header of any of its own.
/// An empty list would make the peer replay the whole log.
fn list_offers(context: &TransferContext, snapshots: &mut SnapshotSource) -> Option<Vec<Offer>> {
    // A downloaded snapshot is stored before the gap is decided.
    let is_decided = context.log.get_gap() != LogGap::Undecided;
    let certificates = snapshots.list_certificates();
    let is_denial = is_decided && certificates.is_empty();
    let offers = Vec::from_iter(certificates.into_iter().filter_map(|certificate| {
        let header = context
            .log
            .get_header(certificate.statement.height)
            .ok()??;
        Some(Offer {
            certificate,
            header,
        })
    }));
    (is_denial || !offers.is_empty()).then_some(offers)
}
