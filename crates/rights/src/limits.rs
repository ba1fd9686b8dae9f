//! Every limit on what a caller may send, or make a process keep. docs/security.md lists them for users.
//!
//! Each right has its own [`Quota`], so callers with one right can never use up what another right needs.

use std::time::Duration;

use crate::Right;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// What the callers that share one right may take of one process.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    /// Open connections. Each costs a file descriptor and some tens of kilobytes.
    pub links: usize,
    /// The encoded size of one message, without its body. It is checked before the message is read.
    pub head_bytes: usize,
    /// The size of one message's body.
    pub body_bytes: usize,
    /// Messages that have been read and wait to be handled. This is all that a flood can put ahead of a heartbeat.
    pub queued_messages: usize,
    /// Requests that wait at the controller, which tries each of them again with every tick.
    pub pending_requests: usize,
}

impl Quota {
    pub const fn of(right: Right) -> Quota {
        let (links, head_bytes, body_bytes, queued_messages, pending_requests) = match right {
            // Its largest message asks for one value, and none of its requests ever waits.
            Right::Watch => (256, 4 * KIB, 0, 32, 32),
            // A consumer's report says in words what it waits for, and from whom.
            Right::Read => (1024, 64 * KIB, 0, 256, 4096),
            // A source's report may have a line for every node. A node allows less if its memory is small.
            Right::Feed => (4096, 256 * KIB, MAX_BODY_BYTES, 256, 8192),
            // A submission has a program, a plan and two lists. Tables travel in chunks.
            Right::Control => (256, 2 * MIB, TABLE_CHUNK_BYTES, 32, 1024),
            // Members are trusted, so these only catch mistakes.
            Right::Member => (16_384, 16 * MIB, MAX_BODY_BYTES, 1024, 256),
        };
        Quota { links, head_bytes, body_bytes, queued_messages, pending_requests }
    }
}

// Links.

/// Of one message. A larger value is asked for in parts.
pub const MAX_BODY_BYTES: usize = 1024 * MIB;
/// Of an answer that is offered first, and sent as its receiver grants each.
pub const MAX_ANSWER_PARTS: usize = 1024;
/// A client's link is not read while more than this of replies waits for it, so it cannot ask faster than it listens.
pub const MAX_UNREAD_REPLY_BYTES: usize = 64 * KIB;
/// How long a message may keep others waiting for memory before it has to make way.
pub const MAX_OBSTRUCTION: Duration = Duration::from_secs(1);
/// How long the connections with one right may keep a controller's thread before those with another get it.
pub const CONTROLLER_TURN: Duration = Duration::from_millis(1);
/// While a long message arrives, its receiver says this often that it has got further.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Requests of one link that the controller has not answered yet. A client has one or two.
pub const MAX_REQUESTS_PER_LINK: usize = 128;
/// The memory of those requests for each right, and as much again for its queries.
pub const MAX_WAITING_BYTES: usize = 32 * MIB;
/// Submissions that wait for their turn to be checked. Each holds a program.
pub const MAX_PENDING_SUBMISSIONS: usize = 8;
/// While so many requests for whole blocks wait at a node, it tells the others with that right to ask again.
pub const MAX_FETCHES: usize = 64;
/// The same for members' requests for input.
pub const MAX_MEMBER_FETCHES: usize = 1024;

/// With more handshakes than this under way, the oldest is dropped. Anybody can begin one, and each costs as much
/// memory as a connection, of which the process can afford `links`.
pub fn max_handshakes(links: usize) -> usize {
    (links / 4).clamp(128, 2048)
}

/// About what a standing request takes of a node's memory.
pub const STANDING_REQUEST_BYTES: usize = 512;

/// How many requests for values a node keeps standing for the clients with one right. They fill a sixteenth of its memory.
pub fn max_standing_requests(node_memory_bytes: u64) -> usize {
    (node_memory_bytes / 16 / STANDING_REQUEST_BYTES as u64).clamp(4096, MAX_MEMBER_REQUESTS as u64) as usize
}

/// The same for members. No honest cluster comes near it.
pub const MAX_MEMBER_REQUESTS: usize = 1 << 20;

/// How many bytes of answers a node holds for the clients with one right until they have read them.
pub fn max_unsent_bytes(node_memory_bytes: u64) -> usize {
    (node_memory_bytes / 16) as usize
}

