//! One file for each command.

mod add;
mod bench;
mod check;
mod controller;
mod demo;
mod down;
mod drain;
mod dump;
mod etcd;
mod feed;
mod fill;
mod forget;
mod gateway;
mod give_up;
mod init;
mod node;
mod observe;
mod plan;
mod read;
mod reference;
mod rejoin;
mod remove;
mod reprocess;
mod run;
mod set;
mod sim;
mod status;
mod stop;
mod submit;
mod switch;
mod tables;
mod top;
mod trigger;
mod tune;
mod unsubscribe;
mod up;
mod upgrade;
mod why;

use std::sync::LazyLock;

use clap::{Parser, Subcommand};
use retune_client::view::Versions;

use crate::cluster::ClusterArgs;

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (cluster {})", env!("CARGO_PKG_VERSION"), Versions::OURS));

#[derive(Parser)]
#[command(name = "retune", version = VERSION.as_str(), about)]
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
    /// Run a program on each of many recordings, here or on a cluster, with the times and band of their headers
    Reprocess(reprocess::Reprocess),
    /// Run a program on files, plainly and sequentially
    Reference(reference::Reference),
    /// Start a cluster on this machine, or whatever part of it is down
    Up(up::Up),
    /// Stop every process of a cluster on this machine
    Down(down::Down),
    /// Make the configuration and credentials of a cluster on several machines
    Init(init::Init),
    /// Run a node
    Node(node::Node),
    /// Run a controller
    Controller(controller::Controller),
    /// Run a member of etcd, which then never votes with an old or empty disk
    Etcd(etcd::Etcd),
    /// Start a program on the cluster
    Submit(submit::Submit),
    /// Add a guest program to the running one, from some position on
    Add(add::Add),
    /// Start another program on the same inputs at some position, and end all older outputs there, with no gap
    Replace(add::Replace),
    /// End an output or a guest at some position, and drop the stages that only it needs
    Remove(remove::Remove),
    /// Send a file or the synthetic sky to an input
    Feed(feed::Feed),
    /// Receive SPEAD over UDP from digitisers, and feed it to an input, or stand by for another gateway
    Gateway(Box<gateway::Gateway>),
    /// Record flagged zeros in place of an absent source, until it returns
    Fill(fill::Fill),
    /// Write an output to a file, until the stream ends
    Read(read::Read),
    /// Run a schedule of scans: point the beams, calibrate, and write each scan's files
    Observe(observe::Observe),
    /// Save a recent stretch of an input
    Dump(dump::Dump),
    /// Print the candidates of a burst search, and dump their voltages
    Trigger(trigger::Trigger),
    /// Show what the cluster is doing, and what it is waiting for
    Status(status::Status),
    /// Keep showing that, with the nodes in trouble first
    Top(top::Top),
    /// Show the controller's recent decisions
    Why(why::Why),
    /// Move to a different plan, without stopping
    Switch(switch::Switch),
    /// Pause the tuner, pin a plan, or release it
    Tune(tune::Tune),
    /// Change a table from some position on
    Set(set::Set),
    /// List every version of every table, or save them for a replay
    Tables(tables::Tables),
    /// Move the work and copies of nodes or of a host away, for maintenance
    Drain(drain::Drain),
    /// Drop a node that is gone for good from the status
    Forget(forget::Forget),
    /// Go on without the input that has lost both its copies
    GiveUp(give_up::GiveUp),
    /// Show which release each process runs, or finish an upgrade
    Upgrade(upgrade::Upgrade),
    /// Bring back a member of etcd whose disk is old or empty, as a learner first
    Rejoin(rejoin::Rejoin),
    /// Stop holding output for a subscription
    Unsubscribe(unsubscribe::Unsubscribe),
    /// End the program, and discard all its data
    Stop(stop::Stop),
    /// Measure a scenario on real processes, and check every output
    Bench(Box<bench::Bench>),
    /// Run a small cluster through a slowdown, a switch and a crash, and verify it
    Demo(demo::Demo),
    /// Simulate clusters with random programs, plans and faults, and check every promise
    Sim(sim::Sim),
}

impl Cli {
    pub fn run(self) -> miette::Result<()> {
        // These have handlers of their own, since they hand over samples or clear up first.
        if !matches!(self.command, Command::Gateway(_) | Command::Bench(_) | Command::Demo(_)) {
            end_on_signals_as_first_process();
        }
        match self.command {
            Command::Check(command) => command.run(),
            Command::Plan(command) => command.run(),
            Command::Run(command) => command.run(),
            Command::Reprocess(command) => command.run(&self.cluster),
            Command::Reference(command) => command.run(),
            Command::Up(command) => command.run(),
            Command::Down(command) => command.run(),
            Command::Init(command) => command.run(),
            Command::Node(command) => command.run(&self.cluster),
            Command::Controller(command) => command.run(&self.cluster),
            Command::Etcd(command) => command.run(),
            Command::Submit(command) => command.run(&self.cluster),
            Command::Add(command) => command.run(&self.cluster),
            Command::Replace(command) => command.run(&self.cluster),
            Command::Remove(command) => command.run(&self.cluster),
            Command::Feed(command) => command.run(&self.cluster),
            Command::Gateway(command) => command.run(&self.cluster),
            Command::Fill(command) => command.run(&self.cluster),
            Command::Read(command) => command.run(&self.cluster),
            Command::Observe(command) => command.run(&self.cluster),
            Command::Dump(command) => command.run(&self.cluster),
            Command::Trigger(command) => command.run(&self.cluster),
            Command::Status(command) => command.run(&self.cluster),
            Command::Top(command) => command.run(&self.cluster),
            Command::Why(command) => command.run(&self.cluster),
            Command::Switch(command) => command.run(&self.cluster),
            Command::Tune(command) => command.run(&self.cluster),
            Command::Set(command) => command.run(&self.cluster),
            Command::Tables(command) => command.run(&self.cluster),
            Command::Drain(command) => command.run(&self.cluster),
            Command::Forget(command) => command.run(&self.cluster),
            Command::GiveUp(command) => command.run(&self.cluster),
            Command::Upgrade(command) => command.run(&self.cluster),
            Command::Rejoin(command) => command.run(),
            Command::Unsubscribe(command) => command.run(&self.cluster),
            Command::Stop(command) => command.run(&self.cluster),
            Command::Bench(command) => command.run(&self.cluster),
            Command::Demo(command) => command.run(),
            Command::Sim(command) => command.run(),
        }
    }
}

/// Process 1, as a container's command is, gets only the signals that it handles. Any other ends on these anyway.
fn end_on_signals_as_first_process() {
    if std::process::id() == 1 {
        for signal in [signal_hook::consts::SIGTERM, signal_hook::consts::SIGINT] {
            let always = std::sync::Arc::new(true.into());
            let _ = signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, always);
        }
    }
}
