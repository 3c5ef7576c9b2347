//! The options of every socket of a mesh.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use socket2::SockRef;
use tracing::info;

use crate::config::{MeshConfig, Plane};
use crate::congestion::select_cubic;

/// Unsent bytes that the kernel accepts. The rest stays in the send queue, where a higher priority
/// can overtake it, and where it is still paced when the peer opens its window.
const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// Takes a whole state exchange at once on a new connection, before the kernel has tuned the
/// buffer. The kernel caps it at `net.core.wmem_max`, and then doubles it.
const CONTROL_SEND_BUFFER_BYTES: usize = 512 << 10;
/// `TC_PRIO_INTERACTIVE`, the highest priority that needs no privilege. It selects the first band of
/// the host's own queueing discipline, which the DSCP alone does not.
const CONTROL_SOCKET_PRIORITY: u32 = 6;

/// Sets the options of a socket whose local or remote address is `address`.
pub(crate) fn configure_socket(
    socket: &SockRef<'_>,
    address: SocketAddr,
    config: &MeshConfig,
) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    select_cubic(socket);
    set_traffic_class(socket, address, config)?;
    match config.plane {
        Plane::Control => socket.set_send_buffer_size(CONTROL_SEND_BUFFER_BYTES),
        Plane::Bulk => socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES),
    }
}

/// Selects the queues that the packets of the socket take, in this host and in routers.
pub(crate) fn set_traffic_class(
    socket: &SockRef<'_>,
    address: SocketAddr,
    config: &MeshConfig,
) -> io::Result<()> {
    let traffic_class = u32::from(config.dscp) << 2;
    match address.ip().to_canonical().is_ipv4() {
        true => socket.set_tos_v4(traffic_class)?,
        false => socket.set_tclass_v6(traffic_class)?,
    }
    match config.plane {
        Plane::Control => socket.set_priority(CONTROL_SOCKET_PRIORITY),
        Plane::Bulk => Ok(()),
    }
}

/// Sets the options that let a peer occupy more memory, once it has proven its key.
pub(crate) fn configure_authenticated_socket(
    socket: &SockRef<'_>,
    config: &MeshConfig,
) -> io::Result<()> {
    match config.plane {
        Plane::Control => grow_receive_buffer(socket, config.control_receive_buffer_bytes),
        Plane::Bulk => Ok(()),
    }
}

/// Has the kernel tune the receive buffer up to `size_bytes` at once, within `net.ipv4.tcp_rmem`. It does
/// so for twice a low-water mark, and keeps the size when the mark is reset. `SO_RCVBUF` would end the
/// tuning, at a size that is 416 KiB by default.
fn grow_receive_buffer(socket: &SockRef<'_>, size_bytes: usize) -> io::Result<()> {
    for mark_bytes in [
        libc::c_int::try_from(size_bytes / 2).unwrap_or(libc::c_int::MAX),
        1,
    ] {
        // SAFETY: the kernel reads one `c_int`, which is the type of `mark_bytes`.
        let result = unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                (&raw const mark_bytes).cast(),
                size_of_val(&mark_bytes) as libc::socklen_t,
            )
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Grows the buffers of a configured control socket, and logs if the kernel caps them.
pub(crate) fn check_buffer_sizes(socket: &SockRef<'_>, config: &MeshConfig) -> io::Result<()> {
    configure_authenticated_socket(socket, config)?;
    let (send_bytes, receive_bytes) = (socket.send_buffer_size()?, socket.recv_buffer_size()?);
    if send_bytes < CONTROL_SEND_BUFFER_BYTES || receive_bytes < config.control_receive_buffer_bytes
    {
        info!(
            send_bytes,
            receive_bytes,
            "net.core.wmem_max or net.ipv4.tcp_rmem caps the control sockets, so a short stall can \
             close connections; install deploy/90-vatrena.conf"
        );
    }
    Ok(())
}
