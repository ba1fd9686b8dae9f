//! Bugs in what is kept for a reader that trails. The drawn seeds are too short to meet them.

use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = Subject {
    name: "trailing",
    source: "crates/protocol/src/node/compute",
    package: "retune-sim",
    test: "no_answer_depends_on_what_was_kept_for_a_reader",
    summary: "outputs checked",
    bugs: &[Bug {
        name: "join recalled parts in the order in which they came",
        breaks: "ExactOutput",
        file: "recall.rs",
        sound: "assemble(&parts, &name, Buffer::new)",
        broken: "parts.iter().flat_map(|part| part.bytes.to_vec()).collect()",
    }],
};
