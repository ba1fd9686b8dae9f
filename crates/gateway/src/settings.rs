//! A gateway's settings, and the geometry that follows from them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::frames::Frames;
use crate::{REPORT_INTERVAL, Tiling};

#[derive(Clone, Debug)]
pub struct Settings {
    pub tiling: Arc<Tiling>,
    /// Heaps begin and end on multiples of this many samples. If they are reordered, it is their length.
    pub alignment: u64,
    /// How many samples one flag stands for. It is a multiple of the alignment, and frames are whole stretches.
    pub stretch: u64,
    /// The program's frame, in samples.
    pub frame: u64,
    /// The timestamp of position zero.
    pub origin: u64,
    /// By how much the timestamp rises with each position.
    pub step: u64,
    /// In samples a second. Without it, a clock that is ahead cannot be told from a right one.
    pub sample_rate: Option<f64>,
    /// How long a packet may trail the others.
    pub wait: Duration,
    /// A packet that is more than this many samples ahead of the array clock is a misfit, and has no vote.
    pub longest_gap: u64,
    /// The memory for frames and waiting packets. There is always room for two frames.
    pub buffer_bytes: usize,
    /// Whether the stream ends when the senders say that it stops.
    pub close: bool,
    /// How many antennas the whole input has.
    pub array_antennas: usize,
    /// Whether the input has other slices, whose digitisers this gateway may not hear.
    pub has_neighbours: bool,
}

impl Settings {
    /// The wait for anything that passes through reports, which are too rare to support a very short one.
    pub(crate) fn tolerance(&self) -> Duration {
        self.wait.max(2 * REPORT_INTERVAL)
    }

    /// Packets of one heap that come within this time share a verdict.
    pub(crate) fn burst(&self) -> Duration {
        self.wait / 2
    }

    /// The sample rate, or zero if there is none.
    pub(crate) fn rate(&self) -> f64 {
        self.sample_rate.unwrap_or(0.0)
    }

    /// How many bytes of samples the slice gets in some time. It is zero without a sample rate.
    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.rate() * time.as_secs_f64() * (self.lanes() * self.tiling.cell_bytes()) as f64) as usize
    }

    /// Lowers `buffer_bytes` so that it covers what frames take besides their samples: the rest of their last pages,
    /// and the records of what has arrived.
    pub fn less_overhead(self) -> Settings {
        let share = self.frame_bytes() as f64 / Frames::footprint(self.lanes(), self.frame_bytes()) as f64;
        Settings { buffer_bytes: (self.buffer_bytes as f64 * share) as usize, ..self }
    }

    pub(crate) fn lanes(&self) -> usize {
        self.tiling.lanes()
    }

    pub(crate) fn antennas_of(&self, lane: usize) -> Range<usize> {
        let count = self.tiling.heap_antennas();
        let first = self.tiling.antennas().start + lane / self.tiling.lanes_per_antenna() * count;
        first..first + count
    }

    pub(crate) fn cell_bytes(&self) -> u64 {
        self.tiling.cell_bytes() as u64
    }

    /// The size of one antenna's part of a cell, which is what the counts call a sample.
    pub(crate) fn sample_bytes(&self) -> usize {
        self.tiling.cell_bytes() / self.tiling.heap_antennas()
    }

    /// The size of one lane of one frame.
    pub(crate) fn lane_bytes(&self) -> u64 {
        self.frame * self.cell_bytes()
    }

    pub(crate) fn frame_bytes(&self) -> usize {
        self.lane_bytes() as usize * self.lanes()
    }

    /// The bytes that some positions take in a lane.
    pub(crate) fn bytes_of(&self, positions: &Range<u64>) -> Range<u64> {
        positions.start.saturating_mul(self.cell_bytes())..positions.end.saturating_mul(self.cell_bytes())
    }

    /// The positions of the whole stretches within some bytes of a lane. The range may be empty.
    pub(crate) fn stretches_within(&self, bytes: &Range<u64>) -> Range<u64> {
        let stretch_bytes = self.stretch * self.cell_bytes();
        let first = bytes.start.div_ceil(stretch_bytes);
        first * self.stretch..(bytes.end / stretch_bytes).max(first) * self.stretch
    }

    pub(crate) fn stretch_start(&self, position: u64) -> u64 {
        position - position % self.stretch
    }

    pub(crate) fn frame_end(&self, position: u64) -> u64 {
        (position / self.frame + 1) * self.frame
    }
}
