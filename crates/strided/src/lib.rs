//! Copies an array into one whose axes are in another order.

mod interleave;
mod squares;

use std::cmp::Reverse;

pub use self::interleave::interleave;
use self::squares::Squares;

/// The most cells that are copied as one tile. Both sides of a tile stay in the processor's cache.
const TILE_CELLS: usize = 8192;

/// One axis of a copy: its length, and its stride on each side, in cells.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Axis {
    pub len: usize,
    pub from: usize,
    pub to: usize,
}

/// The strides of an array in C order, where the last axis is the fastest.
pub fn strides(lens: &[usize]) -> Vec<usize> {
    (1..=lens.len()).map(|next| lens[next..].iter().product()).collect()
}

pub fn copy(from: &[u8], to: &mut [u8], cell_bytes: usize, axes: &[Axis]) {
    Plan::new(cell_bytes, axes).copy(from, to);
}

/// A [`copy`] that is prepared once for many arrays.
pub struct Plan {
    cell_bytes: usize,
    axes: Vec<Axis>,
    squares: Option<Squares>,
}

impl Plan {
    pub fn new(cell_bytes: usize, axes: &[Axis]) -> Plan {
        let axes = Vec::from_iter(axes.iter().copied().filter(|axis| axis.len != 1));
        Plan { cell_bytes, squares: (cell_bytes == 2).then(|| Squares::plan(&axes)).flatten(), axes }
    }

    pub fn copy(&self, from: &[u8], to: &mut [u8]) {
        if let Some(squares) = &self.squares {
            return squares.copy(from.as_chunks().0, to.as_chunks_mut().0);
        }
        let axes = &mut self.axes.clone();
        match self.cell_bytes {
            1 => copy_in_tiles::<1>(from.as_chunks().0, to.as_chunks_mut().0, axes),
            2 => copy_in_tiles::<2>(from.as_chunks().0, to.as_chunks_mut().0, axes),
            4 => copy_in_tiles::<4>(from.as_chunks().0, to.as_chunks_mut().0, axes),
            8 => copy_in_tiles::<8>(from.as_chunks().0, to.as_chunks_mut().0, axes),
            16 => copy_in_tiles::<16>(from.as_chunks().0, to.as_chunks_mut().0, axes),
            other => unreachable!("no element has {other} bytes"),
        }
    }
}

/// A cache-oblivious transpose: it halves the longest axis until a tile is left.
fn copy_in_tiles<const N: usize>(from: &[[u8; N]], to: &mut [[u8; N]], axes: &mut [Axis]) {
    axes.sort_by_key(|axis| axis.len);
    if axes.iter().map(|axis| axis.len).product::<usize>() <= TILE_CELLS {
        return copy_tile(from, to, axes);
    }
    let (&longest, others) = axes.split_last().expect("more than one cell needs an axis");
    for half in [0..longest.len / 2, longest.len / 2..longest.len] {
        let axes = &mut [others, &[Axis { len: half.len(), ..longest }]].concat();
        copy_in_tiles(&from[half.start * longest.from..], &mut to[half.start * longest.to..], axes);
    }
}

/// Goes through a compact buffer, so that each side is walked along its own cache lines. Sizes are mostly powers of
/// two, and so the rows of a tile would evict each other if one side were walked across them.
fn copy_tile<const N: usize>(from: &[[u8; N]], to: &mut [[u8; N]], axes: &mut [Axis]) {
    // A very short axis would make a poor inner loop.
    let depth = |len: usize, stride: usize| (len >= 8, Reverse(stride));
    axes.sort_by_key(|axis| depth(axis.len, axis.from));
    let compact = strides(&Vec::from_iter(axes.iter().map(|axis| axis.len)));
    let inward = Vec::from_iter(axes.iter().zip(&compact).map(|(&axis, &to)| Axis { to, ..axis }));
    let mut outward = Vec::from_iter(axes.iter().zip(&compact).map(|(&axis, &from)| Axis { from, ..axis }));
    outward.sort_by_key(|axis| depth(axis.len, axis.to));
    let mut tile = [[0; N]; TILE_CELLS];
    copy_in_order(from, &mut tile, &inward);
    copy_in_order(&tile, to, &outward);
}

/// Nested loops, with the last axis innermost.
fn copy_in_order<const N: usize>(from: &[[u8; N]], to: &mut [[u8; N]], axes: &[Axis]) {
    match *axes {
        [] => to[0] = from[0],
        [Axis { len, from: 1, to: 1 }] => to[..len].copy_from_slice(&from[..len]),
        [axis] => (0..axis.len).for_each(|at| to[at * axis.to] = from[at * axis.from]),
        [axis, ref inner @ ..] => {
            (0..axis.len)
                .for_each(|at| copy_in_order(&from[at * axis.from..], &mut to[at * axis.to..], inner));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_order_of_three_axes_is_copied_cell_by_cell() {
        let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        for (lens, cell_bytes) in [([43, 21, 2], 2), ([8, 8, 9], 2), ([3, 2, 1], 2), ([70, 65, 3], 4)] {
            let (cells, from) = (lens.iter().product::<usize>(), strides(&lens));
            let source = Vec::from_iter((0..cells * cell_bytes).map(|it| (it % 251) as u8));
            for order in orders {
                let to = strides(&order.map(|it| lens[it]));
                let axes =
                    [0, 1, 2].map(|at| Axis { len: lens[order[at]], from: from[order[at]], to: to[at] });
                let mut result = vec![0; source.len()];
                copy(&source, &mut result, cell_bytes, &axes);
                for (at, cell) in result.chunks(cell_bytes).enumerate() {
                    let origin: usize = axes.iter().map(|axis| at / axis.to % axis.len * axis.from).sum();
                    assert_eq!(cell, &source[origin * cell_bytes..][..cell_bytes]);
                }
            }
        }
    }
}
