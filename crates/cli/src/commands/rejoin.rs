//! `retune rejoin`

use std::convert::Infallible;
use std::path::PathBuf;

use miette::{IntoDiagnostic, Result};
use retune_controller::store::{EtcdMembers, set_aside_in};

use crate::cluster::runtime;
use crate::etcd::EtcdArgs;
use crate::log::say;

#[derive(clap::Args)]
#[command(mut_arg("etcd", |etcd| etcd.required(true)))]
pub struct Rejoin {
    /// As `retune status` names it
    member: String,
    /// The member's data folder, on this machine. Its contents are moved aside
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    etcd: EtcdArgs,
}

impl Rejoin {
    pub fn run(self) -> Result<()> {
        let Rejoin { member, data_dir, etcd } = self;
        let mut members = EtcdMembers::new(etcd.access()?).into_diagnostic()?;
        runtime(async {
            let peer_urls = members.find_stopped(&member).await.into_diagnostic()?;
            members.check_no_other_learner(&peer_urls).await.into_diagnostic()?;
            say!("replacing {member}; if this is cut short, run it again for {peer_urls}");
            members.readmit(&peer_urls, &data_dir).await.into_diagnostic()?;
            say!("waiting for it to start, with --initial-cluster-state existing, and to catch up");
            let Ok(()) = members.promote(&peer_urls, async |_, _| Ok::<_, Infallible>(())).await;
            say!("{member} votes again");
            if set_aside_in(&data_dir).exists() {
                say!("its old data can be deleted: {}", set_aside_in(&data_dir).display());
            }
            Ok(())
        })
    }
}
