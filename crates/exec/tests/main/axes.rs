//! Every general stage of the library, and written ones, along every axis, give the reference's bytes under every layout.
//!
//! Compiled code takes an independent axis of 16 or more for its lanes, and unrolls a shorter one. So what a stage sees
//! depends on which axes before and after its own are long, and on how a plan slices them.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_compiler::{Compiled, Layout, Machines, Style, compile};
use retune_exec::Local;
use retune_graph::{Axis, Graph, Position, Program, Slice, StageId, Stream, TableVersion, Writer};

use crate::cluster::Cluster;
use crate::random::{Trial, check_random_plans, for_seeds};
use crate::subgraphs::{noise, run};

/// These fix their own axes, and `chain.rs` tests them. `random.rs` tests `scramble`.
const OTHER_KINDS: [&str; 9] =
    ["unpack", "channelize", "correct", "beamform", "detect", "baseline", "peak", "correlate", "scramble"];
/// These fix their own axes too, and have a test of their own below. That of `bursts` needs far more input, and is in
/// `tests/programs`.
const BURST_KINDS: [&str; 4] = ["bursts", "whiten", "dedisperse", "boxcar"];
const WRITTEN: &str = "written";

const SHORT: [usize; 4] = [2, 3, 4, 4];
/// A slice of the last is still long.
const LONG: [usize; 5] = [16, 16, 17, 20, 50];
const MAX_ELEMENTS: usize = 9000;
/// A first stage of each kind works along each of three axes, each of which is short or long.
const CASES_FOR_EACH_KIND: u64 = 3 * 8;

fn kinds() -> Vec<&'static str> {
    let general =
        retune_stages::kinds().filter(|kind| !OTHER_KINDS.contains(kind) && !BURST_KINDS.contains(kind));
    general.chain([WRITTEN; 4]).collect()
}

fn case_count() -> u64 {
    kinds().len() as u64 * CASES_FOR_EACH_KIND
}

struct Generator {
    rng: ChaCha8Rng,
    head: String,
    /// The arguments of `s0`, `s1` and so on, each with the suffixes of the streams that it writes.
    stages: Vec<(String, &'static [&'static str])>,
    functions: String,
}

