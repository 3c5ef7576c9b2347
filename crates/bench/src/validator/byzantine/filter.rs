//! Runs the strategy of the current behavior on one plane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use vatrena_network::{FilterOutput, Frame, FrameFilter, Priority};

use super::wire::WireMessage;
use super::{Adversary, Coalition};
use crate::workload::Behavior;

/// What happens to a message of the honest node. A lie is counted under the given name.
pub enum Disposition<M> {
    Forward,
    Discard(&'static str),
    Replace(&'static str, M),
    /// Only for outbound messages.
    Delay(&'static str, Duration),
}

/// The messages that a strategy sends in addition to the honest node's.
pub struct Outbox<'a, M> {
    pub coalition: &'a Arc<Coalition>,
    output: &'a mut FilterOutput,
    message_type: std::marker::PhantomData<M>,
}

impl<'a, M: WireMessage> Outbox<'a, M> {
    fn new(coalition: &'a Arc<Coalition>, output: &'a mut FilterOutput) -> Self {
        Self {
            coalition,
            output,
            message_type: std::marker::PhantomData,
        }
    }

    /// Sends `message` to each of `peers`, and counts each copy as a lie called `name`.
    pub fn send_lie(
        &mut self,
        name: &str,
        peers: impl IntoIterator<Item = usize>,
        message: impl Into<M>,
    ) {
        let (priority, frame) = message.into().encode_frame(self.coalition);
        for peer in peers {
            self.coalition.count_lie(name);
            self.output.send_frame(peer, priority, frame.clone());
        }
    }

    /// Makes the own node believe that `peer` sent `message`.
    pub fn deliver_message(&mut self, peer: usize, message: impl Into<M>) {
        let (_, frame) = message.into().encode_frame(self.coalition);
        self.output.deliver_frame(peer, frame.to_bytes());
    }
}

/// The lies of one behavior on one plane. The default methods are honest.
pub trait Strategy<M>: Send {
    fn filter_outbound(
        &mut self,
        _peer: usize,
        _message: &M,
        _outbox: &mut Outbox<M>,
    ) -> Disposition<M> {
        Disposition::Forward
    }

    fn filter_inbound(
        &mut self,
        _peer: usize,
        _message: &M,
        _outbox: &mut Outbox<M>,
    ) -> Disposition<M> {
        Disposition::Forward
    }

    /// Acts on its own initiative, and returns the time until the next call, if any.
    fn handle_tick(&mut self, _outbox: &mut Outbox<M>) -> Option<Duration> {
        None
    }
}

struct ActiveStrategy<M> {
    coalition: Arc<Coalition>,
    strategy: Box<dyn Strategy<M>>,
    next_tick_at: Option<Instant>,
    /// The last outbound frame, so that a broadcast is decoded once.
    last_outbound: Option<(Frame, M)>,
}

pub struct StrategyFilter<M> {
    adversary: Adversary,
    create_strategy: fn(Behavior) -> Box<dyn Strategy<M>>,
    active: Option<ActiveStrategy<M>>,
    /// By release time. They are released even if the behavior has ended.
    delayed: BTreeMap<Instant, Vec<(usize, Priority, Frame)>>,
}

impl<M: WireMessage> StrategyFilter<M> {
    pub fn new(
        adversary: Adversary,
        create_strategy: fn(Behavior) -> Box<dyn Strategy<M>>,
    ) -> Self {
        Self {
            adversary,
            create_strategy,
            active: None,
            delayed: BTreeMap::new(),
        }
    }

    /// Returns the strategy of the current behavior, which is created anew after each change.
    fn refresh_strategy(&mut self, now: Instant) -> Option<&mut ActiveStrategy<M>> {
        let coalition = self.adversary.get_coalition();
        if coalition.as_ref().map(Arc::as_ptr)
            != self
                .active
                .as_ref()
                .map(|active| Arc::as_ptr(&active.coalition))
        {
            self.active = coalition.map(|coalition| ActiveStrategy {
                strategy: (self.create_strategy)(coalition.behavior),
                coalition,
                next_tick_at: Some(now),
                last_outbound: None,
            });
        }
        self.active.as_mut()
    }
}

impl<M: WireMessage> FrameFilter for StrategyFilter<M> {
    fn filter_outbound(
        &mut self,
        now: Instant,
        peer: usize,
        priority: Priority,
        frame: Frame,
        output: &mut FilterOutput,
    ) {
        let Some(active) = self
            .refresh_strategy(now)
            .filter(|_| !M::is_epoch_marker(&frame))
        else {
            return output.send_frame(peer, priority, frame);
        };
        let coalition = &active.coalition;
        active
            .last_outbound
            .take_if(|(last_frame, _)| *last_frame != frame);
        let (_, message) = (active.last_outbound)
            .get_or_insert_with(|| (frame.clone(), M::decode_frame(frame.to_bytes(), coalition)));
        if message.harms_coalition(coalition) {
            return coalition.count_lie("withheld_blames");
        }
        match active
            .strategy
            .filter_outbound(peer, message, &mut Outbox::new(coalition, output))
        {
            Disposition::Forward => output.send_frame(peer, priority, frame),
            Disposition::Discard(name) => coalition.count_lie(name),
            Disposition::Replace(name, message) => {
                coalition.count_lie(name);
                output.send_frame(peer, priority, message.encode_frame(coalition).1);
            }
            Disposition::Delay(name, delay) => {
                coalition.count_lie(name);
                let frames = self.delayed.entry(now + delay).or_default();
                frames.push((peer, priority, M::postdate_frame(frame, delay)));
            }
        }
    }

    fn filter_inbound(
        &mut self,
        now: Instant,
        peer: usize,
        frame: Bytes,
        output: &mut FilterOutput,
    ) {
        let Some(active) = self.refresh_strategy(now) else {
            return output.deliver_frame(peer, frame);
        };
        let coalition = &active.coalition;
        let message = M::decode_frame(frame.clone(), coalition);
        let mut outbox = Outbox::new(coalition, output);
        match active.strategy.filter_inbound(peer, &message, &mut outbox) {
            Disposition::Forward | Disposition::Delay(..) => output.deliver_frame(peer, frame),
            Disposition::Discard(name) => coalition.count_lie(name),
            Disposition::Replace(name, message) => {
                coalition.count_lie(name);
                outbox.deliver_message(peer, message);
            }
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        let next_tick_at = self.active.as_ref().and_then(|active| active.next_tick_at);
        self.delayed
            .keys()
            .next()
            .copied()
            .into_iter()
            .chain(next_tick_at)
            .min()
    }

    fn handle_timeout(&mut self, now: Instant, output: &mut FilterOutput) {
        while let Some(entry) = self
            .delayed
            .first_entry()
            .filter(|entry| *entry.key() <= now)
        {
            output.outbound.extend(entry.remove());
        }
        if let Some(active) = self.refresh_strategy(now)
            && active.next_tick_at.is_some_and(|time| time <= now)
        {
            let interval = active
                .strategy
                .handle_tick(&mut Outbox::new(&active.coalition, output));
            active.next_tick_at = interval.map(|interval| now + interval);
        }
    }
}
