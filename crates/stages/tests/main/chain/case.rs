//! One batch of a stretch of the chain, run by the plain definitions or by a kernel.

use std::ops::Range;

use bytes::Bytes;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_buffer::Buffer;
use retune_graph::*;
use retune_stages::chain::Variant;

use super::{Sizes, search};

/// How large the random values are.
#[derive(Clone, Copy, Debug)]
pub enum Level {
    /// As on a good day: sums of parts nearly always fit a byte.
    Usual,
    /// Anything that the type can hold, except that floats are seldom special.
    Full,
    /// Only the ends of the range, and zero.
    Extreme,
    /// The least value everywhere, which gives the greatest products.
    Least,
}

pub const LEVELS: [Level; 4] = [Level::Usual, Level::Full, Level::Extreme, Level::Least];

const SPECIAL: [f32; 14] = {
    let (inf, max) = (f32::INFINITY, f32::MAX);
    [0.0, -0.0, 0.5, -0.5, 1.0, 2.5, 126.5, -127.5, 3e9, -3e9, max, inf, -inf, f32::NAN]
};

impl Level {
    /// `typical` is the usual size of a float.
    fn values(self, elem: Elem, bytes: usize, typical: f32, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let mut values = vec![0; bytes];
        for value in values.chunks_mut(elem.real().bytes()) {
            let greatest = (1i64 << (8 * value.len() - 1)) - 1;
            let usual = rng.random_range(-1.0..1.0f32);
            let bits = match (self, elem.is_float()) {
                (Level::Extreme, true) => SPECIAL.choose(rng).unwrap().to_bits().into(),
                (Level::Full, true) if rng.random_ratio(1, 50) => rng.random::<u32>().into(),
                (_, true) => (usual * typical).to_bits().into(),
                (Level::Usual, false) if typical > 1.0 && rng.random_ratio(1, 150) => rng.random(),
                (Level::Usual, false) => (usual * (greatest / 2) as f32) as i64,
                (Level::Full, false) => rng.random(),
                (Level::Extreme, false) => *[-greatest - 1, -greatest, 0, greatest].choose(rng).unwrap(),
                (Level::Least, false) => -greatest - 1,
            };
            value.copy_from_slice(&bits.to_le_bytes()[..value.len()]);
        }
        values
    }

    /// A table of delays that move by several samples within so many positions.
    fn delays(self, antennas: usize, positions: f64, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let sizes = [positions, 150.0, 20.0 / positions, 5.0 / positions.powi(2), 0.0, 0.0, 0.0];
        let sizes = sizes.into_iter().chain([1e4, 0.01, 0.0, 0.0, 0.0, 3.0 / positions.powi(5)]);
        let terms = sizes.cycle().take(13 * antennas).map(|size| match self {
            Level::Extreme if rng.random_ratio(1, 20) => f64::from(*SPECIAL.choose(rng).unwrap()),
            _ => size * rng.random_range(-1.0..1.0),
        });
        terms.flat_map(f64::to_le_bytes).collect()
    }
}

pub struct Case {
    graph: Graph,
    stages: Vec<StageId>,
    slice: Slice,
    firings: Range<u64>,
    input: Part,
    tables: Vec<Bytes>,
    state: Vec<u8>,
}

/// What a batch writes, and the state that it leaves.
pub type Results = (Vec<u8>, Vec<u8>);

impl Case {
    /// A random slice of `stages`, or all of it if `whole`. The levels are of the input and of the tables.
    pub fn new(
        sizes: Sizes,
        stages: Range<usize>,
        firings: Range<u64>,
        [input, tables]: [Level; 2],
        whole: bool,
        rng: &mut ChaCha8Rng,
    ) -> Case {
        Case::of(search(sizes).graph, stages, firings, [input, tables], whole, rng)
    }

