//! Edits the record of unsure tokens, as nodes come into doubt and sources take over. The decisions are made in `losses/ends.rs`.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::controller::Controller;
use crate::controller::deadlines::Cause;
use crate::controller::log::edit;
use crate::controller::losses::ends::{
    Hindrance, Succession, after_new_doubt, narrowed, succession, waiver_after_restart,
};
use crate::controller::requests::{Outcome, wait_for};
use crate::model::block::SourceId;
use crate::model::frames::frame_from;
use crate::model::view::{Blocks, Forgone, Loss, OPEN_END, SourceEntry, Standing, Unsure, Waiver};
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::Adoption;

/// After a power cut every source may have a loss of its own, so each names only so many nodes.
const MAX_NAMED_NODES: usize = 4;

impl Controller {
    /// Call in the commit that puts a node in doubt.
    pub(super) fn note_doubt(&mut self) {
        self.set_unsure(after_new_doubt(self.observed()));
    }

    fn set_unsure(&mut self, unsure: BTreeMap<SourceId, Unsure>) {
        if unsure != self.view().ends.unsure {
            edit!(self, ends).unsure = unsure;
        }
    }

    /// The present doubts can no longer end with a proof of the disks.
    fn make_lasting(&mut self, waiver: Waiver, is_cut_off: bool) {
        let mut all = self.view().ends.unsure.clone();
        for unsure in all.values_mut() {
            (unsure.is_lasting, unsure.waiver) = (true, unsure.waiver.max(waiver));
            unsure.is_cut_off |= is_cut_off;
        }
        self.set_unsure(all);
    }

    /// A node in doubt has restarted. This must be in the commit that lets it answer scans.
    pub(super) fn note_restart(&mut self, node: NodeId, is_emptied: bool) {
        if is_emptied {
            edit!(self, ends).emptied.insert(node);
        }
        waiver_after_restart(self.observed(), node).into_iter().for_each(|it| self.make_lasting(it, false));
    }

    /// Has sources wait no longer for these nodes, which are down.
    pub(super) fn pass_over(&mut self, nodes: &[NodeId]) {
        edit!(self, ends).passed_over.extend(nodes);
        // Scans and polls hold under one version of the roster.
        edit!(self, roster);
        self.make_lasting(Waiver::Given, true);
    }

    /// Earlier releases had no bound, so it is too late to ask what their sources sent unheard. And they kept the nodes
    /// that they had given up out of `status`, and out of the run.
    pub(in crate::controller) fn adapt_stored_ends(&mut self) {
        if let Some(run) = self.view().run.as_ref() {
            edit!(self, bound).lead = run.lead;
            let adopted = edit!(self, sources).iter_mut().filter(|it| it.adoptions.latest().is_some());
            adopted.for_each(|entry| entry.last_mark = SourceEntry::HAS_LEFT);
        }
        let roster = self.view().roster.iter();
        let outcasts =
            roster.filter(|(_, it)| matches!(it.standing, Standing::WrittenOff | Standing::Expelled));
        let outcasts = Vec::from_iter(outcasts.map(|(node, _)| node));
        outcasts.iter().for_each(|&node| edit!(self, roster)[node].standing = Standing::Member);
        if !outcasts.is_empty() {
            self.pass_over(&outcasts);
        }
    }

    /// Drops the entries of the record that have served their purpose.
    pub(super) fn settle_ends(&mut self) {
        let (mut ends, graph) = ((*self.view().ends).clone(), self.observed().running().graph.clone());
        ends.unsure = narrowed(self.observed());
        for (&source, unsure) in &ends.unsure {
            let (seen, input) = (self.observed(), self.view().sources[source].input);
            let untold = self.log.draft.acknowledged(source) + 1..=seen.acknowledged(seen.running(), source);
            // Only the source itself may say that it has reached the end.
            if untold.contains(&unsure.until) && unsure.until < self.view().input_end(input) {
                edit!(self, sources)[source].acknowledged = unsure.until;
            }
        }
        // Any later loss of acknowledged tokens shows as missing.
        let view = self.view();
        for (source, unsure) in
            ends.unsure.extract_if(.., |&source, it| it.until <= self.log.draft.acknowledged(source))
        {
            ends.settled_until =
                ends.settled_until.max(frame_from(&graph, view.sources[source].input, unsure.until));
        }
        ends.emptied.retain(|&node| view.roster[node].doubt.is_some());
        ends.passed_over.retain(|&node| view.roster[node].is_awaited());
        if ends != *view.ends {
            *edit!(self, ends) = ends;
        }
    }

