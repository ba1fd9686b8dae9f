//! Receiver-driven flow control for input: sources offer blocks, and the node grants them, oldest frame first.
//!
//! A frame comes from all sources at once. Sent unasked, its blocks would share the link with those of younger
//! frames, and overflow the switch's buffers. So only a few senders have a grant at any time. All else waits at its
//! source, from where it can still go to another node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::limits::max_standing_requests;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::settings::MAX_OFFERS;
use crate::{Link, Time};

/// The bytes that may be in flight, from all senders and from one. A longer block counts as `SENDER_WINDOW`,
/// since TCP keeps no more than about that of it in flight.
const WINDOW: usize = 8 << 20;
const SENDER_WINDOW: usize = 1 << 20;
/// A grant that has not been used by then leaves the window, so that a paused source holds nobody up for long.
const GRANT_TIMEOUT: Duration = ms(1000);
/// A sender's pings queue behind its block, so while that arrives it is told this often that we are there.
const KEEP_ALIVE_INTERVAL: Duration = ms(40);

pub(super) struct GrantQueue {
    senders: BTreeMap<Link, Sender>,
    /// The oldest offer of each sender that has room in its window.
    next: BTreeSet<(Key, Link)>,
    /// Of all grants: what they take of the window, and their length.
    in_flight: usize,
    granted_bytes: usize,
    /// The offers and grants of all senders, and how many of them the node's memory allows.
    blocks: usize,
    max_blocks: usize,
}

#[derive(Default)]
struct Sender {
    offers: BTreeMap<Key, Label>,
    grants: BTreeMap<Key, (Label, Time)>,
    /// Grants that have left the window. On a very slow link their blocks still come, and are all that it is timed by.
    lapsed: BTreeMap<Key, (Label, Time)>,
    last_told: Time,
}

impl Sender {
    fn blocks(&self) -> usize {
        self.offers.len() + self.grants.len() + self.lapsed.len()
    }

    fn in_flight(&self) -> usize {
        self.grants.values().map(|(label, _)| label.len.min(SENDER_WINDOW)).sum()
    }

    fn granted_bytes(&self) -> usize {
        self.grants.values().map(|(label, _)| label.len).sum()
    }

    fn next(&self) -> Option<Key> {
        self.offers.keys().next().copied().filter(|_| self.in_flight() < SENDER_WINDOW)
    }
}

