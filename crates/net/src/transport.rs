//! The bytes of one connection, plain or encrypted, shared by its reader and its writer.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use nix::libc;
use nix::sys::socket::setsockopt;
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::LinkError;
use crate::arena::Arena;
use crate::handshake::is_loopback;
use crate::tls::TlsStream;

/// The most that gathers in a socket before its reader is woken.
const BATCH_BYTES: usize = 4 << 20;
/// The receive window that a new connection may have at once.
const FIRST_WINDOW_BYTES: usize = 2 << 20;
/// TCP's least retransmission timeout. Linux's own is 200 ms. This one is still longer than a delayed acknowledgement.
const MIN_RTO_MICROSECONDS: usize = 50_000;
/// So many bytes between two of our own writes are a burst.
const BURST_BYTES: usize = 64 << 10;
/// By then Linux has given up waiting for an answer.
const LULL: Duration = Duration::from_millis(100);
/// Since Linux 6.15. The crate `libc` lacks it.
const TCP_RTO_MIN_US: libc::c_int = 45;

sockopt_impl!(LowWater, Both, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
sockopt_impl!(QuickAck, Both, libc::IPPROTO_TCP, libc::TCP_QUICKACK, bool);
sockopt_impl!(MinRto, Both, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

/// Prepares a connection to another machine for short bursts. See journal/tail-delay.md.
///
/// It works without these options, so a kernel may refuse them.
fn tune_for_bursts(socket: &TcpStream) {
    // The kernel would take several bursts to widen the window. A low-water mark widens it at once, and unlike a fixed
    // buffer size it lets the window grow further.
    let _ = setsockopt(socket, LowWater, &FIRST_WINDOW_BYTES);
    let _ = setsockopt(socket, LowWater, &1);
    // Only a timeout shows that the last packet of a burst is lost, and a frame waits for hundreds of bursts.
    let _ = setsockopt(socket, MinRto, &MIN_RTO_MICROSECONDS);
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {
    /// The socket, and how much of what is being waited for may already have left it.
    fn socket(&self) -> (&TcpStream, usize);
}

impl Stream for TcpStream {
    fn socket(&self) -> (&TcpStream, usize) {
        (self, 0)
    }
}

impl<Side: Unpin + Send> Stream for TlsStream<Side, TcpStream> {
    fn socket(&self) -> (&TcpStream, usize) {
        (self.socket(), self.partial_bytes())
    }
}

struct Inner {
    stream: Box<dyn Stream>,
    low_water: usize,
    is_remote: bool,
    /// Since the last answer.
    read_bytes: usize,
    has_bursts: bool,
    /// Runs from the last read, while that has no answer.
    lull: Option<Pin<Box<Sleep>>>,
}

impl Inner {
    /// After a pause Linux acknowledges every packet of a burst. Told that we answer, it acknowledges every second, and
    /// leaves the last to our answer. It forgets that whenever an answer takes 40 ms, so each answer tells it again.
    fn answer(&mut self) {
        self.lull = None;
        if std::mem::take(&mut self.read_bytes) > 0 && self.has_bursts {
            let _ = setsockopt(self.stream.socket().0, QuickAck, &false);
        }
    }

    fn note_read(&mut self, bytes: usize) {
        (self.read_bytes, self.lull) = (self.read_bytes.saturating_add(bytes), None);
        self.has_bursts |= self.is_remote && self.read_bytes >= BURST_BYTES;
    }

    /// Some messages get no answer, and so a lull stands in for one.
    fn await_answer(&mut self, context: &mut Context) {
        if self.read_bytes > 0
            && self.has_bursts
            && self.lull.get_or_insert_with(|| Box::pin(sleep(LULL))).as_mut().poll(context).is_ready()
        {
            self.answer();
        }
    }
}

pub struct Transport {
    /// Both users run in one task, so the lock is never contended.
    inner: Mutex<Inner>,
    pub arena: Option<Arc<Arena>>,
}

impl Transport {
    pub fn new(stream: impl Stream + 'static, arena: Option<Arena>) -> Transport {
        let (socket, _) = stream.socket();
        let is_remote = cfg!(target_os = "linux") && socket.peer_addr().is_ok_and(|peer| !is_loopback(peer));
        if is_remote {
            tune_for_bursts(socket);
        }
        let (read_bytes, has_bursts, lull) = Default::default();
        let inner = Mutex::new(Inner {
            stream: Box::new(stream),
            low_water: 1,
            is_remote,
            read_bytes,
            has_bursts,
            lull,
        });
        Transport { inner, arena: arena.map(Arc::new) }
    }

    async fn poll<T>(
        &self,
        mut step: impl FnMut(&mut Inner, &mut Context) -> Poll<io::Result<T>>,
    ) -> Result<T, LinkError> {
        Ok(poll_fn(|context| step(&mut self.inner.lock().unwrap(), context)).await?)
    }

    /// Reads at least one byte. `promised` bytes are known to be coming, so we can sleep until they have,
    /// rather than wake for every packet.
    pub async fn read(&self, into: &mut [u8], promised: usize) -> Result<usize, LinkError> {
        let mut into = ReadBuf::new(into);
        self.poll(|inner, context| {
            let poll = Pin::new(&mut inner.stream).poll_read(context, &mut into);
            match poll {
                Poll::Ready(_) => inner.note_read(into.filled().len()),
                Poll::Pending => inner.await_answer(context),
            }
            let (socket, held) = inner.stream.socket();
            let low_water = promised.saturating_sub(held).clamp(1, BATCH_BYTES);
            // Linux looks at the socket again when the mark changes; elsewhere a wake-up could be lost.
            if cfg!(target_os = "linux") && poll.is_pending() && low_water != inner.low_water {
                setsockopt(socket, LowWater, &low_water)?;
                inner.low_water = low_water;
            }
            poll
        })
        .await?;
        Some(into.filled().len()).filter(|&count| count > 0).ok_or(LinkError::Closed)
    }

    pub async fn write(&self, slices: &[IoSlice<'_>]) -> Result<usize, LinkError> {
        self.poll(|inner, context| {
            inner.answer();
            Pin::new(&mut inner.stream).poll_write_vectored(context, slices)
        })
        .await
    }

    pub async fn flush(&self) -> Result<(), LinkError> {
        self.poll(|inner, context| Pin::new(&mut inner.stream).poll_flush(context)).await
    }

    pub async fn finish(&self) -> Result<(), LinkError> {
        self.poll(|inner, context| Pin::new(&mut inner.stream).poll_shutdown(context)).await
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use nix::sys::socket::getsockopt;
    use nix::sys::socket::sockopt::RcvBuf;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_tuned_socket_has_room_for_a_burst_and_still_wakes_for_one_byte() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tune_for_bursts(&socket);
        assert!(getsockopt(&socket, RcvBuf).unwrap() >= FIRST_WINDOW_BYTES);
        assert_eq!(getsockopt(&socket, LowWater).unwrap(), 1);
    }

    #[tokio::test]
    async fn acknowledgements_are_delayed_again_after_a_burst_that_has_no_answer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let transport = Transport::new(listener.accept().await.unwrap().0, None);
        transport.inner.lock().unwrap().is_remote = true;
        let is_quick = || getsockopt(transport.inner.lock().unwrap().stream.socket().0, QuickAck).unwrap();
        sender.write_all(&[0; BURST_BYTES]).await.unwrap();
        let (mut room, mut left) = (vec![0; BURST_BYTES], BURST_BYTES);
        while left > 0 {
            left -= transport.read(&mut room, left).await.unwrap();
        }
        assert!(is_quick());
        assert!(timeout(3 * LULL, transport.read(&mut room, 1)).await.is_err());
        assert!(!is_quick());
    }
}
