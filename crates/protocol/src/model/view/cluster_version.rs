//! The cluster version, which says in what form processes talk to each other and store things.
//!
//! A release reads all of [`Versions::OURS`], and writes only what the version in its view allows. So two releases
//! can share a cluster, and either can replace the other, until the newer version is committed. Releases with no
//! version in common cannot, so the cluster is stopped, and the first new leader raises the version of its store.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of an empty view, and of a control store in format 9. The next leader commits its newest version.
    pub const UNSET: ClusterVersion = ClusterVersion(0);
    /// The first whose stores list a [`FIRST_READER`](super::FIRST_READER) for each output that awaits a subscription.
    pub const V30: ClusterVersion = ClusterVersion(30);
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
    pub const OURS: Versions = Versions::new(32, 32);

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
            "first upgrade the cluster, as the changelog says"
        }
    }
}
