//! Decides where a feed's samples belong, or refuses them. It reads their files, and changes nothing.

use std::ops::Range;
use std::sync::Arc;

use retune_formats::{Counter, Observation};
use retune_graph::overlap;

use super::FeedPosition;
use super::digests::Digests;
use crate::record::{FeedLog, File, Hashing, Place, Scan};
use crate::{Error, Failure, Result, Samples};

/// In seconds. A header that gives its time as a Julian date in a double is no more exact.
const TIME_SLACK: f64 = 1e-6;

/// What a slice holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holdings {
    /// How many tokens it has, and which of those are zeros.
    pub extent: u64,
    pub filled: Vec<Range<u64>>,
    pub log: FeedLog,
    pub neighbours: Vec<Neighbour>,
}

/// Another slice of the same input.
#[derive(Clone, Debug)]
pub(crate) struct Neighbour {
    pub log: FeedLog,
    /// Whether it differs from ours only in its antennas or polarisations.
    pub shares_band: bool,
}

impl Holdings {
    /// The token that follows those which the slice was given. Only zeros lie beyond it.
    pub fn end_of_samples(&self) -> u64 {
        let before = |end, zeros: &Range<u64>| if zeros.end == end { zeros.start } else { end };
        self.log.finished_end().unwrap_or(0).clamp(self.filled.iter().rfold(self.extent, before), self.extent)
    }

    /// The same, as the place of what is appended. It fails if the zeros may cover the rest of an interrupted file.
    pub fn next_start(&self) -> Result<u64> {
        let start = self.end_of_samples();
        if start < self.extent && self.log.has_unfinished() && self.log.end() > Some(start) {
            return Err(Error::UnknownStart { at: start });
        }
        Ok(start)
    }
}

#[derive(Debug)]
pub(super) struct Placement {
    /// Where the samples lie in the stream.
    pub tokens: Range<u64>,
    pub first_to_send: u64,
    /// Up to this token, the log or the user says that they are what the stream has.
    pub recorded_end: u64,
    /// The log as it stands while they are being sent.
    pub log: FeedLog,
    /// Their scan, if it must agree with those of the other slices.
    unplaced_scan: Option<Scan>,
}

pub(super) struct Placer {
    samples: Arc<Samples>,
    position: FeedPosition,
    digests: Digests,
    /// The times that the program gives to the input's tokens, if files must agree with them.
    clock: Option<Observation>,
}

impl Placer {
    pub fn new(samples: Arc<Samples>, position: FeedPosition) -> Placer {
        Placer { samples, position, digests: Digests::default(), clock: None }
    }

    pub fn on_clock(self, clock: Option<Observation>) -> Placer {
        Placer { clock, ..self }
    }

    pub fn place(&mut self, held: &Holdings) -> Result<Placement> {
        let at = match self.position {
            FeedPosition::At(at) | FeedPosition::AtSkippingReleased(at) => Some(at),
            FeedPosition::Append | FeedPosition::AppendAgain => None,
        };
        if let Some(at) = at.filter(|&at| at > held.extent) {
            return Err(Error::gap(held.extent, at));
        }
        let (mut log, sent_before) = (held.log.clone(), held.end_of_samples());
        let start = if !self.samples.is_file() {
            log.abandon();
            0
        } else if let Some(start) = self.interrupted_start(held)?.filter(|&it| at.is_none_or(|at| at == it)) {
            start
        } else {
            if self.position == FeedPosition::Append {
                self.check_new(&log, sent_before)?;
            }
            if at.is_none() {
                self.check_appendable(held)?;
            }
            if self.position == FeedPosition::Append {
                self.check_follows(&log, sent_before)?;
            }
            let start = at.unwrap_or(sent_before);
            log.cut_scans(sent_before);
            self.enter(&mut log, start)?;
            start
        };
        let tokens = start..self.samples.tokens().map_or(u64::MAX, |count| start.saturating_add(count));
        let (recorded_end, first_to_send) = match at {
            Some(at) => self.recorded_end(at, &held.log).map(|end| (end, first_to_send(at, end, held)))?,
            None => (0, held.extent),
        };
        if let Some(zeros) = held.filled.iter().find(|it| overlap(it, &(first_to_send..tokens.end)).is_some())
        {
            return Err(Failure::Filled { first: zeros.start, end: zeros.end }.into());
        }
        // A feed that has sent something was compared before it did, or was placed by the user.
        let is_unplaced = at.is_none() && start >= sent_before && self.samples.is_file();
        let unplaced_scan = log.scans().last().filter(|it| is_unplaced && it.tokens.end > start).cloned();
        let skips_released = matches!(self.position, FeedPosition::AtSkippingReleased(_));
        let recorded_end = if skips_released { u64::MAX } else { recorded_end };
        let placement = Placement { tokens, first_to_send, recorded_end, log, unplaced_scan };
        placement.check_beside(&held.neighbours)?;
        // Beyond sample 0, `--at` and `--again` are how the user puts files where their time does not.
        if start >= sent_before && (start == 0 || self.position == FeedPosition::Append) {
            self.check_time(&placement)?;
        }
        Ok(placement)
    }

