//! The general stages give the same bits under any slice, batch and scattering, on any bit pattern.
//! tests/programs/test_general_stages.py checks what those bits are.

use std::ops::Range;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_buffer::Buffer;
use retune_graph::{
    Batch, Chain, Elem, Graph, Name, Part, Position, Program, Shape, Slice, StageId, StreamId, TableVersion,
    Window,
};

/// One stage each, which reads `x[a=3, b=4]`, `y[b=4]`, `z[b=4, a=3]` or the scalar `s`. `r` is real.
pub const STAGES: &[&str] = &[
    r#"kind = "accumulate", from = "x""#,
    r#"kind = "add", from = ["y", "x", "z"]"#,
    r#"kind = "cast", from = "x""#,
    r#"kind = "clamp", from = "x", min = -3, max = 100"#,
    r#"kind = "conjugate", from = "x""#,
    r#"kind = "copy", from = "x""#,
    r#"kind = "decimate", from = "x", by = 3, phase = 2"#,
    r#"kind = "divide", from = ["x", "r"]"#,
    r#"kind = "fir", from = "s", coefficients = [1, -2, 3, 4, 5]"#,
    r#"kind = "fir", from = "y", decimate = 3, complex = true, coefficients = [[1, 2], [3, -4]]"#,
    r#"kind = "gain", from = "x""#,
    r#"kind = "imag", from = "x""#,
    r#"kind = "join", from = ["x", "x"], axis = "b""#,
    r#"kind = "join", from = ["y", "y", "y"], axis = "new""#,
    r#"kind = "join", from = ["s", "s"]"#,
    r#"kind = "magnitude", from = "x""#,
    r#"kind = "max", from = "x", axis = "a", over = 2"#,
    r#"kind = "maximum", from = ["x", "y"]"#,
    r#"kind = "mean", from = "x", axis = "b""#,
    r#"kind = "min", from = "s", over = 5"#,
    r#"kind = "minimum", from = ["x", "z"]"#,
    r#"kind = "multiply", from = ["r", "x", "y"]"#,
    r#"kind = "power", from = "x""#,
    r#"kind = "real", from = "x""#,
    r#"kind = "repeat", from = "y", times = 3"#,
    r#"kind = "resample", from = "y", up = 3, down = 2, taps = 7, coefficients = 3"#,
    r#"kind = "reshape", from = "x", axes = ["a=3", "c=2", "d=2"]"#,
    r#"kind = "scale", from = "x", by = -3, plus = 1"#,
    r#"kind = "select", from = "x", axis = "b", indices = [3, 0, 0]"#,
    r#"kind = "select", from = "x", axis = "a", index = 1"#,
    r#"kind = "smooth", from = "x", weight = 0.3"#,
    r#"kind = "split", from = "x", axis = "b", lengths = [1, 3]"#,
    r#"kind = "split", from = "x", lengths = [2, 1]"#,
    r#"kind = "stack", from = "y", axis = "t=3", step = 2"#,
    r#"kind = "subtract", from = ["x", "z"]"#,
    r#"kind = "sum", from = "x", over = 3"#,
    r#"kind = "sum", from = "x", axis = ["a", "b"]"#,
    r#"kind = "transpose", from = "x", axes = ["b", "a"]"#,
    r#"kind = "unstack", from = "x""#,
];

pub fn program(stage: &str, elem: Elem) -> Program {
    let inputs = [
        ("x", elem, "a=3, b=4"),
        ("y", elem, "b=4"),
        ("z", elem, "b=4, a=3"),
        ("s", elem, ""),
        ("r", elem.real(), "a=3"),
    ];
    let from = stage.split("from = ").nth(1).unwrap().split(" = ").next().unwrap();
    let inputs = inputs.iter().filter(|(name, ..)| from.contains(&format!("\"{name}\"")));
    let inputs: String = inputs.map(|(name, elem, axes)| format!("{name} = \"{elem}[{axes}]\"\n")).collect();
    let outputs =
        if stage.contains("split") { "first = \"it.0\"\nsecond = \"it.1\"" } else { "out = \"it\"" };
    let text = format!("[inputs]\n{inputs}\n[stages]\nit = {{ {stage} }}\n\n[outputs]\n{outputs}\n");
    Program { file: "stage.toml".into(), text, ..Program::default() }
}

#[test]
fn kernels_give_the_plain_bits_for_every_type() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for stage in STAGES {
        let types = Elem::ALL.iter().map(|elem| format!(", type = \"{elem}\"")).chain([String::new()]);
        let overflows = ["", ", overflow = \"wrap\"", ", overflow = \"saturate\""];
        let variants: Vec<String> =
            types.flat_map(|to| overflows.map(|overflow| format!("{stage}{to}{overflow}"))).collect();
        let programs = variants.iter().flat_map(|stage| Elem::ALL.map(|elem| program(stage, elem)));
        let graphs: Vec<_> =
            programs.filter_map(|program| Some((retune_stages::build(&program).ok()?, program))).collect();
        assert!(graphs.len() >= 5, "{stage} is valid for too few types");
        for (graph, program) in &graphs {
            assert!(kernel_agrees(graph, &mut rng), "{}", program.text);
        }
    }
}

/// Random bits, often with the patterns that trip arithmetic up: NaNs, infinities, zeros and extremes.
fn awkward(shape: &Shape, tokens: u64, rng: &mut impl Rng) -> Bytes {
    let size = shape.elem.real().bytes();
    let mut bytes = vec![0; shape.bytes() * tokens as usize];
    rng.fill(&mut bytes[..]);
    for part in bytes.chunks_mut(size) {
        if rng.random_bool(0.3) {
            part.fill(*[0, 0xff].choose(rng).unwrap());
            part[size.saturating_sub(2)] |= *[0, 0x80, 0xf0].choose(rng).unwrap();
            part[size - 1] = *[0, 0x7f, 0x80, 0xff, 0x3f].choose(rng).unwrap();
        }
    }
    bytes.into()
}

