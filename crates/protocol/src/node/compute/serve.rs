//! A node as a server of names: from its blocks, from its results, or by taking on a task.
//!
//! A client may have a million requests standing, so no event looks at more of them than its right can pay for
//! (see `effort`). If some are passed over, all of that client's are *reviewed* later, a few at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use retune_buffer::{Buffer, PAGE};
use retune_graph::{Name, Part, Writer, assemble};
use retune_packing::unpacked_bytes;

use super::results::Role;
use super::work::Made;
use crate::agent::MYSELF;
use crate::limits::MAX_MEMBER_REQUESTS;
use crate::model::block::{Key, Label, checksum};
use crate::model::frames::block_name;
use crate::node::Node;
use crate::node::clients::Clients;
use crate::settings::{FETCHES_IN_FLIGHT, MAX_UNSEEN_FRAMES};
use crate::{Job, Link, Message, Time, Urgency, ValueRequest, Via};

/// A [`Buffer`] takes whole pages, which would be a large part of a shorter one.
const MIN_BUFFER_BYTES: usize = 16 * PAGE;

/// A member's answer may lie in a buffer of up to so many times its length. So may the needs of our own tasks.
const MAX_BUFFER_RATIO: usize = 2;

/// A request's link and id.
pub(in crate::node) type Asker = (Link, u64);

#[derive(Default)]
pub(in crate::node) struct Demand {
    pub requests: BTreeMap<Asker, ValueRequest>,
    /// Those that speak of a view that we have yet to see or of positions that are far off, that would give watchers
    /// too many tasks, or whose tasks we are spared.
    parked: BTreeSet<Asker>,
    /// Those whose askers must first read what they have been sent, or wait for their share of the work.
    blocked: BTreeSet<Asker>,
    /// The blocks that are wanted, and wait for their turn to be read from the disk.
    unread: BTreeSet<Key>,
    by_block: BTreeMap<Key, BTreeSet<Asker>>,
    reviews: Reviews,
    /// The blocks that are being read from the disk for watchers alone.
    watched_reads: Vec<Label>,
}

/// The clients some of whose requests have been passed over.
#[derive(Default)]
struct Reviews(BTreeMap<Link, Review>);

/// One pass over all the requests of a client.
struct Review {
    /// The id of the last that was looked at.
    last: Option<u64>,
    /// Whether another pass must follow, since more has changed.
    is_outdated: bool,
}

impl Reviews {
    fn add(&mut self, link: Link) {
        let review = self.0.entry(link).or_insert(Review { last: None, is_outdated: false });
        review.is_outdated = review.last.is_some();
    }

    /// Those of `askers` that may be looked at now. The links of the others are reviewed.
    fn affordable(&mut self, now: Time, clients: &mut Clients, askers: &BTreeSet<Asker>) -> Vec<Asker> {
        let (mut chosen, mut rest) = (Vec::new(), askers.range(..));
        while let Some(&asker @ (link, _)) = rest.next() {
            if clients.may_look(now, link) {
                chosen.push(asker);
            } else {
                self.add(link);
                rest = askers.range((Excluded((link, u64::MAX)), Unbounded));
            }
        }
        chosen
    }

    /// The next request of the link's review, if it has not ended.
    fn next(&mut self, link: Link, requests: &BTreeMap<Asker, ValueRequest>) -> Option<Asker> {
        let review = self.0.get_mut(&link)?;
        let from = review.last.map_or(Included((link, 0)), |id| Excluded((link, id)));
        let next = requests.range((from, Included((link, u64::MAX)))).next().map(|(&asker, _)| asker);
        review.last = next.map(|(_, id)| id);
        if next.is_none() && !std::mem::take(&mut review.is_outdated) {
            self.0.remove(&link);
        }
        next
    }
}

impl Demand {
    pub fn is_idle(&self) -> bool {
        self.blocked.is_empty() && self.reviews.0.is_empty()
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }
}

