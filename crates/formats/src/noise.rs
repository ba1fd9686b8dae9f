//! Seeded input for any program: each element is a pure function of (seed, token, place in the token).
//!
//! So a source makes only its own slice, and a checker later makes the same bytes from the seed alone.
//! For `ci8` this is the load-test form of the sky, and fast enough never to be what a benchmark measures.

use std::ops::Range;

use retune_graph::{Elem, Region, Shape};

/// Each antenna draws new keys for every page of so many samples, which is why nothing repeats.
const PAGE: u64 = 1 << 14;
/// Narrow slices are made several samples at a time, so that there are this many lanes to vectorise over.
const LANES: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct Noise {
    key: u64,
}

impl Noise {
    /// The noise for input number `input` of a program.
    pub fn new(seed: u64, input: usize) -> Noise {
        Noise { key: draw(scramble(seed), input as u64) }
    }

    /// Names the random sequence of one place in a token.
    pub(crate) fn key(&self, place: u64) -> u64 {
        draw(self.key, place)
    }

    pub fn make(&self, shape: &Shape, tokens: Range<u64>, region: &Region) -> Vec<u8> {
        let mut bytes =
            vec![0; (tokens.end - tokens.start) as usize * region.elements() * shape.elem.bytes()];
        self.fill(shape, tokens.start, region, &mut bytes);
        bytes
    }

    /// Fills `into` with `region` of consecutive tokens, from number `first` on.
    ///
    /// `ci8` parts lie within ±32, so that voltages seldom clip. Other integers take their whole range,
    /// and floats lie within ±1.
    pub fn fill(&self, shape: &Shape, first: u64, region: &Region, into: &mut [u8]) {
        let keys: Vec<u64> = places(shape, region).into_iter().map(|place| self.key(place)).collect();
        if keys.is_empty() {
            return;
        }
        let token_bytes = keys.len() * shape.elem.bytes();
        assert!(into.len().is_multiple_of(token_bytes), "not a whole number of tokens");
        if shape.elem == Elem::Ci8 {
            return fill_voltages(&keys, first, into);
        }
        for (token, bytes) in (first..).zip(into.chunks_exact_mut(token_bytes)) {
            for (&key, element) in keys.iter().zip(bytes.chunks_exact_mut(shape.elem.bytes())) {
                fill_element(shape.elem, draw(key, token), element);
            }
        }
    }
}

/// Where each element of `region` lies in a whole token.
pub(crate) fn places(shape: &Shape, region: &Region) -> Vec<u64> {
    shape.axes.iter().zip(&region.0).fold(vec![0], |outer, (axis, range)| {
        let within = |place: u64| range.clone().map(move |index| place * axis.len as u64 + index as u64);
        outer.into_iter().flat_map(within).collect()
    })
}

fn fill_element(elem: Elem, bits: u64, into: &mut [u8]) {
    let real = |part: usize| draw(bits, part as u64) as i64 as f64 / i64::MAX as f64;
    match elem {
        Elem::F32 | Elem::Cf32 => {
            let parts = into.as_chunks_mut().0.iter_mut().enumerate();
            parts.for_each(|(part, bytes)| *bytes = (real(part) as f32).to_le_bytes());
        }
        Elem::F64 | Elem::Cf64 => {
            let parts = into.as_chunks_mut().0.iter_mut().enumerate();
            parts.for_each(|(part, bytes)| *bytes = real(part).to_le_bytes());
        }
        _ => into.copy_from_slice(&bits.to_le_bytes()[..into.len()]),
    }
}

fn fill_voltages(antennas: &[u64], mut sample: u64, into: &mut [u8]) {
    let width = antennas.len();
    let rows = LANES.div_ceil(width).next_multiple_of(if width < LANES { 8 } else { 1 });
    let mut keys = [(); 3].map(|()| vec![0u16; rows * width]);
    let mut rest = into.as_chunks_mut::<2>().0;
    while !rest.is_empty() {
        for (antenna, &key) in antennas.iter().enumerate() {
            let key = draw(key, sample / PAGE);
            for row in 0..rows {
                let lane = row * width + antenna;
                keys[0][lane] = (key as u16).wrapping_add(row as u16);
                keys[1][lane] = (key >> 16) as u16;
                keys[2][lane] = (key >> 32) as u16;
            }
        }
        let samples = ((PAGE - sample % PAGE) as usize).min(rest.len() / width);
        let page;
        (page, rest) = rest.split_at_mut(samples * width);
        for (step, lanes) in page.chunks_mut(rows * width).enumerate() {
            let count = (sample % PAGE) as u16 + (step * rows) as u16;
            for (((lane, a), b), c) in lanes.iter_mut().zip(&keys[0]).zip(&keys[1]).zip(&keys[2]) {
                *lane = voltage(a.wrapping_add(count), *b, *c).to_le_bytes();
            }
        }
        sample += samples as u64;
    }
}

/// Two bytes of zero mean. It keeps to 16-bit operations, which every processor has in vector form.
fn voltage(count: u16, first_key: u16, second_key: u16) -> u16 {
    let stir = |x: u16, odd: u16| {
        let product = x.wrapping_mul(odd);
        product ^ product >> 7
    };
    let bits = stir(stir(stir(count, 0x9e35) ^ first_key, 0x88b5).wrapping_add(second_key), 0xdb2d);
    // Each byte becomes six bits plus one, less 32, with no carry into its neighbour.
    ((bits & 0x3f3f) + (bits >> 7 & 0x0101) + 0x6060) ^ 0x8080
}

/// Number `index` of the random sequence named `key`.
#[inline]
pub(crate) fn draw(key: u64, index: u64) -> u64 {
    scramble(key ^ scramble(index))
}

/// One step of SplitMix64.
#[inline]
fn scramble(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
