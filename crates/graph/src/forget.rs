//! Forgets guests that have left, so that a graph stays small however many it has had. Their numbers stay unused.

use serde::{Deserialize, Serialize};

use crate::builder::lower;
use crate::{
    Elem, Endpoint, Expense, Graph, Life, Position, Rate, Removal, Shape, Stage, StageId, Stream, StreamId,
    Table, Writer,
};

/// The numbers of a guest's first stage, stream, table and output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    pub stage: usize,
    pub stream: usize,
    pub table: usize,
    pub output: usize,
}

/// A guest that is part of a graph.
#[derive(Clone, Copy, Debug)]
pub struct Joined {
    pub id: u64,
    pub first: Numbers,
    /// The first numbers that are not its own.
    pub end: Numbers,
    pub expense: Expense,
    /// Whether every older output was ended for it. It then takes no label from the program that ran before it.
    pub is_replacement: bool,
}

impl Graph {
    /// Those that the next guest will get.
    pub fn next_numbers(&self) -> Numbers {
        let Graph { stages, streams, tables, outputs, .. } = self;
        Numbers { stage: stages.len(), stream: streams.len(), table: tables.len(), output: outputs.len() }
    }

    /// That of the submitted program, and of every guest that is not forgotten.
    pub fn total_expense(&self) -> Expense {
        self.guests.iter().fold(self.expense, |sum, guest| sum.plus(guest.expense))
    }

    /// As if guests had come and been forgotten, until the next one gets these numbers.
    pub fn with_gap_until(&self, next: Numbers) -> Graph {
        let mut graph = Graph { original: None, ..self.clone() };
        graph.forget(self.next_numbers(), next);
        graph
    }

    /// Without the guests that are not kept, or `None` if all are. They must have retired, and no other may read them.
    pub fn keeping_guests(&self, is_kept: impl Fn(u64) -> bool) -> Option<Graph> {
        let mut forgotten = self.guests.iter().filter(|guest| !is_kept(guest.id)).peekable();
        let mut graph = forgotten.peek().map(|_| self.clone())?;
        forgotten.for_each(|guest| graph.forget(guest.first, guest.end));
        graph.guests.retain(|guest| is_kept(guest.id));
        Some(graph)
    }

    /// The guests whose streams this one reads or has read.
    pub fn guests_read_by(&self, guest: &Joined) -> impl Iterator<Item = u64> {
        let stages = (guest.first.stage..guest.end.stage).map(|stage| &self.stages[stage]);
        let reads = stages.flat_map(|stage| stage.reads.iter().chain(&stage.former_reads));
        reads.filter_map(|read| self.life(read.stream).guest).filter(|&other| other != guest.id)
    }

    /// The placeholders are a retired stage that never fired, and what belongs to it.
    fn forget(&mut self, first: Numbers, end: Numbers) {
        let removal = Removal { at: Position(0), whole_until: Position(0), count: 0, is_retired: true };
        let life = Life { guest: Some(0), removal: Some(removal), ..Life::default() };
        let (shape, rate) = (Shape { elem: Elem::U8, axes: Vec::new() }, Rate { count: 1, per: 1 });
        let name = || String::from("(forgotten)");
        let stage = Stage {
            name: name(),
            op: lower::copy(&shape).op,
            reads: Vec::new(),
            former_reads: Vec::new(),
            writes: Vec::new(),
            state: None,
            tables: Vec::new(),
            independent: Vec::new(),
            rate,
            on_loop: None,
            is_held: false,
            tokens_held: 0,
            life,
        };
        let (writer, readers) = (Writer::Stage(StageId(first.stage)), Vec::new());
        let stream =
            Stream { name: name(), shape: shape.clone(), writer, readers, rate, most_kept: 0, band: None };
        self.stages.forget(first.stage..end.stage, stage);
        self.streams.forget(first.stream..end.stream, stream);
        self.tables.forget(first.table..end.table, Table { name: name(), shape });
        self.outputs.forget(
            first.output..end.output,
            Endpoint { name: name(), stream: StreamId(first.stream), life },
        );
    }
}
