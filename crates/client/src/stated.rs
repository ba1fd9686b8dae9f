//! What the running program and its guests say of their samples, which labels the files that are made from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use retune_formats::{Source, Stated};
use retune_graph::{Graph, Program, StreamId};
use retune_protocol::Failure;

use crate::endpoint::find_output;
use crate::{Client, Result};

/// What is stated of each stream of a run.
pub struct Statements {
    graph: Arc<Graph>,
    program: Program,
    host: Stated,
    guests: BTreeMap<u64, Stated>,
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

    fn of_stream(&self, stream: StreamId) -> Stated {
        *self.graph.life(stream).guest.and_then(|id| self.guests.get(&id)).unwrap_or(&self.host)
    }

    /// What a guest states, followed by the result of [`Statements::of_first_tap`].
    pub(crate) fn of_guest(&self, guest: &Program, taps: &[String]) -> Result<(Stated, Stated, f64)> {
        let (read, tap_rate) = self.of_first_tap(taps);
        Ok((Stated::of_guest(guest, &self.program, &read, tap_rate).map_err(Box::new)?, read, tap_rate))
    }

    /// What is stated of the first of the streams that a guest reads, and how many tokens that has for each position.
    fn of_first_tap(&self, taps: &[String]) -> (Stated, f64) {
        let tapped = taps.first().and_then(|tap| self.graph.tapped(tap));
        tapped.map_or((self.host, 1.0), |stream| {
            let rate = self.graph[stream].rate;
            (self.of_stream(stream), rate.count as f64 / rate.per as f64)
        })
    }
}

impl Client {
    /// Like [`Client::stated`], but for the outputs of guests too.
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
        let mut statements = Statements { graph, program, host, guests: BTreeMap::new(), sources };
        for guest in view.amendments.guests() {
            let program = guest.program.unpack().ok_or(Failure::NoRun)?;
            let (own, read, tap_rate) = statements.of_guest(&program, &guest.taps)?;
            statements.guests.insert(guest.id, own.as_guest_of(&read, tap_rate));
            // The inputs outlast an observation, so only a guest that reads a stage can be taken to share its source.
            let read =
                guest.taps.first().and_then(|tap| statements.graph.writer(statements.graph.tapped(tap)?));
            let shared =
                read.and_then(|stage| statements.sources.get(&statements.graph[stage].life.guest)).cloned();
            let own = Source::of(&program).ok().filter(|source| *source != Source::default());
            statements.sources.insert(Some(guest.id), own.or(shared).unwrap_or_default());
        }
        Ok(statements)
    }
}
