//! A thread for each drive that reads blocks, so that a read never waits for a sync.

use std::sync::mpsc::{Sender, channel};

use bytes::Bytes;
use retune_protocol::block::Label;
use retune_protocol::node::{Event, ReadError};
use retune_store::{DrivesReader, Error};

use crate::{Events, spawn};

pub struct Reads {
    store: DrivesReader,
    /// One for each drive.
    queues: Vec<Sender<Label>>,
}

impl Reads {
    pub fn start(store: DrivesReader, events: &Events) -> Reads {
        let start_thread = |_| {
            let ((reads, queue), store, events) = (channel(), store.clone(), events.clone());
            spawn("reader", move || {
                for label in queue {
                    let _ = events.send(Event::Read(label, read(&store, &label)));
                }
            });
            reads
        };
        Reads { queues: (0..store.count()).map(start_thread).collect(), store }
    }

    pub fn send(&self, label: Label) {
        // The look-up may wait for the writer, which a node with one drive is spared.
        let drive = (self.queues.len() > 1).then(|| self.store.holder(&label.encode())).flatten();
        self.queues[drive.unwrap_or(0)].send(label).expect("the readers outlive the shell");
    }
}

/// The node warns once of an unreadable block, so each retry is logged only in detail.
pub fn read(store: &DrivesReader, label: &Label) -> Result<Bytes, ReadError> {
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
