//! What clients ask of the controller.
//!
//! A reply can be lost, so a request may arrive twice, and a copy may arrive very late. It still acts at most once,
//! only on the run that it was meant for, and not after its client has given up.

use std::ops::Range;
use std::time::Duration;

use retune_compiler::Plan;
use retune_graph::{Position, Program, Rectangle, Slice};
use serde::{Deserialize, Serialize};

use crate::model::block::SourceId;
use crate::model::view::{Adopted, ClusterVersion, HostId, Run, RunId, TableEntry};
use crate::wire::gateway::{GatewayReply, GatewayReport};
use crate::wire::status::{Decision, Status};
use crate::wire::supply::{SupplierReply, SupplierReport};
use crate::{Epoch, Incarnation, Right, Secret, ViewVersion};

pub use super::request_error::RequestError;

/// Who made a request, and what they knew. Every copy of the request carries the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Drawn at random by each client. With the request's number, it identifies the request.
    pub client: u64,
    /// Of the client's view, when it first sent the request.
    pub version: ViewVersion,
    /// The run that the caller meant, or `None` if it knew of none. The request never acts on another.
    pub run: Option<RunId>,
}

/// The nodes that have one of these names, or lie on one of these hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeSelection {
    pub nodes: Vec<String>,
    pub hosts: Vec<String>,
}

impl NodeSelection {
    pub fn node(name: impl Into<String>) -> NodeSelection {
        NodeSelection { nodes: vec![name.into()], hosts: Vec::new() }
    }

