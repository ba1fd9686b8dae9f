//! `retune tables`

use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, bail};
use retune_client::Client;
use retune_formats::history::Folder;

use crate::cluster::ClusterArgs;
use crate::progress::waiting;
use crate::text::{columns, print};

#[derive(clap::Args)]
pub struct Tables {
    /// Bring this folder up to date with the history and the tables' contents, for `reference --history`
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// Keep it up to date until the stream ends. This subscribes: the nodes keep each version until it is saved
    // Saves each version before the nodes drop it, so that the run can be replayed. There is nothing to
    // measure. Off because the command then runs until the stream ends. Turn it on if tables change and their
    // files are not kept. See journal/live-tables.md.
    #[arg(long, requires = "save")]
    follow: bool,
    /// Print the list for programs to read
    #[arg(long, conflicts_with = "save")]
    json: bool,
}

impl Tables {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_run(async |client| {
            if let Some(folder) = self.save {
                return waiting(&client, save(&client, &Folder(folder), self.follow)).await;
            }
            let history = client.history().await.into_diagnostic()?;
            if self.json {
                return print(&format!("{}\n", serde_json::to_string_pretty(&history).into_diagnostic()?));
            }
            let rows = history.versions.into_iter().map(|version| {
                [version.table, version.from.0.to_string(), version.blake3[..16].into(), version.origin]
            });
            print(&columns(["TABLE", "FROM", "BLAKE3", "ORIGIN"], rows))
        })
    }
}

async fn save(client: &Client, folder: &Folder, follows: bool) -> Result<()> {
    let saved = if follows { client.follow_history(folder).await } else { client.save_history(folder).await };
    let lost = saved.into_diagnostic()?.lost;
    if !lost.is_empty() {
        let places = lost.iter().map(|it| format!("{}, once {}", folder.path(it).display(), it.origin));
        bail!(
            help = "put them there if you have them; `--follow` saves each version while the nodes have it",
            "the history is saved, but the contents of these are gone:\n{}",
            places.collect::<Vec<_>>().join("\n")
        );
    }
    Ok(())
}
