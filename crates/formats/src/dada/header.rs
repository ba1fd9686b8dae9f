//! Lines of a key and a value, with comments after `#`, and then padding.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::str::FromStr;

use retune_graph::{Elem, Shape};

use crate::beam_files::Spectra;
use crate::labels::CHANNEL;
use crate::observation::mjd;
use crate::{Observation, Problem, Timestamp};

pub(super) const USUAL_BYTES: u64 = 4096;
const MOST_BYTES: u64 = 1 << 20;

pub(super) struct Header(BTreeMap<String, String>);

impl Header {
    /// Returns the header at `offset`, and its length.
    pub fn read(file: &File, offset: u64) -> Result<(Header, u64), Problem> {
        let rest = file.metadata()?.len() - offset;
        let parse = |len: u64| -> Result<Header, Problem> {
            let mut bytes = vec![0; len.min(rest) as usize];
            file.read_exact_at(&mut bytes, offset)?;
            Ok(Header::parse(&String::from_utf8_lossy(bytes.split(|&byte| byte == 0).next().unwrap_or(&[]))))
        };
        match parse(USUAL_BYTES)?.get("HDR_SIZE")? {
            Some(len @ 1..=MOST_BYTES) if len <= rest => Ok((parse(len)?, len)),
            Some(len) => Err(Problem::Unfit(format!("its header is cut short, or HDR_SIZE {len} is wrong"))),
            None => Err(Problem::Unfit(format!("there is no DADA header with HDR_SIZE at byte {offset}"))),
        }
    }

    fn parse(text: &str) -> Header {
        let lines = text.lines().filter_map(|line| {
            let mut words = line.split('#').next()?.split_whitespace();
            Some((words.next()?.into(), words.next()?.into()))
        });
        // Backwards, so that the first of a key counts.
        Header(lines.rev().collect())
    }

    pub fn text(&self, key: &str) -> Option<&str> {
        self.0.get(key).map(String::as_str)
    }

    pub fn get<T: FromStr>(&self, key: &str) -> Result<Option<T>, Problem> {
        let unfit = |text| Problem::Unfit(format!("its header's {key} is `{text}`, which will not do"));
        self.text(key).map(|text| text.parse().map_err(|_| unfit(text))).transpose()
    }

    /// Fails unless each sample is one token of `shape`, byte for byte.
    pub fn check(&self, shape: &Shape) -> Result<(), Problem> {
        let is_by_time = self.text("ORDER").is_none_or(|order| order.starts_with('T'));
        if !is_by_time || self.text("INSTRUMENT") == Some("MKBF") {
            return Err(Problem::Unfit("time is not its slowest axis; rewrite it, with baseband say".into()));
        }
        let order = self.text("ENDIAN").filter(|order| !order.eq_ignore_ascii_case("LITTLE"));
        if let Some(order) = order.filter(|_| shape.elem.real().bytes() > 1) {
            return Err(Problem::Unfit(format!("its ENDIAN is {order}; rewrite it as LITTLE")));
        }
        let count = |key| Ok::<u64, Problem>(self.get(key)?.unwrap_or(1));
        let (nbit, ndim) = (self.get::<i64>("NBIT")?.unwrap_or(8), count("NDIM")?);
        let values = count("NANT")?.saturating_mul(count("NPOL")?).saturating_mul(count("NCHAN")?);
        let (our_nbit, our_ndim) = encoding(shape.elem)?;
        // Some write floats as 32 bits, and some as -32.
        let has_our_bits = nbit == our_nbit || (our_nbit < 0 && nbit == -our_nbit);
        if has_our_bits && (ndim, values) == (our_ndim, shape.elements() as u64) {
            return Ok(());
        }
        Err(Problem::Unfit(format!(
            "it has NBIT {nbit}, NDIM {ndim} and {values} values in a sample (NANT x NPOL x NCHAN), \
             but {shape} needs {our_nbit}, {our_ndim} and {}",
            shape.elements()
        )))
    }
}

/// NBIT and NDIM.
fn encoding(elem: Elem) -> Result<(i64, u64), Problem> {
    let nbit = match elem.real() {
        Elem::I8 => 8,
        Elem::I16 => 16,
        Elem::F32 => -32,
        _ => return Err(Problem::Unfit(format!("DADA cannot hold {elem}; use a .npy file"))),
    };
    Ok((nbit, 1 + u64::from(elem.is_complex())))
}

