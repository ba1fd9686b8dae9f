//! Draws a graph of `scramble` stages that is consistent and live by construction, and writes it as TOML.

use std::fmt;

use num_integer::Integer;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_graph::{Axis, Elem, Graph, Shape, StreamId, Writer};

/// Rates are counted for this many positions, so that all are whole.
const PERIOD: u64 = 120;
/// The rates that a stream is kept between where there is a choice.
const USUAL_RATES: std::ops::RangeInclusive<u64> = PERIOD / 8..=PERIOD * 2;
const MOST_POPPED: u64 = 16;

pub(super) struct Sketch {
    rng: ChaCha8Rng,
    frame: u64,
    axes: Vec<Axis>,
    /// The inputs come first.
    streams: Vec<Stream>,
    stages: Vec<Stage>,
}

struct Stream {
    writer: Option<usize>,
    shape: Shape,
    rate: u64,
    read: bool,
    output: bool,
}

#[derive(Default)]
struct Stage {
    rate: u64,
    salt: u32,
    kernel: bool,
    reads: Vec<Read>,
    writes: Vec<usize>,
    independent: Vec<Axis>,
    state: Option<Shape>,
    table: Option<Shape>,
}

struct Read {
    stream: usize,
    pop: u64,
    peek: u64,
    delay: u64,
    initial: u8,
}

impl Sketch {
    pub fn draw(seed: u64, sequential: bool) -> Sketch {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let axes = ["a", "b"].map(|name| Axis { name: name.into(), len: rng.random_range(2..=6) });
        let axes = axes[..*[0, 1, 1, 2, 2].choose(&mut rng).expect("a choice")].to_vec();
        let mut sketch =
            Sketch { frame: rng.random_range(4..=64), rng, axes, streams: vec![], stages: vec![] };
        let inputs = sketch.pick(&[1, 1, 1, 2, 2, 3]);
        for input in 0..inputs {
            let rate = if input == 0 { PERIOD } else { sketch.pick(&[40, 60, 80, 120, 120, 180, 240]) };
            let shape = sketch.shape(&[]);
            sketch.streams.push(Stream { writer: None, shape, rate, read: false, output: false });
        }
        sketch.add_stages(sequential)
    }

