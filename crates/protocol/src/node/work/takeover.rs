//! How the candidates of a frame agree on which of them computes it, without ever waiting for each other.
//!
//! A request stands at all three. The first holder runs the task, and meanwhile *bids*: it tells the others when it
//! expects to be done. Another takes the task over if it would be done sooner, and if the task would otherwise be later
//! than its own. For the spare that includes the time to fetch the frame. The new owner bids in turn, and whoever hears
//! a better bid than its own stands by.

use std::time::Duration;

use retune_compiler::NodeId;

use super::{Phase, Priority, Work};
use crate::estimate::{SILENCE_FACTOR, SLACK};
use crate::frames::frame_tokens;
use crate::machine::ms;
use crate::node::holdings::Holdings;
use crate::node::serve::Demand;
use crate::node::service::Throughput;
use crate::uplink::Uplink;
use crate::{Bid, Job, Link, Message, Time, timeline};

/// A bid is repeated after an eighth of the time that it names, but within these bounds.
const BID_INTERVALS: (Duration, Duration) = (ms(40), ms(500));
/// A task is taken over only if that saves so much time.
const MIN_GAIN: Duration = ms(75);
/// A holder that has the result gets this long to answer, and whoever relies on us first to cancel their requests here.
const ANSWER_TIMEOUT: Duration = ms(800);
/// However deep the backlog, only so many of the most urgent tasks are bid for or taken over.
const MAX_CONTESTED: usize = 64;

/// This node's part in a task that goes to the holders of a frame.
pub(super) struct Contest {
    pub frame: u64,
    /// Since when the frame has been stored, which is about the same moment for all its candidates.
    runnable: Option<Time>,
    /// When we expect to be done, if the task is ours and can run.
    finish: Option<Time>,
    /// When we expect to have its input, if we took it over.
    fetched: Time,
    /// Since when it has been worth taking over, without a break.
    late_since: Option<Time>,
    next_bid: Time,
    has_bid: bool,
    /// Whether we have once given the task up while we were gathering its input.
    has_yielded: bool,
    rival: Option<Rival>,
}

#[derive(Clone, Copy)]
struct Rival {
    node: NodeId,
    heard: Time,
    /// `None` if it has the result.
    left: Option<Duration>,
}

fn bid_interval(left: Duration) -> Duration {
    (left / 8).clamp(BID_INTERVALS.0, BID_INTERVALS.1)
}

impl Rival {
    /// How much longer its answer will take. Once it has missed a bid, it is taken to have stopped just after the last.
    fn left(&self, now: Time) -> Duration {
        let age = now - self.heard;
        match self.left {
            Some(left) if age > 2 * bid_interval(left) => left + age * SILENCE_FACTOR,
            Some(left) => left.saturating_sub(age),
            None if age < ANSWER_TIMEOUT => Duration::ZERO,
            None => Duration::MAX,
        }
    }
}

/// What it would mean to take a task over.
struct Prospect {
    /// Until we would have its input, and until we would be done with it.
    fetch: Duration,
    ours: Duration,
    /// The greatest age that any of our own tasks which it went ahead of would then reach.
    displaced: Duration,
}

impl Contest {
    pub fn new(frame: u64) -> Contest {
        Contest {
            frame,
            runnable: None,
            finish: None,
            fetched: Time::ZERO,
            late_since: None,
            next_bid: Time::ZERO,
            has_bid: false,
            has_yielded: false,
            rival: None,
        }
    }

    pub fn is_runnable(&self) -> bool {
        self.runnable.is_some()
    }

    fn bid(&mut self, up: &mut Uplink, job: Job, left: Duration) {
        (self.finish, self.next_bid, self.has_bid) = (Some(up.now + left), up.now + bid_interval(left), true);
        timeline::bid(self.frame, left);
        tell_others(up, self.frame, job, Some(left));
    }

    /// Returns whether to leave the task to the bidder.
    fn hear(&mut self, now: Time, node: NodeId, left: Option<Duration>) -> bool {
        // Nobody bids before the frame is stored, so it can be fetched from now on.
        self.runnable.get_or_insert(now);
        let new = Rival { node, heard: now, left };
        if self.rival.is_none_or(|old| old.node == node || new.left(now) < old.left(now)) {
            self.rival = Some(new);
        }
        // By a margin, or two bids that crossed could each make the other's sender stand by.
        let is_better = |left: Duration| self.finish.is_none_or(|finish| now + left + MIN_GAIN / 2 < finish);
        left.is_none_or(is_better)
    }

    /// Whether `theirs` is so much longer that we should run the task. It is late against its neighbours only if it
    /// would get older than the tasks that would make way for it. Under overload all are old, and none is moved.
    fn is_worth_taking(&self, now: Time, theirs: Duration, prospect: &Prospect) -> bool {
        let age = self.runnable.map_or(Duration::ZERO, |since| now - since);
        theirs > prospect.ours + MIN_GAIN && age.saturating_add(theirs) > prospect.displaced + MIN_GAIN
    }

