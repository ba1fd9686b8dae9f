//! The rule by which releases up to c374c22e worked out the main programs from where outputs begin and end.
//!
//! It serves only to write the [`Succession`](crate::Succession) of a run that they stored, so it must not change.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Endpoint, Graph, MainProgram, Position, StreamId, Turn};

/// What that rule reads of a stored run.
pub struct Inference<'a> {
    pub graph: &'a Graph,
    pub past_takeovers: &'a [Takeover],
    pub failures: Vec<Failure>,
}

/// Where a guest became the main program of some inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    inputs: Range<usize>,
    guest: u64,
    from: Position,
}

/// An output's stream that a fault has ended.
///
/// A compacted log has its guests before its faults, and so hides their order. It has [`Takeover`]s instead.
#[derive(Clone, Copy, Debug)]
pub struct Failure {
    pub stream: StreamId,
    /// The streams from this one on belong to guests that joined after the fault.
    pub next_stream: StreamId,
}

/// One program's outputs that depend on an input. There is at least one.
#[derive(Clone, Copy)]
struct Outputs<'a>(&'a [&'a Endpoint]);

/// Why a program would take over. Of those that would at one position, the first kind does.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// The old outputs were ended for it.
    Heir,
    /// It takes over at its start, whatever has become of the program that it was to replace.
    Replacement,
    Left,
    /// It stood in for an earlier program, and has been relieved.
    Again,
}

impl Outputs<'_> {
    fn guest(self) -> Option<u64> {
        self.0[0].life.guest
    }

    fn from(self) -> Position {
        self.0[0].life.from
    }

    fn end(self) -> Option<Position> {
        self.0.iter().try_fold(Position(0), |end, output| Some(end.max(output.life.removal?.at)))
    }

    fn outlast(self, position: Position) -> bool {
        self.end().is_none_or(|end| end > position)
    }

    fn latest_origin(self) -> Turn {
        self.0.iter().map(|output| output.life.origin).max().unwrap_or_default()
    }
}

