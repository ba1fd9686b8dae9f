//! Transposes two-byte cells, such as complex bytes, eight by eight in vector registers.

use std::array::from_fn;

use bytemuck::cast;
use wide::i16x8;

use crate::Axis;

const SIDE: usize = 8;
/// So many rows are read side by side, which fills one cache line of each column.
const BAND: usize = 4 * SIDE;

type Cell = [u8; 2];

/// A copy as a stack of matrices. The cells of a row are neighbours in the source, and those of a column in the result.
pub(crate) struct Squares {
    rows: Axis,
    /// Where each column begins in the result.
    columns: Vec<usize>,
    outer: Vec<Axis>,
}

impl Squares {
    /// It is `None` if the matrices would be too narrow.
    pub fn plan(axes: &[Axis]) -> Option<Squares> {
        let (mut outer, mut columns) = (axes.to_vec(), vec![0]);
        let rows = outer.remove(outer.iter().position(|it| it.to == 1 && it.len >= SIDE)?);
        while let Some(next) = outer.iter().position(|it| it.from == columns.len()) {
            let Axis { len, to, .. } = outer.remove(next);
            columns = (0..len).flat_map(|at| columns.iter().map(move |it| it + at * to)).collect();
        }
        (columns.len() >= SIDE).then_some(Squares { rows, columns, outer })
    }

    pub fn copy(&self, from: &[Cell], to: &mut [Cell]) {
        self.copy_stack(from, to, &self.outer);
    }

    fn copy_stack(&self, from: &[Cell], to: &mut [Cell], outer: &[Axis]) {
        let Some((axis, inner)) = outer.split_first() else { return self.copy_matrix(from, to) };
        (0..axis.len).for_each(|at| self.copy_stack(&from[at * axis.from..], &mut to[at * axis.to..], inner));
    }

    /// The last square of each side may overlap the one before it.
    fn copy_matrix(&self, from: &[Cell], to: &mut [Cell]) {
        let (height, width) = (self.rows.len, self.columns.len());
        for band in (0..height).step_by(BAND) {
            for column in (0..width).step_by(SIDE).map(|it| it.min(width - SIDE)) {
                let places = &self.columns[column..][..SIDE];
                for row in (band..height.min(band + BAND)).step_by(SIDE).map(|it| it.min(height - SIDE)) {
                    let read = |at| from[(row + at) * self.rows.from + column..].first_chunk::<SIDE>();
                    let square = i16x8::transpose(from_fn(|at| cast(*read(at).expect("the row is whole"))));
                    for (place, cells) in places.iter().zip(square) {
                        to[place + row..][..SIDE].copy_from_slice(&cast::<_, [Cell; SIDE]>(cells));
                    }
                }
            }
        }
    }
}
