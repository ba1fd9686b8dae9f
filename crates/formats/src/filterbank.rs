//! The header of SIGPROC's filterbank files.

use crate::beam_files::Spectra;
use crate::time::{Mjd, SECONDS_A_DAY};

/// For a file that begins with token number `first`.
pub(crate) fn header(spectra: &Spectra, beam: usize, first: u64) -> Vec<u8> {
    let text = |text: &str| [&(text.len() as u32).to_le_bytes(), text.as_bytes()].concat();
    let (whole, real) = (|n: usize| (n as i32).to_le_bytes().into(), |x: f64| x.to_le_bytes().into());
    let Mjd { day, seconds } = Mjd::of(spectra.labels.time(first));
    let [right_ascension, declination] = spectra.source.pointing(beam).packed();
    let fields: [(_, Vec<u8>); _] = [
        ("source_name", text(&spectra.source.name_of(beam))),
        ("telescope_id", whole(0)),
        ("machine_id", whole(0)),
        ("data_type", whole(1)),
        ("barycentric", whole(0)),
        ("src_raj", real(right_ascension)),
        ("src_dej", real(declination)),
        ("fch1", real(spectra.frequency / 1e6)),
        ("foff", real(spectra.frequency_step / 1e6)),
        ("nchans", whole(spectra.channels)),
        ("nbeams", whole(spectra.beams)),
        ("ibeam", whole(beam)),
        ("nbits", whole(8 * spectra.elem.bytes())),
        ("nifs", whole(spectra.products)),
        ("tstart", real(day as f64 + seconds / SECONDS_A_DAY)),
        ("tsamp", real(spectra.labels.interval())),
    ];
    let fields = fields.map(|(key, value)| [text(key), value].concat()).concat();
    [text("HEADER_START"), fields, text("HEADER_END")].concat()
}

/// Whether two of our headers are the same but for the value of `fch1`, and for how their releases rounded `tstart`.
pub(crate) fn is_same_recording(found: &[u8], wanted: &[u8]) -> bool {
    let value = |key: &[u8]| {
        let start =
            wanted.windows(key.len()).rposition(|it| it == key).expect("every header has it") + key.len();
        start..start + size_of::<f64>()
    };
    let (frequency, start) = (value(b"fch1"), value(b"tstart"));
    let bits =
        |header: &[u8]| u64::from_le_bytes(header[start.clone()].try_into().expect("it has eight bytes"));
    let rest = [0..frequency.start, frequency.end..start.start, start.end..wanted.len()];
    bits(found).abs_diff(bits(wanted)) <= 1
        && rest.into_iter().all(|part| found[part.clone()] == wanted[part])
}

/// Whether these bytes are a filterbank with no spectrum in it.
pub(crate) fn is_only_header(file: &[u8]) -> bool {
    file.get(4..).is_some_and(|file| file.starts_with(b"HEADER_START")) && file.ends_with(b"HEADER_END")
}
