//! Shows how a benchmark or the demo is going, on standard error and only on a terminal.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use indicatif::{ProgressBar, ProgressStyle};
use miette::{IntoDiagnostic, Result, miette};
use retune_harness::progress::{Observer, Progress};
use signal_hook::consts::TERM_SIGNALS;
use signal_hook::flag;

/// Runs `work` under a progress bar. Ctrl-C lets it clear up first, and a second one does not.
pub fn watching<T>(work: impl FnOnce(&Observer) -> anyhow::Result<T>) -> Result<T> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for &signal in TERM_SIGNALS {
        flag::register_conditional_shutdown(signal, 1, interrupted.clone()).into_diagnostic()?;
        flag::register(signal, interrupted.clone()).into_diagnostic()?;
    }
    let style = ProgressStyle::with_template("{prefix} {bar:24} {wide_msg}").into_diagnostic()?;
    let bar = ProgressBar::new(1).with_style(style);
    let outcome = work(&Observer { listener: &|progress| show(&bar, progress), interrupted: &interrupted });
    bar.finish_and_clear();
    outcome.map_err(explain)
}

/// Keeps the marked source line of an error in a program.
pub fn explain(error: anyhow::Error) -> miette::Report {
    error
        .downcast::<retune_graph::Diagnostic>()
        .map_or_else(|error| miette!("{error:#}"), miette::Report::new)
}

fn show(bar: &ProgressBar, progress: Progress) {
    let advance = |done: u64, total: u64, message: String| {
        bar.set_length(total);
        bar.set_position(done);
        bar.set_message(message);
    };
    match progress {
        Progress::Heading(heading) => {
            bar.set_prefix(heading);
            advance(0, 1, String::new());
        }
        Progress::News(time, news) => bar.println(format!("{time:6.1} s  {news}")),
        Progress::Outcome(outcome) => bar.println(outcome),
        Progress::Running { now, end, delivered, delay } => {
            let delay = delay.map(|delay| format!(", {:.0} ms behind", delay * 1e3)).unwrap_or_default();
            let message =
                format!("{:.0} of {end:.0} s, {:.2} GB through{delay}", now.max(0.0), delivered / 1e9);
            advance((now * 10.0) as u64, (end * 10.0) as u64, message);
        }
        Progress::Checking { done, total } => advance(done, total, format!("{done} of {total} frames")),
    }
}
