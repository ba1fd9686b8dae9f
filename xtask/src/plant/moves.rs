//! Bugs in switches that change only a part of the plan. The drawn seeds rarely make such a switch.

use super::{Bug, Subject};

pub(super) const MIRRORS: Subject = Subject {
    name: "moves",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "the_slices_of_a_slow_owner_are_shared_out_before_the_cut",
    summary: "outputs checked",
    bugs: &[Bug {
        name: "stop the owner without asking the heir that leads",
        breaks: "Progress",
        file: "agent/pull/mirrors.rs",
        sound: "return heir;",
        broken: "return Route { via: None, ..heir };",
    }],
};
