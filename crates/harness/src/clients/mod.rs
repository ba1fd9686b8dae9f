//! Sources and consumers: ordinary users of the client library, which write down all that happens.

pub mod consumer;
pub mod gate;
pub mod source;
mod supplier;

use std::path::Path;

use anyhow::Result;

use crate::record::{Event, Log, Tail, file_of};
use crate::timetable::sleep;
use crate::who::Who;

/// A client may start before its run does, or while the controllers are down, so it tries until `until`.
async fn persist<T>(log: &Log, until: f64, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    loop {
        match attempt().await {
            Err(_) if log.clock.now() < until => sleep(0.1).await,
            outcome => return outcome,
        }
    }
}

/// What a client wrote down in its earlier lives. It is all that it remembers.
fn recollect(records: &Path, client: Who) -> Result<impl DoubleEndedIterator<Item = Event>> {
    Ok(Tail::new(file_of(records, client)).news()?.into_iter().map(|entry| entry.event))
}
