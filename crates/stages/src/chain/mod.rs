//! The telescope chain: unpack, channelize, correct, beamform and detect, baseline and peak, correlate, and the burst
//! search. `fft` and `ifft` are here too, since they share the filter bank's butterflies.
//!
//! Each stage's file holds its plain definition, which `docs/arithmetic.md` puts into words. The `kernels`
//! module reaches the same bits faster.

mod baseline;
mod beamform;
mod burst;
mod channelize;
mod correct;
mod correlate;
mod defaults;
mod detect;
mod encoding;
mod feeds;
mod fourier;
mod frame;
mod kernels;
mod numbers;
mod peak;
mod radix2;
mod tracked;
mod tracking;
mod unpack;

pub use baseline::baseline;
pub use beamform::beamform;
pub(crate) use burst::AssumedChannels;
pub use burst::{BurstSearch, Event, EventKind, boxcar, bursts, dedisperse, whiten};
pub use channelize::channelize;
pub use correct::correct;
pub use correlate::correlate;
pub use detect::detect;
pub use fourier::{fft, ifft};
pub(crate) use frame::frame_for_weights;
pub use kernels::{KernelCosts, Variant};
pub use numbers::Numbers;
pub use peak::peak;
pub use tracked::{NoCommonDelays, Tracked, tracking_before};
pub use unpack::unpack;
pub(crate) use unpack::unpacking;

/// A real part and an imaginary part, as they lie in a token.
type Complex<T> = [T; 2];
