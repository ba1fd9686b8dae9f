//! A source's first copy stays on its own machine, unless the node there is slow, full, draining or dead.

use std::time::Duration;

use retune_sim::{Fault, Outage, Return, Scenario, Tally, Target};

use crate::copies::on_all_nodes;
use crate::holds;

const NODES: usize = 6;
const FRAMES: u64 = 120;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// One source with a home sends whole frames for six seconds. Faults come so many milliseconds in.
fn script(index: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = crate::copies::script(index, NODES, FRAMES, 50, faults);
    scenario.programs[0].feeds[0].is_uneven = false;
    Scenario { neighbours: 1, has_homes: true, has_short_delays: true, ..scenario }
}

fn run(faults: &[(u64, Fault)]) -> Tally {
    let tally = holds(0..8, |index| script(index, faults));
    println!("{:?}", tally.blocks);
    tally
}

const BACKLOG: (u64, Fault) = (200, Fault::StopReading(0, ms(14_000)));

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_send_each_block_across_once_and_repair_leaves_it_there() {
    let Tally { blocks, surplus_freed, .. } = run(&[BACKLOG]);
    assert!(blocks.crossings() < 1.01 && blocks.repaired == 0 && surplus_freed == 0, "{blocks:?}");
}

#[test]
fn the_backlog_stays_where_it_is_when_a_source_moves() {
    let faults = [BACKLOG, (4000, Fault::RestartSource { feed: 0, contradicts: false, zombie: None })];
    for index in 0..8 {
        let drawn = holds(index..index + 1, |index| script(index, &faults));
        // A node that the operator has left out is no home. Such a seed runs again on all nodes.
        let whole = match drawn.submitted_without_a_node {
            0 => drawn.clone(),
            _ => holds(index..index + 1, |index| on_all_nodes(script(index, &faults))),
        };
        assert!(whole.blocks.at_home >= FRAMES && whole.blocks.crossings() < 1.01, "{:?}", whole.blocks);
        for Tally { blocks, longest_takeover, .. } in [drawn, whole] {
            assert!(!longest_takeover.is_zero() && blocks.repaired == 0, "{blocks:?}");
        }
    }
}

#[test]
fn blocks_go_round_a_home_that_cannot_take_them() {
    let faults: [fn(usize) -> Fault; 4] = [
        |node| Fault::StuckDisk(node, ms(3000)),
        |node| Fault::FullDisk(node, ms(3000)),
        |node| Fault::Pause(Target::Node(node), ms(3000)),
        |node| Fault::Crash {
            target: Target::Node(node),
            has_power: true,
            disk: Return::Empty,
            duration: ms(3000),
        },
    ];
    for fault in faults {
        // One seed with each node in turn, so that the home is among them.
        let tally = holds(0..NODES as u64, |node| script(0, &[(1000, fault(node as usize))]));
        let Tally { blocks, worst_delay, .. } = tally;
        // A copy that the worker relays has gone round the home too.
        let elsewhere = blocks.crossed + blocks.relayed;
        assert!(elsewhere > blocks.at_home + FRAMES / 2, "{:?}: {blocks:?}", fault(0));
        assert!(worst_delay < ms(2000), "{:?} delayed output by {worst_delay:?}", fault(0));
    }
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_restore_a_backlog_that_has_lost_its_home_and_then_a_worker() {
    let lose = |of| Fault::LoseMachine { of, outage: Outage::PowerLoss, duration: None };
    let tally = run(&[BACKLOG, (3000, lose(Target::Source(0))), (12_000, lose(Target::Node(1)))]);
    assert!(tally.machines_lost > tally.seeds && tally.blocks.repaired > tally.seeds * FRAMES / 3);
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_restore_a_dead_workers_frames_from_their_home() {
    // One seed with each node in turn, so that the home is among those that lose their disks next.
    let tally = holds(0..NODES as u64, |node| {
        let (target, next) = (Target::Node(node as usize), Fault::TrustStatus(node as usize + 1));
        let emptied = Fault::Crash { target, has_power: true, disk: Return::Empty, duration: ms(50) };
        script(0, &[BACKLOG, (4000, emptied), (8000, next)])
    });
    assert!(tally.disks_destroyed > tally.seeds && tally.blocks.repaired > FRAMES, "{tally:?}");
}

#[test]
fn workers_relay_for_a_source_that_has_lost_its_home_and_falls_behind() {
    let tally = holds(0..2 * NODES as u64, |index| {
        // The source falls behind while no disk syncs.
        let mut faults = Vec::from_iter((0..NODES).map(|node| (2500, Fault::StuckDisk(node, ms(650)))));
        faults.push((1000, Fault::Pause(Target::Node(index as usize), ms(6000))));
        Scenario { trusts_sources: index < NODES as u64, ..script(0, &faults) }
    });
    assert!(tally.blocks.relayed >= 4, "{:?}", tally.blocks);
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_compute_nothing_from_a_block_that_only_its_home_has() {
    // The cut comes after each frame in turn, so some homes have just been dealt one and get only its look-ahead.
    let tally = holds(0..2 * NODES as u64, |frame| {
        let cut =
            Fault::LoseMachine { of: Target::Source(0), outage: Outage::CutOff, duration: Some(ms(3000)) };
        Scenario { trusts_sources: true, ..script(0, &[(1000 + 50 * frame, cut)]) }
    });
    assert!(tally.overruled_freed >= tally.seeds, "the standbys replaced no block that a home had");
}

#[test]
fn workers_relay_for_a_source_that_has_lost_its_home_and_has_slow_links() {
    let tally = holds(0..2 * NODES as u64, |index| {
        let of = Target::Node(index as usize);
        let faults =
            [(1000, Fault::Pause(of, ms(6000))), (1500, Fault::SlowLinks(Target::Source(0), ms(4000)))];
        Scenario { trusts_sources: index < NODES as u64, ..script(0, &faults) }
    });
    assert!(tally.blocks.relayed > 20, "{:?}", tally.blocks);
}