impl Inference<'_> {
    pub fn mains(&self, input: usize) -> Vec<MainProgram> {
        let outputs =
            Vec::from_iter(self.graph.outputs_of_input(input).into_iter().map(|it| &self.graph.outputs[it]));
        let programs = outputs.chunk_by(|a, b| a.life.guest == b.life.guest).map(Outputs);
        // A replacement that was cancelled ends before it begins. So may a scan that fails, but its mend needs its place.
        let is_mended = |it: Outputs| programs.clone().any(|new| self.mends(new, it, None).is_some());
        let mut waiting =
            Vec::from_iter(programs.clone().filter(|&it| it.outlast(it.from()) || is_mended(it)));
        let mut present = Some(0)
            .filter(|_| waiting.first().is_some_and(|it| it.0[0].life.guest.is_none()))
            .map(|it| waiting.remove(it));
        let end = present.map_or(Some(Position(0)), Outputs::end);
        let mut mains = vec![MainProgram { guest: None, from: Position(0), end }];
        for &Takeover { guest, from, .. } in
            self.past_takeovers.iter().filter(|it| it.inputs.contains(&input))
        {
            let Some(place) = waiting.iter().position(|it| it.0[0].life.guest == Some(guest)) else {
                continue;
            };
            let end = self.hand_over(&mut present, &mut waiting, place).end();
            mains.push(MainProgram { guest: Some(guest), from, end });
        }
        while let Some(&MainProgram { from: since, end, .. }) = mains.last() {
            // An heir takes over at its own start, although the old outputs need later input for their last tokens.
            let heir = present.zip(end).and_then(|(old, end)| self.heir(old, since..=end, &waiting));
            let mend = present.zip(end).and_then(|(old, end)| self.mend(old, end, &mains, &waiting));
            // If it was a fault that ended the old outputs, another guest has started there only by chance.
            let heir = heir.filter(|&heir| {
                self.graph.is_replacement(waiting[heir].guest())
                    || mend.is_none_or(|(mend, failed_at)| mend == heir || Some(failed_at) < end)
            });
            // If a removal ended them, a guest that starts after the fault did not run beside them: it is the next scan.
            let yields_to_mend = |place: usize, next: Outputs| {
                mend.is_some_and(|(mend, failed_at)| {
                    mend != place && (Some(failed_at) >= end || next.from() <= failed_at)
                })
            };
            let takeover = |place: usize, next: Outputs| match end {
                _ if heir == Some(place) => Some((next.from(), Claim::Heir)),
                _ if self.graph.is_replacement(next.guest()) && next.from() >= since => {
                    Some((next.from(), Claim::Replacement))
                }
                Some(end) if next.outlast(end) && !yields_to_mend(place, next) => {
                    let has_served = mains.iter().any(|main| main.guest == next.guest());
                    Some((next.from().max(end), if has_served { Claim::Again } else { Claim::Left }))
                }
                _ => None,
            };
            let next = waiting
                .iter()
                .enumerate()
                .filter_map(|(place, &it)| Some((takeover(place, it)?, place)))
                .min();
            let Some(((from, _), place)) = next else { break };
            let next = self.hand_over(&mut present, &mut waiting, place);
            mains.push(MainProgram { guest: next.guest(), from, end: next.end() });
        }
        mains
    }

    /// The first of the `waiting` programs that mends the last of the `mains`, and outlasts its `end`. It comes before
    /// the guests that only ran beside that one. Returns its place, and where the failed output ends.
    fn mend(
        &self,
        old: Outputs,
        end: Position,
        mains: &[MainProgram],
        waiting: &[Outputs],
    ) -> Option<(usize, Position)> {
        // A scan may fail within the last step of the one before. Its input is then kept only from the end of that.
        let before = mains.iter().rev().nth(1).filter(|it| self.rank(it.guest) < self.rank(old.guest()));
        let mut lasting = waiting.iter().enumerate().filter(|(_, new)| new.outlast(end));
        lasting.find_map(|(place, &new)| Some((place, self.mends(new, old, before.and_then(|it| it.end))?)))
    }

    /// Where an output of `old` ends that had failed when `new` joined, if `new` starts by there or by `latest`.
    fn mends(&self, new: Outputs, old: Outputs, latest: Option<Position>) -> Option<Position> {
        let earlier = self.failures.iter().filter(|it| it.next_stream.0 <= new.0[0].stream.0);
        let ends =
            earlier.filter_map(|failure| old.0.iter().find(|it| it.stream == failure.stream)?.life.removal);
        ends.map(|it| it.at).max().filter(|&end| new.from() <= end || Some(new.from()) <= latest)
    }

    fn relieves(&self, new: Option<u64>, old: Option<u64>) -> bool {
        self.graph.is_replacement(new) && !self.graph.is_replacement(old) && self.rank(old) > self.rank(new)
    }

    fn rank(&self, guest: Option<u64>) -> Option<usize> {
        self.graph.guests.iter().position(|it| Some(it.id) == guest)
    }

    /// A replacement does not end a guest that was added after it was queued, so that one may take over again.
    fn hand_over<'a>(
        &self,
        present: &mut Option<Outputs<'a>>,
        waiting: &mut Vec<Outputs<'a>>,
        place: usize,
    ) -> Outputs<'a> {
        let next = waiting.remove(place);
        if let Some(old) = present.replace(next).filter(|old| self.relieves(next.guest(), old.guest())) {
            waiting.insert(waiting.partition_point(|it| self.rank(it.guest()) < self.rank(old.guest())), old);
        }
        next
    }

    /// Which of the `waiting` programs the old outputs have ended for, at the end of their `term`. An end is the same
    /// for all starts within one step. Of those, a replacement was meant, or else the oldest guest.
    fn heir(&self, old: Outputs, term: RangeInclusive<Position>, waiting: &[Outputs]) -> Option<usize> {
        let heirs = waiting.iter().enumerate().filter(|(_, new)| term.contains(&new.from())).filter_map(
            |(place, &new)| {
                let ends = old
                    .0
                    .iter()
                    .filter_map(|it| Some((it.life.removal?.at, self.handover_to(it, new).max(new.from()))));
                let exact = ends.clone().filter(|(end, handover)| end == handover);
                let are_timely = ends.clone().all(|(end, handover)| end <= handover);
                // Outputs that are removed together all end at the latest of their handovers.
                let are_together = ends.clone().all(|(end, _)| end == *term.end());
                let is_replacement = self.graph.is_replacement(new.guest());
                let is_heir = (is_replacement && are_timely)
                    || ((are_timely || are_together) && exact.clone().any(|(end, _)| end == *term.end()));
                is_heir.then(|| {
                    (Reverse(exact.count()), !is_replacement, is_replacement.then(|| new.from()), place)
                })
            },
        );
        heirs.min().map(|(.., place)| place)
    }

    /// The least end at which an output has all its tokens before the new ones. See [`Graph::handover`].
    fn handover_to(&self, &Endpoint { stream, life, .. }: &Endpoint, new: Outputs) -> Position {
        let last = life.origin.count_before(new.latest_origin(), self.graph[stream].rate).checked_sub(1);
        Position(
            last.map_or(0, |last| self.graph.position_before_retirement(stream, last).0.saturating_add(1)),
        )
    }
}
