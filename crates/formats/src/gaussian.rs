//! Seeded Gaussian voltages, as a digitiser gives them: each is a pure function of (seed, token, place).
//!
//! Drawing each value on its own would cost more than sending it. But a sum of Gaussians is Gaussian, so a
//! token is the sum of four stretches of ready-made noise. Where they start follows a fixed shuffle for a *burst*
//! of tokens, and only each burst's place in that shuffle is drawn. There are 2^48 bursts, so the data does not repeat.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;
use std::ops::Range;
use std::sync::{Arc, Mutex};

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
const LINE: usize = 64;
/// The tokens that share one draw.
const BURST: usize = 64;

#[derive(Debug)]
pub struct Gaussian {
    /// Each goes on with its own beginning, so that a stretch may start anywhere.
    pools: Box<[[i8; POOL + 2 * STRETCH]; 4]>,
    /// The starts of each pool's stretches. It goes on with its own beginning too.
    shuffles: Box<[[u16; POOL + BURST]; 4]>,
    /// For each narrow slice that was asked for, by its offset and length.
    columns: Mutex<BTreeMap<(usize, usize), Arc<Columns>>>,
}

/// A narrow slice's part of each pool's stretches, end to end in the order of the shuffle. So a whole burst is the sum
/// of four runs of bytes, however few each token has.
type Columns = [Vec<i8>; 4];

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
        let pool = |pool: usize| shuffle(pool).map(|index: u16| sorted[usize::from(index)]);
        Gaussian {
            pools: Box::new(from_fn(pool)),
            shuffles: Box::new(from_fn(|pool| shuffle(4 + pool))),
            columns: Mutex::default(),
        }
    }

    /// Like [`Noise::fill`], which it leaves everything but `ci8` to.
    pub fn fill(&self, noise: Noise, shape: &Shape, first: u64, region: &Region, into: &mut [u8]) {
        if shape.elem != Elem::Ci8 || region.elements() == 0 {
            return noise.fill(shape, first, region, into);
        }
        let (runs, token_bytes) = (runs(noise, shape, region), 2 * region.elements());
        assert!(into.len().is_multiple_of(token_bytes), "not a whole number of tokens");
        match &runs[..] {
            [run @ Run { len: ..=VECTOR, .. }] => fill_narrow(&self.columns(run), run, first, into),
            runs => self.fill_wide(runs, first..first + (into.len() / token_bytes) as u64, into),
        }
    }

    fn fill_wide(&self, runs: &[Run], tokens: Range<u64>, into: &mut [u8]) {
        let (mut at, mut all_places) = (0, vec![[0; 4]; runs.len()]);
        for token in tokens.clone() {
            for (run, places) in runs.iter().zip(&mut all_places) {
                *places = match token == tokens.start || token.is_multiple_of(BURST as u64) {
                    true => places_in_shuffles(run, token),
                    false => [places[0] + 1, places[1] + 1, places[2] + 1, places[3] + 1],
                };
                // The last vector may reach into the next run, which then overwrites it.
                let padded = run.len.next_multiple_of(VECTOR);
                match into.get_mut(at..at + padded) {
                    Some(room) => self.sum(run, places, room),
                    None => {
                        let mut room = [0; STRETCH];
                        self.sum(run, places, &mut room[..padded]);
                        into[at..][..run.len].copy_from_slice(&room[..run.len]);
                    }
                }
                at += run.len;
            }
        }
    }

    /// Fills `into`, which is whole vectors.
    #[inline(always)]
    fn sum(&self, run: &Run, places: &[usize; 4], into: &mut [u8]) {
        let [a, b, c, d] = self.stretches(run, places);
        let terms = a.iter().zip(b).zip(c.iter().zip(d));
        for (sum, ((&a, &b), (&c, &d))) in into.as_chunks_mut::<VECTOR>().0.iter_mut().zip(terms) {
            *sum = add([a, b, c, d]);
        }
    }

    fn columns(&self, &Run { offset, len, .. }: &Run) -> Arc<Columns> {
        let column = |pool: usize| {
            let part = |&start: &u16| &self.pools[pool][usize::from(start) + offset..][..len];
            self.shuffles[pool].iter().flat_map(part).copied().collect()
        };
        let mut columns = self.columns.lock().expect("nothing panics under this lock");
        columns.entry((offset, len)).or_insert_with(|| Arc::new(from_fn(column))).clone()
    }

    /// The four that make up a run of a token.
    #[inline(always)]
    fn stretches(&self, run: &Run, places: &[usize; 4]) -> [&[[i8; VECTOR]]; 4] {
        let stretch = |pool: usize| {
            let start = usize::from(self.shuffles[pool][places[pool]]) % POOL + run.offset % STRETCH;
            self.pools[pool][start..][..STRETCH].as_chunks().0
        };
        [stretch(0), stretch(1), stretch(2), stretch(3)]
    }
}

/// The numbers below [`POOL`] in a random order, which begins again after the last.
fn shuffle<const LEN: usize>(key: usize) -> [u16; LEN] {
    let mut order = Vec::from_iter(0..POOL as u16);
    order.sort_by_cached_key(|&index| draw(key as u64, index.into()));
    from_fn(|index| order[index % POOL])
}

/// A burst's draw has 16 bits for each pool.
#[inline(always)]
fn places_in_shuffles(run: &Run, token: u64) -> [usize; 4] {
    let firsts = draw(run.key, token / BURST as u64);
    let place = |pool: usize| (firsts >> (16 * pool)) as usize % POOL + token as usize % BURST;
    [place(0), place(1), place(2), place(3)]
}

/// For tokens that are one short run each.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
fn fill_narrow(columns: &Columns, run: &Run, mut token: u64, mut into: &mut [u8]) {
    while !into.is_empty() {
        let bytes = (BURST - token as usize % BURST) * run.len;
        let burst = into.split_off_mut(..bytes.min(into.len())).expect("within it");
        let places = places_in_shuffles(run, token);
        let term = |pool: usize| &columns[pool][places[pool] * run.len..][..burst.len()];
        add_all([term(0), term(1), term(2), term(3)], burst);
        token = (token + 1).next_multiple_of(BURST as u64);
    }
}

/// The same as [`add`] for any length. A whole burst is whole lines.
#[inline(always)]
fn add_all(terms: [&[i8]; 4], into: &mut [u8]) {
    let sum = |[a, b, c, d]: [i8; 4]| a.wrapping_add(b).saturating_add(c.wrapping_add(d)) as u8;
    let (lines, rest) = into.as_chunks_mut::<LINE>();
    let whole = |pool: usize| &terms[pool].as_chunks::<LINE>().0[..lines.len()];
    let (a, b, c, d) = (whole(0), whole(1), whole(2), whole(3));
    for (line, sums) in lines.iter_mut().enumerate() {
        let terms = [a[line], b[line], c[line], d[line]];
        for at in 0..LINE {
            sums[at] = sum([terms[0][at], terms[1][at], terms[2][at], terms[3][at]]);
        }
    }
    for (at, byte) in (lines.len() * LINE..).zip(rest) {
        *byte = sum(terms.map(|term| term[at]));
    }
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
