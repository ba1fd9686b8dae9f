//! Folds: stages that reduce many tokens to one, and so can take them in a few at a time.

use std::any::Any;
use std::fmt::Debug;

use crate::Definition;

/// A way to do a long firing in short steps, to the same bits.
///
/// Only a stage that pops all that it peeks at on one read, pushes one token on one write, and has neither state nor
/// tables may offer one. The definitions that it returns declare no read: the builder adds that.
pub trait Fold: Any + Debug + Send + Sync {
    /// The fewest tokens in a part with which its kernels reach their speed.
    fn min_part(&self) -> u64 {
        1
    }

    /// A stateless stage that reduces each part to one token. `None` if the grouping of terms could change a bit.
    fn partial(&self, _parts: Parts) -> Option<Definition> {
        None
    }

    /// A stage that takes one part in each firing into a running total, which is its state. It pushes the result
    /// when [`Parts::is_last`], and zeros otherwise.
    fn total(&self, parts: Parts, terms: Terms) -> Definition;
}

/// What [`Fold::total`] reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    /// The tokens of a part, as they are.
    Tokens,
    /// The one token that [`Fold::partial`] made of them.
    Partial,
}

/// Cuts a stream into windows of `window` tokens, and each window into the same number of parts.
///
/// No part crosses a multiple of `grid`, so each needs the input of one frame only, whatever the window's length.
/// With windows of 10 and a grid of 4 the parts are 0..4, 4..8, 8..9, 9..10, then 10..12, 12..16, 16..19, 19..20.
/// A window that touches fewer cells of the grid than another might makes up the number with single tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parts {
    window: u64,
    grid: u64,
}

impl Parts {
    pub fn new(window: u64, grid: u64) -> Parts {
        assert!((1..=window).contains(&grid), "a part has a token or more, and fits in a window");
        Parts { window, grid }
    }

    /// The tokens that give one result.
    pub fn window(self) -> u64 {
        self.window
    }

    /// The most tokens in one part.
    pub fn max_len(self) -> u64 {
        self.grid
    }

    /// The number of parts in each window.
    pub fn count(self) -> u64 {
        let is_aligned = self.window.is_multiple_of(self.grid);
        if is_aligned { self.window / self.grid } else { (self.window - 1).div_ceil(self.grid) + 1 }
    }

    pub fn is_first(self, part: u64) -> bool {
        part.is_multiple_of(self.count())
    }

    pub fn is_last(self, part: u64) -> bool {
        part % self.count() == self.count() - 1
    }

    /// The first token of a part. Parts are numbered through the whole stream.
    pub fn start(self, part: u64) -> u64 {
        let (first, within) = ((part / self.count()).saturating_mul(self.window), part % self.count());
        let on_grid = (first / self.grid).saturating_add(within).saturating_mul(self.grid);
        on_grid.clamp(first, first.saturating_add(self.window - (self.count() - within)))
    }

    /// How many parts lie wholly within the first `tokens`. This is also the part that token number `tokens` is in.
    pub fn complete(self, tokens: u64) -> u64 {
        let within = tokens % self.window;
        let on_grid = tokens / self.grid - (tokens - within) / self.grid;
        tokens / self.window * self.count() + on_grid.max(self.count().saturating_sub(self.window - within))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_tile_each_window_and_stay_within_one_cell() {
        for (window, grid) in (1..40).flat_map(|window| (1..=window).map(move |grid| (window, grid))) {
            let parts = Parts::new(window, grid);
            for part in 0..(grid + 1) * parts.count() {
                let (start, end) = (parts.start(part), parts.start(part + 1));
                assert!(start < end && start / grid == (end - 1) / grid, "{parts:?}: {start}..{end}");
                assert_eq!(parts.is_first(part), start.is_multiple_of(window));
                assert_eq!(parts.is_last(part), end.is_multiple_of(window));
                assert!((start..end).all(|token| parts.complete(token) == part), "{parts:?}: {start}..{end}");
                // The compiler's proof that loops cannot deadlock relies on these bounds.
                let lead = |token: u64| part as f64 - (token * parts.count()) as f64 / window as f64;
                assert!(lead(start) <= 1.0 && lead(end - 1) >= -3.0);
            }
        }
    }

    #[test]
    fn the_example_holds() {
        let starts: Vec<u64> = (0..9).map(|part| Parts::new(10, 4).start(part)).collect();
        assert_eq!(starts, [0, 4, 8, 9, 10, 12, 16, 19, 20]);
    }
}
