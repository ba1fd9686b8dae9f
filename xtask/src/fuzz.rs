//! `cargo xtask fuzz`: runs one of the targets in `crates/fuzz` under libFuzzer, on the stable toolchain.

use std::path::Path;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use xshell::{Shell, cmd};

use crate::build;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Target {
    /// The decoder of frames and messages
    Wire,
    /// The state machines of one node and one controller, under each right
    Handlers,
    /// The same messages, sent to a whole simulated cluster
    Cluster,
}

/// The corpus in `folder` grows from run to run. An input that fails is left beside it.
pub fn run(sh: &Shell, folder: &Path, target: Target, seconds: u32, jobs: u32) -> Result<()> {
    let has_tool = cmd!(sh, "cargo fuzz --version").quiet().ignore_stderr().run().is_ok();
    ensure!(has_tool, "this needs `cargo install cargo-fuzz --locked`");
    let (name, corpus) = (format!("{target:?}").to_lowercase(), folder.join("corpus"));
    build(cmd!(sh, "cargo run --package retune-fuzz --example seeds {corpus}"))?;
    let (corpus, failures) = (corpus.join(&name), format!("-artifact_prefix={}/{name}-", folder.display()));
    let (time, fork) = (format!("-max_total_time={seconds}"), format!("-fork={jobs}"));
    // The sanitizers need a nightly compiler. Overflow checks and debug assertions are on.
    let how = ["--sanitizer=none", "--codegen-units=16", "--features=libfuzzer", "--fuzz-dir=crates/fuzz"];
    let limits =
        ["-max_len=4096", "-timeout=20", "-malloc_limit_mb=256", "-ignore_timeouts=0", "-ignore_ooms=0"];
    let words = "-dict=crates/fuzz/numbers.dict";
    let fuzz =
        cmd!(sh, "cargo fuzz run {how...} {name} {corpus} -- {time} {fork} {failures} {words} {limits...}");
    Ok(build(fuzz)?)
}
