//! What nodes and clients tell the controller, a few times a second. Counters only ever rise.

use std::time::Duration;

use retune_compiler::{Circuit, NodeId};
use retune_graph::{Fault, Position, StageId};
pub use retune_tuner::{Meters, PieceUsage, Service, StageTime, Usage, WorkerTime};
use serde::{Deserialize, Serialize};

use crate::machine::ms;
use crate::model::block::{Hash, SourceId};
use crate::model::deals::DealCursor;
use crate::model::view::RunId;
use crate::{Epoch, Incarnation, Secret, ViewVersion};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub run: Option<RunId>,
    /// The version of the view that it speaks under.
    pub version: ViewVersion,
    /// Whether it refuses newer views, because its build makes another graph of their program.
    pub has_other_graph: bool,
    /// The newest epoch, proposed or committed, whose kernels are built.
    pub prepared: Epoch,
    /// Whether it is still opening the links that it needs under that plan.
    pub is_opening_links: bool,
    /// The newest epoch whose kernels it could not build, and why.
    pub unbuildable: Option<(Epoch, Fault)>,
    /// Table versions that are whole on its disk.
    pub tables: Vec<Hash>,
    /// Those of them that its kernels are built for.
    pub tables_prepared: Vec<Hash>,
    /// Snapshots that are whole on its disk.
    pub snapshots: Vec<Position>,
    pub awaited_state: Option<AwaitedState>,
    /// Every block that it had before it learned of this roster version has a second copy under that roster.
    /// It is zero while the node serves and some of its own copies are not known to be sound.
    pub repaired: ViewVersion,
    pub blocks: u64,
    /// The last frame of which it holds any input.
    pub newest_frame: u64,
    /// The frame after the last for which this process has voted as a juror, in this run.
    pub voted_until: u64,
    /// The frame after the last that a task can have been given before the latest loss, as far as this node can tell.
    pub exposed_until: u64,
    /// The end of the foremost unit with state that it has done.
    pub state_reached: Position,
    /// How far the hindmost of its own chains has got, if it is behind the readers.
    pub hindmost_state: Option<Position>,
    pub single_copies: u64,
    /// Blocks of any kind that are on its disk, and whose last read failed.
    pub unreadable_copies: u64,
    pub stored_bytes: u64,
    /// How much more that would be if no block were packed.
    pub saved_bytes: u64,
    /// Whether it would refuse even the oldest block that is not acknowledged, for want of room.
    pub is_full: bool,
    /// The frame before which it has freed all input, which therefore counts in neither.
    pub first_frame: u64,
    /// The part of the memory budget in use.
    pub memory_bytes: u64,
    /// Peers that have not answered for seconds.
    pub silent: Vec<NodeId>,
    pub waiting: Option<Waiting>,
    /// Of the tasks that are on a core now.
    pub longest_task: Option<RunningTask>,
    pub fault: Option<Fault>,
    /// Why its last write failed, if that was lately; or that its disk hangs, or why it has failed.
    pub disk_trouble: Option<String>,
    pub disk: DiskCondition,
    pub usage: Usage,
    /// The tasks that an old plan has been given beyond the next plan's cut.
    pub guarding_tasks: u64,
}

/// What a node has asked for, and not yet got, of the snapshot that it is to store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitedState {
    pub position: Position,
    /// The first [`AwaitedState::MAX_STAGES`] of them, so the host's come before any guest's.
    pub stages: Vec<StageId>,
    /// Since any of that snapshot last came.
    pub waited: Duration,
}

impl AwaitedState {
    pub const MAX_STAGES: usize = 64;
}

/// A node's verdict on its own disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskCondition {
    #[default]
    Sound,
    /// It has lately failed, or keeps a request waiting. That may pass.
    Suspect,
    /// It has kept failing, hanging or being full.
    Failed { is_readable: bool, lasted: Duration },
    /// It had failed, and its last probe was good. More must follow before it is sound.
    OnProbation,
}

