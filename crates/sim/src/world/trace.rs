//! The lines that `--trace` prints.

use std::fmt;

use retune_protocol::Message;
use retune_protocol::view::View;

use super::World;
use crate::process::Pid;

impl World {
    pub fn trace(&self, pid: Pid, what: fmt::Arguments) {
        self.note(format_args!("{:?}#{pid} {what}", self.processes[pid].seat));
    }

    pub fn note(&self, what: fmt::Arguments) {
        if self.is_traced {
            // One write for each line, as standard error has no buffer.
            let line = format!("{:10.6} {what}\n", self.agenda.now.as_secs_f64());
            eprint!("{line}");
        }
    }
}

/// A message, short enough for one line of a trace.
pub(super) struct Brief<'a>(pub &'a Message);

impl fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Message::Update(update) => write!(f, "Update {}..{}", update.since, update.head.version),
            other => write!(f, "{:.3000}", format!("{other:?}")),
        }
    }
}

pub(super) struct BriefView<'a>(pub &'a View);

impl fmt::Display for BriefView<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let view = self.0;
        let log: Vec<_> = view.plans.log.iter().map(|entry| (entry.epoch, entry.cut.0)).collect();
        write!(f, "{}: log {log:?} {:?}", view.version(), *view.marks)?;
        if let Some(entry) = view.plans.proposed.as_ref().filter(|_| view.plans.changed == view.version()) {
            write!(f, " proposed {entry:?}")?;
        }
        if view.roster.changed == view.version() {
            let states =
                view.roster.0.iter().map(|member| (&member.profile.name, member.state, member.doubt));
            write!(f, " roster {:?}", states.collect::<Vec<_>>())?;
        }
        Ok(())
    }
}
