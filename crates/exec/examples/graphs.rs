//! Times graphs of many small stages, and written stages, against their twins in `bench/graphs/twins.c`.
//!
//! `cargo run --release -p retune-exec --example graphs -- [NAME]...`
//!
//! `RETUNE_KERNELS=avx2` holds both sides to AVX2.
//!
//! Ours is a whole run on one worker as `retune run` plans it, from input in memory, with the scheduler's own time.
//! Both sides are timed in processor seconds, take turns, get new noise in each round, and must give the same bits.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use retune_buffer::Buffer;
use retune_exec::{Local, Stretch};
use retune_graph::{Elem, Name, Part, Program, Shape};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ROUNDS: usize = 5;
const PASSES: usize = 3;
const INPUT_BYTES: usize = 16 << 20;
/// A timed pass goes over the input this many times, so that starting a run counts for little. twins.c does the same.
const LAPS: u64 = 8;

/// Its name, its input, how many times slower than C it may be, and what adds its stages and names its output.
type Benchmark = (&'static str, &'static str, f64, fn(&mut Stages) -> String);

const BENCHMARKS: [Benchmark; 17] = [
    ("one_pole", "f32", 2.0, |stages| feedback(stages, &[(1, "'scale', by = 0.5")])),
    ("two_pole", "f32", 2.0, |stages| {
        feedback(stages, &[(2, "'scale', by = -0.81"), (1, "'scale', by = 1.6")])
    }),
    ("soft_loop", "f32", 2.0, |stages| feedback(stages, &[(2, "'stages.py:soften'")])),
    ("analysis_bank", "f32", 1.25, analysis_bank),
    ("polyphase_bank", "f32", 1.25, polyphase_bank),
    ("subbands", "f32", 1.25, subbands),
    ("sort", "f32", 1.5, sort),
    ("hadamard", "f32", 1.5, hadamard),
    ("pipeline", "f32", 1.5, pipeline),
    ("smoothers", "f32", 1.5, smoothers),
    ("flag", "cf32[antenna=16, channel=64]", 1.5, |stages| stages.add("'stages.py:flag'", &["x"])),
    ("flag_by_rows", "cf32[antenna=16, channel=64]", 1.5, |stages| stages.add("'stages.py:flag'", &["x"])),
    ("kurtosis", "cf32[antenna=32, channel=1024]", 1.5, |stages| {
        stages.add("'../../programs/kurtosis.py:flag', spectra = 64", &["x"]) + ".clean"
    }),
    ("limit", "cf32[antenna=16, channel=64]", 1.5, |stages| stages.add("'stages.py:limit'", &["x"])),
    ("requantize", "cf32[antenna=16, channel=64]", 1.5, |stages| {
        stages.add("'stages.py:requantize'", &["x"])
    }),
    ("power", "ci8[antenna=16, channel=64]", 1.5, |stages| stages.add("'stages.py:power'", &["x"])),
    ("normalize", "f32[beam=16, channel=64]", 1.5, |stages| stages.add("'stages.py:normalize'", &["x"])),
];

#[derive(Default)]
struct Stages(Vec<String>);

impl Stages {
    /// `kind` may be followed by arguments. Returns the stage's name.
    fn add(&mut self, kind: &str, reads: &[impl AsRef<str>]) -> String {
        let quoted = |read: &str| if read.starts_with('{') { read.into() } else { format!("'{read}'") };
        let reads: Vec<String> = reads.iter().map(|read| quoted(read.as_ref())).collect();
        let name = format!("s{}", self.0.len());
        self.0.push(format!("{name} = {{ kind = {kind}, from = [{}] }}", reads.join(", ")));
        name
    }

    fn split(&mut self, ways: usize) -> Vec<String> {
        let split = self.add(&format!("'split', ways = {ways}"), &["x"]);
        (0..ways).map(|way| format!("{split}.{way}")).collect()
    }

    fn fir(&mut self, filter: usize, taps: usize, decimate: usize, read: &str) -> String {
        let coefficients: Vec<f64> = (0..taps).map(|tap| h(filter, tap).into()).collect();
        self.add(&format!("'fir', decimate = {decimate}, coefficients = {coefficients:?}"), &[read])
    }
}

fn h(filter: usize, tap: usize) -> f32 {
    (((filter * 7 + tap * 13) % 31) as f32 - 15.0) / 67.0
}