    /// The last step of an adoption that can refuse it.
    pub(super) fn take_over_unsure_tokens(&mut self, source: SourceId, adoption: &Adoption) -> Outcome<()> {
        self.settle_ends();
        let Some(Succession { unsure, forgone, overrules, hindrance }) =
            succession(self.observed(), source, adoption)
        else {
            return Ok(());
        };
        if let Some(hindrance) = hindrance {
            return self.hold_successor(source, unsure, hindrance);
        }
        if let Some(last) = forgone.last().cloned() {
            let (view, version) = (self.view(), self.log.next());
            let (nodes, floor) =
                (view.losses.suspects.iter().take(MAX_NAMED_NODES).cloned().collect(), view.marks.floor);
            let loss = Loss {
                version,
                nodes,
                blocks: Blocks::default(),
                floor,
                restart: None,
                exposed_until: None,
                is_summary: false,
            };
            let mut gaps = Vec::from_iter(
                forgone.iter().filter(|it| it.start >= view.sources[source].fills.end()).cloned(),
            );
            // The source closes it, or a filler goes on with it.
            gaps.last_mut()
                .filter(|_| last.end > adoption.found.reach())
                .into_iter()
                .for_each(|it| it.end = OPEN_END);
            let forgone = Forgone { loss: version, source, tokens: forgone, until: unsure.until };
            if !self.make_room_for_loss(encoded_bytes(&(&loss, &forgone)) + Blocks::ENTRY_BYTES) {
                return wait_for(Cause::Nodes);
            }
            self.add_fills(source, &gaps)?;
            edit!(self, ends).forgone.push(forgone);
            self.record_loss(loss, "its source cannot send it again");
        }
        let incarnation = self.view().sources[source].incarnation;
        let ends = edit!(self, ends);
        ends.unsure.insert(source, unsure);
        ends.overruling.extend(overrules.then_some((source, incarnation)));
        Ok(())
    }

    fn hold_successor(&mut self, source: SourceId, unsure: Unsure, hindrance: Hindrance) -> Outcome<()> {
        match hindrance {
            Hindrance::Loss => wait_for(Cause::Nodes),
            Hindrance::NoClock(refusal) => Err(refusal.into()),
            Hindrance::NoWaiver(refusal) => {
                let mut all = self.view().ends.unsure.clone();
                let ours = all.entry(source).or_insert(unsure);
                *ours = Unsure {
                    until: ours.until.max(unsure.until),
                    is_lasting: true,
                    waiver: Waiver::Asked,
                    ..*ours
                };
                self.set_unsure(all);
                if self.view().losses.give_up_after.is_some() {
                    wait_for(Cause::Nodes)
                } else {
                    Err(refusal.into())
                }
            }
        }
    }

    /// Ends a source's open fill at this token, or where its unsure tokens do. No more is withheld than it has.
    pub(super) fn close_fill(&mut self, source: SourceId, at: u64) {
        let Some(from) = self.view().sources[source].fills.open_from() else { return };
        let unsure = self.view().ends.unsure.get(&source).copied();
        let at = at.max(from).max(unsure.map_or(0, |it| it.rejoin_at.min(it.until)));
        edit!(self, sources)[source].fills.close(at);
        let mut all = self.view().ends.forgone.clone();
        for forgone in all.iter_mut().filter(|it| it.source == source && it.until > at) {
            forgone.tokens.iter_mut().for_each(|tokens| tokens.end = tokens.end.min(at).max(tokens.start));
            forgone.until = forgone.until.min(unsure.map_or(u64::MAX, |it| it.until)).max(at);
        }
        if all != self.view().ends.forgone {
            edit!(self, ends).forgone = all;
            // Readers look at their touches again when this section changes.
            edit!(self, losses);
        }
    }
}
