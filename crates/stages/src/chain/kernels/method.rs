//! Chooses how a pipeline gets from voltages to detected powers. All ways give the same bits.

use retune_graph::Parts;

use super::costs::KernelCosts;
use super::pipeline::SWEEP;
use super::product::UNROLL;
use super::simd::QUAD;
use crate::chain::detect::Products;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Method {
    Panels,
    SmallArray,
    Covariance,
}

impl Method {
    /// The cheapest, and its cost as a share of that of panels. It counts the operations for one channel of a sweep,
    /// with constants that are fitted to the times in `journal/beams-from-covariance.md`.
    pub fn choose(
        costs: KernelCosts,
        [antennas, pols, beams]: [usize; 3],
        parts: Parts,
        products: Products,
    ) -> (Method, f64) {
        let len = (parts.window() / parts.count()) as usize;
        let is_aligned = len.is_multiple_of(SWEEP) || SWEEP.is_multiple_of(len);
        let sums = (SWEEP.div_ceil(len) + usize::from(!is_aligned)) as f64;
        let (quads, panels) = (antennas.div_ceil(QUAD), beams.div_ceil(costs.beam_width));
        let [quads, padded_quads, panels, vectors] =
            [quads, quads.next_multiple_of(UNROLL), panels, SWEEP / costs.lanes].map(|it| it as f64);
        let [antennas, pols, beams] = [antennas, pols, beams].map(|it| it as f64);
        let (per_quad, per_pair) = if costs.has_vnni { (7.0, 4.0) } else { (14.0, 5.0) };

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
            true => (Method::Covariance, by_covariance / by_panels),
            false if one_by_one < by_panels => (Method::SmallArray, one_by_one / by_panels),
            false => (Method::Panels, 1.0),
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
            Method::choose(
                KernelCosts::of::<Portable>(),
                [antennas, 1, beams],
                Parts::new(len, len),
                Products::Power,
            )
            .0
        };
        assert_eq!([choose(512, 256, 64), choose(2, 256, 1)], [Method::Panels; 2]);
        assert_eq!([choose(8, 256, 64), choose(512, 1, 64)], [Method::Covariance, Method::SmallArray]);
    }
}
