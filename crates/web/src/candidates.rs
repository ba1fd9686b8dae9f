//! The candidates of a burst search, found as its scores pass.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query};
use axum::response::Response;
use retune_client::{CandidateFinder, DEFAULT_THRESHOLD, Viewer};
use retune_graph::Slice;
use serde::Deserialize;

use crate::problem::{Answer, Problem};
use crate::routes::Site;
use crate::viewing::{BUFFERED_BYTES, Events, Seat};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    threshold: Option<f64>,
    noise: Option<f64>,
}

pub async fn stream(
    site: Site,
    Path(output): Path<String>,
    query: Result<Query<Options>, QueryRejection>,
) -> Answer<Response> {
    let Query(Options { threshold, noise }) = query.map_err(Problem::invalid)?;
    let seat = Seat::take(&site)?;
    let client = site.client()?.for_this_run().await?;
    let finder =
        CandidateFinder::new(&client, &output, threshold.unwrap_or(DEFAULT_THRESHOLD), noise).await?;
    let viewer = client.viewer(&output, Slice::default(), BUFFERED_BYTES).await?;
    Ok(seat.stream(|events| relay(viewer, finder, events)))
}

async fn relay(mut viewer: Viewer, mut finder: CandidateFinder, events: Events) -> Option<()> {
    loop {
        let delivery = viewer.next().await.ok()?;
        for candidate in if let Some(scores) = &delivery { finder.push(scores) } else { finder.pending() } {
            events.send(candidate).await?;
        }
        delivery?;
    }
}
