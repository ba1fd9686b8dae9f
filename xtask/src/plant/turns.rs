//! Bugs in how a slice moves between running sources.

use super::blocks::staged_by;
use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = staged_by(
    "a_fault_at_any_step_of_a_move",
    &[
        Bug {
            name: "send on beyond the edge until the move is committed",
            breaks: "OneContent",
            file: "client/source/turn.rs",
            sound: "self.turn.until().or(remembered)",
            broken: "self.turn.edge.or(remembered)",
        },
        Bug {
            name: "name an edge among the frames that have set out",
            breaks: "OneContent",
            file: "client/source/turn.rs",
            sound: "edge.max(writer.copies.next_frame()).max(earliest)",
            broken: "edge.max(earliest)",
        },
        Bug {
            name: "acknowledge a successor's tokens before its predecessor's",
            breaks: "TwoCopies",
            file: "client/source/mod.rs",
            sound: "self.turn.preceded.unwrap_or(own)",
            broken: "own",
        },
        Bug {
            name: "end a turn before its frames are acknowledged",
            breaks: "TwoCopies",
            file: "controller/steps/ingest.rs",
            sound: "seen.acknowledged(run, source) >= frame_tokens(&run.graph, input, edge).start",
            broken: "seen.acknowledged(run, source) >= frame_tokens(&run.graph, input, edge / 2).start",
        },
    ],
);
