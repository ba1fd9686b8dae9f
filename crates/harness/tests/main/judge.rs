//! The checks can fail: a flawless record is made up, and then spoilt in one way at a time.

use retune_compiler::Epoch;
use retune_harness::judge::{Audit, Outcome};
use retune_harness::record::{Digest, Entry, Event};
use retune_harness::report::Report;
use retune_harness::scenario::{Disk, Kind, SwitchStep};
use retune_harness::trial::Trial;
use retune_harness::who::Role;

use crate::small;

/// Ten frames a second for a minute, each with one output.
fn trial() -> Trial {
    small(
        "define = { integrate = 1024 }\nconsumers = []\nload = { rate = '20971520B/s', warm_up = 1, hold = 60 }",
    )
}

/// Each frame is acknowledged 50 ms after it is due, and its output comes after 200 ms.
fn flawless(trial: &Trial) -> Vec<Entry> {
    let (job, mut record) = (&trial.job, vec![]);
    let mut note = |at, event| record.push(Entry { at, event });
    note(0.0, Event::Subscribed { consumer: 0, from: 0 });
    for frame in 0..trial.frames() {
        let due = (frame + 1) as f64 / 10.0;
        for (source, tap) in job.sources.iter().enumerate() {
            note(due + 0.05, Event::Acknowledged { source, upto: job.tokens_in(tap, frame).end });
        }
        let tokens = job.tokens_in(&job.consumers[0], frame);
        if !tokens.is_empty() {
            let digest = Digest { consumer: 0, tokens: tokens.clone(), hash: frame.to_string() };
            note(due + 0.2, Event::Received { consumer: 0, tokens });
            note(due + 0.2, Event::Got(digest.clone()));
            note(0.0, Event::Expected(digest));
        }
    }
    (0..job.sources.len()).for_each(|source| note(62.0, Event::Closed { source }));
    note(62.0, Event::Ended { consumer: 0 });
    record
}

fn judged(spoil: impl FnOnce(&mut Vec<Entry>)) -> Report {
    let trial = trial();
    let mut record = flawless(&trial);
    spoil(&mut record);
    Report::new(&trial, &record, &record, Audit::default())
}

fn broken(spoil: impl FnOnce(&mut Vec<Entry>)) -> Vec<usize> {
    let report = judged(spoil);
    let broken: Vec<_> =
        report.promises.iter().filter(|it| it.outcome == Outcome::Broken).map(|it| it.number).collect();
    assert_eq!(report.passed, broken.is_empty());
    broken
}

fn delivers(entry: &Entry) -> bool {
    matches!(entry.event, Event::Received { .. } | Event::Got(_))
}

/// Holds up whatever should have happened in `during` until its end.
fn hold_up(record: &mut [Entry], during: std::ops::Range<f64>, which: fn(&Entry) -> bool) {
    record
        .iter_mut()
        .filter(|entry| which(entry) && during.contains(&entry.at))
        .for_each(|entry| entry.at = during.end);
}

fn with_switch(record: &mut Vec<Entry>) {
    record.push(Entry { at: 30.0, event: Event::Switch { number: 1, step: SwitchStep::Prepare } });
    record.push(Entry { at: 30.1, event: Event::Epoch { epoch: Epoch(2), cut: 303 << 16 } });
}

fn with_kill(record: &mut Vec<Entry>, disk: Disk) {
    let on = vec![Role::Node.number(1)];
    record.push(Entry {
        at: 29.9,
        event: Event::FaultBegan { fault: 0, kind: Kind::Kill { disk }, on: on.clone() },
    });
    record.push(Entry { at: 31.0, event: Event::FaultEnded { fault: 0, on } });
}

fn close(a: f64, b: f64) -> bool {
    (a - b).abs() < 0.011
}

#[test]
fn a_flawless_record_is_sustained() {
    let report = judged(with_switch);
    assert!(report.passed && report.rate.is_some() && !report.shortened, "{report}");
    assert_eq!((report.outputs.delivered, report.outputs.matched), (609, 609));
    // An output's last sample lies just inside the next frame, and waits for that frame to be sent.
    assert!(close(report.measures.delay.p99, 0.3) && close(report.measures.longest_stall, 0.0));
    assert!(close(report.measures.delivered_rate / report.measures.offered_rate, 1.0));
}