/// How much a node holds for the clients of all rights together, before it hangs up on those that only watch.
pub fn max_client_bytes(node_memory_bytes: u64) -> usize {
    (node_memory_bytes / 2) as usize
}

// Fields.

/// Of a subscription, a node, a host, an axis or a layout. It is the longest name that DNS or a file system allows.
pub const MAX_NAME_BYTES: usize = 255;
/// Of a source's note, a table's origin, a path, or a sentence for people.
pub const MAX_TEXT_BYTES: usize = 4 * KIB;
/// Of the note that a source leaves with the nodes. It has room for all the senders that a gateway can refuse.
pub const MAX_HANDOVER_BYTES: usize = 8 * MIB;
/// The gateways whose last report a controller keeps, and how many others of its slice each is told of.
pub const MAX_GATEWAYS: usize = 2048;
pub const MAX_GATEWAY_PEERS: usize = 16;
/// The suppliers of a run, and the slices that each may name as its reach, and as its first.
pub const MAX_SUPPLIERS: usize = 2048;
pub const MAX_OFFERED_SLICES: usize = 64;
/// The slices that a supplier sends. It may be the last that is left, so this is more than fit in [`MAX_SOURCES_BYTES`].
pub const MAX_SUPPLIED_SLICES: usize = MAX_SOURCES_BYTES / 32;
/// The counts in a gateway's report, and the name of each.
pub const MAX_GATEWAY_COUNTS: usize = 64;
pub const MAX_COUNT_NAME_BYTES: usize = 32;
/// The senders that a gateway's report names as unusable.
pub const MAX_UNUSABLE_SENDERS: usize = 16;
/// An address, a cause or a cure in a gateway's report.
pub const MAX_GATEWAY_TEXT_BYTES: usize = 512;
/// A program as it is submitted: the longest file, and half as much again of written stages.
pub const MAX_PROGRAM_BYTES: usize = 1536 * KIB;
/// Of a token. Every standing request names a range on each.
pub const MAX_AXES: usize = 16;
/// Of a cluster, and so of any list of nodes.
pub const MAX_NODES: usize = 4096;
/// Of the nodes that a request says were asked before this one. Every standing request keeps its list.
pub const MAX_NODES_AHEAD: usize = 8;
/// Fifty years of the fastest input that we know of. Below it, arithmetic on positions cannot overflow.
pub const MAX_TOKEN: u64 = 1 << 56;
/// Likewise for frames.
pub const MAX_FRAME: u64 = 1 << 44;
/// Likewise for a node's cores.
pub const MAX_CORES: u64 = 1 << 16;
/// What a node may say that each block costs it in padding, in its journal, or in its index.
pub const MAX_BLOCK_OVERHEAD_BYTES: u32 = 64 << 10;
/// Far more than any block, and small enough that the sum of all that a node has granted cannot overflow.
pub const MAX_OFFERED_BYTES: usize = 1 << 36;
/// Likewise for the bytes of a node's memory or disk, and for counts that are summed over all nodes.
pub const MAX_COUNT: u64 = 1 << 50;
/// Likewise for a time that is sent. It is over thirty years.
pub const MAX_DURATION: Duration = Duration::from_secs(1 << 30);
/// Tables travel and rest in blocks of this size.
pub const TABLE_CHUNK_BYTES: usize = 4 * MIB;

// The view. One commit may rewrite all of it, so the budgets of its sections must add up to less than the store takes.

