//! Offers the longest run of written stages that can be one loop, and feeds that loop its tokens.

use std::ops::Range;

use bytes::Bytes;
use retune_graph::{
    Batch, Chain, Fault, Firing, Kernel, Name, Op, Recipe, Shape, Stage, Tokens, TokensMut, Window, gather,
};

use crate::addressing::{Shapes, local_bytes};
use crate::compiling::in_turn;
use crate::copy::unrolled;
use crate::fuse::{Fusion, Link, fuse};
use crate::interchange::{MAX_LOCAL_BYTES, MIN_ROWS, interchange};
use crate::ir::{Body, Home, Step, any_step};
use crate::jit::{Calls, Code, Interruption, MAX_WIDTH, Memory, Misfit, Rates};
use crate::written::{SECONDS_PER_WORK, Written};

/// Limits on a fused loop, which keep its inner tokens in the first cache and its compilation quick.
const MOST_ELEMENTS_BETWEEN: usize = 1024;
const MOST_STAGES: usize = 32;
/// For compiling it, beyond its largest stage, which the plan has counted.
const MAX_UNCOUNTED_BYTES: usize = 16 << 20;

/// One call of the compiled code handles about this much, so that what is gathered or zeroed stays in cache.
const CHUNK_BYTES: usize = 128 << 10;
const CHUNK_SECONDS: f64 = 1e-3;

#[derive(Clone)]
struct Member {
    name: String,
    written: Written,
    shapes: Shapes,
    pops: Vec<u64>,
    peeks: Vec<u64>,
    pushes: Vec<u64>,
    /// Its firings for each firing of the next member.
    times: u64,
}

#[derive(Clone)]
pub struct Fused {
    members: Vec<Member>,
    shapes: Shapes,
    rates: Rates,
    /// The most firings in one call.
    chunk: u64,
    seconds: f64,
}

/// How often `writer` fires for each firing of `reader`, if they can share a loop. A reader that peeks
/// cannot, since it would have every token computed many times.
fn times(writer: &Stage, reader: &Stage) -> Option<u64> {
    let (first, second) = (Written::of(writer)?, Written::of(reader)?);
    let (push, read) = (writer.writes[0].push, &reader.reads[0]);
    let between = second.body.arrays.iter().find(|array| array.home == Home::Read(0))?.elements();
    let can = !writer.is_sequential()
        && !reader.is_sequential()
        && first.independent == second.independent
        && read.peek == read.pop
        && read.pop % push == 0
        && between <= MOST_ELEMENTS_BETWEEN;
    can.then_some(read.pop / push)
}

impl Fused {
    pub fn longest(chain: &Chain<'_>) -> Fused {
        let graph = chain.graph;
        let sliced = |shape: &Shape| shape.sliced(chain.slice);
        let mut members: Vec<Member> = vec![];
        let (mut compiling_bytes, mut counted_bytes, mut turns) = (0, 0, 1);
        for (index, &id) in chain.stages.iter().enumerate().take(MOST_STAGES) {
            let Some(written) = Written::of(&graph[id]) else { break };
            let stage = &graph[id];
            compiling_bytes += written.compiling_bytes;
            counted_bytes = counted_bytes.max(written.compiling_bytes);
            if let Some(writer) = members.last_mut() {
                let times = times(&graph[chain.stages[index - 1]], stage);
                let fits = |times: &u64| {
                    compiling_bytes - counted_bytes <= MAX_UNCOUNTED_BYTES && turns * times <= 1 << 16
                };
                let Some(times) = times.filter(fits) else { break };
                (writer.times, turns) = (times, turns * times);
            }
            members.push(Member {
                name: stage.name.clone(),
                written: written.clone(),
                shapes: Shapes {
                    reads: stage.reads.iter().map(|read| sliced(&graph[read.stream].shape)).collect(),
                    writes: stage.writes.iter().map(|write| sliced(&graph[write.stream].shape)).collect(),
                    tables: stage.tables.iter().map(|&table| sliced(&graph[table].shape)).collect(),
                    state: stage.state.map(|state| sliced(&graph[state].shape)),
                },
                pops: stage.reads.iter().map(|read| read.pop).collect(),
                peeks: stage.reads.iter().map(|read| read.peek).collect(),
                pushes: stage.writes.iter().map(|write| write.push).collect(),
                times: 1,
            });
        }
        Fused::new(members, turns)
    }

