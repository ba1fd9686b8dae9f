//! An output and its heir meet with no gap and no overlap, and no reader passes the end.

use retune_protocol::Message;

use super::SECOND;
use super::commands::{Join, Leave};
use super::recipe::{FRAME, Recipe, Tail, sample};
use super::rig::Who;
use super::site::Site;

const AT: u64 = 10 * FRAME + 1;

#[test]
fn an_output_has_every_token_before_a_guest_that_reads_it_or_what_is_made_of_it() {
    for reads in ["x", "y", "out", "side.y", "side.out"] {
        let mut site = Site::new(&Recipe::of(Tail::Filter(8)), 2, 0);
        site.join(Join { reads: Some("out".into()), ..Join::guest("side", &Recipe::default(), 0) }).unwrap();
        site.join(Join { reads: Some(reads.into()), ..Join::guest("next", &Recipe::default(), AT) }).unwrap();
        site.remove(Leave::at("out", AT)).unwrap();
        site.finish(2 * AT + 2);
        assert_eq!(site.tokens("out").len() as u64, AT, "the guest reads `{reads}`");
    }
}

#[test]
fn an_output_has_no_token_beyond_the_start_of_its_replacement() {
    for tail in [Tail::Flagged, Tail::Hold(8)] {
        let mut site = Site::new(&Recipe::of(tail), 2, 0);
        site.join(Join::scan("next", &Recipe::of(tail), AT)).unwrap();
        site.rig.elect();
        site.finish(20 * FRAME);
        assert_eq!(site.tokens("out").len() as u64, AT, "{tail:?}");
    }
}

fn beside_a_long_sum() -> Site {
    let mut site = Site::new(&Recipe::default(), 2, 0);
    let recipe = Recipe { monitor: Some(Tail::Sum(1000)), ..Recipe::default() };
    site.join(Join::scan("first", &recipe, 0)).unwrap();
    site.join(Join::guest("next", &Recipe::default(), AT)).unwrap();
    site
}

#[test]
fn each_output_of_a_guest_that_is_removed_meets_the_heir() {
    let mut site = beside_a_long_sum();
    site.remove(Leave::at("first", AT)).unwrap();
    site.finish(2000);
    assert_eq!(
        [site.tokens("first.out"), site.tokens("next.out")].concat(),
        Vec::from_iter((0..2000).map(sample))
    );
    assert_eq!(site.tokens("first.monitor").len(), 1);
}

#[test]
fn a_handover_is_too_late_once_the_quickest_output_has_passed_it() {
    let mut site = beside_a_long_sum();
    site.feed(AT + FRAME);
    site.rig.pass(20 * SECOND);
    assert!(site.remove(Leave::at("first", AT)).unwrap_err().contains("too late"));
}

#[test]
fn a_scan_is_not_cancelled_once_its_first_token_can_have_been_read() {
    let (start, recipe) = (10 * FRAME, Recipe::of(Tail::Rare(4 * FRAME)));
    let mut site = Site::new(&Recipe::default(), 2, 0);
    site.join(Join::scan("first", &recipe, start)).unwrap();
    site.feed(start - 4);
    site.rig.pass(20 * SECOND);
    let request = site.addition(&Join::scan("second", &recipe, start)).unwrap();
    let id = site.ask(0, request);
    site.rig.until("the proposal", |rig| rig.view().amendments.proposed.is_some());
    site.rig.hold(|from, to, message| {
        from == Who::Node(0) && to == Who::Leader && matches!(message, Message::Heartbeat { .. })
    });
    site.feed(start);
    site.rig.until("the first tokens", |rig| !rig.readers[1].tokens.is_empty());
    assert!(
        site.rig.view().amendments.proposed.is_some() && site.rig.release() > 0,
        "the replacement did not wait"
    );
    assert!(site.reply(0, id).unwrap_err().to_string().contains("too late"));
}

#[test]
fn a_reader_that_was_cut_off_with_a_node_does_not_pass_the_end() {
    let is_far = |who| matches!(who, Who::Node(0) | Who::Reader(0));
    let (start, mut site) = (10 * FRAME, Site::new(&Recipe::default(), 3, 0));
    site.feed(start);
    site.rig.until("the output", |rig| rig.view().marks.floor.0 == start);
    site.rig.hold(move |from, to, _| is_far(from) != is_far(to));
    site.rig.until("the node to be marked down", |rig| rig.view().roster.alive().count() == 2);
    site.rig.pass(20 * SECOND);
    site.join(Join::scan("next", &Recipe::default(), start)).unwrap();
    site.feed(2 * start);
    // The two reach the other nodes again, but hear of no view yet.
    site.rig.hold(move |from, to, message| {
        is_far(to) && (from == Who::Leader || matches!(message, Message::Update(_)))
    });
    site.rig.pass(20 * SECOND);
    assert!(site.rig.release() > 0);
    site.finish(2 * start);
    assert_eq!(site.tokens("out").len() as u64, start);
}

#[test]
fn a_guest_takes_over_although_the_last_sum_reaches_beyond_the_scan_that_is_queued() {
    let mut site = Site::new(&Recipe { gains: Some(1), ..Recipe::of(Tail::Sum(1000)) }, 2, 0);
    site.set("gains", 7, None).unwrap();
    site.join(Join::scan("last", &Recipe::with_gains(), 2 * AT)).unwrap();
    site.join(Join::guest("next", &Recipe::with_gains(), AT)).unwrap();
    assert!(site.remove(Leave::at("out", AT)).unwrap_err().contains("`gains` has been set live"));
    site.set("next.gains", 7, None).unwrap();
    for _ in 0..2 {
        assert_eq!(site.remove(Leave { next: Some("next".into()), ..Leave::at("out", AT) }), Ok(1000));
    }
}

#[test]
fn a_guest_takes_over_every_input_at_its_start_although_an_output_of_one_ends_later() {
    let recipe = Recipe { has_flags: true, ..Recipe::of(Tail::Filter(40)) };
    let mut site = Site::new(&Recipe::of(Tail::Flagged), 2, 0);
    site.join(Join::scan("first", &recipe, 0)).unwrap();
    site.join(Join::guest("next", &recipe, AT)).unwrap();
    site.remove(Leave::at("first", AT)).unwrap();
    let succession = site.rig.view().amendments.succession.as_ref().unwrap();
    assert_eq!([0, 1].map(|input| succession.terms(input)[1].from.0), [AT; 2]);
}
