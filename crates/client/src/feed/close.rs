//! Ends a slice's stream where it is, together with its flags.

use retune_formats::FlagGrid;
use retune_protocol::Failure;

use super::survey::Survey;
use crate::gateway::flag_stored_samples;
use crate::{Client, Error, Result, SourceOptions};

/// A live gateway may take its slice back before the end is committed.
const MAX_RETRIES: usize = 4;

/// If this is interrupted, it can be run again.
pub async fn close_input(client: &Client, input: &str, options: SourceOptions) -> Result<()> {
    let client = client.for_run(client.run().await?.0);
    for _ in 0..MAX_RETRIES {
        match try_to_close(&client, input, options.clone()).await {
            Err(Error::Failed(Failure::Fenced)) => {}
            outcome => return outcome,
        }
    }
    try_to_close(&client, input, options).await
}

async fn try_to_close(client: &Client, input: &str, options: SourceOptions) -> Result<()> {
    let (run, graph) = client.run().await?;
    let (client, slice) = (client.for_run(run), options.slice_id(&graph, input)?);
    let record = slice.record(&client.view());
    let Some((flags, grid)) = record.flags.and_then(|it| Some((it, FlagGrid::of(&graph, slice.input, it)?)))
    else {
        return client.source(input, options).await?.close().await;
    };
    let (name, stretch) = (&graph.inputs[flags].name, grid.stretch());
    let flag_options = options.of_flags(input, &grid)?;
    // How many flags so many samples need. Neither input goes on beyond its shortest slice.
    let due = |samples: u64| {
        let view = client.view();
        (samples.min(view.input_end(slice.input)) / stretch).min(view.input_end(flags))
    };
    // Only a file's headers can give its flags.
    let check = |samples: u64, rows: u64| {
        let are_lacking = record.log.has_unfinished() && rows < due(samples);
        if are_lacking {
            Err(Error::FlagsBehind { flags: name.clone(), from: rows * stretch })
        } else {
            Ok(())
        }
    };
    if record.log.has_unfinished() {
        let samples = Survey::of(&client, &graph, &slice, true).await?;
        let rows = Survey::of(&client, &graph, &flag_options.slice_id(&graph, name)?, true).await?;
        if samples.is_in_use || rows.is_in_use {
            check(samples.held.extent, rows.held.extent)?;
        }
    }
    let mut samples = client.source(input, options).await?;
    let mut flags = None;
    if record.log.has_unfinished() {
        let opened = flags.insert(client.source(name, flag_options.clone()).await?);
        check(samples.position(), opened.position())?;
    }
    // Once the samples have ended, no gateway takes the flags back.
    samples.close().await?;
    let mut flags = match flags {
        Some(opened) => opened,
        None => client.source(name, flag_options).await?,
    };
    let rows = due(samples.position());
    if record.gateway.is_some() && flags.position() < rows {
        flags = flag_stored_samples(&client, &slice, flags, rows * stretch).await?;
    }
    // Or else the last samples came from a client that sends its own flags, and has yet to.
    if flags.position() >= rows { flags.close().await } else { Ok(()) }
}
