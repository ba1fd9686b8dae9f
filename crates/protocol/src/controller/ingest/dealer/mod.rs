//! The dealer: gives each frame, just before it is sent, to the node that would finish it first.
//!
//! Nodes say how many seconds of work wait at their link, disk and processor, and how long each takes for a frame.
//! The dealer adds what it has dealt since, and chooses the earliest finish. The previous frame's node is the second
//! runner, because it needs the start of this frame as look-ahead. It holds the blocks that no home takes.
//!
//! It hears only from nodes, and speaks once a round, so its load does not grow with frames times sources. In a large
//! cluster a round goes to the clients and to the nodes that it concerns. The others catch up with their next heartbeat.

mod forecast;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use retune_compiler::{Circuit, NodeId, seat};

use self::forecast::Forecast;
use crate::agent::DEALER_TIMEOUT;
use crate::estimate::{Average, SILENCE_FACTOR, SLACK};
use crate::machine::ms;
use crate::model::deals::{DealBatch, DealCursor, DealLog};
use crate::model::view::{CANDIDATES, Roster, RunId};
use crate::rng::mix;
use crate::settings::{IDLE_TIMEOUT, heartbeat_interval};
use crate::wire::report::{Load, deal_interval, hears_every_round};
use crate::{Nodes, Time, timeline};

/// Frames are dealt this long before they are due, plus the time that it takes to hear and be heard.
const LEAD: Duration = ms(50);
/// The frame rate is taken over this long.
const RATE_WINDOW: Duration = ms(500);
/// Short frames are dealt in runs, so that a node gets no more than this many deals in a second.
const MAX_DEAL_RATE: f64 = 25.0;
/// For each second without a deal, a node is taken to be this many seconds quicker than it says. So equal nodes take
/// turns, and a slow link or disk is tried again now and then, and shows when it has recovered. A slow processor
/// gets no such trials: its node measures it without a frame, which would only be late.
const AGING: f64 = 0.05;
/// A processor is slow below this part of the others' speed. On crowded cores none has full speed, and all need trials.
const SLOW_PROCESSOR: f64 = 0.8;
/// In a large cluster a frame goes to one of so many neighbours, which bounds the peers of each node.
const NEIGHBOURHOOD: usize = 24;
/// A source that trails the others by this long is short of processor time or of link, and every frame waits for it.
/// It is more than the time between a source's reports.
const MAX_TRAIL: Duration = ms(250);
/// The nodes beside such a source count as this much slower, so they get frames only if all others have queues.
const TRAIL_PENALTY: Duration = ms(1000);
/// Once it trails by so many times that, it sets the stream's pace, and they get frames only if all others are full.
const FAR_TRAILS: u64 = 8;
/// In their place, the others take up to so many times their quota, in the room that is kept for a lost node.
const MAX_LEEWAY: f64 = 1.2;
/// A node that would store a frame late is still chosen if the others' queues are longer, but only up to this lateness.
/// A link seems slow whenever its senders are, so such nodes would otherwise stand idle beside any backlog.
const MAX_STORE_LATENESS: Duration = ms(1000);
/// A node that takes this much longer than the quickest to store a frame comes after those with their share of the backlog.
/// Their disks have room to do without it, as they would if it were dead.
const HOPELESS_LATENESS: Duration = ms(1000);
/// In rounds.
const LAG_MEMORY: f64 = 8.0;

/// What the dealer must know of the view.
pub(in crate::controller) struct Table<'a> {
    pub roster: &'a Roster,
    /// The nodes that should get new input, in order, with the sizes of their disks.
    pub shares: &'a [(NodeId, u32)],
    pub circuit: Option<Circuit>,
    /// The part of the longest backlog that each home would hold as such, whatever is dealt to it.
    pub homes: &'a BTreeMap<NodeId, f64>,
    /// The part of each frame that goes to no home, and so to its second runner.
    pub homeless: f64,
    /// By how many frames a source beside each node trails the other sources.
    pub trailing: &'a BTreeMap<NodeId, u64>,
    /// Frames: the first that is kept, the first that is not acknowledged, the first that no consumer has asked
    /// for, and the first that sources may not send.
    pub first_frame: u64,
    pub ingested: u64,
    pub asked: u64,
    pub limit: u64,
    /// The frames in the longest unit of work.
    pub span: u64,
    /// If not, everything goes by the ring.
    pub deals_by_queue: bool,
}

