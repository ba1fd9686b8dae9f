//! Files by which the conductor steers the sources.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::timetable::sleep;

/// Closes the loop in a probe: how many frames the sources may have sent.
pub struct Gate(PathBuf);

/// How many frames the stream has at least, and whether that is all. Without it the scenario says.
pub struct Length(PathBuf);

impl Gate {
    pub fn of(records: &Path) -> Gate {
        Gate(records.join("gate"))
    }

    pub fn open_to(&self, frames: u64) -> Result<()> {
        replace(&self.0, frames.to_string())
    }

    /// Returns at once in any trial but a probe.
    pub async fn pass(&self, frame: u64) {
        while fs::read_to_string(&self.0).is_ok_and(|text| text.parse().is_ok_and(|open: u64| open <= frame))
        {
            sleep(0.005).await;
        }
    }
}

impl Length {
    pub fn of(records: &Path) -> Length {
        Length(records.join("length"))
    }

    pub fn set(&self, frames: u64, is_final: bool) -> Result<()> {
        replace(&self.0, serde_json::to_string(&(frames, is_final))?)
    }

    /// For a frame beyond those of the scenario. It waits until that is decided, so that all sources end alike.
    pub async fn includes(&self, frame: u64) -> Result<bool> {
        while self.0.exists() {
            let (frames, is_final): (u64, bool) = serde_json::from_slice(&fs::read(&self.0)?)?;
            if frame < frames || is_final {
                return Ok(frame < frames);
            }
            sleep(0.005).await;
        }
        Ok(false)
    }
}

fn replace(path: &Path, text: String) -> Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, text)?;
    Ok(fs::rename(draft, path)?)
}
