//! Gives the room that is freed on a full file system to the oldest input.
//!
//! A file system can fill up before the allowance does, and nothing says beforehand when. If a source that is far ahead
//! took all that was freed from then on, one that trails could store only a few frames for each rise of the floor.
//!
//! So once a block has found no room, later frames are refused. As in TCP's slow start, each frame that is freed then
//! lets two more in. The window of frames thus doubles whenever it has been read, until the file system is full again.

use std::time::Duration;

use crate::Time;
use crate::machine::ms;

/// So long after the last failure, any frame is tried again, since others may have made room on the file system.
const TIMEOUT: Duration = ms(2000);

#[derive(Default)]
pub(super) struct SlowStart {
    /// The end of the window at the last failure, and the first frame that had not been freed by then.
    end: u64,
    first_frame: u64,
    until: Time,
}

impl SlowStart {
    /// The file system had no room for a block of `frame`, with the input before `first_frame` freed.
    pub fn found_no_room(&mut self, now: Time, first_frame: u64, frame: u64) {
        let end = self.window_end(now, first_frame).min(frame.saturating_add(1));
        *self = SlowStart { end, first_frame, until: now + TIMEOUT };
    }

    /// The first frame that is to be refused.
    pub fn window_end(&self, now: Time, first_frame: u64) -> u64 {
        let freed = first_frame.saturating_sub(self.first_frame);
        if now < self.until { self.end.saturating_add(freed.saturating_mul(2)) } else { u64::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_ends_at_the_oldest_failure_and_grows_as_frames_are_freed() {
        let mut slow_start = SlowStart::default();
        assert_eq!(slow_start.window_end(Time::ZERO, 10), u64::MAX);
        [800, 19, 801].into_iter().for_each(|frame| slow_start.found_no_room(Time::ZERO, 10, frame));
        assert_eq!([10, 20, 40].map(|first| slow_start.window_end(Time::ZERO, first) - first), [10, 20, 40]);
        assert_eq!(slow_start.window_end(TIMEOUT, 10), u64::MAX);
    }
}
