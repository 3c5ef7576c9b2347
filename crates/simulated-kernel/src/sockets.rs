//! The system calls that create, connect and inspect IPv4 stream sockets.

use std::{io, net::Ipv4Addr};

use rustix::io::Errno;

use crate::{
    Kernel,
    descriptors::Kind,
    tcp::{Endpoint, Payload, Socket, WINDOW_BYTES},
    trap::{Address, Call},
};

const SEGMENT_BYTES: u32 = 1_448;

impl Kernel {
    pub(crate) fn open_socket(&mut self, call: Call) -> io::Result<u64> {
        let socket_type = call.get_integer(1) & !(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC);
        if (call.get_integer(0), socket_type) != (libc::AF_INET, libc::SOCK_STREAM) {
            return Err(Errno::AFNOSUPPORT.into());
        }
        let local = (self.get_current_host_id(), self.network.allocate_port());
        Ok(self.open_object(Kind::Socket(Socket::new(local))))
    }

    pub(crate) fn operate_socket(&mut self, call: Call) -> io::Result<u64> {
        let object = self.descriptors.find_object(call.get_integer(0))?;
        let socket = self.get_socket(object)?;
        match call.number {
            libc::SYS_bind => match self.read_endpoint(call).ok_or(Errno::ADDRNOTAVAIL)? {
                (host, _) if host != self.get_current_host_id() => {
                    return Err(Errno::ADDRNOTAVAIL.into());
                }
                local if self.network.listeners.contains_key(&local) => {
                    return Err(Errno::ADDRINUSE.into());
                }
                (_, 0) => {}
                local => self.get_socket(object)?.local = local,
            },
            libc::SYS_listen => {
                let local = socket.local;
                self.network.listeners.insert(local, object);
            }
            libc::SYS_connect => {
                self.get_socket(object)?.remote =
                    Some(self.read_endpoint(call).ok_or(Errno::NETUNREACH)?);
                let source_port = self.get_socket(object)?.local.1;
                self.send_payload(object, Payload::Connect { source_port })?;
                return Err(Errno::INPROGRESS.into());
            }
            libc::SYS_accept4 => {
                let connection = socket.backlog.pop_front().ok_or(Errno::AGAIN)?;
                write_endpoint(call, self.get_socket(connection)?.remote)?;
                return self.open_descriptor(connection);
            }
            libc::SYS_shutdown => self.send_payload(object, Payload::Finish)?,
            libc::SYS_getsockname => write_endpoint(call, Some(socket.local))?,
            libc::SYS_getpeername => write_endpoint(call, socket.peer.and(socket.remote))?,
            libc::SYS_getsockopt => write_option(call, socket)?,
            libc::SYS_ioctl if call.arguments[1] == libc::FIONREAD => {
                call.get_address(2).write_value(socket.input.len() as i32);
            }
            // No option changes the model.
            _ => {}
        }
        Ok(0)
    }

    fn read_endpoint(&self, call: Call) -> Option<Endpoint> {
        let address: libc::sockaddr_in = call.get_address(1).read_value();
        let host = self.find_host(Ipv4Addr::from_bits(u32::from_be(address.sin_addr.s_addr)))?;
        Some((host, u16::from_be(address.sin_port)))
    }
}

fn write_endpoint(call: Call, endpoint: Option<Endpoint>) -> io::Result<()> {
    let (host, port) = endpoint.ok_or(Errno::NOTCONN)?;
    call.get_address(1).write_value(libc::sockaddr_in {
        sin_family: libc::AF_INET as u16,
        sin_port: port.to_be(),
        sin_addr: libc::in_addr {
            s_addr: host.get_address().to_bits().to_be(),
        },
        sin_zero: [0; 8],
    });
    call.get_address(2)
        .write_value(size_of::<libc::sockaddr_in>() as u32);
    Ok(())
}

fn write_option(call: Call, socket: &Socket) -> io::Result<()> {
    let value = match (call.get_integer(1), call.get_integer(2)) {
        (libc::SOL_SOCKET, libc::SO_ERROR) => socket
            .error
            .map_or(0, Errno::raw_os_error)
            .to_ne_bytes()
            .to_vec(),
        (libc::SOL_SOCKET, libc::SO_SNDBUF | libc::SO_RCVBUF) => {
            (WINDOW_BYTES as u32).to_ne_bytes().to_vec()
        }
        (libc::SOL_SOCKET, libc::SO_MEMINFO) => [socket.input.len(), WINDOW_BYTES]
            .map(|size_bytes| (size_bytes as u32).to_ne_bytes())
            .concat(),
        (libc::IPPROTO_TCP, libc::TCP_INFO) => encode_tcp_info(socket),
        _ => return Err(Errno::NOPROTOOPT.into()),
    };
    let length = value
        .len()
        .min(call.get_address(4).read_value::<u32>() as usize);
    call.get_address(3)
        .get_buffer(length)
        .copy_from_slice(&value[..length]);
    call.get_address(4).write_value(length as u32);
    Ok(())
}

fn encode_tcp_info(socket: &Socket) -> Vec<u8> {
    let mut bytes = vec![0; size_of::<libc::tcp_info>()];
    Address(bytes.as_mut_ptr() as u64).write_fields(|info: &mut libc::tcp_info| {
        info.tcpi_snd_mss = SEGMENT_BYTES;
        info.tcpi_snd_cwnd = WINDOW_BYTES as u32 / SEGMENT_BYTES;
        info.tcpi_snd_wnd = socket.free_window_bytes as u32;
        info.tcpi_notsent_bytes = (socket.free_window_bytes == 0).into();
        info.tcpi_segs_out = socket.sent_segment_count;
        info.tcpi_data_segs_in = socket.received_segment_count;
    });
    bytes
}