impl GrantQueue {
    pub fn new(memory_bytes: u64) -> GrantQueue {
        GrantQueue {
            senders: BTreeMap::new(),
            next: BTreeSet::new(),
            in_flight: 0,
            granted_bytes: 0,
            blocks: 0,
            max_blocks: max_standing_requests(memory_bytes),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.senders.is_empty()
    }

    /// Whether any block is on its way.
    pub fn is_receiving(&self) -> bool {
        self.in_flight > 0
    }

    /// Every change to a sender goes through here, which keeps the sums and the index true.
    fn edit<T>(&mut self, link: Link, change: impl FnOnce(&mut Sender) -> T) -> T {
        let sender = self.senders.entry(link).or_default();
        sender.next().map(|key| self.next.remove(&(key, link)));
        self.in_flight -= sender.in_flight();
        self.granted_bytes -= sender.granted_bytes();
        self.blocks -= sender.blocks();
        let result = change(sender);
        self.blocks += sender.blocks();
        self.in_flight += sender.in_flight();
        self.granted_bytes += sender.granted_bytes();
        self.next.extend(sender.next().map(|key| (key, link)));
        if sender.blocks() == 0 {
            self.senders.remove(&link);
        }
        result
    }

    /// Replaces any earlier offer under the same key. Returns false if the sender has too many.
    ///
    /// Once all senders together have used up the node's allowance, each may still have one.
    pub fn offer(&mut self, link: Link, label: Label) -> bool {
        let max_blocks = if self.blocks < self.max_blocks { MAX_OFFERS } else { 1 };
        self.edit(link, |sender| {
            sender.grants.remove(&label.key);
            sender.lapsed.remove(&label.key);
            let has_room = sender.blocks() < max_blocks;
            has_room.then(|| sender.offers.insert(label.key, label)).is_some()
        })
    }

    /// The block has come, or will not. Returns when it was granted, if it was.
    pub fn close(&mut self, link: Link, label: Label) -> Option<Time> {
        self.edit(link, |sender| {
            sender.offers.extract_if(label.key..=label.key, |_, offered| *offered == label).count();
            let take = |grants: &mut BTreeMap<Key, (Label, Time)>| {
                grants.extract_if(label.key..=label.key, |_, (granted, _)| *granted == label).next()
            };
            take(&mut sender.grants).or_else(|| take(&mut sender.lapsed)).map(|(_, (_, granted))| granted)
        })
    }

    pub fn lost(&mut self, link: Link) {
        self.edit(link, |sender| *sender = Sender::default());
    }

    /// The next block to grant. `room` is how many bytes the disk's queue can still take, or `None` if it is empty.
    pub fn grant(&mut self, now: Time, room: Option<usize>) -> Option<(Link, Label)> {
        let &(key, link) = self.next.first().filter(|_| self.in_flight < WINDOW)?;
        let label = self.senders[&link].offers[&key];
        if room.is_some_and(|room| self.granted_bytes + label.len > room) {
            return None;
        }
        self.edit(link, |sender| {
            sender.offers.remove(&key);
            sender.grants.insert(key, (label, now));
            sender.last_told = now;
        });
        Some((link, label))
    }

    /// Lets old grants lapse. Returns the senders that are to be told that we are still there.
    pub fn tick(&mut self, now: Time) -> Vec<Link> {
        let sending = self.senders.iter().filter(|(_, sender)| !sender.grants.is_empty());
        let mut due: Vec<Link> = sending
            .filter(|(_, it)| now >= it.last_told + KEEP_ALIVE_INTERVAL)
            .map(|(&link, _)| link)
            .collect();
        due.retain(|&link| {
            self.edit(link, |sender| {
                sender.last_told = now;
                let old = sender.grants.extract_if(.., |_, (_, granted)| now >= *granted + GRANT_TIMEOUT);
                sender.lapsed.extend(old);
                !sender.grants.is_empty()
            })
        });
        due
    }

    /// The bytes of frames before `end` that are on offer or on their way.
    pub fn waiting_bytes(&self, end: u64) -> usize {
        let before = ..Key::Input { frame: end, source: 0 };
        let offers = self.senders.values().flat_map(|sender| sender.offers.range(before));
        self.granted_bytes + offers.map(|(_, label)| label.len).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::model::view::RunId;

    const MEMORY_BYTES: u64 = 64 << 20;

    fn block(frame: u64, source: usize, len: usize) -> (Link, Label) {
        let label = Label::new(RunId(1), Key::Input { frame, source }, Incarnation(1), &[]);
        (Link::Caller(source as u64), Label { len, ..label })
    }

    fn offered(blocks: impl IntoIterator<Item = (Link, Label)>) -> GrantQueue {
        let mut grant_queue = GrantQueue::new(MEMORY_BYTES);
        assert!(blocks.into_iter().all(|(link, label)| grant_queue.offer(link, label)));
        grant_queue
    }

    fn grants(grant_queue: &mut GrantQueue, now: Time) -> Vec<(Link, Label)> {
        std::iter::from_fn(|| grant_queue.grant(now, None)).collect()
    }

    #[test]
    fn eight_senders_go_at_once_and_the_oldest_frame_first() {
        let frame = |frame| (0..12).map(move |source| block(frame, source, 4 << 20));
        let mut grant_queue = offered(frame(6).chain(frame(5)));
        assert_eq!(grants(&mut grant_queue, ms(0)), Vec::from_iter(frame(5).take(8)));
        let (link, label) = block(5, 0, 4 << 20);
        assert_eq!(grant_queue.close(link, label), Some(ms(0)));
        assert_eq!(grants(&mut grant_queue, ms(0)), [block(5, 8, 4 << 20)]);
    }

    #[test]
    fn senders_that_never_send_hold_the_window_for_a_second() {
        let mut grant_queue = offered((0..9).map(|source| block(0, source, 1 << 20)));
        assert_eq!(grants(&mut grant_queue, ms(0)).len(), 8);
        assert_eq!((grant_queue.tick(ms(900)).len(), grants(&mut grant_queue, ms(900)).len()), (8, 0));
        assert_eq!((grant_queue.tick(ms(1000)).len(), grants(&mut grant_queue, ms(1000)).len()), (0, 1));
    }

    #[test]
    fn a_block_that_comes_after_its_grant_has_lapsed_can_still_be_timed() {
        let (link, label) = block(0, 0, 1 << 20);
        let mut grant_queue = offered([(link, label)]);
        grants(&mut grant_queue, ms(5));
        grant_queue.tick(ms(2000));
        assert!(!grant_queue.is_receiving());
        assert_eq!((grant_queue.close(link, label), grant_queue.is_idle()), (Some(ms(5)), true));
    }

    #[test]
    fn a_crowd_of_senders_cannot_fill_the_memory_with_offers_or_keep_another_out() {
        let mut grant_queue = GrantQueue::new(MEMORY_BYTES);
        let blocks = (0..100).flat_map(|source| (0..1000).map(move |frame| block(frame, source, 1)));
        let taken = blocks.filter(|&(link, label)| grant_queue.offer(link, label)).count();
        assert!(taken <= max_standing_requests(MEMORY_BYTES) + 100, "it keeps {taken} offers");
        let (link, label) = block(0, 100, 1);
        assert!(grant_queue.offer(link, label));
        (0..=100).for_each(|source| grant_queue.lost(Link::Caller(source)));
        assert_eq!(grant_queue.blocks, 0);
    }

    #[test]
    fn nothing_is_granted_that_the_disks_queue_has_no_room_for() {
        let mut grant_queue = offered([block(0, 0, 600), block(0, 1, 600)]);
        assert_eq!(std::iter::from_fn(|| grant_queue.grant(ms(0), Some(1000))).count(), 1);
        grant_queue.lost(Link::Caller(0));
        assert_eq!((grant_queue.waiting_bytes(1), grant_queue.is_receiving()), (600, false));
    }
}
