//! Writing a consumer's tokens to files, a pipe or the network. Nothing is confirmed until it is safe there.

mod datagrams;
mod direct;
mod losses;
mod provenance;
mod sink;
mod spead;

use std::io::Write;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::time::Duration;

use retune_formats::overwrite::Lock;
use retune_formats::spead::Packetizer;
use retune_formats::{Labels, Observation, Source, has_extension};
use retune_protocol::status::Filled;
use retune_protocol::{Delivery, Heard, Touch, ViewVersion, Void};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

pub use self::direct::{OutputFiles, OutputWriter};
pub use self::losses::RecordedLosses;
use self::provenance::{Fingerprint, Provenance};
use self::sink::{Sink, Target};
use self::spead::Sender;
pub use self::spead::{SpeadOptions, Transport};
use crate::endpoint::{check_slice, find_output};
use crate::{Client, Consumer, ConsumerOptions, Error, Failure, Result};

const SYNC_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub enum Format {
    Npy,
    /// A file for each beam.
    Dada {
        observation: Observation,
        source: Source,
    },
    /// Likewise.
    Filterbank {
        observation: Observation,
        source: Source,
        has_eight_bits: bool,
    },
}

/// What a recording reports as it goes.
#[derive(Clone, Debug)]
pub enum RecordingEvent {
    Written {
        bytes: u64,
    },
    /// A best-effort subscription did not get these tokens.
    Missed(Range<u64>),
    /// Zeros have begun to stand in for a source, or that source has returned.
    Filled(Filled),
    /// Lost input touches these tokens. Of those that it touches through state, only the first are reported.
    Touched(Range<u64>, Touch),
    /// The run has gone on after a loss, and tokens that may have been read are void.
    Void(Void),
}

pub struct Recording {
    consumer: Consumer,
    sink: Sink,
    first: u64,
    /// A pipe has none.
    provenance: Option<(PathBuf, Provenance)>,
    locks: Vec<Lock>,
    /// Tokens that have been delivered, but lie beyond the end that [`Recording::run_until`] was given.
    ahead: Option<Delivery>,
}

impl Recording {
    /// A token counts as safe once the pipe has taken it, so after a crash the last few may come again.
    /// Unless `force`, it refuses a stream that has ended and been read.
    pub async fn to_pipe(
        client: &Client,
        output: &str,
        options: ConsumerOptions,
        pipe: impl Write + Send + Sync + 'static,
        force: bool,
    ) -> Result<Recording> {
        let consumer = open_afresh(client, output, options, force).await?;
        Ok(Recording {
            first: consumer.position(),
            consumer,
            sink: Sink::Pipe(Box::new(pipe)),
            provenance: None,
            locks: Vec::new(),
            ahead: None,
        })
    }

    /// Like [`Recording::to_pipe`], as SPEAD heaps. A token counts as safe once it has been sent.
    pub async fn to_spead(
        client: &Client,
        output: &str,
        options: ConsumerOptions,
        spead: SpeadOptions,
        observation: Option<Observation>,
        force: bool,
    ) -> Result<Recording> {
        let (run, graph) = client.run().await?;
        let client = &client.for_run(run);
        let (index, whole) = find_output(&graph, output)?;
        check_slice(whole, &options.slice)?;
        let labels = observation.map(|it| Labels::new(&graph, graph.outputs[index].stream, it));
        let packetizer = Packetizer::new(output, whole, &options.slice, labels, spead.packet_bytes);
        let sender =
            spawn_blocking(move || Sender::connect(packetizer, spead)).await.expect("connecting panicked");
        let sink = Sink::Spead(sender.map_err(failed(spead.address.to_string().as_ref()))?);
        let consumer = open_afresh(client, output, options, force).await?;
        Ok(Recording {
            first: consumer.position(),
            consumer,
            sink,
            provenance: None,
            locks: Vec::new(),
            ahead: None,
        })
    }

