//! A source's part in a move of its slice, which passes the [turn](crate::model::view::Turns) to write at a frame's edge.
//!
//! The successor asks the leader, and the leader asks the sender. That names the first frame which it has not begun to
//! send, and holds all from there on back until it knows the outcome. It then drains, and ends. The successor sends at
//! once. But its tokens count as acknowledged only when all earlier ones are, so a gap is never a broken promise.
//!
//! The sender names no edge until its handover note is safe, so a successor that then asks the nodes finds the last.

use std::ops::Range;

use super::Source;
use super::filling::{Filling, Role};
use super::handover::Handover;
use super::opening::Phase;
use super::recovery_scan::RecoveryScan;
use super::writer::{Identity, Writer};
use crate::Incarnation;
use crate::failure::Failure;
use crate::model::frames::frame_from;
use crate::model::view::Turn;
use crate::settings::MAX_OPEN_BALLOTS;
use crate::wire::request::Request;

/// What a source knows of its turn.
#[derive(Default)]
pub(super) struct OwnTurn {
    pub is_movable: bool,
    /// Until it has the turn that it is to take from another: the first token that its caller can send.
    pub earliest: Option<u64>,
    /// Its first token, if it has taken the turn from another.
    pub start: u64,
    /// While its predecessor drains: how many tokens are known to be acknowledged.
    pub preceded: Option<u64>,
    /// The earliest edge that the leader has asked for, and the request in which we have named one.
    pub asked: Option<u64>,
    offer: Option<(u64, u64)>,
    /// The first frame of its successor.
    edge: Option<u64>,
    /// The incarnation that its last request for a renewal would begin.
    pub renewed: Incarnation,
    /// The first frame that it may not begin for now.
    pub until_frame: u64,
    /// Whether its predecessor has begun a new incarnation, for want of a jury. It then waits, and does the same.
    pub is_outdated: bool,
    /// Until a successor has the handover note: the scan that asks for it.
    pub note_scan: Option<RecoveryScan>,
}

impl OwnTurn {
    pub fn is_offered(&self) -> bool {
        self.offer.is_some()
    }

    /// The first frame that it must not send.
    pub fn until(&self) -> Option<u64> {
        self.edge.or(self.offer.map(|(_, edge)| edge))
    }
}

impl Source {
    /// Lets it give its slice to a successor. It then ends with [`Failure::HandedOver`].
    pub fn movable(mut self) -> Source {
        self.turn.is_movable = true;
        self
    }

    /// Has it take the turn from the slice's running source, at token `earliest` or later, and fence nobody. What it
    /// finds is all before the edge. It is movable itself. Call this before it opens.
    pub fn succeed(&mut self, earliest: u64) {
        (self.turn.is_movable, self.turn.earliest) = (true, Some(earliest));
    }

    /// Has a source that takes the turn find the handover note too, which any other does anyway. It then waits for the nodes.
    pub fn read_handover(&mut self) {
        self.turn.note_scan = self.turn.earliest.map(|_| RecoveryScan::default());
    }

    /// The scan's blocks are of no use, but the nodes that could show them all have the note among them.
    pub(super) fn scan_for_note(&mut self) {
        let (Phase::Writing(writer), Some(scan)) = (&self.phase, &mut self.turn.note_scan) else { return };
        if scan.advance(&mut self.agent, &writer.id, u64::MAX).is_some() {
            if self.handover.take_is_unread() { scan.repeat() } else { self.turn.note_scan = None }
        }
    }

    /// The first token of its successor, once it has one. Whatever it is given from there on is dropped.
    pub fn end_of_turn(&self) -> Option<u64> {
        Some(self.writer()?.id.tokens(self.turn.edge?).start)
    }

    /// Whether it is still to hear that all earlier tokens are acknowledged, or has pushed all of its own turn.
    pub(super) fn is_out_of_turn(&self) -> bool {
        let is_past =
            |writer: &Writer| self.turn.until().is_some_and(|it| writer.cursor >= writer.id.tokens(it).start);
        self.turn.preceded.is_some() || self.writer().is_some_and(is_past)
    }

    /// Begins to write, once the controller has given it the turn.
    pub(super) fn begin_turn(&mut self, id: Identity) -> Result<(), Failure> {
        let view = self.agent.view();
        let turn = view.turn_of(id.source, id.secret).ok_or(Failure::Fenced)?;
        // An incarnation that has a jury has it for all its senders.
        let has_jury = id.has_jury || view.sources[id.source].jury.is_some();
        let start = id.tokens(turn.frames.start).start;
        let (mut writer, _) = Writer::new(Identity { has_jury, ..id }, 0, Default::default(), view)?;
        (writer.extent, writer.replicated, writer.has_adopted) = (start, start, true);
        writer.begin(start);
        self.handover = Handover::of_turn(turn.frames.start);
        (self.turn.earliest, self.turn.start, self.turn.preceded) = (None, start, Some(0));
        (self.phase, self.filling) = (Phase::Writing(Box::new(writer)), Filling::Done);
        Ok(())
    }

