//! Chooses which stages of a piece share a loop.
//!
//! Each stage gets a level, which rises across every stream that cannot lie within a loop. Neighbours on one level
//! form a group, so no path leaves a group and comes back, except round a feedback loop with a long delay.

use std::collections::BTreeSet;

use num_integer::Integer;
use retune_graph::{Axis, Graph, Rate, Read, Slice, StageId, components};

use super::stage::{Form, Inlinable};

/// The most work in one period. More would outgrow the instruction cache, and be slow to compile.
pub const MAX_PERIOD_WORK: f64 = 12_000.0;
/// With a delay of this many firings, the stages of a loop can take turns on batches that are worth starting.
const LONG_DELAY: u64 = 256;
/// A stage without state joins the serial stages on both sides of it unless it is heavier than this.
const MAX_BRIDGE_WORK: f64 = 24.0;
/// With this many lanes, going through tokens by rows gains more than keeping state in registers does.
const MIN_ROW_LANES: usize = 128;

pub struct Group {
    /// In the graph's order.
    pub stages: Vec<(StageId, Inlinable)>,
    pub lanes: Vec<Axis>,
    pub is_serial: bool,
    pub size: Size,
}

#[derive(Clone, Copy)]
pub struct Size {
    /// Periods for each position: the greatest common divisor of the stages' rates.
    pub periods: Rate,
    work_per_position: f64,
}

pub fn has_long_delay(read: &Read) -> bool {
    read.delay >= LONG_DELAY * read.pop
}

impl Size {
    /// `None` if the period would be more than `max_work`.
    fn of(mut sizes: impl Iterator<Item = Size>, max_work: f64) -> Option<Size> {
        let first = sizes.next()?;
        let sum = sizes.try_fold(first, |a, b| {
            let per = (a.periods.per / a.periods.per.gcd(&b.periods.per)).checked_mul(b.periods.per)?;
            let periods = Rate { count: a.periods.count.gcd(&b.periods.count), per };
            Some(Size { periods, work_per_position: a.work_per_position + b.work_per_position })
        });
        sum.filter(|size| size.period_work() <= max_work)
    }

    pub fn period_work(&self) -> f64 {
        self.work_per_position * self.periods.per as f64 / self.periods.count as f64
    }
}

/// Stages that must stay together: one alone, or a feedback loop with a short delay. They are places in the piece.
struct Knot {
    stages: Vec<usize>,
    /// `None` if they cannot be inlined.
    size: Option<Size>,
    is_serial: bool,
    level: usize,
    /// Whether all its numbers are numbers that its group imports, so that any of them can be had again for nothing.
    is_view: bool,
    /// A union-find. The root has the size of the whole group.
    parent: usize,
}

struct Partition<'a> {
    graph: &'a Graph,
    stages: &'a [StageId],
    max_work: f64,
    inlinables: Vec<Option<Inlinable>>,
    /// Writers come before readers.
    knots: Vec<Knot>,
    knot_of: Vec<usize>,
}

/// None has more than `max_work` in a period.
pub fn groups(
    graph: &Graph,
    stages: &[StageId],
    fused: &[StageId],
    slice: &Slice,
    max_work: f64,
) -> Vec<Group> {
    let inlinables: Vec<_> = stages
        .iter()
        .map(|&stage| fused.binary_search(&stage).err().and_then(|_| Inlinable::of(graph, stage, slice)))
        .collect();
    let mut partition =
        Partition { graph, stages, max_work, inlinables, knots: vec![], knot_of: vec![0; stages.len()] };
    partition.tie_knots();
    partition.bridge_serial_knots();
    (0..partition.knots.len()).for_each(|knot| partition.place(knot));
    partition.into_groups()
}

