use std::collections::HashSet;

use proptest::prelude::*;
use retune_formats::{Gaussian, Noise};
use retune_graph::{Elem, Name, Part, Region, Shape, StreamId};

proptest! {
    #[test]
    fn any_slice_is_that_part_of_the_whole(
        elem in prop::sample::select(vec![Elem::Ci8, Elem::Ci8, Elem::U16, Elem::Cf32, Elem::F64]),
        (row, column) in (0..3usize, 0..100usize),
        (first, skip) in (16_000..16_400u64, 0..200u64),
        is_gaussian: bool,
    ) {
        let shape = Shape::new(elem, &[("row", 3), ("column", 200)]);
        let noise = Noise::new(7, 0);
        let whole = Name { stream: StreamId(0), tokens: first..first + 300, region: shape.whole() };
        let region = Region([row..3, column..170].into_iter().collect());
        let some = Name { stream: StreamId(0), tokens: first + skip..first + 250, region };
        let make = |name: &Name| {
            let mut bytes = noise.make(&shape, name.tokens.clone(), &name.region);
            if is_gaussian {
                Gaussian::new(18.0).fill(noise, &shape, name.tokens.start, &name.region, &mut bytes);
            }
            bytes
        };
        let whole = Part { bytes: make(&whole).into(), name: whole };
        prop_assert!(whole.extract(&some).bytes == make(&some));
    }
}

#[test]
fn voltages_are_white_and_do_not_repeat() {
    let shape = Shape::new(Elem::Ci8, &[("antenna", 2)]);
    let bytes = Noise::new(1, 0).make(&shape, 0..1 << 20, &shape.whole());
    assert_eq!(bytes.chunks(256).collect::<HashSet<_>>().len(), bytes.len() / 256);
    assert_ne!(bytes[..64], Noise::new(2, 0).make(&shape, 0..16, &shape.whole()));
    assert_ne!(bytes[..64], Noise::new(1, 1).make(&shape, 0..16, &shape.whole()));

    let values: Vec<f64> = bytes.iter().map(|&byte| f64::from(byte as i8)).collect();
    let count = values.len() as f64;
    let moment = |lag: usize| values.iter().zip(&values[lag..]).map(|(a, b)| a * b).sum::<f64>() / count;
    assert!((values.iter().sum::<f64>() / count).abs() < 0.05);
    assert!((18.0..19.0).contains(&moment(0).sqrt()));
    for lag in [1, 2, 3, 4, 8, 4096] {
        assert!((moment(lag) / moment(0)).abs() < 0.01, "correlated at lag {lag}");
    }
}

#[test]
fn a_narrow_source_makes_the_same_gaussian_voltages_as_a_wide_one() {
    let (shape, gaussian) = (Shape::new(Elem::Ci8, &[("antenna", 520)]), Gaussian::new(18.0));
    let make = |antennas: std::ops::Range<usize>| {
        let mut bytes = vec![0; 2 * antennas.len() * 300];
        gaussian.fill(
            Noise::new(1, 0),
            &shape,
            1 << 40,
            &Region([antennas].into_iter().collect()),
            &mut bytes,
        );
        bytes
    };
    let whole = make(0..520);
    for antennas in [0..1, 15..18, 100..108, 504..512, 510..513, 512..515] {
        let expected = whole.chunks(2 * 520).flat_map(|token| &token[2 * antennas.start..2 * antennas.end]);
        assert!(expected.eq(&make(antennas.clone())), "{antennas:?}");
    }
}

#[test]
fn gaussian_voltages_have_their_tails_and_do_not_repeat() {
    let shape = Shape::new(Elem::Ci8, &[("antenna", 16)]);
    let mut bytes = vec![0; 32 << 18];
    Gaussian::new(18.0).fill(Noise::new(1, 0), &shape, 0, &shape.whole(), &mut bytes);
    assert_eq!(bytes.chunks(32).collect::<HashSet<_>>().len(), 1 << 18);

    let values: Vec<f64> = bytes.iter().map(|&byte| f64::from(byte as i8)).collect();
    let count = values.len() as f64;
    let moment = |lag: usize| values.iter().zip(&values[lag..]).map(|(a, b)| a * b).sum::<f64>() / count;
    assert!((values.iter().sum::<f64>() / count).abs() < 0.05);
    assert!((moment(0).sqrt() - 18.0).abs() < 0.05);
    for lag in [1, 2, 3, 4, 32, 64, 4096] {
        assert!((moment(lag) / moment(0)).abs() < 0.02, "correlated at lag {lag}");
    }
    for limit in [18.5, 36.5, 54.5, 72.5] {
        let beyond = values.iter().filter(|value| value.abs() > limit).count() as f64 / count;
        let expected = libm::erfc(limit / 18.0 / std::f64::consts::SQRT_2);
        assert!((beyond / expected - 1.0).abs() < 0.15, "{beyond} lie beyond {limit}, not {expected}");
    }
}
