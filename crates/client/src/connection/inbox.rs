//! The events that the copies of one transaction produce.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use vatrena_types::{Outcome, Transaction};

use crate::{Committed, NodeError, NodeIndex, Settled};

/// Every event but `Demoted` and `Committed` ends its copy.
pub(crate) enum Event {
    /// The validator has lost copies of other transactions.
    Demoted,
    Committed(Box<Committed>),
    Settled(Box<Settled>),
    NotFinal(Outcome),
    Failed(NodeError),
}

pub(crate) struct Inbox {
    pub transaction: Transaction,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    events: VecDeque<(NodeIndex, Event)>,
    waker: Option<Waker>,
    is_sent: bool,
    is_withdrawn: bool,
}

impl Inbox {
    pub fn new(transaction: Transaction) -> Arc<Self> {
        Arc::new(Self {
            transaction,
            state: Mutex::default(),
        })
    }

    /// Returns whether the transaction may have left this process.
    pub fn is_sent(&self) -> bool {
        self.state.lock().is_sent
    }

    /// Returns whether the transaction may be sent. If so, it can no longer be withdrawn.
    pub fn claim_for_sending(&self) -> bool {
        let mut state = self.state.lock();
        state.is_sent = !state.is_withdrawn;
        state.is_sent
    }

    /// Prevents all sending, unless some has happened. Returns whether it did.
    pub fn withdraw_transaction(&self) -> bool {
        let mut state = self.state.lock();
        state.is_withdrawn = !state.is_sent;
        state.is_withdrawn
    }

    pub fn push_event(&self, validator_index: NodeIndex, event: Event) {
        let mut state = self.state.lock();
        state.events.push_back((validator_index, event));
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    pub async fn receive_event(&self) -> (NodeIndex, Event) {
        std::future::poll_fn(|context| self.poll_event(context)).await
    }

    fn poll_event(&self, context: &Context<'_>) -> Poll<(NodeIndex, Event)> {
        let mut state = self.state.lock();
        match state.events.pop_front() {
            Some(event) => Poll::Ready(event),
            None => {
                state.waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}
