use retune_net::Authority;

use super::credentials::holding;
use super::*;

async fn local_client(security: Security, address: &str) -> Board {
    let mut board = client(security, address);
    board.expect_local(Link::Server);
    round_trip(&mut board, 10, 0).await.unwrap();
    board
}

#[tokio::test]
async fn large_bodies_go_round_a_local_link_whose_rights_stay() {
    let authority = Authority::generate().unwrap();
    for encrypt_bulk in [None, Some(true), Some(false)] {
        let security = |right| {
            encrypt_bulk.map_or_else(Security::default, |it| holding(authority.issue(right).unwrap(), it))
        };
        let address = echo(security(Right::Member), Limits::default()).await;
        let mut board = local_client(security(Right::Feed), &address).await;
        for bytes in SIZES {
            round_trip(&mut board, 10, bytes).await.unwrap();
        }
        // These are more than the arena takes at once.
        for _ in 0..300 {
            round_trip(&mut board, 10, 20_000).await.unwrap();
        }
        // Only the last size is larger than an arena.
        assert!(board.total().sent_bytes - (SIZES[SIZES.len() - 1] as u64) < 50_000, "{:?}", board.total());
        let as_member = round_trip(&mut board, Right::Member as u64, 20_000).await;
        assert_eq!(matches!(as_member, Err(LinkError::Forbidden(_))), encrypt_bulk.is_some());
    }
}

#[tokio::test]
async fn bodies_that_find_the_arena_full_take_the_link_and_keep_their_order() {
    let address = echo(Security::default(), Limits::default()).await;
    let (mut board, sizes) = (local_client(Security::default(), &address).await, 20_000..20_400);
    sizes.clone().for_each(|bytes| board.send(Link::Server, &(bytes as u64), body(bytes)));
    for bytes in sizes {
        assert!(next(&mut board).await.unwrap() == (Link::Server, bytes as u64, body(bytes)));
    }
    assert!((1_000_000..4_000_000).contains(&board.total().sent_bytes), "{:?}", board.total());
}
