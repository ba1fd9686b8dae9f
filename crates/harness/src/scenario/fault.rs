//! What goes wrong, to whom and when. Adding and draining nodes are scheduled in the same way.

use std::fmt;
use std::num::NonZeroUsize;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, OneOrMany, SerializeDisplay, serde_as};

use super::{ByteRate, Scenario};
use crate::who::{Role, Who};

#[serde_as]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    #[serde(flatten)]
    pub kind: Kind,
    #[serde_as(as = "OneOrMany<_>")]
    #[serde(default)]
    pub on: Vec<Target>,
    /// Counted from the start, or from the moment that `during` names.
    #[serde(default)]
    pub at: f64,
    pub during: Option<Moment>,
    /// Then it is undone, and whatever it killed is started again. Without, it lasts for good.
    pub lasting: Option<f64>,
    /// Strike the targets one after another, so many seconds apart, and not all at once.
    pub apart: Option<f64>,
    /// If at its time `status` does not allow a disk to be lost, it waits for that, and all other faults stand still.
    // Keeps a slow machine from losing both copies, and so failing by chance; how often was not measured. Off
    // because it lets repair take a minute. Turn it on for a loss of a disk that follows another. See
    // journal/tests-and-chance.md.
    #[serde(default)]
    pub when_safe: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Kind {
    Kill {
        #[serde(default)]
        disk: Disk,
    },
    /// A kill in which writes that were not synced vanish or tear.
    PowerLoss {},
    Pause {},
    /// The targets all share this many of the first node's cores.
    Crowd {
        cores: NonZeroUsize,
    },
    /// Cuts the targets off from `from`, or else from everybody else.
    Partition {
        #[serde(default)]
        from: Vec<Target>,
        one_way: Option<Way>,
    },
    /// `loss` is a share of packets, and all three apply each way.
    Link {
        rate: Option<ByteRate>,
        #[serde(default)]
        loss: f64,
        #[serde(default)]
        delay: f64,
    },
    SlowDisk {
        rate: ByteRate,
    },
    FullDisk {},
    FailedSync {},
    FlippedBits {
        count: usize,
    },
    ClockStep {
        by: f64,
    },
    /// A source is killed, and comes back sending other bytes for positions that were acknowledged.
    OtherBytes {},
    Drain {},
    Add {
        nodes: usize,
    },
}

/// What a killed process finds in its data folder when it comes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disk {
    #[default]
    Intact,
    /// As it was halfway between the start and the fault.
    Stale,
    Empty,
    /// As it was in a run of the same program, on other samples, that has since been stopped.
    EarlierRun,
}

/// Which packets are lost, as the targets see it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Way {
    In,
    Out,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Moment {
    /// Which of the requested switches, counting from 1.
    pub switch: usize,
    pub step: SwitchStep,
}

/// The steps of a switch, by what a client sees at the start of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SwitchStep {
    /// The request is on its way.
    Prepare,
    /// The cluster shows a new epoch.
    Commit,
    /// An output has arrived since then.
    Overlap,
    /// Every consumer has passed the cut.
    Retire,
}

#[derive(Clone, Copy, Debug, PartialEq, SerializeDisplay, DeserializeFromStr)]
pub enum Target {
    One(Who),
    /// One of a role, picked by the seed.
    Any(Role),
    Every(Role),
    /// Whichever controller leads at the time.
    Leader,
}

impl Kind {
    pub fn is_on_network(&self) -> bool {
        matches!(self, Kind::Partition { .. } | Kind::Link { .. })
    }

    pub fn needs_disk_layer(&self) -> bool {
        matches!(self, Kind::PowerLoss {} | Kind::SlowDisk { .. } | Kind::FullDisk {} | Kind::FailedSync {})
    }

    /// Whether it is a failure, and not something that an operator asks for.
    pub fn is_failure(&self) -> bool {
        !matches!(self, Kind::Drain {} | Kind::Add { .. })
    }

    pub fn disk(&self) -> Disk {
        if let Kind::Kill { disk } = self { *disk } else { Disk::Intact }
    }

