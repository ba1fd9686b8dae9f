//! An output as SPEAD packets of flavour 64-48, with a heap for each token. Descriptors make it explain itself.

use std::ops::Range;

use retune_graph::{Elem, Shape, Slice};

use super::packet::{HEAP_BYTES, HEAP_NUMBER, PAYLOAD_BYTES, PAYLOAD_OFFSET};
use super::{STOP, STREAM_CONTROL};
use crate::Labels;
use crate::labels::CHANNEL;
use crate::npy::describe;

/// What fits an ordinary Ethernet frame.
pub const DEFAULT_PACKET_BYTES: usize = 1472;
/// The first packet of a heap must hold all its item pointers.
pub const MIN_PACKET_BYTES: usize = 256;

const DESCRIPTOR: u64 = 0x5;
const DESCRIBED_NAME: u64 = 0x10;
const DESCRIBED_MEANING: u64 = 0x11;
const DESCRIBED_ID: u64 = 0x14;
const DESCRIBED_TYPE: u64 = 0x15;

const TOKEN: u64 = 0x7000;
const UTC: u64 = 0x7001;
const FREQUENCY: u64 = 0x7002;
const DATA: u64 = 0x7003;

const ADDRESS_BITS: u32 = 48;
const WORD_BYTES: usize = 8;

/// Cuts the tokens of one slice of an output into packets.
#[derive(Debug)]
pub struct Packetizer {
    labels: Option<Labels>,
    token_bytes: usize,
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
        Packetizer { labels, token_bytes: shape.bytes(), packet_bytes, constants, heap_number: 1 }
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
        heap(index + 1, &[], &items, self.packet_bytes, send)
    }

    /// Hands `send` the packet that ends the stream.
    pub fn end<E>(&self, send: impl FnMut(&[u8]) -> Result<(), E>) -> Result<(), E> {
        // Item 0 is padding. Some receivers ignore a heap with no payload.
        heap(self.heap_number, &[(STREAM_CONTROL, STOP)], &[(0, &[0])], self.packet_bytes, send)
    }
}

/// A descriptor's value is itself a packet.
fn descriptor(id: u64, name: &str, meaning: &str, shape: &Shape) -> (u64, Vec<u8>) {
    let (numpy, mut value) = (describe(shape), Vec::new());
    let items = [(DESCRIBED_NAME, name), (DESCRIBED_MEANING, meaning), (DESCRIBED_TYPE, &numpy)];
    let keep = |packet: &[u8]| std::io::Write::write_all(&mut value, packet);
    heap(1, &[(DESCRIBED_ID, id)], &items.map(|(id, text)| (id, text.as_bytes())), usize::MAX, keep)
        .expect("a vector takes any bytes");
    (DESCRIPTOR, value)
}

/// Hands `send` the packets of a heap, whose payload is the values of `items` in order.
fn heap<E>(
    number: u64,
    immediates: &[(u64, u64)],
    items: &[(u64, &[u8])],
    packet_bytes: usize,
    mut send: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let pointer = |id: u64, value: u64| (id << ADDRESS_BITS) | (value % (1 << ADDRESS_BITS));
    let immediate = |(id, value): (u64, u64)| (1 << 63) | pointer(id, value);
    let (mut pointers, mut payload) = (Vec::from_iter(immediates.iter().copied().map(immediate)), Vec::new());
    for &(id, value) in items {
        pointers.push(pointer(id, payload.len() as u64));
        payload.extend_from_slice(value);
    }
    let (mut offset, mut packet) = (0, Vec::new());
    while offset < payload.len() {
        let count = 4 + pointers.len();
        let len = (payload.len() - offset).min(packet_bytes - (1 + count) * WORD_BYTES);
        let place = [(HEAP_BYTES, payload.len()), (PAYLOAD_OFFSET, offset), (PAYLOAD_BYTES, len)];
        let place = [(HEAP_NUMBER, number)].into_iter().chain(place.map(|(id, value)| (id, value as u64)));
        packet.clear();
        packet.extend([0x53, 4, 2, 6, 0, 0, 0, count as u8]);
        // Only the first packet has the items' pointers.
        packet.extend(place.map(immediate).chain(pointers.drain(..)).flat_map(u64::to_be_bytes));
        packet.extend_from_slice(&payload[offset..offset + len]);
        send(&packet)?;
        offset += len;
    }
    Ok(())
}
