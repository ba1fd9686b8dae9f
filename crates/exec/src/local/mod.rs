//! Runs a whole program on the threads of one process, in bounded memory however long the input.

mod agenda;

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use retune_compiler::{Bounds, Compiled, Layout, Machines, Proposal, Style, least_tile, segments};
use retune_graph::{Graph, Name, Part, Position, Slice, StageId};

use crate::workshop::lock;
use crate::{Scratch, Stopped, Tables, Workshop};
use agenda::{Agenda, Job};

/// Several frames make one unit only up to this much input and output, and while every thread still gets some units.
const MAX_UNIT_BYTES: f64 = (8 << 20) as f64;
const MIN_UNITS_PER_THREAD: usize = 8;
/// A kernel that reads a large table for each batch may ask for longer units, up to the size of the longest default frame.
const MAX_BATCH_BYTES: f64 = (256 << 20) as f64;

/// A plan with its kernels, which are kept from one call to the next.
pub struct Local {
    plan: Compiled,
    workshop: Workshop,
    threads: usize,
    unwanted: Arc<AtomicBool>,
}

/// The part of a run to compute.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// In a sequential graph the start is a whole number of frames.
    pub positions: Range<Position>,
    /// The length of each input, or `u64::MAX` if it has no end.
    pub ends: Vec<u64>,
    /// [`Graph::carry`] at the start. Empty at position zero.
    pub carry: Vec<Part>,
}

#[derive(Debug, thiserror::Error)]
pub enum LocalError<E> {
    /// From the caller's own input or output.
    #[error(transparent)]
    Caller(E),
    #[error(transparent)]
    Stopped(#[from] Stopped),
    #[error("a program with state can start only at a whole frame, and from all that is carried there")]
    Start,
}

impl Stretch {
    /// All of inputs with these lengths.
    pub fn whole(graph: &Graph, ends: Vec<u64>) -> Stretch {
        let inputs = graph.inputs.iter().zip(&ends).filter(|(_, end)| **end > 0);
        let last = inputs.map(|(input, end)| graph.position_of(input.stream, end - 1).0).max().unwrap_or(0);
        Stretch { positions: Position(0)..Position(last.saturating_add(1)), ends, carry: Vec::new() }
    }
}

impl Local {
    /// Plans for `threads` as for that many nodes with endless memory and a free network.
    pub fn new(graph: Arc<Graph>, threads: usize) -> Local {
        Local::with_doublings(graph, threads, 0)
    }

    /// For a stretch that starts at zero. Nobody waits for single outputs, so small frames are taken several at a time.
    pub fn for_whole(graph: Arc<Graph>, threads: usize, stretch: &Stretch) -> Local {
        let endpoints = graph.inputs.iter().chain(&graph.outputs).map(|endpoint| &graph[endpoint.stream]);
        let bytes: f64 =
            endpoints.map(|it| it.shape.bytes() as f64 * it.rate.count as f64 / it.rate.per as f64).sum();
        let units = if threads > 1 { MIN_UNITS_PER_THREAD * threads } else { 1 };
        let span = (MAX_UNIT_BYTES / bytes).min(stretch.positions.end.0 as f64 / units as f64);
        let batch = best_batch(&graph, &Vec::from_iter(graph.planned_stages()));
        let batch = batch.min(stretch.positions.end.0 / threads.max(1) as u64);
        let span = span.max((MAX_BATCH_BYTES / bytes).min(batch as f64));
        let doublings = (span / graph.frame as f64).log2().max(0.0) as i8;
        Local::with_doublings(graph, threads, doublings)
    }

    /// A unit is a frame, doubled so many times, as far as the graph allows.
    fn with_doublings(graph: Arc<Graph>, threads: usize, doublings: i8) -> Local {
        let mut machines = Machines::alike(threads.max(1));
        machines.prices.ingest = 0.0;
        machines.nodes.iter_mut().for_each(|node| node.memory_bytes = u64::MAX);
        let mut choices = Style { doublings, ..Layout::Dealt.into() }.choices(&graph, &machines);
        if !graph.is_sequential() {
            // A style stops at the interval between snapshots, which only state needs.
            for piece in &mut choices.pieces {
                piece.span = graph.frame << doublings;
                piece.tile = piece.tile.max(best_batch(&graph, &piece.stages).min(piece.span));
            }
        }
        let proposal = Proposal::new(&graph, &choices, &machines).expect("any graph can be dealt");
        Local::with_plan(proposal.compiled, threads)
    }

