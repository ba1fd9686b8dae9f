//! Reading an output.

use pyo3::prelude::*;

use crate::arrays::{Owned, Token, token};
use crate::waiting::wait;

#[pyclass]
pub struct Consumer(pub retune_client::Consumer);

#[pymethods]
impl Consumer {
    fn token(&self) -> Token {
        token(self.0.shape())
    }

    fn position(&self) -> u64 {
        self.0.position()
    }

    fn next(&mut self, py: Python<'_>) -> PyResult<Option<Owned>> {
        Ok(wait(py, self.0.next())?.map(|delivery| Owned(delivery.bytes)))
    }

    fn is_at_end(&self) -> bool {
        self.0.is_at_end()
    }

    fn missed(&self) -> Option<(u64, u64)> {
        self.0.missed().map(|tokens| (tokens.start, tokens.end))
    }

    fn confirm(&mut self, index: u64) {
        self.0.confirm(index);
    }

    fn commit(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.0.commit())
    }
}
