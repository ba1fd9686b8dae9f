//! A source sends its slice by the clock, whatever the cluster does, and never sends again what was
//! acknowledged.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use retune_client::{Client, ClusterFile, MIN_WINDOW, Packing, Source, SourceOptions};

use super::gate::{Gate, Length};
use super::{persist, recollect};
use crate::job::Tap;
use crate::judge::DEADLINE;
use crate::outside::usage::timed;
use crate::record::{Event, Log};
use crate::trial::Trial;
use crate::who::Role;

const LARGE_BLOCK: usize = 1 << 20;
const MOST_UNACKNOWLEDGED: f64 = 4e9;
/// In seconds. A record that is thinned keeps these notes, so they are far rarer than frames.
const MAKING_INTERVAL: f64 = 0.25;
const FORGERS_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Sender<'a> {
    pub trial: &'a Trial,
    pub number: usize,
    pub cluster: &'a ClusterFile,
    pub host: Option<&'a str>,
    pub records: &'a Path,
    pub log: &'a Log,
}

impl Sender<'_> {
    pub async fn run(&self) -> Result<()> {
        let source = self.number;
        let (_client, mut handle) = self.open().await?;
        self.log.note(Event::Adopted { source, upto: handle.position() });
        self.send_and_close(&mut handle).await
    }

    pub(super) async fn send_and_close(&self, handle: &mut Source) -> Result<()> {
        let (source, receipts) = (self.number, handle.receipts());
        let mut noted = None;
        let mut note = |upto| {
            if noted.replace(upto) != Some(upto) {
                self.log.note(Event::Acknowledged { source, upto });
            }
        };
        let listen = async {
            loop {
                let upto = receipts.acknowledged();
                note(upto);
                if receipts.beyond(upto).await.is_err() {
                    // The sending half reports the error.
                    std::future::pending::<()>().await;
                }
            }
        };
        let send = async {
            self.send_all(handle).await?;
            anyhow::Ok(handle.close().await?)
        };
        let sent = tokio::select! {
            never = listen => never,
            sent = send => sent,
        };
        note(receipts.acknowledged());
        sent?;
        self.log.note(Event::Closed { source });
        Ok(())
    }

    async fn send_all(&self, handle: &mut Source) -> Result<()> {
        let (Trial { job, timetable, .. }, gate) = (self.trial, Gate::of(self.records));
        let frames = job.frame_of(self.tap(), handle.position())..;
        let first = handle.position();
        let tokens = |frame| {
            let Range { start, end } = job.tokens_in(self.tap(), frame);
            start.max(first)..end
        };
        let mut next = self.digitise(tokens(frames.start));
        let (mut seconds, mut noted_at) = (0.0, self.log.clock.now());
        for frame in frames {
            if frame >= self.trial.frames() && !Length::of(self.records).includes(frame).await? {
                break;
            }
            self.log.clock.until(timetable.due((frame + 1) * job.graph().frame)).await;
            gate.pass(frame).await;
            let (block, making) = std::mem::replace(&mut next, self.digitise(tokens(frame + 1))).await?;
            handle.send(block).await?;
            self.log.note(Event::Sent { source: self.number, upto: tokens(frame).end });
            seconds += making;
            if self.log.clock.now() >= noted_at + MAKING_INTERVAL {
                noted_at = self.log.clock.now();
                self.log.note(Event::Made { source: self.number, seconds: std::mem::take(&mut seconds) });
            }
        }
        Ok(())
    }

    /// A digitiser takes no time from the thread that sends, so a large block is begun at once on another.
    /// A small one is made as it falls due, and is still in the cache when it is packed. It comes with the processor time that it took.
    fn digitise(&self, tokens: Range<u64>) -> impl Future<Output = Result<(Bytes, f64)>> + '_ {
        let is_large = (tokens.end - tokens.start) as usize * self.tap().shape.bytes() >= LARGE_BLOCK;
        let begun = is_large.then(|| {
            let (trial, tap, tokens) = (self.trial.clone(), self.tap().clone(), tokens.clone());
            tokio::task::spawn_blocking(move || timed(|| trial.block(&tap, tokens)))
        });
        async move {
            match begun {
                Some(block) => Ok(block.await?),
                None => Ok(timed(|| self.trial.block(self.tap(), tokens))),
            }
        }
    }

    /// Offers other bytes for the last block that an earlier life had acknowledged.
    pub async fn forge(&self) -> Result<()> {
        let (job, source) = (&self.trial.job, self.number);
        let acknowledged =
            recollect(self.records, Role::Source.number(source))?.filter_map(|event| match event {
                Event::Acknowledged { source: slice, upto } if slice == source => upto.checked_sub(1),
                _ => None,
            });
        let Some(last) = acknowledged.max() else { return Ok(()) };
        let tokens = job.tokens_in(self.tap(), job.frame_of(self.tap(), last)).start..last + 1;
        let liar = self.trial.with_other_samples();
        let (_client, mut handle) = self.open().await?;
        let attempt = async {
            handle.seek(tokens.start)?;
            handle.send(liar.block(self.tap(), tokens.clone())).await?;
            handle.flush().await
        };
        let (accepted, answer) = match tokio::time::timeout(FORGERS_PATIENCE, attempt).await {
            Ok(Ok(())) => (true, "acknowledged".into()),
            Ok(Err(error)) => (false, error.to_string()),
            Err(_) => (false, "no answer".into()),
        };
        self.log.note(Event::Forged { source, tokens, accepted, answer });
        Ok(())
    }

    async fn open(&self) -> Result<(Client, Source)> {
        let Trial { job, scenario, .. } = self.trial;
        persist(self.log, scenario.load.window().end, async || {
            let client = Client::connect(self.cluster).await?;
            let handle = client.source(&job.graph().inputs[self.tap().endpoint].name, self.options()).await?;
            Ok((client, handle))
        })
        .await
    }

    pub(super) fn options(&self) -> SourceOptions {
        // The library must not hold the source up before the deadline would count against it anyway.
        let room = (self.trial.rate_of(self.tap()) * DEADLINE).min(MOST_UNACKNOWLEDGED) as usize;
        SourceOptions {
            range: self.tap().range(),
            unacknowledged_bytes: Some(room.max(MIN_WINDOW)),
            packing: if self.trial.scenario.cluster.packing { Packing::IfShorter } else { Packing::Never },
            host: self.host.map(String::from),
            ..SourceOptions::default()
        }
    }

    pub(super) fn tap(&self) -> &Tap {
        &self.trial.job.sources[self.number]
    }
}
