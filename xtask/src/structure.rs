//! Tests that keep the protocol's roles apart, and keep any one type from spreading over many files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use crate::tidy::files;

const PROTOCOL: &str = "crates/protocol/src";
/// Each role's folder, and the names under which the crate's root exports its types.
const ROLES: [(&str, &[&str]); 3] = [
    ("client", &["Consumer", "Delivery", "Draft", "Found", "Operator", "Retriever", "Source"]),
    ("controller", &[]),
    ("node", &[]),
];
const MAX_FILES_PER_TYPE: usize = 10;

/// The files that may have an `impl` of a role's state machine. These lists may only shrink: new code belongs to
/// the part that owns its state.
const STATE_MACHINES: &[(&str, &[&str])] = &[
    (
        "Controller",
        &[
            "controller/mod.rs",
            "controller/status.rs",
            "controller/steps/amending.rs",
            "controller/steps/callers.rs",
            "controller/steps/ingest.rs",
            "controller/steps/losses.rs",
            "controller/steps/membership.rs",
            "controller/steps/plans.rs",
            "controller/steps/progress.rs",
            "controller/steps/requests.rs",
        ],
    ),
    ("Node", &["node/follow.rs", "node/load.rs", "node/mod.rs", "node/report.rs"]),
];

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The names that `text` takes from the root of its crate.
fn root_names(text: &str) -> impl Iterator<Item = &str> {
    text.split("crate::").skip(1).flat_map(|path| {
        let list = path.strip_prefix('{').and_then(|list| list.split(';').next());
        words(list.unwrap_or(path)).take(if list.is_some() { usize::MAX } else { 1 })
    })
}

/// The type whose `impl` begins on this line, be it of a trait or not.
fn implemented_type(line: &str) -> Option<String> {
    let header = line.strip_prefix("impl").filter(|rest| rest.starts_with([' ', '<']))?.replace("->", "");
    let mut depth = 0;
    let is_outside_generics = |&c: &char| {
        depth += i32::from(c == '<') - i32::from(c == '>');
        depth == 0
    };
    let plain: String = header.chars().take_while(|&c| c != '{').filter(is_outside_generics).collect();
    words(&plain).last().map(str::to_owned)
}

/// The files that have an `impl` of each type, by its crate's folder and its name.
fn impl_files() -> BTreeMap<(PathBuf, String), BTreeSet<PathBuf>> {
    let mut types: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (path, text) in files(&["rs"]) {
        for name in text.lines().filter_map(implemented_type) {
            types.entry((path.iter().take(2).collect(), name)).or_default().insert(path.clone());
        }
    }
    types
}

#[test]
fn nothing_in_the_protocol_imports_a_role_but_that_role() {
    for (path, text) in files(&["rs"]) {
        let Ok(path) = path.strip_prefix(PROTOCOL) else { continue };
        let code: String = text.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
        for (role, exports) in ROLES.into_iter().filter(|(role, _)| !path.starts_with(role)) {
            let import = root_names(&code).find(|name| *name == role || exports.contains(name));
            assert_eq!(
                import, None,
                "{path:?} imports from `{role}`; move what they share to `model` or `wire`"
            );
        }
    }
}

#[test]
fn state_machines_have_an_impl_only_in_the_listed_files() {
    let types = impl_files();
    for &(name, listed) in STATE_MACHINES {
        let listed = BTreeSet::from_iter(listed.iter().map(|file| Path::new(PROTOCOL).join(file)));
        let found = &types[&("crates/protocol".into(), name.into())];
        assert_eq!(
            found, &listed,
            "give new methods to a part of `{name}`, and strike files that have none left"
        );
    }
}

#[test]
fn no_type_has_an_impl_in_many_files() {
    let mut types = impl_files();
    types.retain(|_, files| files.len() > MAX_FILES_PER_TYPE);
    assert!(types.is_empty(), "split the state of these types: {types:#?}");
}

#[test]
fn impls_and_imports_are_found_in_all_their_forms() {
    for line in ["impl Node {", "impl<'a, F: Fn() -> u8> Node<'a, F> {", "impl From<u8> for super::Node {}"] {
        assert_eq!(implemented_type(line).as_deref(), Some("Node"));
    }
    assert_eq!(implemented_type("implies"), None);
    assert!(root_names("use crate::node::Effect; use crate::{Link, Source};").eq(["node", "Link", "Source"]));
}
