//! TCP connections: ordered, delayed byte streams with a receive window.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Read as _},
    time::Duration,
};

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};
use rustix::io::Errno;

use crate::{
    HostId, Kernel,
    descriptors::{Kind, ObjectId},
    scheduler::Event,
    trap::Call,
};

/// The bytes that may be written, but not yet read by the peer.
pub(crate) const WINDOW_BYTES: usize = 16 << 20;
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// A host and a port.
pub(crate) type Endpoint = (HostId, u16);

#[derive(Default)]
pub(crate) struct Network {
    pub listeners: BTreeMap<Endpoint, ObjectId>,
    socket_count: u16,
}

impl Network {
    pub fn allocate_port(&mut self) -> u16 {
        self.socket_count = self.socket_count.wrapping_add(1);
        FIRST_EPHEMERAL_PORT | self.socket_count
    }
}

pub(crate) struct Socket {
    pub local: Endpoint,
    pub remote: Option<Endpoint>,
    /// The other end, once the connection is established.
    pub peer: Option<ObjectId>,
    /// The connections that a listener has not accepted yet.
    pub backlog: VecDeque<ObjectId>,
    pub input: VecDeque<u8>,
    pub error: Option<Errno>,
    pub free_window_bytes: usize,
    pub sent_segment_count: u32,
    pub received_segment_count: u32,
    has_input_ended: bool,
    /// When the last sent segment arrives.
    last_arrival: Duration,
}

pub(crate) enum Payload {
    Connect { source_port: u16 },
    Accept,
    Data(Vec<u8>),
    Finish,
    Reset,
}

pub(crate) struct Segment {
    source_host: HostId,
    source: ObjectId,
    endpoint: Endpoint,
    /// `None` until the connection is established.
    destination: Option<ObjectId>,
    payload: Payload,
}

impl Socket {
    pub fn new(local: Endpoint) -> Box<Self> {
        Box::new(Self {
            local,
            remote: None,
            peer: None,
            backlog: VecDeque::new(),
            input: VecDeque::new(),
            error: None,
            free_window_bytes: WINDOW_BYTES,
            sent_segment_count: 0,
            received_segment_count: 0,
            has_input_ended: false,
            last_arrival: Duration::ZERO,
        })
    }

    pub fn get_readiness(&self) -> i32 {
        let conditions = [
            (!self.input.is_empty() || !self.backlog.is_empty(), EPOLLIN),
            (self.peer.is_some() && self.free_window_bytes > 0, EPOLLOUT),
            (self.has_input_ended, EPOLLIN | EPOLLRDHUP),
            (
                self.error.is_some(),
                EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP | EPOLLERR,
            ),
        ];
        let met_conditions = conditions.into_iter().filter(|&(is_met, _)| is_met);
        met_conditions.fold(0, |readiness, (_, events)| readiness | events)
    }
}

impl Kernel {
    pub(crate) fn get_socket(&mut self, object: ObjectId) -> io::Result<&mut Socket> {
        match self.descriptors.get_kind(object)? {
            Kind::Socket(socket) => Ok(socket),
            _ => Err(Errno::NOTSOCK.into()),
        }
    }

    pub(crate) fn read_socket(&mut self, call: Call) -> io::Result<u64> {
        let socket = self.get_socket(self.descriptors.find_object(call.get_integer(0))?)?;
        if socket.input.is_empty() && !socket.has_input_ended {
            return Err(socket.error.unwrap_or(Errno::AGAIN).into());
        }
        let is_peek =
            call.number == libc::SYS_recvfrom && call.get_integer(3) & libc::MSG_PEEK != 0;
        let (front, back) = socket.input.as_slices();
        let (mut input, mut read_bytes) = (front.chain(back), 0);
        for (address, length) in call.list_buffers() {
            let length = length.min(socket.input.len() - read_bytes);
            input.read_exact(address.get_buffer(length))?;
            read_bytes += length;
        }
        if !is_peek {
            socket.input.drain(..read_bytes);
            if let Some(peer) = socket.peer {
                self.open_window(peer, read_bytes);
            }
        }
        Ok(read_bytes as u64)
    }

    fn open_window(&mut self, sender: ObjectId, size_bytes: usize) {
        if let Ok(socket) = self.get_socket(sender) {
            socket.free_window_bytes += size_bytes;
            if socket.free_window_bytes == size_bytes {
                self.notify_pollers(sender);
            }
        }
    }

