//! The events that the copies of one transaction produce.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use vatrena_types::{Outcome, Transaction, ValidatorIndex};

use crate::{Committed, NodeError, Settled};

/// Every event but `Committed` ends its copy, so a copy produces at most two.
pub(crate) enum Event {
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
    events: VecDeque<(ValidatorIndex, Event)>,
    waker: Option<Waker>,
}

impl Inbox {
    pub fn new(transaction: Transaction) -> Arc<Self> {
        Arc::new(Self {
            transaction,
            state: Mutex::default(),
        })
    }

    pub fn push_event(&self, validator_index: ValidatorIndex, event: Event) {
        let mut state = self.state.lock();
        state.events.push_back((validator_index, event));
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    pub async fn receive_event(&self) -> (ValidatorIndex, Event) {
        std::future::poll_fn(|context| self.poll_event(context)).await
    }

    fn poll_event(&self, context: &Context<'_>) -> Poll<(ValidatorIndex, Event)> {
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
