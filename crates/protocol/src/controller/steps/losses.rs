//! Takes the census, and edits the record of lost input. The decisions are made in `losses/`.

use crate::controller::Controller;
use crate::controller::callers::admission::room_for_losses;
use crate::controller::deadlines::Cause;
use crate::controller::log::edit;
use crate::controller::losses::Sacrifice;
use crate::controller::observed::observed;
use crate::controller::requests::{Outcome, Pending, wait_for};
use crate::limits::MAX_LOSSES_BYTES;
use crate::model::frames::{first_frame_needed, frame_from, frame_of};
use crate::model::view::{Blocks, Loss, Waiver};
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::Reply;
use crate::wire::status::LossStatus;
use crate::wire::survey::Answer;
use crate::{Link, Message};

impl Controller {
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
        let sacrifice = self.losses.sacrifice(self.observed(), None);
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
                edit!(self, ends).unsure.entry(source).and_modify(|end| end.waiver = Waiver::Given);
            }
            self.decide(None, format!("sources may go on without tokens that are unsure, because {why}"));
        }
        let Some(loss) = fitted else { return loss.is_none() };
        self.record_loss(loss, why);
        true
    }

    pub(super) fn record_loss(&mut self, loss: Loss, why: &str) {
        let text = format!("{}, because {why}", LossStatus::of(&self.log.draft, &loss));
        tracing::warn!("{text}");
        self.decide(None, text);
        // From this version on, nobody uses a value that was computed or asked for under an earlier one.
        let marks = edit!(self, marks);
        marks.last_expulsion = loss.version;
        if loss.restart.is_some() {
            (marks.snapshot, marks.saving) = (Vec::new(), None);
        }
        let given_up = &mut edit!(self, losses).given_up;
        // Forgone tokens belong to whichever loss their commit has.
        if !loss.is_empty() || given_up.last().is_none_or(|last| last.version != loss.version) {
            given_up.push(loss);
        }
    }

    /// Returns whether the record can grow by so many bytes.
    pub(super) fn make_room_for_loss(&mut self, bytes: usize) -> bool {
        if room_for_losses(self.view()) < bytes.max(MAX_LOSSES_BYTES / 2) {
            self.summarize_losses();
        }
        if room_for_losses(self.view()) < bytes.min(MAX_LOSSES_BYTES / 2) {
            // Input that is kept for dumps gives way, as it does to full disks. Only freed frames can be summarized.
            let needed = first_frame_needed(&self.observed().running().graph, self.view().marks.floor);
            if needed > self.view().marks.first_frame {
                edit!(self, marks).first_frame = needed;
                self.summarize_losses();
            }
        }
        room_for_losses(self.view()) >= bytes
    }

    fn fitted(&mut self, mut loss: Loss) -> Option<Loss> {
        self.make_room_for_loss(encoded_bytes(&loss));
        let rest = encoded_bytes(&Loss { blocks: Blocks::default(), ..loss.clone() }) + Blocks::ENTRY_BYTES;
        let stretches = room_for_losses(self.view()).checked_sub(rest)? / Blocks::ENTRY_BYTES;
        loss.blocks.keep_earliest(stretches);
        (stretches > 0).then_some(loss)
    }

    fn summarize_losses(&mut self) {
        let (view, graph) = (self.view(), &self.observed().running().graph);
        let (mut losses, mut forgone) = ((*view.losses).clone(), view.ends.forgone.clone());
        // Forgone tokens that have been freed count as whole frames from now on.
        forgone.retain(|it| {
            let (input, first) = (view.sources[it.source].input, it.tokens.first().map_or(0, |it| it.start));
            let frames = frame_of(graph, input, first)..frame_from(graph, input, it.until);
            let loss = losses
                .given_up
                .iter_mut()
                .find(|loss| loss.version == it.loss && loss.exposed_until.is_some());
            let Some(loss) = loss.filter(|_| frames.end <= view.marks.first_frame) else { return true };
            loss.blocks = loss.blocks.blocks().chain(frames.map(|frame| (it.source, frame))).collect();
            (loss.exposed_until, loss.is_summary) = (view.withheld_until(graph, loss), true);
            false
        });
        losses.summarize(view.marks.first_frame, forgone.first().map(|it| it.loss));
        if forgone != view.ends.forgone {
            edit!(self, ends).forgone = forgone;
        }
        if losses.given_up != self.view().losses.given_up {
            *edit!(self, losses) = losses;
        }
    }
}
