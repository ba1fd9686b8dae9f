//! Everything that is said on the wire. Bulk bytes travel beside a message, as its body.

use std::ops::Range;
use std::time::Duration;

use retune_compiler::{NodeId, TaskId};
use retune_graph::Name;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::model::block::{Holder, Item, Key, Label, Receipt, Refusal, SourceId};
use crate::model::deals::{DealBatch, DealCursor};
use crate::model::heads::HeadRequest;
use crate::model::view::{Head, OtherVersion, Profile, RunId, Update};
use crate::wire::inventory::Page;
use crate::wire::report::{ClientReport, Load, NodeReport};
use crate::wire::request::{Origin, Reply, Request, RequestError};
use crate::wire::{inventory_poll, survey};
use crate::{Epoch, Identity, Incarnation, Right, Secret, SignedReceipt, Time, ViewVersion, Vote};

pub type Nodes = SmallVec<[NodeId; 4]>;

/// A task of one plan. One that several plans have unchanged bears the epoch of the plan in charge of its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Job {
    pub epoch: Epoch,
    pub task: TaskId,
}

/// How a node is expected to come by a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    Block(Key),
    Job(Job),
    /// Only from its cache of results, in memory or on disk. Nodes ask this of each other.
    Cache,
}

/// A request for a value. It stands until it is answered or cancelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueRequest {
    /// Unique on its link. Sending it again changes `ahead`.
    pub id: u64,
    pub run: RunId,
    /// The node must know a view at least this new to understand the rest.
    pub routing: ViewVersion,
    pub name: Name,
    pub via: Via,
    /// The nodes that were asked first. Leave the work to one of them if it can be seen to be in hand.
    pub ahead: Nodes,
    /// A subscriber does not say, since the position that it asks for shows whether it trails.
    pub urgency: Option<Urgency>,
    /// Another node's answer may be on its way, so this one is to be offered first, however small it is.
    pub is_repeat: bool,
}

/// A node has the answer to a request, and sends each part of it once that is granted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AnswerOffer {
    pub id: u64,
    pub len: usize,
    pub parts: usize,
    pub crc: u32,
    pub epoch: Option<Epoch>,
    /// As in [`Message::Answer`].
    pub ending: ViewVersion,
}

impl AnswerOffer {
    /// The bytes of one part. All are of about the same length.
    pub fn part(&self, part: usize) -> Range<usize> {
        self.len * part / self.parts..self.len * (part + 1) / self.parts
    }
}

/// Who waits for a value. All that is needed to make it inherits this. Smaller is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// Live output, however far back the value lies.
    Live,
    /// A snapshot, or a subscriber that trails.
    Replay,
    /// Nobody yet. It repeats live work, as a mirror of state that is about to move.
    Shadow,
    /// Nobody but callers that only look.
    Watch,
}

/// What a holder of a frame tells the others of the frame's task, while it means to run it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bid {
    pub run: RunId,
    pub job: Job,
    pub by: NodeId,
    /// Until it expects to be done. `None` if it has the result.
    pub left: Option<Duration>,
}

