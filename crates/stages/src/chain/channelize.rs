//! The polyphase filter bank: a filter folds `taps` stretches of samples into one, and an FFT splits that.

use std::f64::consts::{PI, TAU};
use std::sync::{Arc, OnceLock};

use bytemuck::{cast_slice, cast_slice_mut};
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Shape, Site};

use super::{Complex, Variant};

pub fn channelize(site: &Site) -> Result<Definition, Diagnostic> {
    site.expect_reads::<1>()?;
    let [antennas] = site.expect_token(0, Elem::Ci8, &["antenna"])?;
    let (channels, taps): (usize, usize) = (site.get("channels")?, site.get("taps")?);
    if !channels.is_power_of_two() {
        let above = channels.next_power_of_two();
        let help = format!("use {} or {above}", above / 2);
        return Err(site.argument_error("channels", "the number of channels must be a power of two", help));
    }
    Ok(Definition::new(Channelize { antennas, channels, taps, coefficients: OnceLock::new() })
        .read(channels as u64, channels as u64 * taps as u64)
        .write(1, Shape::new(Elem::Cf32, &[("antenna", antennas), ("channel", channels)]))
        .independent(["antenna"]))
}

#[derive(Debug)]
pub(super) struct Channelize {
    antennas: usize,
    pub channels: usize,
    pub taps: usize,
    /// Made on first use, so that checking a program costs nothing however large its filter.
    coefficients: OnceLock<Arc<Coefficients>>,
}

impl Channelize {
    pub fn coefficients(&self) -> &Arc<Coefficients> {
        self.coefficients.get_or_init(|| Arc::new(Coefficients::new(self.channels, self.taps)))
    }
}

impl Op for Channelize {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let antennas = firing.reads[0].shape.axes[0].len;
        let spectrum = cast_slice_mut(firing.writes[0].bytes);
        transform(self.coefficients(), cast_slice(firing.reads[0].bytes), antennas, spectrum);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.antennas as f64 * self.channels as f64 * 2e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

#[derive(Debug)]
pub(super) struct Coefficients {
    pub channels: usize,
    /// `channels · taps` long.
    pub filter: Vec<f32>,
    /// `exp(-2πi·k/channels)` for the first half of a turn.
    pub twiddles: Vec<Complex<f32>>,
}

impl Coefficients {
    fn new(channels: usize, taps: usize) -> Coefficients {
        let len = channels * taps;
        let windowed_sinc = |n: usize| {
            let middle = n as f64 + 0.5;
            let angle = PI * (middle / channels as f64 - taps as f64 / 2.0);
            let sinc = if angle == 0.0 { 1.0 } else { libm::sin(angle) / angle };
            let window = libm::sin(PI * middle / len as f64);
            sinc * (window * window)
        };
        let filter: Vec<f64> = (0..len).map(windowed_sinc).collect();
        let norm = filter.iter().map(|h| h * h).sum::<f64>().sqrt();
        let twiddle = |k: usize| {
            let angle = TAU * k as f64 / channels as f64;
            [libm::cos(angle) as f32, -libm::sin(angle) as f32]
        };
        Coefficients {
            channels,
            filter: filter.iter().map(|h| (h / norm) as f32).collect(),
            twiddles: (0..channels / 2).map(twiddle).collect(),
        }
    }
}

/// `index` with its bits in reverse order, among `len` indices, a power of two.
#[inline]
pub(super) fn reversed(index: usize, len: usize) -> usize {
    index.reverse_bits().unbounded_shr(usize::BITS - len.ilog2())
}

/// One spectrum, `[antenna][channel]`, from samples `[time][antenna]`. All antennas take each step together.
#[multiversion(targets("x86_64+avx2+fma"))]
fn transform(with: &Coefficients, samples: &[Complex<i8>], antennas: usize, spectrum: &mut [Complex<f32>]) {
    let channels = with.channels;
    let mut points = vec![vec![[0f32; 2]; antennas]; channels];

    for (n, (&h, samples)) in with.filter.iter().zip(samples.chunks(antennas)).enumerate() {
        let sums = points[reversed(n % channels, channels)].as_flattened_mut();
        for (sum, &x) in sums.iter_mut().zip(samples.as_flattened()) {
            *sum = h.mul_add(f32::from(x), *sum);
        }
    }

    for half in (0..channels.ilog2()).map(|round| 1 << round) {
        for block in points.chunks_mut(2 * half) {
            let (first, second) = block.split_at_mut(half);
            for (k, (first, second)) in first.iter_mut().zip(second).enumerate() {
                let twiddle = with.twiddles[k * channels / (2 * half)];
                for (a, b) in first.iter_mut().zip(second) {
                    (*a, *b) = match (half, k) {
                        (1 | 2, 0) => sum_and_difference(*a, *b),
                        (2, 1) => sum_and_difference(*a, [b[1], -b[0]]),
                        _ => butterfly(*a, *b, twiddle),
                    };
                }
            }
        }
    }

    for (antenna, row) in spectrum.chunks_mut(channels).enumerate() {
        for (value, point) in row.iter_mut().zip(&points) {
            *value = point[antenna];
        }
    }
}

#[inline(always)]
fn sum_and_difference(a: Complex<f32>, b: Complex<f32>) -> (Complex<f32>, Complex<f32>) {
    ([a[0] + b[0], a[1] + b[1]], [a[0] - b[0], a[1] - b[1]])
}

/// `a + w·b` and `a - w·b`, in six fused operations.
#[inline(always)]
fn butterfly(a: Complex<f32>, b: Complex<f32>, w: Complex<f32>) -> (Complex<f32>, Complex<f32>) {
    let re = (-w[1]).mul_add(b[1], w[0].mul_add(b[0], a[0]));
    let im = w[1].mul_add(b[0], w[0].mul_add(b[1], a[1]));
    ([re, im], [2f32.mul_add(a[0], -re), 2f32.mul_add(a[1], -im)])
}