    /// Whether to take the task over now. One that would have to fetch the frame waits for about the time between two
    /// bids, so that a holder can speak first. Otherwise both would start at once, and the traffic be wasted.
    fn should_take(&mut self, now: Time, theirs: Duration, prospect: &Prospect) -> bool {
        let is_late = self.is_runnable() && self.is_worth_taking(now, theirs, prospect);
        self.late_since = self.late_since.or(Some(now)).filter(|_| is_late);
        self.late_since.is_some_and(|since| prospect.fetch.is_zero() || now >= since + BID_INTERVALS.0)
    }
}

impl Work {
    pub fn heard(&mut self, up: &mut Uplink, demand: &Demand, Bid { job, by, left, .. }: Bid) {
        // A bid is only a forecast, and an idle node's is a hopeful one. Most of a task is too much to stake on it.
        if left.is_some() && self.is_mostly_done(job) {
            return;
        }
        let is_first = self.is_first(demand, job);
        let Some(entry) =
            self.entries.get_mut(&job).filter(|entry| entry.phase != Phase::Failed && !entry.is_watched())
        else {
            return;
        };
        let Some(contest) = &mut entry.contest else { return };
        // Whoever has turned to us has given up on the holders before us, and would never get their answer.
        let candidates = up.outlook.candidates(contest.frame);
        let rank = |node| candidates.iter().position(|&candidate| Some(candidate) == node);
        let is_asked = rank(Some(by)).is_some_and(|theirs| !is_first || Some(theirs) > rank(up.me));
        // Bids can be wrong, so a core that has nothing else to do goes on until somebody has the result.
        // Giving way drops what has been gathered. Were that done again and again, then with input that is slow to come
        // the candidates would take the task from each other for ever.
        let goes_on = match entry.phase {
            Phase::Running { .. } => self.ready.is_empty(),
            Phase::Gathering => contest.has_yielded,
            _ => false,
        };
        if is_asked && contest.hear(up.now, by, left) && !(goes_on && left.is_some()) {
            contest.has_yielded |= entry.phase == Phase::Gathering;
            contest.finish = None;
            self.enter(up, job, Phase::StandingBy);
        }
    }

    /// Whether anybody relies on this node first of all for the task.
    fn is_first(&self, demand: &Demand, job: Job) -> bool {
        self.entries.get(&job).is_some_and(|entry| {
            let mut wants = entry.askers.iter().map(|asker| &demand.wants[asker]);
            wants.any(|want| want.ahead.is_empty() && entry.heeds(want.urgency))
        })
    }

    /// Whether another holder has long had the result, and we only keep the task in case its askers turn to us.
    /// A reader that is paused leaves a whole window of these, and they are the oldest.
    fn is_settled(&self, now: Time, demand: &Demand, job: Job) -> bool {
        let entry = &self.entries[&job];
        let rival = entry.contest.as_ref().and_then(|contest| contest.rival);
        entry.phase == Phase::StandingBy
            && rival.is_some_and(|rival| rival.left.is_none() && now >= rival.heard + ANSWER_TIMEOUT)
            && !self.is_first(demand, job)
    }

    /// Somebody relies on us first of all. Only a holder that has taken the task over from us may keep it.
    pub(super) fn assume(&mut self, up: &mut Uplink, job: Job) {
        let entry = self.entries.get_mut(&job).expect("only tasks that exist are assumed");
        let Some(contest) = &mut entry.contest else { return };
        // A bidder may no longer be a candidate at all, as when the floor has passed the frame and its deal is forgotten.
        let mut behind =
            up.outlook.candidates(contest.frame).into_iter().skip_while(|&node| Some(node) != up.me);
        contest.rival.take_if(|rival| !behind.any(|node| node == rival.node));
        if entry.phase == Phase::StandingBy && contest.rival.is_none() {
            self.enter(up, job, Phase::Waiting);
        }
    }

