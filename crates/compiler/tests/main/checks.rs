//! Plans that must be refused, and what is said of them.

use std::sync::Arc;

use insta::assert_snapshot;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_compiler::{Bounds, Compiled, Crew, Machines, NodeId, Proposal, TaskId, random_plan};
use retune_graph::StageId;
use retune_stages::random::Case;

use crate::toy::{echo, parse, sonar};

const ONE: &str = "teams = [{ shards = [{ nodes = [0] }] }]";

fn cut_loop(mix: u64, echo: u64) -> String {
    format!(
        "pieces = [{{ stages = ['mix'], span = {mix}, {ONE} }}, {{ stages = ['echo'], span = {echo}, {ONE} }}, \
         {{ stages = ['tail', 'last'] }}]"
    )
}

#[test]
fn a_loop_can_be_cut_only_within_its_slack() {
    assert!(parse(&echo(32), &cut_loop(32, 32)).is_ok());
    assert!(parse(&echo(31), &cut_loop(32, 32)).is_err());
}

#[test]
fn refusals_say_how_to_mend_the_plan() {
    let back = |slices: &[&str]| {
        let shards: Vec<_> =
            slices.iter().map(|slice| format!("{{ nodes = [0], slice = {{ {slice} }} }}")).collect();
        let shards = shards.join(", ");
        format!(
            "pieces = [{{ stages = ['filter', 'scale'] }}, {{ stages = ['steer', 'power'], teams = [{{ shards = [{shards}] }}] }}]"
        )
    };
    let on_sonar = [
        "pieces = [{ stages = ['filter', 'scale', 'steer'] }]".into(),
        "pieces = [{ stages = ['filter', 'scale', 'steer', 'power'] }, { stages = ['power'] }]".into(),
        "pieces = [{ stages = ['fliter'] }]".into(),
        "pieces = [{ stages = ['filter', 'scale', 'steer', 'power'], span = 0 }]".into(),
        "pieces = [{ stages = ['filter', 'steer', 'power'] }, { stages = ['scale'] }]".into(),
        back(&["sensor = [0, 512]"]),
        back(&["band = [0, 2000]"]),
        back(&["band = [0, 500]"]),
        back(&["band = [0, 512]", "look = [0, 128]"]),
    ];
    let on_echo = [
        "pieces = [{ stages = ['mix', 'echo', 'tail', 'last'] }]".into(),
        format!("pieces = [{{ stages = ['mix', 'echo', 'tail', 'last'], span = 100, {ONE} }}]"),
        format!("pieces = [{{ stages = ['mix', 'echo', 'tail'], {ONE} }}, {{ stages = ['last'] }}]"),
        cut_loop(64, 64),
        cut_loop(16, 32),
    ];
    let cases =
        on_sonar.iter().map(|text| (sonar(None), text)).chain(on_echo.iter().map(|text| (echo(32), text)));
    let errors: Vec<_> = cases.map(|(graph, text)| parse(&graph, text).unwrap_err().0).collect();
    assert_snapshot!(errors.join("\n"));
}

#[test]
fn no_plan_causes_a_panic() {
    const ODD: [u64; 8] = [0, 1, 2, 7, 1000, 1 << 40, 1 << 62, u64::MAX];
    for seed in 0..1500 {
        let (graph, rng) = (Arc::new(Case::new(seed).graph), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut plan = random_plan(&graph, &[NodeId(0), NodeId(1)], seed);
        let (odd, piece) = (*ODD.choose(rng).unwrap(), plan.pieces.choose_mut(rng).unwrap());
        match (rng.random_range(0..7), &mut piece.crew) {
            (0, _) => piece.stages.push(StageId(odd as usize)),
            (1, _) => piece.tile = odd,
            (2, Crew::Teams(teams)) => teams[0].share = odd as u32,
            (3, Crew::Teams(teams)) => teams[0].shards.truncate(odd as usize),
            (4, Crew::Teams(teams)) => {
                teams[0].shards[0].slice.0.values_mut().for_each(|range| range.end = odd as usize)
            }
            _ => piece.span = odd,
        }
        let Ok(plan) = Compiled::new(graph.clone(), plan) else { continue };
        for (piece, unit, shard) in ODD.map(|unit| (rng.random_range(0..4), unit, rng.random_range(0..2))) {
            let id = TaskId { piece, unit, shard };
            let _ = (plan.task(id, &Bounds::open(&graph)), plan.nodes(id), plan.home_frame(id));
        }
        let _ = Proposal::of(plan, &Machines::alike(2));
    }
}
