//! A view, together with what each process works out from it for itself.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use retune_compiler::{Bounds, Compiled, NodeId};
use retune_graph::{Front, Graph, Name, Position, Program, StreamId};

use crate::limits::MAX_TOKEN;
use crate::model::block::{Item, Key, SourceId};
use crate::model::deals::DealLog;
use crate::model::frames::{
    frame_tokens, least_lead, snapshot_interval, snapshot_names, source_token_bytes, span_to_hold,
    standing_bytes,
};
use crate::model::homes::Homes;
use crate::model::revisions::{ProgramError, Revisions, amended};
use crate::model::succession::Succession;
use crate::model::view::{Amendment, Fingerprint, GuestEntry, OPEN_END, PlanEntry, Run, RunId, View};
use crate::wire::status::{Filled, OtherAxes};
use crate::{Epoch, Nodes};

/// Makes a program's graph. It is handed in so that protocols need not know the stage library.
pub type Build = fn(&Program) -> Result<Arc<Graph>, String>;

pub struct ResolvedView {
    pub view: View,
    pub run: Option<ResolvedRun>,
    pub(crate) build: Build,
    /// For a run that is not in the view yet, the graphs that have been made ahead.
    next_run: Option<Revisions>,
    /// A run whose programs this build has refused. They are not checked again.
    refused: Option<RunId>,
    pub(crate) deals: DealLog,
    pub(crate) homes: Homes,
    /// Whether frames that are not dealt go by the ring, instead of waiting for the dealer.
    pub(crate) is_dealer_silent: bool,
}

#[derive(Clone)]
pub struct ResolvedRun {
    pub id: RunId,
    /// With all the amendments that are committed. A plan's own graph may have fewer stages, or if it is only
    /// proposed, more.
    pub graph: Arc<Graph>,
    revision: usize,
    revisions: Revisions,
    /// By epoch: those in the log, and the one proposed.
    pub plans: BTreeMap<Epoch, Arc<Compiled>>,
    pub(super) succession: Succession,
    pub bounds: Bounds,
    pub floor: Front,
    pub ingested: Front,
    /// The blocks of the snapshot at the floor.
    pub(crate) snapshot: Vec<Name>,
    /// All there will ever be, once any input has ended.
    end: Option<Front>,
    /// On disks that are not nearly full. To find it visits every stream.
    snapshot_interval: OnceLock<u64>,
}

impl ResolvedView {
    /// This checks the view's programs, which may take seconds.
    pub fn new(view: View, build: Build) -> ResolvedView {
        let (deals, homes, is_dealer_silent) = Default::default();
        let mut resolved = ResolvedView {
            view,
            run: None,
            build,
            next_run: None,
            refused: None,
            deals,
            homes,
            is_dealer_silent,
        };
        resolved.homes.follow(&resolved.view, None);
        if let Some(run) = resolved.view.run_id() {
            let outcome = resolved.check_for(resolved.view.clone())();
            resolved.learn(run, outcome);
            resolved.refresh();
        }
        resolved
    }

    /// `run` is what was worked out when `view` was ours.
    pub(crate) fn with_view(&self, view: View, run: Option<ResolvedRun>) -> ResolvedView {
        let mut resolved = ResolvedView {
            view,
            run,
            refused: self.refused,
            ..ResolvedView::new(View::default(), self.build)
        };
        resolved.refresh();
        resolved
    }

    /// Call after every change of the view, which [`ResolvedView::can_follow`] must have allowed.
    pub(crate) fn refresh(&mut self) {
        self.refresh_run();
        self.homes.follow(&self.view, self.run.as_ref().map(|run| &*run.graph));
    }

    fn refresh_run(&mut self) {
        let (view, old) = (&self.view, self.run.take());
        let Some(run) = view.run.as_ref().filter(|run| self.refused != Some(run.id)) else { return };
        let (revisions, plans) = match old.filter(|old| old.id == run.id) {
            Some(old) if old.revision == view.amendments.revision() => (old.revisions, old.plans),
            Some(old) => (old.revisions, BTreeMap::new()),
            None => match self.next_run.take_if(|next| next.run == run.id) {
                Some(revisions) => (revisions, BTreeMap::new()),
                None => return,
            },
        };
        match ResolvedRun::new(view, run, revisions, plans, self.build) {
            Ok(running) => self.run = Some(running),
            Err(error) => self.learn(run.id, Err(error)),
        }
    }

    /// Whether every program that `view` has committed has been checked.
    pub(crate) fn can_follow(&self, view: &View) -> bool {
        let is_checked =
            |run| self.refused == Some(run) || self.revisions(run).is_some_and(|it| it.covers(view));
        view.run_id().is_none_or(is_checked)
    }

