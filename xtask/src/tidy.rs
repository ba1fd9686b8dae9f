//! The repository's conventions, as tests.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::root;

const LONGEST_FILE: usize = 600;

/// Crates that must be able to run in the simulator, or whose answers must not depend on a plan,
/// each with what it may not depend on.
const FORBIDDEN: &[(&str, &[&str])] = &[
    ("graph", &["retune-", "tokio"]),
    ("reference", &["retune-compiler", "retune-exec", "retune-stages", "tokio"]),
    ("compiler", &["retune-exec", "retune-protocol", "retune-net", "retune-store", "tokio"]),
    ("tuner", &["retune-net", "retune-store", "tokio"]),
    ("array-clock", &["retune-", "tokio"]),
    ("strided", &["retune-", "tokio"]),
    ("gateway", &["retune-protocol", "retune-formats", "retune-net", "tokio"]),
    ("protocol", &["retune-net", "retune-store", "tokio"]),
];

/// The text of each of our own files with one of these extensions.
pub(crate) fn files(extensions: &[&str]) -> Vec<(PathBuf, String)> {
    let (mut files, mut folders) = (vec![], vec![root().to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let name = path.file_name().unwrap().to_string_lossy();
            if path.is_dir()
                && !name.starts_with('.')
                && !["target", "stage", "node_modules"].contains(&&*name)
            {
                folders.push(path);
            } else if extensions.iter().any(|extension| path.extension() == Some(extension.as_ref())) {
                let text = std::fs::read_to_string(&path).unwrap();
                files.push((path.strip_prefix(root()).unwrap().to_owned(), text));
            }
        }
    }
    files
}

#[track_caller]
fn assert_none(extensions: &[&str], rule: &str, breaks: impl Fn(&Path, &str) -> bool) {
    let files =
        files(extensions).into_iter().filter(|(path, text)| !path.ends_with("tidy.rs") && breaks(path, text));
    let culprits: Vec<PathBuf> = files.map(|(path, _)| path).collect();
    assert!(culprits.is_empty(), "{rule}: {culprits:#?}");
}

#[test]
fn files_are_short() {
    assert_none(&["rs", "py"], "split these by what they do", |_, text| text.lines().count() > LONGEST_FILE);
}

/// `Cargo.toml` turns debug assertions off in these crates.
#[test]
fn the_simulated_crates_rely_on_no_debug_assertion() {
    assert_none(&["rs"], "use `assert!` and safe code here", |path, text| {
        let is_in = |name| path.starts_with(Path::new("crates").join(name));
        ["compiler", "graph", "protocol", "sim"].into_iter().any(is_in)
            && ["debug_assert", "unsafe_code"].iter().any(|word| text.contains(word))
    });
}

#[test]
fn modules_open_with_their_purpose() {
    assert_none(&["rs"], "start these with a `//!` comment", |path, text| {
        let in_src = path.iter().any(|part| part == "src");
        let is_test = path.iter().any(|part| part == "tests" || part == "tests.rs");
        in_src && !is_test && text.lines().count() > 20 && !text.starts_with("//!")
    });
}

#[test]
fn nothing_is_left_unfinished_or_switched_off() {
    assert_none(&["rs", "py"], "finish these", |path, text| {
        let unfinished = ["todo!(", "unimplemented!(", "dbg!(", "TODO", "FIXME"];
        // A test that shows an open bug has the mark `open_bug`, which that one file turns into an `xfail`.
        let switched_off =
            ["#[ignore", "mark.skip", "pytest.skip", "importorskip", "a promise was broken\")]"];
        unfinished.iter().chain(&switched_off).any(|mark| text.contains(mark))
            || text.contains("xfail") && path != Path::new("tests/conftest.py")
    });
}

#[test]
fn the_build_is_portable() {
    let config = std::fs::read_to_string(root().join(".cargo/config.toml")).unwrap();
    assert!(
        !config.contains("target-cpu") && !config.contains("target-feature"),
        "choose kernels at run time"
    );
}

/// The README begins with a bare `cargo run`. Cargo counts the fuzzers among the binaries although they are
/// not built, and will choose only if exactly one crate names a default.
#[test]
fn a_bare_cargo_run_means_the_command() {
    let manifests = files(&["toml"]).into_iter().filter(|(path, _)| path.ends_with("Cargo.toml"));
    let defaults = manifests.filter_map(|(_, text)| {
        let manifest: toml::Table = text.parse().unwrap();
        Some(manifest.get("package")?.get("default-run")?.as_str()?.to_owned())
    });
    assert_eq!(defaults.collect::<Vec<_>>(), ["retune"]);
}

#[test]
fn dependencies_point_inward() {
    assert_none(&["toml"], "these depend on what they must not know", |path, text| {
        let rules =
            FORBIDDEN.iter().find(|(name, _)| path == Path::new("crates").join(name).join("Cargo.toml"));
        rules.is_some_and(|(_, forbidden)| {
            let manifest: toml::Table = text.parse().unwrap();
            let mut names = manifest["dependencies"].as_table().unwrap().keys();
            names.any(|name| forbidden.iter().any(|prefix| name.starts_with(prefix)))
        })
    });
}

#[test]
fn links_between_documents_lead_somewhere() {
    assert_none(&["md"], "mend the links in these", |path, text| {
        let prose = text.split('`').step_by(2);
        let links = prose
            .flat_map(|prose| prose.split("](").skip(1))
            .filter_map(|rest| rest.split([')', '#', ' ']).next());
        links.filter(|link| !link.contains(':')).any(|link| !root().join(path).with_file_name(link).exists())
    });
}

/// The numbers of bugs that follow `before` in `text`, such as the `C7` of `open_bug("C7"`.
fn numbers_after(before: &str, text: &str) -> BTreeSet<String> {
    let words =
        text.split(before).skip(1).filter_map(|rest| rest.split(|c: char| !c.is_alphanumeric()).next());
    let is_number = |word: &&str| {
        word.strip_prefix(|c: char| c.is_ascii_uppercase())
            .is_some_and(|digits| digits.parse::<u32>().is_ok())
    };
    words.filter(is_number).map(str::to_owned).collect()
}

#[test]
fn known_issues_and_marked_tests_and_the_journal_name_the_same_open_bugs() {
    let issues = std::fs::read_to_string(root().join("docs/known-issues.md")).unwrap();
    let listed = numbers_after("(../journal/bugs/", &issues);

    let code = files(&["rs", "py"]).into_iter().filter(|(path, _)| !path.ends_with("tidy.rs"));
    let marked: BTreeSet<_> = code.flat_map(|(_, text)| numbers_after("open_bug(\"", &text)).collect();
    let odd: Vec<_> = marked.symmetric_difference(&listed).collect();
    assert!(odd.is_empty(), "these have a marked test or are known issues, but not both: {odd:?}");

    let index = std::fs::read_to_string(root().join("journal/bugs/README.md")).unwrap();
    let (open, _fixed) = index.split_once("\n## Fixed").unwrap();
    assert_eq!(numbers_after("](", open), listed, "the journal's open bugs are not the known issues");
    assert_none(&["md"], "list these in journal/bugs/README.md", |path, _| {
        let name = path.strip_prefix("journal/bugs").ok().and_then(Path::to_str);
        name.is_some_and(|name| name != "README.md" && !index.contains(name))
    });
}
