//! Appending tokens that come from no file. Zeros move these no more than they move a file.

use std::ops::Range;

use super::Survey;
use super::placement::Holdings;
use crate::{Client, Result, Source, SourceOptions};

/// Opens a whole input for `count` tokens that follow those which it was given before. Also returns the place of as many
/// of their first as zeros have stood in for. Send only the others.
pub async fn source_to_append(client: &Client, input: &str, count: u64) -> Result<(Source, Range<u64>)> {
    let (run, graph) = client.run().await?;
    let (client, options) = (client.for_run(run), SourceOptions::default());
    let slice = options.slice_id(&graph, input)?;
    // A refusal must end no fill.
    if slice.record(&client.view()).log.has_unfinished() {
        Survey::of(&client, &graph, &slice, true).await?.held.next_start()?;
    }
    let mut source = client.source(input, options).await?;
    let start = Holdings::of(&source).next_start()?;
    let covered = start..source.position().min(start.saturating_add(count));
    if !covered.is_empty() {
        let mut record = source.record().clone();
        record.log.finish_at(covered.end);
        record.cut(source.extent(), source.strays());
        source.keep(record).await?;
    }
    Ok((source, covered))
}
