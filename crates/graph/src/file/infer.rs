//! Carries token types and integer bounds from the inputs through every stage.
//!
//! A loop's types depend on themselves. So its feedback is guessed, and the whole is worked out again
//! with better guesses until they come true.

use std::collections::{BTreeMap, BTreeSet};

use super::convert::initial_elements;
use super::outline::{Outline, ReadOutline, StageOutline};
use super::tables::{self, Contents, Listed};
use super::{Allowance, Expense, Library, Value};
use crate::ancestry::Ancestry;
use crate::builder::{check_definition, unknown_stream, unreached};
use crate::{Definition, Diagnostic, Edge, Interval, Program, Signal, Site};

/// Interval that still grow after this many rounds are doubled, so that they soon meet a limit or overflow.
const EXACT_ROUNDS: usize = 3;
/// By now doubling has crossed any type, and all feedback is taken to fill its own.
const DOUBLING_ROUNDS: usize = 70;
const ROUNDS: usize = 80;

/// Roughly what a graph keeps for each read, write and table of a stage.
const PORT_BYTES: usize = 512;
/// And the most for each item of a list among its arguments.
const ITEM_BYTES: usize = 48;

pub(crate) struct Defined {
    pub definition: Definition,
    pub edges: Vec<Edge>,
    pub tables: Vec<(String, Contents)>,
}

type Signals = BTreeMap<String, Signal>;

struct Inference<'a> {
    program: &'a Program,
    outline: &'a Outline,
    library: &'a Library,
    /// For each read of each stage, the stage that writes it.
    writers: Vec<Vec<Option<usize>>>,
    listed: Listed,
    allowance: Allowance,
    /// By stage and read.
    guesses: BTreeMap<(usize, usize), Signal>,
}

pub(crate) fn define_all(
    program: &Program,
    outline: &Outline,
    library: &Library,
) -> Result<(Vec<Defined>, Expense), Diagnostic> {
    let numbers: BTreeMap<&str, usize> =
        outline.stages.iter().map(|stage| stage.name.as_str()).zip(0..).collect();
    let writer = |read: &ReadOutline| numbers.get(read.writer()).copied();
    let writers: Vec<Vec<_>> =
        outline.stages.iter().map(|stage| stage.reads.iter().map(writer).collect()).collect();
    let order = order(outline, &writers)?;
    let mut inference = Inference {
        program,
        outline,
        library,
        writers,
        listed: Listed::default(),
        allowance: Allowance::default(),
        guesses: BTreeMap::new(),
    };
    let mut round = 0;
    loop {
        round += 1;
        let (defined, signals) = inference.round(&order)?;
        match inference.improve(&signals, round)? {
            None => return Ok((defined, inference.allowance.expense())),
            Some(read) if round == ROUNDS => {
                return Err(Diagnostic::new("the tokens of this loop change type each time round")
                    .at(read.span.clone(), "")
                    .help("end the loop with a stage that restores the type, such as `cast` or `select`"));
            }
            Some(_) => {}
        }
    }
}

/// For each stage, whether it is left out because only reads that pop nothing lead from it to an output.
pub(crate) fn switched_off(outline: &Outline, defined: &[Defined]) -> Vec<bool> {
    let numbers: BTreeMap<&str, usize> =
        outline.stages.iter().map(|stage| stage.name.as_str()).zip(0..).collect();
    let writer = |stream: &String| numbers.get(stream.split('.').next()?).copied();
    let upstream = |reads: &dyn Fn(usize) -> Vec<usize>| {
        let (mut found, mut open) = (
            vec![false; defined.len()],
            Vec::from_iter(outline.outputs.iter().filter_map(|it| writer(&it.1))),
        );
        while let Some(stage) = open.pop() {
            if !std::mem::replace(&mut found[stage], true) {
                open.extend(reads(stage));
            }
        }
        found
    };
    let named = upstream(&|stage| {
        outline.stages[stage].reads.iter().filter_map(|read| writer(&read.stream)).collect()
    });
    let needed =
        upstream(&|stage| defined[stage].edges.iter().filter_map(|edge| writer(&edge.stream)).collect());
    named.into_iter().zip(needed).map(|(is_named, is_needed)| is_named && !is_needed).collect()
}

