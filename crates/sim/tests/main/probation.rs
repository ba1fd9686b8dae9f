//! A plan is committed at once, and the old one guards it. A bad one is undone with no stall, and a sound one is kept.

use std::time::Duration;

use retune_compiler::Layout;
use retune_graph::{Graph, Stage};
use retune_sim::scale::{Cluster, Setup};
use retune_sim::scenario::{Step, When};
use retune_sim::{Fault, Return, Scenario, Target};

use crate::holds;
use crate::switches::steady;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Whether four nodes can share every stage evenly, so that any layout is sound.
fn divides_by_four(graph: &Graph) -> bool {
    let divides = |stage: &Stage, axis: &String| {
        let shape = &graph[stage.writes[0].stream].shape;
        stage.independent.contains(axis)
            && shape.axis(axis).is_some_and(|it| shape.axes[it].len.is_multiple_of(4))
    };
    let axes = graph.stages[0].independent.iter();
    graph.outputs.len() == 1 && { axes }.any(|axis| graph.stages.iter().all(|stage| divides(stage, axis)))
}

/// Whether `unfused` differs from `dealt`. With state, a corner turn often does not.
fn has_several_pieces(graph: &Graph) -> bool {
    graph.stages.iter().filter(|stage| !stage.is_sequential()).count() >= 2
}

/// Four nodes, loaded to this percentage, are asked for a switch every three seconds. Odd programs have state.
fn in_a_row(index: u64, load: u64, switches: u64) -> Scenario {
    let suits: [fn(&Graph) -> bool; 2] = [
        |graph| divides_by_four(graph) && !graph.is_sequential(),
        |graph| divides_by_four(graph) && graph.is_sequential() && has_several_pieces(graph),
    ];
    let mut scenario = steady(index, 4, suits[index as usize % 2], 3 * switches + 15, ms(75));
    let workload = &mut scenario.programs[0];
    (workload.cost, workload.forces_switches) = (ms(3 * load), false);
    workload.layouts = vec![[Layout::CornerTurn, Layout::Unfused][index as usize % 2], Layout::Dealt];
    workload.switches = Vec::from_iter((1..=switches).map(|count| ms(3000 * count)));
    scenario
}

#[test]
fn a_plan_that_has_room_is_kept_and_hardly_noticed() {
    let tally = holds(0..12, |index| in_a_row(index, 25, 6));
    assert_eq!((tally.switches, tally.called_off), (72, 0));
    assert!(tally.smoothness.stall <= ms(150), "{tally:?}");
}

#[test]
fn two_hundred_switches_at_seventy_percent_load_are_all_made_and_none_stalls() {
    let tally = holds(0..2, |index| in_a_row(index, 70, 200));
    assert_eq!((tally.switches, tally.called_off), (400, 0));
}

#[test]
fn two_hundred_switches_behind_a_backlog_are_all_made_and_none_stalls() {
    let tally = holds(0..2, |index| in_a_row(index, 115, 200));
    assert_eq!((tally.switches, tally.called_off), (400, 0));
    assert!(tally.worst_delay > ms(10_000), "there was no backlog");
}

#[test]
fn no_program_stalls_or_is_refused_at_any_load() {
    let tally = holds(2..26, |index| in_a_row(index, [50, 70, 115][index as usize % 3], 6));
    assert_eq!((tally.switches, tally.called_off), (144, 0));
}

#[test]
fn a_new_leader_keeps_a_sound_plan_that_is_on_probation() {
    let crash =
        Fault::Crash { target: Target::Leader, has_power: true, disk: Return::Intact, duration: ms(1000) };
    let with_programs = |program: fn(u64) -> u64| {
        let tally = holds(0..8, |index| Scenario {
            faults: vec![(When::After(ms(3500 + 50 * index)), crash)],
            is_calm: false,
            ..in_a_row(program(index), 25, 1)
        });
        assert!(tally.elections_on_probation >= 6 && tally.undone == 0, "{tally:?}");
        assert!(tally.switches + tally.called_off >= 8, "{tally:?}");
        tally
    };
    let mixed = with_programs(|index| index);
    assert!(mixed.called_off == 0, "{mixed:?}");
    assert_eq!(with_programs(|index| 2 * index).called_off, 0);
    let refusals = with_programs(|index| 2 * index + 1).refusals;
    assert!(refusals.is_empty(), "{refusals:?}");
}

