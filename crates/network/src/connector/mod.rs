//! Dialing, accepting and authentication, on a thread of their own.
//!
//! Anyone who reaches the port can cause this work, so none of it runs on the thread of the mesh. The
//! mesh only exchanges the final verdict, before which neither side sends a frame. So every frame
//! arrives on a socket that the mesh already polls, as its barriers require.

mod address;
mod admission;
mod dial_proof;
mod handshake;
mod worker;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use mio::Poll;
use mio::net::TcpListener;
use vatrena_runtime::{ThreadHandle, spawn_thread};

pub(crate) use self::handshake::Authenticated;
use self::worker::{WAKER_TOKEN, Worker};
use crate::config::MeshConfig;
use crate::error::{BindError, ConnectionError};
use crate::hooks::LinkLayer;
use crate::mesh::Waker;
use crate::socket::bind_listener;

pub(crate) enum HandshakeOutcome {
    Authenticated(Authenticated),
    DialFailed { peer: usize, error: ConnectionError },
}

enum Command {
    Dial {
        peer: usize,
        time: Instant,
    },
    LogFailure {
        peer: usize,
        address: SocketAddr,
        error: ConnectionError,
    },
    Stop,
}

/// The sending end of the outcomes. It holds at most one per peer, however long the mesh stalls.
struct OutcomeSender {
    sender: Sender<(usize, HandshakeOutcome)>,
    is_queued: Arc<[AtomicBool]>,
    mesh_waker: Waker,
}

impl OutcomeSender {
    /// Returns false, and drops `outcome`, if the mesh has not taken the peer's previous one.
    fn send_outcome(&self, peer: usize, outcome: HandshakeOutcome) -> bool {
        let is_urgent = matches!(outcome, HandshakeOutcome::Authenticated(_));
        let is_sent = !self.is_queued[peer].swap(true, Ordering::AcqRel)
            && self.sender.send((peer, outcome)).is_ok();
        if is_urgent {
            self.mesh_waker.wake();
        }
        is_sent
    }
}

/// What one handshake thread passes on to the next.
#[derive(Default)]
pub(crate) struct Resources {
    listener: Option<TcpListener>,
    pub(crate) link_layer: Option<Box<dyn LinkLayer>>,
}

/// The mesh's handle of the handshake thread. Dropping it closes the listener.
pub(crate) struct Connector {
    local_address: Option<SocketAddr>,
    commands: Sender<Command>,
    outcomes: Receiver<(usize, HandshakeOutcome)>,
    is_queued: Arc<[AtomicBool]>,
    waker: mio::Waker,
    thread: Option<ThreadHandle<Resources>>,
}

impl Connector {
    pub(crate) fn start(
        config: &MeshConfig,
        link_layer: Option<Box<dyn LinkLayer>>,
        mesh_waker: Waker,
    ) -> Result<Self, BindError> {
        let bind = |address| {
            bind_listener(address, config).map_err(|source| BindError::Listen { address, source })
        };
        let listener = config.listen_address.map(bind).transpose()?;
        Self::start_thread(
            config,
            Resources {
                listener,
                link_layer,
            },
            mesh_waker,
            |_| true,
        )
    }

    /// Abandons all handshakes, and continues with `config` on the same listener.
    pub(crate) fn restart(
        &mut self,
        config: &MeshConfig,
        mesh_waker: Waker,
        needs_dial: impl Fn(usize) -> bool,
    ) -> Result<(), BindError> {
        *self = Self::start_thread(config, self.stop_thread(), mesh_waker, needs_dial)?;
        Ok(())
    }

    pub(crate) fn stop_thread(&mut self) -> Resources {
        self.send_command(Command::Stop);
        // A panic of the thread has already been printed.
        self.thread
            .take()
            .and_then(|thread| thread.join().ok())
            .unwrap_or_default()
    }

    fn start_thread(
        config: &MeshConfig,
        Resources {
            listener,
            link_layer,
        }: Resources,
        mesh_waker: Waker,
        needs_dial: impl Fn(usize) -> bool,
    ) -> Result<Self, BindError> {
        let local_address = listener.as_ref().and_then(|entry| entry.local_addr().ok());
        let poll = Poll::new()?;
        let waker = mio::Waker::new(poll.registry(), WAKER_TOKEN)?;
        let ((commands, command_receiver), (sender, outcomes)) = (channel(), channel());
        let is_queued: Arc<[_]> = config
            .peers
            .iter()
            .map(|_| AtomicBool::new(false))
            .collect();
        let outcome_sender = OutcomeSender {
            sender,
            is_queued: is_queued.clone(),
            mesh_waker,
        };
        let worker = Worker::new(
            config.clone(),
            poll,
            listener,
            link_layer,
            outcome_sender,
            needs_dial,
        )?;
        let thread = spawn_thread(&format!("{}-connect", config.plane), move || {
            worker.run_until_stopped(&command_receiver)
        })?;
        Ok(Self {
            local_address,
            commands,
            outcomes,
            is_queued,
            waker,
            thread: Some(thread),
        })
    }

    pub(crate) fn get_local_address(&self) -> Option<SocketAddr> {
        self.local_address
    }

    pub(crate) fn pop_outcome(&mut self) -> Option<HandshakeOutcome> {
        let (peer, outcome) = self.outcomes.try_recv().ok()?;
        self.is_queued[peer].store(false, Ordering::Release);
        Some(outcome)
    }

    /// Dials `peer` at `time`, if this side is the dialer.
    pub(crate) fn schedule_dial(&self, peer: usize, time: Instant) {
        self.send_command(Command::Dial { peer, time });
    }

    /// Logs a refusal by either side, within the handshake thread's rate of warnings.
    pub(crate) fn log_failure(&self, stream: &Authenticated, error: ConnectionError) {
        self.send_command(Command::LogFailure {
            peer: stream.peer,
            address: stream.transport.remote_address,
            error,
        });
    }

    fn send_command(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            (self.waker.wake()).expect("a write to an open event descriptor succeeds");
        }
    }
}

impl Drop for Connector {
    fn drop(&mut self) {
        self.stop_thread();
    }
}
