//! Times written stages that have yet to run. Counting their instructions can be wrong by several times either way.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use retune_graph::{Batch, Chain, Graph, Name, Part, Recipe, Shape, Slice, StageId, Window};

use crate::compiling::MAX_LOOP_BYTES;
use crate::kernel::Fused;
use crate::written::Written;

/// A stage is timed on a slice that touches no more than this, and on about so many seconds of work, by its own claim.
const MAX_BYTES: usize = 4 << 20;
const BATCH_SECONDS: f64 = 2e-3;
/// The quickest of so many batches counts, since other work can only hold one up.
const BATCHES: usize = 5;
/// For one stage, and for all.
const STAGE_TIMEOUT: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);
const ALIGNMENT: usize = 64;

/// For each written stage among these, the time that its kernel takes on this core over the time that it claims.
/// One is left out if it is too large or too slow to time, or if it faults on made-up numbers.
pub fn time_written(graph: &Graph, stages: &[StageId]) -> BTreeMap<StageId, f64> {
    let began = Instant::now();
    let in_time = stages.iter().take_while(|_| began.elapsed() < TIMEOUT);
    in_time.filter_map(|&stage| Some((stage, time(graph, stage)?))).collect()
}

fn time(graph: &Graph, id: StageId) -> Option<f64> {
    let stage = &graph[id];
    let written = Written::of(stage).filter(|it| it.compiling_bytes <= MAX_LOOP_BYTES)?;
    let slice = small_slice(graph, id, &written.independent)?;
    let recipe = Fused::longest(&Chain { graph, stages: &[id], slice: &slice });
    let fits = (MAX_BYTES / touched_bytes(graph, id, &slice)) as u64;
    let firings = 0..((BATCH_SECONDS / recipe.seconds()) as u64).clamp(1, fits);
    let bytes = |shape: &Shape, tokens: u64| shape.sliced(&slice).bytes() * tokens as usize;

    let parts = Vec::from_iter(stage.reads.iter().map(|read| {
        let shape = &graph[read.stream].shape;
        let name = Name { stream: read.stream, tokens: read.items(&firings), region: shape.region(&slice) };
        [Part { bytes: made_up(bytes(shape, name.token_count())), name }]
    }));
    let reads = &Vec::from_iter(parts.iter().map(|parts| Window::new(parts[0].name.clone(), parts)));
    let tables = Vec::from_iter(stage.tables.iter().map(|&table| made_up(bytes(&graph[table].shape, 1))));
    let kernel = recipe.build(&tables);
    let made = stage.writes.iter().map(|it| vec![0; bytes(&graph[it.stream].shape, it.push * firings.end)]);
    let mut made = Vec::from_iter(made);
    let mut state = vec![0; stage.state.map_or(0, |state| bytes(&graph[state].shape, 1))];
    let mut scratch = vec![0; recipe.scratch_bytes(firings.end) + ALIGNMENT];
    let aligned = scratch.as_ptr().align_offset(ALIGNMENT);

    let (began, mut quickest) = (Instant::now(), None::<Duration>);
    let worker = &|| began.elapsed() > STAGE_TIMEOUT;
    for _ in 0..BATCHES {
        let writes = &mut Vec::from_iter(made.iter_mut().map(Vec::as_mut_slice));
        let (state, scratch, start) = (&mut state[..], &mut scratch[aligned..], Instant::now());
        kernel.run(Batch { firings: firings.clone(), reads, writes, state, scratch, worker }).ok()?;
        if worker() {
            break;
        }
        quickest = quickest.into_iter().chain([start.elapsed()]).min();
    }
    Some(quickest?.as_secs_f64() / (firings.end as f64 * recipe.seconds())).filter(|ratio| ratio.is_normal())
}

/// Halves the independent axes, outermost first, until a firing fits.
fn small_slice(graph: &Graph, id: StageId, independent: &[String]) -> Option<Slice> {
    let mut slice = Slice::default();
    for axis in
        graph[graph[id].writes[0].stream].shape.axes.iter().filter(|it| independent.contains(&it.name))
    {
        let mut len = axis.len;
        while len > 1 && touched_bytes(graph, id, &slice) > MAX_BYTES {
            len /= 2;
            slice.0.insert(axis.name.clone(), 0..len);
        }
    }
    (touched_bytes(graph, id, &slice) <= MAX_BYTES).then_some(slice)
}

/// In one firing.
fn touched_bytes(graph: &Graph, id: StageId, slice: &Slice) -> usize {
    let stage = &graph[id];
    let reads = stage.reads.iter().map(|it| (&graph[it.stream].shape, it.peek));
    let writes = stage.writes.iter().map(|it| (&graph[it.stream].shape, it.push));
    let kept = stage.tables.iter().map(|&it| &graph[it].shape).chain(stage.state.map(|it| &graph[it].shape));
    let all = reads.chain(writes).chain(kept.map(|shape| (shape, 1)));
    all.fold(1, |sum, (shape, count)| {
        sum.saturating_add(shape.sliced(slice).bytes().saturating_mul(count as usize))
    })
}

/// Bytes that are ordinary numbers of either sign in every element type, and so take both sides of most branches.
fn made_up(len: usize) -> Bytes {
    (0..len as u64).map(|at| 0x3c | (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8 & 0x83).collect()
}
