//! The parts of the view that belong to one run.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{NodeId, Plan};
use retune_graph::{Fault, Position, Program, Rectangle, Slice};
use serde::{Deserialize, Serialize};

use super::{Adoptions, Fills, Jury, PackedPlan, PackedProgram};
use crate::model::block::{Hash, TABLE_CHUNK};
use crate::wire::request::Target;
use crate::{Epoch, Incarnation, SecretHash, ViewVersion};

/// Drawn at random for each submission, so that nothing of an earlier run is ever believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl std::fmt::Display for RunId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a run's id is 16 hexadecimal digits, as `retune status --json` shows it")]
pub struct ParseRunIdError;

impl std::str::FromStr for RunId {
    type Err = ParseRunIdError;

    fn from_str(text: &str) -> Result<RunId, ParseRunIdError> {
        u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16).map(RunId).ok_or(ParseRunIdError)
    }
}

/// A submission has the plain [`Program`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run<P = PackedProgram> {
    pub id: RunId,
    pub program: P,
    /// How far the horizon runs ahead of the input. `None` if the tables never change.
    pub lead: Option<Duration>,
    /// Ignored. It keeps its place in the runs that earlier releases stored.
    pub hedging: bool,
    /// Input is kept for this long after it is needed, as far as the disks allow.
    pub keep: Duration,
    pub dealing: Dealing,
    /// By input: how long a source may stay away before it counts as absent. `None`, or no entry, for never.
    pub fill_after: Vec<Option<Duration>>,
}

/// How input finds its holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dealing {
    /// The dealer chooses each frame's runners.
    #[default]
    Queue,
    /// The same. Only runs that earlier releases stored have it.
    Push,
    /// Frames go round the nodes in a fixed order.
    // It gains nothing, so it is off. On 16 machines at 3.24 GB/s, p99 delay was 0.64 to 0.75 s with the dealer, and
    // 2.4 s and growing with this. Turn it on only to repeat that comparison. See journal/dealing.md.
    Ring,
}

impl std::str::FromStr for Dealing {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Dealing, Self::Err> {
        match word {
            "queue" => Ok(Dealing::Queue),
            "ring" => Ok(Dealing::Ring),
            _ => Err("give `queue` or `ring`"),
        }
    }
}

impl Run<Program> {
    pub(crate) fn packed(self) -> Run {
        let Run { id, program, lead, hedging, keep, dealing, fill_after } = self;
        Run { id, program: PackedProgram::new(program), lead, hedging, keep, dealing, fill_after }
    }
}

impl Run {
    /// Outlasts a change of leader.
    pub const USUAL_LEAD: Duration = Duration::from_secs(10);
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plans {
    /// By rising epoch and cut. The first also covers all before its cut.
    pub log: Vec<PlanEntry>,
    /// What nodes are to prepare, while its cut is zero. With a cut, it is [undone](Plans::undone).
    pub proposed: Option<PlanEntry>,
    pub last_epoch: Epoch,
    pub tune: bool,
    /// Nodes that the operator wants left out.
    pub without: Vec<NodeId>,
    /// What the operator last asked for.
    pub target: Target,
    /// The newest epoch that was committed because the operator asked for it.
    pub last_ordered: Epoch,
    /// The nodes that the newest plan and placement were made for, in order.
    pub basis: Vec<NodeId>,
}

impl Plans {
    /// A plan that has just been undone. It is in charge of nothing, but the one before it may still need its state.
    pub fn undone(&self) -> Option<&PlanEntry> {
        self.proposed.as_ref().filter(|entry| entry.cut > Position(0))
    }

