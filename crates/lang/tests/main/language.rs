//! What programs mean, against values worked out by hand. The fuzzer cannot see a slip in the checker,
//! because the interpreter and the compiler share its output.

use retune_graph::{Fault, Slice};

use crate::rig::{Rig, chain};

fn run(source: &str, arguments: &str, input: &[f64]) -> Result<Vec<f64>, Fault> {
    let graph = chain("f64", source, &["f"], arguments).unwrap_or_else(|error| panic!("{}", error.render()));
    let rig = Rig { graph, input: input.iter().flat_map(|x| x.to_le_bytes()).collect(), tables: vec![] };
    let outcome = rig.interpreted();
    assert_eq!(rig.compiled(&Slice::default(), 100), outcome);
    Ok(outcome?[0].as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes)).collect())
}

fn stage(body: &str) -> String {
    format!("@stage\ndef f(x: Read(f64), y: Write(f64)):\n    {}\n", body.replace('\n', "\n    "))
}

/// The value of an expression, in which `a` is an input that the checker cannot fold.
fn value(expression: &str, a: f64) -> f64 {
    run(&stage(&format!("a = x[0]\ny[0] = {expression}")), "", &[a; 5]).expect("no fault")[0]
}

#[test]
fn integers_wrap_and_divide_as_in_numpy() {
    let cases = [
        ("i8(a) + 100", 100.0, -56.0),
        ("u8(a) - 3", 1.0, 254.0),
        ("u8(a) + i8(-1)", 200.0, 199.0),
        ("i32(a) // 2", -7.0, -4.0),
        ("i32(a) // 3", -7.0, -3.0),
        ("i32(a) % 3", -7.0, 2.0),
        ("7 // i32(a)", -2.0, -4.0),
        ("7 % i32(a)", -2.0, -1.0),
        ("i32(-2**31) // i32(a)", -1.0, -2147483648.0),
        ("i8(-128) % i8(a)", -1.0, 0.0),
        ("i16(a) >> 1", -5.0, -3.0),
        ("u16(a) << 15", 3.0, 32768.0),
        ("i32(1) << i32(a)", 33.0, 2.0),
        ("~u8(a) ^ 0x0f", 1.0, 241.0),
        ("i32(a) / 2", 7.0, 3.5),
        ("i32(a) ** 5", 3.0, 243.0),
        ("(2**63 + 2**62) >> 60", 0.0, 12.0),
        ("-7 // 2 + -7 % 4", 0.0, -3.0),
        ("(a > 0) + (a > 1)", 2.0, 2.0),
    ];
    cases
        .into_iter()
        .for_each(|(expression, a, expected)| assert_eq!(value(expression, a), expected, "{expression}"));
}

#[test]
fn floats_convert_round_and_compare() {
    let cases = [
        ("i8(a)", 300.0, 127.0),
        ("u8(a)", -3.0, 0.0),
        ("i32(a)", f64::NAN, 0.0),
        ("int(a)", -2.7, -2.0),
        ("round(a) + round(a + 1)", 2.5, 6.0),
        ("f32(a) * 0.1", 3.0, f64::from(3.0f32 * 0.1)),
        ("a % 2", -0.5, 1.5),
        ("1 / a", 0.0, f64::INFINITY),
        ("clip(a, -1, 1) + min(a, 7, 2)", 5.0, 3.0),
        ("max(1, a)", f64::NAN, 1.0),
        ("1 if 0 < a < 2 else -1", 2.0, -1.0),
        ("((a + 2j) * (3 - 1j)).imag", 1.0, 5.0),
        ("((a + 2j) / (1 + 1j)).real", 4.0, 3.0),
        ("abs(ci8(a, 4)) + (2 - cf32(0, a)).conjugate().imag", 3.0, 8.0),
    ];
    cases
        .into_iter()
        .for_each(|(expression, a, expected)| assert_eq!(value(expression, a), expected, "{expression}"));
}

