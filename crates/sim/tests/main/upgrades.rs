//! The cluster version changes while the stream runs, and no process works under one that it does not speak.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Release, Scenario, Target};

use crate::control::steady_stream;
use crate::holds;

const NODES: usize = 4;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Every process but `laggard` is replaced within the first 6 s. `faults` have their times in milliseconds.
fn rolling_upgrade(seed: u64, laggard: Option<Target>, faults: &[(u64, Fault)]) -> Scenario {
    let scenario = steady_stream(seed, NODES, &[]);
    let sources = (0..scenario.programs[0].feeds.len()).map(Target::Source);
    let servers = (0..3).map(Target::Controller).chain((0..NODES).map(Target::Node));
    let all = servers.chain(sources).chain((0..2).map(Target::Consumer));
    let targets = Vec::from_iter(all.filter(|&target| Some(target) != laggard));
    let installs = targets.iter().zip(0..).map(|(&target, turn)| {
        (500 + turn * 5000 / targets.len() as u64, Fault::Install(target, Release::New, ms(200)))
    });
    let faults = installs.chain(faults.iter().copied()).map(|(at, fault)| (When::After(ms(at)), fault));
    Scenario { controllers: 3, starts_old: true, faults: faults.collect(), ..scenario }
}

#[test]
fn an_upgrade_waits_for_a_process_that_has_gone_back_and_is_cut_off() {
    let tally = holds(0..12, |seed| {
        let target = [Target::Node(1), Target::Source(0), Target::Consumer(1)][seed as usize % 3];
        let trouble = [
            Fault::Depose,
            Fault::UncertainCommits(ms(3000)),
            Fault::StrandLeader(ms(3000)),
            Fault::PowerCut(ms(500)),
        ][seed as usize % 4];
        let faults = [
            (6000, Fault::Install(target, Release::Old, ms(0))),
            (7000, Fault::Isolate(target, ms(9000))),
            (7000, Fault::ControllersDown(ms(100))),
            (7500, Fault::FinishUpgrade { force: false }),
            (17_000, Fault::Install(target, Release::New, ms(200))),
            (17_300, trouble),
        ];
        rolling_upgrade(seed, None, &faults)
    });
    assert_eq!((tally.upgrades, tally.shut_out), (12, 0));
    assert!(tally.upgrades_refused >= 12);
}

#[test]
fn an_old_process_is_shut_out_once_the_upgrade_is_finished() {
    let tally = holds(0..6, |seed| {
        let laggard = [Target::Source(0), Target::Consumer(1)][seed as usize % 2];
        let faults = [
            (6000, Fault::FinishUpgrade { force: true }),
            (19_000, Fault::Install(Target::Node(2), Release::Old, ms(100))),
            (21_000, Fault::Install(Target::Controller(0), Release::Old, ms(100))),
            (21_000, Fault::Pause(Target::Controller(1), ms(4000))),
            (21_000, Fault::Pause(Target::Controller(2), ms(4000))),
        ];
        rolling_upgrade(seed, Some(laggard), &faults)
    });
    assert_eq!((tally.upgrades, tally.shut_out), (6, 3 * 6));
}
