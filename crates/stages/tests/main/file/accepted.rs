use retune_graph::{Graph, Rate, StageId};
use retune_stages::{build, load, load_program};

use super::{program, shipped};

fn graph(text: &str) -> Graph {
    build(&program(text)).unwrap_or_else(|error| panic!("{}", error.render()))
}

fn one_stage(token: &str, stage: &str) -> Graph {
    graph(&format!("inputs.x = '{token}'\nstages.y = {{ from = 'x', {stage} }}\noutputs.y = 'y'"))
}

#[test]
fn the_shipped_programs_are_valid() {
    for path in shipped() {
        let graph = load(&path, []).unwrap_or_else(|error| panic!("{}", error.render())).graph;
        if path.ends_with("/search.toml") {
            insta::assert_snapshot!(graph);
        }
    }
}

#[test]
fn the_examples_in_the_documents_are_valid() {
    let examples = include_str!("../../../../../docs/programs.md").split("```toml\n").skip(1);
    let whole: Vec<&str> =
        examples.filter_map(|it| it.split("```").next()).filter(|it| it.contains("[outputs]")).collect();
    assert!(whole.len() >= 2);
    whole.into_iter().for_each(|text| drop(graph(text)));
}

#[test]
fn every_kind_is_documented() {
    let document = include_str!("../../../../../docs/stages.md");
    retune_stages::kinds().for_each(|kind| assert!(document.contains(&format!("`{kind}`")), "{kind}"));
}

#[test]
fn expressions_follow_the_usual_rules() {
    let cases = [
        ("2 + 3 * 4", 14),
        ("(2 + 3) * 4", 20),
        ("2 ** 3 ** 2", 512),
        ("20 - 4 - 3", 13),
        ("7 // 2 + 7 % 4", 6),
        ("9 + -2 ** 2", 5),
        ("1e3 / 8", 125),
        ("max(1_0, floor(pi)) + sqrt(16)", 14),
        ("ceil(2.5e-1)", 1),
    ];
    for (expression, value) in cases {
        assert_eq!(
            one_stage(&format!("f32[a={expression}]"), "kind = 'copy'").streams[0].shape.elements(),
            value
        );
    }
}

#[test]
fn settings_reach_all_that_is_worked_out_from_them() {
    let text = "# -D n=3 -D element=f64 -D listed=[1, 2]
        parameters = { n = 1, twice = '2 * n', element = 'f32', listed = [5] }
        inputs.x = 'element[a=twice]'
        stages.fir = { from = 'x', taps = 2, coefficients = 'listed' }
        outputs.y = 'fir'";
    let loaded = load_program(program(text)).unwrap();
    assert_eq!(loaded.graph.streams[0].shape.to_string(), "f64[a=6]");
    assert_eq!(loaded.tables().unwrap(), [bytemuck::bytes_of(&[1f64, 2.0])]);
}

#[test]
fn stages_may_be_written_in_any_order_and_share_a_table() {
    let graph = graph(
        "outputs.y = 'last'
        stages.last = { kind = 'gain', from = 'back' }
        stages.back = { kind = 'copy', from = 'add' }
        stages.add.from = ['first', { stream = 'back', delay = 1 }]
        stages.first = { kind = 'gain', from = 'x' }
        tables.gains = 2
        inputs.x = 'f32'",
    );
    let stages: Vec<_> = graph.stages.iter().map(|stage| (&*stage.name, stage.on_loop)).collect();
    assert_eq!(
        stages,
        [("first", None), ("add", Some(StageId(1))), ("back", Some(StageId(1))), ("last", None)]
    );
    assert_eq!(graph.tables.len(), 1);
}

#[test]
fn a_clamp_lets_an_integer_loop_be_proved_safe() {
    graph(
        "inputs.x = 'i16'
        stages.add = { from = ['x', { stream = 'clamp', delay = 1 }], type = 'i32' }
        stages.clamp = { from = 'add', min = -100000000, max = 100000000, type = 'i32', overflow = 'saturate' }
        outputs.y = 'clamp'",
    );
}

#[test]
fn a_second_input_takes_the_rate_that_the_graph_needs() {
    let graph = graph(
        "inputs = { fast = 'f32', slow = 'f32' }
        stages.resample = { from = 'slow', up = 1009, down = 997 }
        stages.add.from = ['fast', 'resample']
        outputs.y = 'add'",
    );
    assert_eq!(graph[graph.inputs[1].stream].rate, Rate { count: 997, per: 1009 });
}

#[test]
fn the_default_frame_is_neither_tiny_nor_huge() {
    let frame = |token, by: u64| one_stage(token, &format!("kind = 'decimate', by = {by}")).frame;
    assert_eq!(frame("u8[a=1024]", 3), 3072, "the first doubling to hold 2 MiB");
    assert_eq!(frame("u8", 3), 49152, "small tokens stop at 65536 positions");
    assert_eq!(frame("u8", 100_003), 100_003, "unless one firing is longer");
    assert_eq!(frame("u8[a=1024]", 1_000_003), 65_536, "a longer firing is done in parts of 64 MiB");
    let stacked = one_stage("u8[a=1024]", "kind = 'stack', axis = 'time=1000003'");
    assert_eq!(stacked.frame, 250_001, "if it cannot be, a frame still has no more than 256 MiB");
    assert_eq!(frame("u8[a=2**29]", 1), 1);
}

#[test]
fn large_weights_lengthen_the_frame_of_new_runs_only() {
    let text = include_str!("../../../../../programs/kestrel.toml");
    let frames = |first_lines: &str| {
        let stored = program(&format!("{first_lines}\n{text}"));
        let new = load_program(stored.clone()).unwrap();
        assert_eq!(
            build(&new.program).unwrap().frame,
            new.graph.frame,
            "nodes must agree with the submitter"
        );
        [build(&stored).unwrap().frame, new.graph.frame]
    };
    assert_eq!(frames("# -D integrate=4"), [4096, 32_768]);
    assert_eq!(frames("# -D integrate=3"), [3072, 24_576]);
    assert_eq!(frames("# -D integrate=1 -D beams=32"), [2048, 4096]);
    assert_eq!(frames("# -D integrate=4 -D beams=4"), [4096; 2]);
    assert_eq!(frames("# -D integrate=4\nframe = 4096"), [4096; 2]);
    assert_eq!(frames("#"), [65_536; 2]);
}
