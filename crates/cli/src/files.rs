//! The `--input` and `--output` files of the commands that need no cluster.

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, bail};
use retune_formats::history::GuestRecord;
use retune_formats::npy::Writer;
use retune_formats::overwrite::{Lock, remove_provenance};
use retune_formats::{Contents, Error, FlagGrid, Reader, Stated};
use retune_graph::{
    CHANNEL, COUNT, DeclaredBand, Endpoint, Graph, Position, Shape, TableId, TableVersion, suggest,
};
use retune_stages::{Loaded, expected_of};

use crate::log::note;
use crate::overwrite::{claim, expect_extension, is_recomputable, is_same_file, mark_recomputable};
use crate::program::assignment;
use crate::replay::Replay;

/// The usual name of the input that says which samples are real.
pub const FLAGS: &str = retune_client::USUAL_FLAGS;

#[derive(clap::Args)]
pub struct FileArgs {
    /// The .npy, .dada, .vdif, .raw or .fil file of an input; each input needs one
    #[arg(long = "input", value_name = "NAME=FILE", value_parser = assignment)]
    inputs: Vec<(String, String)>,
    /// The input that is told which samples of a .vdif or .raw file are real, if it has no file of its own
    #[arg(long, value_name = "INPUT", default_value = FLAGS)]
    flags: String,
    /// For a program with no [inputs]: run it for this many tokens of `count`
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// The file for an output; outputs without one are dropped
    #[arg(long = "output", value_name = "NAME=FILE.npy", value_parser = assignment)]
    outputs: Vec<(String, String)>,
    /// Change the tables just as a run on a cluster did; `retune tables --save` makes this folder
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Replay this replacement or guest of the history; the input files begin where it did
    #[arg(long, value_name = "NAME", requires = "history")]
    pub guest: Option<String>,
    /// Overwrite an output's file even if it is not what `run` or `reference` left there
    // Saves removing a file by hand; nothing was timed. Off because the file may be a cluster's output, which
    // cannot be made again. Turn it on when the old file is not wanted, or its hidden record was lost. See
    // journal/refusals.md.
    #[arg(long)]
    force: bool,
}

/// In the order of the graph's inputs and outputs.
pub struct Files {
    pub inputs: Vec<Reader>,
    pub outputs: Vec<Option<Output>>,
    pub tables: Vec<Vec<TableVersion>>,
    /// The one that is replayed.
    pub guest: Option<GuestRecord>,
}

impl FileArgs {
    /// Creates no output until every input has been found good. A guest that is replayed is given its run's clock.
    pub fn open(&self, loaded: &mut Loaded) -> Result<Files> {
        let replay = self.history.clone().map(|folder| Replay::open(folder, self.guest.as_deref(), loaded));
        let replay = replay.transpose()?;
        let graph = &loaded.graph;
        let guest = replay.as_ref().and_then(|it| it.guest.clone());
        let mut files = Files { inputs: vec![], outputs: vec![], tables: vec![], guest };
        let (inputs, outputs) = (
            paths(&self.inputs, &graph.inputs, "input")?,
            paths(&self.outputs, graph.outputs.kept(), "output")?,
        );
        let inputs = Vec::from_iter(inputs.iter().map(|path| Vec::from_iter(path.map(PathBuf::from))));
        files.inputs = open_inputs(loaded, &inputs, &self.flags, self.count)?;
        if self.count.is_some() && !files.inputs.iter().any(|input| matches!(input, Reader::Count(_))) {
            bail!(help = "leave out --count", "the program runs for as long as its input files last");
        }
        files.tables = match replay {
            Some(replay) => replay.versions(loaded, &files.inputs)?,
            None => loaded.table_versions()?,
        };
        if self.outputs.is_empty() {
            note!("note: nothing will be saved; add --output {}=FILE.npy", graph.outputs[0].name);
        }
        let inputs = inputs.into_iter().flatten();
        let tables = (0..graph.tables.len()).filter_map(|table| loaded.table_file(TableId(table)));
        self.check_outputs(inputs.chain(tables).chain([loaded.program.file.clone().into()]).collect())?;
        let claim = |path: &str| claim(path.as_ref(), self.force || is_recomputable(path.as_ref()));
        let locks =
            outputs.into_iter().map(|path| path.map(claim).transpose()).collect::<Result<Vec<_>>>()?;
        for (output, lock) in graph.outputs.iter().zip(locks) {
            let file = lock.map(|lock| Output::create(lock, &graph[output.stream].shape));
            files.outputs.push(file.transpose()?);
        }
        Ok(files)
    }

