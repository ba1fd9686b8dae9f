use std::collections::BTreeSet;

use bytes::Bytes;
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use retune_packing::{Packing, Strip, Strips, cut, is_sound, is_whole, strip_rows, unpack};

/// Stretches of any length, each with a size of its own and some rate of wild bytes.
fn stretches() -> impl Strategy<Value = Bytes> {
    let stretch =
        (prop_oneof![0..3000usize, 60_000..70_000usize], 0..=127i8, prop_oneof![Just(0.0), 0.0..0.3]);
    (prop::collection::vec(stretch, 0..5), any::<u64>()).prop_map(|(stretches, seed)| {
        let (mut random, mut bytes) = (rand::rngs::SmallRng::seed_from_u64(seed), Vec::new());
        for (len, size, wild) in stretches {
            let size = size >> random.random_range(0..7);
            let draw = |_| {
                if random.random_bool(wild) { random.random() } else { random.random_range(!size..=size) }
            };
            bytes.extend((0..len).map(draw).map(i8::cast_unsigned));
        }
        bytes.into()
    })
}

/// Bytes that pack well, with a patch now and then.
fn quiet(len: usize, seed: u64) -> Bytes {
    let bytes = rand::rngs::SmallRng::seed_from_u64(seed).random_iter::<u16>().take(len);
    bytes.map(|bits| if bits < 300 { bits as u8 } else { (bits as i8 >> 4) as u8 }).collect()
}

/// The sum of twelve even draws, which is near enough to Gaussian.
fn gaussian(len: usize, rms: f32, seed: u64) -> Bytes {
    let mut random = rand::rngs::SmallRng::seed_from_u64(seed);
    let mut draw = || (0..12).map(|_| random.random::<f32>() - 0.5).sum::<f32>();
    (0..len).map(|_| (rms * draw()).round() as i8 as u8).collect()
}

/// Any mixture of stretches, or noise of any level.
fn signal() -> impl Strategy<Value = Bytes> {
    let noise = (0..70_000usize, 0.0..6f32, any::<u64>());
    prop_oneof![stretches(), noise.prop_map(|(len, level, seed)| gaussian(len, level.exp2(), seed))]
}

