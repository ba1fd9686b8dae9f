//! Stepping one process's wall clock with libfaketime. The machine's clock is never touched.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

pub struct FalseClock {
    library: PathBuf,
    file: PathBuf,
}

impl FalseClock {
    /// The offset is kept in `file`, and starts at zero.
    pub fn new(file: PathBuf) -> Result<FalseClock> {
        let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
        let folders = [&debian, "/usr/lib64", "/usr/lib", "/usr/local/lib"];
        let places = folders.map(|folder| PathBuf::from(folder).join("faketime/libfaketimeMT.so.1"));
        let library = places.into_iter().find(|path| path.exists());
        let clock =
            FalseClock { library: library.context("a clock step needs the package `faketime`")?, file };
        clock.set(0.0)?;
        Ok(clock)
    }

    /// What the process must be started with.
    pub fn environment(&self) -> [(&'static str, OsString); 4] {
        [
            ("LD_PRELOAD", self.library.clone().into()),
            ("FAKETIME_TIMESTAMP_FILE", self.file.clone().into()),
            ("FAKETIME_CACHE_DURATION", "1".into()),
            // A real step leaves the monotonic clock alone.
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ]
    }

    /// The library shares memory under its process's id, and removes that only at an orderly exit.
    pub fn clean_up_after(&self, pid: u32) {
        for name in ["faketime_shm", "sem.faketime_sem"] {
            _ = fs::remove_file(format!("/dev/shm/{name}_{pid}"));
        }
    }

    /// Takes effect within about a second.
    pub fn set(&self, offset: f64) -> Result<()> {
        let draft = self.file.with_extension("new");
        fs::write(&draft, format!("{offset:+}\n"))?;
        Ok(fs::rename(draft, &self.file)?)
    }
}
