//! Which task a free core takes. Output is in order, so the latest task sets the delay of all.
//!
//! Normally that means the oldest. But a slow node takes the youngest, which can best afford its pace, and a
//! quick one steals a task that would otherwise be much later than the rest.

use std::time::Duration;

use super::Work;
use crate::machine::ms;
use crate::uplink::Uplink;
use crate::{Job, Time};

/// How much later than its neighbours a task may be, before it is worth work or traffic to hasten it.
const SLACK: Duration = ms(500);
/// Stealing a claimed task must gain at least this, as paces are rough.
const LEAST_GAIN: Duration = ms(120);
/// A node whose pace is this far behind another's leaves old tasks to that one.
const SLOWER: Duration = ms(500);
/// After losing a task to another's claim, a node lets that claim be for so long. Each try costs its needs in traffic.
const RESPITE: Duration = ms(500);
/// A spare task is taken this long before a core is free, so that its look-ahead is here by then.
const AHEAD: Duration = ms(40);
/// Fetching a whole frame takes about this long.
const FETCHING: Duration = ms(100);

pub(super) enum Choice {
    Run(Job),
    /// Another holder's, whose needs have yet to be gathered.
    Take(Job),
}

impl Work {
    pub(super) fn choose(
        &self,
        up: &Uplink,
        can_run: impl Fn(Job) -> bool,
        fits: impl Fn(Job) -> bool,
    ) -> Option<Choice> {
        let ready = || self.ready.iter().map(|&(_, job)| job).filter(|&job| can_run(job));
        let fitting = || ready().filter(|&job| !self.is_better_left(up, job));
        let in_turn = |subscription| fitting().find(|&job| self.serves(up, job, subscription));
        let own = self.due(up).into_iter().find_map(in_turn).or_else(|| fitting().next());
        let own_age = own.map_or(Duration::ZERO, |job| self.age(up.now, job));
        let mut spare = self.spare.iter().map(|&(_, job)| job).filter(|&job| can_run(job));
        let taken = spare.find(|&job| self.is_worth_taking(up, job, own, own_age) && fits(job));
        taken.map(Choice::Take).or_else(|| own.or_else(|| ready().next_back()).map(Choice::Run))
    }

    /// Since the task could first have run, as far as we know.
    fn age(&self, now: Time, job: Job) -> Duration {
        let home = self.entries[&job].home.as_ref();
        home.and_then(|home| home.runnable).map_or(Duration::ZERO, |since| now - since)
    }

    /// The pace of the quickest other node that has the frame.
    fn rival_pace(&self, up: &Uplink, job: Job) -> Option<Duration> {
        let entry = &self.entries[&job];
        let rivals = entry.home.as_ref()?.rivals.iter().filter(|&&node| !up.peers.is_silent(node));
        rivals.map(|&node| self.pace.of(entry.kind, node)).min()
    }

    fn is_better_left(&self, up: &Uplink, job: Job) -> bool {
        let ours = || self.pace.ours(self.entries[&job].kind);
        !self.is_taken(job) && self.rival_pace(up, job).is_some_and(|pace| pace + SLOWER < ours())
    }

    fn is_worth_taking(&self, up: &Uplink, job: Job, own: Option<Job>, own_age: Duration) -> bool {
        let entry = &self.entries[&job];
        let home = entry.home.as_ref().expect("only holders' tasks are spare");
        if up.me.is_some_and(|me| up.view().placements.is_on_trial(me, home.frame)) {
            // It looks idle and quick, but what it lacks of the frame is still in its slow link or disk.
            return false;
        }
        let due = self.hints.get(&job).filter(|hint| up.now < hint.claimed_until).map(|hint| hint.due);
        // Until one of its kind has finished, a task looks the longer the further it has got.
        let is_guess = self.pace.ours(entry.kind).is_zero();
        if due.is_some() && (is_guess || home.lost.is_some_and(|lost| up.now < lost + RESPITE)) {
            return false;
        }
        let theirs = due.map_or(self.rival_pace(up, job), |due| Some(due.saturating_sub(up.now)));
        if due.is_none() && home.is_here {
            // It costs its look-ahead in traffic, so it must be clearly older than our own next.
            let positions = &entry.task.positions;
            let cores = (up.view().roster.0.len() * self.cores) as u64;
            let lead = (positions.end.0 - positions.start.0) * cores / 3;
            let is_older = |own| positions.start.0 + lead < self.entries[&own].task.positions.start.0;
            return self.wait() <= AHEAD && !self.is_better_left(up, job) && own.is_none_or(is_older);
        }
        let (theirs, ours) = (theirs.unwrap_or_default(), self.wait() + self.pace.ours(entry.kind));
        // A whole frame is paid for by its holder too, so it is fetched only for a task that is later still.
        let (ours, slack) = if home.is_here { (ours, SLACK) } else { (ours + FETCHING, SLACK * 3 / 2) };
        let is_gain = due.is_none() || ours + LEAST_GAIN < theirs;
        let is_affordable = home.is_here || self.fetches >= 1.0;
        is_gain && is_affordable && self.age(up.now, job) + theirs > own_age + ours + slack
    }
}
