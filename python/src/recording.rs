//! Writing an output to files, as `retune read` does, but only as far as the caller says.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use retune_client::{Client, ConsumerOptions, Error, Format, RecordedLosses, find_output};
use retune_formats::beam_files::{FileSet, Kind};
use retune_formats::{Feeds, Labels, Pointing, Source, Stated};
use retune_graph::Slice;
use retune_stages::Loaded;

use crate::errors;
use crate::waiting::wait;

/// It breaks with the number of tokens once the stream has ended. `None` after a call has failed.
#[pyclass]
pub struct Recording(Option<ControlFlow<u64, retune_client::Recording>>);

/// A name, the right ascension and declination of each beam in degrees, and the letters of the feeds.
pub type Observed = (String, Vec<(f64, f64)>, String);

/// The first of each, and the one after its last.
type Stretches = Vec<(u64, u64)>;

impl Recording {
    /// The format is that of the path's extension. Files that an earlier recording began are continued.
    pub fn open(
        py: Python<'_>,
        client: &Client,
        output: &str,
        path: &Path,
        options: ConsumerOptions,
        (name, beams, letters): Observed,
    ) -> PyResult<Recording> {
        let pointings =
            beams.into_iter().map(|(right_ascension, declination)| Pointing { right_ascension, declination });
        let source = Source { name: Some(name), pointings: pointings.collect(), feeds: feeds(&letters)? };
        wait(py, async {
            let client = client.for_this_run().await?;
            let stated = client.statements()?.of_output(output)?;
            let observation = stated.observation(stated.start.unwrap_or_default()).map_err(Box::new)?;
            let format = match Kind::of(path) {
                Some(Kind::Filterbank) => Format::Filterbank { observation, source, has_eight_bits: false },
                Some(Kind::Dada) => Format::Dada { observation, source },
                None => Format::Npy,
            };
            match retune_client::Recording::to_file(&client, output, options, path, format, false).await {
                Err(Error::NothingToRead { tokens, .. }) => Ok(ControlFlow::Break(tokens)),
                opened => opened.map(ControlFlow::Continue),
            }
        })
        .map(|recording| Recording(Some(recording)))
    }
}

fn invalid(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

fn feeds(letters: &str) -> PyResult<Feeds> {
    Feeds::named(letters).ok_or_else(|| invalid(format!("there are no feeds `{letters}`")))
}

/// A recording's withheld tokens, and the first that comes from state which took in zeros. With them come the lost
/// tokens of `input`, whose positions count as lost too where state began again.
#[pyfunction]
pub fn recorded_losses(path: PathBuf, input: &str) -> PyResult<(Stretches, Option<u64>, Stretches)> {
    let found = RecordedLosses::beside(&path).map_err(errors::cluster)?.unwrap_or_default();
    let of_input = found.losses.iter().flat_map(|loss| &loss.input).filter(|it| it.input == input);
    let restarts = found.losses.iter().filter_map(|loss| loss.state_restarts_at).map(|at| (at, at + 1));
    let lost = of_input.flat_map(|it| it.tokens.iter().copied()).chain(restarts).collect();
    Ok((found.withheld, found.through_state_from, lost))
}

/// Checks a source's name, and gives its right ascension and declination in degrees.
#[pyfunction]
pub fn pointing(name: &str, ra: &str, dec: &str) -> PyResult<(f64, f64)> {
    Source::parse_name(name).map_err(invalid)?;
    Ok((
        Pointing::parse_right_ascension(ra).map_err(invalid)?,
        Pointing::parse_declination(dec).map_err(invalid)?,
    ))
}

pub fn check(
    Loaded { program, graph, .. }: &Loaded,
    output: &str,
    path: &Path,
    letters: &str,
) -> PyResult<()> {
    let (index, shape) = find_output(graph, output).map_err(errors::cluster)?;
    let Some(kind) = Kind::of(path) else { return Ok(()) };
    let observation = Stated::of(program).and_then(|it| it.observation(Default::default()));
    let labels = Labels::new(graph, graph.outputs[index].stream, observation.map_err(errors::program)?);
    let source = Source { feeds: feeds(letters)?, ..Source::default() };
    FileSet::new(kind, path, shape, &Slice::default(), labels)
        .and_then(|files| files.of_source(source))
        .map(drop)
        .map_err(|error| invalid(error.problem))
}

#[pymethods]
impl Recording {
    /// Returns `end` once the tokens before it are safely in the files, or else where the stream has ended.
    fn write_until(&mut self, py: Python<'_>, end: u64) -> PyResult<u64> {
        let state = match self.0.take().ok_or_else(|| invalid("this recording has failed"))? {
            ControlFlow::Continue(recording) => wait(py, recording.run_until(end, |_| Ok(())))?,
            ended => ended,
        };
        Ok(match self.0.insert(state) {
            ControlFlow::Continue(_) => end,
            ControlFlow::Break(tokens) => *tokens,
        })
    }
}
