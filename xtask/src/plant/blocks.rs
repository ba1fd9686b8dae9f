//! Bugs in how blocks are stored. The drawn seeds meet them only by luck, so each has a test that stages its case.

use super::{Bug, Subject};

pub(super) const fn staged_by(test: &'static str, bugs: &'static [Bug]) -> Subject {
    Subject {
        name: "blocks",
        source: "crates/protocol/src",
        package: "retune-sim",
        test,
        summary: "outputs checked",
        bugs,
    }
}

pub(super) const ROOM: Subject = staged_by(
    "blocks_that_wait_for_a_sync_leave_room",
    &[
        Bug {
            name: "count a block's journal entry only once it is synced",
            breaks: "Progress",
            file: "node/storage/block_index.rs",
            sound: "self.held_bytes + self.unsynced_disk_bytes",
            broken: "self.held_bytes + self.writing_bytes as u64",
        },
        Bug {
            name: "keep offers out of the disk's reserve, but not blocks that come unasked or on a grant",
            breaks: "Progress",
            file: "node/storage/ingress.rs",
            sound: "if !self.disk_reserve.admits(",
            broken: "if body_len == 0 && !self.disk_reserve.admits(",
        },
    ],
);

pub(super) const ROT: Subject = staged_by(
    "a_rotten_one_that_is_slow_to_read",
    &[Bug {
        name: "vouch for a copy without reading it",
        breaks: "TwoCopies",
        file: "node/storage/excess_replicas.rs",
        sound: "is_read: false,",
        broken: "is_read: true,",
    }],
);

pub(super) const KEPT: Subject = staged_by(
    "the_tightest_program_still_does",
    &[Bug {
        name: "keep input for dumps although the disks are full",
        breaks: "Progress",
        file: "controller/progress/watermarks.rs",
        sound: "&& is_out_of_room(seen)",
        broken: "&& is_out_of_room(seen) && false",
    }],
);

pub(super) const RELAY: Subject = staged_by(
    "has_lost_its_home_and_has_slow_links",
    &[Bug {
        name: "give the receipt for a relayed copy as soon as it is queued",
        breaks: "TwoCopies",
        file: "node/storage/mod.rs",
        sound: "self.relay(cx, link, label, secret, to),",
        broken: "{
            self.relay(cx, link, label, secret, to);
            if let Some(mut receipt) = cx.receipt() {
                (receipt.holder.node, receipt.holder.since) = (to, cx.agent.view().roster[to].since);
                cx.agent.send(link, Message::Relayed { label, receipt: Ok(self.receipt_key.sign(label, receipt)) });
            }
        }",
    }],
);

pub(super) const RECEIPT: Subject = staged_by(
    "no_second_copy_before_its_sync",
    &[Bug {
        name: "count a receipt that rides on a block before that block is synced",
        breaks: "TwoCopies",
        file: "node/storage/writers.rs",
        sound: "match self.block_index.holds(label) {",
        broken: "match true {",
    }],
);

pub(super) const HEAD_SYNC: Subject = staged_by(
    "a_head_waits_for_the_syncs",
    &[Bug {
        name: "vouch for a head before its block is synced",
        breaks: "TwoCopies",
        file: "node/storage/heads.rs",
        sound: "if self.block_index.holds(label)",
        broken: "if true",
    }],
);

