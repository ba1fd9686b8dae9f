//! How spectra lie in the tokens that a pipeline reads, and how a tile of them is copied into rows of channels.

use std::ops::Range;

use retune_graph::{BYTE, CHANNEL, Elem, Graph, Part, Stage, Window, overlap};
use smallvec::SmallVec;

use crate::chain::feeds::POL;
use crate::chain::kernels::downcast;
use crate::chain::kernels::pipeline::SWEEP;
use crate::chain::kernels::prefetch::draw_in;
use crate::chain::kernels::scratch::CACHE_LINE;
use crate::chain::kernels::simd::{QUAD, Simd};
use crate::chain::kernels::transpose::transpose;
use crate::chain::kernels::voltages::RUN;
use crate::chain::unpack::Unpack;

/// What an axis counts. It is also an index into a [`Tile`].
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Spectrum,
    Antenna,
    Pol,
    Channel,
}

/// Spectra of a sweep, and antennas, polarisations and channels of a slice.
pub type Tile = [Range<usize>; 4];

#[derive(Clone)]
pub struct Layout {
    /// Of the token's axes, in order.
    roles: SmallVec<[Role; 4]>,
    spectra_per_token: usize,
    element_bytes: usize,
    /// If the tokens are packed, their axis of channels counts bytes.
    pub unpack: Option<Unpack>,
    /// How many stages turn such tokens into plain spectra.
    pub stages: usize,
}

/// `count` places, with their strides in a part and in the rows.
#[derive(Clone, Copy)]
struct Step {
    count: usize,
    from: usize,
    to: usize,
}

const NO_STEP: Step = Step { count: 1, from: 0, to: 0 };

impl Layout {
    /// Looks through the first `stages`, as long as they only widen or move complex integers.
    pub fn of(graph: &Graph, stages: &[&Stage]) -> Option<Layout> {
        let token = &graph[stages.first()?.reads.first()?.stream].shape;
        let (mut unpack, mut time, mut channel, mut count) = (None, None, CHANNEL, 0);
        for stage in stages {
            let (read, write) = (&graph[stage.reads[0].stream].shape, &stage.writes[0]);
            let written = &graph[write.stream].shape;
            if let Some(&op) = downcast::<Unpack>(&*stage.op) {
                let makes_channels = count == 0 && !op.is_along_time && written.axes.last()?.name == CHANNEL;
                channel = if makes_channels { BYTE } else { CHANNEL };
                let is_one_for_one = written.axes == read.axes && write.push == 1;
                unpack =
                    Some(((makes_channels || is_one_for_one) && written.elem == Elem::Ci8).then_some(op)?);
            } else if !write.lineage.keeps_values || ![read.elem, Elem::Cf32].contains(&written.elem) {
                break;
            } else if written.axes.len() < read.axes.len() && time.replace(&read.axes[0]).is_some() {
                return None;
            }
            count += 1;
        }
        let roles = token.axes.iter().map(|axis| match &*axis.name {
            _ if Some(axis) == time => Some(Role::Spectrum),
            "antenna" => Some(Role::Antenna),
            POL => Some(Role::Pol),
            name => (name == channel).then_some(Role::Channel),
        });
        let roles: SmallVec<_> = roles.collect::<Option<_>>()?;
        let is_known = roles.contains(&Role::Channel)
            && (unpack.is_some() || matches!(token.elem, Elem::Ci8 | Elem::Ci16));
        let (spectra_per_token, element_bytes) = (time.map_or(1, |axis| axis.len), token.elem.bytes());
        is_known.then_some(Layout { roles, spectra_per_token, element_bytes, unpack, stages: count })
    }

    pub fn is_wide(&self) -> bool {
        self.element_bytes == Elem::Ci16.bytes()
    }

    /// The most spectra, antennas and channels of a tile. It is long along the token's inner axis, and fits a cache.
    pub fn tile_lengths(&self, pols: usize) -> [usize; 3] {
        match self.roles.iter().rfind(|&&role| role != Role::Pol) {
            Some(Role::Antenna) => [RUN, 256 / pols, (CACHE_LINE / self.element_bytes).max(32)],
            Some(Role::Spectrum) => [SWEEP, QUAD, 256 / pols],
            _ => [RUN, QUAD, 1024 / pols],
        }
    }

    /// The elements of a token that hold so many channels.
    fn elements(&self, channels: usize) -> usize {
        self.unpack.map_or(channels, |op| (channels * op.sample_bits()).div_ceil(8))
    }

    /// The bytes from one spectrum, antenna, polarisation and element of a tile's rows to the next, and their total.
    ///
    /// The rows keep the token's order of axes, so that those inside `channel` can be transposed as one.
    pub fn strides(&self, tile: &Tile) -> ([usize; 4], usize) {
        // An odd number of lines spreads the rows over cache sets.
        let padded = |bytes: usize| (bytes.div_ceil(CACHE_LINE) | 1) * CACHE_LINE;
        let (mut strides, mut is_outer) = ([self.element_bytes; 4], false);
        let mut bytes = padded(self.elements(tile[Role::Channel as usize].len()) * self.element_bytes);
        let time = Some(&Role::Spectrum).filter(|role| !self.roles.contains(role));
        for &role in self.roles.iter().rev().chain(time) {
            is_outer |= role == Role::Channel;
            if role != Role::Channel {
                strides[role as usize] = if is_outer { padded(bytes) } else { bytes };
                bytes = strides[role as usize] * tile[role as usize].len();
            }
        }
        (strides, bytes)
    }

