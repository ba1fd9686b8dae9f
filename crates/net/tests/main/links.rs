use super::*;

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_with_aligned_bodies() {
    let mut board = client(Security::default(), &echo(Security::default(), Limits::default()).await);
    let sizes = || SIZES.iter().chain(SIZES.iter().rev()).chain([0; 3000].iter()).zip(10..);
    for (&bytes, message) in sizes() {
        board.send(Link::Server, &message, body(bytes));
    }
    for (&bytes, message) in sizes() {
        let (_, got, got_body) = next(&mut board).await.unwrap();
        assert!(got == message && got_body == body(bytes));
        assert!(bytes < 4096 || got_body.as_ptr().addr() % 4096 == 0);
    }
    // One at a time, a small message follows a large one on a socket that has gone quiet.
    for (&bytes, message) in sizes().take(2 * SIZES.len()) {
        round_trip(&mut board, message, bytes).await.unwrap();
    }
    let total = board.total();
    assert_eq!((total.sent_bytes, board.queued_bytes()), (total.received_bytes, 0));
}

#[tokio::test]
async fn link_threads_carry_many_links_in_order_while_their_owner_is_busy() {
    let listener = Listener::bind("127.0.0.1:0", &Security::default()).await.unwrap();
    let address = listener.address().to_string();
    let mut server = Board::new(Security::default(), VERSIONS, Limits::default());
    server.use_cores(8);
    server.listen(listener, Link::Caller, |_| Right::Watch);
    let mut clients = [(); 4].map(|()| client(Security::default(), &address));
    for client in &mut clients {
        client.use_cores(8);
        SIZES.iter().zip(10..).for_each(|(&bytes, message)| client.send(Link::Server, &message, body(bytes)));
    }
    let mut next_of = std::collections::HashMap::new();
    for count in 0..clients.len() * SIZES.len() {
        // Once a call has been taken, its bytes must pass although this thread is blocked.
        let began = std::time::Instant::now();
        while count == 1 && clients.iter().all(|client| client.queued_bytes() > 0) {
            assert!(began.elapsed() < Duration::from_secs(60), "the links need this thread");
            std::thread::sleep(Duration::from_millis(1));
        }
        let (link, message, got) = next(&mut server).await.unwrap();
        let index = next_of.entry(link).or_insert(0);
        assert!(message == 10 + *index as u64 && got == body(SIZES[*index]));
        *index += 1;
    }
}

#[tokio::test]
async fn each_dial_tries_the_next_address() {
    let mut board = client(Security::default(), "");
    board.route(Link::Server, ["127.0.0.1:1".into(), echo(Security::default(), Limits::default()).await]);
    assert!(matches!(round_trip(&mut board, 10, 0).await, Err(LinkError::Io(_))));
    round_trip(&mut board, 11, 0).await.unwrap();
}

#[tokio::test]
async fn a_closed_link_delivers_what_was_sent_and_hears_no_more() {
    let (mut server, address) = server(Security::default(), Limits::default()).await;
    let mut client = client(Security::default(), &address);
    client.send(Link::Server, &10, Bytes::new());
    let (old, ..) = next(&mut server).await.unwrap();
    server.send(old, &11, Bytes::new());
    client.send(Link::Server, &12, body(100_000));
    client.close(Link::Server);
    assert_eq!(next(&mut server).await.unwrap().1, 12);
    assert!(next(&mut server).await.is_err());

    client.send(Link::Server, &13, Bytes::new());
    let (new, ..) = next(&mut server).await.unwrap();
    assert_ne!(old, new);
    server.send(old, &14, Bytes::new());
    server.send(new, &15, Bytes::new());
    assert_eq!(next(&mut client).await.unwrap().1, 15);
}

#[tokio::test]
async fn a_message_larger_than_the_intake_arrives_alone() {
    let limits = Limits { intake_bytes: 10_000, ..Limits::default() };
    let address = echo(Security::default(), limits).await;
    let mut clients: Vec<_> = (0..200).map(|_| client(Security::default(), &address)).collect();
    clients.iter_mut().for_each(|client| client.send(Link::Server, &10, body(50_000)));
    for client in &mut clients {
        assert!(next(client).await.unwrap().2 == body(50_000));
    }
}

#[tokio::test]
async fn a_peer_is_refused_unless_it_has_a_version_in_common() {
    let address = echo(Security::default(), Limits::default()).await;
    for (versions, is_refused) in
        [(4..=5, true), (5..=6, false), (7..=7, false), (7..=8, false), (8..=8, true), (8..=9, true)]
    {
        let mut board = Board::new(Security::default(), versions, Limits::default());
        board.route(Link::Server, [address.clone()]);
        let outcome = round_trip(&mut board, 10, 0).await;
        assert_eq!(outcome.is_err(), is_refused);
        assert!(outcome.err().is_none_or(|why| why.to_string().contains("version 1.7")));
    }
}