/// What etcd accepts in one request by default, less some room for keys.
pub const MAX_COMMIT_BYTES: usize = 1536 * KIB - 16 * KIB;
/// The pages of the deal log that go with one commit.
pub const MAX_DEALS_BYTES: usize = 10 * KIB;
/// About 1,500 nodes with names and paths of the usual length. A name keeps its place for ever.
pub const MAX_ROSTER_BYTES: usize = 256 * KIB;
/// The program with its written stages, compressed. Generated text shrinks to between a quarter and a tenth.
pub const MAX_PACKED_PROGRAM_BYTES: usize = 384 * KIB;
/// The guests that a run remembers, with their programs compressed, and its removals: about a hundred of each.
/// It takes the place of the program in a commit, since that is written before any.
pub const MAX_AMENDMENTS_BYTES: usize = 84 * KIB;
/// The guests that a run remembers after they have left. It forgets older ones, unless something still refers to them.
pub const MAX_RETIRED_GUESTS: usize = 8;
/// The names of forgotten guests that stay taken.
pub const MAX_FORGOTTEN_NAMES: usize = 256;
/// The tables of one guest.
pub const MAX_GUEST_TABLES: usize = 256;
/// The name of a stage that has failed, and likewise what it says.
pub const MAX_FAULT_BYTES: usize = 512;
/// One plan. The largest layout of the standard chain on 1,000 nodes fits.
pub const MAX_PLAN_BYTES: usize = 100 * KIB;
/// Three plans in the log, one that is proposed, the operator's own, four lists of nodes, and the latest switches.
pub const MAX_PLANS_BYTES: usize = 5 * MAX_PLAN_BYTES + 20 * KIB;
/// Seventeen placements on 1,000 nodes. While it is full, input stays shared out as it was.
pub const MAX_PLACEMENTS_BYTES: usize = 70 * KIB;
/// About 1,200 sources that feed files, or 2,500 that leave no note.
pub const MAX_SOURCES_BYTES: usize = 224 * KIB;
/// Of those bytes, what the record of lost input may take: about 4,000 stretches. Old ones make way for new ones.
pub const MAX_LOSSES_BYTES: usize = 64 * KIB;
/// The hosts of about 1,000 sources. Any further sources work without a home.
pub const MAX_SOURCE_HOSTS_BYTES: usize = 10 * KIB;
/// The stretches of zeros that the view remembers, of all sources. Those whose input is freed make way for new ones.
pub const MAX_FILLS: usize = 1024;
/// About 1,200 table versions. Expired ones are forgotten to make room.
pub const MAX_TABLES_BYTES: usize = 128 * KIB;
/// More versions than fit in that.
pub const MAX_TABLE_VERSIONS: usize = MAX_TABLES_BYTES / 64;
/// Of those bytes, what the tables of a program may take as it is submitted: about 1,000. The rest is for their later versions.
pub const MAX_FIRST_TABLES_BYTES: usize = MAX_TABLES_BYTES / 4 * 3;
/// About 1,000 subscriptions with short names.
pub const MAX_SUBSCRIPTIONS_BYTES: usize = 48 * KIB;
/// Each of the three ledgers of recent requests, which then holds about 2,000. The oldest make room.
pub const MAX_LEDGER_BYTES: usize = 48 * KIB;
/// Subscriptions to the history of the tables.
pub const MAX_HISTORY_SUBSCRIPTIONS: usize = 16;
/// The lineage, the spread, the marks and the history's subscriptions: two lists of nodes, a fault, a few names,
/// and some numbers.
pub const MAX_OTHER_BYTES: usize = 24 * KIB;

const _: () = assert!(MAX_AMENDMENTS_BYTES <= MAX_PACKED_PROGRAM_BYTES - 3 * MAX_PLAN_BYTES);
const _: () = assert!(
    MAX_ROSTER_BYTES
        // A program is written once, and then the log has no plans yet, so it borrows their room.
        + (MAX_PACKED_PROGRAM_BYTES - 3 * MAX_PLAN_BYTES)
        + MAX_PLANS_BYTES
        + MAX_PLACEMENTS_BYTES
        + MAX_SOURCES_BYTES
        + MAX_SOURCE_HOSTS_BYTES
        + MAX_TABLES_BYTES
        + MAX_SUBSCRIPTIONS_BYTES
        + 3 * MAX_LEDGER_BYTES
        + MAX_DEALS_BYTES
        + MAX_OTHER_BYTES
        <= MAX_COMMIT_BYTES
);

// HTTP.

/// They come out of the same allowance of open files as the controller's links.
pub const MAX_HTTP_CONNECTIONS: usize = 256;
/// Those of them that have shown only the token for watching, which leaves the rest to operators.
pub const MAX_HTTP_WATCHERS: usize = 192;
/// The body of a submission or a table. It passes through a controller's memory.
pub const MAX_UPLOAD_BYTES: usize = 1024 * MIB;
/// Uploads under way at once. There are two so that a slow one does not shut out all others.
pub const MAX_UPLOADS: usize = 2;
/// For the whole body of an upload. The largest needs 30 Mbit/s.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);
