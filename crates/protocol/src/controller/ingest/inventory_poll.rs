//! The leader's part in an [inventory poll](crate::wire::inventory_poll).
//!
//! An inventory poll shows all acknowledged input once its answers have enough [`Coverage`].
//!
//! One inventory poll runs at a time, and serves all who asked before it began.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Rectangle;

use super::Ingest;
use crate::controller::Pending;
use crate::controller::deadlines::Cause;
use crate::controller::losses::ends::{known_tokens, withheld};
use crate::controller::observed::Observed;
use crate::controller::requests::{Outcome, wait_for};
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::coverage::Coverage;
use crate::model::frames::{frame_tokens, frames_name, input_shape, is_region_covered};
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{Adopted, View};
use crate::settings::{RETRY_INTERVAL, heartbeat_interval};
use crate::wire::inventory_poll::{Answer, Question};
use crate::wire::request::{Reply, RequestError};
use crate::{Link, Time, ViewVersion};

/// An operator's request waits this long for the nodes, which outlasts a change of leader, and is then refused.
const INVENTORY_POLL_TIMEOUT: Duration = ms(10_000);
/// An inventory poll checks no further claim once it has so many stretches to send. The others wait for the next.
const MAX_CLAIMED_STRETCHES: usize = 4096;

/// The newest inventory poll, and whether somebody needs another.
#[derive(Default)]
pub struct InventoryPolls {
    newest: Option<InventoryPoll>,
    is_wanted: bool,
    /// The tokens that the next is to probe.
    to_probe: BTreeSet<(SourceId, u64)>,
    /// The recovery scans that it is to check.
    claims: BTreeMap<SourceId, Adopted>,
}

pub struct InventoryPoll {
    question: Question,
    /// The version of the roster. Any loss of a node's blocks shows there, so answers count only while it stands.
    roster: ViewVersion,
    coverage: Coverage,
    /// When each node was last asked.
    asked: BTreeMap<NodeId, Time>,
    held: Stretches,
    replicated: Stretches,
    /// The holders of each probed token, and whether their copies are damaged.
    probed: BTreeMap<(SourceId, u64), BTreeMap<NodeId, bool>>,
    /// The same for the tokens that each source's claim leaves out.
    omitted: BTreeMap<SourceId, BTreeMap<NodeId, bool>>,
    waiting: BTreeSet<SourceId>,
}

/// The tokens of each source that nodes have shown.
#[derive(Default)]
pub(super) struct Stretches {
    shown: BTreeMap<SourceId, Vec<Range<u64>>>,
    /// Those that were given up. They are no gap, but no sign either that their source got so far.
    given_up: BTreeMap<SourceId, Vec<Range<u64>>>,
}

impl Stretches {
    pub fn new(seen: Observed) -> Stretches {
        let (view, mut stretches) = (seen.view(), Stretches::default());
        for (source, frames) in view.losses.given_up.iter().flat_map(|loss| loss.blocks.stretches()) {
            let tokens = frames_name(&seen.running().graph, &view.sources[source], frames).tokens;
            stretches.given_up.entry(source).or_default().push(tokens);
        }
        stretches
    }

    pub fn add(&mut self, stretches: Vec<(SourceId, Range<u64>)>) {
        for (source, tokens) in stretches {
            self.shown.entry(source).or_default().push(tokens);
        }
    }

    /// The token after the last that any node has shown, or `least` if that is later.
    fn reach(&self, source: SourceId, least: u64) -> u64 {
        self.shown.get(&source).into_iter().flatten().fold(least, |end, it| end.max(it.end))
    }

    /// The first token from `from` on that no node has shown.
    pub fn first_gap(&self, source: SourceId, from: u64) -> u64 {
        let all = [(&self.shown, true), (&self.given_up, false)].into_iter().flat_map(|(all, is_shown)| {
            all.get(&source).into_iter().flatten().map(move |tokens| (tokens, is_shown))
        });
        let mut stretches = Vec::from_iter(all);
        stretches.sort_by_key(|(tokens, _)| tokens.start);
        let (mut unbroken, mut end) = (from, from);
        for (tokens, is_shown) in stretches {
            if tokens.start <= unbroken {
                unbroken = unbroken.max(tokens.end);
                end = if is_shown { end.max(tokens.end) } else { end };
            }
        }
        end
    }
}

