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
        name: "judge a lagging antenna by a clock that has gone back to it",
        breaks: "nothing from the past",
        file: "gateway/src/intake.rs",
        sound: "map_or(f64::MIN, |it| it.timely_lead)",
        broken: "map_or(f64::MIN, |it| it.timely_lead.min(f64::MIN))",
    },
    Bug {
        name: "set the clock back to the antenna that is furthest behind",
        breaks: "a true clock",
        file: "array-clock/src/lib.rs",
        sound: "nth_least(majority - 1, 1)",
        broken: "nth_least(0, 1)",
    },
    Bug {
        name: "leave the clock unset unless all antennas agree",
        breaks: "a true clock",
        file: "array-clock/src/lib.rs",
        sound: "is_agreed: agreeing >= majority,",
        broken: "is_agreed: agreeing >= antennas,",
    },
    Bug {
        name: "let the slice's record outrank a predecessor's refusal",
        breaks: "nothing misread",
        file: "formats/src/spead/senders.rs",
        sound: "let sender = if self.verdicts.is_empty() {",
        broken: "let sender = if self.verdicts.is_empty() || sender.is_recorded {",
    },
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
        sound: "gaps(run.clone(), self.real[lane].within(run))",
        broken: "gaps(run.clone(), self.real[lane].within(run)).filter(|_| self.sent.is_some())",
    },
    Bug {
        name: "leave early packets out of the buffer's bound",
        breaks: "bounded",
        file: "gateway/src/window.rs",
        sound: " + self.waiting.memory_bytes()",
        broken: "",
    },
    Bug {
        name: "follow a majority of the antennas that are heard",
        breaks: "no early zeros",
        file: "array-clock/src/lib.rs",
        sound: "let majority = antennas / 2 + 1;",
        broken: "let majority = antennas.min(live.len()) / 2 + 1;",
    },
    Bug {
        name: "take a slow report for a slow clock",
        breaks: "complete",
        file: "array-clock/src/lib.rs",
        sound: "[0.0, it.margin]",
        broken: "[0.0, 0.0 * it.margin]",
    },
    Bug {
        name: "place early packets at once",
        breaks: "nothing from the future",
        file: "gateway/src/verdict.rs",
        sound: "if heap.was_ahead && clock.is_ahead(heap.best) {",
        broken: "if heap.was_behind && clock.is_ahead(heap.best) {",
    },
    Bug {
        name: "overlook the signs of a wrong clock",
        breaks: "nothing from the past",
        file: "gateway/src/verdict.rs",
        sound: "heap.bytes.start < lane.suspect_end",
        broken: "lane.suspect_end == u64::MAX",
    },
    Bug {
        name: "let a packet vouch across a gap",
        breaks: "nothing from the past",
        file: "gateway/src/verdict.rs",
        sound: "lane.heard.within(heap.bytes.start..u64::MAX).next();",
        broken: "lane.heard.ranges().last().map(|it| heap.bytes.start..it.end);",
    },
    Bug {
        name: "stand still without a majority",
        breaks: "live",
        file: "array-clock/src/lib.rs",
        sound: "furthest: self.furthest,",
        broken: "furthest: bounds.map_or(0, |_| self.furthest),",
    },
    Bug {
        name: "watch a silent gateway for a second",
        breaks: "takeover within a second",
        file: "gateway/src/takeover.rs",
        sound: "const GRACE: Duration = Duration::from_millis(200);",
        broken: "const GRACE: Duration = Duration::from_secs(1);",
    },
];
