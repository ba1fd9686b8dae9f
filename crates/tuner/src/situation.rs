//! What the tuner is told when it is asked, and what it answers.

use std::time::Duration;

use retune_compiler::{Compiled, Epoch, Machines, NodeId, Proposal};
use retune_graph::StageId;
use serde::{Deserialize, Serialize};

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
    /// Whether the last switch has yet to be kept or undone. Until then only a rescue can follow it.
    pub is_on_probation: bool,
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
    pub evidence: Evidence,
}

/// What a figure for a plan's capacity rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Evidence {
    /// Too little: the figure may be wrong by any factor.
    #[default]
    Unknown,
    /// Costs that were measured under a load like it.
    Forecast,
    /// The plan has run flat out on these nodes.
    Measured,
}

/// What one kernel has lately taken, on all nodes together.
#[derive(Clone, Debug)]
pub struct KernelLoad {
    /// Empty for all that is no stage's, which is mostly moving and storing data.
    pub stages: Vec<StageId>,
    pub cores: f64,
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
