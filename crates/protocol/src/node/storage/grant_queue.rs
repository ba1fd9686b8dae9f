//! Receiver-driven flow control for input: sources offer blocks, and the node grants them, oldest frame first.
//!
//! A frame comes from all sources at once. Sent unasked, its blocks would share the link with those of younger
//! frames, and overflow the switch's buffers. So only a few senders have a grant at any time. All else waits at its
//! source, from where it can still go to another node.
//!
//! The window protects the link, so only senders that use the link count against it. One that waits for a processor
//! keeps its grants, but gives its place to the next, and gets no more until its bytes move again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::limits::max_standing_requests;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::settings::MAX_OFFERS;
use crate::{Link, Time};

/// The bytes that may be in flight, from all senders and from one. A longer block counts as `SENDER_WINDOW`,
/// since TCP keeps no more than about that of it in flight.
const WINDOW: usize = 16 << 20;
pub(super) const SENDER_WINDOW: usize = 1 << 20;
/// A sender is idle if its block has not begun to arrive so long after the grant, or has got no further for so long
/// for each `SENDER_WINDOW` of it. A socket hands over the middle of a long message only in large stretches.
const START_TIMEOUT: Duration = ms(10);
const STALL_TIMEOUT: Duration = ms(150);
/// Fewer bytes than this between two meterings may be only offers and pings.
const MIN_PROGRESS_BYTES: u64 = 2 << 10;
/// A grant that has not been used by then leaves the window and gives up its memory, even if its block trickles in.
const GRANT_TIMEOUT: Duration = ms(1000);
/// A sender's pings queue behind its block, so while that arrives it is told now and then that we are there. Among
/// many senders that is rarer, or it would take several packets for each block. A sender waits for over twice the longest.
const KEEP_ALIVE_INTERVAL_PER_SENDER: Duration = ms(2);
const KEEP_ALIVE_INTERVALS: (Duration, Duration) = (ms(40), ms(300));

pub(super) struct GrantQueue {
    senders: BTreeMap<Link, Sender>,
    /// The oldest offer of each sender that may have another grant, after whether it needs room in the window.
    next: BTreeSet<((bool, Key), Link)>,
    /// The senders that have grants, and those of them whose next block has become awaited since the last metering.
    sending: BTreeSet<Link>,
    unmetered: BTreeSet<Link>,
    next_metering: Time,
    total: Usage,
    /// How many offers and grants the node's memory allows.
    max_blocks: usize,
}

/// What one sender takes, or all of them.
#[derive(Clone, Copy, Default)]
struct Usage {
    blocks: usize,
    offered_bytes: usize,
    granted_bytes: usize,
    /// What the grants to other machines would take of the window if no sender were idle, and what they do take.
    remote_bytes: usize,
    window_bytes: usize,
}

impl Usage {
    fn replace(&mut self, old: Usage, new: Usage) {
        self.blocks = self.blocks + new.blocks - old.blocks;
        self.offered_bytes = self.offered_bytes + new.offered_bytes - old.offered_bytes;
        self.granted_bytes = self.granted_bytes + new.granted_bytes - old.granted_bytes;
        self.remote_bytes = self.remote_bytes + new.remote_bytes - old.remote_bytes;
        self.window_bytes = self.window_bytes + new.window_bytes - old.window_bytes;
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
    /// Of the others: their length, and what they take of the sender's window.
    granted_bytes: usize,
    in_flight: usize,
    /// All that its link had carried when it was last metered, if it has been since its next block became awaited.
    received_bytes: Option<u64>,
    /// When the block that it is sending last got further, if that has begun.
    progressed: Option<Time>,
    /// Since when its next block has been awaited.
    awaited: Time,
    is_idle: bool,
    /// Whether it runs beside the node, and so does not use the link.
    is_local: bool,
    last_told: Time,
}

impl Sender {
    fn usage(&self) -> Usage {
        let remote_bytes = if self.is_local { 0 } else { self.in_flight };
        Usage {
            blocks: self.offers.len() + self.grants.len(),
            offered_bytes: self.offered_bytes,
            granted_bytes: self.granted_bytes,
            remote_bytes,
            window_bytes: if self.is_idle { 0 } else { remote_bytes },
        }
    }

    fn next(&self) -> Option<(bool, Key)> {
        let label = self.offers.front().filter(|_| !self.is_idle && self.in_flight < SENDER_WINDOW)?;
        Some((!self.is_local, label.key))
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
            false => self.release(label),
        }
        Some(granted)
    }

    fn release(&mut self, label: Label) {
        self.granted_bytes -= label.len;
        self.in_flight -= label.len.min(SENDER_WINDOW);
        self.is_idle &= self.in_flight > 0;
    }