    pub fn host(name: impl Into<String>) -> NodeSelection {
        NodeSelection { nodes: Vec::new(), hosts: vec![name.into()] }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Submit(Submission),
    /// Refused if that would discard finished output which nobody has confirmed, unless `discard_unread`.
    Stop {
        discard_unread: bool,
    },
    /// Replies once the new plan has taken over.
    Switch(Switch),
    /// Pauses or releases the tuner. Dead nodes are routed round either way.
    Tune {
        on: bool,
    },
    /// Announces a table version, so that nodes fetch and prepare it.
    StageTable {
        run: RunId,
        entry: TableEntry,
    },
    /// Replies once a staged version is safe on the nodes and has a position: `at`, or the earliest possible.
    SetTable {
        run: RunId,
        update: u64,
        at: Option<Position>,
    },
    /// Replies once the nodes have no work and no copy that matters. With `undo`, puts them back in service.
    Drain {
        selection: NodeSelection,
        undo: bool,
    },
    /// Drops a node that is down from the status. With `accept_loss`, restarted sources also stop waiting for it.
    Forget {
        node: String,
        accept_loss: bool,
    },
    /// Has zeros recorded for the sources of all these parts, until each is opened again, or else for none.
    DeclareAbsent(Vec<AbsentPart>),
    Status,
    Why,
    /// A gateway's report, which replaces its last. It is cheap enough to send often.
    Gateway(Box<GatewayReport>),

    /// Starts a new incarnation of the source of `range`.
    /// A filler is let in only while the source is absent. All that the incarnation says later must carry `secret`.
    Open {
        run: RunId,
        input: usize,
        range: Rectangle,
        is_filler: bool,
        secret: Secret,
    },
    /// The incarnation has scanned the nodes, and asks for leave to write.
    Adopt {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        adoption: Adoption,
        secret: Secret,
    },
    /// A filler has adopted all that it found, and these are the gaps. The last is open-ended.
    Fill {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        gaps: Vec<Range<u64>>,
        secret: Secret,
    },
    /// A real source has adopted all that a filler left, so the open fill ends at token `at`.
    Rejoin {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        at: u64,
        secret: Secret,
    },
    /// Leaves a note for the next incarnation, and perhaps ends the stream at `acknowledged`.
    Mark {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        acknowledged: u64,
        note: String,
        end: bool,
        /// Whether this incarnation sends no more tokens.
        is_last: bool,
        secret: Secret,
    },

    /// Creates a subscription or takes one up, from `from` or else from its confirmed position.
    /// The subscription becomes best-effort, or stops being so, as the request says.
    Subscribe {
        run: RunId,
        name: String,
        output: usize,
        slice: Slice,
        from: Option<u64>,
        is_best_effort: bool,
    },
    Confirm {
        run: RunId,
        name: String,
        output: usize,
        confirmed: u64,
    },
    Unsubscribe {
        name: String,
    },

    /// Replies once the guest is part of the program.
    Add(Addition),
    /// Ends an output, or all those of a guest, at `at` or else as soon as their readers can hear of it.
    /// With `discard_unread` that may be as early as the floor.
    Remove {
        name: String,
        at: Option<Position>,
        discard_unread: bool,
        /// If this ends the main program of an input, the first of these guests that reads that input takes over.
        next: Vec<String>,
        /// The tables that were set live, and that the guest which takes over is not to have.
        drop: Vec<String>,
    },

    /// The same as `Status`, but answered even while the control store hangs. It is then not [`Status::confirmed`].
    LatestStatus,
    /// How many tokens of this part of an input are stored, as the nodes say after the request has come.
    Stored {
        input: usize,
        range: Rectangle,
    },
    /// Like `Open`, by a source that needs a new jury, and only while this incarnation of it is the newest.
    /// Unless it `is_stuck`, nothing is done if its recovery scan might have to wait.
    Renew {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        is_stuck: bool,
        secret: Secret,
    },
    /// Creates a subscription to the history of the tables, unless it exists.
    SubscribeToHistory {
        name: String,
    },
    /// The caller is submitting this run, and says so again and again until it runs. If it stops before the tables
    /// are on the nodes, the run lapses.
    Submitting {
        run: RunId,
    },
    /// The subscription has saved the versions of these updates, and a history that is complete before `horizon`.
    ConfirmHistory {
        name: String,
        updates: Vec<u64>,
        horizon: Position,
    },
    /// Commits a cluster version, if every process is known to speak it. With `force`, only the leader and the live
    /// nodes need to.
    FinishUpgrade {
        to: ClusterVersion,
        force: bool,
    },
    /// Ends a subscription to the history, whose client has saved all that bears on the stream.
    LeaveHistory {
        name: String,
    },
    /// A supplier's report, which replaces its last. It is cheap enough to send often.
    Supply(Box<SupplierReport>),

    /// Takes the [turn](crate::model::view::Turns) from the running source of `range`, and begins no incarnation.
    /// Replies once that source has named an edge, which is no earlier than `earliest_frame`.
    Succeed {
        run: RunId,
        input: usize,
        range: Rectangle,
        earliest_frame: u64,
        needs_jury: bool,
        host: Option<HostId>,
        secret: Secret,
    },
    /// The source has begun no frame from `edge` on, and begins none until the reply. A successor may have those.
    Yield {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        edge: u64,
        secret: Secret,
    },
    /// Gives up the input that no node in service has, and has sources wait no longer for the nodes that are down.
    GiveUp,
    /// Drops the versions of a table that begin at these positions, unless the horizon has reached them.
    WithdrawTables {
        run: RunId,
        table: usize,
        positions: Vec<Position>,
    },
}

/// What a new incarnation of a source concludes from its recovery scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Adoption {
    pub found: Adopted,
    /// The version of the roster under which the nodes answered.
    pub roster: ViewVersion,
    /// Whether it could finish only because nodes are [passed over](crate::model::view::Ends::passed_over).
    pub is_partial: bool,
    /// Whether the same client wrote before, and goes on with all that it had not had acknowledged.
    pub is_renewal: bool,
    /// Without one, only a member can write anything new.
    pub needs_jury: bool,
    /// Where the incarnation runs.
    pub host: Option<HostId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub run: Run<Program>,
    /// The first version of each table, in the graph's order.
    pub tables: Vec<TableEntry>,
    /// Names and outputs. Output is held for these from the start.
    pub subscriptions: Vec<(String, usize)>,
    pub first_plan: Switch,
    pub tune: bool,
    /// How long lost input is waited for. `None` if only the operator gives it up.
    pub give_up_after: Option<Duration>,
}

/// A program that is to join the running one. See [`retune_graph::Guest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addition {
    /// Drawn at random.
    pub id: u64,
    pub name: String,
    pub program: Program,
    pub taps: Vec<String>,
    /// Where it starts. If not given, as soon as it can.
    pub at: Option<Position>,
    /// The updates under which its tables have been staged, in order. They are numbered on from the running program's.
    pub tables: Vec<u64>,
    /// Names, and outputs by the guest's own numbers.
    pub subscriptions: Vec<(String, usize)>,
    pub is_best_effort: bool,
    /// Adds it even if the nodes are not expected to carry the load then.
    pub force: bool,
    /// All older outputs end where it takes over. It must read every input of the run, and nothing else.
    pub replaces: bool,
    /// The failed output, or guest, whose kept input it takes. It then starts there, unless `at` is given.
    pub mends: Option<String>,
    pub carrying: Carrying,
}

