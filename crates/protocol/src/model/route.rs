//! Whom to ask for a name. This is all that a plan means to anyone who wants something.

use retune_compiler::{NodeId, TaskId};
use retune_graph::{Name, Position, Writer, overlap};

use crate::limits::MAX_BODY_BYTES;
use crate::model::block::{Key, SourceId};
use crate::model::frames::{frame_of, frame_tokens, is_covered, is_region_covered, source_region};
use crate::model::resolved_view::{ResolvedRun, ResolvedView};
use crate::model::view::{CANDIDATES, PlanEntry};
use crate::{Epoch, Job, Nodes, Urgency, Via};

/// Why a name is wanted, which decides the plan that it is asked under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// By a consumer: the log's cuts decide.
    Output,
    /// By a task of this epoch, or by a consumer that falls back on it.
    Need { epoch: Epoch, urgency: Urgency },
    /// As part of the carry at `position`: by the next task of `epoch`, or else for a snapshot.
    Carry { position: Position, epoch: Option<Epoch>, urgency: Urgency },
    /// As part of the carry at `position`, by the next task of a mirror.
    Mirrored { position: Position, epoch: Epoch, urgency: Urgency },
    /// As the carry from which a mirror starts, or an old plan starts again. It comes from the plan that ran up to there.
    Borrowed { position: Position, urgency: Urgency },
    /// For a reader that trails, if this node has kept it. No plan has a say.
    Cache(NodeId),
}

