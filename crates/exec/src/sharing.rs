//! How several cores share one task.
//!
//! A kernel with long tiles shares each of them out itself. Otherwise a task without state is cut along time into
//! portions, and each core runs one at a time as a small task of its own. A task that allows neither keeps to one core.

use std::sync::Mutex;

use retune_buffer::Buffer;
use retune_compiler::{Compiled, Segment, Task, segments};
use retune_graph::{Name, Part, Position, Worker, share_tiles};

use crate::Stopped;
use crate::schedule::Scratch;
use crate::workshop::lock;

/// With several portions for each core, the cores finish at nearly the same time.
const PORTIONS_PER_CORE: u64 = 4;

/// Each portion computes the history of its inner streams again. That may add this much to the task.
const MAX_REPEATED: f64 = 0.05;

/// How many cores a task keeps busy, given how many are worth using for so many seconds of work.
pub fn width(plan: &Compiled, task: &Task, cores_for: impl Fn(f64) -> usize) -> usize {
    let estimate = Estimate::new(plan, task);
    match estimate.portions(&cores_for) {
        Some((cores, portions)) => cores.min(portions.len()),
        // Rounded down, unless very little is missing. Another task then fills the gaps.
        None => (estimate.speedup_by_kernels(&cores_for) + 0.2) as usize,
    }
}

/// Calls `run` for the whole task, or for its portions on several cores.
pub(crate) fn run(
    plan: &Compiled,
    task: &Task,
    scratch: &mut Scratch,
    worker: &dyn Worker,
    run: impl Fn(&Task, &mut Scratch, &dyn Worker) -> Result<Vec<Part>, Stopped> + Sync,
) -> Result<Vec<Part>, Stopped> {
    let has_company = worker.cores_for(f64::INFINITY) > 1;
    let portions = || Estimate::new(plan, task).portions(&|seconds| worker.cores_for(seconds));
    let Some((cores, portions)) = has_company.then(portions).flatten() else {
        return run(task, scratch, worker);
    };

    let mut buffers = Vec::from_iter(task.makes.iter().map(|name| Buffer::new(plan.graph.bytes(name))));
    let mut unfilled = Vec::from_iter(buffers.iter_mut().map(|buffer| &mut buffer[..]));
    let tiles = portions.iter().enumerate().map(|(index, portion)| {
        let place = |name: &Name| {
            let made = task.makes.iter().position(|all| all.stream == name.stream)?;
            unfilled[made].split_off_mut(..plan.graph.bytes(name))
        };
        let places: Option<Vec<_>> = portion.makes.iter().map(place).collect();
        (index, portion, places.expect("portions make what their task makes, in order"))
    });
    let (own_scratch, failures) = (Mutex::new(Some(scratch)), Mutex::new(Vec::new()));
    share_tiles(worker, cores, tiles, |worker, tiles| {
        let mut spare = Scratch::default();
        let scratch = lock(&own_scratch).take().unwrap_or(&mut spare);
        // Portions before a failure have all been taken, and one of them may yet meet an earlier fault.
        while lock(&failures).is_empty()
            && let Some((index, portion, places)) = tiles.next()
        {
            match run(portion, scratch, worker) {
                Ok(parts) => {
                    places.into_iter().zip(parts).for_each(|(to, part)| to.copy_from_slice(&part.bytes))
                }
                Err(stopped) => lock(&failures).push((index, stopped)),
            }
        }
    });
    if let Some((_, stopped)) = lock(&failures).drain(..).min_by_key(|(index, _)| *index) {
        return Err(stopped);
    }
    let made = task.makes.iter().zip(buffers);
    Ok(made.map(|(name, buffer)| Part { name: name.clone(), bytes: buffer.freeze() }).collect())
}

/// Where a task's time goes, by the guesses of its kernels.
struct Estimate<'a> {
    plan: &'a Compiled,
    task: &'a Task,
    segments: Vec<Segment>,
}

impl<'a> Estimate<'a> {
    fn new(plan: &'a Compiled, task: &'a Task) -> Estimate<'a> {
        let stages = &plan.plan.pieces[task.id.piece].stages;
        Estimate { plan, task, segments: segments(&plan.graph, stages, &task.slice, &[]) }
    }

    /// The cores to use and the portions for them, if that beats leaving it to the kernels.
    fn portions(&self, cores_for: &dyn Fn(f64) -> usize) -> Option<(usize, Vec<Task>)> {
        let (task, tile) = (self.task, self.plan.plan.pieces[self.task.id.piece].tile);
        let (start, end) = (task.positions.start.0, task.positions.end.0);
        let (tiles, cores) = ((end - start).div_ceil(tile), cores_for(self.seconds(task)));
        // A kernel's tiles need no second set of its buffers, so they win unless they are much slower.
        let by_kernels = self.speedup_by_kernels(cores_for);
        let counts =
            std::iter::successors(Some(tiles.min(PORTIONS_PER_CORE * cores as u64)), |n| Some(n / 2));
        let mut counts = counts.take_while(|&count| count.min(cores as u64) as f64 > 1.3 * by_kernels);
        counts.find_map(|count| {
            let edge = |index: u64| Position(end.min(start + tiles * index / count * tile));
            let portions = (0..count).map(|index| self.plan.portion(task, edge(index)..edge(index + 1)));
            let portions: Vec<Task> = portions.collect::<Option<_>>()?;
            let seconds: f64 = portions.iter().map(|portion| self.seconds(portion)).sum();
            (seconds <= (1.0 + MAX_REPEATED) * self.seconds(task)).then_some((cores, portions))
        })
    }

    /// Amdahl's law, for the kernels that share out their tiles.
    fn speedup_by_kernels(&self, cores_for: &dyn Fn(f64) -> usize) -> f64 {
        let piece = &self.plan.plan.pieces[self.task.id.piece];
        let shared = self.segments.iter().map(|segment| {
            let speedup = segment.recipe.as_ref().map_or(1.0, |recipe| {
                let firings = segment.firings_in(&self.plan.graph, piece.tile.min(piece.span));
                recipe.speedup(firings, cores_for)
            });
            self.segment_seconds(segment, self.task) / speedup
        });
        // A task with nothing to do gives NaN, which `max` passes over.
        (self.seconds(self.task) / shared.sum::<f64>()).max(1.0)
    }

    fn seconds(&self, task: &Task) -> f64 {
        self.segments.iter().map(|segment| self.segment_seconds(segment, task)).sum()
    }

    fn segment_seconds(&self, segment: &Segment, task: &Task) -> f64 {
        let graph = &*self.plan.graph;
        let each = segment.recipe.as_ref().map(|recipe| recipe.seconds());
        let firings = self.plan.firings(task, segment.last());
        (firings.end - firings.start) as f64 * each.unwrap_or_else(|| graph[segment.last()].op.seconds())
    }
}
