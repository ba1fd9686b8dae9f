//! Receiver-driven flow control for the blocks that are offered: the node grants them, oldest frame first.
//!
//! Input comes unasked as a rule. A source offers a block if this node is behind, has refused one, or has little memory.
//! Repair offers every copy. Such blocks wait at their senders, from where they can still go to another node.
//!
//! Each sender has a window of its own, so one that is slow or paused holds up no other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::limits::max_standing_requests;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::settings::MAX_OFFERS;
use crate::{Link, Time};

/// The senders that have made offers share what the link carries in this long, and at most so many bytes.
const WINDOW_TIME: Duration = ms(200);
const MAX_WINDOW: usize = 16 << 20;
/// Each may have so many grants, however long its blocks are. With one, it would never catch up with those that send unasked.
const MIN_GRANTS: usize = 2;
/// A grant that has not been used by then gives up its memory, even if its block trickles in.
const GRANT_TIMEOUT: Duration = ms(1000);

pub(super) struct GrantQueue {
    senders: BTreeMap<Link, Sender>,
    /// The oldest offer of each sender that may have another grant.
    next: BTreeSet<(Key, Link)>,
    /// The senders that have grants.
    sending: BTreeSet<Link>,
    total: Usage,
    window: usize,
    /// How many offers and grants the node's memory allows.
    max_blocks: usize,
}

/// What one sender takes, or all of them.
#[derive(Clone, Copy, Default)]
struct Usage {
    blocks: usize,
    /// Of the offers, and of the grants of senders for which the node is behind.
    waiting_bytes: usize,
    waiting_senders: usize,
    granted_bytes: usize,
    /// Those of the last that cross the link.
    remote_bytes: usize,
}

impl Usage {
    fn replace(&mut self, old: Usage, new: Usage) {
        self.blocks = self.blocks + new.blocks - old.blocks;
        self.waiting_bytes = self.waiting_bytes + new.waiting_bytes - old.waiting_bytes;
        self.waiting_senders = self.waiting_senders + new.waiting_senders - old.waiting_senders;
        self.granted_bytes = self.granted_bytes + new.granted_bytes - old.granted_bytes;
        self.remote_bytes = self.remote_bytes + new.remote_bytes - old.remote_bytes;
    }
}

#[derive(Default)]
struct Sender {
    /// In the order of their keys.
    offers: VecDeque<Label>,
    offered_bytes: usize,
    /// Oldest first, each with when it was granted.
    grants: VecDeque<(Label, Time)>,
    /// How many of the first have timed out. On a very slow link their blocks still come, and are all that it is timed by.
    lapsed: usize,
    /// The length of the others.
    granted_bytes: usize,
    /// Whether any of them was for an offer, or for a block that was announced as late.
    is_behind: bool,
    /// Its window, as of its last grant.
    window: usize,
    /// Whether it runs beside the node, and so does not use the link.
    is_local: bool,
}

impl Sender {
    fn usage(&self) -> Usage {
        let waiting_bytes = self.offered_bytes + if self.is_behind { self.granted_bytes } else { 0 };
        Usage {
            blocks: self.offers.len() + self.grants.len(),
            waiting_bytes,
            waiting_senders: usize::from(waiting_bytes > 0),
            granted_bytes: self.granted_bytes,
            remote_bytes: if self.is_local { 0 } else { self.granted_bytes },
        }
    }

    fn next(&self) -> Option<Key> {
        let window = if self.is_local { MAX_WINDOW } else { self.window };
        let has_room = |label: &&Label| {
            self.grants.len() - self.lapsed < MIN_GRANTS || self.granted_bytes + label.len <= window
        };
        self.offers.front().filter(has_room).map(|label| label.key)
    }

    fn grant(&mut self, now: Time, label: Label, window: usize, is_behind: bool) {
        self.is_behind = is_behind || (self.is_behind && self.granted_bytes > 0);
        self.grants.push_back((label, now));
        (self.granted_bytes, self.window) = (self.granted_bytes + label.len, window);
    }