    /// Refuses files that begin a scan at another time than the program gives to their place.
    fn check_time(&self, Placement { tokens, log, .. }: &Placement) -> Result<()> {
        let scan = log.scans().last().filter(|it| self.samples.is_file() && it.tokens.start == tokens.start);
        let Some((clock, scan)) = self.clock.zip(scan) else { return Ok(()) };
        let (ours, programs) = (scan.timestamp(), clock.time(tokens.start as f64));
        if ours.duration_since(programs).as_secs_f64().abs() <= TIME_SLACK.max(0.5 / clock.sample_rate) {
            return Ok(());
        }
        Err(Error::OtherTime { ours, programs, at: tokens.start })
    }

    /// What the log says of putting the samples at `start`, if it knows their observation.
    fn judge(&self, log: &FeedLog, start: u64) -> Option<Place> {
        self.counters().into_iter().flatten().find_map(|it| log.judge(&it, start))
    }

    /// The files' own counter, and that of their observation's tokens. A log of cluster version 29 has only the second.
    fn counters(&self) -> [Option<Counter>; 2] {
        let Some(contents) = self.samples.contents().filter(|it| it.tokens > 0) else { return [None, None] };
        let of_tokens =
            |(observation, tokens_after)| Counter { observation, tokens_after, ..Counter::default() };
        [contents.counter.clone(), contents.place.clone().map(of_tokens)]
    }

    /// Where the samples begin, if theirs is the feed that has not finished.
    fn interrupted_start(&mut self, Holdings { log, extent, .. }: &Holdings) -> Result<Option<u64>> {
        let Some((start, &file)) = log.unfinished_start().zip(log.files().last()) else { return Ok(None) };
        // A dead antenna's files differ only in their headers.
        let is_same =
            start <= *extent && self.judge(log, start).is_none_or(|it| it == Place::Fits) && self.is(file)?;
        Ok(is_same.then_some(start))
    }

    fn is(&mut self, file: File) -> Result<bool> {
        Ok(self.samples.tokens() == Some(file.tokens) && self.digests.begins_with(&self.samples, file)?)
    }

    /// Refuses files that the log has, unless their headers put them at `start`.
    fn check_new(&mut self, log: &FeedLog, start: u64) -> Result<()> {
        if self.judge(log, start) == Some(Place::Fits) {
            return Ok(());
        }
        for &file in log.files() {
            if self.is(file)? {
                return Err(Error::AlreadyFed);
            }
        }
        // A file that has grown begins with the whole of an earlier one.
        for &file in log.files().iter().filter(|it| it.tokens > 0) {
            if self.digests.begins_with(&self.samples, file)? {
                return Err(Error::PartlyFed { tokens: file.tokens });
            }
        }
        Ok(())
    }

    /// Refuses files that may belong elsewhere than at `start`, or may be among those that the log has dropped.
    fn check_follows(&self, log: &FeedLog, start: u64) -> Result<()> {
        let began = self.samples.contents().and_then(|it| it.stated.start).map(|it| it.as_nanosecond());
        match self.judge(log, start) {
            Some(Place::Elsewhere(at)) => Err(Error::OutOfPlace { at, end: start }),
            Some(Place::Unknown) => Err(Error::UnknownGap { at: start }),
            None if log.may_have_forgotten(began) => Err(Error::ForgottenFiles { at: start }),
            Some(Place::Fits) | None => Ok(()),
        }
    }

