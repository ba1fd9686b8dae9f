//! Keeps a gateway's decoder told which program will unpack the samples of each position.

use std::convert::Infallible;

use retune_formats::Stated;
use retune_graph::Position;
use retune_stages::expected_of;

use super::decoder::Decoder;
use super::post::Post;
use super::shared::Shared;
use crate::Result;

/// Returns the revision of the program that it has told.
pub(super) fn tell_programs(post: &Post, shared: &Shared) -> usize {
    let (revision, graph) = post.client.operator.look(|operator| {
        let resolved = operator.resolved();
        let run = resolved.run.as_ref().filter(|run| Some(run.id) == post.client.run);
        (resolved.view.amendments.revision(), run.map(|run| run.graph.clone()))
    });
    let (Some(graph), [input, _]) = (graph, post.coverage.inputs) else { return revision };
    let programs = Vec::from_iter(graph.mains_from(input, Position(0)).into_iter().map(|main| {
        let timestamp = post.settings.origin.saturating_add(graph.input_before(input, main.from));
        (timestamp, expected_of(&graph, input, main.from, &Stated::default()).unpackings)
    }));
    if let Decoder::Vdif(decoder) = &mut *shared.decoder() {
        decoder.set_programs(programs);
    }
    revision
}

pub(super) async fn follow_programs(post: &Post, shared: &Shared) -> Result<Infallible> {
    loop {
        let told = tell_programs(post, shared);
        let has_changed = |revision| Ok((revision != told).then_some(()));
        post.client.operator.until_seen(|it| has_changed(it.resolved().view.amendments.revision())).await?;
    }
}
