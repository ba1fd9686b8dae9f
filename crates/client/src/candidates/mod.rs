//! Turns the scores of a burst search into one candidate for each burst.

mod coverage;
mod excess;
mod hit;
mod masks;
mod sifter;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use retune_formats::{DISPERSION_CONSTANT, Stated, Timing};
use retune_graph::{Graph, Position, StreamId};
use retune_stages::chain::{BurstSearch, ChannelNoise};
use serde::{Deserialize, Serialize};

use crate::{Client, Delivery, Error, Result, find_output};
use hit::{Hit, SLACK};
use masks::Masks;
pub use sifter::FinderState;
use sifter::Sifter;

/// In standard deviations.
pub const DEFAULT_THRESHOLD: f64 = 8.0;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CandidateOptions {
    /// In standard deviations.
    pub threshold: f64,
    /// The rms of one whitened channel, if not what the program implies.
    pub noise: Option<f64>,
    /// Whether to accept a `boxcar` whose blocks are so long that one burst can hide another.
    pub long_blocks: bool,
}

impl Default for CandidateOptions {
    fn default() -> CandidateOptions {
        CandidateOptions { threshold: DEFAULT_THRESHOLD, noise: None, long_blocks: false }
    }
}

/// `docs/bursts.md` describes the fields. Those that the program says too little for are `None`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub beam: usize,
    pub trial: usize,
    pub dm: Option<f64>,
    pub time: i64,
    pub sample: u64,
    pub utc: Option<String>,
    pub width: usize,
    pub score: i32,
    pub snr: f64,
    /// The positions of its whole sweep, with a margin.
    pub samples: Range<u64>,
}

pub struct CandidateFinder {
    graph: Arc<Graph>,
    scores: StreamId,
    search: BurstSearch,
    stated: Stated,
    sifter: Sifter,
    masks: Masks,
    is_noise_given: bool,
}

impl CandidateFinder {
    pub async fn new(client: &Client, output: &str, options: CandidateOptions) -> Result<CandidateFinder> {
        let CandidateOptions { threshold, noise, long_blocks } = options;
        if !noise.into_iter().chain([threshold]).all(|it| it > 0.0 && it.is_finite()) {
            return Err(Error::Invalid("the threshold and the noise must be numbers above zero".into()));
        }
        let graph = client.graph().await?;
        let scores = graph.outputs[find_output(&graph, output)?.0].stream;
        let search = BurstSearch::of(&graph, scores).ok_or_else(|| {
            Error::Invalid(format!(
                "`{output}` holds no scores: those come from a `boxcar` that reads a `dedisperse`"
            ))
        })?;
        if search.block > BurstSearch::MAX_WIDTH && !long_blocks {
            return Err(Error::Invalid(format!(
                "`{}` keeps one score of each trial for {} spectra, so a burst can hide another; \
                 give it `block = {}`, or accept such misses with --long-blocks",
                graph[scores].name,
                search.block,
                BurstSearch::MAX_WIDTH
            )));
        }
        let stated = client.statements()?.of_output(output)?;
        let noise = match (ChannelNoise::of(&graph, search.spectra), noise) {
            (Ok(implied), rms) => ChannelNoise { rms: rms.unwrap_or(implied.rms), ..implied },
            (Err(_), Some(rms)) => ChannelNoise::white(rms),
            (Err(stage), None) => {
                return Err(Error::Invalid(format!(
                    "the noise after `{stage}` cannot be worked out from the program; \
                     give the rms of one channel of `{}` with --noise",
                    graph[search.spectra].name
                )));
            }
        };
        let sifter = Sifter::new(search, search.snr_scale(noise), threshold);
        let (masks, is_noise_given) = (Masks::new(client, search.spectra).await?, options.noise.is_some());
        Ok(CandidateFinder { graph, scores, search, stated, sifter, masks, is_noise_given })
    }

    /// Takes the next whole tokens of scores, and returns the candidates that no later ones can improve.
    pub async fn push(&mut self, delivery: &Delivery) -> Result<Vec<Candidate>> {
        let (tokens, mut found) = (delivery.bytes.chunks(self.graph[self.scores].shape.bytes()), vec![]);
        let seen = self.next_output().saturating_sub(delivery.first);
        for (output, token) in (delivery.first..).zip(tokens).skip(seen as usize) {
            self.follow_masks(self.search.spectrum(output + 1, 0)).await?;
            let hits = self.sifter.push(output, token);
            found.extend(hits.into_iter().map(|hit| self.describe(hit)));
        }
        Ok(found)
    }

