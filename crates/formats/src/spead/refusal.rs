//! Why a datagram cannot be used, and what its sender's operator can do about it.

use super::Fault;

/// Why a datagram gives no samples to the stream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("its packets are not valid SPEAD")]
    Malformed,
    #[error("its packets do not each carry their heap's timestamp (item 0x1600) and item pointers")]
    Unstamped,
    #[error("its packets do not name their antenna (item 0x3101)")]
    Unnamed,
    /// With the ids of the items that the heap has instead.
    #[error("its heaps have no samples (item 0x3300), but the items [{}]", hexadecimal(.0))]
    UnknownItems(Vec<u64>),
    /// The same in a layout other than the plain one, with the id that its samples have.
    #[error("its heaps have no samples (item {:#x}), but the items [{}]", .0, hexadecimal(.1))]
    OtherLayout(u64, Vec<u64>),
    #[error("its packets lack the item {0:#x}, by which the layout places them")]
    Unplaced(u64),
    #[error("its packets are not each one frame of VDIF")]
    NotVdif,
    #[error("it marks its frames as invalid, or they hold a recorder's fill pattern")]
    Invalid,
    #[error(transparent)]
    OtherRate(Fault),
    #[error(transparent)]
    Misdescribed(#[from] Fault),
    /// Only another gateway has heard those descriptors.
    #[error("another or an earlier gateway has found that {0}")]
    KnownMisdescribed(Fault),
    #[error("its descriptors have not arrived whole")]
    Undescribed,
    /// Its antenna, length or timestamp has no place in the stream, for the reason given.
    #[error("its heaps do not fit: {0}")]
    Misfit(String),
    #[error("too many other addresses are sending to this port")]
    TooManySenders,
    #[error(
        "it has sent no descriptors, and so many senders were refused for theirs that it may be one of them"
    )]
    TooManyRefusals,
}

impl Refusal {
    pub fn cure(&self) -> &'static str {
        match self {
            Refusal::Malformed => {
                "send SPEAD version 4 with 64-bit item pointers, or shut it out with --senders"
            }
            Refusal::Unstamped => {
                "repeat the item pointers in every packet (in spead2, `heap.repeat_pointers = True`), with the \
                 timestamp and antenna as immediates; if the sender cannot, see --join-heaps"
            }
            Refusal::Unnamed => {
                "send the antenna with every heap (in spead2, `get_heap(data=\"all\")`); if the sender cannot, and \
                 each socket has one antenna, see --inherit-antennas"
            }
            Refusal::UnknownItems(_) => {
                "send the timestamp as item 0x1600, the first antenna as 0x3101 and the samples as 0x3300"
            }
            Refusal::OtherLayout(..) => "check the sender against --layout",
            Refusal::Unplaced(_) => {
                "send that item as an immediate with every heap (in spead2, `get_heap(data=\"all\")`), and repeat \
                 the item pointers in every packet"
            }
            Refusal::NotVdif => "send one frame in each datagram, or shut it out with --senders",
            Refusal::Invalid => "check that digitiser",
            Refusal::OtherRate(_) => {
                "state the station's true sample_rate in the program; for real samples, that is twice the band's width"
            }
            Refusal::Misdescribed { .. } => {
                "send that item as the input needs it, or change the input's type, --heap-antennas or --layout"
            }
            Refusal::KnownMisdescribed(_) => {
                "send that item as the input needs it, and send the descriptors again while a gateway listens. \
                 If it is sound already, you can instead stop the slice's gateways and delete refused-*.json \
                 from their --salvage folders"
            }
            Refusal::Undescribed => "send the descriptors again, and best every few seconds",
            Refusal::Misfit(_) => {
                "check the sender against --slice, --layout, --heap-antennas, --origin and --longest-gap"
            }
            Refusal::TooManyRefusals => {
                "send its descriptors, or stop the slice's gateways and delete refused-*.json from their --salvage folders"
            }
            Refusal::TooManySenders => "send from a fixed port, and shut out strangers with --senders",
        }
    }
}

fn hexadecimal(ids: &[u64]) -> String {
    ids.iter().map(|id| format!("{id:#x}")).collect::<Vec<_>>().join(", ")
}