    /// The same for any program whose stages are in a row.
    pub fn of(
        graph: Graph,
        stages: Range<usize>,
        firings: Range<u64>,
        [input, tables]: [Level; 2],
        whole: bool,
        rng: &mut ChaCha8Rng,
    ) -> Case {
        let len_of = |axis| {
            graph.streams.iter().find_map(|it| Some(it.shape.axes[it.shape.axis(axis)?].len)).unwrap_or(0)
        };
        let stages: Vec<StageId> = stages.map(StageId).collect();
        let mut slice = Slice::default();
        for (axis, len) in ["antenna", "channel", "beam"].map(|axis| (axis, len_of(axis))) {
            if !whole && stages.iter().all(|&id| graph[id].independent.iter().any(|name| name == axis)) {
                let start = rng.random_range(0..len);
                slice.0.insert(axis.into(), start..rng.random_range(start + 1..=len));
            }
        }

        let tokens = items_read(&graph, &stages, &firings);
        // The input is wider and longer than the batch needs, as the parts of a window may be.
        let stream = graph[stages[0]].reads[0].stream;
        let name = Name {
            stream,
            tokens: tokens.start.saturating_sub(1)..tokens.end + 1,
            region: graph[stream].shape.whole(),
        };
        let bytes = input.values(graph[stream].shape.elem, graph.bytes(&name), 100.0, rng).into();

        let tables = stages.iter().flat_map(|&id| &graph[id].tables).map(|&table| {
            let shape = graph[table].shape.sliced(&slice);
            if shape.elem == Elem::F64 {
                return tables.delays(shape.axes[0].len, name.tokens.end as f64, rng).into();
            }
            tables.values(shape.elem, shape.bytes(), 0.9, rng).into()
        });
        let tables = tables.collect();
        let state = graph[stages[0]].state.map_or(0, |state| graph[state].shape.sliced(&slice).bytes());
        let state = input.values(Elem::F32, state, 100.0, rng);
        Case { graph, stages, slice, firings, input: Part { name, bytes }, tables, state }
    }

    /// `beamform` of one channel, with the given `weight(beam, antenna)` and `voltage(spectrum, antenna)`.
    pub fn beamform(
        sizes: Sizes,
        spectra: u64,
        weight: impl Fn(usize, usize) -> [i8; 2],
        voltage: impl Fn(usize, usize) -> [i8; 2],
        rng: &mut ChaCha8Rng,
    ) -> Case {
        assert_eq!(sizes.channels, 1);
        let mut case = Case::new(sizes, 2..3, 0..spectra, [Level::Least; 2], true, rng);
        let fill = |bytes: &mut Bytes, value: &dyn Fn(usize, usize) -> [i8; 2]| {
            let values = (0..bytes.len() / 2).flat_map(|at| value(at / sizes.antennas, at % sizes.antennas));
            *bytes = values.map(i8::cast_unsigned).collect();
        };
        fill(&mut case.tables[0], &weight);
        fill(&mut case.input.bytes, &voltage);
        case
    }

    fn shape(&self, stream: StreamId) -> Shape {
        self.graph[stream].shape.sliced(&self.slice)
    }

    fn window(&self) -> Name {
        let stream = self.input.name.stream;
        let region = self.graph[stream].shape.region(&self.slice);
        Name { stream, tokens: items_read(&self.graph, &self.stages, &self.firings), region }
    }

    pub fn plain(&self) -> Results {
        let (mut first, mut stream) =
            (self.window().tokens.start, Buffer::copy_of(&self.input.extract(&self.window()).bytes));
        let (mut tables, mut state) = (self.tables.iter(), Buffer::copy_of(&self.state));
        for (index, stage) in self.stages.iter().map(|&id| &self.graph[id]).enumerate() {
            let (read, written) = (self.shape(stage.reads[0].stream), self.shape(stage.writes[0].stream));
            let table = stage.tables.iter().map(|&id| {
                (self.graph[id].shape.sliced(&self.slice), Buffer::copy_of(tables.next().unwrap()))
            });
            let table = Vec::from_iter(table);
            let port = &stage.reads[0];
            let firings = first_firings(&self.graph, &self.stages[index..], &self.firings);
            let start = firings.start * stage.writes[0].push;
            let pushed = stage.writes[0].push as usize * written.bytes();
            let mut output = Buffer::new(firings.clone().count() * pushed);
            for (index, output) in firings.zip(output.chunks_mut(pushed)) {
                let (items, offset) =
                    (port.items(&(index..index + 1)), |item| (item - first) as usize * read.bytes());
                let bytes = &stream[offset(items.start)..offset(items.end)];
                let firing = Firing {
                    index,
                    reads: &[Tokens { shape: &read, bytes }],
                    writes: &mut [TokensMut { shape: &written, bytes: output }],
                    state: stage.state.map(|_| TokensMut { shape: &written, bytes: &mut state }),
                    tables: &Vec::from_iter(table.iter().map(|(shape, bytes)| Tokens { shape, bytes })),
                    abandoned: &|| false,
                };
                stage.op.fire(firing).unwrap();
            }
            (first, stream) = (start, output);
        }
        (stream.to_vec(), state.to_vec())
    }