    /// The first member fires `turns` times for each firing of the last.
    fn new(members: Vec<Member>, turns: u64) -> Fused {
        let (first, last) = (&members[0], &members[members.len() - 1]);
        let shapes = Shapes {
            reads: first.shapes.reads.clone(),
            tables: members.iter().flat_map(|member| member.shapes.tables.clone()).collect(),
            ..last.shapes.clone()
        };
        let rates = Rates {
            pops: first.pops.iter().map(|pop| pop * turns).collect(),
            peeks: first.pops.iter().zip(&first.peeks).map(|(pop, peek)| pop * (turns - 1) + peek).collect(),
            pushes: last.pushes.clone(),
            spans: last.pushes.clone(),
        };
        let [work, in_vectors] = [Body::work, Body::vector_work].map(|work| {
            members.iter().fold(0.0, |before, Member { written, times, .. }| {
                (before + work(&written.body, &written.body.steps)) * *times as f64
            })
        });
        let lanes: usize = shapes.lane_counts(&last.written.independent).iter().product();
        let worth = last.written.lanes_worth(lanes, shapes.state.is_some());
        let seconds = (in_vectors * worth + (work - in_vectors) * lanes as f64) * SECONDS_PER_WORK;

        let ports = shapes.reads.iter().zip(&rates.pops).chain(shapes.writes.iter().zip(&rates.pushes));
        let bytes: usize = ports.map(|(shape, &tokens)| shape.bytes() * tokens as usize).sum();
        // With fewer firings than this, most of what is gathered would be gathered again for the next chunk.
        let overlap = rates.peeks.iter().zip(&rates.pops).map(|(peek, pop)| peek / pop).max().unwrap_or(1);
        let chunk = ((CHUNK_BYTES / bytes) as u64).max(overlap).min((CHUNK_SECONDS / seconds) as u64).max(1);
        // With few lanes, vectors run across firings, and need enough of them however long each takes.
        let spans_firings = lanes < MAX_WIDTH && shapes.state.is_none() && bytes <= CHUNK_BYTES;
        let chunk = if spans_firings { chunk.next_multiple_of(MAX_WIDTH as u64) } else { chunk };
        Fused { members, shapes, rates, chunk, seconds }
    }

    /// Whether a firing has so many tokens that its loops may be worth interchanging.
    fn has_long_columns(&self) -> bool {
        self.rates.peeks.iter().chain(&self.rates.pushes).any(|&tokens| tokens >= MIN_ROWS)
    }

    /// The bytes of scratch for the local arrays, for the state, and then for each read.
    fn areas(&self, firings: u64) -> Vec<usize> {
        let arrays = self.members.iter().flat_map(|member| &member.written.body.arrays);
        let locals = arrays.map(|array| local_bytes(array, MAX_WIDTH)).sum::<usize>();
        let between = (self.members.len() - 1) * MOST_ELEMENTS_BETWEEN * MAX_WIDTH * 16;
        let between = between + if self.has_long_columns() { MAX_LOCAL_BYTES } else { 0 };
        let state = self.shapes.state.as_ref().map_or(0, Shape::bytes);
        let reads = self.shapes.reads.iter().enumerate();
        let reads =
            reads.map(|(port, shape)| self.rates.tokens_read(port, firings.min(self.chunk)) * shape.bytes());
        [locals + between, state].into_iter().chain(reads).map(|bytes| bytes.next_multiple_of(64)).collect()
    }

