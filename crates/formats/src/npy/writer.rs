//! Writing a stream that grows. The header never counts a token that is not on disk, so the file is valid
//! at every moment, and after a kill or a power cut it goes on from the last commit.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use retune_graph::Shape;

use super::header::{Header, Storage, data_end};
use super::{Error, Problem, on_file};
use crate::durable::sync_folder;

#[derive(Debug)]
pub struct Writer {
    path: PathBuf,
    file: File,
    shape: Shape,
    start: u64,
    tokens: u64,
}

impl Writer {
    /// Starts an empty stream, in place of any file that was there.
    pub fn create(path: impl AsRef<Path>, shape: &Shape) -> Result<Writer, Error> {
        let path = path.as_ref();
        on_file(path, || {
            let header = Header::describing(shape, Some(0)).encode();
            let mut file = File::create(path)?;
            file.write_all(&header)?;
            Ok(Writer {
                path: path.into(),
                file,
                shape: shape.clone(),
                start: header.len() as u64,
                tokens: 0,
            })
        })
    }

    /// Goes on from the file's last commit, which [`Writer::tokens`] tells. Creates the file if need be.
    pub fn resume(path: impl AsRef<Path>, shape: &Shape) -> Result<Writer, Error> {
        let path = path.as_ref();
        if path.metadata().map_or(true, |metadata| metadata.len() == 0) {
            return Writer::create(path, shape);
        }
        on_file(path, || {
            let file = File::options().read(true).write(true).open(path)?;
            let (header, start) = read_own_header(&file)?;
            let tokens = header.stream_of(shape)?;
            file.set_len(data_end(&file, start, shape, tokens)?)?;
            Ok(Writer { path: path.into(), file, shape: shape.clone(), start, tokens })
        })
    }

    /// Up to `max_bytes` from the start of a file's committed tokens. It leaves the file as it is.
    pub fn peek(path: impl AsRef<Path>, shape: &Shape, max_bytes: usize) -> Result<Vec<u8>, Error> {
        on_file(path.as_ref(), || {
            let file = File::open(&path)?;
            let (header, start) = read_own_header(&file)?;
            let committed = header.stream_of(shape)?.saturating_mul(shape.bytes() as u64);
            let mut bytes = vec![0; committed.min(max_bytes as u64) as usize];
            file.read_exact_at(&mut bytes, start)?;
            Ok(bytes)
        })
    }

    /// How many tokens have been appended, committed or not.
    pub fn tokens(&self) -> u64 {
        self.tokens
    }

    /// Adds whole tokens. They are not part of the file until the next commit.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let token_bytes = self.shape.bytes();
        assert!(bytes.len().is_multiple_of(token_bytes), "not a whole number of tokens");
        let end = self.start + self.tokens * token_bytes as u64;
        on_file(&self.path, || Ok(self.file.write_all_at(bytes, end)?))?;
        self.tokens += bytes.len().checked_div(token_bytes).unwrap_or(0) as u64;
        Ok(())
    }

    /// Makes all that was appended survive a power cut.
    pub fn commit(&mut self) -> Result<(), Error> {
        on_file(&self.path, || {
            // The data goes first, or a power cut could leave a header that counts rubbish.
            self.file.sync_data()?;
            self.write_header()?;
            self.file.sync_data()?;
            Ok(sync_folder(&self.path)?)
        })
    }

    /// Completes the file without waiting for the disk, for output that can simply be made again.
    pub fn finish(self) -> Result<(), Error> {
        on_file(&self.path, || self.write_header())
    }

    fn write_header(&self) -> Result<(), Problem> {
        let header = Header::describing(&self.shape, Some(self.tokens)).encode_in(self.start as usize);
        Ok(self.file.write_all_at(&header.ok_or(Problem::NoRoom)?, 0)?)
    }
}

/// Refuses a file to which tokens cannot be appended as they are.
fn read_own_header(file: &File) -> Result<(Header, u64), Problem> {
    let (header, start, storage) = Header::read(file)?;
    if storage != Storage::default() {
        return Err(Problem::Unfit("it is big-endian or in Fortran order, so it cannot be continued".into()));
    }
    Ok((header, start))
}

pub fn write_table(path: impl AsRef<Path>, shape: &Shape, bytes: &[u8]) -> Result<(), Error> {
    assert_eq!(bytes.len(), shape.bytes(), "the bytes do not fit the shape");
    on_file(path.as_ref(), || {
        let mut file = File::create(&path)?;
        file.write_all(&Header::describing(shape, None).encode())?;
        Ok(file.write_all(bytes)?)
    })
}
