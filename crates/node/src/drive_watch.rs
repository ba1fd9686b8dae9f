//! Watches each of several drives, and tells the state machine of the worst.
//!
//! The state machine takes them for one disk. So the reads that a sound drive ends would hide one that has failed, and
//! those that a hung drive never ends would take all the turns of the sound ones. Here every drive is read once a
//! second, whatever the node does, and the reads of one that hangs are made to fail.

use std::sync::Arc;
use std::time::Duration;

use retune_protocol::node::{Ailment, DISK_FAILED_AFTER, DriveFault, Event};
use retune_store::{DriveMeter, Drives};

use crate::Events;
use crate::reader::ReadQueue;

/// Calls are timed by counting looks, so that a pause of the process does not count against a drive.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOKS_PER_CHECK: u64 = 4;
/// A shorter call is not worth a word.
const SLOW_CALL: Duration = Duration::from_millis(500);

pub struct DriveWatch {
    drives: Vec<Watched>,
    events: Events,
}

struct Watched {
    dir: String,
    reads: Arc<ReadQueue>,
    writes: Arc<DriveMeter>,
    reading: CallTimer,
    writing: CallTimer,
}

#[derive(Default)]
struct CallTimer {
    call: Option<u64>,
    waited: Duration,
}

impl DriveWatch {
    pub fn new(drives: &Drives, queues: &[Arc<ReadQueue>], events: Events) -> DriveWatch {
        let drives = drives.meters().zip(queues).map(|((dir, writes), reads)| Watched {
            dir: dir.display().to_string(),
            reads: reads.clone(),
            writes,
            reading: CallTimer::default(),
            writing: CallTimer::default(),
        });
        DriveWatch { drives: drives.collect(), events }
    }

    pub fn run(mut self) {
        let mut told = None;
        for look in 0.. {
            std::thread::sleep(LOOK_EVERY);
            let worst = self.drives.iter_mut().filter_map(Watched::look).max();
            // Before any read is failed, so that the drive is blamed for that and not the block.
            if worst != told {
                let _ = self.events.send(Event::DrivesChecked(worst.clone()));
                told = worst;
            }
            for Watched { reads, reading, .. } in &self.drives {
                match reading.call {
                    Some(call) if reading.waited > DISK_FAILED_AFTER => reads.give_up(call),
                    _ if look % LOOKS_PER_CHECK == 0 => reads.ask_for_check(),
                    _ => {}
                }
            }
        }
    }
}

impl Watched {
    fn look(&mut self) -> Option<DriveFault> {
        let ailments = [
            self.reads.error().map(Ailment::Unreadable),
            self.reading.look(self.reads.call()).map(Ailment::Reading),
            self.writing.look(self.writes.call()).map(Ailment::Writing),
            self.writes.is_cramped().then_some(Ailment::Cramped),
        ];
        Some(DriveFault { ailment: ailments.into_iter().max()??, dir: self.dir.clone() })
    }
}

impl CallTimer {
    /// How long `call` has been under way, if that is long.
    fn look(&mut self, call: Option<u64>) -> Option<Duration> {
        let is_same = std::mem::replace(&mut self.call, call) == call && call.is_some();
        self.waited = if is_same { self.waited + LOOK_EVERY } else { Duration::ZERO };
        Some(self.waited).filter(|&waited| waited >= SLOW_CALL)
    }
}
