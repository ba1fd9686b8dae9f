//! One file for each command.

mod check;
mod reference;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(name = "retune", version, about)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check a program and its tables, and describe it
    Check(check::Check),
    /// Run a program on files, plainly and sequentially
    Reference(reference::Reference),
}

impl Cli {
    pub fn run(self) -> miette::Result<()> {
        match self.command {
            Command::Check(command) => command.run(),
            Command::Reference(command) => command.run(),
        }
    }
}
