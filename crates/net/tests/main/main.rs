//! Switchboards on real sockets.

mod arena;
mod credentials;
mod hostile;
mod links;
mod quotas;

use std::time::Duration;

use bytes::Bytes;
use retune_net::{Event, Limits, LinkError, Listener, Right, Security, Switchboard};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Link {
    Server,
    Caller(u64),
}

/// Messages 0 to 4 need the right of that number, and all others need none.
type Board = Switchboard<Link, u64>;

const VERSIONS: std::ops::RangeInclusive<u16> = 6..=7;

async fn server(security: Security, limits: Limits) -> (Board, String) {
    let listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
    let address = listener.address().to_string();
    let mut board = Board::new(security, VERSIONS, limits);
    board.listen(listener, Link::Caller, |&message| {
        *Right::ALL.get(message as usize).unwrap_or(&Right::Watch)
    });
    (board, address)
}

fn client(security: Security, address: &str) -> Board {
    let mut board = Board::new(security, VERSIONS, Limits::default());
    board.route(Link::Server, [address.to_string()]);
    board
}

/// Answers every message with itself, for as long as the test runs.
async fn echo(security: Security, limits: Limits) -> String {
    let (mut board, address) = server(security, limits).await;
    tokio::spawn(async move {
        loop {
            if let Event::Message { link, message, body, .. } = board.next().await {
                board.send(link, &message, body);
            }
        }
    });
    address
}

async fn next(board: &mut Board) -> Result<(Link, u64, Bytes), LinkError> {
    loop {
        match tokio::time::timeout(Duration::from_secs(60), board.next()).await.expect("nothing happened") {
            Event::Accepted { .. } | Event::Arriving { .. } => {}
            Event::Message { link, message, body, .. } => return Ok((link, message, body)),
            Event::Lost { why, .. } => return Err(why),
        }
    }
}

async fn round_trip(board: &mut Board, message: u64, bytes: usize) -> Result<(), LinkError> {
    board.send(Link::Server, &message, body(bytes));
    assert!(next(board).await? == (Link::Server, message, body(bytes)));
    Ok(())
}

fn body(bytes: usize) -> Bytes {
    (0..bytes).map(|index| (index % 251 + bytes) as u8).collect()
}

/// Either side of every size at which the reader or the writer changes its method.
const SIZES: [usize; 12] =
    [0, 1, 2048, 2049, 4070, 4096, 4097, 8200, 65_537, 70_000, (1 << 20) + 5, (16 << 20) + 3];