    /// Bids for the tasks that are ours, and takes over one that is late. Call with every tick.
    pub(super) fn contest(&mut self, up: &mut Uplink, demand: &Demand, input: &Input) {
        let (now, hedging) = (up.now, up.outlook.run.as_ref().is_some_and(|run| run.hedging));
        let open = self.contested.iter().filter(|&&(_, job)| !self.is_settled(now, demand, job));
        let mut queue: Vec<(Priority, Job)> = open.copied().take(MAX_CONTESTED).collect();
        queue.retain(|(_, job)| self.entries[job].phase != Phase::Failed);
        let finishes = self.finishes(queue.iter().map(|&(_, job)| job), input.incoming_bytes);

        for (&(_, job), &left) in queue.iter().zip(&finishes) {
            let entry = self.entries.get_mut(&job).expect("contested tasks exist");
            let contest = entry.contest.as_mut().expect("they have a contest");
            let is_ready = matches!(entry.phase, Phase::Ready | Phase::Running { .. });
            if is_ready || (contest.runnable.is_none() && input.missing_bytes(up, contest.frame) == 0) {
                contest.runnable.get_or_insert(now);
            }
            // One that waits for input makes no bid, since the other holder would wait as long. One that waits for
            // memory has a queue before it, and that is what the other wants to know.
            let is_queued = is_ready || (entry.phase == Phase::Waiting && contest.is_runnable());
            let is_taken = entry.phase == Phase::Gathering
                && contest.has_bid
                && now < entry.since.max(contest.fetched) + SLACK;
            let left = if is_ready { left } else { left + contest.fetched.saturating_sub(now) };
            contest.finish = (is_queued || is_taken).then_some(now + left);
            if hedging && contest.finish.is_some() && now >= contest.next_bid {
                contest.bid(up, job, left);
            }
        }

        let has_backlog = self.queue() > 0;
        for (index, &(priority, job)) in queue.iter().enumerate() {
            let entry = &self.entries[&job];
            let contest = entry.contest.as_ref().expect("they have a contest");
            let theirs = match contest.rival {
                _ if entry.phase != Phase::StandingBy => continue,
                // Its answer may be on a slow link, where ours would only queue behind it. If it has failed instead,
                // whoever asked will turn to us.
                Some(Rival { left: None, .. }) if !self.is_first(demand, job) => continue,
                Some(rival) => rival.left(now),
                None if hedging && contest.is_runnable() && input.was_passed_over(up, contest.frame) => {
                    Duration::MAX
                }
                None => continue,
            };
            // One that has never timed such a task has no reason to think itself quicker than the bidder.
            let cost = Some(self.processor.time_for(self.cost(job))).filter(|cost| !cost.is_zero());
            let cost = cost.or(contest.rival.and_then(|rival| rival.left)).unwrap_or_default();
            let younger =
                queue.iter().zip(&finishes).skip(index + 1).filter(|((it, _), _)| it.class == priority.class);
            let displaced = younger.filter_map(|((_, other), &left)| {
                let theirs = self.entries[other].contest.as_ref()?;
                theirs
                    .finish
                    .map(|_| theirs.runnable.map_or(Duration::ZERO, |since| now - since) + left + cost)
            });
            let (fetch, displaced) =
                (input.fetch_time(up, contest.frame), displaced.max().unwrap_or_default());
            let prospect = Prospect { fetch, ours: finishes[index].max(fetch) + cost, displaced };
            // A first holder that stood by must in the end run the task whatever it has, as nobody else may be asked.
            let is_abandoned = theirs > prospect.ours + ANSWER_TIMEOUT
                && self.is_first(demand, job)
                && contest.rival.is_some_and(|rival| now > rival.heard + ANSWER_TIMEOUT);
            // With queues everywhere, fetching frames would only move them about, and load the links.
            let theirs = if has_backlog && !fetch.is_zero() { Duration::ZERO } else { theirs };
            let contest = self.entries.get_mut(&job).and_then(|entry| entry.contest.as_mut());
            if is_abandoned || contest.is_some_and(|contest| contest.should_take(now, theirs, &prospect)) {
                return self.take_over(up, job, &prospect);
            }
        }
    }

    /// Were we to stop before the next tick, the other holder would not know that there is anything to wait for.
    pub(super) fn bid_at_start(&mut self, up: &mut Uplink, job: Job) {
        let left = self.finishes([job].into_iter(), 0)[0];
        let is_worth_a_message =
            left >= BID_INTERVALS.0 && up.outlook.run.as_ref().is_some_and(|run| run.hedging);
        let entry = self.entries.get_mut(&job).filter(|entry| !entry.is_watched());
        let contest = entry.and_then(|entry| entry.contest.as_mut());
        if let Some(contest) = contest.filter(|contest| is_worth_a_message && !contest.has_bid) {
            contest.bid(up, job, left);
        }
    }

    fn take_over(&mut self, up: &mut Uplink, job: Job, prospect: &Prospect) {
        let entry = self.entries.get_mut(&job).expect("contested tasks exist");
        let (contest, left) = (entry.contest.as_mut().expect("they have a contest"), prospect.ours);
        tracing::debug!(frame = contest.frame, ?left, theirs = ?contest.rival.map(|it| it.left(up.now)), "took over");
        (contest.rival, contest.late_since, contest.fetched) = (None, None, up.now + prospect.fetch);
        contest.bid(up, job, left);
        self.enter(up, job, Phase::Waiting);
    }

