//! Reads SIGPROC's filterbank files: a header of keys and binary values, and then spectra.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, ErrorKind, Read, Seek};
use std::path::{Path, PathBuf};

use retune_graph::{Elem, Shape};

use crate::recording::{Contents, Counter, Recording, expect_token, read_at, unfit};
use crate::time::{Mjd, SECONDS_A_DAY};
use crate::{Error, Problem, Stated};

const MAX_TEXT_BYTES: u32 = 4096;

#[derive(Debug)]
pub(crate) struct Reader {
    path: PathBuf,
    header_bytes: u64,
    token_bytes: u64,
}

struct Header {
    /// The keys that have numbers.
    numbers: BTreeMap<String, f64>,
    /// Each channel's `fchannel`, in megahertz. It takes the place of `fch1` and `foff`.
    table: Vec<f64>,
    source_name: Option<String>,
}

impl Reader {
    pub fn open(path: &Path, shape: &Shape) -> Result<(Reader, Contents), Problem> {
        let mut file = BufReader::new(File::open(path)?);
        let header = Header::read(&mut file)?;
        expect_token(&header.token(shape)?, shape)?;
        let (header_bytes, token_bytes) = (file.stream_position()?, shape.bytes() as u64);
        let bytes = file.get_ref().metadata()?.len() - header_bytes;
        let (tokens, mut notes) = (bytes / token_bytes, Vec::new());
        if let rest @ 1.. = bytes % token_bytes {
            notes.push(format!("the last {rest} bytes are left out, since they are not a whole spectrum"));
        }
        match header.get("nsamples").map(|it| it as u64) {
            Some(count @ 1..) if count < tokens => {
                return unfit(format!(
                    "its nsamples is {count}, but it holds {tokens} spectra; correct the key"
                ));
            }
            Some(count) if count > tokens => {
                notes
                    .push(format!("the file is cut short: it has {tokens} spectra, and nsamples is {count}"));
            }
            _ => {}
        }
        let bandwidth =
            header.first_and_step().1.zip(header.get("nchans")).map(|(step, count)| 1e6 * step * count);
        let contents = Contents {
            tokens,
            token_bytes: shape.bytes(),
            stated: header.stated(),
            source_name: header.source_name.clone(),
            counter: header.counter(),
            is_inverted: bandwidth.filter(|it| it.is_normal()).map(|it| it < 0.0),
            bandwidth: bandwidth.filter(|it| it.is_normal()),
            has_uneven_channels: header.has_uneven_channels(),
            notes,
            ..Contents::default()
        };
        Ok((Reader { path: path.into(), header_bytes, token_bytes }, contents))
    }
}

impl Recording for Reader {
    fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        read_at(&self.path, self.header_bytes + first * self.token_bytes, into)
    }
}

impl Header {
    fn read(file: &mut impl Read) -> Result<Header, Problem> {
        match &bytes(file)? {
            b"\x0c\0\0\0HEADER_START" => {}
            b"\0\0\0\x0cHEADER_START" => return unfit("it is big-endian; rewrite it as little-endian"),
            _ => return unfit("this is not a SIGPROC filterbank, which begins with HEADER_START"),
        }
        let (mut numbers, mut table, mut source_name) = (BTreeMap::new(), Vec::new(), None);
        loop {
            let key = text(file)?;
            let number = match &key[..] {
                "HEADER_END" => return Ok(Header { numbers, table, source_name }),
                "FREQUENCY_START" | "FREQUENCY_END" => continue,
                "source_name" => {
                    source_name = Some(text(file)?);
                    continue;
                }
                "rawdatafile" => {
                    text(file)?;
                    continue;
                }
                "signed" => i8::from_le_bytes(bytes(file)?).into(),
                "telescope_id" | "machine_id" | "data_type" | "barycentric" | "pulsarcentric" | "nbits"
                | "nsamples" | "nchans" | "nifs" | "nbeams" | "ibeam" | "nbins" => {
                    i32::from_le_bytes(bytes(file)?).into()
                }
                "npuls" => i64::from_le_bytes(bytes(file)?) as f64,
                "az_start" | "za_start" | "src_raj" | "src_dej" | "tstart" | "tsamp" | "fch1" | "foff"
                | "fchannel" | "refdm" | "period" => f64::from_le_bytes(bytes(file)?),
                _ => {
                    return unfit(format!("its header has the key {key:?}, whose value is of no known size"));
                }
            };
            if key == "fchannel" {
                table.push(number);
            } else if numbers.insert(key.clone(), number).is_some_and(|it| it != number) {
                return unfit(format!("its header has two values for {key}"));
            }
        }
    }

    fn get(&self, key: &str) -> Option<f64> {
        self.numbers.get(key).copied()
    }

