//! The cost model against what can be worked out by hand.

use std::sync::Arc;

use retune_compiler::{
    Compiled, Layout, Machines, NodeId, Proposal, Resource, best, best_where, predict, random_plan,
    sensible_choices,
};
use retune_graph::StageId;
use retune_stages::random::Case;

use crate::toy::{echo, propose, sonar};

#[track_caller]
fn assert_near(got: f64, expected: f64, within: f64) {
    assert!((got / expected - 1.0).abs() <= within, "{got} is not within {within} of {expected}");
}

#[test]
fn each_layout_crosses_the_network_as_often_as_it_must() {
    let (output, look_ahead) = (1.0 / 64.0, 7.0 / 64.0);
    let crossings =
        [(Layout::Dealt, 2.0), (Layout::HeldTurn, 3.0 + look_ahead), (Layout::CornerTurn, 4.0 + look_ahead)];
    for (layout, crossings) in crossings {
        assert_near(
            propose(&sonar(None), layout, &Machines::alike(1000)).prediction.wire_ratio,
            crossings + output,
            0.002,
        );
    }
    assert_near(
        propose(&sonar(None), Layout::CornerTurn, &Machines::alike(1)).prediction.wire_ratio,
        1.0 + output,
        1e-9,
    );
}

#[test]
fn unequal_nodes_are_all_kept_busy() {
    for layout in Layout::ALL {
        let mut machines = Machines::alike(12);
        machines.nodes.iter_mut().for_each(|node| node.link_rate = 1e10);
        let equal = propose(&sonar(None), layout, &machines).prediction.rate;
        machines.nodes[..4].iter_mut().for_each(|node| node.speed = 0.3);
        assert_near(
            propose(&sonar(None), layout, &machines).prediction.rate,
            equal * (8.0 + 4.0 * 0.3) / 12.0,
            0.03,
        );
    }
}

#[test]
fn a_slow_node_is_dealt_less_but_holds_up_a_team() {
    for resource in [Resource::Processor, Resource::Link, Resource::Disk] {
        let mut machines = Machines::alike(12);
        let [dealt, turn] =
            [Layout::Dealt, Layout::CornerTurn].map(|it| propose(&sonar(None), it, &machines));
        match resource {
            Resource::Processor => machines.nodes[5].speed /= 5.0,
            Resource::Link => machines.nodes[5].link_rate /= 5.0,
            _ => machines.nodes[5].disk_rate /= 5.0,
        }
        let slowed = predict(&dealt.compiled, &machines);
        assert!(slowed.rate > 0.92 * dealt.prediction.rate && slowed.nodes[5].input < 0.5 / 12.0);
        if resource != Resource::Disk {
            let slowed = predict(&turn.compiled, &machines);
            assert_eq!((slowed.bottleneck.node, slowed.bottleneck.resource), (NodeId(5), resource));
            assert!(slowed.rate < 0.8 * turn.prediction.rate);
        }
    }
}

#[test]
fn a_loop_runs_at_the_pace_of_one_core_for_each_unit_of_slack() {
    for (delay, seconds) in [(1, 2e-3), (200, 1e-3)] {
        let prediction = best(&echo(delay), &Machines::alike(8)).unwrap().1.prediction;
        assert_near(prediction.positions_per_second, 1.0 / seconds, 0.01);
    }
}

#[test]
fn corrections_scale_a_stage() {
    let mut machines = Machines::alike(4);
    let before = propose(&sonar(None), Layout::Dealt, &machines).prediction.piece_seconds[0];
    machines.corrections.insert(StageId(2), 3.0);
    let after = propose(&sonar(None), Layout::Dealt, &machines).prediction.piece_seconds[0];
    assert_near(after - before, 2.0 * 1e-3 / 1024.0, 1e-9);
}

#[test]
fn work_of_absent_nodes_falls_to_their_seconds() {
    let mut machines = Machines::alike(4);
    let Proposal { compiled, prediction } = propose(&sonar(None), Layout::CornerTurn, &machines);
    machines.nodes.pop();
    assert!((0.3..0.9).contains(&(predict(&compiled, &machines).rate / prediction.rate)));
    machines.nodes.truncate(1);
    let hopeless = predict(&compiled, &machines);
    assert_eq!((hopeless.rate, hopeless.bottleneck.resource), (0.0, Resource::Absent));
}

