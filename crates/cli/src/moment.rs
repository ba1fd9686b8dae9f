//! The value of `--at`.

use std::str::FromStr;

use miette::{IntoDiagnostic, Result};
use retune_client::Client;
use retune_formats::{Timestamp, parse_time};
use retune_graph::Position;

/// A place in the stream, as a sample's number or as the time at which that sample was taken.
#[derive(Clone, Copy)]
pub enum Moment {
    Sample(u64),
    Time(Timestamp),
}

impl FromStr for Moment {
    type Err = String;

    fn from_str(word: &str) -> Result<Moment, String> {
        let time = |_| parse_time(word).map(Moment::Time);
        word.parse()
            .map(Moment::Sample)
            .or_else(time)
            .map_err(|why| format!("it is no sample's number, and {why}"))
    }
}

/// The position that `--at` names, if it was given, with a client for the run in which that holds.
pub async fn resolve(client: Client, at: Option<Moment>) -> Result<(Client, Option<Position>)> {
    match at {
        None => Ok((client, None)),
        Some(Moment::Sample(sample)) => Ok((client, Some(Position(sample)))),
        Some(Moment::Time(time)) => {
            let client = client.for_this_run().await.into_diagnostic()?;
            let position = client.statements().and_then(|it| it.position_at(time)).into_diagnostic()?;
            Ok((client, Some(position)))
        }
    }
}
