//! A stream in files of whichever format their names say.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use retune_graph::{Elem, Shape};

use crate::error::on_file;
use crate::flags::Flags;
use crate::recording::{Recording, unfit};
use crate::{Contents, Error, Expected, FlagGrid, dada, guppi, npy, sigproc, vdif};

/// The formats in which an observation may take several files.
const JOINED: [&str; 3] = ["dada", "vdif", "raw"];

#[derive(Debug)]
pub enum Reader {
    Npy(npy::Reader),
    /// In a telescope's format.
    Recorded(Box<dyn Recording>, Box<Contents>),
    Flags(Flags),
    /// No file, but so many `u64` numbers from zero.
    Count(u64),
}

impl<R: Recording + 'static> From<(R, Contents)> for Reader {
    fn from((recording, contents): (R, Contents)) -> Reader {
        Reader::Recorded(Box::new(recording), Box::new(contents))
    }
}

impl Reader {
    /// One `.npy` or `.fil` file, or the `.dada`, `.vdif` or `.raw` files of one observation.
    ///
    /// A caller must refuse files with [damage](Contents::damage), or pass their [flags](Self::flags) on.
    pub fn open(paths: &[impl AsRef<Path>], shape: &Shape, expected: &Expected) -> Result<Reader, Error> {
        let paths = &Vec::from_iter(paths.iter().map(AsRef::as_ref));
        let format = |path: &Path| JOINED.into_iter().find(|it| has_extension(path, it));
        let first = *paths.first().expect("a stream has a file");
        let odd = paths.iter().find(|it| format(it).is_none() || format(it) != format(first));
        if let Some(path) = odd.filter(|_| paths.len() > 1) {
            let why =
                "only .dada files can be joined, or .vdif files, or .raw files; give this one by itself";
            return on_file(path, || unfit(why));
        }
        Ok(match format(first) {
            Some("dada") => dada::Reader::open(paths, shape)?.with_contents().into(),
            Some("vdif") => vdif::Reader::open(paths, shape, expected)?.into(),
            Some(_) => guppi::Reader::open(paths, shape)?.into(),
            None if has_extension(first, "fil") => {
                on_file(first, || sigproc::Reader::open(first, shape))?.into()
            }
            None => Reader::Npy(npy::Reader::open(first, shape)?.complete()?),
        })
    }

    /// The numbers below `count`, if tokens of this shape can be counted.
    pub fn count(count: u64, shape: &Shape) -> Option<Reader> {
        (*shape == Shape::new(Elem::U64, &[])).then_some(Reader::Count(count))
    }

    /// What the headers of a telescope's files say.
    pub fn contents(&self) -> Option<&Contents> {
        let Reader::Recorded(_, contents) = self else { return None };
        Some(contents)
    }

    /// The flags of its tokens, if its format says which samples are real.
    pub fn flags(&self, grid: &FlagGrid) -> Option<Reader> {
        let contents = self.contents().filter(|it| !it.holes.is_empty())?;
        Some(Reader::Flags(Flags::new(grid, contents.tokens, &contents.holes)))
    }

    pub fn tokens(&self) -> u64 {
        match self {
            Reader::Npy(reader) => reader.tokens(),
            Reader::Recorded(_, contents) => contents.tokens,
            Reader::Flags(flags) => flags.rows,
            Reader::Count(count) => *count,
        }
    }

    pub fn read(&self, tokens: Range<u64>) -> Result<Bytes, Error> {
        let token_bytes = match self {
            Reader::Npy(reader) => return reader.read(tokens),
            Reader::Recorded(_, contents) => contents.token_bytes,
            Reader::Flags(flags) => flags.width,
            Reader::Count(_) => size_of::<u64>(),
        };
        let mut bytes = vec![0; (tokens.end - tokens.start) as usize * token_bytes];
        self.read_into(tokens.start, &mut bytes).map(|()| bytes.into())
    }

    /// Fills `into` with whole tokens, from number `first` on.
    pub fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        match self {
            Reader::Npy(reader) => reader.read_into(first, into)?,
            Reader::Recorded(recording, _) => recording.read_into(first, into)?,
            Reader::Flags(flags) => flags.read_into(first, into),
            Reader::Count(_) => {
                let tokens = into.as_chunks_mut().0.iter_mut();
                tokens.zip(first..).for_each(|(token, number)| *token = number.to_le_bytes());
            }
        }
        Ok(())
    }
}

pub fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|its| its.eq_ignore_ascii_case(extension))
}
