//! What a process brings to every connection: who it is, and how much it will put up with.

use std::time::Duration;

use retune_rights::limits::{MAX_OBSTRUCTION, Quota};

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

    pub fn has_credentials(&self) -> bool {
        self.tls.is_some()
    }

    /// What peers will let this process do.
    pub fn right(&self) -> Right {
        self.tls.as_ref().map_or(Right::Member, |tls| tls.right)
    }
}

/// What one process can afford. Each applies to every right separately, and a right's [`Quota`] may be tighter.
#[derive(Clone, Debug)]
pub struct Limits {
    pub head_bytes: usize,
    pub body_bytes: usize,
    /// The body of a message from a client, as opposed to a member.
    pub client_body_bytes: usize,
    /// Large messages that are arriving or have not been taken yet. When it is
    /// used up, further ones wait in their sockets. A message that is larger still arrives alone.
    pub intake_bytes: usize,
    /// A link is lost when more than this is waiting to be sent on it.
    pub outbox_bytes: usize,
    /// Messages, not counting large bodies, that clients have yet to read. Beyond it, those that are behind are lost.
    pub reply_bytes: usize,
    /// How long their sockets must have been full for that. One view for every caller can take a controller beyond it.
    pub reply_patience: Duration,
    /// Beyond this many accepted connections, new ones are dropped.
    pub callers: usize,
    /// The same for clients, as opposed to members.
    pub client_callers: usize,
    /// For connecting and shaking hands.
    pub handshake: Duration,
    /// How long a peer may stall in the middle of a message, either way.
    pub patience: Duration,
    /// If set, the callers with each right take turns of this length at the thread, and so do those that have yet to
    /// shake hands. It is for a runtime with one thread.
    pub turn: Option<Duration>,
}

impl Limits {
    /// The limits on what arrives from peers with this right.
    pub fn for_right(&self, right: Right) -> Limits {
        if right == Right::Member {
            return self.clone();
        }
        let quota = Quota::of(right);
        let head_bytes = self.head_bytes.min(quota.head_bytes);
        let body_bytes = self.body_bytes.min(self.client_body_bytes).min(quota.body_bytes);
        Limits {
            head_bytes,
            body_bytes,
            intake_bytes: self.intake_bytes.min(8 * (head_bytes + body_bytes)),
            callers: self.callers.min(self.client_callers).min(quota.links),
            ..self.clone()
        }
    }
}

impl Default for Limits {
    fn default() -> Limits {
        let member = Quota::of(Right::Member);
        Limits {
            head_bytes: member.head_bytes,
            body_bytes: member.body_bytes,
            client_body_bytes: member.body_bytes,
            intake_bytes: 256 << 20,
            outbox_bytes: 2 << 30,
            reply_bytes: 64 << 20,
            reply_patience: MAX_OBSTRUCTION,
            callers: member.links,
            client_callers: member.links,
            handshake: Duration::from_secs(10),
            patience: Duration::from_secs(30),
            turn: None,
        }
    }
}

/// This machine's name.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
