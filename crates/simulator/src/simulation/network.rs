//! Authenticated FIFO connections that lose messages only when they close.

use std::time::Duration;

use vatrena_flow::RateLimiter;
use vatrena_network::CONNECTION_LIMIT;
use vatrena_replica::{bulk_plane::Input, control_plane::ControlEvent, routing::PeerEvent};
use vatrena_types::ValidatorIndex;

use super::{
    World,
    event::{Event, LinkEvent, ProcessEvent},
    host::HostIndex,
    random::Random,
    scenario::{DelayProfile, Scenario},
};

pub(super) const MAX_SLOW_BULK_DELAY: Duration = Duration::from_secs(3);

/// The shortest bulk link of [`DelayProfile::Main`].
const MAIN_MIN_BULK_DELAY: Duration = Duration::from_millis(10);
/// By how much its longest one exceeds that, and the jitter of each.
const MAIN_BULK_SPREAD: Duration = Duration::from_millis(30);

/// The quantiles of [`DelayProfile::Noisy`], in thousandths and milliseconds.
const NOISY_QUANTILES: [(u64, u64); 7] = [
    (0, 3),
    (100, 8),
    (500, 17),
    (900, 37),
    (990, 70),
    (996, 100),
    (1_000, 200),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Plane {
    Control,
    Bulk,
}

/// One end's view of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Connection {
    pub peer_host: HostIndex,
    generation: u32,
}

/// One direction of the connection between two hosts on one plane.
#[derive(Clone, Default)]
struct Channel {
    /// Counts the connections so far.
    generation: u32,
    is_open: bool,
    /// Messages of a closed connection still arrive until this time.
    drain_until: Duration,
    max_delay: Duration,
    /// The last arrival for each priority. Only messages of one priority stay in order.
    last_arrivals: [Duration; 3],
    /// The limit on new connections, with the incarnations of the two processes that it is for.
    limiter: Option<([u32; 2], RateLimiter)>,
}

pub(super) struct Network {
    host_count: usize,
    channels: Vec<Channel>,
}

impl Network {
    pub fn new(scenario: &Scenario, host_count: usize, random: &mut Random) -> Self {
        let limit = scenario.max_control_delay;
        let mut channels = vec![Channel::default(); 2 * host_count * host_count];
        let (control, bulk) = channels.split_at_mut(host_count * host_count);
        for (index, (control, bulk)) in control.iter_mut().zip(bulk).enumerate() {
            control.max_delay = match scenario.delay_profile {
                DelayProfile::Fast => limit / 10,
                DelayProfile::Noisy | DelayProfile::Main { .. } => limit,
                DelayProfile::Uniform => random.draw_duration(limit),
                DelayProfile::Extreme
                | DelayProfile::Maximal
                | DelayProfile::Grouped
                | DelayProfile::NearByzantine => limit,
            };
            bulk.max_delay = random.draw_duration(scenario.max_bulk_delay);
            if index < host_count || index.is_multiple_of(host_count) {
                bulk.max_delay += scenario.slow_link_delay;
            }
        }
        Self {
            host_count,
            channels,
        }
    }

    fn get_channel(&mut self, plane: Plane, from: HostIndex, to: HostIndex) -> &mut Channel {
        &mut self.channels[(plane as usize * self.host_count + from) * self.host_count + to]
    }

    pub fn get_round_trip(
        &mut self,
        plane: Plane,
        first: HostIndex,
        second: HostIndex,
    ) -> Duration {
        self.get_channel(plane, first, second).max_delay
            + self.get_channel(plane, second, first).max_delay
    }
}

fn draw_noisy_delay(random: &mut Random) -> Duration {
    let permille = random.draw_below(1_000);
    let index = NOISY_QUANTILES.partition_point(|(bound, _)| *bound <= permille);
    let [low, high] =
        [index - 1, index].map(|index| Duration::from_millis(NOISY_QUANTILES[index].1));
    low + random.draw_duration(high - low)
}

impl World {
    pub fn get_connection(
        &self,
        host: HostIndex,
        plane: Plane,
        peer: ValidatorIndex,
    ) -> Option<Connection> {
        self.hosts[host].process.as_ref()?.connections[plane as usize][peer]
    }

