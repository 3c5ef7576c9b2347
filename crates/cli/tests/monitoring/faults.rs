//! Faults that a signal cannot cause: one hung thread, slow links, and Byzantine messages.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, ptr};

use bytes::{Buf, Bytes};
use socket2::{SockFilter, SockRef};
use vatrena_consensus::{Message, SignedProposal};
use vatrena_network::{
    FilterOutput, Frame, FrameFilter, Link, LinkLayer, MeshHooks, Plane, Priority, Socket,
};
use vatrena_node::key_file::read_secret_key;
use vatrena_node::{Hooks, Node};
use vatrena_replica::control_plane::{ControlChannel, ControlFrame};
use vatrena_replica::routing::Channel;
use vatrena_types::{Batch, BlockRef, Digest, Height, Proposal, Signer};

use crate::harness::Process;
use crate::harness::cluster::Cluster;
use crate::network::get_node_name;

const FLOOD_FRAME_BYTES: usize = 512 << 10;
const QUEUE_GROWTH_DIVISOR: u32 = 5;
const TIMER_INTERVAL: Duration = Duration::from_millis(20);

/// One thread of a child process, which does not run until this is dropped.
pub struct HungThread(libc::pid_t);

impl HungThread {
    pub fn stop_thread(process: &Process, name: &str) -> Self {
        let tasks = fs::read_dir(format!("/proc/{}/task", process.get_pid())).unwrap();
        let task = (tasks.map(|entry| entry.unwrap().path()))
            .find(|path| {
                fs::read_to_string(path.join("comm")).is_ok_and(|text| text.trim() == name)
            })
            .unwrap_or_else(|| panic!("no thread is named {name}"));
        let thread = Self(task.file_name().unwrap().to_str().unwrap().parse().unwrap());
        assert!(thread.send_request(libc::PTRACE_SEIZE));
        thread.run_to_stop(libc::PTRACE_INTERRUPT);
        thread
    }

    /// Lets the thread run until it is in a call that syncs a file.
    pub fn advance_to_sync(&self) {
        let is_in_sync = || {
            let text = fs::read_to_string(format!("/proc/{}/syscall", self.0)).unwrap();
            let number = text.split(' ').next().unwrap().parse().ok();
            [Some(libc::SYS_fsync), Some(libc::SYS_fdatasync)].contains(&number)
        };
        crate::harness::wait_until("the thread syncs a file", || {
            self.run_to_stop(libc::PTRACE_SYSCALL);
            is_in_sync()
        });
    }

    fn send_request(&self, request: libc::c_uint) -> bool {
        let null = ptr::null_mut::<libc::c_void>();
        // SAFETY: none of the requests used here reads or writes through its arguments.
        unsafe { libc::ptrace(request, self.0, null, null) == 0 }
    }

    fn run_to_stop(&self, request: libc::c_uint) {
        assert!(self.send_request(request));
        // SAFETY: `waitpid` accepts a null status.
        let stopped_id = unsafe { libc::waitpid(self.0, ptr::null_mut(), libc::__WALL) };
        assert_eq!(stopped_id, self.0);
    }
}

impl Drop for HungThread {
    fn drop(&mut self) {
        self.send_request(libc::PTRACE_DETACH);
    }
}

/// The state of one plane's links. It applies to what the validator sends.
#[derive(Default)]
pub struct LinkFaults {
    pub delay_ms: AtomicU64,
    /// The only peers to which `delay_ms` applies.
    pub delayed_peers: Mutex<Option<Vec<usize>>>,
    /// From this time the delay grows steadily, as on a link that is slower than its traffic.
    pub queue_start_time: Mutex<Option<Instant>>,
    pub is_cut: AtomicBool,
    /// Applies to input instead, and lasts as long as the connection.
    pub loses_segments: AtomicBool,
}

#[derive(Default)]
pub struct MessageFaults {
    pub equivocates: AtomicBool,
    pub sends_invalid_messages: AtomicBool,
    /// Sends validator 0 a rival before each batch, so that the rival cannot arrive after assembly.
    pub forks_lane: AtomicBool,
    /// Sends validator 0 a stream of large frames for its execution subsystem.
    pub floods_execution: AtomicBool,
}

