//! `cargo xtask same`: shows that a refactoring has not changed what the protocol does.
//!
//! The simulator replays a seed exactly, so two versions that behave alike give each seed the same digest.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

#[derive(clap::Args)]
pub struct Same {
    /// A commit, or a file that --save wrote
    #[arg(required_unless_present = "save")]
    baseline: Option<String>,
    /// Write the working tree's digests to this file
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// How many seeds to run as they are drawn
    #[arg(long, default_value_t = 200)]
    seeds: u64,
    /// How many to run with amendments, and how many with sources that need no juries
    #[arg(long, default_value_t = 30)]
    varied: u64,
}

impl Same {
    pub fn run(&self, sh: &Shell, target: &Path) -> Result<()> {
        let before = self.baseline.as_ref().map(|name| self.baseline(sh, target, name)).transpose()?;
        let after = self.digests(sh, target)?;
        if let Some(file) = &self.save {
            sh.write_file(file, format!("{after}\n"))?;
        }
        if let Some(before) = before {
            let (changed, total) = (changed_seeds(&before, &after)?, after.lines().count());
            let first = changed[..changed.len().min(10)].join(", ");
            ensure!(changed.is_empty(), "{} of {total} seeds differ, beginning with: {first}", changed.len());
            println!("all {total} seeds behave the same");
        }
        Ok(())
    }

    /// The digests in the file `name`, or else those of the commit `name`, which is built in a folder of its own.
    fn baseline(&self, sh: &Shell, target: &Path, name: &str) -> Result<String> {
        if sh.current_dir().join(name).is_file() {
            return Ok(sh.read_file(name)?);
        }
        let scratch = target.join("same");
        sh.remove_path(scratch.join("source"))?;
        let copy = sh.create_dir(scratch.join("source"))?;
        cmd!(sh, "git archive --output {copy}/source.tar {name}")
            .run()
            .with_context(|| format!("`{name}` is neither a file nor a commit"))?;
        let _inside = sh.push_dir(&copy);
        // Cargo judges by file times, so with the commit's own it would keep the build of a later commit.
        cmd!(sh, "tar --extract --touch --file source.tar").run()?;
        self.digests(sh, &scratch)
    }

    /// Builds the simulator of the current folder into `target`, and runs the seeds.
    fn digests(&self, sh: &Shell, target: &Path) -> Result<String> {
        let packages = ["--package", "retune-sim", "--package", "retune-protocol"];
        crate::build(cmd!(sh, "cargo build {packages...} --example digests --target-dir {target}"))?;
        let counts = [self.seeds, self.varied].map(|count| count.to_string());
        Ok(cmd!(sh, "{target}/debug/examples/digests {counts...}").read()?)
    }
}

/// The seeds of `after` that have another digest in `before`. Each line is a seed's name and then its digest.
fn changed_seeds<'a>(before: &str, after: &'a str) -> Result<Vec<&'a str>> {
    let before: BTreeMap<_, _> = before.lines().filter_map(|line| line.rsplit_once(' ')).collect();
    let mut changed = Vec::new();
    for (seed, digest) in after.lines().filter_map(|line| line.rsplit_once(' ')) {
        if *before.get(seed).with_context(|| format!("the baseline lacks the seed `{seed}`"))? != digest {
            changed.push(seed);
        }
    }
    Ok(changed)
}

#[test]
fn a_seed_that_changed_or_has_no_baseline_does_not_pass() {
    let before = "plain 0 aa\nplain 1 bb\namend 0 cc";
    assert!(changed_seeds(before, "plain 0 aa\namend 0 cc").unwrap().is_empty());
    assert_eq!(changed_seeds(before, "plain 0 aa\namend 0 aa").unwrap(), ["amend 0"]);
    assert!(changed_seeds(before, "plain 2 aa").is_err());
}