    /// The plans that have a cut: those in the log, and then the one that is undone.
    pub fn running(&self) -> impl DoubleEndedIterator<Item = &PlanEntry> + Clone {
        self.log.iter().chain(self.undone())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanEntry {
    pub epoch: Epoch,
    /// The version in which it was proposed. Every view from then until it retires has it.
    pub since: ViewVersion,
    pub cut: Position,
    pub plan: Arc<Plan>,
    /// Of the graph whose stages it has. See [`super::Amendments`].
    pub revision: usize,
    /// Its work waits until the older plans have retired.
    pub held: bool,
    #[serde(skip)]
    pub packed: PackedPlan,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SourceEntry {
    pub input: usize,
    pub range: Rectangle,
    pub incarnation: Incarnation,
    /// Of the client that opened it. [`Turns`](super::Turns) may say that others send it by now.
    pub opener: SecretHash,
    pub adoptions: Adoptions,
    /// Of the newest incarnation that may write, unless that is a member.
    pub jury: Option<Jury>,
    pub note: String,
    /// The number of this incarnation's last request for a mark, or [`SourceEntry::HAS_LEFT`].
    pub last_mark: u64,
    /// As of its last mark. The leader also raises it for a source that stays ahead of others.
    pub acknowledged: u64,
    pub end: Option<u64>,
    /// Whether a filler is to write zeros for it. It stays absent until a real source opens it again.
    pub is_absent: bool,
    pub fills: Fills,
}

impl SourceEntry {
    /// The last incarnation that could write has said that it sends no more. This stays until another may write.
    pub(crate) const HAS_LEFT: u64 = u64::MAX;

    /// One that no incarnation has opened yet.
    pub(crate) fn new(input: usize, range: impl Into<Rectangle>) -> SourceEntry {
        SourceEntry { input, range: range.into(), ..SourceEntry::default() }
    }

    /// It has none before a client first opens it, and after the leader has fenced it.
    pub(crate) fn has_opener(&self) -> bool {
        self.opener != SecretHash::default()
    }

    pub(crate) fn has_left(&self) -> bool {
        self.last_mark == SourceEntry::HAS_LEFT
    }

    /// Whether more tokens may have been acknowledged than its last mark says.
    pub fn may_have_untold_tokens(&self) -> bool {
        self.adoptions.latest().is_some() && self.end.is_none() && !self.has_left()
    }

    /// Whether its newest incarnation has finished its recovery scan.
    pub fn is_decided(&self) -> bool {
        self.adoptions.latest() == Some(self.incarnation)
    }

    /// Whether a later incarnation set out to write `frame` again, though it may have died before it did.
    pub(crate) fn is_taken_over(&self, incarnation: Incarnation, frame: u64) -> bool {
        self.adoptions.taken_over_from(incarnation).is_some_and(|from| frame >= from)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableEntry {
    /// Drawn at random by whoever asks, since the same contents may be asked for more than once.
    pub update: u64,
    pub table: usize,
    pub hash: Hash,
    /// By these a node checks each chunk against `hash`. There are none if it has one chunk, or has expired.
    pub chunk_hashes: Vec<Hash>,
    pub bytes: usize,
    /// Where the contents came from, for people.
    pub origin: String,
    /// `None` while it is only staged.
    pub from: Option<Position>,
    /// Nothing above the floor uses it, so only this record of it is kept.
    pub expired: bool,
}

impl TableEntry {
    /// The origin of contents that a program lists, or takes from a stage's default.
    pub const FROM_THE_PROGRAM: &str = "the program";

    /// Whether it has a position, and the nodes still keep its contents.
    pub fn is_kept(&self) -> bool {
        self.from.is_some() && !self.expired
    }
}

impl TableEntry {
    pub fn chunks(&self) -> usize {
        self.bytes.div_ceil(TABLE_CHUNK)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub name: String,
    pub output: usize,
    /// What its last consumer asked for.
    pub slice: Slice,
    /// The version in which that one took it up. It may have gone back, so confirmations from before do not count.
    pub since: ViewVersion,
    /// Every token before this is safe with its consumer.
    pub confirmed: u64,
    /// Input is not held for it, so its consumer may miss outputs.
    pub is_best_effort: bool,
}

/// The subscription that holds an output for which none was named. It gives way to the first that is made.
pub const FIRST_READER: &str = "first-reader";

impl Subscription {
    pub(crate) fn of_first_reader(output: usize, confirmed: u64) -> Subscription {
        let (name, slice, since) = (FIRST_READER.into(), Slice::default(), ViewVersion(0));
        Subscription { name, output, slice, since, confirmed, is_best_effort: false }
    }
}

/// The positions that move all the time. All but `window` only rise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watermarks {
    /// All output before it is confirmed. In a sequential run it is zero or has a snapshot.
    pub floor: Position,
    /// Nodes drop the blocks of earlier frames.
    pub first_frame: u64,
    /// All input before it is acknowledged.
    pub ingested: Position,
    /// The foremost reader has all output before it.
    pub delivered: Position,
    /// The same, among the readers whose outputs come from state.
    pub delivered_from_state: Position,
    /// One of those two. Work that is half a window further back is replay.
    pub live: Position,
    /// How far the last reader of state has got, of those that are within a few windows of the foremost.
    pub trailing_from_state: Position,
    /// Every reader that holds the floor has confirmed all output before it. State that nobody reads follows it.
    pub passed: Position,
    /// Where the next snapshot is expected, so that nodes keep the carry there.
    pub next_snapshot: Position,
    /// Sources send only frames that start before it.
    pub limit: Position,
    /// Tables are final before it.
    pub horizon: Position,
    /// Absent sources are filled with zeros before this frame, which all the others have reached.
    pub live_frame: u64,
    /// How many positions a consumer asks ahead.
    pub window: u64,
    /// Who has the snapshot at the floor.
    pub snapshot: Vec<NodeId>,
    /// Who is to store which snapshot next.
    pub saving: Option<(Position, Vec<NodeId>)>,
    pub fault: Option<Fault>,
    /// The last version that gave lost input up or had a [resumption](super::Resumption), or zero. Values
    /// that were computed or asked for under an older view may come from replaced input, so everybody discards them.
    pub last_expulsion: ViewVersion,
    /// The latest position of any table version whose record has been dropped for want of room.
    pub last_forgotten: Option<Position>,
}

impl Watermarks {
    /// Work that ends by this position is replay. Punctual readers are always a little apart, most of all those of
    /// outputs that are made from each other.
    pub(crate) fn punctual_from(&self) -> Position {
        Position(self.live.0.saturating_sub(self.window / 2))
    }
}