impl Node {
    pub(in crate::node) fn request(&mut self, link: Link, mut request: ValueRequest) {
        // A client may lower its urgency, but not raise it.
        if self.clients.contains(link) {
            let is_watcher = self.clients.is_watcher(link) || request.urgency == Some(Urgency::Watch);
            request.urgency = is_watcher.then_some(Urgency::Watch);
        }
        let asker = (link, request.id);
        if self.demand.requests.get(&asker).is_some_and(|old| old.via != request.via) {
            self.cancel(asker);
        }
        // An asker sends a request only once on each link, so the only way to refuse one is to hang up.
        let is_full = self.demand.requests.len() - self.clients.requests() >= MAX_MEMBER_REQUESTS;
        if is_full && link != MYSELF && !self.clients.contains(link) {
            return self.hang_up(link);
        }
        if self.demand.requests.insert(asker, request).is_none()
            && let Some(greediest) = self.clients.add_request(link)
        {
            self.hang_up(greediest);
        }
        if self.demand.requests.contains_key(&asker) {
            self.consider(asker);
        }
    }

    pub(in crate::node) fn can_answer(&self, link: Link) -> bool {
        self.clients.has_room(self.agent.now, link) && self.answer_budget.has_room(link)
    }

    /// Whether a member with blocked requests has caught up.
    pub(in crate::node) fn can_resume_member(&self) -> bool {
        links_of(&self.demand.blocked)
            .into_iter()
            .any(|link| !self.clients.contains(link) && self.can_answer(link))
    }

    /// Reads more of the blocks that are wanted, the oldest first, as far as there is room for them.
    pub(in crate::node) fn resume_reads(&mut self) {
        while self.can_read()
            && let Some(key) = self.demand.unread.pop_first()
        {
            self.serve_block(key, None);
        }
    }

    /// Puts a request off if its asker has too much to read already. Returns whether it did.
    fn block_if_behind(&mut self, asker: Asker) -> bool {
        let is_behind = !self.can_answer(asker.0);
        self.demand.blocked.extend(is_behind.then_some(asker));
        is_behind
    }

    /// Takes up the blocked requests of the clients that have caught up: the clients in turn, and the oldest request first.
    pub(in crate::node) fn resume_blocked(&mut self) {
        let mut links = links_of(&self.demand.blocked);
        self.clients.put_in_turn(&mut links);
        for link in links {
            let mut from = Included((link, 0));
            while let Some(&asker) = self.demand.blocked.range((from, Included((link, u64::MAX)))).next() {
                if !self.can_answer(link) {
                    self.clients
                        .obstacle(self.agent.now, link)
                        .into_iter()
                        .for_each(|deaf| self.hang_up(deaf));
                    break;
                }
                if !self.clients.may_look_late(self.agent.now, link) {
                    break;
                }
                self.demand.blocked.remove(&asker);
                self.consider(asker);
                from = Excluded(asker);
            }
        }
    }

    pub(in crate::node) fn resume_reviews(&mut self) {
        let mut links: Vec<Link> = self.demand.reviews.0.keys().copied().collect();
        self.clients.put_in_turn(&mut links);
        for link in links {
            while self.clients.may_look_late(self.agent.now, link)
                && let Some(asker) = self.demand.reviews.next(link, &self.demand.requests)
            {
                self.demand.parked.remove(&asker);
                self.consider(asker);
            }
        }
    }

