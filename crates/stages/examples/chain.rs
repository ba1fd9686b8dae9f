//! Times the fused chain on one core, taking turns with a yardstick if one is named. `bench/chain.sh` runs it.
//! Given `sky`, it compares the standard chain with those for other samples, two polarisations and tracking.
//!
//! The input is new in every run, and every output is compared with the reference's. Times are the thread's
//! own processor time.

use std::error::Error;
use std::process::Command;

use bytes::Bytes;
use rand::{Rng, RngCore};
use rayon::prelude::*;
use retune_buffer::Buffer;
use retune_formats::Noise;
use retune_graph::*;
use retune_stages::chain::Variant;
use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 5;

/// Input for each round. Together with the weights it is more than any cache holds.
const ROUND_BYTES: usize = 256 << 20;

const SIXTEEN_SOURCES: [usize; 16] = [4, 128, 9, 13, 64, 21, 37, 5, 96, 16, 30, 7, 48, 11, 17, 6];

/// The rms of either part of a voltage when gains are 1.
const USUAL_RMS: f32 = 18.5;

/// Speed depends on the size of voltages. At the last, one part in nine is clipped.
const LEVELS: [f32; 5] = [10.0, USUAL_RMS, 28.0, 40.0, 80.0];

type Failure = Box<dyn Error + Send + Sync>;

#[derive(Clone, Copy)]
struct Data {
    /// Of either part of a voltage, and what that would be with gains of 1.
    rms: f32,
    input_rms: f32,
    full_scale_weights: bool,
    /// Of input. It is at least a frame.
    bytes: usize,
}

const USUAL: Data =
    Data { rms: USUAL_RMS, input_rms: USUAL_RMS, full_scale_weights: false, bytes: ROUND_BYTES };

/// A program with its tables, one input, and the outputs that the reference gives.
struct Job {
    graph: Graph,
    tables: Vec<Bytes>,
    input: Part,
    expected: Vec<Vec<u8>>,
}

impl Job {
    fn new(defines: &[(&str, &str)], data: Data) -> Result<Job, Failure> {
        Job::of(std::fs::read_to_string("programs/kestrel.toml")?, defines, data)
    }

    fn of(text: String, defines: &[(&str, &str)], data: Data) -> Result<Job, Failure> {
        let defines = defines.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let loaded = retune_stages::load_complete(Program { text, defines, ..Program::default() })?;
        let (mut tables, graph) = (loaded.tables()?, loaded.graph);
        let gains = &mut tables[graph.table("gains").ok_or("no gains")?.0];
        *gains = bytemuck::bytes_of(&[data.rms / data.input_rms, 0.0]).repeat(gains.len() / 8).into();
        if let Some(TableId(delays)) = graph.table("delays") {
            // Antennas anywhere within `max_delay`, so that neighbours have nothing in common.
            let sizes = [0.0, 500.0, 1e-9, 0.0, 0.0, 0.0, 0.0, 1e4, 1e-8, 0.0, 0.0, 0.0, 0.0f64];
            let terms = sizes.iter().cycle().map(|size| size * rand::rng().random_range(-1.0..1.0));
            tables[delays] = terms.flat_map(f64::to_le_bytes).take(tables[delays].len()).collect();
        }
        if data.full_scale_weights {
            let mut weights = vec![0; tables[1].len()];
            rand::rng().fill_bytes(&mut weights);
            tables[1] = weights.into();
        }

        let stream = graph.inputs[0].stream;
        let (shape, noise) = (&graph[stream].shape, Noise::new(rand::random(), 0));
        let frames = ((data.bytes / shape.bytes()) as u64 / graph.frame).max(1);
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
        let frame_bytes = graph.frame as usize * graph[input.name.stream].shape.bytes();
        Box::new(move || {
            let mut seconds = 0.0;
            for (frame, expected) in (0..).zip(&self.expected) {
                let tokens = frame * graph.frame..(frame + 1) * graph.frame + peek - pop;
                let parts = &parts[frame as usize * sources..][..2 * sources];
                let batch = Batch {
                    firings: frame..frame + 1,
                    reads: &[Window::new(Name { tokens, ..input.name.clone() }, parts)],
                    writes: &mut [&mut output],
                    state: &mut [],
                    scratch: &mut scratch,
                    worker: &|| false,
                };
                let start = processor_seconds();
                kernel.run(batch).unwrap();
                seconds += processor_seconds() - start;
                assert!(*output == **expected, "{variant:?} differs from the reference");
            }
            (self.expected.len() * frame_bytes) as f64 / seconds / 1e6
        })
    }
}

type Contestant<'a> = Box<dyn FnMut() -> f64 + 'a>;

