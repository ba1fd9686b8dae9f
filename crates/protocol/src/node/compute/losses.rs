//! A node's part in a loss: it serves zeros, and says how far the real input can have been given to tasks before that.
//!
//! State that was made from the real samples has got no further than that, so no reader has any later token of it. A
//! node knows what it has served itself. A process that has gone can have served only blocks that it had, and each of
//! those had its other copy on a node that saw it go, or else is lost.

use retune_buffer::Buffer;
use retune_graph::Name;

use super::Compute;
use super::serve::Asker;
use super::snapshots::chunk_name;
use crate::model::block::Key;
use crate::model::frames::frames_name;
use crate::model::resolved_view::ResolvedView;
use crate::model::view::{Member, State, View};
use crate::node::Context;

impl Compute {
    /// Answers a request for a part of a block that has been given up.
    pub(super) fn serve_zeros(&mut self, cx: &mut Context, asker: Asker, key: Key, name: &Name) {
        let (view, Some(run)) = (cx.agent.view(), &cx.agent.resolved.run) else { return };
        let whole = match key {
            Key::Input { frame, source } => {
                Some(frames_name(&run.graph, &view.sources[source], frame..frame + 1))
            }
            Key::Snapshot { position, chunk, .. } => chunk_name(run, position, chunk),
            Key::Table { .. } | Key::Spill { .. } | Key::Handover { .. } => None,
        };
        let bytes = run.graph.bytes(name);
        if !whole.is_some_and(|whole| whole.contains(name)) {
            self.cancel(cx, asker);
        } else if !self.block_if_behind(cx, asker) {
            self.answer(cx, asker, Buffer::zeroed(bytes).freeze(), None);
        }
    }
}

/// Frames are given up whole, but the stream may end within one, or before it. So their zeros exist only as far as their
/// source has got.
pub(super) fn is_yet_to_be_sent(resolved: &ResolvedView, key: Key, name: &Name) -> bool {
    matches!(key, Key::Input { source, .. } if name.tokens.end > resolved.acknowledged(source))
}

/// Both are the frames after the last that counts.
#[derive(Default)]
pub(super) struct Exposure {
    served: u64,
    exposed: u64,
}

impl Exposure {
    pub fn note_served(&mut self, key: Key) {
        if let Key::Input { frame, .. } = key {
            self.served = self.served.max(frame + 1);
        }
    }

    /// `stored` is the frame after the last that this node has, and `ingested` the same for all that is acknowledged.
    pub fn follow(&mut self, old: &View, view: &View, is_new_run: bool, stored: u64, ingested: u64) {
        let has_gone = |(old, new): (&Member, &Member)| {
            old.state != State::Down
                && (new.state == State::Down || (old.boot, old.since) != (new.boot, new.since))
        };
        let last_loss = |view: &View| view.losses.given_up.last().map(|loss| loss.version);
        if is_new_run {
            *self = Exposure { served: 0, exposed: stored };
        } else if view.roster.changed != old.roster.changed
            && old.roster.0.iter().zip(&view.roster.0).any(has_gone)
        {
            self.exposed = self.exposed.max(self.served).max(stored).max(ingested);
        } else if last_loss(view) != last_loss(old) {
            self.exposed = self.exposed.max(self.served);
        }
    }

    pub fn until(&self) -> u64 {
        self.exposed
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;

    use super::*;
    use crate::ViewVersion;

    #[test]
    fn a_process_that_goes_may_have_used_all_that_was_stored_then_but_nothing_later() {
        let mut view = crate::fixture::view();
        let mut exposure = Exposure::default();
        let mut after = |change: fn(&mut Member), stored| {
            let (old, version) = (view.clone(), view.version().next().max(ViewVersion(2)));
            change(&mut view.roster.edit(version)[NodeId(1)]);
            exposure.follow(&old, &view, false, stored, stored - 1);
            exposure.until()
        };
        assert_eq!(after(|member| member.state = State::Draining, 10), 0);
        assert_eq!(after(|member| member.boot += 1, 20), 20);
        assert_eq!(after(|member| member.state = State::Down, 30), 30);
        assert_eq!(after(|member| (member.state, member.boot) = (State::Up, 9), 40), 30);
    }
}
