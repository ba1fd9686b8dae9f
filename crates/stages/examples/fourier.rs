//! The speed of each variant of the kernel of `fft` on one core, in processor time. bench/fft.py sets it beside others.
//!
//! `cargo run --release -p retune-stages --example fourier -- POINTS [LINES [SIDE_BY_SIDE]]`

mod timing;

use retune_buffer::Buffer;
use retune_formats::Noise;
use retune_graph::{Batch, Chain, Name, Part, Program, Slice, StageId, Window};
use retune_stages::chain::Variant;

fn main() {
    let size = |index, usual: usize| std::env::args().nth(index).map_or(usual, |it| it.parse().unwrap());
    let (points, lines, beside) = (size(1, 1024), size(2, 1), size(3, 1));
    let text = format!(
        "inputs.x = 'cf32[line={lines}, sample={points}, beside={beside}]'\noutputs.y = 'fft'
        stages.fft = {{ from = 'x', axis = 'sample' }}"
    );
    let graph = &retune_stages::build(&Program { text, ..Program::default() }).unwrap();
    let (stream, shape) = (graph.inputs[0].stream, &graph[graph.inputs[0].stream].shape);
    let name = Name { stream, tokens: 0..1, region: shape.whole() };
    let bytes = Buffer::copy_of(&Noise::new(1, 0).make(shape, 0..1, &name.region)).freeze();
    let (parts, mut output) = ([Part { name: name.clone(), bytes }], Buffer::zeroed(shape.bytes()));
    let repeats = (1_usize << 23).div_ceil(shape.elements());

    for variant in Variant::supported().into_iter().filter(|it| it.name() != "portable") {
        let recipe =
            variant.recipe(&Chain { graph, stages: &[StageId(0)], slice: &Slice::default() }).unwrap();
        let (kernel, mut scratch) = (recipe.build(&[]), Buffer::new(recipe.scratch_bytes(1)));
        let reads = &[Window::new(name.clone(), &parts)];
        let all = timing::median_seconds(|| {
            for _ in 0..repeats {
                let (writes, scratch) = (&mut [&mut output[..]], &mut scratch[..]);
                let batch =
                    Batch { firings: 0..1, reads, writes, state: &mut [], scratch, worker: &|| false };
                kernel.run(batch).unwrap();
            }
        });
        let seconds = all / repeats as f64;
        println!(
            "{:9} {:5.2} ns a point, {:.2} times the estimated time",
            variant.name(),
            seconds / shape.elements() as f64 * 1e9,
            seconds / recipe.seconds()
        );
    }
}
