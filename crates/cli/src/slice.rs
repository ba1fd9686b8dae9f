//! The words by which a command takes only part of each token.

use std::ops::Range;

use miette::{Result, bail};
use retune_graph::{Rectangle, Shape, Slice};

#[derive(clap::Args, Default)]
pub struct SliceArgs {
    /// Only this part of an axis, such as antenna=0..64 or beam=7
    #[arg(long, value_name = "AXIS=FIRST..END", value_parser = axis_range)]
    slice: Vec<(String, Range<usize>)>,
}

impl FromIterator<(String, Range<usize>)> for SliceArgs {
    fn from_iter<T: IntoIterator<Item = (String, Range<usize>)>>(ranges: T) -> SliceArgs {
        SliceArgs { slice: Vec::from_iter(ranges) }
    }
}

impl SliceArgs {
    pub fn slice(&self) -> Result<Slice> {
        let mut slice = Slice::default();
        for (axis, range) in &self.slice {
            if slice.0.insert(axis.clone(), range.clone()).is_some() {
                bail!(
                    help = "give one range for each axis, such as beam=0..16",
                    "--slice names `{axis}` twice"
                );
            }
        }
        Ok(slice)
    }

    pub fn rectangle(&self, shape: &Shape) -> Result<Rectangle> {
        let slice = self.slice()?;
        shape.check_slice(&slice).map_err(miette::Report::msg)?;
        Ok(Rectangle::of(shape, &slice))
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
