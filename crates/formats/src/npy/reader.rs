//! Reading by position, so that a file of any size costs only the memory of what is asked for.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use retune_graph::Shape;

use super::header::{Header, data_end};
use super::{Error, on_file};

/// A stream in a file. Any number of threads may read it at once.
#[derive(Debug)]
pub struct Reader {
    path: PathBuf,
    file: File,
    start: u64,
    token_bytes: usize,
    tokens: u64,
}

impl Reader {
    /// Fails unless the file is a whole stream of `shape`.
    pub fn open(path: impl AsRef<Path>, shape: &Shape) -> Result<Reader, Error> {
        Reader::open_with(path.as_ref(), shape, |header| header.stream_of(shape))
    }

    fn open_with(
        path: &Path,
        shape: &Shape,
        count: impl FnOnce(&Header) -> Result<u64, super::Problem>,
    ) -> Result<Reader, Error> {
        on_file(path, || {
            let file = File::open(path)?;
            let (header, start) = Header::read(&file)?;
            let tokens = count(&header)?;
            data_end(&file, start, shape, tokens)?;
            Ok(Reader { path: path.into(), file, start, token_bytes: shape.bytes(), tokens })
        })
    }

    /// Fails if bytes follow the array, because whoever reads the file as a whole would silently skip them.
    pub fn complete(self) -> Result<Reader, Error> {
        let end = self.start + self.tokens * self.token_bytes as u64;
        on_file(&self.path, || match self.file.metadata()?.len().saturating_sub(end) {
            0 => Ok(()),
            extra => Err(super::Problem::TrailingBytes(extra)),
        })?;
        Ok(self)
    }

    pub fn tokens(&self) -> u64 {
        self.tokens
    }

    pub fn read(&self, tokens: Range<u64>) -> Result<Bytes, Error> {
        let mut bytes = vec![0; (tokens.end - tokens.start) as usize * self.token_bytes];
        self.read_into(tokens.start, &mut bytes)?;
        Ok(bytes.into())
    }

    /// Fills `into` with whole tokens, from number `first` on.
    pub fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        let offset = first * self.token_bytes as u64;
        assert!(offset + into.len() as u64 <= self.tokens * self.token_bytes as u64, "read past the end");
        on_file(&self.path, || Ok(self.file.read_exact_at(into, self.start + offset)?))
    }
}

/// The contents of a file that holds exactly one array of `shape`.
pub fn read_table(path: impl AsRef<Path>, shape: &Shape) -> Result<Bytes, Error> {
    Reader::open_with(path.as_ref(), shape, |header| header.table_of(shape).map(|()| 1))?
        .complete()?
        .read(0..1)
}

pub(crate) fn is_empty_array(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| Header::read(&file).is_ok_and(|(header, _)| header.is_empty()))
}