/// These bits must never change, whatever the processor or the version of `libm`.
#[test]
fn elementary_functions_are_pinned() {
    let names = [
        "sqrt(a)",
        "exp(a)",
        "log(a)",
        "sin(a)",
        "cos(a)",
        "atan2(a, -3)",
        "log2(a)",
        "log10(a)",
        "tan(a)",
        "tanh(a)",
        "pow(a, 1.5)",
    ];
    let plain: [fn(f64) -> f64; 6] = [f64::sqrt, f64::exp, f64::ln, f64::sin, f64::cos, |a| a.atan2(-3.0)];
    for (name, function) in names.into_iter().zip(plain) {
        assert!((value(name, 1.7) / function(1.7) - 1.0).abs() < 1e-15, "{name}");
    }
    let input: Vec<f64> = (1..500).map(|n| f64::from(n) * 0.173).collect();
    let mut digest = 0u64;
    for (name, ty) in names.into_iter().flat_map(|name| [(name, "f32"), (name, "f64")]) {
        let values = run(&stage(&format!("a = {ty}(x[0])\ny[0] = {name}")), "", &input).unwrap();
        digest = values
            .into_iter()
            .fold(digest, |digest, value| digest.rotate_left(7).wrapping_add(value.to_bits()));
    }
    assert_eq!(digest, 0xea0021bdf5a6e5dc);
}

#[test]
fn the_quick_functions_are_within_two_units_in_the_last_place() {
    let everywhere = (0..u32::MAX).step_by(40_009).map(f32::from_bits);
    let usual = (0..100_000).map(|n| (n - 50_000) as f32 * 0.002_1);
    let near_zeros = (1..600_000).step_by(37).map(|n| (f64::from(n) * std::f64::consts::FRAC_PI_2) as f32);
    let special = [0.0, -0.0, 1.0, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, 1e-45, 88.722_83, 88.722_84];
    let input: Vec<f64> = everywhere.chain(usual).chain(near_zeros).chain(special).map(f64::from).collect();
    let exact: [fn(f64) -> f64; 4] = [f64::exp, f64::ln, f64::sin, f64::cos];
    for (name, exact) in ["exp", "log", "sin", "cos"].into_iter().zip(exact) {
        let got = run(&stage(&format!("y[0] = {name}(f32(x[0]))")), "", &input).unwrap();
        for (&x, got) in input.iter().zip(got) {
            let (got, exact) = (got as f32, exact(x) as f32);
            let is_near = got.to_bits().abs_diff(exact.to_bits()) <= if exact.is_finite() { 2 } else { 0 };
            assert!(is_near || (got.is_nan() && exact.is_nan()), "{name}({x}) is {exact}, not {got}");
        }
    }
}

#[test]
fn every_stored_nan_is_the_same() {
    for expression in ["-a", "a - a", "sqrt(-abs(a))", "f32(a) * 0", "log(-a)"] {
        let input = if expression == "-a" { f64::from_bits(0x7ff0_0000_0000_0123) } else { f64::INFINITY };
        assert_eq!(value(expression, input).to_bits(), 0x7ff8_0000_0000_0000, "{expression}");
    }
}

#[test]
fn loops_calls_state_and_arguments() {
    let source = "
import math
from retune import *

WEIGHTS = [1, 10, 100]

def collatz(n):
    steps = 0
    while True:
        if n == 1:
            return steps
        n = 3 * n + 1 if n & 1 else n // 2
        steps += 1

def dot(a, b, start=0.0):
    for i in range(len(a) - 1, -1, -1):
        if a[i] < 0:
            continue
        start += a[i] * b[i]
    return start

@stage
def f(x: Read(f64, pop='n', peek='n + 1'), y: Write(f64, push=3), total: State(i16), n: int, bias: float = 0.5):
    total += collatz(int(abs(x[-1])))
    y[0], y[1] = dot(x, WEIGHTS, start=bias), total + firing()
";
    let output = run(source, "n = 2\n", &[1.0, -2.0, 6.0, 4.0, 27.0]);
    assert_eq!(output, Ok(vec![601.5, 8.0, 0.0, 2746.5, 120.0, 0.0]));
}

