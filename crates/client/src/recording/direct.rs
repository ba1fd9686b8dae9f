//! The files of a [`Recording`](super::Recording), for tokens that come from no cluster.

use std::path::Path;

use retune_formats::overwrite::Lock;
use retune_graph::{Graph, Slice};

use super::Format;
use super::sink::{Sink, Target};
use crate::Result;

/// The files that would hold a whole output. Making this checks that their format can.
pub struct OutputFiles(Target);

impl OutputFiles {
    pub fn new(graph: &Graph, output: &str, path: &Path, format: Format) -> Result<OutputFiles> {
        Target::new(graph, output, &Slice::default(), path, format).map(OutputFiles)
    }

    pub fn paths(&self) -> Vec<&Path> {
        self.0.paths()
    }

    /// Overwrites whatever is there.
    pub fn create(&self) -> Result<OutputWriter> {
        let locks = self.0.lock()?;
        Ok(OutputWriter { sink: self.0.create(&locks, 0)?, _locks: locks })
    }
}

pub struct OutputWriter {
    sink: Sink,
    _locks: Vec<Lock>,
}

impl OutputWriter {
    /// Takes the next tokens, of which the first has this number.
    pub fn append(&mut self, first: u64, bytes: &[u8]) -> Result<()> {
        self.sink.append(first, bytes)
    }

    /// Returns once all is on disk.
    pub fn finish(mut self) -> Result<()> {
        self.sink.sync()
    }
}
