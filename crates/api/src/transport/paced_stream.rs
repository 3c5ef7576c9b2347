//! A client's TCP stream, below TLS, whose every byte is charged to the node's [`LinkBudget`].
//!
//! Output is charged before it is written. Input, retransmissions and acknowledgements are known only
//! afterwards, and are a debt that the connection repays before it continues in that direction.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Instant,
};

use futures_util::FutureExt;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    sync::oneshot,
};
use vatrena_network::{
    ClientClass, ClientKey, ClientRequest, CongestionSelector, Direction, LinkBudget, Permit,
    SEGMENT_HEADER_BYTES, SendWindow,
};

/// The segment size that is assumed for input.
const INPUT_SEGMENT_BYTES: usize = 1_400;

/// The bytes of answers to reads that a connection has yet to send. While there are any, its output is
/// in [`ClientClass::Reads`].
#[derive(Clone, Default)]
pub struct ReadBacklog(Arc<ReadCounters>);

#[derive(Default)]
struct ReadCounters {
    unsent_bytes: AtomicUsize,
    /// Those of the answers that HTTP/2 has neither passed on nor discarded.
    held_bytes: AtomicUsize,
}

/// Counts the bytes of an answer as held until it is dropped.
pub(crate) struct HeldAnswer(ReadBacklog, usize);