/// Each stage comes when its reads are all known; or else when the unknown ones are feedback that can be guessed.
fn order(outline: &Outline, writers: &[Vec<Option<usize>>]) -> Result<Vec<usize>, Diagnostic> {
    let above =
        Ancestry::new(&writers.iter().map(|w| w.iter().flatten().copied().collect()).collect::<Vec<_>>());
    let (mut order, mut unplaced) = (vec![], BTreeSet::from_iter(0..writers.len()));
    // Keeping these lists spares a search of all stages at every loop.
    let mut readers = vec![vec![]; writers.len()];
    for (stage, writers) in writers.iter().enumerate() {
        writers.iter().flatten().for_each(|&writer| readers[writer].push(stage));
    }
    let mut unknown_reads: Vec<usize> = writers.iter().map(|it| it.iter().flatten().count()).collect();
    let mut ready: BTreeSet<usize> = unplaced.iter().copied().filter(|&it| unknown_reads[it] == 0).collect();
    let states_a_token = |&stage: &usize| outline.stages[stage].reads.iter().any(|read| read.token.is_some());
    let mut stating: BTreeSet<usize> = unplaced.iter().copied().filter(states_a_token).collect();
    while order.len() < writers.len() {
        let open = || unplaced.iter().copied();
        let unknown = |stage: usize| {
            let reads = writers[stage].iter().zip(&outline.stages[stage].reads);
            reads
                .filter_map(|(writer, read)| Some((writer.filter(|writer| unplaced.contains(writer))?, read)))
        };
        let feedback = |stage: &usize| unknown(*stage).all(|(writer, _)| above.feeds(*stage, writer));
        let stated = |stage: &usize| unknown(*stage).all(|(_, read)| read.token.is_some());
        let entered = |stage: &usize| unknown(*stage).count() < writers[*stage].len();
        let next = ready
            .pop_first()
            .or_else(|| stating.iter().copied().filter(stated).find(feedback))
            .or_else(|| open().filter(entered).find(feedback));
        let Some(next) = next else {
            let stage = &outline.stages[open().find(feedback).expect("a first loop has only feedback left")];
            return Err(unreached(&stage.name, &stage.span));
        };
        unplaced.remove(&next);
        stating.remove(&next);
        order.push(next);
        for &reader in &readers[next] {
            unknown_reads[reader] -= 1;
            ready.extend(Some(reader).filter(|it| unknown_reads[*it] == 0 && unplaced.contains(it)));
        }
    }
    Ok(order)
}

impl<'a> Inference<'a> {
    fn round(&mut self, order: &[usize]) -> Result<(Vec<Defined>, Signals), Diagnostic> {
        self.allowance.drop_definitions();
        let inputs = self.outline.inputs.iter().map(|input| (input.name.clone(), input.token.clone().into()));
        let mut signals: Signals = inputs.collect();
        let mut defined: Vec<Option<Defined>> = self.outline.stages.iter().map(|_| None).collect();
        for &stage in order {
            let known: Vec<bool> =
                self.writers[stage].iter().map(|w| w.is_none_or(|w| defined[w].is_some())).collect();
            let next = self.define(stage, &known, &signals)?;
            let names = next.definition.stream_names(&self.outline.stages[stage].name);
            signals.extend(names.zip(next.definition.writes.iter().map(|write| write.signal.clone())));
            let alias = next.definition.alias(&self.outline.stages[stage].name);
            signals.extend(alias.map(|alias| (alias, next.definition.writes[0].signal.clone())));
            defined[stage] = Some(next);
        }
        Ok((defined.into_iter().flatten().collect(), signals))
    }

    fn define(&mut self, stage: usize, known: &[bool], signals: &Signals) -> Result<Defined, Diagnostic> {
        let outline = &self.outline.stages[stage];
        let reads = outline.reads.iter().zip(known);
        let found = reads.map(|(read, known)| known.then(|| find(read, signals)).transpose());
        let found = found.collect::<Result<Vec<_>, _>>()?;
        let (mut reads, mut edges, mut guessed) = (vec![], vec![], None);
        for (port, read) in outline.reads.iter().enumerate() {
            let mut signal = found[port].cloned().unwrap_or_else(|| {
                let sibling = found.iter().flatten().next().map(|signal| &signal.shape);
                let shape = read.token.as_ref().or(sibling).expect("the read can be guessed").clone();
                let first = Signal { bounds: Interval::exactly(0), shape };
                self.guesses.entry((stage, port)).or_insert(first).clone()
            });
            if found[port].is_none() && read.token.is_none() {
                guessed = Some(read);
            }
            edges.push(self.edge(read, &mut signal)?);
            reads.push(signal);
        }
        self.consult(outline, &reads, edges).map_err(|error| match guessed {
            Some(read) if self.guesses.values().all(|guess| guess.bounds == Interval::exactly(0)) => {
                error.at(read.span.clone(), "its type was guessed; `token = \"...\"` here would state it")
            }
            _ => error,
        })
    }

