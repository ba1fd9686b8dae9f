//! A scenario in which the tuner has no reason to act.

use std::time::Duration;

use crate::chance::{Chance, ms};
use crate::scenario::When;
use crate::{Fault, Scenario, Target};

const NODES: usize = 12;
/// For a frame, on one core. They are few and dear, so that a day does not take a day to simulate.
const COST: Duration = ms(900);
const LOAD: f64 = 0.8;

impl Scenario {
    /// Equal nodes at 80% load. Every task's time varies, and each node pauses as in `scenarios/main.toml`.
    pub fn noise(seed: u64, length: Duration) -> Scenario {
        let (mut scenario, chance) =
            (Scenario::without_faults(seed, Some(NODES), true), &mut Chance::new(seed, 3));
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        let period = COST.div_f64(LOAD * NODES as f64);
        workload.lengthen(length.div_duration_f64(period) as u64, period);
        (workload.cost, workload.tune) = (COST, true);
        (workload.switches, workload.table_updates, workload.lead) = (Vec::new(), Vec::new(), None);
        let pauses = (0..length.as_secs() * NODES as u64 / 10).map(|_| {
            let seconds = 0.02 / chance.within(1e-9..1.0f64).powf(1.0 / 1.2);
            let pause = Fault::Pause(
                Target::Node(chance.within(0..NODES)),
                Duration::from_secs_f64(seconds.min(3.0)),
            );
            (When::After(length.mul_f64(chance.within(0.0..1.0))), pause)
        });
        Scenario { is_calm: false, is_even: true, controllers: 1, faults: pauses.collect(), ..scenario }
    }
}