    /// Removes the offer or the grant under `key`, if it `is_meant`. Returns when it was granted, if it was.
    fn remove(&mut self, key: Key, is_meant: impl Fn(Label) -> bool) -> Option<Time> {
        if let Ok(index) = self.offers.binary_search_by_key(&key, |label| label.key)
            && is_meant(self.offers[index])
        {
            self.offered_bytes -= self.offers.remove(index)?.len;
        }
        let index = self.grants.iter().position(|&(label, _)| label.key == key && is_meant(label))?;
        let (label, granted) = self.grants.remove(index)?;
        match index < self.lapsed {
            true => self.lapsed -= 1,
            false => self.granted_bytes -= label.len,
        }
        Some(granted)
    }

    fn lapse_grants(&mut self, now: Time) {
        while let Some((label, _)) = self.grants.get(self.lapsed).filter(|(_, at)| now >= *at + GRANT_TIMEOUT)
        {
            (self.granted_bytes, self.lapsed) = (self.granted_bytes - label.len, self.lapsed + 1);
        }
    }
}

impl GrantQueue {
    pub fn new(memory_bytes: u64) -> GrantQueue {
        let (senders, next, sending, total, window) = Default::default();
        GrantQueue { senders, next, sending, total, window, max_blocks: max_standing_requests(memory_bytes) }
    }

    pub fn is_idle(&self) -> bool {
        self.total.blocks == 0
    }

    /// Whether any block is on its way.
    pub fn is_receiving(&self) -> bool {
        self.total.granted_bytes > 0
    }

    /// The bytes that are known to be on their way from other machines.
    pub fn moving_bytes(&self) -> usize {
        self.total.remote_bytes
    }

    /// The bytes that are on offer, or on their way and late.
    pub fn waiting_bytes(&self) -> usize {
        self.total.waiting_bytes
    }

    fn sender_window(&self) -> usize {
        self.window / self.total.waiting_senders.max(1)
    }

    /// Notes whether a sender runs beside the node. Until that is known, `is_home_copy` is asked about its latest block.
    pub fn locate(&mut self, link: Link, is_home_copy: impl FnOnce() -> bool) {
        if self.senders.get(&link).is_some_and(|sender| !sender.is_local) && is_home_copy() {
            self.edit(link, |sender| sender.is_local = true);
        }
    }

    /// Every change to a sender's blocks goes through here, which keeps the sums and the index true.
    fn edit<T>(&mut self, link: Link, change: impl FnOnce(&mut Sender) -> T) -> T {
        let sender = self.senders.entry(link).or_default();
        let (old_usage, old_next) = (sender.usage(), sender.next());
        let result = change(sender);
        match (old_usage.granted_bytes > 0, sender.granted_bytes > 0) {
            (false, true) => _ = self.sending.insert(link),
            (true, false) => _ = self.sending.remove(&link),
            _ => {}
        }
        self.total.replace(old_usage, sender.usage());
        if sender.next() != old_next {
            old_next.map(|key| self.next.remove(&(key, link)));
            self.next.extend(sender.next().map(|key| (key, link)));
        }
        shrink(&mut sender.offers);
        shrink(&mut sender.grants);
        result
    }

    /// Drops what a sender has under `key`, and then has `add` add a block, unless it has too many.
    ///
    /// Once all senders together have used up the node's allowance, each may still have one.
    fn replace(&mut self, link: Link, key: Key, add: impl FnOnce(&mut Sender)) -> bool {
        let max_blocks = if self.total.blocks < self.max_blocks { MAX_OFFERS } else { 1 };
        self.edit(link, |sender| {
            sender.remove(key, |_| true);
            (sender.usage().blocks < max_blocks).then(|| add(sender)).is_some()
        })
    }

    /// Returns false if the sender has too many.
    pub fn offer(&mut self, link: Link, label: Label) -> bool {
        self.replace(link, label.key, |sender| {
            sender.offers.insert(sender.offers.partition_point(|it| it.key < label.key), label);
            sender.offered_bytes += label.len;
        })
    }

    /// A block is on its way unasked. It counts as if it had just been granted.
    pub fn expect(&mut self, now: Time, link: Link, label: Label, is_behind: bool) {
        let window = self.sender_window();
        self.replace(link, label.key, |sender| sender.grant(now, label, window, is_behind));
    }

