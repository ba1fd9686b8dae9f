//! What others must know of a search: a reader of its events, and the check of its band.

use bytemuck::pod_read_unaligned;
use retune_graph::{Graph, Stage, StreamId};

use super::boxcar::Boxcar;
use super::bursts::{Bursts, Event, FIELDS, FLOOR, HOP, WIDEST};
use super::dedisperse::{Dedisperse, OuterChannels};
use super::sorting::Sorting;
use super::whiten::Whiten;
use crate::chain::kernels::downcast;

/// A `bursts` stage.
#[derive(Clone, Copy, Debug)]
pub struct BurstSearch {
    /// What it reads. Times, sweeps and widths count those tokens.
    pub spectra: StreamId,
    pub beams: usize,
    pub trials: usize,
    /// The middles of the highest and lowest channels in hertz, if the program gives them.
    pub band: Option<[f64; 2]>,
    slots: usize,
    delay: i64,
}

impl BurstSearch {
    /// The spectra from one token to the next.
    pub const HOP: usize = HOP;
    pub const MAX_WIDTH: usize = WIDEST;
    /// It looks for nothing of a lower `snr`.
    pub const FLOOR: f64 = FLOOR as f64;

    /// The search that writes `events`, if one does.
    pub fn of(graph: &Graph, events: StreamId) -> Option<BurstSearch> {
        let stage = &graph[graph.writer(events)?];
        let (op @ &Bursts { beams, trials, outer, .. }, read) = (downcast(&*stage.op)?, stage.reads.first()?);
        let (slots, delay) = (op.slots(), read.delay as i64);
        Some(BurstSearch { spectra: read.stream, beams, trials, band: outer.hertz, slots, delay })
    }

    /// The spectrum after the last of an output's window.
    pub fn window_end(&self, output: u64) -> i64 {
        (output as i64 + 1) * HOP as i64 - self.delay
    }

    /// The events in an output's own window and in the one before, each with its beam.
    pub fn events(&self, output: u64, token: &[u8]) -> [Vec<(usize, Event)>; 2] {
        let mut windows = [vec![], vec![]];
        for (index, slot) in token.chunks(size_of::<[f32; FIELDS]>()).enumerate() {
            let (beam, age) = (index / self.slots / 2, index / self.slots % 2);
            let event =
                Event::from_fields(pod_read_unaligned(slot), self.window_end(output) - (age * HOP) as i64);
            windows[age].extend(event.map(|it| (beam, it)));
        }
        windows
    }

    /// If `scores` come from a `boxcar` that reads a `dedisperse`, the lines of a program that search the same spectra.
    pub fn lines_in_place_of(graph: &Graph, scores: StreamId) -> Option<String> {
        let writer = |stream| graph.writer(stream).map(|stage| &graph[stage]);
        // A name with a colon is that of a stage which the compiler has put between two of the program's.
        let source = |stage: &Stage| {
            let reads = |stream: &StreamId| Some(writer(*stream)?.reads.first()?.stream);
            std::iter::successors(Some(stage.reads.first()?.stream), reads)
                .find(|&it| !graph[it].name.contains(':'))
        };
        let boxcar = writer(scores).filter(|it| downcast::<Boxcar>(&*it.op).is_some())?;
        let dedisperse = writer(source(boxcar)?)?;
        let &Dedisperse { trials, outer, .. } = downcast(&*dedisperse.op)?;
        let mut upstream =
            std::iter::successors(Some(dedisperse), |it| writer(source(it)?)).take(graph.stages.len());
        let whiten = upstream.find_map(|it| Some((source(it)?, downcast::<Whiten>(&*it.op)?.sorting)));
        let from = whiten.map_or("YOUR_POWERS", |(powers, _)| &graph[powers].name);
        let from = graph.life(scores).guest.and(from.split_once('.')).map_or(from, |(_, own)| own);
        let mut lines = format!("[stages.bursts]\nfrom = \"{from}\"\ntrials = {trials}\n");
        if let Some(order) = whiten.and_then(|(_, sorting)| sorting.given_order()) {
            lines += &format!("order = \"{}\"\n", order.name());
        }
        if let Some([highest, lowest]) = outer.hertz.filter(|_| !outer.is_from_declared_band) {
            lines += &format!("highest = {highest:?}\nlowest = {lowest:?}\n");
        }
        Some(lines)
    }
}

/// What a `bursts`, or a `dedisperse` and any `whiten` just before it, take their channels to be.
pub(crate) struct AssumedChannels {
    /// What the first of them reads.
    pub spectra: StreamId,
    /// Its channels, from what is taken for the highest frequency down.
    pub sorted: Vec<usize>,
    /// The middles of the first and last of those, in hertz.
    pub outer: Option<[f64; 2]>,
    pub is_from_declared_band: bool,
}

impl AssumedChannels {
    pub fn of(graph: &Graph, stage: &Stage) -> Option<AssumedChannels> {
        let spectra = stage.reads.first()?.stream;
        if let Some(&Bursts { channels, outer, sorting, .. }) = downcast(&*stage.op) {
            return Some(AssumedChannels::new(spectra, channels, outer, Some(sorting)));
        }
        let &Dedisperse { channels, outer, .. } = downcast(&*stage.op)?;
        if let Some(before) = graph.writer(spectra).map(|stage| &graph[stage])
            && let Some(whiten) = downcast::<Whiten>(&*before.op)
        {
            return Some(AssumedChannels::new(
                before.reads.first()?.stream,
                channels,
                outer,
                Some(whiten.sorting),
            ));
        }
        Some(AssumedChannels::new(spectra, channels, outer, None))
    }

    fn new(
        spectra: StreamId,
        channels: usize,
        outer: OuterChannels,
        sorting: Option<Sorting>,
    ) -> AssumedChannels {
        let mut sorted = Vec::from_iter(0..channels);
        sorting.inspect(|it| it.sort(&mut sorted));
        let is_from_declared_band =
            outer.is_from_declared_band || sorting.is_some_and(|it| it.is_from_declared_band);
        AssumedChannels { spectra, sorted, outer: outer.hertz, is_from_declared_band }
    }
}
