//! Times written stages against the same loops in C, a chain fused against unfused, and compilation.
//!
//! Data is new at each run and fits the second cache, so that memory does not hide the code. Alternatives take
//! turns, and each round reports its quickest pass.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rand::Rng;
use retune_compiler::{Compiled, Crew, Layout, Machines, NodeId, Piece, Plan, Proposal, Shard, Style, Team};
use retune_exec::{Local, Stretch, Workshop};
use retune_graph::{
    Batch, Chain, Elem, Graph, Name, Part, Program, Shape, Slice, StageId, TableVersion, Window,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ROUNDS: usize = 5;
const REPEATS: usize = 200;
const INPUT_BYTES: usize = 512 << 10;

/// Each stage, what it reads, and whether C must give the same bits. Its elementary functions differ a little.
const LOOPS: [(&str, &str, bool); 12] = [
    ("detect", "ci8[channel=1024]", true),
    ("rotate", "cf32[channel=1024]", true),
    ("fir", "f32", true),
    ("baseline", "f32[channel=1024]", true),
    ("biquad", "f32", true),
    ("demodulate", "cf32", false),
    ("waves", "f32[channel=1024]", false),
    ("waves64", "f64[channel=1024]", false),
    ("median", "f32[channel=1024]", true),
    ("histogram", "u8", true),
    ("hash", "u64[channel=1024]", true),
    ("peak", "f64[channel=1024]", true),
];

fn main() -> Result<()> {
    against_c()?;
    fused_against_unfused()?;
    compile_times()
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn chain(token: &str, functions: &[&str]) -> Result<Graph> {
    let mut text = format!("[inputs]\ns0 = \"{token}\"\n[outputs]\ny = \"s{}\"\n", functions.len());
    for (at, function) in functions.iter().enumerate() {
        text += &format!("[stages.s{}]\nkind = \"stages.py:{function}\"\nfrom = \"s{at}\"\n", at + 1);
        text += if ["rotate", "fir"].contains(function) { "t = 0\n" } else { "" };
    }
    let file = in_repository("bench/written/chain.toml").display().to_string();
    Ok(retune_stages::load_program(Program { file, text, ..Program::default() })?.graph)
}

fn noise(shape: &Shape, tokens: usize) -> Bytes {
    let (mut rng, bytes) = (rand::rng(), shape.bytes() * tokens);
    match shape.elem.real() {
        Elem::F32 => (0..bytes / 4).flat_map(|_| rng.random_range(-30f32..30.0).to_le_bytes()).collect(),
        Elem::F64 => (0..bytes / 8).flat_map(|_| rng.random_range(-30f64..30.0).to_le_bytes()).collect(),
        _ => (0..bytes).map(|_| rng.random::<u8>()).collect(),
    }
}

fn input(graph: &Graph, bytes: usize) -> Part {
    let stream = graph.inputs[0].stream;
    let (shape, tokens) = (&graph[stream].shape, bytes / graph[stream].shape.bytes());
    Part {
        name: Name { stream, tokens: 0..tokens as u64, region: shape.whole() },
        bytes: noise(shape, tokens),
    }
}

fn quickest(repeats: usize, mut pass: impl FnMut()) -> f64 {
    let seconds = (0..repeats).map(|_| (Instant::now(), pass()).0.elapsed().as_secs_f64());
    seconds.fold(f64::INFINITY, f64::min)
}

fn spread(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    format!("{:6.2} ({:.2} to {:.2})", values[values.len() / 2], values[0], values[values.len() - 1])
}

/// Runs some stages of a chain as one kernel, and returns what they write and the seconds that they take.
fn time_kernel(graph: &Graph, stages: &[StageId], from: &Part, tables: &[Bytes]) -> (Part, f64) {
    let (first, last) = (&graph[stages[0]], &graph[stages[stages.len() - 1]]);
    let recipe = first.op.recipe(&Chain { graph, stages, slice: &Slice::default() }).expect("a recipe");
    assert_eq!(recipe.stages(), stages.len());
    let firings = (from.name.tokens.end - first.reads[0].peek) / first.reads[0].pop + 1;
    let (kernel, stream) = (recipe.build(tables), last.writes[0].stream);
    let name = Name { stream, tokens: 0..firings, region: graph[stream].shape.whole() };
    let (mut made, mut scratch) = (vec![0; graph.bytes(&name)], vec![0; recipe.scratch_bytes(firings)]);
    let mut state = vec![0; last.state.map_or(0, |state| graph[state].shape.bytes())];
    let reads = &[Window::new(from.name.clone(), std::slice::from_ref(from))];
    let mut pass = |made: &mut [u8]| {
        let (state, scratch) = (&mut state, &mut scratch);
        let batch =
            Batch { firings: 0..firings, reads, writes: &mut [made], state, scratch, worker: &|| false };
        kernel.run(batch).expect("no fault");
    };
    pass(&mut made);
    (Part { name, bytes: made.clone().into() }, quickest(REPEATS, || pass(&mut made)))
}

fn against_c() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [binary, x, t, y] = ["loops", "x", "t", "y"].map(|name| folder.path().join(name));
    let mut gcc = Command::new("gcc");
    gcc.args(["-O2", "-ffp-contract=off"]).arg(in_repository("bench/written/loops.c")).args(["-lm", "-o"]);
    assert!(gcc.arg(&binary).status()?.success());
    println!("speed over that of gcc -O2: median (range) of {ROUNDS} rounds");
    for (function, token, is_exact) in LOOPS {
        let graph = chain(token, &[function])?;
        let from = input(&graph, INPUT_BYTES);
        let tables: Vec<Bytes> = graph.tables.iter().map(|table| noise(&table.shape, 1)).collect();
        std::fs::write(&x, &from.bytes)?;
        std::fs::write(&t, tables.concat())?;
        let round = |_| -> Result<f64> {
            let (made, seconds) = time_kernel(&graph, &[StageId(0)], &from, &tables);
            let counts = [made.name.tokens.end.to_string(), REPEATS.to_string()];
            let printed =
                Command::new(&binary).arg(function).args(counts).args([&x, &t, &y]).output()?.stdout;
            let theirs = std::fs::read(&y)?;
            assert!(
                if is_exact { theirs == made.bytes } else { are_close(&theirs, &made.bytes) },
                "{function} differs"
            );
            Ok(String::from_utf8(printed)?.trim().parse::<f64>()? / seconds)
        };
        println!("  {function:<12}{}", spread((0..ROUNDS).map(round).collect::<Result<_>>()?));
    }
    Ok(())
}

fn are_close(a: &[u8], b: &[u8]) -> bool {
    let pairs = a.as_chunks().0.iter().zip(b.as_chunks().0);
    a.len() == b.len()
        && pairs.map(|(&a, &b)| f32::from_le_bytes(a) - f32::from_le_bytes(b)).all(|gap| gap.abs() < 1e-5)
}

fn ten_small_stages() -> Result<Graph> {
    chain("f32[channel=1024]", &["scale", "offset", "rectify", "square", "limit"].repeat(2))
}

fn fused_against_unfused() -> Result<()> {
    let graph = Arc::new(ten_small_stages()?);
    let stages: Vec<StageId> = (0..graph.stages.len()).map(StageId).collect();
    println!("ten small stages, unfused time over fused time");
    for bytes in [16 << 10, INPUT_BYTES] {
        let from = input(&graph, bytes);
        let round = |_| {
            let (fused, seconds) = time_kernel(&graph, &stages, &from, &[]);
            let (unfused, total) = stages.chunks(1).fold((from.clone(), 0.0), |(from, total), stage| {
                let (made, seconds) = time_kernel(&graph, stage, &from, &[]);
                (made, total + seconds)
            });
            assert!(fused == unfused);
            total / seconds
        };
        println!(
            "  ten kernels, tiles of {:3} KiB {}",
            bytes >> 10,
            spread((0..ROUNDS).map(round).collect())
        );
    }

    let from = input(&graph, 64 << 20);
    let stretch = Stretch::whole(&graph, vec![from.name.tokens.end]);
    let time_plan = |stages_in_a_piece: usize| -> Result<(Vec<u8>, f64)> {
        let crew = Crew::Teams(vec![Team {
            share: 1,
            shards: vec![Shard { slice: Slice::default(), nodes: vec![NodeId(0)] }],
        }]);
        let piece = |stages: &[StageId]| Piece {
            stages: stages.to_vec(),
            span: graph.frame,
            tile: 32,
            crew: crew.clone(),
        };
        let plan = Plan { pieces: stages.chunks(stages_in_a_piece).map(piece).collect() };
        let (local, tables) =
            (Local::with_plan(Compiled::new(graph.clone(), plan)?, 1), Vec::<Vec<TableVersion>>::new());
        let run = |take: &mut dyn FnMut(Part)| {
            let give = |_, part| Ok::<(), ()>(()).map(|()| take(part));
            local.run(&stretch, &tables, |_| Ok(from.clone()), give).expect("no fault");
        };
        let mut output = vec![];
        run(&mut |part| output.extend(part.bytes));
        Ok((output, quickest(5, || run(&mut drop))))
    };
    let round = |_| -> Result<f64> {
        let (fused, unfused) = (time_plan(10)?, time_plan(1)?);
        assert!(fused.0 == unfused.0);
        Ok(unfused.1 / fused.1)
    };
    println!("  ten pieces, 64 MiB, one thread {}", spread((0..ROUNDS).map(round).collect::<Result<_>>()?));
    Ok(())
}

/// From source text to every kernel of one shard of every piece, for 4 nodes.
fn compile_times() -> Result<()> {
    println!("milliseconds to check a program and compile a plan's pieces");
    for name in ["ten stages", "fm", "resample", "reverb", "kurtosis", "correlator"] {
        // Laying out the full 256 MiB of weights is not compilation, and would hide it.
        let defines = || (name == "kurtosis").then(|| ("beams".to_owned(), "1".to_owned()));
        let load = || retune_stages::load(in_repository(&format!("programs/{name}.toml")), defines());
        let check = || if name == "ten stages" { ten_small_stages() } else { Ok(load()?.graph) };
        let tables = if name == "ten stages" { vec![] } else { load()?.table_versions()? };
        let round = |_| -> Result<f64> {
            let (start, machines) = (Instant::now(), Machines::alike(4));
            let graph = Arc::new(check()?);
            let choices = Style::from(Layout::Dealt).choices(&graph, &machines);
            let (plan, workshop) =
                (Proposal::new(&graph, &choices, &machines)?.compiled, Workshop::default());
            for (piece, Piece { crew, .. }) in plan.plan.pieces.iter().enumerate() {
                let slice = crew.teams().first().map(|team| team.shards[0].slice.clone()).unwrap_or_default();
                workshop.prepare(&plan, piece, &slice, &tables)?;
            }
            assert!(workshop.kernels() > 0);
            Ok(start.elapsed().as_secs_f64() * 1e3)
        };
        println!("  {name:<12}{}", spread((0..ROUNDS).map(round).collect::<Result<_>>()?));
    }
    Ok(())
}
