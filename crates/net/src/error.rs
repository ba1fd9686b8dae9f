//! Why a link ended, or why a process could not get on the network at all.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(io::Error),
    #[error("the peer was too slow to {0}")]
    Slow(&'static str),
    #[error("the peer sent {0}")]
    Malformed(&'static str),
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    Oversized { bytes: usize, limit: usize },
    #[error("{0} bytes were waiting for the peer to read them")]
    Overflow(usize),
    /// The two ends do not fit together, or do not trust each other.
    #[error("{0}")]
    Refused(String),
    /// The caller lacks the right to send what it sent, or to send so much.
    #[error("{0}")]
    Forbidden(String),
}

/// Ends the reason of a refusal between ends that have no version in common.
pub(crate) const RUN_MATCHING_RELEASES: &str = "run matching releases of retune";

impl LinkError {
    pub fn is_other_version(&self) -> bool {
        matches!(self, LinkError::Refused(reason) if reason.ends_with(RUN_MATCHING_RELEASES))
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> LinkError {
        use rustls::Error::{AlertReceived, InvalidCertificate};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(tls @ (AlertReceived(_) | InvalidCertificate(_))) => LinkError::Refused(format!(
                "the credentials do not match the peer's ({tls}); use files from one `retune init`"
            )),
            _ if error.kind() == io::ErrorKind::UnexpectedEof => LinkError::Closed,
            _ => LinkError::Io(error),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("cannot use the cluster file {}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("the credentials are unusable ({0}); `retune init` makes new ones")]
    Credentials(String),
    #[error("will not listen on {0} without credentials; make them with `retune init`, or use 127.0.0.1")]
    Exposed(SocketAddr),
    #[error("these credentials are for `{0}`, and only a member may serve; use the cluster's cluster.toml")]
    NotMember(crate::Right),
    #[error("cannot listen on {address}: {reason}; choose a free port on an address of this machine")]
    Listen { address: String, reason: io::Error },
}
