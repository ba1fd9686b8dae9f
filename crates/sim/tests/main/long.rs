//! Programs with stages whose firings reach over dozens of frames.

use retune_sim::Scenario;
use retune_stages::random::{Case, LONG_SEEDS};

use crate::holds;

#[test]
fn long_firings_keep_every_promise() {
    let seeds = LONG_SEEDS..LONG_SEEDS + 300;
    let count = |role: &str| {
        let has = |&seed: &u64| Case::new(seed).graph.stages.iter().any(|stage| stage.name.ends_with(role));
        seeds.clone().filter(has).count()
    };
    assert!([":partial", ":total", ":held"].map(count).iter().all(|&programs| programs > 30));
    let tally = holds(seeds, |seed| Scenario::draw(seed, None));
    assert!(tally.seeds_with_a_fault_in_a_switch > tally.seeds / 3 && tally.table_updates > 0);
}
