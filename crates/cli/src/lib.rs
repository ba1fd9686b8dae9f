//! The `retune` command, as a library so that the Python package can embed it.
#![deny(clippy::print_stdout, clippy::print_stderr)] // They panic if they cannot write. See `log`.

mod cluster;
mod commands;
mod computing;
mod display;
mod draft;
mod etcd;
mod etcd_ports;
mod files;
mod filterbank;
mod layout;
mod log;
mod moment;
mod observation;
mod overwrite;
mod program;
mod progress;
mod replay;
mod slice;
mod text;
mod units;

use std::ffi::OsString;

use clap::Parser;
use miette::MietteHandlerOpts;

/// Runs one command line, whose first word is the program's own name, and returns the exit status.
pub fn main(words: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> u8 {
    // Wrapping would break paths and commands in the middle, where they could no longer be copied.
    let _ = miette::set_hook(Box::new(|_| Box::new(MietteHandlerOpts::new().wrap_lines(false).build())));
    log::outlive_size_limits();
    let status = match commands::Cli::try_parse_from(words).map(commands::Cli::run) {
        Ok(Ok(())) => 0,
        Ok(Err(report)) => {
            cluster::complain(&report);
            1
        }
        Err(usage) => {
            let _ = usage.print();
            usage.exit_code() as u8
        }
    };
    log::flush();
    status
}
