//! Golden bytes of all that two releases must agree on: the protocol's messages, those between gateways, and the ring.
//! The test is in this crate because it alone knows both kinds of message.
//!
//! Each line of `golden_wire.txt` has the cluster version that added it, a field or variant, and a message that shows
//! it. Those of released versions never change, except for a mere renaming. To write the others again:
//!
//! ```text
//! UPDATE_GOLDEN=1 cargo test -p retune-client golden_wire
//! ```
//!
//! Nobody writes the samples, so none can be forgotten. They are found by changing one byte of a message at a time, and
//! keeping each result that shows a new field or variant.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::{Circuit, NodeId};
use retune_protocol::block::checksum;
use retune_protocol::view::{ClusterVersion, Member, Placement, Placements, Profile, Roster, Versions};
use retune_protocol::{Message, ViewVersion};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::gateway::link::{Body, Envelope};

/// The newest version of the last release. Set it as each release is made.
const RELEASED: ClusterVersion = ClusterVersion(31);
const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/golden_wire.txt");

/// No enum has more variants, and no tuple more fields.
const MAX_VARIANTS: u8 = 127;
const MAX_TUPLE_LEN: usize = 6;
/// 300 as a varint. It tells a field of one byte from a wider one.
const WIDE_NUMBER: [u8; 2] = [0xac, 0x02];

/// Collects the paths to all fields and variants in `value`. That of a field which is not zero ends in `=`.
fn collect_paths(value: &Value, path: String, paths: &mut Vec<String>) {
    let is_name = |text: &str| text.starts_with(|first: char| first.is_ascii_alphabetic());
    match value {
        Value::Null => paths.push(path + ".None"),
        Value::Bool(false) => paths.push(path),
        Value::Number(number) if number.as_f64() == Some(0.0) => paths.push(path),
        Value::Number(_) | Value::Bool(true) => paths.push(path + "="),
        Value::String(text) if is_name(text) => paths.push(format!("{path}.{text}")),
        Value::String(text) => paths.push(path + if text.is_empty() { "" } else { "=" }),
        Value::Array(items) => {
            for (index, item) in items.iter().enumerate() {
                let index = if items.len() > MAX_TUPLE_LEN { 0 } else { index };
                collect_paths(item, format!("{path}.{index}"), paths);
            }
            paths.push(path);
        }
        Value::Object(fields) => {
            for (key, field) in fields {
                collect_paths(field, format!("{path}.{}", if is_name(key) { key } else { "*" }), paths);
            }
            paths.push(path);
        }
    }
}

fn without_indices(paths: &[String]) -> BTreeSet<Vec<&str>> {
    paths
        .iter()
        .map(|path| path.split('.').filter(|step| !step.starts_with(char::is_numeric)).collect())
        .collect()
}

/// Decodes `prefix` with zeros after it. Returns that value's encoding and its paths.
fn complete<T: Serialize + DeserializeOwned>(name: &str, prefix: &[u8]) -> Option<(Vec<u8>, Vec<String>)> {
    let value: T = postcard::from_bytes(&[prefix, &[0; 1024]].concat()).ok()?;
    let mut paths = Vec::new();
    collect_paths(&serde_json::to_value(&value).unwrap(), name.into(), &mut paths);
    Some((postcard::to_stdvec(&value).unwrap(), paths))
}

/// In hexadecimal, where `(n)` stands for n zero bytes.
fn abridged_hex(bytes: &[u8]) -> String {
    let runs = bytes.chunk_by(|a, b| (*a, *b) == (0, 0));
    runs.map(|run| if run.len() > 1 { format!("({})", run.len()) } else { format!("{:02x}", run[0]) })
        .collect()
}

