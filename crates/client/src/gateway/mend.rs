//! Takes over from a gateway that crashed, changing nothing that it left.
//!
//! Blocks are sent many at a time, so it may have left gaps, and samples whose flags were still to come. Gaps in the
//! samples get what the gateways heard there, or else zeros. The missing flags are then read off the samples: a
//! stretch that is all zeros is missing, unless this gateway knows that zeros arrived there. It knows if it heard them,
//! was told of them, or finds them in its predecessor's [`ZerosList`].

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use retune_gateway::REPORT_INTERVAL;
use retune_graph::Rectangle;
use retune_protocol::Source as StateMachine;
use retune_protocol::gateway::RealZeros;
use retune_protocol::view::{OPEN_END, SourceEntry};
use tokio::time::sleep;

use super::active::send_closed;
use super::coverage::Coverage;
use super::post::{Inlet, Post};
use super::shared::Shared;
use super::zeros::{ZerosList, recall, set_flags};
use crate::feed::send_left_flags;
use crate::record::{Record, SliceId};
use crate::{Client, Failure, Result, Retriever, Source, SourceOptions, find_input};

/// Brings both inputs up to position `end`.
pub(super) async fn mend(
    post @ Post { client, coverage, .. }: &Post,
    samples: &mut Inlet,
    flags: &mut Inlet,
    shared: &Shared,
    loaded: &mut ZerosList,
    end: u64,
) -> Result<()> {
    send_left_flags(&mut flags.source, &samples.source, coverage.grid.stretch()).await?;
    let retriever = client.retriever().await?;
    let (receipts, strays) = (samples.source.receipts(), flags.source.stray_bytes());
    let zeros = recall(client, coverage, Some(loaded)).await?;
    let mut reading =
        FlagReader { retriever: &retriever, coverage, flags, strays, zeros, witness: Some(shared) };
    let padded = padded_stretches(samples, coverage.grid.stretch());
    if let Some(first) = padded.first().filter(|it| it.contains(&samples.source.position())) {
        // Once it is padded, nobody could tell it from a whole stretch. So this one flag goes first.
        reading.reach(first.end, &padded).await?;
        reading.flags.source.flush().await?;
    }
    // The flags follow as the samples are acknowledged. The disks may not hold all of those, and free none without flags.
    let mend_flags = async {
        let mut reached = 0;
        while reached < end {
            reached = receipts.beyond(reached).await?.min(end);
            reading.reach(reached, &padded).await?;
        }
        Ok(())
    };
    tokio::try_join!(mend_samples(post, samples, shared, loaded, end), mend_flags).map(drop)
}

/// The stretches of which another kind of source has fed only a part. The gateway completes them with zeros.
fn padded_stretches(Inlet { source, .. }: &Inlet, stretch: u64) -> Vec<Range<u64>> {
    let edges =
        [source.position()].into_iter().chain(source.strays().iter().flat_map(|it| [it.start, it.end]));
    edges.map(|it| it - it % stretch..it.next_multiple_of(stretch)).filter(|it| !it.is_empty()).collect()
}

async fn mend_samples(
    post: &Post,
    samples: &mut Inlet,
    shared: &Shared,
    zeros: &mut ZerosList,
    end: u64,
) -> Result<()> {
    let (strays, source) = (samples.source.stray_bytes(), &mut samples.source);
    for (gap_end, stray) in strays.into_iter().chain([(end, Bytes::new())]) {
        while let position = source.position()
            && position < gap_end
        {
            let closed = shared.until(|machine| machine.poll_closed(position..gap_end)).await;
            if !closed.real_zeros().is_empty() {
                zeros.add(post, std::slice::from_ref(&closed), 0).await;
            }
            send_closed(source, closed).await?;
        }
        source.send(stray).await?;
    }
    source.flush().await
}

