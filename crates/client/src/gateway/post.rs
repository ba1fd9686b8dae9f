//! The slice of the array that a gateway is responsible for, and the opening of its two sources.

use std::sync::Arc;
use std::time::Duration;

use retune_formats::Packed;
use retune_gateway::Settings;
use retune_graph::Graph;
use tokio::time::{sleep, timeout};

use super::Role;
use super::coverage::Coverage;
use super::meter::Meter;
use super::offer::Offer;
use super::placement::{Placement, binding};
use super::shared::Shared;
use super::verdict_store::VerdictStore;
use crate::flags::{FlagPair, FlagSink, Unstated};
use crate::record::{Record, Senders};
use crate::{Client, Error, Failure, Result, Source, SourceOptions};

/// The sources of a gateway that has been deposed say so within this time.
const DEPOSITION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Post {
    pub client: Client,
    /// Those of the inputs that take the samples and the flags.
    pub names: [String; 2],
    pub coverage: Coverage,
    pub settings: Settings,
    pub graph: Arc<Graph>,
    pub placement: Placement,
    /// What it puts in its slice's record.
    pub senders: Senders,
    pub packing: Option<Packed>,
    /// The token that the stream had reached when this gateway started.
    pub present: u64,
    /// Whether the slice had no other gateway when this one started.
    pub is_alone: bool,
    /// The memory of each source.
    pub unacknowledged_bytes: usize,
    pub host: Option<String>,
    pub verdict_store: Arc<VerdictStore>,
    pub meter: Arc<Meter>,
    pub offer: Offer,
}

/// The sources of the two inputs.
pub(super) struct Inlets {
    pub samples: Source,
    pub flags: FlagSink,
    pub pair: FlagPair,
    /// For the samples that it has found.
    pub unstated: Unstated,
    /// Whether they have taken the turn of running sources, which left no gaps.
    pub is_turn: bool,
}

impl Post {
    /// Refuses a gateway that contradicts its slice's record. Returns whether the slice has had a gateway.
    pub fn check_record(&self) -> Result<bool> {
        let (view, [samples, flags]) = (self.client.view(), self.coverage.slice_ids());
        let record = samples.record(&view);
        self.placement
            .check_after(self.senders, binding(record.gateway, self.senders.origin, self.is_alone))?;
        samples.check_flags(&flags, &view, &self.graph)?;
        Ok(record.gateway.is_some())
    }

    fn entered_in(&self, record: &Record) -> Record {
        let mut record = record.clone();
        record.packed.packets = self.packing;
        let is_origin_guessed =
            self.senders.is_origin_guessed && record.gateway.is_none_or(|it| it.is_origin_guessed);
        Record {
            gateway: Some(Senders { is_origin_guessed, ..self.senders }),
            flags: Some(self.coverage.inputs[1]),
            ..record
        }
    }

    /// Writes its part of the record. The other slices' records are read again after that, so of two gateways that
    /// start at once, one sees the other.
    async fn claim(&self, source: &mut Source) -> Result<()> {
        let (earlier, [samples, flags]) = (source.record().clone(), self.coverage.slice_ids());
        let noted = binding(earlier.gateway, self.senders.origin, self.is_alone);
        self.placement.check_after(self.senders, noted)?;
        let record = self.entered_in(&earlier);
        if record.note() != earlier.note() {
            source.keep(record).await?;
        }
        let view = source.view();
        if noted.is_none()
            && let Err(error) = self.placement.check_beside(self.senders, &view).and(samples.check_flags(
                &flags,
                &view,
                &self.graph,
            ))
        {
            source.keep(earlier).await?;
            return Err(error);
        }
        Ok(())
    }

    /// Fences whoever had them.
    pub async fn open_inlets(&self) -> Result<Inlets> {
        self.check_record()?;
        let open = |which: usize| self.client.unchecked_source(&self.names[which], self.options(which));
        let (mut samples, flags) = tokio::try_join!(open(0), open(1))?;
        let (pair, flags) = (self.pair(&samples, &flags), FlagSink::new(flags));
        if let Err(error) = self.check_found_flags(&pair, &samples, &flags).await {
            // Or else another gateway took over and wrote, between the opening of the two.
            return Err(or_deposed(error, samples.receipts().failure()).await);
        }
        // An earlier release's feed of damaged files may have left a loss within a stretch that is not all zeros.
        let may_be_damaged = samples.record().flags.is_some() && samples.record().log.has_unfinished();
        let unstated = if may_be_damaged { Unstated::Missing } else { Unstated::ReadOff };
        self.claim(&mut samples).await?;
        Ok(Inlets { samples, flags, pair, unstated, is_turn: false })
    }

