//! Golden bytes of all that this crate stores: each section of the control store, a block's label and a memo.
//!
//! Postcard writes no names, so the order of fields and variants is the format. If a test here fails, then data that
//! users have stored may no longer open. Never edit a line of `stored_formats.txt`. Put a new variant last, and new
//! data in a new section, and add a line for it.
//!
//! The values are written as JSON, which names each field and reaches the private ones. Neighbouring fields have
//! different values, so that a swap shows, and every variant that can be stored occurs.
//! After a mere renaming, change the name here too.

use retune_protocol::ViewVersion;
use retune_protocol::block::Label;
use retune_protocol::node::Memo;
use retune_protocol::view::{Section, View, check_format};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// The golden entries whose names begin with `prefix`, without it.
fn golden(prefix: &str) -> Vec<(String, Vec<u8>)> {
    let lines = include_str!("stored_formats.txt").lines();
    let entries = lines.filter_map(|line| line.strip_prefix(prefix)?.split_once(' '));
    entries.map(|(name, bytes)| (name.into(), hex::decode(bytes).unwrap())).collect()
}

#[track_caller]
fn assert_golden(prefix: &str, entries: Vec<(String, Vec<u8>)>) {
    let golden = golden(prefix);
    let changed = entries.iter().filter(|entry| !golden.contains(entry));
    let lines = Vec::from_iter(changed.map(|(name, bytes)| format!("{prefix}{name} {}", hex::encode(bytes))));
    assert!(lines.is_empty(), "a stored format has changed; see the top of this file:\n{}", lines.join("\n"));
}

#[track_caller]
fn parse<T: DeserializeOwned>(value: Value) -> T {
    serde_json::from_value(value).expect("a stored type has changed; see the top of this file")
}

#[track_caller]
fn section<T: DeserializeOwned>(value: Value) -> Section<T> {
    parse(json!({"changed": 300, "value": value}))
}

fn range(start: u64, end: u64) -> Value {
    json!({"start": start, "end": end})
}

fn seconds(secs: u64) -> Value {
    json!({"secs": secs, "nanos": 500})
}

fn program() -> Value {
    json!({"file": "a.toml", "defines": {"beams": "2"}, "deflated": [1, 200]})
}

fn fault() -> Value {
    json!({"stage": "peak", "position": 301, "firing": 302, "what": "overflow"})
}

fn roster() -> Value {
    let member = |state, standing, doubt| {
        let profile = json!({
            "name": "n", "address": "a:1", "host": "h", "pid": 301, "dir": "/d", "cores": 302, "memory_bytes": 303,
            "disk_bytes": 304, "footprint": {"page_bytes": 305, "journal_bytes": 306, "index_bytes": 307},
        });
        json!({
            "profile": profile, "boot": 308, "state": state, "since": 309, "doubt": doubt, "standing": standing,
            "was_drained": true, "shrunk": 310, "changed": 311,
        })
    };
    json!([
        member("Up", "Member", json!({"version": 312, "limit": 313, "has_restarted": true})),
        member("Draining", "Forgotten", Value::Null),
        member("Drained", "WrittenOff", Value::Null),
        member("Down", "Expelled", Value::Null),
    ])
}

fn run(dealing: &str) -> Value {
    json!({
        "id": 301, "program": program(), "lead": seconds(302), "hedging": true, "keep": seconds(303),
        "dealing": dealing, "fill_after": [null, seconds(304)],
    })
}

fn plan() -> Value {
    let teams = json!([{"share": 301, "shards": [{"slice": {"beam": range(302, 303)}, "nodes": [304]}]}]);
    let piece = |crew| json!({"stages": [305], "span": 306, "tile": 307, "crew": crew});
    json!({"pieces": [piece(json!("Holders")), piece(json!({"Teams": teams}))]})
}

fn plans(target: Value) -> Value {
    let entry =
        json!({"epoch": 311, "since": 312, "cut": 313, "plan": plan(), "revision": 314, "held": true});
    json!({
        "log": [], "proposed": entry, "last_epoch": 315, "tune": true, "without": [316], "target": target,
        "last_ordered": 317, "basis": [318],
    })
}

/// Replies to queries are never stored, so their contents may change, but not their places among the variants.
fn requests(evicted: u64) -> Value {
    let replies = [
        json!("Done"),
        json!({"Switched": {"epoch": 301, "cut": 302}}),
        json!({"TableSet": {"from": 303}}),
        json!({"Opened": {"source": 304, "incarnation": 305}}),
        json!("ScanAgain"),
        json!({"Subscribed": {"from": 306}}),
        json!("OutcomeUnknown"),
        json!({"Amended": {"at": 307}}),
    ];
    let others = [json!({"Begun": {"epoch": 308}}), json!({"Answered": {"Err": "no"}})];
    let all = replies.into_iter().map(|reply| json!({"Answered": {"Ok": reply}})).chain(others);
    let entries = all.map(|progress| json!({"client": 311, "id": 312, "version": 313, "progress": progress}));
    json!({"entries": Vec::from_iter(entries), "evicted": evicted})
}

