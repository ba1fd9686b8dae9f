//! `retune tables`

use std::path::PathBuf;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, bail};
use retune_client::{Client, Error, SavedHistory};
use retune_formats::history::Folder;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level::emulate_default_handler;
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::ClusterArgs;
use crate::progress::waiting;
use crate::text::{columns, print};

const SAVE_EVERY: Duration = Duration::from_millis(500);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Tables {
    /// Bring this folder up to date with the history and the tables' contents, for `reference --history`
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// Keep it up to date until the stream ends, so that no version's contents are missed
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

/// Follows the history. However that ends, the controller is told, so that the nodes keep no more versions for us.
async fn follow(client: &Client, folder: &Folder) -> Result<SavedHistory> {
    let mut interrupt = signal(SignalKind::interrupt()).into_diagnostic()?;
    let mut terminate = signal(SignalKind::terminate()).into_diagnostic()?;
    let mut next_signal =
        async || tokio::select! { _ = interrupt.recv() => SIGINT, _ = terminate.recv() => SIGTERM };
    let outcome = tokio::select! {
        saved = save_until_final(client, folder) => Ok(saved),
        signal = next_signal() => Err(signal),
    };
    // If this fails, or another signal cuts it short, the controller gives us up after a minute.
    tokio::select! { _ = tokio::time::timeout(LEAVE_TIMEOUT, client.leave_history()) => {}, _ = next_signal() => {} }
    match outcome {
        Ok(saved) => saved.into_diagnostic(),
        Err(signal) => {
            emulate_default_handler(signal).into_diagnostic()?;
            bail!("interrupted")
        }
    }
}

/// Saves the history again and again until it is final. The controller hears how far it has got.
async fn save_until_final(client: &Client, folder: &Folder) -> Result<SavedHistory, Error> {
    client.follow_history(None).await?;
    loop {
        match client.save_history(folder).await {
            Ok(saved) if saved.is_final => return Ok(saved),
            Ok(saved) => match client.follow_history(Some(&saved)).await {
                Ok(()) | Err(Error::Unreachable { .. }) => {}
                Err(error) => return Err(error),
            },
            Err(Error::Unreachable { .. }) => {}
            Err(error) => return Err(error),
        }
        tokio::time::sleep(SAVE_EVERY).await;
    }
}

async fn save(client: &Client, folder: &Folder, follows: bool) -> Result<()> {
    let saved = if follows {
        follow(client, folder).await
    } else {
        client.save_history(folder).await.into_diagnostic()
    };
    let lost = saved?.lost;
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
