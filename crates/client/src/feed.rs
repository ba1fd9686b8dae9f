//! Sending [`Samples`] through a source, so that an interrupted feed can simply be run again.
//!
//! Before the first new token of a file, the source's note says which file it is and where in the stream it
//! begins; after the last, the note is cleared. A file that finds its own note goes on; any other appends.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use crate::{Result, Samples, Source};

pub struct Feed {
    source: Source,
    samples: Arc<Samples>,
    start: u64,
    /// The note and the token before which it is due. A feed that adds nothing, or is refused for contradicting
    /// the stream, must leave an interrupted feed's note alone.
    unwritten: Option<(String, u64)>,
}

impl Feed {
    /// With `at`, a file begins at that token whatever came before, and the sky is sent again from there.
    pub async fn begin(mut source: Source, samples: Samples, at: Option<u64>) -> Result<Feed> {
        let extent = source.position();
        source.seek(at.unwrap_or(extent))?;
        let Some(digest) = samples.digest()? else {
            return Ok(Feed { source, samples: samples.into(), start: 0, unwritten: None });
        };
        let noted = source.note().strip_prefix(&format!("file {digest} at ")).and_then(|at| at.parse().ok());
        let start = at.or(noted.filter(|&start| start <= extent)).unwrap_or(extent);
        let unwritten = (noted != Some(start)).then(|| (format!("file {digest} at {start}"), extent));
        Ok(Feed { source, samples: samples.into(), start, unwritten })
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
            if let Some((note, _)) = self.unwritten.take_if(|(_, due)| position >= *due) {
                self.source.mark(&note).await?;
            }
            let before_note = self.unwritten.as_ref().map_or(u64::MAX, |(_, due)| due - position);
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
            self.source.send(bytes).await?;
        }
        // A closing feed keeps its note, so that running it again adds nothing.
        match self.unwritten {
            _ if close => self.source.close().await,
            Some(_) => self.source.flush().await,
            None => self.source.mark("").await,
        }
    }
}
