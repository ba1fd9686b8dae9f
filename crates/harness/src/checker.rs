//! Works out, from the seed alone, what the consumers should have got.
//!
//! Every frame is run compiled, in this one process. That shares kernels with the cluster, so some frames
//! are also run by the plain reference: a seeded sample, and those on both sides of each cut and update.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, anyhow};
use rand::Rng;
use rayon::prelude::*;
use retune_exec::{Local, Stretch};
use retune_graph::{Name, Part, Position, Stream, TableVersion};
use retune_reference::Interpreter;

use crate::digester::Digester;
use crate::job::Job;
use crate::outside::cores::Cores;
use crate::outside::usage::available_memory;
use crate::progress::{Observer, Progress};
use crate::record::{Digest, Entry, Event, Log};
use crate::scenario::dice;
use crate::timetable::{Clock, unix_now};
use crate::trial::Trial;

/// How many frames the seed picks for the plain reference.
const SAMPLE: usize = 8;

pub struct Checker<'a> {
    pub trial: &'a Trial,
    /// How many to check, from the first on.
    pub frames: u64,
    /// Where the cuts and the updates are found.
    pub record: &'a [Entry],
}

/// One of several checkers' share of the work, written `3/8` and counted from zero.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: u64,
    count: u64,
}

/// A frame for the plain reference, and the state that it starts from.
type Spot = (u64, Vec<Part>);

