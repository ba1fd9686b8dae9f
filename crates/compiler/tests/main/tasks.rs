//! The tasks of a plan, and whom they go to.

use std::sync::Arc;

use retune_compiler::{Bounds, Compiled, Layout, Machines, NodeId, TaskId};
use retune_graph::{Graph, Position, Program};
use retune_stages::random::Case;

use crate::toy::{parse, propose, sonar};

const FRAME: u64 = 65536;

fn unit(piece: usize, unit: u64) -> TaskId {
    TaskId { piece, unit, shard: 0 }
}

#[test]
fn a_dealt_unit_needs_its_home_frame_and_a_little_of_the_next() {
    let plan = propose(&sonar(None), Layout::Dealt, &Machines::alike(4)).compiled;
    let task = plan.task(unit(0, 8), &Bounds::open(&plan.graph)).unwrap();
    assert_eq!((plan.home_frame(task.id), plan.nodes(task.id)), (7, None));
    assert_eq!(task.needs[0].tokens, 7 * FRAME..8 * FRAME + 7 * 1024);
    assert_eq!(task.makes[0].tokens, 7..8);
    assert_eq!(plan.makers(&task.makes[0]), [(task.id, task.makes[0].clone())]);
}

#[test]
fn tasks_are_cut_to_the_floor_and_the_end() {
    let plan = propose(&sonar(Some(2e-4)), Layout::HeldTurn, &Machines::alike(1)).compiled;
    let bounds = Bounds { floor: Position(16 * FRAME), ends: vec![17 * FRAME + 3 * 1024] };
    let made =
        |number| plan.task(unit(0, number), &bounds).unwrap().makes.first().map(|name| name.tokens.clone());
    assert_eq!(
        [14, 15, 16, 17, 18].map(made),
        [None, Some(960..1017), Some(1017..1081), Some(1081..1084), None]
    );

    assert_eq!(plan.task(unit(2, 15), &bounds), None);
    let beyond = plan.task(unit(2, 99), &bounds).unwrap();
    assert!(beyond.needs.is_empty() && !beyond.carry_in.is_empty() && beyond.carry_in == beyond.carry_out);
    assert_eq!(plan.carriers(&beyond.carry_in[0], Position(FRAME + 1)), None);
}

#[test]
fn any_run_of_units_is_dealt_close_to_the_shares() {
    let shares = [1, 0, 10, 4, 25];
    let teams = shares
        .iter()
        .enumerate()
        .map(|(node, share)| format!("{{ share = {share}, shards = [{{ nodes = [{node}] }}] }}"));
    let teams = teams.collect::<Vec<_>>().join(", ");
    let text = format!("pieces = [{{ stages = ['filter', 'scale', 'steer', 'power'], teams = [{teams}] }}]");
    let plan = parse(&sonar(None), &text).unwrap();
    for (first, count) in [(0, 40), (12345, 400), (1 << 40, 4000)] {
        for (node, share) in (0..).zip(shares) {
            let dealt =
                (first..first + count).filter(|&number| plan.nodes(unit(0, number)) == Some(&[NodeId(node)]));
            assert!((dealt.count() as u64).abs_diff(count * share / 40) <= 3.min(3 * share));
        }
    }
}

#[test]
fn no_frame_is_home_to_two_units_even_if_firings_do_not_divide_it() {
    let graphs = (0..300).map(|seed| Arc::new(Case::new(seed).graph)).filter(|graph| !graph.is_sequential());
    let is_uneven = |graph: &Arc<Graph>| {
        graph.streams.iter().any(|it| !(graph.frame * it.rate.count).is_multiple_of(it.rate.per))
    };
    let mut pieces = 0;
    for graph in graphs.filter(is_uneven) {
        let plan = propose(&graph, Layout::Dealt, &Machines::alike(4)).compiled;
        let is_dealt = |&index: &usize| plan.nodes(unit(index, 0)).is_none();
        for piece in (0..plan.plan.pieces.len()).filter(is_dealt) {
            let homes = Vec::from_iter((100..140).map(|number| plan.home_frame(unit(piece, number))));
            assert!(homes.is_sorted_by(|a, b| a < b), "{homes:?}");
            pieces += 1;
        }
    }
    assert!(pieces > 10);
}

/// The stages `first` and `second`, with frames of 64 positions. Each is a piece that goes to the holders.
fn held_apart(first: &str, second: &str, span: u64) -> Compiled {
    let text = format!(
        "frame = 64\ninputs.x = 'f32'\nstages.first = {{ {first} }}\nstages.second = {{ {second} }}\noutputs.y = 'second'"
    );
    let graph = Arc::new(retune_stages::build(&Program { text, ..Program::default() }).unwrap());
    let pieces = ["first", "second"].map(|stage| format!("{{ stages = ['{stage}'], span = {span} }}"));
    parse(&graph, &format!("pieces = [{}]", pieces.join(", "))).unwrap()
}

/// The dealer goes only a span beyond the input, so a unit with a later home would never run.
#[test]
fn a_stream_that_a_delay_has_put_ahead_is_at_home_within_its_unit() {
    let delayed = "kind = 'copy', from = { stream = 'x', delay = 6400 }";
    for span in [16, 64, 256] {
        let plan = held_apart(delayed, "kind = 'copy', from = 'first'", span);
        for number in [0, 1, 50, 5000] {
            let (positions, home) = (plan.positions(1, number).unwrap(), plan.home_frame(unit(1, number)));
            assert!(
                (positions.start.0 / 64..positions.end.0.div_ceil(64)).contains(&home),
                "{number}: {home}"
            );
        }
    }
}

/// One node would do them all in turn, while the others had nothing to do.
#[test]
fn the_first_units_behind_a_delay_are_not_all_at_home_in_the_first_frame() {
    let echo = "kind = 'add', from = ['x', { stream = 'x', delay = 6400 }]";
    let plan = held_apart(echo, "kind = 'copy', from = 'first'", 64);
    let homes = Vec::from_iter((0..90).map(|number| plan.home_frame(unit(0, number))));
    assert!(homes.is_sorted_by(|a, b| a < b), "{homes:?}");
}
