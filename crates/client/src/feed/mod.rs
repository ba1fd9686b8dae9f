//! Sending [`Samples`] through a source, so that an interrupted feed can simply be run again.
//!
//! Before the first new token of a file, the source's note says which file it is and where in the stream it
//! begins. After the last, the note says that it is finished. So a file that finds itself unfinished goes on, one
//! that finds itself finished is refused, and any other is appended. DADA files say where in their
//! observation they lie, so the note also has where that lies in the stream, and they are appended only in their place.
//! It has the times of its scans too, on which all slices of an input must agree.
//!
//! Zeros that stood in for the source take the place of its samples, and move none. So a file is appended to what
//! the source itself has sent, and as much of it is left out as the zeros cover.

mod flags;
mod log;
mod scan;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_graph::overlap;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

pub use self::flags::FlagFeed;
pub(crate) use self::log::FeedLog;
use self::scan::Scan;
use crate::{Error, Result, Samples, Source};

/// Where in the stream a feed puts its samples.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum FeedPosition {
    /// After what was sent before, or where their interrupted feed left off. A file that was fed before is refused,
    /// and so are DADA files that do not begin where the earlier ones of their observation end.
    #[default]
    Append,
    /// The same, but those are appended too.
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
    /// The token that follows those which the slice was given before. Only zeros lie beyond it.
    sent_before: u64,
    /// Whether the caller has not said where the samples belong.
    must_agree_on_times: bool,
}

impl Feed {
    pub async fn begin(mut source: Source, samples: Samples, position: FeedPosition) -> Result<Feed> {
        let (extent, found) = (source.position(), FeedLog::parse(source.note()));
        let at = if let FeedPosition::At(at) = position { Some(at) } else { None };
        let sent_before = end_of_samples(extent, source.filled(), &found);
        let (start, log) = match samples.digest()? {
            None => (0, found.abandoned()),
            Some(digest) => match found.unfinished_start(&digest).filter(|&start| start <= extent) {
                Some(start) if at.is_none_or(|at| at == start) => (start, found.clone()),
                _ if position == FeedPosition::Append && found.contains(&digest) => {
                    return Err(Error::AlreadyFed);
                }
                _ => {
                    if position == FeedPosition::Append {
                        check_not_grown(&samples, &found)?;
                    }
                    if at.is_none() {
                        check_appendable(&samples, &found, sent_before, extent)?;
                    }
                    let start = at.unwrap_or(sent_before);
                    let mut log = found.with_begun(&digest, start);
                    if let Some(contents) = samples.contents()
                        && let Some(time) = contents.first_time()
                    {
                        let tokens = start..start.saturating_add(contents.tokens);
                        log.add_scan(Scan { tokens, time }, contents.stated.sample_rate);
                    }
                    if let Some((observation, sample)) = samples.place_in_observation() {
                        if position == FeedPosition::Append
                            && let Some(at) = found.token_of(&observation, sample)
                            && at != i128::from(start)
                        {
                            return Err(Error::OutOfPlace { at, end: start });
                        }
                        log.place(observation, sample, start);
                    }
                    (start, log)
                }
            },
        };
        match at {
            Some(at) => {
                let recorded_end = recorded_end(at, &samples, &found)?;
                source.seek(first_to_send(at, recorded_end, source.filled(), &found))?;
                source.skip_released_before(recorded_end);
            }
            None => source.seek(extent)?,
        }
        let log_due = (log != found).then_some(extent);
        Ok(Feed {
            source,
            samples: samples.into(),
            start,
            log,
            log_due,
            sent_before,
            must_agree_on_times: at.is_none(),
        })
    }

    pub fn samples(&self) -> &Samples {
        &self.samples
    }

    /// Leaves out all samples whose place the cluster has released, even if the log does not show that they were fed.
    pub fn skip_released(&mut self) {
        self.source.skip_released_before(u64::MAX);
    }

    /// The token of the stream that is the first of the samples.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// How many of the samples are left out, because the stream has zeros in their place.
    pub fn tokens_filled(&self) -> u64 {
        let tokens = self.start..self.end();
        let filled = self.source.filled().iter().filter_map(|filled| overlap(filled, &tokens));
        filled.map(|tokens| tokens.end - tokens.start).sum()
    }

    fn end(&self) -> u64 {
        self.samples.tokens().map_or(u64::MAX, |tokens| self.start + tokens)
    }

    pub fn bytes_left(&self) -> Option<u64> {
        self.samples.tokens().map(|_| self.tokens_left() * self.source.shape().bytes() as u64)
    }

    fn tokens_left(&self) -> u64 {
        self.end().saturating_sub(self.source.position())
    }

