//! Where a recording's tokens go, in whichever format.

use std::io::Write;
use std::path::{Path, PathBuf};

use retune_formats::beam_files::{FileSet, Kind};
use retune_formats::overwrite::{Lock, holds_data, provenance_path};
use retune_formats::{Labels, Problem, beam_files, npy};
use retune_graph::{Graph, Shape, Slice};
use tokio::task::spawn_blocking;

use super::provenance::{Fingerprint, Provenance, Synced};
use super::spead::Sender;
use super::{Format, failed};
use crate::endpoint::{check_slice, find_output};
use crate::{Error, Result};

/// Files that are yet to be opened.
#[expect(clippy::large_enum_variant, reason = "a recording has one")]
pub(super) enum Target {
    Npy(PathBuf, Shape),
    Beams(FileSet),
}

pub(super) enum Sink {
    Npy(npy::Writer),
    Beams(beam_files::Writer),
    Pipe(Box<dyn Write + Send + Sync>),
    Spead(Sender),
}

impl Target {
    pub fn new(graph: &Graph, output: &str, slice: &Slice, path: &Path, format: Format) -> Result<Target> {
        let (index, whole) = find_output(graph, output)?;
        check_slice(whole, slice)?;
        let beams = |kind, observation| {
            FileSet::new(
                kind,
                path,
                whole,
                slice,
                Labels::new(graph, graph.outputs[index].stream, observation),
            )
        };
        Ok(match format {
            Format::Npy => Target::Npy(path.into(), whole.sliced(slice)),
            Format::Dada { observation, source } => {
                Target::Beams(beams(Kind::Dada, observation)?.of_source(source)?)
            }
            Format::Filterbank { observation, source, has_eight_bits } => {
                let files = beams(Kind::Filterbank, observation)?.of_source(source)?;
                Target::Beams(if has_eight_bits { files.with_eight_bits() } else { files })
            }
        })
    }

    pub fn lock(&self) -> Result<Vec<Lock>> {
        self.paths().into_iter().map(|path| Ok(Lock::take(path)?)).collect()
    }

    pub fn paths(&self) -> Vec<&Path> {
        match self {
            Target::Npy(path, _) => vec![path],
            Target::Beams(file_set) => file_set.paths().collect(),
        }
    }

    /// A file that [`Target::create`] would overwrite, and that holds data.
    pub fn occupied(&self) -> Option<&Path> {
        self.paths().into_iter().find(|path| holds_data(path))
    }

    /// Whether the file's tokens, if it has any, are those that a recording wrote.
    pub fn matches(&self, found: &Provenance) -> Result<bool> {
        let fingerprint = found.fingerprint.as_ref();
        let (path, shape) = match self {
            Target::Npy(path, shape) => (path, shape),
            // Such files counted as empty, so anybody may have taken their names. We wrote one token at most.
            Target::Beams(files) if found.synced.as_ref().is_some_and(|it| it.tokens == 0) => {
                let is_taken = |path| holds_data(path) && provenance_path(path).exists();
                return Ok(files.has_at_most(found.first, fingerprint.is_some().into())
                    && !files.paths().skip(1).any(is_taken));
            }
            // `resume_point` checks these, so that not even `force` starts them all afresh for the sake of one.
            Target::Beams(_) => return Ok(true),
        };
        match npy::Writer::peek(path, shape, fingerprint.map_or(1, |it| it.bytes)) {
            Ok(start) => Ok(start.is_empty() || Some(&Fingerprint::of(&start)) == fingerprint),
            // A disk that fails says nothing of what is in the file.
            Err(error) if matches!(&error.problem, Problem::Io(it) if it.raw_os_error().is_some()) => {
                Err(error.into())
            }
            Err(_) => Ok(false),
        }
    }

    /// `locks` are those of [`Target::paths`].
    pub fn create(&self, locks: &[Lock], first: u64) -> Result<Sink> {
        let mut sink = match self {
            Target::Npy(path, shape) => Sink::Npy(npy::Writer::create(path, shape)?),
            Target::Beams(file_set) => Sink::Beams(beam_files::Writer::create(file_set, locks, first)?),
        };
        sink.sync().map(|()| sink)
    }

    /// How many tokens the files safely have, or why a recording cannot go on with them. It changes nothing.
    pub fn resume_point(&self, locks: &[Lock], first: u64, synced: Option<&Synced>) -> Result<u64> {
        match self {
            Target::Npy(path, shape) => {
                // The last life may have been killed between writing the header and syncing it.
                locks[0].sync()?;
                Ok(npy::Reader::open(path, shape)?.tokens())
            }
            Target::Beams(file_set) => {
                let Some(synced) = synced else {
                    return Err(Error::Invalid(format!(
                        "nothing records how much of {} is safely on disk; name other files",
                        locks[0].path().display()
                    )));
                };
                let writer = beam_files::Writer::open(file_set, locks, first, synced.tokens, &synced.levels)?;
                let found = synced_by(&writer)?;
                if (synced.first_spectra.is_some() && found.first_spectra != synced.first_spectra)
                    || (synced.last_spectra.is_some() && found.last_spectra != synced.last_spectra)
                {
                    return Err(Error::Invalid(format!(
                        "{}, or another beam's file, no longer begins with the spectra that were written to it; put \
                         it back, or name other files",
                        locks[0].path().display()
                    )));
                }
                Ok(synced.tokens)
            }
        }
    }

    /// Cuts off what follows the `tokens` that [`Target::resume_point`] gave, and goes on from there.
    pub fn resume(&self, locks: &[Lock], found: &Provenance, tokens: u64) -> Result<Sink> {
        let mut sink = match self {
            Target::Npy(path, shape) => Sink::Npy(npy::Writer::resume(path, shape)?),
            Target::Beams(file_set) => {
                let levels = found.synced.as_ref().map_or(&[][..], |it| &it.levels);
                // A file has one set of signs from end to end.
                let is_as_detected =
                    found.synced.as_ref().is_some_and(|it| it.tokens > 0 && !it.is_converted);
                let file_set = if is_as_detected { &file_set.clone().unconverted() } else { file_set };
                let mut writer = beam_files::Writer::open(file_set, locks, found.first, tokens, levels)?;
                writer.trim()?;
                Sink::Beams(writer)
            }
        };
        sink.sync().map(|()| sink)
    }
}

fn synced_by(writer: &beam_files::Writer) -> Result<Synced> {
    let (levels, is_converted) = (writer.measured(), writer.is_converting());
    let mut synced = Synced { tokens: writer.tokens(), levels, is_converted, ..Synced::default() };
    if synced.tokens > 0 {
        [synced.first_spectra, synced.last_spectra] = [writer.first_spectra()?, writer.last_spectra()?]
            .map(|spectra| Some(blake3::hash(&spectra).to_hex().to_string()));
    }
    Ok(synced)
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

    /// After [`Sink::sync`], what the provenance must say because the files cannot.
    pub fn synced(&self) -> Result<Option<Synced>> {
        let Sink::Beams(writer) = self else { return Ok(None) };
        synced_by(writer).map(Some)
    }

    /// Tells a receiver that the stream has ended.
    pub fn end(&mut self) -> Result<()> {
        let Sink::Spead(sender) = self else { return Ok(()) };
        sender.end().map_err(failed(sender.address().to_string().as_ref()))
    }
}
