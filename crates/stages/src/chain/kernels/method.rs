//! Chooses how a pipeline gets from voltages to detected powers. All ways give the same bits.

use retune_graph::Parts;

use super::pipeline::SWEEP;
use super::simd::{QUAD, Simd};
use super::weights::Geometry;
use crate::chain::detect::Products;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Method {
    Panels,
    SmallArray,
    Covariance,
}

impl Method {
    /// The cheapest, by a count of operations for one channel of a sweep. The constants are fitted to the times in
    /// `journal/beams-from-covariance.md`.
    pub fn choose<S: Simd>([antennas, pols, beams]: [usize; 3], parts: Parts, products: Products) -> Method {
        let len = (parts.window() / parts.count()) as usize;
        let is_aligned = len.is_multiple_of(SWEEP) || SWEEP.is_multiple_of(len);
        let sums = (SWEEP.div_ceil(len) + usize::from(!is_aligned)) as f64;
        let Geometry { quads: padded_quads, panels } = Geometry::new::<S>(antennas, beams);
        let [quads, padded_quads, panels, vectors] =
            [antennas.div_ceil(QUAD), padded_quads, panels, SWEEP / S::LANES].map(|it| it as f64);
        let [antennas, pols, beams] = [antennas, pols, beams].map(|it| it as f64);
        let (per_quad, per_pair) = if S::HAS_VNNI { (7.0, 4.0) } else { (14.0, 5.0) };

        let by_panels = 2.0 * panels * pols * SWEEP as f64 * (4.0 * padded_quads + 38.0);
        let one_by_one = if pols > 1.0 {
            f64::INFINITY
        } else {
            beams * (vectors * quads * per_quad + 80.0 + 56.0 * sums)
        };
        let pairs = antennas * (antennas + 1.0) / 2.0;
        let correlating = pols * vectors * (pairs * per_pair / 2.0 + 20.0 * antennas) + 16.0 * pairs;
        let weighing = 2.0 * panels * (pairs * per_pair + 36.0 * antennas + 60.0);
        let by_covariance = 400.0 * panels + sums * products.count() as f64 * (correlating + weighing);

        match by_covariance < by_panels.min(one_by_one) {
            true => Method::Covariance,
            false if one_by_one < by_panels => Method::SmallArray,
            false => Method::Panels,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::kernels::simd::Portable;

    #[test]
    fn each_method_gets_the_shapes_that_it_is_for() {
        let choose = |antennas, beams, len| {
            Method::choose::<Portable>([antennas, 1, beams], Parts::new(len, len), Products::Power)
        };
        assert_eq!([choose(512, 256, 64), choose(2, 256, 1)], [Method::Panels; 2]);
        assert_eq!([choose(8, 256, 64), choose(512, 1, 64)], [Method::Covariance, Method::SmallArray]);
    }
}