impl<'a> Partition<'a> {
    /// The reads of a stage that are written within the piece, each with its writer, apart from long feedback.
    fn edges(&self, place: usize) -> impl Iterator<Item = (&'a Read, usize)> + use<'a> {
        let (graph, stages) = (self.graph, self.stages);
        let reader = &graph[stages[place]];
        reader.reads.iter().filter_map(move |read| {
            let writer = graph.writer(read.stream)?;
            let is_feedback = reader.on_loop.is_some() && reader.on_loop == graph[writer].on_loop;
            stages
                .binary_search(&writer)
                .ok()
                .filter(|_| !(is_feedback && has_long_delay(read)))
                .map(|it| (read, it))
        })
    }

    /// The same for a knot, with the knots of the writers, and without the reads that stay within it.
    fn knot_edges(&self, knot: usize) -> Vec<(&'a Read, usize)> {
        let edges = self.knots[knot].stages.iter().flat_map(|&place| self.edges(place));
        edges
            .map(|(read, writer)| (read, self.knot_of[writer]))
            .filter(|&(_, writer)| writer != knot)
            .collect()
    }

    fn lanes(&self, place: usize) -> Option<&[Axis]> {
        Some(&self.inlinables[place].as_ref()?.lanes)
    }

    fn tie_knots(&mut self) {
        let writers: Vec<Vec<usize>> =
            (0..self.stages.len()).map(|place| self.edges(place).map(|it| it.1).collect()).collect();
        for (index, stages) in components(&writers).into_iter().enumerate() {
            let size = |&place: &usize| {
                let (periods, inlinable) =
                    (self.graph[self.stages[place]].rate, self.inlinables[place].as_ref()?);
                let work_per_position = inlinable.work * periods.count as f64 / periods.per as f64;
                (self.lanes(place) == self.lanes(stages[0])).then_some(Size { periods, work_per_position })
            };
            let size = stages
                .iter()
                .map(size)
                .collect::<Option<Vec<_>>>()
                .and_then(|sizes| Size::of(sizes.into_iter(), self.max_work));
            let first = stages[0];
            let is_serial = stages.len() > 1
                || writers[first].contains(&first)
                || self.graph[self.stages[first]].state.is_some();
            stages.iter().for_each(|&place| self.knot_of[place] = index);
            self.knots.push(Knot { stages, size, is_serial, level: 0, is_view: false, parent: index });
        }
    }

    /// A serial loop waits for its own results, so light stages between its parts come almost free.
    fn bridge_serial_knots(&mut self) {
        let is_light = |knot: &Knot| {
            knot.size.is_some_and(|size| knot.is_serial || size.period_work() <= MAX_BRIDGE_WORK)
        };
        let mut follows: Vec<bool> = self.knots.iter().map(|knot| knot.is_serial && is_light(knot)).collect();
        let mut precedes = follows.clone();
        for knot in 0..self.knots.len() {
            follows[knot] |=
                is_light(&self.knots[knot]) && self.knot_edges(knot).iter().any(|it| follows[it.1]);
        }
        for knot in (0..self.knots.len()).rev() {
            for (_, writer) in self.knot_edges(knot) {
                precedes[writer] |= precedes[knot] && is_light(&self.knots[writer]);
            }
            self.knots[knot].is_serial |= follows[knot] && precedes[knot];
        }
    }

    fn are_alike(&self, a: usize, b: usize) -> bool {
        let [a, b] = [a, b].map(|it| &self.knots[it]);
        a.size.is_some()
            && b.size.is_some()
            && a.is_serial == b.is_serial
            && self.lanes(a.stages[0]) == self.lanes(b.stages[0])
    }

    fn root(&mut self, mut knot: usize) -> usize {
        while self.knots[knot].parent != knot {
            self.knots[knot].parent = self.knots[self.knots[knot].parent].parent;
            knot = self.knots[knot].parent;
        }
        knot
    }

    /// Makes one group of a knot's and those of `others`, unless it would be too large.
    fn merge(&mut self, knot: usize, others: Vec<usize>) -> bool {
        let roots: BTreeSet<usize> = others.into_iter().chain([knot]).map(|it| self.root(it)).collect();
        let Some(size) = Size::of(roots.iter().filter_map(|&root| self.knots[root].size), self.max_work)
        else {
            return false;
        };
        let first = *roots.first().expect("the knot has a root");
        roots.iter().for_each(|&root| self.knots[root].parent = first);
        self.knots[first].size = Some(size);
        true
    }

    fn place(&mut self, knot: usize) {
        let edges = self.knot_edges(knot);
        // Vectors across periods have no way to see the tokens of an earlier period, unless they are in memory.
        let can_be_inner = |read: &Read, writer: usize| match self.knots[knot].is_serial {
            true => !has_long_delay(read),
            false => read.delay == 0 && (read.peek == read.pop || self.knots[writer].is_view),
        };
        let levels = edges.iter().map(|&(read, writer)| {
            self.knots[writer].level
                + usize::from(!(can_be_inner(read, writer) && self.are_alike(knot, writer)))
        });
        let level = levels.max().unwrap_or(0);
        let writers: Vec<usize> =
            edges.iter().map(|it| it.1).filter(|&writer| self.knots[writer].level == level).collect();
        let first = &self.inlinables[self.knots[knot].stages[0]];
        self.knots[knot].is_view = first.as_ref().is_some_and(|it| matches!(it.form, Form::Moves(_)))
            && writers.iter().all(|&it| self.knots[it].is_view);
        self.knots[knot].level = level + usize::from(!self.merge(knot, writers));

        // Readers of one stream share its loads, as the filters of a bank do.
        let graph = self.graph;
        for read in
            self.knots[knot].stages.clone().into_iter().flat_map(|place| &graph[self.stages[place]].reads)
        {
            let readers =
                graph[read.stream].readers.iter().rev().filter_map(|it| self.stages.binary_search(it).ok());
            let is_peer = |&other: &usize| {
                other < knot
                    && self.knots[other].level == self.knots[knot].level
                    && self.are_alike(knot, other)
            };
            if let Some(peer) = readers.map(|place| self.knot_of[place]).find(is_peer) {
                self.merge(knot, vec![peer]);
            }
        }
    }

    fn into_groups(mut self) -> Vec<Group> {
        let mut places = vec![vec![]; self.knots.len()];
        for place in 0..self.stages.len() {
            places[self.root(self.knot_of[place])].push(place);
        }
        let mut roots: Vec<(&Knot, Vec<usize>)> = self.knots.iter().zip(places).collect();
        roots.sort_by_key(|(knot, _)| knot.level);
        let groups = roots.into_iter().filter_map(|(knot, places)| {
            let stages =
                places.into_iter().map(|place| Some((self.stages[place], self.inlinables[place].take()?)));
            let (size, stages) = (knot.size?, stages.collect::<Option<Vec<_>>>()?);
            let first = &stages.first()?.1;
            // Its own kernel is the same loop, except that state goes through memory, and so tokens by rows.
            let is_wide = first.lanes.iter().map(|axis| axis.len).product::<usize>() >= MIN_ROW_LANES;
            let gains_nothing = stages.len() == 1
                && matches!(first.form, Form::Written(..))
                && !first.lanes.is_empty()
                && (!knot.is_serial || (is_wide && self.graph[stages[0].0].on_loop.is_none()));
            let lanes = first.lanes.clone();
            (!gains_nothing).then_some(Group { lanes, stages, is_serial: knot.is_serial, size })
        });
        groups.collect()
    }
}