    /// Whether this build makes the graph that `view` has committed. [`ResolvedView::can_follow`] must have allowed it.
    pub(crate) fn agrees_with(&mut self, view: &View) -> bool {
        let Some(run) = view.run_id() else { return true };
        let known = self.run.iter_mut().map(|running| &mut running.revisions).chain(&mut self.next_run);
        let revisions = known.into_iter().find(|it| it.run == run).filter(|_| self.refused != Some(run));
        let graph =
            revisions.and_then(|it| it.graph(&view.amendments, view.amendments.revision(), self.build).ok());
        graph.is_some_and(|graph| view.fingerprint.is_none_or(|it| it == Fingerprint::of(&graph)))
    }

    /// Whether a guest is proposed that has not been checked. Until it is, its plan is not among the run's.
    pub(crate) fn lacks_proposed_guest(&self) -> bool {
        let (Some(Amendment::Add(guest)), Some(run)) = (&self.view.amendments.proposed, &self.run) else {
            return false;
        };
        run.revisions.with_guest(run.revision, guest).is_none()
    }

    /// The slow work of checking the programs of a view that has a run. Its outcome is for [`ResolvedView::learn`].
    pub(crate) fn check_for(&self, view: View) -> impl FnOnce() -> Result<Revisions, ProgramError> + use<> {
        let (known, build) = (view.run_id().and_then(|run| self.revisions(run)).cloned(), self.build);
        move || Revisions::for_view(&view, view.run.as_ref().as_ref().expect("it has a run"), known, build)
    }

    pub(crate) fn learn(&mut self, run: RunId, outcome: Result<Revisions, ProgramError>) {
        match (outcome, self.run.as_mut().filter(|running| running.id == run)) {
            (Ok(revisions), Some(running)) => running.revisions.merge(revisions),
            (Ok(revisions), None) => self.next_run = Some(revisions),
            (Err(error), _) => {
                tracing::error!(%error, "this build of retune cannot run the cluster's program");
                self.refused = Some(run);
            }
        }
    }

    fn revisions(&self, run: RunId) -> Option<&Revisions> {
        self.run.iter().map(|running| &running.revisions).chain(&self.next_run).find(|it| it.run == run)
    }

    /// Where the work of an epoch begins. To a plan that took over at a cut, the carry there is like a snapshot.
    pub(crate) fn base(&self, epoch: Epoch) -> Position {
        let entry = self.view.plans.running().skip(1).find(|entry| entry.epoch == epoch);
        entry.map_or(Position(0), |entry| entry.cut).max(self.view.marks.floor)
    }

    /// The input that is zeros, because its source was absent.
    pub fn filled(&self) -> Vec<Filled> {
        let Some(run) = &self.run else { return Vec::new() };
        let filled = self.view.sources.iter().flat_map(|source| {
            source.fills.ranges().map(|tokens| Filled {
                input: run.graph.inputs[source.input].name.clone(),
                range: (source.range.first().start, source.range.first().end),
                other_axes: OtherAxes::of(&run.graph, source.input, &source.range),
                first: tokens.start,
                end: Some(tokens.end).filter(|&end| end != OPEN_END),
            })
        });
        filled.collect()
    }

    /// The nodes that may compute a frame: its worker, the previous frame's worker, and a spare.
    pub fn runners(&self, frame: u64) -> Nodes {
        let dealt = self.deals.holders(frame).map_or(&[][..], |holders| holders);
        match self.homes.is_one_host() {
            true => self.view.placements.runners_on_any_hosts(&self.view.roster, frame, dealt),
            false => self.view.placements.runners(&self.view.roster, frame, dealt),
        }
    }

    /// The worker that a frame was first given to, which may have gone since.
    pub(crate) fn first_worker(&self, frame: u64) -> Option<NodeId> {
        let dealt = self.deals.holders(frame).and_then(|runners| runners.first().copied());
        dealt.or_else(|| self.view.placements.dealt_to(frame))
    }

    /// The part of a frame that its second runner is sent.
    pub(crate) fn homeless_part(&self, frame: u64) -> f64 {
        self.run.as_ref().map_or(1.0, |run| self.homes.homeless_part(&self.view, &run.graph, frame))
    }

    /// The node beside a block's source that should keep its first copy. There is none if that node takes no input,
    /// or if it would fail together with the frame's worker.
    pub fn home(&self, frame: u64, source: SourceId) -> Option<NodeId> {
        self.home_among(&self.runners(frame), frame, source)
    }

    /// The same, for a caller that has the frame's runners at hand.
    pub(crate) fn home_among(&self, runners: &[NodeId], frame: u64, source: SourceId) -> Option<NodeId> {
        let (View { roster, placements, .. }, &worker) =
            (&self.view, runners.first().filter(|_| !self.homes.is_one_host())?);
        let home = self.homes.of(&self.view, frame, source)?;
        (placements.takes_input(roster, frame, home) && !roster.share_a_host(home, worker)).then_some(home)
    }