#[test]
fn any_graph_can_be_planned_for_any_machines() {
    for seed in 0..150 {
        let graph = Arc::new(Case::new(seed).graph);
        let mut machines = Machines::alike(1 + seed as usize % 9);
        let odd = [1.0, 0.01, 30.0, 0.0, f64::NAN, f64::INFINITY, -1.0];
        machines.nodes[0].speed = odd[seed as usize % 7];
        machines.nodes.last_mut().unwrap().link_rate *= odd[seed as usize / 7 % 7];

        let nodes: Vec<_> = machines.nodes.iter().map(|node| node.id).collect();
        let random = Compiled::new(graph.clone(), random_plan(&graph, &nodes, seed)).unwrap();
        let sensible = sensible_choices(&graph, &machines);
        let proposals =
            sensible.iter().step_by(5).map(|(_, choices)| Proposal::new(&graph, choices, &machines));
        for proposal in proposals.chain([Proposal::of(random, &machines)]) {
            let Proposal { prediction, .. } = proposal.unwrap();
            assert!(prediction.rate > 0.0 && prediction.rate.is_finite(), "seed {seed}: {prediction:?}");
            assert_near(prediction.nodes.iter().map(|node| node.input).sum(), 1.0, 1e-9);
        }
    }
}

#[test]
fn the_best_plan_is_never_rated_below_a_named_layout() {
    let (machines, mut overtaken) = (Machines::alike(8), 0);
    for seed in 0..60 {
        let graph = Arc::new(Case::new(seed).graph);
        let (style, chosen) = best(&graph, &machines).unwrap();
        let plain = |layout| propose(&graph, layout, &machines).prediction.rate;
        for layout in Layout::ALL {
            let (_, named) = best_where(&graph, &machines, &[layout], |_| true).unwrap();
            assert!(named.prediction.rate < 1.002 * chosen.prediction.rate, "seed {seed}: {layout}");
            overtaken += usize::from(plain(layout) > 1.03 * plain(style.layout));
        }
    }
    assert!(overtaken > 0, "no layout ever started behind and won by its settings");
}

/// A written stage on 2 × 32 lanes. Three slices of 12, 12 and 8 channels would take longer than two of 16.
#[test]
fn a_written_stage_is_cut_between_vectors_and_more_nodes_never_slow_it() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/tuner/unseen/programs/canceller.toml");
    let program = retune_stages::load(path, []).unwrap().program;
    let text = program.text.replace("channel=40", "channel=32");
    let graph = Arc::new(retune_stages::build(&retune_graph::Program { text, ..program }).unwrap());
    let mut last = 0.0;
    for nodes in 2..=6 {
        let proposal = propose(&graph, Layout::Dealt, &Machines::alike(nodes));
        let shape = &graph[graph[StageId(0)].writes[0].stream].shape;
        let shards = &proposal.plan().pieces[0].crew.teams()[0].shards;
        let lanes = Vec::from_iter(shards.iter().map(|shard| shape.region(&shard.slice).elements()));
        assert!(lanes.iter().all(|lanes| lanes % 16 == 0), "{lanes:?} on {nodes} nodes");
        assert!(proposal.prediction.rate > 0.99 * last, "{nodes} nodes are slower than fewer");
        last = proposal.prediction.rate;
    }
}

/// Nearly all of its time goes to `tanh`, which takes one lane at a time. So 8 lanes cost half of what 16 do.
#[test]
fn a_written_stage_that_calls_mathematics_is_cut_evenly() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/tuner/unseen/programs/comb.toml");
    let graph = Arc::new(retune_stages::load(path, []).unwrap().graph);
    let soften = StageId(graph.stages.iter().position(|stage| stage.name == "soften").unwrap());
    let [half, whole] = [8, 16].map(|lanes| {
        let slice = retune_graph::Slice([("voice".into(), 0..lanes)].into());
        retune_compiler::seconds_by_stage(&graph, &[soften], &slice, &Machines::alike(3))[&soften]
    });
    assert!((0.5..0.7).contains(&(half / whole)), "{half} and {whole} s");
}

#[test]
fn a_written_stage_without_state_is_dealt_whole_however_awkward_its_lanes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/tuner/unseen/programs/ranks.toml");
    let graph = Arc::new(retune_stages::load(path, []).unwrap().graph);
    for nodes in [2, 3, 5, 12] {
        assert_eq!(best(&graph, &Machines::alike(nodes)).unwrap().0.layout, Layout::Dealt, "{nodes} nodes");
    }
}
