//! A subgraph's loop within one task: the whole periods that lie in the middle of its members' firings.
//!
//! Each member's own step does the firings before and after them. So the loop starts from tapes and state that those
//! steps left, and leaves them just as the steps would have.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::Task;
use retune_graph::{Graph, Numbered, StageId};
use retune_lang::{Import, Interruption, Member, Product, Subgraph};

use crate::given::Given;
use crate::inlet::Inlet;
use crate::step::{ALIGNMENT, Bench, Steps, room};
use crate::tape::Tape;

pub(crate) struct Sweep<'a> {
    subgraph: &'a Subgraph,
    tables: Arc<[Bytes]>,
    /// Those that are still to do.
    periods: Range<u64>,
    first_period: u64,
    inlets: Vec<Inlet>,
    /// The few products and members that each batch touches. The others catch up when the loop ends.
    ported: Vec<Product>,
    stateful: Vec<StageId>,
    reading_tapes: Vec<Member>,
    /// What its batches have taken.
    pub time: Duration,
}

impl<'a> Sweep<'a> {
    /// Makes the members wait at the first period. `None` if the task is too short for the loop.
    pub fn new(
        graph: &Graph,
        (subgraph, tables): (&'a Subgraph, Arc<[Bytes]>),
        task: &Task,
        given: Given,
        steps: &mut Steps<'_>,
        tapes: &Numbered<Option<Tape>>,
    ) -> Option<Sweep<'a>> {
        let (mut start, mut end) = (0, u64::MAX);
        for member @ &Member { stage, firings, lead } in &subgraph.members {
            let all = &steps[stage].firings;
            start = start.max(all.start.saturating_sub(subgraph.oldest_firing(member, 0)).div_ceil(firings));
            end = end.min(all.end.checked_sub(lead)? / firings);
        }
        for &Product { stream, first, push, history, is_stored } in &subgraph.products {
            // No tape holds initial tokens.
            start = start.max(history.saturating_sub(first).div_ceil(push));
            if !is_stored {
                let carried = tapes[stream.0].as_ref().expect("every write has a tape").results_from();
                end = end.min(carried.saturating_add(history).checked_sub(first)? / push);
            }
        }
        let count =
            Some(end.checked_sub(start)? / subgraph.grain() * subgraph.grain()).filter(|&it| it > 0)?;
        for member in &subgraph.members {
            let step = &mut steps[member.stage];
            (step.limit, step.oldest) = (member.firing(start), subgraph.oldest_firing(member, start));
        }
        let inlet = |Import { read, .. }: &Import| {
            let is_own = subgraph.products.iter().any(|product| product.stream == read.stream);
            Inlet::new(graph, read, is_own, task, given, false)
        };
        let inlets = subgraph.imports.iter().map(inlet).collect();
        let ported: Vec<Product> = subgraph.products.iter().copied().filter(Product::has_port).collect();
        let streams =
            subgraph.imports.iter().map(|it| it.read.stream).chain(ported.iter().map(|it| it.stream));
        let readers = streams.flat_map(|stream| &graph[stream].readers);
        let members =
            readers.filter_map(|it| subgraph.members.binary_search_by_key(it, |member| member.stage).ok());
        Some(Sweep {
            subgraph,
            tables,
            periods: start..start + count,
            first_period: start,
            inlets,
            time: Duration::ZERO,
            reading_tapes: members.map(|at| subgraph.members[at]).collect(),
            ported,
            stateful: subgraph
                .members
                .iter()
                .map(|it| it.stage)
                .filter(|&it| graph[it].state.is_some())
                .collect(),
        })
    }

    pub fn stages(&self) -> Vec<StageId> {
        self.subgraph.members.iter().map(|member| member.stage).collect()
    }

    pub fn is_done(&self) -> bool {
        self.periods.is_empty()
    }

    /// Leaves the rest to the members' own steps.
    pub fn release(self, graph: &Graph, steps: &mut Steps<'_>, tapes: &mut Numbered<Option<Tape>>) {
        let done = self.periods.start - self.first_period;
        for product in self.subgraph.products.iter().filter(|product| !product.is_stored && done > 0) {
            let tape = tapes[product.stream.0].as_mut().expect("every write has a tape");
            tape.skip(done * product.push, product.history);
        }
        for member in &self.subgraph.members {
            let step = &mut steps[member.stage];
            (step.limit, step.oldest) = (step.firings.end, u64::MAX);
            if done > 0 {
                step.next = self.subgraph.oldest_firing(member, self.periods.start);
                for write in graph[member.stage].writes.iter().filter(|_| member.lead > 0) {
                    tapes[write.stream.0]
                        .as_mut()
                        .expect("every write has a tape")
                        .rewind(step.next * write.push);
                }
            }
        }
    }

