//! Keeps input flowing until the switches, the updates and the faults that may wait are through, however slow the machine.

use std::path::Path;

use anyhow::Result;

use crate::clients::gate::Length;
use crate::scenario::Load;
use crate::trial::Trial;

/// Seconds by which the hold grows at a time, and how long before its end it does.
const STEP: f64 = 1.0;

pub struct Overtime {
    /// With the hold as it now is, and the overtime that is left.
    trial: Trial,
    length: Length,
}

impl Overtime {
    /// Before any source starts.
    pub fn new(trial: &Trial, records: &Path) -> Result<Overtime> {
        let overtime = Overtime { trial: trial.clone(), length: Length::of(records) };
        overtime.tell_sources().map(|()| overtime)
    }

    pub fn load(&self) -> &Load {
        &self.trial.scenario.load
    }

    /// `needed` is a position that the stream must pass, or `None` while one of those is not through.
    pub fn review(&mut self, now: f64, needed: Option<u64>) -> Result<()> {
        if self.load().overtime == 0.0 || now < self.load().window().end - STEP {
            return Ok(());
        }
        let is_enough = needed.is_some_and(|position| position < self.trial.end());
        let load = &mut self.trial.scenario.load;
        let step = load.overtime.min(STEP);
        (load.hold, load.overtime) =
            if is_enough { (load.hold, 0.0) } else { (load.hold + step, load.overtime - step) };
        self.tell_sources()
    }

    fn tell_sources(&self) -> Result<()> {
        self.length.set(self.trial.frames(), self.load().overtime == 0.0)
    }
}
