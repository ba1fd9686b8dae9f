//! Whether a node's link or disk really differs from the usual one.
//!
//! A short transfer is timed mostly by how soon the node's threads get to run. A node with state is busier than the
//! others, so its link looks slower, and moving the state would only pass that on to the next node.

use super::level::LARGE_CHANGE;
use crate::numbers::apart;

/// A busy scheduler can add this many seconds to every transfer.
const SCHEDULING_DELAY: f64 = 0.02;

#[derive(Clone, Copy, Default)]
pub(super) struct Contrast {
    is_proven: bool,
}

impl Contrast {
    /// A difference is proven if it costs a frame more time than scheduling could, or if output has fallen behind.
    /// It stays proven for as long as it lasts. Rates are bytes a second.
    pub fn update(&mut self, own: f64, usual: f64, frame_bytes: f64, is_behind: bool) {
        let is_plain = (frame_bytes / own - frame_bytes / usual).abs() > SCHEDULING_DELAY;
        self.is_proven = apart(own, usual) >= LARGE_CHANGE && (self.is_proven || is_plain || is_behind);
    }

    pub fn is_proven(self) -> bool {
        self.is_proven
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_short_frames_a_slow_link_is_believed_only_once_output_has_been_behind() {
        let mut contrast = Contrast::default();
        let steps = [(30e6, false), (30e6, true), (30e6, false), (190e6, false), (30e6, false)];
        let proven = steps.map(|(own, is_behind)| {
            contrast.update(own, 200e6, 250e3, is_behind);
            contrast.is_proven()
        });
        assert_eq!(proven, [false, true, true, false, false]);
    }

    #[test]
    fn with_long_frames_it_is_believed_at_once() {
        let mut contrast = Contrast::default();
        contrast.update(30e6, 200e6, 8e6, false);
        assert!(contrast.is_proven());
    }
}
