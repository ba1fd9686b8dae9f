//! The headers that retune writes. They must mean the same to dspsr and to baseband, which read different keys.

use std::ops::Range;

use retune_graph::Shape;

use super::header::{Header, USUAL_BYTES};
use super::layout::bits_and_parts;
use super::observed::Observed;
use crate::beam_files::Spectra;
use crate::labels::CHANNEL;
use crate::time::{DADA_FORMAT, Mjd, seconds_in_day};
use crate::{Observation, Problem, Timestamp};

/// The header of `count` tokens from number `first` on. The axis `channel` is written as NCHAN, and all others
/// as NPOL, which all readers know. Only if `channel` lies between `antenna` and `pol` does it take NANT too.
pub(super) fn encode(
    shape: &Shape,
    observation: &Observation,
    bandwidth: Option<f64>,
    first: u64,
    count: u64,
) -> Result<Vec<u8>, Problem> {
    let (nbit, ndim) = bits_and_parts(shape.elem)?;
    let axes =
        Vec::from_iter(shape.axes.iter().filter(|axis| axis.len > 1).map(|axis| (&*axis.name, axis.len)));
    let nchan = shape.axis(CHANNEL).map_or(1, |axis| shape.axes[axis].len);
    let (order, nant) = match axes[..] {
        _ if nchan == 1 => ("TFP", 1),
        [(CHANNEL, _), ..] => ("TFP", 1),
        [.., (CHANNEL, _)] => ("TPF", 1),
        [("antenna", antennas), (CHANNEL, _), ("pol", _)] => ("TAFP", antennas),
        _ => return Err(Problem::Unfit(format!("a DADA header cannot describe {shape}; write a .npy file"))),
    };
    let (npol, token_bytes) = (shape.elements() / nchan / nant, shape.bytes() as u64);
    let megahertz = observation.sample_rate / 1e6;
    let mut lines = vec![
        ("INSTRUMENT", instrument(nbit == 32 && order == "TFP")),
        ("SOURCE", "unset".into()),
        ("FREQ", (observation.frequency / 1e6).to_string()),
        (
            "BW",
            bandwidth.map_or(megahertz * nchan as f64 * ndim as f64 / 2.0, |hertz| hertz / 1e6).to_string(),
        ),
        ("TSAMP", (1e6 / observation.sample_rate).to_string()),
        ("NBIT", nbit.to_string()),
        ("NDIM", ndim.to_string()),
        ("NPOL", npol.to_string()),
        ("NCHAN", nchan.to_string()),
        ("ORDER", order.into()),
    ];
    lines.extend((nant > 1).then(|| ("NANT", nant.to_string())));
    Ok(text(observation.start, first..first + count, token_bytes, &lines))
}

