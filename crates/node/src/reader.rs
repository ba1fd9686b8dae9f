//! A thread for each drive that reads blocks, so that a read never waits for a sync.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex};

use bytes::Bytes;
use retune_protocol::block::{Key, Label};
use retune_protocol::node::{Event, ReadError};
use retune_store::{Drives, DrivesReader, Error};

use crate::drive_watch::DriveWatch;
use crate::{Events, lock, spawn};

pub struct Reads {
    store: DrivesReader,
    /// One for each drive.
    queues: Vec<Arc<ReadQueue>>,
}

impl Reads {
    pub fn start(drives: &Drives, events: &Events) -> Reads {
        let start_thread = |drive| {
            let queue = Arc::new(ReadQueue::new(events.clone()));
            let (own, store) = (queue.clone(), drives.reader());
            spawn("reader", move || {
                loop {
                    own.serve_next(|label| read(&store, label), || store.check(drive));
                }
            });
            queue
        };
        let queues = Vec::from_iter((0..drives.count()).map(start_thread));
        // The state machine sees for itself how an only drive does.
        if queues.len() > 1 {
            let watch = DriveWatch::new(drives, &queues, events.clone());
            spawn("drive-watch", move || watch.run());
        }
        Reads { queues, store: drives.reader() }
    }

    pub fn send(&self, label: Label) {
        // The look-up may wait for the writer, which a node with one drive is spared.
        let drive = (self.queues.len() > 1).then(|| self.store.holder(&label.encode())).flatten();
        self.queues[drive.unwrap_or(0)].add(label);
    }
}

/// What one drive has been asked to read.
pub struct ReadQueue {
    state: Mutex<State>,
    has_work: Condvar,
    events: Events,
}

#[derive(Default)]
struct State {
    /// The first may be under way.
    unanswered: VecDeque<Label>,
    calls: u64,
    is_busy: bool,
    /// Whether the call that is under way has been given up. Until it ends, every read fails at once.
    is_given_up: bool,
    is_check_due: bool,
    /// Of the last check.
    error: Option<String>,
}

impl ReadQueue {
    fn new(events: Events) -> ReadQueue {
        ReadQueue { state: Mutex::default(), has_work: Condvar::new(), events }
    }

    fn add(&self, label: Label) {
        let mut state = lock(&self.state);
        if state.is_given_up {
            return self.answer(label, Err(ReadError::Io));
        }
        state.unanswered.push_back(label);
        drop(state);
        self.has_work.notify_one();
    }

    pub fn ask_for_check(&self) {
        lock(&self.state).is_check_due = true;
        self.has_work.notify_one();
    }

    /// The number of the call that is under way, if one is.
    pub fn call(&self) -> Option<u64> {
        let state = lock(&self.state);
        state.is_busy.then_some(state.calls)
    }

    pub fn error(&self) -> Option<String> {
        lock(&self.state).error.clone()
    }

    /// Fails this call, if it is still under way, and the reads behind it.
    pub fn give_up(&self, call: u64) {
        let mut state = lock(&self.state);
        if state.is_busy && state.calls == call {
            state.is_given_up = true;
            state.unanswered.drain(..).for_each(|label| self.answer(label, Err(ReadError::Io)));
        }
    }

    fn serve_next(
        &self,
        read: impl FnOnce(&Label) -> Result<Bytes, ReadError>,
        check: impl FnOnce() -> std::io::Result<()>,
    ) {
        let is_idle = |state: &mut State| !state.is_check_due && state.unanswered.is_empty();
        let mut state =
            self.has_work.wait_while(lock(&self.state), is_idle).expect("a panic ends the process");
        (state.calls, state.is_busy) = (state.calls + 1, true);
        let label =
            if std::mem::take(&mut state.is_check_due) { None } else { state.unanswered.front().copied() };
        drop(state);

        let outcome = label.map(|label| (label, read(&label))).ok_or_else(check);

        let mut state = lock(&self.state);
        state.is_busy = false;
        match (outcome, std::mem::take(&mut state.is_given_up)) {
            (Err(checked), _) => state.error = checked.err().map(|error| error.to_string()),
            (Ok((label, result)), false) => {
                state.unanswered.pop_front();
                drop(state);
                self.answer(label, result);
            }
            // A spilled result takes one answer only, and can be computed again.
            (Ok((Label { key: Key::Spill { .. }, .. }, _) | (_, Err(_))), true) => {}
            // It may be the last copy, on a drive that is never any quicker.
            (Ok((label, result)), true) => self.answer(label, result),
        }
    }

    fn answer(&self, label: Label, result: Result<Bytes, ReadError>) {
        let _ = self.events.send(Event::Read(label, result));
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

#[cfg(test)]
mod tests {
    use retune_protocol::Incarnation;
    use retune_protocol::view::RunId;

    use super::*;

    #[test]
    fn reads_of_a_hung_drive_fail_until_it_answers_and_its_late_answer_counts() {
        let label = |frame| Label::new(RunId(1), Key::Input { frame, source: 0 }, Incarnation(1), b"x");
        let (events, mut answers) = tokio::sync::mpsc::unbounded_channel();
        let (queue, body) = (ReadQueue::new(events), || Ok(Bytes::from_static(b"x")));
        [0, 1].into_iter().for_each(|frame| queue.add(label(frame)));
        let hang = |_: &Label| {
            queue.give_up(queue.call().unwrap());
            queue.add(label(2));
            body()
        };
        queue.serve_next(hang, || Ok(()));
        queue.add(label(3));
        queue.give_up(1);
        queue.serve_next(|_| body(), || Ok(()));
        for (frame, is_good) in [(0, false), (1, false), (2, false), (0, true), (3, true)] {
            let Ok(Event::Read(read, result)) = answers.try_recv() else { panic!("no answer for {frame}") };
            assert_eq!((read, result.is_ok()), (label(frame), is_good));
        }
        assert!(answers.is_empty());
    }
}
