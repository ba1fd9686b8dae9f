//! Mistakes are refused at their line, before anything runs.

use retune_graph::Program;

use crate::rig::chain;

/// The line that ends in `#!` is the culprit.
fn refuses(source: &str, message: &str) {
    let error = chain("f32[channel=8]", source, &["f"], "").expect_err(source);
    assert!(error.to_string().contains(message), "{}", error.render());
    assert_eq!(
        error.line(),
        source.lines().position(|line| line.ends_with("#!")).map(|at| at + 1),
        "{}",
        error.render()
    );
    assert!(error.render().contains("own.py"));
}

#[test]
fn in_a_body() {
    let cases = [
        ("y[0] = (1 + #!", "xpected"),
        ("y[0] = [v for v in x][0] #!", "cannot use comprehensions"),
        ("if False:\n    y[0] = x[0:1] #!", "cannot use slices"),
        ("try: #!\n    pass\nexcept: pass", "cannot use exceptions"),
        ("import os #!", "within a function"),
        ("y[0] = open('f') #!", "knows no `open`"),
        ("y[0] = x.__class__ #!", "has no `.__class__`"),
        ("y[0] = x[1] #!", "index 1 is out of range for `x`"),
        ("y[0] = x[0, 1] #!", "too many indices"),
        ("x[0] = 1 #!", "`x` cannot be changed"),
        ("y = x[0] #!", "only if both values are numbers"),
        ("total = 0\ntotal += x[0] #!", "expected i64, not f32"),
        ("y[0] = x[0] * 1j #!", "expected f32, not cf32"),
        ("y[0] = i8(x[0]) + 300 #!", "300 does not fit in i8"),
        ("y[0] = u64(x[0]) + i8(x[0]) #!", "no type holds both"),
        ("if x[0] > 0:\n    a = 1\ny[0] = a #!", "`a` may have no value"),
        ("a = zeros(int(x[0]), f32) #!", "expected a constant"),
        ("a = zeros(2**29, f32) #!", "local arrays hold at most"),
        ("for i in range(10**6): #!\n    for j in range(10**6 // 2):\n        pass", "past 16777216 turns"),
        ("break #!", "not in a loop"),
    ];
    for (body, message) in cases {
        let head = "@stage\ndef f(x: Read(f32[...]), y: Write(f32[...])):";
        refuses(&format!("{head}\n    {}", body.replace('\n', "\n    ")), message);
    }
}

#[test]
fn in_a_file() {
    let stage = "@stage\ndef f(x: Read(f32[...]), y: Write(f32[...])):\n    y[0] = g(x[0])\n";
    refuses(&format!("import os #!\n{stage}"), "cannot import `os`");
    refuses(&format!("print(1) #!\n{stage}"), "outside a function");
    refuses(&format!("class A: pass #!\n{stage}"), "outside a function");
    refuses(&format!("def g(a):\n    return g(a) #!\n{stage}"), "recurs");
    refuses(&format!("def g(a):\n    return {}a #!\n{stage}", "-".repeat(50_000)), "nesting this deep");
    refuses(&format!("def g(a):\n    return a{} #!\n{stage}", "+a".repeat(100_000)), "nesting this deep");
}

#[test]
fn calls_that_multiply_are_cut_short() {
    let doubling: String =
        (0..30).map(|n| format!("def g{n}(a): return g{0}(a) + g{0}(a)\n", n + 1)).collect();
    let source = format!(
        "{doubling}def g30(a): return a\n@stage\ndef f(x: Read(f32), y: Write(f32)): y[0] = g0(x[0])"
    );
    assert!(chain("f32", &source, &["f"], "").unwrap_err().to_string().contains("too large"));
}

#[test]
fn a_stage_that_would_take_minutes_to_compile_is_refused() {
    let source = |count: usize| {
        let lines = |line: fn(usize) -> String| (0..count).map(line).collect::<String>();
        let variables = lines(|n| format!("    a{n} = x[0] + {n}\n"));
        let loops = lines(|n| format!("    while a{n} > 1: a{n} /= 2\n"));
        let sum = lines(|n| format!("    y[0] += a{n}\n"));
        format!("@stage\ndef f(x: Read(f32), y: Write(f32)):\n{variables}{loops}{sum}")
    };
    assert!(chain("f32", &source(100), &["f"], "").is_ok());
    assert!(chain("f32", &source(1000), &["f"], "").unwrap_err().to_string().contains("too large"));
}

