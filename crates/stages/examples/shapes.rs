//! Times the fused chain on one core as a node runs it: from packed blocks of Gaussian noise, with full-range weights.
//!
//! Each argument is a case, such as `width=3` or `antennas=64,beams=32,packed=0`. Besides the parameters of
//! `programs/kestrel.toml`, a case may set those in [`DEFAULTS`], or name another `program` that one kernel covers.
//! The data are the same in every run, so the digest
//! of the output must be the same for every build and every value of `RETUNE_KERNELS`.

use std::collections::BTreeMap;
use std::error::Error;

use bytes::Bytes;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_buffer::Buffer;
use retune_graph::*;
use retune_packing::{Packing, Strips, strip_rows};
use retune_stages::chain::Variant;
use rustix::time::{ClockId, clock_gettime};

/// The antennas of each source, whether blocks are packed, whether weights are full-range, and the noise's level.
const DEFAULTS: [(&str, usize); 5] = [("width", 3), ("packed", 1), ("full", 1), ("rms", 18), ("rounds", 7)];

/// Input for each round, which is more than a cache holds.
const ROUND_BYTES: usize = 128 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    println!("{:44} best median  digest", format!("{:?}, core-seconds a GB", Variant::in_use()));
    std::env::args().skip(1).try_for_each(|case| time(&case))
}

fn time(case: &str) -> Result<(), Box<dyn Error>> {
    let settings = case.split(',').map(|setting| setting.split_once('=').ok_or("a setting is NAME=VALUE"));
    let mut settings: BTreeMap<_, _> = settings.collect::<Result<_, _>>()?;
    let [width, packed, full, rms, rounds] =
        DEFAULTS.map(|(name, default)| settings.remove(name).map_or(Ok(default), str::parse));
    let text = std::fs::read_to_string(settings.remove("program").unwrap_or("programs/kestrel.toml"))?;
    let defines = settings.into_iter().map(|(name, value)| (name.into(), value.into())).collect();
    let loaded = retune_stages::load_complete(Program { text, defines, ..Program::default() })?;
    let (mut tables, graph, random) = (loaded.tables()?, &loaded.graph, &mut ChaCha8Rng::seed_from_u64(1));
    if let (1.., Some(table)) = (full?, tables.last_mut()) {
        let mut weights = vec![0; table.len()];
        random.fill_bytes(&mut weights);
        *table = weights.into();
    }
    let stages = Vec::from_iter((0..graph.stages.len()).map(StageId));
    let chain = Chain { graph, stages: &stages, slice: &Slice::default() };
    let recipe = Variant::in_use().recipe(&chain).ok_or("no kernel")?;

    if recipe.stages() < stages.len() {
        return Err("no one kernel covers this program".into());
    }
    let (stream, last) = (graph.inputs[0].stream, &graph.stages[stages.len() - 1]);
    let (shape, firings) = (&graph[stream].shape, recipe.best_batch().next_multiple_of(last.rate.count));
    let written = firings * last.writes[0].push;
    let second = graph.stages.iter().rev().fold(written..2 * written, |tokens, stage| {
        let push = stage.writes[0].push;
        stage.reads[0].items(&(tokens.start / push..tokens.end.div_ceil(push)))
    });
    let step = second.start;
    let batches = ROUND_BYTES.div_ceil(step as usize * shape.bytes()) as u64;
    let name = |batch, len| Name { stream, tokens: batch * step..batch * step + len, region: shape.whole() };
    let (noise, width, packs) = (noise(rms? as f32, random), width?, packed? != 0 && recipe.reads_strips());
    let blocks = Vec::from_iter(
        (0..=batches).map(|it| blocks(name(it, step), shape.elem, width, packs, &noise, random)),
    );

    let (kernel, mut scratch) = (recipe.build(&tables), Buffer::zeroed(recipe.scratch_bytes(firings)));
    let mut output = Buffer::zeroed(written as usize * graph[graph.outputs[0].stream].shape.bytes());
    let mut costs = Vec::new();
    for _ in 0..rounds? {
        let start = processor_seconds();
        for (batch, both) in (0..).zip(blocks.windows(2)) {
            let parts = &[&both[0].0[..], &both[1].0].concat();
            let packed = &[&both[0].1[..], &both[1].1].concat();
            let batch = Batch {
                firings: batch * firings..(batch + 1) * firings,
                reads: &[Window { name: name(batch, second.end - step), parts, packed }],
                writes: &mut [&mut output],
                state: &mut [],
                scratch: &mut scratch,
                worker: &|| false,
            };
            kernel.run(batch).expect("the chain has no faults");
        }
        costs.push((processor_seconds() - start) * 1e9 / ((batches * step) as usize * shape.bytes()) as f64);
    }
    costs.sort_by(f64::total_cmp);
    println!(
        "{case:42} {:6.3} {:6.3}  {:.6}",
        costs[0],
        costs[costs.len() / 2],
        blake3::hash(&output).to_hex()
    );
    Ok(())
}

fn noise(rms: f32, random: &mut impl Rng) -> Vec<u8> {
    let sample = |_| {
        let radius = (-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt();
        (rms * radius * (random.random::<f32>() * std::f32::consts::TAU).cos()).round() as i8 as u8
    };
    (0..1 << 20).map(sample).collect()
}

/// Each source's block of `all`, made of random stretches of `noise`.
fn blocks(
    all: Name,
    elem: Elem,
    width: usize,
    packs: bool,
    noise: &[u8],
    random: &mut impl Rng,
) -> (Vec<Part>, Vec<Packed>) {
    let (mut parts, mut packed) = (Vec::new(), Vec::new());
    for first in all.region.0[0].clone().step_by(width) {
        let (mut name, end) = (all.clone(), all.region.0[0].end.min(first + width));
        name.region.0[0] = first..end;
        let mut bytes = Buffer::new(elem.bytes() * name.elements());
        for stretch in bytes.chunks_mut(4099) {
            stretch.copy_from_slice(&noise[random.random_range(0..noise.len() - 4099)..][..stretch.len()]);
        }
        let (len, bytes): (_, Bytes) = (bytes.len(), bytes.freeze());
        let body = Packing::InStrips(Strips::of(2 * first..2 * end)).pack(&bytes);
        match packs && strip_rows(&body, len).is_some() {
            true => packed.push(Packed { name, len, body }),
            false => parts.push(Part { name, bytes }),
        }
    }
    (parts, packed)
}

fn processor_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
