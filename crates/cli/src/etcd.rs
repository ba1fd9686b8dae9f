//! The options that say how to reach etcd.

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, WrapErr};
use retune_controller::store::{EtcdAccess, EtcdTls};

#[derive(clap::Args)]
pub struct EtcdArgs {
    /// The members of the etcd in which the controllers keep their records
    // Lets a cluster have several controllers: a rival took over 2.2 s after the leader fell silent, in each
    // of six runs. Off because etcd must be installed and run. Turn it on for any cluster that must outlast
    // its controller's machine. See journal/control-store.md.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    etcd: Vec<String>,
    /// For etcd over TLS: its authority, and our certificate and key
    // Lets etcd demand certificates, which matters since whoever can write to it controls the cluster. Its
    // cost was not measured. Off because the certificates are the site's own. Turn it on whenever others can
    // reach etcd. No journal entry covers it: see docs/security.md.
    #[arg(long, num_args = 3, value_names = ["CA.pem", "CERT.pem", "KEY.pem"], requires = "etcd")]
    etcd_tls: Vec<PathBuf>,
}

impl EtcdArgs {
    pub fn access(self) -> Result<EtcdAccess> {
        let tls = match self.etcd_tls.as_slice() {
            [authority, certificate, key] => Some(EtcdTls {
                authority: read(authority)?,
                certificate: read(certificate)?,
                key: read(key)?,
            }),
            _ => None,
        };
        Ok(EtcdAccess { members: self.etcd, tls })
    }
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).into_diagnostic().wrap_err_with(|| format!("cannot read {}", path.display()))
}