impl Generator {
    /// The seed's remainder chooses the stage `s1`, its axis, and which axes are long. All else is random.
    fn graph(seed: u64) -> Graph {
        let (kinds, case) = (kinds(), seed % case_count());
        let (kind, axis) = (kinds[(case / CASES_FOR_EACH_KIND) as usize], (case / 8 % 3) as usize);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut generator = Generator { rng, head: String::new(), stages: vec![], functions: String::new() };
        let mut graph = (0..100).find_map(|_| generator.try_starting(kind, axis, case % 8)).expect(kind);
        for _ in 0..generator.pick(&[0, 0, 2, 6]) {
            let streams = graph.streams.iter().filter(|it| !matches!(it.writer, Writer::State(_)));
            let streams: Vec<&Stream> = streams.collect();
            let (first, second) = (generator.pick(&streams), generator.pick(&streams));
            let (kind, axis) = (generator.pick(&kinds), generator.rng.random_range(0..4));
            graph = generator.try_adding(kind, axis, first, second).unwrap_or(graph);
        }
        graph
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    /// `s0` is a second read for `s1`: the input with one of its axes cut short, or gone, or with its axes reordered.
    fn try_starting(&mut self, kind: &str, axis: usize, long_axes: u64) -> Option<Graph> {
        let [a, b, c] = [1, 2, 4].map(|bit| self.pick(if long_axes & bit == 0 { &SHORT } else { &LONG[..] }));
        let elem =
            if kind == WRITTEN { "f32" } else { self.pick(&["f32", "f32", "cf32", "f64", "i16", "ci8"]) };
        self.head = format!("frame = 8\ninputs.x = '{elem}[a={a}, b={b}, c={c}]'");
        (self.stages, self.functions) = Default::default();
        let (other, other_axis) =
            (self.pick(&["select", "select", "transpose", "copy"]), self.pick(&[0, 1, 2]));
        let graph = self.build_with("kind = 'copy', from = 'x'".into(), &[""])?;
        let input = &graph.streams[0];
        self.stages.clear();
        let graph = self.try_adding(other, other_axis, input, input)?;
        self.try_adding(kind, axis, input, graph.streams.iter().find(|it| it.name == "s0")?)
    }

    /// `None`, and no change, if the program would be refused or too large.
    fn try_adding(&mut self, kind: &str, axis: usize, first: &Stream, second: &Stream) -> Option<Graph> {
        let axes = &first.shape.axes;
        let at = axis.checked_rem(axes.len())?;
        let (Axis { name, len }, n) = (&axes[at], self.rng.random_range(2..4));
        let (place, other_place) = (self.rng.random_range(0..*len), self.rng.random_range(0..*len));
        let (along, new) = (format!("axis = '{name}'"), format!("n{}", self.stages.len()));
        let (one, two) = (format!("'{}'", first.name), format!("'{}'", second.name));
        let both = if self.rng.random() { format!("[{one}, {two}]") } else { format!("[{two}, {one}]") };
        let (from, choices) = match kind {
            WRITTEN => {
                let function = self.function([first, second]);
                return self.build_with(format!("kind = 'own.py:{function}', from = [{one}, {two}]"), &[""]);
            }
            "add" | "subtract" | "multiply" | "divide" | "maximum" | "minimum" => {
                (both, vec!["overflow = 'saturate'".into()])
            }
            "join" => {
                (both, vec![along.clone(), along, format!("axis = '{new}'"), "lengths = [2, 2]".into()])
            }
            "select" => {
                let range =
                    format!("start = {}, stop = {}", place.min(other_place), place.max(other_place) + 1);
                let places =
                    [format!("index = {place}"), format!("indices = [{place}, {other_place}]"), range];
                (one, places.map(|places| format!("{along}, {places}")).into())
            }
            "split" => {
                let lengths = format!("{along}, lengths = [{place}, {}]", len - place);
                (one, vec![lengths.clone(), lengths, format!("{along}, ways = 2"), "ways = 2".into()])
            }
            "sum" | "mean" | "max" | "min" => {
                let two_axes = format!("axis = ['{name}', '{}']", axes[(at + 1) % axes.len()].name);
                // Over more than 16 frames, a firing is done in short steps.
                let terms = [format!("{along}, over = {n}"), format!("{along}, over = 136"), along, two_axes];
                (one, terms.map(|terms| format!("{terms}, overflow = 'saturate'")).into())
            }
            "transpose" => {
                let mut names: Vec<&String> = axes.iter().map(|axis| &axis.name).collect();
                names.shuffle(&mut self.rng);
                (one, vec![format!("axes = {names:?}")])
            }
            "reshape" => {
                let with = |replaced: usize, new: &[String]| {
                    let mut all: Vec<String> =
                        axes.iter().map(|it| format!("{}={}", it.name, it.len)).collect();
                    all.splice(at..(at + replaced).min(axes.len()), new.iter().cloned());
                    format!("axes = {all:?}")
                };
                let merged = format!("{name}={}", len * axes.get(at + 1).map_or(1, |next| next.len));
                let halved = [format!("{new}=2"), format!("{name}={}", len / 2)];
                (one, vec![with(1, &[format!("{new}={len}")]), with(2, &[merged]), with(1, &halved)])
            }
            "fft" | "ifft" => (one, vec![along]),
            "stack" => (one, vec![format!("axis = '{new}={n}'"), format!("axis = '{new}=16', step = 12")]),
            _ => (one, vec![plain_arguments(kind).into()]),
        };
        let arguments = format!("kind = '{kind}', from = {from}, {}", choices.choose(&mut self.rng).unwrap());
        let writes: &[&str] = if kind == "split" { &[".0", ".1"] } else { &[""] };
        self.build_with(arguments.trim_end_matches(", ").into(), writes)
    }

    /// Adds a function whose ports name some axes and leave others to `...`. Many are refused.
    fn function(&mut self, reads: [&Stream; 2]) -> String {
        let name = format!("f{}", self.functions.len());
        let mut lanes = BTreeSet::new();
        let mut has_others = false;
        let tokens = reads.map(|read| {
            let names: Vec<&str> = read.shape.axes.iter().map(|axis| axis.name.as_str()).collect();
            let mut entries: Vec<String> = names.iter().map(|name| format!("'{name}'")).collect();
            lanes.extend(names.iter().filter(|_| self.rng.random_ratio(1, 3)));
            if self.rng.random() {
                let start = self.rng.random_range(0..=names.len());
                let others = start..self.rng.random_range(start..=names.len());
                if !std::mem::replace(&mut has_others, true) {
                    lanes.extend(&names[others.clone()]);
                }
                entries.splice(others, ["...".to_owned()]);
            }
            (names, entries.join(", "))
        });
        let index = |names: &[&str]| ", -1".repeat(names.iter().filter(|it| !lanes.contains(*it)).count());
        let [(x, x_index), (z, z_index)] = tokens.map(|(names, entries)| (entries, index(&names)));
        let mut written: Vec<String> = lanes.iter().map(|name: &&str| format!("'{name}'")).collect();
        written.shuffle(&mut self.rng);
        let table = written.iter().take(1).fold(String::from("'tap=2'"), |all, axis| all + ", " + axis);
        let state = written.iter().fold(String::from("'old=1'"), |all, axis| all + ", " + axis);
        written.insert(self.rng.random_range(0..=written.len()), format!("'{name}=2'"));
        let (lanes, written) = (Vec::from_iter(lanes), written.join(", "));
        let (state, update) = match self.rng.random_ratio(1, 3) {
            true => (format!(", s: State(f32[{state}])"), "y[0, 1], s[0] = s[0], y[0, 0]"),
            false => (String::new(), "y[0, 1] = t[0]"),
        };
        self.functions += &format!(
            "@stage(independent={lanes:?})\n\
             def {name}(x: Read(f32[{x}]), z: Read(f32[{z}]), y: Write(f32[{written}]){state}, t: Table(f32[{table}]) = 1):\n    \
                 y[0, 0] = x[0{x_index}] * t[1] - z[0{z_index}]\n    \
                 {update}\n"
        );
        name
    }

    fn build_with(&mut self, arguments: String, writes: &'static [&'static str]) -> Option<Graph> {
        self.stages.push((arguments, writes));
        let (mut stages, mut outputs) = (String::new(), String::new());
        for (at, (arguments, writes)) in self.stages.iter().enumerate() {
            stages += &format!("s{at} = {{ {arguments} }}\n");
            for (port, write) in writes.iter().enumerate() {
                let stream = format!("'s{at}{write}'");
                if !self.stages.iter().any(|(reader, _)| reader.contains(&stream)) {
                    outputs += &format!("o{at}_{port} = {stream}\n");
                }
            }
        }
        let text = format!("{}\n[stages]\n{stages}[outputs]\n{outputs}", self.head);
        let includes = [("own.py".into(), self.functions.clone())].into();
        let graph = retune_stages::build(&Program { text, includes, ..Program::default() }).ok();
        let is_moderate =
            |it: &Stream| it.rate.count * it.shape.elements() as u64 <= MAX_ELEMENTS as u64 * it.rate.per;
        let graph = graph.filter(|graph| graph.streams.iter().all(is_moderate));
        self.stages.truncate(self.stages.len() - usize::from(graph.is_none()));
        graph
    }
}

