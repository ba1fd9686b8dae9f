//! Where the elements of a body's arrays lie, given the shapes of one slice of a stage.

use retune_graph::Shape;

use crate::ir::{Array, Home};

/// The shapes of a stage's tokens, with the independent axes cut to a slice.
#[derive(Clone, Debug)]
pub struct Shapes {
    pub reads: Vec<Shape>,
    pub writes: Vec<Shape>,
    pub tables: Vec<Shape>,
    /// A first axis of slots, each wide enough for any part of any state variable; then the independent axes.
    pub state: Option<Shape>,
}

/// All in bytes.
#[derive(Clone, Debug)]
pub struct Addressing {
    pub offset: usize,
    /// For each dimension that a lane sees.
    pub strides: Vec<usize>,
    /// From a real part to its imaginary part.
    pub part: usize,
    /// For each independent axis; zero if the array lacks it.
    pub lanes: Vec<usize>,
}

impl Shapes {
    pub fn lane_counts(&self, independent: &[String]) -> Vec<usize> {
        let shape = &self.writes[0];
        independent.iter().map(|name| shape.axes[shape.axis(name).expect("checked")].len).collect()
    }

    /// A local array holds the values of `width` lanes side by side.
    pub fn addressing(&self, array: &Array, independent: &[String], width: usize) -> Addressing {
        let no_lanes = || vec![0; independent.len()];
        let part = array.ty.scalar.bytes();
        match array.home {
            Home::Read(port) => in_token(&self.reads[port], independent, part, true),
            Home::Write(port) => in_token(&self.writes[port], independent, part, true),
            Home::Table(port) => in_token(&self.tables[port], independent, part, false),
            Home::State(slot) => {
                let token = in_token(self.state.as_ref().expect("checked"), independent, part, false);
                Addressing {
                    offset: slot * token.strides[0],
                    ..in_planes(array, token.strides[0], token.lanes)
                }
            }
            Home::Local => in_planes(array, width * part, no_lanes()),
            Home::Constant(_) => in_planes(array, size_of::<u64>(), no_lanes()),
        }
    }
}

impl Addressing {
    /// Where each part of each element lies, for the lane with this number among `counts` on each independent axis.
    pub fn offsets(&self, array: &Array, counts: &[usize], lane: usize) -> Vec<usize> {
        let first = self.offset + offset_of_point(lane, counts, &self.lanes);
        let elements =
            (0..array.elements()).map(|at| first + offset_of_point(at, &array.dims, &self.strides));
        elements.flat_map(|start| (0..array.ty.parts()).map(move |part| start + part * self.part)).collect()
    }
}

/// For the point with this number, in C order.
fn offset_of_point(number: usize, lens: &[usize], strides: &[usize]) -> usize {
    let axes = lens.iter().zip(strides).rev();
    axes.fold((0, number), |(offset, rest), (len, stride)| (offset + rest % len * stride, rest / len)).0
}

fn in_token(shape: &Shape, independent: &[String], part: usize, has_time: bool) -> Addressing {
    let mut addressing = Addressing { offset: 0, strides: vec![], part, lanes: vec![0; independent.len()] };
    let mut stride = shape.elem.bytes();
    for axis in shape.axes.iter().rev() {
        match independent.iter().position(|name| *name == axis.name) {
            Some(lane_axis) => addressing.lanes[lane_axis] = stride,
            None => addressing.strides.push(stride),
        }
        stride *= axis.len;
    }
    addressing.strides.extend(has_time.then_some(stride));
    addressing.strides.reverse();
    addressing
}

/// Each part of each element has a plane of its own, in which neighbouring lanes are neighbours.
fn in_planes(array: &Array, plane: usize, lanes: Vec<usize>) -> Addressing {
    let inner = |dim: usize| array.dims[dim + 1..].iter().product::<usize>();
    let strides = (0..array.dims.len()).map(|dim| inner(dim) * array.ty.parts() * plane).collect();
    Addressing { offset: 0, strides, part: plane, lanes }
}

pub fn local_bytes(array: &Array, width: usize) -> usize {
    let bytes = array.elements() * array.ty.parts() * array.ty.scalar.bytes() * width;
    if array.home == Home::Local { bytes.next_multiple_of(64) } else { 0 }
}