    /// Whether runners turn to the homes for late input, and so keep links to them.
    pub(crate) fn gathers_from_homes(&self) -> bool {
        self.homes.nodes().next().is_some() && self.run.is_some()
    }

    /// The home of a block, if it is input.
    pub(crate) fn home_of(&self, key: Key) -> Option<NodeId> {
        let Key::Input { frame, source } = key else { return None };
        self.home(frame, source)
    }

    /// The nodes on which a block may rest, best first: the frame's worker, the source's home, and the other runners.
    pub fn holders(&self, frame: u64, source: SourceId) -> Nodes {
        self.holders_among(self.runners(frame), frame, source)
    }

    /// The same by key. Only input has holders.
    pub(crate) fn holders_of(&self, key: Key) -> Nodes {
        self.holders_in_turn()(key)
    }

    /// The same for many keys in order. The runners are worked out only once for each frame.
    pub(crate) fn holders_in_turn(&self) -> impl FnMut(Key) -> Nodes {
        let mut last: Option<(u64, Nodes)> = None;
        move |key| {
            let Key::Input { frame, source } = key else { return Nodes::new() };
            last.take_if(|(known, _)| *known != frame);
            let (_, runners) = last.get_or_insert_with(|| (frame, self.runners(frame)));
            self.holders_among(runners.clone(), frame, source)
        }
    }

    fn holders_among(&self, mut runners: Nodes, frame: u64, source: SourceId) -> Nodes {
        if let Some(home) = self.home_among(&runners, frame, source) {
            runners.retain(|node| *node != home);
            runners.insert(1, home);
        }
        runners
    }

    /// How many bytes of a block no later incarnation of its source has overruled. None do once it is given up.
    pub(crate) fn standing_bytes(&self, item: Item) -> usize {
        let (Key::Input { frame, source }, Some(run)) = (item.label.key, &self.run) else {
            return item.label.len;
        };
        if self.view.losses.is_given_up(source, frame) {
            return 0;
        }
        let item = Item { replicated: self.replicated_bytes(item), ..item };
        self.view.sources.get(source).map_or(item.label.len, |entry| standing_bytes(&run.graph, entry, item))
    }

    /// How many bytes of a block have been on two nodes, and were not missed by a scan that
    /// [overrules](crate::model::view::Ends::overruling) even those.
    pub(crate) fn replicated_bytes(&self, Item { label, replicated }: Item) -> usize {
        match (label.key, &self.run) {
            (Key::Input { source, .. }, Some(run))
                if self.view.ends.overruling.get(&source).is_some_and(|&later| label.incarnation < later) =>
            {
                let lone = Item { label, replicated: 0 };
                replicated.min(standing_bytes(&run.graph, &self.view.sources[source], lone))
            }
            _ => replicated,
        }
    }

    /// [`View::input_end`], without a visit to every source.
    pub(crate) fn input_end(&self, input: usize) -> u64 {
        let known = self.run.as_ref().and_then(|run| run.bounds.ends.get(input).copied());
        known.unwrap_or_else(|| self.view.input_end(input))
    }

    /// How many tokens of a source the view shows to be acknowledged.
    pub(crate) fn acknowledged(&self, source: SourceId) -> u64 {
        let (Some(run), Some(entry)) = (&self.run, self.view.sources.get(source)) else { return 0 };
        let ingested = run.graph.input_before(entry.input, self.view.marks.ingested);
        entry.acknowledged.max(ingested.min(self.input_end(entry.input)))
    }

    /// How many bytes of a block of input are final, since they stand and their tokens have been acknowledged.
    /// It may have been another block that was, but the parts that stand of any two never differ.
    pub(crate) fn acknowledged_bytes(&self, item: Item) -> usize {
        let (Key::Input { frame, source }, Some(run)) = (item.label.key, &self.run) else { return 0 };
        let Some(entry) = self.view.sources.get(source) else { return 0 };
        let tokens =
            self.acknowledged(source).saturating_sub(frame_tokens(&run.graph, entry.input, frame).start);
        self.standing_bytes(item).min((tokens as usize).saturating_mul(source_token_bytes(&run.graph, entry)))
    }

    /// How many bytes of a block of input may be computed from.
    pub(crate) fn final_bytes(&self, item: Item) -> usize {
        match self.replicated_bytes(item) {
            replicated if replicated == item.label.len => replicated,
            // A restart loses the word that a block is replicated, and there may be no room for another copy.
            replicated => replicated.max(self.acknowledged_bytes(item)),
        }
    }

    pub(crate) fn is_dealt(&self, frame: u64) -> bool {
        frame < self.deals.cursor().end
    }

