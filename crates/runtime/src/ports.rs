//! Port ranges for local networks that share a machine, such as those of tests and benchmarks.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use anyhow::{Context, Result};

/// Below Linux's ephemeral ports, which outgoing connections could take first.
const SEARCH_RANGE: Range<u16> = 16_000..32_000;

/// Ranges are reserved in units of this many ports.
const SLOT_PORT_COUNT: u16 = 32;

/// Loopback ports that were free, and that no other reservation takes until this is dropped, not
/// even while a validator is down.
pub struct PortReservation {
    pub base_port: u16,
    /// One abstract socket name per slot. The kernel releases them when the process exits.
    _slot_locks: Vec<UnixListener>,
}

impl PortReservation {
    pub fn reserve_ports(port_count: u16) -> Result<Self> {
        (SEARCH_RANGE.start..SEARCH_RANGE.end.saturating_sub(port_count))
            .step_by(SLOT_PORT_COUNT.into())
            .find_map(|base_port| Self::try_reserve(base_port..base_port + port_count).ok())
            .with_context(|| {
                format!("no {port_count} consecutive ports are free in {SEARCH_RANGE:?}")
            })
    }

    fn try_reserve(mut ports: Range<u16>) -> std::io::Result<Self> {
        let lock_slot = |port| {
            UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!(
                "vatrena-ports-{port}"
            ))?)
        };
        let slots = ports.clone().step_by(SLOT_PORT_COUNT.into());
        let reservation = Self {
            base_port: ports.start,
            _slot_locks: slots.map(lock_slot).collect::<Result<_, _>>()?,
        };
        ports.try_for_each(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(drop))?;
        Ok(reservation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_do_not_overlap_although_no_port_is_bound() {
        let [first, second] = [80, 80].map(|count| PortReservation::reserve_ports(count).unwrap());
        assert!(first.base_port.abs_diff(second.base_port) >= 80);
    }
}
