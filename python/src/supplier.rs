//! Being given slices of an input to feed.

use std::collections::BTreeMap;
use std::time::Duration;

use pyo3::exceptions::PyStopIteration;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::source::Source;
use crate::waiting::wait;

type Part = BTreeMap<String, (usize, usize)>;

#[pyclass(frozen)]
pub struct Supplier(Mutex<Option<retune_client::Supplier>>);

impl Supplier {
    pub fn new(supplier: retune_client::Supplier) -> Supplier {
        Supplier(Mutex::new(Some(supplier)))
    }
}

#[pymethods]
impl Supplier {
    /// The next slice and its source, or `None` if there is none in time. Raises `StopIteration` once all have ended.
    fn next(&self, py: Python<'_>, timeout: Duration) -> PyResult<Option<(Part, Source)>> {
        let next = wait(py, async {
            let mut supplier = self.0.lock().await;
            let Some(supplier) = supplier.as_mut() else { return Ok(Some(None)) };
            tokio::time::timeout(timeout, supplier.next()).await.ok().transpose()
        })?;
        let Some(next) = next else { return Ok(None) };
        let source = next.ok_or_else(|| PyStopIteration::new_err(()))?;
        let part = source.part().0.into_iter().map(|(axis, range)| (axis, (range.start, range.end)));
        Ok(Some((part.collect(), Source::new(source))))
    }

    fn take_refusal(&self) -> Option<String> {
        self.0.blocking_lock().as_ref()?.take_refusal()
    }

    /// Ends the offer, even if a traceback keeps this object alive.
    fn withdraw(&self) {
        self.0.blocking_lock().take();
    }
}
