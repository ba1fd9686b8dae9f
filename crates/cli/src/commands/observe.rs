//! `retune observe`. The scheduler needs astropy, so it is part of the Python package, and this hands the process over.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use miette::{IntoDiagnostic, Result, ensure, miette};
use retune_net::{ClusterFile, Right, Security};

use crate::cluster::ClusterArgs;

/// Runs the scheduler, or says what is missing in place of a traceback.
const SCRIPT: &str = "
import sys
try:
    from retune.observing.command import main
except ModuleNotFoundError as error:
    sys.exit(f\"error: {sys.executable} lacks `{error.name}`; run `pip install '.[observing]'` in a clone of retune\")
main(*sys.argv[1:])
";

#[derive(clap::Args)]
pub struct Observe {
    /// The array's file: its antennas, its band and its program
    array: PathBuf,
    /// The schedule. It is read again whenever it changes
    scans: PathBuf,
    /// The archive: a folder for this night's files. Name the same one to go on after a crash
    #[arg(long, value_name = "DIR", required_unless_present = "check")]
    to: Option<PathBuf>,
    /// Only check the two files and list the scans, which needs no cluster
    #[arg(long)]
    check: bool,
    /// A cluster file with the right `read`, if the one of -c has only the right `control`
    #[arg(long, value_name = "read.toml")]
    reader: Option<PathBuf>,
    /// The samples are not live, so only the stream says whether a scan's time has passed
    // Lets a recording or a simulation be observed; there is nothing to measure. Off because a schedule with
    // yesterday's date would then be accepted. Turn it on for samples that are not being taken now. See
    // journal/the-schedule.md.
    #[arg(long)]
    playback: bool,
}

impl Observe {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        // The package starts this command as `python FLAGS SCRIPT`, and the plain binary has one word.
        let launcher = retune_local::launcher();
        let python = if launcher.len() > 1 { launcher[0].clone() } else { "python3".into() };
        let mut command = Command::new(&python);
        command.args(["-P", "-c", SCRIPT, if self.playback { "playback" } else { "live" }]);
        command.args([self.array, self.scans]);
        if let Some(archive) = self.to.filter(|_| !self.check) {
            let control = cluster.path()?;
            let reader = self.reader.as_deref().unwrap_or(control);
            expect_right(control, Right::Control)?;
            expect_right(reader, Right::Read)?;
            command.args([archive.as_path(), control, reader]);
        }
        let error = command.exec();
        Err(miette!(
            help = "`retune observe` needs Python 3.11 or later",
            "cannot run {}: {error}",
            python.display()
        ))
    }
}

fn expect_right(path: &Path, needed: Right) -> Result<()> {
    let right = Security::new(&ClusterFile::read(path).into_diagnostic()?).into_diagnostic()?.right();
    ensure!(
        right.allows(needed),
        help = "give -c control.toml and --reader read.toml",
        "a schedule needs the right `{needed}`, and {} is for `{right}`",
        path.display()
    );
    Ok(())
}
