//! Lines of a key and a value, with comments after `#`, and then padding.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::str::FromStr;

use retune_graph::{Elem, Shape};

use crate::observation::mjd;
use crate::{Observation, Problem};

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

/// The header of `count` tokens from number `first` on. The first axis is written as NPOL, which all readers know.
pub(super) fn encode(
    shape: &Shape,
    observation: &Observation,
    first: u64,
    count: u64,
) -> Result<Vec<u8>, Problem> {
    let (nbit, ndim) = encoding(shape.elem)?;
    let (npol, token_bytes) = (shape.axes.first().map_or(1, |axis| axis.len), shape.bytes() as u64);
    let (nchan, megahertz) = (shape.elements() / npol, observation.sample_rate / 1e6);
    let (day, fraction) = mjd(observation.start);
    let lines = [
        ("HEADER", "DADA".into()),
        ("HDR_VERSION", "1.0".into()),
        ("HDR_SIZE", USUAL_BYTES.to_string()),
        ("DADA_VERSION", "1.0".into()),
        ("INSTRUMENT", "retune".into()),
        ("TELESCOPE", "unset".into()),
        ("SOURCE", "unset".into()),
        ("FILE_NUMBER", "0".into()),
        ("FILE_SIZE", (count * token_bytes).to_string()),
        ("UTC_START", observation.start.strftime("%Y-%m-%d-%H:%M:%S%.f").to_string()),
        ("MJD_START", format!("{day}{}", &format!("{fraction:.16}")[1..])),
        ("OBS_OFFSET", (first * token_bytes).to_string()),
        ("OBS_OVERLAP", "0".into()),
        ("FREQ", (observation.frequency / 1e6).to_string()),
        ("BW", (megahertz * nchan as f64 * ndim as f64 / 2.0).to_string()),
        ("TSAMP", (1e6 / observation.sample_rate).to_string()),
        ("NBIT", nbit.to_string()),
        ("NDIM", ndim.to_string()),
        ("NPOL", npol.to_string()),
        ("NCHAN", nchan.to_string()),
        ("RESOLUTION", token_bytes.to_string()),
    ];
    let mut bytes =
        lines.map(|(key, value): (_, String)| format!("{key:12} {value}\n")).concat().into_bytes();
    bytes.resize(USUAL_BYTES as usize, 0);
    Ok(bytes)
}
