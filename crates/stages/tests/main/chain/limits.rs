//! Beams are exact at, and just beyond, each limit on which AVX2's sums of 16 bits and AVX-512's tables rely.
//!
//! Each case is silent but for a few voltages, so that no kernel has a reason to fall back on wider sums.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::Sizes;
use super::case::Case;
use super::kernels::check;

const SIZES: Sizes = Sizes { antennas: 200, channels: 1, taps: 1, beams: 70, integrate: 1 };
const SPECTRA: u64 = 64;

/// Ways to make a complex number, so that a value turns up in each of the three real products.
const SPREADS: [fn(i8) -> [i8; 2]; 3] = [|x| [x, 0], |x| [0, x], |x| [x / 2, x - x / 2]];

/// The antennas whose products share a sum of 16 bits with `first`, for as long as any chunk lasts.
fn lane(first: usize) -> impl Iterator<Item = usize> {
    (first..SIZES.antennas).step_by(4).flat_map(|antenna| [antenna, antenna + 1])
}

/// One beam has `weights` and one spectrum has `voltages`, along a lane. Another beam has one weight of `least`.
fn check_lane(weights: &[i8], least: i8, voltages: &[i8], rng: &mut ChaCha8Rng) {
    for spread in SPREADS {
        // Chunks of every length start at antenna 192 too, where they are cut short.
        let first = if weights.len() <= 4 && rng.random() { 192 } else { 0 } + 2 * rng.random_range(0..2);
        let along = |values: &[i8], antenna| {
            lane(first).zip(values).find(|(at, _)| *at == antenna).map_or(0, |(_, &x)| x)
        };
        let (beam, spectrum) = (rng.random_range(1..SIZES.beams), rng.random_range(0..SPECTRA as usize));
        let weight = |row, antenna| match (row, antenna) {
            (0, 100) => spread(least),
            _ => spread(if row == beam { along(weights, antenna) } else { 0 }),
        };
        let voltage = |row, antenna| spread(if row == spectrum { along(voltages, antenna) } else { 0 });
        let case = Case::beamform(SIZES, SPECTRA, weight, voltage, rng);
        check(&case, rng, &format!("{weights:?} and {least} times {voltages:?}"));
    }
}

#[test]
fn pairs_that_nearly_or_just_saturate() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for (least, greatest) in [(-128, 127), (-128, 126), (-89, 89), (-128, 40), (-20, 127), (-128, 3)] {
        let limit = 32767 / (i32::from(greatest) - i32::from(least));
        for sum in (limit - 1..=limit + 2).flat_map(|sum| [sum, -sum]) {
            check_lane(&[greatest; 2], least, &[(sum / 2) as i8, (sum - sum / 2) as i8], rng);
        }
    }
    for voltages in [[126, -126], [-126, 126], [126, 2], [3, 126], [-126, -3], [127, 127], [-128, -128]] {
        check_lane(&[127, -128], -128, &voltages, rng);
        check_lane(&[127, 127], -128, &voltages, rng);
    }
}

#[test]
fn chunks_that_nearly_or_just_overflow() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    // Voltages in proportion to the weights reach the Cauchy-Schwarz bound. These have products of just 2¹⁵.
    for (count, weight, voltage) in [(8, 64, 64), (16, 64, 32), (32, 32, 32), (32, 64, 16), (4, -128, -64)] {
        for (sign, nudge) in [1, -1].into_iter().flat_map(|sign| [-1, 0, 1].map(|nudge| (sign, nudge))) {
            let mut voltages = vec![sign * voltage; count];
            voltages[count - 1] += nudge;
            check_lane(&vec![weight; count], 0, &voltages, rng);
        }
    }
    // The last has more energy than 16 bits can count, against weights that would allow nearly all of it.
    for (count, weight) in [(6, 127), (12, 100), (24, 127), (32, -128), (32, 11)] {
        let limit = (32767 / (count as i32 * i32::from(weight).abs())) as i8;
        for voltage in [limit, limit + 1, -limit, -limit - 1] {
            check_lane(&vec![weight; count], 0, &vec![voltage; count], rng);
        }
    }
}

