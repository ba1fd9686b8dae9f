//! Which program is the *main* one at each position: the submitted program, and then each guest that was given a term.
//!
//! The main program says what the samples are, so it labels them and sources are checked against it. It is never
//! best-effort, and input is kept if it fails. Only the operator's commands change this record. Faults do not.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Endpoint, Graph, Numbered, Position, StageId, StreamId};

/// The terms of the main programs that follow the submitted one, and the guests that answer for failed outputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// For each run of inputs that have the same terms, those in order.
    terms: Vec<(Range<usize>, Vec<MainTerm>)>,
    pub mends: Vec<Mend>,
    /// Outputs that failed under an earlier release, with the position from which that kept input for each, if it did.
    /// Only those are listed for which the terms say otherwise.
    pub earlier_faults: Vec<(usize, Option<Position>)>,
}

/// A guest is the main program from here until the next term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MainTerm {
    /// `None` stands for any number of guests that the run has forgotten.
    pub guest: Option<u64>,
    pub from: Position,
    pub kind: TermKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TermKind {
    /// It begins a *scan*: the stretch of input that lasts until the next term of this kind.
    Scan,
    /// It carries on the scan of a program that has failed.
    Mend,
    /// An earlier release had let this guest take over at a fault. A mend displaces it.
    StandIn,
}

/// A guest that answers for the input of some failed outputs, from a position to the end of their scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mend {
    pub guest: u64,
    pub outputs: Vec<usize>,
    pub from: Position,
}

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

impl Succession {
    pub fn terms(&self, input: usize) -> &[MainTerm] {
        self.terms.iter().find(|(inputs, _)| inputs.contains(&input)).map_or(&[], |(_, terms)| terms)
    }

    /// Takes the terms of every input, in the order of the inputs.
    pub fn set_terms(&mut self, all: &[Vec<MainTerm>]) {
        self.terms.clear();
        for alike in all.chunk_by(|a, b| a == b) {
            let first = self.terms.last().map_or(0, |(inputs, _)| inputs.end);
            self.terms.push((first..first + alike.len(), alike[0].clone()));
        }
    }

    /// Where the scan ends that a position lies in. The last scan has no end.
    pub fn end_of_scan(&self, input: usize, position: Position) -> Position {
        let next = self.terms(input).iter().find(|it| it.kind == TermKind::Scan && it.from > position);
        next.map_or(Position(u64::MAX), |it| it.from)
    }

    /// Whether the main program at a position is one that the run no longer remembers.
    pub fn is_forgotten(&self, input: usize, position: Position) -> bool {
        self.terms(input).iter().rfind(|it| it.from <= position).is_some_and(|it| it.guest.is_none())
    }

    /// Drops all record of a guest with these outputs. Its terms stay, so that no other program seems to have had them.
    pub fn forget(&mut self, guest: u64, outputs: Range<usize>) {
        for (_, terms) in &mut self.terms {
            terms.iter_mut().for_each(|term| _ = term.guest.take_if(|it| *it == guest));
            terms.dedup_by(|later, first| {
                let are_merged = first.guest.is_none() && later.guest.is_none();
                if are_merged && later.kind == TermKind::Scan {
                    first.kind = TermKind::Scan;
                }
                are_merged
            });
        }
        self.mends.retain(|it| it.guest != guest);
        self.mends.iter_mut().for_each(|mend| mend.outputs.retain(|it| !outputs.contains(it)));
        self.earlier_faults.retain(|(output, _)| !outputs.contains(output));
    }
}

impl Graph {
    /// The main program of an input at a position. Where none runs, as after a fault, it is the last that did.
    pub fn main_at(&self, input: usize, position: Position) -> MainProgram {
        self.mains_from(input, position)[0]
    }

    /// [`Graph::main_at`], followed by each program that is to take over later.
    pub fn mains_from(&self, input: usize, position: Position) -> Vec<MainProgram> {
        let mut mains = self.mains(input);
        mains.split_off(mains.partition_point(|main| main.from <= position) - 1)
    }

    /// [`Graph::main_at`], followed by each earlier main program back to the submitted one.
    pub fn mains_back_from(&self, input: usize, position: Position) -> impl Iterator<Item = MainProgram> {
        self.mains(input).into_iter().rev().filter(move |main| main.from <= position)
    }

    /// The stages that a program's outputs need from a position on. They may be another program's.
    pub fn stages_needed_by(&self, main: MainProgram, position: Position) -> BTreeSet<StageId> {
        let has_ended = main.end.is_some_and(|end| end < position);
        let is_wanted =
            |it: &&Endpoint| it.life.guest == main.guest && (has_ended || !it.life.is_over(position));
        self.stages_behind(self.outputs.iter().filter(is_wanted).map(|output| output.stream))
    }

    /// The stages that these streams depend on, or did until they retired.
    pub fn stages_behind(&self, streams: impl IntoIterator<Item = StreamId>) -> BTreeSet<StageId> {
        let (mut open, mut needed) = (Vec::from_iter(streams), BTreeSet::new());
        while let Some(stream) = open.pop() {
            let writer = self.writer(stream).filter(|&stage| needed.insert(stage));
            open.extend(writer.into_iter().flat_map(|stage| self[stage].all_reads()).map(|read| read.stream));
        }
        needed
    }

    /// Whether this guest was added by `replace`.
    pub fn is_replacement(&self, guest: Option<u64>) -> bool {
        self.guests.iter().any(|it| Some(it.id) == guest && it.is_replacement)
    }

    /// The outputs that depend on an input, or did until they retired. Those of one program are adjacent.
    pub fn outputs_of_input(&self, input: usize) -> Vec<usize> {
        let depends = self.depending_on(self.inputs[input].stream);
        self.outputs.numbers().filter(|&output| depends[self.outputs[output].stream.0]).collect()
    }

    /// Every main program in order, from the submitted one on. The graph of an older plan lacks the latest guests' terms.
    pub fn mains(&self, input: usize) -> Vec<MainProgram> {
        let outputs = self.outputs_of_input(input);
        let main = |guest: Option<u64>, from| {
            let mut lives = outputs.iter().map(|&it| self.outputs[it].life).filter(|it| it.guest == guest);
            let end = lives.try_fold(Position(0), |end, life| Some(end.max(life.removal?.at)));
            MainProgram { guest, from, end }
        };
        let terms = self.succession.terms(input).iter();
        let terms = terms.filter(|term| self.guests.iter().any(|it| Some(it.id) == term.guest));
        [main(None, Position(0))].into_iter().chain(terms.map(|it| main(it.guest, it.from))).collect()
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
