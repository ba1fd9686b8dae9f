//! What the compiler decides. Review a changed snapshot as carefully as code.

use insta::assert_snapshot;
use retune_compiler::{Choices, Layout, Machine, Machines, PROCESS_BYTES, Proposal, Style, best};

use crate::toy::{echo, propose, sonar};

fn machines(count: usize, change: impl Fn(usize, &mut Machine)) -> Machines {
    let mut machines = Machines::alike(count);
    machines.nodes.iter_mut().enumerate().for_each(|(index, node)| change(index, node));
    machines
}

#[test]
fn layouts_follow_from_the_axes() {
    let machines = machines(4, |index, node| node.speed = if index == 1 { 0.3 } else { 1.0 });
    for layout in Layout::ALL {
        assert_snapshot!(layout.name(), propose(&sonar(Some(2e-4)), layout, &machines));
    }
}

#[test]
fn unfused_stages_stay_together_where_one_firing_would_fill_too_much_memory() {
    // One firing of `power` reads 128 MiB.
    let sizes = |memory_bytes: u64| {
        let machines = machines(4, |_, node| node.memory_bytes = memory_bytes);
        let choices = Style::from(Layout::Unfused).choices(&sonar(None), &machines);
        Vec::from_iter(choices.pieces.iter().map(|piece| piece.stages.len()))
    };
    assert_eq!([sizes(600 << 20), sizes(500 << 20)], [vec![1, 1, 1, 1], vec![1, 1, 2]]);
}

#[test]
fn the_best_structure_follows_what_is_scarce() {
    let cases = [
        ("plenty", sonar(None), Machines::alike(12)),
        ("little memory", sonar(None), machines(12, |_, node| node.memory_bytes = 334 << 20)),
        ("less memory", sonar(None), machines(12, |_, node| node.memory_bytes = 200 << 20)),
        (
            "two good disks",
            sonar(None),
            machines(12, |index, node| node.disk_rate = if index < 2 { 5e9 } else { 1e6 }),
        ),
        ("light state", sonar(Some(2e-4)), Machines::alike(12)),
        ("heavy state", sonar(Some(5e-2)), Machines::alike(12)),
        ("a thousand nodes", sonar(Some(2e-4)), Machines::alike(1000)),
        ("a tight loop", echo(1), Machines::alike(4)),
        ("a slack loop", echo(200), Machines::alike(4)),
    ];
    let verdicts = cases.map(|(case, graph, machines)| {
        let (style, proposal) = best(&graph, &machines).unwrap();
        format!("{case}: {}\n  {}", style.layout, proposal.compiled.summary().replace("; ", "\n  "))
    });
    assert_snapshot!(verdicts.join("\n"));
}

#[test]
fn a_plan_that_fits_nowhere_is_refused() {
    let small = machines(2, |_, node| node.memory_bytes = (64 << 20) - PROCESS_BYTES);
    let error = best(&sonar(None), &small).unwrap_err();
    assert!(error.0.contains("but has 64.0 MiB: allow it more memory"), "{error}");
    assert!(best(&sonar(None), &Machines::alike(0)).is_err());
}

#[test]
fn a_plan_that_would_leave_no_reserve_is_refused() {
    let (graph, roomy) = (sonar(None), Machines::alike(12));
    let plan = || propose(&graph, Layout::Dealt, &roomy);
    let needed = plan().prediction.nodes.iter().map(|node| node.memory_bytes).max().unwrap();
    let with = |bytes| Proposal::of(plan().compiled, &machines(12, |_, node| node.memory_bytes = bytes));
    assert!(with(needed * 5 / 4).unwrap_err().0.contains("a quarter in reserve"));
    assert!(with(needed * 3 / 2).is_ok());
}

#[test]
fn a_plan_is_placed_again_in_the_same_way() {
    let (graph, machines) = (sonar(Some(5e-2)), Machines::alike(12));
    for layout in Layout::ALL {
        let first = propose(&graph, layout, &machines);
        let again = Proposal::new(&graph, &Choices::of(&first.compiled), &machines).unwrap();
        assert_eq!(first.plan(), again.plan(), "{layout}");
    }
}

#[test]
fn a_lost_nodes_shards_fall_to_different_nodes() {
    let plan = propose(&sonar(None), Layout::Unfused, &Machines::alike(16)).plan().clone();
    let shards = plan.pieces.iter().flat_map(|piece| piece.crew.teams()).flat_map(|team| &team.shards);
    let mut pairs: Vec<_> = shards.map(|shard| (shard.nodes[0], shard.nodes[1])).collect();
    pairs.sort();
    assert!(pairs.iter().all(|(first, second)| first != second));
    assert!(pairs.windows(2).all(|pair| pair[0] != pair[1]), "{pairs:?}");
}

#[test]
fn a_plan_for_a_thousand_nodes_is_under_100_kb() {
    for layout in Layout::ALL {
        let proposal = propose(&sonar(Some(2e-4)), layout, &Machines::alike(1000));
        let bytes = postcard::to_stdvec(proposal.plan()).unwrap().len();
        assert!(bytes < 100_000, "{layout}: {bytes}");
    }
}

#[test]
fn a_plan_can_be_drawn() {
    assert_snapshot!(propose(&sonar(None), Layout::CornerTurn, &Machines::alike(4)).compiled.dot());
}
