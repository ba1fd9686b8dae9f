//! Sums each beam's power in each channel over `integrate` spectra, exactly, and rounds once.
//! Two polarisations give Stokes parameters.
//!
//! The sum is of integers, so its terms may be grouped in any way. A long one is therefore a [`Fold`].

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{
    Chain, Definition, Diagnostic, Elem, Fault, Firing, Fold, Op, Parts, Recipe, Shape, Site, Terms, Tokens,
};

use super::kernels::SWEEP;
use super::{Complex, Variant, feeds};

const AXES: [&str; 2] = ["beam", "channel"];
const WORD: &str = "word";

pub fn detect(site: &Site) -> Result<Definition, Diagnostic> {
    let [voltages] = site.expect_reads()?;
    let [beams, pols, channels] = feeds::expect_spectrum(site, Elem::Ci32, "beam")?;
    let integrate: usize = site.get("integrate")?;
    // `stokes = "IQUV"` gives the polarisation too, at 98% of the speed. Off because the output is four times
    // as large. Turn it on for polarimetry. See journal/real-sky.md.
    let products = match (pols, site.choice("stokes", &[("I", Products::I), ("IQUV", Products::Iquv)])?) {
        (1, None) => Products::Power,
        (1, Some(_)) => {
            let help = "give the input an axis `pol=2` after `antenna`, or leave out `stokes`";
            return Err(site.argument_error("stokes", "Stokes parameters need two polarisations", help));
        }
        (_, stokes) => stokes.unwrap_or(Products::I),
    };
    let greatest = voltages.bounds.min.unsigned_abs().max(voltages.bounds.max.unsigned_abs());
    let fold = Integration { beams, channels, products, max_power: 2 * pols as u128 * greatest.pow(2) };
    Ok(Definition::new(Detect { elements: fold.elements(), integrate, products })
        .read(integrate as u64, integrate as u64)
        .write(1, fold.powers())
        .independent(AXES)
        .folding(fold))
}

/// What is summed for each beam and channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Products {
    /// Of one polarisation.
    Power,
    I,
    Iquv,
}

impl Products {
    pub fn count(self) -> usize {
        if self == Products::Iquv { 4 } else { 1 }
    }

    /// The greatest sum that one word holds. Q, U and V need a bit for their sign.
    pub fn max_in_word(self) -> u128 {
        if self == Products::Iquv { i64::MAX as u128 } else { u64::MAX.into() }
    }

    fn widen(self, word: u64) -> i128 {
        if self == Products::Iquv { word.cast_signed().into() } else { word.into() }
    }