#[test]
fn a_wrong_or_unchecked_output_is_caught() {
    let first =
        |record: &[Entry], which: fn(&Event) -> bool| record.iter().position(|it| which(&it.event)).unwrap();
    let other = Digest { consumer: 0, tokens: 0..1, hash: "other".into() };
    assert_eq!(broken(|it| it.push(Entry { at: 0.0, event: Event::Plain(other.clone()) })), [2]);
    assert_eq!(broken(|it| drop(it.remove(first(it, |event| matches!(event, Event::Expected(_)))))), [2]);
    let wrong = |record: &mut Vec<Entry>| {
        let index = first(record, |event| matches!(event, Event::Got(_)));
        record[index].event = Event::Got(other.clone());
    };
    assert_eq!(broken(wrong), [2]);
    assert_eq!(broken(|it| _ = (wrong(it), with_kill(it, Disk::Stale))), [2, 4, 5]);
}

#[test]
fn a_repeat_or_a_gap_is_caught() {
    let middle =
        |record: &[Entry]| record.iter().position(|entry| delivers(entry) && entry.at > 30.0).unwrap();
    assert_eq!(broken(|it| it.insert(middle(it), it[middle(it)].clone())), [2]);
    assert_eq!(broken(|it| drop(it.remove(middle(it)))), [2]);
}

#[test]
fn lost_input_is_caught() {
    assert_eq!(broken(|it| it.retain(|entry| !delivers(entry) || entry.at < 50.0)), [1, 2]);
    assert_eq!(broken(|it| it.push(Entry { at: 9.0, event: Event::Adopted { source: 1, upto: 0 } })), [1, 2]);
}

#[test]
fn a_hang_a_crash_and_a_forgery_are_caught() {
    assert_eq!(broken(|it| it.retain(|entry| entry.at < 50.02)), [1, 2, 4]);
    let died = Event::Died { who: Role::Node.number(0), how: "panic".into() };
    assert_eq!(broken(|it| it.push(Entry { at: 9.0, event: died })), [4]);
    let forged = Event::Forged { source: 0, tokens: 0..9, accepted: true, answer: String::new() };
    assert_eq!(broken(|it| it.push(Entry { at: 9.0, event: forged })), [2]);
}

#[test]
fn a_stall_counts_against_a_switch_unless_something_failed() {
    let stalled = |seconds: f64| {
        move |it: &mut Vec<Entry>| _ = (with_switch(it), hold_up(it, 30.15..30.2 + seconds, delivers))
    };
    assert!(close(judged(stalled(0.4)).measures.switches[0].smoothness.stall, 0.4));
    assert_eq!(broken(stalled(0.4)), [0; 0]);
    assert_eq!(broken(stalled(0.6)), [3]);
    assert_eq!(broken(|it| _ = (stalled(0.6)(it), with_kill(it, Disk::Intact))), [0; 0]);
}

#[test]
fn outputs_that_are_doled_out_hide_the_stall_but_not_the_slip_or_the_rate() {
    // For 1.2 s only every third output's time is used, and then the rest come at once.
    let report = judged(|it| {
        with_switch(it);
        let doled = it.iter_mut().filter(|entry| delivers(entry) && (30.25..31.5).contains(&entry.at));
        doled.for_each(|entry| entry.at = (30.3 + (entry.at - 30.3) * 3.0).min(31.5));
    });
    let switch = &report.measures.switches[0];
    let (figures, calm) = (switch.smoothness, switch.without_switch.unwrap());
    assert!(close(figures.stall, 0.2) && close(figures.slip.unwrap(), 0.8), "{switch}");
    assert!(close(figures.least_rate.unwrap(), 0.3), "{switch}");
    assert!(
        close(calm.stall, 0.0) && close(calm.slip.unwrap(), 0.0) && calm.least_rate > Some(0.89),
        "{switch}"
    );
}

#[test]
fn a_plan_that_answers_later_for_good_has_not_slipped() {
    let report = judged(|it| {
        with_switch(it);
        it.iter_mut().filter(|entry| delivers(entry) && entry.at > 30.55).for_each(|entry| entry.at += 0.3);
    });
    let figures = report.measures.switches[0].smoothness;
    assert!(close(figures.stall, 0.3) && close(figures.slip.unwrap(), 0.0), "{figures}");
}

#[test]
fn a_switch_is_judged_until_two_seconds_after_the_old_plan_has_gone() {
    let stalled_at = |at: f64| {
        broken(|it| {
            with_switch(it);
            it.push(Entry { at: 35.0, event: Event::Retired { epoch: Epoch(1) } });
            hold_up(it, at..at + 1.0, delivers);
        })
    };
    assert_eq!((stalled_at(36.5), stalled_at(37.5)), (vec![3], vec![]));
}

