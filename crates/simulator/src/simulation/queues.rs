//! The bounded queues between a node's threads. While one overflows, it drops items.

use std::time::Duration;

use vatrena_replica::{
    bulk_plane, certification,
    control_plane::ControlEvent,
    routing::{BulkInput, ChainInput, ControlInput, ExecutionInput},
};
use vatrena_types::BatchId;

use super::{Mark, World, event::ProcessEvent, host::HostIndex};

/// A queue, named after the thread that reads it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    Control,
    Bulk,
    Chain,
    Execution,
}

pub(super) struct Overflow {
    queue: Queue,
    until: Duration,
    drop_percent: u64,
}

impl World {
    pub fn start_overflow(&mut self, host: HostIndex, until: Duration) {
        let queues = [Queue::Control, Queue::Bulk, Queue::Chain, Queue::Execution];
        let queue = self.random.choose_item(&queues);
        self.trace_item(host, &("overflows", queue, until));
        self.hosts[host].health.overflow = Some(Overflow {
            queue,
            until,
            drop_percent: self.random.choose_item(&[30, 100]),
        });
    }

    /// Returns whether `queue` refuses the next item.
    pub fn drops_queue_item(&mut self, host: HostIndex, queue: Queue) -> bool {
        let is_dropped = (self.hosts[host].health.overflow.as_ref()).is_some_and(|overflow| {
            overflow.queue == queue
                && self.now < overflow.until
                && self.random.draw_percent(overflow.drop_percent)
        });
        if is_dropped {
            self.coverage.add_mark(Mark::QueueItemDropped);
        }
        is_dropped
    }

    fn push_queue_item(&mut self, host: HostIndex, queue: Queue, event: ProcessEvent) {
        if self.drops_queue_item(host, queue) {
            self.trace_item(host, &("drops", event));
        } else {
            self.post_process_event(host, event);
        }
    }

    pub fn post_control_input(&mut self, host: HostIndex, input: ControlInput) {
        self.push_queue_item(
            host,
            Queue::Control,
            ProcessEvent::Control(ControlEvent::Input(input)),
        );
    }

    pub fn post_held_batch(&mut self, host: HostIndex, epoch: u64, batch: BatchId) {
        if self.drops_queue_item(host, Queue::Control) {
            self.get_process(host).bulk.plane.defer_held_batch(batch);
        } else {
            let event = ControlEvent::Input(ControlInput::Held { epoch, batch });
            self.post_process_event(host, ProcessEvent::Control(event));
        }
    }

    pub fn post_bulk_input(&mut self, host: HostIndex, input: BulkInput) {
        let is_waking = !matches!(input, BulkInput::Certified(_));
        let input = bulk_plane::Input::Local(input);
        if is_waking {
            self.push_queue_item(host, Queue::Bulk, ProcessEvent::Bulk(input));
        } else if !self.drops_queue_item(host, Queue::Bulk) {
            let now = self.read_monotonic_time(host);
            self.get_process(host).bulk.plane.handle_input(now, input);
        }
    }

    pub fn post_chain_input(&mut self, host: HostIndex, input: ChainInput) {
        self.push_queue_item(host, Queue::Chain, ProcessEvent::Chain(input));
    }

    pub fn post_execution_input(&mut self, host: HostIndex, input: ExecutionInput) {
        let event = ProcessEvent::Execution(certification::Input::Peer(input));
        self.push_queue_item(host, Queue::Execution, event);
    }
}
