//! A scenario's own targets, and whether it did all that it says.

use serde::Serialize;

use super::series::highest;
use super::{History, Measures};
use crate::record::Event;
use crate::scenario::{Kind, SwitchStep};
use crate::who::Role;

#[derive(Clone, Debug, Serialize)]
pub struct Expectation {
    pub what: &'static str,
    pub limit: f64,
    pub measured: f64,
    pub met: bool,
}

pub fn expectations(history: &History, measures: &Measures) -> Vec<Expectation> {
    let scenario = &history.trial.scenario;
    let expect = &scenario.expect;
    let zero_if = |wanted: bool| wanted.then_some(0.0);
    let happened = |wanted: &dyn Fn(&Event) -> bool| history.events().any(|(_, event)| wanted(event));
    // A scenario that quietly did less than it says would prove nothing.
    let asked = scenario.switches.as_ref().map_or(0, |switches| switches.count);
    let unswitched = (1..=asked)
        .filter(|&number| !happened(&|it| *it == Event::Switch { number, step: SwitchStep::Retire }));
    let began =
        |index: usize| happened(&|it| matches!(it, Event::FaultBegan { fault, .. } if *fault == index));
    let unstruck = (0..scenario.faults.len()).filter(|&index| !began(index));
    let failed = history.events().filter(|(_, event)| matches!(event, Event::RequestFailed { .. }));
    let late_switches = measures.switches.iter().filter(|switch| switch.during.end > scenario.load.warm_up);
    let updates = scenario.updates.as_ref().map_or(0, |updates| updates.count);
    let kills = measures.faults.iter().filter(|fault| matches!(fault.kind, Kind::Kill { .. }));
    let on_nodes = measures.faults.iter().filter(|fault| fault.on.iter().any(|who| who.role == Role::Node));
    let unexplained = on_nodes.filter(|fault| fault.explanation.is_none());
    let least_backlog = expect.backlog.map_or(0.0, |bytes| bytes.0 as f64);
    let shallow = measures.switches.iter().filter(|switch| switch.backlog < least_backlog);
    let rates = measures.switches.iter().filter_map(|switch| switch.smoothness.least_rate);
    let slow = rates.filter(|&rate| Some(rate) < expect.least_rate);
    let cases = [
        (
            "updates that did not take effect",
            zero_if(updates > 0),
            updates.saturating_sub(measures.updates.len()) as f64,
        ),
        (
            "longest wait for an update",
            expect.update_wait,
            highest(measures.updates.iter().map(|it| it.wait)),
        ),
        ("requested switches not completed", zero_if(asked > 0), unswitched.count() as f64),
        ("faults not imposed", zero_if(!scenario.faults.is_empty()), unstruck.count() as f64),
        ("requests that failed", zero_if(asked > 0 || !scenario.faults.is_empty()), failed.count() as f64),
        ("bytes refused", zero_if(expect.nothing_refused), measures.refused_bytes),
        ("ways in which the rate was not held", zero_if(expect.sustained), measures.shortfalls.len() as f64),
        ("p99 delay", expect.p99_delay, measures.delay.p99),
        ("longest stall", expect.stall, measures.longest_stall),
        (
            "longest stall in a switch",
            expect.switch_stall,
            highest(measures.switches.iter().map(|it| it.smoothness.stall)),
        ),
        ("worst slip", expect.slip, highest(measures.switches.iter().filter_map(|it| it.smoothness.slip))),
        ("switches with too low a rate", zero_if(expect.least_rate.is_some()), slow.count() as f64),
        ("slowest takeover", expect.takeover, highest(measures.switches.iter().map(|it| it.takeover))),
        ("slowest recovery", expect.recovery, highest(measures.faults.iter().map(|it| it.recovery))),
        (
            "slowest restoring of copies",
            expect.restored,
            highest(kills.map(|it| it.restored.unwrap_or(f64::INFINITY))),
        ),
        ("faults that status did not explain", zero_if(expect.explained), unexplained.count() as f64),
        ("switches with too little backlog", zero_if(expect.backlog.is_some()), shallow.count() as f64),
        (
            "switches after warm-up",
            expect.most_switches.map(|most| most as f64),
            late_switches.count() as f64,
        ),
        ("repeated work", expect.repeated_work, measures.repeated_work.unwrap_or(f64::INFINITY)),
        (
            "peak memory",
            expect.within_memory.then_some(scenario.cluster.memory.0 as f64),
            measures.peak_memory as f64,
        ),
    ];
    let judge = |(what, limit, measured): (_, Option<f64>, f64)| {
        limit.map(|limit| Expectation { what, limit, measured, met: measured <= limit })
    };
    cases.into_iter().filter_map(judge).collect()
}