pub(in crate::controller) struct Dealer {
    run: RunId,
    log: DealLog,
    /// Where the log ended when it was last given to the control store.
    saved: u64,
    nodes: BTreeMap<NodeId, Forecast>,
    /// The first frame that no node has begun to receive, as it stood in each of the last rounds.
    frontier: VecDeque<(Time, u64)>,
    moved: Option<Time>,
    /// Where the log ended after each round that no node has answered yet.
    spoken: VecDeque<(u64, Time)>,
    /// Seconds from a round until the first node's answer.
    lag: Average,
    /// Since when it has kept quiet, in order to learn how far sources have got by the ring.
    listening: Option<Time>,
    last_round: Time,
    /// [`MAX_TRAIL`] in frames, at the present rate.
    max_trail: u64,
    /// The frames that each node holds as either of their first two runners, and those that it holds as the first.
    held: Tally,
    held_as_worker: Tally,
    /// The frames that it is to compute once somebody asks.
    unasked: Tally,
}

/// How many of the dealt frames from `from` on have each node among their first `ranks` holders.
struct Tally {
    ranks: usize,
    from: u64,
    frames: BTreeMap<NodeId, u64>,
}

impl Tally {
    fn new(ranks: usize, log: &DealLog) -> Tally {
        let mut tally = Tally { ranks, from: 0, frames: BTreeMap::new() };
        log.within(0..u64::MAX).for_each(|(holders, frames)| tally.add(holders, frames));
        tally
    }

    fn add(&mut self, holders: &[NodeId], frames: u64) {
        holders.iter().take(self.ranks).for_each(|&node| *self.frames.entry(node).or_default() += frames);
    }

    fn advance(&mut self, log: &DealLog, from: u64) {
        let from = from.min(log.cursor().end).max(self.from);
        for (holders, frames) in log.within(std::mem::replace(&mut self.from, from)..from) {
            holders.iter().take(self.ranks).for_each(|&node| *self.frames.entry(node).or_default() -= frames);
        }
    }

    fn of(&self, node: NodeId) -> u64 {
        self.frames.get(&node).copied().unwrap_or(0)
    }
}

/// One node's case for a deal.
#[derive(Clone, Copy)]
struct Bidder {
    node: NodeId,
    /// It is not meant to get input, or has its share of the backlog on its disk already.
    is_excluded: bool,
    is_full: bool,
    /// A source beside it trails far behind the others.
    is_spared: bool,
    /// In seconds: when it would have stored the frames, and when it would have computed them.
    stored: f64,
    finished: f64,
}

impl Dealer {
    /// For a run that has just been submitted.
    pub fn new(run: RunId, term: u64, now: Time) -> Dealer {
        Dealer { listening: None, ..Dealer::resume(run, DealLog::default(), term, now) }
    }

    /// For a run that earlier dealers have served.
    pub fn resume(run: RunId, mut log: DealLog, term: u64, now: Time) -> Dealer {
        log.begin_term(term);
        Dealer {
            run,
            saved: log.cursor().end,
            nodes: BTreeMap::new(),
            frontier: VecDeque::new(),
            moved: None,
            spoken: VecDeque::new(),
            lag: Average::default(),
            listening: Some(now),
            last_round: now,
            max_trail: u64::MAX,
            held: Tally::new(2, &log),
            held_as_worker: Tally::new(1, &log),
            unasked: Tally::new(1, &log),
            log,
        }
    }

    pub fn run(&self) -> RunId {
        self.run
    }

    pub fn cursor(&self) -> DealCursor {
        self.log.cursor()
    }

    /// The first that has not been dealt.
    pub fn next_frame(&self) -> u64 {
        self.log.cursor().end
    }