proptest! {
    #[test]
    fn any_part_comes_back_as_it_was(plain in signal(), ends in any::<[prop::sample::Index; 2]>()) {
        let [a, b] = ends.map(|end| end.index(plain.len() + 1));
        for packing in [Packing::Never, Packing::IfShorter, Packing::Always] {
            let (mut seen, mut seen_body) = (Vec::<u8>::new(), Vec::<u8>::new());
            let body = packing.pack_showing(&plain, |it| seen.extend(it), |it| seen_body.extend(it));
            prop_assert!(seen == plain && body.is_none_or(|body| body == seen_body));
            let body = packing.pack(&plain);
            prop_assert!(is_sound(&body, plain.len()));
            prop_assert!(packing == Packing::Always || body.len() <= plain.len());
            prop_assert!(unpack(&body, plain.len(), 0..plain.len()) == plain);
            prop_assert!(unpack(&body, plain.len(), a.min(b)..a.max(b)) == plain[a.min(b)..a.max(b)]);
        }
    }

    #[test]
    fn strips_come_back_whole_and_one_by_one(
        (start, row, rows) in (0..40usize, 1..50usize, 2048..7000usize),
        ends in any::<[prop::sample::Index; 2]>(),
        seed in any::<u64>(),
    ) {
        let (start, row) = (2 * start, 2 * row);
        let plain = quiet(rows * row, seed);
        let (body, len) = (Packing::InStrips(Strips::of(start..start + row)).pack(&plain), plain.len());
        let [a, b] = ends.map(|end| end.index(len + 1));
        prop_assert!(is_sound(&body, len));
        prop_assert!(unpack(&body, len, a.min(b)..a.max(b)) == plain[a.min(b)..a.max(b)]);

        let (first, mut room, mut next) = (a / row % rows, vec![0; Strip::ROOM], 0);
        for strip in Strip::all(&body, len, rows, 0..row).expect("it is in strips") {
            prop_assert!(strip.columns.start == next && (next == 0 || (start + next) % 32 == 0));
            next = strip.columns.end;
            let bytes = strip.unpack(first..rows, &mut room);
            let got = &room[bytes];
            let expected = plain.chunks(row).skip(first).flat_map(|row| &row[strip.columns.clone()]);
            prop_assert!(!got.is_empty() && expected.take(got.len()).eq(got));
        }
        prop_assert_eq!(next, row);

        let start = a / row * row;
        let cut = cut(&body, len, start);
        prop_assert!(cut.is_some() || start < 4096 * row || row < 8);
        if let Some(cut) = cut {
            prop_assert!(is_sound(&cut, start) && unpack(&cut, start, 0..start) == plain[..start]);
        }
    }

    #[test]
    fn forged_strips_are_unsound_or_have_one_meaning(place in 0..14usize, value in any::<u8>(), seed in any::<u64>()) {
        let plain = quiet(2100 * 40, seed);
        let mut body = Packing::InStrips(Strips::of(8..48)).pack(&plain).to_vec();
        body[place] = value;
        let (body, len) = (Bytes::from(body), plain.len());
        if is_sound(&body, len) {
            prop_assert!(unpack(&body, len, 0..len)[len / 2..] == unpack(&body, len, len / 2..len));
        }
        prop_assert!(!is_sound(&body, usize::MAX));
    }

    #[test]
    fn a_forged_body_is_unsound_or_has_one_meaning(
        plain in signal(),
        harm in prop::collection::vec((prop_oneof![0..3usize, 0..1usize << 17], any::<u8>()), 1..9),
        cut in 0..3usize,
    ) {
        let mut body = Packing::Always.pack(&plain).to_vec();
        harm.into_iter().for_each(|(place, value)| body.get_mut(place).into_iter().for_each(|it| *it = value));
        body.truncate(body.len().saturating_sub(cut / 2));
        let (body, len) = (Bytes::from(body), plain.len());
        if is_sound(&body, len) {
            prop_assert!(unpack(&body, len, 0..len)[len / 3..] == unpack(&body, len, len / 3..len));
        }
        prop_assert!(!is_sound(&body, usize::MAX));
    }
}

#[test]
fn a_narrow_source_may_lie_across_the_edge_of_a_strip() {
    for (row, before) in (2..=5).flat_map(|antennas| (1..antennas).map(move |it| (2 * antennas, 2 * it))) {
        let (plain, start) = (quiet(4199 * row, 1), 32 - before);
        let body = Packing::InStrips(Strips::of(start..start + row)).pack(&plain);
        assert_eq!(Strip::all(&body, plain.len(), 1, 0..row).map(|strips| strips.len()), Some(2));
        assert!(unpack(&body, plain.len(), 0..plain.len()) == plain, "{before} of {row} bytes");
    }
}

#[test]
fn any_part_of_wide_rows_comes_back_whichever_strips_make_bands() {
    for (start, row) in [(0, 254), (0, 256), (6, 280), (6, 282), (30, 600), (32, 1024)] {
        let plain = quiet(row * 3300, row as u64);
        let body = Packing::InStrips(Strips::of(start..start + row)).pack(&plain);
        assert_eq!(strip_rows(&body, plain.len()), Some(row));
        for wanted in [0..plain.len(), 1030 * row + 5..3100 * row] {
            assert!(unpack(&body, plain.len(), wanted.clone()) == plain[wanted], "{row} bytes from {start}");
        }
    }
}

