//! The bytes of one connection, plain or encrypted, shared by its reader and its writer.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Mutex, Once};
use std::task::{Context, Poll};

use nix::libc;
use nix::sys::socket::setsockopt;
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::LinkError;
use crate::read_ahead::ReadAhead;

/// The most that gathers in a socket before its reader is woken.
const BATCH_BYTES: usize = 4 << 20;
/// More than rustls ever holds of a record that it has not decrypted yet.
const RECORD_BYTES: usize = 64 << 10;
/// How much is encrypted for one system call. A link whose socket is full holds up to this much.
const SEALED_BYTES: usize = 256 << 10;

sockopt_impl!(LowWater, Both, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {
    /// The socket, and how much of what is being waited for may already have left it.
    fn socket(&self) -> (&TcpStream, usize);

    /// So many bytes are on their way, and will all be read.
    fn expect(&mut self, _bytes: usize) {}
}

impl Stream for TcpStream {
    fn socket(&self) -> (&TcpStream, usize) {
        (self, 0)
    }
}

impl Stream for TlsStream<ReadAhead<TcpStream>> {
    fn socket(&self) -> (&TcpStream, usize) {
        (self.get_ref().0.socket(), RECORD_BYTES)
    }

    fn expect(&mut self, bytes: usize) {
        self.get_mut().0.expect(bytes.saturating_sub(RECORD_BYTES));
    }
}

struct Inner {
    stream: Box<dyn Stream>,
    low_water: usize,
}

/// rustls allocates each record anew. Once a write is over, glibc would return those pages to the system, and the next
/// write would fault them in again. But it keeps twice as much as the largest mapping that it has seen freed.
fn keep_heap_between_writes() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| drop(std::hint::black_box(Vec::<u8>::with_capacity(4 * SEALED_BYTES))));
}

/// Both users run in one task, so the lock is never contended.
pub struct Transport(Mutex<Inner>);

impl Transport {
    pub fn plain(tcp: TcpStream) -> Transport {
        Transport(Mutex::new(Inner { stream: Box::new(tcp), low_water: 1 }))
    }

    pub fn encrypted(mut tls: TlsStream<ReadAhead<TcpStream>>) -> Transport {
        keep_heap_between_writes();
        match &mut tls {
            TlsStream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(SEALED_BYTES)),
            TlsStream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(SEALED_BYTES)),
        }
        Transport(Mutex::new(Inner { stream: Box::new(tls), low_water: 1 }))
    }

    async fn poll<T>(
        &self,
        mut step: impl FnMut(&mut Inner, &mut Context) -> Poll<io::Result<T>>,
    ) -> Result<T, LinkError> {
        Ok(poll_fn(|context| step(&mut self.0.lock().unwrap(), context)).await?)
    }

    /// Reads at least one byte. `promised` bytes are known to be coming, so we can sleep until they have,
    /// rather than wake for every packet.
    pub async fn read(&self, into: &mut [u8], promised: usize) -> Result<usize, LinkError> {
        let mut into = ReadBuf::new(into);
        self.poll(|inner, context| {
            inner.stream.expect(promised);
            let poll = Pin::new(&mut inner.stream).poll_read(context, &mut into);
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
        self.poll(|inner, context| Pin::new(&mut inner.stream).poll_write_vectored(context, slices)).await
    }

    pub async fn flush(&self) -> Result<(), LinkError> {
        self.poll(|inner, context| Pin::new(&mut inner.stream).poll_flush(context)).await
    }

    pub async fn finish(&self) -> Result<(), LinkError> {
        self.poll(|inner, context| Pin::new(&mut inner.stream).poll_shutdown(context)).await
    }
}