/// A holder's request to free its copy of a block, which it sends to two others that have it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Release {
    /// Unique in the sender's process.
    pub id: u64,
    pub label: Label,
    /// The other of the two.
    pub partner: NodeId,
    pub receipt: Receipt,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    // Liveness, and the spread of views.
    Ping {
        version: ViewVersion,
    },
    Pong {
        version: ViewVersion,
    },
    Tell {
        have: Head,
    },
    Update(Box<Update>),

    // Pulling by name.
    ValueRequest(ValueRequest),
    Cancel {
        id: u64,
    },
    /// The body is the value. A large one is offered instead.
    Answer {
        id: u64,
        crc: u32,
        epoch: Option<Epoch>,
        /// Nothing that is made of it goes to a reader under an older view, which may lack the end of an output.
        ending: ViewVersion,
    },
    Bid(Bid),

    // Dealing.
    /// Asks the controller or a node for the deals that the sender lacks. The controller then sends all new ones.
    Follow {
        run: RunId,
        have: DealCursor,
        /// By the sender's own clock.
        sent: Time,
    },
    Dealt {
        batch: DealBatch,
        /// The `sent` of the question that this answers, if a dealer is known to be at work.
        echo: Option<Time>,
    },
    Load(Load),

    // Ingress and repair.
    /// A source has this block for the node, and sends it once it is granted.
    Offer {
        label: Label,
        /// Where its recovery scan found an earlier block of the frame.
        found_on: Nodes,
        /// Of its view. A node that has yet to hear of it may be about to free older input.
        version: ViewVersion,
        /// The version in which the slice was last moved, or zero. A node must have it to know the sender.
        moved_in: ViewVersion,
    },
    Grant {
        label: Label,
    },
    /// The body is the block. A source sends `Write` instead.
    Put(Item),
    /// Synced. `label` is what the node now has under that key, which may supersede what was put.
    Stored {
        label: Label,
        receipt: SignedReceipt,
    },
    Refused {
        label: Label,
        why: Refusal,
    },
    /// From another holder. One that sends a copy of a replicated block follows it with this, naming itself twice.
    Replicated {
        label: Label,
        holders: [Holder; 2],
    },
    /// "I have these; which do you have?"
    Compare {
        items: Vec<Item>,
        receipt: Receipt,
    },
    Compared {
        have: Vec<Item>,
        lack: Vec<Key>,
        receipt: Receipt,
    },
    Fetch {
        run: RunId,
        key: Key,
    },
    /// The body is the block.
    Fetched(Item),
    Missing {
        key: Key,
    },
    /// Fences all earlier incarnations of a source, and asks for one page of what they left.
    RecoveryScan {
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        from_frame: u64,
        /// The version of the source's roster. The node answers once it has one as new.
        roster: ViewVersion,
    },
    /// The body is the source's handover note, if one is named.
    Scanned {
        handover: Option<Label>,
        incarnation: Incarnation,
        page: Page,
        first_frame: u64,
        receipt: Receipt,
    },

    // With the controller, which answers the first three with an update.
    /// `boot` is drawn afresh by each process.
    Join {
        profile: Profile,
        boot: u64,
        /// The boot of an earlier process, if the disk is proven to have all that it synced.
        predecessor: Option<u64>,
        have: Head,
        remembered: Head,
    },
    Heartbeat {
        have: Head,
        /// By the leader's clock, the report was made no earlier than this. `None` at first on each connection.
        as_of: Option<Time>,
        report: Box<NodeReport>,
    },
    /// A source that is held up also tells a few nodes, in case the controller does not hear it.
    Watch {
        have: Head,
        /// The leader's clock in the last update on this connection. It renews the lease of the sender's requests.
        heard: Option<Time>,
        /// Whether it is checking a program, such as a guest that is proposed.
        is_checking: bool,
        report: ClientReport,
    },
    Request {
        id: u64,
        origin: Origin,
        request: Box<Request>,
    },
    Reply {
        id: u64,
        reply: Box<Result<Reply, RequestError>>,
    },
    /// In place of a client's first update, until the controller has shown that it still leads.
    NoViewYet,

    // An inventory poll of the nodes, by the leader.
    Count(inventory_poll::Question),
    Counted(inventory_poll::Answer),

    // Freeing copies beyond the second.
    Release(Release),
    /// The sender keeps its copy, and agrees to the release `id`.
    Kept {
        id: u64,
        key: Key,
        receipt: Receipt,
    },

    // A source's `Put` and `Replicated`, which come with proof.
    Write {
        label: Label,
        secret: Secret,
        /// Of its jury, if it has one and the block has new tokens.
        votes: Vec<Vote>,
        /// The other holder's receipt, if the source has it already. The node then needs no `Acknowledged`.
        partner: Option<SignedReceipt>,
        /// Asks a home to vouch for the start of the block too.
        head: Option<HeadRequest>,
    },
    Acknowledged {
        label: Label,
        receipts: [SignedReceipt; 2],
    },

    /// A long message from the other end has got further, so the link is slow and not dead.
    Receiving,

    /// A source asks a juror to vote for a block. With `is_shown`, the body is the block.
    Ballot {
        label: Label,
        secret: Secret,
        is_shown: bool,
    },
    /// With no vote, it cannot say yet.
    Voted {
        label: Label,
        vote: Option<Vote>,
    },

    // Answers that wait for their receiver's grants.
    AnswerOffer(AnswerOffer),
    AnswerGrant {
        id: u64,
        part: usize,
    },
    /// The body is that part of the value.
    AnswerPart {
        id: u64,
        part: usize,
    },

    /// Repair has a copy for the node, and sends it with `Put` once it is granted. A calm one holds up no output.
    /// A move is a calm copy of a block that has two already.
    OfferCopy {
        item: Item,
        is_calm: bool,
        is_move: bool,
    },
    /// That copy will not come.
    WithdrawCopy {
        label: Label,
    },

    /// The sender lacks the block that request `id` is for, and has heard that `node` has it. The request still stands.
    Elsewhere {
        id: u64,
        node: NodeId,
    },

    /// A source is about to send this block unasked.
    Coming {
        label: Label,
        notice: Notice,
    },

    /// Ends a request [`Via::Cache`] for a value that the node lacks, or one for a job that its view does not have.
    NotCached {
        id: u64,
    },

    /// A source asks a node that it has sent a block to send the second copy, once it has synced its own.
    Relay {
        label: Label,
        secret: Secret,
        to: NodeId,
    },
    /// The receipt for that copy, which both holders then know of, or else the node that will not get it this way.
    Relayed {
        label: Label,
        receipt: Result<SignedReceipt, NodeId>,
    },

    /// The shell sends this first on each link to a controller.
    Hello(Box<Identity>),
    /// The controller's last word to a process that does not speak the cluster's version.
    OtherVersion(OtherVersion),

    /// The controller has a node measure its link, with `Echo`.
    TestLink,
    /// The body is padding, which comes back with `Echoed`.
    Echo {
        sent: Time,
    },
    Echoed {
        sent: Time,
    },

    /// A client opens with this to have its link carried to the leader: by that node, or else by
    /// the controller that it has dialled. The leader itself ignores it.
    Detour {
        via: Option<NodeId>,
    },
    /// All that follows on this link comes from a caller with this right.
    OnBehalf {
        right: Right,
    },

    /// The controller's answer to a `Join` that it refuses. The node goes on asking.
    NotAdmitted(JoinRefusal),

    /// The body is a source's note for its successors. The node answers with `Stored`.
    Handover {
        label: Label,
        secret: Secret,
    },

    /// A home's receipt for the [head](crate::model::heads) of a block. It comes before that for the block.
    Vouched {
        head: Label,
        receipt: SignedReceipt,
    },
    /// The body is a head, for the previous frame's worker.
    Head {
        label: Label,
        secret: Secret,
        partner: SignedReceipt,
    },

    /// The leader asks a source to name an edge for a successor, with [`Request::Yield`].
    AskToYield {
        earliest_frame: u64,
    },

    // A survey of the nodes, by the leader.
    Survey(survey::Question),
    Surveyed(survey::Answer),
}

