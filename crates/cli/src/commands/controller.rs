//! `retune controller`

use std::net::SocketAddr;
use std::path::{Path, PathBuf, absolute};

use clap::builder::BoolishValueParser;
use miette::{IntoDiagnostic, Report, Result, bail};
use retune_client::{Client, ClusterFile};
use retune_client::{check_notes, find_flags};
use retune_controller::store::Store;
use retune_net::{Listener, Security};
use retune_node::host_name;
use retune_web::Certificate;
use tokio::sync::oneshot;

use crate::cluster::{ClusterArgs, runtime, start_logging};
use crate::etcd::{EtcdArgs, read};

#[derive(clap::Args)]
pub struct Controller {
    /// Needed if the cluster has several controllers
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Unique among the cluster's controllers [default: host name and address]
    #[arg(long)]
    name: Option<String>,
    /// Where the only controller of a cluster keeps its records, if not in etcd
    #[arg(long, required_unless_present = "etcd")]
    dir: Option<PathBuf>,
    /// A second folder for those records, on another disk. The run survives the loss of either
    #[arg(long, value_name = "DIR", conflicts_with = "etcd")]
    mirror: Option<PathBuf>,
    /// Run without a --mirror, although the loss of --dir then leaves all input unreadable
    // Saves a second folder, and no time. Off because the records are the only key to the nodes' blocks. Turn it on
    // where the input can be fed again, as in a test. See journal/bugs/B94-the-only-copy-of-a-run.md.
    #[arg(long, env = "RETUNE_NO_MIRROR", value_parser = BoolishValueParser::new())]
    no_mirror: bool,
    #[command(flatten)]
    etcd: EtcdArgs,
    /// Serve the dashboard, the API and the metrics here. Beyond loopback this needs credentials
    // Gives the dashboard, the API and the metrics, for 0.5% of a core when nobody looks and about 3.5% with
    // one waterfall. Off because it opens another port, which takes orders. Turn it on wherever people or
    // Prometheus watch, as `retune up` and deploy/systemd do. See journal/watching.md.
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// For that, a certificate that browsers already trust [default: the cluster's own]
    #[arg(long, num_args = 2, value_names = ["CERT.pem", "KEY.pem"], requires = "http")]
    http_tls: Vec<PathBuf>,
}

impl Controller {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        start_logging("info");
        let file = cluster.file()?;
        let address = match (self.listen, file.controllers.as_slice()) {
            (Some(address), _) => address,
            (None, [only]) => only.clone(),
            (None, all) => bail!(help = "add --listen HOST:PORT", "which of {} is this?", all.join(", ")),
        };
        let etcd = self.etcd.access()?;
        if etcd.members.is_empty() && file.controllers.len() > 1 {
            bail!(help = "add --etcd URL,URL,URL", "several controllers need a store that they share");
        }
        let dir = self.dir.filter(|_| etcd.members.is_empty());
        match (&dir, &self.mirror) {
            (Some(dir), Some(mirror)) => check_apart(dir, mirror)?,
            (Some(dir), None) if !self.no_mirror => bail!(
                help = "add --mirror DIR, with a folder on another disk; or --no-mirror, if the input can be fed again",
                "{} would have the only copy of the run's records, without which no input can be read",
                dir.display()
            ),
            _ => {}
        }
        let security = Security::new(&file).into_diagnostic()?;
        let certificate = match self.http_tls.as_slice() {
            [chain, key] => Some(Certificate { chain: read(chain)?, key: read(key)? }),
            _ => None,
        };
        runtime(async {
            let listener = Listener::bind(&address, &security).await.into_diagnostic()?;
            let known_address = known_as(listener.address());
            retune_controller::identify_as_controller(known_address.clone());
            if let Some(http) = &self.http {
                let http = retune_web::serve(http, file.clone(), certificate).into_diagnostic()?;
                tracing::info!(url = retune_web::url(&file, known_as(http)), "serving the dashboard");
            }
            let store = match dir {
                Some(dir) => Store::embedded(dir, self.mirror),
                None => {
                    let name = self.name.unwrap_or_else(|| format!("{}/{address}", host_name()));
                    let cluster = file.name.as_deref().unwrap_or("default");
                    Store::etcd(etcd, cluster, &name)
                }
            };
            let controllers = file.controllers.clone();
            let shut_out = start_fillers(file, known_address.clone());
            tokio::select! {
                Err(error) = retune_controller::serve(listener, security, known_address, controllers, store, (check_notes, find_flags)) => {
                    Err(error).into_diagnostic()
                }
                Ok(why) = shut_out => Err(why),
            }
        })
    }
}

/// Refuses a mirror that would be deleted together with the folder that it mirrors.
fn check_apart(dir: &Path, mirror: &Path) -> Result<()> {
    let (first, second) = (absolute(dir).into_diagnostic()?, absolute(mirror).into_diagnostic()?);
    let are_nested = |first: &Path, second: &Path| first.starts_with(second) || second.starts_with(first);
    if are_nested(&first, &second) || are_nested(&resolved(&first), &resolved(&second)) {
        bail!(
            help = "give --mirror a folder on another disk",
            "one of {} and {} holds the other, so both would be lost together",
            dir.display(),
            mirror.display()
        );
    }
    Ok(())
}

/// Where a folder is or would be made, once links and `..` are followed.
fn resolved(path: &Path) -> PathBuf {
    let through = |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    path.ancestors().find_map(through).unwrap_or_else(|| path.into())
}

/// Fills absent sources from a thread of its own, so that zeros never delay the controller.
///
/// That client is also a standby's link to the leader. The receiver gets the cause if the leader refuses our release.
fn start_fillers(file: ClusterFile, address: String) -> oneshot::Receiver<Report> {
    let (sender, shut_out) = oneshot::channel();
    std::thread::spawn(move || {
        match runtime(async { Ok(Client::new(&file).into_diagnostic()?.fill_absent_sources(&address).await) })
        {
            Ok(why) => _ = sender.send(Report::from_err(why)),
            Err(error) => tracing::error!(%error, "this controller cannot fill absent sources"),
        }
    });
    shut_out
}

/// An address at which we listen, as others would know it.
fn known_as(address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        format!("{}:{}", host_name(), address.port())
    } else {
        address.to_string()
    }
}