    fn consider(&mut self, asker: Asker) {
        self.spill.withdraw(asker);
        let request = &self.demand.requests[&asker];
        if request.routing > self.agent.view().version() || self.receipt().is_none() {
            self.agent.need_view(asker.0, request.routing);
            self.demand.parked.insert(asker);
            return;
        }
        // The asker may hold values of input that has been replaced, and must not mix them with ours.
        if request.routing < self.agent.view().marks.last_expulsion {
            self.agent.send(asker.0, Message::Pong { version: self.agent.view().version() });
            return self.cancel(asker);
        }
        if matches!(request.via, Via::Job(job) if self.is_far_off(job) || self.is_spared(job)) {
            self.demand.parked.insert(asker);
            return;
        }
        let ValueRequest { name, via, .. } = request.clone();
        let run = self.agent.resolved.run.as_ref().filter(|run| run.id == request.run);
        let stream = run.and_then(|run| run.graph.streams.get(name.stream.0));
        if name.tokens.is_empty() || !stream.is_some_and(|stream| stream.shape.whole().contains(&name.region))
        {
            return self.cancel(asker);
        }
        match via {
            Via::Block(key) => {
                self.demand.by_block.entry(key).or_default().insert(asker);
                // Looking at every request of the block with each new one would let a client take quadratic time.
                self.serve_block(key, Some(asker).filter(|_| self.clients.contains(asker.0)));
                if asker.0 == MYSELF && self.has_missed(key) {
                    self.work.puller.widen(&mut self.agent, asker.1);
                }
            }
            // A member's task goes ahead although its link is full, since that is rarely for long.
            Via::Job(_)
                if (self.clients.contains(asker.0) || self.results.has(&name) || self.spill.has(&name))
                    && self.block_if_behind(asker) => {}
            Via::Job(job) => {
                let ValueRequest { ref ahead, urgency, .. } = self.demand.requests[&asker];
                let is_first = ahead.is_empty();
                let is_watcher = urgency == Some(Urgency::Watch) && self.clients.contains(asker.0);
                // A watcher's reads would hold up those of the subscribers.
                if self.serve_result(asker) || (!is_watcher && self.serve_from_spill(asker, &name)) {
                    return;
                }
                if is_watcher && !self.work.has_room_to_watch(self.agent.now, job, self.profile.memory_bytes)
                {
                    self.demand.parked.insert(asker);
                } else if !self.work.demand(&mut self.agent, &self.results, job, asker, is_first, urgency) {
                    // It is below our floor, or of a retired plan. The asker will learn that, and ask otherwise.
                    self.agent.send(asker.0, Message::Pong { version: self.agent.view().version() });
                    self.cancel(asker);
                }
            }
        }
    }

    /// Whether this block of input was acknowledged without a copy here, as when this node was away.
    fn has_missed(&self, key: Key) -> bool {
        let is_past = |frame| self.agent.has_controller() && !self.agent.is_arriving(frame);
        matches!(key, Key::Input { frame, .. } if is_past(frame)) && self.block_index.latest(key).is_none()
    }

    /// Whoever asks for such a task has an older view, and will turn to another node.
    fn is_spared(&self, job: Job) -> bool {
        self.agent.me.is_some_and(|me| self.agent.view().is_spared(me, job.epoch))
    }

    /// A task with state brings on every unit before it, so one wild request could keep us busy for ever.
    fn is_far_off(&self, job: Job) -> bool {
        let (Some(run), marks) = (&self.agent.resolved.run, &self.agent.view().marks) else { return false };
        // With no controller the input runs on unseen. Doubling soon outgrows any rate, but not in a brief gap.
        let doublings = self.agent.controller_silence().as_secs().min(32);
        let unseen =
            (marks.window + MAX_UNSEEN_FRAMES * run.graph.frame).saturating_mul((1 << doublings) - 1);
        let known = marks.ingested.0.saturating_add(unseen).min(marks.limit.0);
        let positions =
            run.plans.get(&job.epoch).and_then(|plan| plan.positions(job.task.piece, job.task.unit));
        positions.is_some_and(|positions| {
            positions.start.0.saturating_sub(known) > 2 * marks.window + MAX_UNSEEN_FRAMES * run.graph.frame
        })
    }

    /// Takes up the requests that were parked, or whose tasks the view has changed.
    pub(in crate::node) fn reconsider(&mut self, orphans: Vec<Asker>) {
        let (now, Demand { parked, reviews, .. }) = (self.agent.now, &mut self.demand);
        let mut askers = reviews.affordable(now, &mut self.clients, parked);
        askers.iter().for_each(|asker| _ = parked.remove(asker));
        for orphan @ (link, _) in orphans {
            if self.clients.may_look(now, link) { askers.push(orphan) } else { reviews.add(link) }
        }
        for asker in askers {
            if self.demand.requests.contains_key(&asker) {
                self.consider(asker);
            }
        }
    }

    /// Has the requests of unreplicated blocks looked at again, since the view may show by now that those are acknowledged.
    pub(in crate::node) fn recheck_unreplicated(&mut self) {
        let is_unreplicated = |key: &&Key| {
            self.block_index.held.get(key).is_some_and(|it| it.item.replicated < it.item.label.len)
        };
        self.dirty.extend(self.demand.by_block.keys().filter(is_unreplicated));
    }