impl InventoryPoll {
    fn new(question: Question, view: &View) -> InventoryPoll {
        InventoryPoll {
            probed: question.probed.iter().map(|&token| (token, BTreeMap::new())).collect(),
            question,
            roster: view.roster.changed,
            coverage: Coverage::of_the_rest(view),
            asked: BTreeMap::new(),
            held: Stretches::default(),
            replicated: Stretches::default(),
            omitted: BTreeMap::new(),
            waiting: BTreeSet::new(),
        }
    }

    fn record(&mut self, node: NodeId, answer: Answer) {
        if answer.began == self.question.began && self.coverage.record(node) {
            self.held.add(answer.held);
            self.replicated.add(answer.replicated);
            for (token, is_damaged) in answer.probed {
                self.probed.entry(token).and_modify(|holders| _ = holders.insert(node, is_damaged));
            }
            for (source, is_damaged) in answer.omitted {
                self.omitted.entry(source).or_default().insert(node, is_damaged);
            }
            self.waiting.extend(answer.waiting);
        }
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Whether the answers show every acknowledged token that still exists.
    pub fn is_conclusive(&self) -> bool {
        self.coverage.is_conclusive()
    }

    /// The first token from `known` on that no node has shown. No later one can have been acknowledged.
    pub fn extent(&self, source: SourceId, known: u64) -> u64 {
        self.held.first_gap(source, known)
    }

    /// The same for what is surely on two nodes, which is as good as acknowledged.
    pub fn replicated_extent(&self, source: SourceId, known: u64) -> u64 {
        self.replicated.first_gap(source, known)
    }

    pub fn probes(&self, source: SourceId, token: u64) -> bool {
        self.probed.contains_key(&(source, token))
    }

    /// The nodes that have shown a token which it probes.
    pub fn holders(&self, source: SourceId, token: u64) -> BTreeSet<NodeId> {
        self.probed[&(source, token)].keys().copied().collect()
    }

    /// Whether every node has answered, and none has a sound copy of a token which it probes.
    pub fn is_lost(&self, source: SourceId, token: u64) -> bool {
        self.coverage.has_heard_all() && self.probed[&(source, token)].values().all(|&is_damaged| is_damaged)
    }

    pub fn checks(&self, source: SourceId, claim: &Adopted) -> bool {
        self.question.claims.iter().any(|(theirs, checked)| *theirs == source && checked == claim)
    }

    /// Whether a claim that it checks leaves out nothing that can have been replicated. An honest scan leaves out only the
    /// blocks of the one host that it missed, or damaged ones. `None` until the live nodes have answered.
    pub fn confirms(&self, source: SourceId) -> Option<bool> {
        let Some(holders) = self.omitted.get(&source) else { return Some(true) };
        let are_lost = self.coverage.has_heard_all() && holders.values().all(|&is_damaged| is_damaged);
        let is_confirmed = are_lost || self.coverage.proves_unreplicated(holders.keys().copied());
        (is_confirmed || self.coverage.missing_alive().next().is_none()).then_some(is_confirmed)
    }

    /// Whether the source has told a node that it waits for the cluster.
    pub fn is_waiting(&self, source: SourceId) -> bool {
        self.waiting.contains(&source)
    }
}

impl Ingest {
    /// Has an inventory poll taken, unless the newest began at `since` or later.
    pub(super) fn want_inventory_poll(&mut self, seen: Observed, since: Time) {
        self.inventory_polls.is_wanted |= self.inventory_poll(seen, since).is_none();
    }

    /// The same, for one that says exactly who holds `token`.
    pub(super) fn want_probe(&mut self, seen: Observed, source: SourceId, token: u64, since: Time) {
        self.inventory_polls.is_wanted |=
            !self.inventory_poll(seen, since).is_some_and(|it| it.probes(source, token));
        self.inventory_polls.to_probe.insert((source, token));
    }

