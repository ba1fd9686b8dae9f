//! Output waits for every antenna. So while too few of a gateway's digitisers are heard, it goes by the other slices.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::Settings;
use retune_protocol::request::{Notice, Probe};
use retune_protocol::status::Status;
use retune_protocol::view::SourceEntry;
use tokio::time::{Instant, sleep};

use super::note::Note;
use super::notice::Body;
use super::standby::STALL_TIMEOUT;
use super::{Monitor, probe};
use crate::Client;

const FOLLOW_EVERY: Duration = Duration::from_millis(250);
/// With so many other slices the furthest is left out, since a single gateway may have been misled.
const ENOUGH_TO_OUTVOTE: usize = 3;

/// A slice of one digitiser, whose clock nothing outvotes.
#[derive(Default)]
struct Lone {
    acknowledged: u64,
    /// As its gateways last said.
    vouched: u64,
    /// How far it was ahead of our digitisers when we last heard them. That is an error of its clock.
    error: u64,
}

pub(super) async fn follow_others(
    client: &Client,
    input: usize,
    settings: &Settings,
    monitor: &Monitor,
) -> Infallible {
    let mut lones = BTreeMap::new();
    let mut heard_at = Instant::now();
    loop {
        let others = other_slices(client, input, settings);
        update_lones(&mut lones, client, &others, settings).await;
        let (heaps, agreed) = (monitor.counts().heaps, monitor.hearing().agreed);
        sleep(FOLLOW_EVERY).await;
        let (is_moving, is_used) = (agreed != monitor.hearing().agreed, heaps != monitor.counts().heaps);
        if is_moving && is_used {
            heard_at = Instant::now();
        }
        // Several digitisers outvote one even if their heaps are late, as they are once we have followed its error.
        if is_moving && (is_used || settings.antennas.len() > settings.heap_antennas) {
            for lone in lones.values_mut() {
                lone.error = lone.acknowledged.saturating_sub(agreed);
            }
        }
        if heard_at.elapsed() > 2 * STALL_TIMEOUT
            && !others.is_empty()
            && let Ok(Status { run: Some(run), .. }) = client.status().await
        {
            let positions = others.iter().filter_map(|(id, _)| {
                let source = run.sources.get(*id)?;
                let running = lones.get(id).map_or(source.acknowledged, |lone| {
                    source.acknowledged.saturating_sub(lone.error).min(lone.vouched)
                });
                source.end.map(|_| source.acknowledged).or(source.connected.then_some(running))
            });
            let mut positions: Vec<u64> = positions.collect();
            positions.sort_unstable();
            if positions.len() >= ENOUGH_TO_OUTVOTE {
                positions.pop();
            }
            let furthest = lones.values().map(|lone| lone.acknowledged).max();
            monitor.follow(positions.last().copied().unwrap_or(0), furthest.unwrap_or(0));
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

/// How another gateway's source is getting on, with the notices of its slice.
pub(super) async fn probe_other(client: &Client, source: &SourceEntry) -> Option<Probe> {
    let flags = Note::parse(&source.note)?.flags?;
    // Its gateways ignore an empty notice, and we get theirs in return.
    let notice = Notice { inputs: [source.input, flags], holds_samples: false, body: Bytes::new() };
    probe(client, &source.range, Some(notice)).await.ok()
}

/// Asks after each slice that has only one digitiser, unless the rest can outvote it.
async fn update_lones(
    lones: &mut BTreeMap<usize, Lone>,
    client: &Client,
    others: &[(usize, SourceEntry)],
    settings: &Settings,
) {
    if others.len() >= ENOUGH_TO_OUTVOTE {
        return lones.clear();
    }
    for (id, source) in others.iter().filter(|(_, it)| it.range.len() <= settings.heap_antennas) {
        if Note::parse(&source.note).is_none_or(|note| note.flags.is_none()) {
            continue;
        }
        let lone = lones.entry(*id).or_default();
        if let Some(probe) = probe_other(client, source).await
            && let Some(progress) = probe.sources.iter().find(|it| it.input == source.input)
        {
            let bodies = probe.notices.iter().filter_map(|it| Body::parse(&it.body, source.range.len()));
            lone.vouched = bodies.map(|body| body.vouched).fold(lone.vouched, u64::max);
            lone.acknowledged = progress.acknowledged;
        }
    }
}