/// Voltages in proportion to the weights reach the Cauchy-Schwarz bound, on which the length of a chunk depends.
#[test]
fn beams_that_nearly_or_just_outgrow_the_digits_of_their_residues() {
    let (rng, sizes) = (&mut ChaCha8Rng::seed_from_u64(0), Sizes { antennas: 512, beams: 17, ..SIZES });
    // Each real product alone has 14 multiples of 2¹⁶, and the imaginary part has 23.
    for (parts, multiples) in [([1, 0], 14), ([0, 1], 14), ([1, 1], 23), ([1, -1], 23)] {
        for (len, beyond) in
            [512, 256, 128, 64].into_iter().flat_map(|len| [-8, -1, 0, 1, 8].map(|it| (len, it)))
        {
            let terms = i32::from(parts[0] != 0) + i32::from(parts[1] != 0);
            let total = ((multiples << 16) + 32_767) / (127 * terms) + beyond;
            let (first, sign) = (len * rng.random_range(0..512 / len), *[1, -1].choose(rng).unwrap());
            let along = |size: i32, antenna: usize| {
                parts
                    .map(|part| if (first..first + len).contains(&antenna) { (part * size) as i8 } else { 0 })
            };
            let share = |antenna: usize| (total + (antenna % len) as i32) / len as i32;
            let weight = |beam, antenna| along(if beam == 16 { 127 } else { 0 }, antenna);
            let voltage = |spectrum, antenna| {
                along(if spectrum == 37 { sign * share(antenna).min(127) } else { 0 }, antenna)
            };
            let what = format!("{parts:?} in {len} antennas, {beyond} beyond the limit");
            check(&Case::beamform(sizes, SPECTRA, weight, voltage, rng), rng, &what);
        }
    }
}

#[test]
fn sums_of_parts_that_nearly_or_just_fit_a_byte() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let edges = [[63, 63], [63, 64], [64, 64], [-63, -64], [-64, -64], [-64, -65], [127, 127], [-128, -128]];
    for (w, v) in edges.into_iter().flat_map(|w| edges.map(|v| (w, v))) {
        let antenna = rng.random_range(0..SIZES.antennas);
        let only = |value| move |row, at| if (row, at) == (37, antenna) { value } else { [0; 2] };
        check(&Case::beamform(SIZES, SPECTRA, only(w), only(v), rng), rng, &format!("{w:?} times {v:?}"));
    }
}

#[test]
fn quads_whose_tables_nearly_or_just_fit_bytes() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    // The sums of these weights' parts need nine bits, and among the beams they are odd in every pattern.
    let weight = |beam: usize, antenna: usize| [127, 127 - (beam >> (antenna % 4) & 1) as i8];
    for (last, signs) in
        (60..=65).flat_map(|last| [0b0000, 0b0110, 0b1000, 0b1111].map(|signs| (last, signs)))
    {
        let voltage = |spectrum, antenna: usize| {
            let size = if (spectrum, antenna / 4) == (37, 5) { [64, 64, 64, last][antenna % 4] } else { 0 };
            SPREADS[2](if signs >> (antenna % 4) & 1 == 1 { -size } else { size })
        };
        check(
            &Case::beamform(SIZES, SPECTRA, weight, voltage, rng),
            rng,
            &format!("{last}, signs {signs:04b}"),
        );
    }
}

/// Every length of chunk gets its turn here, and so does giving up at each step of trimming.
#[test]
fn noise_of_every_loudness_with_bursts_that_match_a_beam() {
    for seed in 0..400 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let sizes = Sizes { antennas: rng.random_range(1..=300), beams: rng.random_range(17..=130), ..SIZES };
        let spectra = rng.random_range(1..=70);
        let greatest = *[20, 63, 63, 127].choose(rng).unwrap();
        let weights = Vec::from_iter(
            (0..sizes.beams * sizes.antennas)
                .map(|_| [(); 2].map(|()| rng.random_range(-greatest - 1..=greatest))),
        );
        let (rms, bursts) = (rng.random_range(2.0..50.0), *[0.0, 0.02, 0.2].choose(rng).unwrap());
        let mut voltages = vec![];
        for _ in 0..=spectra {
            let strength = if rng.random_bool(bursts) { rng.random_range(-1.5..1.5) } else { 0.0 };
            for weight in weights.chunks(sizes.antennas).choose(rng).unwrap() {
                let mut noise = || (0..3).map(|_| rng.random_range(-rms..rms)).sum::<f32>();
                voltages.push(weight.map(|part| (noise() + strength * f32::from(part)) as i8));
            }
        }
        let weight = |beam, antenna| weights[beam * sizes.antennas + antenna];
        let voltage = |spectrum, antenna| voltages[spectrum * sizes.antennas + antenna];
        check(&Case::beamform(sizes, spectra, weight, voltage, rng), rng, &format!("seed {seed}"));
    }
}