#[test]
fn the_ends_of_each_width_fit_and_their_neighbours_are_patched() {
    for width in 1..8 {
        let high = (1i8 << (width - 1)) - 1;
        let mut plain: Vec<u8> = [high, !high].repeat(1 << 15).into_iter().map(i8::cast_unsigned).collect();
        (plain[5000], plain[65535]) = ((high + 1) as u8, (!high - 1) as u8);
        let body = Packing::IfShorter.pack(&plain.clone().into());
        assert_eq!(body.len(), 3 + 8192 * width + 2 * 3);
        assert_eq!(unpack(&body, plain.len(), 0..plain.len()), plain);
    }
}

#[test]
fn loud_bytes_are_passed_on_without_a_copy() {
    let plain = Bytes::from_iter(rand::rngs::SmallRng::seed_from_u64(1).random_iter::<u8>().take(1 << 18));
    assert_eq!(Packing::IfShorter.pack(&plain).as_ptr(), plain.as_ptr());
}

#[test]
fn gaussian_noise_packs_close_to_its_entropy() {
    // At 14 the noise falls between two widths.
    for (rms, excess) in [(2.3, 0.33), (4.5, 0.33), (9.0, 0.33), (14.0, 0.6), (18.0, 0.33), (22.0, 0.33)] {
        let plain = gaussian(1 << 18, rms, 1);
        let body = Packing::InStrips(Strips::of(0..64)).pack(&plain);
        let entropy = (rms * (std::f32::consts::TAU * std::f32::consts::E).sqrt()).log2();
        let bits = 8.0 * body.len() as f32 / plain.len() as f32;
        assert!(bits < entropy + excess, "rms {rms} took {bits} bits, and its entropy is {entropy}");
        assert_eq!(unpack(&body, plain.len(), 0..plain.len()), plain);
    }
}

#[test]
fn a_body_that_is_far_larger_than_its_bytes_is_sound_but_not_whole() {
    let plain = quiet(4096 * 64, 1);
    let body = Packing::InStrips(Strips::of(0..64)).pack(&plain);
    assert!(body.len() < plain.len() && is_whole(&body, plain.len()));
    let of_one_row = &cut(&body, plain.len(), plain.len() / 2).unwrap();
    assert!(is_sound(of_one_row, 64) && !is_whole(of_one_row, 64));

    // One page at one bit a byte, with as many patches as it can count.
    let patched = [&[1, 255, 255][..], &[0; 128], &[0; 3 * 65_535]].concat();
    assert!(is_sound(&patched, 1024) && !is_whole(&patched, 1024));
}

/// Even and bell-shaped noise of every width, with some wild bytes, and last a block of 2,100 rows of six bytes.
fn stored_signals() -> Vec<Bytes> {
    let mut state = 1u32;
    let mut draw = move || {
        state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        state.cast_signed() >> 24
    };
    let shapes = (0..8).flat_map(|shift| [(1100, 1, shift), (1100, 4, shift + 2)]).chain([(12_600, 4, 3)]);
    let signals = shapes.map(|(len, terms, shift)| {
        let byte = |at: usize| {
            if at % 500 == 77 { draw() } else { (0..terms).map(|_| draw()).sum::<i32>() >> shift }
        };
        (0..len).map(byte).map(|it| it as u8).collect()
    });
    signals.collect()
}

/// The file has each body after two bytes of length. It must never be made again.
#[test]
fn bodies_that_the_first_release_packed_are_read() {
    let (mut rest, mut codes) = (&include_bytes!("bccd3e95.bin")[..], BTreeSet::new());
    for plain in stored_signals() {
        let len = u16::from_le_bytes(rest.split_off(..2).unwrap().try_into().unwrap());
        let body = Bytes::from_static(rest.split_off(..usize::from(len)).unwrap());
        assert!(is_whole(&body, plain.len()) && unpack(&body, plain.len(), 0..plain.len()) == plain);
        codes.insert(body[0]);
    }
    assert!(rest.is_empty());
    assert_eq!(codes.len(), 1 + 8 + 6, "strips, each fixed width and each Rice code: {codes:?}");
}
