//! Differential fuzzing: compiled code against the interpreter, for bits, state and faults.
//! `RETUNE_FUZZ=FIRST..END` chooses other seeds.

use bytes::Bytes;
use rand::Rng;
use retune_graph::{Elem, Shape, Slice};

use crate::generator::Generator;
use crate::rig::{Rig, chain};

/// Stages of these seeds have many lanes, and loop over many tokens.
const FIRST_WITH_LONG_LOOPS: u64 = 1 << 20;

/// Small numbers, awkward ones, and any bits at all, NaNs with payloads included.
fn noise(generator: &mut Generator, shape: &Shape, tokens: usize) -> Bytes {
    let part = shape.elem.real();
    let parts = (0..shape.bytes() * tokens / part.bytes()).flat_map(|_| {
        let small = generator.rng.random_range(-9..10);
        let float = match generator.rng.random_range(0..8) {
            0 => generator.pick(&[f64::NAN, -f64::NAN, f64::INFINITY, -0.0, 1e-40, 2147483648.0, -3e9, 1e19]),
            _ => small as f64 * generator.pick(&[0.5, 0.37, 41.3]),
        };
        let bits: u64 = match (generator.rng.random_range(0..10), part) {
            (0 | 1, _) => generator.rng.random(),
            (_, Elem::F32) => (float as f32).to_bits().into(),
            (_, Elem::F64) => float.to_bits(),
            (2, _) => 1 << (part.bytes() * 8 - 1),
            _ => small as u64,
        };
        bits.to_le_bytes().into_iter().take(part.bytes())
    });
    parts.collect()
}

/// Returns whether the program faulted.
fn compare(seed: u64) -> bool {
    let mut generator = Generator::new(seed);
    let lanes = [("a", generator.pick(&[1, 2, 5, 17])), ("b", generator.pick(&[3, 4, 7, 13, 16, 37]))];
    generator.has_long_loops = seed >= FIRST_WITH_LONG_LOOPS;
    let lanes = if generator.has_long_loops { [("a", lanes[0].1.min(2)), ("b", 128)] } else { lanes };
    let (lanes, k) = (&lanes[generator.pick(&[0, 1, 1, 2])..], generator.rng.random_range(1..4));
    let names = &["f", "g", "h"][..if generator.has_long_loops { 1 } else { generator.pick(&[1, 1, 2, 3]) }];
    let has_state = names.len() == 1 && !generator.has_long_loops && generator.rng.random();
    let mut ports = vec![generator.port(lanes, k)];
    let (mut pushed, mut turns, mut first) = (1, 1, [0; 2]);
    for (at, name) in names.iter().enumerate() {
        let (times, push) = (generator.pick(&[1, 1, 2, 3]), generator.pick(&[1, 1, 2]));
        let pop = if generator.has_long_loops { 16 } else { pushed * times };
        let peek = if at == 0 { pop + generator.pick(&[0, 0, 2]) } else { pop };
        (first, turns) = if at == 0 { ([pop, peek], 1) } else { (first, turns * times) };
        ports.push(generator.port(lanes, k));
        generator.stage(name, [&ports[at], &ports[at + 1]], [pop, peek, push], k, has_state);
        pushed = push;
    }
    let axes: Vec<String> = ports[0].axes.iter().map(|(name, len)| format!("{name}={len}")).collect();
    let token =
        if axes.is_empty() { ports[0].ty.into() } else { format!("{}[{}]", ports[0].ty, axes.join(", ")) };
    let source = generator.source.clone();
    let graph = chain(&token, &source, names, "t = \"STAGE.npy\"\n");
    let graph = graph.unwrap_or_else(|error| panic!("seed {seed}: {}", error.render()));

    let most = if lanes.is_empty() {
        70
    } else if generator.has_long_loops {
        3
    } else {
        20
    };
    let tokens = (generator.rng.random_range(1..most) * turns - 1) * first[0] + first[1];
    let input = noise(&mut generator, &graph[graph.inputs[0].stream].shape, tokens);
    let tables = graph.tables.iter().map(|table| noise(&mut generator, &table.shape, 1)).collect();
    let rig = Rig { graph, input, tables };
    let expected = rig.interpreted();
    assert!(
        rig.compiled(&Slice::default(), generator.pick(&[1, 6, 100])) == expected,
        "seed {seed}:\n{source}"
    );
    if let Ok(expected) = &expected {
        let ranges = lanes
            .iter()
            .map(|&(name, len)| (name.into(), generator.rng.random_range(0..len.div_ceil(2))..len));
        let slice = Slice(ranges.collect());
        assert!(
            rig.compiled(&slice, 9) == Ok(rig.sliced(expected, &slice)),
            "seed {seed}, {slice:?}:\n{source}"
        );
    }
    expected.is_err()
}

