//! `retune top`

mod screen;

use std::io::IsTerminal;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, bail};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use retune_client::Client;
use retune_client::status::{Decision, Status};
use tokio::time::{interval, sleep};

use self::screen::Screen;
use crate::cluster::{ClusterArgs, runtime};

const ASK_EVERY: Duration = Duration::from_secs(1);
const KEYS_EVERY: Duration = Duration::from_millis(40);

#[derive(clap::Args)]
pub struct Top {}

impl Top {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        if !std::io::stdout().is_terminal() {
            bail!(help = "use `retune status`", "`retune top` needs a terminal");
        }
        let file = cluster.file()?;
        // With no logging, which would scribble on the screen.
        runtime(async {
            let mut client = Client::new(&file).into_diagnostic()?;
            let mut screen = Screen::new(ask(&client, Duration::ZERO).await?);
            client.patience = Duration::MAX;
            let result = show(&client, &mut screen, &mut ratatui::try_init().into_diagnostic()?).await;
            ratatui::restore();
            result
        })
    }
}

async fn ask(client: &Client, after: Duration) -> Result<(Status, Vec<Decision>)> {
    sleep(after).await;
    let (status, why) = client.overview().await.into_diagnostic()?;
    Ok((status, why.unwrap_or_default()))
}

async fn show(client: &Client, screen: &mut Screen, terminal: &mut DefaultTerminal) -> Result<()> {
    let (mut news, mut keys) = (Box::pin(ask(client, ASK_EVERY)), interval(KEYS_EVERY));
    let mut clock = interval(ASK_EVERY);
    loop {
        tokio::select! {
            answer = &mut news => {
                screen.update(answer?);
                news.set(ask(client, ASK_EVERY));
            }
            _ = clock.tick() => {}
            _ = keys.tick() => {
                if !event::poll(Duration::ZERO).into_diagnostic()? {
                    continue;
                }
                if let Event::Key(key) = event::read().into_diagnostic()? {
                    match key.code {
                        KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                        KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
                        code => screen.press(code),
                    }
                }
            }
        }
        terminal.draw(|frame| screen.draw(frame)).into_diagnostic()?;
    }
}
