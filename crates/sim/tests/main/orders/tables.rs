//! A program that takes over has the gains that its user meant.

use super::commands::{Join, Leave};
use super::recipe::{FRAME, Recipe, Tail, sample};
use super::site::Site;

const AT: u64 = 40 * FRAME;

/// The gains are 7, which was set live.
fn calibrated() -> Site {
    let mut site = Site::new(&Recipe::with_gains(), 2, 0);
    site.set("gains", 7, Some(1)).unwrap();
    site
}

fn scan(name: &str, at: u64) -> Join {
    Join::scan(name, &Recipe::with_gains(), at)
}

/// Ends the stream, and returns each gain that the guest has had, which starts at this position.
fn gains(site: &mut Site, name: &str, start: u64) -> Vec<i32> {
    site.finish(site.fed.max(4 * AT));
    let tokens = site.tokens(&format!("{name}.out")).iter().zip(start..);
    let mut gains = Vec::from_iter(tokens.map(|(token, index)| token / sample(index)));
    gains.dedup();
    gains
}

#[test]
fn a_scan_that_cancels_another_inherits_from_the_one_that_runs() {
    for at in [AT, AT - 1] {
        let mut site = calibrated();
        site.join(Join { given: Some(5), ..scan("cancelled", AT) }).unwrap();
        site.join(scan("next", at)).unwrap();
        assert_eq!(gains(&mut site, "next", at), [7]);
    }
}

#[test]
fn a_queued_scan_inherits_from_the_one_that_runs_once_that_between_is_removed() {
    let mut site = calibrated();
    site.join(Join { given: Some(5), ..scan("between", AT) }).unwrap();
    site.join(scan("next", 2 * AT)).unwrap();
    site.remove(Leave::at("between", AT)).unwrap();
    assert_eq!(gains(&mut site, "next", 2 * AT), [7]);
}

#[test]
fn given_contents_are_never_replaced() {
    for (is_set_first, given) in [(true, 7), (true, 5), (false, 1)] {
        let mut site = if is_set_first { calibrated() } else { Site::new(&Recipe::with_gains(), 2, 0) };
        site.join(Join { given: Some(given), ..scan("next", AT) }).unwrap();
        site.set("gains", 9, Some(FRAME)).unwrap();
        assert_eq!(gains(&mut site, "next", AT), [given]);
    }
}

#[test]
fn given_contents_are_not_replaced_after_a_handover_either() {
    let mut site = Site::new(&Recipe::with_gains(), 2, 0);
    site.join(Join { given: Some(1), replaces: false, ..scan("next", AT) }).unwrap();
    site.remove(Leave::at("out", AT)).unwrap();
    site.set("gains", 9, Some(FRAME)).unwrap();
    assert_eq!(gains(&mut site, "next", AT), [1]);
}

#[test]
fn live_gains_outlast_a_scan_that_came_with_the_same() {
    let listed = Join::scan("between", &Recipe { gains: Some(7), ..Recipe::default() }, AT);
    for between in [listed, Join { given: Some(7), ..scan("between", AT) }] {
        let mut site = calibrated();
        site.join(between).unwrap();
        site.join(scan("next", 2 * AT)).unwrap();
        assert_eq!(gains(&mut site, "next", 2 * AT), [7]);
    }
}

/// The main program becomes a guest that has the gains only through the stream that it reads.
fn borrowing() -> Site {
    let mut site = calibrated();
    site.join(Join { reads: Some("y".into()), ..Join::guest("tail", &Recipe::default(), AT) }).unwrap();
    site.remove(Leave::at("out", AT)).unwrap();
    site
}

#[test]
fn a_handover_does_not_drop_the_gains_that_the_main_program_borrows() {
    let mut site = borrowing();
    site.join(Join { replaces: false, ..scan("next", 2 * AT) }).unwrap();
    assert!(site.remove(Leave::at("tail", 2 * AT)).unwrap_err().contains("`gains` has been set live"));
    site.set("next.gains", 7, None).unwrap();
    site.remove(Leave::at("tail", 2 * AT)).unwrap();
    assert_eq!(gains(&mut site, "next", 2 * AT), [7]);
}