impl Checker<'_> {
    /// Writes the digests to a record in `folder`.
    pub fn run(&self, share: Share, cores: &Cores, folder: &Path, observer: &Observer) -> Result<()> {
        let job = &self.trial.job;
        let log = Log::open(folder, format_args!("checker{}", share.index), Clock::starting_at(unix_now()))?;
        let frames = match share {
            // State cannot be skipped, so it all falls to the first.
            Share { index, .. } if job.graph().is_sequential() => 0..if index == 0 { self.frames } else { 0 },
            Share { index, count } => self.frames * index / count..self.frames * (index + 1) / count,
        };
        let tables = self.tables()?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.0.len()).build()?;
        pool.broadcast(|_| cores.enter()).into_iter().collect::<Result<()>>()?;
        pool.install(|| {
            let spots = self.run_compiled(frames, &tables, &log, observer)?;
            observer.tell(Progress::Heading("checking some against the plain reference".into()));
            let done = AtomicU64::new(0);
            let check = |spot| {
                observer.check_for_interruption()?;
                self.run_plain(spot, &tables, &log)?;
                let done = done.fetch_add(1, Ordering::Relaxed) + 1;
                observer.tell(Progress::Checking { done, total: spots.len() as u64 });
                Ok(())
            };
            let mut rounds = spots.chunks(self.plain_at_once(spots.len()));
            rounds.try_for_each(|round| round.par_iter().with_max_len(1).try_for_each(check))
        })
    }

    /// The plain reference keeps a whole frame of every stream, which with many beams is gigabytes.
    fn plain_at_once(&self, spots: usize) -> usize {
        let graph = self.trial.job.graph();
        let tokens = |stream: &Stream| (graph.frame * stream.rate.count).div_ceil(stream.rate.per) as usize;
        let frame: usize = graph.streams.iter().map(|stream| tokens(stream) * stream.shape.bytes()).sum();
        // Its buffers grow by doubling.
        let fits = available_memory().map_or(usize::MAX, |bytes| bytes * 2 / 3 / (2 * frame).max(1));
        if fits < rayon::current_num_threads() { fits.max(1) } else { spots.max(1) }
    }

    /// With each update where the cluster said that it would be.
    fn tables(&self) -> Result<Vec<Vec<TableVersion>>> {
        let mut tables = self.trial.program()?.table_versions()?;
        for entry in self.record {
            let Event::Updated { number, from, .. } = entry.event else { continue };
            let (table, bytes) = self.trial.update(number)?;
            let versions = &mut tables[table.0];
            versions.retain(|version| version.from != Position(from));
            versions.push(TableVersion::new(Position(from), bytes));
            versions.sort_by_key(|version| version.from);
        }
        Ok(tables)
    }

    fn spots(&self) -> BTreeSet<u64> {
        let job = &self.trial.job;
        let mut rng = dice(self.trial.seed, "plain reference");
        let last = self.frames.min(self.trial.frames()).max(1);
        // Each stands for the next frame that gives a consumer anything, as most frames of a long integration do not.
        let sample = (0..SAMPLE).map(|_| rng.random_range(0..last)).zip(job.consumers.iter().cycle());
        let sample = sample.map(|(frame, tap)| job.frame_of(tap, job.tokens_in(tap, frame).start));
        let cuts = self.record.iter().filter_map(|entry| match entry.event {
            Event::Epoch { cut, .. } | Event::Updated { from: cut, .. } => Some(cut),
            _ => None,
        });
        let beside = cuts.flat_map(|cut| {
            job.consumers.iter().flat_map(move |tap| {
                let first_new = job.tokens_before(tap, cut.min(self.trial.end()));
                [first_new.saturating_sub(1), first_new].map(|token| job.frame_of(tap, token))
            })
        });
        sample.chain(beside).collect()
    }

    fn run_compiled(
        &self,
        frames: Range<u64>,
        tables: &Vec<Vec<TableVersion>>,
        log: &Log,
        observer: &Observer,
    ) -> Result<Vec<Spot>> {
        let (job, graph) = (&*self.trial.job, self.trial.job.graph());
        let local = Local::new(Arc::new(graph.clone()), rayon::current_num_threads());
        let mut digesters = self.digesters(frames.start);
        let mut take = |output: usize, part: Part| {
            let reached = graph.position_of(part.name.stream, part.name.tokens.start).0 / graph.frame;
            observer
                .tell(Progress::Checking { done: reached - frames.start, total: frames.end - frames.start });
            digest(&mut digesters, job, output, &part).for_each(|it| log.note(Event::Expected(it)));
            observer.check_for_interruption()
        };
        let mut run = |span: Range<u64>, carry: Vec<Part>| {
            if span.is_empty() {
                return Ok(carry);
            }
            let positions = Position(span.start * graph.frame)..Position(span.end * graph.frame);
            let stretch = Stretch { positions, ends: graph.open_ends(), carry };
            let input = |name: &Name| Ok(Part { name: name.clone(), bytes: self.trial.samples(name) });
            local.run(&stretch, tables, input, &mut take).map_err(|error| anyhow!("{error}"))
        };
        let (mut spots, mut next, mut carry) = (vec![], frames.start, vec![]);
        for &frame in self.spots().range(frames.clone()) {
            if graph.is_sequential() {
                carry = run(std::mem::replace(&mut next, frame)..frame, carry)?;
            }
            spots.push((frame, carry.clone()));
        }
        run(next..frames.end, carry).map(|_| spots)
    }

    fn run_plain(&self, (frame, carry): &Spot, tables: &[Vec<TableVersion>], log: &Log) -> Result<()> {
        let (job, graph) = (&*self.trial.job, self.trial.job.graph());
        let [start, end] = [*frame, frame + 1].map(|frame| job.front(frame * graph.frame));
        let mut interpreter = if *frame == 0 {
            Interpreter::new(graph, tables)
        } else {
            Interpreter::resume(graph, tables, &start, carry)
        };
        let whole = |stream, tokens| Name { stream, tokens, region: graph[stream].shape.whole() };
        for (index, input) in graph.inputs.iter().enumerate() {
            let name = whole(input.stream, interpreter.fed(index)..end.inputs[index]);
            interpreter.feed(index, &self.trial.samples(&name));
        }
        interpreter.run().context("the plain reference failed")?;
        let mut digesters = self.digesters(*frame);
        for (index, output) in graph.outputs.iter().enumerate() {
            let (first, bytes) = (interpreter.taken(index), interpreter.take(index).into());
            let part = Part { name: whole(output.stream, first..interpreter.taken(index)), bytes };
            digest(&mut digesters, job, index, &part).for_each(|it| log.note(Event::Plain(it)));
        }
        Ok(())
    }

    fn digesters(&self, frame: u64) -> Vec<Digester<'_>> {
        let job = &self.trial.job;
        let taps = job.consumers.iter().enumerate();
        taps.map(|(consumer, tap)| Digester::new(job, consumer, job.tokens_in(tap, frame).start)).collect()
    }
}

/// Gives each consumer of an output its slice of `part`.
fn digest(digesters: &mut [Digester], job: &Job, output: usize, part: &Part) -> impl Iterator<Item = Digest> {
    let theirs = digesters.iter_mut().zip(&job.consumers).filter(move |(_, tap)| tap.endpoint == output);
    let theirs = theirs.filter(|_| !part.bytes.is_empty());
    theirs.flat_map(|(digester, tap)| {
        digester.add(&part.extract(&job.name(tap, part.name.tokens.clone())).bytes)
    })
}

impl Default for Share {
    fn default() -> Share {
        Share { index: 0, count: 1 }
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let share = numbers.map(|(index, count)| Share { index, count });
        share.filter(|share| share.index < share.count).ok_or("write a share as 3/8, counting from 0")
    }
}
