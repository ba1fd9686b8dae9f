//! Turns the events of a `bursts` stage into one candidate for each burst.
//!
//! A token holds the events of its own window and of the one before. So its candidates follow from that token alone,
//! and a reader that starts at any token gives those of an unbroken one.

mod merge;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use retune_formats::{DISPERSION_CONSTANT, Stated, Timing};
use retune_graph::{Graph, Position, StreamId};
use retune_protocol::Touch;
use retune_stages::chain::{BurstSearch, Event, EventKind};
use serde::{Deserialize, Serialize};

use crate::{Client, Delivery, Error, Result, find_output};
use merge::{Sighting, merge};

/// In standard deviations.
pub const DEFAULT_THRESHOLD: f64 = 8.0;
/// A burst is judged by the first window that goes on for so many spectra after it, which show whether it has ended.
const LOOKAHEAD: i64 = BurstSearch::MAX_WIDTH as i64;
/// Two windows may place a burst a little differently. So that it cannot fall between them, each looks back so many
/// spectra into the turn of the one before.
const OVERLAP: i64 = LOOKAHEAD / 2;
const HOP: i64 = BurstSearch::HOP as i64;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CandidateOptions {
    /// In standard deviations.
    pub threshold: f64,
}

impl Default for CandidateOptions {
    fn default() -> CandidateOptions {
        CandidateOptions { threshold: DEFAULT_THRESHOLD }
    }
}

/// `docs/bursts.md` describes the fields. Those that the program says too little for are `None`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Candidate {
    pub beam: usize,
    pub trial: usize,
    pub dm: Option<f64>,
    pub time: i64,
    pub sample: u64,
    pub utc: Option<String>,
    pub width: usize,
    pub snr: f64,
    /// The positions of its whole sweep, with a margin.
    pub samples: Range<u64>,
}

/// A window that held more than the stage had rounds to explain, so that a burst in it may have been missed.
#[derive(Clone, Debug, PartialEq)]
pub struct CrowdedWindow {
    /// The spectra whose bursts it was to judge.
    pub spectra: Range<i64>,
    pub beams: usize,
    /// Of the greatest excess that was left.
    pub snr: f32,
}

/// What some tokens of events came to.
#[derive(Default)]
pub struct Findings {
    pub candidates: Vec<Candidate>,
    pub crowded: Vec<CrowdedWindow>,
}

pub struct CandidateFinder {
    graph: Arc<Graph>,
    events: StreamId,
    search: BurstSearch,
    stated: Stated,
    threshold: f64,
    next_output: u64,
    /// The bursts that have ended in the newest window, but are the next one's to judge.
    pending: Vec<Sighting>,
    /// Those of them that were returned all the same.
    early: Vec<Sighting>,
}

impl CandidateFinder {
    pub async fn new(client: &Client, output: &str, options: CandidateOptions) -> Result<CandidateFinder> {
        let CandidateOptions { threshold } = options;
        if !(threshold >= BurstSearch::FLOOR && threshold.is_finite()) {
            let floor = BurstSearch::FLOOR;
            return Err(Error::Invalid(format!(
                "the threshold must be at least {floor}, since `bursts` fits nothing fainter"
            )));
        }
        let graph = client.graph().await?;
        let events = graph.outputs[find_output(&graph, output)?.0].stream;
        let search = BurstSearch::of(&graph, events).ok_or_else(|| no_search(&graph, output, events))?;
        let stated = client.statements()?.of_output(output)?;
        // The view tells which samples the nodes hold, so it must still come if the way to the leader is cut.
        client.allow_detours();
        Ok(CandidateFinder {
            graph,
            events,
            search,
            stated,
            threshold,
            next_output: 0,
            pending: vec![],
            early: vec![],
        })
    }