    pub(crate) fn write_socket(&mut self, call: Call) -> io::Result<u64> {
        let object = self.descriptors.find_object(call.get_integer(0))?;
        let socket = self.get_socket(object)?;
        if socket.error.is_some() || socket.get_readiness() & EPOLLOUT == 0 {
            return Err(socket.error.unwrap_or(Errno::AGAIN).into());
        }
        let mut bytes = call.gather_bytes();
        bytes.truncate(socket.free_window_bytes);
        let written_bytes = bytes.len();
        socket.free_window_bytes -= written_bytes;
        socket.sent_segment_count += 1;
        self.send_payload(object, Payload::Data(bytes))?;
        Ok(written_bytes as u64)
    }

    /// Does nothing if `object` is no socket.
    pub(crate) fn close_socket(&mut self, object: ObjectId) {
        let Ok(socket) = self.get_socket(object) else {
            return;
        };
        let (local, backlog) = (socket.local, std::mem::take(&mut socket.backlog));
        let payload = if socket.input.is_empty() {
            Payload::Finish
        } else {
            Payload::Reset
        };
        // An unconnected socket has no one to notify.
        _ = self.send_payload(object, payload);
        if self.network.listeners.get(&local) == Some(&object) {
            self.network.listeners.remove(&local);
        }
        backlog
            .into_iter()
            .for_each(|connection| self.close_object(connection));
    }

    pub(crate) fn send_payload(&mut self, source: ObjectId, payload: Payload) -> io::Result<()> {
        let socket = self.get_socket(source)?;
        let segment = Segment {
            source_host: socket.local.0,
            source,
            endpoint: socket.remote.ok_or(Errno::NOTCONN)?,
            destination: socket.peer,
            payload,
        };
        let last_arrival = socket.last_arrival;
        self.get_socket(source)?.last_arrival = self.send_segment(segment, last_arrival);
        Ok(())
    }

    /// Returns when the segment arrives, which is not before `min_arrival`.
    fn send_segment(&mut self, segment: Segment, min_arrival: Duration) -> Duration {
        if self.hosts[segment.source_host.0].unpowered_until > self.now {
            return min_arrival;
        }
        let link = self
            .get_link(segment.source_host, segment.endpoint.0)
            .clone();
        let arrival =
            min_arrival.max(self.now.max(link.blocked_until) + self.draw_duration(link.delays));
        self.scheduler
            .schedule_event(arrival, Event::Deliver(segment));
        arrival
    }

    pub(crate) fn deliver_segment(&mut self, segment: Segment) {
        let unpowered_until = self.get_host(segment.endpoint.0).unpowered_until;
        if unpowered_until > self.now {
            // The sender retransmits until the host answers.
            self.scheduler
                .schedule_event(unpowered_until, Event::Deliver(segment));
            return;
        }
        let destination = match segment.payload {
            Payload::Connect { .. } => self.network.listeners.get(&segment.endpoint).copied(),
            _ => segment.destination,
        };
        let Some((object, Ok(socket))) =
            destination.map(|object| (object, self.get_socket(object)))
        else {
            return self.refuse_segment(&segment);
        };
        match segment.payload {
            Payload::Connect { source_port } => {
                self.establish_connection(object, &segment, source_port)
            }
            _ if socket.error.is_some() => {}
            Payload::Accept => socket.peer = Some(segment.source),
            Payload::Data(bytes) => {
                socket.input.extend(&bytes);
                socket.received_segment_count += 1;
            }
            Payload::Finish => socket.has_input_ended = true,
            Payload::Reset if socket.peer.is_none() => socket.error = Some(Errno::CONNREFUSED),
            Payload::Reset => socket.error = Some(Errno::CONNRESET),
        }
        self.notify_pollers(object);
    }

    fn establish_connection(&mut self, listener: ObjectId, request: &Segment, source_port: u16) {
        let mut socket = Socket::new(request.endpoint);
        socket.remote = Some((request.source_host, source_port));
        socket.peer = Some(request.source);
        let object = self.descriptors.create_object(Kind::Socket(socket));
        self.send_payload(object, Payload::Accept)
            .expect("the socket is connected");
        self.get_socket(listener)
            .expect("the listener exists")
            .backlog
            .push_back(object);
    }

    fn refuse_segment(&mut self, segment: &Segment) {
        if !matches!(segment.payload, Payload::Reset) {
            let reset = Segment {
                source_host: segment.endpoint.0,
                source: segment.source,
                endpoint: (segment.source_host, 0),
                destination: Some(segment.source),
                payload: Payload::Reset,
            };
            self.send_segment(reset, self.now);
        }
    }
}
