//! The plain definition's butterflies, regrouped so that several rounds happen in registers.
//!
//! Neighbours in time meet only in the last rounds. So the early rounds pair whole vectors, with one twiddle for all
//! lanes. Before each late round, two vectors exchange lanes so that one has the partners of the other's points.
//! Nothing puts the lanes back: [`Fft::channels`] says where each channel ends up.
//!
//! With [few channels](is_few), each lane has a spectrum of its own, and all rounds pair whole vectors.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::{POINTS_TOGETHER, Points};
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::kernels::butterflies::{
    MOST_ROUNDS, butterfly, by_lane, column, pass_len, pass_twiddles, rounds, rows, run_pass, set_column,
};
use crate::chain::kernels::pipeline::SWEEP;
use crate::chain::kernels::prefetch::{Prefetch, draw_in_later, draw_near};
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::voltages::RUN;
use crate::chain::radix2::reversed;

/// One vector of the input for each row of a run. A spare one spreads a row's vectors over cache sets.
pub type Inputs<S> = [Points<S>; RUN + 1];

/// From this many channels on, a run's input has left the core's caches by the time that it is read.
const MANY_CHANNELS: usize = 4096;

/// Whether a run's input lies row by row, so that each is read in order. Rows are then a vector further apart than they
/// are long, in the same memory that [`Inputs`] would take.
pub fn is_by_rows(channels: usize) -> bool {
    channels >= 4 * MANY_CHANNELS
}

/// Whether a spectrum is too short to be spread over lanes. A vector then has one channel of several spectra.
pub fn is_few<S: Simd>(channels: usize) -> bool {
    channels <= 4 * S::LANES
}

/// The spectra that share vectors, and so make up a *row*.
pub fn spectra_per_row<S: Simd>(channels: usize) -> usize {
    if is_few::<S>(channels) { S::LANES } else { 1 }
}

/// The spectra of a feed's run. Short ones make longer runs, which repay the cost of starting each step.
pub fn run_len<S: Simd>(channels: usize) -> usize {
    if is_few::<S>(channels) { (POINTS_TOGETHER >> channels.ilog2()).clamp(RUN, SWEEP) } else { RUN }
}

/// The vectors that hold a row.
pub fn vectors<S: Simd>(channels: usize) -> usize {
    channels * spectra_per_row::<S>(channels) / S::LANES
}

/// Rounds that pair whole vectors, `len` at a time, from the round whose pairs are `half` vectors apart.
struct Pass {
    len: usize,
    half: usize,
    /// `len` for each offset below `half`. Entry `h + k` is for pair `k` of the round whose pairs are `h` apart.
    twiddles: Vec<Complex<f32>>,
}

pub struct Fft<S: Simd> {
    simd: S,
    /// For each block of the first pass, its first vector of input.
    starts: Vec<usize>,
    first: Pass,
    middle: Vec<Pass>,
    /// It goes on with the rounds across lanes. With few channels there are none, and its length is one.
    last: Pass,
    /// `[offset][round][pair]`.
    lane_twiddles: Vec<Points<S>>,
    channels: Vec<u32>,
    places: Vec<usize>,
    slots: Vec<usize>,
    /// For real samples: each lane's factor, and the place of the opposite frequency.
    untangling: Vec<Points<S>>,
    opposites: Vec<usize>,
}

impl<S: Simd> Fft<S> {
    const LANE_ROUNDS: usize = S::LANES.ilog2() as usize;