    pub fn is_dealing(&self) -> bool {
        self.listening.is_none()
    }

    pub fn batch_for(&self, have: DealCursor) -> DealBatch {
        self.log.batch_for(self.run, have)
    }

    /// The pages of the log that the control store lacks.
    pub fn take_entries(&mut self) -> Vec<(String, Vec<u8>)> {
        self.log.entries(self.run, &mut self.saved)
    }

    /// Each node's part of the frames that were dealt in the last few seconds.
    pub fn shares(&self) -> BTreeMap<NodeId, f64> {
        let total: f64 = self.nodes.values().map(Forecast::recent_frames).sum();
        let shares = self.nodes.iter().map(|(&node, forecast)| (node, forecast.recent_frames() / total));
        shares.filter(|_| total > 0.0).collect()
    }

    /// Returns whether the node waits for a deal that has been made already.
    pub fn hear(&mut self, now: Time, node: NodeId, load: Load) -> bool {
        if load.run != self.run {
            return false;
        }
        let dealt = self.log.cursor();
        while let Some((end, spoken)) =
            self.spoken.pop_front_if(|&mut (end, _)| load.dealt >= DealCursor { end, ..dealt })
        {
            if end == load.dealt.end {
                self.lag.record((now - spoken).as_secs_f64(), 1.0, LAG_MEMORY);
            }
        }
        let forecast = self.nodes.entry(node).or_insert_with(|| Forecast::new(now));
        forecast.hear(now, load);
        forecast.awaits(dealt.end)
    }

    pub fn is_due(&self, now: Time, nodes: usize) -> bool {
        now >= self.last_round + deal_interval(nodes)
    }

    /// Deals the frames that will soon be due. If there were any, returns the nodes that must be told now.
    pub fn round(&mut self, now: Time, table: &Table) -> Option<BTreeSet<NodeId>> {
        // Sources that lost us meanwhile have gone on by the ring, and the first news is of where they were then.
        if now > std::mem::replace(&mut self.last_round, now) + DEALER_TIMEOUT {
            self.listening = Some(now);
        }
        self.held.advance(&self.log, table.first_frame);
        self.held_as_worker.advance(&self.log, table.first_frame);
        self.unasked.advance(&self.log, table.asked.max(table.first_frame));
        self.log.trim(table.first_frame);
        let (frontier, rate) = self.measure(now, table);
        if let Some(since) = self.listening {
            let heard = table
                .roster
                .serving()
                .filter(|node| self.nodes.get(node).is_some_and(|it| it.heard() >= since));
            if now < since + RATE_WINDOW / 2 || 2 * heard.count() < table.roster.serving().count() {
                return None;
            }
            self.listening = None;
        }

        let (before, nodes) = (self.log.cursor(), table.shares.len().max(1) as u64);
        let lead = LEAD + 2 * deal_interval(table.roster.0.len()) + self.lag();
        let frames_in = |time: Duration| (rate * time.as_secs_f64()).ceil() as u64;
        self.max_trail = frames_in(MAX_TRAIL).max(1);
        // A stream at rest may start again at any rate, so every node then gets a frame in advance.
        let is_idle = self.moved.is_none_or(|moved| now > moved + IDLE_TIMEOUT);
        let ahead = frames_in(lead).max(if is_idle { nodes } else { 1 }) + table.span;
        let until = (frontier + ahead).min(table.limit + table.span + 1);
        if frontier > before.end {
            // The ring keeps what it has been given, and all that sources will give it before they hear of us.
            self.deal(Nodes::new(), frontier + frames_in(lead + DEALER_TIMEOUT));
        }
        let room = (table.limit.saturating_sub(table.first_frame) / (8 * nodes)).max(1);
        let frames = ((rate / MAX_DEAL_RATE / nodes as f64).ceil() as u64).max(table.span).clamp(1, room);
        if self.log.cursor().end < until && (self.log.is_full() || !table.deals_by_queue) {
            self.deal(Nodes::new(), until);
        }
        let seated = self.seat(now, table, until);
        let total_share: u64 = table.shares.iter().map(|&(_, share)| u64::from(share)).sum();
        while let from = self.log.cursor().end
            && from < until
        {
            let wait = Duration::from_secs_f64(from.saturating_sub(frontier) as f64 / rate.max(1.0));
            let due = now + wait.min(IDLE_TIMEOUT);
            let pool = neighbourhood(&seated, table.circuit, from);
            let holders = self.choose(now, due, frames, pool, total_share, table);
            for (rank, node) in holders.iter().take(2).enumerate() {
                let forecast = self.nodes.get_mut(node).expect("it was seated");
                forecast.add(now, from..from + frames, due, rank == 0);
            }
            self.deal(holders, from + frames);
        }
        let end = self.log.cursor().end;
        (end > before.end).then(|| {
            self.spoken.push_back((end, now));
            while self.spoken.get(1).is_some_and(|&(_, then)| now > then + IDLE_TIMEOUT) {
                self.spoken.pop_front();
            }
            self.audience(now, before.end, table)
        })
    }

