//! Limits on the memory and time that checking one whole program takes.
//!
//! Every node and controller checks a program, and again at each restart. Limits on each file or stage are not enough,
//! since thousands of stages may use one file or one parameter. The amounts are estimates that follow from the text
//! alone, so a program is accepted everywhere or nowhere.

use std::cell::Cell;
use std::time::Duration;

use crate::Diagnostic;

const MAX_BYTES: usize = 64 << 20;
const MAX_TIME: Duration = Duration::from_secs(20);

/// What the stages of a program have taken so far.
#[derive(Default)]
pub struct Allowance {
    bytes: Cell<usize>,
    time: Cell<Duration>,
}

impl Allowance {
    /// Counts memory that a stage's definition keeps.
    pub fn keep(&self, bytes: usize) {
        self.bytes.set(self.bytes.get().saturating_add(bytes));
    }

    /// Counts the estimated time of some work, never a measured one.
    pub fn spend(&self, time: Duration) {
        self.time.set(self.time.get().saturating_add(time));
    }

    /// All definitions have been dropped, and are to be made again. The time stays spent.
    pub(crate) fn release_memory(&self) {
        self.bytes.set(0);
    }

    pub fn check(&self) -> Result<(), Diagnostic> {
        let message = match (self.bytes.get() > MAX_BYTES, self.time.get() > MAX_TIME) {
            (true, _) => {
                format!("the program's stages take too much memory: over {} MiB in all", MAX_BYTES >> 20)
            }
            (_, true) => "the program's stages take too long to check".into(),
            _ => return Ok(()),
        };
        Err(Diagnostic::new(message).help(
            "each stage has its own copy of its file and its lists; keep those short, put long lists under \
             [tables], or let one stage work along an axis in place of many alike",
        ))
    }
}