impl Origin {
    /// That of the task which is asking, if one is.
    pub fn urgency(self) -> Option<Urgency> {
        match self {
            Origin::Output => None,
            Origin::Cache(_) => Some(Urgency::Replay),
            Origin::Need { urgency, .. }
            | Origin::Carry { urgency, .. }
            | Origin::Mirrored { urgency, .. }
            | Origin::Borrowed { urgency, .. } => Some(urgency),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Route {
    pub name: Name,
    /// `None` while there is no way yet, for want of a plan, a source or a deal.
    pub via: Option<Via>,
    pub nodes: Nodes,
    /// How many of them to ask at once. Holders are asked together, as they can tell who should answer.
    pub width: usize,
    /// The frame whose deal it waits for, or would follow if a dealer came back.
    pub undealt: Option<u64>,
    /// The route to a mirror that is asked for the same name.
    pub rival: Option<Box<Route>>,
}

impl Route {
    fn unknown(name: Name, undealt: Option<u64>) -> Route {
        Route { name, via: None, nodes: Nodes::new(), width: 0, undealt, rival: None }
    }

    pub fn job(&self) -> Option<Job> {
        if let Some(Via::Job(job)) = self.via { Some(job) } else { None }
    }

    pub fn leads_as(&self, other: &Route) -> bool {
        (&self.name, self.via, &self.nodes, self.width) == (&other.name, other.via, &other.nodes, other.width)
            && self.rival == other.rival
    }
}

pub(crate) struct Router<'a> {
    pub resolved: &'a ResolvedView,
    pub run: &'a ResolvedRun,
    pub me: Option<NodeId>,
}

impl Router<'_> {
    /// The routes cover `name` exactly once, less any output beyond the end of the stream. Each answer fits one message.
    pub fn route(&self, origin: Origin, name: &Name) -> Vec<Route> {
        let routes = match (origin, self.run.graph[name.stream].writer) {
            (_, Writer::Input(input)) => self.input(input, name),
            (Origin::Cache(node), _) => {
                let nodes = [node].into_iter().collect();
                Some(vec![Route {
                    name: name.clone(),
                    via: Some(Via::Cache),
                    nodes,
                    width: 1,
                    undealt: None,
                    rival: None,
                }])
            }
            (Origin::Output, _) => self.output(name),
            (Origin::Need { epoch, .. }, _) => self.written(epoch, name),
            (Origin::Carry { position, epoch, .. }, _) => self.carry(position, epoch, name),
            (Origin::Mirrored { position, epoch, .. }, _) if position > self.run.bounds.floor => {
                self.carriers(position, epoch, true, name)
            }
            (Origin::Mirrored { position, .. }, _) => self.carry(position, None, name),
            (Origin::Borrowed { position, .. }, _) => {
                let undone = self
                    .resolved
                    .view
                    .plans
                    .undone()
                    .filter(|it| it.cut.max(self.run.bounds.floor) < position);
                match undone {
                    Some(undone) => self.carriers(position, undone.epoch, false, name),
                    None => self.carry(position, None, name),
                }
            }
        };
        let mut routes = routes.unwrap_or_else(|| vec![Route::unknown(name.clone(), None)]);
        let elements = MAX_BODY_BYTES / self.run.graph[name.stream].shape.elem.bytes();
        let too_large = |route: &mut Route| route.via.is_some() && route.name.elements() > elements;
        for route in routes.extract_if(.., too_large).collect::<Vec<_>>() {
            let names = divide(route.name.clone(), elements);
            routes.extend(names.into_iter().map(|name| Route { name, ..route.clone() }));
        }
        routes
    }

    fn undealt(&self, frame: u64) -> Option<u64> {
        Some(frame).filter(|&frame| !self.resolved.is_dealt(frame))
    }

    fn input(&self, input: usize, name: &Name) -> Option<Vec<Route>> {
        let graph = &self.run.graph;
        let sources =
            self.resolved.view.sources.iter().enumerate().filter(|(_, source)| source.input == input);
        // A task waits for all the sources of its input. A client, such as a dump, needs only those of its slice.
        let has_sources = match self.me {
            Some(_) => is_covered(graph, &self.resolved.view.sources, input),
            None => is_region_covered(graph, &self.resolved.view.sources, input, &name.region),
        };
        if !has_sources {
            return None;
        }
        let mut routes = Vec::new();
        for frame in frame_of(graph, input, name.tokens.start)..=frame_of(graph, input, name.tokens.end - 1) {
            let Some(tokens) = overlap(&frame_tokens(graph, input, frame), &name.tokens) else { continue };
            let undealt = self.undealt(frame);
            if !self.resolved.is_routable(frame) {
                routes.push(Route::unknown(Name { tokens, ..name.clone() }, undealt));
                continue;
            }
            let runners = self.resolved.runners(frame);
            let all = frame_tokens(graph, input, frame);
            let (needed, is_look_ahead) = (tokens.end - all.start, tokens.end < all.end);
            for (source, entry) in sources.clone() {
                if let Some(region) = source_region(graph, entry).overlap(&name.region) {
                    let name = Name { stream: name.stream, tokens: tokens.clone(), region };
                    let via = Some(Via::Block(Key::Input { frame, source }));
                    let (mut nodes, mut width) = self.block(&runners, frame, source, is_look_ahead);
                    if let Some(me) =
                        self.me.filter(|&me| is_look_ahead && self.takes_head(me, frame, source, needed))
                    {
                        nodes.retain(|node| *node != me);
                        nodes.insert(0, me);
                        width = 1;
                    }
                    routes.push(Route { name, via, nodes, width, undealt, rival: None });
                }
            }
        }
        Some(routes)
    }

    /// Whether the first `tokens` of a block are due at `node` as a head.
    fn takes_head(&self, node: NodeId, frame: u64, source: SourceId, tokens: u64) -> bool {
        self.resolved.head_tokens(frame, source) >= Some(tokens)
            && self.resolved.head_taker(frame, source) == Some(node)
    }

    /// Whom to ask for a block of input, and how many of them at once.
    fn block(&self, runners: &Nodes, frame: u64, source: SourceId, is_look_ahead: bool) -> (Nodes, usize) {
        let mut nodes = runners.clone();
        let rank = nodes.iter().position(|&node| Some(node) == self.me);
        if let Some(rank) = rank {
            // A spare that wants a frame has usually found its worker slow, so that one is asked last.
            nodes[..=rank].reverse();
        }
        // A block that is due here nearly always comes, so the others need not be bothered yet.
        let width = if rank.is_some_and(|rank| rank < 2) { 1 } else { CANDIDATES };
        let home = self.resolved.home_among(runners, frame, source);
        let Some(home) = home.filter(|home| runners.get(1) != Some(home)) else { return (nodes, width) };

        // The home comes last if a runner should have the block. Otherwise every node would need a link to every home.
        let has_lost_worker = self.resolved.first_worker(frame) != runners.first().copied();
        let last = nodes.iter().position(|&node| node == home).unwrap_or(nodes.len());
        nodes.retain(|node| *node != home);
        let (place, width) = match rank {
            _ if Some(home) == self.me => {
                nodes.sort_by_key(|node| Some(node) != runners.first());
                (0, 2)
            }
            Some(0) if has_lost_worker => (1, 2),
            None if has_lost_worker => (0, CANDIDATES),
            Some(0) | None => (last, width),
            Some(1) if is_look_ahead && !has_lost_worker => (last, 2),
            Some(_) => (1, nodes.len() + 1),
        };
        nodes.insert(place, home);
        (nodes, width)
    }

    fn output(&self, name: &Name) -> Option<Vec<Route>> {
        let (graph, log) = (&self.run.graph, &self.resolved.view.plans.log);
        log.first()?;
        let length = self.run.length(name.stream);
        let cut = |index: usize| match log.get(index) {
            Some(_) if index == 0 => 0,
            Some(entry) => {
                graph.written(&graph.front(entry.cut, &self.run.bounds.ends), name.stream).min(length)
            }
            None => length,
        };
        let mut routes = Vec::new();
        for (index, entry) in log.iter().enumerate() {
            if let Some(tokens) = overlap(&(cut(index)..cut(index + 1)), &name.tokens) {
                routes.extend(self.written(entry.epoch, &Name { tokens, ..name.clone() })?);
            }
        }
        Some(routes)
    }

    fn written(&self, epoch: Epoch, name: &Name) -> Option<Vec<Route>> {
        let (graph, base) = (&self.run.graph, self.resolved.base(epoch));
        let saved = match graph[name.stream].writer {
            Writer::Stage(stage) if graph[stage].is_sequential() => {
                graph.written(&graph.front(base, &self.run.bounds.ends), name.stream)
            }
            _ => 0,
        };
        let within = |range| overlap(&range, &name.tokens).map(|tokens| Name { tokens, ..name.clone() });
        let mut routes =
            within(0..saved).map_or(Some(Vec::new()), |old| self.carry(base, Some(epoch), &old))?;
        if let Some(new) = within(saved..u64::MAX) {
            routes.extend(self.jobs(epoch, self.run.plans.get(&epoch)?.makers(&new)));
        }
        Some(routes)
    }

    /// Carry comes from whichever plan ran up to `position`. That is all there is to handing over state.
    fn carry(&self, position: Position, own: Option<Epoch>, name: &Name) -> Option<Vec<Route>> {
        if position <= self.run.bounds.floor {
            return self.snapshot(name).filter(|_| position == self.run.bounds.floor);
        }
        let plans = &self.resolved.view.plans;
        // Never from a later plan than the asker's: that one may be waiting for the asker's own carry at the cut.
        let latest = own.unwrap_or(plans.log.last()?.epoch);
        let ran_before = |entry: &&PlanEntry| entry.cut < position && entry.epoch <= latest;
        let epoch = plans.running().rfind(ran_before).or(plans.log.first())?.epoch;
        self.carriers(position, epoch, own == Some(epoch), name)
    }

    fn carriers(&self, position: Position, epoch: Epoch, is_own: bool, name: &Name) -> Option<Vec<Route>> {
        let mut routes = self.jobs(epoch, self.run.plans.get(&epoch)?.carriers(name, position)?);
        if is_own {
            // Whoever is asked for a unit also does the ones before it: a stand-in catches up by itself.
            routes.iter_mut().for_each(|route| route.nodes = self.me.into_iter().collect());
        }
        Some(routes)
    }

    fn snapshot(&self, name: &Name) -> Option<Vec<Route>> {
        let view = &self.resolved.view;
        let routes = self.run.snapshot.iter().enumerate().filter_map(|(chunk, stored)| {
            let via = Some(Via::Block(view.snapshot_key(view.marks.floor, chunk)));
            let mut nodes: Nodes =
                view.marks.snapshot.iter().copied().filter(|&node| view.roster.is_readable(node)).collect();
            nodes.sort_by_key(|&node| !view.roster.is_alive(node));
            if let Some(me) = self.me.filter(|_| view.losses.restarts_at(view.marks.floor)) {
                nodes = Nodes::from_slice(&[me]);
            }
            Some(Route { name: stored.overlap(name)?, via, nodes, width: 1, undealt: None, rival: None })
        });
        let routes: Vec<Route> = routes.collect();
        (routes.iter().map(|route| route.name.elements()).sum::<usize>() == name.elements()).then_some(routes)
    }

    pub fn jobs(&self, epoch: Epoch, tasks: Vec<(TaskId, Name)>) -> Vec<Route> {
        let (plan, roster) = (&self.run.plans[&epoch], &self.resolved.view.roster);
        let routes = tasks.into_iter().map(|(task, name)| {
            let job = self.resolved.canonical(Job { epoch, task });
            let via = Some(Via::Job(job));
            let may_run =
                |node: &NodeId| roster.is_alive(*node) && !self.resolved.view.is_spared(*node, job.epoch);
            if let Some(nodes) = plan.nodes(task) {
                let nodes = nodes.iter().copied().filter(may_run).collect();
                let width = if plan.is_mirrored(task.piece) { 2 } else { 1 };
                return Route { name, via, nodes, width, undealt: None, rival: None };
            }
            let frame = plan.home_frame(task);
            let undealt = self.undealt(frame);
            match self.resolved.is_routable(frame) {
                true => {
                    let nodes = self.resolved.runners(frame).into_iter().filter(may_run).collect();
                    Route { name, via, nodes, width: CANDIDATES, undealt, rival: None }
                }
                false => Route::unknown(name, undealt),
            }
        });
        routes.collect()
    }
}

/// Halves `name` until no part has more than `most_elements`: between tokens, or else along the outermost axis.
fn divide(name: Name, most_elements: usize) -> Vec<Name> {
    if name.elements() <= most_elements {
        return vec![name];
    }
    let (mut first, mut second) = (name.clone(), name.clone());
    if name.token_count() > 1 {
        let middle = name.tokens.start + name.token_count() / 2;
        (first.tokens.end, second.tokens.start) = (middle, middle);
    } else {
        let axis = name.region.0.iter().position(|range| range.len() > 1).expect("it has several elements");
        let middle = name.region.0[axis].start + name.region.0[axis].len() / 2;
        (first.region.0[axis].end, second.region.0[axis].start) = (middle, middle);
    }
    [first, second].into_iter().flat_map(|half| divide(half, most_elements)).collect()
}

#[cfg(test)]
mod tests {
    use retune_graph::{Region, StreamId};

    use super::*;

    #[test]
    fn the_parts_of_a_large_name_are_small_and_cover_it_once() {
        let name = Name { stream: StreamId(0), tokens: 3..8, region: Region(vec![1..2, 2..9, 0..10].into()) };
        for most_elements in [1, 9, 69, 70, 349, 350] {
            let parts = divide(name.clone(), most_elements);
            assert!(parts.iter().all(|part| part.elements() <= most_elements && name.contains(part)));
            assert!((0..parts.len()).all(|i| parts[..i].iter().all(|it| it.overlap(&parts[i]).is_none())));
            assert_eq!(parts.iter().map(Name::elements).sum::<usize>(), name.elements());
        }
    }
}
