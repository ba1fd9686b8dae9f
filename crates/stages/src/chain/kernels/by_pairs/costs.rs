//! How many outliers are worth having. These figures affect speed, and never the bits.

use crate::chain::kernels::simd::TILE;
use crate::chain::kernels::weights::Geometry;

// Roughly, in processor cycles for one spectrum. The first three are paid for every panel, and the others once.
const WIDENING: f64 = 1.9;
/// What halves take for an octet, beyond what pairs do.
const HALVES: f64 = 3.3;
const ADDING_AN_OUTLIER: f64 = 3.5;
const FINDING_AN_OUTLIER: f64 = 45.0;
const MEASURING_AN_OCTET: f64 = 2.5;

/// Those of one real product.
#[derive(Clone, Copy)]
pub struct Costs {
    pub geometry: Geometry,
    pub tiles: usize,
}

impl Costs {
    /// The outliers at which chunks of this length are as slow as halves; none if they are slower anyway.
    pub fn affordable(self, chunk: usize) -> Option<usize> {
        let octets = (self.geometry.quads / 2) as f64;
        let saved =
            octets * (self.geometry.panels as f64 * HALVES - MEASURING_AN_OCTET) - self.widenings(chunk);
        (saved > 0.0).then(|| self.outliers_in(saved))
    }

    /// The outliers at which the next shorter chunks are faster. They have about half as many widenings again.
    pub fn tolerable(self, chunk: usize) -> usize {
        if chunk == 1 { usize::MAX } else { self.outliers_in(self.widenings(chunk) / 2.0) }
    }

    /// How much of `whole` may be spent by the end of `tile`, so that a hopeless attempt ends early.
    pub fn so_far(self, whole: usize, tile: usize) -> usize {
        whole.min(whole * (tile + 3) / self.tiles)
    }

    fn widenings(self, chunk: usize) -> f64 {
        (self.geometry.panels * (self.geometry.quads / 2).div_ceil(chunk)) as f64 * WIDENING
    }

    fn outliers_in(self, cycles: f64) -> usize {
        let outlier = FINDING_AN_OUTLIER + self.geometry.panels as f64 * ADDING_AN_OUTLIER;
        ((self.tiles * TILE) as f64 * cycles / outlier) as usize
    }
}
