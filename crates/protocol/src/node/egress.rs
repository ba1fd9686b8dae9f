//! The order in which stored input leaves a node for other nodes: the oldest live frame first.
//!
//! Behind a backlog a holder is asked for many frames at once. Sent together they would share its link, and the one
//! that the output waits for would come no sooner than the rest. So a frame waits while older ones are leaving.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::unsent::Unsent;
use crate::block::Key;
use crate::estimate::SLACK;
use crate::{Link, Time};

/// A frame waits only while both of these are ahead of it. Two frames, since one receiver may not fill the link.
const MAX_FRAMES_AHEAD: usize = 2;
const MAX_BYTES_AHEAD: usize = 8 << 20;

/// Smaller goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_replay: bool,
    pub frame: u64,
}

#[derive(Default)]
pub(super) struct Egress {
    leaving: BTreeMap<(Rank, Link), Unsent>,
    waiting: BTreeSet<(Rank, Key)>,
}

impl Egress {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether the block may be sent now. If not, [`Egress::release`] returns it in its turn.
    pub fn admit(&mut self, now: Time, rank: Rank, key: Key) -> bool {
        let has_room = self.has_room(now, rank);
        self.waiting.extend((!has_room).then_some((rank, key)));
        has_room
    }

    /// The same bytes, counted as leaving for as long as they live.
    pub fn charge(&mut self, now: Time, rank: Rank, link: Link, body: Bytes) -> Bytes {
        self.leaving.entry((rank, link)).or_default().charge(now, body)
    }

    /// A block whose turn has come.
    pub fn release(&mut self, now: Time) -> Option<Key> {
        let first_replay = (Rank { is_replay: true, frame: 0 }, Key::Input { frame: 0, source: 0 });
        let firsts = [self.waiting.first().copied(), self.waiting.range(first_replay..).next().copied()];
        let next = firsts.into_iter().flatten().find(|&(rank, _)| self.has_room(now, rank))?;
        self.waiting.take(&next).map(|(_, key)| key)
    }

    fn has_room(&mut self, now: Time, rank: Rank) -> bool {
        self.leaving.retain(|_, unsent| unsent.bytes() > 0);
        // Replay must not starve, so some of it may always be under way.
        if rank.is_replay && self.leaving.last_key_value().is_none_or(|((last, _), _)| !last.is_replay) {
            return true;
        }
        let (mut frames, mut last, mut bytes) = (0, None, 0);
        for (&(other, _), unsent) in self.leaving.iter_mut().take_while(|((other, _), _)| *other < rank) {
            // A receiver that has stopped reading does not use the link.
            if now < unsent.stuck_since(now) + SLACK {
                frames += usize::from(last.replace(other) != Some(other));
                bytes += unsent.bytes();
            }
        }
        frames < MAX_FRAMES_AHEAD || bytes < MAX_BYTES_AHEAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    fn key(frame: u64) -> Key {
        Key::Input { frame, source: 0 }
    }

    /// Returns the body, if the frame is sent.
    fn send(egress: &mut Egress, is_replay: bool, frame: u64) -> Option<Bytes> {
        let (rank, body) = (Rank { is_replay, frame }, Bytes::from(vec![0; MAX_BYTES_AHEAD]));
        egress.admit(ms(0), rank, key(frame)).then(|| egress.charge(ms(0), rank, Link::Caller(frame), body))
    }

    #[test]
    fn a_frame_waits_for_two_older_ones_and_overtakes_younger_ones() {
        let mut egress = Egress::default();
        let [five, six, nine, seven, three] = [5, 6, 9, 7, 3].map(|frame| send(&mut egress, false, frame));
        assert!(five.is_some() && six.is_some() && three.is_some() && nine.is_none() && seven.is_none());
        drop(three);
        assert_eq!(egress.release(ms(10)), None);
        drop(five);
        assert_eq!(egress.release(ms(10)), Some(key(7)));
    }

    #[test]
    fn receivers_that_do_not_read_hold_nobody_up_for_long() {
        let mut egress = Egress::default();
        let _unread = [1, 2, 3].map(|frame| send(&mut egress, false, frame));
        assert_eq!([SLACK / 2, SLACK].map(|now| egress.release(now)), [None, Some(key(3))]);
    }

    #[test]
    fn replay_comes_after_live_frames_but_does_not_starve() {
        let mut egress = Egress::default();
        let _live = [8, 9].map(|frame| send(&mut egress, false, frame).unwrap());
        let [first, second] = [1, 2].map(|frame| send(&mut egress, true, frame));
        assert!(first.is_some() && second.is_none());
        drop(first);
        assert_eq!(egress.release(ms(10)), Some(key(2)));
    }
}
