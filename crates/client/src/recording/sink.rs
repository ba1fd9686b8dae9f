//! Where a recording's tokens go, in whichever format.

use std::io::Write;
use std::path::{Path, PathBuf};

use retune_formats::overwrite::holds_data;
use retune_formats::{beam_files, npy};
use retune_graph::Shape;
use tokio::task::spawn_blocking;

use super::failed;
use super::provenance::Fingerprint;
use super::spead::Sender;
use crate::Result;

/// Files that are yet to be opened.
pub(super) enum Target {
    Npy(PathBuf, Shape),
    Beams(beam_files::FileSet),
}

pub(super) enum Sink {
    Npy(npy::Writer),
    Beams(beam_files::Writer),
    Pipe(Box<dyn Write + Send>),
    Spead(Sender),
}

impl Target {
    /// The first file, which stands for all.
    pub fn path(&self) -> &Path {
        match self {
            Target::Npy(path, _) => path,
            Target::Beams(file_set) => file_set.paths().next().expect("there is a beam"),
        }
    }

    /// A file that [`Target::create`] would overwrite, and that holds data.
    pub fn occupied(&self) -> Option<&Path> {
        match self {
            Target::Npy(path, _) => holds_data(path).then_some(path),
            Target::Beams(file_set) => file_set.paths().find(|path| holds_data(path)),
        }
    }

    /// Whether the file's tokens, if it has any, are those that a recording wrote.
    pub fn matches(&self, fingerprint: Option<&Fingerprint>) -> bool {
        match self {
            Target::Npy(path, shape) => npy::Writer::peek(path, shape, fingerprint.map_or(1, |it| it.bytes))
                .is_ok_and(|start| start.is_empty() || Some(&Fingerprint::of(&start)) == fingerprint),
            // Resuming checks the headers, and keeps only what was confirmed.
            Target::Beams(_) => true,
        }
    }

    pub fn create(&self, first: u64) -> Result<Sink> {
        let mut sink = match self {
            Target::Npy(path, shape) => Sink::Npy(npy::Writer::create(path, shape)?),
            Target::Beams(file_set) => Sink::Beams(beam_files::Writer::create(file_set, first)?),
        };
        sink.sync().map(|()| sink)
    }

    /// Returns how many tokens it goes on from. Those that were `confirmed` are known to have been synced.
    pub fn resume(&self, first: u64, confirmed: u64) -> Result<(Sink, u64)> {
        let (tokens, mut sink) = match self {
            Target::Npy(path, shape) => {
                let writer = npy::Writer::resume(path, shape)?;
                (writer.tokens(), Sink::Npy(writer))
            }
            Target::Beams(file_set) => {
                let mut writer = beam_files::Writer::resume(file_set, first)?;
                writer.truncate(confirmed)?;
                (writer.tokens(), Sink::Beams(writer))
            }
        };
        // The last life may have been killed between writing and syncing.
        sink.sync().map(|()| (sink, tokens))
    }
}

impl Sink {
    /// Works on another thread, so that the consumer's links stay alive however slow the disk or pipe.
    pub async fn apart(
        mut self,
        work: impl FnOnce(&mut Sink) -> Result<()> + Send + 'static,
    ) -> Result<Sink> {
        spawn_blocking(move || work(&mut self).map(|()| self)).await.expect("writing panicked")
    }

    /// Takes whole tokens, from number `first` on.
    pub fn append(&mut self, first: u64, bytes: &[u8]) -> Result<()> {
        match self {
            Sink::Npy(writer) => Ok(writer.append(bytes)?),
            Sink::Beams(writer) => Ok(writer.append(bytes)?),
            Sink::Spead(sender) => {
                sender.send(first, bytes).map_err(failed(sender.address().to_string().as_ref()))
            }
            Sink::Pipe(pipe) => {
                pipe.write_all(bytes).and_then(|()| pipe.flush()).map_err(failed("the pipe".as_ref()))
            }
        }
    }

    pub fn sync(&mut self) -> Result<()> {
        match self {
            Sink::Npy(writer) => Ok(writer.commit()?),
            Sink::Beams(writer) => Ok(writer.commit()?),
            Sink::Pipe(_) | Sink::Spead(_) => Ok(()),
        }
    }

    /// Tells a receiver that the stream has ended.
    pub fn end(&mut self) -> Result<()> {
        let Sink::Spead(sender) = self else { return Ok(()) };
        sender.end().map_err(failed(sender.address().to_string().as_ref()))
    }
}
