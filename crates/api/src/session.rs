//! The state of one `Submit` stream, and the way in which answers reach it from other threads.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Waker,
};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use vatrena_client::proto::{
    CertificateGroupId, CertificateKind, Refusal, SubmitResponse, submit_response::Event,
};
use vatrena_types::Height;

use crate::{ApiState, access::Principal};

/// A stream is closed when this many bytes of its responses are unread.
const MAX_SESSION_UNREAD_BYTES: usize = 32 << 20;
/// Above this total over all streams, the limit per stream drops to the third value for a member
/// whose streams exceed the second.
const MAX_TOTAL_UNREAD_BYTES: usize = 256 << 20;
const MAX_MEMBER_UNREAD_BYTES: usize = 4 << 20;
const REDUCED_SESSION_UNREAD_BYTES: usize = 16 << 10;

/// The streams of one client process. It remembers which certificates any of them was sent.
#[derive(Default)]
pub(crate) struct CertificateGroup {
    commit_height: AtomicU64,
    result_height: AtomicU64,
}

impl CertificateGroup {
    /// Returns `certificate` if the group has not been sent it yet. Heights must not decrease.
    pub fn claim_certificate(
        &self,
        kind: CertificateKind,
        height: Height,
        certificate: &Bytes,
    ) -> Bytes {
        let sent_height = if kind == CertificateKind::Commit {
            &self.commit_height
        } else {
            &self.result_height
        };
        if sent_height.swap(u64::from(height), Relaxed) == height {
            Bytes::new()
        } else {
            certificate.clone()
        }
    }
}

#[derive(Default)]
pub(crate) struct CertificateGroups(Mutex<HashMap<CertificateGroupId, Weak<CertificateGroup>>>);

impl CertificateGroups {
    pub fn join_group(&self, id: CertificateGroupId) -> Arc<CertificateGroup> {
        let mut groups = self.0.lock();
        if let Some(group) = groups.get(&id).and_then(Weak::upgrade) {
            return group;
        }
        // Pruning only before the map would grow keeps its size proportional to the live groups.
        if groups.len() == groups.capacity() {
            groups.retain(|_, group| group.strong_count() > 0);
        }
        let group = Arc::default();
        groups.insert(id, Arc::downgrade(&group));
        group
    }
}

/// Totals over all sessions.
#[derive(Default)]
pub(crate) struct SessionTotals {
    /// The charges of all tickets, and of those without a commit.
    pub in_flight_bytes: AtomicUsize,
    pub uncommitted_bytes: AtomicUsize,
    /// The members that have a ticket.
    pub active_count: AtomicUsize,
    unread_bytes: AtomicUsize,
}

pub(crate) struct Session {
    pub shard_index: usize,
    pub principal: Arc<Principal>,
    pub certificate_group: Arc<CertificateGroup>,
    totals: Arc<SessionTotals>,
    in_flight_bytes: AtomicUsize,
    is_closed: AtomicBool,
    outbox: Mutex<Outbox>,
}

#[derive(Default)]
struct Outbox {
    /// Each with the bytes that it is charged.
    responses: VecDeque<(SubmitResponse, usize)>,
    unread_bytes: usize,
    waker: Option<Waker>,
}

