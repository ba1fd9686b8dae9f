//! The product of a real matrix of weights and one of voltages. The chain spends most of its time here.

use super::prefetch::Prefetch;
use super::simd::{Simd, TILE};

/// A word for each beam of a panel.
pub type Wide<S> = [<S as Simd>::Words; 2];

/// A word of voltages for each spectrum of a tile.
pub type Column = [i32; TILE];

/// The depth of a product must be a multiple of this.
pub const UNROLL: usize = 4;

/// The beams in a panel.
pub const fn width<S: Simd>() -> usize {
    2 * S::LANES
}

/// The number of spectra in a product must be a multiple of this.
pub const fn height<S: Simd>() -> usize {
    if S::MANY_REGISTERS { 2 * TILE } else { TILE }
}

/// How many steps a prefetch takes in a product of `tiles`.
pub fn prefetch_steps<S: Simd>(depth: usize, tiles: usize) -> usize {
    (tiles * TILE).div_ceil(height::<S>()) * (depth / UNROLL)
}

/// Sets each spectrum's `sums` to `start` plus the dot product of `weights` with its `voltages`, which are
/// `[tile][depth]`. The weights stay in the nearest cache while the voltages pass by.
pub fn product<S: Simd>(
    simd: S,
    weights: &[Wide<S>],
    voltages: &[Column],
    start: &Wide<S>,
    sums: &mut [Wide<S>],
    prefetch: &mut Prefetch,
) {
    simd.enter(
        #[inline(always)]
        || {
            let blocks = voltages.chunks(height::<S>() / TILE * weights.len());
            for (sums, voltages) in sums.chunks_exact_mut(height::<S>()).zip(blocks) {
                match S::MANY_REGISTERS {
                    true => sums.copy_from_slice(
                        block::<S, 2>(simd, weights, voltages, start, prefetch).as_flattened(),
                    ),
                    false => sums.copy_from_slice(
                        block::<S, 1>(simd, weights, voltages, start, prefetch).as_flattened(),
                    ),
                }
            }
        },
    )
}

/// As many sums as fit in registers.
#[inline(always)]
fn block<S: Simd, const TILES: usize>(
    simd: S,
    weights: &[Wide<S>],
    voltages: &[Column],
    start: &Wide<S>,
    prefetch: &mut Prefetch,
) -> [[Wide<S>; TILE]; TILES] {
    let steps = weights.as_chunks::<UNROLL>().0;
    let mut tiles: [&[[Column; UNROLL]]; TILES] = [&[]; TILES];
    for (tile, columns) in tiles.iter_mut().enumerate() {
        *columns = &voltages[tile * weights.len()..].as_chunks().0[..steps.len()];
    }
    let mut sums = [[*start; TILE]; TILES];
    for (step, weights) in steps.iter().enumerate() {
        prefetch.step();
        let mut columns = [&tiles[0][step]; TILES];
        for (columns, tile) in columns.iter_mut().zip(tiles) {
            *columns = &tile[step];
        }
        add_terms(simd, &mut sums, weights, columns, 0);
        add_terms(simd, &mut sums, weights, columns, 1);
        add_terms(simd, &mut sums, weights, columns, 2);
        add_terms(simd, &mut sums, weights, columns, 3);
    }
    sums
}

#[inline(always)]
fn add_terms<S: Simd, const TILES: usize>(
    simd: S,
    sums: &mut [[Wide<S>; TILE]; TILES],
    weights: &[Wide<S>; UNROLL],
    columns: [&[Column; UNROLL]; TILES],
    depth: usize,
) {
    let w = weights[depth];
    for (spectrum, sums) in sums.as_flattened_mut().iter_mut().enumerate() {
        let v = simd.splat_word(columns[spectrum / TILE][depth][spectrum % TILE]);
        *sums = [simd.dot(sums[0], v, w[0]), simd.dot(sums[1], v, w[1])];
    }
}
