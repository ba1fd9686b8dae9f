//! Bugs in how a run goes on without lost input.

use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = Subject {
    name: "losses",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "lost::",
    summary: "outputs checked",
    bugs: &[
        Bug {
            name: "deliver what stages without state make of the zeros",
            breaks: "ExactOutput",
            file: "model/touches.rs",
            sound: "touches.withheld.extend(direct);",
            broken: "drop(direct);",
        },
        Bug {
            name: "leave what comes from touched state unmarked",
            breaks: "ExactOutput",
            file: "model/touches.rs",
            sound: "false => (Some(Touch::ThroughState), end),",
            broken: "false => (None, end),",
        },
        Bug {
            name: "withhold the tokens of state only as far as input was lost",
            breaks: "ExactOutput",
            file: "node/compute/losses.rs",
            sound: "        self.exposed\n",
            broken: "        self.exposed.min(0)\n",
        },
        Bug {
            name: "deliver the tokens of state before it is known how far they are withheld",
            breaks: "ExactOutput",
            file: "model/touches.rs",
            sound: "touches.undecided.min(through_state),",
            broken: "u64::MAX,",
        },
        Bug {
            name: "go on from a snapshot that has taken in lost input which is still needed",
            breaks: "ExactOutput",
            file: "controller/losses/mod.rs",
            sound: "(is_behind_snapshot &&",
            broken: "(false && is_behind_snapshot &&",
        },
        Bug {
            name: "keep the results that were made from the real samples",
            breaks: "ExactOutput",
            file: "node/follow.rs",
            sound: "is_new_run || view.marks.last_expulsion != old.marks.last_expulsion;",
            broken: "is_new_run;",
        },
        Bug {
            name: "serve a block that has come back after it was given up",
            breaks: "ExactOutput",
            file: "node/compute/serve.rs",
            sound: "if cx.agent.view().is_zeros(key) =>",
            broken: "if cx.agent.view().is_zeros(key) && !storage.blocks().held.contains_key(&key) =>",
        },
        Bug {
            name: "let a successor write the tokens that are unsure",
            breaks: "ExactOutput",
            file: "controller/losses/ends.rs",
            sound: "if old.is_lasting { old.until }",
            broken: "if old.is_lasting { 0 }",
        },
        Bug {
            name: "serve the zeros of a frame that is given up beyond where its source has got",
            breaks: "ExactOutput",
            file: "node/compute/losses.rs",
            sound: "name.tokens.end > resolved.acknowledged(source)",
            broken: "name.tokens.end > resolved.acknowledged(source).max(u64::MAX)",
        },
        Bug {
            name: "give up blocks without the word of every live node",
            breaks: "NothingDiscarded",
            file: "controller/losses/survey.rs",
            sound: "self.unheard = asked.map(",
            broken: "self.unheard = asked.skip(1).map(",
        },
        Bug {
            name: "have a source wait for input that is kept only for dumps",
            breaks: "Progress",
            file: "model/frames.rs",
            sound: "(frame < needed &&",
            broken: "(frame < needed.min(0) &&",
        },
    ],
};
