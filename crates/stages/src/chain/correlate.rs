//! Sums the product of every pair of antennas in each channel, in exact integers: the X of an FX correlator.
//!
//! Baseline a(a + 1)/2 + b, for b ≤ a, is the sum of `v[a]·conj(v[b])` over the first `integrate` of `every` spectra.
//! Its terms may be grouped in any way, so a long firing is a [`Fold`].

use std::ops::Range;

use bytemuck::cast_slice;
use multiversion::multiversion;
use retune_graph::{
    Chain, Definition, Diagnostic, Elem, Fault, Firing, Fold, Op, Parts, Recipe, Shape, Site, Terms, Tokens,
};

use super::kernels::SWEEP;
use super::{Complex, Variant};

pub fn correlate(site: &Site) -> Result<Definition, Diagnostic> {
    let [voltages] = site.expect_reads()?;
    let [antennas, channels] = site.expect_token(0, Elem::Ci8, &["antenna", "channel"])?;
    let integrate: usize = site.get("integrate")?;
    let every: usize = site.optional("every")?.unwrap_or(integrate);
    if every < integrate {
        let message = format!("`every` must be at least `integrate`, which is {integrate}");
        return Err(site.argument_error("every", message, "leave it out to use every spectrum"));
    }
    let product = voltages.bounds.complex_product(voltages.bounds);
    let max_spectra = i128::from(i32::MAX) / product.max.max(1);
    let help = format!(
        "integrate at most {max_spectra} spectra, and add up the results with a `sum` of a wider type"
    );
    let sums = site.fit(product.times(integrate), Elem::Ci32, help)?;
    let op =
        Correlate { antennas, channels, integrate: integrate as u64, every: every as u64, role: Role::Whole };
    Ok(op
        .definition()
        .read(op.every, op.every)
        .bounded(sums)
        .made_from(0.0..integrate as f64, every)
        .folding(op))
}

/// The number of baselines among so many antennas, which is also the first baseline of the next antenna.
pub(super) const fn baselines(antennas: usize) -> usize {
    antennas * (antennas + 1) / 2
}

/// The bytes of one baseline's sum in one channel.
pub(super) const SUM_BYTES: usize = size_of::<Complex<i32>>();

#[derive(Clone, Copy, Debug)]
pub(super) struct Correlate {
    pub antennas: usize,
    pub channels: usize,
    pub integrate: u64,
    pub every: u64,
    pub role: Role,
}

/// What one firing does.
#[derive(Clone, Copy, Debug)]
pub(super) enum Role {
    /// It sums a whole integration.
    Whole,
    /// It sums one part of an integration.
    Partial(Parts),
    /// It adds one part to the running total, which is its state.
    Total(Parts),
}

impl Correlate {
    /// The spectra that a firing sums. They are the first of those that it sees.
    pub fn spectra(&self, firing: u64) -> Range<u64> {
        match self.role {
            Role::Whole => firing * self.every..firing * self.every + self.integrate,
            Role::Partial(parts) | Role::Total(parts) => {
                let (start, is_skipped) = (parts.start(firing), parts.skips() && parts.is_last(firing));
                start..if is_skipped { start } else { parts.end(firing) }
            }
        }
    }

    /// The number of firings in each integration.
    pub fn steps(&self) -> u64 {
        match self.role {
            Role::Whole => 1,
            Role::Partial(parts) | Role::Total(parts) => parts.count(),
        }
    }

    fn sums(&self) -> Shape {
        Shape::new(Elem::Ci32, &[("channel", self.channels), ("baseline", baselines(self.antennas))])
    }

    fn definition(self) -> Definition {
        Definition::new(self).write(1, self.sums()).independent(["channel"])
    }
}

impl Op for Correlate {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (seen, output) = (firing.reads[0], &mut *firing.writes[0].bytes);
        let used = &seen.bytes[..self.spectra(firing.index).count() * seen.shape.bytes()];
        let spectra = Tokens { bytes: used, ..seen };
        if let Role::Total(parts) = self.role {
            let total = firing.state.expect("a total has state").bytes;
            add_spectra(total, spectra, firing.abandoned);
            push_total(parts.is_last(firing.index), total, output);
        } else {
            output.fill(0);
            add_spectra(output, spectra, firing.abandoned);
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.sums().elements() as f64 * self.integrate as f64 / self.steps() as f64 * 2e-11
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

impl Fold for Correlate {
    fn min_part(&self) -> u64 {
        SWEEP as u64
    }

    fn skipped(&self) -> u64 {
        self.every - self.integrate
    }

    fn partial(&self, parts: Parts) -> Option<Definition> {
        Some(Correlate { role: Role::Partial(parts), ..*self }.definition())
    }

    fn total(&self, parts: Parts, terms: Terms) -> Definition {
        let definition = match terms {
            Terms::Tokens => Definition::new(Correlate { role: Role::Total(parts), ..*self }),
            Terms::Partial => Definition::new(TotalOfPartials { elements: self.sums().elements(), parts }),
        };
        definition.write(1, self.sums()).state(self.sums()).independent(["channel"])
    }
}

/// Adds up the partial sums of an integration.
#[derive(Debug)]
struct TotalOfPartials {
    elements: usize,
    parts: Parts,
}

impl Op for TotalOfPartials {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let total = firing.state.expect("a total has state").bytes;
        add(total, cast_slice(firing.reads[0].bytes).iter().copied());
        push_total(self.parts.is_last(firing.index), total, firing.writes[0].bytes);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * 2e-9
    }
}

/// Moves a complete total to the output. Until then the output is zero, as [`Fold::total`] demands.
pub(super) fn push_total(is_complete: bool, total: &mut [u8], output: &mut [u8]) {
    if is_complete {
        output.copy_from_slice(total);
        total.fill(0);
    } else {
        output.fill(0);
    }
}

fn add_spectra(sums: &mut [u8], spectra: Tokens<'_>, abandoned: &dyn Fn() -> bool) {
    let [antennas, channels] = [0, 1].map(|axis| spectra.shape.axes[axis].len);
    let voltages: &[Complex<i8>] = cast_slice(spectra.bytes);
    for (channel, sums) in sums.chunks_mut(baselines(antennas) * SUM_BYTES).enumerate() {
        let mut series: Vec<Vec<Complex<i8>>> = vec![];
        for a in (0..antennas).take_while(|_| !abandoned()) {
            let spectra = voltages.chunks(antennas * channels);
            series.push(spectra.map(|spectrum| spectrum[a * channels + channel]).collect());
            add(
                &mut sums[baselines(a) * SUM_BYTES..],
                series.iter().flat_map(|b| inner_product(&series[a], b)),
            );
        }
    }
}

/// The stage's bounds rule out overflow. Wrapping only lets this loop and the next be vectorised in every build.
#[multiversion(targets("x86_64+avx2"))]
fn inner_product(a: &[Complex<i8>], b: &[Complex<i8>]) -> Complex<i32> {
    let (mut re, mut im) = (0i32, 0i32);
    for (a, b) in a.iter().zip(b) {
        let ([ar, ai], [br, bi]) = (a.map(i32::from), b.map(i32::from));
        re = re.wrapping_add(ar * br + ai * bi);
        im = im.wrapping_add(ai * br - ar * bi);
    }
    [re, im]
}

fn add(sums: &mut [u8], terms: impl Iterator<Item = i32>) {
    for (sum, term) in sums.as_chunks_mut().0.iter_mut().zip(terms) {
        *sum = i32::from_le_bytes(*sum).wrapping_add(term).to_le_bytes();
    }
}