    /// The same, for one that says who holds tokens which `claim` leaves out.
    pub(super) fn want_check(&mut self, seen: Observed, source: SourceId, claim: &Adopted, since: Time) {
        self.inventory_polls.is_wanted |=
            !self.inventory_poll(seen, since).is_some_and(|it| it.checks(source, claim));
        self.inventory_polls.claims.insert(source, claim.clone());
    }

    /// The newest inventory poll, if it began at `since` or later. Answers may still be coming.
    pub(super) fn inventory_poll(&self, seen: Observed, since: Time) -> Option<&InventoryPoll> {
        let newest = self.inventory_polls.newest.as_ref();
        newest.filter(|it| it.question.began >= since && it.roster == seen.view().roster.changed)
    }

    /// The end of all that a source has stored, also beyond a gap, by its own reports or by the latest poll.
    pub fn known_reach(&self, seen: Observed, source: SourceId) -> u64 {
        let reported = seen.acknowledged(seen.running(), source);
        self.inventory_poll(seen, Time::ZERO).map_or(reported, |it| it.held.reach(source, reported))
    }

    /// For each input, the tokens that are stored without a gap. That covers all that was acknowledged before `since`,
    /// and perhaps a little that is about to be. `None` until the nodes have said.
    pub fn stored_since(&mut self, seen: Observed, since: Time) -> Option<Vec<u64>> {
        let run = seen.log.draft.run.as_ref()?;
        if knows_all_input(seen, run) {
            return Some(seen.acknowledged_inputs(run));
        }
        // Until that is given up, the first gap may be a lost block.
        withheld(seen).next().is_none().then_some(())?;
        self.want_inventory_poll(seen, since);
        // Until the blocks of nodes that are passed over have been copied again, no other node can be spared.
        let has_single_copies = seen.view().roster.in_doubt().any(|node| seen.view().is_passed_over(node));
        let is_enough = |it: &&InventoryPoll| {
            if has_single_copies { it.coverage.has_heard_all() } else { it.is_conclusive() }
        };
        let inventory_poll = self.inventory_poll(seen, since).filter(is_enough)?;
        Some(seen.input_tokens(run, |source| {
            let known = known_tokens(seen, source);
            inventory_poll.extent(source, known).max(given_up_beyond(seen, source, known))
        }))
    }

    /// Answers [`Request::Stored`](crate::wire::request::Request::Stored).
    pub fn stored(
        &mut self,
        seen: Observed,
        input: usize,
        range: &Rectangle,
        query: &mut Pending,
    ) -> Outcome {
        seen.current(query.origin.run)?.graph.inputs.get(input).ok_or("no such input")?;
        let since = *query.since.get_or_insert(seen.now);
        // Anybody may ask, and must not be able to give the nodes more to do than their heartbeats.
        let lately = seen.now.saturating_sub(heartbeat_interval(seen.view().roster.0.len()));
        let must_wait =
            self.inventory_poll(seen, since).is_none() && self.inventory_poll(seen, lately).is_some();
        if must_wait || self.stored_since(seen, since).is_none() {
            return self.await_inventory_poll(seen, since);
        }
        let (run, inventory_poll) = (seen.running(), self.inventory_poll(seen, since));
        let sources = seen.view().sources.iter().enumerate().filter(|(_, entry)| entry.input == input);
        // Nothing of a slice can be read until all its sources have opened.
        let region = range.region(input_shape(&run.graph, input));
        let is_covered = is_region_covered(&run.graph, &seen.view().sources, input, &region);
        // What a slice has beyond the end of a shorter one can still be dumped.
        let extents = sources.filter(|(_, it)| it.range.overlaps(range)).map(|(source, entry)| {
            let known = seen.acknowledged(run, source);
            let end = entry.end.unwrap_or(u64::MAX);
            inventory_poll.map_or(known, |inventory_poll| inventory_poll.extent(source, known)).min(end)
        });
        let tokens = extents.min().filter(|_| is_covered).unwrap_or(0);
        Ok(Reply::Stored { tokens })
    }