/// For the kinds that name no axis.
fn plain_arguments(kind: &str) -> &'static str {
    match kind {
        "copy" | "unstack" | "real" | "imag" => "",
        "conjugate" | "gain" | "magnitude" | "power" => "overflow = 'saturate'",
        "accumulate" => "type = 'f32'",
        "cast" => "type = 'i8', overflow = 'saturate'",
        "clamp" => "min = -20, max = 30",
        "decimate" => "by = 3, phase = 1",
        "fir" => "taps = 3",
        "repeat" => "times = 2",
        "resample" => "up = 2, down = 3, taps = 5",
        "scale" => "by = 0.75, plus = 1",
        "smooth" => "weight = 0.25",
        _ => panic!("give the new kind `{kind}` its arguments here"),
    }
}

#[test]
fn every_stage_along_every_axis_matches_the_reference_under_every_layout() {
    for_seeds(case_count(), |seed| match_under_every_layout(Generator::graph(seed), seed));
}

#[test]
fn the_burst_search_matches_the_reference_under_every_layout() {
    let text = "inputs.x = 'f32[beam=5, channel=16]'
        stages.whiten = { from = 'x', block = 8 }
        stages.dedisperse = { from = { stream = 'whiten', delay = 7 }, trials = 8, highest = 6e8, lowest = 5e8 }
        stages.boxcar = { from = { stream = 'dedisperse', delay = 31 }, block = 8 }
        outputs.scores = 'boxcar'";
    let program = Program { text: text.into(), ..Program::default() };
    for_seeds(24, |seed| match_under_every_layout(retune_stages::build(&program).unwrap(), seed));
}

