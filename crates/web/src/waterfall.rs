//! One line of each token of an output as it passes, made small enough for a browser.

use std::collections::BTreeMap;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query};
use axum::response::Response;
use retune_client::{Viewer, find_output};
use retune_graph::{Elem, Slice};
use retune_net::Right;
use serde::Serialize;

use crate::problem::{Answer, Problem};
use crate::routes::Site;
use crate::viewing::{BUFFERED_BYTES, Events, Seat};

const MOST_VALUES: usize = 1024;

/// The mean of some consecutive tokens. Complex values count by their power.
#[derive(Debug, PartialEq, Serialize)]
struct Line {
    first: u64,
    count: u64,
    values: Vec<f32>,
}

/// The query gives an index on each axis but the last, and how many tokens to `average`.
pub async fn stream(
    site: Site,
    Extension(right): Extension<Right>,
    Path(output): Path<String>,
    query: Result<Query<BTreeMap<String, usize>>, QueryRejection>,
) -> Answer<Response> {
    let Query(mut indices) = query.map_err(Problem::invalid)?;
    let average = indices.remove("average").unwrap_or(1).max(1) as u64;
    let seat = Seat::take(&site, right)?;
    let client = site.client()?.for_this_run().await?;
    let graph = client.graph().await?;
    for axis in find_output(&graph, &output)?.1.axes.iter().rev().skip(1) {
        indices.entry(axis.name.clone()).or_default();
    }
    let slice = indices.into_iter().map(|(axis, index)| (axis, index..index.saturating_add(1)));
    let viewer = client.viewer(&output, Slice(slice.collect()), BUFFERED_BYTES).await?;
    Ok(seat.stream(|events| relay(viewer, average, events)))
}

async fn relay(mut viewer: Viewer, average: u64, events: Events) -> Option<()> {
    let (shape, mut mean) = (viewer.shape().clone(), Mean::default());
    while let Some(delivery) = viewer.next().await.ok()? {
        for (index, token) in (delivery.first..).zip(delivery.bytes.chunks(shape.bytes())) {
            mean.add(index, shape.elem, token);
            if mean.count == average {
                events.send(mean.take()).await?;
            }
        }
    }
    Some(())
}

#[derive(Default)]
struct Mean {
    first: u64,
    count: u64,
    sums: Vec<f64>,
}

impl Mean {
    fn add(&mut self, index: u64, elem: Elem, token: &[u8]) {
        if self.count == 0 || index != self.first + self.count {
            *self = Mean { first: index, count: 0, sums: vec![0.0; token.len() / elem.bytes()] };
        }
        self.count += 1;
        for (sum, element) in self.sums.iter_mut().zip(token.chunks(elem.bytes())) {
            let parts = element.chunks(elem.real().bytes()).map(|part| number(elem.real(), part));
            *sum += if elem.is_complex() { parts.map(|part| part * part).sum::<f64>() } else { parts.sum() };
        }
    }

    fn take(&mut self) -> Line {
        let Mean { first, count, sums } = std::mem::take(self);
        let bins = sums.chunks(sums.len().div_ceil(MOST_VALUES));
        let values = bins.map(|bin| (bin.iter().sum::<f64>() / (bin.len() as u64 * count) as f64) as f32);
        Line { first, count, values: values.collect() }
    }
}

fn number(real: Elem, bytes: &[u8]) -> f64 {
    let mut word = [0; 8];
    word[..bytes.len()].copy_from_slice(bytes);
    let (bits, spare) = (u64::from_le_bytes(word), 64 - 8 * bytes.len());
    match real {
        Elem::F32 => f32::from_bits(bits as u32).into(),
        Elem::F64 => f64::from_bits(bits),
        Elem::I8 | Elem::I16 | Elem::I32 | Elem::I64 => ((bits << spare) as i64 >> spare) as f64,
        _ => bits as f64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_a_mean_of_powers_that_spans_no_gap() {
        let mut mean = Mean::default();
        for (index, token) in [(3, [100, 0, 0, 0]), (7, [3, -4i8, 0, 1]), (8, [1, 0, -2, -1])] {
            mean.add(index, Elem::Ci8, &token.map(|part| part as u8));
        }
        assert_eq!(mean.take(), Line { first: 7, count: 2, values: vec![13.0, 3.0] });
        mean.add(9, Elem::U8, &[200, 100].repeat(MOST_VALUES));
        assert_eq!(mean.take().values, [150.0; MOST_VALUES]);
    }
}
