//! A task's input. What arrived packed is opened first, unless the kernels that read it unpack it as they go.

use std::cell::LazyCell;
use std::sync::Mutex;

use retune_compiler::{Compiled, Task, segments};
use retune_graph::{Packed, Part, Worker, share_tiles};
use retune_packing::{strip_rows, unpack};

use crate::Stopped;
use crate::workshop::lock;

/// Roughly, for each byte.
const UNPACKING_SECONDS: f64 = 0.2e-9;

#[derive(Clone, Copy)]
pub(crate) struct Given<'a> {
    pub parts: &'a [Part],
    pub packed: &'a [Packed],
}

pub(crate) fn open(value: &Packed) -> Part {
    Part { name: value.name.clone(), bytes: unpack(&value.body, value.len, 0..value.len) }
}

/// Returns the values that it opened, and those that it left to the kernels.
pub(crate) fn open_for(
    plan: &Compiled,
    task: &Task,
    values: &[Packed],
    worker: &dyn Worker,
) -> Result<(Vec<Part>, Vec<Packed>), Stopped> {
    let graph = &*plan.graph;
    let segments =
        LazyCell::new(|| segments(graph, &plan.plan.pieces[task.id.piece].stages, &task.slice, &[]));
    let stays_packed = |value: &&Packed| {
        let readers = || {
            segments.iter().filter(|segment| {
                graph[segment.first()].reads.iter().any(|read| read.stream == value.name.stream)
            })
        };
        strip_rows(&value.body, value.len)
            .is_some_and(|row| row * value.name.token_count() as usize == value.len)
            && plan.piece_of(value.name.stream).is_none()
            && readers().all(|segment| segment.recipe.as_ref().is_some_and(|recipe| recipe.reads_strips()))
    };
    let (left, others): (Vec<_>, Vec<_>) = values.iter().partition(stays_packed);

    let work: usize =
        others.iter().filter(|value| value.body.len() != value.len).map(|value| value.len).sum();
    let parts = Mutex::new(Vec::new());
    share_tiles(
        worker,
        worker.cores_for(work as f64 * UNPACKING_SECONDS),
        others.iter(),
        |worker, values| {
            for value in values.take_while(|_| !worker.is_abandoned()) {
                let part = open(value);
                lock(&parts).push(part);
            }
        },
    );
    let parts = std::mem::take(&mut *lock(&parts));
    if parts.len() < others.len() {
        Err(Stopped::Abandoned)
    } else {
        Ok((parts, left.into_iter().cloned().collect()))
    }
}
