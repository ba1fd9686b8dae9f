//! A consumer notes when each output comes and hashes it. It confirms only what it has written down.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use retune_client::{Client, ClusterFile, ConsumerOptions, Delivery};
use retune_formats::npy;

use super::{persist, recollect};
use crate::digester::Digester;
use crate::record::{Event, Log};
use crate::trial::Trial;
use crate::who::Role;

pub async fn run(
    trial: &Trial,
    consumer: usize,
    cluster: &ClusterFile,
    records: &Path,
    log: &Log,
) -> Result<()> {
    let (job, who) = (&trial.job, Role::Consumer.number(consumer));
    let tap = &job.consumers[consumer];
    let hashed = recollect(records, who)?.rev().find_map(|event| match event {
        Event::Got(digest) => Some(digest.tokens.end),
        _ => None,
    });
    let from = hashed.unwrap_or(0);
    let (_client, mut handle) = persist(log, trial.scenario.load.window().end, async || {
        let client = Client::connect(cluster).await?;
        let (subscription, slice) = (who.to_string(), tap.slice.clone());
        let options = ConsumerOptions { subscription, slice, from: Some(from), ..Default::default() };
        let handle = client.consumer(&job.graph().outputs[tap.endpoint].name, options).await?;
        Ok((client, handle))
    })
    .await?;
    log.note(Event::Subscribed { consumer, from: handle.position() });
    let keep =
        trial.scenario.keep_output.then(|| npy::Writer::create(output_file(records, consumer), &tap.shape));
    let mut kept = keep.transpose()?;

    let mut digester = Digester::new(job, consumer, from);
    while let Some(Delivery { first, count, bytes, .. }) = handle.next().await? {
        log.note(Event::Received { consumer, tokens: first..first + count });
        ensure!(bytes.len() == count as usize * tap.shape.bytes(), "a delivery has the wrong length");
        kept.iter_mut().try_for_each(|file| file.append(&bytes))?;
        for digest in digester.add(&bytes) {
            let end = digest.tokens.end;
            log.note(Event::Got(digest));
            handle.confirm(end);
        }
        if !tap.is_punctual() {
            let due = trial.timetable.due(job.position_of(tap, first + count));
            log.clock.until((due + tap.behind).min(trial.scenario.load.window().end)).await;
        }
    }
    kept.map(npy::Writer::finish).transpose()?;
    log.note(Event::Ended { consumer });
    Ok(handle.commit().await?)
}

/// Where a consumer leaves its output, if the scenario says to keep it.
pub fn output_file(records: &Path, consumer: usize) -> PathBuf {
    records.join(format!("{}.npy", Role::Consumer.number(consumer)))
}