    /// The block has come, or will not. Returns when it was granted, if it was.
    pub fn close(&mut self, link: Link, label: Label) -> Option<Time> {
        self.senders.get(&link).filter(|sender| sender.usage().blocks > 0)?;
        self.edit(link, |sender| sender.remove(label.key, |it| it == label))
    }

    pub fn lost(&mut self, link: Link) {
        self.edit(link, |sender| *sender = Sender::default());
        self.senders.remove(&link);
    }

    /// The next block to grant. `room` is how many bytes the disk's queue can still take, or `None` if it is empty.
    pub fn grant(&mut self, now: Time, room: Option<usize>) -> Option<(Link, Label)> {
        let (&(_, link), window) = (self.next.first()?, self.sender_window());
        let label = self.senders[&link].offers[0];
        if room.is_some_and(|room| self.total.granted_bytes + label.len > room) {
            return None;
        }
        self.edit(link, |sender| {
            sender.offers.pop_front();
            sender.offered_bytes -= label.len;
            sender.grant(now, label, window, true);
        });
        Some((link, label))
    }

    /// Lets old grants lapse. `link_rate` is in bytes a second.
    pub fn tick(&mut self, now: Time, link_rate: impl FnOnce() -> Option<f64>) {
        let rate = (self.total.waiting_bytes > 0).then(link_rate).flatten();
        let window = rate.map_or(MAX_WINDOW, |rate| (rate * WINDOW_TIME.as_secs_f64()) as usize);
        self.window = window.min(MAX_WINDOW);
        for link in Vec::from_iter(self.sending.iter().copied()) {
            self.edit(link, |sender| sender.lapse_grants(now));
        }
    }
}

/// Gives back the memory of a queue that is mostly empty, since only its entries are counted.
fn shrink<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 4 * (queue.len() + 1) {
        queue.shrink_to(2 * (queue.len() + 1));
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
    fn each_sender_has_its_share_of_what_the_link_carries_and_the_oldest_frame_goes_first() {
        let frame = |frame| (0..20).map(move |source| block(frame, source, 100_000));
        for (rate, frames) in [(1e6, 2), (31e6, 3), (1e12, 8)] {
            let mut grant_queue = offered((0..10).rev().flat_map(frame));
            grant_queue.tick(ms(0), || Some(rate));
            assert_eq!(grants(&mut grant_queue, ms(0)), Vec::from_iter((0..frames).flat_map(frame)));
            let (link, label) = block(0, 7, 100_000);
            assert_eq!(grant_queue.close(link, label), Some(ms(0)));
            assert_eq!(grants(&mut grant_queue, ms(0)), [block(frames, 7, 100_000)]);
        }
    }

    #[test]
    fn senders_that_use_no_grants_hold_up_only_their_own_blocks_and_only_for_a_second() {
        let mut grant_queue =
            offered((0..64).flat_map(|source| [0, 1, 2].map(|frame| block(frame, source, 1 << 20))));
        assert_eq!(grants(&mut grant_queue, ms(0)).len(), 128);
        let counts = [900, 1000].map(|now| {
            grant_queue.tick(ms(now), || None);
            grants(&mut grant_queue, ms(now)).len()
        });
        assert_eq!(counts, [0, 64]);
    }

    #[test]
    fn a_block_that_comes_after_its_grant_has_lapsed_can_still_be_timed() {
        let (link, label) = block(0, 0, 1 << 20);
        let mut grant_queue = offered([(link, label)]);
        grants(&mut grant_queue, ms(5));
        grant_queue.tick(ms(2000), || None);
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
        assert_eq!(grant_queue.total.blocks, 0);
    }

    #[test]
    fn nothing_is_granted_that_the_disks_queue_has_no_room_for() {
        let mut grant_queue = offered([block(0, 0, 600), block(0, 1, 600)]);
        assert_eq!(std::iter::from_fn(|| grant_queue.grant(ms(0), Some(1000))).count(), 1);
        grant_queue.lost(Link::Caller(0));
        assert_eq!((grant_queue.waiting_bytes(), grant_queue.is_receiving()), (600, false));
    }
}
