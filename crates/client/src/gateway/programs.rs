//! Keeps a gateway told which program will unpack the samples of each position.
//!
//! A frame of packed VDIF is checked when it is decoded. The leader fences the slice's source before it commits another
//! `unpack`, so the gateway hears of that before it can store more. It then salvages what it had checked in vain.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use retune_formats::{Packed, Stated};
use retune_graph::{Graph, Position};
use retune_stages::expected_of;

use super::decoder::Decoder;
use super::post::Post;
use super::shared::Shared;
use crate::record::{check_packing, first_new_unpacking};
use crate::{Result, Source};

/// The programs against which a gateway checks its frames.
#[derive(Default)]
pub(super) struct Programs {
    graph: Option<Arc<Graph>>,
    revision: usize,
    /// Frames that were checked against an earlier revision than this may not fit.
    oldest_sound_revision: usize,
}

impl Programs {
    pub fn revision(&self) -> usize {
        self.revision
    }

    /// Whether the frames of another gateway fit, given the revision against which it has checked them.
    pub fn accepts_frames_of(&self, revision: usize) -> bool {
        revision >= self.oldest_sound_revision
    }
}

/// Tells the gateway what the controller has last said, and returns the revision of that.
pub(super) fn tell_programs(post: &Post, shared: &Shared) -> usize {
    let (revision, graph) = post.client.operator.look(|operator| {
        let resolved = operator.resolved();
        let run = resolved.run.as_ref().filter(|run| Some(run.id) == post.client.run);
        (resolved.view.amendments.revision(), run.map(|run| run.graph.clone()))
    });
    graph.into_iter().for_each(|graph| tell(post, shared, (revision, graph)));
    revision
}

/// An older revision than the gateway knows changes nothing.
pub(super) fn tell(post: &Post, shared: &Shared, (revision, graph): (usize, Arc<Graph>)) {
    let (mut decoder, mut state, [input, _]) = (shared.decoder(), shared.lock(), post.coverage.inputs);
    let Decoder::Vdif(decoder) = &mut *decoder else { return };
    if post.packing.is_none() || revision < state.programs.revision {
        return;
    }
    decoder.set_programs(Vec::from_iter(graph.mains_from(input, Position(0)).into_iter().map(|main| {
        let timestamp = post.settings.origin.saturating_add(graph.input_before(input, main.from));
        (timestamp, expected_of(&graph, input, main.from, &Stated::default()).unpackings)
    })));
    let first = graph.position_of(graph.inputs[input].stream, state.machine.floor());
    let change = match state.programs.graph.replace(graph.clone()) {
        Some(known) => first_new_unpacking(&known, &graph, input, first),
        None => Some(first),
    };
    state.programs.revision = revision;
    if let Some(position) = change {
        state.programs.oldest_sound_revision = revision;
        state.machine.handle_misread_from(graph.input_before(input, position));
        state.save_salvage(shared.now());
    }
}

pub(super) async fn follow_programs(post: &Post, shared: &Shared) -> Result<Infallible> {
    loop {
        let told = tell_programs(post, shared);
        let has_changed = |revision| Ok((revision != told).then_some(()));
        post.client.operator.until_seen(|it| has_changed(it.resolved().view.amendments.revision())).await?;
    }
}

/// Stops a gateway of a fixed packing at the first sample that a program would misread. The leader refuses such a
/// program while it hears the gateway, and otherwise fences the gateway's source.
pub(super) struct PackingGuard {
    packing: Option<Packed>,
    first: u64,
    stretch: u64,
    /// The revision of the program that is known to read all later samples rightly.
    sound_revision: Option<usize>,
}

impl PackingGuard {
    pub fn new(post: &Post) -> PackingGuard {
        PackingGuard {
            packing: post.packing.filter(|&it| it != Packed::AnyVdif),
            first: post.present,
            stretch: post.settings.stretch,
            sound_revision: None,
        }
    }

    /// Where the next piece must end, so that the present program gets its last whole stretch.
    pub fn end_of_piece(&mut self, source: &Source) -> u64 {
        let (position, input) = (source.position(), source.slice().input);
        _ = self.check(source, position..position);
        let graph =
            self.packing.filter(|_| self.sound_revision.is_none()).and_then(|_| source.latest_graph());
        let Some((_, graph)) = graph else { return u64::MAX };
        let starts =
            graph.mains_from(input, Position(0)).into_iter().map(|it| graph.input_before(input, it.from));
        starts.map(|it| it - it % self.stretch).find(|&it| it > position).unwrap_or(u64::MAX)
    }

    pub fn check(&mut self, source: &Source, tokens: Range<u64>) -> Result<()> {
        let Some(packing) = self.packing else { return Ok(()) };
        let unchecked = source.latest_graph().filter(|it| Some(it.0) != self.sound_revision);
        let Some((revision, graph)) = unchecked else { return Ok(()) };
        let check =
            |end| check_packing(&graph, source.slice().input, packing, tokens.start.max(self.first)..end);
        self.sound_revision = check(u64::MAX).is_ok().then_some(revision);
        check(tokens.end)
    }
}
