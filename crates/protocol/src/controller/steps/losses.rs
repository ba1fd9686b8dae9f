//! Takes the census, and edits the record of lost input. The decisions are made in `losses/`.

use retune_compiler::NodeId;

use crate::controller::Controller;
use crate::controller::callers::admission::room_for_losses;
use crate::controller::deadlines::Cause;
use crate::controller::log::edit;
use crate::controller::losses::Sacrifice;
use crate::controller::losses::ends::{waiver_after_restart, with_all_writers};
use crate::controller::observed::observed;
use crate::controller::requests::{Outcome, Pending, wait_for};
use crate::limits::MAX_LOSSES_BYTES;
use crate::model::frames::first_frame_needed;
use crate::model::view::{Blocks, Loss, Resumption, Standing, Waiver};
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::Reply;
use crate::wire::status::{LossStatus, Resumed};
use crate::wire::survey::Answer;
use crate::{Link, Message};

impl Controller {
    /// A node in doubt has restarted. This must be in the commit that lets it answer scans.
    pub(super) fn note_restart(&mut self, node: NodeId, is_emptied: bool) {
        if is_emptied {
            edit!(self, ends).emptied.insert(node);
        }
        waiver_after_restart(self.observed(), node).into_iter().for_each(|waiver| self.doubt_ends(waiver));
    }

    /// Has sources wait no longer for these nodes, which are down.
    pub(super) fn pass_over(&mut self, nodes: &[NodeId]) {
        edit!(self, ends).passed_over.extend(nodes);
        // Scans and polls hold under one version of the roster.
        edit!(self, roster);
        self.doubt_ends(Waiver::Given);
    }

    /// Earlier releases kept such nodes out of `status`, and out of the run.
    pub(in crate::controller) fn readmit_stored_outcasts(&mut self) {
        let roster = self.view().roster.iter();
        let outcasts =
            roster.filter(|(_, it)| matches!(it.standing, Standing::WrittenOff | Standing::Expelled));
        let outcasts = Vec::from_iter(outcasts.map(|(node, _)| node));
        outcasts.iter().for_each(|&node| edit!(self, roster)[node].standing = Standing::Member);
        if !outcasts.is_empty() {
            self.pass_over(&outcasts);
        }
    }

    fn doubt_ends(&mut self, waiver: Waiver) {
        let unproven = with_all_writers(self.observed(), waiver);
        if unproven != self.view().ends.unproven {
            edit!(self, ends).unproven = unproven;
        }
    }

    pub(super) fn resume(&mut self, resumption: Resumption) {
        if resumption.follows_a_loss {
            let text = Resumed::of(&self.log.draft, &resumption).to_string();
            tracing::warn!("{text}");
            self.decide(None, text);
        }
        edit!(self, marks).last_expulsion = resumption.version;
        let incarnation = self.view().sources[resumption.source].incarnation;
        let ends = edit!(self, ends);
        ends.unproven.remove(&resumption.source);
        ends.overruling.insert(resumption.source, incarnation);
        ends.resumptions.push(resumption);
    }

    /// Drops the entries of the record that have served their purpose.
    fn settle_ends(&mut self) {
        for (source, acknowledged) in self.losses.sent.proven(observed!(self)) {
            edit!(self, sources)[source].acknowledged = acknowledged;
            edit!(self, ends).unproven.remove(&source);
        }
        let (view, mut ends) = (self.view(), (*self.view().ends).clone());
        ends.emptied.retain(|&node| view.roster[node].doubt.is_some());
        ends.passed_over.retain(|&node| view.roster[node].is_awaited());
        ends.unproven.retain(|&source, _| view.sources[source].may_have_untold_tokens());
        // Those after a loss are kept for `status`, while they take little room.
        let is_roomy = encoded_bytes(&ends.resumptions) < MAX_LOSSES_BYTES / 8;
        ends.resumptions.retain(|it| view.marks.floor <= it.limit || (it.follows_a_loss && is_roomy));
        if ends != *view.ends {
            *edit!(self, ends) = ends;
        }
    }

    pub(in crate::controller) fn notice_losses(&mut self) {
        if self.log.draft.run.is_none() {
            return;
        }
        self.settle_ends();
        let suspects = self.losses.suspects(observed!(self));
        if suspects != self.view().losses.suspects {
            edit!(self, losses).suspects = suspects;
        }
        self.ask_for_survey();
        if let Some(sacrifice) = self.losses.overdue(observed!(self)) {
            self.give_up_lost_input(sacrifice, "its time was up");
        }
        if let Some(until) = self.losses.exposed_until(self.observed()) {
            edit!(self, losses)
                .given_up
                .iter_mut()
                .for_each(|loss| _ = loss.exposed_until.get_or_insert(until));
        }
    }

