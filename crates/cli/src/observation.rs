//! What a run's samples are of, as its program's parameters say. It goes into the headers of files.

use miette::{IntoDiagnostic, Result, miette};
use retune_client::{Client, Failure};
use retune_formats::{Observation, Timestamp};

const UNKNOWN: &str = "unknown";

#[derive(clap::Args)]
pub struct ObservationArgs {
    /// When sample 0 was taken, such as 2027-01-04T10:00:00Z [default: the program's parameter `start`]
    #[arg(long, value_name = "TIME")]
    start: Option<Timestamp>,
}

impl ObservationArgs {
    /// For a command that has no use for a time.
    pub fn expect_none(&self, help: &'static str) -> Result<()> {
        miette::ensure!(self.start.is_none(), help = help, "--start would have no effect here");
        Ok(())
    }

    pub fn observation(&self, client: &Client) -> Result<Observation> {
        let stated = Stated::of(client)?;
        let needed = |name, value: Option<f64>| {
            let help = "programs/kestrel.toml shows how; or write a .npy file";
            value.ok_or_else(|| miette!(help = help, "the program has no parameter `{name}`, in hertz"))
        };
        let sample_rate = needed("sample_rate", stated.sample_rate)?;
        let frequency = needed("frequency", stated.frequency)?;
        let start = self.start.or(stated.start).unwrap_or_else(|| {
            eprintln!("note: the time of sample 0 is unknown, so 1970 stands in for it; --start gives it");
            Timestamp::UNIX_EPOCH
        });
        Ok(Observation { sample_rate, frequency, start })
    }
}

pub struct Stated {
    pub sample_rate: Option<f64>,
    frequency: Option<f64>,
    start: Option<Timestamp>,
}

impl Stated {
    pub fn of(client: &Client) -> Result<Stated> {
        let view = client.view();
        let run = view.run.as_ref().ok_or(Failure::NoRun).into_diagnostic()?;
        let parameters = run.program.parameters()?;
        let start = parameters.text("start").filter(|&start| start != UNKNOWN).map(|start| {
            start.parse().map_err(|_| {
                miette!("the program's `start` is `{start}`, and no time like 2027-01-04T10:00:00Z")
            })
        });
        let sample_rate = parameters.real("sample_rate").filter(|&rate| rate > 0.0);
        Ok(Stated { sample_rate, frequency: parameters.real("frequency"), start: start.transpose()? })
    }

    /// The `-D` settings that the run lacks to agree with files whose first sample is at `position`.
    pub fn corrections(&self, files: Observation, position: u64) -> Vec<String> {
        // Headers are written with few digits.
        let differs =
            |stated: Option<f64>, found: f64| stated.is_some_and(|it| (it - found).abs() > 1e-6 * it.abs());
        let start = files.time(-(position as f64));
        let apart = self.start.map_or(f64::INFINITY, |it| it.duration_since(start).as_secs_f64().abs());
        let corrections = [
            differs(self.sample_rate, files.sample_rate)
                .then(|| format!("sample_rate={}", files.sample_rate)),
            differs(self.frequency, files.frequency).then(|| format!("frequency={}", files.frequency)),
            (self.sample_rate.is_some() && apart * files.sample_rate > 0.5).then(|| format!("start={start}")),
        ];
        corrections.into_iter().flatten().collect()
    }
}
