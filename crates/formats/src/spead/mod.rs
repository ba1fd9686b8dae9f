//! SPEAD, in which digitisers send samples over UDP. docs/formats.md says which items a heap must have.
//!
//! [`Decoder`] turns each datagram into a [`Piece`] that says where it belongs, or gives a [`Refusal`]. It has no I/O
//! and reads no clock. [`salvage`] is the file for what a gateway cannot store, and [`Packetizer`] sends outputs.

mod decoder;
mod descriptor;
mod joiner;
mod layout;
mod naming;
mod packet;
mod refusal;
pub mod salvage;
mod sender;
mod senders;
mod verdicts;

use std::net::SocketAddr;
use std::time::Duration;

pub use self::decoder::{Decoder, DecoderOptions, Handler, Piece};
pub use self::descriptor::Fault;
pub use self::layout::{Corner, Items, Layout};
pub(crate) use self::layout::{MAX_PLACED_AXES, Stored};
pub use self::packet::Number;
pub use self::refusal::Refusal;
pub use self::sender::{DEFAULT_PACKET_BYTES, MIN_PACKET_BYTES, Packetizer};
pub use self::senders::SocketCode;
pub use self::verdicts::Verdict;

// The items of a heap, with the numbers that MeerKAT's digitisers give them.
const TIMESTAMP: u64 = 0x1600;
const FIRST_ANTENNA: u64 = 0x3101;
const SAMPLES: u64 = 0x3300;
/// The items that may hold the samples: a digitiser's, and that in which another cluster sends an output.
const SAMPLE_ITEMS: [u64; 2] = [SAMPLES, sender::DATA];

/// Where a datagram came from, and when it reached this machine. Times are since any fixed moment.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub sender: SocketAddr,
    pub time: Duration,
}

/// The payload of a datagram that is a packet. It is usually just the bytes of its [`Piece`].
pub fn payload(datagram: &[u8]) -> Option<&[u8]> {
    packet::Packet::parse(datagram).map(|it| it.payload)
}

/// A copy of a datagram that is kept for later.
type Datagram = (Arrival, Vec<u8>);

/// The memory that a [`Datagram`] counts for. It includes the bookkeeping, so that tiny ones are bounded too.
fn footprint(datagram: &[u8]) -> usize {
    datagram.len() + 256
}
