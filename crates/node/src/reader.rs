//! The thread that reads blocks, so that a read never waits for a sync.

use std::sync::mpsc::{Sender, channel};

use bytes::Bytes;
use retune_protocol::block::Label;
use retune_protocol::node::{Event, ReadError};
use retune_store::{Error, Reader};

use crate::{Events, spawn};

pub fn start(store: Reader, events: Events) -> Sender<Label> {
    let (reads, queue) = channel();
    spawn("reader", move || {
        for label in queue {
            let _ = events.send(Event::Read(label, read(&store, &label)));
        }
    });
    reads
}

/// The node warns once of an unreadable block, so each retry is logged only in detail.
pub fn read(store: &Reader, label: &Label) -> Result<Bytes, ReadError> {
    let result = store.read(&label.encode());
    if let Err(error @ (Error::Corrupt | Error::Io(_))) = &result {
        tracing::debug!(block = ?label.key, %error, "cannot read a block");
    }
    match result {
        Ok(record) => Ok(record.payload),
        Err(Error::Corrupt) => Err(ReadError::Checksum),
        Err(_) => Err(ReadError::Io),
    }
}
