//! How a shell, real or simulated, drives a state machine.

use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::{Carriers, Message, Right};

/// Time since any fixed moment, from a clock that never steps. No two processes compare theirs.
pub type Time = Duration;

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Runs work on another thread.
pub type Spawn = fn(Box<dyn FnOnce() + Send>);

/// A connection. It delivers in order and without loss until it is lost, and then both ends forget all that
/// was asked on it. Sending to a node or the controller dials if need be. Answers return the way they were asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    Node(NodeId),
    /// Each dial tries the next controller. One that does not lead hangs up. A dial that opens with
    /// [`Message::Detour`] goes to the node that it names, if any.
    Controller,
    /// Dialled by someone else. Numbers are never used again.
    Caller(u64),
    /// Carries a caller's link on to a controller: the one so many places after that which was last dialled.
    /// Only [`Message::OnBehalf`] dials it, so nothing of the caller's is ever sent with a member's right.
    Onward {
        caller: u64,
        candidate: u8,
    },
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant)]
pub enum Net {
    Send {
        link: Link,
        message: Message,
        body: Bytes,
    },
    /// Nothing more is heard of that connection, not even that it was lost.
    Close(Link),
}

/// Call `receive`, `lost` and the machine's own methods as things happen, and `tick` once `next_tick` has come.
/// After any batch of these, `poll` until it returns nothing.
pub trait StateMachine {
    type Effect;

    /// Says where to check the programs that views bring, which can take seconds. Otherwise that is done on the spot,
    /// as suits a simulation. A controller has background jobs for it.
    fn check_programs_with(&mut self, _spawn: Spawn) {}

    /// A caller has shown this right. It is called before anything is received on the link.
    fn accepted(&mut self, _link: Link, _right: Right) {}

    fn receive(&mut self, now: Time, link: Link, message: Message, body: Bytes);

    /// The same, from a shell that took the body's checksum on the way in, which saves a pass over cold memory.
    fn receive_summed(&mut self, now: Time, link: Link, message: Message, body: Bytes, _checksum: u32) {
        self.receive(now, link, message, body)
    }

    /// A long message has got further on the link. Call every [`PROGRESS_INTERVAL`](crate::limits::PROGRESS_INTERVAL)
    /// for as long as that is so. Pings and their answers wait behind it, so this is the only sign of life.
    fn arriving(&mut self, now: Time, link: Link);

    /// The link broke, or could not be dialled.
    fn lost(&mut self, now: Time, link: Link);

    fn tick(&mut self, now: Time);

    fn next_tick(&self) -> Time;

    fn poll(&mut self, now: Time) -> Option<Self::Effect>;

    /// Where to dial a node.
    fn address(&self, node: NodeId) -> Option<&str>;

    /// Lets a client go through nodes if it cannot reach the leader.
    fn allow_detours(&mut self, _carriers: Carriers) {}

    /// Whether the node is a home of this source, to which blocks need not go by the network.
    fn is_home(&self, _node: NodeId) -> bool {
        false
    }
}
