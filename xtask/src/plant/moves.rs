//! Bugs in switches that change only a part of the plan. The drawn seeds rarely make such a switch.

use super::{Bug, Subject};

pub(super) const MIRRORS: Subject = Subject {
    name: "moves",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "the_slices_of_a_slow_owner_are_shared_out_before_the_cut",
    summary: "outputs checked",
    bugs: &[Bug {
        name: "ask an heir that leads for all of the owner's slice",
        breaks: "Progress",
        file: "agent/pull/mirrors.rs",
        sound: "return heir;",
        broken: "return Route { name: route.name.clone(), ..heir };",
    }],
};

pub(super) const RENAMING: Subject = Subject {
    test: "switches_to_the_same_plan_repeat_next_to_no_work",
    bugs: &[Bug {
        name: "leave a running task under its old name",
        breaks: "NoStall",
        file: "node/compute/work/revision.rs",
        sound: "started.job = new",
        broken: "started.job = old",
    }],
    ..MIRRORS
};