#[test]
fn a_fault_names_the_stage_the_line_and_the_firing() {
    let cases = [
        (
            "y[0] = [1, 2, 3][int(x[0])]",
            "own.py, line 3: index -1 is out of range for `a local array`, whose length there is 3",
        ),
        ("y[0] = 1\ny[0] = 6 // int(x[0] + 1)", "own.py, line 4: division by zero"),
        ("assert x[0] >= 0, 'below zero'", "own.py, line 3: below zero"),
        ("while x[0] < 0:\n    y[0] += 1", "own.py, line 3: this loop took the firing past 16777216 turns"),
    ];
    for (body, what) in cases {
        let fault = run(&stage(body), "", &[0.0, 1.0, 2.0, 1.0, 0.0, 2.0, -1.0, 5.0]).unwrap_err();
        assert_eq!((fault.stage.as_str(), fault.firing, fault.position.0), ("f", 6, 6));
        assert!(fault.what.starts_with(what), "{fault}");
    }
}

#[test]
fn a_guard_prevents_its_fault_in_every_lane() {
    let body = "k = int(x[0])\nif k != 0 and 6 // k > 1:\n    y[0] = [7, 8, 9][k] if k < 3 else -1";
    assert_eq!(run(&stage(body), "", &[0.0, 1.0, 3.0, 1e9, 2.0]), Ok(vec![0.0, 8.0, -1.0, 0.0, 9.0]));
}

#[test]
fn a_state_starts_as_its_default() {
    let cases = [
        ("a: State(f32) = 7", "a += 1; y[0] = a", [8.0, 9.0, 10.0]),
        ("a: State(i8) = -START", "a += 1; y[0] = a", [-4.0, -3.0, -2.0]),
        ("a: State(cf32) = 1 + 2j", "a *= 2; y[0] = a.imag", [4.0, 8.0, 16.0]),
        ("a: State(f64['i=3', 'j=2']) = 0.5", "y[0] = a[firing(), 1]", [0.5; 3]),
        ("a: State(u8['i=3']) = ROW", "y[0] = a[firing()]", [3.0, 1.0, 4.0]),
        ("a: State(i16['i=3', 'j=3']) = [ROW, 9, (5, 6, 7)]", "y[0] = a[firing(), 2]", [4.0, 9.0, 7.0]),
        ("a: State(u8), b: State(f64) = 2, c: State(i16) = -1", "a += 1; y[0] = a * b + c", [1.0, 3.0, 5.0]),
    ];
    for (states, body, expected) in cases {
        let source = format!(
            "START = 5\nROW = [3, 1, 4]\n@stage\ndef f(x: Read(f64), y: Write(f64), {states}): {body}"
        );
        assert_eq!(run(&source, "", &[0.0; 3]).unwrap(), expected, "{states}");
    }
}

#[test]
fn every_lane_gets_the_default_once_however_the_firings_are_batched() {
    let source =
        "@stage\ndef f(x: Read(u8[...]), y: Write(u8[...]), a: State(u8[...]) = 7): a += x[0]; y[0] = a";
    let graph = chain("u8[channel=7]", source, &["f"], "").unwrap();
    let rig = Rig { graph, input: vec![1; 7 * 6].into(), tables: vec![] };
    let whole = rig.interpreted().unwrap();
    assert_eq!(whole[0], (8..14).flat_map(|sum| [sum; 7]).collect::<Vec<u8>>());
    for slice in [Slice::default(), Slice([("channel".into(), 2..7)].into())] {
        for batch in [1, 4] {
            assert_eq!(rig.compiled(&slice, batch).unwrap(), rig.sliced(&whole, &slice));
        }
    }
}

#[test]
fn a_tuple_is_converted_to_its_declared_types() {
    let source =
        format!("def g(a) -> tuple[f32, f64]: return a, a\n{}", stage("p, q = g(x[0])\ny[0] = p - q"));
    assert_eq!(run(&source, "", &[0.1; 3]).unwrap(), [f64::from(0.1f32) - 0.1; 3]);
}