    fn can_strike(&self, role: Role) -> bool {
        match self {
            Kind::Kill { disk: Disk::Intact } | Kind::Pause {} | Kind::Crowd { .. } => true,
            Kind::Partition { .. } | Kind::Link { .. } => true,
            Kind::OtherBytes {} => role == Role::Source,
            Kind::Drain {} | Kind::Kill { disk: Disk::EarlierRun } => role == Role::Node,
            // Go reads the clock without the C library, so nothing can be slipped in between.
            Kind::ClockStep { .. } => matches!(role, Role::Node | Role::Controller),
            _ => !role.is_client(),
        }
    }
}

impl Fault {
    /// All that it names, on either side of a partition.
    pub fn targets(&self) -> impl Iterator<Item = Target> {
        let beyond = if let Kind::Partition { from, .. } = &self.kind { &from[..] } else { &[] };
        self.on.iter().chain(beyond).copied()
    }

    pub fn added(&self) -> usize {
        if let Kind::Add { nodes } = self.kind { nodes } else { 0 }
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let times = [Some(self.at), self.lasting, self.apart];
        ensure!(times.iter().flatten().all(|time| (0.0..1e6).contains(time)), "times must not be negative");
        let adds = matches!(self.kind, Kind::Add { .. });
        ensure!(self.on.is_empty() == adds, "`on` says whom a fault strikes; only \"add\" goes without");
        for target in &self.on {
            let role = target.role();
            ensure!(self.kind.can_strike(role), "\"{}\" cannot strike {target}", self.kind);
            ensure!(
                role != Role::Etcd || scenario.cluster.etcd,
                "there is no etcd; set `cluster.etcd = true`"
            );
        }
        if let Kind::Link { loss, delay, .. } = self.kind {
            ensure!((0.0..1.0).contains(&loss), "`loss` is a share of the packets, such as 0.02");
            ensure!((0.0..10.0).contains(&delay), "`delay` is in seconds, such as 0.02");
        }
        let switches = scenario.switches.as_ref().map_or(0, |switches| switches.count);
        match self.during {
            Some(Moment { switch, .. }) if !(1..=switches).contains(&switch) => {
                bail!("there is no switch number {switch}; `switches` asks for {switches}, counted from 1")
            }
            _ => Ok(()),
        }
    }
}

impl Target {
    pub fn role(self) -> Role {
        match self {
            Target::One(Who { role, .. }) | Target::Any(role) | Target::Every(role) => role,
            Target::Leader => Role::Controller,
        }
    }
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Target, String> {
        let groups = Role::ALL.into_iter().flat_map(|role| [Target::Any(role), Target::Every(role)]);
        match groups.chain([Target::Leader]).find(|target| target.to_string() == text) {
            Some(target) => Ok(target),
            None => text.parse().map(Target::One).map_err(|error| {
                format!("{error}; or \"leader\", or \"any\" or \"every\" and a role, as in \"any node\"")
            }),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::One(who) => who.fmt(f),
            Target::Any(role) => write!(f, "any {}", role.name()),
            Target::Every(role) => write!(f, "every {}", role.name()),
            Target::Leader => write!(f, "leader"),
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Kind::Kill { disk: Disk::Intact } => "kill",
            Kind::Kill { disk: Disk::Stale } => "kill, back with a stale disk",
            Kind::Kill { disk: Disk::Empty } => "kill, back with an empty disk",
            Kind::Kill { disk: Disk::EarlierRun } => "kill, back from an earlier run",
            Kind::PowerLoss {} => "power loss",
            Kind::Pause {} => "pause",
            Kind::Crowd { .. } => "crowd",
            Kind::Partition { one_way: None, .. } => "partition",
            Kind::Partition { .. } => "one-way partition",
            Kind::Link { .. } => "bad link",
            Kind::SlowDisk { .. } => "slow disk",
            Kind::FullDisk {} => "full disk",
            Kind::FailedSync {} => "failed syncs",
            Kind::FlippedBits { .. } => "flipped bits",
            Kind::ClockStep { .. } => "clock step",
            Kind::OtherBytes {} => "restart with other bytes",
            Kind::Drain {} => "drain",
            Kind::Add { .. } => "add",
        })
    }
}
