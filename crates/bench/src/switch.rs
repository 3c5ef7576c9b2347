//! A packet switch between TUN devices, with a constant delay and independent random loss.
//!
//! It puts both below the kernel's TCP, which the shaping of [`crate::validator`] cannot, and needs no
//! `netem`. `scripts/lossy-network.sh` moves each device into the network namespace of one host.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use rand::distr::{Bernoulli, Distribution};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use vatrena_runtime::spawn_thread;

/// The kernel's default for a TUN device.
const MTU_BYTES: usize = 1_500;
/// Per source. A full queue leaves further packets in the device's own queue.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The packets that are read before the due ones are delivered.
const READ_BURST_COUNT: usize = 64;

/// The options of `vatrena-bench switch`.
#[derive(Args, Clone, Copy)]
pub struct SwitchOptions {
    /// Number of devices; `uplinkI` receives the packets for 192.0.2.(I + 1)
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..255))]
    host_count: u8,
    /// Only packets between hosts with indexes below this can be lost
    #[arg(long)]
    lossy_host_count: u8,
    /// One-way delay of every packet
    #[arg(long)]
    delay_ms: u32,
    /// Probability that a packet is lost, from 0 to 100
    #[arg(long)]
    loss_percent: f64,
}

struct Packet {
    due_time: Instant,
    destination: usize,
    bytes: Vec<u8>,
}

/// Creates the devices, prints `ready`, and forwards packets until a device fails or is deleted.
pub fn run_switch(options: SwitchOptions) -> Result<()> {
    let loss = Bernoulli::new(options.loss_percent / 100.0).with_context(|| {
        format!(
            "--loss-percent is {}, expected 0 to 100",
            options.loss_percent
        )
    })?;
    let devices = (0..options.host_count)
        .map(|index| {
            create_device(index).with_context(|| format!("cannot create device uplink{index}"))
        })
        .collect::<Result<Arc<[_]>>>()?;
    println!("ready");
    let (sender, results) = channel();
    for source in 0..devices.len() {
        let (devices, sender) = (devices.clone(), sender.clone());
        spawn_thread("switch", move || {
            _ = sender.send(forward_packets(&devices, source, options, loss));
        })?;
    }
    results.recv()?.context("cannot forward packets")
}

fn create_device(index: u8) -> io::Result<File> {
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK);
    let device = options.open("/dev/net/tun")?;
    // SAFETY: `ifreq` consists of integers and raw pointers, for which zero is valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (character, byte) in (request.ifr_name.iter_mut()).zip(format!("uplink{index}").bytes()) {
        *character = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: `TUNSETIFF` reads and writes one `ifreq`.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } {
        0 => Ok(device),
        _ => Err(io::Error::last_os_error()),
    }
}

fn forward_packets(
    devices: &[File],
    source: usize,
    options: SwitchOptions,
    loss: Bernoulli,
) -> io::Result<()> {
    let delay = Duration::from_millis(options.delay_ms.into());
    let mut queue = VecDeque::<Packet>::new();
    let mut buffer = [0; MTU_BYTES];
    loop {
        while let Some(packet) = queue.pop_front_if(|packet| packet.due_time <= Instant::now()) {
            // A device that is down drops the packet, as a link does.
            _ = (&devices[packet.destination]).write(&packet.bytes);
        }
        let timeout = (queue.front()).map(|packet| packet.due_time - Instant::now());
        if queue.len() >= MAX_QUEUED_BYTES / MTU_BYTES {
            thread::sleep(timeout.unwrap_or_default());
            continue;
        }
        wait_until_readable(&devices[source], timeout)?;
        for _ in 0..READ_BURST_COUNT {
            let bytes = match (&devices[source]).read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => &buffer[..result?],
            };
            let Some(destination) = get_destination(bytes).filter(|&index| index < devices.len())
            else {
                continue;
            };
            let is_lossy_path = source.max(destination) < options.lossy_host_count.into();
            if !(is_lossy_path && loss.sample(&mut rand::rng())) {
                queue.push_back(Packet {
                    due_time: Instant::now() + delay,
                    destination,
                    bytes: bytes.to_vec(),
                });
            }
        }
    }
}

fn wait_until_readable(device: &File, timeout: Option<Duration>) -> io::Result<()> {
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    let mut descriptors = [PollFd::new(device, PollFlags::IN)];
    rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()))?;
    Ok(())
}

/// Returns the index of the host that an IPv4 packet addresses.
fn get_destination(packet: &[u8]) -> Option<usize> {
    match (packet.first()? >> 4, packet.get(16..20)?) {
        (4, &[192, 0, 2, host_number]) => usize::from(host_number).checked_sub(1),
        _ => None,
    }
}
