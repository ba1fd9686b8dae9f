//! Positions whose content is decided, and their conversion to the input's tokens.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use retune_buffer::Buffer;

use crate::Settings;
use crate::frames::Frames;

/// Positions within one frame whose content is decided.
#[derive(Debug)]
pub struct Closed {
    pub positions: Range<u64>,
    /// As `[stretch][flag]`: 1 where the samples arrived, and 0 where zeros take their place. There is a row for
    /// each stretch that ends within `positions`.
    pub flags: Bytes,
    /// The frame as `[lane][byte]`, unless all is zeros.
    frame: Option<Arc<Buffer>>,
    settings: Settings,
}

impl Closed {
    /// Without `frames` all is zeros. With them, `positions` must be whole stretches.
    pub(crate) fn new(settings: &Settings, positions: Range<u64>, frames: Option<&Frames>) -> Closed {
        let row = |position| (position / settings.stretch - positions.start / settings.stretch) as usize;
        let width = settings.tiling.flags();
        let mut flags = vec![0; row(positions.end) * width];
        for (lane, run) in frames.iter().flat_map(|it| it.all_runs(settings.bytes_of(&positions))) {
            let real = settings.stretches_within(&run);
            for row in row(real.start)..row(real.end) {
                settings.tiling.flags_of(lane).iter().for_each(|flag| flags[row * width + flag] = 1);
            }
        }
        let frame = frames.and_then(|it| it.share(positions.start / settings.frame));
        Closed { positions, flags: flags.into(), frame, settings: settings.clone() }
    }

    /// The samples as tokens. This transposes them, so call it where it holds up no packets.
    pub fn into_samples(self) -> Bytes {
        let Closed { positions, flags, frame, settings } = self;
        let (width, cell_bytes) = (settings.tiling.flags(), settings.cell_bytes() as usize);
        let bytes = (positions.end - positions.start) as usize * settings.lanes() * cell_bytes;
        let Some(frame) = frame else { return Buffer::zeroed(bytes).freeze() };
        let stretch_bytes = settings.stretch as usize * cell_bytes;
        let (mut samples, zeros) = (Buffer::new(bytes), vec![0; stretch_bytes]);
        let starts = ((positions.start % settings.frame) as usize * cell_bytes..).step_by(stretch_bytes);
        let stretches = samples.chunks_mut(stretch_bytes * settings.lanes()).zip(flags.chunks(width));
        for ((tokens, flags), start) in stretches.zip(starts) {
            let lanes = frame
                .chunks(settings.lane_bytes() as usize)
                .zip((0..).map(|lane| flags[settings.tiling.flags_of(lane)[0]]));
            let rows = lanes
                .map(|(lane, flag)| if flag == 1 { &lane[start..][..stretch_bytes] } else { &zeros[..] });
            settings.tiling.assemble(&rows.collect::<Vec<_>>(), tokens);
        }
        samples.freeze()
    }
}
