//! The clients that wait to take a slice's [turn](crate::model::view::Turns), and the checks of a move.
//!
//! The leader asks the present sender to name an edge. That sender sends nothing from the edge on until it has its
//! answer, so the move is committed at once, or else turned down.

use std::collections::BTreeMap;

use super::Ingest;
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::frames::frame_tokens;
use crate::model::view::HostId;
use crate::settings::RETRY_INTERVAL;
use crate::wire::report::ClientReport;
use crate::wire::request::RequestError;
use crate::{Link, SecretHash, Time};

/// A client whose request to take a turn waits.
#[derive(Clone, Copy)]
pub struct Successor {
    /// The link and the number of its request.
    pub request: (Link, u64),
    pub secret: SecretHash,
    pub host: Option<HostId>,
    pub earliest_frame: u64,
    pub needs_jury: bool,
}

/// The first that has asked for each slice, and when the sender is to be asked again.
#[derive(Default)]
pub(super) struct Successors(BTreeMap<SourceId, (Successor, Time)>);

impl Successors {
    pub fn lost(&mut self, link: Link) {
        self.0.retain(|_, (successor, _)| successor.request.0 != link);
    }
}

impl Ingest {
    /// Notes that a successor waits. Returns the link of the slice's sender, if that is to be asked now.
    pub fn await_turn(
        &mut self,
        seen: Observed,
        source: SourceId,
        successor: Successor,
    ) -> Result<Option<Link>, RequestError> {
        let (view, waiting) = (seen.view(), &mut self.successors.0);
        let sender = seen.progress.clients().iter().find_map(|(link, client)| {
            let ClientReport::Source(report) = &client.report else { return None };
            (report.source == source && view.is_sent_by(source, report.incarnation, report.secret))
                .then_some((link, report.is_movable))
        });
        let outcome = match sender {
            Some((_, false)) => {
                Err("the source of this slice was not opened as one that can be moved".into())
            }
            _ => check_move(seen, source, &successor),
        };
        if outcome.is_err() {
            waiting.retain(|_, (other, _)| other.request != successor.request);
        }
        outcome?;
        let (first, next_ask) = waiting.entry(source).or_insert((successor, Time::ZERO));
        let is_due = first.request == successor.request && seen.now >= *next_ask;
        let link = sender.map(|(link, _)| link).filter(|_| is_due && !view.is_handing_over(source));
        *next_ask = link.map_or(*next_ask, |_| seen.now + RETRY_INTERVAL);
        Ok(link)
    }

    /// The successor that gets the turn from the edge that the sender has named, if one waits and may have it.
    pub fn take_successor(&mut self, seen: Observed, source: SourceId, edge: u64) -> Option<Successor> {
        let (successor, _) = self.successors.0.get(&source)?;
        let (view, run) = (seen.view(), seen.running());
        let entry = &view.sources[source];
        let taken = entry.adoptions.reach().max(entry.fills.end()).max(seen.acknowledged(run, source));
        let own_start = view.turns.senders(source).first().map_or(0, |sender| sender.from_frame);
        let is_possible = check_move(seen, source, successor).is_ok()
            && !view.is_handing_over(source)
            && edge >= successor.earliest_frame.max(own_start)
            && frame_tokens(&run.graph, entry.input, edge).start >= taken;
        is_possible.then(|| self.successors.0.remove(&source))?.map(|(successor, _)| successor)
    }
}

/// Refuses a move that only a new incarnation could make.
fn check_move(seen: Observed, source: SourceId, successor: &Successor) -> Result<(), RequestError> {
    let entry = &seen.view().sources[source];
    if seen.view().input_end(entry.input) != u64::MAX {
        return Err("this input has ended".into());
    }
    if entry.is_absent || !entry.is_decided() || entry.fills.open_from().is_some() {
        return Err("this slice has no running source; open one instead".into());
    }
    // A member's blocks have no votes, so nothing would keep the newcomer from contradicting them.
    if successor.needs_jury && entry.jury.is_none() {
        return Err("only a member can take the turn of a member; open a source instead".into());
    }
    Ok(())
}
