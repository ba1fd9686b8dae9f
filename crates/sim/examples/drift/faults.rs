//! The scenario's faults that the model knows: nodes that are killed for good or paused, and slow links and disks.

use rand::Rng;
use retune_harness::scenario::{ByteRate, Kind, Scenario, Target, dice};
use retune_harness::who::Role;

/// What the faults do to one node at one time. Rates are bytes a second.
pub struct Harm {
    pub is_killed: bool,
    pub is_paused: bool,
    pub link_rate: f64,
    pub disk_rate: f64,
}

impl Harm {
    pub fn of(scenario: &Scenario, seed: u64, node: usize, time: f64) -> Harm {
        let mut harm =
            Harm { is_killed: false, is_paused: false, link_rate: f64::INFINITY, disk_rate: f64::INFINITY };
        for (index, fault) in scenario.faults.iter().enumerate() {
            let strikes = |&target: &Target| match target {
                Target::Any(Role::Node) => dice(seed, index).random_range(0..scenario.cluster.nodes) == node,
                _ => [Target::One(Role::Node.number(node)), Target::Every(Role::Node)].contains(&target),
            };
            let is_on = (0.0..fault.lasting.unwrap_or(f64::INFINITY)).contains(&(time - fault.at));
            match fault.kind {
                _ if !is_on || !fault.on.iter().any(strikes) => {}
                Kind::Kill { .. } if fault.lasting.is_none() => harm.is_killed = true,
                Kind::Pause {} => harm.is_paused = true,
                Kind::Link { rate: Some(ByteRate(rate)), .. } => harm.link_rate = harm.link_rate.min(rate),
                Kind::SlowDisk { rate: ByteRate(rate) } => harm.disk_rate = harm.disk_rate.min(rate),
                _ => panic!("the model cannot stage this fault: {fault:?}"),
            }
        }
        harm
    }
}
