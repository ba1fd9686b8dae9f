//! What the controller tells people. `retune status --json` prints it as it is.

use std::collections::BTreeMap;

use retune_graph::{Graph, Rectangle};
pub use retune_tuner::Evidence;
use serde::{Deserialize, Serialize};

use crate::model::view::{ClusterVersion, Versions};
pub use crate::wire::gateway::{Level, LevelFault, UnusableSender};
pub use crate::wire::loss_status::{LossStatus, LostInput, Missing, MissingTable, Resumed, SourceEnd};
use crate::wire::report::{FlagsAhead, Usage};
use crate::{Epoch, Incarnation};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether the controller has shown that it still leads, since it was asked. If not, its control store does not
    /// answer, and another controller may have changed anything here.
    pub confirmed: bool,
    /// Of the newest committed plan, or zero.
    pub epoch: Epoch,
    /// `idle`, `loading`, `running`, `ended` or `halted`.
    pub state: String,
    pub run: Option<RunStatus>,
    /// All but those that were forgotten.
    pub nodes: Vec<NodeStatus>,
    /// Blocks of input, tables and snapshots that are known to be readable on fewer than two nodes.
    pub single_copies: u64,
    /// The nodes whose figures are out of date. Unless this is zero, there may be more single copies than are counted.
    pub stale_nodes: usize,
    /// Copies whose last read failed. Their nodes keep them, read them again and fetch replacements.
    pub unreadable_copies: u64,
    /// In plain words, whatever holds up output or ingress.
    pub waiting_for: Vec<String>,
    /// Where the leading controller can be reached, and its process.
    pub controller: String,
    pub controller_pid: u32,
    /// The members of etcd, if the control store is one.
    pub store_members: Vec<StoreMember>,
    pub cluster_version: ClusterVersion,
    /// The leader, and every process that has a link to it.
    pub processes: Vec<ProcessStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub role: ProcessRole,
    /// A controller's address, a node's name, or what a client feeds and reads. Other clients have none.
    pub name: String,
    /// The name of its machine.
    pub host: String,
    pub pid: u32,
    pub release: String,
    pub versions: Versions,
}

impl std::fmt::Display for ProcessStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ProcessStatus { role, name, host, pid, .. } = self;
        match role {
            ProcessRole::Client if name.is_empty() => write!(f, "a client"),
            ProcessRole::Client => write!(f, "{name}"),
            _ => write!(f, "{role} {name}"),
        }?;
        write!(f, " (pid {pid} on {host})")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessRole {
    Controller,
    Node,
    Client,
}

