//! Blocks with flags keep the same promises, and their tokens keep those flags.

use retune_sim::Scenario;

use crate::holds;

#[test]
fn flags_stay_with_their_tokens_under_drawn_faults() {
    // The least disks have no room for flags, since these programs have no input to take them.
    let drawn = (0..).map(|seed| Scenario::draw(seed, None)).filter(|it| !it.has_least_disks);
    let scenarios = Vec::from_iter(drawn.take(48));
    holds(0..48, |index| Scenario { has_flags: true, ..scenarios[index as usize].clone() });
}
