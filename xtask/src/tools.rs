//! Gets what [`crate::needs`] lists, and puts it on the shell's `PATH`.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::needs::{self, Package};

pub fn provide(sh: &Shell, target: &Path, privileged: bool) -> Result<()> {
    for (command, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if !works(sh, command) {
            cmd!(sh, "rustup component add {component}").run()?;
        }
    }
    let tools = target.join("tools");
    prepend(sh, "PATH", tools.join("usr/bin"))?;
    prepend(sh, "LD_LIBRARY_PATH", tools.join(format!("usr/lib/{}-linux-gnu", env::consts::ARCH)))?;
    let lacking = missing(sh, needs::UNPACKED);
    if !lacking.is_empty() {
        unpack(sh, &tools, &lacking)?;
    }
    let lacking = missing(sh, needs::PRIVILEGED);
    if privileged && !lacking.is_empty() {
        let _quiet = sh.push_env("DEBIAN_FRONTEND", "noninteractive");
        cmd!(sh, "apt-get update -q").run()?;
        cmd!(sh, "apt-get install -qy --no-install-recommends {lacking...}").run()?;
    }
    python(sh, &tools, &target.join("venv"))
}

/// Whether cargo has a subcommand.
pub fn works(sh: &Shell, subcommand: &str) -> bool {
    cmd!(sh, "cargo {subcommand} --version").quiet().ignore_stderr().read().is_ok()
}

fn on_path(sh: &Shell, command: &str) -> bool {
    env::split_paths(&sh.var_os("PATH").unwrap_or_default()).any(|folder| folder.join(command).is_file())
}

fn missing(sh: &Shell, packages: &[Package]) -> Vec<&'static str> {
    packages.iter().filter(|package| !on_path(sh, package.command)).map(|package| package.name).collect()
}

fn prepend(sh: &Shell, variable: &str, folder: PathBuf) -> Result<()> {
    let old = sh.var_os(variable).unwrap_or_default();
    let old = env::split_paths(&old).filter(|folder| !folder.as_os_str().is_empty());
    sh.set_var(variable, env::join_paths([folder].into_iter().chain(old))?);
    Ok(())
}

/// Fetches packages with those that they depend on, keeping apt's own records under `tools` too.
fn unpack(sh: &Shell, tools: &Path, packages: &[&str]) -> Result<()> {
    ensure!(on_path(sh, "apt-get"), "this is not Debian, so install these yourself: {}", packages.join(", "));
    let (lists, cache) = (tools.join("apt/lists"), tools.join("apt/cache"));
    sh.create_dir(lists.join("partial"))?;
    sh.create_dir(cache.join("archives/partial"))?;
    let options = &[
        format!("-oDir::State::Lists={}", lists.display()),
        format!("-oDir::Cache={}", cache.display()),
        "-oDebug::NoLocking=true".into(),
    ];
    cmd!(sh, "apt-get -q {options...} update").run()?;
    cmd!(
        sh,
        "apt-get -qy {options...} install --download-only --reinstall --no-install-recommends {packages...}"
    )
    .run()?;
    for file in
        sh.read_dir(cache.join("archives"))?.iter().filter(|file| file.extension() == Some("deb".as_ref()))
    {
        cmd!(sh, "dpkg-deb --extract {file} {tools}").run()?;
        sh.remove_path(file)?;
    }
    Ok(())
}

fn python(sh: &Shell, tools: &Path, venv: &Path) -> Result<()> {
    let (stamp, packages) = (venv.join("installed.txt"), needs::PYTHON);
    let (python, wanted) = (venv.join("bin/python3"), packages.join("\n"));
    if !python.exists() || sh.read_file(&stamp).ok().as_ref() != Some(&wanted) {
        if cmd!(sh, "python3 -m venv {venv}").run().is_err() {
            // Debian's Python comes without pip, but pip can install itself from its own wheel.
            cmd!(sh, "python3 -m venv --without-pip {venv}").run()?;
            unpack(sh, tools, &["python3-pip-whl"])?;
            let wheels = sh.read_dir(tools.join("usr/share/python-wheels"))?;
            let wheel = wheels.first().context("python3-pip-whl has no wheel")?;
            cmd!(sh, "{python} {wheel}/pip install --quiet {wheel}").run()?;
        }
        cmd!(sh, "{python} -m pip install --quiet {packages...}").run()?;
        sh.write_file(stamp, wanted)?;
    }
    sh.set_var("VIRTUAL_ENV", venv);
    prepend(sh, "PATH", venv.join("bin"))
}
