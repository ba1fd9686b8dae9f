//! What a node holds for its clients: their standing requests, and the answers that they have yet to read.
//!
//! The clients with one right share one allowance of each. When it runs out, the client that holds most loses its
//! link, so no client can keep another waiting for long. Members are trusted, and `answer_budget` counts for them.
//!
//! A node leaves memory unspoken for, which covers its readers and the usual traffic. Whatever else clients hold comes
//! out of the room for tasks and caches, and if all rights together hold too much, watchers lose their links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use retune_rights::limits::{
    MAX_OBSTRUCTION, STANDING_REQUEST_BYTES, max_client_bytes, max_standing_requests, max_unsent_bytes,
};

use super::effort::Effort;
use crate::settings::TRANSFER_TIMEOUT;
use crate::{Link, Right, Time};

/// A client that does not read can fill only this fraction of its right's allowance.
const SHARES: usize = 4;

pub(super) struct Clients {
    links: BTreeMap<Link, Client>,
    rights: BTreeMap<Right, Usage>,
    efforts: BTreeMap<Right, Effort>,
    /// What the shell holds for them.
    link_bytes: usize,
    max_bytes: usize,
    max_requests: usize,
    max_unsent_bytes: usize,
}

struct Client {
    right: Right,
    usage: Usage,
    /// When it was last seen to have read something, and how much it had unsent then.
    progress: (Time, usize),
    /// It has said that a long answer is arriving, and is believed until then.
    reading_until: Time,
    /// When it was last sent a body, or had a request taken up that was put off.
    served: Time,
}

#[derive(Default)]
struct Usage {
    requests: usize,
    unsent_bytes: Arc<AtomicUsize>,
}

/// The body of an answer, which counts as unsent until the shell drops it.
struct Unsent {
    body: Bytes,
    counters: [Arc<AtomicUsize>; 2],
}

/// The same bytes, which are in both counts for as long as they live.
pub(super) fn counted(body: Bytes, counters: [Arc<AtomicUsize>; 2]) -> Bytes {
    counters.iter().for_each(|counter| _ = counter.fetch_add(body.len(), Relaxed));
    Bytes::from_owner(Unsent { body, counters })
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.counters.iter().for_each(|counter| _ = counter.fetch_sub(self.body.len(), Relaxed));
    }
}

impl Usage {
    fn unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Relaxed)
    }

    fn bytes(&self) -> usize {
        self.requests * STANDING_REQUEST_BYTES + self.unsent_bytes()
    }
}

impl Clients {
    pub fn new(memory_bytes: u64) -> Clients {
        Clients {
            links: BTreeMap::new(),
            rights: BTreeMap::new(),
            efforts: BTreeMap::new(),
            link_bytes: 0,
            max_bytes: max_client_bytes(memory_bytes),
            max_requests: max_standing_requests(memory_bytes),
            max_unsent_bytes: max_unsent_bytes(memory_bytes),
        }
    }

    pub fn accept(&mut self, link: Link, right: Right) {
        if right != Right::Member {
            self.rights.entry(right).or_default();
            self.efforts.entry(right).or_insert_with(|| Effort::of(right));
            let (usage, progress, reading_until, served) = Default::default();
            self.links.insert(link, Client { right, usage, progress, reading_until, served });
        }
    }

    /// Call once its requests have been removed.
    pub fn forget(&mut self, link: Link) {
        self.links.remove(&link);
    }

    pub fn contains(&self, link: Link) -> bool {
        self.links.contains_key(&link)
    }

    /// `None` for a member.
    pub fn right(&self, link: Link) -> Option<Right> {
        self.links.get(&link).map(|client| client.right)
    }

    /// Whether all that it asks for is only to be looked at, since its right allows no subscription.
    pub fn is_watcher(&self, link: Link) -> bool {
        self.links.get(&link).is_some_and(|client| client.right != Right::Read)
    }

    pub fn meter_links(&mut self, bytes: usize) {
        self.link_bytes = bytes;
    }

