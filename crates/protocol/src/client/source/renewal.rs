//! How a source gets a new [`Jury`](crate::model::view::Jury): it succeeds itself as a new incarnation, and its caller sees only a pause.
//!
//! It writes on until the controller has agreed. Its old writer then serves the caller until the new one can resume
//! from it. A renewal never takes the slice back from another client.

use super::Source;
use super::filling::Filling;
use super::mark::Mark;
use super::opening::Phase;
use super::recovery_scan::RecoveryScan;
use super::writer::Identity;
use crate::failure::{Failure, granted};
use crate::settings::{RETRY_INTERVAL, TRANSFER_TIMEOUT};
use crate::wire::request::{Reply, Request};

impl Source {
    /// Asks for a renewal if the jury is short, or if blocks wait for what only a new scan can mend.
    pub(super) fn consider_renewal(&mut self) {
        let (view, now, Phase::Writing(writer)) = (self.agent.view(), self.agent.now, &self.phase) else {
            return;
        };
        let Some(jury) = &view.sources[writer.id.source].jury else { return };
        // These requests are in the name of this incarnation.
        let is_asking = matches!(self.mark, Mark::Requested(_) | Mark::Parting)
            || matches!(self.filling, Filling::Requested(_))
            || self.turn.is_offered();
        if is_asking || self.turn.preceded.is_some() || self.renewal.is_some() || now < self.next_renewal {
            return;
        }
        // Jurors that are marked down may still be voting, and a recovery scan would have to wait for them.
        let is_hung = |since| {
            !jury.is_quorum(|node| jury.has_seat(node))
                || (!jury.has_quorum(&view.roster) && now > since + TRANSFER_TIMEOUT)
        };
        let is_stuck = writer.copies.ballots.waiting_since().is_some_and(is_hung)
            || writer.cannot_adopt(now)
            || writer.copies.lacks_original(now);
        let is_worth_it = self.jury_kept_under != view.roster.changed
            && !view.is_handing_over(writer.id.source)
            && view.input_end(writer.id.input) == u64::MAX
            && jury.is_worth_renewing(&view.roster, writer.id.source);
        match is_stuck || is_worth_it {
            true => self.renew(is_stuck),
            false => self.jury_kept_under = view.roster.changed,
        }
    }

    pub(super) fn renew(&mut self, is_stuck: bool) {
        let Some(&Identity { run, source, incarnation, secret, .. }) = self.phase.identity() else { return };
        // A successor's own is out of date if its predecessor has renewed.
        let newest =
            if self.turn.is_outdated { self.agent.view().sources[source].incarnation } else { incarnation };
        self.turn.renewed = newest.next();
        self.renewal =
            Some(self.agent.request(Request::Renew { run, source, incarnation, is_stuck, secret }));
    }