    /// Makes a read's edge, and widens `signal` to take in its initial tokens.
    fn edge(&self, read: &ReadOutline, signal: &mut Signal) -> Result<Edge, Diagnostic> {
        let initial = read
            .initial
            .as_ref()
            .map(|value| initial_elements(value, signal.shape.elem, read.delay, &self.outline.parameters));
        let (initial, bounds) =
            initial.transpose()?.map_or((vec![], Interval::exactly(0)), |e| (e.bytes, e.bounds));
        if read.delay > 0 {
            signal.bounds = signal.bounds.union(bounds);
        }
        if signal.shape.elem.is_float() {
            signal.bounds = Interval::ANY;
        }
        Ok(Edge { stream: read.stream.clone(), delay: read.delay, initial, span: read.span.clone() })
    }

    fn consult(
        &mut self,
        stage: &StageOutline,
        reads: &[Signal],
        mut edges: Vec<Edge>,
    ) -> Result<Defined, Diagnostic> {
        let site = Site {
            name: &stage.name,
            kind: &stage.kind,
            reads,
            allowance: &self.allowance,
            kind_span: stage.kind_span.clone(),
            read_spans: stage.reads.iter().map(|read| read.span.clone()).collect(),
            arguments: &stage.arguments,
            tables: &self.outline.tables,
            parameters: &self.outline.parameters,
            includes: &self.program.includes,
            band: self.outline.inputs[0].band,
            may_pad: self.program.defines.contains_key(Program::SHORT_WINDOWS),
            asked: Default::default(),
        };
        let mut definition = (self.library)(&site)?;
        if definition.reads.len() != reads.len() {
            return Err(site.wrong_read_count(definition.reads.len()));
        }
        for (edge, read) in edges.iter_mut().zip(reads).filter(|_| definition.padding > 0) {
            let bytes = read.shape.elem.bytes();
            // A list of initial elements is repeated as far as it is needed, so turning it keeps each in its place.
            let turn = (definition.padding as usize * bytes).checked_rem(edge.initial.len());
            edge.initial.rotate_right(turn.unwrap_or(0));
            edge.delay += definition.padding;
        }
        let mut ports = definition.reads.iter();
        edges.retain(|_| ports.next().is_some_and(|port| port.pop > 0));
        definition.reads.retain(|port| port.pop > 0);
        check_definition(&definition).map_err(|error| error.at(stage.span.clone(), ""))?;
        let tables =
            definition.tables.iter().map(|port| tables::choose(&site, port, self.program, &mut self.listed));
        let tables = tables.collect::<Result<_, _>>()?;
        site.reject_unasked()?;
        self.allowance.keep(self.bytes_kept(stage, &definition, &edges));
        self.allowance.check().map_err(|error| error.at(stage.span.clone(), ""))?;
        Ok(Defined { definition, edges, tables })
    }

    /// What is not bounded by the length of the stage's own text: its ports, and the parameters that it names.
    fn bytes_kept(&self, stage: &StageOutline, definition: &Definition, edges: &[Edge]) -> usize {
        let arguments = stage.arguments.entries().iter().map(|entry| &entry.value);
        let lists =
            arguments.filter(|value| value.text().is_some()).map(|it| self.outline.parameters.resolve(it));
        let items: usize = lists.map(Value::leaves).sum();
        let ports = edges.len() + definition.writes.len() + definition.tables.len();
        ports * PORT_BYTES + items * ITEM_BYTES + edges.iter().map(|edge| edge.initial.len()).sum::<usize>()
    }

    /// Corrects the guesses by what came of them, and returns a read whose guess was wrong.
    fn improve(&mut self, signals: &Signals, round: usize) -> Result<Option<&'a ReadOutline>, Diagnostic> {
        let mut wrong = None;
        for (&(stage, port), guess) in &mut self.guesses {
            let read = &self.outline.stages[stage].reads[port];
            let real = find(read, signals)?;
            let room = Interval::of(real.shape.elem);
            if real.shape != guess.shape {
                *guess = real.clone();
            } else if round == DOUBLING_ROUNDS {
                guess.bounds = room;
            } else if real.shape.elem.is_float() || guess.bounds.contains(real.bounds) {
                continue;
            } else {
                let growth = if round > EXACT_ROUNDS { 2 } else { 1 };
                guess.bounds =
                    guess.bounds.union(real.bounds).union(guess.bounds.times(growth)).clamped(room);
            }
            wrong = Some(read);
        }
        Ok(wrong)
    }
}

fn find<'s>(read: &ReadOutline, signals: &'s Signals) -> Result<&'s Signal, Diagnostic> {
    let unknown = || unknown_stream(&read.stream, &read.span, signals.keys().map(String::as_str));
    let signal = signals.get(&read.stream).ok_or_else(unknown)?;
    match &read.token {
        Some(token) if *token != signal.shape => {
            Err(Diagnostic::new(format!("`{}` is not {token}", read.stream))
                .at(read.span.clone(), format!("it is {}", signal.shape))
                .help("correct `token`, or the stage that writes the stream"))
        }
        _ => Ok(signal),
    }
}