fn processor_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// The best of the rates that it prints after the word "chain".
fn yardstick(path: &str) -> Result<f64, String> {
    let output = Command::new(path).args(["256", "64"]).output().map_err(|error| error.to_string())?;
    let text = String::from_utf8_lossy(&output.stdout);
    let rates = text.split("chain ").skip(1).filter_map(|rest| rest.split(' ').next()?.parse().ok());
    rates.reduce(f64::max).ok_or_else(|| format!("it printed no rate ({})", output.status))
}

fn compare_variants() -> Result<(), Failure> {
    let (standard, full_scale) =
        (Job::new(&[], USUAL)?, Job::new(&[], Data { full_scale_weights: true, ..USUAL })?);
    let small = Job::new(&[("antennas", "64"), ("channels", "256"), ("beams", "32")], USUAL)?;
    let two_hundred = Vec::from_iter((0..200).map(|source| (source + 1) * 512 / 200 - source * 512 / 200));

    let mut contestants: Vec<(String, Contestant)> = vec![];
    if let Some(path) = std::env::args().nth(1) {
        match yardstick(&path) {
            Ok(_) => {
                let run = move || yardstick(&path).expect("the yardstick ran before");
                contestants.push(("yardstick".into(), Box::new(run)));
            }
            Err(why) => println!("Going on without the yardstick, which may need AVX-512 VNNI: {why}"),
        }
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

    race(contestants, ROUNDS);
    Ok(())
}

fn compare_skies() -> Result<(), Failure> {
    let text = |name| std::fs::read_to_string(format!("programs/{name}.toml"));
    let (kestrel, stokes, data) = (text("kestrel")?, text("stokes")?, Data { bytes: 0, ..USUAL });
    let with = |elem: &str, argument: &str, input_rms| {
        let text = kestrel.replace("\"ci8[", &format!("\"{elem}["));
        let text = text.replace("taps = \"taps\"", &format!("taps = \"taps\"\n{argument}"));
        Job::of(text, &[], Data { input_rms, ..data })
    };
    let jobs = [
        ("the standard chain", with("ci8", "", USUAL_RMS)?),
        ("a filter from a table", with("ci8", "filter = 'default'", USUAL_RMS)?),
        ("tracking", Job::of(text("tracking")?, &[], data)?),
        ("Stokes I", Job::of(stokes.clone(), &[("stokes", "I")], data)?),
        ("Stokes IQUV", Job::of(stokes, &[], data)?),
        ("ci16", with("ci16", "", 18_900.0)?),
        ("i16", with("i16", "", 13_400.0)?),
        ("i8", with("i8", "", 52.3)?),
        ("ci4", with("u8", "packed = 'ci4'", 4.6)?),
        ("i4", with("u8", "packed = 'i4'", 3.3)?),
    ];
    let contestants = jobs
        .iter()
        .map(|(name, job)| (name.to_string(), job.contestant(Variant::in_use(), &SIXTEEN_SOURCES)));
    // Each round is only a frame.
    race(contestants.collect(), 5 * ROUNDS);
    Ok(())
}

/// Runs the contestants in turn, and prints their rates.
fn race(mut contestants: Vec<(String, Contestant)>, rounds: usize) {
    let mut rates = vec![vec![]; contestants.len()];
    for _ in 0..rounds {
        contestants.iter_mut().zip(&mut rates).for_each(|((_, run), rates)| rates.push(run()));
    }
    rates.iter_mut().for_each(|rates| rates.sort_by(f64::total_cmp));
    println!("{:42}{:>7}{:>7}{:>7}  of the first", "MB/s on one core", "worst", "median", "best");
    for ((name, _), rate) in contestants.iter().zip(&rates) {
        let (worst, median, best) = (rate[0], rate[rounds / 2], rate[rounds - 1]);
        println!("{name:42}{worst:7.0}{median:7.0}{best:7.0}{:13.0}%", 100.0 * median / rates[0][rounds / 2]);
    }
}

fn compare_levels() -> Result<(), Failure> {
    let variant = Variant::in_use();
    println!("{:42}default  full-scale weights", format!("{variant:?}, 16 sources, best MB/s"));
    for rms in LEVELS {
        let job = |full_scale_weights| Job::new(&[], Data { rms, full_scale_weights, bytes: 0, ..USUAL });
        let (default, full_scale) = rayon::join(|| job(false), || job(true));
        let [default, full_scale] = [default?, full_scale?].map(|job| {
            let mut run = job.contestant(variant, &SIXTEEN_SOURCES);
            (0..ROUNDS).map(|_| run()).fold(0.0, f64::max)
        });
        println!("{:42}{default:7.0}{full_scale:12.0}", format!("voltages of rms {rms}"));
    }
    Ok(())
}

fn main() -> Result<(), Failure> {
    if std::env::args().nth(1).is_some_and(|word| word == "sky") {
        return compare_skies();
    }
    compare_variants()?;
    compare_levels()
}
