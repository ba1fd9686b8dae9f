//! One file for each command.

mod check;
mod init;
mod plan;
mod reference;
mod run;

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
    /// Make a plan for some number of nodes, and predict how fast it runs
    Plan(plan::Plan),
    /// Run a program on files, compiled, on all cores of this machine
    Run(run::Run),
    /// Run a program on files, plainly and sequentially
    Reference(reference::Reference),
    /// Make the configuration and credentials of a cluster on several machines
    Init(init::Init),
}

impl Cli {
    pub fn run(self) -> miette::Result<()> {
        match self.command {
            Command::Check(command) => command.run(),
            Command::Plan(command) => command.run(),
            Command::Run(command) => command.run(),
            Command::Reference(command) => command.run(),
            Command::Init(command) => command.run(),
        }
    }
}
