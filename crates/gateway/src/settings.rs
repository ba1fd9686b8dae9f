//! A gateway's settings, and the geometry that follows from them.
//!
//! A *lane* is the part of the array that one heap covers: today, a group of antennas. A *cell* is one sample of one
//! lane. The gateway treats each lane as a sequence of bytes, in which position `p` begins at byte `p * cell_bytes`.

use std::ops::Range;
use std::time::Duration;

use crate::REPORT_INTERVAL;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The antennas that this gateway feeds.
    pub antennas: Range<usize>,
    /// How many antennas one heap has, side by side in each sample.
    pub heap_antennas: usize,
    /// The size of one sample of one antenna.
    pub sample_bytes: usize,
    /// How many samples one flag stands for. Heaps and frames are whole stretches.
    pub stretch: u64,
    /// The program's frame, in samples.
    pub frame: u64,
    /// The timestamp of position zero.
    pub origin: u64,
    /// In samples a second. Without it, a clock that is ahead cannot be told from a right one.
    pub sample_rate: Option<f64>,
    /// How long a packet may trail the others.
    pub wait: Duration,
    /// A packet that is more than this many samples ahead of the array clock is a misfit, and has no vote.
    pub longest_gap: u64,
    /// The memory for frames and early packets. There is always room for two frames.
    pub buffer_bytes: usize,
    /// Whether the stream ends when the senders say that it stops.
    pub close: bool,
}

impl Settings {
    /// By how much clocks may differ and still agree. Reports are too rare to support a very short wait.
    pub(crate) fn tolerance(&self) -> Duration {
        self.wait.max(2 * REPORT_INTERVAL)
    }

    pub(crate) fn lanes(&self) -> usize {
        self.antennas.len() / self.heap_antennas
    }

    pub(crate) fn antennas_of(&self, lane: usize) -> Range<usize> {
        let first = self.antennas.start + lane * self.heap_antennas;
        first..first + self.heap_antennas
    }

    pub(crate) fn cell_bytes(&self) -> u64 {
        (self.heap_antennas * self.sample_bytes) as u64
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
