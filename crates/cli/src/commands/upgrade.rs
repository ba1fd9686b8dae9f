//! `retune upgrade`

use std::collections::BTreeMap;

use miette::{IntoDiagnostic, Result};
use retune_client::status::{ProcessRole, Status};

use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::text::{columns, print, printable};

#[derive(clap::Args)]
pub struct Upgrade {
    /// Commit this release's cluster version. No process can go back to an older release after that
    #[arg(long)]
    finish: bool,
    /// Go ahead although some processes are away, or some clients or standby controllers are old. Those are refused
    #[arg(long, requires = "finish")]
    force: bool,
}

impl Upgrade {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            if self.finish {
                let version = client.finish_upgrade(self.force).await.into_diagnostic()?;
                say!("the cluster is at version {version}");
                return Ok(());
            }
            let mut status = client.latest_status().await.into_diagnostic()?;
            status.processes.sort_by_key(|it| (it.role, it.name.len(), it.name.clone()));
            let rows = status.processes.iter().map(|it| {
                let (name, host, release) = (it.name.clone(), it.host.clone(), it.release.clone());
                [it.role.to_string(), host, it.pid.to_string(), release, it.versions.to_string(), name]
            });
            let table = columns(["ROLE", "HOST", "PID", "RELEASE", "SPEAKS", "NAME"], rows);
            print(&format!("{}\n\n{table}", summary(&status).join("\n")))
        })
    }
}

/// The cluster version, and how many processes run each release.
pub(super) fn summary(status: &Status) -> Vec<String> {
    let mut releases = BTreeMap::<_, BTreeMap<ProcessRole, usize>>::new();
    for it in &status.processes {
        *releases.entry((it.versions, printable(&it.release))).or_default().entry(it.role).or_default() += 1;
    }
    let version = status.cluster_version;
    if let [(versions, release)] = Vec::from_iter(releases.keys())[..] {
        let next = (versions.newest > version)
            .then(|| format!("; `retune upgrade --finish` commits version {}", versions.newest));
        return vec![format!(
            "cluster version {version}; all run retune {release}{}",
            next.unwrap_or_default()
        )];
    }
    let lines = releases.iter().map(|((versions, release), roles)| {
        let counts =
            roles.iter().map(|(role, &count)| format!("{count} {role}{}", if count == 1 { "" } else { "s" }));
        format!("retune {release} ({versions}): {}", Vec::from_iter(counts).join(", "))
    });
    let first =
        format!("cluster version {version}; releases are mixed, and `retune upgrade` lists who runs which");
    [first].into_iter().chain(lines).collect()
}