    /// The plan's nodes are ignored: any thread runs any task.
    pub fn with_plan(plan: Compiled, threads: usize) -> Local {
        Local { plan, workshop: Workshop::default(), threads: threads.max(1), unwanted: Arc::default() }
    }

    /// Makes a run end with [`Stopped::Abandoned`] soon after another thread sets the flag.
    pub fn abandoned_by(self, unwanted: Arc<AtomicBool>) -> Local {
        Local { unwanted, ..self }
    }

    pub fn plan(&self) -> &Compiled {
        &self.plan
    }

    /// Gives `output` the whole tokens of each output that lie in the stretch, in order, with the output's
    /// index, and returns the carry at the end. `input` is called on all threads, and returns a part that
    /// contains the name.
    pub fn run<E: Send>(
        &self,
        stretch: &Stretch,
        tables: &dyn Tables,
        input: impl Fn(&Name) -> Result<Part, E> + Sync,
        mut output: impl FnMut(usize, Part) -> Result<(), E>,
    ) -> Result<Vec<Part>, LocalError<E>> {
        let graph = &*self.plan.graph;
        let ends = stretch
            .ends
            .iter()
            .enumerate()
            .map(|(input, &end)| end.min(graph.input_before(input, stretch.positions.end)));
        let bounds = Bounds { floor: stretch.positions.start, ends: ends.collect() };
        let mut agenda = Agenda::new(&self.plan, bounds, stretch, self.threads).ok_or(LocalError::Start)?;

        let stop = AtomicBool::new(false);
        let (send_job, jobs) = mpsc::channel::<Job>();
        let (send_result, results) = mpsc::channel();
        let jobs = Mutex::new(jobs);
        let work = |send_result: mpsc::Sender<_>| {
            let mut scratch = Scratch::default();
            let mut attempt = |Job { task, inputs, mut given }: Job| {
                for name in &inputs {
                    given.push(input(name).map_err(LocalError::Caller)?);
                }
                let abandoned = || stop.load(Ordering::Relaxed) || self.unwanted.load(Ordering::Relaxed);
                let made = self.workshop.run(&self.plan, &task, &given, tables, &mut scratch, &abandoned)?;
                Ok::<_, LocalError<E>>((task, made))
            };
            let next = || lock(&jobs).recv().ok().filter(|_| !stop.load(Ordering::Relaxed));
            while let Some(job) = next() {
                // A panic travels to the calling thread, which would otherwise wait for ever.
                let _ = send_result.send(panic::catch_unwind(AssertUnwindSafe(|| attempt(job))));
            }
        };
        thread::scope(|scope| {
            for send_result in vec![send_result; self.threads] {
                scope.spawn(|| work(send_result));
            }
            let mut running = 0;
            let mut direct = move || loop {
                // Each thread has a job in hand for when it ends one, so that none waits while output is written.
                while running < 2 * self.threads
                    && let Some(job) = agenda.next_job()
                {
                    send_job.send(job).expect("the threads' end outlives this one");
                    running += 1;
                }
                if let Some(outputs) = agenda.next_outputs() {
                    outputs
                        .into_iter()
                        .try_for_each(|(index, part)| output(index, part))
                        .map_err(LocalError::Caller)?;
                } else if running == 0 {
                    return Ok(agenda.carry());
                } else {
                    let mut results = results
                        .iter()
                        .map(|result| result.unwrap_or_else(|cause| panic::resume_unwind(cause)));
                    let (task, made) = match results.next().expect("threads end only when jobs do") {
                        Err(error) => return Err(earliest(error, results.take(running - 1))),
                        Ok(done) => done,
                    };
                    agenda.finish(&task, made);
                    running -= 1;
                }
            };
            let carry = direct();
            stop.store(true, Ordering::Relaxed);
            carry
        })
    }
}

/// The fewest positions with which all kernels of these stages reach their speed.
fn best_batch(graph: &Graph, stages: &[StageId]) -> u64 {
    least_tile(graph, &segments(graph, stages, &Slice::default(), &[]))
}

/// After a fault, waits for the jobs still running. One of them may be slower to meet an earlier fault.
fn earliest<T, E>(
    first: LocalError<E>,
    others: impl Iterator<Item = Result<T, LocalError<E>>>,
) -> LocalError<E> {
    let LocalError::Stopped(Stopped::Fault(mut fault)) = first else { return first };
    for other in others {
        match other {
            Err(LocalError::Stopped(Stopped::Fault(other))) if other.position < fault.position => {
                fault = other
            }
            _ => {}
        }
    }
    Stopped::Fault(fault).into()
}
