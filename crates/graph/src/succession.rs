//! Which program is the *main* one at each position: the submitted program, and then each guest that takes over.
//!
//! The main program says what the samples are, so it labels them and sources are checked against it. It is never
//! best-effort. This follows from where outputs begin and end, so it holds for stored runs too, and for a guest that
//! was left alone by a removal as for a replacement.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Endpoint, Graph, Numbered, Position, StageId, StreamId, Turn};

/// A program's time as the main program of an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MainProgram {
    /// `None` for the submitted program.
    pub guest: Option<u64>,
    /// Where it takes over.
    pub from: Position,
    /// Where the last of its outputs of this input ends. That may be after the next program has taken over, or before.
    pub end: Option<Position>,
}

/// Where a guest became the main program of some inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    inputs: Range<usize>,
    pub guest: u64,
    from: Position,
}

/// An output's stream that a fault has ended.
///
/// A compacted log has its guests before its faults, and so hides their order. It has [`Takeover`]s instead.
#[derive(Clone, Copy, Debug)]
pub struct Failure {
    pub(crate) stream: StreamId,
    /// The streams from this one on belong to guests that joined after the fault.
    next_stream: StreamId,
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

impl Graph {
    /// The main program of an input at a position. Where none runs, as after a fault, it is the last that did.
    pub fn main_at(&self, input: usize, position: Position) -> MainProgram {
        self.mains_from(input, position)[0]
    }

    /// [`Graph::main_at`], followed by each program that is to take over later.
    pub fn mains_from(&self, input: usize, position: Position) -> Vec<MainProgram> {
        let mut mains = self.succession(input);
        mains.split_off(mains.partition_point(|main| main.from <= position) - 1)
    }

    /// [`Graph::main_at`], followed by each earlier main program back to the submitted one.
    pub fn mains_back_from(&self, input: usize, position: Position) -> impl Iterator<Item = MainProgram> {
        self.succession(input).into_iter().rev().filter(move |main| main.from <= position)
    }

    /// The stages that a program's outputs need from a position on. They may be another program's.
    pub fn stages_needed_by(&self, main: MainProgram, position: Position) -> BTreeSet<StageId> {
        let has_ended = main.end.is_some_and(|end| end < position);
        let is_wanted =
            |it: &&Endpoint| it.life.guest == main.guest && (has_ended || !it.life.is_over(position));
        let mut open = Vec::from_iter(self.outputs.iter().filter(is_wanted).map(|output| output.stream));
        let mut needed = BTreeSet::new();
        while let Some(stream) = open.pop() {
            let writer = self.writer(stream).filter(|&stage| needed.insert(stage));
            open.extend(writer.into_iter().flat_map(|stage| self[stage].all_reads()).map(|read| read.stream));
        }
        needed
    }

    /// The takeovers before a position, in order for each input.
    pub fn takeovers_before(&self, end: Position) -> Vec<Takeover> {
        let past = |input| {
            let mains = self.succession(input).into_iter().filter(|main| main.from < end);
            (input, Vec::from_iter(mains.filter_map(|main| Some((main.guest?, main.from)))))
        };
        let (all, mut takeovers) = (Vec::from_iter((0..self.inputs.len()).map(past)), Vec::new());
        for alike in all.chunk_by(|a, b| a.1 == b.1) {
            let (first, mains) = &alike[0];
            takeovers.extend(mains.iter().map(|&(guest, from)| Takeover {
                inputs: *first..first + alike.len(),
                guest,
                from,
            }));
        }
        takeovers
    }

    fn succession(&self, input: usize) -> Vec<MainProgram> {
        let depends = self.depending_on(self.inputs[input].stream);
        let outputs = Vec::from_iter(self.outputs.iter().filter(|output| depends[output.stream.0]));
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
                self.is_replacement(waiting[heir].guest())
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
                _ if self.is_replacement(next.guest()) && next.from() >= since => {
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

    pub(crate) fn note_failures(&mut self, outputs: &[usize]) {
        let next_stream = StreamId(self.streams.len());
        let failures = outputs.iter().map(|&it| Failure { stream: self.outputs[it].stream, next_stream });
        self.failures.extend(failures);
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

    /// Each main program that only stood in, with the replacement that relieves it. That was queued before it joined,
    /// and so does not end it.
    pub fn stand_ins(&self, input: usize) -> Vec<(MainProgram, MainProgram)> {
        let mains = self.succession(input);
        let pairs = mains.iter().copied().zip(mains.iter().copied().skip(1));
        pairs.filter(|(old, new)| self.relieves(new.guest, old.guest)).collect()
    }

    fn relieves(&self, new: Option<u64>, old: Option<u64>) -> bool {
        self.is_replacement(new) && !self.is_replacement(old) && self.rank(old) > self.rank(new)
    }

    fn rank(&self, guest: Option<u64>) -> Option<usize> {
        self.guests.iter().position(|it| Some(it.id) == guest)
    }

    /// Whether this guest was added by `replace`.
    pub fn is_replacement(&self, guest: Option<u64>) -> bool {
        self.guests.iter().any(|it| Some(it.id) == guest && it.is_replacement)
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
                let is_replacement = self.is_replacement(new.guest());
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
        let last = life.origin.count_before(new.latest_origin(), self[stream].rate).checked_sub(1);
        Position(last.map_or(0, |last| self.position_before_retirement(stream, last).0.saturating_add(1)))
    }

    /// Which streams are made from this one, or were until they retired.
    fn depending_on(&self, stream: StreamId) -> Numbered<bool> {
        let mut depends = self.streams.filled(false);
        depends[stream.0] = true;
        // Around a loop, a reader comes before its writer.
        loop {
            let mut has_grown = false;
            for stage in &self.stages {
                if stage.all_reads().any(|read| depends[read.stream.0]) {
                    for write in &stage.writes {
                        has_grown |= !std::mem::replace(&mut depends[write.stream.0], true);
                    }
                }
            }
            if !has_grown {
                return depends;
            }
        }
    }
}
