//! The slice of the array that a gateway is responsible for, and the opening of its two sources.

use std::time::Duration;

use retune_gateway::Settings;
use tokio::time::timeout;

use super::Role;
use super::coverage::Coverage;
use super::note::Note;
use crate::{Client, Error, Failure, Result, Source, SourceOptions};

/// The sources of a gateway that has been deposed say so within this time.
const DEPOSITION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Post {
    pub client: Client,
    /// Those of the inputs that take the samples and the flags.
    pub names: [String; 2],
    pub coverage: Coverage,
    pub settings: Settings,
    /// The code of its antennas' ids, and that of the ids which they may replace.
    pub ids: u32,
    pub replaced_ids: Option<u32>,
    /// The memory of each source.
    pub unacknowledged_bytes: usize,
    pub host: Option<String>,
}

/// One of the two inputs, with its source.
pub(super) struct Inlet {
    pub input: usize,
    pub source: Source,
}

pub(super) struct Inlets {
    pub samples: Inlet,
    pub flags: Inlet,
}

impl Post {
    /// What an earlier gateway of the slice has left.
    pub fn note(&self) -> Option<Note> {
        let sources = self.client.view().sources;
        let ([input, _], [part, _]) = (self.coverage.inputs, self.coverage.rectangles());
        let ours = sources.iter().find(|it| it.input == input && it.range == part);
        Note::parse(&ours?.note)
    }

    /// What the gateways of all the input's slices have left.
    pub fn all_notes(&self) -> Vec<Note> {
        let sources = self.client.view().sources;
        sources
            .iter()
            .filter(|it| it.input == self.coverage.inputs[0])
            .filter_map(|it| Note::parse(&it.note))
            .collect()
    }

    /// Refuses to put samples in other places than an earlier gateway of the slice did.
    pub fn check_placement(&self, noted: Option<Note>) -> Result<()> {
        match noted {
            Some(Note { origin, .. }) if origin != self.settings.origin => {
                Err(Error::Invalid(format!("this stream began at timestamp {origin}, and keeps that origin")))
            }
            Some(Note { step, .. }) if step != self.settings.step => Err(Error::Invalid(format!(
                "this stream's timestamps rise by {step} with each token, not {}; give the same --layout and --timestamp-step as before",
                self.settings.step
            ))),
            Some(Note { ids, .. }) if ids != self.ids && Some(ids) != self.replaced_ids => {
                Err(Error::Invalid(format!(
                    "this slice's last gateway had other --antenna-ids, --stations or --threads; give the same, or add --replace-ids {ids} if the array has really changed"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Fences whoever had them.
    pub async fn open_inlets(&self) -> Result<Inlets> {
        let open = async |which: usize| {
            let (input, name) = (self.coverage.inputs[which], &self.names[which]);
            let options = SourceOptions {
                slice: self.coverage.slices()[which].clone(),
                unacknowledged_bytes: self.unacknowledged_bytes,
                host: self.host.clone(),
                ..SourceOptions::default()
            };
            Ok::<_, Error>(Inlet { input, source: self.client.source(name, options).await? })
        };
        let (mut samples, flags) = tokio::try_join!(open(0), open(1))?;
        let noted = Note::parse(samples.source.note());
        self.check_placement(noted)?;
        let note = Note {
            origin: self.settings.origin,
            step: self.settings.step,
            flags: flags.input,
            ids: self.ids,
        };
        if noted != Some(note) {
            samples.source.mark(&note.to_string()).await?;
        }
        // Only zeros that stood in for an absent gateway may have run ahead of the samples.
        let stretch = self.settings.stretch;
        let filled = flags.source.filled().last().map_or(0, |filled| filled.end);
        if flags.reach() > samples.reach().div_ceil(stretch).max(filled) {
            // Or else another gateway took over and wrote, between the opening of the two.
            let error =
                Error::Invalid(format!("`{}` has flags for samples that were never fed", self.names[1]));
            return Err(or_deposed(error, samples.source.receipts().failure()).await);
        }
        Ok(Inlets { samples, flags })
    }
}

impl Inlets {
    /// The first position that no predecessor has decided, and that a gateway which holds samples from `start` on can fill.
    pub fn first(&self, start: u64, stretch: u64) -> u64 {
        self.samples.reach().max(self.flags.reach() * stretch).max(start).next_multiple_of(stretch)
    }

    pub fn role(&self, start: u64, stretch: u64) -> Role {
        let (source, strays) = (&self.samples.source, self.samples.source.strays());
        let ends = [source.position()].into_iter().chain(strays.iter().map(|stray| stray.end));
        let gaps = ends.zip(strays).filter(|(end, stray)| *end < stray.start).count();
        Role::Active { first: self.first(start, stretch), gaps }
    }
}

impl Inlet {
    /// The end of the last token that the cluster has, be it beyond a gap.
    pub fn reach(&self) -> u64 {
        self.source.strays().last().map_or(self.source.position(), |stray| stray.end)
    }
}

pub(super) fn is_deposed(error: &Error) -> bool {
    match error {
        Error::Failed(Failure::Fenced | Failure::Absent) => true,
        Error::OutcomeUnknown(cause) => is_deposed(cause),
        _ => false,
    }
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
