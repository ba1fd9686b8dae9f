//! Bugs for the gateway's oracle to catch. Most are designs that were weighed and rejected.

use super::{Bug, Subject};

pub(super) const SUBJECT: Subject = Subject {
    name: "gateway",
    source: "crates",
    package: "retune-gateway",
    test: "no_seed_breaks_an_invariant",
    summary: "Seeds in which each thing happened",
    bugs: BUGS,
};

const BUGS: &[Bug] = &[
    Bug {
        name: "leave the bytes of a missing stretch as they are",
        breaks: "exact",
        file: "gateway/src/closed.rs",
        sound: "if flag == 1 {",
        broken: "if flag <= 1 {",
    },
    Bug {
        name: "put an antenna's lanes in each other's places",
        breaks: "exact",
        file: "gateway/src/tiling.rs",
        sound: "self.lanes.iter().zip(rows)",
        broken: "self.lanes.iter().rev().zip(rows)",
    },
    Bug {
        name: "let a standby drop whatever is acknowledged",
        breaks: "conserved",
        file: "gateway/src/window.rs",
        sound: "gaps(span.range(), self.real[span.lane].within(span.range()))",
        broken: "gaps(span.range(), self.real[span.lane].within(span.range())).filter(|_| self.sent.is_some())",
    },
    Bug {
        name: "leave early packets out of the buffer's bound",
        breaks: "bounded",
        file: "gateway/src/window.rs",
        sound: " + self.early.memory_bytes()",
        broken: "",
    },
    Bug {
        name: "follow a majority of the antennas that are heard",
        breaks: "no early zeros",
        file: "array-clock/src/lib.rs",
        sound: "if live.len() < majority {",
        broken: "let majority = live.len() / 2 + 1; if live.len() < majority {",
    },
    Bug {
        name: "take a slow report for a slow clock",
        breaks: "complete",
        file: "array-clock/src/lib.rs",
        sound: "let max_offset = min_offset + margin;",
        broken: "let max_offset = min_offset;",
    },
    Bug {
        name: "place early packets at once",
        breaks: "nothing from the future",
        file: "gateway/src/gateway.rs",
        sound: "self.window.admit(self.clock.judge(self.now, stamp), stamp, span);",
        broken: "self.window.admit(Verdict::Place, stamp, span);",
    },
    Bug {
        name: "overlook the signs of a wrong clock",
        breaks: "nothing from the past",
        file: "gateway/src/backlog.rs",
        sound: "packet.span().start < self.suspect_end;",
        broken: "self.suspect_end == u64::MAX;",
    },
    Bug {
        name: "let a packet vouch across a gap",
        breaks: "nothing from the past",
        file: "gateway/src/backlog.rs",
        sound: "bytes.end..run.end",
        broken: "run.start..u64::MAX",
    },
    Bug {
        name: "stand still without a majority",
        breaks: "live",
        file: "array-clock/src/lib.rs",
        sound: "return positions.into_iter().fold(self.placed, u64::max);",
        broken: "return 0;",
    },
    Bug {
        name: "watch a silent gateway for a second",
        breaks: "takeover within a second",
        file: "gateway/src/takeover.rs",
        sound: "const GRACE: Duration = Duration::from_millis(200);",
        broken: "const GRACE: Duration = Duration::from_secs(1);",
    },
];