    /// Whether [`Self::stored_since`] will stay true, because the nodes have answered under a view that says that the
    /// run is stopping, and every view since has said so. If they have yet to, this has them asked again.
    pub(super) fn is_input_final(&mut self, seen: Observed, since: Time) -> bool {
        if knows_all_input(seen, seen.running()) {
            return true;
        }
        let is_stopping = &seen.view().is_stopping;
        let has_asked =
            self.inventory_poll(seen, since).is_some_and(|it| it.question.version >= is_stopping.changed);
        self.inventory_polls.is_wanted |= !has_asked || !**is_stopping;
        **is_stopping && has_asked
    }

    /// What becomes of an operator's request that has waited for an inventory poll from `since` until now.
    pub fn await_inventory_poll<T>(&self, seen: Observed, since: Time) -> Outcome<T> {
        self.check_poll_is_timely(seen, since)?;
        wait_for(Cause::Nodes)
    }

    /// Fails if a poll that was wanted at `since` has had its time.
    pub fn check_poll_is_timely(&self, seen: Observed, since: Time) -> Result<(), RequestError> {
        if seen.now < since + INVENTORY_POLL_TIMEOUT {
            return Ok(());
        }
        if withheld(seen).next().is_some() {
            let why = "it is not known how much input was acknowledged, since a source has gone and two disks are lost";
            return Err(format!("{why}; bring one back, or go on without them with `retune give-up`").into());
        }
        let missing = self.inventory_polls.newest.iter().flat_map(|it| it.coverage.missing());
        let silent = Some(seen.names(missing)).filter(|names| !names.is_empty());
        Err(format!(
            "it is not known how much input was acknowledged, since no word has come from {}; try again when the \
             nodes are back",
            silent.as_deref().unwrap_or("some nodes")
        ).into())
    }

    fn begin_inventory_poll(
        &mut self,
        seen: Observed,

        to_probe: BTreeSet<(SourceId, u64)>,
        claims: BTreeMap<SourceId, Adopted>,
    ) {
        let mut stretches = 0;
        let claims = claims.into_iter().take_while(|(_, claim)| {
            let has_room = stretches < MAX_CLAIMED_STRETCHES;
            stretches += claim.strays.len();
            has_room
        });
        let question = Question {
            probed: to_probe.into_iter().collect(),
            claims: claims.collect(),
            ..plain_question(seen)
        };
        let (held, replicated) = (Stretches::new(seen), Stretches::new(seen));
        self.inventory_polls.newest =
            Some(InventoryPoll { held, replicated, ..InventoryPoll::new(question, seen.view()) });
    }

    /// Begins an inventory poll if one is wanted, and the last has had its answers.
    pub fn begin_wanted_poll(&mut self, seen: Observed) {
        let (view, inventory_polls) = (&seen.log.draft.view, &mut self.inventory_polls);
        inventory_polls.newest.take_if(|inventory_poll| inventory_poll.roster != view.roster.changed);
        // Or a stream of requests would keep a slow inventory poll from ever ending.
        let is_free = inventory_polls.newest.as_ref().is_none_or(|it| it.coverage.has_heard_the_living());
        let is_wanted = std::mem::take(&mut inventory_polls.is_wanted);
        let to_probe = std::mem::take(&mut inventory_polls.to_probe);
        let claims = std::mem::take(&mut inventory_polls.claims);
        if is_free && is_wanted && seen.log.draft.run.is_some() {
            self.begin_inventory_poll(seen, to_probe, claims);
        }
    }

    /// Returns the question of the inventory poll under way, and the links of the nodes to send it to now.
    pub fn due_questions(&mut self, seen: Observed) -> Option<(Question, Vec<Link>)> {
        let (now, committed) = (seen.now, seen.log.committed.version());
        let newest = self.inventory_polls.newest.as_mut();
        let inventory_poll = newest.filter(|it| it.question.version <= committed)?;
        if inventory_poll.asked.is_empty() {
            // The draft may have been edited again, under the same version, since the poll was made.
            inventory_poll.coverage = Coverage::of_the_rest(seen.view());
        }
        let mut links = Vec::new();
        for node in inventory_poll.coverage.missing() {
            let is_due = inventory_poll.asked.get(&node).is_none_or(|&asked| now >= asked + RETRY_INTERVAL);
            if let Some(link) = seen.membership.detector().link(node).filter(|_| is_due) {
                inventory_poll.asked.insert(node, now);
                links.push(link);
            }
        }
        Some((inventory_poll.question.clone(), links))
    }

