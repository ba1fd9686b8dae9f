//! Group commit: which changes to the disk share a sync.
//!
//! A batch takes two syncs and several wake-ups, whatever its size. So while blocks come faster than syncs end, each
//! batch waits a little for more. A block that comes alone, or only in answer to the last receipt, is written at once.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::writer::Change;

/// For each drive. A larger batch would save next to nothing, and its first block waits for its last.
const MAX_BYTES: usize = 16 << 20;
/// A batch with so many bytes or blocks waits for no more.
const AMPLE_BYTES: usize = 8 << 20;
const AMPLE_BLOCKS: usize = 32;
/// A batch waits in steps of this length, until one of them brings no block.
const STEP: Duration = Duration::from_millis(5);
const MAX_STEPS: usize = 3;

pub struct Batcher {
    queue: Receiver<Vec<Change>>,
    /// Taken from the queue, and not yet in a batch.
    backlog: VecDeque<Change>,
    /// Whether a block came while the last batch waited or was synced.
    is_busy: bool,
    max_bytes: usize,
}

impl Batcher {
    pub fn new(queue: Receiver<Vec<Change>>, drives: usize) -> Batcher {
        Batcher { queue, backlog: VecDeque::new(), is_busy: false, max_bytes: drives * MAX_BYTES }
    }

    /// Call it as soon as a batch is synced.
    pub fn note_load(&mut self) {
        self.backlog.extend(self.queue.try_iter().flatten());
        self.is_busy |= self.backlog.iter().any(|change| matches!(change, Change::Write(..)));
    }

    /// It waits for more blocks with `sleep`, so that none of them wakes it.
    pub fn next(
        &mut self,
        deadline: Instant,
        mut sleep: impl FnMut(Duration),
    ) -> Result<Vec<Change>, RecvTimeoutError> {
        let mut batch = Batch::default();
        let is_busy = std::mem::take(&mut self.is_busy);
        if self.backlog.is_empty() {
            self.backlog.extend(self.queue.recv_timeout(deadline.saturating_duration_since(Instant::now()))?);
        }
        self.fill(&mut batch);
        for _ in 0..MAX_STEPS {
            if !is_busy || batch.blocks == 0 || batch.is_ample() || !self.backlog.is_empty() {
                break;
            }
            sleep(STEP);
            if !self.fill(&mut batch) {
                break;
            }
            self.is_busy = true;
        }
        Ok(batch.changes)
    }

    /// Adds all that has come and fits. Returns whether a block was among that.
    fn fill(&mut self, batch: &mut Batch) -> bool {
        self.backlog.extend(self.queue.try_iter().flatten());
        let before = batch.blocks;
        while let Some(change) = self.backlog.pop_front_if(|change| batch.accepts(change, self.max_bytes)) {
            batch.add(change);
        }
        batch.blocks > before
    }
}

#[derive(Default)]
struct Batch {
    changes: Vec<Change>,
    blocks: usize,
    bytes: usize,
}

impl Batch {
    fn is_ample(&self) -> bool {
        self.blocks >= AMPLE_BLOCKS || self.bytes >= AMPLE_BYTES
    }

    fn accepts(&self, change: &Change, max_bytes: usize) -> bool {
        let Change::Write(label, _) = change else { return true };
        // Frees are put off until after the sync, and one of them would take this block with it.
        let was_freed = |earlier: &Change| matches!(earlier, Change::Free(freed) if freed == label);
        self.bytes < max_bytes && !self.changes.iter().any(was_freed)
    }

    fn add(&mut self, change: Change) {
        if let Change::Write(_, bytes) = &change {
            self.blocks += 1;
            self.bytes += bytes.len().max(retune_buffer::PAGE * 4);
        }
        self.changes.push(change);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use bytes::Bytes;
    use retune_protocol::Incarnation;
    use retune_protocol::block::{Key, Label};
    use retune_protocol::view::RunId;

    use super::*;

    fn writes(count: usize) -> Vec<Change> {
        let label = Label::new(RunId(1), Key::Input { frame: 0, source: 0 }, Incarnation(1), &Bytes::new());
        std::iter::repeat_with(|| Change::Write(label, Bytes::new())).take(count).collect()
    }

    fn far_off() -> Instant {
        Instant::now() + Duration::from_secs(60)
    }

    /// So many blocks came during the last sync, and come in each step. Gives the batch's blocks and steps.
    fn batch(during_sync: usize, in_steps: &[usize]) -> (usize, usize) {
        let ((sender, queue), mut steps) = (channel(), 0);
        sender.send(writes(during_sync)).unwrap();
        let mut batcher = Batcher::new(queue, 1);
        batcher.note_load();
        let sleep = |_| {
            sender.send(writes(in_steps[steps])).unwrap();
            steps += 1;
        };
        (batcher.next(far_off(), sleep).unwrap().len(), steps)
    }

    #[test]
    fn under_load_a_batch_waits_until_a_lull_or_its_limits() {
        assert_eq!(batch(1, &[2, 0, 9]), (3, 2));
        assert_eq!(batch(1, &[2; 9]), (7, MAX_STEPS));
        assert_eq!(batch(1, &[AMPLE_BLOCKS; 9]), (AMPLE_BLOCKS + 1, 1));
        assert_eq!(batch(AMPLE_BLOCKS, &[]), (AMPLE_BLOCKS, 0));
    }

    #[test]
    fn a_block_that_finds_the_writer_idle_does_not_wait() {
        let (sender, queue) = channel();
        let mut batcher = Batcher::new(queue, 1);
        batcher.note_load();
        sender.send(writes(1)).unwrap();
        assert_eq!(batcher.next(far_off(), |_| panic!("it waited")).unwrap().len(), 1);
    }
}
