//! Bugs in the treatment of guests. The drawn seeds have no slow guest, and no replacement.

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
            name: "put a best-effort guest first on the cores",
            breaks: "HostNeverWaits",
            file: "node/compute/work/best_effort.rs",
            sound: "class: Class::BestEffort",
            broken: "class: Class::Overdue",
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

pub(super) const REPLACED: Subject = Subject {
    test: "no_output_stalls_or_passes_its_end_while_programs_replace_each_other",
    bugs: &[Bug {
        name: "let an old output go on after its program is replaced",
        breaks: "AtMostOnce",
        file: "model/view/amendments.rs",
        sound: "by_position.into_iter().map(",
        broken: "by_position.into_iter().skip(1).map(",
    }],
    ..SLOW
};

pub(super) const FORGOTTEN: Subject = Subject {
    test: "the_promises_hold_under_faults_while_replaced_programs_are_forgotten",
    bugs: &[Bug {
        name: "use the numbers of a forgotten guest again",
        breaks: "ExactOutput",
        file: "model/view/compacted.rs",
        sound: "new.push(entry.version, Amendment::Gap { next: first });",
        broken: "let _ = first;",
    }],
    ..SLOW
};
