//! No one path is vital: with any single link cut for good, the stream still comes to its end.

use std::time::Duration;

use retune_sim::Target::{Consumer, Leader, Node, Source};
use retune_sim::scenario::When;
use retune_sim::{Fault, Tally, Target};

use crate::control::steady_stream;
use crate::holds;

const SEEDS: u64 = 12;

/// `ends` is given each of the nodes in turn.
fn without_link(ends: impl Fn(usize) -> (Target, Target) + Sync) -> Tally {
    let tally = holds(0..SEEDS, |seed| {
        let (a, b) = ends(seed as usize / 3);
        let faults = [(When::After(Duration::from_secs(2)), Fault::LoseLink(a, b))];
        steady_stream(seed, 3 + seed as usize % 3, &faults)
    });
    assert_eq!(tally.faults, SEEDS, "some links were never cut");
    tally
}

#[test]
fn a_source_needs_no_link_to_the_leader() {
    assert!(without_link(|_| (Source(0), Leader)).detours >= SEEDS);
}

#[test]
fn a_reader_needs_no_link_to_the_leader() {
    assert!(without_link(|_| (Consumer(0), Leader)).detours >= SEEDS);
}

#[test]
fn no_node_needs_a_link_to_the_leader() {
    without_link(|node| (Node(node), Leader));
}

#[test]
fn a_source_can_do_without_any_one_node() {
    without_link(|node| (Source(0), Node(node)));
}

#[test]
fn a_reader_can_do_without_any_one_node() {
    without_link(|node| (Consumer(0), Node(node)));
}

#[test]
fn no_two_nodes_need_a_link() {
    without_link(|node| (Node(node), Node(node + 1)));
}
