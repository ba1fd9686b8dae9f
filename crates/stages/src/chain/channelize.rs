//! The polyphase filter bank: a filter folds `taps` stretches of samples into one, and an FFT splits that.

use std::f64::consts::PI;
use std::sync::{Arc, OnceLock};

use bytemuck::{cast_slice, cast_slice_mut, pod_collect_to_vec};
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Shape, Site};

use super::encoding::Encoding;
use super::feeds::{self, POL};
use super::radix2::{butterfly, in_round, reversed, sum_and_difference, twiddles};
use super::tracking::{self, DelayModel};
use super::{Complex, Variant};

/// A user's coefficients are held within this, so that no spectrum can overflow.
const MAX_COEFFICIENT: f32 = (1u128 << 64) as f32;

pub fn channelize(site: &Site) -> Result<Definition, Diagnostic> {
    let [samples] = site.expect_reads()?;
    let (encoding, pols) = (Encoding::of(site)?, feeds::expect_pols(site)?);
    let antennas = match pols {
        1 => site.expect_token(0, samples.shape.elem, &["antenna"])?[0],
        _ => site.expect_token(0, samples.shape.elem, &["antenna", POL])?[0],
    };
    let (channels, taps): (usize, usize) = (site.get("channels")?, site.get("taps")?);
    if !channels.is_power_of_two() {
        let above = channels.next_power_of_two();
        let help = format!("use {} or {above}", above / 2);
        return Err(site.argument_error("channels", "the number of channels must be a power of two", help));
    }
    // `max_delay` turns tracking on, which kept over 99.6% of the ideal power through an hour. Off because it
    // needs a table of delays, and leaves 88% of the speed. Turn it on for beams that follow the sky. See
    // journal/real-sky.md.
    let (pop, max_delay) = (channels * encoding.tokens_per_pair(), site.optional::<usize>("max_delay")?);
    let peek = pop * taps + 2 * max_delay.unwrap_or(0);
    let negative_channels = if encoding.is_real() { 0 } else { channels / 2 };
    let tracking =
        max_delay.map(|max_delay| tracking::Geometry { pop, peek, max_delay, negative_channels, start: 0.0 });
    // `filter` gives channels a shape of your own, at no measurable cost in speed. Off because the built-in
    // one needs no table. Turn it on to match another instrument, or to change the filter in a run. See
    // journal/real-sky.md.
    let (has_filter_table, coefficients) = (site.has("filter"), OnceLock::new());

    let op =
        Channelize { antennas, pols, channels, taps, encoding, has_filter_table, tracking, coefficients };
    let samples_per_tap = op.samples_per_tap();
    let mut definition = Definition::new(op)
        .read(pop as u64, peek as u64)
        .write(1, feeds::spectrum(Elem::Cf32, "antenna", [antennas, pols, channels]))
        .independent(["antenna"]);
    if has_filter_table {
        definition = definition
            .table("filter", Shape::new(Elem::F32, &[("coefficient", samples_per_tap * taps)]))
            .default_contents(move || cast_slice(&windowed_sinc(samples_per_tap, taps)).to_vec());
    }
    if tracking.is_some() {
        definition = definition
            .table("delays", Shape::new(Elem::F64, &[("antenna", antennas), ("term", tracking::TERMS)]))
            .default_contents(move || vec![0; antennas * tracking::TERMS * size_of::<f64>()]);
    } else if site.has("delays") {
        let help = "add a line such as `max_delay = 1000`, with the greatest delay in samples";
        return Err(site.argument_error("delays", "`delays` needs `max_delay`", help));
    }
    Ok(definition)
}

#[derive(Debug)]
pub(super) struct Channelize {
    antennas: usize,
    pub pols: usize,
    pub channels: usize,
    pub taps: usize,
    pub encoding: Encoding,
    has_filter_table: bool,
    pub tracking: Option<tracking::Geometry>,
    /// Made on first use, so that checking a program costs nothing however large its filter.
    coefficients: OnceLock<Coefficients>,
}

impl Channelize {
    /// The tokens from one spectrum to the next.
    pub fn pop(&self) -> usize {
        self.channels * self.encoding.tokens_per_pair()
    }

    pub fn samples_per_tap(&self) -> usize {
        self.channels * if self.encoding.is_real() { 2 } else { 1 }
    }

    pub fn coefficients(&self) -> &Coefficients {
        self.coefficients.get_or_init(|| Coefficients::new(self))
    }

    /// Takes the stage's tables from `tables`, and returns the filter for each number of each pair, and the delays.
    pub fn read_tables(
        &self,
        tables: &mut dyn Iterator<Item = &[u8]>,
    ) -> (Vec<Complex<f32>>, Option<DelayModel>) {
        let mut next = || tables.next().expect("a stage is given its tables");
        let own: Option<Vec<f32>> = self.has_filter_table.then(|| pod_collect_to_vec(next()));
        let filter = own.as_ref().unwrap_or(&self.coefficients().filter).iter();
        let mut filter =
            filter.map(|h| if h.is_nan() { 0.0 } else { h.clamp(-MAX_COEFFICIENT, MAX_COEFFICIENT) });
        let pairs = (0..self.channels * self.taps).map(|pair| {
            let mut h = || filter.next().expect("a coefficient for each sample");
            if !self.encoding.is_real() {
                return [h(); 2];
            }
            // The sign moves the middle of the band to channel 0, and the half belongs to `untangle`.
            let scale = if (pair % self.channels).is_multiple_of(2) { 0.5 } else { -0.5 };
            [h() * scale, h() * scale]
        });
        (pairs.collect(), self.tracking.map(|geometry| DelayModel::new(geometry, next())))
    }