/// What the operator has said of the tables that a guest could carry over from the running program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Carrying {
    /// Tables of the guest, each with the running table that it carries on from.
    pub carry: Vec<(String, String)>,
    /// The running tables that are not carried over.
    pub drop: Vec<String>,
    /// For each table of the guest, in order.
    pub sources: Vec<TableSource>,
}

/// Where a table's first contents come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum TableSource {
    /// They are listed in the program, or are a stage's default.
    #[default]
    Program,
    /// A file that the program names.
    File,
    /// The operator gave them with this command.
    Given,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Switch {
    pub to: Target,
    /// Names of nodes that get no work and no new input, until the next request for a switch.
    pub without: Vec<String>,
    /// Finishes the old plan before the new one starts. Only a yardstick for the live switch.
    pub stop_the_world: bool,
    /// Switches even to a plan that is not expected to carry the load.
    pub force: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Target {
    /// The best that the controller can find which moves work away from where the present plan has it.
    #[default]
    Best,
    Layout(String),
    Plan(Plan),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Switched {
        epoch: Epoch,
        cut: Position,
    },
    TableSet {
        from: Position,
    },
    Opened {
        source: SourceId,
        incarnation: Incarnation,
    },
    /// The roster has changed under a recovery scan, or the nodes hold more than it found.
    ScanAgain,
    Subscribed {
        from: u64,
    },
    Status(Box<Status>),
    Why(Vec<Decision>),
    Gateway(Box<GatewayReply>),
    /// The request is so old that the controller no longer knows whether it was carried out. It never will be again.
    OutcomeUnknown,
    /// Where a guest starts, or outputs end.
    Amended {
        at: Position,
    },
    Stored {
        tokens: u64,
    },
    Supply(SupplierReply),
    /// The version of the loss, unless only a wait was ended. The view that comes with this has the rest.
    GivenUp {
        loss: Option<ViewVersion>,
    },
}

/// A part of an input that is made up of whole sources, or else becomes a new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbsentPart {
    pub input: usize,
    pub range: Rectangle,
    /// If it is one source: the note that it should have, and the one that is to replace that.
    pub notes: Option<[String; 2]>,
}

impl Request {
    /// Whether it changes nothing, or only what the leader knows of its caller.
    pub fn is_query(&self) -> bool {
        matches!(
            self,
            Request::Status
                | Request::LatestStatus
                | Request::Why
                | Request::Gateway(_)
                | Request::Supply(_)
                | Request::Stored { .. }
        )
    }

    /// Whether a copy that arrives again, however late, changes nothing. The others are recorded in a request log.
    pub fn is_idempotent(&self) -> bool {
        self.is_query()
            || matches!(
                self,
                Request::Mark { .. }
                    | Request::Confirm { .. }
                    | Request::ConfirmHistory { .. }
                    | Request::Submitting { .. }
            )
    }

    /// About how much of the controller's memory it takes while it waits. Submissions have a limit of their own.
    pub(crate) fn waiting_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 2 << 10;
        FIXED_BYTES
            + match self {
                Request::Gateway(report) => report.memory_bytes(),
                Request::Supply(report) => report.memory_bytes(),
                Request::Adopt { adoption, .. } => size_of_val(adoption.found.strays.as_slice()),
                Request::Fill { gaps, .. } => size_of_val(gaps.as_slice()),
                Request::Mark { note, .. } => note.len(),
                Request::ConfirmHistory { updates, .. } => size_of_val(updates.as_slice()),
                Request::WithdrawTables { positions, .. } => size_of_val(positions.as_slice()),
                _ => 0,
            }
    }

    pub fn right(&self) -> Right {
        use Request::*;
        match self {
            Status | LatestStatus | Why | Stored { .. } => Right::Watch,
            Gateway(_) | Supply(_) | Succeed { .. } | Yield { .. } => Right::Feed,
            Open { .. } | Renew { .. } | Adopt { .. } | Fill { .. } | Rejoin { .. } | Mark { .. } => {
                Right::Feed
            }
            Subscribe { .. }
            | Confirm { .. }
            | SubscribeToHistory { .. }
            | ConfirmHistory { .. }
            | LeaveHistory { .. } => Right::Read,
            _ => Right::Control,
        }
    }
}