    /// Returns whether `host` has seen the current connection to `peer_host` open.
    pub fn is_connected(&mut self, host: HostIndex, plane: Plane, peer_host: HostIndex) -> bool {
        let connection = self.get_connection(host, plane, self.hosts[peer_host].get_validator());
        let channel = self.network.get_channel(plane, host, peer_host);
        let generation = channel.generation;
        channel.is_open
            && connection
                == Some(Connection {
                    peer_host,
                    generation,
                })
    }

    fn can_connect(&self, hosts: [HostIndex; 2]) -> bool {
        let [first, second] = hosts.map(|host| &self.hosts[host]);
        let is_same_side = first.health.partition_side == second.health.partition_side;
        let is_bridged = (first.is_byzantine && second.health.reaches_byzantine)
            || (second.is_byzantine && first.health.reaches_byzantine);
        first.process.is_some()
            && second.process.is_some()
            && !first.stall.refuses_peer(second.get_validator())
            && !second.stall.refuses_peer(first.get_validator())
            && first.get_validator() != second.get_validator()
            && (is_same_side || is_bridged)
            && (!(first.is_twin || second.is_twin) || first.group == second.group)
    }

    /// Closes the impossible connections of `host`, and dials the missing ones.
    pub fn reconcile_links(&mut self, host: HostIndex) {
        for peer_host in 0..self.hosts.len() {
            for plane in [Plane::Control, Plane::Bulk] {
                let hosts = [host, peer_host];
                if !self.can_connect(hosts) {
                    self.close_link(plane, hosts);
                } else if !self.network.get_channel(plane, host, peer_host).is_open {
                    self.dial_link(plane, hosts);
                }
            }
        }
    }

    /// Opens a connection within Δ. Each end learns of it within another message delay.
    pub fn dial_link(&mut self, plane: Plane, hosts: [HostIndex; 2]) {
        let time = self.now + self.random.draw_duration(self.delta);
        self.queue
            .push_event(time, Event::OpenLink { plane, hosts });
    }

    pub fn open_link(&mut self, plane: Plane, hosts: [HostIndex; 2]) {
        let [first, second] = hosts;
        if !self.can_connect(hosts) || self.network.get_channel(plane, first, second).is_open {
            return;
        }
        let ordered_hosts = [first.min(second), first.max(second)];
        let incarnations = ordered_hosts.map(|host| self.hosts[host].incarnation);
        let limiter = &mut (self.network)
            .get_channel(plane, ordered_hosts[0], ordered_hosts[1])
            .limiter;
        limiter.take_if(|(known, _)| *known != incarnations);
        let (_, limiter) =
            limiter.get_or_insert((incarnations, RateLimiter::new(CONNECTION_LIMIT)));
        if !limiter.try_consume_tokens(self.now, 1) {
            return (self.queue)
                .push_event(limiter.get_ready_time(1), Event::OpenLink { plane, hosts });
        }
        for (from, to) in [(first, second), (second, first)] {
            let channel = self.network.get_channel(plane, from, to);
            channel.generation += 1;
            channel.is_open = true;
            channel.last_arrivals = Default::default();
            let arrival = self.transmit_event(self.now, plane, from, to, 0, LinkEvent::Opened);
            self.network.get_channel(plane, from, to).last_arrivals = [arrival; 3];
        }
    }

    /// Loses a suffix of the messages in flight. Each end notices at once or only much later.
    pub fn close_link(&mut self, plane: Plane, [first, second]: [HostIndex; 2]) {
        for (from, to) in [(first, second), (second, first)] {
            let channel = self.network.get_channel(plane, from, to);
            if !std::mem::take(&mut channel.is_open) {
                continue;
            }
            channel.drain_until = self.now + self.random.draw_scaled_duration(self.delta, 4);
            let connection = Connection {
                peer_host: from,
                generation: channel.generation,
            };
            if self.hosts[to].process.is_some() {
                let [sender, receiver] = [from, to].map(|host| &self.hosts[host]);
                // Otherwise the receiver itself gives up on a peer that it does not hear.
                let is_by_peer = !sender.stall.refuses_peer(receiver.get_validator())
                    && sender.health.partition_side == receiver.health.partition_side;
                // A running host answers the next write with a reset.
                let max_deltas = if is_by_peer && sender.process.is_some() {
                    2
                } else {
                    8
                };
                let time = self.now.max(receiver.clock.get_resume_time())
                    + self.random.draw_scaled_duration(max_deltas * self.delta, 6);
                let event = ProcessEvent::Link {
                    plane,
                    connection,
                    event: LinkEvent::Closed { is_by_peer },
                };
                self.schedule_process_event(to, time, event);
            }
        }
    }

