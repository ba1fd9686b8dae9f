//! How heaps divide a gateway's part of the token, and in which order they hold their samples.
//!
//! A *lane* is the rectangle that one heap covers, such as one polarisation of an antenna, or some of its channels.
//! Lanes are numbered in C order, so those of one group of antennas are neighbours. A *cell* is one sample of one lane.
//!
//! The gateway treats each lane as a sequence of bytes, in which position `p` begins at byte `p * cell_bytes`. If time is
//! not a heap's slowest axis, that is true only where a heap begins. But a stretch is then whole heaps, and only whole
//! stretches are used. So the order matters to nothing but [`Tiling::assemble`].

use std::ops::Range;

use retune_strided::{self as strided, Axis, interleave, strides};

use crate::Misfit;

/// Where a heap begins on each of the token's first axes. It has all of any later ones.
pub type Corner = [u64; 4];

/// One axis of the token.
#[derive(Clone, Debug)]
pub struct TiledAxis {
    pub name: String,
    /// The gateway's part of it, which must be whole heaps.
    pub range: Range<usize>,
    /// How many places one heap has, which must be whole flags, and how many one flag stands for.
    pub heap: usize,
    pub flag: usize,
}

/// The order of a heap's samples, unless that is the tokens' own.
#[derive(Clone, Debug)]
pub struct Order {
    /// Each of the token's axes by its index, and time as `None`. The slowest is first.
    pub axes: Vec<Option<usize>>,
    /// The length of that axis of time.
    pub samples: usize,
}

#[derive(Debug)]
pub struct Tiling {
    axes: Vec<TiledAxis>,
    order: Option<Order>,
    element_bytes: usize,
    cell_bytes: usize,
    lanes: Vec<Lane>,
}

#[derive(Debug)]
struct Lane {
    /// The index of its first element in the gateway's part of a token, and those of its flags in a row.
    element: usize,
    flags: Vec<usize>,
}

impl Tiling {
    /// The first axis is that of the antennas.
    pub fn new(element_bytes: usize, axes: Vec<TiledAxis>, order: Option<Order>) -> Tiling {
        let lanes = axes.iter().fold(vec![Lane { element: 0, flags: vec![0] }], |outer, axis| {
            let (len, &TiledAxis { heap, flag, .. }) = (axis.range.len(), axis);
            assert!(len.is_multiple_of(heap) && heap.is_multiple_of(flag));
            let within = |outer: &Lane, start: usize| Lane {
                element: outer.element * len + start,
                flags: outer
                    .flags
                    .iter()
                    .flat_map(|it| ((it * len + start) / flag..).take(heap / flag))
                    .collect(),
            };
            outer.iter().flat_map(|outer| (0..len).step_by(heap).map(|start| within(outer, start))).collect()
        });
        let cell_bytes = element_bytes * axes.iter().map(|it| it.heap).product::<usize>();
        Tiling { axes, order, element_bytes, cell_bytes, lanes }
    }

    pub fn antennas(&self) -> Range<usize> {
        self.axes[0].range.clone()
    }

    pub fn order(&self) -> Option<&Order> {
        self.order.as_ref()
    }

    pub fn lanes(&self) -> usize {
        self.lanes.len()
    }

    pub fn cell_bytes(&self) -> usize {
        self.cell_bytes
    }

    pub(crate) fn heap_antennas(&self) -> usize {
        self.axes[0].heap
    }

    /// Among how many lanes each antenna is divided.
    pub(crate) fn lanes_per_antenna(&self) -> usize {
        self.lanes() * self.heap_antennas() / self.antennas().len()
    }

    /// A lane's range on each axis of the token.
    pub fn ranges_of(&self, lane: usize) -> Vec<Range<usize>> {
        let starts = self.axes.iter().zip(self.token_strides()).map(|(axis, stride)| {
            let start = axis.range.start + self.lanes[lane].element / stride % axis.range.len();
            start..start + axis.heap
        });
        starts.collect()
    }

    /// Whether a corner lies in the gateway's part of the token.
    pub fn contains(&self, corner: Corner) -> bool {
        self.axes.iter().zip(corner).all(|(axis, start)| axis.range.contains(&(start as usize)))
    }

    pub(crate) fn lane_at(&self, corner: Corner) -> Result<usize, Misfit> {
        self.axes.iter().zip(corner).try_fold(
            0,
            |outer, (&TiledAxis { ref name, ref range, heap, .. }, start)| match (start as usize)
                .checked_sub(range.start)
            {
                Some(skipped) if skipped < range.len() && skipped.is_multiple_of(heap) => {
                    Ok((outer * range.len() + skipped) / heap)
                }
                _ => Err(Misfit::Place { axis: name.clone(), start, heap, range: range.clone() }),
            },
        )
    }

    /// How many flags a stretch has.
    pub(crate) fn flags(&self) -> usize {
        self.lanes() * self.lanes[0].flags.len()
    }

    pub(crate) fn flags_of(&self, lane: usize) -> &[usize] {
        &self.lanes[lane].flags
    }

    fn token_strides(&self) -> Vec<usize> {
        strides(&Vec::from_iter(self.axes.iter().map(|it| it.range.len())))
    }

    /// Makes the tokens of a stretch from each lane's bytes of it.
    pub(crate) fn assemble(&self, rows: &[&[u8]], tokens: &mut [u8]) {
        let Tiling { element_bytes, cell_bytes, .. } = *self;
        let are_cells_whole =
            self.lanes.iter().enumerate().all(|(index, it)| it.element * element_bytes == index * cell_bytes);
        if self.order.is_none() && are_cells_whole {
            return interleave(rows, cell_bytes, tokens);
        }
        let (length, to) = (rows[0].len() / cell_bytes, self.token_strides());
        let usual =
            || Order { axes: [None].into_iter().chain((0..to.len()).map(Some)).collect(), samples: length };
        let Order { axes, samples } = self.order.clone().unwrap_or_else(usual);
        let token_elements = self.lanes() * cell_bytes / element_bytes;
        let inner =
            axes.iter().map(|axis| axis.map_or((samples, token_elements), |it| (self.axes[it].heap, to[it])));
        let (lens, to): (Vec<_>, Vec<_>) =
            [(length / samples, samples * token_elements)].into_iter().chain(inner).unzip();
        let axes =
            strides(&lens).into_iter().zip(lens).zip(to).map(|((from, len), to)| Axis { len, from, to });
        let axes = Vec::from_iter(axes);
        let reorder = strided::Plan::new(element_bytes, &axes);
        for (lane, row) in self.lanes.iter().zip(rows) {
            reorder.copy(row, &mut tokens[lane.element * element_bytes..]);
        }
    }
}
