//! `fft` and `ifft`: the discrete Fourier transform along one axis of each token.

use std::sync::OnceLock;

use bytemuck::cast_slice_mut;
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Shape, Site};

use super::baseline::one_nan;
use super::radix2::{in_round, reversed, twiddles};
use super::{Complex, Variant};
use crate::general::axes::find_axis;
use crate::general::scalar::Primitive;

const MAX_POINTS: usize = 1 << 22;

pub fn fft(site: &Site) -> Result<Definition, Diagnostic> {
    define(site, false)
}

pub fn ifft(site: &Site) -> Result<Definition, Diagnostic> {
    define(site, true)
}

fn define(site: &Site, is_inverse: bool) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    let (shape, kind) = (&read.shape, site.kind);
    if shape.axes.is_empty() {
        let help = "to transform along time, first `stack` the tokens";
        return Err(site.read_error(0, format!("`{kind}` needs an axis"), help));
    }
    if shape.elem.real() == Elem::F64 {
        let help = "`cast` it to cf32 first, if that is precise enough";
        return Err(site.read_error(0, format!("`{kind}` computes in f32, and would round {shape}"), help));
    }
    let axis = match site.optional::<String>("axis")? {
        Some(name) => find_axis(site, "axis", &name, shape)?,
        None => shape.axes.len() - 1,
    };
    let (name, points) = (&shape.axes[axis].name, shape.axes[axis].len);
    if !points.is_power_of_two() || points > MAX_POINTS {
        let message =
            format!("`{kind}` takes a power of two up to {MAX_POINTS} points, and `{name}` has {points}");
        let help = format!("give it {}, or name another `axis`", MAX_POINTS.min(1 << points.ilog2()));
        return Err(site.read_error(0, message, help));
    }
    let op = Fourier { axis, points, is_inverse, elements: shape.elements(), twiddles: OnceLock::new() };
    Ok(Definition::new(op)
        .read(1, 1)
        .write(1, Shape { elem: Elem::Cf32, axes: shape.axes.clone() })
        .independent(shape.axes.iter().map(|axis| &axis.name).filter(|other| *other != name)))
}

#[derive(Debug)]
pub(super) struct Fourier {
    axis: usize,
    pub points: usize,
    pub is_inverse: bool,
    /// In a whole token.
    elements: usize,
    /// Made on first use, so that checking a program costs nothing however long its transform.
    twiddles: OnceLock<Vec<Complex<f32>>>,
}

impl Fourier {
    /// How many elements apart the points of one transform lie, in a token or a slice of this shape.
    pub fn stride(&self, shape: &Shape) -> usize {
        shape.axes[self.axis + 1..].iter().map(|axis| axis.len).product()
    }

    /// For pair `k` of a block, in the round whose pairs are `half` apart.
    #[inline(always)]
    pub fn twiddle(&self, k: usize, half: usize) -> Complex<f32> {
        self.twiddles.get_or_init(|| twiddles(self.points))[k * (self.points >> half.ilog2() >> 1)]
    }

    /// With AVX-512, for each element. Long transforms wait for memory.
    pub fn nanoseconds(&self) -> f64 {
        0.8 + 0.45 * f64::from(self.points.ilog2().saturating_sub(13))
    }
}

impl Op for Fourier {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (read, values) = (firing.reads[0], cast_slice_mut(firing.writes[0].bytes));
        convert(read.shape.elem, read.bytes, values);
        let (stride, mut points) = (self.stride(read.shape), vec![[0.0; 2]; self.points]);
        for block in values.chunks_mut(self.points * stride) {
            for first in (0..stride).take_while(|_| !(firing.abandoned)()) {
                transform(self, &mut block[first..], stride, &mut points);
            }
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * self.nanoseconds() * 1e-9
    }

    fn working_bytes(&self) -> usize {
        self.points * size_of::<Complex<f32>>()
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

/// Gives each element as `cast` to `cf32` would.
pub(super) fn convert(elem: Elem, bytes: &[u8], values: &mut [Complex<f32>]) {
    let (len, numbers) = (values.len(), values.as_flattened_mut());
    if elem.is_complex() {
        return f32::load(elem, bytes, numbers);
    }
    f32::load(elem, bytes, &mut numbers[len..]);
    for at in 0..len {
        (numbers[2 * at], numbers[2 * at + 1]) = (numbers[len + at], 0.0);
    }
}

/// Transforms every `stride`th value in place. Swapping the real and imaginary parts before and after gives the inverse.
#[multiversion(targets("x86_64+avx2+fma"))]
fn transform(op: &Fourier, values: &mut [Complex<f32>], stride: usize, points: &mut [Complex<f32>]) {
    for (n, &[re, im]) in values.iter().step_by(stride).enumerate() {
        points[reversed(n, op.points)] = if op.is_inverse { [im, re] } else { [re, im] };
    }
    for half in (0..op.points.ilog2()).map(|round| 1 << round) {
        for block in points.chunks_mut(2 * half) {
            for k in 0..half {
                (block[k], block[k + half]) =
                    in_round(half, k, block[k], block[k + half], op.twiddle(k, half));
            }
        }
    }
    let scale = 1.0 / op.points as f32;
    for (value, &[re, im]) in values.iter_mut().step_by(stride).zip(&*points) {
        *value = if op.is_inverse { [im * scale, re * scale] } else { [re, im] }.map(one_nan);
    }
}