    /// The same for the question about [silent sources](super::silence).
    pub fn question_about_silences(&mut self, seen: Observed) -> Option<(Question, Vec<Link>)> {
        let poll = self.inventory_polls.newest.as_ref().map(|it| it.question.began);
        let question = self.silences.due_question(seen, poll, self.supply.doubted(seen.now))?;
        let links = seen.view().roster.iter().filter_map(|(node, _)| seen.membership.detector().link(node));
        Some((question, links.collect()))
    }

    /// How many tokens of each silent source the nodes have lately shown to be on two of them.
    pub fn replicated_by_the_silent(&mut self, seen: Observed) -> Vec<(SourceId, u64)> {
        self.silences.take_findings(seen)
    }

    /// Records a node's answer, and returns whether it is the one that makes the inventory poll conclusive.
    pub fn hear_answer(&mut self, node: NodeId, answer: Answer) -> bool {
        let Some(answer) = self.silences.hear_answer(node, answer) else { return false };
        let Some(poll) = &mut self.inventory_polls.newest else { return false };
        let was_conclusive = poll.is_conclusive();
        poll.record(node, answer);
        poll.is_conclusive() && !was_conclusive
    }
}

/// A question that probes no token and checks no claim.
pub(super) fn plain_question(seen: Observed) -> Question {
    let (view, run) = (seen.view(), seen.running());
    Question {
        began: seen.now,
        run: run.id,
        version: view.routing().max(seen.log.term_began),
        known: (0..view.sources.len()).map(|source| seen.acknowledged(run, source)).collect(),
        probed: Vec::new(),
        claims: Vec::new(),
    }
}

/// The end of the frames that were given up beyond the one that `known` reaches into, or zero. A reader may have had
/// their outputs, although their source's successor has yet to pass them.
fn given_up_beyond(seen: Observed, source: SourceId, known: u64) -> u64 {
    let (view, graph) = (seen.view(), &seen.running().graph);
    let stretches = view.losses.given_up.iter().flat_map(|loss| loss.blocks.stretches());
    let ends = stretches.filter(|(other, _)| *other == source).map(|(_, frames)| frames.end);
    let last = ends.max().map(|end| frame_tokens(graph, view.sources[source].input, end - 1));
    last.filter(|tokens| tokens.start >= known).map_or(0, |tokens| tokens.end)
}

/// Whether no source has been opened yet, or all have got to the end.
fn knows_all_input(seen: Observed, run: &ResolvedRun) -> bool {
    seen.view().sources.is_empty() || seen.acknowledged_inputs(run) == run.bounds.ends
}

#[cfg(test)]
mod tests {
    use retune_graph::Position;

    use super::*;
    use crate::model::view::{Doubt, Member, Profile, Roster, RunId, State};

    const DOUBT: Option<Doubt> =
        Some(Doubt { version: ViewVersion(2), limit: Position(100), has_restarted: true });

    fn four_nodes() -> Roster {
        Roster(vec![Member::new(Profile::default(), 0, ViewVersion(1)); 4])
    }

    fn answered_by(roster: &Roster, nodes: &[u32]) -> InventoryPoll {
        let question = Question {
            began: ms(5),
            run: RunId(1),
            version: ViewVersion(1),
            known: vec![0],
            probed: vec![(0, 22), (0, 25), (0, 30)],
            claims: Vec::new(),
        };
        let mut view = View::default();
        *view.roster.edit(ViewVersion(1)) = roster.clone();
        let mut inventory_poll = InventoryPoll::new(question, &view);
        for &node in nodes {
            inventory_poll.record(NodeId(node), Answer { began: ms(5), ..Answer::default() });
        }
        inventory_poll
    }

