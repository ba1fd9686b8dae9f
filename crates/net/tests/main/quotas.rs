//! Callers with one right are held to its quota, and cannot use up that of another.

use retune_net::Authority;
use retune_net::limits::Quota;
use tokio::runtime::{Builder, Runtime};

use super::credentials::holding;
use super::*;

fn with_right(authority: &Authority, right: Right) -> Security {
    holding(authority.issue(right).unwrap(), true)
}

#[tokio::test]
async fn a_body_beyond_the_quota_is_refused_with_the_reason() {
    let authority = Authority::generate().unwrap();
    let address = echo(with_right(&authority, Right::Member), Limits::default()).await;
    for right in [Right::Watch, Right::Read, Right::Control] {
        let (mut caller, most) =
            (client(with_right(&authority, right), &address), Quota::of(right).body_bytes);
        round_trip(&mut caller, 10, most).await.unwrap();
        // In the middle of a connection, and then as the first message of the next.
        for _ in 0..2 {
            let lost = round_trip(&mut caller, 10, most + 1).await.unwrap_err();
            assert!(matches!(&lost, LinkError::Forbidden(why) if why.contains("over the limit")), "{lost}");
        }
    }
}

#[tokio::test]
async fn a_body_that_is_of_no_use_is_thrown_away_and_the_link_goes_on() {
    let (authority, limits) =
        (Authority::generate().unwrap(), Limits { intake_bytes: 10_000, ..Limits::default() });
    let (mut server, address) = server(with_right(&authority, Right::Member), limits).await;
    server.discard_bodies_over(Right::Feed, 70_000);
    let mut source = client(with_right(&authority, Right::Feed), &address);
    let sizes = || SIZES.into_iter().chain(SIZES.into_iter().rev());
    sizes().for_each(|bytes| source.send(Link::Server, &10, body(bytes)));
    for bytes in sizes() {
        assert!(
            next(&mut server).await.unwrap().2 == body(if bytes > 70_000 { 0 } else { bytes }),
            "{bytes}"
        );
    }
}

#[tokio::test]
async fn a_crowd_with_one_right_leaves_room_for_every_other() {
    let authority = Authority::generate().unwrap();
    let address =
        echo(with_right(&authority, Right::Member), Limits { callers: 2, ..Limits::default() }).await;
    let mut seated = Vec::new();
    for right in Right::ALL {
        for is_let_in in [true, true, false] {
            let caller = seated.push_mut(client(with_right(&authority, right), &address));
            assert_eq!(round_trip(caller, 10, 0).await.is_ok(), is_let_in, "{right}");
        }
    }
}

#[tokio::test]
async fn a_flood_puts_only_its_quota_ahead_of_a_member() {
    let authority = Authority::generate().unwrap();
    let (mut server, address) = server(with_right(&authority, Right::Member), Limits::default()).await;
    let mut flood = client(with_right(&authority, Right::Watch), &address);
    (0..10_000).for_each(|_| flood.send(Link::Server, &10, Bytes::new()));
    next(&mut server).await.unwrap();
    let mut member = client(with_right(&authority, Right::Member), &address);
    member.send(Link::Server, &11, Bytes::new());
    while server.total().received_bytes < 1000 || member.total().sent_bytes == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // Connections do not run between these calls, so this is all that was queued.
    let queued = std::iter::from_fn(|| server.try_next());
    let ahead = queued.filter(|event| matches!(event, Event::Message { message: 10, .. })).count();
    assert_eq!(ahead, Quota::of(Right::Watch).queued_messages);
}

#[tokio::test]
async fn unread_replies_cost_a_client_its_link_and_not_the_server_its_memory() {
    let (authority, reply_bytes) = (Authority::generate().unwrap(), 1 << 20);
    let limits = Limits { reply_bytes, ..Limits::default() };
    let (mut server, address) = server(with_right(&authority, Right::Member), limits).await;
    let mut caller = client(with_right(&authority, Right::Watch), &address);
    caller.send(Link::Server, &10, Bytes::new());
    let (link, ..) = next(&mut server).await.unwrap();
    for _ in 0..10_000 {
        server.send(link, &10, body(2000));
        assert!(server.queued_bytes() < reply_bytes + 4096);
    }
    assert!(matches!(next(&mut server).await, Err(LinkError::Overflow(_))));
}