    /// Takes the next whole tokens of events. Withheld ones judge nothing, so what was left to them is returned as it was seen.
    pub fn push(&mut self, delivery: &Delivery) -> Findings {
        let (tokens, mut found) =
            (delivery.bytes.chunks(self.graph[self.events].shape.bytes()), Findings::default());
        if delivery.touch == Some(Touch::Withheld) {
            found.candidates = self.take_pending(Position(u64::MAX));
            self.early.clear();
            self.next_output = delivery.first + delivery.count;
            return found;
        }
        for (output, token) in (delivery.first..).zip(tokens) {
            self.next_output = output + 1;
            let [newest, before] = self.search.events(output, token).map(|events| {
                Vec::from_iter(events.into_iter().map(|(beam, event)| Sighting { beam, event }))
            });
            let end = self.search.window_end(output);
            found.crowded.extend(self.crowding(&newest, end));
            let [newest, mut known] =
                [newest, before].map(|it| merge(&it, self.search.beams, self.threshold));
            known.retain(|it| turn(end - HOP).contains(&it.event.time));
            known.append(&mut self.early);
            let (due, later): (Vec<_>, _) = newest
                .into_iter()
                .filter(|it| it.event.time >= turn(end).start && !known.iter().any(|old| old.is_same_as(it)))
                .partition(|it| turn(end).contains(&it.event.time));
            found.candidates.extend(due.iter().map(|it| self.describe(it)));
            self.pending = later;
            self.pending.retain(|it| it.event.time + it.event.width as i64 / 4 + 2 < end);
        }
        found
    }

    fn crowding(&self, all: &[Sighting], end: i64) -> Option<CrowdedWindow> {
        let is_telling =
            |it: &&Event| it.kind == EventKind::Unfinished && f64::from(it.snr) >= self.threshold;
        let snrs = Vec::from_iter(all.iter().map(|it| &it.event).filter(is_telling).map(|it| it.snr));
        let spectra = (end - LOOKAHEAD - HOP).max(0)..end - LOOKAHEAD;
        Some(CrowdedWindow { spectra, beams: snrs.len(), snr: snrs.into_iter().reduce(f32::max)? })
    }

    /// The candidates that the next token would judge, if their samples begin before `position`. It is for when that
    /// token will not come, or comes too late for those samples. They are not returned again.
    pub fn take_pending(&mut self, position: Position) -> Vec<Candidate> {
        let (taken, left): (Vec<_>, _) =
            self.pending.iter().partition(|it| self.describe(it).samples.start < position.0);
        self.pending = left;
        self.early.extend(&taken);
        taken.iter().map(|it| self.describe(it)).collect()
    }

    /// No candidate that is yet to come has samples before this.
    pub fn first_needed(&self) -> Position {
        let timing = Timing::of(&self.graph, self.search.spectra);
        let first = self.first_spectrum(self.search.window_end(self.next_output));
        Position((timing.position(first as f64) - self.margin(timing)) as u64)
    }

    /// The earliest at which a burst begins, if the window with this end judges it.
    fn first_spectrum(&self, end: i64) -> i64 {
        turn(end).start - (self.search.trials + BurstSearch::MAX_WIDTH) as i64
    }

    pub fn events(&self) -> StreamId {
        self.events
    }

    /// The inputs that the events are made from.
    pub fn inputs(&self) -> Vec<usize> {
        let (graph, mut upstream, mut unvisited) = (&self.graph, BTreeSet::new(), vec![self.events]);
        while let Some(stream) = unvisited.pop() {
            if let (true, Some(stage)) = (upstream.insert(stream), graph.writer(stream)) {
                unvisited.extend(graph[stage].reads.iter().map(|read| read.stream));
            }
        }
        (0..graph.inputs.len()).filter(|&input| upstream.contains(&graph.inputs[input].stream)).collect()
    }

    /// The most seconds by which a candidate's samples begin before the newest, once it is found.
    pub fn lookback_seconds(&self) -> Option<f64> {
        let timing = Timing::of(&self.graph, self.search.spectra);
        let positions = -self.first_spectrum(0) as f64 * timing.step + self.margin(timing);
        Some(positions / self.stated.sample_rate?)
    }

