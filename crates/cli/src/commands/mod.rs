//! One file for each command.

mod check;
mod init;
mod reference;

use clap::{Parser, Subcommand};

use crate::cluster::ClusterArgs;

#[derive(Parser)]
#[command(name = "retune", version, about)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Check a program and its tables, and describe it
    Check(check::Check),
    /// Run a program on files, plainly and sequentially
    Reference(reference::Reference),
    /// Make the configuration and credentials of a cluster on several machines
    Init(init::Init),
}

impl Cli {
    pub fn run(self) -> miette::Result<()> {
        match self.command {
            Command::Check(command) => command.run(),
            Command::Reference(command) => command.run(),
            Command::Init(command) => command.run(),
        }
    }
}
