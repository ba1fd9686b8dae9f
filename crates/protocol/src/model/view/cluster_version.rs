//! The cluster version, which says in what form processes talk to each other and store things.
//!
//! A release reads all of [`Versions::OURS`], and writes only what the version in its view allows. So two releases
//! can share a cluster, and either can replace the other, until the newer version is committed.

use std::fmt;
use std::ops::RangeInclusive;

use retune_graph::{Graph, Program};
use serde::{Deserialize, Serialize};

use crate::wire::request::RequestError;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of an empty view, and of a control store in format 9. The next leader commits its newest version.
    pub const UNSET: ClusterVersion = ClusterVersion(0);
    /// The first after release d8f0b98b. Forms and meanings that it lacks are used only from this version on.
    pub const V30: ClusterVersion = ClusterVersion(30);

    /// Refuses a program whose graph some release of this version could not build.
    pub(crate) fn check_program(self, program: &Program) -> Result<(), RequestError> {
        if self < ClusterVersion::V30 && program.defines.contains_key(Program::SHORT_WINDOWS) {
            return Err("a filter with fewer taps than its step needs `retune upgrade --finish` first".into());
        }
        Ok(())
    }

    /// Refuses a graph with an argument that some release of this version does not know.
    pub(crate) fn check_arguments(self, graph: &Graph) -> Result<(), RequestError> {
        match graph.stages.iter().find_map(|stage| Some((&stage.name, stage.op.new_argument()?))) {
            Some((stage, argument)) if self < ClusterVersion::V30 => Err(format!(
                "`{argument}` of `{stage}` needs `retune upgrade --finish` first; until then, leave it out"
            )
            .into()),
            _ => Ok(()),
        }
    }

    /// Refuses a guest of this graph whose inputs some release of this version could not tap.
    pub(crate) fn check_taps(self, graph: &Graph, guest: u64) -> Result<(), RequestError> {
        if self < ClusterVersion::V30 && graph.clashes_with_old_clock(guest) {
            return Err(format!(
                "the previous release cannot add a program that reads an axis `byte`, as packed input has, \
                 and the cluster is still at version {self}; run `retune upgrade --finish` first"
            )
            .into());
        }
        Ok(())
    }

    /// Refuses a guest of this graph that needs the run's clock, while the cluster cannot give it that.
    pub fn check_clock(self, graph: &Graph, guest: u64) -> Result<(), RequestError> {
        if self < ClusterVersion::V30 && graph.needs_run_clock(guest) {
            return Err(format!(
                "a guest with `max_delay` would lose its source while the cluster is at version {self}; \
                 run `retune upgrade --finish` first"
            )
            .into());
        }
        Ok(())
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster versions that one release speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl Versions {
    /// "Change the wire" in CONTRIBUTING.md says when and how to raise them.
    pub const OURS: Versions = Versions::new(31, 31);

    pub const fn new(oldest: u16, newest: u16) -> Versions {
        Versions { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest) }
    }

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Fails unless a process that speaks these versions may be part of a cluster that has committed `cluster`.
    pub fn check(self, cluster: ClusterVersion) -> Result<(), OtherVersion> {
        self.contains(cluster).then_some(()).ok_or(OtherVersion { cluster, spoken: self })
    }

    /// As a greeting has them.
    pub fn range(self) -> RangeInclusive<u16> {
        self.oldest.0..=self.newest.0
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Versions { oldest, newest } if oldest == newest => write!(f, "version {newest}"),
            Versions { oldest, newest } => write!(f, "versions {oldest} to {newest}"),
        }
    }
}

/// A process does not speak the version that its cluster has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the cluster is at version {cluster}, and this release of retune speaks {spoken}; {}", self.remedy())]
pub struct OtherVersion {
    pub cluster: ClusterVersion,
    pub spoken: Versions,
}

impl OtherVersion {
    fn remedy(&self) -> &'static str {
        if self.cluster > self.spoken.newest {
            "run the newer release, since a finished upgrade cannot be undone"
        } else {
            "first upgrade the cluster to the release in between, and run `retune upgrade --finish`"
        }
    }
}
