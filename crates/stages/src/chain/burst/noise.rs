//! The noise that a burst search sees, worked out from the stages before it.

use std::collections::BTreeMap;

use retune_graph::{Graph, Statistics, StreamId, Writer};

use super::whiten::{MAX_EXCESS, MEAN_LEVEL, Whiten};
use crate::chain::kernels::downcast;

/// How many powers are taken to be in each channel, if the program is fed spectra.
const FED_POWERS: f64 = 64.0;

/// The noise in one channel that `dedisperse` reads.
#[derive(Clone, Copy, Debug)]
pub struct ChannelNoise {
    /// Powers are skewed, so clipping takes it below zero.
    pub mean: f64,
    pub rms: f64,
    /// Between any two spectra of a block, since `whiten` divides both by the same uncertain mean.
    pub correlation: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Distribution {
    /// Sums of so many elements of an input.
    Fed(f64),
    /// Sums of so many powers.
    Powers(f64),
    /// Sums of `terms` such sums, each whitened first.
    Whitened { powers: f64, block: usize, terms: f64 },
}

impl ChannelNoise {
    /// With no mean and no correlation.
    pub fn white(rms: f64) -> ChannelNoise {
        ChannelNoise { mean: 0.0, rms, correlation: 0.0 }
    }

    /// Fails with the name of a stage whose effect on noise is unknown.
    pub fn of(graph: &Graph, spectra: StreamId) -> Result<ChannelNoise, &str> {
        Ok(match distribution(graph, spectra, &mut BTreeMap::new())? {
            // With no `whiten`, the program is fed whitened spectra.
            Distribution::Fed(terms) => {
                ChannelNoise::white(f64::from(MEAN_LEVEL) * (terms / FED_POWERS).sqrt())
            }
            Distribution::Powers(_) => return Err(&graph[spectra].name),
            Distribution::Whitened { powers, block, terms } => {
                let one = ChannelNoise::whitened(powers, block);
                ChannelNoise { mean: one.mean * terms, rms: one.rms * terms.sqrt(), ..one }
            }
        })
    }

    /// What `whiten` makes of sums of so many powers, by integrating over their gamma distribution.
    pub fn whitened(powers: f64, block: usize) -> ChannelNoise {
        let (level, clip, density) = (f64::from(MEAN_LEVEL), f64::from(MAX_EXCESS), gamma(powers));
        let expect = |of: &dyn Fn(f64) -> f64| density.iter().map(|&(x, weight)| of(x) * weight).sum::<f64>();
        // A power counts as at most twice the divisor, so that settles below the true mean.
        let divisor = (0..16).fold(1.0, |divisor, _| expect(&|x| x.min(2.0 * divisor)));
        let error = (expect(&|x| (x.min(2.0 * divisor) / divisor - 1.0).powi(2)) / block as f64).sqrt();
        // Two divisors that have its mean and spread stand for all.
        let [low, high] = [-error, error].map(|error| {
            let excess = |x: f64| (x * level / (divisor * (1.0 + error)) - level).clamp(-clip, clip);
            (expect(&excess), expect(&|x| excess(x).powi(2)))
        });
        let (mean, rounding) = (low.0.midpoint(high.0), 1.0 / 12.0);
        let variance = low.1.midpoint(high.1) - mean * mean + rounding;
        ChannelNoise { mean, rms: variance.sqrt(), correlation: (low.0 - mean).powi(2) / variance }
    }

    /// The mean and the standard deviation of a sum over so many channels and spectra.
    pub(super) fn of_sum(&self, channels: usize, width: usize) -> (f64, f64) {
        let terms = (channels * width) as f64;
        (self.mean * terms, self.rms * (terms * (1.0 + self.correlation * (width - 1) as f64)).sqrt())
    }
}

/// Points and weights of the gamma distribution with this shape and a mean of 1, evenly spaced in the logarithm.
fn gamma(shape: f64) -> Vec<(f64, f64)> {
    let logarithms = (-1000..500).map(|step| f64::from(step) * 0.015 / shape.sqrt());
    let points = Vec::from_iter(logarithms.map(|it| (it.exp(), (shape * (it - it.exp_m1())).exp())));
    let total: f64 = points.iter().map(|(_, weight)| weight).sum();
    points.into_iter().map(|(x, weight)| (x, weight / total)).collect()
}

/// `known` keeps a graph with many paths from being walked along each.
fn distribution<'a>(
    graph: &'a Graph,
    stream: StreamId,
    known: &mut BTreeMap<StreamId, Distribution>,
) -> Result<Distribution, &'a str> {
    let stage = match (known.get(&stream), graph[stream].writer) {
        (Some(&known), _) => return Ok(known),
        (_, Writer::Input(_)) => return Ok(Distribution::Fed(1.0)),
        (_, Writer::Stage(stage) | Writer::State(stage)) => &graph[stage],
    };
    let write = stage.writes.iter().find(|it| it.stream == stream).filter(|_| stage.on_loop.is_none());
    let statistics = write.ok_or(&*stage.name)?.lineage.statistics;
    let mut read = || {
        let all = stage.reads.iter().map(|read| distribution(graph, read.stream, known));
        let all = all.collect::<Result<Vec<_>, _>>()?;
        all.first().copied().filter(|first| all.iter().all(|it| it == first)).ok_or(&*stage.name)
    };
    let powers = |read| match read {
        Distribution::Fed(terms) => Ok(terms * FED_POWERS),
        Distribution::Powers(powers) => Ok(powers),
        Distribution::Whitened { .. } => Err(&*stage.name),
    };
    let written = match (statistics, downcast::<Whiten>(&*stage.op)) {
        (_, Some(&Whiten { block, .. })) => {
            Distribution::Whitened { powers: powers(read()?)?, block, terms: 1.0 }
        }
        (Statistics::Unknown, _) => return Err(&stage.name),
        (Statistics::Kept, _) => read()?,
        (Statistics::Powers(count), _) => Distribution::Powers(count as f64),
        (Statistics::ScaledSum(count), _) => Distribution::Powers(powers(read()?)? * count as f64),
        (Statistics::Sum(count), _) => {
            let mut sum = read()?;
            let (Distribution::Fed(terms)
            | Distribution::Powers(terms)
            | Distribution::Whitened { terms, .. }) = &mut sum;
            *terms *= count as f64;
            sum
        }
    };
    known.insert(stream, written);
    Ok(written)
}
