//! The `--input` and `--output` files of the commands that need no cluster.

use std::os::unix::fs::MetadataExt;

use miette::{IntoDiagnostic, Result, bail};
use retune_formats::npy::{Reader, Writer};
use retune_graph::{Endpoint, Graph, suggest};

use crate::program::assignment;

#[derive(clap::Args)]
pub struct FileArgs {
    /// The file of an input; each input needs one
    #[arg(long = "input", value_name = "NAME=FILE.npy", value_parser = assignment)]
    inputs: Vec<(String, String)>,
    /// The file for an output; outputs without one are dropped
    #[arg(long = "output", value_name = "NAME=FILE.npy", value_parser = assignment)]
    outputs: Vec<(String, String)>,
}

/// In the order of the graph's inputs and outputs.
pub struct Files {
    pub inputs: Vec<Reader>,
    pub outputs: Vec<Option<Writer>>,
}

impl FileArgs {
    /// Creates no output until every input has been found good.
    pub fn open(&self, graph: &Graph) -> Result<Files> {
        let mut files = Files { inputs: vec![], outputs: vec![] };
        let (inputs, outputs) =
            (paths(&self.inputs, &graph.inputs, "input")?, paths(&self.outputs, &graph.outputs, "output")?);
        for (Endpoint { name, stream }, path) in graph.inputs.iter().zip(&inputs) {
            let Some(path) = path else {
                bail!(help = format!("add --input {name}=FILE.npy"), "the input `{name}` has no file");
            };
            files.inputs.push(Reader::open(path, &graph[*stream].shape).into_diagnostic()?);
        }
        let mut used: Vec<&str> = inputs.into_iter().flatten().collect();
        for (output, path) in graph.outputs.iter().zip(outputs) {
            if let Some(path) = path.filter(|path| used.iter().any(|other| same_file(path, other))) {
                bail!(
                    help = "give each output a file of its own",
                    "{path} is named twice, and would be overwritten"
                );
            }
            let writer = path.map(|path| Writer::create(path, &graph[output.stream].shape));
            files.outputs.push(writer.transpose().into_diagnostic()?);
            used.extend(path);
        }
        Ok(files)
    }
}

fn same_file(a: &str, b: &str) -> bool {
    let identity = |path| {
        std::fs::metadata(path).ok().filter(|file| file.is_file()).map(|file| (file.dev(), file.ino()))
    };
    identity(a).is_some() && identity(a) == identity(b)
}

/// The path given for each endpoint.
fn paths<'a>(
    given: &'a [(String, String)],
    endpoints: &[Endpoint],
    what: &str,
) -> Result<Vec<Option<&'a str>>> {
    let mut paths = vec![None; endpoints.len()];
    for (name, path) in given {
        let Some(index) = endpoints.iter().position(|endpoint| endpoint.name == *name) else {
            let help = suggest(name, endpoints.iter().map(|endpoint| endpoint.name.as_str()));
            bail!(help = help, "the program has no {what} `{name}`");
        };
        if paths[index].replace(path.as_str()).is_some() {
            bail!(help = "give it one file", "the {what} `{name}` is named twice");
        }
    }
    Ok(paths)
}
