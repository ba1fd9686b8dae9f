//! Bugs in the refusal of a build that makes another graph. The drawn seeds have only one build.

use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = Subject {
    name: "builds",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "a_node_whose_new_build_makes_another_graph_stays_out",
    summary: "outputs checked",
    bugs: &[Bug {
        name: "leave initial tokens out of the fingerprint",
        breaks: "ExactOutput",
        file: "model/view/fingerprint.rs",
        sound: "(stream, pop, peek, stride, delay, initial)",
        broken: "(stream, pop, peek, stride, delay, initial.len())",
    }],
};
