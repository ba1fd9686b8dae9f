//! A stream in files of whichever format their names say.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use retune_graph::{Elem, Shape};

use crate::{Error, Problem, dada, npy};

#[derive(Debug)]
pub enum Reader {
    Npy(npy::Reader),
    Dada(dada::Reader),
    /// No file, but so many `u64` numbers from zero.
    Count(u64),
}

impl Reader {
    /// One `.npy` file, or the `.dada` files of one observation.
    pub fn open(paths: &[impl AsRef<Path>], shape: &Shape) -> Result<Reader, Error> {
        match (paths.iter().find(|path| !has_extension(path.as_ref(), "dada")), paths) {
            (None, _) => dada::Reader::open(paths, shape).map(Reader::Dada),
            (Some(path), [_]) => npy::Reader::open(path, shape)?.complete().map(Reader::Npy),
            (Some(path), _) => Err(Error {
                path: path.as_ref().into(),
                problem: Problem::Unfit("only .dada files can be joined; give this one by itself".into()),
            }),
        }
    }

    /// The numbers below `count`, if tokens of this shape can be counted.
    pub fn count(count: u64, shape: &Shape) -> Option<Reader> {
        (*shape == Shape::new(Elem::U64, &[])).then_some(Reader::Count(count))
    }

    pub fn tokens(&self) -> u64 {
        match self {
            Reader::Npy(reader) => reader.tokens(),
            Reader::Dada(reader) => reader.tokens(),
            Reader::Count(count) => *count,
        }
    }

    /// Whether a part of a sample comes before the first token, and is left out.
    pub fn begins_inside_sample(&self) -> bool {
        matches!(self, Reader::Dada(reader) if reader.begins_inside_sample())
    }

    /// Says which parts of the files are left out, for the user to read.
    pub fn omissions(&self) -> Vec<String> {
        let Reader::Dada(reader) = self else { return Vec::new() };
        let mut notes = Vec::new();
        if reader.begins_inside_sample() {
            notes.push("a file begins inside a sample, and that sample is left out".into());
        }
        if let bytes @ 1.. = reader.uncommitted_bytes() {
            notes.push(format!(
                "the last {bytes} bytes are left out, since `retune read` has not committed them"
            ));
        }
        notes
    }

    pub fn read(&self, tokens: Range<u64>) -> Result<Bytes, Error> {
        let token_bytes = match self {
            Reader::Npy(reader) => return reader.read(tokens),
            Reader::Dada(reader) => reader.token_bytes,
            Reader::Count(_) => size_of::<u64>() as u64,
        };
        let mut bytes = vec![0; ((tokens.end - tokens.start) * token_bytes) as usize];
        self.read_into(tokens.start, &mut bytes).map(|()| bytes.into())
    }

    /// Fills `into` with whole tokens, from number `first` on.
    pub fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        match self {
            Reader::Npy(reader) => reader.read_into(first, into),
            Reader::Dada(reader) => reader.read_into(first, into),
            Reader::Count(_) => {
                into.as_chunks_mut()
                    .0
                    .iter_mut()
                    .zip(first..)
                    .for_each(|(token, number)| *token = number.to_le_bytes());
                Ok(())
            }
        }
    }
}

pub fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|its| its.eq_ignore_ascii_case(extension))
}
