//! Reading an output.

use pyo3::prelude::*;
use retune_client::{Delivery, Touch};

use crate::arrays::{Owned, Token, token};
use crate::waiting::wait;

#[pyclass]
pub struct Consumer {
    consumer: retune_client::Consumer,
    /// The last tokens that were given out. A signal's exception may have dropped them on their way to the caller.
    last: Option<Delivery>,
}

impl Consumer {
    pub fn new(consumer: retune_client::Consumer) -> Consumer {
        Consumer { consumer, last: None }
    }
}

#[pymethods]
impl Consumer {
    fn token(&self) -> Token {
        token(self.consumer.shape())
    }

    fn position(&self) -> u64 {
        self.consumer.position()
    }

    /// Confirms the tokens before `position`, and gives the next with their range. At the end of the stream it gives
    /// none. It answers the same until it is asked for a later position, so a call may be repeated.
    fn next(&mut self, py: Python<'_>, position: u64) -> PyResult<(u64, u64, Option<Owned>)> {
        self.consumer.confirm(position);
        self.last.take_if(|last| last.first < position);
        if self.last.is_none() {
            self.last = wait(py, self.consumer.next())?;
        }
        let end = self.consumer.position();
        let last = self.last.as_ref();
        Ok((last.map_or(end, |last| last.first), end, last.map(|last| Owned::copy_of(&last.bytes))))
    }

    /// Whether lost input has withheld the last tokens that were given out, and whether they come from touched state.
    fn touch(&self) -> (bool, bool) {
        let touch = self.last.as_ref().and_then(|last| last.touch);
        (touch == Some(Touch::Withheld), touch == Some(Touch::ThroughState))
    }

    /// Once for each time that a source goes on after a loss: the warning, the first token that may have had another
    /// value, and the ends of the void ones that were given out.
    fn take_void(&mut self) -> Option<(String, u64, u64, u64)> {
        self.consumer.take_void().map(|void| (void.describe(), void.from, void.taken.start, void.taken.end))
    }

    fn is_at_end(&self) -> bool {
        self.consumer.is_at_end()
    }

    fn confirm(&mut self, index: u64) {
        self.consumer.confirm(index);
    }

    fn commit(&mut self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.consumer.commit())
    }
}