#[test]
fn late_acknowledgements_are_refusals() {
    let acknowledges = |entry: &Entry| matches!(entry.event, Event::Acknowledged { .. });
    let report = judged(|it| hold_up(it, 20.1..22.5, acknowledges));
    assert!(close(report.measures.refused_bytes / report.measures.offered_rate, 0.5));
    assert!(report.passed && report.rate.is_none());
    assert!(judged(|it| hold_up(it, 20.1..21.9, acknowledges)).rate.is_some());
}

#[test]
fn a_rising_or_long_delay_is_not_sustained_but_a_hump_is() {
    let rising =
        judged(|it| it.iter_mut().filter(|entry| delivers(entry)).for_each(|entry| entry.at *= 1.01));
    assert!(close(rising.measures.delay_growth, 0.6) && rising.rate.is_none());
    assert!(judged(|it| hold_up(it, 20.0..23.0, delivers)).rate.is_none());
    assert!(judged(|it| hold_up(it, 55.0..56.5, delivers)).rate.is_some());
}

#[test]
fn what_status_showed_is_put_down_to_the_fault() {
    let fault = |shown: &[(f64, u64, &str)]| {
        let report = judged(|it| {
            with_kill(it, Disk::Intact);
            it.extend(shown.iter().map(|&(at, single_copies, line)| Entry {
                at,
                event: Event::Status { single_copies, waiting_for: vec![line.into()] },
            }));
        });
        report.measures.faults[0].clone()
    };
    let mended = fault(&[(29.0, 99, ""), (30.5, 7, "position 5, asked of node1, node2"), (31.9, 0, "")]);
    assert!(
        mended.single_copies == 7 && close(mended.restored.unwrap(), 2.0) && mended.explanation.is_some()
    );
    let unmended = fault(&[(30.5, 7, "position 5, asked of node10"), (31.0, 0, "node1"), (32.0, 1, "")]);
    assert_eq!((unmended.restored, unmended.explanation), (None, None));

    let with_later = |later: &[_]| fault(&[&[(30.5, 7, ""), (31.9, 0, "")], later].concat()).restored;
    assert_eq!(with_later(&[(45.0, 3, ""), (46.0, 0, ""), (50.0, 1, "")]), mended.restored);
    assert!(close(with_later(&[(45.0, 3, ""), (49.9, 0, "")]).unwrap(), 20.0));
    assert_eq!(with_later(&[(45.0, 3, ""), (49.9, 3, "")]), None);
    assert_eq!(fault(&[(45.0, 3, ""), (46.0, 0, "")]).single_copies, 0);
}

#[test]
fn a_switch_is_measured_with_its_backlog() {
    let report = judged(|it| _ = (with_switch(it), hold_up(it, 20.0..40.0, delivers)));
    assert!((10.0..10.4).contains(&(report.measures.switches[0].backlog / report.measures.offered_rate)));
}

#[test]
fn one_refused_switch_fails_a_run_even_if_it_was_not_forced() {
    let mut trial = trial();
    trial.scenario.switches = toml::from_str("count = 2\nfirst = 20\nevery = 10\nrefusable = true").ok();
    let passes = |second: Event| {
        let mut record = flawless(&trial);
        record.push(Entry { at: 21.0, event: Event::Switch { number: 1, step: SwitchStep::Retire } });
        record.push(Entry { at: 31.0, event: second });
        Report::new(&trial, &record, &record, Audit::default()).passed
    };
    assert!(passes(Event::Switch { number: 2, step: SwitchStep::Retire }));
    assert!(!passes(Event::RequestFailed { what: "switch 2".into(), why: "too slow".into() }));
}

#[test]
fn a_slice_that_has_moved_is_judged_by_time_whichever_supplier_is_read_first() {
    let is_successor =
        |entry: &Entry| matches!(entry.event, Event::Acknowledged { source: 0, .. }) && entry.at > 30.0;
    let reorder = |record: &mut Vec<Entry>| record.sort_by_key(|entry| !is_successor(entry));
    let refused = |report: Report| serde_json::to_value(report).unwrap()["refused_bytes"].as_f64().unwrap();
    assert_eq!(refused(judged(reorder)), 0.0);
    let late = |record: &mut Vec<Entry>| {
        hold_up(record, 20.0..24.0, |entry| matches!(entry.event, Event::Acknowledged { source: 0, .. }))
    };
    let moved = refused(judged(|record| {
        late(record);
        reorder(record)
    }));
    assert!(moved > 0.0 && moved == refused(judged(late)));
}
