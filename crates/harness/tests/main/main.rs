mod checker;
mod judge;
mod outside;
mod scenarios;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use retune_harness::job::Job;
use retune_harness::scenario::Scenario;
use retune_harness::trial::Trial;

fn scenarios() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

/// The small scenario with some changes.
fn small(changes: &str) -> Trial {
    let scenario =
        Scenario::parse(&format!("extends = 'short/small.toml'\n{changes}"), &scenarios()).unwrap();
    let job = Arc::new(Job::new(&scenario).unwrap());
    Trial::new(scenario, job, 7).unwrap()
}