/// The header of `count` tokens from number `first` on. A last axis `channel` is written as NCHAN, and
/// all others as NPOL, which all readers know.
pub(super) fn encode(
    shape: &Shape,
    observation: &Observation,
    first: u64,
    count: u64,
) -> Result<Vec<u8>, Problem> {
    let (nbit, ndim) = encoding(shape.elem)?;
    let nchan = shape.axes.last().filter(|axis| axis.name == CHANNEL).map_or(1, |axis| axis.len);
    let (npol, token_bytes) = (shape.elements() / nchan, shape.bytes() as u64);
    let megahertz = observation.sample_rate / 1e6;
    let lines = [
        ("SOURCE", "unset".into()),
        ("FREQ", (observation.frequency / 1e6).to_string()),
        ("BW", (megahertz * nchan as f64 * ndim as f64 / 2.0).to_string()),
        ("TSAMP", (1e6 / observation.sample_rate).to_string()),
        ("NBIT", nbit.to_string()),
        ("NDIM", ndim.to_string()),
        ("NPOL", npol.to_string()),
        ("NCHAN", nchan.to_string()),
    ];
    Ok(text(observation.start, first..first + count, token_bytes, &lines))
}

/// The header of `count` spectra of one beam, from number `first` on.
pub(crate) fn beam_header(spectra: &Spectra, beam: usize, first: u64, count: u64) -> Vec<u8> {
    let (nbit, ndim) = encoding(spectra.elem).expect("a set of files accepts only what DADA can hold");
    let (channels, step) = (spectra.channels as f64, spectra.frequency_step);
    let state = match (spectra.elem.is_complex(), spectra.is_stokes) {
        (true, _) => "Analytic",
        (false, true) => "Stokes",
        (false, false) => "Intensity",
    };
    let lines = [
        ("SOURCE", format!("beam{beam}")),
        ("FREQ", ((spectra.frequency + (channels - 1.0) / 2.0 * step) / 1e6).to_string()),
        ("BW", (channels * step / 1e6).to_string()),
        ("TSAMP", (1e6 * spectra.labels.interval()).to_string()),
        ("NBIT", nbit.to_string()),
        ("NDIM", ndim.to_string()),
        ("NPOL", spectra.products.to_string()),
        ("NCHAN", spectra.channels.to_string()),
        ("ORDER", "TFP".into()),
        ("STATE", state.into()),
    ];
    text(spectra.labels.time(0), first..first + count, spectra.bytes() as u64, &lines)
}

/// A whole header: what every one of ours has, and then `lines`.
fn text(start: Timestamp, tokens: Range<u64>, token_bytes: u64, lines: &[(&str, String)]) -> Vec<u8> {
    let (day, fraction) = mjd(start);
    let common = [
        ("HEADER", "DADA".into()),
        ("HDR_VERSION", "1.0".into()),
        ("HDR_SIZE", USUAL_BYTES.to_string()),
        ("DADA_VERSION", "1.0".into()),
        ("INSTRUMENT", "retune".into()),
        ("TELESCOPE", "unset".into()),
        ("FILE_NUMBER", "0".into()),
        ("FILE_SIZE", ((tokens.end - tokens.start) * token_bytes).to_string()),
        ("UTC_START", start.strftime("%Y-%m-%d-%H:%M:%S%.f").to_string()),
        ("MJD_START", format!("{day}{}", &format!("{fraction:.16}")[1..])),
        ("OBS_OFFSET", (tokens.start * token_bytes).to_string()),
        ("OBS_OVERLAP", "0".into()),
        ("RESOLUTION", token_bytes.to_string()),
    ];
    let lines = common.iter().chain(lines).map(|(key, value)| format!("{key:12} {value}\n"));
    let mut bytes = lines.collect::<String>().into_bytes();
    bytes.resize(USUAL_BYTES as usize, 0);
    bytes
}

/// A header's FILE_SIZE.
pub(crate) fn stated_bytes(header: &[u8]) -> Option<u64> {
    Header::parse(&String::from_utf8_lossy(header)).get("FILE_SIZE").ok()?
}

/// Whether these bytes are a DADA file with no sample in it.
pub(crate) fn is_only_header(file: &[u8]) -> bool {
    file.len() as u64 == USUAL_BYTES
        && file.starts_with(b"HEADER")
        && stated_bytes(file) == Some(0)
        && file.ends_with(&[0; 1024])
}