    /// Sends `event`, which is written at `time`, if `host` has an open connection to `peer`.
    pub fn send_link_event(
        &mut self,
        host: HostIndex,
        time: Duration,
        plane: Plane,
        peer: ValidatorIndex,
        priority: usize,
        event: LinkEvent,
    ) {
        if let Some(connection) = self.get_connection(host, plane, peer)
            && self.is_connected(host, plane, connection.peer_host)
        {
            self.transmit_event(time, plane, host, connection.peer_host, priority, event);
        }
    }

    /// Returns the time of arrival.
    fn transmit_event(
        &mut self,
        time: Duration,
        plane: Plane,
        from: HostIndex,
        to: HostIndex,
        priority: usize,
        event: LinkEvent,
    ) -> Duration {
        let delay = match plane {
            Plane::Control => self.draw_control_delay(from, to),
            Plane::Bulk => self.draw_bulk_delay(from, to),
        };
        let channel = self.network.get_channel(plane, from, to);
        let arrival = channel.last_arrivals[priority].max(time + delay);
        channel.last_arrivals[priority] = arrival;
        let event = ProcessEvent::Link {
            plane,
            connection: Connection {
                peer_host: from,
                generation: channel.generation,
            },
            event,
        };
        self.schedule_process_event(to, arrival, event);
        arrival
    }

    fn draw_control_delay(&mut self, from: HostIndex, to: HostIndex) -> Duration {
        let max_delay = self.network.get_channel(Plane::Control, from, to).max_delay;
        let delay = match self.scenario.delay_profile {
            DelayProfile::Fast | DelayProfile::Uniform => self.random.draw_duration(max_delay),
            DelayProfile::Noisy => draw_noisy_delay(&mut self.random),
            DelayProfile::Main { noise_percent } => {
                draw_noisy_delay(&mut self.random) * noise_percent / 100
            }
            DelayProfile::Extreme if self.random.draw_percent(60) => Duration::ZERO,
            DelayProfile::Grouped if self.hosts[from].group == self.hosts[to].group => {
                Duration::ZERO
            }
            DelayProfile::NearByzantine
                if self.hosts[from].is_byzantine || self.hosts[to].is_byzantine =>
            {
                Duration::ZERO
            }
            DelayProfile::Extreme
            | DelayProfile::Maximal
            | DelayProfile::Grouped
            | DelayProfile::NearByzantine => max_delay,
        };
        match self.find_slow_control(from, to) {
            Some((until, max_extra_delay)) => {
                delay + (self.random.draw_duration(max_extra_delay)).min(until - self.now)
            }
            None => delay,
        }
    }

    /// Returns the end and the maximum extra delay of a breach of Δ on the channel.
    pub fn find_slow_control(
        &self,
        from: HostIndex,
        to: HostIndex,
    ) -> Option<(Duration, Duration)> {
        let (sender, receiver) = (&self.hosts[from], &self.hosts[to]);
        let egress = (sender.health.slow_control.as_ref())
            .filter(|slow| slow.receivers.contains(receiver.get_validator()));
        let ingress = (receiver.health.slow_control.as_ref())
            .filter(|slow| slow.senders.contains(sender.get_validator()));
        (egress.into_iter().chain(ingress))
            .find(|slow| self.now < slow.until)
            .map(|slow| (slow.until, slow.max_extra_delay))
    }

