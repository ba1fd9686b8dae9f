//! The tasks of a plan, and whom they go to.

use std::sync::Arc;

use retune_compiler::{Bounds, Layout, Machines, NodeId, TaskId};
use retune_graph::{Graph, Position};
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
