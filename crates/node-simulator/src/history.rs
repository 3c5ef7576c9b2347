//! What the clients and the validators of a run have sent and received.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use vatrena_client::Committed;
use vatrena_payments::Status;
use vatrena_types::{AccountProof, Height, SettlementReceipt};

use crate::{clients::Order, holding_probe::HoldingProbe, votes::Votes};

pub type SharedHistory = Arc<Mutex<History>>;

#[derive(Default)]
pub struct History {
    /// By their number.
    pub orders: Vec<Order>,
    /// The numbers of the orders whose sequence or ids a receipt shows as used.
    pub executed_orders: BTreeSet<usize>,
    /// Each with the number of its order.
    pub statuses: Vec<(usize, Status)>,
    pub commits: Vec<Committed>,
    pub settlements: Vec<SettlementReceipt>,
    /// Each with the `settled_height` at the start of its read.
    pub balances: Vec<(AccountProof, Height)>,
    /// The highest block of which any client has a settlement receipt.
    pub settled_height: Height,
    pub votes: Votes,
    pub holding_probe: HoldingProbe,
}
