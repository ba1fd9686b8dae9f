use retune_net::{Authority, ClusterFile, Credentials, SetupError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

pub fn holding(credentials: Credentials, encrypt_bulk: bool) -> Security {
    let mut file = ClusterFile::new(vec![]).with_credentials(credentials);
    file.encrypt_bulk = encrypt_bulk;
    Security::new(&file).unwrap()
}

async fn refusal(security: Security, address: &str, message: u64) -> Option<String> {
    match round_trip(&mut client(security, address), message, 0).await {
        Ok(()) => None,
        Err(LinkError::Refused(reason) | LinkError::Forbidden(reason)) => Some(reason),
        Err(other) => panic!("lost without an explanation: {other}"),
    }
}

#[tokio::test]
async fn no_right_allows_the_messages_of_another() {
    let authority = Authority::generate().unwrap();
    let address = echo(holding(authority.issue(Right::Member).unwrap(), true), Limits::default()).await;
    for (right, allowed) in
        Right::ALL.into_iter().zip([&[0][..], &[0, 1], &[0, 2], &[0, 3], &[0, 1, 2, 3, 4]])
    {
        for message in 0..5 {
            let refusal = refusal(holding(authority.issue(right).unwrap(), true), &address, message).await;
            assert_eq!(refusal.is_none(), allowed.contains(&message), "{right} sent {message}");
        }
    }
}

#[tokio::test]
async fn strangers_are_refused_either_way() {
    let ours = Authority::generate().unwrap().issue(Right::Member).unwrap();
    let theirs = Authority::generate().unwrap().issue(Right::Member).unwrap();
    let forged = Credentials { authority: ours.authority.clone(), ..theirs.clone() };
    let guarded = echo(holding(ours.clone(), true), Limits::default()).await;
    for stranger in [Security::default(), holding(theirs, true), holding(forged, true)] {
        assert!(refusal(stranger.clone(), &guarded, 10).await.is_some());
        let impostor = echo(stranger, Limits::default()).await;
        assert!(refusal(holding(ours.clone(), true), &impostor, 10).await.is_some());
    }
}

#[tokio::test]
async fn clusters_with_different_names_refuse_each_other() {
    let named = || Security::new(&ClusterFile::named(vec![])).unwrap();
    let address = echo(named(), Limits::default()).await;
    assert!(refusal(named(), &address, 10).await.unwrap().contains("another cluster"));
    assert_eq!(refusal(Security::default(), &address, 10).await, None);
}

#[tokio::test]
async fn nothing_leaves_loopback_without_credentials_and_only_members_serve() {
    assert!(matches!(Listener::bind("0.0.0.0:0", &Security::default()).await, Err(SetupError::Exposed(_))));
    assert!(refusal(Security::default(), "0.0.0.0:1", 10).await.unwrap().contains("beyond loopback"));
    let feed = holding(Authority::generate().unwrap().issue(Right::Feed).unwrap(), true);
    assert!(matches!(Listener::bind("127.0.0.1:0", &feed).await, Err(SetupError::NotMember(_))));
}

#[tokio::test]
async fn a_client_that_listens_passes_for_nothing_else() {
    let authority = Authority::generate().unwrap();
    let listening = async |right| {
        let security = holding(authority.issue(right).unwrap(), true);
        let listener = Listener::bind_client("127.0.0.1:0", &security).await.unwrap();
        let (address, mut board) =
            (listener.address().to_string(), Board::new(security, VERSIONS, Limits::default()));
        board.listen(listener, Link::Caller, |_| Right::Feed);
        (board, address)
    };
    let (mut server, address) = listening(Right::Feed).await;
    tokio::spawn(async move {
        loop {
            if let Event::Message { link, message, body, .. } = server.next().await {
                server.send(link, &message, body);
            }
        }
    });

    let feed = holding(authority.issue(Right::Feed).unwrap(), true);
    assert!(refusal(feed, &address, 10).await.is_some(), "it passed for a member");
    for (caller, expected, is_heard) in [
        (Right::Feed, Right::Feed, true),
        (Right::Member, Right::Feed, true),
        (Right::Read, Right::Feed, false),
        (Right::Feed, Right::Control, false),
    ] {
        let (mut board, _) = listening(caller).await;
        board.route_to_client(Link::Server, address.clone(), expected);
        assert_eq!(round_trip(&mut board, 10, 0).await.is_ok(), is_heard, "{caller} called {expected}");
    }
}

#[tokio::test]
async fn bodies_are_hidden_unless_both_ends_agree() {
    let credentials = Authority::generate().unwrap().issue(Right::Member).unwrap();
    for (dialler, listener) in [(true, true), (true, false), (false, true), (false, false)] {
        let address = echo(holding(credentials.clone(), listener), Limits::default()).await;
        let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut board = client(holding(credentials.clone(), dialler), &tap.local_addr().unwrap().to_string());
        let overheard = tokio::spawn(async move {
            let (mut from, mut back) = tap.accept().await.unwrap().0.into_split();
            let (mut replies, mut to) = TcpStream::connect(address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut replies, &mut back).await });
            let mut heard = Vec::new();
            while let Ok(count @ 1..) = from.read_buf(&mut heard).await {
                to.write_all(&heard[heard.len() - count..]).await.unwrap();
            }
            heard
        });
        for bytes in SIZES {
            round_trip(&mut board, 10, bytes).await.unwrap();
        }
        drop(board);
        let sample = body(2048);
        let seen = overheard.await.unwrap().windows(sample.len()).take(20_000).any(|it| it == sample);
        assert_eq!(seen, !dialler && !listener);
    }
}

#[test]
fn a_cluster_file_reads_back_and_is_private() {
    use std::os::unix::fs::PermissionsExt;
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cluster.toml");
    let credentials = Authority::generate().unwrap().issue(Right::Watch).unwrap();
    let file = ClusterFile::named(vec!["a:1".into()]).with_credentials(credentials);
    file.write(&path).unwrap();
    assert_eq!(ClusterFile::read(&path).unwrap(), file);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
}
