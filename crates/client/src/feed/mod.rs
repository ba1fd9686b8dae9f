//! Sending [`Samples`] through a source, so that an interrupted feed can simply be run again.
//!
//! Before the first new token of a file, the source's note says which file it is and where in the stream it
//! begins. After the last, the note says that it is finished. So a file that finds itself unfinished goes on, one
//! that finds itself finished is refused, and any other is appended.

mod log;

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

pub(crate) use self::log::FeedLog;
use crate::{Error, Result, Samples, Source};

/// Where in the stream a feed puts its samples.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum FeedPosition {
    /// At the end, or where their interrupted feed left off. A file that was fed before is refused.
    #[default]
    Append,
    /// The same, but a file that was fed before is appended once more.
    AppendAgain,
    /// A file begins at this token whatever came before, and the sky is sent again from there.
    At(u64),
}

pub struct Feed {
    source: Source,
    samples: Arc<Samples>,
    start: u64,
    /// The log as it stands while these samples are being sent.
    log: FeedLog,
    /// The token before which `log` must be written, if it has yet to be. A feed that adds nothing, or is
    /// refused for contradicting the stream, must leave an interrupted feed's note alone.
    log_due: Option<u64>,
}

impl Feed {
    pub async fn begin(mut source: Source, samples: Samples, position: FeedPosition) -> Result<Feed> {
        let (extent, found) = (source.position(), FeedLog::parse(source.note()));
        let at = if let FeedPosition::At(at) = position { Some(at) } else { None };
        let (start, log) = match samples.digest()? {
            None => (0, found.finished()),
            Some(digest) => match found.unfinished_start(&digest).filter(|&start| start <= extent) {
                Some(start) if at.is_none_or(|at| at == start) => (start, found.clone()),
                _ if position == FeedPosition::Append && found.contains(&digest) => {
                    return Err(Error::AlreadyFed);
                }
                _ => {
                    if position == FeedPosition::Append {
                        check_not_grown(&samples, &found)?;
                    }
                    (at.unwrap_or(extent), found.with_begun(&digest, at.unwrap_or(extent)))
                }
            },
        };
        source.seek(at.unwrap_or(extent))?;
        let log_due = (log != found).then_some(extent);
        Ok(Feed { source, samples: samples.into(), start, log, log_due })
    }

    /// The token of the stream that is the first of the samples.
    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn bytes_left(&self) -> Option<u64> {
        self.samples.tokens().map(|_| self.tokens_left() * self.source.shape().bytes() as u64)
    }

    fn tokens_left(&self) -> u64 {
        self.samples
            .tokens()
            .map_or(u64::MAX, |tokens| (self.start + tokens).saturating_sub(self.source.position()))
    }

    /// Returns once everything is acknowledged. `rate` is in bytes a second, and `sent` is told of each piece.
    pub async fn run(mut self, rate: Option<f64>, close: bool, mut sent: impl FnMut(u64)) -> Result<()> {
        let mut due = Instant::now();
        while self.tokens_left() > 0 {
            let position = self.source.position();
            if self.log_due.take_if(|due| position >= *due).is_some() {
                self.source.mark(&self.log.to_string()).await?;
            }
            let before_note = self.log_due.map_or(u64::MAX, |due| due - position);
            let count = self.source.frame_rest().min(self.tokens_left()).min(before_note);
            let (samples, first) = (self.samples.clone(), position - self.start);
            let bytes = spawn_blocking(move || samples.read(first..first + count))
                .await
                .expect("reading panicked")?;
            if let Some(rate) = rate {
                due += Duration::from_secs_f64(bytes.len() as f64 / rate);
                sleep_until(due).await;
            }
            sent(bytes.len() as u64);
            self.source.send_keeping_note(bytes).await?;
        }
        // A closing feed keeps its note, so that running it again adds nothing.
        match self.log_due {
            _ if close => self.source.close().await,
            Some(_) => self.source.flush().await,
            None => self.source.mark(&self.log.finished().to_string()).await,
        }
    }
}

/// Refuses samples that begin with the whole of a file that was fed before, as one does that has grown since.
fn check_not_grown(samples: &Samples, log: &FeedLog) -> Result<()> {
    for (tokens, digest) in log.files().filter(|&(tokens, _)| tokens > 0 && Some(tokens) < samples.tokens()) {
        if samples.digest_of_first(tokens)? == digest {
            return Err(Error::PartlyFed { tokens });
        }
    }
    Ok(())
}
