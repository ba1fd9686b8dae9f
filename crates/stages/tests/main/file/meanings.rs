//! What some of the less usual things in a program file compute.

use bytes::Bytes;
use retune_graph::Program;

const WRITTEN: &str = "
def square(i):
    return i * i

SQUARES = [i32(square(i)) for i in range(1, 8, 2)]

@stage
def squares(y: Write(i32)):
    y[0] = SQUARES[firing() % 4]

@stage
def weigh(x: Read(i32, pop=2), t: Table(i32['tap=2']) = [1 + 9 * i for i in range(2)], *, y: Write(i32)):
    y[0] = x[0] * t[0] + x[1] * t[1]

@stage
def toggle(x: Read(i32), y: Write(i32), on: State(bool) = True):
    y[0] = x[0] if on else 0
    on = not on

@stage
def angles(x: Read(i32), y: Write(i32, push=4)):
    one = f64(x[0])
    y[0], y[1], y[2], y[3] = i32(400 * atan(one)), i32(200 * asin(one)), i32(100 * acos(-one)), i32(hypot(3 * one, 4))
";

/// The first output, from an input `x` of these numbers, or from a count of as many if the program has no input.
fn output(stages: &str, x: &[i32]) -> Vec<i32> {
    let is_counted = !stages.contains("'x'");
    let text =
        format!("{}outputs.y = 'y'\n[stages]\n{stages}", if is_counted { "" } else { "inputs.x = 'i32'\n" });
    let includes = [("own.py".into(), WRITTEN.into())].into();
    let loaded = retune_stages::load_complete(Program { text, includes, ..Program::default() });
    let loaded = loaded.unwrap_or_else(|error| panic!("{}", error.render()));
    let input: Bytes = match is_counted {
        true => (0..x.len() as u64).flat_map(u64::to_le_bytes).collect(),
        false => x.iter().flat_map(|it| it.to_le_bytes()).collect(),
    };
    let outputs = retune_reference::run(&loaded.graph, &loaded.table_versions().unwrap(), &[input]).unwrap();
    outputs[0].as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes)).collect()
}

#[test]
fn initial_tokens_may_differ() {
    assert_eq!(
        output("y = { kind = 'copy', from = { stream = 'x', delay = 2, initial = [3, 5] } }", &[7]),
        [3, 5, 7]
    );
}

#[test]
fn a_program_with_no_input_is_driven_by_the_count() {
    assert_eq!(output("y = { kind = 'cast', type = 'i32', overflow = 'wrap' }", &[0; 3]), [0, 1, 2]);
    assert_eq!(output("y = { kind = 'own.py:squares' }", &[0; 5]), [1, 9, 25, 49, 1]);
}

#[test]
fn a_table_may_be_computed_and_still_be_replaced() {
    assert_eq!(output("y = { kind = 'own.py:weigh', from = 'x' }", &[3, 4]), [43]);
    assert_eq!(output("y = { kind = 'own.py:weigh', from = 'x', t = [1, 1] }", &[3, 4]), [7]);
}

#[test]
fn state_may_be_a_truth_and_a_lone_write_keeps_its_name() {
    let stages = "t = { kind = 'own.py:toggle', from = 'x' }\ny = { kind = 'copy', from = 't.y' }";
    assert_eq!(output(stages, &[1, 2, 3, 4]), [1, 0, 3, 0]);
}

#[test]
fn the_inverse_functions_and_hypot_exist() {
    assert_eq!(output("y = { kind = 'own.py:angles', from = 'x' }", &[1]), [314, 314, 314, 5]);
}

#[test]
fn a_join_takes_nothing_from_a_read_of_length_zero() {
    let stages = "off = { kind = 'decimate', by = 5, from = 'x' }
        twice = { kind = 'repeat', times = 2, from = 'x' }
        y = { kind = 'join', lengths = [0, 1, 2], from = ['off', 'x', 'twice'] }";
    assert_eq!(output(stages, &[1, 2]), [1, 1, 1, 2, 2, 2]);
}