    /// One whose inputs are like some streams of `host`. Returns the names of those too.
    /// One that `replaces` it has just the host's inputs.
    pub fn draw_guest(seed: u64, host: &Graph, replaces: bool) -> (Sketch, Vec<String>) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let is_open = |id: usize| host.life(StreamId(id)).removal.is_none();
        let streams = host.streams.iter().enumerate().filter(|&(id, stream)| {
            let is_named = !matches!(stream.writer, Writer::State(_)) && !stream.name.contains(':');
            is_named && is_open(id) && PERIOD.is_multiple_of(stream.rate.per)
        });
        let (streams, count) = (Vec::from_iter(streams.map(|(_, it)| it)), rng.random_range(1..=2));
        let tapped: Vec<_> = match replaces {
            true => host.inputs.iter().map(|input| &host[input.stream]).collect(),
            false => streams.choose_multiple(&mut rng, count).copied().collect(),
        };
        let mut axes: Vec<Axis> = tapped.iter().flat_map(|stream| stream.shape.axes.clone()).collect();
        axes.sort_by(|a, b| a.name.cmp(&b.name));
        axes.dedup();
        let inputs = tapped.iter().map(|stream| {
            let (shape, rate) = (stream.shape.clone(), stream.rate.count_in(PERIOD));
            Stream { writer: None, shape, rate, read: false, output: false }
        });
        let sequential = rng.random();
        let sketch = Sketch { frame: host.frame, rng, axes, streams: inputs.collect(), stages: vec![] };
        (sketch.add_stages(sequential), tapped.iter().map(|stream| stream.name.clone()).collect())
    }

    /// Completes a sketch that has only its inputs.
    fn add_stages(mut self, sequential: bool) -> Sketch {
        let inputs = self.streams.len();
        let steps = self.rng.random_range(1..=5);
        let certain = self.rng.random_range(0..steps);
        for step in 0.. {
            let unread_input = self.streams[..inputs].iter().position(|input| !input.read);
            if step >= steps && unread_input.is_none() {
                break;
            }
            let first = unread_input.filter(|_| step >= steps).unwrap_or_else(|| self.some_stream());
            match sequential && (step == certain || self.chance(0.3)) {
                true if self.chance(0.5) => self.add_loop(first),
                stateful => self.add_stage(first, self.streams.len(), stateful),
            }
        }
        self.choose_outputs();
        self
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("a choice")
    }

    fn some_stream(&mut self) -> usize {
        self.some_stream_below(self.streams.len())
    }

    /// Mostly one that nothing reads yet, so that graphs grow long as well as wide.
    fn some_stream_below(&mut self, end: usize) -> usize {
        let unread: Vec<usize> = (0..end).filter(|&stream| !self.streams[stream].read).collect();
        if !unread.is_empty() && self.chance(0.8) {
            self.pick(&unread)
        } else {
            self.rng.random_range(0..end)
        }
    }

    fn shape(&mut self, required: &[Axis]) -> Shape {
        let mut axes = self.axes.clone();
        axes.retain(|axis| required.contains(axis) || self.rng.random_bool(0.75));
        axes.shuffle(&mut self.rng);
        Shape { elem: self.pick(&[Elem::U8, Elem::I16, Elem::Ci8, Elem::U32, Elem::I32, Elem::U64]), axes }
    }

    /// Adds a stage that reads `first`, and perhaps other streams below `others`.
    fn add_stage(&mut self, first: usize, others: usize, stateful: bool) {
        let mut streams = vec![first];
        let mut rate = self.streams[first].rate;
        for _ in 0..self.pick(&[0, 0, 1, 1, 2]) {
            let other = self.some_stream_below(others);
            let common = rate.gcd(&self.streams[other].rate);
            if streams.iter().chain([&other]).all(|&stream| self.streams[stream].rate / common <= MOST_POPPED)
            {
                streams.push(other);
                rate = common;
            }
        }
        let slower = self.pick(&[1, 1, 2, 3, 4, 5]);
        if rate.is_multiple_of(slower) && rate / slower >= PERIOD / 24 {
            rate /= slower;
        }
        let mut independent = self.streams[first].shape.axes.clone();
        independent.retain(|_| self.rng.random_bool(0.7));
        let stage = Stage {
            rate,
            salt: self.rng.random_range(0..1 << 20),
            kernel: self.chance(0.5),
            reads: streams.iter().map(|&stream| self.read(stream, rate)).collect(),
            state: stateful.then(|| self.shape(&independent)),
            table: self.chance(0.3).then(|| self.shape(&[])),
            independent,
            writes: vec![],
        };
        self.stages.push(stage);
        streams.iter().for_each(|&stream| self.streams[stream].read = true);
        for _ in 0..self.pick(&[1, 1, 1, 2]) {
            let pushes: Vec<u64> = (1..=5).filter(|push| USUAL_RATES.contains(&(rate * push))).collect();
            let push = if pushes.is_empty() { 1 } else { self.pick(&pushes) };
            self.add_write(self.stages.len() - 1, rate * push);
        }
    }

    fn read(&mut self, stream: usize, stage_rate: u64) -> Read {
        let pop = self.streams[stream].rate / stage_rate;
        let (further, delay) =
            (self.pick(&[0, 0, 0, 0, 1, 2, 3, 7, 19]), self.pick(&[0, 0, 0, 0, 0, 1, 2, 5, 23]));
        Read { stream, pop, peek: pop + further, delay, initial: self.rng.random_range(0..100) }
    }

    fn add_write(&mut self, stage: usize, rate: u64) -> usize {
        let shape = self.shape(&self.stages[stage].independent.clone());
        self.stages[stage].writes.push(self.streams.len());
        self.streams.push(Stream { writer: Some(stage), shape, rate, read: false, output: false });
        self.streams.len() - 1
    }

    /// Adds up to three stages in a row, with feedback round them all and perhaps round some.
    fn add_loop(&mut self, mut stream: usize) {
        let (first, outside) = (self.stages.len(), self.streams.len());
        for _ in 0..self.rng.random_range(1..=3) {
            let stateful = self.chance(0.2);
            self.add_stage(stream, outside, stateful);
            stream = self.stages[self.stages.len() - 1].writes[0];
        }
        let last = self.stages.len() - 1;
        self.feed_back(last, first);
        if self.chance(0.3) {
            let from = self.rng.random_range(first..=last);
            let to = self.rng.random_range(first..=from);
            self.feed_back(from, to);
        }
    }

    fn feed_back(&mut self, from: usize, to: usize) {
        let (from_rate, to_rate) = (self.stages[from].rate, self.stages[to].rate);
        let main = self.stages[from].writes[0];
        let stream = match self.streams[main].rate.is_multiple_of(to_rate) && self.chance(0.6) {
            true => main,
            false => self.add_write(from, from_rate.lcm(&to_rate)),
        };
        let mut read = self.read(stream, to_rate);
        // The least delay is the most that any firing lacks of what the firings before it have sent round.
        let sent = |firings: u64| {
            let firings = (to + 1..=from).fold(firings, |firings, stage| {
                let read = &self.stages[stage].reads[0];
                let items = firings * self.push(read.stream) + read.delay;
                items.checked_sub(read.peek).map_or(0, |spare| spare / read.pop + 1)
            });
            firings * self.push(stream)
        };
        let lacking =
            (0..4 * PERIOD).map(|firing| (firing * read.pop + read.peek).saturating_sub(sent(firing)));
        let least = lacking.max().unwrap_or(0);
        let slack = self.pick(&[0, 0, 0, 1, 3, self.frame, 3 * self.frame]);
        read.delay = least + (slack * self.streams[stream].rate).div_ceil(PERIOD);
        self.stages[to].reads.push(read);
    }

    fn push(&self, stream: usize) -> u64 {
        let stream = &self.streams[stream];
        stream.rate / self.stages[stream.writer.expect("a stage writes it")].rate
    }

    /// Each stage that nothing reads gets an output. Some other streams become outputs, and some go unused.
    fn choose_outputs(&mut self) {
        for stage in 0..self.stages.len() {
            let writes = self.stages[stage].writes.clone();
            if writes.iter().all(|&stream| !self.streams[stream].read) {
                let stream = self.pick(&writes);
                self.streams[stream].output = true;
            }
            for stream in writes {
                let extra = self.chance(0.15);
                self.streams[stream].output |= extra;
            }
        }
    }

    fn name(&self, stream: usize) -> String {
        let Some(writer) = self.streams[stream].writer else { return format!("in{stream}") };
        match &self.stages[writer].writes[..] {
            [_] => format!("s{writer}"),
            writes => format!("s{writer}.{}", writes.iter().take_while(|&&other| other != stream).count()),
        }
    }

    fn write_stage(&self, stage: &Stage, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = stage.reads.iter().map(|Read { stream, delay, initial, .. }| {
            let (name, token) = (self.name(*stream), &self.streams[*stream].shape);
            format!(
                "    {{ stream = \"{name}\", token = \"{token}\", delay = {delay}, initial = {initial} }},\n"
            )
        });
        writeln!(f, "kind = \"scramble\"\nfrom = [\n{}]", from.collect::<String>())?;
        writeln!(f, "pop = {:?}", stage.reads.iter().map(|read| read.pop).collect::<Vec<_>>())?;
        writeln!(f, "peek = {:?}", stage.reads.iter().map(|read| read.peek).collect::<Vec<_>>())?;
        writeln!(f, "push = {:?}", stage.writes.iter().map(|&write| self.push(write)).collect::<Vec<_>>())?;
        let shapes = stage.writes.iter().map(|&write| self.streams[write].shape.to_string());
        writeln!(f, "writes = {:?}", shapes.collect::<Vec<_>>())?;
        writeln!(
            f,
            "independent = {:?}",
            stage.independent.iter().map(|axis| &axis.name).collect::<Vec<_>>()
        )?;
        stage.state.iter().try_for_each(|shape| writeln!(f, "state = \"{shape}\""))?;
        stage.table.iter().try_for_each(|shape| writeln!(f, "table = \"{shape}\""))?;
        writeln!(f, "salt = {}\nkernel = {}", stage.salt, stage.kernel)
    }
}

impl fmt::Display for Sketch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "frame = {}\n\n[inputs]", self.frame)?;
        for (index, input) in self.streams.iter().enumerate().filter(|(_, stream)| stream.writer.is_none()) {
            writeln!(f, "{} = \"{}\"", self.name(index), input.shape)?;
        }
        for (index, stage) in self.stages.iter().enumerate() {
            writeln!(f, "\n[stages.s{index}]")?;
            self.write_stage(stage, f)?;
        }
        writeln!(f, "\n[outputs]")?;
        let outputs = (0..self.streams.len()).filter(|&stream| self.streams[stream].output);
        outputs
            .enumerate()
            .try_for_each(|(index, stream)| writeln!(f, "out{index} = \"{}\"", self.name(stream)))
    }
}
