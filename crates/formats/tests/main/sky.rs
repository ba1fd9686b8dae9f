use std::f64::consts::PI;
use std::ops::Range;

use retune_formats::Sky;

const ANTENNAS: usize = 64;

fn observe(sky: &Sky, samples: Range<u64>, antennas: Range<usize>) -> Vec<u8> {
    let mut bytes = vec![0; samples.clone().count() * antennas.len() * 2];
    sky.fill(samples.start, antennas, &mut bytes);
    bytes
}

/// Power in a direction, over all frequencies.
fn power(bytes: &[u8], direction: f64) -> f64 {
    let beams = bytes.chunks(ANTENNAS * 2).map(|token| {
        let (re, im) = token.chunks(2).enumerate().fold((0.0, 0.0), |(re, im), (antenna, x)| {
            let (sin, cos) = (PI * antenna as f64 * direction).sin_cos();
            let (a, b) = (f64::from(x[0] as i8), f64::from(x[1] as i8));
            (re + a * cos + b * sin, im + b * cos - a * sin)
        });
        re * re + im * im
    });
    beams.sum()
}

#[test]
fn sources_shine_from_their_own_directions() {
    let sky = Sky::new(5, ANTENNAS);
    let quiet = observe(&sky, 0..4000, 0..ANTENNAS);
    let pulse = observe(&sky, sky.pulse.start..sky.pulse.start + 4000, 0..ANTENNAS);
    let empty = power(&quiet, 0.0);
    assert!(power(&quiet, sky.star_direction) > 1.2 * empty);
    assert!(power(&quiet, sky.pulse_direction) < 1.1 * empty);
    assert!(power(&pulse, sky.pulse_direction) > 1.3 * empty);
}

#[test]
fn a_slice_is_that_part_of_the_whole() {
    let sky = Sky::new(5, ANTENNAS);
    let start = sky.pulse.start;
    let whole = observe(&sky, start..start + 100, 0..ANTENNAS);
    let part: Vec<u8> =
        whole.chunks(ANTENNAS * 2).skip(30).flat_map(|token| token[10..16].to_vec()).collect();
    assert_eq!(observe(&sky, start + 30..start + 100, 5..8), part);
}

#[test]
fn dead_antennas_are_silent() {
    let sky = Sky::new(5, 512);
    let dead = (0..512).find(|&antenna| sky.is_dead(antenna)).unwrap();
    assert_eq!(observe(&sky, 0..10, dead..dead + 1), [0; 20]);
}
