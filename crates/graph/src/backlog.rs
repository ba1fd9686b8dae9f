//! The most that a graph keeps at any position, once its delays have filled and just before its longest firings.
//!
//! The period of a graph can be astronomical, so this is a bound and no search. Each stage keeps pace with its
//! *anchor*, the last point through which all its input passes, to within limits that follow from its reads. Where
//! paths join, the tokens on one wait for the slowest of the others, which those limits bound.

use crate::{Graph, Name, Numbered, Rate, Read, Stage, StreamId, Stride, Writer};

/// How many positions something can be ahead of something else, counting tokens and firings by their rates.
#[derive(Clone, Copy, Default, PartialEq)]
struct Lead {
    least: f64,
    most: f64,
}

impl Lead {
    const UNKNOWN: Lead = Lead { least: f64::INFINITY, most: f64::INFINITY };

    fn plus(self, other: Lead) -> Lead {
        Lead { least: self.least + other.least, most: self.most + other.most }
    }

    fn min(self, other: Lead) -> Lead {
        Lead { least: self.least.min(other.least), most: self.most.min(other.most) }
    }
}

/// The tree of anchors. Its points are the graph's clock, the inputs and the stages, and each comes after its anchor.
struct Anchors<'a> {
    graph: &'a Graph,
    /// For each point: its anchor, and its lead over that.
    points: Vec<(usize, Lead)>,
    /// For each stream, whether it or any that is made from it is read with a delay.
    precedes_delay: Numbered<bool>,
}

const CLOCK: usize = 0;

impl Anchors<'_> {
    fn of(graph: &Graph) -> Anchors<'_> {
        let inputs = graph.inputs.iter().map(|input| {
            let Rate { count, per } = graph[input.stream].rate;
            (CLOCK, Lead { least: -((per - 1) as f64) / count as f64, most: 0.0 })
        });
        let points = std::iter::once((CLOCK, Lead::default())).chain(inputs).collect();
        let mut precedes_delay = graph.streams.filled(false);
        for stage in graph.stages.iter().rev() {
            let precedes =
                stage.on_loop.is_some() || stage.writes.iter().any(|it| precedes_delay[it.stream.0]);
            stage.reads.iter().for_each(|read| precedes_delay[read.stream.0] |= precedes || read.delay > 0);
        }
        let mut anchors = Anchors { graph, points, precedes_delay };
        for stages in graph.stages.kept().chunk_by(|a, b| a.on_loop.is_some() && a.on_loop == b.on_loop) {
            anchors.add(stages);
        }
        anchors
    }

    /// Adds the next stage, or all those of the next loop.
    fn add(&mut self, stages: &[Stage]) {
        let first = self.points.len();
        let writers = stages.iter().flat_map(|stage| &stage.reads).map(|read| self.point(read.stream));
        let anchor = writers.filter(|&point| point < first).reduce(|a, b| self.common(a, b)).unwrap_or(CLOCK);
        self.points.resize(first + stages.len(), (anchor, Lead::UNKNOWN));
        // Loops are live, so only paths that meet no stage twice can hold a stage back.
        for _ in stages {
            let mut has_changed = false;
            for (point, stage) in (first..).zip(stages) {
                let allowed = stage.reads.iter().map(|read| self.allowed_by(stage, read, anchor));
                let lead = allowed.fold(Lead::UNKNOWN, Lead::min);
                has_changed |= std::mem::replace(&mut self.points[point].1, lead) != lead;
            }
            if !has_changed {
                break;
            }
        }
    }

    fn point(&self, stream: StreamId) -> usize {
        match self.graph[stream].writer {
            Writer::Input(input) => 1 + input,
            Writer::Stage(stage) | Writer::State(stage) => self.point_of_stage(stage.0),
        }
    }

    fn point_of_stage(&self, stage: usize) -> usize {
        1 + self.graph.inputs.len() + self.graph.stages.place(stage).expect("nothing reads a forgotten stage")
    }

    fn common(&self, mut a: usize, mut b: usize) -> usize {
        while a != b {
            (a, b) = (self.points[a.max(b)].0, a.min(b));
        }
        a
    }

    fn lead(&self, stream: StreamId, anchor: usize) -> Lead {
        let path = std::iter::successors(Some(self.point(stream)), |&point| Some(self.points[point].0));
        let leads = path.take_while(|&point| point != anchor).map(|point| self.points[point].1);
        leads.fold(Lead::default(), Lead::plus)
    }

    /// The lead that a stage would have if this were its only read.
    fn allowed_by(&self, stage: &Stage, read: &Read, anchor: usize) -> Lead {
        let (pop, peek) = (read.pop as f64, read.peek as f64);
        let (least, most) = match read.stride {
            Stride::Even => (1.0 - peek, pop - peek),
            Stride::After(first) => (1.0 - peek - first as f64, pop - peek - first as f64),
            Stride::Last => (1.0 - pop, 0.0),
            Stride::Parts(parts) if parts.skips() => (-pop, pop),
            Stride::Parts(parts) => (-3.0 * pop / parts.count() as f64, pop / parts.count() as f64),
        };
        let (least, mut most) = (least + read.delay as f64, most + read.delay as f64);
        // A stage that has yet to fire is not as far behind as it will be. Only a delay can make tokens of that.
        if self.precedes_delay[read.stream.0] {
            let at_start = || self.graph.front(stage.life.from, &self.graph.open_ends());
            let is_tap = matches!(read.stride, Stride::After(_));
            most =
                most.max(if is_tap { -(self.graph.written(&at_start(), read.stream) as f64) } else { 0.0 });
        }
        let rate = self.tokens_per_position(read);
        self.lead(read.stream, anchor).plus(Lead { least: least / rate, most: most / rate })
    }

    fn tokens_per_position(&self, read: &Read) -> f64 {
        let Rate { count, per } = self.graph[read.stream].rate;
        count as f64 / per as f64
    }

    /// For each read of a stage, the most tokens that have been written from the first one of its next firing on.
    fn unread(&self, index: usize) -> Vec<u64> {
        let (anchor, _) = self.points[self.point_of_stage(index)];
        let stage @ Stage { reads, .. } = &self.graph.stages[index];
        let allowed: Vec<Lead> = reads.iter().map(|read| self.allowed_by(stage, read, anchor)).collect();
        let unread = reads.iter().enumerate().map(|(port, read)| {
            let others = allowed.iter().enumerate().filter(|&(other, _)| other != port);
            let slowest = others.fold(f64::INFINITY, |slowest, (_, lead)| slowest.min(lead.least));
            let positions = self.lead(read.stream, anchor).most - slowest;
            let waiting = positions * self.tokens_per_position(read) + read.delay as f64;
            (waiting.round() as u64).max(read.peek - 1)
        });
        unread.collect()
    }
}