    fn compile(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        let links =
            self.members.iter().map(|m| Link { body: &m.written.body, times: m.times, pops: &m.pops });
        let Fusion { body, mut partial_writes } = fuse(&links.collect::<Vec<_>>());
        let body = unrolled(&body).unwrap_or(body);
        let can_fault = any_step(&body.steps, &|step| matches!(step, Step::Check { .. }));
        let independent = &self.members[0].written.independent;
        let calls = Calls { max_firings: self.chunk, are_whole: false };
        let by_rows = self.has_long_columns().then(|| interchange(&body, &self.shapes, independent));
        let code = match by_rows.flatten() {
            Some(new) => {
                partial_writes.retain(|port| !new.whole_writes.contains(port));
                Code::compile(&new.body, &new.shapes, &new.independent, &self.rates, calls)
            }
            None => Code::compile(&body, &self.shapes, independent, &self.rates, calls),
        };
        match code {
            Ok(code) => Box::new(Compiled {
                fused: self.clone(),
                code,
                tables: tables.to_vec(),
                partial_writes,
                can_fault,
            }),
            Err(misfit) => Box::new(misfit),
        }
    }
}

impl Recipe for Fused {
    fn stages(&self) -> usize {
        self.members.len()
    }

    fn seconds(&self) -> f64 {
        self.seconds
    }

    fn best_batch(&self) -> u64 {
        self.chunk.div_ceil(4)
    }

    fn scratch_bytes(&self, firings: u64) -> usize {
        self.areas(firings).iter().sum()
    }

    fn resident_bytes(&self) -> usize {
        self.shapes.tables.iter().map(Shape::bytes).sum()
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        in_turn(self.members.iter().map(|it| it.written.compiling_bytes).sum(), || self.compile(tables))
    }
}

/// A stage that could not be compiled faults, so that it stops only its own program, and no node.
impl Kernel for Misfit {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        Err(Fault::new(batch.firings.start, self.to_string()))
    }
}

struct Compiled {
    fused: Fused,
    code: Code,
    tables: Vec<Bytes>,
    partial_writes: Vec<usize>,
    can_fault: bool,
}

impl Kernel for Compiled {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let Fused { shapes, rates, chunk, .. } = &self.fused;
        let Batch { firings, reads, writes, state, mut scratch, worker } = batch;
        let abandoned = &|| worker.is_abandoned();
        let areas = self.fused.areas(firings.end - firings.start).into_iter();
        let mut areas: Vec<_> =
            areas.map(|bytes| scratch.split_off_mut(..bytes).expect("enough scratch")).collect();
        let [locals, state_before, gathered @ ..] = areas.as_mut_slice() else { unreachable!() };
        let state_before = &mut state_before[..state.len()];

        for start in firings.clone().step_by(*chunk as usize).take_while(|_| !abandoned()) {
            let (done, count) = (start - firings.start, (firings.end - start).min(*chunk));
            let reads = reads.iter().zip(gathered.iter_mut()).enumerate().map(|(port, (window, spare))| {
                let first = window.name.tokens.start + done * rates.pops[port];
                let tokens = first..first + rates.tokens_read(port, count) as u64;
                contiguous(window, tokens, shapes.reads[port].bytes(), spare)
            });
            let reads: Vec<&[u8]> = reads.collect();
            let writes = writes.iter_mut().enumerate().map(|(port, write)| {
                let firing_bytes = rates.pushes[port] as usize * shapes.writes[port].bytes();
                &mut write[done as usize * firing_bytes..][..count as usize * firing_bytes]
            });
            let mut writes: Vec<&mut [u8]> = writes.collect();
            self.partial_writes.iter().for_each(|&port| writes[port].fill(0));
            if self.can_fault {
                state_before.copy_from_slice(state);
            }
            let memory = Memory { reads: &reads, writes: &mut writes, tables: &self.tables, state, locals };
            match self.code.run(start..start + count, memory, abandoned) {
                Ok(()) => {}
                Err(Interruption::Abandoned) => break,
                Err(Interruption::Fault) => {
                    return self.find_fault(start..start + count, &reads, state_before, abandoned);
                }
            }
        }
        Ok(())
    }
}

