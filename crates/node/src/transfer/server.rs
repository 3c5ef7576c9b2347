//! Answers peers from the snapshots and the result store. The bulk plane forwards a request only within
//! its serving budget.

use std::{collections::VecDeque, sync::OnceLock};

use anyhow::Result;
use vatrena_execution::Settlements;
use vatrena_ledger::ResultRecord;
use vatrena_replica::state_transfer::{
    MAX_PEER_REQUESTS,
    message::{MAX_RECORD_BYTES, MAX_RECORD_COUNT, Message, Offer, Request},
};
use vatrena_runtime::{QueueReceiver, STOP_CHECK_INTERVAL};
use vatrena_storage::{ResultStore, SnapshotSource};
use vatrena_types::{Height, PeerIndex, encode};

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
            Request::Records {
                first_height,
                last_height,
            } => {
                let records = settlements.get().map_or_else(Vec::new, |settlements| {
                    read_records(settlements.get_stores().0, first_height, last_height)
                });
                Message::Records {
                    first_height,
                    records: encode(&records).into(),
                }
            }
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

fn read_records(
    results: &ResultStore,
    first_height: Height,
    last_height: Height,
) -> Vec<ResultRecord> {
    let (mut records, mut size_bytes) = (Vec::new(), 0);
    for height in Height::iter_range(first_height..=last_height).take(MAX_RECORD_COUNT as usize) {
        let Ok(Some(record)) = results.read_record(height) else {
            break;
        };
        size_bytes += borsh::object_length(&record).expect("a record is encodable");
        if size_bytes > MAX_RECORD_BYTES && !records.is_empty() {
            break;
        }
        records.push(record);
    }
    records
}