    /// Goes on with the file if it is of this run, output and slice. Otherwise starts it afresh, but
    /// unless `force` it refuses a file that holds data, and a stream that has ended and been read.
    /// No file is changed until the cluster has granted the tokens that are to follow.
    pub async fn to_file(
        client: &Client,
        output: &str,
        mut options: ConsumerOptions,
        path: &Path,
        format: Format,
        force: bool,
    ) -> Result<Recording> {
        if options.best_effort {
            return Err(Error::Invalid(
                "a file cannot show where tokens were missed, so read a best-effort subscription to a pipe"
                    .into(),
            ));
        }
        let (run, graph) = client.run().await?;
        let client = &client.for_run(run);
        let (run, slice) = (run.to_string(), options.slice.clone());
        let subscription = options.subscription.clone();
        let target = Target::new(&graph, output, &slice, path, format)?;
        let (number, _) = find_output(&graph, output)?;
        // The provenance of the first file stands for all.
        let path = target.paths()[0];
        let ours = |first| Provenance {
            run: run.clone(),
            output: output.into(),
            output_number: Some(number),
            subscription: None,
            first,
            slice: slice.clone(),
            fingerprint: None,
            synced: None,
            filled: Vec::new(),
            heard: Some(Heard::default()),
            lost: RecordedLosses::default(),
        };

        let locks = target.lock()?;
        let is_ours = |found: &Provenance| {
            let is_same_output = found.output == output && found.output_number.is_none_or(|it| it == number);
            found.run == run && is_same_output && found.slice == slice
        };
        let found = match Provenance::read(path)? {
            _ if locks.iter().all(Lock::is_file_empty) => None,
            Some(found) if is_ours(&found) && !target.matches(&found)? => None,
            found => found,
        };
        let (consumer, sink, mut provenance) = match found {
            Some(found) if is_ours(&found) => {
                let tokens = target.resume_point(&locks, found.first, found.synced.as_ref())?;
                options.from = Some(found.first + tokens);
                check_subscription(client, path, &found, number, &options)?;
                let earlier = found.heard.map(|heard| (found.first, heard));
                let consumer = client.consumer_continuing(output, options, earlier).await?;
                (consumer, target.resume(&locks, &found, tokens)?, found)
            }
            _ => {
                if let Some(occupied) = target.occupied().filter(|_| !force) {
                    return Err(match found {
                        Some(found) if found.run == run => Error::FileHoldsOtherOutput(occupied.into()),
                        _ => Error::FileExists(occupied.into()),
                    });
                }
                let consumer = open_afresh(client, output, options, force).await?;
                let first = consumer.position();
                // In this order, no crash leaves a provenance that describes other contents.
                target.paths().into_iter().try_for_each(Provenance::remove)?;
                (consumer, target.create(&locks, first)?, ours(first))
            }
        };
        (provenance.output_number, provenance.synced) = (Some(number), sink.synced()?);
        provenance.subscription = Some(subscription);
        provenance.write(path)?;
        let first = provenance.first;
        provenance.fingerprint.take_if(|_| consumer.position() == first);
        Ok(Recording {
            consumer,
            sink,
            first,
            provenance: Some((path.into(), provenance)),
            locks,
            ahead: None,
        })
    }

    /// The number of the first token in the file or pipe.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// Returns at the end of the stream, or as soon as `report` fails.
    pub async fn run(self, report: impl FnMut(RecordingEvent) -> Result<()>) -> Result<()> {
        self.run_until(u64::MAX, report).await.map(drop)
    }

