//! The kernels for packed samples and channelised input give the plain definitions' bytes.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_graph::Program;
use retune_stages::chain::Variant;

use super::case::{Case, LEVELS, Level};
use super::kernels::{ThreeCores, check};

type Stages = Vec<(&'static str, String)>;

fn unpack(bits: usize, is_complex: bool, rng: &mut ChaCha8Rng) -> (&'static str, String) {
    let (order, coding) =
        (["big", "little"].choose(rng).unwrap(), ["signed", "offset", "odd"].choose(rng).unwrap());
    ("unpack", format!("bits = {bits}\ncomplex = {is_complex}\nbit_order = '{order}'\ncoding = '{coding}'\n"))
}

/// Up to two more stages.
fn beams(least: usize, rng: &mut ChaCha8Rng) -> Stages {
    let stages = [
        ("beamform", format!("beams = {}", rng.random_range(1..=20))),
        ("detect", format!("integrate = {}", [1, 3, 27, 75].choose(rng).unwrap())),
    ];
    stages[..rng.random_range(least..=2)].into()
}

/// One kernel must cover all the stages.
fn check_fused(token: &str, stages: &Stages, rng: &mut ChaCha8Rng) {
    let mut text = format!("inputs.s0 = '{token}'\noutputs.y = 's{}'\n", stages.len());
    for (index, (kind, arguments)) in stages.iter().enumerate() {
        text += &format!("[stages.s{}]\nkind = '{kind}'\nfrom = 's{index}'\n{arguments}\n", index + 1);
    }
    let graph = retune_stages::build(&Program { text: text.clone(), ..Program::default() }).expect(&text);
    let (first, detects) = (*[0, 1, 7, 50].choose(rng).unwrap(), stages.last().unwrap().0 == "detect");
    let firings = first..first + rng.random_range(1..=if detects { 2 } else { 80 });
    let levels = [Level::Full, *LEVELS.choose(rng).unwrap()];
    // A narrow slice of these would be left to the general stages.
    let is_whole = rng.random()
        || (stages.len() > 1 || stages[0].0 == "transpose")
            && ["transpose", "unstack", "unpack"].contains(&stages.last().unwrap().0);
    let case = Case::of(graph, 0..stages.len(), firings, levels, is_whole, rng);
    check(&case, rng, &text);
    assert!(case.fast(Variant::in_use(), &ThreeCores, rng) == case.plain(), "on three cores:\n{text}");
}

#[test]
fn packed_samples_alone_and_into_the_filter_bank() {
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let bits = *[2, 4, 10].choose(rng).unwrap();
        let bytes = [1, 1, 2, 3, 4, 8, 20, 130].choose(rng).unwrap() * if bits == 10 { 5 } else { 1 };
        let byte = if bytes == 1 && rng.random() { String::new() } else { format!(", byte={bytes}") };
        let token =
            format!("u8[antenna={}{}{byte}]", rng.random_range(1..=40), ["", ", pol=2"].choose(rng).unwrap());
        let (channels, taps) = (1 << rng.random_range(0..=7), rng.random_range(1..=5));
        let delays = ["", "max_delay = 30"].choose(rng).unwrap();
        let mut stages = vec![
            unpack(bits, rng.random(), rng),
            ("channelize", format!("channels = {channels}\ntaps = {taps}\n{delays}")),
            ("correct", String::new()),
        ];
        stages.extend(beams(2, rng));
        stages.truncate(seed as usize % 5 + 1);
        check_fused(&token, &stages, rng);
    }
}

#[test]
fn spectra_with_their_axes_in_any_order() {
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // The larger sizes have several tiles.
        let [antennas, channels] = [[9, 70], [70, 70], [300, 5], [3, 1100]][seed as usize % 4]
            .map(|most| rng.random_range(1..=most));
        let mut axes = vec![
            ("spectrum", *[1, 2, 10, 16, 100].choose(rng).unwrap()),
            ("antenna", antennas),
            ("pol", 2),
            ("channel", channels),
        ];
        axes.retain(|(name, _)| ["antenna", "channel"].contains(name) || rng.random());
        let (names, elem) = (
            Vec::from_iter(axes.iter().map(|axis| axis.0)),
            *["ci8", "ci8", "ci16", "u8"].choose(rng).unwrap(),
        );
        axes.shuffle(rng);
        let mut stages = vec![("transpose", format!("axes = {names:?}"))];
        stages.extend(names.contains(&"spectrum").then(|| ("unstack", String::new())));
        if elem == "u8" {
            stages.insert(rng.random_range(0..=stages.len()), unpack(4, true, rng));
        }
        let corrects = elem == "ci16" || rng.random();
        stages.extend((corrects && rng.random()).then(|| ("cast", "type = 'cf32'".into())));
        stages.extend(corrects.then(|| ("correct", String::new())));
        stages.extend(beams(usize::from(!corrects && channels < 32), rng));
        let axes = Vec::from_iter(axes.iter().map(|(name, len)| format!("{name}={len}")));
        check_fused(&format!("{elem}[{}]", axes.join(", ")), &stages, rng);
    }
}

#[test]
fn channels_that_are_packed_in_a_row_of_bytes() {
    for seed in 0..60 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (antennas, bytes) = (rng.random_range(1..=6), rng.random_range(1..=[40, 700][seed as usize % 2]));
        let token = format!("u8[antenna={antennas}{}, byte={bytes}]", ["", ", pol=2"].choose(rng).unwrap());
        let mut stages = vec![unpack(*[2, 4].choose(rng).unwrap(), true, rng)];
        stages[0].1 += "axis = 'channel'";
        stages.extend(rng.random::<bool>().then(|| ("correct", String::new())));
        stages.extend(beams(0, rng));
        check_fused(&token, &stages, rng);
    }
}
