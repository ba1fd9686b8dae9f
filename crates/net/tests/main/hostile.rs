//! Whatever a peer does, it costs that connection only.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const GREETING_BYTES: usize = 16;

/// Takes one call and returns its greeting, which makes a fitting answer too.
async fn answer(listener: &TcpListener) -> (TcpStream, Vec<u8>) {
    let mut tcp = listener.accept().await.unwrap().0;
    let mut greeting = vec![0; GREETING_BYTES];
    tcp.read_exact(&mut greeting).await.unwrap();
    tcp.write_all(&greeting).await.unwrap();
    (tcp, greeting)
}

/// All that an honest client writes in order to send bodies of these sizes.
async fn recording(sizes: &[usize]) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut board = client(Security::default(), &listener.local_addr().unwrap().to_string());
    sizes.iter().zip(1000..).for_each(|(&bytes, message)| board.send(Link::Server, &message, body(bytes)));
    let (mut tcp, mut bytes) = answer(&listener).await;
    board.close(Link::Server);
    tcp.read_to_end(&mut bytes).await.unwrap();
    bytes
}

async fn play(address: &str, bytes: &[u8]) -> TcpStream {
    let mut tcp = TcpStream::connect(address).await.unwrap();
    let _ = tcp.write_all(bytes).await;
    tcp
}

async fn until_hung_up(mut tcp: TcpStream) {
    let mut heard = Vec::new();
    let ended = tokio::time::timeout(Duration::from_secs(60), tcp.read_to_end(&mut heard)).await;
    assert!(ended.is_ok(), "the connection was kept");
}

#[tokio::test]
async fn mangled_streams_never_deliver_a_wrong_message() {
    let (mut server, address) = server(Security::default(), Limits::default()).await;
    let sizes = [0, 3, 0, 0, 40, 0, 0, 0];
    let honest = recording(&sizes).await;
    let mut random = StdRng::seed_from_u64(1);
    let vandal = async {
        for _ in 0..2000 {
            let mut bytes = honest.clone();
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..bytes.len());
                match random.random_range(0..4) {
                    0 => bytes[at] = random.random(),
                    1 => bytes.insert(at, random.random()),
                    2 => bytes.truncate(at + 1),
                    _ => bytes[at..].iter_mut().for_each(|byte| *byte = random.random()),
                }
            }
            let mut tcp = play(&address, &bytes).await;
            let _ = tcp.shutdown().await;
            until_hung_up(tcp).await;
        }
    };
    let mut expected = std::collections::HashMap::new();
    let judge = async {
        loop {
            if let Ok((link, message, body)) = next(&mut server).await {
                let index = expected.entry(link).or_insert(0);
                assert_eq!((message, body.len()), (1000 + *index as u64, sizes[*index]));
                *index += 1;
            }
        }
    };
    tokio::select! { _ = vandal => {}, _ = judge => {} }
    assert!(expected.len() > 500, "too few streams got past their first frame to prove anything");
}

#[tokio::test]
async fn an_oversized_message_costs_its_link() {
    let address = echo(Security::default(), Limits { body_bytes: 1000, ..Limits::default() }).await;
    let (mut polite, mut rude) =
        (client(Security::default(), &address), client(Security::default(), &address));
    round_trip(&mut polite, 10, 1000).await.unwrap();
    round_trip(&mut rude, 10, 1001).await.unwrap_err();
    round_trip(&mut polite, 11, 1000).await.unwrap();
}

#[tokio::test]
async fn silent_and_unfinished_callers_are_dropped() {
    let brief = Duration::from_millis(200);
    let address =
        echo(Security::default(), Limits { handshake: brief, patience: brief, ..Limits::default() }).await;
    let honest = recording(&[0, 100_000]).await;
    let mut callers = Vec::new();
    for length in [0, 3, GREETING_BYTES, GREETING_BYTES + 5, GREETING_BYTES + 25, 50_000] {
        callers.push(play(&address, &honest[..length]).await);
    }
    for caller in callers {
        until_hung_up(caller).await;
    }
}

#[tokio::test]
async fn a_stalled_message_gives_up_its_room_to_others() {
    let limits = Limits { intake_bytes: 1 << 20, patience: Duration::from_secs(3600), ..Limits::default() };
    let address = echo(Security::default(), limits).await;
    let stalled = play(&address, &recording(&[1 << 20]).await[..50_000]).await;
    let mut honest = client(Security::default(), &address);
    round_trip(&mut honest, 10, 0).await.unwrap();
    round_trip(&mut honest, 11, 1 << 20).await.unwrap();
    until_hung_up(stalled).await;
}

#[tokio::test]
async fn trickled_messages_make_way_for_others() {
    let (room, patience) = (64 << 20, Duration::from_secs(3600));
    let address =
        echo(Security::default(), Limits { intake_bytes: room, patience, ..Limits::default() }).await;
    let (whole, mut tricklers) = (Bytes::from(recording(&[room]).await), tokio::task::JoinSet::new());
    // One moves to the slow lane, and the other finds that full. Each would take over an hour, but never stalls.
    for _ in 0..2 {
        let (mut tcp, rest) = (play(&address, &whole[..50_000]).await, whole.slice(50_000..));
        tricklers.spawn(async move {
            for drop in rest.chunks(1024) {
                tokio::time::sleep(Duration::from_millis(200)).await;
                tcp.write_all(drop).await?;
            }
            std::io::Result::Ok(())
        });
    }
    let mut honest = client(Security::default(), &address);
    round_trip(&mut honest, 10, 0).await.unwrap();
    round_trip(&mut honest, 11, 1 << 20).await.unwrap();
    assert!(tricklers.join_next().await.unwrap().unwrap().is_err(), "no trickler was ever in the way");
}

#[tokio::test]
async fn a_peer_that_does_not_read_shows_as_blocked_and_is_then_lost() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let limits = Limits { outbox_bytes: 100 << 20, patience: Duration::from_secs(2), ..Limits::default() };
    let mut board = Board::new(Security::default(), VERSIONS, limits);
    board.route(Link::Server, [listener.local_addr().unwrap().to_string()]);
    let large = Bytes::from(vec![0; 64 << 20]);

    board.send(Link::Server, &10, large.clone());
    let _deaf = answer(&listener).await;
    while board.links().all(|(_, traffic)| traffic.blocked < Duration::from_millis(100)) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(board.queued_bytes() > 0);
    assert!(matches!(next(&mut board).await, Err(LinkError::Slow(_))));

    (0..3).for_each(|_| board.send(Link::Server, &10, large.clone()));
    assert!(matches!(next(&mut board).await, Err(LinkError::Overflow(_))));
}

#[tokio::test]
async fn a_slow_message_is_reported_while_it_arrives() {
    let (mut server, address) = server(Security::default(), Limits::default()).await;
    let bytes = recording(&[0, 100_000]).await;
    let (start, rest) = bytes.split_at(50_000);
    let mut tcp = play(&address, start).await;
    assert!(next(&mut server).await.is_ok());
    let event = tokio::time::timeout(Duration::from_secs(20), server.next()).await;
    assert!(matches!(event, Ok(Event::Arriving { link: Link::Caller(0) })), "{event:?}");
    tcp.write_all(rest).await.unwrap();
    assert!(next(&mut server).await.unwrap().2 == body(100_000));
}
