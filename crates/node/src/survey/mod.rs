//! A joint measurement of the members' links before the genesis file exists.
//!
//! All members run it at the same time, on the ports and with the keys of their future nodes. Each
//! fills its bulk links and measures the one-way delay of small control messages. At the end they
//! exchange their results, so that all see the same table.

mod load;

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hdrhistogram::Histogram;
use serde::Serialize;
use vatrena_network::{Event, Mesh, MeshConfig, MeshHooks, PeerConfig, Priority, RateController};
use vatrena_types::{AccountId, Digest, SecretKey, Validator, decode, encode};

use self::load::LoadState;
use crate::config::NodeConfig;

/// Also separates a probe from a running network, as part of the chain id.
const DOMAIN: &str = "vatrena/2/probe";
/// The rate of the echoes of a busy network.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(25);
/// Lets the meshes find their minimum round trips before the load starts.
const CALIBRATION_DURATION: Duration = Duration::from_secs(1);
/// Keeps the connections open until the slowest member has every result.
const LINGER_DURATION: Duration = Duration::from_millis(500);
const RESULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The Δ from which the rate controller derives its target delays.
const CONTROLLER_DELTA: Duration = Duration::from_millis(50);
/// The Δ from which the timeouts derive. It is generous, so that a bad link is measured.
const TIMEOUT_DELTA: Duration = Duration::from_secs(5);
/// Lost packets are repeated as by a node with this Δ.
const REPAIR_DELTA: Duration = Duration::from_millis(100);
/// Keeps a result within one frame.
const MAX_LOSSY_LINKS: usize = 8;
const MAX_DELAY_US: u64 = 3_600_000_000;

/// Each level includes the previous one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protection {
    /// Separate connections only
    None,
    /// Pace the own output
    Egress,
    /// Also pace the own input, through grants
    Grants,
    /// Also lower the rates when control messages queue
    Full,
}

/// What one member received.
#[derive(Clone, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Measurement {
    pub name: AccountId,
    pub message_count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p9999_us: u64,
    pub max_us: u64,
    pub slowest_sender: AccountId,
    pub bulk_received_mbit_s: u64,
    /// The members to which its control packets were lost, worst first.
    pub lossy_links: Vec<LossyLink>,
}

#[derive(Clone, Serialize, BorshSerialize, BorshDeserialize)]
pub struct LossyLink {
    pub receiver: AccountId,
    pub loss_permille: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    /// The sender has both connections to every member.
    Ready,
    Sample {
        timestamp_us: u64,
    },
    Result(Measurement),
}

pub struct Survey {
    pub config: NodeConfig,
    pub transport_key: SecretKey,
    pub members: Vec<Validator>,
    pub own_index: usize,
    pub protection: Protection,
    pub wait_timeout: Duration,
    pub duration: Duration,
    pub report_progress: fn(&str),
}

impl Survey {
    /// Returns the measurement of every member.
    pub fn measure_links(&self) -> Result<Vec<Measurement>> {
        // The duration is included so that members with different settings do not start.
        let chain_id = Digest::hash_value(DOMAIN, &(&self.members, self.duration.as_secs()));
        let list_peers = |get_address: fn(&Validator) -> &String| {
            let members = self
                .members
                .iter()
                .map(|member| (member.get_transport_key(), get_address(member)));
            PeerConfig::list_full_mesh(self.own_index, members)
        };
        let Self {
            config,
            transport_key,
            ..
        } = self;
        let control_peers = list_peers(|member| &member.control_address);
        let mut control_config = MeshConfig::new_control(
            chain_id,
            transport_key,
            Some(config.control_listen),
            control_peers,
            4_096,
            TIMEOUT_DELTA,
        );
        control_config.repair_duration = Some(REPAIR_DELTA);
        let bulk_config = MeshConfig::new_bulk(
            chain_id,
            transport_key,
            Some(config.bulk_listen),
            list_peers(|member| &member.bulk_address),
        );
        let load = LoadState::new(self.members.len(), bulk_config.usage_meter.clone());
        let control_mesh = Mesh::bind(control_config, MeshHooks::default())?;
        let bulk_mesh = Mesh::bind(bulk_config, MeshHooks::default())?;

        let session = Session {
            survey: self,
            load: &load,
            mesh: control_mesh,
            has_started: false,
            is_ready: vec![false; self.members.len()],
            results: vec![None; self.members.len()],
            delays_us: Histogram::new_with_max(MAX_DELAY_US, 3)?,
            slowest: (0, self.own_index),
        };
        std::thread::scope(|scope| {
            scope.spawn(|| load::run_load(bulk_mesh, config.bulk_mbit_s, self.protection, &load));
            let result = session.run_phases();
            load.is_stopping.store(true, Ordering::Relaxed);
            result
        })
    }
}