    /// The same, but it gives itself back once the tokens before `end` are safe. It writes and confirms no later one.
    /// If the stream ends first, it gives the number of its tokens.
    pub async fn run_until(
        self,
        end: u64,
        mut report: impl FnMut(RecordingEvent) -> Result<()>,
    ) -> Result<ControlFlow<u64, Recording>> {
        let Recording { mut consumer, mut sink, first, mut provenance, locks, mut ahead } = self;
        let written = |consumer: &Consumer, ahead: &Option<Delivery>| {
            ahead.as_ref().map_or(consumer.position(), |it| it.first)
        };
        consumer.confirm(written(&consumer, &ahead));
        // None at first, since the provenance may have an open fill of an earlier life that turned out to be empty.
        let mut known: Option<Vec<Filled>> = None;
        let mut note_fills = async |consumer: &Consumer, provenance: &mut Option<(PathBuf, Provenance)>| {
            let Some(filled) = consumer.filled() else { return Ok(Vec::new()) };
            let news = filled
                .iter()
                .filter(|it| !known.as_ref().is_some_and(|known| known.contains(it)))
                .cloned()
                .map(RecordingEvent::Filled)
                .collect();
            if let Some((path, provenance)) = provenance.as_mut().filter(|_| Some(&filled) != known.as_ref())
            {
                provenance.record_fills(&filled);
                provenance.write_apart(path).await?;
            }
            known = Some(filled);
            Ok::<Vec<RecordingEvent>, Error>(news)
        };
        let (mut sync_at, mut last_touch, mut known_losses) = (None, None, ViewVersion(0));
        let outcome = loop {
            let next = match sync_at {
                _ if written(&consumer, &ahead) >= end => None,
                _ if ahead.is_some() => Some(Ok(ahead.take())),
                Some(deadline) if Instant::now() >= deadline => None,
                Some(deadline) => timeout_at(deadline, consumer.next()).await.ok(),
                None => Some(consumer.next().await),
            };
            if let (Some(_), Some(missed)) = (&next, consumer.missed()) {
                report(RecordingEvent::Missed(missed))?;
            }
            if let Some((void, heard)) = consumer.take_news_of_losses() {
                // Before the file has any later token, which the next recording would take for a void one.
                if let Some((path, provenance)) = &mut provenance {
                    void.iter().for_each(|void| provenance.lost.note_void(void));
                    provenance.heard = Some(heard);
                    provenance.write_apart(path).await?;
                }
                void.map(RecordingEvent::Void).into_iter().try_for_each(&mut report)?;
            }
            match next {
                Some(Ok(Some(mut delivery))) => {
                    ahead = delivery.split_off(end);
                    let is_new_touch = std::mem::replace(&mut last_touch, delivery.touch) != delivery.touch;
                    if let Some(touch) = delivery.touch {
                        if is_new_touch || touch == Touch::Withheld {
                            report(RecordingEvent::Touched(
                                delivery.first..delivery.first + delivery.count,
                                touch,
                            ))?;
                        }
                        // Before the file has them, so that no crash leaves them unmarked.
                        if let Some((path, provenance)) = &mut provenance {
                            let losses = consumer.losses_since(&mut known_losses);
                            if provenance.lost.note_tokens(&delivery) || losses.is_some() {
                                provenance.lost.note_losses(losses.unwrap_or_default());
                                provenance.write_apart(path).await?;
                            }
                        }
                    }
                    // A receiver could not tell them from real zeros, but it can tell that heaps are missing.
                    if delivery.touch == Some(Touch::Withheld) && matches!(sink, Sink::Spead(_)) {
                        delivery.bytes.clear();
                    }
                    report(RecordingEvent::Written { bytes: delivery.bytes.len() as u64 })?;
                    let (mut next, mut taken) = (delivery.first, 0);
                    if let Some((path, provenance)) = provenance.as_mut().filter(|_| delivery.first == first)
                    {
                        provenance.fingerprint = Some(Fingerprint::of(&delivery.bytes));
                        provenance.write_apart(path).await?;
                    }
                    // The first token is made safe alone. So files with more, and none that is safe, are not ours.
                    if let Sink::Beams(writer) = &sink
                        && writer.tokens() == 0
                    {
                        (next, taken) = (first + 1, writer.token_bytes());
                        let token = delivery.bytes[..taken].to_vec();
                        sink = sink.apart(move |sink| sink.append(first, &token)).await?;
                        note_fills(&consumer, &mut provenance)
                            .await?
                            .into_iter()
                            .try_for_each(&mut report)?;
                        sink = make_safe(sink, &mut provenance).await?;
                    }
                    sink = sink.apart(move |sink| sink.append(next, &delivery.bytes[taken..])).await?;
                    sync_at.get_or_insert(Instant::now() + SYNC_EVERY);
                }
                Some(end) => break end.map(drop),
                None => {
                    note_fills(&consumer, &mut provenance).await?.into_iter().try_for_each(&mut report)?;
                    sink = make_safe(sink, &mut provenance).await?;
                    check_not_deleted(&locks)?;
                    consumer.confirm(written(&consumer, &ahead));
                    if written(&consumer, &ahead) >= end {
                        return Ok(ControlFlow::Continue(Recording {
                            consumer,
                            sink,
                            first,
                            provenance,
                            locks,
                            ahead,
                        }));
                    }
                    sync_at = None;
                }
            }
        };
        note_fills(&consumer, &mut provenance).await?.into_iter().try_for_each(&mut report)?;
        let sink = make_safe(sink, &mut provenance).await?;
        // A guest's fault or eviction ends its output like any other end, so nothing is left to hold input back.
        if !matches!(outcome, Ok(()) | Err(Error::Failed(Failure::GuestEnded(_)))) {
            return outcome.map(|()| ControlFlow::Break(consumer.position()));
        }
        sink.apart(Sink::end).await?;
        check_not_deleted(&locks)?;
        consumer.confirm(consumer.position());
        consumer.commit().await?;
        note_fills(&consumer, &mut provenance).await?.into_iter().try_for_each(&mut report)?;
        outcome.map(|()| ControlFlow::Break(consumer.position()))
    }
}