/// Only a hostile source, or a race that the seeds miss, meets these. So each breaks a unit test.
pub(super) const HEAD_RULES: Subject = Subject {
    package: "retune-protocol",
    summary: "test result",
    ..staged_by(
        "storage::heads",
        &[
            Bug {
                name: "vouch for a head that is shorter than what was found",
                breaks: "has_all_that_was_found",
                file: "node/storage/heads.rs",
                sound: "found.max(1)..",
                broken: "found.min(1)..",
            },
            Bug {
                name: "vouch for the head of a body that was refused",
                breaks: "that_it_has_refused",
                file: "node/storage/writers.rs",
                sound: "is_taken && self.block_index.record(label).is_some()",
                broken: "self.block_index.record(label).is_some() || is_taken",
            },
            Bug {
                name: "leave heads out of a recovery scan",
                breaks: "a_scan_finds_a_head",
                file: "node/storage/ingress.rs",
                sound: "found.map(|(_, held)| held.item)",
                broken: "found.filter(|(_, held)| !held.is_head).map(|(_, held)| held.item)",
            },
            Bug {
                name: "take a head with no receipt for its bytes",
                breaks: "from_the_present_life_of_another_host",
                file: "node/storage/heads.rs",
                sound: "if !self.receipt_key.has_signed(label, partner) {",
                broken: "if false {",
            },
            Bug {
                name: "count a head's receipt from the same host",
                breaks: "from_the_present_life_of_another_host",
                file: "node/storage/writers.rs",
                sound: "&& cx.agent.view().may_pair(holders[0].node, holders[1].node)",
                broken: "",
            },
            Bug {
                name: "count a head's receipt from an earlier life of its home",
                breaks: "from_the_present_life_of_another_host",
                file: "node/storage/writers.rs",
                sound: "roster.vouches_for(it) && ",
                broken: "",
            },
        ],
    )
};

pub(super) const JURY: Subject = staged_by(
    "a_ballot_goes_to_the_other_jurors",
    &[Bug {
        name: "ask only the jurors of the first round again",
        breaks: "Progress",
        file: "client/source/ballots.rs",
        sound: "hedge_delay => jury.jurors().collect(),",
        broken: "hedge_delay => ballot.next_ask.iter().map(|&(juror, _)| juror).collect(),",
    }],
);

pub(super) const TWO_HOSTS: Subject = staged_by(
    "nothing_rests_on_one_host",
    &[
        Bug {
            name: "waive the rule of two hosts once input has waited",
            breaks: "TwoCopies",
            file: "controller/membership/hosts.rs",
            sound: "self.is_alone && self",
            broken: "(self.is_alone || self.seen.flow().arrivals.lull(self.seen.now).as_millis() > 1500) && self",
        },
        Bug {
            name: "call a snapshot safe on any two nodes",
            breaks: "TwoCopies",
            file: "model/view/roster.rs",
            sound: "holders.any(is_apart) ||",
            broken: "true || holders.any(is_apart) ||",
        },
    ],
);

pub(super) const SMALL_HOSTS: Subject = staged_by(
    "the_stream_goes_on_when_losses_leave_the_second_host_too_small",
    &[Bug {
        name: "leave a host in service that is too small",
        breaks: "Progress",
        file: "controller/ingest/small_hosts.rs",
        sound: "Service::Only(host) => Some(host),",
        broken: "Service::Only(_) => None::<&str>,",
    }],
);

pub(super) const ROOM_BY_HOST: Subject = staged_by(
    "no_more_is_admitted_than_the_smaller_host",
    &[Bug {
        name: "count room by nodes and not by hosts",
        breaks: "TwoCopies",
        file: "model/host_rooms.rs",
        sound: "hosts.entry(host)",
        broken: "hosts.entry(&host[..0])",
    }],
);

pub(super) const SUCCESSOR: Subject = staged_by(
    "a_source_that_is_replaced_while_it_renews",
    &[Bug {
        name: "let a replaced source write on while its renewal is unanswered",
        breaks: "OneContent",
        file: "client/source/turn.rs",
        sound: "return Err(self.outcome(&id));",
        broken: "return if self.renewal.is_some() { Ok(()) } else { Err(self.outcome(&id)) };",
    }],
);

pub(super) const OVERRULED_HOLDER: Subject = staged_by(
    "a_node_that_a_scan_missed_does_not_settle",
    &[Bug {
        name: "give a receipt for a block that is overruled in part, and ask for no newer view",
        breaks: "OneContent",
        file: "node/context.rs",
        sound: "roster.changed.max(self.overruled)",
        broken: "roster.changed",
    }],
);

pub(super) const OVERRULED_ZOMBIE: Subject = staged_by(
    "a_replaced_source_does_not_count_a_relayed_block",
    &[Bug {
        name: "let a source count a receipt for a block that is overruled in part",
        breaks: "TwoCopies",
        file: "client/source/block.rs",
        sound: "receipt.needs_view > agent.view().version()",
        broken: "receipt.roster > agent.view().roster.changed",
    }],
);
