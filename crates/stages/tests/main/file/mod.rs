//! The program file: what it accepts, what it says of mistakes, and that nothing in it can do harm.

mod accepted;
mod fuzz;
mod meanings;
mod mistakes;

use std::path::Path;

use retune_graph::Program;

/// A first line such as `# -D a=1 -D b=2` gives the settings.
fn program(text: &str) -> Program {
    let settings =
        text.lines().next().unwrap_or_default().split(" -D ").skip(1).filter_map(|it| it.split_once('='));
    let defines = settings.map(|(name, value)| (name.into(), value.into())).collect();
    Program { file: "program.toml".into(), text: text.into(), defines, ..Program::default() }
}

/// The path of each program in programs/.
fn shipped() -> Vec<String> {
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../programs").read_dir().unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.retain(|path| path.extension() == Some("toml".as_ref()));
    paths.sort();
    paths.iter().map(|path| path.display().to_string()).collect()
}