impl std::fmt::Display for ProcessRole {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(["controller", "node", "client"][*self as usize])
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreMember {
    /// Its peer URL, if it has yet to start for the first time. For a copy of an embedded store, its absolute path.
    pub name: String,
    pub state: StoreMemberState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreMemberState {
    Up,
    /// It does not answer the leading controller.
    Down,
    /// It is catching up, and has no vote.
    Learner,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunStatus {
    pub id: String,
    pub program: String,
    pub frame: u64,
    /// Positions: all input before it is acknowledged; all output before it is confirmed; ingress stops there.
    pub ingested: u64,
    pub floor: u64,
    pub limit: u64,
    pub horizon: Option<u64>,
    /// The position to name for a change of table that is asked for within a second or two.
    pub earliest_update: Option<u64>,
    /// Bytes of input a second, coming in and going out as output.
    pub ingest_rate: f64,
    pub output_rate: f64,
    /// Bytes of input whose output has not reached the foremost consumer.
    pub backlog_bytes: u64,
    /// Bytes of input that cannot be freed yet, because some subscription has not confirmed their output.
    pub held_bytes: u64,
    /// The longest delay of any subscription that is not best-effort.
    pub delay_seconds: f64,
    pub tuning: bool,
    /// Bytes of input a second that the newest plan can carry: now, and as forecast when it began.
    pub capacity: Option<f64>,
    pub forecast: Option<f64>,
    /// What `capacity` rests on.
    pub evidence: Evidence,
    /// Where the processor time of all nodes has gone in the last few seconds, the dearest first.
    pub stage_loads: Vec<StageLoad>,
    pub plans: Vec<PlanStatus>,
    /// The epoch that nodes are preparing, if a switch is under way.
    pub preparing: Option<Epoch>,
    /// The epoch of the newest plan, while it may yet be undone.
    pub on_probation: Option<Epoch>,
    /// The epoch of a plan that has just been undone, until it has handed all its work back.
    pub undone: Option<Epoch>,
    pub sources: Vec<SourceStatus>,
    /// The input that is zeros, because its source was absent.
    pub filled: Vec<Filled>,
    /// The input that has lost both its copies: what may yet come back, and what has been given up.
    pub missing: Option<Missing>,
    pub losses: Vec<LossStatus>,
    pub resumed: Vec<Resumed>,
    pub subscriptions: Vec<SubscriptionStatus>,
    pub history_subscriptions: Vec<HistorySubscriptionStatus>,
    pub fault: Option<String>,
    /// All that the run has had, with those that were added and removed.
    pub outputs: Vec<OutputStatus>,
    /// The SPEAD gateways that are connected to the controller.
    pub gateways: Vec<GatewayStatus>,
    pub suppliers: Vec<SupplierStatus>,
    /// How often a supplier has taken a slice over, since this controller began to lead.
    pub moved_slices: u64,
}

/// A process that sends whichever slices of an input the leader gives it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SupplierStatus {
    pub input: String,
    pub host: String,
    /// Its slices, as indices into [`RunStatus::sources`]. An idle one has none.
    pub sources: Vec<usize>,
    /// By how much it trails the median supplier.
    pub late_seconds: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageLoad {
    /// Several if they run as one kernel. None for all other work, which is mostly moving and storing data.
    pub stages: Vec<String>,
    pub cores: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayStatus {
    pub input: String,
    /// Its antennas.
    pub range: (usize, usize),
    pub other_axes: OtherAxes,
    /// Whether it writes those antennas. Otherwise it is a standby.
    pub active: bool,
    /// Where it takes packets, and where other gateways reach it. Gateways that share a multicast group differ only
    /// in the second.
    pub listening: String,
    pub link: String,
    pub report_age_seconds: f64,
    pub counts: BTreeMap<String, u64>,
    /// As in [`Health::arrived`](super::gateway::Health::arrived).
    pub arrived: Vec<f32>,
    /// A standby has none.
    pub levels: Vec<Level>,
    pub unusable_senders: Vec<UnusableSender>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OutputStatus {
    pub name: String,
    /// The positions at which it was added, or zero, and at which it was removed.
    pub from: u64,
    pub until: Option<u64>,
    /// How many tokens it has in all, if it was removed before its stream ended.
    pub tokens: Option<u64>,
    /// Why it was removed, if a stage of its guest failed.
    pub fault: Option<String>,
    /// Whether it was removed because its best-effort guest fell behind.
    pub evicted: bool,
}

impl RunStatus {
    /// The fraction of the room for input that is taken.
    pub fn store_used(&self) -> f64 {
        let above_floor = |position: u64| position.saturating_sub(self.floor) as f64;
        (above_floor(self.ingested) / above_floor(self.limit).max(1.0)).min(1.0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlanStatus {
    pub epoch: Epoch,
    pub cut: u64,
    pub summary: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SourceStatus {
    pub input: String,
    /// Along the input's first axis.
    pub range: (usize, usize),
    pub other_axes: OtherAxes,
    pub incarnation: Incarnation,
    pub acknowledged: u64,
    pub end: Option<u64>,
    pub connected: bool,
    /// Whether zeros are being recorded in its place.
    pub absent: bool,
    /// It is `None` unless its newest incarnation reports.
    pub flags_ahead: Option<FlagsAhead>,
}

/// A source's range of each later axis that it does not have whole. It is displayed as ` pol=0..1 channel=0..256`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherAxes(pub BTreeMap<String, (usize, usize)>);

impl OtherAxes {
    pub fn of(graph: &Graph, input: usize, rectangle: &Rectangle) -> OtherAxes {
        let axes =
            crate::model::frames::input_shape(graph, input).axes.iter().zip(rectangle.ranges()).skip(1);
        let cut = axes.filter(|(axis, range)| range.len() < axis.len);
        OtherAxes(cut.map(|(axis, range)| (axis.name.clone(), (range.start, range.end))).collect())
    }
}

impl std::fmt::Display for OtherAxes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.iter().try_for_each(|(axis, (start, end))| write!(f, " {axis}={start}..{end}"))
    }
}

/// A source's part of an input, as `retune status` shows it.
pub(crate) fn describe_part(graph: &Graph, input: usize, rectangle: &Rectangle) -> String {
    format!("{:?}{}", rectangle.first(), OtherAxes::of(graph, input, rectangle))
}

/// Tokens of one source that are zeros for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filled {
    pub input: String,
    /// Along the input's first axis.
    pub range: (usize, usize),
    #[serde(default)]
    pub other_axes: OtherAxes,
    pub first: u64,
    /// The token at which the source rejoined, once it has.
    pub end: Option<u64>,
}

impl std::fmt::Display for Filled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Filled { input, range: (start, stop), other_axes, first, end } = self;
        let tokens = end.map_or(format!("from token {first} on"), |end| format!("in tokens {first}..{end}"));
        write!(
            f,
            "`{input}` {start}..{stop}{other_axes} is filled with zeros {tokens}, because its source was absent"
        )
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SubscriptionStatus {
    pub name: String,
    pub output: String,
    pub confirmed: u64,
    /// How long ago the input of the oldest output that it lacks was acknowledged, or this leader's term began.
    pub delay_seconds: f64,
    pub connected: bool,
    /// Whether it holds no input back, and so may miss outputs.
    pub best_effort: bool,
}

/// A subscription to the history of the tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistorySubscriptionStatus {
    pub name: String,
    /// Its saved history is complete before this position.
    pub horizon: u64,
    pub unsaved_versions: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub pid: u32,
    pub dir: String,
    /// `up`, `joining`, `silent`, `down`, `draining` or `drained`.
    pub state: String,
    pub address: String,
    pub host: String,
    pub cores: usize,
    /// Whether it went down or restarted, and the blocks that it had are not yet known to be on two nodes.
    pub in_doubt: bool,
    /// Whether it is in doubt and running again, unless all input has ended and been freed.
    pub catching_up: bool,
    /// Whether it is not down, and its figures below are old, or from before it knew of the latest loss of a node.
    /// Or it is down after a second loss, and may have blocks that no other node has or counts.
    pub stale: bool,
    /// The most that can have passed since it made them, if that is known. It includes their wait at the controller.
    pub report_age_seconds: Option<f64>,
    /// Its part of the frames that were dealt in the last few seconds.
    pub share: f64,
    /// As measured, where the median node has 1.
    pub speed: Option<f64>,
    /// `processor`, `link` or `disk`, for as long as one of them counts as slow.
    pub blame: Option<String>,
    pub blocks: u64,
    pub single_copies: u64,
    pub unreadable_copies: u64,
    pub stored_bytes: u64,
    pub memory_bytes: u64,
    pub usage: Usage,
}

/// One thing that the controller decided, to stay as well as to move.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Decision {
    pub seconds_ago: f64,
    pub kind: DecisionKind,
    /// The epoch that it led to, if any.
    pub epoch: Option<Epoch>,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DecisionKind {
    /// A new plan.
    Switch,
    /// A node that is slow now, and how much input it is dealt. It is listed for as long as it is slow.
    Slow,
    /// Why the tuner last left the plan alone.
    Stay,
    /// Anything else, such as how a switch turned out.
    #[default]
    Note,
}
