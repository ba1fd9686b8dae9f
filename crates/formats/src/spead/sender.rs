//! An output as SPEAD packets of flavour 64-48, with a heap for each token. Descriptors make it explain itself.

use std::ops::Range;

use retune_graph::{Elem, Shape, Slice};

use super::descriptor::{DESCRIBED_ID, FORMAT, MEANING, NAME, NUMPY_HEADER};
use super::packet::{ADDRESS_BITS, DESCRIPTOR, PADDING, STOP, STREAM_CONTROL, whole_heap, write_heap};
use super::{FIRST_ANTENNA, TIMESTAMP};
use crate::Labels;
use crate::labels::CHANNEL;
use crate::npy::describe;

/// What fits an ordinary Ethernet frame.
pub const DEFAULT_PACKET_BYTES: usize = 1472;
/// Each packet of a heap must hold all its item pointers.
pub const MIN_PACKET_BYTES: usize = 256;

const TOKEN: u64 = 0x7000;
const UTC: u64 = 0x7001;
const FREQUENCY: u64 = 0x7002;
pub(super) const DATA: u64 = 0x7003;

/// Cuts the tokens of one slice of an output into packets.
#[derive(Debug)]
pub struct Packetizer {
    labels: Option<Labels>,
    token_bytes: usize,
    /// Where the slice begins on the first axis.
    first: u64,
    packet_bytes: usize,
    /// The items that never change: the descriptors, and the frequencies.
    constants: Vec<(u64, Vec<u8>)>,
    /// That of the next heap. Numbers follow tokens, so that a sender that is restarted carries on with them.
    heap_number: u64,
}

impl Packetizer {
    /// With no `labels`, heaps have no times and no frequencies.
    pub fn new(
        name: &str,
        whole: &Shape,
        slice: &Slice,
        labels: Option<Labels>,
        packet_bytes: usize,
    ) -> Packetizer {
        assert!(packet_bytes >= MIN_PACKET_BYTES);
        let (shape, scalar) = (whole.sliced(slice), |elem| Shape::new(elem, &[]));
        let mut constants = vec![
            descriptor(TOKEN, "token", "the number of this token in its stream", &scalar(Elem::U64)),
            descriptor(DATA, "data", &format!("a token of `{name}`: {shape}"), &shape),
            immediate_descriptor(TIMESTAMP, "timestamp", "the low 48 bits of `token`"),
            immediate_descriptor(FIRST_ANTENNA, "first", "where `data` begins on the token's first axis"),
        ];
        if labels.is_some() {
            let meaning = "when this token begins, in nanoseconds of Unix time";
            constants.insert(1, descriptor(UTC, "utc", meaning, &scalar(Elem::I64)));
        }
        if let Some(band) = labels.and_then(|labels| labels.band()) {
            let channels: Range<usize> = slice.0.get(CHANNEL).cloned().unwrap_or(0..band.channels);
            let shape = Shape::new(Elem::F64, &[(CHANNEL, channels.len())]);
            constants.push(descriptor(
                FREQUENCY,
                "frequency",
                "the middle of each channel, in hertz",
                &shape,
            ));
            constants.push((FREQUENCY, channels.flat_map(|it| band.frequency(it).to_le_bytes()).collect()));
        }
        let first = whole.region(slice).0.first().map_or(0, |range| range.start as u64);
        Packetizer { labels, token_bytes: shape.bytes(), first, packet_bytes, constants, heap_number: 1 }
    }

    pub fn token_bytes(&self) -> usize {
        self.token_bytes
    }

    /// Hands `send` the packets of one token. A receiver can understand it only after one that `has_descriptors`.
    pub fn token<E>(
        &mut self,
        index: u64,
        bytes: &[u8],
        has_descriptors: bool,
        send: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let number = index.to_le_bytes();
        let utc = self.labels.map(|labels| (labels.time(index).as_nanosecond() as i64).to_le_bytes());
        let constants =
            self.constants.iter().filter(|_| has_descriptors).map(|(id, value)| (*id, &value[..]));
        let utc = utc.as_ref().map(|utc| (UTC, &utc[..]));
        let items = Vec::from_iter(constants.chain([(TOKEN, &number[..])]).chain(utc).chain([(DATA, bytes)]));
        self.heap_number = index + 2;
        // With these, a gateway can place each packet by itself.
        let place = [(TIMESTAMP, index), (FIRST_ANTENNA, self.first)];
        write_heap(index + 1, &place, &items, self.packet_bytes, send)
    }

    /// Hands `send` the packet that ends the stream.
    pub fn end<E>(&self, send: impl FnMut(&[u8]) -> Result<(), E>) -> Result<(), E> {
        // Some receivers ignore a heap with no payload.
        write_heap(self.heap_number, &[(STREAM_CONTROL, STOP)], &[(PADDING, &[0])], self.packet_bytes, send)
    }
}

fn descriptor(id: u64, name: &str, meaning: &str, shape: &Shape) -> (u64, Vec<u8>) {
    descriptor_with(id, name, meaning, (NUMPY_HEADER, describe(shape).as_bytes()))
}

/// NumPy has no integer as wide as an immediate, so this uses SPEAD's own format.
fn immediate_descriptor(id: u64, name: &str, meaning: &str) -> (u64, Vec<u8>) {
    descriptor_with(id, name, meaning, (FORMAT, &[b'u', 0, ADDRESS_BITS as u8]))
}

/// A descriptor's value is itself a packet.
fn descriptor_with(id: u64, name: &str, meaning: &str, its_type: (u64, &[u8])) -> (u64, Vec<u8>) {
    let items = [(NAME, name.as_bytes()), (MEANING, meaning.as_bytes()), its_type];
    (DESCRIPTOR, whole_heap(1, &[(DESCRIBED_ID, id)], &items))
}
