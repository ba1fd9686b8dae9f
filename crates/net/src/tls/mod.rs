//! A TLS 1.3 stream that encrypts straight from its caller's bytes, and decrypts straight into them.
//!
//! rustls shakes hands and derives every key. It would copy each record twice in each direction, so it then hands the
//! keys over, as it does to a kernel that speaks TLS. The bytes on the wire are the same. See journal/block-cost.md.
//!
//! Many records are read or written at once, through one buffer for each thread, which stays in the core's cache.
//! A connection keeps only what is left over from its last call, so an idle one holds no buffer at all.

mod cipher;
mod session;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::kernel::KernelConnection;
use rustls::pki_types::CertificateDer;
use rustls::{AlertDescription, ContentType, Error, InvalidMessage};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use self::cipher::{Cipher, Library, OVERHEAD, RECORD_BYTES, record_len};
use self::session::{Session, shake_hands};
use crate::cold;

const SEALED_RECORD_BYTES: usize = RECORD_BYTES + OVERHEAD;
/// The most ciphertext in one system call. A link whose socket is full holds up to this much.
const SCRATCH_BYTES: usize = 25 * SEALED_RECORD_BYTES;
/// A read asks the socket for this much more than it needs, which is enough for the start of the next message.
const READ_AHEAD_BYTES: usize = 1 << 10;
/// Says that the sender's next record has a new key. With a 1 at its end, it asks for the same in return.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
/// The levels of alerts.
const WARNING: u8 = 1;
const FATAL: u8 = 2;

thread_local! {
    /// Ciphertext on its way to or from a socket.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_BYTES]);
}

#[derive(Clone, Copy, PartialEq)]
enum Incoming {
    Open,
    /// The peer has said that it will send no more.
    Closed,
    /// The peer has broken the protocol, so the keys must not be used again in either direction.
    Broken,
}

pub struct TlsStream<Side, S> {
    socket: S,
    schedule: KernelConnection<Side>,
    library: Library,
    sealer: Cipher,
    opener: Cipher,
    owes_key_update: bool,
    incoming: Incoming,
    has_said_goodbye: bool,
    /// The start of a record.
    partial: Vec<u8>,
    /// Plaintext for which the last read had no room. It is about one record at most.
    unread: Bytes,
    /// Ciphertext for which the socket had no room. Nothing more is encrypted until it has gone.
    unsent: Bytes,
}

impl<Side, S: AsyncRead + AsyncWrite + Unpin> TlsStream<Side, S> {
    /// Also gives the peer's certificate.
    pub async fn handshake(
        session: impl Session<Side = Side>,
        socket: S,
    ) -> io::Result<(Self, CertificateDer<'static>)> {
        Self::handshake_for(Library::fastest(), session, socket).await
    }

    async fn handshake_for(
        library: Library,
        mut session: impl Session<Side = Side>,
        mut socket: S,
    ) -> io::Result<(Self, CertificateDer<'static>)> {
        let certificate = shake_hands(&mut session, &mut socket).await?;
        let (secrets, schedule) = session.into_keys().map_err(invalid)?;
        let stream = TlsStream {
            socket,
            schedule,
            library,
            sealer: Cipher::new(library, secrets.tx),
            opener: Cipher::new(library, secrets.rx),
            owes_key_update: false,
            incoming: Incoming::Open,
            has_said_goodbye: false,
            partial: Vec::new(),
            unread: Bytes::new(),
            unsent: Bytes::new(),
        };
        Ok((stream, certificate))
    }

    pub fn socket(&self) -> &S {
        &self.socket
    }

    /// How much has left the socket, and cannot be decrypted yet.
    pub fn partial_bytes(&self) -> usize {
        self.partial.len()
    }

    pub fn into_socket(self) -> S {
        self.socket
    }

    /// Reads the socket once, for as many records as would fill `into`.
    fn poll_records(&mut self, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.incoming != Incoming::Open {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        let (held, begun) = (self.partial.len(), record_len(&self.partial).map_err(invalid)?);
        let needed = into.remaining() + into.remaining().div_ceil(RECORD_BYTES) * OVERHEAD;
        let end = SCRATCH_BYTES.min(needed.max(begun.unwrap_or(0)) + READ_AHEAD_BYTES);
        let outcome = ready!(SCRATCH.with_borrow_mut(|scratch| {
            let mut room = ReadBuf::new(&mut scratch[held..end]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut room))?;
            let count = room.filled().len();
            if count == 0 {
                return Poll::Ready(Err(io::Error::from(io::ErrorKind::UnexpectedEof)));
            }
            scratch[..held].copy_from_slice(&self.partial);
            Poll::Ready(Ok(self.digest(&scratch[..held + count], into)))
        }))?;
        Poll::Ready(outcome.inspect_err(|error| self.abort(context, error)).map_err(invalid))
    }

