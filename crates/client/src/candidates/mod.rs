//! Turns the scores of a burst search into one candidate for each burst. It does no I/O.

mod clusters;
mod excess;

use std::ops::Range;
use std::sync::Arc;

use retune_formats::{DISPERSION_CONSTANT, Stated, Timing};
use retune_graph::{Graph, StreamId};
use retune_stages::chain::BurstSearch;
use serde::Serialize;

use crate::{Client, Delivery, Error, Result, find_output};
use clusters::{Clusters, Hit};
use excess::Excesses;

/// In standard deviations.
pub const DEFAULT_THRESHOLD: f64 = 8.0;
/// That of whitened sums of 64 powers.
const DEFAULT_NOISE: f64 = 6.0;

/// `docs/bursts.md` describes the fields. Those that the program says too little for are `None`.
#[derive(Clone, Debug, Serialize)]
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
    /// The score of one standard deviation.
    sigma: f64,
    min_score: i32,
    clusters: Clusters,
    excesses: Excesses,
    next_output: u64,
}

impl CandidateFinder {
    /// `threshold` is in standard deviations. `noise` is the rms of one whitened channel, if not what the program implies.
    pub async fn new(
        client: &Client,
        output: &str,
        threshold: f64,
        noise: Option<f64>,
    ) -> Result<CandidateFinder> {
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
        let stated = client.statements()?.of_output(output)?;
        let sigma = search.sigma(noise.or(search.noise).unwrap_or(DEFAULT_NOISE));
        let (min_score, clusters) = ((threshold * sigma).ceil() as i32, Clusters::new(search.beams));
        Ok(CandidateFinder {
            graph,
            scores,
            search,
            stated,
            sigma,
            min_score,
            clusters,
            excesses: Excesses::default(),
            next_output: 0,
        })
    }

    /// Takes the next whole tokens of scores, and returns the candidates that no later ones can improve.
    pub fn push(&mut self, delivery: &Delivery) -> Vec<Candidate> {
        let (search, mut found) = (self.search, vec![]);
        let peaks: &[[[u8; 4]; 2]] = delivery.bytes.as_chunks().0.as_chunks().0;
        for (output, token) in (delivery.first..).zip(peaks.chunks(search.beams * search.trials)) {
            let undispersed = token.chunks(search.trials).map(|peaks| i32::from_le_bytes(peaks[0][0]));
            self.excesses.record(
                search.spectrum(output, 0)..search.spectrum(output + 1, 0),
                undispersed.collect(),
                self.sigma,
            );
            for (beam, peaks) in token.chunks(search.trials).enumerate() {
                let hits = peaks.iter().enumerate().filter_map(|(trial, peak)| {
                    let [score, time] = peak.map(i32::from_le_bytes);
                    (score >= self.min_score).then(|| Hit {
                        score,
                        beam,
                        trial,
                        end: search.spectrum(output, time),
                    })
                });
                let hits = hits.filter(|hit| self.excesses.net_score(hit) >= self.min_score);
                self.clusters.add(output, hits.collect());
            }
            self.next_output = output + 1;
            found.extend(self.close_before(search.spectrum(output + 1, 0) - search.trials as i64));
            self.excesses.forget_before(
                search.spectrum(output, 0) - 2 * (search.trials + BurstSearch::MAX_WIDTH) as i64,
            );
        }
        found
    }

    /// The candidates that are left at the end of the stream.
    pub fn finish(&mut self) -> Vec<Candidate> {
        self.close_before(i64::MAX)
    }

    /// The first output that a new finder would need, to give the candidates that this one has yet to.
    pub fn first_needed(&self) -> u64 {
        self.clusters.first_output().unwrap_or(self.next_output)
    }

    /// The most seconds by which a candidate's samples begin before the newest, once it is found. Its sweep may take
    /// `trials` spectra, and its cluster stays open for as many again.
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

    fn close_before(&mut self, start: i64) -> Vec<Candidate> {
        // An excess that begins in the last spectra of an output is seen only in the next.
        let closed = self.clusters.close_before(start).into_iter();
        closed
            .filter(|hit| self.excesses.net_score(hit) >= self.min_score)
            .map(|hit| self.describe(hit))
            .collect()
    }

    fn describe(&self, hit: Hit) -> Candidate {
        let Hit { score, beam, trial, end } = hit;
        let (timing, width) = (Timing::of(&self.graph, self.search.spectra), BurstSearch::width(score));
        let middle = timing.position((end + 1) as f64 - width as f64 / 2.0);
        let first = timing.position((hit.start() + 1 - width as i64) as f64) - self.margin(timing);
        let last = timing.position((end + 1) as f64) + self.margin(timing);
        // The stream may end there.
        let known = self.graph.position_of(self.scores, self.next_output - 1).0 + 1;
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
            snr: (f64::from(score) / self.sigma * 100.0).round() / 100.0,
            samples: first as u64..known.min(last as u64),
        }
    }
}