/// Some tokens of a window: where they lie if they lie together, and otherwise gathered into `spare`.
fn contiguous<'a>(
    window: &'a Window<'_>,
    tokens: Range<u64>,
    token_bytes: usize,
    spare: &'a mut [u8],
) -> &'a [u8] {
    let name = Name { tokens, ..window.name.clone() };
    let bytes = name.token_count() as usize * token_bytes;
    match window.parts.iter().find(|part| part.name.region == name.region && part.name.contains(&name)) {
        Some(part) => {
            &part.bytes[(name.tokens.start - part.name.tokens.start) as usize * token_bytes..][..bytes]
        }
        None => {
            gather(window.parts, &name, &mut spare[..bytes]);
            &spare[..bytes]
        }
    }
}

impl Compiled {
    /// Compiled code knows only that some lane failed, and it takes lanes in an order of its own. So the
    /// interpreter does the same firings again, and the fault is the reference's by construction.
    fn find_fault(
        &self,
        firings: Range<u64>,
        reads: &[&[u8]],
        state: &mut [u8],
        abandoned: &dyn Fn() -> bool,
    ) -> Result<(), Fault> {
        let last = self.fused.members.len() - 1;
        let mut wanted = firings.clone().take_while(|_| !abandoned());
        let fault = wanted.find_map(|firing| {
            self.replay(last, firing, firing - firings.start, reads, state, abandoned).err()
        });
        if abandoned() {
            Ok(())
        } else {
            Err(fault.expect("compiled code faults only where the interpreter does"))
        }
    }

    /// Interprets one firing of a member, which is its firing number `turn` among those that `reads` serve.
    fn replay(
        &self,
        index: usize,
        firing: u64,
        turn: u64,
        reads: &[&[u8]],
        state: &mut [u8],
        abandoned: &dyn Fn() -> bool,
    ) -> Result<Vec<u8>, Fault> {
        let members = &self.fused.members;
        let Member { name, written, shapes, pops, peeks, pushes, .. } = &members[index];
        let mut fed = vec![];
        if let Some(before) = index.checked_sub(1) {
            let times = members[before].times;
            for inner in 0..times {
                fed.extend(self.replay(
                    before,
                    firing * times + inner,
                    turn * times + inner,
                    reads,
                    state,
                    abandoned,
                )?);
                if abandoned() {
                    return Ok(vec![]);
                }
            }
        }
        let reads = shapes.reads.iter().enumerate().map(|(port, shape)| {
            let from =
                if index == 0 { &reads[port][(turn * pops[port]) as usize * shape.bytes()..] } else { &fed };
            Tokens { shape, bytes: &from[..peeks[port] as usize * shape.bytes()] }
        });
        let tables = &self.tables[members[..index].iter().map(|member| member.shapes.tables.len()).sum()..];
        let tables = shapes.tables.iter().zip(tables).map(|(shape, bytes)| Tokens { shape, bytes });
        let made =
            shapes.writes.iter().zip(pushes).map(|(shape, &push)| vec![0; push as usize * shape.bytes()]);
        let mut made: Vec<Vec<u8>> = made.collect();
        let writes = shapes.writes.iter().zip(&mut made).map(|(shape, bytes)| TokensMut { shape, bytes });
        let fired = written.fire(Firing {
            index: firing,
            reads: &reads.collect::<Vec<_>>(),
            writes: &mut writes.collect::<Vec<_>>(),
            state: shapes.state.as_ref().map(|shape| TokensMut { shape, bytes: state }),
            tables: &tables.collect::<Vec<_>>(),
            abandoned,
        });
        fired.map(|()| made.swap_remove(0)).map_err(|fault| Fault { stage: name.clone(), ..fault })
    }
}