    /// Opens all the whole records, and keeps the rest.
    fn digest(&mut self, mut records: &[u8], into: &mut ReadBuf) -> Result<(), Error> {
        let mut excess = Vec::new();
        while self.incoming == Incoming::Open
            && let Some(record) = record_len(records)?.and_then(|len| records.split_off(..len))
        {
            let (most, kept) = (record.len() - OVERHEAD + 1, excess.len());
            let fits = most <= into.remaining();
            excess.resize(if fits { kept } else { kept + most }, 0);
            if fits {
                cold::draw_near(&into.initialize_unfilled()[most..], RECORD_BYTES);
            }
            let room = if fits { into.initialize_unfilled_to(most) } else { &mut excess[kept..] };
            match self.opener.open(record, room)? {
                (ContentType::ApplicationData, len) if fits => into.advance(len),
                (ContentType::ApplicationData, len) => {
                    // Unless `into` is full, there was no excess before.
                    let now = len.min(into.remaining());
                    into.put_slice(&excess[..now]);
                    excess.truncate(kept + len);
                    excess.drain(..now);
                }
                (kind, len) => {
                    self.obey(kind, &room[..len])?;
                    excess.truncate(kept);
                }
            }
        }
        self.partial = records.into();
        self.unread = if excess.is_empty() { Bytes::new() } else { excess.into() };
        Ok(())
    }

    /// Acts on a record that is TLS's own. Our peers send no tickets.
    fn obey(&mut self, kind: ContentType, content: &[u8]) -> Result<(), Error> {
        match (kind, content) {
            (ContentType::Alert, &[_, alert]) => match alert.into() {
                AlertDescription::CloseNotify => self.incoming = Incoming::Closed,
                alert => return Err(Error::AlertReceived(alert)),
            },
            (ContentType::Handshake, [start @ .., asks @ (0 | 1)]) if start == &KEY_UPDATE[..4] => {
                self.opener = Cipher::new(self.library, self.schedule.update_rx_secret()?);
                self.owes_key_update |= *asks == 1;
            }
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        Ok(())
    }

    /// Sends the alert that says what was wrong, if the socket takes it at once.
    fn abort(&mut self, context: &mut Context, error: &Error) {
        let alert = match error {
            Error::AlertReceived(_) => None,
            Error::DecryptError => Some(AlertDescription::BadRecordMac),
            _ => Some(AlertDescription::UnexpectedMessage),
        };
        if let Some(alert) = alert {
            let _ = self.send(context, ContentType::Alert, &[IoSlice::new(&[FATAL, alert.into()])]);
        }
        self.incoming = Incoming::Broken;
    }

    /// Sends the start of `slices`, and says how much that was. The socket need not have room.
    ///
    /// No record spans two slices, so the receiver finds a body's first byte at the start of one.
    fn send(
        &mut self,
        context: &mut Context,
        kind: ContentType,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(context))?;
        if self.incoming == Incoming::Broken || self.has_said_goodbye {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        SCRATCH.with_borrow_mut(|scratch| {
            let (mut sealed, mut count) = (0, 0);
            if std::mem::take(&mut self.owes_key_update) || self.sealer.is_worn() {
                let next = Cipher::new(self.library, self.schedule.update_tx_secret().map_err(invalid)?);
                sealed = std::mem::replace(&mut self.sealer, next).seal(
                    ContentType::Handshake,
                    &KEY_UPDATE,
                    scratch,
                );
            }
            for content in slices.iter().flat_map(|slice| slice.chunks(RECORD_BYTES)) {
                let Some(room) = scratch.get_mut(sealed..sealed + content.len() + OVERHEAD) else { break };
                sealed += self.sealer.seal(kind, content, room);
                count += content.len();
            }
            let sent = match Pin::new(&mut self.socket).poll_write(context, &scratch[..sealed])? {
                Poll::Ready(count) => count,
                Poll::Pending => 0,
            };
            self.unsent = keep(&scratch[sent..sealed]);
            Poll::Ready(Ok(count))
        })
    }

    fn poll_unsent(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => consume(&mut self.unsent, count),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<Side: Unpin, S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<Side, S> {
    /// The end of the stream is an `UnexpectedEof`, with or without the peer's notice, since frames show where they end.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let room = into.remaining();
        let count = self.unread.len().min(room);
        into.put_slice(&self.unread[..count]);
        consume(&mut self.unread, count);
        while room > 0 && into.remaining() == room {
            ready!(self.poll_records(context, into))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<Side: Unpin, S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<Side, S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.send(context, ContentType::ApplicationData, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_unsent(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if !self.has_said_goodbye {
            let notice = [WARNING, AlertDescription::CloseNotify.into()];
            ready!(self.send(context, ContentType::Alert, &[IoSlice::new(&notice)]))?;
            self.has_said_goodbye = true;
        }
        ready!(self.poll_unsent(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// The heap would hand the pages of a large copy back to the system each time, and fault them in for the next.
fn keep(bytes: &[u8]) -> Bytes {
    match bytes.len() {
        ..=SEALED_RECORD_BYTES => Bytes::copy_from_slice(bytes),
        _ => retune_buffer::Buffer::copy_of(bytes).freeze(),
    }
}

/// Unlike `advance`, this frees the memory with the last byte.
fn consume(bytes: &mut Bytes, count: usize) {
    if count == bytes.len() { *bytes = Bytes::new() } else { bytes.advance(count) }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
