//! A deposed leader answers nobody, and a request does not outlive its client.

use std::time::Duration;

use retune_compiler::Layout;
use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Target};

use crate::control::steady_stream;
use crate::holds;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[test]
fn a_deposed_leader_gives_new_clients_no_view_and_no_answer() {
    let restart =
        |target| Fault::Crash { target, has_power: true, disk: Return::Intact, duration: Duration::ZERO };
    let faults = [
        (1, Fault::StrandLeader(seconds(10))),
        (1, Fault::Pause(Target::Leader, seconds(5))),
        (7, restart(Target::Consumer(0))),
        (7, restart(Target::Source(0))),
        (7, Fault::BreakConnections(Target::Operator)),
    ];
    let faults = faults.map(|(at, fault)| (When::After(seconds(at)), fault));
    let tally = holds(0..16, |seed| Scenario { controllers: 3, ..steady_stream(seed, 4, &faults) });
    assert!(tally.views_withheld_by_the_deposed > 0, "no new client called the deposed leader");
}

#[test]
fn status_says_that_it_is_unconfirmed_while_the_store_hangs() {
    let faults = [(When::After(seconds(1)), Fault::StrandLeader(seconds(5)))];
    let tally = holds(0..4, |seed| Scenario { controllers: 1, ..steady_stream(seed, 4, &faults) });
    assert!(tally.unconfirmed_statuses >= 4);
}

#[test]
fn a_switch_is_not_made_while_whoever_asked_for_it_may_have_given_up() {
    // The nodes get ready 17 s after the operator was last heard, and it is back 8 s after that.
    let slow = (0..4).map(|node| (When::After(seconds(1)), Fault::SlowPreparation(node, seconds(19))));
    let away = (When::After(seconds(3)), Fault::Isolate(Target::Operator, seconds(25)));
    let faults: Vec<_> = slow.chain([away]).collect();
    let switches = (0..8).map(|seed| {
        let tally = holds(seed..seed + 1, |seed| {
            let mut scenario = Scenario { replays_requests: false, ..steady_stream(seed, 4, &faults) };
            let workload = &mut scenario.programs[0];
            (workload.switches, workload.layouts) = (vec![seconds(2)], vec![Layout::Unfused]);
            scenario
        });
        assert!(tally.switches == 0 || tally.last_switch > seconds(28), "it came at {:?}", tally.last_switch);
        tally.switches
    });
    assert!(switches.sum::<u64>() >= 4, "the switches were not made once the operator was back");
}
