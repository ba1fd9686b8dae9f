//! How far a source has got, made durable at the controller: when its caller asks, and before it is refused.

use super::Source;
use super::opening::Phase;
use super::writer::Identity;
use crate::failure::{Failure, granted};
use crate::wire::request::Request;

pub(super) enum Mark {
    Done,
    Wanted {
        note: String,
        end: bool,
        is_last: bool,
    },
    /// The note says nothing of the tokens, so it need not wait for them.
    Amending(String),
    Requested(u64),
    /// It is about to be refused. Output waits for every source, so it first says that it got as far as the end.
    Parting,
}

impl Source {
    /// A source that has left sends nothing more in that incarnation. It renews itself once its caller has more for it.
    pub(super) fn come_back(&mut self) -> Result<(), Failure> {
        if matches!(self.mark, Mark::Requested(_)) {
            self.leave_mark()?;
        }
        let has_more = match self.mark {
            Mark::Done => self.writer().map(|writer| writer.cursor) != self.left_at,
            Mark::Wanted { .. } | Mark::Amending(_) => true,
            Mark::Requested(_) | Mark::Parting => false,
        };
        if has_more && self.renewal.is_none() {
            self.renew(true);
        }
        Ok(())
    }

    /// Fails if the source is held at a limit that will never rise.
    pub(super) fn leave_mark(&mut self) -> Result<(), Failure> {
        let is_out_of_turn = self.is_out_of_turn();
        let (agent, Phase::Writing(writer)) = (&mut self.agent, &self.phase) else { return Ok(()) };
        let Identity { run, source, incarnation, input, secret, .. } = writer.id;
        let marks = &agent.view().marks;
        let is_at_limit = writer.replicated >= writer.id.graph.input_before(input, marks.limit);
        // A mark that is on its way may yet end the stream, so its caller must not be told that it failed.
        let is_marking = matches!(self.mark, Mark::Requested(_));
        if let Some(fault) = marks.fault.as_ref().filter(|_| is_at_limit && !is_marking) {
            return Err(Failure::Halted(fault.clone()));
        }
        let is_halted = marks.fault.is_some();
        // The limit follows the floor, which may never pass the end.
        let (end, entry) = (agent.resolved.input_end(input), &agent.view().sources[source]);
        let is_cut_short = is_at_limit && (end..writer.cursor).contains(&writer.replicated);
        // The limit may have risen since it began to part, and its caller's own mark is gone by then.
        if (is_cut_short || matches!(self.mark, Mark::Parting)) && entry.acknowledged >= end {
            return Err(Failure::Ended { end });
        }
        let is_acknowledged =
            writer.checked == writer.cursor && writer.replicated >= writer.cursor.max(writer.extent);
        let mark = |acknowledged, note, end, is_last| Request::Mark {
            run,
            source,
            incarnation,
            acknowledged,
            note,
            end,
            is_last,
            secret,
        };
        match &self.mark {
            Mark::Done | Mark::Wanted { .. } | Mark::Amending(_) if is_out_of_turn => {}
            Mark::Done | Mark::Wanted { .. } | Mark::Amending(_) if is_cut_short => {
                agent.request(mark(end, entry.note.clone(), false, false));
                self.mark = Mark::Parting;
            }
            Mark::Wanted { note, end, is_last } if is_acknowledged => {
                self.left_at = is_last.then_some(writer.cursor);
                self.mark =
                    Mark::Requested(agent.request(mark(writer.replicated, note.clone(), *end, *is_last)));
            }
            Mark::Amending(note) => {
                self.mark =
                    Mark::Requested(agent.request(mark(entry.acknowledged, note.clone(), false, false)));
            }
            &Mark::Requested(id) if granted(agent, id)?.is_some() => {
                (self.mark, self.dirty) = (Mark::Done, is_cut_short || is_halted)
            }
            _ => {}
        }
        Ok(())
    }
}
