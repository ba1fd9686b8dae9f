//! What can go wrong for good. Trouble that passes is retried and never seen here.

use retune_graph::Diagnostic;
use retune_net::SetupError;
use retune_protocol::Failure;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error("no leading controller answers at {controllers} ({why}); is the cluster up?")]
    Unreachable { controllers: String, why: String },
    /// The request was sent and no answer came. It may have acted, which a status now shows, but it will not act later.
    #[error("the outcome is unknown, since the request may have got through: {0}")]
    OutcomeUnknown(Box<Error>),
    /// The credentials, the release or the cluster's name do not fit.
    #[error("refused: {0}")]
    Denied(String),
    /// The controller's own words.
    #[error("{0}")]
    Rejected(String),
    /// The caller asked for something that the program does not have or allow.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Program(#[from] Box<Diagnostic>),
    #[error(transparent)]
    File(#[from] retune_formats::Error),
    #[error("cannot listen for packets: {0}")]
    Listen(std::io::Error),
    #[error("stopped before all that had arrived was acknowledged; the rest was left to the salvage file")]
    Abandoned,
    #[error("{packets} packets are lost, since {} could not take them: {why}", path.display())]
    Unsaved { packets: u64, path: std::path::PathBuf, why: String },
    #[error("cannot write {}: {reason}", path.display())]
    Write { path: std::path::PathBuf, reason: std::io::Error },
    #[error("{} already exists, and is not an earlier part of this recording", .0.display())]
    FileExists(std::path::PathBuf),
    #[error("{} holds other output of this run, which may not be readable again", .0.display())]
    FileHoldsOtherOutput(std::path::PathBuf),
    #[error(
        "{} was read under the subscription `{own}`, so to go on under `{given}` would discard output that is held for that",
        path.display()
    )]
    FileOfOtherSubscription { path: std::path::PathBuf, own: String, given: String },
    #[error(
        "`{output}` has ended, and none of its {tokens} tokens is left for the subscription `{subscription}`"
    )]
    NothingToRead { output: String, subscription: String, tokens: u64 },
    #[error("these samples have been fed already, so this would append a second copy")]
    AlreadyFed,
    #[error(
        "the first {tokens} of these samples were given to an earlier feed, so this would append them again"
    )]
    PartlyFed { tokens: u64 },
    #[error(
        "these files begin inside a sample, so appending them would lose it, and make all later ones a sample early"
    )]
    BeginsInsideSample,
    #[error(
        "another file was interrupted at sample {at}, and zeros follow it, so it is not known where this one begins"
    )]
    UnknownStart { at: u64 },
    #[error(
        "an interrupted source left a gap at samples {gap:?}, and other bytes beyond it, where this file would lie"
    )]
    OtherBytesBeyondGap { gap: std::ops::Range<u64> },
    /// `at` is negative if they come before the stream's first sample.
    #[error(
        "earlier files of this observation put these at sample {at} of the stream, but they would be appended at {end}"
    )]
    OutOfPlace { at: i128, end: u64 },
    #[error("these files begin at {ours}, but those of another slice of the input began at {theirs}")]
    OtherStart { ours: retune_formats::Timestamp, theirs: retune_formats::Timestamp, at: u64 },
    #[error("these files begin at {ours}, but the program's `start` would give them the time {programs}")]
    OtherTime { ours: retune_formats::Timestamp, programs: retune_formats::Timestamp, at: u64 },
    /// `at` is where the files would be appended.
    #[error(
        "these files would lie beside samples of another time: their scan of {ours} would begin at sample {our_start}, \
         but another slice of the input has its scan of {theirs} at samples {their_tokens:?}"
    )]
    OtherScan {
        ours: retune_formats::Timestamp,
        theirs: retune_formats::Timestamp,
        at: u64,
        our_start: u64,
        their_tokens: std::ops::Range<u64>,
    },
    #[error(
        "these files have {ours} samples a second, but those of another slice of the input have {theirs}"
    )]
    OtherRate { ours: f64, theirs: f64, at: u64 },
    #[error("these files have {ours}, but other antennas or polarisations of the input have {theirs}")]
    OtherBand { ours: String, theirs: String, at: u64 },
    #[error(
        "the headers do not show whether these files begin where the earlier ones of their observation end"
    )]
    UnknownGap { at: u64 },
    #[error("these files would give the slice the threads {threads:?}, but its earlier files gave it others")]
    OtherThreads { threads: Vec<u16>, at: u64 },
    #[error("this slice has had more files than it can remember, so it is not known whether these are new")]
    ForgottenFiles { at: u64 },
    #[error(
        "another slice of the input is too many scans ahead to remember the time of the samples beside these"
    )]
    ForgottenScans { at: u64 },
    #[error(
        "the samples from {from} on have no flags, so readers would wait for ever; first feed {rows} tokens to this \
         slice of `{flags}` from a .npy file, with 1 for real samples and 0 for padding"
    )]
    FlagsLacking { flags: String, from: u64, rows: u64 },
    #[error(
        "`{flags}` was fed ahead of the samples, and calls the stretch at sample {sample} real, which these files say is \
         not; a stored flag cannot change, so feed undamaged files, or begin another run and leave `{flags}` to `feed`"
    )]
    DamageFlaggedAhead { flags: String, sample: u64 },
    #[error(
        "`{flags}` has flags for samples that were never fed, and calls the stretch at sample {sample} real; zeros \
         must not take its place, so feed those samples first"
    )]
    FlaggedAhead { flags: String, sample: u64 },
    #[error(
        "these flags call the stretch at sample {sample} real, but its samples were stored as missing or are being filled with zeros"
    )]
    FalseFlag { sample: u64 },
    #[error(
        "these flags call the stretch at sample {sample} real, but it is not stored yet, and a feed or a gateway may \
         still store it as missing; send its flag once its samples are acknowledged"
    )]
    EarlyFlag { sample: u64 },
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl Error {
    /// For an error that ended the wait for a request. If that `may_act`, the caller must not take it to have failed.
    pub(crate) fn giving_up(self, may_act: bool) -> Error {
        match self {
            // The controller never sees a request that the credentials do not allow.
            Error::Denied(_) => self,
            _ if may_act => Error::OutcomeUnknown(Box::new(self)),
            _ => self,
        }
    }

    /// Whether the request may have acted all the same. After any other error it never does.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Error::OutcomeUnknown(_) | Error::Failed(Failure::OutcomeUnknown))
    }

    /// Whether a source has ended only because another now sends its slice.
    pub fn is_slice_taken(&self) -> bool {
        matches!(self, Error::Failed(Failure::Fenced | Failure::HandedOver { .. }))
    }

    /// Whether a source that is opened anew may get on. Such an error must not end a process that is meant to stay, such as a
    /// gateway or a supplier: it is logged, and the source is opened again.
    pub fn will_pass(&self) -> bool {
        match self {
            Error::Failed(failure) => failure.will_pass(),
            // The others are found by the client itself, in its arguments or its files.
            error => matches!(error, Error::Unreachable { .. } | Error::OutcomeUnknown(_)),
        }
    }

    pub(crate) fn gap(end: u64, start: u64) -> Error {
        Error::Invalid(format!("the input has {end} tokens, so starting at {start} would leave a gap"))
    }

    pub(crate) fn unknown<'a>(what: &str, name: &str, known: impl IntoIterator<Item = &'a str>) -> Error {
        Error::Invalid(format!("the program has no {what} `{name}`; {}", retune_graph::suggest(name, known)))
    }
}