    /// `used` are the files that are read. Not even `--force` overwrites one of those.
    fn check_outputs(&self, mut used: Vec<PathBuf>) -> Result<()> {
        for path in self.outputs.iter().map(|(_, path)| Path::new(path)) {
            if used.iter().any(|other| is_same_file(path, other)) {
                let help = "give each output a file of its own";
                bail!(help = help, "{} is named twice, and would be overwritten", path.display());
            }
            expect_extension(path, &["npy"])?;
            used.push(path.into());
        }
        Ok(())
    }
}

/// Takes the files of each of the graph's inputs. Flags and a count need none.
pub fn open_inputs(
    loaded: &Loaded,
    paths: &[Vec<PathBuf>],
    flags_input: &str,
    count: Option<u64>,
) -> Result<Vec<Reader>> {
    let (graph, stated) = (&loaded.graph, Stated::of(&loaded.program)?);
    let mut readers = Vec::from_iter(paths.iter().map(|_| None));
    let mut free_flags = graph.input(flags_input).filter(|&it| paths[it].is_empty());
    for (input, paths) in paths.iter().enumerate().filter(|(_, paths)| !paths.is_empty()) {
        let Endpoint { name, stream, .. } = &graph.inputs[input];
        let reader =
            Reader::open(paths, &graph[*stream].shape, &expected_of(graph, input, Position(0), &stated));
        let reader = reader.into_diagnostic()?;
        if let Some((band, contents)) = graph[*stream].band.zip(reader.contents()) {
            let shape = &graph[*stream].shape;
            let channels = shape.axis(CHANNEL).map_or(1, |it| shape.axes[it].len);
            refuse_other_band(contents.contradiction(&band, 0..channels, channels), name, &band)?;
        }
        let flags = flag_grid(graph, input, flags_input).and_then(|grid| reader.flags(&grid));
        match free_flags.take_if(|_| flags.is_some()) {
            Some(free) => readers[free] = flags,
            None => refuse_damage(reader.contents(), name, flags_input)?,
        }
        for omission in reader.contents().iter().flat_map(|it| &it.notes) {
            note!("note: {omission}");
        }
        readers[input] = Some(reader);
    }
    let or_count = |(reader, Endpoint { name, stream, .. }): (Option<Reader>, &Endpoint)| {
        let counted = Reader::count(count.unwrap_or(0), &graph[*stream].shape).filter(|_| name == COUNT);
        match (reader, counted) {
            (Some(reader), _) => Ok(reader),
            (None, Some(counted)) if count.is_some() => Ok(counted),
            (None, Some(_)) => {
                bail!(help = "add --count 1000", "nothing says how long the program is to run")
            }
            (None, None) => {
                bail!(help = format!("add --input {name}=FILE.npy"), "the input `{name}` has no file")
            }
        }
    };
    readers.into_iter().zip(&graph.inputs).map(or_count).collect()
}

/// `found` is what the files' headers have that contradicts the input's band.
pub fn refuse_other_band(found: Option<String>, input: &str, band: &DeclaredBand) -> Result<()> {
    let Some(found) = found else { return Ok(()) };
    bail!(help = "correct the input's `band`", "these files have {found}, but `{input}` is {band}")
}

/// For an input that declares no band.
pub fn refuse_unusual_band(contents: Option<&Contents>, stated: &Stated) -> Result<()> {
    let Some(keys) = contents.and_then(|it| it.unusual_band).filter(|_| stated.frequency.is_some()) else {
        return Ok(());
    };
    bail!(
        help = "mirror or shift the spectrum and correct the header, or take `frequency` out of the program",
        "these files have {keys}, but the program's `frequency` is the middle of an upper sideband"
    )
}

pub fn flag_grid(graph: &Graph, input: usize, flags: &str) -> Option<FlagGrid> {
    FlagGrid::of(graph, input, graph.input(flags)?)
}

/// For files whose flags no input takes.
pub fn refuse_damage(contents: Option<&Contents>, input: &str, flags: &str) -> Result<()> {
    let Some(damage) = contents.and_then(|it| it.damage.as_ref()) else { return Ok(()) };
    bail!(
        help = format!(
            "to have those flagged, give the program an input `{flags}` as in programs/live.toml, and name no file for it"
        ),
        "not all samples for `{input}` are real: {damage}"
    )
}

/// The file of one output.
pub struct Output {
    lock: Lock,
    writer: Writer,
}

impl Output {
    fn create(lock: Lock, shape: &Shape) -> Result<Output> {
        let path = lock.path();
        if path.is_file() {
            remove_provenance(path).into_diagnostic()?;
        }
        Ok(Output { writer: Writer::create(path, shape).into_diagnostic()?, lock })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.writer.append(bytes)
    }

    pub fn finish(self) -> Result<(), Error> {
        self.writer.finish().map(|()| mark_recomputable(self.lock.path()))
    }
}

/// The path given for each endpoint.
pub fn paths<'a>(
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
