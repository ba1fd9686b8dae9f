//! Sums each beam's power in each channel over `integrate` spectra, exactly, and rounds once.
//!
//! The sum is of integers, so its terms may be grouped in any way. A long one is therefore a [`Fold`].

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{
    Chain, Definition, Diagnostic, Elem, Fault, Firing, Fold, Op, Parts, Recipe, Shape, Site, Terms, Tokens,
    TokensMut,
};

use super::kernels::SWEEP;
use super::{Complex, Variant};

const AXES: [&str; 2] = ["beam", "channel"];

pub fn detect(site: &Site) -> Result<Definition, Diagnostic> {
    let [voltages] = site.expect_reads()?;
    let [beams, channels] = site.expect_token(0, Elem::Ci32, &AXES)?;
    let integrate: usize = site.get("integrate")?;
    let greatest = voltages.bounds.min.unsigned_abs().max(voltages.bounds.max.unsigned_abs());
    let fold = Integration { beams, channels, max_power: 2 * greatest.pow(2) };
    Ok(Definition::new(Detect { elements: beams * channels, integrate })
        .read(integrate as u64, integrate as u64)
        .write(1, fold.powers())
        .independent(AXES)
        .folding(fold))
}

#[derive(Debug)]
pub(super) struct Detect {
    elements: usize,
    pub integrate: usize,
}

impl Op for Detect {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let powers: &mut [f32] = cast_slice_mut(firing.writes[0].bytes);
        let mut sums = vec![0u128; powers.len()];
        for spectrum in cast_slice::<u8, Complex<i32>>(firing.reads[0].bytes).chunks(sums.len()) {
            for (sum, &y) in sums.iter_mut().zip(spectrum) {
                *sum += u128::from(power(y));
            }
        }
        for (power, sum) in powers.iter_mut().zip(sums) {
            *power = sum as f32;
        }
        Ok(())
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

#[derive(Debug)]
struct Integration {
    beams: usize,
    channels: usize,
    /// Of one beam in one spectrum.
    max_power: u128,
}

impl Integration {
    fn powers(&self) -> Shape {
        Shape::new(Elem::F32, &[("beam", self.beams), ("channel", self.channels)])
    }

    /// Exact sums over this many spectra. Where one word could overflow, each has two, the low one first.
    fn sums(&self, spectra: u64) -> Shape {
        let axes = [("beam", self.beams), ("channel", self.channels), ("word", 2)];
        let fits_one_word = self.max_power * u128::from(spectra) <= u128::from(u64::MAX);
        Shape::new(Elem::U64, &axes[..if fits_one_word { 2 } else { 3 }])
    }
}

impl Fold for Integration {
    fn min_part(&self) -> u64 {
        SWEEP as u64
    }

    fn partial(&self, parts: Parts) -> Option<Definition> {
        let op = PartialPowers { elements: self.beams * self.channels, parts };
        Some(Definition::new(op).write(1, self.sums(parts.max_len())).independent(AXES))
    }

    fn total(&self, parts: Parts, terms: Terms) -> Definition {
        let op = TotalPowers { elements: self.beams * self.channels, parts, terms };
        Definition::new(op).write(1, self.powers()).state(self.sums(parts.window())).independent(AXES)
    }
}

/// Sums the powers of one part of an integration.
#[derive(Debug)]
pub(super) struct PartialPowers {
    elements: usize,
    pub parts: Parts,
}

impl Op for PartialPowers {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let sums = &mut firing.writes[0];
        sums.bytes.fill(0);
        add_spectra(sums, firing.reads[0]);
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
    parts: Parts,
    terms: Terms,
}

impl Op for TotalPowers {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (mut sums, read) = (firing.state.expect("a total has state"), firing.reads[0]);
        match self.terms {
            Terms::Tokens => add_spectra(&mut sums, read),
            Terms::Partial if is_wide(read.shape) => add(&mut sums, values(read.bytes, u128::from_le_bytes)),
            Terms::Partial => add(&mut sums, values(read.bytes, u64::from_le_bytes)),
        }
        let powers: &mut [f32] = cast_slice_mut(firing.writes[0].bytes);
        if !self.parts.is_last(firing.index) {
            powers.fill(0.0);
            return Ok(());
        }
        let words = sums.bytes.len() / powers.len();
        for (power, sum) in powers.iter_mut().zip(sums.bytes.chunks_mut(words)) {
            let mut wide = [0; size_of::<u128>()];
            wide[..words].swap_with_slice(sum);
            *power = u128::from_le_bytes(wide) as f32;
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        let terms = if self.terms == Terms::Tokens { self.parts.max_len() } else { 1 };
        self.elements as f64 * (terms as f64 + 2.0) * 1e-9
    }
}

/// Whether sums of this shape have two words each.
pub(super) fn is_wide(sums: &Shape) -> bool {
    sums.axes.len() > AXES.len()
}

fn values<const N: usize, T>(bytes: &[u8], decode: impl Fn([u8; N]) -> T) -> impl Iterator<Item = T> {
    bytes.as_chunks().0.iter().copied().map(decode)
}

fn add_spectra(sums: &mut TokensMut<'_>, spectra: Tokens<'_>) {
    for spectrum in cast_slice::<u8, Complex<i32>>(spectra.bytes).chunks(spectra.shape.elements()) {
        add(sums, spectrum.iter().copied().map(power));
    }
}

fn add(sums: &mut TokensMut<'_>, terms: impl Iterator<Item: Into<u128>>) {
    if is_wide(sums.shape) {
        for (sum, term) in sums.bytes.as_chunks_mut().0.iter_mut().zip(terms) {
            *sum = (u128::from_le_bytes(*sum) + term.into()).to_le_bytes();
        }
    } else {
        // The sums were made wide enough for the bounds. Wrapping only lets the loop be vectorised in every build.
        for (sum, term) in sums.bytes.as_chunks_mut().0.iter_mut().zip(terms) {
            *sum = u64::from_le_bytes(*sum).wrapping_add(term.into() as u64).to_le_bytes();
        }
    }
}