    pub(in crate::node) fn cancel(&mut self, asker: Asker) {
        self.demand.parked.remove(&asker);
        self.demand.blocked.remove(&asker);
        self.spill.withdraw(asker);
        let Some(request) = self.demand.requests.remove(&asker) else { return };
        self.clients.remove_request(asker.0);
        match request.via {
            Via::Block(key) => {
                let askers = self.demand.by_block.entry(key).or_default();
                askers.remove(&asker);
                if askers.is_empty() {
                    self.demand.by_block.remove(&key);
                    self.demand.unread.remove(&key);
                }
            }
            Via::Job(job) => self.work.withdraw(&mut self.agent, job, asker),
        }
    }

    pub(in crate::node) fn cancel_all(&mut self, link: Link) {
        for asker in self
            .demand
            .requests
            .range((link, 0)..=(link, u64::MAX))
            .map(|(&asker, _)| asker)
            .collect::<Vec<_>>()
        {
            self.cancel(asker);
        }
    }

    pub(in crate::node) fn serve_made(&mut self, made: Made) {
        for (index, part) in made.parts.iter().enumerate() {
            let role = match index < made.task.makes.len() {
                true if made.task.carry_out.is_empty() => Role::Stateless,
                true => Role::FromState(made.task.positions.end),
                false => Role::Carry,
            };
            self.results.keep(part.clone(), made.job, role);
        }
        self.serve_parts(&made.parts, made.job, made.askers);
    }

    /// Returns whether the request has been answered, or will be once its value has been read.
    fn serve_from_spill(&mut self, asker: Asker, name: &Name) -> bool {
        let Some((part, job)) = self.spill.unwritten(name) else {
            return self.spill.request(self.agent.now, name, asker);
        };
        self.answer(asker, cut_out(&part, name, self.clients.contains(asker.0)), Some(job.epoch));
        true
    }

    /// The value is cached too, as one that is cheap to get again. Other shards may be about to ask for it.
    pub(in crate::node) fn serve_spilled(&mut self, part: Part, job: Job, askers: Vec<Asker>) {
        if !self.results.has(&part.name) {
            self.results.keep(part.clone(), job, Role::Stateless);
        }
        self.serve_parts(&[part], job, askers);
    }

    fn serve_parts(&mut self, parts: &[Part], job: Job, askers: Vec<Asker>) {
        for asker in askers {
            if !self.clients.may_look(self.agent.now, asker.0) {
                self.demand.reviews.add(asker.0);
                continue;
            }
            if self.block_if_behind(asker) || self.serve_result(asker) {
                continue;
            }
            // The cache looks only so far. A name that no part covers was asked under other bounds, and will be asked again.
            let name = &self.demand.requests[&asker].name;
            match parts.iter().find(|part| part.name.contains(name)) {
                Some(part) => {
                    let bytes = cut_out(part, name, self.clients.contains(asker.0));
                    self.answer(asker, bytes, Some(job.epoch))
                }
                None => self.cancel(asker),
            }
        }
    }

    /// Returns whether the request could be answered.
    fn serve_result(&mut self, asker: Asker) -> bool {
        let Some(ValueRequest { name, .. }) = self.demand.requests.get(&asker) else { return false };
        let Some((part, job)) = self.results.serve(name) else { return false };
        let is_client = self.clients.contains(asker.0);
        let bytes = cut_out(part, name, is_client);
        // Until its stage fires, every unit of a chain asks for the same state. They must share one copy.
        let writer = self.agent.resolved.run.as_ref().map(|run| run.graph[name.stream].writer);
        if !is_client && part.name != *name && matches!(writer, Some(Writer::State(_))) {
            self.results.keep(Part { name: name.clone(), bytes: bytes.clone() }, job, Role::Stateless);
        }
        self.answer(asker, bytes, Some(job.epoch));
        true
    }

