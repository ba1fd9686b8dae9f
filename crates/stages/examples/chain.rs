//! Times the fused chain on one core, taking turns with a yardstick if one is named. `bench/chain.sh` runs it.
//!
//! The input is new in every run, and every output is compared with the reference's.

use std::error::Error;
use std::process::Command;
use std::time::Instant;

use bytes::Bytes;
use rand::RngCore;
use rayon::prelude::*;
use retune_buffer::Buffer;
use retune_formats::Noise;
use retune_graph::*;
use retune_stages::chain::Variant;

const ROUNDS: usize = 5;

/// Input for each round. Together with the weights it is more than any cache holds.
const ROUND_BYTES: usize = 256 << 20;

const SIXTEEN_SOURCES: [usize; 16] = [4, 128, 9, 13, 64, 21, 37, 5, 96, 16, 30, 7, 48, 11, 17, 6];

/// A program with its tables, one input, and the outputs that the reference gives.
struct Job {
    graph: Graph,
    tables: Vec<Bytes>,
    input: Part,
    expected: Vec<Vec<u8>>,
}

impl Job {
    fn new(defines: &[(&str, &str)], full_scale_weights: bool) -> Result<Job, Box<dyn Error>> {
        let defines = defines.iter().map(|&(name, value)| (name.into(), value.into()));
        let loaded = retune_stages::load("programs/kestrel.toml", defines)?;
        let (mut tables, graph) = (loaded.tables()?, loaded.graph);
        if full_scale_weights {
            let mut weights = vec![0; tables[1].len()];
            rand::rng().fill_bytes(&mut weights);
            tables[1] = weights.into();
        }

        let stream = graph.inputs[0].stream;
        let (shape, noise) = (&graph[stream].shape, Noise::new(rand::random(), 0));
        let frames = (ROUND_BYTES / shape.bytes()) as u64 / graph.frame;
        let name = Name { stream, tokens: 0..(frames + 1) * graph.frame, region: shape.whole() };
        let input = Part { bytes: noise.make(shape, name.tokens.clone(), &name.region).into(), name };

        let versions =
            Vec::from_iter(tables.iter().map(|table| vec![TableVersion::new(Position(0), table.clone())]));
        let expected = (0..frames).into_par_iter().map(|frame| {
            let read = |_, tokens| noise.make(shape, tokens, &shape.whole());
            retune_reference::spot(&graph, &versions, 0, frame..frame + 1, read)
        });
        let expected = expected.collect::<Result<_, _>>()?;
        Ok(Job { graph, tables, input, expected })
    }

    /// A function that makes each output once, from a part for each source and frame, and returns the MB/s.
    fn contestant(&self, variant: Variant, sources: &[usize]) -> Contestant<'_> {
        let Job { graph, input, .. } = self;
        let stages = Vec::from_iter((0..graph.stages.len()).map(StageId));
        let recipe = variant.recipe(&Chain { graph, stages: &stages, slice: &Slice::default() }).unwrap();
        let kernel = recipe.build(&self.tables);
        let (mut scratch, mut output) =
            (Buffer::zeroed(recipe.scratch_bytes(1)), Buffer::zeroed(self.expected[0].len()));

        let mut parts = vec![];
        for first in input.name.tokens.clone().step_by(graph.frame as usize) {
            let mut name = Name { tokens: first..first + graph.frame, ..input.name.clone() };
            name.region.0[0] = 0..0;
            for width in sources {
                name.region.0[0] = name.region.0[0].end..name.region.0[0].end + width;
                let mut bytes = Buffer::new(graph.bytes(&name));
                input.copy_into(&name, &mut bytes);
                parts.push(Part { name: name.clone(), bytes: bytes.freeze() });
            }
        }

        let (sources, Read { pop, peek, .. }) = (sources.len(), &graph.stages[0].reads[0]);
        Box::new(move || {
            let mut seconds = 0.0;
            for (frame, expected) in (0..).zip(&self.expected) {
                let tokens = frame * graph.frame..(frame + 1) * graph.frame + peek - pop;
                let parts = &parts[frame as usize * sources..][..2 * sources];
                let batch = Batch {
                    firings: frame..frame + 1,
                    reads: &[Window { name: Name { tokens, ..input.name.clone() }, parts }],
                    writes: &mut [&mut output],
                    state: &mut [],
                    scratch: &mut scratch,
                    abandoned: &|| false,
                };
                let start = Instant::now();
                kernel.run(batch).unwrap();
                seconds += start.elapsed().as_secs_f64();
                assert!(*output == **expected, "{variant:?} differs from the reference");
            }
            ROUND_BYTES as f64 / seconds / 1e6
        })
    }
}

type Contestant<'a> = Box<dyn FnMut() -> f64 + 'a>;

/// The best of the rates that it prints after the word "chain".
fn yardstick(path: &str) -> f64 {
    let output = Command::new(path).args(["256", "64"]).output().expect("the yardstick should run");
    let text = String::from_utf8_lossy(&output.stdout);
    let rates = text.split("chain ").skip(1).filter_map(|rest| rest.split(' ').next()?.parse().ok());
    rates.reduce(f64::max).expect("the yardstick should print its rate")
}

fn main() -> Result<(), Box<dyn Error>> {
    let (standard, full_scale) = (Job::new(&[], false)?, Job::new(&[], true)?);
    let small = Job::new(&[("antennas", "64"), ("channels", "256"), ("beams", "32")], false)?;
    let two_hundred = Vec::from_iter((0..200).map(|source| (source + 1) * 512 / 200 - source * 512 / 200));

    let mut contestants: Vec<(String, Contestant)> = vec![];
    if let Some(path) = std::env::args().nth(1) {
        contestants.push(("yardstick".into(), Box::new(move || yardstick(&path))));
    }
    for variant in Variant::supported() {
        contestants
            .push((format!("{variant:?}, 16 sources"), standard.contestant(variant, &SIXTEEN_SOURCES)));
    }
    let variant = Variant::in_use();
    for (name, job, sources) in [
        ("200 sources", &standard, &two_hundred[..]),
        ("1 source", &standard, &[512]),
        ("16 sources, full-scale weights", &full_scale, &SIXTEEN_SOURCES),
        ("small shape, 4 sources", &small, &[4, 30, 9, 21]),
    ] {
        contestants.push((format!("{variant:?}, {name}"), job.contestant(variant, sources)));
    }
    // It takes seconds for each frame, and nobody who has a choice uses it.
    contestants.retain(|(name, _)| variant.name() == "portable" || !name.starts_with("portable"));

    let mut rates = vec![vec![]; contestants.len()];
    for _ in 0..ROUNDS {
        contestants.iter_mut().zip(&mut rates).for_each(|((_, run), rates)| rates.push(run()));
    }
    rates.iter_mut().for_each(|rates| rates.sort_by(f64::total_cmp));
    println!("{:42}{:>7}{:>7}{:>7}  of the first", "MB/s on one core", "worst", "median", "best");
    for ((name, _), rate) in contestants.iter().zip(&rates) {
        let (worst, median, best) = (rate[0], rate[ROUNDS / 2], rate[ROUNDS - 1]);
        println!("{name:42}{worst:7.0}{median:7.0}{best:7.0}{:13.0}%", 100.0 * median / rates[0][ROUNDS / 2]);
    }
    Ok(())
}
