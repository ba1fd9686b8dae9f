//! `retune etcd`

use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, WrapErr, bail, ensure};
use retune_local::etcd::Guard;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::{runtime, start_logging};
use crate::etcd::EtcdArgs;
use crate::etcd_ports::check_guarded;
use crate::program::assignment;

#[derive(clap::Args)]
#[command(mut_arg("etcd", |etcd| etcd.required(true)))]
pub struct Etcd {
    /// This member's
    name: String,
    /// Its data folder
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Every member with its peer URL, as for etcd's --initial-cluster
    #[arg(long, value_name = "NAME=URL", value_delimiter = ',', value_parser = assignment, required = true)]
    members: Vec<(String, String)>,
    /// Where this command tells the others how far its member's log goes
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// That address for every member, this one too
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    guards: Vec<String>,
    #[command(flatten)]
    etcd: EtcdArgs,
    /// Passed on to etcd, such as --listen-peer-urls
    #[arg(last = true)]
    flags: Vec<String>,
}

impl Etcd {
    pub fn run(self) -> Result<()> {
        start_logging("info");
        let Etcd { name, data_dir, members, listen, guards, etcd, flags } = self;
        ensure!(guards.len() == members.len(), "--guards needs one address for each of the --members");
        check_guarded(&flags, |name| std::env::var(name).ok())?;
        let guard = Guard { name, data_dir, cluster: members, guards, access: etcd.access()?, flags };
        runtime(async {
            let listener = TcpListener::bind(&listen).await.into_diagnostic();
            let listener = listener.wrap_err_with(|| format!("cannot listen on {listen}"))?;
            let mut terminate = signal(SignalKind::terminate()).into_diagnostic()?;
            tokio::select! {
                status = guard.run(listener) => bail!("etcd has ended: {}", status.into_diagnostic()?),
                _ = terminate.recv() => Ok(()),
            }
        })
    }
}
