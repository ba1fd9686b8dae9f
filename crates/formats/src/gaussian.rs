//! Seeded Gaussian voltages, as a digitiser gives them: each is a pure function of (seed, token, place).
//!
//! Drawing each value on its own would cost more than sending it. But a sum of Gaussians is Gaussian, so a
//! token is the sum of four stretches of ready-made noise, and only where they start is drawn. There are
//! 2^48 such sums, so the data does not repeat.

use std::array::from_fn;
use std::f64::consts::SQRT_2;

use multiversion::multiversion;
use retune_graph::{Elem, Region, Shape};
use wide::i8x16;

use crate::noise::{Noise, draw, places};

/// Values in each of the four pools, which together fit a core's first cache.
const POOL: usize = 4096;
/// The most bytes of a token that share one draw.
const STRETCH: usize = 1024;
/// Bytes that are summed at a time.
const VECTOR: usize = 16;
/// Narrow tokens whose draws are made together.
const BATCH: usize = 128;

#[derive(Clone, Debug)]
pub struct Gaussian {
    /// Each goes on with its own beginning, so that a stretch may start anywhere.
    pools: Box<[[i8; POOL + 2 * STRETCH]; 4]>,
}

/// Bytes of a token that lie side by side within one stretch.
struct Run {
    key: u64,
    offset: usize,
    len: usize,
}

impl Gaussian {
    /// Up to here, the sum of two pools fits a byte.
    pub const MAX_RMS: f64 = 32.0;

    /// `rms` is that of the real part, and of the imaginary part.
    pub fn new(rms: f64) -> Gaussian {
        assert!(rms > 0.0 && rms <= Gaussian::MAX_RMS, "an rms of {rms} is out of range");
        let share_up_to = |value: i8| 0.5 + 0.5 * libm::erf((f64::from(value) + 0.5) / (rms / 2.0 * SQRT_2));
        let mut sorted = vec![];
        for value in i8::MIN..=i8::MAX {
            sorted.resize((share_up_to(value) * POOL as f64).round() as usize, value);
        }
        let shuffled = |pool: usize| {
            let mut order: Vec<usize> = (0..POOL).collect();
            order.sort_by_cached_key(|&index| draw(pool as u64, index as u64));
            from_fn(|index| sorted[order[index % POOL]])
        };
        Gaussian { pools: Box::new(from_fn(shuffled)) }
    }

    /// Like [`Noise::fill`], which it leaves everything but `ci8` to.
    pub fn fill(&self, noise: Noise, shape: &Shape, first: u64, region: &Region, into: &mut [u8]) {
        if shape.elem != Elem::Ci8 || region.elements() == 0 {
            return noise.fill(shape, first, region, into);
        }
        let (runs, token_bytes) = (runs(noise, shape, region), 2 * region.elements());
        assert!(into.len().is_multiple_of(token_bytes), "not a whole number of tokens");
        let (mut at, mut first) = (0, first);
        // A source with a few antennas would spend most of its time setting up the general loop.
        if let [run @ Run { len: ..=VECTOR, .. }] = &runs[..] {
            while let Some(room) = into.get_mut(at..at + BATCH * token_bytes + VECTOR) {
                self.sum_batch(run, first, room);
                (at, first) = (at + BATCH * token_bytes, first + BATCH as u64);
            }
        }
        for token in first..first + ((into.len() - at) / token_bytes) as u64 {
            for run in &runs {
                // The last vector may reach into the next run, which then overwrites it.
                let padded = run.len.next_multiple_of(VECTOR);
                match into.get_mut(at..at + padded) {
                    Some(room) => self.sum(run, token, room),
                    None => {
                        let mut room = [0; STRETCH];
                        self.sum(run, token, &mut room[..padded]);
                        into[at..][..run.len].copy_from_slice(&room[..run.len]);
                    }
                }
                at += run.len;
            }
        }
    }

    /// Fills `into`, which is whole vectors.
    #[inline(always)]
    fn sum(&self, run: &Run, token: u64, into: &mut [u8]) {
        let [a, b, c, d] = self.stretches(run, token);
        let terms = a.iter().zip(b).zip(c.iter().zip(d));
        for (sum, ((&a, &b), (&c, &d))) in into.as_chunks_mut::<VECTOR>().0.iter_mut().zip(terms) {
            *sum = add([a, b, c, d]);
        }
    }

    /// Writes a batch of tokens that are one short run each. The last may spoil a vector's worth of what follows.
    fn sum_batch(&self, run: &Run, first: u64, mut into: &mut [u8]) {
        let pools: [&[i8; POOL + VECTOR]; 4] =
            from_fn(|pool| self.pools[pool][run.offset % STRETCH..].first_chunk().expect("a pool goes on"));
        let mut draws = [0; BATCH];
        draw_batch(run.key, first, &mut draws);
        for starts in &draws {
            let term =
                |pool: usize| *pools[pool][start(*starts, pool)..].first_chunk().expect("a pool goes on");
            into[..VECTOR].copy_from_slice(&add([term(0), term(1), term(2), term(3)]));
            into = &mut into[run.len.min(VECTOR)..];
        }
    }

    /// The four that make up a run of a token.
    #[inline(always)]
    fn stretches(&self, run: &Run, token: u64) -> [&[[i8; VECTOR]]; 4] {
        let starts = draw(run.key, token);
        let stretch = |pool: usize| {
            let start = start(starts, pool) + run.offset % STRETCH;
            self.pools[pool][start..][..STRETCH].as_chunks().0
        };
        [stretch(0), stretch(1), stretch(2), stretch(3)]
    }
}

/// Drawing is most of a narrow token's cost, unless it is done in vectors.
#[multiversion(targets("x86_64+avx512dq", "x86_64+avx2"))]
fn draw_batch(key: u64, first: u64, draws: &mut [u64; BATCH]) {
    for (index, starts) in draws.iter_mut().enumerate() {
        *starts = draw(key, first + index as u64);
    }
}

/// Where a stretch of a pool starts. One draw has 16 bits for each pool.
#[inline(always)]
fn start(starts: u64, pool: usize) -> usize {
    (starts >> (16 * pool)) as usize % POOL
}

#[inline(always)]
fn add([a, b, c, d]: [[i8; VECTOR]; 4]) -> [u8; VECTOR] {
    let vector = i8x16::from_array;
    bytemuck::cast((vector(a) + vector(b)).saturating_add(vector(c) + vector(d)))
}

fn runs(noise: Noise, shape: &Shape, region: &Region) -> Vec<Run> {
    let bytes: Vec<usize> = places(shape, region).into_iter().map(|place| 2 * place as usize).collect();
    let runs = bytes.chunk_by(|&byte, &next| next == byte + 2 && !next.is_multiple_of(STRETCH));
    runs.map(|run| Run {
        key: noise.key((run[0] / STRETCH) as u64),
        offset: run[0] % STRETCH,
        len: 2 * run.len(),
    })
    .collect()
}
