//! What the tuner is told when it is asked, and what it answers.

use std::time::Duration;

use retune_compiler::{Compiled, Epoch, Machines, NodeId, Proposal};

pub struct Situation<'a> {
    pub now: Duration,
    /// The nodes that may be given work, with what is known of them without measuring.
    pub machines: Machines,
    pub name: &'a dyn Fn(NodeId) -> String,
    /// Why the stream could not go on through a switch to a plan, if it could not: its units are too long, say.
    pub obstacle: &'a dyn Fn(&Proposal) -> Option<String>,
    /// The newest plan.
    pub epoch: Epoch,
    pub plan: &'a Compiled,
    /// The position from which it serves.
    pub cut: u64,
    /// Positions: all input before the first is acknowledged, and all output before the second is delivered.
    pub ingested: u64,
    pub delivered: u64,
    /// Whether consumers would take more output than they get.
    pub wanted: bool,
    /// The tuner goes on measuring while it is paused, and only points out nodes that crawl.
    pub paused: bool,
}

/// The most input that a plan can carry, in bytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// As predicted when it began, from what other plans had cost.
    pub forecast: f64,
    pub present: f64,
}

#[derive(Debug)]
pub struct Decision {
    pub action: Action,
    pub reason: String,
}

#[derive(Debug)]
pub enum Action {
    /// Nothing changes, and the reason replaces the last such.
    Stay,
    /// Nothing changes, but the reason tells how the last switch turned out.
    SwitchSeen,
    Switch(Box<Proposal>),
    /// These nodes hold the stream back by more than their death would. The plan does without them, and their work is
    /// to be taken from them at once.
    Abandon(Box<Proposal>, Vec<NodeId>),
    /// The same of a paused plan, which is to treat these nodes as failed.
    Bypass(Vec<NodeId>),
}
