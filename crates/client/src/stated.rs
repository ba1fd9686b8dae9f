//! What the running program and its guests say of their samples, which labels the files that are made from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use retune_formats::{Expected, Observation, Source, Stated, Timestamp};
use retune_graph::{DeclaredBand, Graph, Position, Program, StreamId, Writer};
use retune_protocol::Failure;
use retune_stages::expected_of;

use crate::endpoint::find_output;
use crate::{Client, Error, Result};

/// What is stated of each stream of a run.
pub struct Statements {
    graph: Arc<Graph>,
    program: Program,
    host: Stated,
    guests: BTreeMap<u64, Stated>,
    /// For each guest whose first input reads a stage, the program that has that stage.
    upstream: BTreeMap<u64, Option<u64>>,
    present: Position,
    /// By guest.
    sources: BTreeMap<Option<u64>, Source>,
}

impl Statements {
    pub fn of_output(&self, name: &str) -> Result<Stated> {
        Ok(self.of_stream(self.graph.outputs[find_output(&self.graph, name)?.0].stream))
    }

    /// What the program of an output observes.
    pub fn source_of(&self, output: &str) -> Result<Source> {
        Ok(self.sources[&self.graph.outputs[find_output(&self.graph, output)?.0].life.guest].clone())
    }

    /// How far the input had got a moment ago.
    pub fn present(&self) -> Position {
        self.present
    }

    /// The position of the sample that was taken nearest to a time.
    pub fn position_at(&self, time: Timestamp) -> Result<Position> {
        let Stated { sample_rate: Some(sample_rate), start: Some(start), .. } = self.of_present(0) else {
            let problem = "the program does not state its `start` and `sample_rate`, so give a sample in place of a time";
            return Err(Error::Invalid(problem.into()));
        };
        let position = Observation { sample_rate, frequency: 0.0, start }.position(time);
        let outside = || Error::Invalid(format!("{time} is not in this run, which began at {start}"));
        position.filter(|&position| position < 1 << 56).map(Position).ok_or_else(outside)
    }

    /// The program that was submitted.
    pub fn program(&self) -> &Program {
        &self.program
    }

    /// What the [main program](Graph::main_at) at a position states of an input.
    pub fn of_input(&self, input: usize, position: Position) -> Stated {
        // While the guests are being listed, each inherits from those that joined before it.
        let mut mains = self.graph.mains_back_from(input, position);
        let mut guest = mains.find_map(|main| main.guest.filter(|id| self.guests.contains_key(id)));
        // A guest that reads another program's stage describes that stream, which may be a part of the band.
        while let Some(&upstream) = guest.and_then(|id| self.upstream.get(&id)) {
            guest = upstream;
        }
        self.of_program(guest)
    }

    /// The same of the program that runs now. A run has one clock, so this is the one to ask for times and rates.
    pub fn of_present(&self, input: usize) -> Stated {
        self.of_input(input, self.present)
    }

    /// The band that an input declares. The main program may restate the middle of the first input's.
    pub fn band(&self, input: usize, position: Position) -> Option<DeclaredBand> {
        let band = self.graph[self.graph.inputs[input].stream].band?;
        let middle = self.of_input(input, position).frequency.filter(|_| input == 0);
        Some(DeclaredBand { middle: middle.unwrap_or(band.middle), ..band })
    }

    /// What the main program at a position takes an input's samples to be.
    pub fn expected(&self, input: usize, position: Position) -> Expected {
        expected_of(&self.graph, input, position, &self.of_input(input, position))
    }

    /// The positions after this one at which another program takes over an input.
    pub fn takeovers(&self, input: usize, after: Position) -> impl Iterator<Item = Position> + use<> {
        self.graph.mains_from(input, after).into_iter().skip(1).map(|main| main.from)
    }

    /// Whether the program that ran at a position is one that the run no longer remembers.
    pub fn is_forgotten(&self, input: usize, position: Position) -> bool {
        self.graph.succession.is_forgotten(input, position)
    }

    fn of_stream(&self, stream: StreamId) -> Stated {
        self.of_program(self.graph.life(stream).guest)
    }

    fn of_program(&self, guest: Option<u64>) -> Stated {
        *guest.and_then(|id| self.guests.get(&id)).unwrap_or(&self.host)
    }

    /// What a guest states, followed by the result of [`Statements::of_first_tap`].
    pub(crate) fn of_guest(
        &self,
        guest: &Program,
        taps: &[String],
        beside: Option<Position>,
    ) -> Result<(Stated, Stated, f64)> {
        let (read, tap_rate) = self.of_first_tap(taps, beside);
        Ok((Stated::of_guest(guest, &self.program, &read, tap_rate).map_err(Box::new)?, read, tap_rate))
    }

    /// What is stated of the first of the streams that a guest reads, and how many tokens that has for each position.
    ///
    /// A guest that starts `beside` the main program shares its observation. A replacement begins another, so it has
    /// only what the run was submitted with.
    fn of_first_tap(&self, taps: &[String], beside: Option<Position>) -> (Stated, f64) {
        let tapped = taps.first().and_then(|tap| self.graph.tapped(tap));
        tapped.map_or((self.host, 1.0), |stream| {
            let stated = match (self.graph[stream].writer, beside) {
                (Writer::Input(input), Some(position)) => self.of_input(input, position),
                _ => self.of_stream(stream),
            };
            let rate = self.graph[stream].rate;
            (stated, rate.count as f64 / rate.per as f64)
        })
    }
}

impl Client {
    /// What the parameters of the run's programs say of its samples and outputs, as of a moment ago.
    pub fn statements(&self) -> Result<Statements> {
        let (view, graph) = self.operator.look(|operator| {
            let resolved = operator.resolved();
            (resolved.view.clone(), resolved.run.as_ref().map(|run| run.graph.clone()))
        });
        let (run, graph) = view.run_id().zip(graph).ok_or(Failure::NoRun)?;
        let program = self.for_run(self.run.unwrap_or(run)).submitted_program()?;
        let host = Stated::of(&program).map_err(Box::new)?;
        // An earlier release did not check these parameters.
        let sources = BTreeMap::from([(None, Source::of(&program).unwrap_or_default())]);
        let (guests, upstream, present) = (BTreeMap::new(), BTreeMap::new(), view.marks.ingested);
        let mut statements = Statements { graph, program, host, guests, upstream, present, sources };
        for guest in view.amendments.guests() {
            let program = guest.program.unpack().ok_or(Failure::NoRun)?;
            let is_replacement =
                statements.graph.guests.iter().any(|it| it.id == guest.id && it.is_replacement);
            let beside = (!is_replacement).then_some(guest.from);
            let (own, read, tap_rate) = statements.of_guest(&program, &guest.taps, beside)?;
            statements.guests.insert(guest.id, own.as_guest_of(&read, tap_rate));
            // The inputs outlast an observation, so only a guest that reads a stage can be taken to share its source.
            let read =
                guest.taps.first().and_then(|tap| statements.graph.writer(statements.graph.tapped(tap)?));
            statements.upstream.extend(read.map(|stage| (guest.id, statements.graph[stage].life.guest)));
            let shared =
                read.and_then(|stage| statements.sources.get(&statements.graph[stage].life.guest)).cloned();
            let own = Source::of(&program).ok().filter(|source| *source != Source::default());
            statements.sources.insert(Some(guest.id), own.or(shared).unwrap_or_default());
        }
        Ok(statements)
    }
}