    /// Answers the requests of a block that can be answered now: all of them, or `only` one.
    pub(in crate::node) fn serve_block(&mut self, key: Key, only: Option<Asker>) {
        let (Some(askers), Some(held)) =
            (self.demand.by_block.get(&key), self.block_index.held.get(&key).copied())
        else {
            return;
        };
        let (Some(run), view) = (&self.agent.resolved.run, self.agent.view()) else { return };
        let (usable, whole) = match key {
            // Bytes that only one node has could still be replaced, so nothing is computed from them.
            Key::Input { frame, source } => {
                let Some(entry) = view.sources.get(source) else { return };
                let name = |len| block_name(&run.graph, entry, frame, len);
                (name(self.final_bytes(held.item)), name(held.item.label.len))
            }
            Key::Snapshot { position, chunk, .. } if key == view.snapshot_key(position, chunk) => {
                let Some(name) = super::snapshots::chunk_name(run, position, chunk) else { return };
                (name.clone(), name)
            }
            Key::Snapshot { .. } | Key::Table { .. } | Key::Spill { .. } => return,
        };
        let partner = held.live_partner(&self.agent);
        let is_ours = |request: &ValueRequest| {
            // A request from before a new run or an expulsion may be waiting for its review.
            request.run == run.id
                && request.routing >= view.marks.last_expulsion
                && usable.contains(&request.name)
                && partner.is_none_or(|node| !request.ahead.contains(&node))
        };
        let mut askers = match only {
            Some(asker) => vec![asker],
            None => self.demand.reviews.affordable(self.agent.now, &mut self.clients, askers),
        };
        askers.retain(|asker| is_ours(&self.demand.requests[asker]));
        if askers.is_empty()
            || held.item.label.run != run.id
            || held.item.label.len != run.graph.bytes(&whole)
        {
            return;
        }
        askers.retain(|&asker| !self.block_if_behind(asker));
        if askers.is_empty() {
            return;
        }
        let label = held.item.label;
        if !self.may_read(label, &askers) {
            return self.demand.blocked.extend(askers);
        }
        if !self.block_index.is_cached(key) && !self.can_read() {
            self.demand.unread.insert(key);
            return;
        }
        let Some(body) = self.block_index.body(key) else { return };
        let token_bytes = label.len / whole.token_count() as usize;
        let offset = |token: u64| (token - whole.tokens.start) as usize * token_bytes;
        // The shards of a team want the same tokens, which are then unpacked once.
        let mut unpacked: Option<Part> = None;
        for asker in askers {
            if self.block_if_behind(asker) {
                continue;
            }
            let (name, is_client) = (&self.demand.requests[&asker].name, self.clients.contains(asker.0));
            if *name == whole {
                self.send_answer(asker, body.clone(), label.body_crc, None);
                continue;
            }
            // The previous frame's task wants the start of this one, which need not be unpacked here.
            let is_start = name.region == whole.region && name.tokens.start == whole.tokens.start;
            if is_start && let Some(start) = retune_packing::cut(&body, label.len, offset(name.tokens.end)) {
                self.answer(asker, detached(start, body.len(), is_client), None);
                continue;
            }
            unpacked.take_if(|part| !part.name.contains(name));
            let part = unpacked.get_or_insert_with(|| {
                let wanted = offset(name.tokens.start)..offset(name.tokens.end);
                self.clients.spend(self.agent.now, asker.0, unpacked_bytes(&body, label.len, wanted.clone()));
                Part {
                    name: Name { tokens: name.tokens.clone(), ..whole.clone() },
                    bytes: label.unpack(&body, wanted),
                }
            });
            // What was unpacked lies in a buffer that may be as long as the block.
            let stretch = part.stretch(name).map(|it| detached(it, label.len, is_client));
            self.answer(asker, stretch.unwrap_or_else(|| cut_out(part, name, is_client)), None);
        }
    }

    /// Whether a block may be taken from the disk for these askers, if it is not in memory. Watchers get only a few
    /// reads at a time, because a subscriber's would queue behind them.
    fn may_read(&mut self, label: Label, askers: &[Asker]) -> bool {
        let is_in_hand = self.block_index.is_cached(label.key) || self.block_index.is_being_read(label);
        if is_in_hand || !askers.iter().all(|asker| self.clients.is_watcher(asker.0)) {
            return true;
        }
        let is_disk_free = self.can_read() && self.demand.unread.is_empty();
        let reads = &mut self.demand.watched_reads;
        reads.retain(|&label| self.block_index.is_being_read(label));
        let may_read = is_disk_free && reads.len() < FETCHES_IN_FLIGHT;
        reads.extend(may_read.then_some(label));
        may_read
    }

    fn answer(&mut self, asker: Asker, bytes: Bytes, epoch: Option<u64>) {
        let crc = if asker.0 == MYSELF { 0 } else { checksum(&bytes) };
        self.send_answer(asker, bytes, crc, epoch);
    }

