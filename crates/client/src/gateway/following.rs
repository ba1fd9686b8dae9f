//! Output waits for every antenna. So while too few of a gateway's digitisers are heard, it goes by the other slices.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use retune_formats::spead::Settings;
use retune_protocol::status::Status;
use retune_protocol::view::SourceEntry;
use tokio::time::{Instant, sleep};

use super::note::Note;
use super::standby::STALL_TIMEOUT;
use super::{Monitor, probe};
use crate::Client;

const FOLLOW_EVERY: Duration = Duration::from_millis(250);
/// With so many other slices the furthest is left out, since a single gateway may have been misled.
const ENOUGH_TO_OUTVOTE: usize = 3;

pub(super) async fn follow_others(
    client: &Client,
    input: usize,
    settings: &Settings,
    monitor: &Monitor,
) -> Infallible {
    // How far each slice of one digitiser was ahead of ours when we last heard them. That is an error of its clock.
    let mut errors = BTreeMap::new();
    let mut heard_at = Instant::now();
    loop {
        let others = other_slices(client, input, settings);
        let unchecked = lone_positions(client, &others, settings).await;
        let (heaps, agreed) = (monitor.counts().heaps, monitor.hearing().agreed);
        sleep(FOLLOW_EVERY).await;
        if heaps != monitor.counts().heaps && agreed != monitor.hearing().agreed {
            heard_at = Instant::now();
            errors.extend(unchecked.into_iter().map(|(id, position)| (id, position.saturating_sub(agreed))));
        }
        if heard_at.elapsed() > 2 * STALL_TIMEOUT
            && !others.is_empty()
            && let Ok(Status { run: Some(run), .. }) = client.status().await
        {
            let positions = others.iter().filter_map(|(id, _)| {
                let source = run.sources.get(*id)?;
                let running = source.acknowledged.saturating_sub(errors.get(id).copied().unwrap_or(0));
                source.end.map(|_| source.acknowledged).or(source.connected.then_some(running))
            });
            let mut positions: Vec<u64> = positions.collect();
            positions.sort_unstable();
            if positions.len() >= ENOUGH_TO_OUTVOTE {
                positions.pop();
            }
            monitor.follow(positions.last().copied().unwrap_or(0));
        }
    }
}

/// The sources of the other gateways of this input, each with its number.
fn other_slices(client: &Client, input: usize, settings: &Settings) -> Vec<(usize, SourceEntry)> {
    let is_other = |source: &SourceEntry| {
        source.input == input && source.range != settings.antennas && Note::parse(&source.note).is_some()
    };
    client.view().sources.iter().cloned().enumerate().filter(|(_, source)| is_other(source)).collect()
}

/// The acknowledged position of each slice that has only one digitiser, unless the rest can outvote it.
async fn lone_positions(
    client: &Client,
    others: &[(usize, SourceEntry)],
    settings: &Settings,
) -> Vec<(usize, u64)> {
    let mut positions = Vec::new();
    for (id, source) in others {
        if others.len() < ENOUGH_TO_OUTVOTE
            && source.range.len() <= settings.heap_antennas
            && let Ok(probe) = probe(client, &source.range, None).await
            && let Some(progress) = probe.sources.iter().find(|it| it.input == source.input)
        {
            positions.push((*id, progress.acknowledged));
        }
    }
    positions
}
