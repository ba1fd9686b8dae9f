use super::*;

const FIRST: NodeId = NodeId(1);

/// A second holder whose frame came at time zero, and which needs 200 ms for the task.
fn takes(bid: (u64, u64), now: u64, displaced: u64) -> bool {
    let mut speculation = Speculation { runnable: Some(ms(0)), ..Speculation::new(0) };
    speculation.hear(ms(bid.0), FIRST, Some(ms(bid.1)));
    let theirs = speculation.rival.unwrap().left(ms(now));
    speculation.should_take(
        ms(now),
        theirs,
        &Prospect {
            fetch: ms(0),
            ours: ms(200),
            is_gathered: false,
            cost: ms(200),
            displaced: ms(displaced),
        },
    )
}

#[test]
fn a_slow_holder_is_relieved_and_one_that_is_nearly_as_quick_is_not() {
    assert!(takes((0, 700), 10, 0));
    assert!(!takes((0, 250), 10, 0));
}

#[test]
fn a_silent_holder_is_relieved_once_it_has_missed_a_bid() {
    assert!(!takes((0, 100), 75, 0));
    assert!(takes((0, 100), 85, 0));
}

#[test]
fn a_spare_fetches_the_frame_only_if_the_second_holder_has_made_no_better_bid() {
    let prospect =
        Prospect { fetch: ms(50), ours: ms(250), is_gathered: false, cost: ms(200), displaced: ms(0) };
    let takes = |seconds_bid: u64| {
        let mut speculation = Speculation::new(0);
        speculation.hear(ms(0), FIRST, Some(ms(900)));
        assert!(!speculation.should_take(ms(10), speculation.rival.unwrap().left(ms(10)), &prospect));
        speculation.hear(ms(20), NodeId(2), Some(ms(seconds_bid)));
        speculation.should_take(ms(50), speculation.rival.unwrap().left(ms(50)), &prospect)
    };
    assert!(takes(600) && !takes(300));
}

#[test]
fn a_frame_is_gathered_only_if_it_is_far_later_than_its_neighbours_and_much_is_gained() {
    let prospect =
        Prospect { fetch: ms(50), ours: ms(250), is_gathered: true, cost: ms(200), displaced: ms(0) };
    let speculation = Speculation { runnable: Some(ms(0)), ..Speculation::new(0) };
    let takes = |now, theirs| speculation.is_worth_taking(ms(now), ms(theirs), &prospect);
    assert_eq!([takes(0, 450), takes(100, 450), takes(900, 390)], [false, true, false]);
}

#[test]
fn nothing_moves_when_the_second_holders_own_tasks_are_as_late() {
    assert!(takes((2000, 700), 2010, 2000));
    assert!(!takes((2000, 700), 2010, 2700));
}

#[test]
fn of_two_bids_that_cross_only_the_worse_gives_way() {
    let running = |finish| Speculation { finish: Some(ms(finish)), ..Speculation::new(0) };
    assert!(running(400).hear(ms(0), FIRST, Some(ms(200))));
    assert!(!running(200).hear(ms(0), FIRST, Some(ms(400))));
    assert!(!running(210).hear(ms(0), FIRST, Some(ms(200))));
}
