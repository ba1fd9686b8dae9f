//! The speed of each variant of the burst search's kernels on one core, in processor time, from memory to memory.
//!
//! `cargo run --release -p retune-stages --example burst -- [PARAMETER=VALUE]...`, with those of `programs/scores.toml`.

mod timing;

use bytes::Bytes;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_buffer::Buffer;
use retune_graph::{Batch, Chain, Contents, Name, Part, Program, Slice, StageId, Window};
use retune_stages::chain::Variant;

fn main() {
    let settings =
        std::env::args().skip(1).filter_map(|it| it.split_once('=').map(|(a, b)| (a.into(), b.into())));
    let text = include_str!("../../../programs/scores.toml").into();
    let program = Program { text, defines: settings.collect(), ..Program::default() };
    let checked = program.check(&retune_stages::define).unwrap();
    let (graph, mut rng) = (checked.graph.as_written(), ChaCha8Rng::seed_from_u64(0));

    for stages in [&[StageId(4)][..], &[StageId(5), StageId(6)]] {
        let (first, last) = (&graph[stages[0]], &graph[stages[stages.len() - 1]]);
        let count = 256u64.div_ceil(last.reads[0].pop);
        let firings = 1000..1000 + count;
        let tokens =
            stages.iter().rev().fold(firings.clone(), |firings, &id| graph[id].reads[0].items(&firings));
        let (stream, write) = (first.reads[0].stream, &last.writes[0]);
        let name = Name { stream, tokens, region: graph[stream].shape.whole() };
        let mut input = Buffer::new(graph.bytes(&name));
        match first.state {
            Some(_) => bytemuck::cast_slice_mut(&mut input).fill_with(|| rng.random_range(800.0..1200f32)),
            None => bytemuck::cast_slice_mut(&mut input).fill_with(|| rng.random_range(-10..=10i8)),
        }
        let parts = [Part { name: name.clone(), bytes: input.freeze() }];
        let Contents::Generated(table) = &checked.contents[first.tables[0].0] else {
            panic!("a table's file")
        };
        let mut output = Buffer::zeroed(graph[write.stream].shape.bytes() * (count * write.push) as usize);
        let mut state = Buffer::zeroed(first.state.map_or(0, |state| graph[state].shape.bytes()));

        for variant in Variant::supported() {
            let recipe = variant.recipe(&Chain { graph, stages, slice: &Slice::default() }).unwrap();
            let (kernel, mut scratch) =
                (recipe.build(&[Bytes::from(table())]), Buffer::new(recipe.scratch_bytes(count)));
            let seconds = timing::median_seconds(|| {
                let (reads, writes) = (&[Window::new(name.clone(), &parts)], &mut [&mut output[..]]);
                let (firings, state, scratch) = (firings.clone(), &mut state[..], &mut scratch[..]);
                kernel.run(Batch { firings, reads, writes, state, scratch, worker: &|| false }).unwrap();
            });
            println!(
                "{:10} to {:6} {:9} {:8.0} beam-spectra/s, {:.2} times the estimated time",
                first.name,
                last.name,
                variant.name(),
                (count * last.reads[0].pop) as f64 * name.region.0[0].len() as f64 / seconds,
                seconds / recipe.seconds() / count as f64
            );
        }
    }
}
