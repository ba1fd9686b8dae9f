//! A node's peers do not grow with the cluster, and keeping them near costs no fairness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Bounds, Circuit, Compiled, Layout, Machines, NodeId, TaskId, best_where, seat};
use retune_graph::Graph;
use retune_protocol::ViewVersion;
use retune_protocol::view::{Member, Placement, Placements, Profile, Roster};
use retune_sim::Scenario;
use retune_stages::chain::KernelCosts;

use crate::holds;

const NODES: usize = 1000;

fn kestrel() -> Arc<Graph> {
    let defines = [("antennas", "64"), ("channels", "256"), ("beams", "32")];
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");
    let loaded = retune_stages::load(path, defines.map(|(name, value)| (name.into(), value.into())));
    let graph = loaded.unwrap_or_else(|error| panic!("{}", error.render())).graph;
    // The plans must not depend on the processor that runs the test.
    Arc::new(KernelCosts::all()[0].1.pin(graph))
}

/// Ten nodes to a host.
fn roster() -> Roster {
    let member = |index| {
        Member::new(Profile { host: format!("host{}", index / 10), ..Profile::default() }, 0, ViewVersion(0))
    };
    Roster((0..NODES).map(member).collect())
}

/// Shares that no plan was made for: every fifth node has slowed down.
fn drifted() -> Placements {
    let shares = (0..NODES as u32).map(|node| (NodeId(node), if node % 5 == 0 { 400 } else { 1000 }));
    Placements(vec![Placement::new(0, shares.collect(), Circuit::of(NODES))])
}

/// Every pair of a node and another that it asks first, over some thousands of units.
fn links(plan: &Compiled, placements: &Placements) -> BTreeSet<(NodeId, NodeId)> {
    let (graph, roster, mut links) = (&plan.graph, roster(), BTreeSet::new());
    let holders = |frame| placements.runners(&roster, frame, &[]).to_vec();
    let runners =
        |task| plan.nodes(task).map_or_else(|| holders(plan.home_frame(task)), |nodes| vec![nodes[0]]);
    for (piece, unit) in
        (0..plan.plan.pieces.len()).flat_map(|piece| (0..2048).map(move |unit| (piece, unit)))
    {
        let last = plan.shard_count(piece, unit) - 1;
        // The ends of a team are the furthest from its other members.
        for id in [0, last].map(|shard| TaskId { piece, unit, shard }) {
            for need in plan.task(id, &Bounds::open(graph)).expect("it is a task").needs {
                let asked: Vec<NodeId> = match plan.piece_of(need.stream) {
                    Some(_) => plan.makers(&need).into_iter().flat_map(|(task, _)| runners(task)).collect(),
                    None => (need.tokens.start / graph.frame..need.tokens.end.div_ceil(graph.frame))
                        .flat_map(holders)
                        .collect(),
                };
                links
                    .extend(runners(id).into_iter().flat_map(|from| asked.iter().map(move |&to| (from, to))));
            }
        }
    }
    links
}

#[test]
fn under_every_layout_a_node_asks_only_its_neighbours() {
    let (graph, placements) = (kestrel(), drifted());
    let mut seated: Vec<NodeId> = (0..NODES as u32).map(NodeId).collect();
    seated.sort_by_key(|&node| seat(node));
    let places: BTreeMap<NodeId, usize> = seated.into_iter().zip(0..).collect();
    for layout in Layout::ALL {
        let (style, proposal) =
            best_where(&graph, &Machines::alike(NODES), &[layout], |_| true).expect("it fits");
        let bytes = postcard::to_stdvec(proposal.plan()).expect("it encodes").len();
        println!("{style:?}: {bytes} bytes");
        assert!(bytes <= retune_protocol::limits::MAX_PLAN_BYTES, "the view has no room for this plan");
        let apart = links(&proposal.compiled, &placements)
            .into_iter()
            .map(|(from, to)| places[&from].abs_diff(places[&to]));
        let apart: Vec<usize> = apart.map(|apart| apart.min(NODES - apart)).collect();
        // Nodes keep links open to 48 on either side.
        let (furthest, cold) =
            (apart.iter().max().expect("there are links"), apart.iter().filter(|&&apart| apart > 48).count());
        println!("{style:?}: {} links, {cold} of them cold, the furthest over {furthest}", apart.len());
        assert!(*furthest <= 80 && cold * 50 <= apart.len());
    }
}

#[test]
fn along_a_circuit_each_node_holds_its_share_with_varied_partners_on_other_hosts() {
    let (roster, placements, frames) = (roster(), drifted(), 24_576);
    let mut partners = vec![Vec::new(); NODES];
    for frame in 1..=frames {
        let candidates = placements.runners(&roster, frame, &[]);
        assert_eq!(candidates.iter().map(|node| node.0 / 10).collect::<BTreeSet<_>>().len(), 3);
        partners[candidates[0].0 as usize].push(candidates[1]);
        partners[candidates[1].0 as usize].push(candidates[0]);
    }
    for (node, partners) in partners.iter().enumerate() {
        let fair = 2.0 * frames as f64 * f64::from(placements.0[0].shares[node].1) / 880_000.0;
        assert!(
            (partners.len() as f64 - fair).abs() <= 5.0,
            "node {node} holds {} and not {fair}",
            partners.len()
        );
        assert!(partners.iter().collect::<BTreeSet<_>>().len() >= 4, "node {node} has only {partners:?}");
    }
}

#[test]
fn links_stay_bounded_through_switches() {
    let tally = holds(0..2, |seed| {
        let mut scenario = Scenario::without_faults(2 * seed, Some(300), true);
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(3000, Duration::from_millis(2));
        workload.layouts = vec![Layout::Fetched, Layout::CornerTurn, Layout::HeldTurn, Layout::Unfused];
        workload.switches = (1..=4).map(Duration::from_secs).collect();
        scenario
    });
    assert!(tally.switches >= 6 && tally.most_peers <= 130, "a node dialled {} others", tally.most_peers);
}