impl Session {
    pub fn new(
        shard_index: usize,
        principal: Arc<Principal>,
        certificate_group: Arc<CertificateGroup>,
        totals: Arc<SessionTotals>,
    ) -> Self {
        Self {
            shard_index,
            principal,
            certificate_group,
            totals,
            in_flight_bytes: AtomicUsize::new(0),
            is_closed: AtomicBool::new(false),
            outbox: Mutex::default(),
        }
    }

    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes.load(Relaxed)
    }

    /// Returns the bytes in flight of the member and of the credential, each with the count of those
    /// that are active at its level.
    fn list_shares(&self) -> [(&AtomicUsize, &AtomicUsize); 2] {
        let member = &self.principal.member;
        [
            (&member.in_flight_bytes, &self.totals.active_count),
            (&self.principal.in_flight_bytes, &member.active_count),
        ]
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Queues a response, or closes the session if its client reads too slowly. Only the session's
    /// shard calls this; other threads use [`Deliveries`].
    pub fn push_response(&self, tag: u64, event: Event) {
        if self.is_closed() {
            return;
        }
        let response = SubmitResponse {
            tag,
            event: Some(event),
        };
        let size_bytes = size_of::<SubmitResponse>() + response.encoded_len();
        let total_bytes = self.totals.unread_bytes.fetch_add(size_bytes, Relaxed);
        let member_bytes = self
            .principal
            .member
            .unread_bytes
            .fetch_add(size_bytes, Relaxed);
        let limit_bytes =
            if total_bytes > MAX_TOTAL_UNREAD_BYTES && member_bytes > MAX_MEMBER_UNREAD_BYTES {
                REDUCED_SESSION_UNREAD_BYTES
            } else {
                MAX_SESSION_UNREAD_BYTES
            };
        let mut outbox = self.outbox.lock();
        outbox.responses.push_back((response, size_bytes));
        outbox.unread_bytes += size_bytes;
        let (waker, is_over_limit) = (outbox.waker.take(), outbox.unread_bytes > limit_bytes);
        drop(outbox);
        if is_over_limit {
            self.close_outbox();
        }
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    pub fn pop_response(&self) -> Option<SubmitResponse> {
        let mut outbox = self.outbox.lock();
        let (response, size_bytes) = outbox.responses.pop_front()?;
        outbox.unread_bytes -= size_bytes;
        self.release_unread_bytes(size_bytes);
        Some(response)
    }

    fn release_unread_bytes(&self, size_bytes: usize) {
        self.totals.unread_bytes.fetch_sub(size_bytes, Relaxed);
        self.principal
            .member
            .unread_bytes
            .fetch_sub(size_bytes, Relaxed);
    }

    /// Wakes `waker` on the next [`Self::push_response`].
    pub fn register_waker(&self, waker: &Waker) {
        self.outbox
            .lock()
            .waker
            .get_or_insert_with(|| waker.clone());
    }

    /// Discards all present and future responses.
    pub fn close_outbox(&self) {
        self.is_closed.store(true, Relaxed);
        let outbox = std::mem::take(&mut *self.outbox.lock());
        self.release_unread_bytes(outbox.unread_bytes);
    }
}

/// An admitted transaction that is owed its final answer. It is charged until it is dropped.
pub(crate) struct Ticket {
    pub session: Arc<Session>,
    tag: u64,
    pub charged_bytes: usize,
    /// Whether screening expected a failure, and has charged the quota for it.
    pub is_failure_charged: bool,
    /// Whether it repeats a transaction whose outcome is late, and is stored to get a commit of its own.
    pub is_replay_stored: bool,
    is_committed: bool,
}

impl Ticket {
    pub fn new(session: Arc<Session>, tag: u64, charged_bytes: usize) -> Self {
        session
            .totals
            .in_flight_bytes
            .fetch_add(charged_bytes, Relaxed);
        session
            .totals
            .uncommitted_bytes
            .fetch_add(charged_bytes, Relaxed);
        session.in_flight_bytes.fetch_add(charged_bytes, Relaxed);
        for (in_flight_bytes, active_count) in session.list_shares() {
            if in_flight_bytes.fetch_add(charged_bytes, Relaxed) == 0 {
                active_count.fetch_add(1, Relaxed);
            }
        }
        Self {
            session,
            tag,
            charged_bytes,
            is_failure_charged: false,
            is_replay_stored: false,
            is_committed: false,
        }
    }

    /// Only the session's shard calls this.
    pub fn push_response(&self, event: Event) {
        self.session.push_response(self.tag, event);
    }

    pub fn mark_committed(&mut self) {
        let totals = &self.session.totals;
        totals
            .uncommitted_bytes
            .fetch_sub(self.charged_bytes, Relaxed);
        self.is_committed = true;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let totals = &self.session.totals;
        totals
            .in_flight_bytes
            .fetch_sub(self.charged_bytes, Relaxed);
        if !self.is_committed {
            totals
                .uncommitted_bytes
                .fetch_sub(self.charged_bytes, Relaxed);
        }
        self.session
            .in_flight_bytes
            .fetch_sub(self.charged_bytes, Relaxed);
        for (in_flight_bytes, active_count) in self.session.list_shares() {
            if in_flight_bytes.fetch_sub(self.charged_bytes, Relaxed) == self.charged_bytes {
                active_count.fetch_sub(1, Relaxed);
            }
        }
    }
}

enum Delivery {
    Interim {
        session: Arc<Session>,
        tag: u64,
        event: Event,
    },
    /// The ticket is dropped on the shard, so a stream never sees it gone before its answer is there.
    Final { ticket: Ticket, event: Event },
}

/// Answers on their way to the shards. Waking a task from another thread costs a system call, so
/// they are handed over together and the shard does the waking.
pub(crate) struct Deliveries<'a> {
    api: &'a ApiState,
    by_shard: Vec<Vec<Delivery>>,
}

impl<'a> Deliveries<'a> {
    pub fn new(api: &'a ApiState) -> Self {
        Self {
            api,
            by_shard: api.shards.iter().map(|_| Vec::new()).collect(),
        }
    }

    pub fn add_interim(&mut self, ticket: &Ticket, event: Event) {
        let (session, tag) = (ticket.session.clone(), ticket.tag);
        self.by_shard[session.shard_index].push(Delivery::Interim {
            session,
            tag,
            event,
        });
    }

    pub fn add_final(&mut self, ticket: Ticket, event: Event) {
        self.by_shard[ticket.session.shard_index].push(Delivery::Final { ticket, event });
    }

    pub fn add_refusals(&mut self, tickets: impl IntoIterator<Item = Ticket>, refusal: &Refusal) {
        for ticket in tickets {
            self.add_final(ticket, Event::Refusal(refusal.clone()));
        }
    }

    /// A shard handles the answers of successive calls in order.
    pub fn flush_answers(&mut self) {
        for (shard, deliveries) in self
            .api
            .shards
            .iter()
            .zip(&mut self.by_shard)
            .filter(|(_, deliveries)| !deliveries.is_empty())
        {
            let deliveries = std::mem::take(deliveries);
            shard.spawn(async move {
                for delivery in deliveries {
                    match delivery {
                        Delivery::Interim {
                            session,
                            tag,
                            event,
                        } => session.push_response(tag, event),
                        Delivery::Final { ticket, event } => ticket.push_response(event),
                    }
                }
            });
        }
    }
}
