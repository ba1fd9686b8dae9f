//! The running program and its plan, as something to draw.

use axum::Json;
use retune_client::{Error, Failure};
use retune_formats::Labels;
use retune_graph::StreamId;
use retune_stages::chain::BurstSearch;
use serde_json::{Value, json};

use crate::problem::Answer;
use crate::routes::Site;

pub async fn describe(site: Site) -> Answer {
    let sight = site.monitor.look().await?;
    let plan = sight.plan.as_deref().ok_or(Error::from(Failure::NoRun))?;
    let graph = &*plan.graph;
    // The answer refers to stages and streams by their places in its own lists, which lack those of forgotten guests.
    let place = |stream: StreamId| graph.streams.place(stream.0);
    let streams = graph.streams.iter().map(|stream| {
        let tokens = stream.rate.count as f64 / stream.rate.per as f64;
        json!({
            "name": stream.name,
            "type": stream.shape.to_string(),
            "axes": stream.shape.axes,
            "tokens_per_position": tokens,
            "bytes_per_position": tokens * stream.shape.bytes() as f64,
        })
    });
    let stages = graph.stages.iter().map(|stage| {
        json!({
            "name": stage.name,
            "reads": stage.reads.iter().map(|read| place(read.stream)).collect::<Vec<_>>(),
            "writes": stage.writes.iter().map(|write| place(write.stream)).collect::<Vec<_>>(),
            "tables": stage.tables.iter().map(|&table| &graph[table].name).collect::<Vec<_>>(),
            "sequential": stage.is_sequential(),
        })
    });
    let pieces = plan.order().iter().map(|&index| {
        let piece = &plan.plan.pieces[index];
        let stages = Vec::from_iter(piece.stages.iter().map(|stage| graph.stages.place(stage.0)));
        json!({ "stages": stages, "splitting": plan.splitting(index) })
    });
    let inputs =
        graph.inputs.iter().map(|input| json!({ "name": input.name, "stream": place(input.stream) }));
    let outputs = graph.planned_outputs().map(|output| {
        let labels = sight.statements.as_ref().and_then(|statements| {
            let stated = statements.of_output(&output.name).ok()?;
            let labels =
                Labels::new(graph, output.stream, stated.observation(stated.start.unwrap_or_default()).ok()?);
            let band =
                labels.band().map(|band| {
let (order, sideband) = (band.order.name(), band.sideband.name());
json!({ "middle": band.middle, "channel_width": band.width, "order": order, "sideband": sideband })});
            let start = stated.start.map(|_| labels.time(0).to_string());
            Some(json!({ "start": start, "interval": labels.interval(), "band": band }))
        });
        let has_candidates = BurstSearch::of(graph, output.stream).is_some();
        json!({ "name": output.name, "stream": place(output.stream), "labels": labels, "has_candidates": has_candidates })
    });
    Ok(Json(json!({
        "streams": streams.collect::<Value>(),
        "stages": stages.collect::<Value>(),
        "inputs": inputs.collect::<Value>(),
        "outputs": outputs.collect::<Value>(),
        "pieces": pieces.collect::<Value>(),
    })))
}
