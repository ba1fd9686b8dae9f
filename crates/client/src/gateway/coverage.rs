//! A gateway's part of an input, and how a layout's heaps and the program's flags divide it.

use std::ops::Range;
use std::sync::Arc;

use retune_formats::FlagGrid;
use retune_formats::layout::{Fitted, Layout};
use retune_gateway::{Order, TiledAxis, Tiling};
use retune_graph::{Graph, Rectangle, Slice};

use super::placement::code;
use crate::record::SliceId;
use crate::{Error, Result, check_slice, find_input};

#[derive(Clone)]
pub(super) struct Coverage {
    /// Those of the samples and of the flags.
    pub inputs: [usize; 2],
    pub grid: FlagGrid,
    /// Of the samples' token.
    pub slice: Slice,
}

impl Coverage {
    pub fn new(graph: &Graph, samples: &str, flags: &str, slice: Slice) -> Result<Coverage> {
        let (input, token) = find_input(graph, samples)?;
        let found = graph.input(flags).and_then(|it| Some((it, FlagGrid::of(graph, input, it)?)));
        let has_antennas =
            |grid: &FlagGrid| token.axes.first().is_some_and(|it| grid.flags().axes.first() == Some(it));
        let (flags, grid) = found.filter(|(_, grid)| has_antennas(grid)).ok_or_else(|| {
            Error::Invalid(format!(
                "lost samples must be flagged, so the program needs an input `{flags}` with a u8 for each place on \
                 the first axis of `{samples}`; programs/live.toml shows how"
            ))
        })?;
        check_slice(token, &slice)?;
        Ok(Coverage { inputs: [input, flags], grid, slice })
    }

    /// What it feeds of each input.
    pub fn slices(&self) -> [Slice; 2] {
        [self.slice.clone(), self.grid.covering(&self.slice)]
    }

    pub fn rectangles(&self) -> [Rectangle; 2] {
        let [samples, flags] = self.slices();
        [Rectangle::of(self.grid.token(), &samples), Rectangle::of(self.grid.flags(), &flags)]
    }

    /// What the names of its files have after the input's, such as `0-32`.
    pub fn label(&self) -> String {
        Vec::from_iter(self.rectangles()[0].ranges().map(|it| format!("{}-{}", it.start, it.end))).join("-")
    }

    pub fn slice_ids(&self) -> [SliceId; 2] {
        [0, 1].map(|which| SliceId { input: self.inputs[which], range: self.rectangles()[which].clone() })
    }

    /// A digest of what the packets call these antennas, or 0 if they go by their indices. Records store it, so the
    /// way in which it is made must not change.
    pub fn ids_code(&self, layout: &Layout, fitted: &Fitted, antennas: Range<usize>) -> u32 {
        let (token, mut ids) = (self.grid.token(), layout.antenna_ids.clone());
        for &station in &layout.stations {
            let count = token.elements() / fitted.heap.iter().product::<usize>() / layout.stations.len();
            let threads = (0..count).map(|it| layout.threads.get(it).map_or(it as u64, |&id| id.into()));
            ids.extend(threads.map(|thread| (u64::from(station) << 16) | thread));
        }
        let ids_each = ids.len() / token.axes[0].len;
        let places = antennas.start * ids_each..antennas.end * ids_each;
        if places.clone().all(|it| ids[it] == it as u64) {
            return 0;
        }
        code(&Vec::from_iter(ids[places].iter().flat_map(|it| it.to_le_bytes())))
    }

    pub fn tiling(&self, layout: &Fitted) -> Result<Arc<Tiling>> {
        let (token, mut axes) = (self.grid.token(), Vec::new());
        for ((axis, range), &heap) in token.axes.iter().zip(token.region(&self.slice).0).zip(&layout.heap) {
            let (name, flag) = (axis.name.clone(), self.grid.span(&axis.name));
            let problem = if !range.len().is_multiple_of(heap) {
                format!("{} {name}s do not make whole heaps of {heap}", range.len())
            } else if !(heap.is_multiple_of(flag) && range.start.is_multiple_of(flag)) {
                let count = axis.len / num_integer::gcd(heap, num_integer::gcd(range.start, axis.len));
                format!(
                    "each heap needs flags of its own, so give {} the axis {name}={count}",
                    self.grid.flags()
                )
            } else {
                axes.push(TiledAxis { name, range, heap, flag });
                continue;
            };
            return Err(Error::Invalid(problem));
        }
        let order = layout.order.clone().map(|(axes, samples)| Order { axes, samples });
        Ok(Arc::new(Tiling::new(token.elem.bytes(), axes, order)))
    }
}
