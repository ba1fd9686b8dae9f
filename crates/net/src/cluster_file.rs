//! `cluster.toml`: all that a process needs in order to find a cluster and be let in.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Credentials, SetupError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    #[serde(default = "version")]
    version: u32,
    /// Processes of differently named clusters refuse each other, so a reused port does no harm.
    // Keeps a process from joining the wrong cluster. There is nothing to measure. Off only so that a bare
    // address will do for whichever cluster answers; `retune up` and `retune init` always set it. Set it in
    // any file that you write. No journal entry covers it: see docs/security.md.
    pub name: Option<String>,
    /// Each as `host:port`.
    pub controllers: Vec<String>,
    /// If false, links with nodes are authenticated when they open and then carry plain bytes.
    // `retune init --plain-bulk` sets it to false, and says when to do so.
    #[serde(default = "yes")]
    pub encrypt_bulk: bool,
    // Gives separate rights and encryption, and lets a cluster leave loopback. Off because keys must be made
    // and handed out, and encryption about doubles the processor time of each crossing of the network. Turn
    // it on, with `retune init`, for several machines or for one that others use. See journal/network.md and
    // journal/watching.md.
    pub credentials: Option<Credentials>,
}

fn version() -> u32 {
    1
}

fn yes() -> bool {
    true
}

impl ClusterFile {
    /// For whichever cluster answers at these addresses, without credentials.
    pub fn new(controllers: Vec<String>) -> ClusterFile {
        ClusterFile { version: version(), name: None, controllers, encrypt_bulk: true, credentials: None }
    }

    /// For a new cluster, with a name that no other has.
    pub fn named(controllers: Vec<String>) -> ClusterFile {
        let name = format!("retune-{:08x}", rand::random::<u32>());
        ClusterFile { name: Some(name), ..ClusterFile::new(controllers) }
    }

    pub fn with_credentials(self, credentials: Credentials) -> ClusterFile {
        ClusterFile { credentials: Some(credentials), ..self }
    }

    pub fn read(path: &Path) -> Result<ClusterFile, SetupError> {
        let problem = |reason: String| SetupError::File { path: path.into(), reason };
        if path.is_dir() {
            return Err(problem("it is a folder; name the cluster.toml in it".into()));
        }
        let text = std::fs::read_to_string(path)
            .map_err(|error| problem(format!("{error}; `retune up` or `retune init` writes one")))?;
        // The message alone, because the full report would quote a line that may hold a key.
        let file: ClusterFile = toml::from_str(&text).map_err(|error| {
            problem(format!("{}; `retune up` or `retune init` writes one", error.message()))
        })?;
        if file.version != version() {
            return Err(problem(format!("it has version {}, which needs a newer retune", file.version)));
        }
        if file.controllers.is_empty() {
            return Err(problem("`controllers` needs at least one \"host:port\"".into()));
        }
        Ok(file)
    }

    /// Replaces the file at one stroke. If it holds a key, only its owner can read it.
    pub fn write(&self, path: &Path) -> Result<(), SetupError> {
        let text = toml::to_string_pretty(self).expect("a cluster file is plain data");
        let draft = path.with_extension(format!("{}.draft", std::process::id()));
        let mode = if self.credentials.is_some() { 0o600 } else { 0o644 };
        let write = || {
            let mut file = std::fs::File::options().write(true).create_new(true).mode(mode).open(&draft)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            std::fs::rename(&draft, path)
        };
        write().map_err(|error| SetupError::File { path: path.into(), reason: error.to_string() })
    }
}
