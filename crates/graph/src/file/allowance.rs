//! Limits on the memory and time that checking and compiling a whole run takes, with all its guests.
//!
//! Every node and controller checks a program, and again at each restart. Limits on each file or stage are not enough,
//! since thousands of stages may use one file or one parameter. The amounts are estimates that follow from the text
//! alone, so a program is accepted everywhere or nowhere.

use std::cell::Cell;
use std::time::Duration;

use crate::Diagnostic;

const MAX_BYTES: usize = 64 << 20;
const MAX_TIME: Duration = Duration::from_secs(20);
/// A node that runs a stage has what its definition keeps about this many times, since compiling copies it.
const COPIES_ON_A_NODE: usize = 3;

/// What a program's stages take of each process, whatever the plan.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expense {
    kept_bytes: usize,
    checking: Duration,
    compiling: Duration,
    /// For the largest stage, and only while it is compiled.
    compiling_bytes: usize,
}

/// What the stages of a program have taken so far.
#[derive(Default)]
pub struct Allowance(Cell<Expense>);

impl Expense {
    /// The most memory that a node needs to have these stages and to compile them.
    pub fn node_bytes(self) -> usize {
        COPIES_ON_A_NODE * self.kept_bytes + self.compiling_bytes
    }

    /// The part of a run's allowance that it takes, in memory or in time.
    pub fn share(self) -> f64 {
        let time = self.checking.saturating_add(self.compiling).div_duration_f64(MAX_TIME);
        time.max(self.kept_bytes as f64 / MAX_BYTES as f64)
    }

    /// A guest that has left counts until it is forgotten: its definitions are kept, and a process that starts checks it again.
    pub(crate) fn check_room_for(self, guest: Expense) -> Result<(), Diagnostic> {
        self.plus(guest).excess().map_or(Ok(()), |excess| {
            Err(Diagnostic::new(format!(
                "with this guest, the stages of the run and all its guests would {excess}"
            ))
            .help("make the guest smaller, or remove others; they count until their outputs have been read"))
        })
    }

    pub(crate) fn plus(self, other: Expense) -> Expense {
        Expense {
            kept_bytes: self.kept_bytes.saturating_add(other.kept_bytes),
            checking: self.checking.saturating_add(other.checking),
            compiling: self.compiling.saturating_add(other.compiling),
            compiling_bytes: self.compiling_bytes.max(other.compiling_bytes),
        }
    }

    fn excess(self) -> Option<String> {
        if self.kept_bytes > MAX_BYTES {
            return Some(format!("take too much memory: over {} MiB in all", MAX_BYTES >> 20));
        }
        (self.checking.saturating_add(self.compiling) > MAX_TIME)
            .then(|| "take too long to check and compile".into())
    }
}

impl Allowance {
    /// Counts memory that a stage's definition keeps.
    pub fn keep(&self, bytes: usize) {
        self.add(Expense { kept_bytes: bytes, ..Expense::default() });
    }

    /// Counts the estimated time of some work, never a measured one.
    pub fn spend(&self, time: Duration) {
        self.add(Expense { checking: time, ..Expense::default() });
    }

    /// Counts what compiling a stage is estimated to take.
    pub fn compile(&self, time: Duration, bytes: usize) {
        self.add(Expense { compiling: time, compiling_bytes: bytes, ..Expense::default() });
    }

    /// All definitions have been dropped, and are to be made again. The time for checking them stays spent.
    pub(crate) fn drop_definitions(&self) {
        self.0.set(Expense { checking: self.0.get().checking, ..Expense::default() });
    }

    pub(crate) fn expense(&self) -> Expense {
        self.0.get()
    }

    pub fn check(&self) -> Result<(), Diagnostic> {
        let Some(excess) = self.0.get().excess() else { return Ok(()) };
        Err(Diagnostic::new(format!("the program's stages {excess}")).help(
            "each stage has its own copy of its file and its lists; keep those short, put long lists under \
             [tables], or let one stage work along an axis in place of many alike",
        ))
    }

    fn add(&self, more: Expense) {
        self.0.set(self.0.get().plus(more));
    }
}
