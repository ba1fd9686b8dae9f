//! What a run's samples are of, as its program's parameters say. It goes into the headers of files.

use miette::Result;
use retune_formats::{Observation, Stated, Timestamp, parse_time};

use crate::log::note;

#[derive(clap::Args, Default)]
pub struct ObservationArgs {
    /// When sample 0 was taken, such as 2027-01-04T10:00:00Z [default: the program's parameter `start`]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    start: Option<Timestamp>,
}

impl ObservationArgs {
    /// For a command that has no use for a time.
    pub fn expect_none(&self, help: &'static str) -> Result<()> {
        miette::ensure!(self.start.is_none(), help = help, "--start would have no effect here");
        Ok(())
    }

    /// For a format that can do without times and frequencies.
    pub fn observation_if_stated(&self, stated: Stated) -> Result<Option<Observation>> {
        if self.start.is_some() || (stated.sample_rate.is_some() && stated.frequency.is_some()) {
            return self.observation(stated).map(Some);
        }
        note!(
            "note: no times or frequencies are sent, since they need the parameters `sample_rate` and `frequency`"
        );
        Ok(None)
    }

    pub fn observation(&self, stated: Stated) -> Result<Observation> {
        let start = self.start.or(stated.start).unwrap_or_else(|| {
            note!("note: the time of sample 0 is unknown, so 1970 stands in for it; --start gives it");
            Timestamp::UNIX_EPOCH
        });
        Ok(stated.observation(start)?)
    }
}
