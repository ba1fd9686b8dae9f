//! The demo: a short scenario on the synthetic sky, and a search for the pulse in what the cluster gave.

mod picture;
mod pulse;

use std::path::Path;

use anyhow::Result;
use retune_formats::{Sky, array, npy};
use tempfile::TempDir;

pub use pulse::Detection;

use crate::Machine;
use crate::bench::Bench;
use crate::clients::consumer::output_file;
use crate::job::Job;
use crate::progress::Observer;
use crate::report::Report;
use crate::scenario::Scenario;

pub struct Demo {
    pub report: Report,
    /// What the search found, if the cluster kept its promises.
    pub pulse: Option<Detection>,
    /// The beam that points at the pulse.
    pub true_beam: usize,
}

/// It needs no file but the program that it is part of, and leaves none but the picture.
pub fn run(seed: u64, machine: &Machine, picture: &Path, observer: &Observer) -> Result<Demo> {
    let folder = TempDir::with_prefix("retune-demo-")?;
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/demo.toml"), folder.path())?;
    scenario.program = folder.path().join("kestrel.toml");
    std::fs::write(&scenario.program, include_str!("../../../../programs/kestrel.toml"))?;
    let report = Bench::run(&scenario, seed, machine, folder.path(), observer)?;

    let job = Job::new(&scenario)?;
    let (input, output) = (&job.graph()[job.sources[0].stream], &job.graph()[job.consumers[0].stream]);
    let (sky, beams) = (Sky::new(seed, input.shape.axes[0].len), output.shape.axes[0].len);
    let off_course = |beam: &usize| (array::beam_direction(*beam, beams) - sky.pulse_direction).abs();
    let true_beam = (0..beams).min_by(|a, b| off_course(a).total_cmp(&off_course(b))).unwrap_or(0);
    if !report.passed {
        return Ok(Demo { report, pulse: None, true_beam });
    }

    // The pulse repeats, so its last whole period has come through the slowdown, the switch and the crash.
    let file = npy::Reader::open(output_file(&Bench::folder(folder.path(), 0), 0), &output.shape)?;
    let period = sky.period / output.rate.per;
    let end = file.tokens() / period * period;
    let power = pulse::Excess::new(&file.read(end - period..end)?, beams, output.shape.axes[1].len);
    let found = power.search(|frequency| sky.pulse_delay(frequency) / output.rate.per as f64);
    picture::draw(&power, &found, picture)?;
    Ok(Demo { report, pulse: Some(found), true_beam })
}
