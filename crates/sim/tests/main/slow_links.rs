//! A link on which bytes move is alive, however long one message takes.

use std::time::Duration;

use retune_protocol::frames::position_bytes;
use retune_sim::Scenario;
use retune_stages::random::Case;

use crate::holds;

#[test]
fn clients_whose_blocks_and_answers_take_many_seconds_get_them_through() {
    const SECONDS_PER_FRAME: f64 = 8.0;
    let tally = holds(0..16, |seed| {
        let mut scenario = Scenario::without_faults(seed, Some(3), true);
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(4, Duration::from_secs(60));
        (workload.switches, workload.table_updates) = Default::default();
        let graph = Case::new(workload.case).graph;
        let bandwidth = position_bytes(&graph) * graph.frame as f64 / SECONDS_PER_FRAME;
        Scenario { client_bandwidth: Some(bandwidth), is_calm: false, ..scenario }
    });
    assert!(tally.longest_transfer.as_secs_f64() >= SECONDS_PER_FRAME, "no message was slow");
}
