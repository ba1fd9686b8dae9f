//! The bytes of one connection, plain or encrypted, shared by its reader and its writer.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use nix::libc;
use nix::sys::socket::setsockopt;
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::LinkError;
use crate::arena::Arena;
use crate::tls::{Session, TlsStream};

/// The most that gathers in a socket before its reader is woken.
const BATCH_BYTES: usize = 4 << 20;

sockopt_impl!(LowWater, Both, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {
    /// The socket, and how much of what is being waited for may already have left it.
    fn socket(&self) -> (&TcpStream, usize);
}

impl Stream for TcpStream {
    fn socket(&self) -> (&TcpStream, usize) {
        (self, 0)
    }
}

impl<C: Session> Stream for TlsStream<C, TcpStream> {
    fn socket(&self) -> (&TcpStream, usize) {
        (self.socket(), self.partial_bytes())
    }
}

struct Inner {
    stream: Box<dyn Stream>,
    low_water: usize,
}

pub struct Transport {
    /// Both users run in one task, so the lock is never contended.
    inner: Mutex<Inner>,
    pub arena: Option<Arc<Arena>>,
}

impl Transport {
    pub fn new(stream: impl Stream + 'static, arena: Option<Arena>) -> Transport {
        let inner = Mutex::new(Inner { stream: Box::new(stream), low_water: 1 });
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
