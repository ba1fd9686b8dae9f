//! Keeps a panic within the work that had it, where that work can simply be refused.
//!
//! As a rule a panic ends the process. But a plan is compiled on every node, and again after each restart, so a bug
//! that one plan provokes would end them all for good.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::limits::MAX_FAULT_BYTES;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Work has panicked. The text is the reason to give to whoever asked for it.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct Panicked(pub String);

/// Fails if `work` panics. It must leave nothing half changed that is used again.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panicked> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        let why = format!("it met a bug in retune: {}", message.unwrap_or("a panic"));
        Panicked(why[..why.floor_char_boundary(MAX_FAULT_BYTES)].to_owned())
    })
}

/// For a panic hook: whether a panic on this thread would now be caught by [`contain`].
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_work_itself_is_contained() {
        assert_eq!(contain(is_contained), Ok(true));
        assert_eq!(
            contain(|| panic!("no reads")),
            Err::<(), _>(Panicked("it met a bug in retune: no reads".into()))
        );
        assert!(!is_contained());
    }
}