    /// Refuses a new file whose first token may not belong after the slice's last.
    fn check_appendable(&self, held: &Holdings) -> Result<()> {
        let start = held.next_start()?;
        let threads = self.samples.threads();
        if held.log.has_other_threads(&threads) {
            return Err(Error::OtherThreads { threads, at: start });
        }
        if start > 0 && self.samples.begins_inside_sample() {
            return Err(Error::BeginsInsideSample);
        }
        Ok(())
    }

    /// Enters the files in the log, as begun at `start`.
    fn enter(&mut self, log: &mut FeedLog, start: u64) -> Result<()> {
        let (count, [own, of_tokens]) = (self.samples.tokens().unwrap_or(0), self.counters());
        log.begin(self.digests.of_first(&self.samples, count, Hashing::Whole)?, start);
        log.set_threads(&self.samples.threads());
        // A short file may not show its own time, but one that continues its observation continues that scan.
        let (end, fits) = (start.saturating_add(count), self.judge(log, start) == Some(Place::Fits));
        let continued = log.scans().last().filter(|it| fits && it.tokens.end == start && it.rate.is_some());
        let continued = continued.map(|it| Scan { tokens: it.tokens.start..end, ..it.clone() });
        if let Some(scan) = continued.or_else(|| self.samples.scan(start..end)) {
            log.add_scan(scan);
        }
        if let Some(counter) = own.or(of_tokens) {
            log.place(&counter, start);
        }
        Ok(())
    }

    /// For samples that begin at token `at`: the token up to which the log shows that they are what was being fed.
    /// That is beyond `at` only if they begin with the file that was fed last, and in the same place.
    fn recorded_end(&mut self, at: u64, log: &FeedLog) -> Result<u64> {
        let Some(&file) = log.files().last() else { return Ok(at) };
        let is_recorded = log.end().is_some_and(|end| at.checked_add(file.tokens) == Some(end))
            && self.digests.begins_with(&self.samples, file)?;
        Ok(if is_recorded { at + file.tokens } else { at })
    }
}

impl Placement {
    /// Refuses samples that would lie beside those of another time or band, or of a time that is no longer known.
    pub fn check_beside(&self, neighbours: &[Neighbour]) -> Result<()> {
        let (at, Some(ours)) = (self.tokens.start, &self.unplaced_scan) else { return Ok(()) };
        for Neighbour { log, shares_band } in neighbours {
            if overlap(&log.forgotten_scans(), &self.tokens).is_some() {
                return Err(Error::ForgottenScans { at });
            }
            for theirs in log.scans() {
                let Some(both) = overlap(&theirs.tokens, &ours.tokens) else { continue };
                // Scans that disagreed before this feed may go on so, since the user has placed them.
                let (earlier, new) = (both.start..at.min(both.end), both.start.max(at)..both.end);
                if theirs.contradicts(ours, new) && !theirs.contradicts(ours, earlier.clone()) {
                    return Err(other_time(ours, theirs, both.start, at));
                }
                if *shares_band && earlier.is_empty() && ours.band.contradicts(&theirs.band) {
                    return Err(Error::OtherBand {
                        ours: ours.band.to_string(),
                        theirs: theirs.band.to_string(),
                        at,
                    });
                }
            }
        }
        Ok(())
    }
}

/// The refusal of scans that disagree, and lie side by side from token `first` on.
fn other_time(ours: &Scan, theirs: &Scan, first: u64, at: u64) -> Error {
    let (our_start, their_tokens) = (ours.tokens.start, theirs.tokens.clone());
    let rates = ours.rate.zip(theirs.rate).filter(|_| ours.agrees_at(theirs, first) == Some(true));
    let (ours, theirs) = (ours.timestamp(), theirs.timestamp());
    match rates {
        Some((ours, theirs)) => Error::OtherRate { ours, theirs, at },
        None if our_start == their_tokens.start => Error::OtherStart { ours, theirs, at },
        None => Error::OtherScan { ours, theirs, at, our_start, their_tokens },
    }
}

/// For samples that begin at token `at`. Those that the stream has are sent again, to be compared. But zeros cannot
/// be sent, so they are skipped if nothing before them needs comparing.
fn first_to_send(at: u64, recorded_end: u64, Holdings { filled, log, .. }: &Holdings) -> u64 {
    let skips_file = !log.has_unfinished() && filled.last().is_some_and(|zeros| zeros.end > at);
    let first = if skips_file { recorded_end } else { at };
    filled.iter().fold(first, |first, zeros| if zeros.contains(&first) { zeros.end } else { first })
}
