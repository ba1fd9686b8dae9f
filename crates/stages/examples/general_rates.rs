//! Nanoseconds for each input number in some general stages: fired one step at a time, and as a kernel.
//!
//! `cargo run --release -p retune-stages --example general_rates`

use std::hint::black_box;
use std::time::Instant;

use retune_buffer::Buffer;
use retune_formats::Noise;
use retune_graph::{Batch, Chain, Firing, Name, Part, Program, Slice, StageId, Tokens, TokensMut, Window};

const STAGES: &[(&str, &str)] = &[
    ("f32", "kind = 'scale', by = 3"),
    ("i16", "kind = 'cast', type = 'f32'"),
    ("f32", "kind = 'decimate', by = 2"),
    ("f32", "kind = 'smooth', weight = 0.1"),
    ("f32", "kind = 'fir', taps = 64"),
    ("cf32", "kind = 'fir', taps = 64, decimate = 8"),
    ("cf32", "kind = 'resample', up = 3, down = 2"),
    ("f32[a=64]", "kind = 'fir', taps = 64, decimate = 8"),
    ("f32[a=64, b=64]", "kind = 'sum', axis = 'a'"),
];

fn main() {
    for (token, stage) in STAGES {
        let rounds = [(); 3].map(|()| measure(token, stage));
        println!("{token:16} {stage:40} (plain, kernel) {rounds:.2?}");
    }
}

fn measure(token: &str, stage: &str) -> (f64, f64) {
    let text = format!("inputs.x = '{token}'\nstages.y = {{ from = 'x', {stage} }}\noutputs.y = 'y'");
    let loaded = retune_stages::load_program(Program { text, ..Program::default() }).unwrap();
    let (graph, tables, stage) = (&loaded.graph, loaded.tables().unwrap(), &loaded.graph.stages[0]);
    let (read, write) = (&stage.reads[0], &stage.writes[0]);
    let (from, to) = (&graph[read.stream].shape, &graph[write.stream].shape);
    let recipe = stage.op.recipe(&Chain { graph, stages: &[StageId(0)], slice: &Slice::default() }).unwrap();
    let (kernel, firings) = (recipe.build(&tables), recipe.best_batch());

    let name =
        Name { stream: read.stream, tokens: 0..(firings - 1) * read.pop + read.peek, region: from.whole() };
    let bytes = Noise::new(1, 0).make(from, name.tokens.clone(), &name.region).into();
    let parts = [Part { name: name.clone(), bytes }];
    let mut result = vec![0; (firings * write.push) as usize * to.bytes()];
    let mut state = vec![0; stage.state.map_or(0, |state| graph[state].shape.bytes())];
    let mut scratch = Buffer::new(recipe.scratch_bytes(firings));
    let numbers = (firings * read.pop) as usize * from.bytes() / from.elem.real().bytes();

    let tables: Vec<_> =
        graph.tables.iter().zip(&tables).map(|(it, bytes)| Tokens { shape: &it.shape, bytes }).collect();
    let plain = time(numbers, || {
        for (index, bytes) in result.chunks_mut(write.push as usize * to.bytes()).enumerate() {
            let window = &parts[0].bytes[index * read.pop as usize * from.bytes()..]
                [..read.peek as usize * from.bytes()];
            let (reads, writes) =
                (&[Tokens { shape: from, bytes: window }], &mut [TokensMut { shape: to, bytes }]);
            let state =
                stage.state.map(|stream| TokensMut { shape: &graph[stream].shape, bytes: &mut state });
            stage
                .op
                .fire(Firing {
                    index: index as u64,
                    reads,
                    writes,
                    state,
                    tables: &tables,
                    abandoned: &|| false,
                })
                .unwrap();
        }
    });
    let batched = time(numbers, || {
        let (reads, writes) = (&[Window::new(name.clone(), &parts)], &mut [&mut result[..]]);
        let (state, scratch) = (&mut state[..], &mut scratch[..]);
        kernel
            .run(black_box(Batch { firings: 0..firings, reads, writes, state, scratch, worker: &|| false }))
            .unwrap();
    });
    (plain, batched)
}

fn time(numbers: usize, mut work: impl FnMut()) -> f64 {
    let (start, repeats) = (Instant::now(), (2_000_000 / numbers).max(1));
    (0..repeats).for_each(|_| work());
    start.elapsed().as_secs_f64() * 1e9 / (repeats * numbers) as f64
}