impl DiskCondition {
    /// Whether reads end. If not, the node can give out only what it has in memory.
    pub(crate) fn is_readable(self) -> bool {
        !matches!(self, DiskCondition::Failed { is_readable: false, .. })
    }
}

/// A task that has started and not yet ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunningTask {
    pub epoch: Epoch,
    pub piece: usize,
    pub position: Position,
    pub elapsed: Duration,
}

/// How far a node has got with its input. It tells the dealer with every heartbeat, and in answer to every round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    pub run: RunId,
    /// How much of the deal log it has.
    pub dealt: DealCursor,
    /// The first frame beyond that whose holders it needs to know, unless it hears of every round anyway.
    pub awaited: Option<u64>,
    /// The frame after the last that it has begun to receive. The processor's queue covers only frames before this.
    pub next_frame: u64,
    /// The frame after the last of which it is the worker and has synced three quarters, and how long ago it had.
    /// Not all, so that a few late sources do not count against it.
    pub stored: u64,
    pub stored_ago: Duration,
    pub is_disk_failing: bool,
    pub processor: Station,
    /// Its processor's speed, if that is low. It then measures that by itself, and needs no frame to show a recovery.
    pub probed_speed: Option<f64>,
}

/// A node's processor, as a queue.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Station {
    /// How long it will take for the work that waits.
    pub queued: Duration,
    /// How long it takes for one frame, once that has been measured.
    pub per_frame: Option<Duration>,
}

/// The time between the dealer's rounds. It grows with the cluster, so that the dealer's load stays level.
pub(crate) fn deal_interval(nodes: usize) -> Duration {
    Duration::from_micros(400 * nodes as u64).clamp(ms(20), ms(200))
}

/// Whether every node is told of every round. In a large cluster that would be most of the leader's traffic.
pub(crate) fn hears_every_round(nodes: usize) -> bool {
    Circuit::of(nodes).is_none()
}

/// The oldest value that someone has asked for and not got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    pub position: Position,
    pub what: String,
    pub on: Vec<NodeId>,
    pub waited: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum ClientReport {
    #[default]
    Nothing,
    Source(SourceReport),
    Consumer(ConsumerReport),
}

impl ClientReport {
    /// `None` unless it is a consumer's.
    pub(crate) fn answered(&self) -> Option<Position> {
        if let ClientReport::Consumer(consumer) = self { Some(consumer.answered) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceReport {
    pub run: RunId,
    pub source: SourceId,
    pub incarnation: Incarnation,
    pub secret: Secret,
    pub acknowledged: u64,
    /// Whether it is waiting for the cluster, and so is not to blame if it falls behind.
    pub is_busy: bool,
    /// The first frame that it has not begun to send.
    pub next_frame: u64,
    /// The token after the last that it has sent. `None` until it may write.
    pub sent: Option<u64>,
    /// Whether it would give its turn to a successor.
    pub is_movable: bool,
    /// See [`Source::stored_frames`](crate::Source::stored_frames).
    pub stored_frames: Option<u64>,
    pub flags_ahead: FlagsAhead,
}

/// What a source of flags has sent for absent sources. A filler must see all of that before it writes any zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FlagsAhead {
    /// The version of the view's sources by which it says this.
    pub as_of: ViewVersion,
    /// From this token on, it calls none of their samples real.
    pub until: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConsumerReport {
    pub run: RunId,
    pub subscription: String,
    pub output: usize,
    /// The token with which it began.
    pub start: u64,
    pub confirmed: u64,
    /// Tokens that have arrived in order.
    pub delivered: u64,
    /// The end of the newest answer, in or out of order.
    pub answered: Position,
    /// Of the newest plan that has answered it and needs no guard, or zero.
    pub epoch: Epoch,
    /// Of a plan that keeps needing the help of the one before it.
    pub failed: Option<Epoch>,
    pub waiting: Option<Waiting>,
}
