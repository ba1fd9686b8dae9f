//! Makes and packs several of a source's frames at once, and hands them to its state machine in order.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use retune_protocol::{Draft, Source as StateMachine};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::driver::Driver;

/// Each packs about 4 GB/s, so these outrun any link.
const MAX_PACKERS: usize = 8;

/// A window that follows the rate holds what is acknowledged in this time.
const WINDOW_TIME: Duration = Duration::from_millis(250);
/// The least that a source may leave unacknowledged, unless it is told otherwise.
pub const MIN_WINDOW: usize = 256 << 20;
const MAX_WINDOW: usize = 2 << 30;

/// The frames that a source has taken, and that its state machine does not have yet.
pub(crate) struct Packers {
    driver: Arc<Driver<StateMachine>>,
    room: Arc<Room>,
    /// The task that hands over the newest frame. It gives `None` if the runtime ended first.
    last: Option<JoinHandle<Option<()>>>,
}

/// Bounds what a source holds: the frames that are being packed, and those that wait to be acknowledged.
pub(crate) struct Room {
    packers: usize,
    /// Being packed. They fall only under the state machine's lock, as it is given a frame.
    frames: AtomicUsize,
    bytes: AtomicUsize,
    window: Mutex<Window>,
}

/// How many bytes may be unacknowledged.
struct Window {
    bytes: usize,
    /// Zero if the window is fixed.
    token_bytes: usize,
    /// When it was last sized, and how many tokens were acknowledged then.
    sized: Option<(Instant, u64)>,
}

impl Packers {
    pub fn new(driver: Arc<Driver<StateMachine>>, room: Arc<Room>) -> Packers {
        Packers { driver, room, last: None }
    }

    /// Begins on a whole frame of so many `bytes`, which follows all that were given before.
    pub fn pack(&mut self, bytes: usize, draft: impl FnOnce() -> Draft + Send + 'static) {
        let (driver, room, before) = (self.driver.clone(), self.room.clone(), self.last.take());
        room.frames.fetch_add(1, Relaxed);
        room.bytes.fetch_add(bytes, Relaxed);
        let draft = spawn_blocking(draft);
        self.last = Some(tokio::spawn(async move {
            if let Some(before) = before {
                before.await.ok()??;
            }
            let draft = Some(draft.await).filter(|it| !it.as_ref().is_err_and(|it| it.is_cancelled()))?;
            driver.act(|source| {
                // A panic under this lock reaches everybody who waits for the source.
                source.push_draft(draft.expect("making and packing a frame cannot fail"));
                room.frames.fetch_sub(1, Relaxed);
                room.bytes.fetch_sub(bytes, Relaxed);
            });
            Some(())
        }));
    }

    /// Returns once the state machine has every frame. It may be cancelled.
    pub async fn finish(&mut self) {
        if let Some(last) = &mut self.last {
            last.await.ok().flatten().expect("a frame was not handed over");
            self.last = None;
        }
    }
}

impl Room {
    /// Without a fixed `window`, it follows the rate.
    pub fn new(window: Option<usize>, token_bytes: usize) -> Room {
        let token_bytes = if window.is_some() { 0 } else { token_bytes };
        Room {
            packers: std::thread::available_parallelism().map_or(1, |cores| cores.get().min(MAX_PACKERS)),
            frames: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            window: Mutex::new(Window { bytes: window.unwrap_or(MIN_WINDOW), token_bytes, sized: None }),
        }
    }

    /// Whether `source` can take another frame.
    pub fn is_left(&self, source: &StateMachine) -> bool {
        let left = self.window().bytes.saturating_sub(self.bytes.load(Relaxed));
        self.frames.load(Relaxed) < self.packers && source.has_room_within(left)
    }

    /// Tells it how many tokens are acknowledged, as a frame is taken.
    pub fn follow(&self, acknowledged: u64) {
        self.window().follow(Instant::now(), acknowledged);
    }

    fn window(&self) -> MutexGuard<'_, Window> {
        self.window.lock().expect("nothing panics under this lock")
    }
}

impl Window {
    fn follow(&mut self, now: Instant, acknowledged: u64) {
        let (since, before) = *self.sized.get_or_insert((now, acknowledged));
        if self.token_bytes > 0 && now - since >= WINDOW_TIME {
            let bytes = acknowledged.saturating_sub(before) as f64 * self.token_bytes as f64;
            let wanted = bytes * WINDOW_TIME.div_duration_f64(now - since);
            self.bytes = (wanted as usize).clamp(MIN_WINDOW, MAX_WINDOW);
            self.sized = Some((now, acknowledged));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after each second, in which so many MB are acknowledged.
    fn windows<const N: usize>(fixed: Option<usize>, megabytes: [u64; N]) -> [usize; N] {
        let (room, mut now, mut acknowledged) = (Room::new(fixed, 1_000_000), Instant::now(), 1 << 40);
        room.window().follow(now, acknowledged);
        megabytes.map(|count| {
            (now, acknowledged) = (now + Duration::from_secs(1), acknowledged + count);
            room.window().follow(now, acknowledged);
            room.window().bytes
        })
    }

    #[test]
    fn a_window_follows_the_rate_within_its_bounds_unless_it_is_fixed() {
        let rates = [100, 5_000, 50_000, 0];
        assert_eq!(windows(None, rates), [MIN_WINDOW, 1_250_000_000, MAX_WINDOW, MIN_WINDOW]);
        assert_eq!(windows(Some(1000), rates), [1000; 4]);
    }
}
