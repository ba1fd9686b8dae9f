//! Every request is carried out or refused in a bounded time, although the fault that holds it up lasts longer.

use std::time::Duration;

use retune_graph::Graph;
use retune_sim::scenario::{Change, When};
use retune_sim::{Fault, Return, Scenario, Target};

use crate::holds;
use crate::switches::steady;

const FAULT: Duration = Duration::from_secs(150);
const KINDS_OF_REQUEST: u64 = 8;

/// These faults begin after 5 s, and a moment later the operator makes a request of the kind that `index` chooses.
fn request_during(index: u64, nodes: usize, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let has_tables = |graph: &Graph| graph.tables.iter().next().is_some();
    let mut scenario = steady(index, nodes, has_tables, 20, Duration::from_millis(500));
    let (began, asked) = (Duration::from_millis(5000), Duration::from_millis(5010));
    scenario.faults.extend(faults.into_iter().map(|fault| (When::After(began), fault)));
    let workload = &mut scenario.programs[0];
    (workload.switches, workload.lead) = (Vec::new(), Some(Duration::from_secs(1)));
    match index % KINDS_OF_REQUEST {
        0 => workload.switches.push(asked),
        1 => workload.table_updates.push(asked),
        2 => workload.changes.push((asked, Change::Add)),
        3 => workload.changes.push((asked, Change::Replace)),
        4 => workload.changes.push((asked, Change::Remove { discard_unread: false })),
        5 => scenario.faults.push((When::After(asked), Fault::Drain(nodes - 1, FAULT))),
        6 => workload.switches.extend([asked; 3]),
        _ => {
            let next = workload.clone();
            workload.plain_stop = Some(asked);
            scenario.programs.push(next);
        }
    }
    // The last of three switches can wait in the queue for as long as is allowed, and then for the nodes.
    let limit = if index % KINDS_OF_REQUEST == 6 { 200 } else { 125 };
    Scenario { is_calm: false, answers_within: Some(Duration::from_secs(limit)), ..scenario }
}

fn death(node: usize) -> Fault {
    Fault::Crash { target: Target::Node(node), has_power: true, disk: Return::Intact, duration: FAULT }
}

#[test]
fn every_request_is_answered_while_one_node_of_two_is_dead() {
    let tally = holds(0..2 * KINDS_OF_REQUEST, |index| request_during(index, 2, [death(0)]));
    assert!(tally.withdrawn_requests > 0, "{tally:?}");
}

#[test]
fn every_request_is_answered_while_all_nodes_are_dead() {
    let tally = holds(0..2 * KINDS_OF_REQUEST, |index| request_during(index, 4, (0..4).map(death)));
    assert!(tally.withdrawn_requests > 0, "{tally:?}");
}

#[test]
fn every_request_is_answered_while_most_nodes_prepare_no_plan() {
    let slow = [0, 1, 2].map(|node| Fault::SlowPreparation(node, FAULT));
    let tally = holds(0..2 * KINDS_OF_REQUEST, |index| request_during(index, 4, slow));
    assert!(tally.withdrawn_requests > 0, "{tally:?}");
}
