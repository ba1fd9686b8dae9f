//! The telescope chain: its definitions, and the kernels that must match them.

mod burst;
mod case;
mod correlate;
mod definitions;
mod fourier;
mod hardware;
mod kernels;
mod limits;
mod sky;

use retune_stages::Loaded;

/// `programs/search.toml`, whose stages are the whole chain.
fn search(sizes: Sizes) -> Loaded {
    let Sizes { antennas, channels, taps, beams, integrate } = sizes;
    let defines = [
        ("antennas", antennas),
        ("channels", channels),
        ("taps", taps),
        ("beams", beams),
        ("integrate", integrate),
    ];
    let defines = defines.map(|(name, value)| (name.to_string(), value.to_string()));
    retune_stages::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/search.toml"), defines).unwrap()
}

#[derive(Clone, Copy, Debug)]
struct Sizes {
    antennas: usize,
    channels: usize,
    taps: usize,
    beams: usize,
    integrate: usize,
}
