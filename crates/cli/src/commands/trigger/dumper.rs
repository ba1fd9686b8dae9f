//! Saves the voltages of a candidate.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, WrapErr};
use retune_client::view::RunId;
use retune_client::{Candidate, Client};
use retune_formats::durable::sync_folder;
use retune_graph::{Axis, Elem, Graph, Position};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::cluster::runtime;
use crate::commands::dump::Dump;

/// Each slice has a thread and a client, since one of those is far slower than a link.
pub(super) struct Dumper {
    client: Client,
    run: RunId,
    graph: Arc<Graph>,
    folder: PathBuf,
    slices: Vec<InputSlice>,
}

/// What goes into one file.
struct InputSlice {
    input: usize,
    /// Along the input's first axis, if it has one.
    range: Option<(String, Range<usize>)>,
    token_bytes: usize,
    /// DADA needs a start, a band and complex bytes. All else goes into NumPy files.
    extension: &'static str,
}

impl Dumper {
    pub async fn new(
        client: &Client,
        folder: &Path,
        inputs: Vec<usize>,
        slices_each: NonZeroUsize,
    ) -> Result<Dumper> {
        // The first burst is too late to learn that the folder will not do.
        let probe = std::fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
        probe.into_diagnostic().wrap_err_with(|| format!("cannot write to {}", folder.display()))?;
        let (run, graph) = client.run().await.into_diagnostic()?;
        let stated = client.statements().into_diagnostic()?.of_present(0);
        let is_dated = stated.start.is_some_and(|start| stated.observation(start).is_ok());
        let mut slices = vec![];
        for input in inputs {
            let stream = graph.inputs[input].stream;
            let shape = &graph[stream].shape;
            let is_baseband = shape.elem == Elem::Ci8 && shape.axis("channel").is_none();
            let extension = if is_baseband && is_dated && graph.is_tuned(stream) { "dada" } else { "npy" };
            let len = shape.axes.first().map_or(1, |axis| axis.len);
            let count = slices_each.get().min(len);
            slices.extend((0..count).map(|index| {
                let range = len * index / count..len * (index + 1) / count;
                let token_bytes = shape.bytes() * range.len() / len;
                let range = shape.axes.first().map(|Axis { name, .. }| (name.clone(), range));
                InputSlice { input, range, token_bytes, extension }
            }));
        }
        Ok(Dumper { client: client.for_run(run), run, graph, folder: folder.into(), slices })
    }

    /// Returns what became of each file. Those that are whole already are left as they are.
    pub async fn save(&self, candidate: &Candidate) -> Vec<Result<PathBuf>> {
        let mut files = vec![];
        for task in Vec::from_iter(self.slices.iter().filter_map(|slice| self.start(candidate, slice))) {
            files.push(task.await.expect("a dump panicked"));
        }
        files
    }

    /// Every token of an input that stands for any of these samples. A slow input's last one also stands for later ones.
    fn tokens(&self, input: usize, samples: &Range<u64>) -> Range<u64> {
        let [first, last, end] = [samples.start, samples.end.saturating_sub(1), samples.end]
            .map(|it| self.graph.input_before(input, Position(it)));
        first..end.max(last + 1).min(self.client.view().input_end(input))
    }

    /// It is `None` if that input has ended before the candidate's samples.
    fn start(&self, candidate: &Candidate, slice: &InputSlice) -> Option<JoinHandle<Result<PathBuf>>> {
        let Candidate { sample, beam, trial, samples, .. } = candidate;
        let InputSlice { input, range, token_bytes, extension } = slice;
        let (run, client, name) = (self.run, self.client.clone(), &self.graph.inputs[*input].name);
        let Range { start: first, end } = Some(self.tokens(*input, samples)).filter(|it| !it.is_empty())?;
        let part = range.as_ref().map(|(axis, it)| format!("-{axis}{:04}-{:04}", it.start, it.end));
        let contents = format!("{name}-{first}-{end}{}", part.unwrap_or_default());
        let path = self.folder.join(format!("{run}-{sample}-beam{beam}-trial{trial}-{contents}.{extension}"));
        let dump = Dump::of(name, first..end, range.iter().cloned().collect(), path.clone());
        let bytes = (end - first) * *token_bytes as u64;
        Some(spawn_blocking(move || {
            // The name says all that a file holds, and it is given only to a whole one.
            if path.metadata().is_ok_and(|file| file.is_file() && file.len() > bytes) {
                sync_folder(&path).into_diagnostic()?;
                return Ok(path);
            }
            runtime(async {
                let mut client = client.apart();
                // Nothing is released while no controller leads.
                client.patience = Duration::MAX;
                dump.fetch(&client).await
            })?;
            Ok(path)
        }))
    }
}