/// Adds to the input what each of these stages made of the sum, so many tokens ago.
fn feedback(stages: &mut Stages, paths: &[(usize, &str)]) -> String {
    let fed =
        paths.iter().zip(1..).map(|((delay, _), at)| format!("{{ stream = 's{at}', delay = {delay} }}"));
    let sum = stages.add("'add'", &Vec::from_iter(["x".to_owned()].into_iter().chain(fed)));
    paths.iter().for_each(|(_, kind)| _ = stages.add(kind, &[&sum]));
    sum
}

fn band(stages: &mut Stages, filter: usize, by: usize) -> String {
    let filtered = stages.fir(filter, 16, 1, "x");
    stages.add(&format!("'decimate', by = {by}"), &[filtered])
}

fn analysis_bank(stages: &mut Stages) -> String {
    let bands: Vec<String> = (0..8).map(|filter| band(stages, filter, 8)).collect();
    stages.add("'join'", &bands)
}

fn polyphase_bank(stages: &mut Stages) -> String {
    let phases = stages.split(4);
    let filtered: Vec<String> = (0..4).map(|filter| stages.fir(filter, 12, 2, &phases[filter])).collect();
    stages.add("'join'", &filtered)
}

fn subbands(stages: &mut Stages) -> String {
    let bands = (0..4).map(|filter| {
        let narrow = band(stages, filter, 4);
        let held = stages.add("'repeat', times = 4", &[narrow]);
        stages.fir(4 + filter, 16, 1, &held)
    });
    let bands: Vec<String> = bands.collect();
    stages.add("'add'", &bands)
}

/// Splits the input, pairs wire i with wire i ^ mask for each mask in turn, and joins the wires.
fn network(
    stages: &mut Stages,
    wires: usize,
    masks: &[usize],
    pair: fn(&mut Stages, [&str; 2]) -> [String; 2],
) -> String {
    let mut streams = stages.split(wires);
    for mask in masks {
        for wire in (0..wires).filter(|wire| wire ^ mask > *wire) {
            [streams[wire], streams[wire ^ mask]] = pair(stages, [&streams[wire], &streams[wire ^ mask]]);
        }
    }
    stages.add("'join'", &streams)
}

fn sort(stages: &mut Stages) -> String {
    network(stages, 16, &[1, 3, 1, 7, 2, 1, 15, 4, 2, 1], |stages, reads| {
        let exchange = stages.add("'stages.py:exchange'", &reads);
        ["low", "high"].map(|write| format!("{exchange}.{write}"))
    })
}

fn hadamard(stages: &mut Stages) -> String {
    network(stages, 64, &[1, 2, 4, 8, 16, 32], |stages, reads| {
        ["'add'", "'subtract'"].map(|kind| stages.add(kind, &reads))
    })
}

fn pipeline(stages: &mut Stages) -> String {
    (0..100).fold("x".into(), |read, at| {
        let scale =
            format!("'scale', by = {:?}, plus = {:?}", f64::from(1.0 + h(0, at)), f64::from(h(1, at)));
        [&scale, "'magnitude'", "'scale', by = -0.75"]
            .iter()
            .fold(read, |read, kind| stages.add(kind, &[read]))
    })
}

fn smoothers(stages: &mut Stages) -> String {
    (0..100).fold("x".into(), |read, at| {
        let smooth = stages.add("'smooth', weight = 0.5", &[read]);
        stages.add(&format!("'scale', by = {:?}", f64::from(1.0 + h(0, at))), &[smooth])
    })
}

fn in_bench(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/graphs").join(file)
}

/// Twice the input, so that any stretch of the endless laps lies within it.
fn noise(shape: &Shape) -> Bytes {
    let (mut rng, mut buffer) = (rand::rng(), Buffer::new(2 * INPUT_BYTES));
    match shape.elem.real() {
        Elem::F32 => buffer.as_chunks_mut().0.fill_with(|| rng.random_range(-1f32..1.0).to_le_bytes()),
        _ => rng.fill(&mut buffer[..]),
    }
    buffer.freeze()
}

fn processor_seconds() -> f64 {
    let now = clock_gettime(ClockId::ProcessCPUTime);
    now.tv_sec as f64 + 1e-9 * now.tv_nsec as f64
}

