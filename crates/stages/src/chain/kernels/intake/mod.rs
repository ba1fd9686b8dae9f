//! The first phase of a pipeline whose input is already channelised.
//!
//! Whatever its `layout`, a tile of it is copied into rows of channels. Those are widened and corrected a vector at a
//! time, on their way into the beamformer's records or into `correct`'s own tokens.

mod layout;

use std::ops::Range;

use bytemuck::{Zeroable, bytes_of, cast, cast_slice, cast_slice_mut, pod_read_unaligned};
use ndarray::{ArrayViewMut3, Axis, s};
use retune_buffer::Buffer;
use retune_graph::Window;

use super::filter_bank::{Points, product, transposed};
use super::product::Column;
use super::scratch::{CACHE_LINE, Scratch};
use super::simd::{QUAD, SEGMENT, Simd};
use super::tiles::{Abandoned, Sharers};
use super::unpacker::Unpacker;
use super::voltages::{LINE_TILES, RUN, Voltages, fill_short_line};
use crate::chain::Complex;
pub use layout::Layout;
use layout::Tile;

/// The gains of as many channels as a vector has voltages.
type VectorGains<S> = [Points<S>; 2];

pub struct Intake<S: Simd> {
    simd: S,
    layout: Layout,
    /// The antennas, polarisations and channels of the slice.
    lengths: [usize; 3],
    unpacker: Option<Unpacker<S>>,
    /// [`VectorGains`] as `[feed][vector]`, if it corrects.
    gains: Option<Buffer>,
    /// Whether some product could be NaN or too large for a word.
    is_wild: bool,
}

/// A tile, once it has been copied.
struct Rows<'a> {
    tile: Tile,
    strides: [usize; 4],
    bytes: &'a [u8],
}

/// One spectrum of one feed of a tile. It has no gains if nothing corrects it.
#[derive(Clone, Copy)]
struct Row<'a, S: Simd> {
    bytes: &'a [u8],
    gains: &'a [VectorGains<S>],
}

impl<S: Simd> Intake<S> {
    /// The voltages in a vector.
    const WIDTH: usize = 2 * S::LANES;

    pub fn new(simd: S, layout: &Layout, lengths: [usize; 3], gains: Option<&[u8]>) -> Self {
        let parts = gains.unwrap_or_default().as_chunks().0;
        let is_wild = !parts.iter().all(|&part| f32::from_le_bytes(part).abs() < (1 << 14) as f32);
        let gains = gains.map(|table| {
            let (mut buffer, channels) = (Buffer::zeroed(Self::gains_bytes(lengths)), lengths[2]);
            let feeds =
                cast_slice_mut::<_, f32>(&mut buffer).chunks_mut(2 * channels.next_multiple_of(Self::WIDTH));
            for (arranged, gains) in feeds.zip(cast_slice::<_, Complex<[u8; 4]>>(table).chunks(channels)) {
                for (channel, gain) in gains.iter().enumerate() {
                    let at = 2 * channel - channel % S::LANES;
                    [arranged[at], arranged[at + S::LANES]] = gain.map(f32::from_le_bytes);
                }
            }
            buffer
        });
        let unpacker = layout.unpack.map(|op| Unpacker::new(simd, op.code));
        Intake { simd, layout: layout.clone(), lengths, unpacker, gains, is_wild }
    }

    pub fn gains_bytes([antennas, pols, channels]: [usize; 3]) -> usize {
        antennas * pols * channels.div_ceil(Self::WIDTH) * size_of::<VectorGains<S>>()
    }

