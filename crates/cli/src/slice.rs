//! The words by which a command takes only part of each token.

use std::ops::Range;

use retune_graph::Slice;

#[derive(clap::Args)]
pub struct SliceArgs {
    /// Only this part of an axis, such as antenna=0..64 or beam=7
    #[arg(long, value_name = "AXIS=FIRST..END", value_parser = axis_range)]
    slice: Vec<(String, Range<usize>)>,
}

impl SliceArgs {
    pub fn slice(&self) -> Slice {
        Slice(self.slice.iter().cloned().collect())
    }
}

fn axis_range(word: &str) -> Result<(String, Range<usize>), String> {
    let parse = || {
        let (axis, range) = word.split_once('=')?;
        let range = match range.split_once("..") {
            Some((first, end)) => first.parse().ok()?..end.parse().ok()?,
            None => range.parse().ok().map(|only: usize| only..only.saturating_add(1))?,
        };
        Some((axis.into(), range))
    };
    parse().ok_or("expected an axis and a range, such as antenna=0..64".into())
}
