//! Reading by position, so that a file of any size costs only the memory of what is asked for.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use retune_graph::Shape;

use super::fortran::Columns;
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
    /// Present if the array is in Fortran order.
    columns: Option<Columns>,
    /// The width of a number, if the array is big-endian.
    swapped_bytes: Option<usize>,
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
            let (header, start, storage) = Header::read(&file)?;
            let tokens = count(&header)?;
            data_end(&file, start, shape, tokens)?;
            let token_bytes = shape.bytes();
            let columns = storage
                .is_fortran_order
                .then(|| Columns::new(start, tokens as usize, Header::token_dims(shape), token_bytes));
            let swapped_bytes = storage.is_big_endian.then(|| shape.elem.real().bytes());
            Ok(Reader { path: path.into(), file, start, token_bytes, tokens, columns, swapped_bytes })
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
        on_file(&self.path, || match &self.columns {
            Some(columns) => Ok(columns.read_into(&self.file, first as usize, into)?),
            None => Ok(self.file.read_exact_at(into, self.start + offset)?),
        })?;
        match self.swapped_bytes {
            Some(2) => map_numbers(into, |number| u16::from_be_bytes(number).to_le_bytes()),
            Some(4) => map_numbers(into, |number| u32::from_be_bytes(number).to_le_bytes()),
            Some(8) => map_numbers(into, |number| u64::from_be_bytes(number).to_le_bytes()),
            _ => {}
        }
        Ok(())
    }
}

fn map_numbers<const N: usize>(bytes: &mut [u8], map: impl Fn([u8; N]) -> [u8; N]) {
    bytes.as_chunks_mut().0.iter_mut().for_each(|number| *number = map(*number));
}

/// The contents of a file that holds exactly one array of `shape`.
pub fn read_table(path: impl AsRef<Path>, shape: &Shape) -> Result<Bytes, Error> {
    Reader::open_with(path.as_ref(), shape, |header| header.table_of(shape).map(|()| 1))?
        .complete()?
        .read(0..1)
}

pub(crate) fn is_empty_array(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| Header::read(&file).is_ok_and(|(header, ..)| header.is_empty()))
}