    fn send_answer(&mut self, asker: Asker, body: Bytes, crc: u32, epoch: Option<u64>) {
        let (link, id) = asker;
        let body = match link {
            MYSELF => body,
            _ if self.clients.contains(link) => self.clients.charge(self.agent.now, link, body),
            _ => self.answer_budget.charge(link, body),
        };
        self.agent.send_with(link, Message::Answer { id, crc, epoch }, body);
        self.cancel(asker);
    }
}

/// The links that `askers` have, found without visiting each asker.
fn links_of(askers: &BTreeSet<Asker>) -> Vec<Link> {
    let after = |&(link, _): &Asker| askers.range((Excluded((link, u64::MAX)), Unbounded)).next().copied();
    std::iter::successors(askers.first().copied(), after).map(|(link, _)| link).collect()
}

fn cut_out(part: &Part, name: &Name, is_client: bool) -> Bytes {
    match part.stretch(name) {
        Some(stretch) => detached(stretch, part.bytes.len(), is_client),
        None => assemble(std::slice::from_ref(part), name, Buffer::new),
    }
}

/// An answer is counted at its length, but a stretch keeps all `whole_len` bytes of its buffer alive. So a short one is
/// copied, and for a client, which may leave it unread on purpose, any that is not the whole.
fn detached(stretch: Bytes, whole_len: usize, is_client: bool) -> Bytes {
    let max_ratio = if is_client { 1 } else { MAX_BUFFER_RATIO };
    match stretch.len() {
        len if max_ratio * len >= whole_len => stretch,
        len if is_client && len < MIN_BUFFER_BYTES => Bytes::copy_from_slice(&stretch),
        _ => Buffer::copy_of(&stretch).freeze(),
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::{Region, StreamId};

    use super::*;
    use crate::Right;
    use crate::model::view::RunId;

    fn name(tokens: std::ops::Range<u64>) -> Name {
        Name { stream: StreamId(0), tokens, region: Region::default() }
    }

    #[test]
    fn a_short_answer_does_not_keep_a_long_result_alive() {
        let part = Part { name: name(0..100), bytes: Vec::from_iter(0..100).into() };
        let short = cut_out(&part, &name(10..13), false);
        assert!(short[..] == [10, 11, 12] && part.bytes.is_unique());
        let _long = cut_out(&part, &name(10..60), false);
        assert!(!part.bytes.is_unique());
    }

    #[test]
    fn a_quarter_of_a_result_does_not_keep_the_whole_alive() {
        let part = Part { name: name(0..100), bytes: vec![7; 100].into() };
        let _quarter = cut_out(&part, &name(25..50), false);
        assert!(part.bytes.is_unique());
    }

    #[test]
    fn a_clients_answer_does_not_keep_the_buffer_that_it_was_cut_from() {
        let part = Part { name: name(0..1 << 20), bytes: vec![7; 1 << 20].into() };
        let answers = [1..2, 0..1 << 19].map(|tokens| cut_out(&part, &name(tokens), true));
        assert!(part.bytes.is_unique() && answers.iter().flatten().all(|&byte| byte == 7));
    }

    #[test]
    fn a_crowd_of_wants_is_looked_at_in_part_and_then_reviewed_until_none_was_missed() {
        let (mut clients, mut reviews) = (Clients::new(1 << 30), Reviews::default());
        let [watcher, reader] = [0, 1].map(Link::Caller);
        clients.accept(watcher, Right::Watch);
        clients.accept(reader, Right::Read);
        let askers: BTreeSet<Asker> = (0..10_000).map(|id| (watcher, id)).chain([(reader, 0)]).collect();
        let chosen = reviews.affordable(Time::ZERO, &mut clients, &askers);
        assert!(chosen.len() < 2000 && chosen.contains(&(reader, 0)));

        let via = Via::Block(Key::Input { frame: 0, source: 0 });
        let request = ValueRequest {
            id: 0,
            run: RunId(1),
            routing: 0,
            name: name(0..1),
            via,
            ahead: Default::default(),
            urgency: None,
        };
        let requests = askers.iter().map(|&asker| (asker, request.clone())).collect();
        assert_eq!(reviews.next(watcher, &requests), Some((watcher, 0)));
        reviews.add(watcher);
        for left in [9999, 10_000, 0] {
            assert_eq!(std::iter::from_fn(|| reviews.next(watcher, &requests)).count(), left);
        }
    }
}
