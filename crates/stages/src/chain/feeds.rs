//! The optional axis `pol`, which follows `antenna` or `beam` all along the chain.

use retune_graph::{Diagnostic, Elem, Shape, Site};

pub(super) const POL: &str = "pol";

/// The length of a token's axis `pol`, or 1 if it has none.
pub(super) fn pols(shape: &Shape) -> usize {
    shape.axis(POL).map_or(1, |axis| shape.axes[axis].len)
}

/// The polarisations of a stage's read, which must be two if it has the axis at all.
pub(super) fn expect_pols(site: &Site) -> Result<usize, Diagnostic> {
    let shape = &site.reads[0].shape;
    if shape.axis(POL).is_some() && pols(shape) != 2 {
        return Err(site.read_error(
            0,
            "the axis `pol` must have length 2",
            "leave it out for one polarisation",
        ));
    }
    Ok(pols(shape))
}

/// Checks that a stage reads `elem[first, channel]` or `elem[first, pol, channel]`, and returns all three lengths.
pub(super) fn expect_spectrum(site: &Site, elem: Elem, first: &str) -> Result<[usize; 3], Diagnostic> {
    match expect_pols(site)? {
        1 => site.expect_token(0, elem, &[first, "channel"]).map(|[rows, channels]| [rows, 1, channels]),
        _ => site.expect_token(0, elem, &[first, POL, "channel"]),
    }
}

/// The shape that [`expect_spectrum`] accepts.
pub(super) fn spectrum(elem: Elem, first: &str, [rows, pols, channels]: [usize; 3]) -> Shape {
    match pols {
        1 => Shape::new(elem, &[(first, rows), ("channel", channels)]),
        _ => Shape::new(elem, &[(first, rows), (POL, pols), ("channel", channels)]),
    }
}