    pub fn recipe(&self, variant: Variant) -> Box<dyn Recipe> {
        variant.recipe(&Chain { graph: &self.graph, stages: &self.stages, slice: &self.slice }).unwrap()
    }

    /// Runs the variant's kernel on input in random parts, with rubbish in all that it may write.
    pub fn fast(&self, variant: Variant, worker: &dyn Worker, rng: &mut ChaCha8Rng) -> Results {
        let recipe = self.recipe(variant);
        assert_eq!(recipe.stages(), self.stages.len());
        let count = self.firings.end - self.firings.start;
        let write = &self.graph[self.stages[self.stages.len() - 1]].writes[0];
        let [mut output, mut scratch] =
            [(count * write.push) as usize * self.shape(write.stream).bytes(), recipe.scratch_bytes(count)]
                .map(|len| {
                    let mut buffer = Buffer::new(len);
                    // Quiet rubbish must be tried too: loud rubbish alone would always rule out three products.
                    if rng.random() {
                        rng.fill_bytes(&mut buffer)
                    } else {
                        buffer.fill(0xf5)
                    }
                    buffer
                });
        let mut parts = vec![];
        self.scatter(self.input.name.clone(), rng.random_range(0..7), &mut parts, rng);
        parts.shuffle(rng);
        let tables: Vec<Bytes> = self.tables.iter().map(|table| misaligned(table, rng)).collect();
        let mut state = self.state.clone();
        let batch = Batch {
            firings: self.firings.clone(),
            reads: &[Window::new(self.window(), &parts)],
            writes: &mut [&mut output],
            state: &mut state,
            scratch: &mut scratch,
            worker,
        };
        recipe.build(&tables).run(batch).unwrap();
        (output.to_vec(), state)
    }

    fn scatter(&self, name: Name, depth: u32, parts: &mut Vec<Part>, rng: &mut ChaCha8Rng) {
        if name.elements() == 0 {
            return;
        }
        if depth == 0 {
            return parts.push(Part { bytes: misaligned(&self.input.extract(&name).bytes, rng), name });
        }
        let (mut low, mut high) = (name.clone(), name.clone());
        let axis = rng.random_range(0..=name.region.0.len());
        if let Some(range) = name.region.0.get(axis) {
            let cut = rng.random_range(range.clone());
            (low.region.0[axis].end, high.region.0[axis].start) = (cut, cut);
        } else {
            let cut = rng.random_range(name.tokens);
            (low.tokens.end, high.tokens.start) = (cut, cut);
        }
        self.scatter(low, depth - 1, parts, rng);
        self.scatter(high, depth - 1, parts, rng);
    }
}

/// The firings of the first of `stages` that these of the last need.
fn first_firings(graph: &Graph, stages: &[StageId], firings: &Range<u64>) -> Range<u64> {
    let [first, rest @ ..] = stages else { panic!("no stages") };
    if rest.is_empty() {
        return firings.clone();
    }
    let (items, push) = (items_read(graph, rest, firings), graph[*first].writes[0].push);
    items.start / push..items.end.div_ceil(push)
}

fn items_read(graph: &Graph, stages: &[StageId], firings: &Range<u64>) -> Range<u64> {
    graph[stages[0]].reads[0].items(&first_firings(graph, stages, firings))
}

fn misaligned(bytes: &[u8], rng: &mut ChaCha8Rng) -> Bytes {
    let offset = rng.random_range(0..5);
    Bytes::from([&[0; 4][..offset], bytes].concat()).slice(offset..)
}
