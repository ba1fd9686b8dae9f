//! `cargo xtask plant`: shows that the simulator's checks can fail.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

const SEEDS: u32 = 120;

struct Bug {
    name: &'static str,
    /// Within the protocol's source.
    file: &'static str,
    sound: &'static str,
    broken: &'static str,
}

const BUGS: &[Bug] = &[
    Bug {
        name: "acknowledge on one copy",
        file: "source/copies.rs",
        sound: "if let [first, second, ..] = holders[..] {",
        broken: "if let [first, ..] = holders[..] && let second = first {",
    },
    Bug {
        name: "acknowledge before the sync",
        file: "node/ingress.rs",
        sound: "Ok(Some(label)), Some(receipt)) => {",
        broken: "Ok(label), Some(receipt)) => { let label = label.unwrap_or(item.label);",
    },
    Bug {
        name: "trim too early",
        file: "controller/marks.rs",
        sound: "needed.unwrap_or(0)",
        broken: "needed.map_or(0, |frame| frame + u64::from(frame > 0))",
    },
    Bug {
        name: "history off by one at a cut",
        file: "outlook.rs",
        sound: "|entry| entry.cut)",
        broken: "|entry| Position(entry.cut.0 + 1))",
    },
    Bug {
        name: "stale state after a cut",
        file: "node/work/running.rs",
        sound: "Outcome::Made(parts) => {",
        broken: "Outcome::Made(mut parts) => {
            let entry = &self.entries[&job];
            let is_first = up.view().plans.log.iter().any(|plan| plan.cut == entry.task.positions.start);
            for new in parts.iter_mut().skip(entry.task.makes.len()).filter(|_| is_first) {
                let old = entry.carry.iter().find(|old| old.name.stream == new.name.stream);
                old.filter(|old| old.bytes.len() == new.bytes.len()).inspect(|old| new.bytes = old.bytes.clone());
            }",
    },
    Bug {
        name: "no removal of repeats",
        file: "pull/mod.rs",
        sound: "let old = self.remove(id);",
        broken: "let old = Ask::new(id, ask.tag, ask.origin, ask.route.clone(), up.now);",
    },
    Bug {
        name: "update a table before the horizon",
        file: "controller/requests.rs",
        sound: "let horizon = view.marks.horizon;",
        broken: "let horizon = view.marks.floor;",
    },
    Bug {
        name: "accept other bytes for a position",
        file: "source/writer.rs",
        sound: "if !agrees {",
        broken: "if !agrees && frame == u64::MAX {",
    },
];

impl Bug {
    fn path(&self, root: &Path) -> std::path::PathBuf {
        root.join("crates/protocol/src").join(self.file)
    }

    fn plant(&self, text: &str) -> Result<String> {
        let (name, file) = (self.name, self.file);
        ensure!(
            text.matches(self.sound).count() == 1,
            "{file} has changed; show `{name}` where to go in xtask/src/plant.rs"
        );
        Ok(text.replace(self.sound, self.broken))
    }
}

/// Works in `scratch`, so that no broken file or binary is ever mistaken for a sound one.
pub fn run(sh: &Shell, scratch: &Path) -> Result<()> {
    let copy = sh.create_dir(scratch.join("source"))?;
    cmd!(sh, "cp -a Cargo.toml Cargo.lock README.md crates docs programs scenarios xtask {copy}")
        .quiet()
        .run()?;
    let (_inside, _target) = (sh.push_dir(&copy), sh.push_env("CARGO_TARGET_DIR", scratch));
    let (retune, seeds) = (scratch.join("debug/retune"), format!("0..{SEEDS}"));
    let mut missed = Vec::new();
    for bug in BUGS {
        let sound = sh.read_file(bug.path(&copy))?;
        sh.write_file(bug.path(&copy), bug.plant(&sound)?)?;
        let built = cmd!(sh, "cargo build --quiet --package retune").quiet().run();
        sh.write_file(bug.path(&copy), sound)?;
        built.with_context(|| format!("`{}` does not compile", bug.name))?;

        let report =
            cmd!(sh, "{retune} sim --seeds {seeds}").quiet().ignore_status().ignore_stderr().read()?;
        let failures: Vec<&str> = report.lines().filter(|line| line.starts_with("seed ")).collect();
        println!("{}: caught by {} of {SEEDS} seeds", bug.name, failures.len());
        failures.first().inspect(|first| println!("    {first:.140}"));
        missed.extend(failures.is_empty().then_some(bug.name));
    }
    ensure!(missed.is_empty(), "the simulator missed {missed:?}");
    Ok(())
}

#[test]
fn every_bug_still_has_its_place() {
    for bug in BUGS {
        bug.plant(&std::fs::read_to_string(bug.path(crate::root())).unwrap()).unwrap();
    }
}
