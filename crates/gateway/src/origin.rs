//! Tests the default origin against a new slice's first heaps.

use crate::wraps::MAX_CLOCK_ERROR_SECONDS;
use crate::{Misfit, Piece, Settings};

/// Fails if a sender that began to count at position zero would not have sent this piece. `timestamp` is its own,
/// unwrapped, and `age` is how many seconds ago position zero was sampled, if the senders are live.
pub(crate) fn check_default(
    settings: &Settings,
    piece: &Piece,
    timestamp: u64,
    age: Option<f64>,
) -> Result<(), Misfit> {
    let (position, heap) = (timestamp / settings.step, piece.heap_bytes as u64 / settings.cell_bytes());
    let is_premature =
        |(age, rate): (f64, f64)| position as f64 / rate > age.max(0.0) + MAX_CLOCK_ERROR_SECONDS;
    if !position.is_multiple_of(heap) || age.zip(settings.sample_rate).is_some_and(is_premature) {
        return Err(Misfit::NoOrigin { timestamp });
    }
    Ok(())
}
