use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

use super::*;
use crate::credentials::{Tls, subject};
use crate::{Authority, Right};

type Client = TlsStream<ClientConnectionData, DuplexStream>;
type Server = TlsStream<ServerConnectionData, DuplexStream>;

static TLS: LazyLock<Tls> =
    LazyLock::new(|| Tls::new(&Authority::generate().unwrap().issue(Right::Member).unwrap()).unwrap());

async fn accept(socket: DuplexStream) -> io::Result<Server> {
    accept_with(Library::AwsLc, socket).await
}

async fn accept_with(library: Library, socket: DuplexStream) -> io::Result<Server> {
    let session = UnbufferedServerConnection::new(TLS.server.clone()).unwrap();
    Ok(TlsStream::handshake_for(library, session, socket).await?.0)
}

/// The socket holds `socket_bytes`, and the client cuts its handshake into records of `record_bytes`.
async fn pair(socket_bytes: usize, record_bytes: Option<usize>) -> (Client, Server) {
    let ((near, far), mut config) = (duplex(socket_bytes), (*TLS.client).clone());
    config.max_fragment_size = record_bytes;
    let client = UnbufferedClientConnection::new(Arc::new(config), subject(Right::Member)).unwrap();
    let ((client, _), server) = tokio::try_join!(TlsStream::handshake(client, near), accept(far)).unwrap();
    (client, server)
}

fn run<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}

#[tokio::test]
async fn each_slice_has_records_of_its_own_and_an_idle_stream_holds_nothing() {
    let (mut client, mut server) = pair(1 << 20, None).await;
    let slices = [&[1; 30][..], &[2; RECORD_BYTES], &[3; 5]].map(IoSlice::new);
    for _ in 0..2 {
        assert_eq!(client.write_vectored(&slices).await.unwrap(), RECORD_BYTES + 35);
    }
    let mut sealed = vec![0; 1 << 20];
    let count = server.socket.read(&mut sealed).await.unwrap();
    assert_eq!(count, 2 * (SEALED_RECORD_BYTES + 35 + 2 * 22));
    server.digest(&sealed[..count], &mut ReadBuf::new(&mut [])).unwrap();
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

#[tokio::test]
async fn no_record_is_believed_that_is_changed_repeated_or_out_of_turn() {
    const LEN: usize = 1 + OVERHEAD;
    let flips = (0..LEN).map(|at| (vec![0, 1], Some(LEN + at)));
    let cases = Vec::from_iter(flips.chain([(vec![0, 0], None), (vec![0, 2], None)]));
    for (library, (order, flipped)) in itertools::iproduct!([Library::AwsLc, Library::Ring], &cases) {
        let (near, far) = duplex(1 << 16);
        let client = UnbufferedClientConnection::new(TLS.client.clone(), subject(Right::Member)).unwrap();
        let ((mut client, _), mut server) =
            tokio::try_join!(TlsStream::handshake(client, near), accept_with(library, far)).unwrap();
        let mut records = [[0; LEN]; 3];
        for (byte, record) in (1..).zip(&mut records) {
            client.sealer.seal(ContentType::ApplicationData, &[byte], record);
        }
        let mut wire = Vec::from_iter(order.iter().flat_map(|&index| records[index]));
        flipped.iter().for_each(|&at| wire[at] ^= 1);
        client.socket.write_all(&wire[..LEN]).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 1);
        client.socket.write_all(&wire[LEN..]).await.unwrap();
        client.socket.shutdown().await.unwrap();
        assert!(server.read_u8().await.is_err(), "{library:?} took {order:?} with {flipped:?} flipped");
    }
}

/// The other end is rustls alone. It renews its key after each round, and asks for the same.
#[tokio::test]
async fn rustls_understands_our_records_and_we_understand_its() {
    for library in [Library::AwsLc, Library::Ring] {
        let (near, far) = duplex(1 << 20);
        let dial = tokio_rustls::TlsConnector::from(TLS.client.clone()).connect(subject(Right::Member), near);
        let (mut theirs, mut ours) = tokio::try_join!(dial, accept_with(library, far)).unwrap();
        let sent = Vec::from_iter((0..100_000).map(|at| (at % 251) as u8));
        let mut received = vec![0; sent.len()];
        for round in 0..3 {
            theirs.write_all(&sent).await.unwrap();
            ours.read_exact(&mut received).await.unwrap();
            assert!(received == sent && ours.owes_key_update == (round > 0));
            ours.write_all(&sent).await.unwrap();
            theirs.read_exact(&mut received).await.unwrap();
            assert!(received == sent && !ours.owes_key_update);
            theirs.get_mut().1.refresh_traffic_keys().unwrap();
        }
        ours.shutdown().await.unwrap();
        assert_eq!(theirs.read(&mut received).await.unwrap(), 0, "it has had the notice");
    }
}

#[tokio::test]
async fn a_worn_key_is_renewed() {
    let (mut client, mut server) = pair(1 << 16, None).await;
    client.sealer.wear_out();
    server.opener.wear_out();
    for (byte, is_worn) in [(1, true), (2, false)] {
        client.write_u8(byte).await.unwrap();
        assert_eq!((server.read_u8().await.unwrap(), client.sealer.is_worn()), (byte, is_worn));
    }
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
                    client.owes_key_update = true;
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
            server.owes_key_update = true;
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
