//! The mark of a test that shows a bug which is still open.

use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs the body of a test that must fail for as long as bug `number` is listed in docs/known-issues.md.
///
/// # Panics
/// If the test passes, so that the mark goes when the bug does.
#[track_caller]
pub fn open_bug<T>(number: &str, test: impl FnOnce() -> T) {
    let has_failed = catch_unwind(AssertUnwindSafe(test)).is_err();
    assert!(has_failed, "this test no longer shows the open bug {number}, so take its mark off");
}