/// To go on with a file confirms all that it has. Under another subscription, that would be output which its own reader lacks.
fn check_subscription(
    client: &Client,
    path: &Path,
    found: &Provenance,
    output: usize,
    ConsumerOptions { subscription, from, .. }: &ConsumerOptions,
) -> Result<()> {
    let Some(own) = found.subscription.clone().filter(|it| it != subscription) else { return Ok(()) };
    let view = client.view();
    let other = view.subscriptions.iter().find(|it| it.name == *subscription && it.output == output);
    if other.is_some_and(|it| Some(it.confirmed) < *from) {
        return Err(Error::FileOfOtherSubscription { path: path.into(), own, given: subscription.clone() });
    }
    Ok(())
}

/// Returns once a later recording is sure to go on after all that `sink` has taken, which may then be confirmed.
async fn make_safe(sink: Sink, provenance: &mut Option<(PathBuf, Provenance)>) -> Result<Sink> {
    let sink = sink.apart(Sink::sync).await?;
    let Some((path, provenance)) = provenance else { return Ok(sink) };
    let (sink, synced) = spawn_blocking(move || sink.synced().map(|synced| (sink, synced)))
        .await
        .expect("reading panicked")?;
    if provenance.synced != synced {
        provenance.synced = synced;
        provenance.write_apart(path).await?;
    }
    Ok(sink)
}

/// Tokens in a deleted file must not be confirmed. A filterbank is whole without its `.levels`.
fn check_not_deleted(locks: &[Lock]) -> Result<()> {
    let mut files = locks.iter().filter(|it| !has_extension(it.path(), "levels"));
    Ok(files.try_for_each(Lock::check_not_deleted)?)
}

/// A consumer for a new recording, which must not be empty merely because an earlier one took everything.
async fn open_afresh(
    client: &Client,
    output: &str,
    options: ConsumerOptions,
    force: bool,
) -> Result<Consumer> {
    let subscription = options.subscription.clone();
    let consumer = client.consumer(output, options).await?;
    if !force && consumer.position() > 0 && consumer.is_at_end() {
        return Err(Error::NothingToRead {
            output: output.into(),
            subscription,
            tokens: consumer.position(),
        });
    }
    Ok(consumer)
}

fn failed(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    move |reason| Error::Write { path: path.into(), reason }
}