    #[test]
    fn one_node_may_be_silent_or_in_doubt_but_not_one_of_each() {
        let mut roster = four_nodes();
        let is_conclusive = |roster: &Roster, nodes: &[u32]| answered_by(roster, nodes).is_conclusive();
        assert!(is_conclusive(&roster, &[0, 1, 2]) && !is_conclusive(&roster, &[0, 1]));
        roster.0[0].doubt = DOUBT;
        assert!(is_conclusive(&roster, &[1, 2, 3]) && !is_conclusive(&roster, &[0, 1, 2]));
        (roster.0[3].doubt, roster.0[3].state) = (DOUBT, State::Down);
        assert!(!is_conclusive(&roster, &[0, 1, 2]) && is_conclusive(&roster, &[0, 1, 2, 3]));
        let mut view = View::default();
        *view.roster.edit(ViewVersion(1)) = roster;
        view.ends.edit(ViewVersion(1)).passed_over.insert(NodeId(3));
        let mut coverage = Coverage::of_the_rest(&view);
        (0..3).for_each(|node| assert!(coverage.record(NodeId(node))));
        assert!(coverage.is_conclusive());
    }

    #[test]
    fn a_claim_may_leave_out_only_the_blocks_of_one_node_or_damaged_ones() {
        let confirms = |roster: &Roster, silent: &[u32], holders: &[(u32, bool)]| {
            let mut inventory_poll = answered_by(roster, &[]);
            for node in (0..4).filter(|node| !silent.contains(node)) {
                let omitted = holders.iter().filter(|it| it.0 == node).map(|it| (0, it.1)).collect();
                inventory_poll.record(NodeId(node), Answer { began: ms(5), omitted, ..Answer::default() });
            }
            inventory_poll.confirms(0)
        };
        let mut roster = four_nodes();
        assert_eq!(confirms(&roster, &[3], &[]), Some(true));
        assert_eq!(confirms(&roster, &[3], &[(0, false)]), None);
        assert_eq!(confirms(&roster, &[], &[(0, false)]), Some(true));
        assert_eq!(confirms(&roster, &[], &[(0, true), (1, true)]), Some(true));
        assert_eq!(confirms(&roster, &[], &[(0, true), (1, false)]), Some(false));
        (roster.0[3].doubt, roster.0[3].state) = (DOUBT, State::Down);
        assert_eq!(confirms(&roster, &[3], &[(0, false)]), Some(false));
    }

    #[test]
    fn a_poll_passes_over_what_was_given_up_but_does_not_count_it() {
        let mut stretches =
            Stretches { given_up: [(0, vec![10..20, 30..40])].into(), ..Stretches::default() };
        stretches.add(vec![(0, 0..10), (0, 20..30), (0, 50..60)]);
        assert_eq!(stretches.first_gap(0, 5), 30);
    }

    #[test]
    fn the_extent_ends_at_the_first_gap_and_an_answer_to_an_earlier_inventory_poll_counts_for_nothing() {
        let mut inventory_poll = answered_by(&four_nodes(), &[]);
        let answers = [(5, vec![(0, 20..30), (0, 50..60)]), (5, vec![(0, 10..25)]), (4, vec![(0, 30..50)])];
        for (node, (began, held)) in (0..).zip(answers) {
            let is_held = |(_, token): &&(SourceId, u64)| held.iter().any(|(_, it)| it.contains(token));
            let probed =
                inventory_poll.question.probed.iter().filter(is_held).map(|&it| (it, false)).collect();
            inventory_poll
                .record(NodeId(node), Answer { began: ms(began), held, probed, ..Answer::default() });
        }
        assert_eq!([5, 10, 35].map(|known| inventory_poll.extent(0, known)), [5, 30, 35]);
        assert_eq!([22, 25, 30].map(|token| inventory_poll.holders(0, token).len()), [2, 1, 0]);
        assert!(inventory_poll.coverage.missing().eq([NodeId(2), NodeId(3)]));
    }
}
