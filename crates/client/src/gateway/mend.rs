//! Takes over from a gateway that crashed, changing nothing that it left.
//!
//! Blocks are sent many at a time, so it may have left gaps, and samples whose flags were still to come. Gaps in the
//! samples get what the gateways heard there, or else zeros. The missing flags are then read off the samples: a
//! stretch that is all zeros is missing. If an antenna really sent nothing but zeros there, that is just as if its heap
//! had been lost.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use retune_gateway::REPORT_INTERVAL;
use retune_graph::Rectangle;
use retune_protocol::Source as StateMachine;
use retune_protocol::view::{OPEN_END, SourceEntry};
use tokio::time::sleep;

use super::active::send_closed;
use super::note::Note;
use super::post::Inlet;
use super::shared::Shared;
use crate::{Client, Failure, Result, Retrieval, Retriever, SourceOptions, find_input};

/// Brings both inputs up to position `end`.
pub(super) async fn mend(
    client: &Client,
    samples: &mut Inlet,
    flags: &mut Inlet,
    shared: &Shared,
    antennas: &Range<usize>,
    end: u64,
) -> Result<()> {
    let retriever = client.retriever().await?;
    let (receipts, strays) = (samples.source.receipts(), flags.source.stray_bytes());
    let mut reading = FlagReader { retriever: &retriever, samples: samples.input, antennas, flags, strays };
    // The flags follow as the samples are acknowledged. The disks may not hold all of those, and free none without flags.
    let mend_flags = async {
        let mut reached = 0;
        while reached < end {
            reached = receipts.beyond(reached).await?.min(end);
            reading.reach(reached, &[]).await?;
        }
        Ok(())
    };
    tokio::try_join!(mend_samples(samples, shared, end), mend_flags).map(drop)
}

async fn mend_samples(samples: &mut Inlet, shared: &Shared, end: u64) -> Result<()> {
    let (strays, source) = (samples.source.stray_bytes(), &mut samples.source);
    for (gap_end, stray) in strays.into_iter().chain([(end, Bytes::new())]) {
        while let position = source.position()
            && position < gap_end
        {
            send_closed(source, shared.until(|machine| machine.poll_closed(position..gap_end)).await).await?;
        }
        source.send(stray).await?;
    }
    source.flush().await
}

/// If this absent source has a gateway's flags, gives it those of all the samples that the gateway left. A filler
/// would flag them as zeros. Returns once those samples can grow no more, since they are being filled or have ended.
pub(crate) async fn complete_flags(client: &Client, input: &str, part: &Rectangle) -> Result<()> {
    let antennas = &part.first();
    let (run, graph) = client.run().await?;
    let (client, index) = (client.for_run(run), find_input(&graph, input)?.0);
    let open_fill = |entry: &SourceEntry| entry.fills.ranges().last().filter(|fill| fill.end == OPEN_END);
    let sources = client.view().sources;
    let ours = || sources.iter().enumerate().filter(|(_, it)| it.range == *part);
    let samples = ours().find(|(_, it)| Note::parse(&it.note).is_some_and(|note| note.flags == index));
    let is_filling = ours().any(|(_, it)| it.input == index && open_fill(it).is_some());
    let Some((id, &SourceEntry { input: samples, .. })) = samples.filter(|_| !is_filling) else {
        return Ok(());
    };

    let options = SourceOptions { range: Some(antennas.clone()), ..SourceOptions::default() };
    let flags = &mut Inlet {
        input: index,
        source: client.open_source(input, options, StateMachine::standing_in).await?,
    };
    let (retriever, receipts) = (client.retriever().await?, flags.source.receipts());
    let complete = async {
        let strays = flags.source.stray_bytes();
        let mut reading = FlagReader { retriever: &retriever, samples, antennas, flags, strays };
        loop {
            // The samples' source may not count as absent before the stream has gone on, which needs these flags.
            let status = client.status().await?.run;
            let acknowledged = status.and_then(|it| Some(it.sources.get(id)?.acknowledged)).unwrap_or(0);
            let view = client.view();
            let entry =
                view.sources.get(id).filter(|_| view.run_id() == Some(run)).ok_or(Failure::Stopped)?;
            let last = open_fill(entry).map(|fill| fill.start).or(entry.end);
            let end = last.unwrap_or(acknowledged).min(view.input_end(samples));
            reading.reach(end, &entry.fills.ranges().collect::<Vec<_>>()).await?;
            if last.is_some() || end == view.input_end(samples) {
                return reading.flags.source.flush().await;
            }
            sleep(REPORT_INTERVAL).await;
        }
    };
    tokio::select! { outcome = complete => outcome, error = receipts.failure() => Err(error) }
}

/// Sends the flags that the cluster lacks, as it reads them off the stored samples.
struct FlagReader<'a> {
    retriever: &'a Retriever,
    /// The index of their input.
    samples: usize,
    antennas: &'a Range<usize>,
    flags: &'a mut Inlet,
    strays: VecDeque<(u64, Bytes)>,
}

impl FlagReader<'_> {
    /// Goes on up to sample `end`. The samples in `filled` are zeros, which may not be stored yet.
    async fn reach(&mut self, end: u64, filled: &[Range<u64>]) -> Result<()> {
        let (graph, source) = (self.retriever.graph(), &mut self.flags.source);
        let stretch = graph[graph.inputs[self.flags.input].stream].rate.per;
        let filled = filled.iter().map(|fill| fill.start / stretch..fill.end.div_ceil(stretch));
        let begun = source.position();
        while let next = source.position()
            && next < end / stretch
        {
            let until = self.strays.front().map_or(u64::MAX, |stray| stray.0).min(end / stretch);
            let fill = filled.clone().find(|fill| fill.end > next).unwrap_or(until..until);
            if let Some((_, stray)) = self.strays.pop_front_if(|stray| stray.0 == next) {
                source.send(stray).await?;
            } else if fill.contains(&next) {
                let count = source.frame_rest().min(fill.end.min(until) - next);
                source.send(vec![0; count as usize * self.antennas.len()].into()).await?;
            } else {
                let tokens = next * stretch..fill.start.min(until) * stretch;
                let mut stored = stored(self.retriever, self.samples, self.antennas, tokens);
                let sample_bytes = graph[graph.inputs[self.samples].stream].shape.bytes()
                    / retune_protocol::frames::input_width(graph, self.samples);
                while let Some(tokens) = stored.next().await? {
                    source
                        .send(read_off(&tokens, stretch as usize, self.antennas.len(), sample_bytes))
                        .await?;
                }
            }
        }
        if source.position() > begun {
            source.dispatch();
        }
        Ok(())
    }
}

fn stored<'a>(
    retriever: &'a Retriever,
    input: usize,
    antennas: &Range<usize>,
    tokens: Range<u64>,
) -> Retrieval<'a> {
    let graph = retriever.graph();
    let mut region = graph[graph.inputs[input].stream].shape.whole();
    region.0[0] = antennas.clone();
    retriever.input(input, tokens, region)
}

fn read_off(samples: &[u8], stretch: usize, antennas: usize, sample_bytes: usize) -> Bytes {
    let flags = samples.chunks(stretch * antennas * sample_bytes).flat_map(|stretch| {
        (0..antennas).map(move |antenna| {
            let mut its = stretch.chunks(sample_bytes).skip(antenna).step_by(antennas).flatten();
            u8::from(its.any(|&byte| byte != 0))
        })
    });
    flags.collect()
}
