//! Look-ahead that its source sends is computed from only once two hosts have it, and then keeps its bytes for ever.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Layout, Machines, Proposal, Style};
use retune_sim::scenario::When;
use retune_sim::{Fault, Outage, Scenario, Tally, Target};
use retune_stages::random::Case;

use crate::holds;

const NODES: usize = 5;
const FRAMES: u64 = 80;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The `index`th seed whose program needs look-ahead, if its frames are dealt.
fn seed(index: u64) -> u64 {
    let has_heads = |&seed: &u64| {
        let (graph, machines) = (Arc::from(Case::new(seed).graph), Machines::alike(NODES));
        let dealt = Proposal::new(&graph, &Style::from(Layout::Dealt).choices(&graph, &machines), &machines);
        dealt.is_ok_and(|it| it.compiled.look_ahead(0) > 0)
    };
    (1000 * index..).find(has_heads).expect("seeds never run out")
}

fn with_heads(mut scenario: Scenario) -> Scenario {
    scenario.programs[0].layouts = vec![Layout::Dealt];
    Scenario { neighbours: 1, has_homes: true, ..scenario }
}

/// The sources send for four seconds, and every other seed's are members. Faults come so many milliseconds in.
pub fn script(index: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = with_heads(Scenario::without_faults(seed(index), Some(NODES), true));
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(FRAMES, ms(50));
    (workload.switches, workload.table_updates, workload.tune) = Default::default();
    let faults = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)).collect();
    let trusts_sources = index.is_multiple_of(2);
    Scenario { faults, is_calm: false, has_short_delays: true, trusts_sources, ..scenario }
}

fn with_heads_sent(tally: Tally) -> Tally {
    assert!(tally.blocks.heads > 10 * tally.seeds, "{:?}", tally.blocks);
    tally
}

#[test]
fn repair_leaves_the_heads_of_a_backlog_alone() {
    let faults = [(200, Fault::StopReading(0, ms(8000)))];
    let Tally { blocks, surplus_freed, .. } = with_heads_sent(holds(0..8, |index| script(index, &faults)));
    assert!(blocks.repaired == 0 && surplus_freed == 0, "{surplus_freed} were freed: {blocks:?}");
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_head_waits_for_the_syncs_of_its_home_and_its_taker() {
    with_heads_sent(holds(0..2 * NODES as u64, |index| {
        let stuck = |count| (500 + 700 * count as u64, Fault::StuckDisk(index as usize + count, ms(500)));
        script(index, &Vec::from_iter((0..NODES).map(stuck)))
    }));
}

#[test]
fn a_successor_repeats_the_heads_of_blocks_that_were_lost_with_their_home() {
    with_heads_sent(holds(0..16, |index| {
        let outage = if index % 4 < 2 { Outage::CutOff } else { Outage::PowerLoss };
        let lost = Fault::LoseMachine { of: Target::Source(0), outage, duration: Some(ms(3000)) };
        // Only its home and the taker of its head get a block whose worker is out of reach.
        let (at, node) = (1200 + 10 * index, index as usize);
        let cut = |node| (at - 140, Fault::CutLink(Target::Source(0), Target::Node(node), ms(200)));
        script(index, &[cut(node), cut(node + 2), (at, lost)])
    }));
}

#[test]
fn heads_keep_the_promises_under_drawn_faults() {
    let tally = holds(0..24, |index| with_heads(Scenario::draw(seed(index), Some(NODES))));
    assert!(tally.blocks.heads > tally.seeds, "{:?}", tally.blocks);
}
