//! `retune unsubscribe`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;
use crate::log::note;

#[derive(clap::Args)]
pub struct Unsubscribe {
    subscription: String,
}

impl Unsubscribe {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let name = self.subscription;
        cluster.with_client(async |client| {
            let run = client.status().await.into_diagnostic()?.run;
            // No error, so that it can be repeated. But after a slip the disks would go on filling.
            if run.is_some_and(|run| {
                run.subscriptions.iter().all(|it| it.name != name)
                    && run.history_subscriptions.iter().all(|it| it.name != name)
            }) {
                note!("note: there is no subscription `{name}`; `retune status` lists them");
            }
            client.unsubscribe(&name).await.into_diagnostic()
        })
    }
}
