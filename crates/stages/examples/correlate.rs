//! The speed of each variant of the correlator's kernel on one core, in processor time, from memory to memory.
//!
//! `cargo run --release -p retune-stages --example correlate -- ANTENNAS CHANNELS INTEGRATE [EVERY]`

mod timing;

use retune_buffer::Buffer;
use retune_formats::Noise;
use retune_graph::{Batch, Chain, Name, Part, Program, Slice, StageId, Window};
use retune_stages::chain::Variant;

fn main() {
    let size = |index, usual: u64| std::env::args().nth(index).map_or(usual, |it| it.parse().unwrap());
    let (antennas, channels, integrate) = (size(1, 512), size(2, 1024), size(3, 256));
    let every = size(4, integrate);
    let text = format!(
        "inputs.x = 'ci8[antenna={antennas}, channel={channels}]'\noutputs.y = 'correlate'
        stages.correlate = {{ from = 'x', integrate = {integrate}, every = {every} }}"
    );
    let graph = retune_stages::build(&Program { text, ..Program::default() }).unwrap();
    let graph = graph.as_written();
    let (stream, sums) = (graph.inputs[0].stream, &graph[graph.outputs[0].stream].shape);
    let name = Name { stream, tokens: 0..every, region: graph[stream].shape.whole() };
    let bytes =
        Buffer::copy_of(&Noise::new(1, 0).make(&graph[stream].shape, 0..every, &name.region)).freeze();
    let (parts, mut output) = ([Part { name: name.clone(), bytes }], Buffer::zeroed(sums.bytes()));

    for variant in Variant::supported() {
        let recipe =
            variant.recipe(&Chain { graph, stages: &[StageId(0)], slice: &Slice::default() }).unwrap();
        let (kernel, mut scratch) = (recipe.build(&[]), Buffer::new(recipe.scratch_bytes(1)));
        let seconds = timing::median_seconds(|| {
            let (reads, writes) = (&[Window::new(name.clone(), &parts)], &mut [&mut output[..]]);
            let scratch = &mut scratch[..];
            kernel
                .run(Batch { firings: 0..1, reads, writes, state: &mut [], scratch, worker: &|| false })
                .unwrap();
        });
        let rate = |each: usize| each as f64 * integrate as f64 / seconds / 1e9;
        println!(
            "{:9} {:5.1} G complex multiply-adds/s, {:5.2} GB/s of input, {:.2} times the estimated time",
            variant.name(),
            rate(sums.elements()),
            rate(graph[stream].shape.bytes()),
            seconds / recipe.seconds()
        );
    }
}
