//! `retune up`

use std::path::PathBuf;

use bytesize::ByteSize;
use miette::{IntoDiagnostic, Result};
use retune_local::{Lineup, Role, Wish};
use retune_net::ClusterFile;

use crate::log::{note, say};

#[derive(clap::Args)]
pub struct Up {
    /// How many nodes. On a cluster that exists, a larger number adds some [default: as before, or 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    nodes: Option<u16>,
    /// Where the cluster keeps its data and logs
    #[arg(long)]
    dir: PathBuf,
    /// Run three controllers on three members of etcd, so that any one of either may fail
    // A rival then takes over about 2.2 s after the leader falls silent. Off because etcd must be installed,
    // and on one machine it is no help against that machine's loss. Turn it on to rehearse the loss of a
    // controller. See journal/control-store.md.
    #[arg(long)]
    etcd: bool,
    /// For each node that is started [default: as before, or a share of the machine]
    #[arg(long)]
    cores: Option<usize>,
    /// Likewise, such as 2GiB
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Likewise
    #[arg(long, value_name = "SIZE")]
    disk: Option<ByteSize>,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let usual = if Lineup::open(&self.dir).is_ok() { 0 } else { 4 };
        let wish = Wish {
            nodes: self.nodes.map_or(usual, usize::from),
            etcd: self.etcd,
            cores: self.cores,
            memory_bytes: self.memory.map(|size| size.0),
            disk_bytes: self.disk.map(|size| size.0),
        };
        // The lineup keeps what it is given, and a node that is running would meet it only after its next crash.
        let [memory_bytes, disk_bytes] =
            [wish.memory_bytes, wish.disk_bytes].map(|it| it.unwrap_or(u64::MAX));
        retune_node::check_allowance(wish.cores.unwrap_or(1), memory_bytes, disk_bytes).into_diagnostic()?;
        let lineup = Lineup::create(&self.dir, &wish).into_diagnostic()?;
        let started = lineup.up().into_diagnostic()?;
        let nodes = lineup.processes().iter().filter(|process| process.role == Role::Node).count();
        if self.nodes.is_some_and(|wanted| usize::from(wanted) < nodes) {
            note!(
                "note: the cluster has {nodes} nodes already, and `up` never removes one; see `retune drain`"
            );
        }
        if nodes == 1 {
            note!("warning: input is acknowledged only when it is on two nodes, so one node takes none");
        }
        say!("nodes up: {nodes}; processes started: {started}");
        let cluster = ClusterFile::read(&lineup.cluster_file()).into_diagnostic()?;
        let urls: Vec<_> = lineup.dashboards().map(|address| retune_web::url(&cluster, address)).collect();
        say!("dashboard: {}", urls.join(" or "));
        say!("next: retune -c {} submit PROGRAM", self.dir.join("cluster.toml").display());
        Ok(())
    }
}