    fn watching_rights(&self) -> impl Iterator<Item = (Right, usize)> + '_ {
        self.rights.iter().filter(|&(&right, _)| right != Right::Read).map(|(&right, it)| (right, it.bytes()))
    }

    /// What clients hold beyond the memory that is left unspoken for.
    pub fn excess_bytes(&self) -> usize {
        let watching: usize = self.watching_rights().map(|(_, bytes)| bytes).sum();
        watching + self.link_bytes.saturating_sub(self.max_unsent_bytes * 3 / 2)
    }

    /// The link to close because all rights together hold too much: the largest of the watching right that holds most.
    pub fn hoarder(&self) -> Option<Link> {
        let total = self.link_bytes + self.rights.values().map(Usage::bytes).sum::<usize>();
        let (right, bytes) = self.watching_rights().max_by_key(|&(_, bytes)| bytes)?;
        // One large answer is no attack, and neither is a right that holds little.
        let is_shared = self.rights.values().map(Usage::bytes).max() <= Some(total / 2);
        let peers = self.links.iter().filter(|(_, client)| client.right == right && client.usage.bytes() > 0);
        let is_due = total > self.max_bytes && is_shared && bytes > self.max_unsent_bytes / 2;
        is_due.then(|| peers.max_by_key(|(_, client)| client.usage.bytes()))?.map(|(&link, _)| link)
    }

    fn effort(&mut self, link: Link) -> Option<&mut Effort> {
        self.efforts.get_mut(&self.links.get(&link)?.right)
    }

    /// Charges for bytes that are unpacked or read. [`Clients::has_room`] is false until the debt is paid.
    pub fn spend(&mut self, now: Time, link: Link, bytes: usize) {
        self.effort(link).into_iter().for_each(|effort| effort.bytes.spend(now, bytes));
    }

    /// Whether it may be sent the view or the deal log now.
    pub fn may_be_told(&mut self, now: Time, link: Link) -> bool {
        self.effort(link).is_none_or(|effort| effort.news.has_credit(now))
    }

    pub fn note_told(&mut self, now: Time, link: Link, bytes: impl FnOnce() -> usize) {
        if let Some(effort) = self.effort(link) {
            effort.news.spend(now, bytes());
        }
    }

    /// Whether its recovery scan may be answered now. If not, it asks again.
    pub fn may_scan(&mut self, now: Time, link: Link) -> bool {
        self.effort(link).is_none_or(|effort| effort.blocks.has_credit(now))
    }

    pub fn note_scanned(&mut self, now: Time, link: Link, blocks: usize) {
        self.effort(link).into_iter().for_each(|effort| effort.blocks.spend(now, blocks));
    }

    /// Charges for a look at a standing request, unless that has to be put off.
    pub fn may_look(&mut self, now: Time, link: Link) -> bool {
        self.effort(link).is_none_or(|effort| effort.looks.take(now))
    }

    /// The same for a request that has been put off.
    pub fn may_look_late(&mut self, now: Time, link: Link) -> bool {
        let may_look = self.effort(link).is_none_or(|effort| effort.late_looks.take(now));
        self.links.get_mut(&link).filter(|_| may_look).into_iter().for_each(|client| client.served = now);
        may_look
    }

    /// The standing requests of all clients.
    pub fn requests(&self) -> usize {
        self.rights.values().map(|usage| usage.requests).sum()
    }

    /// Counts a new request. If that is one too many, returns the link to close.
    #[must_use]
    pub fn add_request(&mut self, link: Link) -> Option<Link> {
        let client = self.links.get_mut(&link)?;
        let (right, shared) = (client.right, self.rights.get_mut(&client.right)?);
        client.usage.requests += 1;
        shared.requests += 1;
        let peers = self.links.iter().filter(|(_, client)| client.right == right);
        let greediest =
            (shared.requests > self.max_requests).then(|| peers.max_by_key(|(_, it)| it.usage.requests));
        greediest?.map(|(&link, _)| link)
    }

    pub fn remove_request(&mut self, link: Link) {
        if let Some(client) = self.links.get_mut(&link) {
            client.usage.requests -= 1;
            self.rights.entry(client.right).or_default().requests -= 1;
        }
    }

    /// Whether the link may be sent another body now. One is always allowed, however large, if no others wait.
    pub fn has_room(&self, now: Time, link: Link) -> bool {
        self.links.get(&link).is_none_or(|client| {
            client.usage.unsent_bytes() <= self.max_unsent_bytes / SHARES
                && !self.is_full(client.right)
                && self.efforts[&client.right].bytes.has_credit(now)
        })
    }

    fn is_full(&self, right: Right) -> bool {
        self.rights[&right].unsent_bytes() > self.max_unsent_bytes
    }

    /// The same bytes, counted against the link for as long as they live. They must not be a slice of a larger buffer.
    pub fn charge(&mut self, now: Time, link: Link, body: Bytes) -> Bytes {
        let Some(client) = self.links.get_mut(&link) else { return body };
        client.note_progress(now);
        client.progress.1 += body.len();
        client.served = now;
        let counters = [&client.usage, &self.rights[&client.right]].map(|usage| usage.unsent_bytes.clone());
        counted(body, counters)
    }

    pub fn note_reading(&mut self, now: Time, link: Link) {
        self.links.entry(link).and_modify(|client| client.reading_until = now + TRANSFER_TIMEOUT);
    }

    /// Sorts links that wait, so that whoever was served longest ago goes first.
    pub fn put_in_turn(&self, links: &mut [Link]) {
        links.sort_by_key(|link| self.links.get(link).map(|client| client.served));
    }

    /// The link to close so that `waiting` can be served: one that reads nothing while the allowance is used up.
    pub fn obstacle(&mut self, now: Time, waiting: Link) -> Option<Link> {
        let right = self.links.get(&waiting).filter(|client| client.usage.unsent_bytes() == 0)?.right;
        if !self.is_full(right) {
            return None;
        }
        let peers = self.links.iter_mut().filter(|(_, client)| client.right == right);
        let stuck = peers.filter_map(|(&link, client)| {
            client.note_progress(now);
            (now >= client.reading_until.max(client.progress.0 + MAX_OBSTRUCTION))
                .then_some((client.progress.1, link))
        });
        stuck.max().map(|(_, link)| link)
    }
}

