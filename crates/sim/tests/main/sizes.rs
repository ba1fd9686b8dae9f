//! No message may grow with the backlog.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Scenario, Target};

use crate::holds;

#[test]
fn a_source_restarts_behind_a_backlog_that_takes_many_pages_to_list() {
    let tally = holds(0..4, |index| {
        let mut drawn = (index * 500..).map(|seed| Scenario::without_faults(2 * seed, Some(2), true));
        let mut scenario = drawn.find(|it| it.programs[0].feeds.len() == 1).expect("seeds never run out");
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(3000, Duration::from_millis(1));
        (workload.switches, workload.table_updates, workload.cost) = Default::default();
        let faults = [
            (100, Fault::StopReading(0, Duration::from_secs(6))),
            (2800, Fault::RestartSource { feed: 0, contradicts: index % 2 == 0, zombie: None }),
            // Some pages are lost on the way.
            (2805 + 5 * index, Fault::BreakConnections(Target::Node(0))),
        ];
        let faults = faults.map(|(at, fault)| (When::After(Duration::from_millis(at)), fault)).into();
        Scenario { faults, is_calm: false, ..scenario }
    });
    assert!(tally.later_pages >= 2 * tally.seeds, "the backlog fitted in one page");
    assert!(tally.largest_message < 32 << 10, "a message took {} bytes", tally.largest_message);
}
