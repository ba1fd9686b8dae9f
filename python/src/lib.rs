//! `retune._native`. Arrays cross as flat bytes; the Python side gives them their types and shapes.

mod arrays;
mod client;
mod consumer;
mod errors;
mod labels;
mod offline;
mod program;
mod recording;
mod source;
mod supplier;
mod waiting;

#[pyo3::pymodule]
mod _native {
    use std::ffi::OsString;
    use std::sync::atomic::Ordering;

    use pyo3::exceptions::PyValueError;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        client::Client, consumer::Consumer, program::Loaded, recording::Recording, source::Source,
        supplier::Supplier,
    };

    /// The `retune` command. `launcher` is how it starts more of itself.
    #[pyfunction]
    fn main(py: Python<'_>, launcher: Vec<OsString>, words: Vec<OsString>) -> u8 {
        retune_local::set_launcher(launcher);
        py.detach(|| retune::main(words))
    }

    /// Respells any time that a program's `start` may be, in ISO 8601 and UTC.
    #[pyfunction]
    fn utc_text(text: &str) -> PyResult<String> {
        Ok(retune_formats::parse_time(text)
            .map_err(|error| PyValueError::new_err(error.to_string()))?
            .to_string())
    }

    #[pymodule_export]
    use crate::{
        arrays::Owned, arrays::in_c_order, labels::frequencies, recording::pointing,
        recording::recorded_losses,
    };

    /// The samples, and the direction of the pulse. `band` is the sample rate and the middle frequency.
    #[pyfunction]
    fn sky(
        py: Python<'_>,
        seed: u64,
        antennas: usize,
        first: u64,
        samples: usize,
        bursts: Option<Vec<(u64, f64, f64, f64)>>,
        band: (f64, f64),
    ) -> PyResult<(crate::arrays::Owned, f64)> {
        /// Ctrl-C is noticed between pieces of about this size.
        const PIECE_BYTES: usize = 1 << 20;
        let (mut sky, mut bytes) =
            (retune_formats::Sky::new(seed, antennas), vec![0; samples * antennas * 2]);
        if let Some(bursts) = bursts {
            let burst =
                |(at, dm, direction, amplitude)| retune_formats::Burst { at, dm, direction, amplitude };
            let with_bursts = sky.with_bursts(&Vec::from_iter(bursts.into_iter().map(burst)), band.0, band.1);
            sky = with_bursts.map_err(|error| PyValueError::new_err(error.to_string()))?;
        }
        let piece = PIECE_BYTES.div_ceil(antennas * 2);
        crate::waiting::compute(py, |unwanted| {
            let pieces = bytes.chunks_mut(piece * antennas * 2).zip((first..).step_by(piece));
            for (bytes, first) in pieces.take_while(|_| !unwanted.load(Ordering::Relaxed)) {
                sky.fill(first, 0..antennas, bytes);
            }
        })?;
        Ok((crate::arrays::Owned(bytes), sky.pulse_direction))
    }
}