/// The control side of a survey in progress.
struct Session<'a> {
    survey: &'a Survey,
    load: &'a LoadState,
    mesh: Mesh,
    /// Set once this member has sent [`Message::Ready`]. From then on a disconnection is an error.
    has_started: bool,
    is_ready: Vec<bool>,
    results: Vec<Option<Measurement>>,
    delays_us: Histogram<u64>,
    /// The worst delay and its sender.
    slowest: (u64, usize),
}

impl Session<'_> {
    fn run_phases(mut self) -> Result<Vec<Measurement>> {
        let Survey {
            members,
            own_index,
            wait_timeout,
            duration,
            ..
        } = self.survey;
        (self.survey.report_progress)("waiting for the other members to run vatrena probe");
        self.wait_for_peers(
            *wait_timeout,
            "a control and a bulk connection",
            |session, peer| {
                session.mesh.get_round_trip(peer).is_some()
                    && session.load.is_connected[peer].load(Ordering::Relaxed)
            },
        )?;
        self.has_started = true;
        self.broadcast_message(&Message::Ready);
        self.wait_for_peers(
            *wait_timeout,
            "connections to all others",
            |session, peer| session.is_ready[peer],
        )?;
        self.poll_until(Instant::now() + CALIBRATION_DURATION)?;

        (self.survey.report_progress)(&format!("measuring for {} s", duration.as_secs()));
        self.measure_under_load()?;
        let received_bits = 8 * self.load.usage_meter.get_usage().received_bytes[0];
        ensure!(!self.delays_us.is_empty(), "no control message arrived");
        let get_quantile = |quantile| {
            self.delays_us
                .value_at_quantile(quantile)
                .min(self.slowest.0)
        };
        let own_result = Measurement {
            name: members[*own_index].name,
            message_count: self.delays_us.len(),
            p50_us: get_quantile(0.5),
            p99_us: get_quantile(0.99),
            p9999_us: get_quantile(0.9999),
            max_us: self.slowest.0,
            slowest_sender: members[self.slowest.1].name,
            bulk_received_mbit_s: received_bits / duration.as_micros() as u64,
            lossy_links: self.list_lossy_links(),
        };
        self.broadcast_message(&Message::Result(own_result.clone()));
        self.results[*own_index] = Some(own_result);
        self.wait_for_peers(RESULT_TIMEOUT, "a result", |session, peer| {
            session.results[peer].is_some()
        })?;
        self.poll_until(Instant::now() + LINGER_DURATION)?;
        Ok(self.results.into_iter().flatten().collect())
    }

    fn list_lossy_links(&self) -> Vec<LossyLink> {
        let links = (self.survey.members.iter().enumerate()).map(|(peer, member)| LossyLink {
            receiver: member.name,
            loss_permille: self.mesh.get_loss_permille(peer),
        });
        let mut links = Vec::from_iter(links.filter(|link| link.loss_permille > 0));
        links.sort_by_key(|link| std::cmp::Reverse(link.loss_permille));
        links.truncate(MAX_LOSSY_LINKS);
        links
    }

    fn measure_under_load(&mut self) -> Result<()> {
        let mut controller = RateController::new(self.survey.config.bulk_mbit_s);
        let started_at = Instant::now();
        let mut shares_updated_at = started_at;
        self.load.is_sending.store(true, Ordering::Relaxed);
        while started_at.elapsed() < self.survey.duration {
            let now = Instant::now();
            self.broadcast_message(&Message::Sample {
                timestamp_us: self.mesh.get_timestamp_us(now),
            });
            if self.survey.protection == Protection::Full
                && now >= shares_updated_at + RateController::UPDATE_INTERVAL
            {
                self.load.set_shares(controller.update_shares(
                    CONTROLLER_DELTA,
                    now - std::mem::replace(&mut shares_updated_at, now),
                    &self.mesh.take_delay_samples(),
                    self.load.usage_meter.get_usage(),
                ));
            }
            self.poll_until(now + MESSAGE_INTERVAL)?;
        }
        self.load.is_sending.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn broadcast_message(&mut self, message: &Message) {
        let payload = Bytes::from(encode(message));
        for peer in 0..self.survey.members.len() {
            // A lost connection is reported by the next poll.
            _ = self
                .mesh
                .send_frame(peer, Priority::Live, payload.clone().into());
        }
    }

    fn wait_for_peers(
        &mut self,
        timeout: Duration,
        subject: &str,
        condition: impl Fn(&Self, usize) -> bool,
    ) -> Result<()> {
        let (deadline, survey) = (Instant::now() + timeout, self.survey);
        loop {
            let peers = (0..survey.members.len()).filter(|&peer| peer != survey.own_index);
            let missing: Vec<_> = peers.filter(|&peer| !condition(self, peer)).collect();
            if missing.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let names: Vec<_> = missing
                    .into_iter()
                    .map(|peer| self.describe_peer(peer))
                    .collect();
                bail!(
                    "after {timeout:?}, these members lack {subject}: {}. All must run this command with the same release, descriptors and --duration-s",
                    names.join(", ")
                );
            }
            self.poll_until(Instant::now() + MESSAGE_INTERVAL)?;
        }
    }

    fn describe_peer(&self, peer: usize) -> String {
        let name = self.survey.members[peer].name;
        match self.mesh.get_statistics(peer).last_error {
            Some(error) if !self.mesh.is_connected(peer) => format!("{name} ({error})"),
            _ => name.to_string(),
        }
    }

    fn poll_until(&mut self, deadline: Instant) -> Result<()> {
        let mut events = Vec::new();
        while let Some(timeout) = deadline.checked_duration_since(Instant::now()) {
            self.mesh.poll_events(timeout, &mut events);
            events
                .drain(..)
                .try_for_each(|event| self.handle_event(event))?;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Disconnected(peer) if self.has_started && self.results[peer].is_none() => {
                bail!("lost the connection to {}", self.describe_peer(peer))
            }
            Event::Disconnected(peer) => self.is_ready[peer] = false,
            Event::Connected(_) | Event::BarrierPassed(_) | Event::InputInterrupted => {}
            Event::Message(peer, payload) => {
                let name = self.survey.members[peer].name;
                match decode(&payload).with_context(|| format!("{name} sent an invalid message"))? {
                    Message::Ready => self.is_ready[peer] = true,
                    Message::Result(result) => {
                        self.results[peer] = Some(Measurement { name, ..result })
                    }
                    Message::Sample { timestamp_us } => self.record_sample(peer, timestamp_us),
                }
            }
        }
        Ok(())
    }

    fn record_sample(&mut self, peer: usize, timestamp_us: u64) {
        if let Some(delay) = self
            .mesh
            .get_one_way_delay(peer, timestamp_us, Instant::now())
        {
            let delay_us = delay.as_micros().min(MAX_DELAY_US.into()) as u64;
            self.delays_us.saturating_record(delay_us);
            self.slowest = self.slowest.max((delay_us, peer));
        }
    }
}