    pub fn new(simd: S, op: &Channelize) -> Self {
        let (channels, vectors, with) = (op.channels, vectors::<S>(op.channels), op.coefficients());
        // One channel has no twiddles, and its pass uses none.
        let twiddle = |point: usize, half: usize| match channels {
            1 => [1.0, 0.0],
            _ => with.twiddles[point % half * (channels / (2 * half))],
        };
        let pass = |len: usize, half: usize| {
            let twiddles = pass_twiddles(len, half).map(|(point, half)| twiddle(point, half));
            Pass { len, half, twiddles: twiddles.collect() }
        };

        let last = match vectors {
            _ if is_few::<S>(channels) => Pass { len: 1, half: vectors, twiddles: Vec::new() },
            32.. => pass(8, vectors / 8),
            _ => pass(2, vectors / 2),
        };
        let next = |half: usize| pass(pass_len((last.half / half).ilog2()), half);
        let after = |pass: &Pass| Some(pass.half * pass.len).filter(|&half| half < last.half).map(next);
        let first = next(1);
        let middle = std::iter::successors(after(&first), after).collect();

        // We follow the points' numbers through the last pass, to learn each lane's twiddles and channel.
        let (mut lane_twiddles, mut order, mut places) =
            (Vec::new(), vec![0; vectors * S::LANES], vec![0; channels]);
        for offset in 0..last.half {
            if last.len == 1 {
                order[offset * S::LANES..][..S::LANES].fill(offset as u32);
                places[offset] = 2 * offset * S::LANES;
                continue;
            }
            let mut x = vec![S::Floats::zeroed(); last.len];
            for (at, number) in cast_slice_mut::<_, u32>(&mut x).iter_mut().enumerate() {
                *number =
                    (reversed(at % S::LANES, S::LANES) * vectors + at / S::LANES * last.half + offset) as u32;
            }
            for round in 0..Self::LANE_ROUNDS {
                for (a, b) in (0..).zip(last.len / 2..last.len) {
                    [x[a], x[b]] = simd.exchange(Self::LANE_ROUNDS - 1 - round, [x[a], x[b]]);
                    let points: &[u32] = cast_slice(&x[a..]);
                    lane_twiddles.push(by_lane::<S>(|lane| twiddle(points[lane] as usize, vectors << round)));
                }
            }
            for (at, &number) in cast_slice::<_, u32>(&x).iter().enumerate() {
                let (vector, lane) = (at / S::LANES * last.half + offset, at % S::LANES);
                order[vector * S::LANES + lane] = number;
                places[number as usize] = 2 * vector * S::LANES + lane;
            }
        }

        let (mut untangling, mut opposites) = (Vec::new(), Vec::new());
        if op.encoding.is_real() {
            let order = Vec::from_iter(order.iter().map(|&channel| channel as usize));
            opposites.extend(order.iter().map(|channel| places[(channels - channel) % channels]));
            untangling
                .extend(order.chunks(S::LANES).map(|it| by_lane::<S>(|lane| with.untangling[it[lane]])));
        }
        let mut slots = vec![0; channels];
        let ranked = order.iter().step_by(spectra_per_row::<S>(channels)).enumerate();
        ranked.for_each(|(slot, &channel)| slots[channel as usize] = slot);
        let blocks = vectors / first.len;
        Fft {
            simd,
            starts: (0..blocks).map(|block| reversed(block, blocks)).collect(),
            first,
            middle,
            last,
            lane_twiddles,
            channels: order,
            places,
            slots,
            untangling,
            opposites,
        }
    }

    /// The channel in each lane of each vector of a row.
    pub fn channels(&self) -> &[u32] {
        &self.channels
    }

    /// Which float of a row is each channel's real part, in its first spectrum.
    pub fn places(&self) -> &[usize] {
        &self.places
    }

    /// Each channel's rank in a row.
    pub fn slots(&self) -> &[usize] {
        &self.slots
    }

    /// How often a transform lets a prefetch make a burst.
    pub fn bursts(&self) -> usize {
        self.last.half
    }

    /// Fills `points` with rows of a run, from number `first` on.
    pub fn transform(
        &self,
        input: &[Inputs<S>],
        first: usize,
        points: &mut [Points<S>],
        prefetch: &mut Prefetch,
    ) {
        match self.first.len {
            _ if is_by_rows(self.places.len()) => {
                self.first_pass_by_rows(input.as_flattened(), first, points)
            }
            1 => self.first_pass::<1>(input, first, points),
            2 => self.first_pass::<2>(input, first, points),
            4 => self.first_pass::<4>(input, first, points),
            _ => self.first_pass::<8>(input, first, points),
        }
        for pass in &self.middle {
            match pass.len {
                4 => run_pass::<S, 4>(self.simd, points, pass.half, &pass.twiddles),
                8 => run_pass::<S, 8>(self.simd, points, pass.half, &pass.twiddles),
                _ => unreachable!("rounds are shared evenly among passes"),
            }
        }
        match self.last.len {
            1 => prefetch.bursts(points.len()),
            2 => self.last_pass::<2>(points, prefetch),
            _ => self.last_pass::<8>(points, prefetch),
        }
    }

    fn first_pass<const N: usize>(&self, input: &[Inputs<S>], first: usize, points: &mut [Points<S>]) {
        let (simd, starts, is_far) = (self.simd, &self.starts[..], self.places.len() >= MANY_CHANNELS);
        let (mut blocks, twiddles) = (points.as_chunks_mut::<N>().0, &self.first.twiddles.as_chunks().0[0]);
        simd.enter(
            #[inline(always)]
            move || {
                let mut rows = [input; N];
                for (index, row) in rows.iter_mut().enumerate() {
                    *row = &input[reversed(index, N) * starts.len()..][..starts.len()];
                }
                for spectrum in first..RUN {
                    let Some(blocks) = blocks.split_off_mut(..starts.len()) else { break };
                    for (index, (block, &start)) in blocks.iter_mut().zip(starts).enumerate() {
                        if is_far && let Some(&later) = starts.get(index + 2) {
                            for row in rows {
                                draw_near(&row[later][spectrum]);
                            }
                        }
                        let mut x = [[simd.splat(0.0); 2]; N];
                        for (x, row) in x.iter_mut().zip(&rows) {
                            *x = row[start][spectrum];
                        }
                        rounds::<S, N, true>(simd, &mut x, twiddles);
                        *block = x;
                    }
                }
            },
        )
    }