    fn ask_for_survey(&mut self) {
        let Some((question, links)) = self.losses.survey(observed!(self)) else { return };
        for link in links {
            self.callers.send_under(
                observed!(self),
                link,
                question.version,
                Message::Survey(question.clone()),
            );
        }
    }

    pub(in crate::controller) fn hear_survey(&mut self, link: Link, answer: Answer) {
        let node = self.callers.node_of(link);
        if let Some(node) = node.filter(|&node| self.membership.detector().link(node) == Some(link)) {
            self.losses.hear(node, answer);
        }
    }

    /// Answers [`Request::GiveUp`](crate::wire::request::Request::GiveUp).
    pub(super) fn give_up_on_request(&mut self, pending: &mut Pending) -> Outcome {
        self.observed().current(None)?;
        if !self.losses.is_informed_since(observed!(self), *pending.since.get_or_insert(self.now)) {
            return wait_for(Cause::Nodes);
        }
        let sacrifice = self.losses.sacrifice(self.observed(), self.now);
        if sacrifice.is_empty() {
            let tables = self.losses.missing(self.observed()).filter(|it| !it.tables.is_empty());
            let nothing =
                "no input that an output needs is missing, and no source can be waiting for a lost node";
            return Err(tables
                .map_or(nothing.into(), |it| format!("a table cannot be given up; {it}"))
                .into());
        }
        let loss = sacrifice.loss.as_ref().map(|loss| loss.version);
        match self.give_up_lost_input(sacrifice, "the operator said so") {
            true => Ok(Reply::GivenUp { loss }),
            false => Err("the record of lost input is full; try again once more output has been read".into()),
        }
    }

    /// Returns false if the view has no room for the loss. If it has none for all the blocks, the earliest go first, and
    /// sources go on waiting.
    fn give_up_lost_input(&mut self, Sacrifice { loss, nodes, ends }: Sacrifice, why: &str) -> bool {
        let loss =
            loss.map(|it| Loss { blocks: self.source_notes.with_flags(self.observed(), &it.blocks), ..it });
        let fitted = loss.clone().and_then(|loss| self.fitted(loss));
        if fitted == loss && !nodes.is_empty() {
            self.pass_over(&nodes);
            self.decide(
                None,
                format!("sources wait no longer for {}, because {why}", self.observed().names(nodes)),
            );
        }
        if fitted == loss && !ends.is_empty() {
            for source in ends {
                edit!(self, ends).unproven.entry(source).and_modify(|end| end.waiver = Waiver::Given);
            }
            self.decide(None, format!("sources may go on from ends that are unproven, because {why}"));
        }
        let Some(loss) = fitted else { return loss.is_none() };
        let text = format!("{}, because {why}", LossStatus::of(&self.log.draft, &loss));
        tracing::warn!("{text}");
        self.decide(None, text);
        // From this version on, nobody uses a value that was computed or asked for under an earlier one.
        let marks = edit!(self, marks);
        marks.last_expulsion = loss.version;
        if loss.restart.is_some() {
            (marks.snapshot, marks.saving) = (Vec::new(), None);
        }
        edit!(self, losses).given_up.push(loss);
        self.losses.note_readers(observed!(self));
        true
    }

    fn fitted(&mut self, mut loss: Loss) -> Option<Loss> {
        if room_for_losses(self.view()) < encoded_bytes(&loss).max(MAX_LOSSES_BYTES / 2) {
            self.summarize_losses();
        }
        if room_for_losses(self.view()) < encoded_bytes(&loss).min(MAX_LOSSES_BYTES / 2) {
            // Input that is kept for dumps gives way, as it does to full disks. Only freed frames can be summarized.
            let needed = first_frame_needed(&self.observed().running().graph, self.view().marks.floor);
            if needed > self.view().marks.first_frame {
                edit!(self, marks).first_frame = needed;
                self.summarize_losses();
            }
        }
        let rest = encoded_bytes(&Loss { blocks: Blocks::default(), ..loss.clone() }) + Blocks::ENTRY_BYTES;
        let stretches = room_for_losses(self.view()).checked_sub(rest)? / Blocks::ENTRY_BYTES;
        loss.blocks.keep_earliest(stretches);
        (stretches > 0).then_some(loss)
    }

    fn summarize_losses(&mut self) {
        let mut losses = (*self.view().losses).clone();
        losses.summarize(self.view().marks.first_frame);
        if losses.given_up != self.view().losses.given_up {
            *edit!(self, losses) = losses;
        }
    }
}
