//! Closes the loop in a probe: a file that tells the sources how many frames they may have sent.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::timetable::sleep;

pub struct Gate(PathBuf);

impl Gate {
    pub fn of(records: &Path) -> Gate {
        Gate(records.join("gate"))
    }

    pub fn open_to(&self, frames: u64) -> Result<()> {
        let draft = self.0.with_extension("new");
        fs::write(&draft, frames.to_string())?;
        Ok(fs::rename(draft, &self.0)?)
    }

    /// Returns at once in any trial but a probe.
    pub async fn pass(&self, frame: u64) {
        while fs::read_to_string(&self.0).is_ok_and(|text| text.parse().is_ok_and(|open: u64| open <= frame))
        {
            sleep(0.005).await;
        }
    }
}
