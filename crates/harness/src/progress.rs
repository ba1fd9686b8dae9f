//! How a long measurement keeps in touch with whoever started it.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};

#[derive(Clone, Debug)]
pub enum Progress {
    /// A new part of the work begins.
    Heading(String),
    /// Something happened, so many seconds into a trial.
    News(f64, String),
    /// `delivered` is bytes of input whose output has arrived.
    Running {
        now: f64,
        end: f64,
        delivered: f64,
        delay: Option<f64>,
    },
    /// How a trial went.
    Outcome(String),
    Checking {
        done: u64,
        total: u64,
    },
}

pub struct Observer<'a> {
    pub listener: &'a (dyn Fn(Progress) + Sync),
    /// Once it is set, the work stops and clears up after itself.
    pub interrupted: &'a AtomicBool,
}

impl Observer<'_> {
    pub(crate) fn tell(&self, progress: Progress) {
        (self.listener)(progress);
    }

    pub(crate) fn check_for_interruption(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }
}