    /// Adds the products of each spectrum to `sums`.
    fn add_spectra(self, sums: &mut [u8], is_wide: bool, spectra: Tokens<'_>) {
        let channels = spectra.shape.axes[spectra.shape.axes.len() - 1].len;
        let all: &[Complex<i32>] = cast_slice(spectra.bytes);
        for spectrum in all.chunks(spectra.shape.elements()) {
            if self == Products::Power {
                add(sums, is_wide, spectrum.iter().copied().map(power));
                continue;
            }
            let mut rows = sums.chunks_mut(channels * word_bytes(is_wide));
            for (x, y) in spectrum.chunks(2 * channels).map(|beam| beam.split_at(channels)) {
                for (parameter, sums) in (0..self.count()).zip(&mut rows) {
                    add(sums, is_wide, x.iter().zip(y).map(|(&x, &y)| stokes(parameter, x, y)));
                }
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct Detect {
    elements: usize,
    pub integrate: usize,
    pub products: Products,
}

impl Op for Detect {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let powers: &mut [f32] = cast_slice_mut(firing.writes[0].bytes);
        let mut sums = vec![0; powers.len() * size_of::<i128>()];
        self.products.add_spectra(&mut sums, true, firing.reads[0]);
        round(values(&sums, i128::from_le_bytes), powers);
        Ok(())
    }

    fn is_detector(&self) -> bool {
        true
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * self.integrate as f64 * 1e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

fn power(y: Complex<i32>) -> u64 {
    let [re, im] = y.map(|part| u64::from(part.unsigned_abs()));
    re * re + im * im
}

/// I, Q, U or V, by number, for linear feeds.
#[inline(always)]
fn stokes(parameter: usize, x: Complex<i32>, y: Complex<i32>) -> i128 {
    let term = |a: usize, b: usize| i128::from(i64::from(x[a]) * i64::from(y[b]));
    match parameter {
        0 => i128::from(power(x)) + i128::from(power(y)),
        1 => i128::from(power(x)) - i128::from(power(y)),
        2 => 2 * (term(0, 0) + term(1, 1)),
        _ => 2 * (term(0, 1) - term(1, 0)),
    }
}

#[derive(Debug)]
struct Integration {
    beams: usize,
    channels: usize,
    products: Products,
    /// Of one beam in one spectrum.
    max_power: u128,
}

impl Integration {
    fn axes(&self) -> Vec<(&str, usize)> {
        let stokes = (self.products == Products::Iquv).then_some(("stokes", self.products.count()));
        [("beam", self.beams)].into_iter().chain(stokes).chain([("channel", self.channels)]).collect()
    }

    fn elements(&self) -> usize {
        self.beams * self.products.count() * self.channels
    }

    fn powers(&self) -> Shape {
        Shape::new(Elem::F32, &self.axes())
    }

    /// Exact sums over this many spectra, in two's complement. Where one word could overflow, each has two, the low
    /// one first.
    fn sums(&self, spectra: u64) -> Shape {
        let mut axes = self.axes();
        axes.extend(
            (self.max_power * u128::from(spectra) > self.products.max_in_word()).then_some((WORD, 2)),
        );
        Shape::new(Elem::U64, &axes)
    }
}

impl Fold for Integration {
    fn min_part(&self) -> u64 {
        SWEEP as u64
    }

    fn partial(&self, parts: Parts) -> Option<Definition> {
        let op = PartialPowers { elements: self.elements(), products: self.products, parts };
        Some(Definition::new(op).write(1, self.sums(parts.max_len())).independent(AXES))
    }

    fn total(&self, parts: Parts, terms: Terms) -> Definition {
        let op = TotalPowers { elements: self.elements(), products: self.products, parts, terms };
        Definition::new(op).write(1, self.powers()).state(self.sums(parts.window())).independent(AXES)
    }
}

/// Sums the powers of one part of an integration.
#[derive(Debug)]
pub(super) struct PartialPowers {
    elements: usize,
    pub products: Products,
    pub parts: Parts,
}

impl Op for PartialPowers {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let sums = &mut firing.writes[0];
        sums.bytes.fill(0);
        self.products.add_spectra(sums.bytes, is_wide(sums.shape), firing.reads[0]);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * self.parts.max_len() as f64 * 1e-9
    }
}

/// Adds up the parts of an integration, and rounds the total after the last.
#[derive(Debug)]
struct TotalPowers {
    elements: usize,
    products: Products,
    parts: Parts,
    terms: Terms,
}

impl Op for TotalPowers {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (sums, read) = (firing.state.expect("a total has state"), firing.reads[0]);
        let (sums, wide) = (sums.bytes, is_wide(sums.shape));
        let widen = |word| self.products.widen(u64::from_le_bytes(word));
        match self.terms {
            Terms::Tokens => self.products.add_spectra(sums, wide, read),
            Terms::Partial if is_wide(read.shape) => add(sums, wide, values(read.bytes, i128::from_le_bytes)),
            Terms::Partial => add(sums, wide, values(read.bytes, widen)),
        }
        let powers: &mut [f32] = cast_slice_mut(firing.writes[0].bytes);
        if !self.parts.is_last(firing.index) {
            powers.fill(0.0);
            return Ok(());
        }
        match wide {
            true => round(values(sums, i128::from_le_bytes), powers),
            false => round(values(sums, widen), powers),
        }
        sums.fill(0);
        Ok(())
    }

    fn is_detector(&self) -> bool {
        true
    }

    fn seconds(&self) -> f64 {
        let terms = if self.terms == Terms::Tokens { self.parts.max_len() } else { 1 };
        self.elements as f64 * (terms as f64 + 2.0) * 1e-9
    }
}

/// Whether sums of this shape have two words each.
pub(super) fn is_wide(sums: &Shape) -> bool {
    sums.axis(WORD).is_some()
}

fn word_bytes(is_wide: bool) -> usize {
    if is_wide { size_of::<i128>() } else { size_of::<u64>() }
}

fn round(sums: impl Iterator<Item = i128>, powers: &mut [f32]) {
    powers.iter_mut().zip(sums).for_each(|(power, sum)| *power = sum as f32);
}

fn values<const N: usize, T>(bytes: &[u8], decode: impl Fn([u8; N]) -> T) -> impl Iterator<Item = T> {
    bytes.as_chunks().0.iter().copied().map(decode)
}

fn add(sums: &mut [u8], is_wide: bool, terms: impl Iterator<Item: Into<i128>>) {
    if is_wide {
        for (sum, term) in sums.as_chunks_mut().0.iter_mut().zip(terms) {
            *sum = (i128::from_le_bytes(*sum) + term.into()).to_le_bytes();
        }
    } else {
        // The sums were made wide enough for the bounds. Wrapping only lets the loop be vectorised in every build.
        for (sum, term) in sums.as_chunks_mut().0.iter_mut().zip(terms) {
            *sum = u64::from_le_bytes(*sum).wrapping_add(term.into() as u64).to_le_bytes();
        }
    }
}
