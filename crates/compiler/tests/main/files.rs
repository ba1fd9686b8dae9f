use std::sync::Arc;

use insta::assert_snapshot;
use retune_compiler::{Layout, Machines, NodeId, Plan, random_plan};
use retune_stages::random::Case;

use crate::toy::{propose, sonar};

#[test]
fn plans_come_back_from_their_files() {
    for seed in 0..200 {
        let graph = Arc::new(Case::new(seed).graph);
        let plan = random_plan(&graph, &[NodeId(3), NodeId(8)], seed);
        for text in [plan.to_toml(&graph), plan.to_json(&graph)] {
            assert_eq!(Plan::parse(&text, &graph).as_ref(), Ok(&plan), "{text}");
        }
    }
}

#[test]
fn a_plan_file_is_easy_to_read() {
    let graph = sonar(None);
    assert_snapshot!(propose(&graph, Layout::HeldTurn, &Machines::alike(4)).plan().to_toml(&graph));
}
