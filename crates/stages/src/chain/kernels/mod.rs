//! Fast ways to the chain's bits.
//!
//! The whole chain goes through a `pipeline` in two phases. The `filter_bank` takes one antenna at a time, filters
//! its samples, does their FFT and stores 8-bit `voltages`. Then the `beamformer` takes one channel at a time through
//! a matrix `product` with the `weights`, and detects the `beams`; a `small_array` has a simpler way, and with few
//! antennas the powers come from their `covariance`. Cores share
//! both phases as `tiles`. Shorter stretches of the chain are the same code with other ends. `journal/kernels.md` and
//! `journal/lanes-along-time.md` have the measurements behind each choice. The `correlator` is a kernel by itself.
//! Input that is already channelised goes through the `intake` in place of the filter bank. Either can use an `unpacker`.

mod beamformer;
mod beams;
mod burst;
mod butterflies;
#[cfg(target_arch = "x86_64")]
mod by_bytes;
mod by_halves;
#[cfg(target_arch = "x86_64")]
mod by_residues;
#[cfg(target_arch = "x86_64")]
mod by_tables;
mod correlator;
mod costs;
mod covariance;
mod factor;
mod filter_bank;
mod fourier;
mod intake;
mod method;
mod multipliers;
mod pipeline;
mod prefetch;
mod product;
mod recipe;
mod scratch;
mod simd;
mod small_array;
mod tiles;
mod tokenwise;
mod transpose;
mod unpacker;
mod variant;
mod voltages;
mod weights;

pub use costs::KernelCosts;
pub(super) use pipeline::SWEEP;
pub(super) use recipe::downcast;
pub use variant::Variant;