    /// Begins the new incarnation's scan, if the controller has agreed.
    pub(super) fn follow_renewal(&mut self) -> Result<(), Failure> {
        let (Some(request), Some(id)) = (self.renewal, self.phase.identity().cloned()) else { return Ok(()) };
        let incarnation = match granted(&mut self.agent, request) {
            Ok(None) => return Ok(()),
            Ok(Some(Reply::Opened { incarnation, .. })) => Some(incarnation),
            Ok(Some(_)) => None,
            // When very many sources renew at once, the request log may have no room for all. The view says it too.
            Err(Failure::OutcomeUnknown) => {
                let turn = self.agent.view().turn_of(id.source, id.secret);
                turn.map(|turn| turn.incarnation).filter(|&it| it == self.turn.renewed)
            }
            Err(failure) => return Err(failure),
        };
        (self.renewal, self.next_renewal) = (None, self.agent.now + RETRY_INTERVAL);
        let Some(incarnation) = incarnation else {
            // It may have given up its writer already.
            if matches!(self.phase, Phase::Adopting(..))
                && self.agent.view().sources[id.source].incarnation == id.incarnation
            {
                self.renew(true);
            }
            return Ok(());
        };
        let scanning = Phase::Scanning(Identity { incarnation, ..id }, RecoveryScan::default());
        match std::mem::replace(&mut self.phase, scanning) {
            Phase::Writing(writer) if self.filling == Filling::Done => self.predecessor = Some(writer),
            // Its caller has been told nothing yet, so it simply starts again.
            Phase::Writing(_) => self.filling = Filling::Undecided,
            _ => {}
        }
        (self.fenced_at, self.left_at) = (None, None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use retune_compiler::NodeId;

    use super::super::recovery_scan::Finding;
    use super::super::writer::Writer;
    use super::*;
    use crate::fixture::{build, view};
    use crate::model::block::{Key, Label};
    use crate::model::resolved_view::ResolvedView;
    use crate::model::view::{Jury, RunId, SourceEntry};
    use crate::{Incarnation, Link, Message, Secret, StateMachine, Time, ViewVersion};

    const SECRET: Secret = Secret([1; 16]);

    /// Answers the source's latest request, with a view in which `secret` has opened `incarnation`.
    fn answer(source: &mut Source, (incarnation, secret): (Incarnation, Secret), reply: Reply) {
        let id = match (source.renewal, &source.phase) {
            (Some(id), _) | (None, &Phase::Opening(Some(id)) | &Phase::Adopting(id, _)) => id,
            _ => panic!("it waits for no reply"),
        };
        let entry = &mut source.agent.resolved.view.sources.edit(ViewVersion(1))[0];
        (entry.incarnation, entry.opener) = (incarnation, secret.hash());
        let message = Message::Reply { id, reply: Box::new(Ok(reply)) };
        source.receive(Time::ZERO, Link::Controller, message, Bytes::new());
        while source.poll(Time::ZERO).is_some() {}
    }

    /// One that has begun, and has asked for a renewal since a juror has restarted.
    fn renewing() -> Source {
        let mut view = view();
        let mut jury = Jury::appoint(&view.roster, 0);
        jury.unseat(NodeId(0));
        view.sources.edit(ViewVersion(1)).push(SourceEntry { jury: Some(jury), ..SourceEntry::new(0, 0..1) });
        let mut source = Source::new(RunId(1), "x", None, 1 << 20, build, 0, SECRET);
        source.agent.resolved = ResolvedView::new(view, build);
        source.tick(Time::ZERO);
        while source.poll(Time::ZERO).is_some() {}
        answer(
            &mut source,
            (Incarnation(1), SECRET),
            Reply::Opened { source: 0, incarnation: Incarnation(1) },
        );
        answer(&mut source, (Incarnation(1), SECRET), Reply::Done);
        assert!(source.found().is_some() && source.renewal.is_some());
        source
    }

    #[test]
    fn a_source_goes_on_although_the_request_log_has_forgotten_its_requests() {
        let mut source = renewing();
        // The renewal has acted, then the adoption may have, then a renewal has not, and then one has.
        for incarnation in [2, 2, 2, 3] {
            answer(&mut source, (Incarnation(incarnation), SECRET), Reply::OutcomeUnknown);
            assert!(source.failure().is_none());
        }
        answer(&mut source, (Incarnation(3), SECRET), Reply::Done);
        assert!(matches!(&source.phase, Phase::Writing(writer) if writer.id.incarnation == Incarnation(3)));
    }

    #[test]
    fn a_renewal_adopts_nothing_while_acknowledged_tokens_are_missing() {
        let mut source = renewing();
        source.agent.resolved.view.sources.edit(ViewVersion(1))[0].acknowledged = 1;
        answer(
            &mut source,
            (Incarnation(2), SECRET),
            Reply::Opened { source: 0, incarnation: Incarnation(2) },
        );
        assert!(matches!(source.phase, Phase::Scanning(..)));
        assert!(source.failure().is_none() && source.found().is_some());
    }

    #[test]
    fn only_its_own_successor_spares_a_source_whose_renewal_is_unanswered() {
        let learn = |secret: Secret, is_absent| {
            let mut source = renewing();
            let entry = &mut source.agent.resolved.view.sources.edit(ViewVersion(2))[0];
            (entry.incarnation, entry.opener, entry.is_absent) = (Incarnation(2), secret.hash(), is_absent);
            source.advance()
        };
        assert_eq!(learn(SECRET, false), Ok(()));
        assert_eq!(learn(Secret([2; 16]), false), Err(Failure::Fenced));
        assert_eq!(learn(Secret([2; 16]), true), Err(Failure::Absent));
    }

    #[test]
    fn a_source_that_has_asked_for_no_renewal_is_fenced_even_by_one_with_its_own_secret() {
        let learn = |is_renewing: bool, incarnation| {
            let mut source = renewing();
            source.renewal.take_if(|_| !is_renewing);
            source.agent.resolved.view.sources.edit(ViewVersion(2))[0].incarnation = Incarnation(incarnation);
            source.advance()
        };
        assert_eq!([learn(false, 2), learn(true, 3)], [Err(Failure::Fenced), Err(Failure::Fenced)]);
    }

    /// One that has asked to adopt the `findings` of its first scan.
    fn adopting(findings: BTreeMap<u64, Finding>) -> Source {
        let mut view = view();
        view.sources.edit(ViewVersion(1)).push(SourceEntry::new(0, 0..1));
        let mut source = Source::new(RunId(1), "x", None, 1 << 20, build, 0, SECRET);
        source.agent.resolved = ResolvedView::new(view, build);
        source.tick(Time::ZERO);
        while source.poll(Time::ZERO).is_some() {}
        let incarnation = Incarnation(2);
        answer(&mut source, (incarnation, SECRET), Reply::Opened { source: 0, incarnation });
        let Phase::Adopting(_, writer) = &mut source.phase else { panic!("{:?}", source.failure) };
        **writer = Writer::new(writer.id.clone(), 0, findings, source.agent.view()).unwrap().0;
        source
    }

    /// Its view may be old by then, as after a pause, so only the controller can tell whether it has a successor.
    #[test]
    fn a_source_that_must_scan_again_before_it_begins_succeeds_only_itself() {
        let told_to = || {
            let mut source = adopting(BTreeMap::new());
            answer(&mut source, (Incarnation(2), SECRET), Reply::ScanAgain);
            source
        };
        let paused = || {
            let label = Label::new(RunId(1), Key::Input { frame: 0, source: 0 }, Incarnation(1), b"left");
            let finding = Finding { label, len: label.len, nodes: vec![NodeId(0)], copies: 1 };
            let mut source = adopting([(0, finding)].into());
            answer(&mut source, (Incarnation(2), SECRET), Reply::Done);
            source.tick(2 * TRANSFER_TIMEOUT);
            source.advance().unwrap();
            source
        };
        for [mut replaced, mut alone] in [[paused(), paused()], [told_to(), told_to()]] {
            assert!(replaced.renewal.is_some(), "it has asked to replace whoever has the slice");
            answer(&mut replaced, (Incarnation(3), Secret([2; 16])), Reply::Done);
            assert!(matches!(replaced.failure(), Some(Failure::Fenced)));

            let incarnation = Incarnation(3);
            answer(&mut alone, (incarnation, SECRET), Reply::Opened { source: 0, incarnation });
            answer(&mut alone, (incarnation, SECRET), Reply::Done);
            assert!(alone.failure().is_none() && alone.found().is_some());
        }
    }

    #[test]
    fn a_source_that_has_gone_back_yields_no_turn_before_its_repeats_are_compared() {
        let yields_from = |token| {
            let label = Label::new(RunId(1), Key::Input { frame: 0, source: 0 }, Incarnation(1), b"a frame.");
            let finding = Finding { label, len: label.len, nodes: vec![NodeId(0), NodeId(1)], copies: 2 };
            let mut source = adopting([(0, finding)].into()).movable();
            answer(&mut source, (Incarnation(2), SECRET), Reply::Done);
            assert_eq!(source.found().map(|found| found.extent), Some(8));
            source.begin(token);
            source.turn.asked = Some(0);
            source.advance().unwrap();
            source.turn.is_offered()
        };
        assert_eq!([yields_from(3), yields_from(8)], [false, true]);
    }

    #[test]
    fn a_renewal_never_takes_the_slice_back_from_another_client() {
        for reply in [Reply::Done, Reply::OutcomeUnknown] {
            let mut source = renewing();
            answer(&mut source, (Incarnation(2), Secret([2; 16])), reply);
            assert!(matches!(source.failure(), Some(Failure::Fenced)));
        }
    }
}
