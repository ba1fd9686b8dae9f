//! A short program cannot take much memory or time from the processes that check and compile it.

use retune_graph::{Graph, Guest, Position, Program, Slice, StageId};

const COPIES: &str = "@stage\ndef f(x: Read(f32), y: Write(f32)):\n    y[0] = x[0]\n";

/// These stages in a row. `own.py` has `source`.
fn build(head: &str, stages: &[&str], source: &str) -> Result<Graph, String> {
    let mut text = format!("{head}\n[inputs]\ns0 = 'f32'\n[outputs]\ny = 's{}'\n[stages]\n", stages.len());
    for (before, arguments) in stages.iter().enumerate() {
        text += &format!("s{} = {{ from = 's{before}', {arguments} }}\n", before + 1);
    }
    let includes = [("own.py".into(), source.into())].into();
    retune_stages::build(&Program { text, includes, ..Program::default() }).map_err(|error| error.to_string())
}

fn written(count: usize, source: &str) -> Result<Graph, String> {
    build("", &vec!["kind = 'own.py'"; count], source)
}

#[track_caller]
fn assert_refused(built: Result<Graph, String>, message: &str) {
    let error = built.map(drop).expect_err("the program was accepted");
    assert!(error.contains(message), "{error}");
}

#[test]
fn tuples_that_double_are_cut_short() {
    let source = |depth: usize| {
        let tuples: String = (0..depth).map(|n| format!("T{} = (T{n}, T{n})\n", n + 1)).collect();
        format!("T0 = (1, 1)\n{tuples}{COPIES}")
    };
    assert!(written(1, &source(10)).is_ok());
    assert_refused(written(1, &source(17)), "this tuple is too large");
}

#[test]
fn a_long_message_counts_wherever_it_is_used() {
    let source = |asserts: usize| {
        let lines = "    assert x[0] > 0, WHY\n".repeat(asserts);
        format!("WHY = '{}'\n{COPIES}{lines}", "w".repeat(100_000))
    };
    assert!(written(1, &source(3)).is_ok());
    assert_refused(written(1, &source(1000)), "too much memory");
}

#[test]
fn the_stages_of_a_program_share_one_allowance_of_memory() {
    let source = format!("LIST = [i for i in range(2**18)]\n{COPIES}");
    assert!(written(4, &source).is_ok());
    assert_refused(written(50, &source), "too much memory");
    assert!(written(16_000, COPIES).is_ok());
}

#[test]
fn the_stages_of_a_program_share_one_allowance_of_time() {
    let source = format!("{COPIES}{}", "# Each stage reads the file again.\n".repeat(7000));
    assert!(written(100, &source).is_ok());
    assert_refused(written(4000, &source), "too long to check");
}

#[test]
fn the_time_for_compiling_counts_too() {
    let source =
        COPIES.replace("y[0] = x[0]", &format!("v = x[0]\n{}    y[0] = v", "    v = tan(v)\n".repeat(1000)));
    assert!(written(10, &source).is_ok());
    assert_refused(written(200, &source), "too long to check and compile");
}

#[test]
fn a_run_and_all_its_guests_share_one_allowance() {
    let large = written(12, &format!("LIST = [i for i in range(2**18)]\n{COPIES}")).unwrap();
    let add = |host: &Graph, name| {
        let guest = Guest { id: 1, name, graph: &large, taps: &["s0".into()], from: Position(0) };
        host.with_guest(&guest).map_err(|error| error.to_string())
    };
    let with_one = add(&large, "first").unwrap();
    assert_refused(add(&with_one, "second"), "too much memory");
}

#[test]
fn a_parameter_counts_for_each_stage_that_uses_it() {
    let head = format!("parameters.taps = [{}]", "1,".repeat(2000));
    let filters = |count| build(&head, &vec!["kind = 'fir', taps = 2000, coefficients = 'taps'"; count], "");
    assert!(filters(100).is_ok());
    assert_refused(filters(4000), "too much memory");
}