    /// The tokens that the filter reads, with each antenna's taken from its own offset.
    fn delayed(&self, tokens: &[u8], offsets: &[usize]) -> Vec<u8> {
        let (antennas, width) = (offsets.len(), self.pols * self.encoding.bytes());
        let mut delayed = vec![0; self.pop() * self.taps * antennas * width];
        for (at, sample) in delayed.chunks_mut(width).enumerate() {
            sample.copy_from_slice(&tokens[(at + offsets[at % antennas] * antennas) * width..][..width]);
        }
        delayed
    }
}

impl Op for Channelize {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (filter, delays) = self.read_tables(&mut firing.tables.iter().map(|table| table.bytes));
        let (tokens, spectra) = (firing.reads[0].bytes, cast_slice_mut(firing.writes[0].bytes));
        let Some(delays) = delays else {
            transform(self, &filter, tokens, spectra);
            return Ok(());
        };
        let offsets = Vec::from_iter((0..delays.antennas()).map(|it| delays.offset(it, firing.index)));
        transform(self, &filter, &self.delayed(tokens, &offsets), spectra);
        for (feed, spectrum) in spectra.chunks_mut(self.channels).enumerate() {
            let antenna = feed / self.pols;
            delays.rotation(antenna, firing.index, offsets[antenna]).apply(spectrum);
        }
        Ok(())
    }

    fn is_channelizer(&self) -> bool {
        true
    }

    fn starting_at(&self, start: f64) -> Option<Arc<dyn Op>> {
        let tracking = Some(tracking::Geometry { start, ..self.tracking? });
        Some(Arc::new(Channelize { tracking, coefficients: OnceLock::new(), ..*self }))
    }

    fn seconds(&self) -> f64 {
        (self.antennas * self.pols) as f64 * self.channels as f64 * 2e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

#[derive(Debug)]
pub(super) struct Coefficients {
    /// The default filter.
    filter: Vec<f32>,
    /// `exp(-2πi·k/channels)` for the first half of a turn.
    pub twiddles: Vec<Complex<f32>>,
    /// For real samples, what [`untangle`] needs in each channel. Otherwise empty.
    pub untangling: Vec<Complex<f32>>,
}

impl Coefficients {
    fn new(op: &Channelize) -> Coefficients {
        let channels = op.channels;
        let untangling = |channel: usize| {
            let angle = PI * (channel ^ (channels / 2)) as f64 / channels as f64;
            [-libm::sin(angle) as f32, -libm::cos(angle) as f32]
        };
        Coefficients {
            filter: windowed_sinc(op.samples_per_tap(), op.taps),
            twiddles: twiddles(channels),
            untangling: (0..if op.encoding.is_real() { channels } else { 0 }).map(untangling).collect(),
        }
    }
}

/// The default filter, which has unit energy.
fn windowed_sinc(samples_per_tap: usize, taps: usize) -> Vec<f32> {
    let len = samples_per_tap * taps;
    let unscaled = |n: usize| {
        let middle = n as f64 + 0.5;
        let angle = PI * (middle / samples_per_tap as f64 - taps as f64 / 2.0);
        let sinc = if angle == 0.0 { 1.0 } else { libm::sin(angle) / angle };
        let window = libm::sin(PI * middle / len as f64);
        sinc * (window * window)
    };
    let filter: Vec<f64> = (0..len).map(unscaled).collect();
    let norm = filter.iter().map(|h| h * h).sum::<f64>().sqrt();
    filter.iter().map(|h| (h / norm) as f32).collect()
}

/// One spectrum, `[feed][channel]`, from tokens `[time][feed]`. All feeds take each step together.
#[multiversion(targets("x86_64+avx2+fma"))]
fn transform(op: &Channelize, filter: &[Complex<f32>], tokens: &[u8], spectrum: &mut [Complex<f32>]) {
    let (channels, with, feeds) = (op.channels, op.coefficients(), spectrum.len() / op.channels);
    let (mut points, mut pairs) = (vec![vec![[0f32; 2]; feeds]; channels], vec![[0f32; 2]; feeds]);

    for (n, (h, tokens)) in filter.iter().zip(tokens.chunks(tokens.len() / filter.len())).enumerate() {
        op.encoding.decode(tokens, &mut pairs);
        for (sum, x) in points[reversed(n % channels, channels)].iter_mut().zip(&pairs) {
            *sum = [h[0].mul_add(x[0], sum[0]), h[1].mul_add(x[1], sum[1])];
        }
    }

    for half in (0..channels.ilog2()).map(|round| 1 << round) {
        for block in points.chunks_mut(2 * half) {
            let (first, second) = block.split_at_mut(half);
            for (k, (first, second)) in first.iter_mut().zip(second).enumerate() {
                let twiddle = with.twiddles[k * channels / (2 * half)];
                for (a, b) in first.iter_mut().zip(second) {
                    (*a, *b) = in_round(half, k, *a, *b, twiddle);
                }
            }
        }
    }

    for (feed, row) in spectrum.chunks_mut(channels).enumerate() {
        for (channel, (value, point)) in row.iter_mut().zip(&points).enumerate() {
            *value = match with.untangling.get(channel) {
                Some(&w) => untangle(point[feed], points[(channels - channel) % channels][feed], w),
                None => point[feed],
            };
        }
    }
}

/// A channel of real samples, from a point of the FFT of their pairs and the point of the opposite frequency.
#[inline(always)]
fn untangle(point: Complex<f32>, opposite: Complex<f32>, w: Complex<f32>) -> Complex<f32> {
    let (even, odd) = sum_and_difference(point, [opposite[0], -opposite[1]]);
    butterfly(even, odd, w).0
}
