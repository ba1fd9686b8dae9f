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

    /// How many tokens at the end of each firing have no effect on its result. See [`Parts::skipping`].
    fn skipped(&self) -> u64 {
        0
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
    skipped: u64,
}

impl Parts {
    pub fn new(window: u64, grid: u64) -> Parts {
        assert!((1..=window).contains(&grid), "a part has a token or more, and fits in a window");
        Parts { window, grid, skipped: 0 }
    }

    /// Leaves the last `skipped` tokens of each window out of its parts, so that nothing computes or sends them.
    ///
    /// The very last token still forms a part, which only shows that the window is complete. If the example above
    /// skips 5, its parts are 0..4, 4..5, 9..10, then 10..12, 12..15, 19..20.
    pub fn skipping(self, skipped: u64) -> Parts {
        assert!(skipped < self.window, "a window uses a token or more");
        Parts { skipped, ..self }
    }

    pub fn skips(self) -> bool {
        self.skipped > 0
    }

    /// The tokens of each window that are not skipped.
    fn used(self) -> u64 {
        self.window - self.skipped
    }

    /// The number of parts that those tokens are cut into.
    fn used_count(self) -> u64 {
        let is_aligned = self.window.is_multiple_of(self.grid);
        if is_aligned { self.used().div_ceil(self.grid) } else { (self.used() - 1).div_ceil(self.grid) + 1 }
    }

    /// The tokens that give one result.
    pub fn window(self) -> u64 {
        self.window
    }

    /// The most tokens in one part.
    pub fn max_len(self) -> u64 {
        self.grid.min(self.used())
    }

    /// The number of parts in each window.
    pub fn count(self) -> u64 {
        self.used_count() + u64::from(self.skips())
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
        if within == self.used_count() {
            return first.saturating_add(self.window - 1);
        }
        let on_grid = (first / self.grid).saturating_add(within).saturating_mul(self.grid);
        on_grid.clamp(first, first.saturating_add(self.used() - (self.used_count() - within)))
    }

    /// The token after the last one of a part.
    pub fn end(self, part: u64) -> u64 {
        if part % self.count() + 1 == self.used_count() {
            (part / self.count()).saturating_mul(self.window).saturating_add(self.used())
        } else {
            self.start(part + 1)
        }
    }

    /// How many parts lie wholly within the first `tokens`. This is also the part that token number `tokens` is in.
    pub fn complete(self, tokens: u64) -> u64 {
        let within = tokens % self.window;
        let on_grid = tokens / self.grid - (tokens - within) / self.grid;
        let at_least = self.used_count().saturating_sub(self.used().saturating_sub(within));
        tokens / self.window * self.count() + on_grid.clamp(at_least, self.used_count())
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
                assert_eq!(parts.end(part), end);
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
    fn parts_that_skip_cover_the_used_tokens_and_the_last_one() {
        let sizes = (2..24).flat_map(|window| (1..=window).map(move |grid| (window, grid)));
        for ((window, grid), skipped) in sizes.flat_map(|it| (1..it.0).map(move |skipped| (it, skipped))) {
            let parts = Parts::new(window, grid).skipping(skipped);
            let all =
                Vec::from_iter((0..grid * parts.count()).map(|part| parts.start(part)..parts.end(part)));
            let wanted =
                (0..grid * window).filter(|at| !(window - skipped..window - 1).contains(&(at % window)));
            assert!(all.iter().cloned().flatten().eq(wanted), "{parts:?}: {all:?}");
            for part in &all {
                assert!((1..=parts.max_len()).contains(&(part.end - part.start)), "{parts:?}: {part:?}");
                assert_eq!(part.start / grid, (part.end - 1) / grid, "{parts:?}");
            }
            for tokens in 0..=grid * window {
                let complete = all.partition_point(|part| part.end <= tokens);
                assert_eq!(parts.complete(tokens), complete as u64, "{parts:?}: {tokens}");
            }
        }
    }

    #[test]
    fn the_example_holds() {
        let starts: Vec<u64> = (0..9).map(|part| Parts::new(10, 4).start(part)).collect();
        assert_eq!(starts, [0, 4, 8, 9, 10, 12, 16, 19, 20]);
    }
}