fn view() -> View {
    let guest = json!({"id": 303, "name": "g", "program": program(), "taps": ["t"], "from": 304});
    View {
        lineage: section(json!({"cluster": 301, "terms": [[302, 303]]})),
        cluster_version: section(json!(301)),
        roster: section(roster()),
        spread: section(json!({"nodes": ["Waived", "Required", "Verified"], "last_required": 301})),
        source_hosts: section(
            json!({"301": {"host": [1, 2, 3, 4], "from_frame": 302, "previous": [5, 6, 7, 8]}}),
        ),
        turns: Default::default(),
        run: section(run("queue")),
        amendments: section(json!({
            "log": [
                {"version": 305, "amendment": {"Add": guest}},
                {"version": 306, "amendment": {"Remove": {"outputs": [307], "at": 308, "fault": fault()}}},
            ],
            "proposed": {"Retire": {"floor": 309}},
        })),
        fingerprint: section(json!(vec![200; 16])),
        plans: section(plans(json!("Best"))),
        placements: section(
            json!([{"from_frame": 301, "shares": [[302, 303]], "circuit": {"doublings": 4}}]),
        ),
        sources: section(json!([{
            "input": 301, "range": range(302, 303), "incarnation": 304, "opener": vec![200; 16],
            "adoptions": [[305, {"from": 306, "extent": 307, "strays": [range(308, 309)]}]],
            "jury": {"seats": [[310, true]], "chair": 311}, "note": "n", "last_mark": 312, "acknowledged": 313,
            "end": 314, "is_absent": true, "fills": [range(315, 316)],
        }])),
        losses: section(json!({
            "give_up_after": seconds(301), "suspects": ["n"],
            "given_up": [{
                "version": 302, "nodes": ["m"], "blocks": [[303, range(304, 305)]], "floor": 306, "restart": 307,
                "exposed_until": 308, "is_summary": true,
            }],
        })),
        ends: section(json!({
            "emptied": [309], "passed_over": [316], "overruling": {"317": 318}, "unproven": {"310": {"since": 311, "waiver": "Awaited"}},
            "resumptions": [{"version": 312, "source": 313, "from": 314, "limit": 315, "follows_a_loss": true}],
        })),
        tables: section(json!([{
            "update": 301, "table": 302, "hash": vec![200; 32], "chunk_hashes": [vec![201; 32]], "bytes": 303,
            "origin": "o", "from": 304, "expired": true,
        }])),
        inheritance: section(json!({
            "originals": {"301": [1, 2, 3, 4, 5, 6, 7, 8]}, "links": {"302": {"from_table": 303, "until": 304}},
        })),
        intents: section(json!({
            "by_table": {"301": "Follows", "302": "Carried", "303": "Given", "304": "Own"}, "live_from": {"305": 306},
        })),
        switches: section(json!({
            "ordered": [{"attempt": 301, "epoch": 302, "cut": 303}], "forgotten": 304,
            "undo": [305, {"motive": {"Choice": {"is_forced": true}}, "without": [306], "target": "Best", "basis": [307]}],
        })),
        subscriptions: section(json!([{
            "name": "s", "output": 301, "slice": {"beam": range(302, 303)}, "since": 304, "confirmed": 305,
            "is_best_effort": true,
        }])),
        marks: section(json!({
            "floor": 311, "first_frame": 312, "ingested": 313, "delivered": 314, "delivered_from_state": 315,
            "live": 316, "trailing_from_state": 317, "passed": 318, "next_snapshot": 319, "limit": 320,
            "horizon": 321, "live_frame": 322, "window": 323, "snapshot": [324], "saving": [325, [326]],
            "fault": fault(), "last_expulsion": 327, "last_forgotten": 328,
        })),
        is_stopping: section(json!(true)),
        control_ledger: section(requests(321)),
        feed_ledger: section(requests(322)),
        read_ledger: section(requests(323)),
        history: section(json!({"by_name": {"h": {"bit": 256, "horizon": 301}}, "saved": {"302": 257}})),
    }
}

#[test]
fn the_control_store_is_written_and_read_as_it_always_was() {
    let mut views = [view(), view(), view()];
    (views[1].run, views[1].plans) = (section(run("push")), section(plans(json!({"Layout": "dealt"}))));
    (views[2].run, views[2].plans) = (section(run("ring")), section(plans(json!({"Plan": plan()}))));
    assert_golden(
        "control/",
        views.iter().flat_map(|view| view.update_since(ViewVersion(0)).entries()).collect(),
    );

    let stored = golden("control/");
    check_format(&stored).unwrap();
    let read = View::from_entries(&stored).unwrap();
    assert_eq!(read.update_since(ViewVersion(0)).entries(), views[2].update_since(ViewVersion(0)).entries());
}

