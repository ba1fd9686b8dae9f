//! Writing a stretch of a stream as one segment.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use retune_graph::{CHANNEL, DeclaredBand, Shape, Slice};

use super::written::encode;
use crate::durable::sync_folder;
use crate::error::on_file;
use crate::{Error, Observation};

/// `FREQ` and `BW` in hertz, for a slice of tokens with this band. `None` if those cannot describe its channels.
pub fn frequency_and_bandwidth(band: &DeclaredBand, whole: &Shape, slice: &Slice) -> Option<(f64, f64)> {
    let channels = whole.axis(CHANNEL).map_or(1, |axis| whole.axes[axis].len);
    let taken = slice.0.get(CHANNEL).cloned().unwrap_or(0..channels);
    let (offset, sign) =
        (|channel| band.channel_order().offset(band.sideband, channel, channels), band.sideband.sign());
    let middle = (band.frequency(taken.start, channels) + band.frequency(taken.end - 1, channels)) / 2.0;
    let is_in_order = taken.clone().skip(1).all(|channel| offset(channel) - offset(channel - 1) == sign);
    is_in_order.then_some((middle, sign * band.width * taken.len() as f64 / channels as f64))
}

#[derive(Debug)]
pub struct Writer {
    path: PathBuf,
    file: File,
    shape: Shape,
    observation: Observation,
    bandwidth: Option<f64>,
    first: u64,
    count: u64,
}

impl Writer {
    /// `first` is the number of the first token in its stream, whose token zero is at the observation's start.
    pub fn create(path: &Path, shape: &Shape, observation: Observation, first: u64) -> Result<Writer, Error> {
        on_file(path, || {
            let header = encode(shape, &observation, None, first, 0)?;
            let mut file = File::create(path)?;
            file.write_all(&header)?;
            Ok(Writer {
                path: path.into(),
                file,
                shape: shape.clone(),
                observation,
                bandwidth: None,
                first,
                count: 0,
            })
        })
    }

    /// States the band's width in hertz, negative for a lower sideband. Otherwise it follows from the sample rate.
    pub fn with_bandwidth(self, bandwidth: Option<f64>) -> Writer {
        Writer { bandwidth, ..self }
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        assert!(bytes.len().is_multiple_of(self.shape.bytes()), "not a whole number of tokens");
        on_file(&self.path, || Ok(self.file.write_all(bytes)?))?;
        self.count += (bytes.len() / self.shape.bytes()) as u64;
        Ok(())
    }

    /// Puts the length in the header, and waits for the disk.
    pub fn commit(&mut self) -> Result<(), Error> {
        on_file(&self.path, || {
            self.file.write_all_at(
                &encode(&self.shape, &self.observation, self.bandwidth, self.first, self.count)?,
                0,
            )?;
            self.file.sync_all()?;
            Ok(sync_folder(&self.path)?)
        })
    }
}