    /// The same for one long row. It reads in order, and scatters its writes, which stay in the cache.
    fn first_pass_by_rows(&self, input: &[Points<S>], row: usize, points: &mut [Points<S>]) {
        const N: usize = 1 << MOST_ROUNDS;
        assert_eq!(self.first.len, N);
        let (simd, starts, input) = (self.simd, &self.starts[..], &input[row * (points.len() + 1)..]);
        let (blocks, twiddles) = (points.as_chunks_mut::<N>().0, &self.first.twiddles.as_chunks().0[0]);
        simd.enter(
            #[inline(always)]
            move || {
                // Reversing bits is its own inverse.
                for (start, &block) in starts.iter().enumerate() {
                    let mut x = [[simd.splat(0.0); 2]; N];
                    for (index, x) in x.iter_mut().enumerate() {
                        let from = &input[reversed(index, N) * starts.len() + start];
                        draw_in_later(std::slice::from_ref(from), 4);
                        *x = *from;
                    }
                    rounds::<S, N, true>(simd, &mut x, twiddles);
                    blocks[block] = x;
                }
            },
        )
    }

    fn last_pass<const N: usize>(&self, points: &mut [Points<S>], prefetch: &mut Prefetch) {
        let (simd, half, twiddles) = (self.simd, self.last.half, self.last.twiddles.as_chunks::<N>().0);
        simd.enter(
            #[inline(always)]
            move || {
                for points in points.chunks_mut(N * half) {
                    let mut rows = rows::<_, N>(points, half);
                    let lane_twiddles = self.lane_twiddles.chunks_exact(Self::LANE_ROUNDS * N / 2);
                    for ((offset, twiddles), lane_twiddles) in (0..half).zip(twiddles).zip(lane_twiddles) {
                        prefetch.burst();
                        let mut x = column(&rows, offset);
                        rounds::<S, N, false>(simd, &mut x, twiddles);
                        lane_round::<S, N, 0>(simd, &mut x, lane_twiddles);
                        lane_round::<S, N, 1>(simd, &mut x, lane_twiddles);
                        lane_round::<S, N, 2>(simd, &mut x, lane_twiddles);
                        lane_round::<S, N, 3>(simd, &mut x, lane_twiddles);
                        set_column(&mut rows, offset, &x);
                    }
                }
            },
        )
    }

    /// Turns the FFT of pairs of real samples into their spectrum.
    pub fn untangle(&self, points: &[Points<S>], spectrum: &mut [Points<S>]) {
        let (simd, half, floats) = (self.simd, self.last.half, cast_slice::<_, f32>(points));
        simd.enter(
            #[inline(always)]
            move || {
                for (vector, (value, &w)) in spectrum.iter_mut().zip(&self.untangling).enumerate() {
                    // Negating a number inverts all its bits above the lowest that is set. Unless the offset is
                    // zero, those include the bits that choose the lane.
                    let [br, bi] = if self.last.len == 1 {
                        points[vector.wrapping_neg() & (half - 1)]
                    } else if vector & (half - 1) == 0 {
                        let places = &self.opposites[vector * S::LANES..][..S::LANES];
                        by_lane::<S>(|lane| [floats[places[lane]], floats[places[lane] + S::LANES]])
                    } else {
                        let [re, im] = points[points.len() - vector];
                        [simd.reverse(re), simd.reverse(im)]
                    };
                    let [ar, ai] = points[vector];
                    let halves = [[simd.add(ar, br), simd.sub(ai, bi)], [simd.sub(ar, br), simd.add(ai, bi)]];
                    [*value, _] = butterfly(simd, halves, w);
                }
            },
        )
    }
}

/// One of the rounds whose pairs lie in the same vector.
#[inline(always)]
fn lane_round<S: Simd, const N: usize, const ROUND: usize>(
    simd: S,
    x: &mut [Points<S>; N],
    twiddles: &[Points<S>],
) {
    let Some(bit) = Fft::<S>::LANE_ROUNDS.checked_sub(ROUND + 1) else { return };
    for pair in 0..N / 2 {
        let (a, b) = (x[pair], x[pair + N / 2]);
        let ([ar, br], [ai, bi]) = (simd.exchange(bit, [a[0], b[0]]), simd.exchange(bit, [a[1], b[1]]));
        [x[pair], x[pair + N / 2]] = butterfly(simd, [[ar, ai], [br, bi]], twiddles[ROUND * N / 2 + pair]);
    }
}
