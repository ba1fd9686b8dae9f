//! Means of measuring and harming a process from outside. None of them knows what the process is.

pub mod clock_step;
pub mod cores;
pub mod disk;
pub mod folder;
pub mod network;
pub mod quota;
pub mod sockets;
pub mod usage;

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Runs a system tool to its end, with `input` as its standard input.
fn tool(words: &[&str], input: &str) -> Result<()> {
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{}`; install it", words[0]))?;
    let written = child.stdin.take().expect("it was piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "`{}` failed: {}",
        words.join(" "),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(written?)
}