    /// The first token of scores that it has not taken.
    pub fn next_output(&self) -> u64 {
        self.sifter.next_output()
    }

    pub fn state(&self) -> FinderState {
        self.sifter.state()
    }

    /// Goes on from another finder of the same scores. [`Self::push`] skips the tokens which that one took.
    pub fn restore(&mut self, state: FinderState) {
        self.sifter.restore(state);
    }

    /// Tells the sifter of the masks that take effect before this spectrum.
    async fn follow_masks(&mut self, end: i64) -> Result<()> {
        for (from, parts) in self.masks.changes_before(end).await? {
            match parts {
                Some(parts) => self.sifter.mask(from, &parts),
                None if self.is_noise_given => {}
                None => {
                    return Err(Error::Invalid(format!(
                        "what a mask leaves of the noise cannot be worked out from the program; \
                         give the rms of one channel of `{}` with --noise",
                        self.graph[self.search.spectra].name
                    )));
                }
            }
        }
        Ok(())
    }

    /// The candidates that it has yet to return, should the stream end here.
    pub fn pending(&self) -> Vec<Candidate> {
        self.sifter.pending().into_iter().map(|hit| self.describe(hit)).collect()
    }

    /// Whether the scores have gone so far past a pending candidate that it is a peak, and not the flank of one.
    pub fn has_peaked(&self, candidate: &Candidate) -> bool {
        candidate.time + 2 * SLACK < self.search.spectrum(self.sifter.next_output(), 0)
    }

    /// The input from here on makes the samples of the candidates that are yet to come, and the scores that decide them.
    pub fn first_needed(&self) -> Position {
        let timing = Timing::of(&self.graph, self.search.spectra);
        Position((timing.position(self.sifter.first_needed() as f64) - self.margin(timing)) as u64)
    }

    pub fn scores(&self) -> StreamId {
        self.scores
    }

    /// The inputs that the scores are made from.
    pub fn inputs(&self) -> Vec<usize> {
        let (graph, mut upstream, mut unvisited) = (&self.graph, BTreeSet::new(), vec![self.scores]);
        while let Some(stream) = unvisited.pop() {
            if let (true, Some(stage)) = (upstream.insert(stream), graph.writer(stream)) {
                unvisited.extend(graph[stage].reads.iter().map(|read| read.stream));
            }
        }
        (0..graph.inputs.len()).filter(|&input| upstream.contains(&graph.inputs[input].stream)).collect()
    }

    /// The most seconds by which a candidate's samples begin before the newest, once it is found. Its sweep may take
    /// `trials` spectra, and it stays open for as many again.
    pub fn lookback_seconds(&self) -> Option<f64> {
        let BurstSearch { trials, block, spectra, .. } = self.search;
        let timing = Timing::of(&self.graph, spectra);
        let positions =
            2.0 * (trials + block + BurstSearch::MAX_WIDTH) as f64 * timing.step + self.margin(timing);
        Some(positions / self.stated.sample_rate?)
    }

    /// The positions by which a sweep may reach beyond its spectra: the filter's window, and the error of a trial.
    fn margin(&self, timing: Timing) -> f64 {
        (timing.first - self.graph.life(self.scores).from.0 as f64).abs() + 4.0 * timing.step
    }

    fn describe(&self, hit: Hit) -> Candidate {
        let Hit { score, snr, beam, trial, end, .. } = hit;
        let (timing, width) = (Timing::of(&self.graph, self.search.spectra), BurstSearch::width(score));
        let middle = timing.position((end + 1) as f64 - width as f64 / 2.0);
        let first = timing.position((hit.start() + 1 - width as i64) as f64) - self.margin(timing);
        let last = timing.position((end + 1) as f64) + self.margin(timing);
        // The stream may end there.
        let known = self.graph.position_of(self.scores, self.sifter.next_output() - 1).0 + 1;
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
            score,
            snr: (snr * 100.0).round() / 100.0,
            samples: first as u64..known.min(last as u64),
        }
    }
}