    /// The nodes that are to hold the frames from `first` on, or that wait to learn who does. Each owes an answer.
    fn audience(&mut self, now: Time, first: u64, table: &Table) -> BTreeSet<NodeId> {
        let dealt = self.log.cursor();
        let mut audience = BTreeSet::new();
        for (holders, _) in self.log.within(first..dealt.end) {
            audience.extend(holders);
            // The ring may give frames to any node.
            if holders.is_empty() || hears_every_round(table.roster.0.len()) {
                audience.extend(table.roster.iter().map(|(node, _)| node));
                break;
            }
        }
        audience.extend(self.nodes.iter().filter(|(_, it)| it.awaits(dealt.end)).map(|(&node, _)| node));
        for &node in &audience {
            self.nodes.entry(node).or_insert_with(|| Forecast::new(now)).tell(now, dealt);
        }
        audience
    }

    fn deal(&mut self, holders: Nodes, end: u64) {
        let frames = end - self.log.cursor().end;
        self.held.add(&holders, frames);
        self.held_as_worker.add(&holders, frames);
        self.unasked.add(&holders, frames);
        self.log.deal(holders, end);
    }

    fn lag(&self) -> Duration {
        Duration::from_secs_f64(self.lag.get().unwrap_or(0.0))
    }

    /// Returns the first frame that no node has begun to receive, and the frames that pass in a second.
    fn measure(&mut self, now: Time, table: &Table) -> (u64, f64) {
        let begun = self.nodes.values().filter_map(Forecast::load).map(|load| load.next_frame).max();
        let last = self.frontier.back().map(|&(_, frontier)| frontier);
        let frontier = begun.unwrap_or(0).min(table.limit).max(table.ingested).max(last.unwrap_or(0));
        // Until a node has spoken, a new dealer knows only where the stream was under the last one.
        if begun.is_some() {
            self.moved = if last.is_some_and(|last| frontier > last) { Some(now) } else { self.moved };
            self.frontier.push_back((now, frontier));
        }
        while self.frontier.front().is_some_and(|&(then, _)| now > then + RATE_WINDOW) {
            self.frontier.pop_front();
        }
        let (then, earlier) = self.frontier.front().copied().unwrap_or((now, frontier));
        (frontier, (frontier - earlier) as f64 / (now - then).max(RATE_WINDOW / 2).as_secs_f64())
    }

    /// Brings the forecasts up to date if there is anything to deal. Returns the nodes, in order round the circuit.
    fn seat(&mut self, now: Time, table: &Table, until: u64) -> Vec<NodeId> {
        if self.log.cursor().end >= until {
            return Vec::new();
        }
        let mut seated: Vec<NodeId> = table.roster.serving().collect();
        seated.sort_unstable_by_key(|&node| seat(node));
        let usual = Forecast::usual_service(self.nodes.values());
        for &node in &seated {
            self.nodes.entry(node).or_insert_with(|| Forecast::new(now));
        }
        self.nodes
            .values_mut()
            .for_each(|forecast| forecast.update(now, table.ingested, usual, table.homeless));
        seated
    }