impl Drop for HeldAnswer {
    fn drop(&mut self) {
        self.0.0.held_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl ReadBacklog {
    /// Returns a backlog that never ends.
    pub fn create_permanent() -> Self {
        Self(Arc::new(ReadCounters {
            unsent_bytes: usize::MAX.into(),
            held_bytes: usize::MAX.into(),
        }))
    }

    pub(crate) fn add_answer(&self, byte_count: usize) -> HeldAnswer {
        self.0.unsent_bytes.fetch_add(byte_count, Relaxed);
        self.0.held_bytes.fetch_add(byte_count, Relaxed);
        HeldAnswer(self.clone(), byte_count)
    }

    /// Only the connection's thread changes the backlog.
    fn remove_bytes(&self, byte_count: usize) {
        let unsent_bytes = &self.0.unsent_bytes;
        unsent_bytes.store(
            unsent_bytes.load(Relaxed).saturating_sub(byte_count),
            Relaxed,
        );
    }

    /// Removes the answers of cancelled calls, which are never written. No buffer may have output.
    fn remove_discarded_answers(&self) {
        (self.0.unsent_bytes).fetch_min(self.0.held_bytes.load(Relaxed), Relaxed);
    }

    fn get_class(&self) -> ClientClass {
        match self.0.unsent_bytes.load(Relaxed) {
            0 => ClientClass::Payments,
            _ => ClientClass::Reads,
        }
    }
}

/// One direction of one connection.
#[derive(Default)]
struct Account {
    debt_bytes: usize,
    /// The bytes of the queued request, and its permit unless it only repays the debt.
    queued_request: Option<(usize, oneshot::Receiver<Option<Permit>>)>,
}

impl Account {
    /// Charges the debt and then a part of `request`, and returns that part. It is 0 only if `request` is.
    fn poll_charge(
        &mut self,
        context: &mut Context<'_>,
        budget: &LinkBudget,
        request: ClientRequest,
    ) -> Poll<usize> {
        loop {
            let charged_bytes = if let Some((byte_count, receiver)) = &mut self.queued_request {
                let byte_count = *byte_count;
                drop(ready!(receiver.poll_unpin(context)));
                self.queued_request = None;
                byte_count
            } else {
                let mut part = request;
                part.byte_count += self.debt_bytes;
                if part.byte_count == 0 {
                    return Poll::Ready(0);
                }
                if !budget.try_charge_request(&mut part) {
                    let (sender, receiver) = oneshot::channel();
                    let precedes_write = part.byte_count > self.debt_bytes;
                    budget.enqueue_request(part, move |permit| {
                        _ = sender.send(precedes_write.then_some(permit));
                    });
                    self.queued_request = Some((part.byte_count, receiver));
                    continue;
                }
                part.byte_count
            };
            let repaid_bytes = charged_bytes.min(self.debt_bytes);
            self.debt_bytes -= repaid_bytes;
            if charged_bytes > repaid_bytes {
                return Poll::Ready(charged_bytes - repaid_bytes);
            }
        }
    }
}

pub struct PacedStream {
    stream: TcpStream,
    /// `None` if the client is exempt.
    budget: Option<LinkBudget>,
    key: ClientKey,
    read_backlog: ReadBacklog,
    congestion: CongestionSelector,
    input: Account,
    output: Account,
    /// The kernel's counters, as far as they are charged or part of the debt.
    charged_segment_count: u32,
    charged_retransmitted_bytes: u64,
}

impl PacedStream {
    pub fn new(
        stream: TcpStream,
        budget: &LinkBudget,
        key: ClientKey,
        read_backlog: ReadBacklog,
    ) -> io::Result<Self> {
        let is_paced = budget.is_client_paced(stream.peer_addr()?.ip());
        if is_paced {
            SendWindow::configure_socket(&stream)?;
        }
        Ok(Self {
            stream,
            budget: is_paced.then(|| budget.clone()),
            key,
            read_backlog,
            congestion: CongestionSelector::default(),
            input: Account::default(),
            output: Account::default(),
            charged_segment_count: 0,
            charged_retransmitted_bytes: 0,
        })
    }

    pub(crate) fn set_key(&mut self, key: ClientKey) {
        self.key = key;
    }

    pub(crate) fn get_read_backlog(&self) -> ReadBacklog {
        self.read_backlog.clone()
    }

    /// Waits until the kernel can transmit, and adds what it has sent of its own accord to the debt.
    fn poll_window(&mut self, context: &mut Context<'_>) -> Poll<io::Result<SendWindow>> {
        let window = loop {
            ready!(self.stream.poll_write_ready(context))?;
            let read_window = || SendWindow::read_if_writable(&self.stream);
            match self.stream.try_io(Interest::WRITABLE, read_window) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => break result?,
            }
        };
        (self.congestion).update_socket(&self.stream, &window, Instant::now());
        let segment_count = (window.sent_segment_count).wrapping_sub(self.charged_segment_count);
        if segment_count.cast_signed() > 0 {
            self.output.debt_bytes += segment_count as usize * SEGMENT_HEADER_BYTES;
            self.charged_segment_count = window.sent_segment_count;
        }
        let retransmitted_bytes = window.retransmitted_bytes - self.charged_retransmitted_bytes;
        self.output.debt_bytes += retransmitted_bytes as usize;
        self.charged_retransmitted_bytes = window.retransmitted_bytes;
        Poll::Ready(Ok(window))
    }

    /// Writes the first `max_bytes` of `slices`, or as many as the socket takes at once.
    fn write_prefix(&self, slices: &[IoSlice<'_>], max_bytes: usize) -> io::Result<usize> {
        let mut remaining_bytes = max_bytes;
        let truncate_slice = |slice| {
            let slice: &IoSlice<'_> = (remaining_bytes > 0).then_some(slice)?;
            let length = slice.len().min(remaining_bytes);
            remaining_bytes -= length;
            Some(IoSlice::new(&slice[..length]))
        };
        let mut prefix: Vec<_> = slices.iter().map_while(truncate_slice).collect();
        let (mut prefix, mut written_bytes) = (&mut prefix[..], 0);
        while !prefix.is_empty() {
            match self.stream.try_write_vectored(prefix) {
                Ok(byte_count) => {
                    written_bytes += byte_count;
                    IoSlice::advance_slices(&mut prefix, byte_count);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(written_bytes)
    }
}

impl AsyncRead for PacedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let Some(budget) = &this.budget else {
            return Pin::new(&mut this.stream).poll_read(context, buffer);
        };
        let request = ClientRequest {
            direction: Direction::Ingress,
            class: ClientClass::Payments,
            key: this.key,
            byte_count: 0,
        };
        ready!(this.input.poll_charge(context, budget, request));
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
        let byte_count = buffer.filled().len() - previous_length;
        this.input.debt_bytes +=
            byte_count + byte_count.div_ceil(INPUT_SEGMENT_BYTES) * SEGMENT_HEADER_BYTES;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PacedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        let Some(budget) = this.budget.clone().filter(|_| length > 0) else {
            return Pin::new(&mut this.stream).poll_write_vectored(context, slices);
        };
        loop {
            let mut request = ClientRequest {
                direction: Direction::Egress,
                class: this.read_backlog.get_class(),
                key: this.key,
                byte_count: 0,
            };
            // A permit is taken even if the window has closed meanwhile, since it holds up other permits.
            let mut charged_bytes = match this.output.queued_request {
                Some(_) => ready!(this.output.poll_charge(context, &budget, request)),
                None => 0,
            };
            let window = ready!(this.poll_window(context))?;
            let max_bytes = length.min(window.available_bytes);
            let count_segments = |byte_count: usize| byte_count.div_ceil(window.segment_bytes);
            if charged_bytes == 0 {
                request.byte_count = max_bytes + count_segments(max_bytes) * SEGMENT_HEADER_BYTES;
                charged_bytes = ready!(this.output.poll_charge(context, &budget, request));
            }
            let packet_count = charged_bytes.div_ceil(window.segment_bytes + SEGMENT_HEADER_BYTES);
            let paid_bytes = charged_bytes.saturating_sub(packet_count * SEGMENT_HEADER_BYTES);
            let written_bytes = this.write_prefix(slices, max_bytes.min(paid_bytes))?;
            if written_bytes > 0 {
                let segment_count = count_segments(written_bytes) as u32;
                this.charged_segment_count = this.charged_segment_count.wrapping_add(segment_count);
                this.read_backlog.remove_bytes(written_bytes);
                return Poll::Ready(Ok(written_bytes));
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // The layers above write all that they have buffered before they flush this one.
        self.read_backlog.remove_discarded_answers();
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        sync::atomic::AtomicBool,
        thread,
        time::{Duration, Instant},
    };

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    const BYTES_PER_SECOND: u64 = 4 << 20;

    /// Runs the dispatcher of its budget until it is dropped.
    struct Link {
        budget: LinkBudget,
        is_stopping: Arc<AtomicBool>,
    }

    impl Link {
        fn start(bytes_per_second: u64) -> Self {
            let (budget, is_stopping) = (LinkBudget::new(true), Arc::<AtomicBool>::default());
            for direction in [Direction::Egress, Direction::Ingress] {
                budget.set_rates(direction, bytes_per_second, [bytes_per_second; 2]);
            }
            let (dispatcher, flag) = (budget.clone(), is_stopping.clone());
            thread::spawn(move || dispatcher.run_dispatcher(|| flag.load(Relaxed)));
            Self {
                budget,
                is_stopping,
            }
        }

        async fn connect_client(&self) -> (PacedStream, std::net::TcpStream) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (stream, _) = listener.accept().await.unwrap();
            stream.set_nodelay(true).unwrap();
            let key = ClientKey {
                member: 0,
                credential: 0,
            };
            let stream = PacedStream::new(stream, &self.budget, key, ReadBacklog::default());
            (stream.unwrap(), client)
        }
    }

    impl Drop for Link {
        fn drop(&mut self) {
            self.is_stopping.store(true, Relaxed);
        }
    }

    fn create_data(length: usize) -> Vec<u8> {
        (0..length).map(|index| (index % 251) as u8).collect()
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn connections_on_several_threads_share_one_rate_in_each_direction() {
        const CONNECTION_COUNT: usize = 32;
        const TRANSFER_BYTES: usize = 64 << 10;
        for direction in [Direction::Egress, Direction::Ingress] {
            let (link, started_at) = (Link::start(BYTES_PER_SECOND), Instant::now());
            let mut tasks = tokio::task::JoinSet::new();
            for _ in 0..CONNECTION_COUNT {
                let (mut stream, mut client) = link.connect_client().await;
                let (data, mut received) = (create_data(TRANSFER_BYTES), Vec::new());
                if direction == Direction::Egress {
                    let sent = data.clone();
                    tasks.spawn(async move { stream.write_all(&sent).await.unwrap() });
                    tasks.spawn_blocking(move || {
                        client.read_to_end(&mut received).unwrap();
                        assert!(received == data);
                    });
                } else {
                    let sent = data.clone();
                    tasks.spawn_blocking(move || client.write_all(&sent).unwrap());
                    tasks.spawn(async move {
                        stream.read_to_end(&mut received).await.unwrap();
                        assert!(received == data);
                    });
                }
            }
            tasks.join_all().await;
            let rate =
                (CONNECTION_COUNT * TRANSFER_BYTES) as f64 / started_at.elapsed().as_secs_f64();
            assert!(
                rate < 1.05 * BYTES_PER_SECOND as f64,
                "the {direction:?} rate is {rate}"
            );
        }
    }

    #[tokio::test]
    async fn discarded_answer_does_not_keep_payments_in_the_class_of_reads() {
        let link = Link::start(BYTES_PER_SECOND);
        let (mut stream, _client) = link.connect_client().await;
        let backlog = stream.get_read_backlog();
        let answer = backlog.add_answer(1 << 20);
        stream.flush().await.unwrap();
        assert_eq!(backlog.get_class(), ClientClass::Reads);
        drop(answer);
        stream.flush().await.unwrap();
        assert_eq!(backlog.get_class(), ClientClass::Payments);
    }

    #[tokio::test]
    async fn closed_window_leaves_one_unsent_byte_in_the_kernel() {
        let link = Link::start(1 << 30);
        let (mut stream, mut client) = link.connect_client().await;
        let (data, mut written_bytes) = (create_data(16 << 20), 0);
        // Delayed acknowledgements widen the window in several steps.
        let write_timeout = Duration::from_millis(300);
        while let Ok(result) =
            tokio::time::timeout(write_timeout, stream.write(&data[written_bytes..])).await
        {
            written_bytes += result.unwrap();
            assert!(written_bytes < data.len(), "the window never closed");
        }
        let unsent_bytes = SendWindow::read_from_socket(&stream.stream)
            .unwrap()
            .unsent_bytes;
        assert!(unsent_bytes <= 1, "unsent_bytes is {unsent_bytes}");

        let reader = tokio::task::spawn_blocking(move || {
            let mut received = Vec::new();
            client.read_to_end(&mut received).map(|_| received)
        });
        stream.write_all(&data[written_bytes..]).await.unwrap();
        drop(stream);
        assert!(reader.await.unwrap().unwrap() == data);
    }
}