/// A validator that runs in the test's process, with faults that can be switched on.
pub struct FaultyValidator {
    pub control: Arc<LinkFaults>,
    pub bulk: Arc<LinkFaults>,
    pub messages: Arc<MessageFaults>,
    node: Option<Node>,
}

impl FaultyValidator {
    pub fn start_node(cluster: &Cluster, index: usize) -> Self {
        let directory = cluster.get_path(get_node_name(index));
        let key = read_secret_key(&directory.join("node.key")).unwrap();
        let signer = Signer::new(Arc::new(cluster.read_genesis().build_committee()), key).unwrap();
        let (control, bulk, messages): (Arc<LinkFaults>, Arc<LinkFaults>, Arc<MessageFaults>) =
            Default::default();
        let create_hooks = |plane, links: &Arc<LinkFaults>| MeshHooks {
            link_layer: Some(Box::new(FaultyLink::new(links.clone()))),
            frame_filter: Some(Box::new(FaultyFilter {
                plane,
                signer: signer.clone(),
                faults: messages.clone(),
                timer: Instant::now(),
            })),
        };
        let hooks = Hooks {
            control: create_hooks(Plane::Control, &control),
            bulk: create_hooks(Plane::Bulk, &bulk),
            ..Hooks::default()
        };
        Self {
            node: Some(Node::start_threads(&directory, hooks).unwrap()),
            control,
            bulk,
            messages,
        }
    }
}

impl Drop for FaultyValidator {
    fn drop(&mut self) {
        _ = self.node.take().unwrap().stop_threads();
    }
}

struct FaultyLink {
    faults: Arc<LinkFaults>,
    peer: Option<usize>,
    /// Written bytes, with the time at which they enter the socket.
    delayed: VecDeque<(Instant, Bytes)>,
}

impl FaultyLink {
    fn new(faults: Arc<LinkFaults>) -> Self {
        Self {
            faults,
            peer: None,
            delayed: VecDeque::new(),
        }
    }
}

impl LinkLayer for FaultyLink {
    fn open_link(&mut self, _: Instant, _: Plane, peer: usize) -> Option<Box<dyn Link>> {
        let link = Self {
            peer: Some(peer),
            ..Self::new(self.faults.clone())
        };
        (!self.faults.is_cut.load(Relaxed)).then(|| Box::new(link) as _)
    }
}

/// Makes the kernel drop a random eighth of the segments that arrive for `socket`.
fn drop_random_segments(socket: &Socket) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, SKF_AD_OFF, SKF_AD_RANDOM};
    SockRef::from(socket).attach_filter(&[
        SockFilter::new(
            (BPF_LD | BPF_ABS) as u16,
            0,
            0,
            (SKF_AD_OFF + SKF_AD_RANDOM) as u32,
        ),
        SockFilter::new((BPF_JMP | BPF_JSET) as u16, 1, 0, 0b111),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ])
}