    /// For how long a node has owed a report, beyond the time that the quickest take.
    fn silence(&self, now: Time, node: NodeId, table: &Table) -> Duration {
        let nodes = table.roster.0.len();
        let owed_since = self.nodes[&node].owes_report_since(2 * heartbeat_interval(nodes));
        now.saturating_sub(owed_since + self.lag() + deal_interval(nodes)).min(IDLE_TIMEOUT)
    }

    /// How many times its quota a node may hold. Otherwise the homes of trailing sources would be left with all the room
    /// once the others had run ahead to the limit, and would get all the frames.
    fn leeway(&self, table: &Table) -> f64 {
        let spared = table.trailing.values().filter(|&&frames| frames > self.max_trail).count();
        // With only the spared shares added, there would be no choice left among the others at the limit.
        MAX_LEEWAY.min(1.0 + 2.0 * spared as f64 / table.shares.len().max(1) as f64)
    }

    fn choose(
        &self,
        now: Time,
        due: Time,
        frames: u64,
        pool: Vec<NodeId>,
        total_share: u64,
        table: &Table,
    ) -> Nodes {
        let from = self.log.cursor().end;
        let backlog = table.limit.saturating_sub(table.first_frame) as f64;
        let leeway = self.leeway(table);
        let speed = |node: NodeId| self.nodes[&node].load().and_then(|load| load.probed_speed).unwrap_or(1.0);
        let mut speeds = Vec::from_iter(pool.iter().map(|&node| speed(node)));
        speeds.sort_by(f64::total_cmp);
        let usual_speed = speeds.get(speeds.len() * 3 / 4).copied().unwrap_or(1.0);
        let bidder = |node: NodeId| {
            let share =
                table.shares.binary_search_by_key(&node, |&(node, _)| node).map(|at| table.shares[at].1);
            let (forecast, at_home) = (&self.nodes[&node], table.homes.get(&node).unwrap_or(&0.0));
            let quota = backlog * (2.0 * f64::from(share.unwrap_or(0)) / total_share as f64 - at_home);
            let as_worker = self.held_as_worker.of(node);
            let held = as_worker as f64 + (self.held.of(node) - as_worker) as f64 * table.homeless;
            let (stored, finished) = forecast.finish(due, frames, self.unasked.of(node));
            let absent = (self.silence(now, node, table) * SILENCE_FACTOR).as_secs_f64();
            // Without the jitter, equal nodes would always come in one order, and each would have only two partners.
            let jitter = 0.75 + (mix(from << 20 | u64::from(node.0)) % 512) as f64 / 1024.0;
            let trail = table.trailing.get(&node).copied().unwrap_or(0);
            let is_trailing = trail > self.max_trail;
            let is_slow = speed(node) < SLOW_PROCESSOR * usual_speed;
            let penalty = if is_trailing { TRAIL_PENALTY.as_secs_f64() } else { 0.0 };
            let credit =
                if is_slow || is_trailing { 0.0 } else { AGING * forecast.idle(now).as_secs_f64() * jitter };
            // With many nodes to choose from, the quickest would otherwise have full links while the rest stood idle.
            let contention = table.circuit.map_or(0.0, |_| forecast.contention());
            Bidder {
                node,
                is_excluded: share.is_err(),
                is_full: held > quota * if is_trailing { 1.0 } else { leeway },
                is_spared: trail / FAR_TRAILS > self.max_trail,
                // A time before the frame is due would make all the others look late.
                stored: (stored + absent - credit).max(due.as_secs_f64()),
                finished: finished + contention + absent + penalty - credit,
            }
        };
        let mut bidders: Vec<Bidder> = pool.into_iter().map(bidder).collect();
        let quickest =
            bidders.iter().filter(|it| !it.is_excluded).map(|it| it.stored).fold(f64::INFINITY, f64::min);
        bidders
            .iter_mut()
            .for_each(|it| it.is_full |= it.stored > quickest + HOPELESS_LATENESS.as_secs_f64());
        // Input must be acknowledged in time whatever the backlog, so a node that would store it late comes last.
        let is_fit = |it: &&Bidder| !it.is_excluded && !it.is_full && !it.is_spared;
        let soonest = bidders.iter().filter(is_fit).map(|it| it.stored).fold(f64::INFINITY, f64::min);
        let prompt = soonest + 2.0 * SLACK.as_secs_f64();
        let finishes = bidders.iter().filter(is_fit).filter(|it| it.stored <= prompt).map(|it| it.finished);
        // A source with no home would not wait so long, and would turn to the spare.
        let lateness = MAX_STORE_LATENESS.as_secs_f64() * (1.0 - table.homeless);
        let timely = finishes.fold(prompt + lateness, f64::min).max(prompt);
        let key = |it: &Bidder| {
            (it.is_excluded, it.is_full, it.is_spared, (it.stored - timely).max(0.0), it.finished)
        };
        bidders.sort_by(|a, b| key(a).partial_cmp(&key(b)).expect("times are numbers"));

        let previous = from.checked_sub(1).and_then(|frame| self.log.holders(frame)?.first().copied());
        let has_partner = bidders.iter().filter(|it| !it.is_excluded).count() >= 2;
        let second = previous.filter(|&node| {
            let may_hold = table.shares.binary_search_by_key(&node, |&(node, _)| node).is_ok();
            has_partner && may_hold && table.roster.serves(node) && self.silence(now, node, table) < SLACK
        });
        let mut holders = Nodes::from_iter(second);
        while holders.len() < CANDIDATES {
            let host = |node: NodeId| &table.roster[node].profile.host;
            let mut rest = bidders.iter().filter(|it| !holders.contains(&it.node));
            // Nodes of one host fail together, which outweighs all else among those that may have input.
            let is_apart =
                |it: &&Bidder| !it.is_excluded && holders.iter().all(|&node| host(node) != host(it.node));
            let Some(best) = rest.clone().find(is_apart).or_else(|| rest.clone().next()) else { break };
            // The best of the rest will be busy with the very next frame, just when a spare could be of use.
            // So the spare is the last in line that is nearly as good.
            let is_as_good = |it: &&Bidder| {
                let is_timely = it.stored <= timely && it.finished <= best.finished + SLACK.as_secs_f64();
                is_fit(it) && is_apart(it) && is_timely
            };
            let spare = rest.rfind(is_as_good).filter(|_| holders.len() == 2);
            // A spare needs no room to take a task over, so one that is full but far quicker can relieve slow holders.
            let full =
                bidders.iter().filter(|it| it.is_full && !it.is_excluded && !holders.contains(&it.node));
            let full = full.filter(|it| is_apart(it) || !is_apart(&best));
            let relief = full.min_by(|a, b| a.finished.total_cmp(&b.finished)).filter(|relief| {
                let mut rivals = bidders.iter().filter(|it| is_fit(it) || holders.contains(&it.node));
                holders.len() == 2 && rivals.all(|it| it.finished > relief.finished + SLACK.as_secs_f64())
            });
            holders.push(relief.or(spare).unwrap_or(best).node);
        }
        if second.is_some() && holders.len() >= 2 {
            holders.swap(0, 1);
        }
        let first = bidders.iter().find(|it| holders.first() == Some(&it.node));
        timeline::deal(from, &holders, table.roster, first.map_or(0.0, |it| it.finished - due.as_secs_f64()));
        holders
    }
}

/// The nodes that may get a frame: all of a small cluster, or those that sit where it falls on the circuit.
fn neighbourhood(seated: &[NodeId], circuit: Option<Circuit>, frame: u64) -> Vec<NodeId> {
    let Some(circuit) = circuit.filter(|_| seated.len() > NEIGHBOURHOOD) else { return seated.to_vec() };
    let middle = ((u128::from(circuit.point(frame, 1, 1)) * seated.len() as u128) >> 64) as usize;
    let first = middle + seated.len() - NEIGHBOURHOOD / 2;
    (first..first + NEIGHBOURHOOD).map(|place| seated[place % seated.len()]).collect()
}

#[cfg(test)]
mod tests;
