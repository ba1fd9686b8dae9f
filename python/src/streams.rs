//! Feeding an input and reading an output.

use pyo3::prelude::*;
use retune_buffer::Buffer;

use crate::arrays::{Lent, Owned, Token, token};
use crate::waiting::wait;

#[pyclass]
pub struct Source(pub retune_client::Source);

#[pymethods]
impl Source {
    fn token(&self) -> Token {
        token(self.0.shape())
    }

    fn position(&self) -> u64 {
        self.0.position()
    }

    fn acknowledged(&self) -> u64 {
        self.0.receipts().acknowledged()
    }

    /// Copies up to the end of one frame at a time, so that the client need not copy again.
    fn send(&mut self, py: Python<'_>, tokens: Lent) -> PyResult<()> {
        let (source, mut rest) = (&mut self.0, tokens.as_ref());
        wait(py, async {
            while !rest.is_empty() {
                let bytes = rest.len().min(source.frame_rest() as usize * source.shape().bytes());
                let piece = rest.split_off(..bytes).expect("no more than there is");
                source.send(Buffer::copy_of(piece).freeze()).await?;
                tokio::task::coop::consume_budget().await;
            }
            Ok(())
        })
    }

    fn flush(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.0.flush())
    }

    fn close(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.0.close())
    }
}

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

    fn confirm(&mut self, index: u64) {
        self.0.confirm(index);
    }

    fn commit(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.0.commit())
    }
}
