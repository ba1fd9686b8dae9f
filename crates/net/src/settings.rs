//! What a process brings to every connection: who it is, and how much it will put up with.

use std::time::Duration;

use crate::credentials::Tls;
use crate::{ClusterFile, Right, SetupError};

/// The default has no credentials, and so keeps to loopback.
#[derive(Clone, Default)]
pub struct Security {
    /// A digest of the cluster's name, or zero for any cluster.
    pub(crate) cluster: u32,
    pub(crate) tls: Option<Tls>,
    pub(crate) plain_bulk: bool,
}

impl Security {
    pub fn new(file: &ClusterFile) -> Result<Security, SetupError> {
        Ok(Security {
            cluster: file.name.as_ref().map_or(0, |name| crate::frame::checksum(name.as_bytes()) | 1),
            tls: file.credentials.as_ref().map(Tls::new).transpose()?,
            plain_bulk: !file.encrypt_bulk,
        })
    }

    /// A link stays encrypted if either end insists, as a controller does.
    pub fn always_encrypted(self) -> Security {
        Security { plain_bulk: false, ..self }
    }

    /// What peers will let this process do.
    pub fn right(&self) -> Right {
        self.tls.as_ref().map_or(Right::Member, |tls| tls.right)
    }
}

/// These bound a switchboard's memory: `intake_bytes`, a few kB for each connection, and what its owner
/// has sent and peers have not yet read.
#[derive(Clone, Debug)]
pub struct Limits {
    pub head_bytes: usize,
    pub body_bytes: usize,
    /// Large messages, of all links together, that are arriving or have not been taken yet. When it is
    /// used up, further ones wait in their sockets. A message that is larger still arrives alone.
    pub intake_bytes: usize,
    /// A link is lost when more than this is waiting to be sent on it.
    pub outbox_bytes: usize,
    /// Beyond this many accepted connections, new ones are dropped.
    pub callers: usize,
    /// For connecting and shaking hands.
    pub handshake: Duration,
    /// How long a peer may stall in the middle of a message, either way.
    pub patience: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            head_bytes: 16 << 20,
            body_bytes: 1 << 30,
            intake_bytes: 256 << 20,
            outbox_bytes: 2 << 30,
            callers: 16_384,
            handshake: Duration::from_secs(10),
            patience: Duration::from_secs(30),
        }
    }
}
