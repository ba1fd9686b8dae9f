//! The interpreter counts tokens, and the timeline calculates. On random graphs each checks the other.

use retune_graph::{Front, Graph, Part, Position, StageId, StreamId, TableVersion, Writer};
use retune_reference::{Interpreter, run, spot};
use retune_stages::random::Case;

const SEEDS: std::ops::Range<u64> = 0..1000;
const POSITIONS: u64 = 400;

fn open(graph: &Graph) -> Vec<u64> {
    vec![u64::MAX; graph.inputs.len()]
}

/// Feeds each input up to `front`.
fn advance(interpreter: &mut Interpreter<'_>, graph: &Graph, inputs: &[impl AsRef<[u8]>], front: &Front) {
    for (index, input) in inputs.iter().enumerate() {
        let size = graph[graph.inputs[index].stream].shape.bytes();
        let bytes = interpreter.fed(index) as usize * size..front.inputs[index] as usize * size;
        interpreter.feed(index, &input.as_ref()[bytes]);
    }
    interpreter.run().unwrap();
}

#[test]
fn random_programs_cover_what_they_promise() {
    let graphs: Vec<Graph> = SEEDS.map(|seed| Case::new(seed).graph).collect();
    assert!(
        graphs.iter().zip(SEEDS).all(|(graph, seed)| graph.as_written().is_sequential() == (seed % 2 == 1))
    );
    let common = |has: &dyn Fn(&Graph) -> bool| graphs.iter().filter(|graph| has(graph)).count() > 100;
    assert!(common(&|graph| graph.inputs.len() > 1 && graph.outputs.len() > 1));
    assert!(common(&|graph| graph.stages.iter().any(|stage| stage.state.is_some())));
    assert!(common(&|graph| graph.stages.iter().filter(|stage| stage.on_loop.is_some()).count() > 1));
    assert!(common(&|graph| graph.stages.iter().any(|stage| stage.independent.len() == 2)));
    assert!(common(&|graph| graph.streams.iter().any(|stream| stream.rate.count > 1 && stream.rate.per > 1)));
    assert!(common(&|graph| !graph.tables.is_empty()));
}

#[test]
fn a_front_is_what_the_interpreter_reaches_even_when_inputs_end_unevenly() {
    for seed in SEEDS {
        let case = Case::new(seed);
        let (graph, inputs, tables) = (&case.graph, case.inputs(POSITIONS), case.fixed_tables());
        let ends: Vec<u64> =
            (0..inputs.len() as u64).map(|input| (seed * 7 + input * 131) % POSITIONS).collect();
        let mut interpreter = Interpreter::new(graph, &tables);
        for position in 1..POSITIONS {
            let front = graph.front(Position(position), &ends);
            advance(&mut interpreter, graph, &inputs, &front);
            assert_eq!(interpreter.firings(), front.firings.kept(), "seed {seed}, position {position}");
        }
    }
}

/// The carry at `front`, taken from a run of the same graph with every written stream as an output.
fn carry(case: &Case, tables: &[Vec<TableVersion>], front: &Front) -> Vec<Part> {
    let mut graph = case.graph.clone();
    let streams = (0..graph.streams.len()).map(StreamId).filter(|&stream| graph.writer(stream).is_some());
    graph.outputs = streams
        .map(|stream| retune_graph::Endpoint { name: String::new(), stream, life: Default::default() })
        .collect();
    let mut interpreter = Interpreter::new(&graph, tables);
    advance(&mut interpreter, &graph, &case.inputs(POSITIONS), front);
    let written: Vec<Vec<u8>> = (0..graph.outputs.len()).map(|output| interpreter.take(output)).collect();
    let parts = graph.carry(front).into_iter().map(|name| {
        let bytes = match graph[name.stream].writer {
            Writer::State(stage) => interpreter.state(stage).to_vec(),
            _ => {
                let all = &written[graph.outputs.iter().position(|it| it.stream == name.stream).unwrap()];
                all[name.tokens.start as usize * graph[name.stream].shape.bytes()..][..graph.bytes(&name)]
                    .to_vec()
            }
        };
        Part { name, bytes: bytes.into() }
    });
    parts.collect()
}

#[test]
fn the_carry_and_the_needed_input_are_enough_to_go_on_from_any_position() {
    for seed in SEEDS {
        let case = Case::new(seed);
        let (graph, inputs, tables) = (&case.graph, case.inputs(POSITIONS), case.changing_tables(POSITIONS));
        let whole = run(graph, &tables, &inputs).unwrap();
        for cut in [1, 2 + seed % 20, 1 + seed * 37 % (POSITIONS - 1)] {
            let front = graph.front(Position(cut), &open(graph));
            let mut interpreter = Interpreter::resume(graph, &tables, &front, &carry(&case, &tables, &front));
            advance(&mut interpreter, graph, &inputs, &graph.front(Position(POSITIONS), &open(graph)));
            for (index, output) in graph.outputs.iter().enumerate() {
                let skipped = interpreter.taken(index) as usize * graph[output.stream].shape.bytes();
                assert!(interpreter.take(index) == whole[index][skipped..], "seed {seed}, cut {cut}");
            }
        }
    }
}

#[test]
fn a_spot_check_gives_the_bytes_of_a_whole_run() {
    for seed in SEEDS.step_by(2) {
        let case = Case::new(seed);
        let (graph, inputs, tables) = (&case.graph, case.inputs(POSITIONS), case.changing_tables(POSITIONS));
        let read = |input: usize, tokens: std::ops::Range<u64>| {
            let size = graph[graph.inputs[input].stream].shape.bytes();
            inputs[input][tokens.start as usize * size..tokens.end as usize * size].to_vec()
        };
        for (output, whole) in run(graph, &tables, &inputs).unwrap().iter().enumerate() {
            let tokens = whole.chunks(graph[graph.outputs[output].stream].shape.bytes());
            for (token, index) in tokens.zip(0..).step_by(37) {
                assert_eq!(
                    spot(graph, &tables, output, index..index + 1, read).unwrap(),
                    token,
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn a_token_lies_just_after_its_position() {
    for seed in SEEDS {
        let graph = Case::new(seed).graph;
        for stream in (0..graph.streams.len()).map(StreamId) {
            let before = |position| graph.written(&graph.front(Position(position), &open(&graph)), stream);
            for token in [0, 1, seed, 1 << 40] {
                let Position(position) = graph.position_of(stream, token);
                assert!(before(position) <= token && token < before(position + 1), "seed {seed}");
            }
        }
    }
}

#[test]
fn table_positions_are_those_from_which_a_version_reaches_some_firings_but_not_an_earlier_one() {
    for seed in SEEDS {
        let graph = Case::new(seed).graph;
        let (stage, firings) = (StageId(seed as usize % graph.stages.len()), seed..seed + 1 + seed % 5);
        let positions = graph.table_positions(stage, &firings);
        let first = |position| graph.first_firing_from(stage, Position(position));
        assert!(first(positions.start.0) <= firings.start && first(positions.start.0 + 1) > firings.start);
        assert!(first(positions.end.0 - 1) < firings.end && first(positions.end.0) >= firings.end);
    }
}
