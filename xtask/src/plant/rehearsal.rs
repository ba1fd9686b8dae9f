//! Bugs in the rehearsal of a plan. Few of the drawn seeds are busy or long enough to meet them.

use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = Subject {
    name: "rehearsal",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "no_program_stalls_or_is_refused_at_any_load",
    summary: "outputs checked",
    bugs: &[Bug {
        name: "promote a shadow that has not kept up",
        breaks: "NoStall",
        file: "controller/plans/switch.rs",
        sound: "Some(Ok(())) => Advance::Commit,",
        broken: "Some(Ok(())) => if has_begun { Advance::Promote } else { Advance::Commit },",
    }],
};
