//! Byzantine behaviors, one module each, switchable while the node runs.
//!
//! A Byzantine validator is an honest node whose frames and API answers pass through a strategy.
//! Validators with the same behavior form a [`Coalition`]: they share their keys, spare each other,
//! and never blame a leader among them. Every lie is counted when it is handed to the transport.

mod api;
mod bad_sync;
mod censor;
mod coalition;
mod complaint_flood;
mod delay_finality;
mod equivocate;
mod false_ack;
mod false_starvation;
mod filter;
mod flood;
mod free_ride;
mod junk_headers;
mod reflect_batches;
mod silent;
mod slow_leader;
mod stale_read;
mod stall_control;
mod starve_lane;
#[cfg(test)]
mod tests;
mod use_deadlines;
mod vary_body;
mod wire;
mod withhold_body;

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use vatrena_node::status::Status;
use vatrena_node::{Hooks, Node};
use vatrena_replica::Membership;
use vatrena_runtime::SharedWatch;
use vatrena_types::{Genesis, ValidatorIndex, ValidatorSet};

use self::coalition::Coalition;
use self::filter::{Strategy, StrategyFilter};
use self::wire::{BulkMessage, ControlMessage};
use crate::counters::Counters;
use crate::schedule::ScheduledFault;
use crate::workload::Behavior;

/// What outlasts a change of behavior.
struct Identity {
    seed: u64,
    validator: usize,
    first_genesis: Arc<Genesis>,
    /// The honest node behind the filters, once it has started.
    node: OnceLock<(Arc<Status>, SharedWatch<Membership>)>,
    lie_counts: Mutex<Counters>,
}

impl Identity {
    fn get_genesis(&self) -> Arc<Genesis> {
        match self.node.get() {
            Some((_, membership)) => membership.get_value().genesis.clone(),
            None => self.first_genesis.clone(),
        }
    }
}

#[derive(Default)]
struct Assignment {
    behavior: Option<(Behavior, ValidatorSet)>,
    /// The epoch of `coalition`. `None` if that must be formed again.
    epoch: Option<u64>,
    /// `None` while the validator is honest, or does not vote with its first key.
    coalition: Option<Arc<Coalition>>,
}

/// The current behavior of one validator. Clones share it.
#[derive(Clone)]
pub struct Adversary {
    identity: Arc<Identity>,
    assignment: Arc<Mutex<Assignment>>,
}

impl Adversary {
    /// Creates an adversary that is honest until [`Self::apply_faults`], and counts on from `lie_counts`.
    pub fn new(genesis: &Genesis, seed: u64, validator: usize, lie_counts: Counters) -> Self {
        let identity = Identity {
            seed,
            validator,
            first_genesis: Arc::new(genesis.clone()),
            node: OnceLock::new(),
            lie_counts: Mutex::new(lie_counts),
        };
        Self {
            identity: Arc::new(identity),
            assignment: Arc::default(),
        }
    }

    pub fn install_hooks(&self, hooks: &mut Hooks) {
        hooks.control.frame_filter = Some(Box::new(StrategyFilter::new(
            self.clone(),
            create_control_strategy,
        )));
        hooks.bulk.frame_filter = Some(Box::new(StrategyFilter::new(
            self.clone(),
            create_bulk_strategy,
        )));
        hooks.api_filter = Some(Arc::new(api::ApiSwitch::new(self.clone())));
    }

    pub fn attach_node(&self, node: &Node) {
        self.identity
            .node
            .get_or_init(|| (node.get_status().clone(), node.get_membership().clone()));
    }

    /// Replaces the active faults.
    pub fn apply_faults(&self, faults: &[ScheduledFault]) {
        let own_faults = faults
            .iter()
            .filter(|fault| fault.affects_validator(self.identity.validator));
        let assignment = own_faults
            .filter_map(|fault| fault.behavior)
            .next_back()
            .map(|behavior| {
                let members: ValidatorSet = (faults.iter())
                    .filter(|fault| fault.behavior == Some(behavior))
                    .flat_map(|fault| fault.validators.iter().flatten().map(|&index| index as u16))
                    .map(ValidatorIndex)
                    .collect();
                (behavior, members)
            });
        self.set_behavior(assignment);
    }

