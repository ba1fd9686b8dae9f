//! How this program starts more of itself.

use std::ffi::OsString;
use std::sync::OnceLock;

static LAUNCHER: OnceLock<Vec<OsString>> = OnceLock::new();

/// The words that run the `retune` command: the present executable, unless others were set.
pub fn launcher() -> Vec<OsString> {
    let executable = || vec![std::env::current_exe().map_or("retune".into(), OsString::from)];
    LAUNCHER.get().cloned().unwrap_or_else(executable)
}

/// For a host such as Python, whose executable is not `retune`. Only the first call counts.
pub fn set_launcher(words: Vec<OsString>) {
    LAUNCHER.get_or_init(|| words);
}