/// When a block that is announced will come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    Soon,
    /// It is the next message, so the node can time its link. It `is_behind` if an earlier block has long had no answer.
    Next {
        is_behind: bool,
    },
}

/// Why a node may not join, where the view would not show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JoinRefusal {
    #[error("a running node has the same name; give each its own with --name")]
    NameTaken,
    #[error("the cluster has no room for another node; `retune forget` those that are gone")]
    RosterFull,
}

impl Message {
    /// The right that a caller needs in order to send this.
    pub fn right(&self) -> Right {
        use Message::*;
        match self {
            Ping { .. }
            | Tell { .. }
            | Follow { .. }
            | ValueRequest(_)
            | Cancel { .. }
            | AnswerGrant { .. }
            | Fetch { .. }
            | Hello(_)
            | Detour { .. }
            | Receiving => Right::Watch,
            Watch { report: ClientReport::Nothing, .. } => Right::Watch,
            Watch { report: ClientReport::Source(_), .. } => Right::Feed,
            Watch { report: ClientReport::Consumer(_), .. } => Right::Read,
            Request { request, .. } => request.right(),
            Put(Item { label: Label { key: Key::Table { .. }, .. }, .. }) => Right::Control,
            Offer { label: Label { key: Key::Input { .. }, .. }, .. } | Coming { .. } => Right::Feed,
            RecoveryScan { .. } | Relay { .. } | Ballot { .. } | Write { .. } | Acknowledged { .. } => {
                Right::Feed
            }
            Handover { .. } => Right::Feed,
            Message::Head { .. } => Right::Feed,
            _ => Right::Member,
        }
    }
}