#[test]
fn sound_plans_are_made_on_a_network_with_uneven_delays() {
    let tally = holds(100..140, |index| Scenario { is_calm: false, ..in_a_row(index, 25, 6) });
    assert!(tally.switches >= 228, "{} made, and {} called off", tally.switches, tally.called_off);
}

#[test]
fn a_hiccup_during_the_probation_has_no_sound_plan_undone() {
    let faults = vec![(When::After(ms(3000)), Fault::SlowPeerLinks(ms(700), ms(2500)))];
    let tally = holds(0..16, |seed| Scenario {
        seed,
        faults: faults.clone(),
        is_calm: false,
        has_short_delays: true,
        ..in_a_row(1, 70, 1)
    });
    assert!(tally.switches == 16 && tally.refusals.is_empty(), "{:?}", tally.refusals);
}

/// The last of these switches is asked for just as messages between nodes begin to take up to 0.7 s, for 12 s.
fn among_late_messages(seed: u64, switches: u64) -> Scenario {
    let faults = vec![(When::After(ms(3000 * switches)), Fault::SlowPeerLinks(ms(700), ms(12_000)))];
    Scenario { seed, faults, is_calm: false, has_short_delays: true, ..in_a_row(1, 70, switches) }
}

#[test]
fn messages_that_are_late_for_long_have_no_sound_plan_undone() {
    for switches in [1, 2] {
        let tally = holds(0..16, |seed| among_late_messages(seed, switches));
        assert_eq!((tally.switches, tally.undone, tally.refusals), (16 * switches, 0, Vec::new()));
    }
}

/// Every 1.3 s the first source, or else a node, stops for 0.3 to 0.9 s. No plan could have its output in time.
fn among_pauses(index: u64) -> Scenario {
    let pause = |count: u64| {
        let target = if index % 4 < 2 { Target::Source(0) } else { Target::Node(count as usize % 4) };
        (When::After(ms(1300 * count)), Fault::Pause(target, ms(300 + 200 * ((index + count) % 4))))
    };
    let faults = (1..24).map(pause).collect();
    Scenario { faults, is_calm: false, has_short_delays: true, ..in_a_row(index, 25, 4) }
}

#[test]
fn lateness_that_the_old_plan_has_too_has_no_sound_plan_undone() {
    let tally = holds(0..16, among_pauses);
    assert!(tally.served_beyond_the_cut > 0, "the old plan never won a race");
    assert!(tally.switches >= 64 && tally.undone == 0, "{} kept: {:?}", tally.switches, tally.refusals);
}

/// Four nodes share some state. After 5 s, the part of one is moved to a fifth, which is sixty times too slow.
fn onto_a_slow_node(index: u64) -> Scenario {
    let suits = |graph: &Graph| divides_by_four(graph) && graph.is_sequential();
    let mut scenario = steady(index / 4, 5, suits, 24, ms(40));
    let workload = &mut scenario.programs[0];
    (workload.layouts, workload.left_out, workload.moves) =
        (vec![Layout::Dealt], vec![4], vec![[index as usize % 4, 4]]);
    (workload.cost, workload.switches, workload.forces_switches) = (ms(24), vec![ms(500), ms(5000)], false);
    let faults = vec![(When::After(ms(4000)), Fault::SlowNode(4, 60, ms(60_000)))];
    Scenario { faults, keeps_slow_nodes: true, ..scenario }
}

/// `cargo xtask plant` runs this one.
#[test]
fn state_comes_back_from_a_plan_that_is_undone_with_no_stall() {
    let tally = holds(0..12, onto_a_slow_node);
    assert_eq!((tally.switches, tally.undone, tally.called_off), (12, 12, 12), "{:?}", tally.refusals);
}