#[test]
fn a_guest_that_borrows_the_gains_does_not_inherit_them_too() {
    let mut site = borrowing();
    site.join(Join { replaces: false, reads: Some("y".into()), ..scan("next", 2 * AT) }).unwrap();
    site.remove(Leave::at("tail", 2 * AT)).unwrap();
    site.set("gains", 9, Some(AT)).unwrap();
    assert_eq!(gains(&mut site, "next", 2 * AT), [9]);
}

#[test]
fn the_scan_after_a_mend_has_the_gains_that_were_set_for_that() {
    for (monitor, is_queued) in [(Some(Tail::Copy), false), (None, false), (Some(Tail::Copy), true)] {
        let mut site = calibrated();
        let failing = Recipe { monitor, fails_at: Some(5), ..Recipe::with_gains() };
        site.join(Join::scan("first", &failing, 0)).unwrap();
        is_queued.then(|| site.join(scan("next", 3 * AT)).unwrap());
        site.feed(FRAME);
        assert!(site.fails_soon("first.out"));
        site.join(Join { mends: Some("first".into()), replaces: false, ..scan("mend", 5) }).unwrap();
        site.set("mend.gains", 9, Some(2 * AT)).unwrap();
        (!is_queued).then(|| site.join(scan("next", 3 * AT)).unwrap());
        assert_eq!(gains(&mut site, "next", 3 * AT), [9]);
    }
}

#[test]
fn a_guest_does_not_come_before_a_scan_whose_gains_are_final_unless_told() {
    let mut site = Site::new(&Recipe::with_gains(), 2, 0);
    site.join(scan("next", AT + 16)).unwrap();
    site.join(Join { replaces: false, ..scan("between", AT + 8) }).unwrap();
    site.set("between.gains", 9, Some(1)).unwrap();
    site.feed(AT);
    site.rig.pass(20 * super::SECOND);
    assert!(site.rig.view().marks.horizon.0 > AT + 16, "the horizon has not passed the queued scan");
    assert!(
        site.remove(Leave::at("out", AT + 8))
            .unwrap_err()
            .contains("`next.gains`, which would follow it, is final")
    );
    site.remove(Leave { drops: true, ..Leave::at("out", AT + 8) }).unwrap();
    assert_eq!(gains(&mut site, "next", AT + 16), [1, 9]);
}

#[test]
fn a_live_table_is_not_dropped_in_silence_after_its_program_has_left() {
    let mut site = calibrated();
    site.join(scan("between", FRAME)).unwrap();
    site.join(scan("later", 3 * AT)).unwrap();
    site.remove(Leave::at("between", FRAME)).unwrap();
    site.feed(AT);
    site.rig.until("the program to leave", |rig| {
        rig.operators[0].resolved().run.as_ref().is_some_and(|run| run.graph.outputs[0].life.is_retired())
    });
    let refusal = site.join(Join::scan("next", &Recipe::default(), 2 * AT)).unwrap_err();
    assert!(refusal.contains("no table of that name"), "{refusal}");
}

#[test]
fn an_update_reaches_a_queued_scan_whose_only_kept_version_it_overrules() {
    let mut site = Site::new(&Recipe::default(), 2, 0);
    site.join(scan("first", AT)).unwrap();
    site.set("first.gains", 7, Some(AT / 2)).unwrap();
    site.join(scan("second", 2 * AT)).unwrap();
    site.join(scan("third", 3 * AT)).unwrap();
    site.feed(FRAME);
    site.rig.until("the first versions to expire", |rig| rig.view().tables.iter().any(|it| it.expired));
    site.set("second.gains", 9, Some(AT / 4)).unwrap();
    assert_eq!(gains(&mut site, "third", 3 * AT), [9]);
}