    /// Returns whether it is idle.
    fn meter(&mut self, now: Time, received_bytes: u64) -> bool {
        if self
            .received_bytes
            .replace(received_bytes)
            .is_some_and(|old| received_bytes >= old + MIN_PROGRESS_BYTES)
        {
            self.progressed = Some(now);
        }
        let windows = (self.granted_bytes / SENDER_WINDOW).max(1) as u32;
        now >= self.progressed.map_or(self.awaited + START_TIMEOUT, |at| at + STALL_TIMEOUT * windows)
    }

    /// Lets old grants lapse. Returns whether it is to be told that we are still there.
    fn tick(&mut self, now: Time, interval: Duration) -> bool {
        while let Some(&(label, _)) =
            self.grants.get(self.lapsed).filter(|(_, at)| now >= *at + GRANT_TIMEOUT)
        {
            self.lapsed += 1;
            self.release(label);
        }
        let may_be_sending = self.in_flight > 0 && (!self.is_idle || self.progressed.is_some());
        let is_due = may_be_sending && now >= self.last_told + interval;
        if is_due {
            self.last_told = now;
        }
        is_due
    }
}

impl GrantQueue {
    pub fn new(memory_bytes: u64) -> GrantQueue {
        let (senders, next, sending, unmetered, next_metering, total) = Default::default();
        GrantQueue {
            senders,
            next,
            sending,
            unmetered,
            next_metering,
            total,
            max_blocks: max_standing_requests(memory_bytes),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.total.blocks == 0
    }

    /// Whether any block is on its way.
    pub fn is_receiving(&self) -> bool {
        self.total.granted_bytes > 0
    }

    /// Whether any is on its way from another machine.
    pub fn is_link_busy(&self) -> bool {
        self.total.remote_bytes > 0
    }

    /// What the senders that use the link take of the window.
    pub fn moving_bytes(&self) -> usize {
        self.total.window_bytes
    }

    /// Whether a sender runs beside the node. Until that is known, `is_home_copy` is asked about its latest block.
    pub fn locate(&mut self, link: Link, is_home_copy: impl FnOnce() -> bool) -> bool {
        let is_known = self.senders.get(&link).is_some_and(|sender| sender.is_local);
        let is_found = !is_known && is_home_copy();
        if is_found {
            self.edit(link, |sender| sender.is_local = true);
        }
        is_known || is_found
    }

    /// Every change to a sender's blocks goes through here, which keeps the sums and the index true.
    fn edit<T>(&mut self, link: Link, change: impl FnOnce(&mut Sender) -> T) -> T {
        let sender = self.senders.entry(link).or_default();
        let (old_usage, old_next, was_sending) = (sender.usage(), sender.next(), sender.in_flight > 0);
        let result = change(sender);
        match (was_sending, sender.in_flight > 0) {
            (false, true) => _ = (self.sending.insert(link), self.unmetered.insert(link)),
            (true, false) => _ = (self.sending.remove(&link), self.unmetered.remove(&link)),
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

    /// Replaces any earlier offer under the same key. Returns false if the sender has too many.
    ///
    /// Once all senders together have used up the node's allowance, each may still have one.
    pub fn offer(&mut self, link: Link, label: Label) -> bool {
        let max_blocks = if self.total.blocks < self.max_blocks { MAX_OFFERS } else { 1 };
        self.edit(link, |sender| {
            sender.remove(label.key, |_| true);
            let has_room = sender.usage().blocks < max_blocks;
            if has_room {
                sender.offers.insert(sender.offers.partition_point(|it| it.key < label.key), label);
                sender.offered_bytes += label.len;
            }
            has_room
        })
    }

    /// A block has come whole, so the bytes so far do not show that the sender has begun another.
    pub fn note_arrival(&mut self, now: Time, link: Link) {
        if self.sending.contains(&link) {
            self.edit(link, |sender| {
                (sender.awaited, sender.progressed, sender.received_bytes) = (now, None, None);
                sender.is_idle = false;
            });
            self.unmetered.insert(link);
        }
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
        let &(_, link) =
            self.next.first().filter(|((is_remote, _), _)| !is_remote || self.total.window_bytes < WINDOW)?;
        let label = self.senders[&link].offers[0];
        if room.is_some_and(|room| self.total.granted_bytes + label.len > room) {
            return None;
        }
        self.edit(link, |sender| {
            if sender.in_flight == 0 {
                (sender.awaited, sender.progressed) = (now, sender.progressed.filter(|_| sender.lapsed > 0));
                sender.received_bytes = None;
            }
            sender.offers.pop_front();
            sender.grants.push_back((label, now));
            sender.offered_bytes -= label.len;
            sender.granted_bytes += label.len;
            sender.in_flight += label.len.min(SENDER_WINDOW);
            sender.last_told = now;
        });
        Some((link, label))
    }

    /// Finds the senders that are idle, from the bytes that each link has carried so far.
    pub fn meter(&mut self, now: Time, received_bytes: impl Fn(Link) -> u64) {
        let is_due = now >= self.next_metering;
        if is_due {
            self.next_metering = now + START_TIMEOUT;
        }
        let mut changed = Vec::new();
        for &link in if is_due { &self.sending } else { &self.unmetered } {
            let sender = self.senders.get_mut(&link).expect("it has a grant");
            changed.extend((sender.meter(now, received_bytes(link)) != sender.is_idle).then_some(link));
        }
        while self.unmetered.pop_last().is_some() {}
        changed.into_iter().for_each(|link| self.edit(link, |sender| sender.is_idle = !sender.is_idle));
    }

    /// Lets old grants lapse. Returns the senders that are to be told that we are still there.
    pub fn tick(&mut self, now: Time) -> Vec<Link> {
        let mut due = Vec::from_iter(self.sending.iter().copied());
        let (shortest, longest) = KEEP_ALIVE_INTERVALS;
        let interval = (KEEP_ALIVE_INTERVAL_PER_SENDER * self.senders.len() as u32).clamp(shortest, longest);
        due.retain(|&link| self.edit(link, |sender| sender.tick(now, interval)));
        due
    }

    /// The bytes of frames before `end` that are on offer or on their way.
    pub fn waiting_bytes(&self, end: u64) -> usize {
        if end == u64::MAX || self.total.offered_bytes == 0 {
            return self.total.granted_bytes + self.total.offered_bytes;
        }
        let end = Key::Input { frame: end, source: 0 };
        let offers =
            self.senders.values().flat_map(|sender| sender.offers.iter().take_while(|label| label.key < end));
        self.total.granted_bytes + offers.map(|label| label.len).sum::<usize>()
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
    fn sixteen_senders_go_at_once_and_the_oldest_frame_first() {
        let frame = |frame| (0..20).map(move |source| block(frame, source, 4 << 20));
        let mut grant_queue = offered(frame(6).chain(frame(5)));
        assert_eq!(grants(&mut grant_queue, ms(0)), Vec::from_iter(frame(5).take(16)));
        let (link, label) = block(5, 0, 4 << 20);
        assert_eq!(grant_queue.close(link, label), Some(ms(0)));
        assert_eq!(grants(&mut grant_queue, ms(0)), [block(5, 16, 4 << 20)]);
    }

    #[test]
    fn senders_that_trickle_hold_the_window_for_a_second() {
        let mut grant_queue = offered((0..17).map(|source| block(0, source, 1 << 20)));
        assert_eq!(grants(&mut grant_queue, ms(0)).len(), 16);
        assert_eq!((grant_queue.tick(ms(900)).len(), grants(&mut grant_queue, ms(900)).len()), (16, 0));
        assert_eq!((grant_queue.tick(ms(1000)).len(), grants(&mut grant_queue, ms(1000)).len()), (0, 1));
    }

    #[test]
    fn keep_alives_are_rarer_among_many_senders() {
        let sent = [8, 171].map(|senders| {
            let mut grant_queue = offered((0..senders).map(|source| block(0, source, 1000)));
            grants(&mut grant_queue, ms(0));
            (0..1000).map(|now| grant_queue.tick(ms(now)).len()).sum::<usize>() / senders
        });
        assert_eq!(sent, [24, 3]);
    }

    #[test]
    fn only_senders_whose_bytes_move_count_against_the_window() {
        let mut grant_queue = offered((0..64).map(|source| block(0, source, 1 << 20)));
        let mut grants_after = |now, senders, bytes| {
            let received_bytes = |link| if link < Link::Caller(senders) { bytes } else { 0 };
            grant_queue.meter(ms(now), received_bytes);
            let count = grants(&mut grant_queue, ms(now)).len();
            grant_queue.meter(ms(now), received_bytes);
            count
        };
        assert_eq!([grants_after(0, 0, 0), grants_after(5, 0, 0)], [16, 0]);
        assert_eq!(grants_after(20, 10, 10_000), 6, "six have not begun");
        assert_eq!(grants_after(40, 22, 20_000), 0, "those count again");
        assert_eq!(
            [grants_after(100, 22, 20_000), grants_after(200, 22, 20_000)],
            [0, 16],
            "all have stalled"
        );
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
        assert_eq!(grant_queue.total.blocks, 0);
    }

    #[test]
    fn nothing_is_granted_that_the_disks_queue_has_no_room_for() {
        let mut grant_queue = offered([block(0, 0, 600), block(0, 1, 600)]);
        assert_eq!(std::iter::from_fn(|| grant_queue.grant(ms(0), Some(1000))).count(), 1);
        grant_queue.lost(Link::Caller(0));
        assert_eq!((grant_queue.waiting_bytes(1), grant_queue.is_receiving()), (600, false));
    }
}
