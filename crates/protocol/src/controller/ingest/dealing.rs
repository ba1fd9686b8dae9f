//! Connects the dealer to the view, and to the nodes' reports of their load.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::{Crew, NodeId};

use super::Ingest;
use super::dealer::{Dealer, Table};
use crate::controller::observed::Observed;
use crate::model::view::{Dealing, RunId};
use crate::wire::report::Load;
use crate::{Time, ViewVersion};

impl Ingest {
    pub fn dealer(&self) -> Option<&Dealer> {
        self.dealer.as_ref()
    }

    /// The part of the recent frames that each node has been dealt.
    pub fn dealt_shares(&self) -> BTreeMap<NodeId, f64> {
        self.dealer.as_ref().map(Dealer::shares).unwrap_or_default()
    }

    /// Call when the start or the stop of a run has been committed.
    pub fn replace_dealer(&mut self, now: Time, run: Option<RunId>, term_began: ViewVersion) {
        self.dealer = run.map(|run| Dealer::new(run, term_began.0, now));
    }

    /// Records a node's load, and returns whether the node should be sent the deals now. `None` if there is no dealer.
    pub fn hear_load(&mut self, now: Time, node: NodeId, load: Load) -> Option<bool> {
        Some(self.dealer.as_mut()?.hear(now, node, load))
    }

    /// The deals that are to be stored with the next commit.
    pub fn take_deal_entries(&mut self) -> impl Iterator<Item = (String, Vec<u8>)> {
        self.dealer.iter_mut().flat_map(Dealer::take_entries)
    }

    /// Holds a round of dealing, if one is due. Returns the nodes that must hear of it.
    pub fn hold_round(&mut self, seen: Observed) -> Option<BTreeSet<NodeId>> {
        let (view, may_deal) = (&seen.log.committed, seen.log.has_term_begun());
        let dealer =
            self.dealer.as_mut().filter(|it| may_deal && it.is_due(seen.now, view.roster.0.len()))?;
        let run = seen.log.draft.run.as_ref().filter(|run| run.id == dealer.run())?;
        let placement = view.placements.of(dealer.next_frame())?;
        let (frame, marks) = (run.graph.frame, &view.marks);
        let pieces = run.plans.values().flat_map(|plan| &plan.plan.pieces);
        let draft = &seen.log.draft;
        let quotas = draft.homes.quotas(&draft.view, dealer.next_frame());
        let mut sources = vec![Vec::new(); run.graph.inputs.len()];
        for (source, entry) in view.sources.iter().enumerate().filter(|(_, entry)| entry.end.is_none()) {
            sources[entry.input].push((source, draft.homes.beside(view, u64::MAX, source)));
        }
        let table = Table {
            roster: &view.roster,
            shares: &placement.shares,
            circuit: placement.circuit,
            homes: &quotas.map(|(node, quota)| (node, quota.taken(1.0))).collect(),
            trails: &dealer.trails(&sources),
            homeless: draft.homeless_part(dealer.next_frame()),
            first_frame: marks.first_frame,
            ingested: marks.ingested.0.div_ceil(frame),
            asked: (marks.delivered.0 + marks.window) / frame,
            limit: marks.limit.0.div_ceil(frame),
            span: pieces
                .filter(|it| it.crew == Crew::Holders)
                .map(|it| it.span.div_ceil(frame))
                .max()
                .unwrap_or(1),
            deals_by_queue: view.run.as_ref().is_some_and(|run| run.dealing != Dealing::Ring),
        };
        dealer.round(seen.now, &table)
    }
}