/// The header of `count` spectra of one beam, from number `first` on.
pub(crate) fn beam_header(spectra: &Spectra, beam: usize, first: u64, count: u64) -> Vec<u8> {
    let (nbit, ndim) = bits_and_parts(spectra.elem).expect("a set of files accepts only what DADA can hold");
    let (channels, step) = (spectra.channels as f64, spectra.frequency_step);
    let state = match (spectra.is_stokes, spectra.products) {
        _ if spectra.elem.is_complex() => "Analytic",
        (_, 1) if !spectra.lacks_intensity => "Intensity",
        (false, 2) => "PPQQ",
        (true, 4) => "Stokes",
        // With no STATE at all, dspsr would take these powers for voltages.
        _ => "Other",
    };
    let mut lines = vec![
        ("INSTRUMENT", instrument(nbit == 32)),
        // Readers take a value's first word, and `#` begins a comment.
        ("SOURCE", spectra.source.name_of(beam).replace([' ', '#'], "_")),
        ("BEAM", beam.to_string()),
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
    if !spectra.source.pointings.is_empty() {
        lines.extend(["RA", "DEC"].into_iter().zip(spectra.source.pointing(beam).spelled()));
    }
    text(spectra.labels.time(0), first..first + count, spectra.bytes() as u64, &lines)
}

/// dspsr unpacks floats only from files that name it as their instrument, and takes those to be in the order TFP.
fn instrument(has_floats_in_tfp: bool) -> String {
    if has_floats_in_tfp { "dspsr" } else { "retune" }.into()
}

/// A whole header: what every one of ours has, and then `lines`.
fn text(start: Timestamp, tokens: Range<u64>, token_bytes: u64, lines: &[(&str, String)]) -> Vec<u8> {
    let Mjd { day, seconds } = Mjd::of(start);
    let fraction = seconds / seconds_in_day(day);
    let common = [
        ("HEADER", "DADA".into()),
        ("HDR_VERSION", "1.0".into()),
        ("HDR_SIZE", USUAL_BYTES.to_string()),
        ("DADA_VERSION", "1.0".into()),
        ("WRITER", "retune".into()),
        ("TELESCOPE", "unset".into()),
        ("FILE_NUMBER", "0".into()),
        ("FILE_SIZE", ((tokens.end - tokens.start) * token_bytes).to_string()),
        ("UTC_START", start.strftime(DADA_FORMAT).to_string()),
        ("PICOSECONDS", (start.as_nanosecond().rem_euclid(1_000_000_000) * 1000).to_string()),
        ("MJD_START", format!("{day}{}", &format!("{fraction:.16}")[1..])),
        ("OBS_OFFSET", (tokens.start * token_bytes).to_string()),
        ("OBS_OVERLAP", "0".into()),
        ("RESOLUTION", token_bytes.to_string()),
    ];
    let lines = common.iter().chain(lines).map(|(key, value)| line(key, value));
    let mut bytes = lines.collect::<String>().into_bytes();
    bytes.resize(USUAL_BYTES as usize, 0);
    bytes
}

/// Whether two of our headers give the same beam, source, sizes and times, however their releases spelled them.
pub(crate) fn is_same_recording(found: &[u8], wanted: &[u8]) -> bool {
    let meaning = |bytes| {
        let header = Header::parse(bytes);
        let keys = ["HDR_SIZE", "BW", "TSAMP", "NDIM", "NPOL", "NCHAN", "RESOLUTION", "OBS_OFFSET"];
        Some((Observed::of(&header).ok()?.stated.start, keys.map(|key| header.text(key).map(String::from))))
    };
    let (old, new) = (Header::parse(found), Header::parse(wanted));
    let is_same_beam = match old.text("BEAM") {
        Some(_) => ["BEAM", "SOURCE", "RA", "DEC"].iter().all(|key| old.text(key) == new.text(key)),
        // Release c374c22e gave the beam's number in place of a source.
        None => old.text("SOURCE").and_then(|it| it.strip_prefix("beam")) == new.text("BEAM"),
    };
    is_same_beam && meaning(found).is_some_and(|found| Some(found) == meaning(wanted))
}

/// One of our headers with another `FILE_SIZE`, and nothing else changed.
pub(crate) fn with_file_size(header: &[u8], bytes: u64) -> Vec<u8> {
    let size = line("FILE_SIZE", &bytes.to_string());
    let lines = header.split_inclusive(|&byte| byte == b'\n');
    let lines = lines.map(|line| if line.starts_with(b"FILE_SIZE ") { size.as_bytes() } else { line });
    lines.flatten().copied().chain(std::iter::repeat(0)).take(header.len()).collect()
}

fn line(key: &str, value: &str) -> String {
    format!("{key:12} {value}\n")
}

/// Whether these bytes are a DADA file with no sample in it.
pub(crate) fn is_only_header(file: &[u8]) -> bool {
    file.len() as u64 == USUAL_BYTES
        && file.starts_with(b"HEADER")
        && Header::parse(file).text("FILE_SIZE") == Some("0")
        && file.ends_with(&[0; 1024])
}
