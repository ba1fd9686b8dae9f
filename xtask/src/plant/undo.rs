//! Bugs in guarding a new plan and in undoing it. Few of the drawn seeds are long enough to meet them.

use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = Subject {
    name: "undo",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "state_comes_back_from_a_plan_that_is_undone_with_no_stall",
    summary: "outputs checked",
    bugs: &[
        Bug {
            name: "never ask the old plan for late output",
            breaks: "NoStall",
            file: "client/consumer/guard.rs",
            sound: "if first >= asked {",
            broken: "if first >= asked || view.plans.log.len() > 1 {",
        },
        Bug {
            name: "stop guarding at the new plan's first answer",
            breaks: "NoStall",
            file: "client/consumer/probation.rs",
            sound: "&& !self.is_beaten()",
            broken: "&& !self.is_beaten() || now >= since",
        },
    ],
};
