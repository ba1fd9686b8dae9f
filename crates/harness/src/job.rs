//! A scenario's program, with its inputs and outputs dealt out to sources and consumers.

use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use retune_graph::{Elem, Endpoint, Front, Graph, Name, Position, Shape, Slice, StreamId};
use retune_stages::Loaded;

use crate::scenario::{Group, Scenario};

pub struct Job {
    pub loaded: Loaded,
    pub sources: Vec<Tap>,
    pub consumers: Vec<Tap>,
}

/// One client's slice of an input or an output.
#[derive(Clone, Debug)]
pub struct Tap {
    /// Which of the program's inputs or outputs.
    pub endpoint: usize,
    pub stream: StreamId,
    pub slice: Slice,
    /// Of the slice.
    pub shape: Shape,
    /// Seconds by which a consumer trails on purpose.
    pub behind: f64,
}

impl Tap {
    pub fn is_punctual(&self) -> bool {
        self.behind == 0.0
    }

    /// Its stretch of the axis that it shares with others, if it does.
    pub fn range(&self) -> Option<Range<usize>> {
        self.slice.0.values().next().cloned()
    }
}

impl Job {
    pub fn new(scenario: &Scenario) -> Result<Job> {
        let loaded = retune_stages::load(&scenario.program, scenario.defines())?;
        let graph = &loaded.graph;
        let sources = taps(graph, &graph.inputs, &scenario.sources).context("in `sources`")?;
        let consumers = taps(graph, graph.outputs.kept(), &scenario.consumers).context("in `consumers`")?;
        ensure!(consumers.iter().any(Tap::is_punctual), "at least one consumer must not be `behind`");
        let suppliers = scenario.cluster.suppliers;
        ensure!(
            suppliers == 0 || suppliers >= sources.len(),
            "each of the {} sources needs a supplier to begin it; raise `cluster.suppliers`",
            sources.len()
        );
        for (index, input) in graph.inputs.iter().enumerate() {
            let whole = &graph[input.stream].shape;
            let own = || sources.iter().filter(|tap| tap.endpoint == index);
            let once = own().map(|tap| tap.shape.bytes()).sum::<usize>() == whole.bytes();
            ensure!(once, "input `{}` is in two groups of sources; join them", input.name);
            let along_first =
                own().flat_map(|tap| tap.slice.0.keys()).all(|axis| whole.axis(axis) == Some(0));
            let antennas = whole.elem == Elem::Ci8 && whole.axes.len() == 1;
            ensure!(antennas || !scenario.sky, "the sky is ci8[antenna], and `{}` is {whole}", input.name);
            ensure!(along_first, "sources can share `{}` only along its first axis", input.name);
        }
        for name in &scenario.full_range {
            let table = graph.table(name).with_context(|| format!("the program has no table `{name}`"))?;
            let is_float = matches!(graph[table].shape.elem.real(), Elem::F32 | Elem::F64);
            ensure!(!is_float, "`full_range` is for tables of integers, which `{name}` is not");
        }
        Ok(Job { loaded, sources, consumers })
    }

    pub fn graph(&self) -> &Graph {
        &self.loaded.graph
    }

    /// Bytes of all inputs together.
    pub fn bytes_per_position(&self) -> f64 {
        self.sources.iter().map(|tap| self.tokens_per_position(tap) * tap.shape.bytes() as f64).sum()
    }

    pub fn tokens_per_position(&self, tap: &Tap) -> f64 {
        let rate = self.graph()[tap.stream].rate;
        rate.count as f64 / rate.per as f64
    }

    pub fn name(&self, tap: &Tap, tokens: Range<u64>) -> Name {
        Name { stream: tap.stream, tokens, region: self.graph()[tap.stream].shape.region(&tap.slice) }
    }

    pub fn front(&self, position: u64) -> Front {
        self.graph().front(Position(position), &self.graph().open_ends())
    }

    /// How many of a tap's tokens lie before `position`.
    pub fn tokens_before(&self, tap: &Tap, position: u64) -> u64 {
        self.graph().written(&self.front(position), tap.stream)
    }

    /// A tap's tokens in one frame: a block that a source sends, or what one digest covers.
    pub fn tokens_in(&self, tap: &Tap, frame: u64) -> Range<u64> {
        let before = |frame| self.tokens_before(tap, frame * self.graph().frame);
        before(frame)..before(frame + 1)
    }

    /// The position of the last sample that a token needs.
    pub fn position_of(&self, tap: &Tap, token: u64) -> u64 {
        self.graph().position_of(tap.stream, token).0
    }

    pub fn frame_of(&self, tap: &Tap, token: u64) -> u64 {
        self.position_of(tap, token) / self.graph().frame
    }
}

/// The clients of `groups` in order, and then one for each endpoint that no group names.
fn taps(graph: &Graph, endpoints: &[Endpoint], groups: &[Group]) -> Result<Vec<Tap>> {
    let mut taps = vec![];
    for group in groups {
        let name = group.stream.as_ref().unwrap_or(&endpoints[0].name);
        let endpoint = endpoints.iter().position(|endpoint| endpoint.name == *name).ok_or_else(|| {
            let names: Vec<_> = endpoints.iter().map(|endpoint| endpoint.name.as_str()).collect();
            anyhow!("the program has no `{name}`, only {}", names.join(" and "))
        })?;
        let stream = endpoints[endpoint].stream;
        for slice in slices(&graph[stream].shape, group).with_context(|| format!("cannot share `{name}`"))? {
            taps.push(Tap {
                endpoint,
                stream,
                shape: graph[stream].shape.sliced(&slice),
                slice,
                behind: group.behind,
            });
        }
    }
    for (endpoint, &Endpoint { stream, .. }) in endpoints.iter().enumerate() {
        if taps.iter().all(|tap| tap.endpoint != endpoint) {
            taps.push(Tap {
                endpoint,
                stream,
                slice: Slice::default(),
                shape: graph[stream].shape.clone(),
                behind: 0.0,
            });
        }
    }
    Ok(taps)
}

fn slices(shape: &Shape, group: &Group) -> Result<Vec<Slice>> {
    ensure!(group.count.is_none() || group.shares.is_empty(), "give `count` or `shares`, not both");
    let shares = group.count.map_or(group.shares.clone(), |count| vec![1; count]);
    ensure!(group.count != Some(0), "`count` must be 1 or more");
    let has_axis = group.axis.as_ref().is_none_or(|name| shape.axis(name).is_some());
    ensure!(has_axis, "its tokens are {shape}, which has no such axis");
    if shares.len() <= 1 {
        return Ok(vec![Slice::default()]);
    }
    let axis =
        group.axis.as_ref().map_or(Some(0), |name| shape.axis(name)).and_then(|axis| shape.axes.get(axis));
    let axis = axis.with_context(|| format!("its tokens are {shape}, which has no such axis"))?;
    ensure!(shares.len() <= axis.len && !shares.contains(&0), "each client needs at least one {}", axis.name);
    let total: usize = shares.iter().sum();
    let (mut start, mut dealt) = (0, 0);
    let slices = shares.iter().enumerate().map(|(index, share)| {
        dealt += share;
        let others = shares.len() - index - 1;
        let end = (axis.len * dealt / total).clamp(start + 1, axis.len - others);
        Slice([(axis.name.clone(), std::mem::replace(&mut start, end)..end)].into())
    });
    Ok(slices.collect())
}
