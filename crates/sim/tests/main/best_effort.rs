//! A best-effort subscription holds nobody up, and what it does get is exact.

use std::time::Duration;

use retune_sim::scenario::{Reading, When};
use retune_sim::{Fault, Scenario, Target};

use crate::holds;

/// Adds a best-effort reader of what the first reader reads, and returns its number.
fn add_guest(scenario: &mut Scenario) -> usize {
    let readings = &mut scenario.programs[0].readings;
    readings.push(Reading { is_best_effort: true, ..readings[0].clone() });
    readings.len() - 1
}

#[test]
fn a_guest_that_keeps_up_misses_nothing() {
    let tally = holds(0..16, |seed| {
        let mut scenario = Scenario::without_faults(seed, None, true);
        scenario.programs.truncate(1);
        add_guest(&mut scenario);
        scenario
    });
    assert_eq!(tally.missed, 0);
}

#[test]
fn a_guest_that_stops_reading_is_overtaken() {
    for is_alone in [false, true] {
        let tally = holds(0..16, |seed| {
            let mut scenario = Scenario::without_faults(seed, Some(4), true);
            scenario.programs.truncate(1);
            scenario.programs[0].lengthen(800, Duration::from_millis(20));
            scenario.count_pages(200);
            let guest = add_guest(&mut scenario);
            if is_alone {
                scenario.programs[0].readings.drain(..guest);
            }
            let fault = Fault::StopReading(if is_alone { 0 } else { guest }, Duration::from_secs(14));
            Scenario {
                is_calm: false,
                faults: vec![(When::After(Duration::from_secs(1)), fault)],
                ..scenario
            }
        });
        assert!(tally.missed > 0, "no guest was ever overtaken");
    }
}

#[test]
fn the_promises_hold_beside_a_guest_under_drawn_faults() {
    let tally = holds(0..64, |seed| {
        let mut scenario = Scenario::draw(seed, None);
        let pause = Fault::Pause(Target::Consumer(add_guest(&mut scenario)), Duration::from_secs(3));
        scenario.faults.push((When::After(Duration::from_millis(500)), pause));
        Scenario { is_calm: false, ..scenario }
    });
    assert!(tally.missed > 0, "no guest was ever overtaken");
}
