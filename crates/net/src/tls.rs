//! A TLS stream on rustls's unbuffered interface, which leaves the system calls and the buffers to us.
//!
//! Its buffered interface reads 4 KiB at a time, into a buffer for each connection. Here many records are read or
//! written at once, through one buffer for each thread, which stays in the core's cache. A connection keeps only what
//! is left over from its last call, so an idle one holds no buffer at all. Records, keys and alerts are rustls's alone.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::ops::Deref;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::CommonState;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus, WriteTraffic};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most plaintext in one record, and the size of such a record on the wire.
const RECORD_BYTES: usize = 16 << 10;
const SEALED_RECORD_BYTES: usize = RECORD_BYTES + 22;
/// The most records in one system call. A link whose socket is full holds up to this many.
const MAX_RECORDS: usize = 24;
/// rustls needs all of a handshake message at once, and allows one 64 KiB. A peer that leaves more undigested is dropped.
const MAX_PARTIAL_BYTES: usize = 68 << 10;

thread_local! {
    /// Ciphertext on its way to or from a socket. The one record to spare is for a key update.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; (MAX_RECORDS + 1) * SEALED_RECORD_BYTES]);
}

/// Either end of a TLS connection.
pub trait Session: Deref<Target: Deref<Target = CommonState>> + Unpin + Send + 'static {
    type Side;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side>;
}

impl Session for UnbufferedClientConnection {
    type Side = ClientConnectionData;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(records)
    }
}

impl Session for UnbufferedServerConnection {
    type Side = ServerConnectionData;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(records)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Incoming {
    Open,
    /// The peer has said that it will send no more.
    Closed,
    /// The peer has broken the protocol, so the session must not be used again in either direction.
    Broken,
}

pub struct TlsStream<C, S> {
    session: C,
    socket: S,
    incoming: Incoming,
    /// Ciphertext of which rustls needs more: the start of a record, or of a handshake message.
    partial: Vec<u8>,
    /// Plaintext for which the last read had no room. It is about one record at most.
    unread: Bytes,
    /// Ciphertext for which the socket had no room. Nothing more is encrypted until it has gone.
    unsent: Bytes,
}

impl<C: Session, S: AsyncRead + AsyncWrite + Unpin> TlsStream<C, S> {
    pub async fn handshake(session: C, socket: S) -> io::Result<Self> {
        let (partial, unread, unsent) = Default::default();
        let mut stream = TlsStream { session, socket, incoming: Incoming::Open, partial, unread, unsent };
        stream.digest(&mut [], &mut ReadBuf::new(&mut []))?;
        poll_fn(|context| {
            loop {
                ready!(stream.poll_unsent(context))?;
                if !stream.session.is_handshaking() {
                    return Poll::Ready(io::Result::Ok(()));
                }
                ready!(stream.poll_records(context, &mut ReadBuf::new(&mut [])))?;
            }
        })
        .await?;
        Ok(stream)
    }

    pub fn session(&self) -> &CommonState {
        &self.session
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
        SCRATCH.with_borrow_mut(|scratch| {
            let (held, records) = (self.partial.len(), into.remaining().div_ceil(RECORD_BYTES));
            let records = records.clamp(held / SEALED_RECORD_BYTES + 1, MAX_RECORDS);
            let mut room = ReadBuf::new(&mut scratch[held..records * SEALED_RECORD_BYTES]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut room))?;
            let count = room.filled().len();
            if count == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            scratch[..held].copy_from_slice(&self.partial);
            Poll::Ready(self.digest(&mut scratch[..held + count], into).inspect_err(|_| self.abort(context)))
        })
    }

