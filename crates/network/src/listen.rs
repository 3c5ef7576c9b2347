//! Listening sockets that work on hosts with either address family.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

const LISTEN_BACKLOG: i32 = 4096;

/// Returns a non-blocking listener. `[::]` accepts IPv4 too, whatever `net.ipv6.bindv6only` says,
/// and means `0.0.0.0` on a kernel without IPv6.
pub fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    bind_with_options(address, |_, _| Ok(()))
}

/// `set_options` gets the unbound socket and the address to which it will be bound.
pub(crate) fn bind_with_options(
    mut address: SocketAddr,
    set_options: impl FnOnce(&Socket, SocketAddr) -> io::Result<()>,
) -> io::Result<TcpListener> {
    let create_socket = |address| {
        Socket::new(
            Domain::for_address(address),
            Type::STREAM.nonblocking(),
            None,
        )
    };
    let socket = match create_socket(address) {
        Err(error)
            if address.ip().is_unspecified()
                && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
        {
            address.set_ip(Ipv4Addr::UNSPECIFIED.into());
            create_socket(address)?
        }
        result => result?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    set_options(&socket, address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}