fn samples<T: Serialize + DeserializeOwned>(name: &str) -> Vec<String> {
    let (zeros, paths) = complete::<T>(name, &[]).unwrap();
    let (mut seen, mut lines) =
        (BTreeSet::from_iter(paths), vec![format!("{name} {}", abridged_hex(&zeros))]);
    let mut unexplored = vec![(zeros, 0)];
    while let Some((parent, first)) = unexplored.pop() {
        for at in first..parent.len() {
            let attempt = |bytes: &[u8]| {
                let (sample, paths) = complete::<T>(name, &[&parent[..at], bytes].concat())?;
                Some((sample, paths, at + bytes.len()))
            };
            let children = match (attempt(&[1]), attempt(&[2])) {
                // The byte is a number or a length, and not a tag.
                (Some(one), Some(two)) if without_indices(&one.1) == without_indices(&two.1) => {
                    let wide = (one.0.len() == parent.len()).then(|| attempt(&WIDE_NUMBER)).flatten();
                    vec![wide.filter(|it| it.0.len() == parent.len() + 1).unwrap_or(one)]
                }
                _ => Vec::from_iter((1..MAX_VARIANTS).filter_map(|tag| attempt(&[tag]))),
            };
            for (sample, mut paths, next) in children {
                paths.retain(|path| seen.insert(path.clone()));
                if let Some(path) = paths.iter().min_by_key(|path| (path.len(), *path)) {
                    lines.push(format!("{path} {}", abridged_hex(&sample)));
                    unexplored.push((sample, next));
                }
            }
        }
    }
    lines
}

/// The runners of a few frames, and a checksum of those of many, in a cluster with uneven disks and two nodes to a host.
fn ring(nodes: u32) -> String {
    let member = |node| {
        Member::new(Profile { host: format!("h{}", node / 2), ..Profile::default() }, 1, ViewVersion(1))
    };
    let roster = Roster((0..nodes).map(member).collect());
    let shares = (0..nodes).map(|node| (NodeId(node), 10 + node % 3 * 5)).collect();
    let placements = Placements(vec![Placement::new(0, shares, Circuit::of(nodes as usize))]);
    let runners = Vec::from_iter((0..30_000).flat_map(|frame| placements.runners(&roster, frame, &[])));
    let bytes = postcard::to_stdvec(&runners).unwrap();
    format!("ring.{nodes} {} {:08x}", abridged_hex(&bytes[..24]), checksum(&bytes))
}

#[test]
fn the_wire_changes_only_with_the_cluster_version() {
    let messages = [
        samples::<Message>("Message"),
        samples::<Envelope>("gateway.Envelope"),
        samples::<Body>("gateway.Body"),
    ];
    let present = BTreeSet::from_iter(messages.into_iter().flatten().chain([3, 12, 200, 1000].map(ring)));
    let text = std::fs::read_to_string(FILE).unwrap();
    let golden = text.lines().map(|line| line.split_once(' ').unwrap());
    let mut golden =
        BTreeMap::from_iter(golden.map(|(version, line)| (line, ClusterVersion(version.parse().unwrap()))));

    let newest = Versions::OURS.newest;
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        assert!(newest > RELEASED, "version {newest} has been released; raise `Versions::OURS` first");
        // A release that is upgraded with a stop owes nothing to the wire of the last one.
        golden.retain(|_, version| *version <= RELEASED && Versions::OURS.contains(RELEASED));
        present.iter().for_each(|line| _ = golden.entry(line).or_insert(newest));
        std::fs::write(
            FILE,
            String::from_iter(golden.iter().map(|(line, version)| format!("{version} {line}\n"))),
        )
        .unwrap();
    }
    let gone = golden.keys().filter(|&&line| !present.contains(line)).map(|line| format!("- {line}"));
    let added =
        present.iter().filter(|line| !golden.contains_key(line.as_str())).map(|line| format!("+ {line}"));
    let changes = Vec::from_iter(gone.take(20).chain(added.take(20)));
    assert!(
        changes.is_empty(),
        "see \"Change the wire\" in CONTRIBUTING.md, since it has changed:\n{}",
        changes.join("\n")
    );
}

#[test]
fn a_swap_or_a_new_field_changes_old_samples_but_a_new_variant_does_not() {
    macro_rules! samples_of {
        ($($variants:tt)*) => {{
            #[derive(Serialize, serde::Deserialize)]
            enum Inner { $($variants)* }
            BTreeSet::from_iter(samples::<(Vec<Option<Inner>>, u64)>("t"))
        }};
    }
    let old = samples_of!(A, B { x: u32, y: u32 });
    assert!(old.len() < samples_of!(A, B { x: u32, y: u32 }, C).len());
    assert!(old.is_subset(&samples_of!(A, B { x: u32, y: u32 }, C)));
    assert!(!old.is_subset(&samples_of!(A, C, B { x: u32, y: u32 })));
    assert!(!old.is_subset(&samples_of!(A, B { y: u32, x: u32 })));
    assert!(!old.is_subset(&samples_of!(A, B { x: u8, y: u32 })));
    assert!(!old.is_subset(&samples_of!(A, B { x: u32, y: u32, z: Option<u8> })));
}