/// The parser allows 80 parts in a key and 80 inline tables in each other, and the two multiply.
#[test]
fn deep_nesting_is_refused_on_a_small_stack() {
    let key = ["a"; 78].join(".");
    let deep = format!("{}1{}", format!("{{{key}=").repeat(78), "}".repeat(78));
    let refusals = move || {
        let graph = written(1, COPIES).unwrap();
        for (ending, message) in [("", "nested too deeply"), ("\n=", "not valid TOML")] {
            let text = format!("{key}={deep}{ending}");
            assert_refused(build(&text, &["kind = 'copy'"], ""), message);
            assert!(retune_compiler::Plan::parse(&text, &graph).is_err());
        }
        let (text, defines) = ("parameters.list = [1]".into(), [("list".into(), deep)].into());
        assert!(retune_stages::build(&Program { text, defines, ..Program::default() }).is_err());
    };
    std::thread::Builder::new().stack_size(256 << 10).spawn(refusals).unwrap().join().unwrap();
}

/// Each firing in a loop's period is written out, with a variable for each number on its ports.
#[test]
fn a_loop_does_not_take_in_many_firings_of_a_stage_that_is_large_but_does_little() {
    let stage = |ports: &str, body: &str| format!("@stage\ndef f({ports}):\n    y[0] = x[0]\n{body}");
    let plain = "x: Read(f32), y: Write(f32)";
    let most_firings = |source: &str| {
        let graph = build("", &["kind = 'own.py'", "kind = 'mean', over = 200"], source).unwrap();
        let subgraphs = retune_lang::subgraphs(&graph, &[StageId(0), StageId(1)], &Slice::default());
        subgraphs.iter().flat_map(|it| &it.members).map(|member| member.firings).max()
    };
    assert_eq!(most_firings(COPIES), Some(200));
    for source in [
        stage("x: Read(f32, pop=200), y: Write(f32)", ""),
        stage(&format!("{plain}, t: Table(f32['n=200']) = 1"), ""),
        stage(plain, &format!("    a = x[0]\n{}", "    b = a\n".repeat(1000))),
    ] {
        assert_eq!(most_firings(&source), Some(1), "{source}");
    }
}

#[test]
fn a_program_of_very_many_sections_is_refused_before_they_are_built() {
    let key = ["a"; 20].join(".");
    let keys: String = (0..7000).map(|n| format!("k{n}.{key} = 1\n")).collect();
    assert_refused(build(&keys, &["kind = 'copy'"], ""), "dots in keys");
}

/// The parser would take 2 kB of stack for each level before it found the mistake.
#[test]
fn deep_source_is_refused_before_it_is_parsed() {
    for opening in ["(", "[1,", "(]", "f'{", "-", "not ", "--lambda a,b:", "(yield 1,"] {
        assert_refused(written(1, &format!("A = {}\n{COPIES}", opening.repeat(15_000))), "nesting this deep");
    }
    let long = format!("A = [{}]\n{COPIES}{}", "-1, ".repeat(5000), "    y[0] += (x[0])\n".repeat(1000));
    assert!(written(1, &long).is_ok());
}

#[test]
fn an_axis_cannot_have_a_long_name_for_every_later_stream_to_copy() {
    let source = |len| format!("@stage\ndef f(x: Read(f32), y: Write(f32['{}=2'])): pass", "a".repeat(len));
    assert!(written(1, &source(64)).is_ok());
    assert_refused(written(1, &source(65)), "too long");
}

/// Each parameter that is a word fails as an expression, so the search would be made for each.
#[test]
fn no_similar_name_is_sought_among_very_many_parameters() {
    let help = |count: usize| {
        let others: String = (0..count).map(|n| format!("gain{n} = 'word'\n")).collect();
        let text = format!(
            "frame = 'gains7'\ninputs.x = 'f32'\nstages.s = {{ kind = 'copy', from = 'x' }}\noutputs.y = 's'\n\
             [parameters]\n{others}"
        );
        retune_stages::build(&Program { text, ..Program::default() }).map(drop).unwrap_err().in_one_line()
    };
    assert!(help(100).contains("did you mean"));
    assert!(!help(1000).contains("did you mean"));
}
