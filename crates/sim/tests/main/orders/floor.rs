//! No change to a program frees a snapshot or input that an output still needs.

use retune_protocol::Message;

use super::SECOND;
use super::commands::{Join, Leave};
use super::recipe::{FRAME, Recipe, Tail, sample};
use super::site::Site;

/// The name of the snapshot at the floor stays as it is, or the nodes would free it.
#[track_caller]
fn assert_floor_is_not_amended<T>(site: &mut Site, change: impl FnOnce(&mut Site) -> T) -> T {
    let floor = site.rig.view().marks.floor;
    let (name, outcome) = (site.rig.view().snapshot_revision(floor), change(site));
    assert_eq!(site.rig.view().snapshot_revision(floor), name, "the snapshot at {floor:?} has a new name");
    outcome
}

#[test]
fn a_removal_that_the_floor_overtakes_leaves_the_snapshot() {
    for (name, at) in [("monitor", None), ("later", None), ("monitor", Some(20 * FRAME))] {
        let recipe = Recipe { monitor: Some(Tail::Sum(1 << 16)), ..Recipe::of(Tail::Total) };
        let mut site = Site::new(&recipe, 3, 0);
        site.join(Join::guest("later", &Recipe::default(), 1 << 20)).unwrap();
        site.feed(10 * FRAME);
        site.rig.pass(5 * SECOND);
        let id = site.ask(0, Site::removal(Leave { name: name.into(), at, ..Leave::default() }));
        site.rig.until("the fence", |rig| !rig.view().amendments.fence.is_empty());
        site.rig.hold(|_, _, message| matches!(message, Message::Counted(_)));
        site.feed(100 * FRAME);
        site.rig.until("the floor to pass the end", |rig| rig.view().marks.floor.0 > 20 * FRAME);
        let reply = assert_floor_is_not_amended(&mut site, |site| {
            assert!(site.rig.release() > 0, "the removal did not wait");
            site.reply(0, id)
        });
        assert_eq!(reply.is_ok(), at.is_none(), "{reply:?}");
    }
}

#[test]
fn kept_input_is_not_discarded_from_below_the_floor() {
    let mut site = Site::new(&Recipe::of(Tail::Total), 2, 0);
    let failing = Recipe { fails_at: Some(5), ..Recipe::default() };
    site.join(Join::guest("next", &failing, 0)).unwrap();
    site.remove(Leave { next: Some("next".into()), ..Leave::at("out", 100 * FRAME) }).unwrap();
    site.feed(90 * FRAME);
    assert!(site.fails_soon("next.out"));
    site.rig.until("the floor to pass the fault", |rig| rig.view().marks.floor.0 > FRAME);
    let discard = Leave { discards: true, ..Leave::at("next", FRAME) };
    site.join(Join::guest("other", &Recipe::default(), 100 * FRAME)).unwrap();
    assert_floor_is_not_amended(&mut site, |site| site.remove(discard)).unwrap();
}

#[test]
fn input_is_kept_from_the_fault_of_a_scan_that_follows_a_long_sum() {
    for monitor in [Some(Tail::Copy), None] {
        let mut site = Site::new(&Recipe { monitor, ..Recipe::of(Tail::Sum(100 * FRAME)) }, 2, 0);
        let (start, fault, end) = (101 * FRAME, 103 * FRAME, 300 * FRAME);
        let failing = Recipe { fails_at: Some(fault - start), ..Recipe::default() };
        site.join(Join::scan("scan", &failing, start)).unwrap();
        site.feed(end);
        assert!(site.fails_soon("scan.out"));
        site.rig.pass(10 * SECOND);
        let mend = Join { name: "mend".into(), mends: Some("scan".into()), ..Join::default() };
        assert_eq!(site.join(mend), Ok(fault));
        site.finish(end);
        assert_eq!(site.tokens("mend.out"), Vec::from_iter((fault..end).map(sample)));
        assert_eq!(site.tokens("out").len(), 2);
    }
}