    /// We have the result. The other holder need not hear of that if it has never had reason to think of the task.
    pub(super) fn announce(&self, up: &mut Uplink, job: Job) {
        if let Some(contest) = &self.entries[&job].contest
            && !self.entries[&job].is_watched()
            && (contest.has_bid || up.outlook.candidates(contest.frame).first().copied() != up.me)
        {
            tell_others(up, contest.frame, job, None);
        }
    }
}

fn tell_others(up: &mut Uplink, frame: u64, job: Job, left: Option<Duration>) {
    let Some((run, by)) = up.view().run_id().zip(up.me) else { return };
    for node in up.outlook.candidates(frame).into_iter().filter(|&node| node != by) {
        up.send(Link::Node(node), Message::Bid(Bid { run, job, by, left }));
    }
}

/// The input that this node has, and how quickly it could get more.
pub(in crate::node) struct Input<'a> {
    pub holdings: &'a Holdings,
    pub link: &'a Throughput,
    /// What sources are sending already.
    pub incoming_bytes: usize,
}

impl Input<'_> {
    /// How much of the frame is not here, or not known to be on two nodes.
    fn missing_bytes(&self, up: &Uplink, frame: u64) -> usize {
        let Some(run) = &up.outlook.run else { return usize::MAX };
        let bytes = run.graph.inputs.iter().enumerate().map(|(input, endpoint)| {
            let tokens = frame_tokens(&run.graph, input, frame);
            tokens.end.min(run.bounds.ends[input]).saturating_sub(tokens.start) as usize
                * run.graph[endpoint.stream].shape.bytes()
        });
        bytes.sum::<usize>().saturating_sub(self.holdings.frame(frame).map(|held| held.item.settled).sum())
    }

    /// The time to fetch what is missing of the frame. A link that has never been timed is taken to be slow.
    fn fetch_time(&self, up: &Uplink, frame: u64) -> Duration {
        match self.missing_bytes(up, frame) {
            0 => Duration::ZERO,
            bytes => self.link.time_for(bytes.saturating_add(self.incoming_bytes)).unwrap_or(SLACK),
        }
    }

    /// Whether a source has sent some of the frame to a spare in place of the first holder, which is then not worth
    /// waiting for: it was late, and would be later still for having to fetch that part.
    fn was_passed_over(&self, up: &Uplink, frame: u64) -> bool {
        let first = up.outlook.candidates(frame).first().copied();
        self.holdings.frame(frame).any(|held| held.partner.is_some_and(|partner| Some(partner.node) != first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: NodeId = NodeId(1);

    /// A second holder whose frame came at time zero, and which needs 200 ms for the task.
    fn takes(bid: (u64, u64), now: u64, displaced: u64) -> bool {
        let mut contest = Contest { runnable: Some(ms(0)), ..Contest::new(0) };
        contest.hear(ms(bid.0), FIRST, Some(ms(bid.1)));
        let theirs = contest.rival.unwrap().left(ms(now));
        contest.should_take(
            ms(now),
            theirs,
            &Prospect { fetch: ms(0), ours: ms(200), displaced: ms(displaced) },
        )
    }

    #[test]
    fn a_slow_holder_is_relieved_and_one_that_is_nearly_as_quick_is_not() {
        assert!(takes((0, 700), 10, 0));
        assert!(!takes((0, 250), 10, 0));
    }

    #[test]
    fn a_silent_holder_is_relieved_once_it_has_missed_a_bid() {
        assert!(!takes((0, 100), 75, 0));
        assert!(takes((0, 100), 85, 0));
    }

    #[test]
    fn a_spare_fetches_the_frame_only_if_the_second_holder_has_made_no_better_bid() {
        let prospect = Prospect { fetch: ms(50), ours: ms(250), displaced: ms(0) };
        let takes = |seconds_bid: u64| {
            let mut contest = Contest::new(0);
            contest.hear(ms(0), FIRST, Some(ms(900)));
            assert!(!contest.should_take(ms(10), contest.rival.unwrap().left(ms(10)), &prospect));
            contest.hear(ms(20), NodeId(2), Some(ms(seconds_bid)));
            contest.should_take(ms(50), contest.rival.unwrap().left(ms(50)), &prospect)
        };
        assert!(takes(600) && !takes(300));
    }

    #[test]
    fn nothing_moves_when_the_second_holders_own_tasks_are_as_late() {
        assert!(takes((2000, 700), 2010, 2000));
        assert!(!takes((2000, 700), 2010, 2700));
    }

    #[test]
    fn of_two_bids_that_cross_only_the_worse_gives_way() {
        let running = |finish| Contest { finish: Some(ms(finish)), ..Contest::new(0) };
        assert!(running(400).hear(ms(0), FIRST, Some(ms(200))));
        assert!(!running(200).hear(ms(0), FIRST, Some(ms(400))));
        assert!(!running(210).hear(ms(0), FIRST, Some(ms(200))));
    }
}