    /// What each core needs for its rows. The last vector of the last row may be read beyond it.
    pub fn room<'s>(
        layout: &Layout,
        [antennas, pols, channels]: [usize; 3],
        scratch: &mut Scratch<'s>,
    ) -> &'s mut [u8] {
        let most = layout.tile_lengths(pols);
        let largest = [0..most[0], 0..most[1].min(antennas), 0..pols, 0..most[2].min(channels)];
        scratch.take(layout.strides(&largest).1 + 2 * CACHE_LINE)
    }

    /// Stores a sweep's `spectra` for the beamformer.
    pub fn read(
        &self,
        window: &Window,
        spectra: Range<u64>,
        voltages: &mut Voltages,
        sharers: &mut Sharers,
    ) -> Result<(), Abandoned> {
        match voltages.line_tiles() {
            1 => self.read_lines::<1>(window, spectra, voltages, sharers),
            2 => self.read_lines::<2>(window, spectra, voltages, sharers),
            _ => self.read_lines::<LINE_TILES>(window, spectra, voltages, sharers),
        }
    }

    fn read_lines<const N: usize>(
        &self,
        window: &Window,
        spectra: Range<u64>,
        voltages: &mut Voltages,
        sharers: &mut Sharers,
    ) -> Result<(), Abandoned> {
        self.share_tiles(window, spectra, (voltages.by_quad::<N>(), QUAD), sharers, |rows, records| {
            let [spectra, antennas, pols, _] = &rows.tile;
            for first in spectra.clone().step_by(RUN) {
                for (index, mut records) in
                    records.index_axis_mut(Axis(0), first / RUN).outer_iter_mut().enumerate()
                {
                    let corner = [first, antennas.start + index / pols.len() * QUAD, index % pols.len()];
                    self.store(rows, corner, records.as_slice_mut().expect("channels are dense"));
                }
            }
            self.simd.end_streaming();
        })
    }

    /// Writes a sweep's `spectra` as `correct`'s own tokens.
    pub fn write(
        &self,
        window: &Window,
        spectra: Range<u64>,
        tokens: &mut [Complex<u8>],
        sharers: &mut Sharers,
    ) -> Result<(), Abandoned> {
        let [antennas, pols, channels] = self.lengths;
        let shape = ((spectra.end - spectra.start) as usize, antennas * pols, channels);
        let tokens = ArrayViewMut3::from_shape(shape, tokens).expect("a token for each spectrum");
        self.share_tiles(window, spectra, (tokens, 1), sharers, |rows, tokens| {
            for spectrum in rows.tile[0].clone() {
                for (feed, mut voltages) in
                    tokens.index_axis_mut(Axis(0), spectrum).outer_iter_mut().enumerate()
                {
                    let row = self.row(rows, [spectrum, rows.tile[1].start + feed / pols, feed % pols]);
                    let bytes = voltages.as_slice_mut().expect("channels are dense").as_flattened_mut();
                    self.simd.enter(
                        #[inline(always)]
                        || {
                            let (whole, mut vectors) = (
                                bytes.len() / size_of::<S::Words>(),
                                bytes.chunks_exact_mut(size_of::<S::Words>()),
                            );
                            for (vector, bytes) in vectors.by_ref().enumerate() {
                                bytes.copy_from_slice(bytes_of(&self.voltages(row, vector)));
                            }
                            if let rest @ [_, ..] = vectors.into_remainder() {
                                rest.copy_from_slice(&bytes_of(&self.voltages(row, whole))[..rest.len()]);
                            }
                        },
                    );
                }
            }
        })
    }

    /// Hands `sink` each tile with its part of `results`. Their middle axis has a place for each polarisation of so
    /// many antennas.
    fn share_tiles<T: Send + Sync>(
        &self,
        window: &Window,
        spectra: Range<u64>,
        (results, antennas_per_place): (ArrayViewMut3<T>, usize),
        sharers: &mut Sharers,
        sink: impl Fn(&Rows, &mut ArrayViewMut3<T>) + Sync,
    ) -> Result<(), Abandoned> {
        let ([antennas, pols, channels], layout) = (self.lengths, &self.layout);
        let ([depth, height, width], count) =
            (layout.tile_lengths(pols), (spectra.end - spectra.start) as usize);
        let part_of = |all: usize, index: usize, len: usize| index * len..all.min((index + 1) * len);
        let bands =
            cut(results.slice_move(s![.., .., ..channels]), Axis(1), height / antennas_per_place * pols);
        let tiles = bands.enumerate().flat_map(|(row, band)| {
            let tile = move |column| {
                [0..count, part_of(antennas, row, height), 0..pols, part_of(channels, column, width)]
            };
            (0..).map(tile).zip(cut(band, Axis(2), width))
        });
        sharers.share(Vec::from_iter(tiles).into_iter(), |tiles, scratch, poll| {
            let bytes = Self::room(layout, self.lengths, scratch);
            for (mut tile, mut results) in tiles {
                poll.check()?;
                let parts = Vec::from_iter(
                    window.parts.iter().filter(|part| layout.held(window, part, &tile).is_some()),
                );
                for layer in 0..count.div_ceil(depth) {
                    tile[0] = part_of(count, layer, depth);
                    layout.copy(self.simd, window, &parts, (spectra.start, &tile), bytes);
                    sink(&Rows { tile: tile.clone(), strides: layout.strides(&tile).0, bytes }, &mut results);
                }
            }
            Ok(())
        })
    }

    /// Beyond a ragged edge it repeats the last row, whose voltages then meet no weight.
    #[inline(always)]
    fn row<'a>(&'a self, rows: &Rows<'a>, place: [usize; 3]) -> Row<'a, S> {
        let ([_, pols, channels], Rows { tile, strides, bytes }) = (self.lengths, rows);
        let within = |axis: usize| place[axis].min(tile[axis].end - 1);
        let offset = |axis: usize| (within(axis) - tile[axis].start) * strides[axis];
        let first_gain =
            (within(1) * pols + place[2]) * channels.div_ceil(Self::WIDTH) + tile[3].start / Self::WIDTH;
        Row {
            bytes: &bytes[offset(0) + offset(1) + offset(2)..],
            gains: self.gains.as_ref().map_or(&[], |gains| &cast_slice(gains)[first_gain..]),
        }
    }

    #[inline(always)]
    fn voltages(&self, row: Row<S>, vector: usize) -> S::Words {
        let (simd, len) = (self.simd, size_of::<S::Words>());
        let floats = if self.layout.is_wide() {
            let x: &[[S::Bytes; 2]] =
                cast_slice::<_, S::Bytes>(&row.bytes[2 * vector * len..][..2 * len]).as_chunks().0;
            [
                simd.floats_of_halves(x[0]),
                simd.floats_of_halves(x[1]),
                simd.floats_of_halves(x[2]),
                simd.floats_of_halves(x[3]),
            ]
        } else {
            let words = match &self.unpacker {
                Some(unpacker) => unpacker.vector(&row.bytes[vector * unpacker.step()..]),
                None => pod_read_unaligned(&row.bytes[vector * len..][..len]),
            };
            if row.gains.is_empty() {
                return words;
            }
            let x: &[S::Bytes] = cast_slice(bytes_of(&words));
            [simd.floats_of(&x[0]), simd.floats_of(&x[1]), simd.floats_of(&x[2]), simd.floats_of(&x[3])]
        };
        let gains = &row.gains[vector];
        let ([a, b], [c, d]) =
            (self.times([floats[0], floats[1]], gains[0]), self.times([floats[2], floats[3]], gains[1]));
        simd.quantize_in_order([a, b, c, d])
    }

    /// In `x` and in the result, the parts of each number lie side by side.
    #[inline(always)]
    fn times(&self, x: [S::Floats; 2], gains: Points<S>) -> [S::Floats; 2] {
        let simd = self.simd;
        let [a, b]: [S::Floats; 2] = cast(simd.zip(cast(product(simd, simd.unzip(x), gains))));
        if self.is_wild { [simd.limit(a), simd.limit(b)] } else { [a, b] }
    }

    /// Fills the records of one run of one polarisation of a quad, which begins at this spectrum and antenna.
    fn store<const N: usize>(
        &self,
        rows: &Rows,
        [spectrum, antenna, pol]: [usize; 3],
        records: &mut [Complex<[Column; N]>],
    ) {
        let simd = self.simd;
        let rows: [[Row<S>; QUAD]; RUN] = std::array::from_fn(|later| {
            std::array::from_fn(|next| self.row(rows, [spectrum + later, antenna + next, pol]))
        });
        simd.enter(
            #[inline(always)]
            || {
                let mut quads = [[S::Floats::zeroed(); RUN]; QUAD];
                for (vector, records) in records.chunks_mut(Self::WIDTH).enumerate() {
                    for (spectrum, &[a, b, c, d]) in rows.iter().enumerate() {
                        let quad = [
                            self.voltages(a, vector),
                            self.voltages(b, vector),
                            self.voltages(c, vector),
                            self.voltages(d, vector),
                        ];
                        for (quads, words) in quads.iter_mut().zip(&simd.transpose_segments(1, quad)) {
                            quads[spectrum] = cast(*words);
                        }
                    }
                    // Each byte of a vector of voltages has become a lane, and now becomes a line.
                    let lines = records.as_flattened_mut();
                    for (quarter, quads) in quads.iter().enumerate() {
                        let by_lane = transposed(simd, *quads);
                        for lane in 0..S::LANES {
                            let Some(line) = lines.get_mut(lane / 4 * SEGMENT + quarter * 4 + lane % 4)
                            else {
                                break;
                            };
                            if N < LINE_TILES {
                                fill_short_line::<S>(line, &by_lane, lane);
                                continue;
                            }
                            for (index, words) in
                                cast_slice_mut(std::slice::from_mut(line)).iter_mut().enumerate()
                            {
                                simd.stream(words, cast(by_lane[index * S::LANES + lane]));
                            }
                        }
                    }
                }
            },
        );
    }
}

/// Cuts a view into pieces of at most `len` along an axis.
fn cut<T>(view: ArrayViewMut3<'_, T>, axis: Axis, len: usize) -> impl Iterator<Item = ArrayViewMut3<'_, T>> {
    let mut rest = Some(view);
    std::iter::from_fn(move || {
        let view = rest.take().filter(|view| view.len_of(axis) > 0)?;
        let len = len.min(view.len_of(axis));
        let (piece, others) = view.split_at(axis, len);
        rest = Some(others);
        Some(piece)
    })
}
