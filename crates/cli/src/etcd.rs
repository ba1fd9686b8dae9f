//! The options that say how to reach etcd.

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use retune_controller::store::{EtcdAccess, EtcdTls};

use crate::log::note;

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
        if !self.etcd_tls.is_empty() {
            check_schemes(&self.etcd)?;
        }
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

/// TLS is never used at an `http://` address. So one is allowed only beside its `https://` twin, while etcd is moved.
fn check_schemes(members: &[String]) -> Result<()> {
    let members = Vec::from_iter(members.iter().map(|url| url.to_lowercase()));
    for address in members.iter().filter_map(|url| url.strip_prefix("http://")) {
        ensure!(
            members.contains(&format!("https://{address}")),
            help = format!("write https://{address}, or list both while you move etcd to TLS"),
            "--etcd-tls cannot apply to http://{address}"
        );
        note!("http://{address} is reached without TLS; take it out of --etcd once etcd has been moved");
    }
    Ok(())
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).into_diagnostic().wrap_err_with(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_allows_a_plain_address_only_beside_its_twin() {
        let accepts = |list: &str| check_schemes(&Vec::from_iter(list.split(',').map(String::from))).is_ok();
        assert!(accepts("a:1,https://b:1"));
        assert!(accepts("https://a:1,http://a:1"));
        assert!(!accepts("https://a:1,http://b:1"));
        assert!(!accepts("HTTP://a:1"));
    }
}