    /// Stands by until it is asked to take the turn of the active gateway, and has got it. `None` if the two sources got
    /// different edges, so that it must open them anew.
    pub async fn await_turn(&self, shared: &Shared) -> Option<Inlets> {
        loop {
            let earliest = self.offer.await_order(shared).await;
            match self.take_turn(earliest).await {
                Ok(inlets) => return inlets,
                // If either source has moved all the same, the slice stalls, and some gateway takes over.
                Err(error) => tracing::warn!(%error, "could not take the turn of the active gateway"),
            }
        }
    }

    async fn take_turn(&self, earliest: u64) -> Result<Option<Inlets>> {
        self.check_record()?;
        let stretch = self.settings.stretch;
        let take = |which: usize, earliest: u64| {
            self.client.open_source(&self.names[which], self.options(which), move |mut machine| {
                machine.succeed(earliest);
                if which == 0 {
                    machine.read_handover();
                }
                machine
            })
        };
        let (mut samples, flags) = tokio::try_join!(take(0, earliest), take(1, earliest.div_ceil(stretch)))?;
        if samples.position() != flags.position() * stretch {
            return Ok(None);
        }
        self.claim(&mut samples).await?;
        let (pair, flags) = (self.pair(&samples, &flags), FlagSink::new(flags));
        Ok(Some(Inlets { samples, flags, pair, unstated: Unstated::ReadOff, is_turn: true }))
    }

    /// For the source of the samples, or with 1 that of the flags.
    fn options(&self, which: usize) -> SourceOptions {
        SourceOptions {
            slice: self.coverage.slices()[which].clone(),
            unacknowledged_bytes: Some(self.unacknowledged_bytes),
            host: self.host.clone(),
            is_movable: true,
            ..SourceOptions::default()
        }
    }

    fn pair(&self, samples: &Source, flags: &Source) -> FlagPair {
        FlagPair::new(&self.client, &self.graph, samples.slice().clone(), flags.slice().input)
            .expect("the coverage has checked them")
    }

    /// Only zeros that stood in for an absent gateway, and input that has been given up, may have run ahead of the samples.
    /// No gap may be called real.
    async fn check_found_flags(&self, pair: &FlagPair, samples: &Source, flags: &FlagSink) -> Result<()> {
        let filled = flags.source.filled().last().map_or(0, |filled| filled.end);
        let known = samples.reach().div_ceil(pair.stretch()).max(filled);
        // The two sources report apart, so what is given up of each may end elsewhere.
        let lost = pair.given_up_rows(&flags.source.view());
        let known =
            lost.into_iter().fold(known, |end, rows| if rows.contains(&end) { rows.end } else { end });
        if flags.source.reach() > known {
            return Err(Error::Invalid(format!(
                "`{}` has flags for samples that were never fed",
                self.names[1]
            )));
        }
        pair.check_found_ahead(flags, samples.extent(), None).await
    }
}

impl Inlets {
    /// The first position that no predecessor has decided, and that a gateway which holds samples from `start` on can fill.
    pub fn first(&self, start: u64, stretch: u64) -> u64 {
        self.samples.reach().max(self.flags.source.reach() * stretch).max(start).next_multiple_of(stretch)
    }

    pub fn role(&self, start: u64, stretch: u64) -> Role {
        let (source, strays) = (&self.samples, self.samples.strays());
        let ends = [source.position()].into_iter().chain(strays.iter().map(|stray| stray.end));
        let gaps = ends.zip(strays).filter(|(end, stray)| *end < stray.start).count();
        Role::Active { first: self.first(start, stretch), gaps }
    }
}

pub(super) fn is_deposed(error: &Error) -> bool {
    match error {
        Error::Failed(Failure::Fenced | Failure::Absent | Failure::HandedOver { .. }) => true,
        Error::OutcomeUnknown(cause) => is_deposed(cause),
        _ => false,
    }
}

pub(super) fn is_handed_over(error: &Error) -> bool {
    matches!(error, Error::Failed(Failure::HandedOver { .. }))
}

/// Puts off the news that the samples are handed over, since the last of their flags are still to be sent.
pub(super) async fn sparing_flags<T>(outcome: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = outcome.await;
    if outcome.as_ref().is_err_and(is_handed_over) {
        sleep(DEPOSITION_TIMEOUT).await;
    }
    outcome
}

/// An error may come of having been deposed. If so, that is returned in its place.
pub(super) async fn or_deposed(error: Error, source_failure: impl Future<Output = Error>) -> Error {
    timeout(DEPOSITION_TIMEOUT, source_failure).await.ok().filter(is_deposed).unwrap_or(error)
}

pub(super) fn is_unanswered(error: &Error) -> bool {
    match error {
        Error::Unreachable { .. } | Error::Failed(Failure::OutcomeUnknown) => true,
        Error::OutcomeUnknown(cause) => is_unanswered(cause),
        _ => false,
    }
}