    /// Follows the view. Fails once the turn is over, or a later incarnation has begun.
    pub(super) fn follow_turn(&mut self) -> Result<(), Failure> {
        let Some(id) = self.phase.identity().cloned() else { return Ok(()) };
        // The view can show our own renewal before the answer comes.
        let is_ours = |turn: &Turn| {
            turn.incarnation == id.incarnation
                || (self.renewal.is_some() && turn.incarnation == self.turn.renewed)
        };
        let Some(turn) = self.agent.view().turn_of(id.source, id.secret).filter(is_ours) else {
            return Err(self.outcome(&id));
        };
        let Turn { frames: Range { end, .. }, is_first, incarnation } = turn;
        self.turn.edge = Some(end).filter(|&end| end < u64::MAX);
        // The view is as new as the reply, whatever that says.
        self.turn.offer.take_if(|&mut (request, _)| self.agent.reply(request).is_some());
        let resolved = &self.agent.resolved;
        let acknowledged = resolved.acknowledged(id.source).min(self.turn.start);
        self.turn.preceded = (!is_first).then_some(acknowledged);
        let input_end = resolved.input_end(id.input);
        if !is_first && input_end < self.turn.start {
            return Err(Failure::Ended { end: input_end });
        }
        self.turn.is_outdated = incarnation != resolved.view.sources[id.source].incarnation;
        self.fenced_at.take_if(|_| !is_first || self.turn.is_outdated);
        if is_first && self.turn.is_outdated && self.renewal.is_none() {
            self.renew(true);
        }
        self.answer_leader();
        // Jurors forget the oldest frames, which the predecessor may still have to put to the vote.
        let remembered =
            self.turn.preceded.filter(|_| id.has_jury).map(|it| id.frame_of(it) + MAX_OPEN_BALLOTS);
        self.turn.until_frame = self.turn.until().or(remembered).unwrap_or(u64::MAX);
        if let Phase::Writing(writer) = &mut self.phase {
            writer.until_frame = self.turn.until_frame;
        }
        Ok(())
    }

    /// Why the view no longer lists it.
    fn outcome(&mut self, id: &Identity) -> Failure {
        let entry = &self.agent.view().sources[id.source];
        let fenced = if entry.is_absent { Failure::Absent } else { Failure::Fenced };
        let (is_same, Some(edge)) = (entry.incarnation == id.incarnation, self.turn.until()) else {
            return fenced;
        };
        // Within one incarnation, a turn ends only when all its frames are acknowledged, and they can only be ours.
        let at = id.tokens(edge).start;
        if !is_same && (self.turn.edge.is_none() || self.acknowledged() < at) {
            return fenced;
        }
        (self.turn.edge, self.writer_mut().replicated) = (Some(edge), at);
        Failure::HandedOver { at }
    }

    /// Names an edge, if the leader has asked for one and nothing else is being settled.
    fn answer_leader(&mut self) {
        let (Phase::Writing(writer), Some(earliest)) = (&self.phase, self.turn.asked) else { return };
        // Its turn could otherwise end before its caller's repeats of what it found have been compared.
        let found = writer.extent.max(self.agent.view().sources[writer.id.source].adoptions.reach());
        let is_settled = self.filling == Filling::Done
            && self.renewal.is_none()
            && self.marked()
            && self.is_handed_over()
            && writer.checked >= found;
        if !self.turn.is_movable || self.role != Role::Real || self.turn.until().is_some() {
            self.turn.asked = None;
        } else if is_settled && self.turn.preceded.is_none() {
            let Identity { run, source, incarnation, secret, has_jury, .. } = writer.id;
            let entry = &self.agent.view().sources[source];
            // A block that has been put to the vote has been begun.
            let voted = if has_jury { writer.checked } else { 0 };
            let taken = [found, writer.replicated, voted, entry.fills.end()];
            let edge = frame_from(&writer.id.graph, writer.id.input, taken.into_iter().fold(0, u64::max));
            let edge = edge.max(writer.copies.next_frame()).max(earliest);
            let request = self.agent.request(Request::Yield { run, source, incarnation, edge, secret });
            (self.turn.asked, self.turn.offer) = (None, Some((request, edge)));
        }
    }

    /// Has the leader hear at once that the last of its frames is acknowledged.
    pub(super) fn report_drained(&mut self) {
        let (end, replicated) = (self.end_of_turn(), self.writer().map(|writer| writer.replicated));
        if end.is_some_and(|end| self.reported < end && replicated >= Some(end)) {
            self.agent.hurry();
        }
    }
}