#[test]
fn a_false_claim_of_independence() {
    let head = "@stage(independent='channel')\ndef f(\n    x: Read(f32['channel']),\n";
    refuses(&format!("{head}    y: Write(f32), #!\n): pass"), "its lanes would mix");
    refuses(
        &format!("{head}    y: Write(f32['channel']),\n    sum: State(f32), #!\n): pass"),
        "its lanes would mix",
    );
    refuses(&format!("{head}    y: Write(f32['channel']),\n):\n    y[0] = x[0, 7] #!"), "too many indices");
}

#[test]
fn in_a_signature() {
    let stage = |port: &str| format!("@stage\ndef f(\n    x: Read(f32['channel']),\n    {port}, #!\n): pass");
    refuses(&stage("y: Write(f32['lag'])"), "`lag` has no length");
    refuses(&stage("y: Write(f32['channel', 'channel'])"), "appears twice");
    refuses(&stage("y: Write(f32, push='chanel')"), "knows no `chanel`");
    refuses(&stage("y: Write(f32, pop=2)"), "has no `pop`");
    refuses(&stage("y"), "`y` has no type");
    let wrong = chain("i8", "@stage\ndef f(x: Read(f32), y: Write(f32)): pass", &["f"], "").unwrap_err();
    assert_eq!(wrong.to_string(), "`f` reads f32[] as `x`");
}

#[test]
fn nothing_is_accepted_and_then_ignored() {
    let stage = |port: &str| format!("@stage\ndef f(\n    x: Read(f32['channel']),\n    {port}, #!\n): pass");
    refuses(&stage("y: Write(f32) = 1"), "`y` cannot have a default");
    refuses(&stage("y: Write(f32, push=1, push=2)"), "");
    let ports = [
        ("t: Table(f32['tap=3']) = [1, 2]", "takes 3 values here, not a list of 2"),
        ("t: Table(i8['tap=3']) = [6 // i for i in range(3)]", "division by zero"),
        ("s: State(i8) = 300", "300 does not fit in i8"),
        ("s: State(i8) = 0.5", "expected i8"),
        ("s: State(f32) = [1, 2]", "takes one number here, not a list of 2"),
        ("s: State(f32['channel']) = [1, 2]", "takes 8 values here, not a list of 2"),
        ("s: State(f32) = None", "expected a number"),
        ("s: State(f32) = x[0, 0]", "knows no `x`"),
    ];
    for (port, message) in ports {
        refuses(&stage(&format!("y: Write(f32), {port}")), message);
    }
    let head = "@stage\ndef f(x: Read(f32[...]), y: Write(f32[...]), s: State(f32[...]))";
    refuses(&format!("{head} -> f32: #!\n    pass"), "returns 0 values, but declares 1");
    refuses(&format!("{head}:\n    y[0] == x[0] #!"), "never used");
    refuses(&format!("{head}:\n    clip(s, 0, 1) #!"), "never used");
    refuses(&format!("{head}:\n    y[0]: i8 = 1 #!"), "`y` is already f32");
    refuses(&format!("{head}:\n    s: f64 = 1 #!"), "`s` is already f32");
    refuses(&format!("def g(a) -> None: return a #!\n{head}: y[0] = g(1)"), "declares 0");
    refuses(&format!("def g(a, a): return a #!\n{head}: y[0] = g(1, 2)"), "");
    refuses(&format!("def g(a): return a\ng = 2 #!\n{head}: y[0] = g(1)"), "defined twice");
}

/// Compiled code would run over the longer in both.
#[test]
fn an_axis_has_one_length_whether_it_is_named_or_among_the_others() {
    let (named, others) = ("Read(f32['lane'])", "Read(f32[...])");
    for (first, second) in [(named, others), (others, named), (others, others), (named, named)] {
        for from in ["['narrow', 'wide']", "['wide', 'narrow']"] {
            let text = format!(
                "inputs = {{ narrow = 'f32[lane=1]', wide = 'f32[lane=4096]' }}\n\
                 stages.f = {{ kind = 'own.py', from = {from} }}\noutputs.y = 'f'"
            );
            let source = format!("@stage\ndef f(a: {first}, b: {second}, y: Write(f32['lane'])): pass");
            let program =
                Program { text, includes: [("own.py".into(), source)].into(), ..Program::default() };
            assert!(retune_stages::build(&program).is_err(), "{first} and {second} from {from}");
        }
    }
}
