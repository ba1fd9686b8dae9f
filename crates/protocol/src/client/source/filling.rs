//! Zeros in place of an absent source. A filler opens a fill, and the real source closes it when it returns.
//!
//! Either decides only once all that it found is on two nodes under its own number, so no later scan can find
//! less. Either then writes whatever zeros the view promises and the nodes still lack.

use super::Source;
use super::opening::Phase;
use super::writer::Identity;
use crate::failure::{Failure, granted};
use crate::model::view::OPEN_END;
use crate::wire::request::Request;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Real,
    Filler,
    /// It writes its caller's tokens for an absent source, and neither opens a fill nor closes one.
    StandIn,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Filling {
    Undecided,
    Requested(u64),
    /// A filler stays here.
    Writing,
    Done,
}

impl Source {
    pub(super) fn settle_fills(&mut self) -> Result<(), Failure> {
        let (agent, Phase::Writing(writer)) = (&mut self.agent, &mut self.phase) else { return Ok(()) };
        let Identity { run, source, incarnation, input, secret, .. } = writer.id;
        // With no fill to decide on, a stray may wait like any block that is on its way.
        let has_no_fill = self.role == Role::Real && agent.view().sources[source].fills.open_from().is_none();
        writer.has_adopted |= has_no_fill && writer.is_held_by_strays();
        if self.filling == Filling::Undecided && writer.has_adopted {
            let (fills, strays) = (&agent.view().sources[source].fills, writer.strays());
            let reach = strays.last().map_or(writer.extent, |stray| stray.end);
            let request = match (self.role, fills.open_from()) {
                (Role::Filler, None) => {
                    let starts = [writer.extent].into_iter().chain(strays.iter().map(|stray| stray.end));
                    let ends = strays.iter().map(|stray| stray.start).chain([OPEN_END]);
                    let gaps = starts.zip(ends).map(|(start, end)| start.max(fills.end())..end);
                    Some(Request::Fill {
                        run,
                        source,
                        incarnation,
                        gaps: gaps.filter(|gap| !gap.is_empty()).collect(),
                        secret,
                    })
                }
                (Role::StandIn, Some(_)) => return Err(Failure::Absent),
                (Role::Real, Some(from)) => {
                    let at = reach.max(from).max(self.earliest_rejoin);
                    Some(Request::Rejoin { run, source, incarnation, at, secret })
                }
                _ => None,
            };
            self.filling =
                request.map_or(Filling::Writing, |request| Filling::Requested(agent.request(request)));
        }
        if let Filling::Requested(id) = self.filling
            && granted(agent, id)?.is_some()
        {
            self.filling = Filling::Writing;
        }
        if self.filling != Filling::Writing {
            return Ok(());
        }
        let (view, fills) = (agent.view(), &agent.view().sources[source].fills);
        let until = match fills.open_from() {
            // Whole frames, of which the last may reach beyond the input's end.
            Some(_) => {
                let last_frame = writer.id.frame_of(view.input_end(input).saturating_sub(1));
                writer.id.tokens(view.marks.live_frame.min(last_frame.saturating_add(1))).start
            }
            None => fills.end(),
        };
        self.dirty |= writer.fill(agent, until, self.most_bytes);
        if self.role != Role::Filler && writer.extent >= until && !writer.is_sending() {
            self.filling = Filling::Done;
        }
        Ok(())
    }
}
