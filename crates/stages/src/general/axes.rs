//! Finding axes, and matching up the elements of two shapes by the names of their axes.

use retune_graph::{Diagnostic, Shape, Site, suggest};
use smallvec::SmallVec;

/// The place of an axis that `argument` names.
pub(crate) fn find_axis(
    site: &Site<'_>,
    argument: &str,
    name: &str,
    shape: &Shape,
) -> Result<usize, Diagnostic> {
    shape.axis(name).ok_or_else(|| {
        let help = suggest(name, shape.axes.iter().map(|axis| axis.name.as_str()));
        site.argument_error(argument, format!("{shape} has no axis `{name}`"), help)
    })
}

/// Pairs each element of a large shape with that of a small one, whose axes it has in any order.
pub(super) struct Pairing {
    /// For each axis of the large shape, its length and its stride in the small one.
    axes: SmallVec<[(usize, usize); 4]>,
}

impl Pairing {
    pub fn new(large: &Shape, small: &Shape) -> Pairing {
        let stride = |at: usize| small.axes[at + 1..].iter().map(|axis| axis.len).product();
        let axes = large.axes.iter().map(|axis| (axis.len, small.axis(&axis.name).map_or(0, stride)));
        Pairing { axes: axes.collect() }
    }

    /// Calls `each` with the index of every element of the large shape, in order, and that of its partner.
    pub fn walk(&self, mut each: impl FnMut(usize, usize)) {
        walk(&self.axes, 0, 0, &mut each);
    }
}

fn walk(axes: &[(usize, usize)], large: usize, small: usize, each: &mut impl FnMut(usize, usize)) {
    match *axes {
        [] => each(large, small),
        [(len, stride)] => (0..len).for_each(|at| each(large * len + at, small + at * stride)),
        [(len, stride), ref inner @ ..] => {
            (0..len).for_each(|at| walk(inner, large * len + at, small + at * stride, each))
        }
    }
}
