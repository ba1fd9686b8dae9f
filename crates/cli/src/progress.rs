//! What a person sees while a command waits for the cluster. Progress appears only on a terminal.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use console::Term;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use retune_client::Client;

use crate::log::{STDERR, note};

const LOOK_EVERY: Duration = Duration::from_secs(2);
const DRAWS_PER_SECOND: u8 = 20;

/// Counts bytes, out of `total` if that is known.
pub fn byte_counter(total: Option<u64>) -> ProgressBar {
    let template = match total {
        Some(_) => "{bar:30} {decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}  {wide_msg}",
        None => "{decimal_bytes}, {decimal_bytes_per_sec}  {wide_msg}",
    };
    styled(total.map_or_else(ProgressBar::no_length, ProgressBar::new), template)
}

/// Does `work`, and if that takes long says what the cluster is waiting for.
pub async fn waiting<T>(client: &Client, work: impl Future<Output = T>) -> T {
    explaining(client, &styled(ProgressBar::no_length(), "{wide_msg}"), work).await
}

/// The same, beside a bar.
pub async fn explaining<T>(client: &Client, bar: &ProgressBar, work: impl Future<Output = T>) -> T {
    let explain = async {
        while !bar.is_hidden() {
            tokio::time::sleep(LOOK_EVERY).await;
            bar.set_message(match client.latest_status().await {
                Ok(status) => {
                    status.waiting_for.first().map_or(String::new(), |what| format!("waiting for {what}"))
                }
                Err(error) => error.to_string(),
            });
        }
        std::future::pending().await
    };
    let result = tokio::select! { result = work => result, never = explain => never };
    bar.finish_and_clear();
    result
}

/// The same for work that should never stand still. If it does, a log too is told why, once for each reason.
pub async fn explaining_stalls<T>(client: &Client, bar: &ProgressBar, work: impl Future<Output = T>) -> T {
    let note_stalls = async {
        let mut told = BTreeSet::new();
        while bar.is_hidden() {
            let before = bar.position();
            tokio::time::sleep(LOOK_EVERY).await;
            if bar.position() > before {
                told.clear();
                continue;
            }
            let reasons = match client.latest_status().await {
                Ok(status) => status.waiting_for,
                Err(error) => vec![format!("a controller: {error}")],
            };
            for reason in reasons {
                // A reason is the same one when only its figures have changed.
                if told.insert(reason.replace(|it: char| it.is_ascii_digit(), "")) {
                    note!("waiting for {reason}");
                }
            }
        }
        std::future::pending().await
    };
    tokio::select! { result = explaining(client, bar, work) => result, never = note_stalls => never }
}

fn styled(bar: ProgressBar, template: &str) -> ProgressBar {
    let terminal = Term::read_write_pair(io::stdin(), Queued);
    bar.set_draw_target(ProgressDrawTarget::term(terminal, DRAWS_PER_SECOND));
    bar.with_style(ProgressStyle::with_template(template).expect("the template is valid"))
}

/// Standard error, through the log's queue. Ctrl-S or a stalled `ssh` stops a terminal, and must not stop the samples.
#[derive(Debug)]
struct Queued;

impl Write for Queued {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*STDERR).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// By this a bar learns whether there is a terminal, and how wide.
impl AsRawFd for Queued {
    fn as_raw_fd(&self) -> RawFd {
        io::stderr().as_raw_fd()
    }
}
