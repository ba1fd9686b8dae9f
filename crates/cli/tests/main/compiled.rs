//! `retune plan` and `retune run`.

use std::path::Path;
use std::process::Command;

use retune_formats::{Noise, npy};

const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs");

/// Runs a command on one of the shipped programs. Gives its standard output, or its complaint.
fn retune(dir: &Path, command: &str, program: &str, words: &str) -> Result<String, String> {
    let mut retune = Command::new(env!("CARGO_BIN_EXE_retune"));
    retune
        .current_dir(dir)
        .args([command, &format!("{PROGRAMS}/{program}.toml")])
        .args(words.split_whitespace());
    let output = retune.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn run_writes_the_references_files() {
    let small = [("antennas", "19"), ("channels", "64"), ("beams", "3"), ("integrate", "8")];
    for (program, defines) in [("search", &small[..]), ("receiver", &[]), ("echo", &[])] {
        let dir = tempfile::tempdir().unwrap();
        let settings = defines.iter().map(|(name, value)| (name.to_string(), value.to_string()));
        let graph = retune_stages::load(format!("{PROGRAMS}/{program}.toml"), settings).unwrap().graph;
        let shape = &graph[graph.inputs[0].stream].shape;
        let mut input = npy::Writer::create(dir.path().join("in.npy"), shape).unwrap();
        input.append(&Noise::new(1, 0).make(shape, 0..3 * graph.frame + 77, &shape.whole())).unwrap();
        input.finish().unwrap();

        let mut words = format!("--input {}=in.npy", graph.inputs[0].name);
        words.extend(defines.iter().map(|(name, value)| format!(" -D {name}={value}")));
        words.extend(graph.outputs.iter().map(|output| format!(" --output {0}={0}.npy", output.name)));
        let outputs = |command, more| {
            retune(dir.path(), command, program, &format!("{words} {more}")).unwrap();
            let files = graph.outputs.iter().map(|output| dir.path().join(format!("{}.npy", output.name)));
            files.map(|file| std::fs::read(file).unwrap()).collect::<Vec<_>>()
        };
        let expected = outputs("reference", "");
        assert!(
            outputs("run", "--threads 1") == expected && outputs("run", "--threads 5") == expected,
            "{program}"
        );
    }
}

#[test]
fn a_saved_plan_is_predicted_as_it_was_made() {
    let dir = tempfile::tempdir().unwrap();
    let plan =
        |words: &str| retune(dir.path(), "plan", "search", &format!("--nodes 5 --speeds 1,0.3 {words}"));
    for file in ["plan.toml", "plan.json"] {
        let made = plan(&format!("--layout corner-turn --save {file}")).unwrap();
        for words in
            ["split by antenna", "split by channel", "predicted rate", "bottleneck", "bytes on the wire"]
        {
            assert!(made.contains(words), "{made}");
        }
        assert!(plan(&format!("--from {file}")).unwrap().lines().skip(1).eq(made.lines().skip(1)));
    }
    let assumptions = plan("--link 300MB/s").unwrap().split_once("assumes").unwrap().1.to_owned();
    assert!(assumptions.contains("link carries 300") && assumptions.contains("an estimate"), "{assumptions}");
    assert!(plan("--dot").unwrap().starts_with("digraph"));
    assert!(plan("--memory 1MB").unwrap_err().contains("memory"));
    assert!(plan("--layout sideways").unwrap_err().contains("corner-turn"));
}