#[tokio::test]
async fn many_clients_that_each_leave_a_little_unread_are_held_to_the_same_limit() {
    let (authority, reply_bytes) = (Authority::generate().unwrap(), 100_000);
    let limits = Limits { reply_bytes, patience: Duration::from_secs(600), ..Limits::default() };
    let (mut server, address) = server(with_right(&authority, Right::Member), limits).await;
    let (mut callers, large) = (Vec::new(), Bytes::from(vec![0; 64 << 20]));
    for _ in 0..2 {
        // Its intake is full after one message, so the next fills its socket.
        let limits = Limits { intake_bytes: 10_000, ..Limits::default() };
        let caller = callers.push_mut(Board::new(with_right(&authority, Right::Watch), VERSIONS, limits));
        caller.route(Link::Server, [address.clone()]);
        caller.send(Link::Server, &10, Bytes::new());
        let (link, ..) = next(&mut server).await.unwrap();
        server.send(link, &10, body(10_000));
        server.send(link, &10, large.clone());
        (0..30).for_each(|_| server.send(link, &10, body(2000)));
    }
    assert!(matches!(next(&mut server).await, Err(LinkError::Slow(_))));
}

#[tokio::test]
async fn clients_may_have_fewer_seats_than_members() {
    let authority = Authority::generate().unwrap();
    let limits = Limits { client_callers: 1, ..Limits::default() };
    let (address, mut seated) = (echo(with_right(&authority, Right::Member), limits).await, Vec::new());
    for (right, is_let_in) in
        [(Right::Feed, true), (Right::Feed, false), (Right::Member, true), (Right::Member, true)]
    {
        let caller = seated.push_mut(client(with_right(&authority, right), &address));
        assert_eq!(round_trip(caller, 10, 0).await.is_ok(), is_let_in, "{right}");
    }
}

#[tokio::test]
async fn the_memory_of_unfinished_handshakes_is_counted_until_they_end() {
    let (server, address) = server(
        with_right(&Authority::generate().unwrap(), Right::Member),
        Limits { handshake: Duration::from_secs(600), ..Limits::default() },
    )
    .await;
    let comes_to = async |is_reached: fn(usize) -> bool| {
        let wait = async {
            while !is_reached(server.client_bytes()) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.is_ok()
    };
    let strangers = Vec::from_iter((0..10).map(|_| std::net::TcpStream::connect(&address).unwrap()));
    assert!(comes_to(|bytes| bytes >= 10 * (64 << 10)).await);
    drop(strangers);
    assert!(comes_to(|bytes| bytes == 0).await);
}

/// A server with the shortest turns, which runs only when it is told to, while its callers run all the time.
struct Stepped {
    server: Board,
    address: String,
    authority: Authority,
    serving: Runtime,
    calling: Runtime,
}

impl Stepped {
    fn new() -> Stepped {
        let authority = Authority::generate().unwrap();
        let limits = Limits { turn: Some(Duration::ZERO), ..Limits::default() };
        let serving = Builder::new_current_thread().enable_all().build().unwrap();
        let calling = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (server, address) = serving.block_on(server(with_right(&authority, Right::Member), limits));
        Stepped { server, address, authority, serving, calling }
    }

    fn connect(&mut self, right: Right) -> Board {
        let mut caller = client(with_right(&self.authority, right), &self.address);
        self.calling.block_on(async { caller.send(Link::Server, &10, Bytes::new()) });
        self.receive();
        while caller.total().sent_bytes == 0 {
            std::thread::yield_now();
        }
        caller
    }

    fn receive(&mut self) -> u64 {
        self.serving.block_on(next(&mut self.server)).unwrap().1
    }
}

fn send_to_socket(caller: &mut Board, message: u64) {
    let before = caller.total().sent_bytes;
    caller.send(Link::Server, &message, Bytes::new());
    while caller.total().sent_bytes == before {
        std::thread::yield_now();
    }
}

#[test]
fn a_crowd_of_busy_connections_takes_turns_with_a_caller_of_another_right() {
    let mut stepped = Stepped::new();
    let mut crowd = Vec::from_iter((0..200).map(|_| stepped.connect(Right::Read)));
    let mut operator = stepped.connect(Right::Control);
    crowd[..150].iter_mut().for_each(|caller| send_to_socket(caller, 10));
    send_to_socket(&mut operator, 11);
    crowd[150..].iter_mut().for_each(|caller| send_to_socket(caller, 10));
    let place = (0..=200).position(|_| stepped.receive() == 11).unwrap();
    assert!(place < 50, "{place} went first");
}

#[test]
fn a_crowd_of_new_calls_takes_turns_with_a_caller_that_has_shaken_hands() {
    let mut stepped = Stepped::new();
    let mut operator = stepped.connect(Right::Control);
    let call = || std::net::TcpStream::connect(&stepped.address).unwrap();
    let mut strangers = vec![call()];
    send_to_socket(&mut operator, 11);
    strangers.extend((0..100).map(|_| call()));
    assert_eq!(stepped.receive(), 11);
    // Each call that has been taken counts as 72 KiB.
    let taken = stepped.server.client_bytes() / (72 << 10);
    assert!(taken < 50, "{taken} went first");
}
