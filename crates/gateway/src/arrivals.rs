//! How much of each antenna has arrived.

use std::iter::repeat_n;
use std::sync::Arc;

use crate::Tiling;

/// A gateway's totals at one moment.
pub struct Arrivals {
    pub(crate) tiling: Arc<Tiling>,
    pub(crate) floor: u64,
    /// For each lane, how many positions before the floor it had.
    pub(crate) real_positions: Vec<u64>,
}

impl Arrivals {
    /// For each antenna, the fraction of its samples that the gateway had, among those released since an `earlier` moment.
    /// It is empty if none were released.
    pub fn shares_since(&self, earlier: &Arrivals) -> Vec<f32> {
        let (positions, lanes) = (self.floor - earlier.floor, self.tiling.lanes_per_antenna());
        let groups = self.real_positions.chunks(lanes).zip(earlier.real_positions.chunks(lanes));
        let shares = groups.filter(|_| positions > 0).flat_map(|(now, then)| {
            let real = now.iter().sum::<u64>() - then.iter().sum::<u64>();
            repeat_n((real as f64 / positions as f64 / lanes as f64) as f32, self.tiling.heap_antennas())
        });
        shares.collect()
    }
}
