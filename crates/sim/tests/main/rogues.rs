//! A client that lies, or sends too much, harms nobody else.

use std::time::Duration;

use retune_protocol::Right;
use retune_protocol::limits::{MAX_NAME_BYTES, MAX_SUBSCRIPTIONS_BYTES};
use retune_sim::scenario::When;
use retune_sim::{Abuse, Fault, Scenario, Tally};

use crate::holds;

fn holds_despite(abuse: Abuse, memory_bytes: Option<u64>) -> Tally {
    let tally = holds(0..12, |seed| {
        let mut scenario = Scenario::without_faults(seed, Some(3), true);
        scenario.programs.truncate(1);
        scenario.programs[0].lengthen(150, Duration::from_millis(20));
        scenario.memory_bytes = memory_bytes.unwrap_or(scenario.memory_bytes);
        scenario.faults.push((When::After(Duration::from_millis(600)), Fault::Rogue(abuse)));
        scenario
    });
    assert!(tally.rogue_messages > 0, "the rogue never struck");
    tally
}

#[test]
fn a_huge_field_never_reaches_the_control_store() {
    for right in [Right::Read, Right::Feed, Right::Control] {
        holds_despite(Abuse::HugeField(right), None);
    }
}

#[test]
fn subscriptions_stop_at_their_budget() {
    let tally = holds_despite(Abuse::Crowding, None);
    assert!(tally.rogue_messages as usize > tally.seeds as usize * MAX_SUBSCRIPTIONS_BYTES / MAX_NAME_BYTES);
    assert!(tally.largest_commit > MAX_SUBSCRIPTIONS_BYTES * 3 / 4, "the budget was never nearly full");
}

#[test]
fn parked_requests_cost_their_sender_its_link() {
    let tally = holds_despite(Abuse::ParkedRequests, Some(32 << 20));
    assert!(tally.rogue_links_closed >= 3 * tally.seeds);
}

#[test]
fn a_client_that_reads_nothing_is_sent_only_its_share() {
    let tally = holds_despite(Abuse::UnreadAnswers, Some(4 << 20));
    assert!(tally.most_unread_bytes > (4 << 20) / 64, "no share was ever full");
}

#[test]
fn a_source_that_claims_to_be_far_ahead_is_not_believed() {
    holds_despite(Abuse::FalseClaims, None);
}

#[test]
fn a_node_takes_no_table_that_does_not_match_its_hash() {
    let tally = holds(0..24, |seed| {
        let mut scenario = Scenario::without_faults(seed, Some(3), true);
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(150, Duration::from_millis(20));
        if workload.lead.is_some() {
            workload.table_updates = vec![Duration::from_millis(500); 4];
        }
        scenario.faults.push((When::After(Duration::from_millis(100)), Fault::Rogue(Abuse::FalseTables)));
        scenario
    });
    assert!(tally.rogue_messages > 0 && tally.table_updates > 0, "the rogue never struck");
}

#[test]
fn a_watcher_that_keeps_asking_for_tasks_does_not_hold_up_the_readers() {
    let seconds = |is_watched: bool| {
        let tally = holds(0..12, |seed| {
            let mut scenario = Scenario::without_faults(seed, Some(3), true);
            scenario.programs.truncate(1);
            let workload = &mut scenario.programs[0];
            workload.lengthen(150, Duration::from_millis(20));
            (workload.switches, workload.cost) = (Vec::new(), Duration::from_millis(10));
            let rogue = (When::After(Duration::from_millis(600)), Fault::Rogue(Abuse::Tasks));
            scenario.faults.extend(is_watched.then_some(rogue));
            scenario
        });
        assert_eq!(tally.rogue_messages > 0, is_watched);
        tally.simulated.as_secs_f64()
    };
    let [alone, watched] = [false, true].map(seconds);
    assert!(watched < 1.1 * alone, "the runs took {watched} s with the watcher, and {alone} s without");
}
