//! Times a program on one thread and on many, in turn, on input in memory, and compares their outputs.
//!
//! `cargo run --release -p retune-exec --example threads -- programs/kestrel.toml 16`

use std::convert::Infallible;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Instant;

use retune_buffer::Buffer;
use retune_exec::{Local, Stretch};
use retune_formats::Noise;
use retune_graph::{Name, Part, Position};

const FRAMES_EACH: u64 = 12;
const ROUNDS: usize = 3;

/// Input repeats after this many frames, which is far more than any cache holds.
const DISTINCT_FRAMES: u64 = 32;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, program, threads] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a program with one input, and a number of threads".into());
    };
    let loaded = retune_stages::load(program, [])?;
    let (tables, graph) = (loaded.table_versions()?, Arc::new(loaded.graph));
    let shape = &graph[graph.inputs[0].stream].shape;
    let period = DISTINCT_FRAMES * graph.frame;
    let mut samples = Buffer::new(2 * period as usize * shape.bytes());
    let (first, again) = samples.split_at_mut(period as usize * shape.bytes());
    Noise::new(1, 0).fill(shape, 0, &shape.whole(), first);
    again.copy_from_slice(first);
    let samples = samples.freeze();
    let read = |name: &Name| {
        let name = Name { region: shape.whole(), ..name.clone() };
        let start = (name.tokens.start % period) as usize * shape.bytes();
        Ok::<_, Infallible>(Part { bytes: samples.slice(start..start + graph.bytes(&name)), name })
    };

    let measure = |local: &Local, frames: u64| {
        let stretch = Stretch {
            positions: Position(0)..Position((frames + 1) * graph.frame),
            ends: vec![u64::MAX],
            carry: vec![],
        };
        let (mut digest, start) = (DefaultHasher::new(), Instant::now());
        local.run(&stretch, &tables, read, |output, part| {
            if output == 0
                && graph.position_of(part.name.stream, part.name.tokens.start).0 < FRAMES_EACH * graph.frame
            {
                digest.write(&part.bytes);
            }
            Ok(())
        })?;
        let rate = (frames * graph.frame) as f64 * shape.bytes() as f64 / start.elapsed().as_secs_f64();
        Ok::<_, Box<dyn std::error::Error>>((rate / 1e6, digest.finish()))
    };
    let threads: u64 = threads.parse()?;
    let (one, many) = (Local::new(graph.clone(), 1), Local::new(graph.clone(), threads as usize));
    // Kernels are built, and pages touched, before the clock starts.
    measure(&one, 1)?;
    measure(&many, 2 * threads)?;
    for _ in 0..ROUNDS {
        let ((alone, expected), (together, got)) =
            (measure(&one, FRAMES_EACH)?, measure(&many, threads * FRAMES_EACH)?);
        assert_eq!(got, expected, "the outputs differ");
        println!(
            "1 thread {alone:.0} MB/s, {threads} threads {together:.0} MB/s: {:.1} times",
            together / alone
        );
    }
    Ok(())
}
