//! Sums the channels along each of many sweeps, in exact integers.
//!
//! The delays are defined by halving the band, so that trials share partial sums, as in the fast dispersion measure
//! transform of Zackay and Ofek (2017).

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{
    Chain, ChannelOrder, DeclaredBand, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Shape, Site,
};

use super::boxcar::Boxcar;
use crate::chain::Variant;
use crate::chain::kernels::downcast;

/// The default `lag` of the lowest channel.
const FULL_LAG: f64 = (1 << 24) as f64;

pub fn dedisperse(site: &Site) -> Result<Definition, Diagnostic> {
    let [spectra] = site.expect_reads()?;
    let [beams, channels] = site.expect_token(0, Elem::I8, &["beam", "channel"])?;
    let trials: usize = site.get("trials")?;
    let help = "use fewer channels, or narrow the read with `whiten` or `clamp`";
    let sums = site.fit(spectra.bounds.times(channels), Elem::I16, help)?;
    let outer = OuterChannels::of(site, channels)?;
    let definition = Definition::new(Dedisperse { beams, channels, trials, outer })
        .read(1, trials as u64)
        .write(1, Shape::new(Elem::I16, &[("beam", beams), ("trial", trials)]))
        .bounded(sums)
        .made_from((trials - 1) as f64..trials as f64, 1)
        .independent(["beam"]);
    Ok(outer.with_lag(definition, channels))
}

#[derive(Clone, Copy, Debug)]
pub struct OuterChannels {
    /// The middles of the highest and the lowest, if the program gives them.
    pub hertz: Option<[f64; 2]>,
    pub is_from_declared_band: bool,
}

impl OuterChannels {
    /// From the arguments `highest` and `lowest`, or else from the declared band.
    pub fn of(site: &Site, channels: usize) -> Result<OuterChannels, Diagnostic> {
        let given = band(site, channels)?;
        let hertz = given.or(site.band.and_then(|band| outer_channels(band, channels)));
        Ok(OuterChannels { hertz, is_from_declared_band: given != hertz })
    }

    /// Adds the table `lag`, which defaults to the dispersion law between them.
    pub fn with_lag(self, definition: Definition, channels: usize) -> Definition {
        let definition = definition.table("lag", Shape::new(Elem::I32, &[("channel", channels)]));
        match self.hertz {
            Some(band) => definition.default_contents(move || dispersion_law(band, channels)),
            None => definition,
        }
    }
}

fn band(site: &Site, channels: usize) -> Result<Option<[f64; 2]>, Diagnostic> {
    if !site.has("highest") && !site.has("lowest") {
        return Ok(None);
    }
    let (highest, lowest): (f64, f64) = (site.get("highest")?, site.get("lowest")?);
    if lowest <= 0.0 || highest < lowest || (highest == lowest && channels > 1) {
        let message =
            format!("`lowest` is {lowest}, but must be above 0 and below `highest`, which is {highest}");
        return Err(site.argument_error(
            "lowest",
            message,
            "give the middles of the outer channels, in hertz",
        ));
    }
    Ok(Some([highest, lowest]))
}

/// The middles of the highest and the lowest, unless that is at zero.
fn outer_channels(band: DeclaredBand, channels: usize) -> Option<[f64; 2]> {
    let in_a_row = band.order.filter(|&order| order != ChannelOrder::Fft).or(Some(ChannelOrder::Shifted));
    let [a, b] = [0, channels - 1].map(|it| DeclaredBand { order: in_a_row, ..band }.frequency(it, channels));
    (a.min(b) > 0.0).then_some([a.max(b), a.min(b)])
}

fn dispersion_law(band: [f64; 2], channels: usize) -> Vec<u8> {
    let lags = parts_of_sweep(band, channels).into_iter().map(|part| (part * FULL_LAG).round() as i32);
    lags.flat_map(i32::to_le_bytes).collect()
}

/// The part of a sweep that has passed when it reaches each channel.
fn parts_of_sweep([highest, lowest]: [f64; 2], channels: usize) -> Vec<f64> {
    let delay = |frequency: f64| (highest / frequency) * (highest / frequency) - 1.0;
    let frequency = |channel| highest + (lowest - highest) * channel as f64 / (channels - 1) as f64;
    // A lone channel gives NaN, which `max` turns into 0.
    (0..channels).map(|channel| (delay(frequency(channel)) / delay(lowest)).max(0.0)).collect()
}

#[derive(Clone, Copy, Debug)]
pub struct Dedisperse {
    pub beams: usize,
    pub channels: usize,
    pub trials: usize,
    pub outer: OuterChannels,
}

/// The upper and lower halves of two or more channels.
pub fn halves(channels: &Range<usize>) -> [Range<usize>; 2] {
    let middle = channels.start.midpoint(channels.end);
    [channels.start..middle, middle..channels.end]
}

/// For each of the [`halves`]: the tokens after which a sweep reaches it, and the sweep within it.
pub fn split_sweep(lag: &[i32], channels: &Range<usize>, sweep: usize) -> [(usize, usize); 2] {
    let rise = |channel: usize| i64::from(lag[channel]) - i64::from(lag[channels.start]);
    let (span, middle) = (rise(channels.end - 1), halves(channels)[1].start);
    let at = |channel| match span {
        1.. => ((2 * sweep as i64 * rise(channel) + span) / (2 * span)).clamp(0, sweep as i64) as usize,
        _ => 0,
    };
    [(0, at(middle - 1)), (at(middle), sweep - at(middle))]
}

fn fill_delays(lag: &[i32], channels: Range<usize>, sweep: usize, start: usize, delays: &mut [usize]) {
    if channels.len() == 1 || sweep == 0 {
        return delays[channels].fill(start);
    }
    for (half, (offset, sweep)) in halves(&channels).into_iter().zip(split_sweep(lag, &channels, sweep)) {
        fill_delays(lag, half, sweep, start + offset, delays);
    }
}

impl Op for Dedisperse {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let spectra: &[i8] = cast_slice(firing.reads[0].bytes);
        let output: &mut [i16] = cast_slice_mut(firing.writes[0].bytes);
        let (lag, token) = (cast_slice(firing.tables[0].bytes), firing.reads[0].shape.elements());
        let mut delays = vec![0; self.channels];
        for trial in (0..self.trials).take_while(|_| !(firing.abandoned)()) {
            fill_delays(lag, 0..self.channels, trial, self.trials - 1 - trial, &mut delays);
            for (beam, sums) in output.chunks_mut(self.trials).enumerate() {
                let terms = delays.iter().zip(beam * self.channels..);
                sums[trial] = terms.map(|(delay, element)| i16::from(spectra[delay * token + element])).sum();
            }
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        let rows = self.trials as f64 * f64::from(self.channels.ilog2() + 1) + 8.0 * self.channels as f64;
        self.beams as f64 * rows * 0.1e-9
    }

    fn belongs_with(&self, reader: &dyn Op) -> bool {
        downcast::<Boxcar>(reader).is_some()
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}
