//! How a process introduces itself to the controller. Its encoding is the same in every cluster version.

use serde::{Deserialize, Serialize};

use crate::model::view::Versions;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random by each process, which may have several links to the controller.
    pub id: u64,
    /// The name of its machine.
    pub host: String,
    pub pid: u32,
    /// The address of the controller that the process runs, if it runs one.
    pub controller: Option<String>,
    pub release: String,
    pub versions: Versions,
}

impl Identity {
    /// Of a process of this release that is no controller.
    pub fn new(id: u64, host: String, pid: u32) -> Identity {
        let release = env!("CARGO_PKG_VERSION").into();
        Identity { id, host, pid, controller: None, release, versions: Versions::OURS }
    }
}