    /// What a part holds of each token of a tile, in the tile's terms but counting elements for channels.
    pub fn held(&self, window: &Window, part: &Part, tile: &Tile) -> Option<Tile> {
        let [_, antennas, pols, channels] = tile.clone();
        let mut held = [
            0..self.spectra_per_token,
            antennas,
            pols,
            self.elements(channels.start)..self.elements(channels.end),
        ];
        for ((&role, theirs), all) in self.roles.iter().zip(&part.name.region.0).zip(&window.name.region.0) {
            let theirs = theirs.start.saturating_sub(all.start)..theirs.end.saturating_sub(all.start);
            held[role as usize] = overlap(&held[role as usize], &theirs)?;
        }
        Some(held)
    }

    /// Copies what a part holds of a tile into its rows, and returns how many elements that was. The tile's sweep begins
    /// with spectrum `first`.
    fn copy_part(
        &self,
        simd: impl Simd,
        window: &Window,
        part: &Part,
        (first, tile): (u64, &Tile),
        rows: &mut [u8],
    ) -> usize {
        let (Some(held), (strides, _)) = (self.held(window, part, tile), self.strides(tile)) else {
            return 0;
        };
        let (each, wanted) =
            (self.spectra_per_token as u64, first + tile[0].start as u64..first + tile[0].end as u64);
        let mut copied = 0;
        for token in
            overlap(&part.name.tokens, &(wanted.start / each..wanted.end.div_ceil(each))).unwrap_or(0..0)
        {
            let (origin, mut held) = (token * each, held.clone());
            let Some(spectra) =
                overlap(&wanted, &(origin + held[0].start as u64..origin + held[0].end as u64))
            else {
                continue;
            };
            held[0] = (spectra.start - origin) as usize..(spectra.end - origin) as usize;
            let skipped = [
                (spectra.start - wanted.start) as usize,
                held[1].start - tile[1].start,
                held[2].start,
                held[3].start - self.elements(tile[3].start),
            ];
            let to: usize = skipped.iter().zip(strides).map(|(skipped, stride)| skipped * stride).sum();

            let (mut from, mut stride, mut channels, mut steps) =
                (0, self.element_bytes, NO_STEP, SmallVec::<[Step; 3]>::new());
            for ((&role, theirs), all) in
                self.roles.iter().zip(&part.name.region.0).zip(&window.name.region.0).rev()
            {
                let step =
                    Step { count: held[role as usize].len(), from: stride, to: strides[role as usize] };
                match role {
                    Role::Channel => channels = step,
                    _ => steps.extend(Some(step).filter(|step| step.count > 1)),
                }
                from += (all.start + held[role as usize].start - theirs.start) * stride;
                stride *= theirs.len();
            }
            let from = &part.bytes[(token - part.name.tokens.start) as usize * stride + from..];
            copy_box(simd, channels, &steps, (from, stride), &mut rows[to..]);
            copied += held.iter().map(Range::len).product::<usize>();
        }
        copied
    }

    /// Fills a tile's rows from parts that cover it.
    pub fn copy(
        &self,
        simd: impl Simd,
        window: &Window,
        parts: &[&Part],
        (first, tile): (u64, &Tile),
        rows: &mut [u8],
    ) {
        let copied: usize =
            parts.iter().map(|part| self.copy_part(simd, window, part, (first, tile), rows)).sum();
        let all = tile[..3].iter().map(Range::len).product::<usize>() * self.elements(tile[3].len());
        assert_eq!(copied, all, "parts must cover a window once");
    }
}

/// Copies a box of one token, whose `steps` go from the innermost out. `from` comes with the stride of its tokens.
fn copy_box(
    simd: impl Simd,
    channels: Step,
    mut steps: &[Step],
    (from, token_bytes): (&[u8], usize),
    to: &mut [u8],
) {
    let (bytes, mut run) = (channels.to, NO_STEP);
    while let [step, rest @ ..] = steps
        && step.from < channels.from
        && step.from == run.count * bytes
        && (run.count == 1 || step.to == run.count * run.to)
    {
        (run, steps) =
            (if run.count == 1 { *step } else { Step { count: run.count * step.count, ..run } }, rest);
    }
    let [inner, middle, outer] = [0, 1, 2].map(|index| steps.get(index).copied().unwrap_or(NO_STEP));
    let ahead = if steps.is_empty() { token_bytes } else { inner.from };
    let (stretches, stretch_bytes) = match channels.from < CACHE_LINE {
        true => (1, channels.count * channels.from),
        false => (channels.count, run.count * bytes),
    };
    for (c, b) in (0..outer.count).flat_map(|c| (0..middle.count).map(move |b| (c, b))) {
        for a in 0..inner.count {
            let from = &from[c * outer.from + b * middle.from + a * inner.from..];
            let to = &mut to[c * outer.to + b * middle.to + a * inner.to..];
            // The processor does not follow so many short stretches by itself.
            for stretch in 0..stretches {
                let next = from.as_ptr().wrapping_add(ahead + stretch * channels.from);
                (0..stretch_bytes).step_by(CACHE_LINE).for_each(|line| draw_in(next.wrapping_add(line)));
            }
            transpose(simd, [channels.count, run.count, bytes], (from, channels.from), (to, run.to));
        }
    }
}