#[test]
fn compiled_code_agrees_with_the_interpreter() {
    let seeds = std::env::var("RETUNE_FUZZ").unwrap_or("0..400".into());
    let (first, end) = seeds.split_once("..").expect("RETUNE_FUZZ=FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let faults: usize = std::thread::scope(|scope| {
        let share = |thread| seeds.clone().skip(thread).step_by(4);
        let threads = [0, 1, 2, 3].map(share).map(|seeds| {
            scope.spawn(|| {
                seeds
                    .filter(|&seed| {
                        compare(seed) | (seed % 2 == 0 && compare(FIRST_WITH_LONG_LOOPS + seed / 2))
                    })
                    .count()
            })
        });
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    let count = seeds.count();
    println!("{count} programs, of which {faults} faulted");
    assert!(count < 100 || (count / 50..count / 2).contains(&faults), "both outcomes should be common");
}

/// The compiler sets all of such a write without zeroing it first, and the rig fills writes with rubbish.
#[test]
fn writes_that_a_loop_passes_over_agree_with_the_interpreter() {
    let bodies = [
        "for t in range(64): y[t] = x[t] * x[0]",
        "if x[0] < x[1]:\n        for t in range(64): y[t] = x[t]",
        "if x[0] < x[1]:\n        for t in range(63): y[t] = x[t] * x[0] + 1",
        "for t in range(64):\n        if x[t] > 0: y[t] = x[t] / 4",
        "for t in range(64): y[t] += x[t]",
        "for t in range(64): y[t // 2] = x[t]",
        "if x[0] < 0: return\n    for t in range(64): y[t] = x[t] * x[0] + 1",
    ];
    for body in bodies {
        let source =
            format!("@stage\ndef f(x: Read(f32[...], pop=64), y: Write(f32[...], push=64)):\n    {body}\n");
        let graph = chain("f32[a=5, b=128]", &source, &["f"], "").unwrap();
        let input = noise(&mut Generator::new(0), &graph[graph.inputs[0].stream].shape, 128);
        let rig = Rig { graph, input, tables: vec![] };
        assert!(rig.compiled(&Slice::default(), 2) == rig.interpreted(), "{body}");
    }
}

/// Damaged source must give an error or a working stage, never a panic.
#[test]
fn damaged_source_never_panics() {
    for seed in 0..1500 {
        let mut generator = Generator::new(seed);
        let port = crate::generator::Port { ty: "f32", axes: vec![("b", 5)] };
        generator.stage("f", [&port, &port], [1, 2, 1], 2, true);
        let source = generator.source.clone();
        let mut words: Vec<&str> = source.split_inclusive(|c: char| !c.is_alphanumeric()).collect();
        let at = generator.rng.random_range(0..words.len());
        let alike: Vec<&str> =
            words.iter().copied().filter(|word| word.chars().last() == words[at].chars().last()).collect();
        words[at] = generator.pick(&alike);
        let Ok(graph) = chain("f32[b=5]", &words.concat(), &["f"], "t = \"t.npy\"\n") else { continue };
        if seed.is_multiple_of(4) {
            let input = noise(&mut generator, &graph[graph.inputs[0].stream].shape, 6);
            let tables = graph.tables.iter().map(|table| noise(&mut generator, &table.shape, 1)).collect();
            let rig = Rig { graph, input, tables };
            assert!(rig.compiled(&Slice::default(), 4) == rig.interpreted(), "seed {seed}");
        }
    }
}

/// A process chooses its instruction set once, so each of the others needs a process of its own.
#[test]
fn every_instruction_set_gives_the_same_bits() {
    for kernels in ["avx2", "portable"] {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output = command
            .env(retune_lang::KERNELS_VARIABLE, kernels)
            .arg("_with_the_interpreter")
            .output()
            .unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        assert!(printed.contains("ok. 3 passed"), "{kernels}: {printed}");
    }
}
