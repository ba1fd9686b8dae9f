//! Writing a stretch of a stream as one segment.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use retune_graph::Shape;

use super::written::encode;
use crate::durable::sync_folder;
use crate::error::on_file;
use crate::{Error, Observation};

#[derive(Debug)]
pub struct Writer {
    path: PathBuf,
    file: File,
    shape: Shape,
    observation: Observation,
    first: u64,
    count: u64,
}

impl Writer {
    /// `first` is the number of the first token in its stream, whose token zero is at the observation's start.
    pub fn create(path: &Path, shape: &Shape, observation: Observation, first: u64) -> Result<Writer, Error> {
        on_file(path, || {
            let header = encode(shape, &observation, first, 0)?;
            let mut file = File::create(path)?;
            file.write_all(&header)?;
            Ok(Writer { path: path.into(), file, shape: shape.clone(), observation, first, count: 0 })
        })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        assert!(bytes.len().is_multiple_of(self.shape.bytes()), "not a whole number of tokens");
        on_file(&self.path, || Ok(self.file.write_all(bytes)?))?;
        self.count += (bytes.len() / self.shape.bytes()) as u64;
        Ok(())
    }

    /// Puts the length in the header, and waits for the disk.
    pub fn commit(&mut self) -> Result<(), Error> {
        on_file(&self.path, || {
            self.file.write_all_at(&encode(&self.shape, &self.observation, self.first, self.count)?, 0)?;
            self.file.sync_all()?;
            Ok(sync_folder(&self.path)?)
        })
    }
}