impl Link for FaultyLink {
    fn write(
        &mut self,
        now: Instant,
        socket: &mut Socket,
        buffers: &[IoSlice<'_>],
    ) -> io::Result<usize> {
        if self.faults.loses_segments.load(Relaxed) {
            drop_random_segments(socket)?;
        }
        let queue_start_time = self.faults.queue_start_time.lock().unwrap().unwrap_or(now);
        let is_delayed = (self.faults.delayed_peers.lock().unwrap().as_ref())
            .is_none_or(|peers| self.peer.is_some_and(|peer| peers.contains(&peer)));
        let delay =
            Duration::from_millis(u64::from(is_delayed) * self.faults.delay_ms.load(Relaxed))
                + (now - queue_start_time) / QUEUE_GROWTH_DIVISOR;
        if self.faults.is_cut.load(Relaxed) {
            return Err(ErrorKind::ConnectionReset.into());
        } else if delay.is_zero() && self.delayed.is_empty() {
            return socket.write_vectored(buffers);
        }
        let bytes: Bytes = buffers
            .iter()
            .flat_map(|buffer| buffer.iter().copied())
            .collect();
        let byte_count = bytes.len();
        self.delayed.push_back((now + delay, bytes));
        Ok(byte_count)
    }

    fn advance(&mut self, now: Instant, socket: &mut Socket) -> io::Result<()> {
        while let Some((_, bytes)) = self.delayed.front_mut().filter(|(time, _)| *time <= now) {
            let byte_count = socket.write(bytes)?;
            bytes.advance(byte_count);
            self.delayed.pop_front_if(|(_, bytes)| bytes.is_empty());
        }
        Ok(())
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        self.delayed.front().map(|(time, _)| *time)
    }
}

struct FaultyFilter {
    plane: Plane,
    signer: Signer,
    faults: Arc<MessageFaults>,
    timer: Instant,
}

impl FaultyFilter {
    /// Returns a second signature for the round of the proposal in `bytes`, if it is one.
    fn create_rival_proposal(&self, bytes: Bytes) -> Option<Bytes> {
        let validator_count = self.signer.get_committee().get_size();
        let frame = ControlFrame::decode(bytes)
            .filter(|frame| frame.channel == ControlChannel::Consensus)?;
        let Message::Proposal { header, .. } =
            Message::decode_bounded(&frame.payload, validator_count).ok()?
        else {
            return None;
        };
        let block = BlockRef {
            hash: Digest([1; 32]),
            ..header.get_ref()
        };
        let echo = Message::Echo {
            proposal: SignedProposal {
                block,
                signature: self.signer.sign_statement(&Proposal(block)),
            },
            finalized_height: Height(0),
            fast_vote: None,
        };
        let payload = echo.encode_bounded(validator_count).unwrap().into();
        Some(ControlFrame { payload, ..frame }.encode())
    }

    /// Returns a second batch for the height of the batch in `bytes`, if it is one.
    fn create_rival_batch(&self, bytes: Bytes) -> Option<Bytes> {
        let payload = (bytes[0] == Channel::Lanes as u8).then(|| bytes.slice(1..))?;
        let vatrena_lanes::Message::Batch { bytes, .. } =
            vatrena_lanes::Message::decode(payload).ok()?
        else {
            return None;
        };
        let batch = Batch::decode(bytes).unwrap();
        let (header, transactions) = (batch.get_header(), [batch.get_transactions(); 2].concat());
        let rival = Batch::seal_transactions(
            &self.signer,
            header.height,
            header.get_parent_id().digest,
            transactions,
        );
        let message = vatrena_lanes::Message::Batch {
            routes: None,
            bytes: rival.get_bytes().clone(),
        };
        let mut frame = vec![Channel::Lanes as u8];
        let body = message.encode_parts(&mut frame);
        frame.extend(body);
        Some(frame.into())
    }
}

impl FrameFilter for FaultyFilter {
    fn filter_outbound(
        &mut self,
        _: Instant,
        peer: usize,
        priority: Priority,
        frame: Frame,
        output: &mut FilterOutput,
    ) {
        let (faults, bytes) = (&self.faults, frame.to_bytes());
        if self.plane == Plane::Bulk
            && peer == 0
            && faults.forks_lane.load(Relaxed)
            && let Some(rival) = self.create_rival_batch(bytes.clone())
        {
            output.send_frame(peer, priority, rival.into());
        }
        output.send_frame(peer, priority, frame);
        let addition = match self.plane {
            Plane::Control if faults.equivocates.load(Relaxed) => self.create_rival_proposal(bytes),
            Plane::Control if faults.sends_invalid_messages.load(Relaxed) => {
                Some(Bytes::from_static(b"\xff"))
            }
            _ => None,
        };
        if let Some(bytes) = addition {
            output.send_frame(peer, priority, bytes.into());
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        (self.plane == Plane::Bulk && self.faults.floods_execution.load(Relaxed))
            .then_some(self.timer)
    }

    fn handle_timeout(&mut self, now: Instant, output: &mut FilterOutput) {
        self.timer = now + TIMER_INTERVAL;
        let bytes = Bytes::from(vec![Channel::Execution as u8; FLOOD_FRAME_BYTES]);
        output.send_frame(0, Priority::CatchUp, bytes.into());
    }
}
