//! The workload `main-byzantine` at half of its size, with correct validators that fall behind.

mod cluster;

use std::{cell::Cell, ops::Range, rc::Rc, time::Duration};

use cluster::load::{Load, PACED_SHARE, get_percentile};
use vatrena_lanes::{BatchRange, Input, Message, PacedRates, Ticket};
use vatrena_types::{PeerIndex, ValidatorIndex};

const SIZE: usize = 32;
const LINK_BYTES_PER_SECOND: f64 = 125e6;
const LEDGER_BYTES_PER_SECOND: f64 = 38e6;
/// The validators below these have clients.
const LAGGARDS: Range<usize> = 14..17;
/// They neither relay nor answer.
const WITHHOLDERS: Range<usize> = 23..26;
/// They discard every push, fetch the whole ledger, and decline every request.
const DISCARDERS: Range<usize> = 26..29;
/// They request all batches and headers without pause.
const FLOODERS: Range<usize> = 29..32;

/// While `is_cut_off` holds, the laggards receive no batch.
fn create_load(is_cut_off: Rc<Cell<bool>>) -> Load {
    let mut load = Load::with_link(SIZE, LINK_BYTES_PER_SECOND, 30, |node, peer| {
        10 + (node * 7 + peer * 13 + node * peer) as u64 % 31
    });
    (load.owners[..LAGGARDS.start].iter_mut())
        .for_each(|owner| owner.bytes_per_second = LEDGER_BYTES_PER_SECOND / LAGGARDS.start as f64);
    // As rate control left them on hosts.
    let catch_up_rate = 0.25 * LEDGER_BYTES_PER_SECOND;
    for node in 0..SIZE {
        let mut rates = PacedRates::from_link_rate(PACED_SHARE * LINK_BYTES_PER_SECOND);
        rates.catch_up_egress = 2.0 * catch_up_rate;
        if LAGGARDS.contains(&node) {
            (rates.ingress, rates.catch_up_ingress) = (0.6 * LINK_BYTES_PER_SECOND, catch_up_rate);
        }
        load.cluster.deliver_input(node, Input::PacedRates(rates));
    }
    load.cluster.read_delay = Duration::from_millis(25);
    let get_stall_time_ms = |node| match LAGGARDS.contains(&node) {
        true => 200,
        false => node as u128 % 4 * 30,
    };
    load.cluster.stall_times_ms = (0..SIZE)
        .map(|node| (node, get_stall_time_ms(node)))
        .collect();
    load.cluster.header_requesters = FLOODERS;
    load.cluster.filter = Box::new(move |sender, receiver, message| match message {
        Message::Batch { .. } | Message::Fetched { .. } | Message::Declined { .. }
            if WITHHOLDERS.contains(&sender) && receiver < LAGGARDS.end =>
        {
            None
        }
        Message::Batch { .. } | Message::Fetched { .. }
            if is_cut_off.get() && LAGGARDS.contains(&receiver) =>
        {
            None
        }
        Message::Batch { .. } if DISCARDERS.contains(&receiver) => None,
        Message::Fetched { ticket, .. } if DISCARDERS.contains(&sender) => {
            let holders = Vec::new();
            Some(Message::Declined { ticket, holders })
        }
        Message::Status(mut status) if sender >= DISCARDERS.start => {
            status.assembled_height = Default::default();
            Some(Message::Status(status))
        }
        message => Some(message),
    });
    load
}

fn run_with_flood(load: &mut Load, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        load.run_for_ms(100);
        let header = load.cluster.chain.last().unwrap();
        let create_range = |lane: ValidatorIndex| BatchRange {
            tip: header.lanes[lane].get_tip_id(lane),
            first_height: 1,
        };
        let ranges = ValidatorIndex::iter_below(LAGGARDS.start).map(create_range);
        let fetch = Message::Fetch {
            ranges: ranges.map(|range| (Ticket(u64::MAX), range)).collect(),
            is_urgent: true,
        };
        for (peer, node) in
            FLOODERS.flat_map(|peer| (0..LAGGARDS.end).map(move |node| (peer, node)))
        {
            (load.cluster).deliver_input(node, Input::Message(PeerIndex(peer), fetch.clone()));
        }
    }
}

/// The laggards run for 60% of the time. Their links carry the missed 5 s in 5 s.
#[test]
fn validators_on_loaded_hosts_catch_up_beside_a_mixed_attack() {
    let is_cut_off = Rc::new(Cell::new(false));
    let mut load = create_load(is_cut_off.clone());
    run_with_flood(&mut load, 1_000);
    is_cut_off.set(true);
    run_with_flood(&mut load, 5_000);
    is_cut_off.set(false);
    run_with_flood(&mut load, 11_000);
    for node in LAGGARDS {
        let traffic = load.cluster.nodes[node].machine.get_traffic();
        let height = load.cluster.nodes[node].assembled_height;
        let lag_block_count = load.finality_times.len() as u64 - height.0;
        assert!(
            lag_block_count < 40,
            "validator {node} is {lag_block_count} blocks behind: {traffic:?}"
        );
    }
    let delays =
        (0..LAGGARDS.start).flat_map(|lane| load.list_holding_delays(lane, Duration::ZERO));
    let delay = get_percentile(delays.collect(), 99);
    assert!(
        delay < Duration::from_millis(300),
        "a quorum holds a batch after {delay:?}"
    );
}
