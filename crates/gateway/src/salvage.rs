//! What a gateway heard and could not put in the stream, and the counts of what became of everything.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::Serialize;

use crate::piece::Span;
use crate::verdict::Verdict;
use crate::waiting::Key;
use crate::{Loan, Settings};

/// Why samples are salvaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cause {
    /// Their place had been closed, or lies before the origin.
    Late,
    /// They were far behind a set array clock. A clock that has slipped back explains that as well as a slow network
    /// does, unless their [case](Salvaged::case) is acquitted. They are counted as `late`.
    Behind,
    /// They were stamped too far ahead of the array clock.
    Early,
    /// Other bytes had come for the same place. The first stand.
    Conflicting,
    /// The rest of their stretch never came.
    Incomplete,
    /// The buffer was full.
    Overflowed,
    /// Another gateway stored their place, and has not said that it stored it as real.
    Unconfirmed,
    /// The gateway still held them at its end.
    Stopped,
    /// Their sender turned out to have another layout than the program's, or its origin is not known.
    /// They count only among `salvaged_samples`.
    Misread,
    /// Nothing shows their sender's layout, so they may fill a dump only if the operator states it.
    Undescribed {
        /// Whether their timestamp agreed with the array clock.
        is_on_time: bool,
    },
}

impl Cause {
    pub fn is_undescribed(self) -> bool {
        matches!(self, Cause::Undescribed { .. })
    }

    /// Whether the stream may have other samples in their place, as real. Otherwise they were all that came for it.
    pub fn may_have_rival(self) -> bool {
        !matches!(self, Cause::Incomplete | Cause::Overflowed | Cause::Stopped)
    }

    /// Whether the samples' timestamp or layout may be wrong, so that they must not fill the holes of a dump.
    pub fn is_doubted(self) -> bool {
        matches!(
            self,
            Cause::Early
                | Cause::Behind
                | Cause::Conflicting
                | Cause::Misread
                | Cause::Undescribed { is_on_time: false }
        )
    }
}

/// Samples for the salvage file. They may be longer than a packet, but are no longer than a heap or a frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Salvaged {
    pub cause: Cause,
    /// The number of their heap, if they could not wait for its verdict. They are then doubted whatever the cause, unless
    /// [`Gateway::poll_acquittal`](crate::Gateway::poll_acquittal) later returns that number.
    pub case: Option<u64>,
    /// The unwrapped timestamp of the stretch or heap in which they begin.
    pub timestamp: u64,
    pub lane: usize,
    /// How many bytes after that timestamp they begin.
    pub offset: usize,
    /// They may be a part of a [`Loan`], so copy them to keep them, unless they are [unique](Bytes::is_unique).
    pub bytes: Bytes,
}

impl Salvaged {
    /// Whether they must not fill the holes of a dump, as far as is known now.
    pub fn is_doubted(&self) -> bool {
        self.cause.is_doubted() || self.case.is_some()
    }
}

/// What became of the pieces that a gateway was given. Samples are counted for each antenna and lane.
///
/// The counts from `late` on are those of [`Cause`]. Each counts packets, or runs of packets that had been joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// The samples of acknowledged positions that this gateway had.
    pub real_samples: u64,
    /// Those that it lacked. If it was active, they are flagged zeros.
    pub missing_samples: u64,
    /// The samples that a standby supplied.
    pub supplied_samples: u64,
    /// The samples in memory.
    pub held_samples: u64,
    /// The samples that were salvaged for any [`Cause`].
    pub salvaged_samples: u64,
    /// The heaps whose last packet was placed.
    pub heaps: u64,
    /// The packets that brought nothing new.
    pub repeated: u64,
    pub late: u64,
    pub early: u64,
    pub conflicting: u64,
    pub incomplete: u64,
    pub overflowed: u64,
    pub unconfirmed: u64,
    pub stopped: u64,
    pub undescribed: u64,
}

/// The queue of salvaged samples, which the caller empties after each event.
pub(crate) struct Salvage {
    settings: Settings,
    queue: VecDeque<Salvaged>,
    pub acquittals: VecDeque<u64>,
    pub counts: Counts,
}

impl Salvage {
    pub fn new(settings: Settings) -> Salvage {
        Salvage { settings, queue: VecDeque::new(), acquittals: VecDeque::new(), counts: Counts::default() }
    }

    pub fn save(&mut self, cause: Cause, span: Span) {
        self.save_lent(cause, span, &Loan::default());
    }

    /// The same, with no copy if the span is a part of `loan`. In an overload most are refused by the file.
    pub fn save_lent(&mut self, cause: Cause, span: Span, loan: &Loan) {
        self.save_case(cause, None, span, loan);
    }

    /// Saves samples of the waiting heap `key`, which cannot stay for some `cause`.
    pub fn save_undecided(&mut self, key: Key, verdict: Verdict, cause: Cause, span: Span) {
        let cause = match verdict {
            Verdict::Ahead => Cause::Early,
            Verdict::Behind | Verdict::CaughtUp => Cause::Behind,
            _ => cause,
        };
        // An unset clock doubts nothing.
        self.save_case(cause, (verdict != Verdict::Unreached).then_some(key.serial), span, &Loan::default());
    }

    fn save_case(&mut self, cause: Cause, case: Option<u64>, span: Span, loan: &Loan) {
        let position = self.settings.stretch_start(span.start / self.settings.cell_bytes());
        self.push(Salvaged {
            cause,
            case,
            timestamp: self.settings.origin.wrapping_add(position.wrapping_mul(self.settings.step)),
            lane: span.lane,
            offset: (span.start - position * self.settings.cell_bytes()) as usize,
            bytes: loan.share(span.bytes).unwrap_or_else(|| Bytes::copy_from_slice(span.bytes)),
        });
    }

    pub fn push(&mut self, salvaged: Salvaged) {
        let counts = &mut self.counts;
        counts.salvaged_samples += salvaged.bytes.len().div_ceil(self.settings.sample_bytes()) as u64;
        let cause = salvaged.cause;
        self.queue.push_back(salvaged);
        *match cause {
            Cause::Late | Cause::Behind => &mut counts.late,
            Cause::Early => &mut counts.early,
            Cause::Conflicting => &mut counts.conflicting,
            Cause::Incomplete => &mut counts.incomplete,
            Cause::Overflowed => &mut counts.overflowed,
            Cause::Unconfirmed => &mut counts.unconfirmed,
            Cause::Stopped => &mut counts.stopped,
            Cause::Undescribed { .. } => &mut counts.undescribed,
            Cause::Misread => return,
        } += 1;
    }

    pub fn pop(&mut self) -> Option<Salvaged> {
        self.queue.pop_front()
    }
}
