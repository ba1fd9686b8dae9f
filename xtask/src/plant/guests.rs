//! Bugs in the treatment of best-effort guests. The drawn seeds have no slow guest.

use super::{Bug, Subject};

pub(super) const SLOW: Subject = Subject {
    name: "guests",
    source: "crates/protocol/src",
    package: "retune-sim",
    test: "a_host_never_waits_for_a_slow_best_effort_guest",
    summary: "outputs checked",
    bugs: &[
        Bug {
            name: "let a best-effort guest fill the disks",
            breaks: "HostNeverWaits",
            file: "controller/progress/eviction.rs",
            sound: "|| is_half_full(seen, run))",
            broken: "|| (is_half_full(seen, run) && needs_room))",
        },
        Bug {
            name: "give a best-effort guest its turn on the cores",
            breaks: "HostNeverWaits",
            file: "node/compute/work/best_effort.rs",
            sound: "class: Class::BestEffort",
            broken: "class: entry.priority.class",
        },
    ],
};

pub(super) const RELIED_ON: Subject = Subject {
    test: "a_slow_guest_is_not_evicted_while_a_reader_relies_on_it",
    bugs: &[Bug {
        name: "evict a guest that a reader relies on",
        breaks: "NothingDiscarded",
        file: "model/best_effort.rs",
        sound: "guests.chain([None])",
        broken: "guests.take(0).chain([None])",
    }],
    ..SLOW
};