    /// The positions by which a sweep may reach beyond its spectra: the filter's window, and the error of a trial.
    fn margin(&self, timing: Timing) -> f64 {
        (timing.first - self.graph.life(self.events).from.0 as f64).abs() + 4.0 * timing.step
    }

    fn describe(&self, sighting: &Sighting) -> Candidate {
        let Sighting { beam, event: Event { snr, time: end, trial, width, .. } } = *sighting;
        let timing = Timing::of(&self.graph, self.search.spectra);
        let middle = timing.position((end + 1) as f64 - width as f64 / 2.0);
        let first = timing.position((end + 1 - (trial + width) as i64) as f64) - self.margin(timing);
        let last = timing.position((end + 1) as f64) + self.margin(timing);
        // The stream may end there.
        let known = self.graph.position_of(self.events, self.next_output - 1).0 + 1;
        let dm = self.search.band.zip(self.stated.sample_rate).map(|([highest, lowest], rate)| {
            trial as f64 * timing.step / rate / (DISPERSION_CONSTANT * (lowest.powi(-2) - highest.powi(-2)))
        });
        let observation = self.stated.start.and_then(|start| self.stated.observation(start).ok());
        Candidate {
            beam,
            trial,
            dm,
            time: end,
            sample: middle as u64,
            utc: observation.map(|it| it.time(middle).to_string()),
            width,
            snr: (f64::from(snr) * 100.0).round() / 100.0,
            samples: first as u64..known.min(last as u64),
        }
    }
}

/// The times of the bursts that are judged by the window with this end.
fn turn(end: i64) -> Range<i64> {
    end - LOOKAHEAD - HOP - OVERLAP..end - LOOKAHEAD
}

fn no_search(graph: &Graph, output: &str, stream: StreamId) -> Error {
    Error::Invalid(match BurstSearch::lines_in_place_of(graph, stream) {
        Some(lines) => format!(
            "`{output}` comes from a `boxcar`, whose scores cannot tell a burst from a change of level. \
             Put these lines in place of the program's `whiten`, `dedisperse` and `boxcar`, with any `mask` and `lag` that those had. \
             Then make \"bursts\" the output, and run `retune replace` or `retune submit`:\n\n{lines}"
        ),
        None => format!("`{output}` holds no events of a burst search: those come from a `bursts` stage"),
    })
}

#[cfg(test)]
mod tests {
    use retune_protocol::Epoch;

    use super::*;

    #[test]
    fn a_burst_that_was_left_to_a_withheld_token_is_returned() {
        let sizes = [("antennas", 8), ("channels", 64), ("beams", 8), ("integrate", 16), ("trials", 200)];
        let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/frb.toml");
        let loaded = retune_stages::load(program, sizes.map(|(name, it)| (name.into(), it.to_string())));
        let graph = Arc::new(loaded.unwrap().graph);
        let events = graph.outputs[0].stream;
        let mut finder = CandidateFinder {
            search: BurstSearch::of(&graph, events).unwrap(),
            graph: graph.clone(),
            events,
            stated: Stated::default(),
            threshold: DEFAULT_THRESHOLD,
            next_output: 0,
            pending: vec![],
            early: vec![],
        };
        let mut push = |first, event: [f32; 5], touch| {
            let mut bytes = event.map(f32::to_le_bytes).concat();
            bytes.resize(graph[events].shape.bytes(), 0);
            let found =
                finder.push(&Delivery { first, count: 1, bytes: bytes.into(), epoch: Epoch(1), touch });
            Vec::from_iter(found.candidates.iter().map(|it| it.time))
        };
        let sweep = [1.0, 150.0, -60.0, 60.0, 2.0];
        assert!(push(3, sweep, None).is_empty());
        assert_eq!(push(4, [0.0; 5], Some(Touch::Withheld)), [4 * HOP - 60]);
        assert!(push(5, [0.0; 5], None).is_empty());
    }
}