fn kernel_agrees(graph: &Graph, rng: &mut ChaCha8Rng) -> bool {
    const TOKENS: u64 = 30;
    let whole = |stream: StreamId, bytes: Bytes| {
        let shape = &graph[stream].shape;
        Part {
            name: Name { stream, tokens: 0..(bytes.len() / shape.bytes()) as u64, region: shape.whole() },
            bytes,
        }
    };
    let inputs: Vec<Bytes> =
        graph.inputs.iter().map(|input| awkward(&graph[input.stream].shape, TOKENS, rng)).collect();
    let tables: Vec<Bytes> = graph.tables.iter().map(|table| awkward(&table.shape, 1, rng)).collect();
    let versions: Vec<_> =
        tables.iter().map(|bytes| vec![TableVersion::new(Position(0), bytes.clone())]).collect();
    let expected = retune_reference::run(graph, &versions, &inputs).unwrap();

    let stage = &graph.stages[0];
    let axes =
        graph[stage.writes[0].stream].shape.axes.iter().filter(|axis| stage.independent.contains(&axis.name));
    let slice = Slice(axes.map(|axis| (axis.name.clone(), some_of(axis.len, rng))).collect());
    let name = |stream, tokens| Name { stream, tokens, region: graph[stream].shape.region(&slice) };
    let tables = graph.tables.iter().zip(tables).map(|(table, bytes)| {
        let name = |region| Name { stream: stage.reads[0].stream, tokens: 0..1, region };
        Part { name: name(table.shape.whole()), bytes }.extract(&name(table.shape.region(&slice))).bytes
    });
    let recipe = stage.op.recipe(&Chain { graph, stages: &[StageId(0)], slice: &slice }).unwrap();
    let kernel = recipe.build(&tables.collect::<Vec<_>>());
    let mut state = vec![0; stage.state.map_or(0, |state| graph.bytes(&name(state, 0..1)))];
    let parts = stage.reads.iter().map(|read| {
        let (all, cut) = (whole(read.stream, inputs[read.stream.0].clone()), rng.random_range(1..TOKENS));
        [0..cut, cut..TOKENS].map(|tokens| all.extract(&Name { tokens, ..all.name.clone() }))
    });
    let parts: Vec<[Part; 2]> = parts.collect();

    let (mut start, total) = (0, graph.front_given(vec![TOKENS; inputs.len()]).firings[0]);
    while start < total {
        let end = total.min(start + rng.random_range(1..9));
        let reads = stage.reads.iter().zip(&parts);
        let reads = reads.map(|(read, parts)| Window {
            packed: &[],
            name: name(read.stream, start * read.pop..(end - 1) * read.pop + read.peek),
            parts,
        });
        let names: Vec<Name> =
            stage.writes.iter().map(|it| name(it.stream, start * it.push..end * it.push)).collect();
        let mut writes: Vec<Vec<u8>> = names.iter().map(|name| vec![0xa5; graph.bytes(name)]).collect();
        let batch = Batch {
            firings: start..end,
            reads: &reads.collect::<Vec<_>>(),
            writes: &mut writes.iter_mut().map(|write| &mut write[..]).collect::<Vec<_>>(),
            state: &mut state,
            scratch: &mut Buffer::new(recipe.scratch_bytes(end - start)),
            worker: &|| false,
        };
        kernel.run(batch).unwrap();
        let expected = names
            .iter()
            .zip(&expected)
            .map(|(name, all)| whole(name.stream, all.clone().into()).extract(name).bytes);
        if !expected.eq(writes) {
            return false;
        }
        start = end;
    }
    total > 0
}

fn some_of(len: usize, rng: &mut impl Rng) -> Range<usize> {
    let start = rng.random_range(0..len);
    start..rng.random_range(start + 1..=len)
}

#[test]
fn a_long_filter_polls_within_a_batch_and_gives_the_same_bits() {
    let (taps, firings) = (100_000, 4000);
    let stage = format!(r#"kind = "fir", from = "s", taps = {taps}, decimate = 2"#);
    let graph = retune_stages::build(&program(&stage, Elem::F32)).unwrap();
    let chain = Chain { graph: &graph, stages: &[StageId(0)], slice: &Slice::default() };
    let recipe = graph.stages[0].op.recipe(&chain).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut noise = |count| (0..count).flat_map(|_| rng.random::<f32>().to_le_bytes()).collect::<Bytes>();
    let (kernel, stream) = (recipe.build(&[noise(taps)]), graph.inputs[0].stream);
    let name = |tokens| Name { stream, tokens, region: graph[stream].shape.whole() };
    let parts = &[Part { name: name(0..taps + 2 * firings), bytes: noise(taps + 2 * firings) }];
    let run = |firings: Range<u64>, abandoned: bool| {
        let count = firings.end - firings.start;
        let (mut made, mut scratch) =
            (Buffer::zeroed(4 * count as usize), Buffer::new(recipe.scratch_bytes(count)));
        let reads = &[Window::new(name(graph.stages[0].reads[0].items(&firings)), parts)];
        let (writes, worker) = (&mut [&mut made[..]], &|| abandoned);
        kernel.run(Batch { firings, reads, writes, state: &mut [], scratch: &mut scratch, worker }).unwrap();
        made[made.len() - 4..].to_vec()
    };
    let last = run(firings - 1..firings, false);
    assert_eq!(run(0..firings, false), last);
    assert_eq!(run(0..firings, true), [0; 4], "it went on to the end");
}