    /// The first channel's frequency and the mean step to the next, in megahertz.
    fn first_and_step(&self) -> (Option<f64>, Option<f64>) {
        match self.table[..] {
            [] => (self.get("fch1"), self.get("foff")),
            [only] => (Some(only), self.get("foff").or(Some(0.0))),
            [first, .., last] => (Some(first), Some((last - first) / (self.table.len() - 1) as f64)),
        }
    }

    fn has_uneven_channels(&self) -> bool {
        let (Some(first), Some(step)) = self.first_and_step() else { return false };
        self.table
            .iter()
            .zip(0..)
            .any(|(it, at)| (it - first - step * f64::from(at)).abs() > step.abs() / 10.0)
    }

    /// The axis of `nifs` has the name that `wanted` gives it, if that is `stokes`.
    fn token(&self, wanted: &Shape) -> Result<Shape, Problem> {
        let count = |key, default| match self.get(key).or(default) {
            Some(count @ 1.0..) => Ok(count as usize),
            _ => unfit(format!("its header has no positive {key}")),
        };
        let (channels, products) = (count("nchans", None)?, count("nifs", Some(1.0))?);
        // Some writers leave the type at 0. A time series keeps the `nchans` of the spectra that it was made from.
        match self.get("data_type").map_or(1, |it| it as i32) {
            0 | 1 => {}
            2 if channels == 1 => {}
            other => return unfit(format!("its data_type is {other}, and that of spectra is 1")),
        }
        let elem = match (count("nbits", None)?, self.get("signed").map_or(0, |it| it as i8)) {
            (32, _) => Elem::F32,
            (8, 0) => Elem::U8,
            (8, ..0) => Elem::I8,
            (16, 0) => Elem::U16,
            (8 | 16, signed) => {
                return unfit(format!(
                    "its key `signed` is {signed}, which SIGPROC and PRESTO read differently; \
                     make it 0 for unsigned values, or -1 for signed bytes"
                ));
            }
            (bits, _) => return unfit(format!("its nbits is {bits}, and only 8, 16 and 32 can be read")),
        };
        let product = if wanted.axis("stokes").is_some() { "stokes" } else { "pol" };
        let axes = [(product, products), ("channel", channels)];
        Ok(Shape::new(elem, &axes[usize::from(products == 1)..]))
    }

    /// Files of one pointing, band and rate count as one observation. The counter is `tstart`, in nanoseconds.
    fn counter(&self) -> Option<Counter> {
        /// Twice the precision of an MJD in an `f64`.
        const SLACK: u64 = 1260;
        let (stated, [ra, dec]) =
            (self.stated(), ["src_raj", "src_dej"].map(|it| self.get(it).unwrap_or(0.0)));
        Some(Counter {
            observation: format!(
                "SIGPROC {ra} {dec} {}",
                Stated { start: None, ..stated }.observation_name()
            ),
            count: stated.start?.as_nanosecond().try_into().ok()?,
            slack: SLACK,
            tokens_per_count: Some(stated.sample_rate? / 1e9),
            ..Counter::default()
        })
    }

    fn stated(&self) -> Stated {
        let is_topocentric =
            ["barycentric", "pulsarcentric"].iter().all(|it| self.get(it).unwrap_or(0.0) == 0.0);
        let start = self.get("tstart").filter(|&it| it > 0.0 && is_topocentric);
        let (first, step) = self.first_and_step();
        let middle = || Some(first? + step? * (self.get("nchans")? - 1.0) / 2.0);
        Stated {
            sample_rate: self.get("tsamp").map(f64::recip).filter(|&it| it.is_finite() && it > 0.0),
            frequency: middle().map(|megahertz| 1e6 * megahertz).filter(|it| it.is_normal()),
            start: start.and_then(|it| Mjd { day: it as i64, seconds: it.fract() * SECONDS_A_DAY }.time()),
        }
    }
}

fn fill(file: &mut impl Read, into: &mut [u8]) -> Result<(), Problem> {
    match file.read_exact(into) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => unfit("it ends inside its header"),
        outcome => Ok(outcome?),
    }
}

fn bytes<const N: usize>(file: &mut impl Read) -> Result<[u8; N], Problem> {
    let mut bytes = [0; N];
    fill(file, &mut bytes).map(|()| bytes)
}

fn text(file: &mut impl Read) -> Result<String, Problem> {
    let len @ ..=MAX_TEXT_BYTES = u32::from_le_bytes(bytes(file)?) else {
        return unfit("its header is damaged, or has no HEADER_END");
    };
    let mut text = vec![0; len as usize];
    fill(file, &mut text).map(|()| String::from_utf8_lossy(&text).into())
}