    /// Has rustls take all the whole records, and keeps the rest.
    fn digest(&mut self, records: &mut [u8], into: &mut ReadBuf) -> io::Result<()> {
        let (mut used, mut excess) = (0, Vec::new());
        loop {
            let UnbufferedStatus { discard, state } = self.session.process(&mut records[used..]);
            used += discard;
            match state.map_err(invalid)? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record().transpose().map_err(invalid)? {
                        let (now, later) =
                            record.payload.split_at(record.payload.len().min(into.remaining()));
                        into.put_slice(now);
                        excess.extend_from_slice(later);
                        used += record.discard;
                    }
                }
                ConnectionState::EncodeTlsData(data) => append(&mut self.unsent, encode(data)),
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::PeerClosed => self.incoming = Incoming::Closed,
                _ => break,
            }
        }
        if records.len() - used > MAX_PARTIAL_BYTES && self.incoming == Incoming::Open {
            return Err(invalid("a TLS message is too long"));
        }
        self.partial = records[used..].into();
        append(&mut self.unread, excess);
        Ok(())
    }

    /// Sends the alert that says what was wrong, if the socket takes it at once.
    fn abort(&mut self, context: &mut Context) {
        self.incoming = Incoming::Broken;
        while self.session.wants_write()
            && let Ok(ConnectionState::EncodeTlsData(alert)) = self.session.process(&mut []).state
        {
            append(&mut self.unsent, encode(alert));
        }
        let _ = self.poll_unsent(context);
    }

    /// Sends the records that `encrypt` puts in a buffer, whose length it returns. The socket need not have room.
    fn send(
        &mut self,
        context: &mut Context,
        encrypt: impl FnOnce(WriteTraffic<C::Side>, &mut [u8]) -> io::Result<usize>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(context))?;
        let state =
            (self.incoming != Incoming::Broken).then(|| self.session.process(&mut self.partial).state);
        let Some(Ok(ConnectionState::WriteTraffic(traffic))) = state else {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        };
        SCRATCH.with_borrow_mut(|scratch| {
            let sealed = encrypt(traffic, scratch)?;
            let sent = match Pin::new(&mut self.socket).poll_write(context, &scratch[..sealed])? {
                Poll::Ready(count) => count,
                Poll::Pending => 0,
            };
            self.unsent = keep(&scratch[sent..sealed]);
            Poll::Ready(Ok(()))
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

impl<C: Session, S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<C, S> {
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

impl<C: Session, S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<C, S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let count = slices.iter().map(|slice| slice.len()).sum::<usize>().min(MAX_RECORDS * RECORD_BYTES);
        self.send(context, |traffic, into| encrypt(traffic, slices, count, into)).map_ok(|()| count)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_unsent(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // rustls makes the notice only once, however often this is polled.
        ready!(self.send(context, |mut traffic, into| traffic.queue_close_notify(into).map_err(invalid)))?;
        ready!(self.poll_unsent(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Encrypts the first `count` bytes of `slices` in as few records as hold them, and returns the records' length.
fn encrypt<Side>(
    mut traffic: WriteTraffic<Side>,
    slices: &[IoSlice],
    mut count: usize,
    into: &mut [u8],
) -> io::Result<usize> {
    let mut sealed = 0;
    let mut seal = |bytes: &[u8]| traffic.encrypt(bytes, &mut into[sealed..]).map(|len| sealed += len);
    // A record that spans slices is gathered here.
    let mut joint = Vec::new();
    for slice in slices {
        let mut rest = &slice[..slice.len().min(count)];
        count -= rest.len();
        if !joint.is_empty() {
            let fitting = rest.len().min(RECORD_BYTES - joint.len());
            joint.extend_from_slice(rest.split_off(..fitting).expect("no more than there is"));
            if joint.len() == RECORD_BYTES || count == 0 {
                seal(&joint).map_err(invalid)?;
                joint.clear();
            }
        }
        let (whole, tail) =
            rest.split_at(rest.len() - if count == 0 { 0 } else { rest.len() % RECORD_BYTES });
        seal(whole).map_err(invalid)?;
        joint.extend_from_slice(tail);
    }
    Ok(sealed)
}

/// A record that rustls has made of its own accord.
fn encode<Side>(mut data: EncodeTlsData<Side>) -> Vec<u8> {
    let mut record = Vec::new();
    while let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut record) {
        record.resize(needed.required_size, 0);
    }
    record
}

/// The heap would hand the pages of a large copy back to the system each time, and fault them in for the next.
fn keep(bytes: &[u8]) -> Bytes {
    match bytes.len() {
        ..=SEALED_RECORD_BYTES => Bytes::copy_from_slice(bytes),
        _ => retune_buffer::Buffer::copy_of(bytes).freeze(),
    }
}

fn append(bytes: &mut Bytes, more: Vec<u8>) {
    if !more.is_empty() {
        *bytes = if bytes.is_empty() { more } else { [bytes, &more[..]].concat() }.into();
    }
}

/// Unlike `advance`, this frees the memory with the last byte.
fn consume(bytes: &mut Bytes, count: usize) {
    if count == bytes.len() { *bytes = Bytes::new() } else { bytes.advance(count) }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, LazyLock};

    use proptest::prelude::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;
    use crate::credentials::{Tls, subject};
    use crate::{Authority, Right};

    type Client = TlsStream<UnbufferedClientConnection, DuplexStream>;
    type Server = TlsStream<UnbufferedServerConnection, DuplexStream>;

    static TLS: LazyLock<Tls> =
        LazyLock::new(|| Tls::new(&Authority::generate().unwrap().issue(Right::Member).unwrap()).unwrap());

    async fn accept(socket: DuplexStream) -> io::Result<Server> {
        TlsStream::handshake(UnbufferedServerConnection::new(TLS.server.clone()).unwrap(), socket).await
    }

    /// The socket holds `socket_bytes`, and the client cuts all that it sends into records of `record_bytes`.
    async fn pair(socket_bytes: usize, record_bytes: Option<usize>) -> (Client, Server) {
        let ((near, far), mut config) = (duplex(socket_bytes), (*TLS.client).clone());
        config.max_fragment_size = record_bytes;
        let client = UnbufferedClientConnection::new(Arc::new(config), subject(Right::Member)).unwrap();
        tokio::try_join!(TlsStream::handshake(client, near), accept(far)).unwrap()
    }

    fn run<T>(work: impl Future<Output = T>) -> T {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
    }

    #[tokio::test]
    async fn small_slices_share_a_record_and_an_idle_stream_holds_nothing() {
        let (mut client, mut server) = pair(1 << 20, None).await;
        let slices = [&[1; 30][..], &[2; RECORD_BYTES], &[3; 5]].map(IoSlice::new);
        for _ in 0..2 {
            assert_eq!(client.write_vectored(&slices).await.unwrap(), RECORD_BYTES + 35);
        }
        let mut sealed = vec![0; 1 << 20];
        let count = server.socket.read(&mut sealed).await.unwrap();
        assert_eq!(count, 2 * (SEALED_RECORD_BYTES + 35 + 22));
        server.digest(&mut sealed[..count], &mut ReadBuf::new(&mut [])).unwrap();
        server.read_exact(&mut vec![0; 2 * (RECORD_BYTES + 35)]).await.unwrap();
        assert_eq!((server.partial.capacity(), server.unread.len(), client.unsent.len()), (0, 0, 0));
    }

    #[tokio::test]
    async fn a_handshake_may_come_in_tiny_records_but_not_without_end() {
        pair(300, Some(32)).await;
        let (mut near, far) = duplex(1 << 20);
        near.write_all(&[22, 3, 1, 0, 4, 1, 0, 0xff, 0xff]).await.unwrap();
        near.write_all(&[22, 3, 1, 0, 8, 0, 0, 0, 0, 0, 0, 0, 0].repeat(8000)).await.unwrap();
        assert!(accept(far).await.err().unwrap().to_string().contains("too long"));
    }

    #[tokio::test]
    async fn a_forged_record_ends_both_directions_and_the_peer_is_told() {
        let (mut client, mut server) = pair(1 << 16, None).await;
        client.socket.write_all(&[&[23, 3, 3, 0, 40][..], &[7; 40]].concat()).await.unwrap();
        client.write_u8(1).await.unwrap();
        assert!(server.read_u8().await.is_err() && server.read_u8().await.is_err());
        assert!(server.write_u8(1).await.is_err());
        assert!(client.read_u8().await.unwrap_err().to_string().contains("BadRecordMac"));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn bytes_arrive_whatever_their_pieces_and_across_key_updates(
            sizes in prop::collection::vec(prop_oneof![0..40usize, 16_370..16_400usize, 0..500_000usize], 1..8),
            socket_bytes in prop_oneof![1000..20_000usize, Just(1 << 20)],
            read_bytes in prop_oneof![100..5000usize, 5000..600_000usize],
        ) {
            let pieces = Vec::from_iter(sizes.iter().map(|&size| Vec::from_iter((0..size).map(|at| (at % 251) as u8))));
            let received = run(async {
                let (mut client, mut server) = pair(socket_bytes, None).await;
                let write = async {
                    let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)));
                    let mut rest = &mut slices[..];
                    while !rest.is_empty() {
                        let count = client.write_vectored(rest).await.unwrap();
                        IoSlice::advance_slices(&mut rest, count);
                        let Ok(ConnectionState::WriteTraffic(keys)) = client.session.process(&mut []).state else {
                            panic!("it cannot write")
                        };
                        keys.refresh_traffic_keys().unwrap();
                        client.digest(&mut [], &mut ReadBuf::new(&mut [])).unwrap();
                    }
                    client.shutdown().await.unwrap();
                };
                let read = async {
                    let (mut received, mut room) = (Vec::new(), vec![0; read_bytes]);
                    while let Ok(count) = server.read(&mut room).await {
                        received.extend_from_slice(&room[..count]);
                        assert!(server.partial.len() + server.unread.len() < 2 * SEALED_RECORD_BYTES);
                    }
                    received
                };
                let received = tokio::join!(write, read).1;
                // The server owes a key update of its own.
                server.write_u8(9).await.unwrap();
                assert_eq!(client.read_u8().await.unwrap(), 9);
                received
            });
            prop_assert!(received == pieces.concat());
        }

        #[test]
        fn no_records_get_a_stranger_in(
            records in prop::collection::vec((20..24u8, prop::collection::vec(0..3u8, 0..12)), 1..8),
        ) {
            let (mut near, far) = duplex(1 << 16);
            let answer = run(async {
                for (kind, payload) in records {
                    near.write_all(&[&[kind, 3, 3, 0, payload.len() as u8][..], &payload].concat()).await.unwrap();
                }
                near.shutdown().await.unwrap();
                accept(far).await
            });
            prop_assert!(answer.is_err());
        }
    }
}
