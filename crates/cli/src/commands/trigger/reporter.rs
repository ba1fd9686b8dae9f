//! Dumps candidates and prints them, and tries again where a dump has failed.

use std::io::Write;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Report, Result, WrapErr, ensure};
use retune_client::Candidate;
use retune_graph::Position;
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::dumper::Dumper;
use crate::log::note;

const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// The pause is at least so many times as long as the tries before it took, so that the search keeps up.
const RETRY_BACKOFF: u32 = 4;

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    candidate: &'a Candidate,
    files: Vec<String>,
}

pub(super) struct Reporter {
    dumper: Option<Dumper>,
    /// Candidates with a file missing. Each stays only for as long as the nodes hold its samples.
    unsaved: Vec<Candidate>,
    /// How many dumps were given up. The exit status has yet to tell of them.
    lost_dumps: usize,
    retry_at: Instant,
}

impl Reporter {
    pub fn new(dumper: Option<Dumper>) -> Reporter {
        Reporter { dumper, unsaved: vec![], lost_dumps: 0, retry_at: Instant::now() }
    }

    /// Dumps a candidate and prints it. A dump that fails must not stop the search.
    pub async fn report(&mut self, candidate: Candidate) -> Result<()> {
        let (line, errors) = self.save(&candidate).await;
        for error in &errors {
            note!("warning: cannot dump samples {:?}: {error:#}", candidate.samples);
        }
        print(line).await?;
        if !errors.is_empty() {
            self.unsaved.push(candidate);
        }
        Ok(())
    }

    pub fn dumps(&self) -> bool {
        self.dumper.is_some()
    }

    pub fn is_retry_due(&self) -> bool {
        !self.unsaved.is_empty() && Instant::now() >= self.retry_at
    }

    /// Prints again each candidate whose dump is now whole. The nodes have released the input before `oldest`.
    pub async fn retry(&mut self, oldest: Position) -> Result<()> {
        let began = Instant::now();
        for candidate in std::mem::take(&mut self.unsaved) {
            let (line, errors) = self.save(&candidate).await;
            if errors.is_empty() {
                print(line).await?;
            } else if candidate.samples.start < oldest.0 {
                note!("warning: samples {:?} were released before they could be dumped", candidate.samples);
                self.lost_dumps += 1;
            } else {
                self.unsaved.push(candidate);
            }
        }
        self.retry_at = Instant::now() + RETRY_PAUSE.max(began.elapsed() * RETRY_BACKOFF);
        Ok(())
    }

    /// The first sample of any dump that is to be tried again.
    pub fn first_needed(&self) -> Position {
        Position(self.unsaved.iter().map(|it| it.samples.start).min().unwrap_or(u64::MAX))
    }

    pub fn expect_all_saved(&self) -> Result<()> {
        let failed = self.lost_dumps + self.unsaved.len();
        ensure!(
            self.unsaved.is_empty(),
            help = format!("the nodes hold the samples of {}, for a new trigger to save", self.unsaved.len()),
            "{failed} of the dumps could not be saved"
        );
        ensure!(failed == 0, "{failed} of the dumps could not be saved");
        Ok(())
    }

    async fn save<'a>(&self, candidate: &'a Candidate) -> (Line<'a>, Vec<Report>) {
        let (mut files, mut errors) = (vec![], vec![]);
        if let Some(dumper) = &self.dumper {
            for file in dumper.save(candidate).await {
                match file {
                    Ok(path) => files.push(path.display().to_string()),
                    Err(error) => errors.push(error),
                }
            }
        }
        (Line { candidate, files }, errors)
    }
}

/// A closed pipe is an error here, or candidates that nobody saw would be confirmed.
async fn print(line: Line<'_>) -> Result<()> {
    let line = serde_json::to_string(&line).expect("plain data");
    let printed =
        spawn_blocking(move || writeln!(std::io::stdout(), "{line}")).await.expect("printing panicked");
    printed.into_diagnostic().wrap_err("cannot print a candidate")
}
