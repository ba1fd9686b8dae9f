//! Finds dispersed bursts in each beam's powers. `docs/bursts.md` puts the method into words.
//!
//! The code of this module defines the bits. Every sum has a fixed order, and the only functions are the four
//! operations and the square root, so the wider vectors that `multiversion` picks change nothing.

mod boxes;
mod changes;
mod drift;
mod event;
mod explain;
mod levels;
mod sweeps;
mod track;

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{Definition, Diagnostic, Elem, Fault, Firing, Op, Shape, Site};

use super::dedisperse::OuterChannels;
use super::sorting::Sorting;
pub use event::{Event, EventKind, FIELDS};
use explain::Explainer;

/// The spectra from the end of one window to the end of the next.
pub const HOP: usize = 256;
/// The most spectra that a burst lasts in one channel.
pub const WIDEST: usize = 128;
/// Nothing of less significance is fitted.
pub const FLOOR: f32 = 6.0;
/// The memory and the work of a beam grow with the square of the trials.
const MAX_TRIALS: usize = 16_384;

pub fn bursts(site: &Site) -> Result<Definition, Diagnostic> {
    site.expect_reads::<1>()?;
    let [beams, channels] = site.expect_token(0, Elem::F32, &["beam", "channel"])?;
    let trials: usize = site.get("trials")?;
    if trials > MAX_TRIALS {
        let message = format!("`trials` is {trials}, but can be at most {MAX_TRIALS}");
        return Err(site.argument_error("trials", message, "sum spectra first, to reach longer sweeps"));
    }
    let window = (trials + HOP + 3 * WIDEST).next_multiple_of(drift::SHORTEST);
    let rounds = site.optional("rounds")?.unwrap_or(window / 16);
    if rounds > window {
        let message = format!("`rounds` is {rounds}, but a window has only {window} spectra");
        return Err(site.argument_error("rounds", message, "give at most one round for each"));
    }
    let (sorting, outer) = (Sorting::of(site)?, OuterChannels::of(site, channels)?);
    let op = Bursts { beams, channels, trials, window, rounds, sorting, outer };
    let events = [("beam", beams), ("window", 2), ("slot", op.slots()), ("field", FIELDS)];
    let definition = Definition::new(op)
        .read(HOP as u64, HOP as u64)
        .write(1, Shape::new(Elem::F32, &events))
        .state(Shape::new(Elem::F32, &[("beam", beams), ("kept", op.kept())]))
        .table("mask", Shape::new(Elem::U8, &[("channel", channels)]))
        .default_contents(move || vec![0; channels])
        .independent(["beam"]);
    Ok(outer.with_lag(definition, channels))
}

/// A beam's state is the part of the last window that the next one shares, and then that window's slots.
#[derive(Clone, Copy, Debug)]
pub struct Bursts {
    pub beams: usize,
    pub channels: usize,
    pub trials: usize,
    /// The spectra that are fitted together.
    pub window: usize,
    /// The most excesses that are explained in one window.
    pub rounds: usize,
    pub sorting: Sorting,
    pub outer: OuterChannels,
}

impl Bursts {
    /// One for each round, and one to say that they were used up.
    pub fn slots(&self) -> usize {
        self.rounds + 1
    }

    fn kept(&self) -> usize {
        (self.window - HOP).saturating_mul(self.channels).saturating_add(self.slots() * FIELDS)
    }
}

impl Op for Bursts {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let Bursts { channels, trials, window, rounds, .. } = *self;
        let states: &mut [f32] = cast_slice_mut(firing.state.expect("bursts has state").bytes);
        let (read, token): (&[f32], _) =
            (cast_slice(firing.reads[0].bytes), firing.reads[0].shape.elements());
        let output: &mut [[f32; FIELDS]] = cast_slice_mut(firing.writes[0].bytes);
        let (mask, lag) = (firing.tables[0].bytes, cast_slice(firing.tables[1].bytes));
        let (mut explainer, mut powers) = (Explainer::new(lag, trials, window), vec![]);
        let beams = states.chunks_mut(self.kept()).zip(output.chunks_mut(2 * self.slots()));
        for (beam, (state, slots)) in beams.enumerate().take_while(|_| !(firing.abandoned)()) {
            let (shared, last_slots) = state.split_at_mut((window - HOP) * channels);
            powers.clear();
            powers.extend_from_slice(shared);
            for spectrum in read.chunks(token) {
                let (start, spectrum) = (powers.len(), &spectrum[beam * channels..][..channels]);
                let is_live = |power, masked| masked == 0 && levels::LIVE.contains(&power);
                powers.extend(spectrum.iter().zip(mask).map(|(&p, &m)| if is_live(p, m) { p } else { 0.0 }));
                self.sorting.sort(&mut powers[start..]);
            }
            shared.copy_from_slice(&powers[HOP * channels..]);

            let (newest, before) = slots.split_at_mut(self.slots());
            newest.fill([0.0; FIELDS]);
            for (slot, event) in newest.iter_mut().zip(explainer.explain(&powers, rounds, firing.abandoned)) {
                *slot = event.to_fields(window as i64);
            }
            before.as_flattened_mut().copy_from_slice(last_slots);
            last_slots.copy_from_slice(newest.as_flattened());
        }
        Ok(())
    }

    /// Four arrays of the window, two sets of levels, and the planes of the tree, which halve at each depth.
    fn working_bytes(&self) -> usize {
        let Bursts { channels, trials, window, rounds, .. } = *self;
        let in_a_channel = 16 * window + 40 * (2 * rounds + window / drift::SHORTEST);
        channels.saturating_mul(in_a_channel).saturating_add(24 * trials * (window + trials / 2))
    }

    /// For a quiet sky, which takes one round.
    fn seconds(&self) -> f64 {
        let rows = self.trials as f64 * f64::from(self.channels.ilog2() + 8) + 24.0 * self.channels as f64;
        self.beams as f64 * self.window as f64 * rows * 0.6e-9
    }
}
