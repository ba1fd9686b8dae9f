//! Sees for how long the machine itself stands still, for which no product is to blame.

use std::os::unix::fs::FileExt;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(50);
/// A nap and the sync of one byte never take this long on a machine that is well.
const STANDSTILL: Duration = Duration::from_millis(300);

pub struct Witness {
    watching: Sender<()>,
    thread: JoinHandle<Duration>,
}

impl Witness {
    pub fn start() -> Witness {
        let (file, (watching, stopped)) = (tempfile::tempfile().unwrap(), channel());
        let thread = std::thread::spawn(move || {
            let (mut lost, mut last) = (Duration::ZERO, Instant::now());
            while stopped.recv_timeout(NAP) == Err(RecvTimeoutError::Timeout) {
                file.write_all_at(b".", 0).and_then(|()| file.sync_data()).unwrap();
                let turn = std::mem::replace(&mut last, Instant::now()).elapsed();
                if turn > STANDSTILL {
                    lost += turn - NAP;
                }
            }
            lost
        });
        Witness { watching, thread }
    }

    pub fn seconds_lost(self) -> f64 {
        drop(self.watching);
        self.thread.join().unwrap().as_secs_f64()
    }
}
