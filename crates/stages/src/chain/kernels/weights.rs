//! The weights in the order in which the beamformer reads them, and no larger than the table.

use std::marker::PhantomData;

use bytemuck::{cast_slice, cast_slice_mut};
use bytes::Bytes;
use retune_buffer::Buffer;

use super::product::{UNROLL, Wide, width};
use super::simd::{QUAD, Simd};
use crate::chain::Complex;

/// One part of the weights of a panel: as many beams as [`Wide`] has words, in one channel.
#[derive(Clone, Copy)]
pub struct Plane<'a, S: Simd> {
    /// For each quad of antennas, a word for each beam. Past the last antenna or beam they are zero.
    pub quads: &'a [Wide<S>],
    /// What takes away the effect of adding 128 to every voltage.
    pub unbias: Wide<S>,
}

#[derive(Clone, Copy)]
pub struct Geometry {
    pub quads: usize,
    pub panels: usize,
}

impl Geometry {
    pub fn new<S: Simd>(antennas: usize, beams: usize) -> Geometry {
        Geometry {
            quads: antennas.div_ceil(QUAD).next_multiple_of(UNROLL),
            panels: beams.div_ceil(width::<S>()),
        }
    }

    /// A plane is stored as its quads followed by its `unbias`.
    fn plane_len(self) -> usize {
        self.quads + 1
    }

    fn channel_len(self) -> usize {
        self.panels * 2 * self.plane_len()
    }

    pub fn bytes<S: Simd>(self, channels: usize) -> usize {
        channels.saturating_mul(self.channel_len()).saturating_mul(size_of::<Wide<S>>())
    }
}

/// The weights of one channel.
#[derive(Clone, Copy)]
pub struct Channel<'a, S: Simd> {
    pub geometry: Geometry,
    /// `[panel][part]`.
    pub planes: &'a [Wide<S>],
}

impl<'a, S: Simd> Channel<'a, S> {
    #[inline(always)]
    pub fn panel(self, panel: usize) -> Complex<Plane<'a, S>> {
        let ([re, im], quads) = (self.stored_panel(panel), self.geometry.quads);
        [Plane { quads: &re[..quads], unbias: re[quads] }, Plane { quads: &im[..quads], unbias: im[quads] }]
    }

    /// Each plane's quads, followed by its `unbias`.
    #[inline(always)]
    pub fn stored_panel(self, panel: usize) -> Complex<&'a [Wide<S>]> {
        let len = self.geometry.plane_len();
        self.planes[2 * panel * len..][..2 * len].split_at(len).into()
    }
}

/// What a multiplier works out in advance about a channel's weights.
pub trait Appraisal<S: Simd>: Send + Sync {
    fn new(simd: S, channel: Channel<S>) -> Self;
}

impl<S: Simd> Appraisal<S> for () {
    fn new(_: S, _: Channel<S>) {}
}

/// Whether the two parts of every weight have a sum that fits a byte.
#[cfg(target_arch = "x86_64")]
pub struct SumsFit(pub bool);

#[cfg(target_arch = "x86_64")]
impl<S: Simd> Appraisal<S> for SumsFit {
    fn new(simd: S, channel: Channel<S>) -> SumsFit {
        simd.enter(
            #[inline(always)]
            || {
                let mut overflows = 0;
                for panel in 0..channel.geometry.panels {
                    let [re, im]: Complex<&[i8]> = channel.panel(panel).map(|plane| cast_slice(plane.quads));
                    for (re, &im) in re.iter().zip(im) {
                        overflows |= re.wrapping_add(im) ^ re.saturating_add(im);
                    }
                }
                SumsFit(overflows == 0)
            },
        )
    }
}

pub struct Weights<S, V> {
    geometry: Geometry,
    /// `[channel][panel][part]` planes.
    planes: Buffer,
    /// One for each channel.
    appraisals: Vec<V>,
    simd: PhantomData<S>,
}

impl<S: Simd, V: Appraisal<S>> Weights<S, V> {
    /// The table comes in runs of whole channels.
    pub fn new(
        simd: S,
        runs: impl Iterator<Item = Bytes>,
        channels: usize,
        antennas: usize,
        beams: usize,
    ) -> Self {
        let geometry = Geometry::new::<S>(antennas, beams);
        let (mut planes, mut appraisals) = (Buffer::new(geometry.bytes::<S>(channels)), Vec::new());
        let mut rows = [vec![0; geometry.quads * QUAD], vec![0; geometry.quads * QUAD]];
        let mut unfilled = cast_slice_mut::<u8, Wide<S>>(&mut planes).chunks_mut(geometry.channel_len());
        for run in runs {
            let tables = cast_slice::<u8, Complex<i8>>(&run).chunks(beams * antennas);
            for (table, planes) in tables.zip(&mut unfilled) {
                let panels =
                    table.chunks(width::<S>() * antennas).zip(planes.chunks_mut(2 * geometry.plane_len()));
                for (table, planes) in panels {
                    simd.enter(
                        #[inline(always)]
                        || pack_panel::<S>(table, antennas, &mut rows, planes),
                    );
                }
                appraisals.push(V::new(simd, Channel { geometry, planes }));
            }
        }
        Weights { geometry, planes, appraisals, simd: PhantomData }
    }

    pub fn appraisal(&self, channel: usize) -> &V {
        &self.appraisals[channel]
    }

    pub fn channel(&self, channel: usize) -> Channel<'_, S> {
        let Weights { geometry, ref planes, .. } = *self;
        Channel {
            geometry,
            planes: &cast_slice(planes)[channel * geometry.channel_len()..][..geometry.channel_len()],
        }
    }
}

/// Turns `[beam][antenna]` into two planes.
#[inline(always)]
fn pack_panel<S: Simd>(
    table: &[Complex<i8>],
    antennas: usize,
    rows: &mut Complex<Vec<i8>>,
    planes: &mut [Wide<S>],
) {
    if table.len() < width::<S>() * antennas {
        bytemuck::fill_zeroes(planes);
    }
    for (beam, weights) in table.chunks(antennas).enumerate() {
        let [all_re, all_im] = rows;
        for ((re, im), weight) in all_re.iter_mut().zip(all_im).zip(weights) {
            [*re, *im] = *weight;
        }
        for (row, plane) in rows.iter().zip(planes.chunks_mut(planes.len() / 2)) {
            let (unbias, quads) = plane.split_last_mut().expect("a plane is never empty");
            for (quad, bytes) in quads.iter_mut().zip(row.as_chunks::<QUAD>().0) {
                cast_slice_mut(quad)[beam] = *bytes;
            }
            let sum = row.iter().fold(0i32, |sum, &weight| sum.wrapping_add(weight.into()));
            cast_slice_mut(unbias)[beam] = sum.wrapping_mul(-128);
        }
    }
}
