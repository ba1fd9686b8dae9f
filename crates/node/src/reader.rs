//! The thread that reads blocks, so that a read never waits for a sync.

use bytes::Bytes;
use crossbeam_channel::Sender;
use retune_protocol::block::Label;
use retune_protocol::node::Event;
use retune_store::{Error, Reader};

use crate::{Events, spawn};

pub fn start(store: Reader, events: Events) -> Sender<Label> {
    let (reads, queue) = crossbeam_channel::unbounded();
    spawn("reader", move || {
        for label in queue {
            let _ = events.send(Event::Read(label, read(&store, &label)));
        }
    });
    reads
}

/// Says why in the log if the block is there and cannot be read.
pub fn read(store: &Reader, label: &Label) -> Option<Bytes> {
    let result = store.read(&label.encode());
    if let Err(error @ (Error::Corrupt | Error::Io(_))) = &result {
        tracing::warn!(block = ?label.key, %error, "cannot read a block");
    }
    result.ok().map(|record| record.payload)
}