fn main() -> Result<()> {
    let (folder, wanted) = (tempfile::tempdir()?, Vec::from_iter(std::env::args().skip(1)));
    // Each run starts a thread, and each twin a process. On another core they would find other caches.
    let mut this_core = CpuSet::new();
    this_core.set(sched_getcpu());
    sched_setaffinity(None, &this_core)?;
    let mut gcc = Command::new("gcc");
    // The last two let it use vectors for roots and comparisons, and change no result.
    gcc.args(["-O3", "-march=native", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math"]);
    // gcc keeps to 256 bits on most processors unless it is told otherwise.
    gcc.arg(match std::env::var(retune_lang::KERNELS_VARIABLE).as_deref() {
        Ok("avx2" | "avx-vnni") => "-mno-avx512f",
        Ok("portable") => "-mno-avx",
        _ => "-mprefer-vector-width=512",
    });
    if !gcc.arg(in_bench("twins.c")).args(["-lm", "-o"]).arg(folder.path().join("twins")).status()?.success()
    {
        return Err("gcc failed".into());
    }
    println!(
        "graph           stages ns a token: C     ours   times slower (range of {ROUNDS})  target  in units of one frame"
    );
    let chosen = BENCHMARKS.iter().filter(|it| wanted.is_empty() || wanted.iter().any(|name| name == it.0));
    chosen.into_iter().try_for_each(|benchmark| compare(benchmark, folder.path()))
}

fn compare(&(name, token, target, add_stages): &Benchmark, folder: &Path) -> Result<()> {
    let mut stages = Stages::default();
    let output = add_stages(&mut stages);
    let text = format!("inputs.x = '{token}'\noutputs.y = '{output}'\n[stages]\n{}", stages.0.join("\n"));
    let file = in_bench("graph.toml").display().to_string();
    let loaded = retune_stages::load_program(Program { file, text, ..Program::default() })?;
    let (tables, graph) = (loaded.table_versions()?, Arc::new(loaded.graph));
    let shape = &graph[graph.inputs[0].stream].shape;
    let is_heavy = ["pipeline", "smoothers"].contains(&name);
    let tokens = (INPUT_BYTES / if is_heavy { 32 } else { 1 } / shape.bytes()) as u64;
    let stretch = Stretch::whole(&graph, vec![tokens]);
    let laps = Stretch::whole(&graph, vec![LAPS * tokens]);
    let locals = [Local::for_whole(graph.clone(), 1, &stretch), Local::new(graph.clone(), 1)];

    let mut rounds = vec![];
    for _ in 0..ROUNDS {
        let input = noise(shape);
        let read = |name: &Name| {
            let start = (name.tokens.start % tokens) as usize * shape.bytes();
            Ok(Part { name: name.clone(), bytes: input.slice(start..start + graph.bytes(name)) })
        };
        let [x, y] = ["x", "y"].map(|file| folder.join(file));
        std::fs::write(&x, &input[..INPUT_BYTES])?;
        let counts = [tokens.to_string(), PASSES.to_string()];
        let printed =
            Command::new(folder.join("twins")).arg(name).args(counts).args([&x, &y]).output()?.stdout;
        let (theirs, expected) = (String::from_utf8(printed)?.trim().parse::<f64>()?, std::fs::read(&y)?);
        let [ours, in_frames] = locals.each_ref().map(|local| {
            let pass = |stretch: &Stretch, take: &mut dyn FnMut(Part)| {
                let start = processor_seconds();
                let write = |_, part| {
                    take(part);
                    Ok::<_, ()>(())
                };
                local.run(stretch, &tables, read, write).expect("no stage faults");
                processor_seconds() - start
            };
            let mut made = vec![];
            pass(&stretch, &mut |part| made.extend_from_slice(&part.bytes));
            assert!(made == expected, "{name} differs from its twin");
            (0..PASSES).map(|_| pass(&laps, &mut drop) / LAPS as f64).fold(f64::INFINITY, f64::min)
        });
        rounds.push((ours / theirs, theirs, ours, in_frames / theirs));
    }
    rounds.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (ratio, theirs, ours, in_frames) = rounds[ROUNDS / 2];
    let [theirs, ours] = [theirs, ours].map(|seconds| seconds * 1e9 / tokens as f64);
    let (count, least, most) = (graph.stages.len(), rounds[0].0, rounds[ROUNDS - 1].0);
    println!(
        "{name:16}{count:6}{theirs:13.3}{ours:10.3}{ratio:10.2} ({least:.2} to {most:.2}){target:12.2}{in_frames:12.2}"
    );
    Ok(())
}
