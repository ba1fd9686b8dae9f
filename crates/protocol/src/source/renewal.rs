//! How a source gets a new [`Jury`](crate::view::Jury): it succeeds itself as a new incarnation, and its caller sees only a pause.
//!
//! It writes on until the controller has agreed. Its old writer then serves the caller until the new one can resume
//! from it. A renewal never takes the slice back from another client.

use super::Source;
use super::filling::Filling;
use super::mark::Mark;
use super::opening::Phase;
use super::survey::Survey;
use super::writer::Identity;
use crate::failure::{Failure, granted};
use crate::request::{Reply, Request};
use crate::settings::RETRY_INTERVAL;

impl Source {
    /// Asks for a renewal if the jury is short, or if blocks wait for what only a new survey can mend.
    pub(super) fn consider_renewal(&mut self) {
        let (view, now, Phase::Writing(writer)) = (self.up.view(), self.up.now, &self.phase) else { return };
        let Some(jury) = &view.sources[writer.id.source].jury else { return };
        // These requests are in the name of this incarnation.
        let is_asking = matches!(self.mark, Mark::Requested(_) | Mark::Parting)
            || matches!(self.filling, Filling::Requested(_));
        if is_asking || self.renewal.is_some() || now < self.next_renewal {
            return;
        }
        let is_stuck = (writer.copies.ballots.is_overdue(now) && jury.lacks_majority(&view.roster))
            || writer.cannot_adopt(now)
            || writer.copies.lacks_original(now);
        if is_stuck || (view.input_end(writer.id.input) == u64::MAX && jury.is_worth_renewing(&view.roster)) {
            self.renew(is_stuck);
        }
    }

    pub(super) fn renew(&mut self, is_stuck: bool) {
        let Some(&Identity { run, source, incarnation, secret, .. }) = self.phase.identity() else { return };
        self.renewal = Some(self.up.request(Request::Renew { run, source, incarnation, is_stuck, secret }));
    }

    /// Begins the new incarnation's survey, if the controller has agreed.
    pub(super) fn follow_renewal(&mut self) -> Result<(), Failure> {
        let (Some(request), Some(id)) = (self.renewal, self.phase.identity().cloned()) else { return Ok(()) };
        let Some(reply) = granted(&mut self.up, request)? else { return Ok(()) };
        (self.renewal, self.next_renewal) = (None, self.up.now + RETRY_INTERVAL);
        let Reply::Opened { incarnation, .. } = reply else { return Ok(()) };
        let surveying = Phase::Surveying(Identity { incarnation, ..id }, Survey::default());
        match std::mem::replace(&mut self.phase, surveying) {
            Phase::Writing(writer) if self.filling == Filling::Done => self.predecessor = Some(writer),
            // Its caller has been told nothing yet, so it simply starts again.
            Phase::Writing(_) => self.filling = Filling::Undecided,
            _ => {}
        }
        self.fenced_at = None;
        Ok(())
    }
}