    fn draw_bulk_delay(&mut self, from: HostIndex, to: HostIndex) -> Duration {
        let is_slow = [from, to]
            .iter()
            .any(|&host| self.now < self.hosts[host].health.slow_bulk_until);
        let max_delay = if is_slow {
            MAX_SLOW_BULK_DELAY
        } else {
            self.network.get_channel(Plane::Bulk, from, to).max_delay
        };
        if let DelayProfile::Main { .. } = self.scenario.delay_profile {
            // `max_delay` is uniform up to `max_bulk_delay`.
            let link_delay = MAIN_MIN_BULK_DELAY
                + MAIN_BULK_SPREAD
                    .mul_f64(max_delay.div_duration_f64(self.scenario.max_bulk_delay))
                + self.random.draw_duration(MAIN_BULK_SPREAD)
                + self.draw_control_delay(from, to);
            let departure = self.hosts[from].skip_stolen_time(self.now);
            return self.hosts[to].skip_stolen_time(departure + link_delay) - self.now;
        }
        max_delay - self.random.draw_duration(max_delay / 4)
    }

    pub fn handle_link_event(
        &mut self,
        host: HostIndex,
        plane: Plane,
        connection: Connection,
        event: LinkEvent,
    ) {
        let peer = self.hosts[connection.peer_host].get_validator();
        let known_connection = self.get_connection(host, plane, peer);
        let channel = self.network.get_channel(plane, connection.peer_host, host);
        let is_current = channel.generation == connection.generation;
        let is_open = is_current && channel.is_open;
        let is_delivered = is_open || (is_current && self.now <= channel.drain_until);
        match event {
            LinkEvent::Opened if is_open => {
                if known_connection.is_some() {
                    self.set_connection(host, plane, peer, None);
                }
                self.set_connection(host, plane, peer, Some(connection));
            }
            _ if known_connection != Some(connection) => {}
            LinkEvent::Closed { is_by_peer } => {
                self.set_connection(host, plane, peer, None);
                if is_by_peer && plane == Plane::Control {
                    self.push_control_event(host, ControlEvent::ClosedByPeer(peer));
                }
            }
            LinkEvent::Control(frames) if is_delivered => {
                self.receive_control_packet(host, peer, frames);
            }
            LinkEvent::Bulk(frame) if is_delivered => {
                self.apply_bulk_input(host, Input::Peer(PeerEvent::Message(peer.into(), frame)));
            }
            LinkEvent::Opened | LinkEvent::Control(_) | LinkEvent::Bulk(_) => {}
        }
    }

    fn set_connection(
        &mut self,
        host: HostIndex,
        plane: Plane,
        peer: ValidatorIndex,
        connection: Option<Connection>,
    ) {
        self.get_process(host).connections[plane as usize][peer] = connection;
        match (plane, connection) {
            (Plane::Control, Some(connection)) => {
                self.record_reconnection(host, connection.peer_host);
                self.push_control_event(host, ControlEvent::Connected(peer));
            }
            (Plane::Control, None) => {
                self.push_control_event(host, ControlEvent::Disconnected(peer))
            }
            (Plane::Bulk, Some(Connection { peer_host, .. })) => {
                let round_trip = self.network.get_round_trip(plane, host, peer_host);
                self.apply_bulk_input(host, Input::Peer(PeerEvent::Connected(peer.into())));
                self.apply_bulk_input(host, Input::RoundTrip(peer.into(), round_trip));
            }
            (Plane::Bulk, None) => {
                self.apply_bulk_input(host, Input::Peer(PeerEvent::Disconnected(peer.into())));
            }
        }
    }

    /// Returns what the control mesh's probes would report: the round trip, unless one is overdue.
    pub fn measure_round_trip(
        &mut self,
        host: HostIndex,
        peer: ValidatorIndex,
    ) -> Option<Duration> {
        let peer_host = self.get_connection(host, Plane::Control, peer)?.peer_host;
        let stall = &self.hosts[peer_host].stall.span;
        let is_overdue = (stall.start + 2 * self.delta..stall.end).contains(&self.now)
            || !self.is_connected(host, Plane::Control, peer_host)
            || self.find_slow_control(host, peer_host).is_some()
            || self.find_slow_control(peer_host, host).is_some();
        (!is_overdue).then(|| match self.scenario.delay_profile {
            DelayProfile::Noisy | DelayProfile::Main { .. } | DelayProfile::NearByzantine => {
                self.draw_control_delay(host, peer_host) + self.draw_control_delay(peer_host, host)
            }
            _ => self.network.get_round_trip(Plane::Control, host, peer_host),
        })
    }
}