    /// Makes the validator lie together with the members of `behavior`, or else be honest.
    pub fn set_behavior(&self, behavior: Option<(Behavior, ValidatorSet)>) {
        let mut assignment = self.assignment.lock();
        if assignment.behavior != behavior {
            (assignment.behavior, assignment.epoch) = (behavior, None);
        }
    }

    pub fn get_lie_counts(&self) -> Counters {
        self.identity.lie_counts.lock().clone()
    }

    fn get_coalition(&self) -> Option<Arc<Coalition>> {
        let (mut assignment, genesis) = (self.assignment.lock(), self.identity.get_genesis());
        if assignment.epoch.replace(genesis.get_epoch()) != assignment.epoch {
            assignment.coalition = assignment
                .behavior
                .and_then(|(behavior, members)| {
                    Coalition::new(&self.identity, genesis, behavior, members)
                })
                .map(Arc::new);
        }
        assignment.coalition.clone()
    }
}

/// Passes every message of a plane on which a behavior does not lie.
struct Honest;

impl<M> Strategy<M> for Honest {}

fn create_control_strategy(behavior: Behavior) -> Box<dyn Strategy<ControlMessage>> {
    match behavior {
        Behavior::Equivocate => Box::<equivocate::Proposals>::default(),
        Behavior::WithholdBody => Box::<withhold_body::Availability>::default(),
        Behavior::VaryBody => Box::new(vary_body::Announcements),
        Behavior::Silent | Behavior::FreeRide => Box::new(silent::Silence),
        Behavior::SlowLeader => Box::new(slow_leader::SlowLeader),
        Behavior::UseDeadlines => Box::<use_deadlines::DeadlineUse>::default(),
        Behavior::FailAsLeader => Box::new(use_deadlines::LeaderFailure),
        Behavior::Censor => Box::new(censor::LaneCensor),
        Behavior::FalseAck => Box::<false_ack::Acknowledgements>::default(),
        Behavior::FalseStarvation => Box::new(false_starvation::WithheldResults),
        Behavior::Flood => Box::<flood::ControlFlood>::default(),
        Behavior::BadSync => Box::new(bad_sync::FalseState),
        Behavior::StaleRead | Behavior::ReflectBatches => Box::new(Honest),
        Behavior::StallControl => Box::<stall_control::Bursts>::default(),
        Behavior::DelayFinality => Box::<delay_finality::FinalityDelay>::default(),
        Behavior::JunkHeaders => Box::<false_ack::Acknowledgements>::default(),
        Behavior::ComplaintFlood => Box::<complaint_flood::Complaints>::default(),
        Behavior::StarveLane => Box::<starve_lane::LaneStarvation>::default(),
    }
}

fn create_bulk_strategy(behavior: Behavior) -> Box<dyn Strategy<BulkMessage>> {
    match behavior {
        Behavior::Equivocate => Box::<equivocate::LaneFork>::default(),
        Behavior::WithholdBody => Box::new(withhold_body::Bodies),
        Behavior::VaryBody => Box::<vary_body::Bodies>::default(),
        Behavior::Silent => Box::new(silent::Silence),
        Behavior::FalseAck => Box::new(false_ack::Discarding),
        Behavior::FalseStarvation => Box::<false_starvation::FalseLag>::default(),
        Behavior::FreeRide => Box::<free_ride::FreeRiding>::default(),
        Behavior::ReflectBatches => Box::new(reflect_batches::Reflection),
        Behavior::Flood => Box::<flood::BulkFlood>::default(),
        Behavior::BadSync => Box::<bad_sync::FalseHistory>::default(),
        Behavior::JunkHeaders => Box::<junk_headers::JunkHeaders>::default(),
        Behavior::SlowLeader
        | Behavior::UseDeadlines
        | Behavior::FailAsLeader
        | Behavior::Censor
        | Behavior::StaleRead
        | Behavior::StallControl
        | Behavior::DelayFinality
        | Behavior::ComplaintFlood
        | Behavior::StarveLane => Box::new(Honest),
    }
}
