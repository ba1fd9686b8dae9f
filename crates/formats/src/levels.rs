//! Scales spectra to eight bits, by the mean and standard deviation that each channel has in a file's first signal.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The levels are fixed by so many spectra. The standard deviation is then right to about 4%.
pub(crate) const SPECTRA: usize = 256;
/// Spectra of zeros are written again in pieces of about this size.
const PIECE_BYTES: usize = 1 << 20;
/// The byte for a channel's mean, and the steps in one standard deviation.
const MEAN: f32 = 128.0;
const STEPS: f64 = 16.0;

/// Which spectra of a file have given its levels. A writer needs this to go on with the file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measured {
    pub(crate) start: u64,
    pub(crate) end: u64,
    pub(crate) is_fixed: bool,
}

/// Welford's running mean and variance.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    mean: f64,
    squares: f64,
}

pub(crate) fn floats(spectra: &[u8]) -> impl Iterator<Item = f32> {
    spectra.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}

/// Spectra of zeros stand for lost input or a beam with no weights, and say nothing of the levels.
fn has_signal(spectrum: &[u8]) -> bool {
    floats(spectrum).any(|value| value != 0.0 && value.is_finite())
}

/// The levels of one filterbank, and the file of floats that keeps the spectra which gave them.
///
/// A spectrum has the same number in both files. Those with no signal are holes among the floats, or lie beyond their end.
#[derive(Debug)]
pub(crate) struct Levels {
    floats: Arc<File>,
    /// The same in both files.
    header_bytes: u64,
    /// For each value of a spectrum.
    moments: Vec<Moments>,
    /// The mean and the steps for each unit, once they have been worked out from those.
    scales: Vec<(f32, f32)>,
    /// The numbers of the spectra that were measured.
    counted: Vec<u64>,
    is_fixed: bool,
    /// Whether the levels have changed since the filterbank was last written with them.
    is_stale: bool,
}

impl Levels {
    pub fn new(floats: Arc<File>, header_bytes: u64, values: usize) -> Levels {
        let (moments, scales, counted) = (vec![Moments::default(); values], Vec::new(), Vec::new());
        Levels { floats, header_bytes, moments, scales, counted, is_fixed: false, is_stale: false }
    }

    /// Measures again what an earlier writer had measured.
    pub fn restore(&mut self, measured: Measured) -> io::Result<()> {
        for number in measured.start..measured.end {
            let spectrum = self.kept(number)?;
            if has_signal(&spectrum) {
                self.count(number, &spectrum);
            }
        }
        self.is_fixed |= measured.is_fixed;
        self.is_stale &= !self.is_fixed;
        Ok(())
    }

    pub fn measured(&self) -> Measured {
        let (start, end) = (self.counted.first().copied(), self.counted.last().map(|last| last + 1));
        Measured { start: start.unwrap_or(0), end: end.unwrap_or(0), is_fixed: self.is_fixed }
    }

    /// Fixes the levels if any of these spectra of the filterbank has signal: with no floats, it cannot be scaled again.
    pub fn fix_if_used(&mut self, filterbank: &File, numbers: std::ops::Range<u64>) -> io::Result<()> {
        let zeros = self.zeros();
        let mut found = zeros.clone();
        for number in numbers {
            if self.is_fixed {
                break;
            }
            filterbank.read_exact_at(&mut found, self.offset(number, 1))?;
            (self.is_fixed, self.is_stale) = (found != zeros, false);
        }
        Ok(())
    }

    /// A spectrum as floats, or zeros if it was not kept.
    pub fn kept(&self, number: u64) -> io::Result<Vec<u8>> {
        let mut spectrum = vec![0; 4 * self.moments.len()];
        match self.floats.read_exact_at(&mut spectrum, self.offset(number, 4)) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Ok(spectrum),
        }
    }

    /// Takes the spectra from number `first` on.
    pub fn measure(&mut self, first: u64, spectra: &[u8]) -> io::Result<()> {
        for (number, spectrum) in (first..).zip(spectra.chunks(4 * self.moments.len())) {
            if !self.is_fixed && has_signal(spectrum) {
                self.floats.write_all_at(spectrum, self.offset(number, 4))?;
                self.count(number, spectrum);
            }
        }
        Ok(())
    }

    fn count(&mut self, number: u64, spectrum: &[u8]) {
        for (value, moments) in floats(spectrum).zip(&mut self.moments).filter(|(value, _)| value.is_finite())
        {
            let step = f64::from(value) - moments.mean;
            moments.count += 1.0;
            moments.mean += step / moments.count;
            moments.squares += step * (f64::from(value) - moments.mean);
        }
        self.scales.clear();
        self.counted.push(number);
        (self.is_fixed, self.is_stale) = (self.counted.len() >= SPECTRA, true);
    }

    /// One byte for each float of these spectra.
    pub fn quantize(&mut self, spectra: &[u8]) -> Vec<u8> {
        if self.scales.is_empty() {
            self.scales.extend(self.moments.iter().map(Moments::scale));
        }
        let mut bytes = Vec::with_capacity(spectra.len() / 4);
        for spectrum in spectra.chunks(4 * self.scales.len()) {
            bytes.extend(
                floats(spectrum)
                    .zip(&self.scales)
                    .map(|(value, (mean, steps))| ((value - mean) * steps + (MEAN + 0.5)) as u8),
            );
        }
        bytes
    }

    /// If the levels have changed, syncs the floats and writes the filterbank's `count` spectra again, so that a whole
    /// file always has the same levels. That happens at most once for each spectrum that is measured.
    pub fn rescale(&mut self, filterbank: &File, count: u64) -> io::Result<()> {
        if !self.is_stale {
            return Ok(());
        }
        // Those after the last that was measured had the fixed levels from the start.
        let count = if self.is_fixed { self.measured().end } else { count };
        let (values, mut next) = (self.moments.len(), 0);
        let piece = PIECE_BYTES.div_ceil(values).min(count as usize);
        let zeros = self.zeros().repeat(piece);
        for number in self.counted.clone().into_iter().chain([count]) {
            for at in (next..number).step_by(piece) {
                let spectra = piece.min((number - at) as usize);
                filterbank.write_all_at(&zeros[..spectra * values], self.offset(at, 1))?;
            }
            if number < count {
                let bytes = self.quantize(&self.kept(number)?);
                filterbank.write_all_at(&bytes, self.offset(number, 1))?;
            }
            next = number + 1;
        }
        self.floats.sync_data()?;
        self.is_stale = false;
        Ok(())
    }

    /// Cuts off the floats beyond `count` spectra.
    pub fn trim(&self, count: u64) -> io::Result<()> {
        self.floats.set_len(self.offset(count, 4).min(self.floats.metadata()?.len()))?;
        self.floats.sync_data()
    }

    fn zeros(&mut self) -> Vec<u8> {
        self.quantize(&vec![0; 4 * self.moments.len()])
    }

    fn offset(&self, number: u64, value_bytes: u64) -> u64 {
        self.header_bytes + number * value_bytes * self.moments.len() as u64
    }
}

impl Moments {
    fn scale(&self) -> (f32, f32) {
        // A channel that has not varied yet gets the range from zero to twice its value.
        let deviation = if self.squares > 0.0 {
            (self.squares / self.count).sqrt()
        } else {
            self.mean.abs().max(1.0) / 8.0
        };
        (self.mean as f32, (STEPS / deviation) as f32)
    }
}
