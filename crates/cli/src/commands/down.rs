//! `retune down`

use std::path::PathBuf;

use miette::{IntoDiagnostic, Result};
use retune_local::Lineup;

use crate::log::say;

#[derive(clap::Args)]
pub struct Down {
    /// The folder that `retune up` was given. Its data stays, and `retune up` goes on from there
    #[arg(long)]
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> Result<()> {
        let stopped = Lineup::open(&self.dir).and_then(|lineup| lineup.down()).into_diagnostic()?;
        say!("processes stopped: {stopped}");
        Ok(())
    }
}
