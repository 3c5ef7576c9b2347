//! Answers peers from the snapshots and the result store. The bulk plane forwards a request only within
//! its serving budget.

use std::{collections::VecDeque, sync::OnceLock};

use anyhow::Result;
use vatrena_execution::{Settlements, StoredRecords};
use vatrena_replica::state_transfer::{
    MAX_PEER_REQUESTS,
    message::{Message, Offer, RecordAnswer, Request},
};
use vatrena_runtime::{QueueReceiver, STOP_CHECK_INTERVAL};
use vatrena_storage::SnapshotSource;
use vatrena_types::{PeerIndex, encode};

use super::TransferContext;

pub(super) fn run_server(
    context: &TransferContext,
    requests: &QueueReceiver<(PeerIndex, Request)>,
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
        let answer = match request {
            Request::Offers => {
                Message::Offers(encode(&list_offers(context, &mut snapshots)).into())
            }
            Request::Chunk { height, index } => Message::Chunk {
                height,
                index,
                chunk: snapshots.read_chunk(height, index),
            },
            Request::Records(range) => match settlements.get() {
                Some(settlements) => {
                    let store = StoredRecords(settlements.get_stores().0);
                    for input in RecordAnswer::answer_request(&store, peer, range) {
                        context.push_bulk(input);
                    }
                    continue;
                }
                None => RecordAnswer::Whole(Vec::new()).into_message(range.first_height),
            },
        };
        context.push_bulk(answer.address_to(peer));
    }
    Ok(())
}

fn list_offers(context: &TransferContext, snapshots: &mut SnapshotSource) -> Vec<Offer> {
    let offers = snapshots
        .list_certificates()
        .into_iter()
        .filter_map(|certificate| {
            let header = context
                .log
                .get_header(certificate.statement.height)
                .ok()??;
            Some(Offer {
                certificate,
                header,
            })
        });
    offers.collect()
}
