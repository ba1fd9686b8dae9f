//! The `--input` and `--output` files of the commands that need no cluster.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, bail};
use retune_formats::Reader;
use retune_formats::history::Folder;
use retune_formats::npy::Writer;
use retune_graph::{Endpoint, Position, TableId, TableVersion, suggest};
use retune_stages::Loaded;

use crate::program::assignment;

#[derive(clap::Args)]
pub struct FileArgs {
    /// The .npy or .dada file of an input; each input needs one
    #[arg(long = "input", value_name = "NAME=FILE", value_parser = assignment)]
    inputs: Vec<(String, String)>,
    /// The file for an output; outputs without one are dropped
    #[arg(long = "output", value_name = "NAME=FILE.npy", value_parser = assignment)]
    outputs: Vec<(String, String)>,
    /// Change the tables just as a run on a cluster did; `retune tables --save` makes this folder
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
}

/// In the order of the graph's inputs and outputs.
pub struct Files {
    pub inputs: Vec<Reader>,
    pub outputs: Vec<Option<Writer>>,
    pub tables: Vec<Vec<TableVersion>>,
}

impl FileArgs {
    /// Creates no output until every input has been found good.
    pub fn open(&self, loaded: &Loaded) -> Result<Files> {
        let graph = &loaded.graph;
        let mut files = Files { inputs: vec![], outputs: vec![], tables: vec![] };
        let (inputs, outputs) =
            (paths(&self.inputs, &graph.inputs, "input")?, paths(&self.outputs, &graph.outputs, "output")?);
        for (Endpoint { name, stream }, path) in graph.inputs.iter().zip(&inputs) {
            let Some(path) = path else {
                bail!(help = format!("add --input {name}=FILE.npy"), "the input `{name}` has no file");
            };
            files.inputs.push(Reader::open(&[path], &graph[*stream].shape).into_diagnostic()?);
        }
        files.tables = match &self.history {
            Some(folder) => replay(&Folder(folder.clone()), loaded, &files.inputs)?,
            None => loaded.table_versions()?,
        };
        if self.outputs.is_empty() {
            eprintln!("note: nothing will be saved; add --output {}=FILE.npy", graph.outputs[0].name);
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

/// The versions of each table that a history has for these inputs.
fn replay(folder: &Folder, loaded: &Loaded, inputs: &[Reader]) -> Result<Vec<Vec<TableVersion>>> {
    let (graph, history) = (&loaded.graph, folder.history().into_diagnostic()?);
    let ends: Vec<u64> = inputs.iter().map(Reader::tokens).collect();
    let needed = graph.tables_needed(&graph.front(Position(1 << 56), &ends));
    if let Some(Position(horizon)) = history.horizon.filter(|&horizon| horizon < needed) {
        bail!(
            help = "save it again",
            "the history is complete only up to position {horizon}, and the input is longer"
        );
    }
    if let Some(other) = history.versions.iter().find(|version| graph.table(&version.table).is_none()) {
        bail!(
            "the history is of {}, with a table `{}` that this program lacks",
            history.program,
            other.table
        );
    }
    let versions = |(index, table): (usize, &retune_graph::Table)| {
        let mut versions = vec![];
        for version in history.of(&table.name).filter(|version| version.from < needed.max(Position(1))) {
            let own = || loaded.table(TableId(index)).ok().filter(|bytes| version.is(bytes));
            let Some(bytes) = folder.contents(version, &table.shape).or_else(own) else {
                bail!(
                    help = format!(
                        "give the run's -D settings, or put it at {}",
                        folder.path(version).display()
                    ),
                    "the history has no {} for `{}` from position {}, which came from {}",
                    table.shape,
                    table.name,
                    version.from.0,
                    version.origin
                );
            };
            versions.push(TableVersion::new(version.from, bytes));
        }
        if versions.first().is_none_or(|first| first.from > Position(0)) {
            bail!("the history of `{}` does not go back to position 0", table.name);
        }
        Ok(versions)
    };
    graph.tables.iter().enumerate().map(versions).collect()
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