    /// The other slices' notes are read only after this one is written, so of two feeds that start at once, one sees the other.
    async fn write_log(&mut self) -> Result<()> {
        let earlier = self.source.note().to_owned();
        self.source.mark(&self.log.to_string()).await?;
        let Some(error) = self.misalignment() else { return Ok(()) };
        self.source.mark(&earlier).await?;
        Err(error)
    }

    /// The refusal, if these samples would lie beside those of another time. Scans that lay side by side before this
    /// feed may go on so, since the user has placed them.
    fn misalignment(&self) -> Option<Error> {
        let ours = self.log.scans.last().filter(|_| self.must_agree_on_times)?;
        let rate = self.samples.contents()?.stated.sample_rate;
        let theirs =
            self.source.notes_of_input().iter().flat_map(|it| FeedLog::parse(it).scans).find(|it| {
                overlap(&it.tokens, &ours.tokens).is_some_and(|both| both.start >= self.start)
                    && it.is_aligned_with(ours, rate) == Some(false)
            })?;
        let (at, our_start, their_tokens) = (self.start, ours.tokens.start, theirs.tokens);
        let (ours, theirs) = (ours.time, theirs.time);
        Some(if our_start == their_tokens.start {
            Error::OtherStart { ours, theirs, at }
        } else {
            Error::OtherScan { ours, theirs, at, our_start, their_tokens }
        })
    }

    /// Returns once everything is acknowledged. `rate` is in bytes a second, and `sent` is told of each piece.
    pub async fn run(mut self, rate: Option<f64>, close: bool, mut sent: impl FnMut(u64)) -> Result<()> {
        let (mut due, mut ahead) = (Instant::now(), Bytes::new());
        while self.tokens_left() > 0 {
            let position = self.source.position();
            if self.log_due.take_if(|due| position >= *due).is_some() {
                self.write_log().await?;
            }
            let before_note = self.log_due.map_or(u64::MAX, |due| due - position);
            let count = self.source.frame_rest().min(self.tokens_left()).min(before_note);
            let len = count as usize * self.source.shape().bytes();
            if ahead.len() < len {
                // Small frames are read several at a time, since each read wakes two threads.
                let frames = (self.samples.tokens_a_read() / count.max(1)).max(1);
                let (samples, first) = (self.samples.clone(), position - self.start);
                let tokens = first..first + self.tokens_left().min(frames * count);
                ahead = spawn_blocking(move || samples.read(tokens)).await.expect("reading panicked")?;
            }
            let bytes = ahead.split_to(len);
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
            // A file that ends among the zeros adds nothing, but the next one must still begin after it.
            Some(_) if self.end() <= self.sent_before => self.source.flush().await,
            _ => self.source.mark(&self.log.finished().to_string()).await,
        }
    }
}

/// Where the samples that a slice was given end, in a stream of `extent` tokens of which those in `filled` are zeros.
fn end_of_samples(extent: u64, filled: &[Range<u64>], log: &FeedLog) -> u64 {
    let zeros_from =
        filled.iter().rfold(extent, |end, zeros| if zeros.end == end { zeros.start } else { end });
    log.finished_end().unwrap_or(0).clamp(zeros_from, extent)
}

/// For samples that begin at token `at`: the token up to which the log shows that they are what was being fed. That is
/// beyond `at` only if they begin with the file that was fed last, and in the same place.
fn recorded_end(at: u64, samples: &Samples, log: &FeedLog) -> Result<u64> {
    let Some((tokens, digest)) = log.files().last() else { return Ok(at) };
    let is_recorded = log.end().is_some_and(|end| at.checked_add(tokens) == Some(end))
        && samples.tokens() >= Some(tokens)
        && samples.digest_of_first(tokens)? == digest;
    Ok(if is_recorded { at + tokens } else { at })
}

/// For samples that begin at token `at`. Those that the stream has are sent again, to be compared. But zeros cannot
/// be sent, so they are skipped if nothing before them needs comparing. Otherwise the cluster refuses the feed.
fn first_to_send(at: u64, recorded_end: u64, filled: &[Range<u64>], log: &FeedLog) -> u64 {
    let skips_file = !log.has_unfinished() && filled.last().is_some_and(|zeros| zeros.end > at);
    let first = if skips_file { recorded_end } else { at };
    filled.iter().fold(first, |first, zeros| if zeros.contains(&first) { zeros.end } else { first })
}

/// Refuses a new file whose first token may not belong at `start`.
fn check_appendable(samples: &Samples, log: &FeedLog, start: u64, extent: u64) -> Result<()> {
    if start < extent && log.has_unfinished() && log.end() > Some(start) {
        return Err(Error::UnknownStart { at: start });
    }
    if start > 0 && samples.begins_inside_sample() {
        return Err(Error::BeginsInsideSample);
    }
    Ok(())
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
