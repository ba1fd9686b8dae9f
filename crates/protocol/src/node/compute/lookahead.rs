//! Keeps running totals up with the input while the output that they lead to is still far off.
//!
//! Work happens only on request, and a node sets aside requests that lie far beyond the input, since each would bring
//! on every task before it. An integration of minutes would then start only shortly before its end. So a node that has
//! set such a request aside asks for the totals a little beyond the input instead, and discards the answers.

use std::collections::BTreeSet;

use retune_compiler::SNAPSHOT_FRAMES;
use retune_graph::{Position, Writer};

use super::work::Tag;
use crate::Urgency;
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::route::Origin;

/// With a backlog the requests are answered more slowly than the input moves on.
const MAX_PENDING: usize = 8;

#[derive(Default)]
pub(super) struct Lookahead {
    /// The positions at which totals are being asked for.
    pending: BTreeSet<Position>,
}

impl Lookahead {
    /// Call with each new view. `is_wanted` says whether any request is set aside.
    pub fn follow(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, is_wanted: bool) {
        // A request stands until it is answered, because withdrawing it would also withdraw the tasks before it.
        let floor = agent.view().marks.floor;
        let is_over =
            |position: &Position| *position <= floor || !puller.is_waiting(Tag::Lookahead(*position));
        for position in self.pending.extract_if(.., is_over).collect::<Vec<_>>() {
            puller.cancel(agent, Tag::Lookahead(position));
        }
        let (Some(run), marks) = (agent.resolved.run.as_ref().filter(|_| is_wanted), &agent.view().marks)
        else {
            return;
        };
        let (graph, grid) = (&run.graph, SNAPSHOT_FRAMES * run.graph.frame);
        let position = Position((marks.ingested.0 + marks.window).next_multiple_of(grid));
        let is_due = self.pending.last().is_none_or(|last| position.0 > last.0 + marks.window / 4);
        if !is_due || self.pending.len() >= MAX_PENDING || run.has_ended() {
            return;
        }
        let mut names = graph.carry(&graph.front(position, &run.bounds.ends));
        names.retain(
            |name| matches!(graph[name.stream].writer, Writer::State(stage) if graph.is_total(stage)),
        );
        for name in &names {
            puller.request(
                agent,
                Tag::Lookahead(position),
                Origin::Carry { position, epoch: None, urgency: Urgency::Live },
                name,
            );
        }
        self.pending.insert(position);
    }
}