/// If this absent source has a gateway's flags, gives it those of all the samples that the gateway left. A filler
/// would flag them as zeros. Returns once those samples can grow no more, since they are being filled or have ended.
pub(crate) async fn complete_flags(client: &Client, input: &str, part: &Rectangle) -> Result<()> {
    let (run, graph) = client.run().await?;
    let (client, index) = (client.for_run(run), find_input(&graph, input)?.0);
    let open_fill = |entry: &SourceEntry| entry.fills.ranges().last().filter(|fill| fill.end == OPEN_END);
    let sources = client.view().sources;
    let flagged_by_us = |entry: &SourceEntry| {
        let Record { gateway, flags, log, .. } = Record::parse(&entry.note);
        // The flags of a file that was interrupted are in its headers, and cannot be read off its samples.
        let is_ours = gateway.is_some() && flags == Some(index) && !log.has_unfinished();
        let endpoint = graph.inputs.get(entry.input).filter(|_| is_ours)?;
        let slice = entry.range.slice(&graph[endpoint.stream].shape);
        Coverage::new(&graph, &endpoint.name, input, slice).ok().filter(|it| it.rectangles()[1] == *part)
    };
    let samples = sources.iter().enumerate().find_map(|(id, entry)| Some((id, flagged_by_us(entry)?)));
    let is_filling =
        sources.iter().any(|it| it.input == index && it.range == *part && open_fill(it).is_some());
    let Some((id, ref coverage)) = samples.filter(|_| !is_filling) else { return Ok(()) };

    let ([samples, _], [_, slice]) = (coverage.inputs, coverage.slices());
    let options = SourceOptions { slice, ..SourceOptions::default() };
    let flags = &mut Inlet { source: client.open_source(input, options, StateMachine::standing_in).await? };
    let (retriever, receipts) = (client.retriever().await?, flags.source.receipts());
    let complete = async {
        let strays = flags.source.stray_bytes();
        let mut reading =
            FlagReader { retriever: &retriever, coverage, flags, strays, zeros: Vec::new(), witness: None };
        loop {
            // The samples' source may not count as absent before the stream has gone on, which needs these flags.
            let status = client.status().await?.run;
            let acknowledged = status.and_then(|it| Some(it.sources.get(id)?.acknowledged)).unwrap_or(0);
            let view = client.view();
            let entry =
                view.sources.get(id).filter(|_| view.run_id() == Some(run)).ok_or(Failure::Stopped)?;
            let last = open_fill(entry).map(|fill| fill.start).or(entry.end);
            let end = last.unwrap_or(acknowledged).min(view.input_end(samples));
            // The gateway may still be sending samples, and lists their zeros first.
            reading.zeros = recall(&client, coverage, None).await?;
            reading.reach(end, &entry.fills.ranges().collect::<Vec<_>>()).await?;
            if last.is_some() || end == view.input_end(samples) {
                return reading.flags.source.flush().await;
            }
            sleep(REPORT_INTERVAL).await;
        }
    };
    tokio::select! { outcome = complete => outcome, error = receipts.failure() => Err(error) }
}

/// Gives the source of a gateway's flags those of all its `samples` before `end`.
pub(crate) async fn flag_stored_samples(
    client: &Client,
    samples: &SliceId,
    source: Source,
    end: u64,
) -> Result<Source> {
    let (graph, input) = (source.graph(), source.slice().input);
    let endpoint = &graph.inputs[samples.input];
    let slice = samples.range.slice(&graph[endpoint.stream].shape);
    let coverage = &Coverage::new(graph, &endpoint.name, &graph.inputs[input].name, slice)?;
    let (retriever, strays) = (client.retriever().await?, source.stray_bytes());
    let filled = Vec::from_iter(
        client.view().sources.iter().filter(|it| samples.is(it)).flat_map(|it| it.fills.ranges()),
    );
    let (mut flags, zeros) = (Inlet { source }, recall(client, coverage, None).await?);
    FlagReader { retriever: &retriever, coverage, flags: &mut flags, strays, zeros, witness: None }
        .reach(end, &filled)
        .await?;
    Ok(flags.source)
}

/// Sends the flags that the cluster lacks, as it reads them off the stored samples.
struct FlagReader<'a> {
    retriever: &'a Retriever,
    coverage: &'a Coverage,
    flags: &'a mut Inlet,
    strays: VecDeque<(u64, Bytes)>,
    zeros: Vec<RealZeros>,
    /// A gateway that may have heard the samples.
    witness: Option<&'a Shared>,
}

impl FlagReader<'_> {
    /// Goes on up to sample `end`. The samples in `filled` are zeros, which may not be stored yet.
    async fn reach(&mut self, end: u64, filled: &[Range<u64>]) -> Result<()> {
        let (Coverage { inputs: [samples, _], grid, slice }, source) =
            (self.coverage, &mut self.flags.source);
        let (stretch, width) = (grid.stretch(), source.shape().elements());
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
                source.send(vec![0; count as usize * width].into()).await?;
            } else {
                let tokens = next * stretch..fill.start.min(until) * stretch;
                let mut stored = self.retriever.input(*samples, tokens, grid.token().region(slice));
                while let Some(tokens) = stored.next().await? {
                    let mut flags = read_off(&tokens, self.coverage, width);
                    set_flags(&self.zeros, source.position(), width, &mut flags);
                    if let Some(shared) = self.witness {
                        shared.lock().machine.flag_real_zeros(source.position() * stretch, &mut flags);
                    }
                    source.send(flags.into()).await?;
                }
            }
        }
        if source.position() > begun {
            source.dispatch();
        }
        Ok(())
    }
}

/// Gives `width` flags for each stretch of `samples`.
fn read_off(samples: &[u8], Coverage { grid, slice, .. }: &Coverage, width: usize) -> Vec<u8> {
    let (flag_of_each, element_bytes) = (grid.flag_of_each(slice), grid.token().elem.bytes());
    let token_bytes = flag_of_each.len() * element_bytes;
    let rows = samples.chunks(grid.stretch() as usize * token_bytes).flat_map(|stretch| {
        let (mut any, mut row) = (vec![0; token_bytes], vec![0; width]);
        for token in stretch.chunks(token_bytes) {
            any.iter_mut().zip(token).for_each(|(any, byte)| *any |= byte);
        }
        for (element, &flag) in any.chunks(element_bytes).zip(&flag_of_each) {
            row[flag] |= u8::from(element.iter().any(|&byte| byte != 0));
        }
        row
    });
    rows.collect()
}