impl Client {
    fn note_progress(&mut self, now: Time) {
        let unsent = self.usage.unsent_bytes();
        if unsent == 0 || unsent < self.progress.1 {
            self.progress = (now, unsent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMORY: u64 = 16 << 20;

    fn clients(rights: &[Right]) -> Clients {
        let mut clients = Clients::new(MEMORY);
        (0..).zip(rights).for_each(|(number, &right)| clients.accept(Link::Caller(number), right));
        clients
    }

    #[test]
    fn the_greediest_client_of_the_same_right_makes_way() {
        let mut clients = clients(&[Right::Watch, Right::Watch, Right::Read, Right::Member]);
        let [greedy, modest, reader, member] = [0, 1, 2, 3].map(Link::Caller);
        for _ in 0..max_standing_requests(MEMORY) {
            assert_eq!([greedy, reader, member, member].map(|link| clients.add_request(link)), [None; 4]);
        }
        assert_eq!(clients.add_request(modest), Some(greedy));
    }

    #[test]
    fn what_several_rights_hold_is_taken_from_the_room_and_is_bounded_as_a_whole() {
        let mut clients = clients(&[Right::Read, Right::Watch, Right::Feed, Right::Control]);
        let share = max_unsent_bytes(MEMORY);
        let mut send = |link, bytes| clients.charge(Time::ZERO, Link::Caller(link), vec![0; bytes].into());
        let _unread = [send(0, 2 * share), send(1, share), send(2, share + 1), send(3, share)];
        assert_eq!((clients.excess_bytes(), clients.hoarder()), (3 * share + 1, None));
        clients.meter_links(4 * share);
        assert!(clients.excess_bytes() > 5 * share);
        assert_eq!(clients.hoarder(), Some(Link::Caller(2)));
    }

    #[test]
    fn a_watcher_that_has_had_much_unpacked_waits_and_a_reader_does_not() {
        let mut clients = clients(&[Right::Watch, Right::Read]);
        let links = [0, 1].map(Link::Caller);
        clients.spend(Time::ZERO, links[0], 100 << 20);
        assert_eq!(links.map(|link| clients.has_room(Time::ZERO, link)), [false, true]);
        assert!(clients.has_room(Time::from_secs(1), links[0]));
    }

    #[test]
    fn a_client_that_does_not_read_holds_up_only_itself() {
        let mut clients = clients(&[Right::Read, Right::Read]);
        let (deaf, other, mut unread) = (Link::Caller(0), Link::Caller(1), Vec::new());
        while clients.has_room(Time::ZERO, deaf) {
            unread.push(clients.charge(Time::ZERO, deaf, vec![0; 100_000].into()));
        }
        assert_eq!(unread.len(), 3);
        assert!(clients.has_room(Time::ZERO, other) && clients.obstacle(MAX_OBSTRUCTION, other).is_none());
        unread.pop();
        assert!(clients.has_room(Time::ZERO, deaf));
    }

    #[test]
    fn clients_that_do_not_read_are_closed_once_others_wait_for_them() {
        let mut clients = clients(&[Right::Read, Right::Read, Right::Read, Right::Watch]);
        let [deaf, slow, waiting, watcher] = [0, 1, 2, 3].map(Link::Caller);
        let mut send = |link, bytes| clients.charge(Time::ZERO, link, vec![0; bytes].into());
        let (_unread, read) = ([send(deaf, 500_000), send(slow, 600_000)], send(slow, 1));
        drop(read);
        assert!(!clients.has_room(Time::ZERO, waiting) && clients.has_room(Time::ZERO, watcher));
        assert_eq!(clients.obstacle(MAX_OBSTRUCTION / 2, waiting), None);
        assert_eq!(clients.obstacle(MAX_OBSTRUCTION, waiting), Some(deaf));
    }

    #[test]
    fn a_client_that_is_reading_a_long_answer_is_waited_for_and_then_goes_last() {
        let mut clients = clients(&[Right::Read, Right::Read]);
        let (mut links, second) = ([0, 1].map(Link::Caller), Time::from_secs(1));
        let [slow, waiting] = links;
        let _unread = clients.charge(second, slow, vec![0; 2 << 20].into());
        clients.note_reading(9 * second, slow);
        assert_eq!(clients.obstacle(10 * second, waiting), None);
        assert_eq!(clients.obstacle(9 * second + TRANSFER_TIMEOUT, waiting), Some(slow));
        clients.put_in_turn(&mut links);
        assert_eq!(links, [waiting, slow]);
    }
}