    /// Whether to go by the frame's runners now. If not, the dealer is about to choose others.
    pub(crate) fn is_routable(&self, frame: u64) -> bool {
        self.is_dealt(frame) || self.is_dealer_silent
    }
}

impl ResolvedRun {
    /// `compiled` has plans that need not be checked again, by epoch.
    pub(crate) fn new(
        view: &View,
        run: &Run,
        mut revisions: Revisions,
        mut compiled: BTreeMap<Epoch, Arc<Compiled>>,
        build: Build,
    ) -> Result<ResolvedRun, ProgramError> {
        let (amendments, revision) = (&*view.amendments, view.amendments.revision());
        let graph = revisions.graph(amendments, revision, build)?;
        let mut graph_of = |entry: &PlanEntry| match entry.revision.cmp(&revision) {
            Ordering::Less => {
                Some(Arc::new(revisions.graph(amendments, entry.revision, build).ok()?.with_ends_of(&graph)))
            }
            Ordering::Equal => Some(graph.clone()),
            Ordering::Greater => match amendments.proposed.as_ref()? {
                Amendment::Add(guest) => revisions.with_guest(revision, guest)?.ok(),
                other => amended(&graph, other, build).ok(),
            },
        };
        let plans = view.plans.log.iter().chain(&view.plans.proposed).filter_map(|entry| {
            let compile = || Compiled::new(graph_of(entry)?, entry.plan.clone()).ok().map(Arc::new);
            Some((entry.epoch, compiled.remove(&entry.epoch).or_else(compile)?))
        });
        let plans = plans.collect();
        revisions.forget_unused(view);
        let ends: Vec<u64> = (0..graph.inputs.len()).map(|input| view.input_end(input)).collect();
        let floor = view.marks.floor;
        Ok(ResolvedRun {
            snapshot_interval: OnceLock::new(),
            id: run.id,
            revision,
            revisions,
            succession: Succession::new(&view.plans, &plans),
            plans,
            floor: graph.front(floor, &ends),
            ingested: view.ingested_front(&graph),
            snapshot: if floor.0 > 0 { snapshot_names(&graph, floor, &ends) } else { Vec::new() },
            end: ends.iter().any(|&end| end != u64::MAX).then(|| {
                // An open input is not a limit, but a finite stand-in keeps the arithmetic round loops honest.
                graph.front(Position(MAX_TOKEN), &ends)
            }),
            bounds: Bounds { floor, ends },
            graph,
        })
    }

    /// Keeps the graph that a background job has made for a guest, so that committing it does not check it again.
    pub(crate) fn propose_guest(&mut self, guest: &GuestEntry, graph: Arc<Graph>) {
        self.revisions.propose(self.revision, guest, Ok(graph));
    }

    /// Whether a snapshot may come to lie at `position`, on disks that are not nearly full.
    pub(crate) fn is_place_for_snapshot(&self, position: Position) -> bool {
        position.0.is_multiple_of(self.snapshot_interval())
    }

    pub(crate) fn snapshot_interval(&self) -> u64 {
        *self.snapshot_interval.get_or_init(|| snapshot_interval(&self.graph, u64::MAX))
    }

    /// How many tokens an output's stream can give at most, going by the ends and removals that are known.
    pub fn length(&self, stream: StreamId) -> u64 {
        let output = self.graph.outputs.iter().find(|output| output.stream == stream);
        let most = output.map_or(u64::MAX, |output| output.life.max_count());
        self.end.as_ref().map_or(most, |end| self.graph.written(end, stream).min(most))
    }

    /// The longest [`span_to_hold`] of any plan, and no less than a frame.
    pub(crate) fn longest_span(&self) -> u64 {
        self.plans.values().map(|plan| span_to_hold(plan)).fold(self.graph.frame, u64::max)
    }

    /// However small the disks, input must be let in as far as this, or the floor could never rise again.
    pub(crate) fn least_limit(&self, floor: Position) -> u64 {
        floor.0 + least_lead(&self.graph, self.longest_span())
    }

    /// Whether anybody subscribes, to an output that is still planned.
    pub(crate) fn has_subscribers(&self, view: &View) -> bool {
        view.subscriptions.iter().any(|it| !self.graph.outputs[it.output].life.is_retired())
    }

    /// Whether every input's end is known.
    pub(crate) fn has_ended(&self) -> bool {
        self.bounds.ends.iter().all(|&end| end != u64::MAX)
    }

    /// Whether all the input that `name` depends on is known to be acknowledged.
    pub(crate) fn is_computable(&self, name: &Name) -> bool {
        let is_state = matches!(self.graph[name.stream].writer, retune_graph::Writer::State(_));
        name.tokens.end - u64::from(is_state) <= self.graph.written(&self.ingested, name.stream)
    }
}