    /// The next periods, once the schedule has covered `reach` positions.
    pub fn batch(
        &self,
        graph: &Graph,
        steps: &Steps<'_>,
        tapes: &Numbered<Option<Tape>>,
        reach: u64,
    ) -> Range<u64> {
        let (subgraph, next) = (self.subgraph, self.periods.start);
        let Member { stage, firings, .. } = subgraph.members[0];
        // A tile is sized for stages that pass all their tokens through memory, so it is often less than a chunk.
        let due = graph[stage].rate.count_in(reach).div_ceil(firings);
        let due = due.div_ceil(subgraph.chunk).saturating_mul(subgraph.chunk);
        let written = subgraph.imports.iter().filter_map(|Import { read, first }| {
            let items = tapes[read.stream.0].as_ref()?.end() + read.delay;
            Some(items.checked_sub(first + read.peek).map_or(0, |spare| spare / read.pop + 1))
        });
        let end = written.fold(self.periods.end.min(self.first_period.saturating_add(due)), u64::min);
        let count = end.saturating_sub(next).min(subgraph.chunk) / subgraph.grain() * subgraph.grain();
        let has_begun = || {
            next > self.first_period
                || subgraph.members.iter().all(|it| steps[it.stage].next == it.firing(next))
        };
        if count > 0 && has_begun() { next..next + count } else { next..next }
    }

    /// Runs a [`Sweep::batch`].
    pub fn run(
        &mut self,
        graph: &Graph,
        periods: Range<u64>,
        steps: &mut Steps<'_>,
        bench: Bench<'_>,
    ) -> Result<(), Interruption> {
        let (subgraph, Bench { tapes, scratch, worker }) = (self.subgraph, bench);
        let count = periods.end - periods.start;
        for (inlet, Import { read, first }) in self.inlets.iter_mut().zip(&subgraph.imports) {
            let items = read.items(&periods);
            inlet.window.tokens = first + items.start..first + items.end;
        }
        let imports = || self.inlets.iter().zip(subgraph.imports.iter().map(|import| &import.read));
        let sizes: Vec<usize> = imports().map(|(inlet, read)| inlet.bytes_to_copy(read, tapes)).collect();
        let locals = subgraph.scratch_bytes().next_multiple_of(ALIGNMENT);
        let (locals, mut spare) = room(scratch, locals + sizes.iter().sum::<usize>()).split_at_mut(locals);
        let copies = imports().zip(sizes).map(|((inlet, read), bytes)| {
            let place = spare.split_off_mut(..bytes).filter(|place| !place.is_empty())?;
            Some(inlet.copy(read, tapes[read.stream.0].as_ref(), place))
        });
        let copies: Vec<_> = copies.collect();

        let ported = || self.ported.iter();
        let taken = ported().map(|product| tapes[product.stream.0].take().expect("every write has a tape"));
        let mut taken: Vec<Tape> = taken.collect();
        let mut states: Vec<_> =
            self.stateful.iter().filter_map(|&stage| steps[stage].state.take()).collect();
        let places = taken.iter_mut().zip(ported()).map(|(tape, product)| {
            let tokens = if product.is_stored { count * product.push } else { 0 };
            tape.make_room(tokens, || steps.first_read(graph, product.stream));
            tape.extend_after(product.history, tokens)
        });
        let mut writes: Vec<&mut [u8]> =
            places.chain(states.iter_mut().map(|state| &mut state[..])).collect();
        let reads = imports()
            .zip(copies)
            .filter_map(|((inlet, read), copy)| copy.or_else(|| inlet.in_place(read, tapes)));
        let ports = (&reads.collect::<Vec<_>>()[..], &mut writes[..]);
        subgraph.run(periods.clone(), ports, &self.tables, locals, &|| worker.is_abandoned())?;

        ported().zip(taken).for_each(|(product, tape)| tapes[product.stream.0] = Some(tape));
        self.stateful.iter().zip(states).for_each(|(&stage, state)| steps[stage].state = Some(state));
        for member in &self.reading_tapes {
            let step = &mut steps[member.stage];
            (step.next, step.oldest) =
                (member.firing(periods.end), subgraph.oldest_firing(member, periods.end));
        }
        self.periods.start = periods.end;
        Ok(())
    }
}
