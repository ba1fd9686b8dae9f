//! Feeding an input and reading an output.

use bytes::Bytes;
use pyo3::prelude::*;
use retune_buffer::Buffer;

use crate::arrays::{Lent, Owned, Token, token};
use crate::waiting::wait;

/// Gathers arrays straight into the frame that will be sent, so that small ones too are copied only once.
#[pyclass]
pub struct Source {
    source: retune_client::Source,
    /// Room for the rest of the current frame, and how many bytes of it are filled.
    open: Option<(Buffer, usize)>,
    /// What the client has had no room for yet. Ctrl-C leaves it here.
    ready: Bytes,
}

impl Source {
    pub fn new(source: retune_client::Source) -> Source {
        Source { source, open: None, ready: Bytes::new() }
    }

    async fn hand_over(&mut self) -> retune_client::Result<()> {
        if let Some((mut buffer, filled)) = self.open.take() {
            buffer.truncate(filled);
            self.ready = buffer.freeze();
        }
        self.offer_ready().await
    }

    /// It lies within one frame, so the client takes all of it or none.
    async fn offer_ready(&mut self) -> retune_client::Result<()> {
        self.source.send(self.ready.clone()).await?;
        self.ready = Bytes::new();
        Ok(())
    }
}

#[pymethods]
impl Source {
    fn token(&self) -> Token {
        token(self.source.shape())
    }

    fn position(&self) -> u64 {
        let held = self.ready.len() + self.open.as_ref().map_or(0, |(_, filled)| *filled);
        self.source.position() + (held / self.source.shape().bytes()) as u64
    }

    fn acknowledged(&self) -> u64 {
        self.source.receipts().acknowledged()
    }

    fn strays(&self) -> Vec<(u64, u64)> {
        self.source.strays().iter().map(|stray| (stray.start, stray.end)).collect()
    }

    fn send(&mut self, py: Python<'_>, tokens: Lent) -> PyResult<()> {
        let mut rest = tokens.as_ref();
        wait(py, async {
            self.offer_ready().await?;
            while !rest.is_empty() {
                let (buffer, filled) = self.open.get_or_insert_with(|| {
                    (Buffer::new(self.source.frame_rest() as usize * self.source.shape().bytes()), 0)
                });
                let piece = rest.split_off(..rest.len().min(buffer.len() - *filled)).expect("within it");
                buffer[*filled..][..piece.len()].copy_from_slice(piece);
                *filled += piece.len();
                if *filled == buffer.len() {
                    self.hand_over().await?;
                }
                tokio::task::coop::consume_budget().await;
            }
            Ok(())
        })
    }

    fn flush(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, async {
            self.hand_over().await?;
            self.source.flush().await
        })
    }

    fn checkpoint(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, async {
            self.hand_over().await?;
            self.source.checkpoint().await
        })
    }

    fn close(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, async {
            self.hand_over().await?;
            self.source.close().await
        })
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
