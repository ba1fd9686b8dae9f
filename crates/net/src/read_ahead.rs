//! A socket that can be read in large pieces on behalf of a reader that asks for small ones.
//!
//! rustls asks for 4 KiB at a time, and those system calls cost more than decrypting does.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use retune_buffer::Buffer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// So much is still in the core's cache when it is decrypted.
const MAX_AHEAD_BYTES: usize = 256 << 10;

/// It reads ahead only into what is [expected](ReadAhead::expect), so between messages it holds no memory.
pub struct ReadAhead<S> {
    socket: S,
    unread: Bytes,
    expected: usize,
}

impl<S> ReadAhead<S> {
    pub fn new(socket: S) -> Self {
        ReadAhead { socket, unread: Bytes::new(), expected: 0 }
    }

    /// At least `bytes` more are on their way, and the reader will take them all.
    pub fn expect(&mut self, bytes: usize) {
        self.expected = bytes;
    }

    pub fn socket(&self) -> &S {
        &self.socket
    }

    pub fn into_socket(self) -> S {
        assert!(self.unread.is_empty(), "bytes that were read ahead would be lost");
        self.socket
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            if self.expected <= into.remaining() {
                return Pin::new(&mut self.socket).poll_read(context, into);
            }
            let mut buffer = Buffer::new(self.expected.min(MAX_AHEAD_BYTES));
            let mut room = ReadBuf::new(&mut buffer);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut room))?;
            let count = room.filled().len();
            self.expected -= count;
            self.unread = buffer.freeze().slice(..count);
        }
        let count = self.unread.len().min(into.remaining());
        into.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn it_takes_what_is_expected_at_once_and_no_more() {
        let bytes: Vec<u8> = (0..100).collect();
        let mut reader = ReadAhead::new(&bytes[..]);
        assert_eq!(reader.read_u8().await.unwrap(), 0);
        assert_eq!(reader.socket().len(), 99);
        reader.expect(60);
        assert_eq!(reader.read_u8().await.unwrap(), 1);
        assert_eq!(reader.socket().len(), 39);
        let mut rest = vec![];
        reader.read_to_end(&mut rest).await.unwrap();
        assert_eq!(rest, bytes[2..]);
    }
}