#[test]
fn a_fault_inside_any_step_of_a_switch_that_is_undone_costs_only_time() {
    let steps = [(Step::Proposed, 1), (Step::Committed, 1), (Step::Undone, 0)];
    let tally = holds(0..45, |index| {
        let mut scenario = onto_a_slow_node(index % 8);
        let targets =
            [Target::Leader, Target::Node(index as usize % 4), Target::Node(4), Target::Consumer(0)];
        let crash =
            |target| Fault::Crash { target, has_power: true, disk: Return::Intact, duration: ms(1500) };
        let fault = targets
            .get(index as usize % 5)
            .map_or(Fault::Pause(Target::Consumer(0), ms(4000)), |&it| crash(it));
        let (step, count) = steps[index as usize % 3];
        scenario.faults.push((When::Switch(step, count), fault));
        Scenario { seed: index, is_calm: false, has_short_delays: true, ..scenario }
    });
    assert!(tally.faults == 2 * tally.seeds && tally.undone >= 30, "{tally:?}");
    assert!(tally.elections_on_probation > 0 && tally.elections_in_a_switch > 0, "{tally:?}");
}

#[test]
fn a_new_leader_undoes_a_bad_plan_that_the_last_one_committed() {
    let crash =
        Fault::Crash { target: Target::Leader, has_power: true, disk: Return::Intact, duration: ms(1000) };
    let tally = holds(0..4, |index| {
        let mut scenario = onto_a_slow_node(index);
        scenario.programs[0].lengthen(1000, ms(40));
        scenario.faults.push((When::After(ms(7000)), crash));
        Scenario { is_calm: false, has_short_delays: true, ..scenario }
    });
    assert_eq!((tally.elections_on_probation, tally.undone, tally.called_off), (4, 4, 4), "{tally:?}");
}

/// Asks 24 nodes with frames of 64 MiB to leave `dealt`. Returns whether they did, and the longest gap in the output.
fn modelled(layout: &str, link_rate: f64) -> (bool, Duration) {
    let defines = [("antennas", "512"), ("channels", "1024"), ("beams", "256")];
    let loaded = retune_stages::load(
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml"),
        defines.map(|(name, value)| (name.into(), value.into())),
    );
    let mut cluster = Cluster::start(Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: 38.0,
        nodes: 24,
        cores_per_node: 1,
        shared_cores: None,
        sources: 32,
        has_homes: false,
        consumers: 2,
        link_rate,
        seed: 1,
    });
    cluster.run(ms(3000));
    cluster.switch_to(layout);
    let figures = cluster.run(ms(8000));
    let run = cluster.status().run.expect("it is running");
    println!("{layout}: a gap of {:?}", figures.longest_gap);
    assert!(figures.plans == 1 && run.preparing.or(run.on_probation).is_none(), "there was no verdict");
    (run.plans.last().is_some_and(|plan| plan.epoch.0 > 1), figures.longest_gap)
}

#[test]
fn a_plan_that_the_links_cannot_carry_is_undone_with_no_stall() {
    let gaps = ["fetched", "corner-turn"].map(|layout| {
        let (is_kept, gap) = modelled(layout, 280e6);
        assert!(!is_kept, "{layout} was kept");
        // Without a guard, these plans leave gaps of a second.
        assert!(gap <= ms(500), "{layout} stalled output for {gap:?}");
        gap
    });
    retune_sim::open_bug("E29", || assert!(gaps.iter().all(|&gap| gap <= ms(300)), "{gaps:?}"));
}

#[test]
fn control_one_that_they_can_carry_is_kept() {
    for (layout, link_rate) in [("held-turn", 1250e6), ("fetched", 600e6)] {
        let (is_kept, gap) = modelled(layout, link_rate);
        assert!(is_kept && gap <= ms(300), "{layout} on {link_rate}");
    }
}