#[test]
fn refusals_with_a_cause_are_written_as_they_always_were() {
    let refusals = [
        json!("NoRun"),
        json!("Stopped"),
        json!("Fenced"),
        json!("NotAbsent"),
        json!({"InputLost": {"acknowledged": 301, "extent": 302}}),
        json!({"DisksTooSmall": "no"}),
        json!({"Unprepared": "no"}),
        json!({"Unbuildable": "no"}),
        json!({"CalledOff": "no"}),
    ];
    let entries =
        refusals.map(|it| json!({"client": 311, "id": 312, "version": 313, "progress": {"Refused": it}}));
    let view = View { feed_ledger: section(json!({"entries": entries, "evicted": 0})), ..View::default() };
    assert_golden("refusals/", view.update_since(ViewVersion(0)).entries());
}

#[test]
fn a_rectangle_is_written_and_read_as_it_always_was() {
    let rectangle: retune_graph::Rectangle =
        parse(json!({"start": 301, "end": 302, "others": [range(303, 304), range(305, 306)]}));
    assert_golden("source/", vec![("rectangle".into(), postcard::to_stdvec(&rectangle).unwrap())]);
    assert_eq!(postcard::from_bytes(&golden("source/")[0].1), Ok(rectangle));
}

#[test]
fn turns_are_written_as_they_always_were() {
    let sender = json!({"secret": Vec::from_iter(1..=16), "incarnation": 303, "from_frame": 304});
    let slice = json!({"changed": 302, "senders": [sender], "moved_in": 308, "hosts": [[305, [1, 2, 3, 4]], [306, null]]});
    let view = View { turns: section(json!({"slices": {"301": slice}, "cleared": 307})), ..View::default() };
    assert_golden("moves/", view.update_since(ViewVersion(0)).entries());
}

#[test]
fn an_eviction_is_written_as_it_always_was() {
    let log = json!([{"version": 301, "amendment": {"Evict": {"outputs": [302], "at": 303}}}]);
    let view = View { amendments: section(json!({"log": log, "proposed": null})), ..View::default() };
    assert_golden("eviction/", view.update_since(ViewVersion(0)).entries());
}

#[test]
fn a_compacted_log_is_written_as_it_always_was() {
    let gap = json!({"next": {"stage": 302, "stream": 303, "table": 304, "output": 305}});
    let compacted = json!({"revision": 307, "revision_at_floor": 308, "names": [[1, 2, 3, 4, 5, 6, 7, 8]]});
    let log = json!([
        {"version": 301, "amendment": {"Gap": gap}},
        {"version": 306, "amendment": {"Compacted": compacted}},
    ]);
    let view = View { amendments: section(json!({"log": log, "proposed": null})), ..View::default() };
    assert_golden("compaction/", view.update_since(ViewVersion(0)).entries());
}

#[test]
fn a_succession_is_written_as_it_always_was() {
    let terms = ["Scan", "Mend", "StandIn"].map(|kind| json!({"guest": 303, "from": 304, "kind": kind}));
    let succession = json!({
        "terms": [[range(301, 302), terms]], "mends": [{"guest": 305, "outputs": [306], "from": 307}],
        "earlier_faults": [[308, 309]],
    });
    let log = json!([{"version": 0, "amendment": {"Main": succession}}]);
    let view = View { amendments: section(json!({"log": log, "proposed": null})), ..View::default() };
    assert_golden("succession/", view.update_since(ViewVersion(0)).entries());
}

#[test]
fn labels_are_written_and_read_as_they_always_were() {
    let input = json!({"Input": {"frame": 301, "source": 302}});
    let labels = [
        ("input", input.clone(), None, json!("Absent")),
        ("input-with-digest", input.clone(), Some([201; 32]), json!("Absent")),
        (
            "snapshot",
            json!({"Snapshot": {"position": 301, "revision": 302, "chunk": 303}}),
            None,
            json!("Absent"),
        ),
        ("table", json!({"Table": {"hash": vec![200; 32], "chunk": 301}}), None, json!("Absent")),
        ("spill", json!({"Spill": {"number": 301}}), None, json!("Absent")),
        ("input-all-real", input.clone(), None, json!("AllReal")),
        ("input-with-flags", input, Some([201; 32]), json!({"Listed": {"len": 316}})),
        (
            "handover",
            json!({"Handover": {"source": 301, "incarnation": 302, "serial": 303}}),
            None,
            json!("Absent"),
        ),
    ];
    let labels = labels.map(|(name, key, digest, flags)| {
        let label = json!({
            "run": 311, "key": key, "incarnation": 312, "len": 313, "crc": 314, "body_crc": 315, "digest": digest,
            "flags": flags,
        });
        (name, parse::<Label>(label))
    });
    assert_golden("label/", labels.iter().map(|(name, label)| (name.to_string(), label.encode())).collect());
    let read = Vec::from_iter(golden("label/").iter().map(|(_, bytes)| Label::decode(bytes)));
    assert_eq!(read, labels.map(|(_, label)| Some(label)));
}

#[test]
fn a_memo_is_written_and_read_as_it_always_was() {
    let memo: Memo = parse(json!({"head": {"cluster": 301, "term": 302, "version": 303}}));
    assert_golden("node/", vec![("memo".into(), postcard::to_stdvec(&memo).unwrap())]);
    assert_eq!(postcard::from_bytes(&golden("node/")[0].1), Ok(memo));
}