fn match_under_every_layout(graph: Graph, seed: u64) {
    let (graph, mut rng) = (Arc::new(graph), ChaCha8Rng::seed_from_u64(seed));
    let positions = rng.random_range(40..60) + if graph.original.is_some() { 136 } else { 0 };
    let inputs =
        vec![noise(&mut rng, &graph[graph.inputs[0].stream].shape, positions, seed.is_multiple_of(5))];
    let tables = graph.tables.iter().map(|table| noise(&mut rng, &table.shape, 1, false));
    let tables: Vec<_> = tables.map(|bytes| vec![TableVersion::new(Position(0), bytes)]).collect();
    let expected = retune_reference::run(&graph, &tables, &inputs).unwrap();
    let trial = Trial { graph: graph.clone(), inputs, tables, expected, rng };

    let local = Local::for_whole(graph.clone(), 1, &trial.whole());
    assert!(
        run(&local, &trial.whole(), &trial.inputs[0], &trial.tables).unwrap() == trial.expected,
        "{graph}"
    );
    let machines = Machines::alike(3);
    for layout in Layout::ALL {
        let choices = Style::from(layout).choices(&graph, &machines);
        let plan = Compiled::new(graph.clone(), compile(&graph, &choices, &machines).unwrap()).unwrap();
        let log = [(Position(0), plan)];
        let mut cluster = Cluster::new(&log, &trial.inputs, &trial.tables, seed);
        let outputs = (0..graph.outputs.len()).map(|output| cluster.read(output, trial.whole().positions));
        assert!(Vec::from_iter(outputs) == trial.expected, "{layout:?}: {graph}");
    }
    check_random_plans(trial, seed);
}

/// Otherwise the test above could pass although its stages were too large to be compiled into loops.
#[test]
fn most_cases_are_compiled_with_lanes() {
    let is_compiled = |seed: &u64| {
        let graph = Generator::graph(*seed);
        let stages: Vec<StageId> = (0..graph.stages.len()).map(StageId).collect();
        let subgraphs = retune_lang::subgraphs(&graph, &stages, &Slice::default());
        subgraphs.iter().flat_map(|it| &it.members).any(|member| graph[member.stage].name == "s1")
    };
    let with_long_axes = Vec::from_iter((0..case_count()).filter(|seed| seed % 8 != 0).step_by(5));
    let compiled = with_long_axes.iter().copied().filter(is_compiled).count();
    assert!(2 * compiled > with_long_axes.len(), "{compiled} of {}", with_long_axes.len());
}

/// A stage with no `Read` may give an axis another length than the stream that drives it has.
#[test]
fn a_generator_matches_the_reference_whatever_the_axes_of_its_driver() {
    for (own, drivers) in [(32, 4), (4, 32), (32, 32), (50, 16)] {
        let text = format!(
            "frame = 8\ninputs.x = 'f32[a={drivers}]'\nstages.s = {{ kind = 'own.py', from = 'x' }}\noutputs.y = 's'"
        );
        let source = format!(
            "@stage(independent=('a', 'b'))\ndef s(y: Write(f32['a={own}', 'b=3'])):\n    y[0] = f32(firing())\n"
        );
        let program = Program { text, includes: [("own.py".into(), source)].into(), ..Program::default() };
        let graph = Arc::new(retune_stages::build(&program).unwrap());
        for_seeds(20, |seed| {
            let inputs = vec![vec![0; 40 * 4 * drivers].into()];
            let expected = retune_reference::run(&graph, &[], &inputs).unwrap();
            let rng = ChaCha8Rng::seed_from_u64(seed);
            check_random_plans(Trial { graph: graph.clone(), inputs, tables: vec![], expected, rng }, seed);
        });
    }
}
