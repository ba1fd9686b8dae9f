//! The candidates of a burst search, found as its events pass.

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query};
use axum::response::Response;
use retune_client::{CandidateFinder, CandidateOptions, Viewer};
use retune_graph::{Position, Slice};
use retune_net::Right;

use crate::problem::{Answer, Problem};
use crate::routes::Site;
use crate::viewing::{BUFFERED_BYTES, Events, Seat};

pub async fn stream(
    site: Site,
    Extension(right): Extension<Right>,
    Path(output): Path<String>,
    query: Result<Query<CandidateOptions>, QueryRejection>,
) -> Answer<Response> {
    let Query(options) = query.map_err(Problem::invalid)?;
    let seat = Seat::take(&site, right)?;
    let client = site.client()?.for_this_run().await?;
    let finder = CandidateFinder::new(&client, &output, options).await?;
    let viewer = client.viewer(&output, Slice::default(), BUFFERED_BYTES).await?;
    Ok(seat.stream(|events| relay(viewer, finder, events)))
}

async fn relay(mut viewer: Viewer, mut finder: CandidateFinder, events: Events) -> Option<()> {
    loop {
        let delivery = viewer.next().await.ok()?;
        let found = match &delivery {
            Some(tokens) => finder.push(tokens).candidates,
            None => finder.take_pending(Position(u64::MAX)),
        };
        for candidate in found {
            events.send(candidate).await?;
        }
        delivery?;
    }
}
