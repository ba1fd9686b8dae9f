//! `retune._native`. Arrays cross as flat bytes; the Python side gives them their types and shapes.

mod arrays;
mod client;
mod consumer;
mod errors;
mod labels;
mod offline;
mod program;
mod source;
mod waiting;

#[pyo3::pymodule]
mod _native {
    use std::ffi::OsString;

    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{client::Client, consumer::Consumer, program::Loaded, source::Source};

    /// The `retune` command. `launcher` is how it starts more of itself.
    #[pyfunction]
    fn main(py: Python<'_>, launcher: Vec<OsString>, words: Vec<OsString>) -> u8 {
        retune_local::set_launcher(launcher);
        py.detach(|| retune::main(words))
    }

    /// The samples, and the direction of the pulse.
    #[pyfunction]
    fn sky(
        py: Python<'_>,
        seed: u64,
        antennas: usize,
        first: u64,
        samples: usize,
    ) -> (crate::arrays::Owned, f64) {
        let (sky, mut bytes) = (retune_formats::Sky::new(seed, antennas), vec![0; samples * antennas * 2]);
        py.detach(|| sky.fill(first, 0..antennas, &mut bytes));
        (crate::arrays::Owned(bytes.into()), sky.pulse_direction)
    }
}
