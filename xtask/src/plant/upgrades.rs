//! Bugs in the change of the cluster version. The drawn seeds never change it.

use super::{Bug, Subject};

pub(super) const VERSIONS: Subject = Subject {
    name: "upgrades",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "upgrades::",
    summary: "outputs checked",
    bugs: &[
        Bug {
            name: "finish an upgrade without those who are away",
            breaks: "OneVersion",
            file: "controller/releases.rs",
            sound: ".chain(away)",
            broken: ".chain(away.take(0))",
        },
        Bug {
            name: "keep the links of old processes after an upgrade",
            breaks: "OneVersion",
            file: "controller/mod.rs",
            sound: "self.shut_out(link, why);",
            broken: "_ = (link, why);",
        },
    ],
};