impl Graph {
    /// Sets [`crate::Stream::most_kept`]. It follows [`Graph::first_needed`].
    pub(crate) fn with_backlogs(mut self) -> Graph {
        let (anchors, mut kept) = (Anchors::of(&self), self.streams.filled(0_u64));
        for (index, stage) in self.stages.iter().enumerate().rev() {
            let again = stage.writes.iter().map(|write| kept[write.stream.0].div_ceil(write.push)).max();
            let again = again.filter(|_| !stage.is_sequential()).unwrap_or(0);
            for (read, unread) in stage.reads.iter().zip(anchors.unread(index)) {
                let step = if let Stride::Parts(parts) = read.stride { parts.max_len() } else { read.pop };
                let tokens = unread.saturating_add(again.saturating_mul(step));
                kept[read.stream.0] = kept[read.stream.0].max(tokens);
            }
        }
        self.streams.iter_mut().zip(&kept).for_each(|(stream, &kept)| stream.most_kept = kept);
        self
    }

    /// Names that are as large as the [`Graph::carry`] at any position can be. Only their sizes mean anything.
    pub fn largest_carry(&self) -> Vec<Name> {
        let names = self.streams.iter().enumerate().filter_map(|(index, stream)| {
            let tokens = match stream.writer {
                Writer::State(stage) if !self[stage].life.is_retired() => 1,
                Writer::Stage(stage) if self[stage].is_sequential() => stream.most_kept,
                _ => return None,
            };
            Some(Name { stream: StreamId(index), tokens: 0..tokens, region: stream.shape.whole() })
        });
        names.flat_map(|name| self.carry_chunks(name)).collect()
    }

    /// How many positions before its own the input can lie that anything after a position needs.
    pub fn longest_history(&self) -> u64 {
        let inputs = self.inputs.iter().map(|input| &self[input.stream]);
        let positions =
            inputs.map(|it| Rate { count: it.rate.per, per: it.rate.count }.count_in(it.most_kept));
        positions.max().unwrap_or(0)
    }
}
