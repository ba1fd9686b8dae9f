//! One packet of SPEAD version 4. Any flavour with 64-bit item pointers is read, and flavour 64-48 is written.

use super::Layout;

pub(super) const PADDING: u64 = 0;
const HEAP_NUMBER: u64 = 1;
const HEAP_BYTES: u64 = 2;
const PAYLOAD_OFFSET: u64 = 3;
const PAYLOAD_BYTES: u64 = 4;
pub(super) const DESCRIPTOR: u64 = 5;
pub(super) const STREAM_CONTROL: u64 = 6;
/// The value of [`STREAM_CONTROL`] that ends a stream.
pub(super) const STOP: u64 = 2;

/// The width of the immediates and addresses that are written.
pub(super) const ADDRESS_BITS: u32 = 48;

/// The most item pointers that a heap may have. Finding all its items takes time that grows with their square.
pub(super) const MAX_WORDS: usize = 1 << 10;

/// An item pointer as it is sent.
pub(super) type Word = [u8; 8];

#[derive(Clone, Copy)]
pub(super) struct Pointer {
    pub id: u64,
    /// If not, the value is where the item begins in the heap's payload.
    is_immediate: bool,
    value: u64,
}

/// An unsigned integer, and how many bits it was sent in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number {
    pub value: u64,
    pub bits: u8,
    /// An immediate that has not been described may hold a number of fewer `bits`.
    pub may_be_narrower: bool,
}

/// A packet, or several that have been joined.
#[derive(Clone, Copy)]
pub(super) struct Packet<'a> {
    pub address_bits: u8,
    pub heap_number: u64,
    /// The size of the heap's whole payload, which a sender need not state.
    pub heap_bytes: Option<usize>,
    /// Where `payload` begins in the heap's.
    pub offset: usize,
    pub words: &'a [Word],
    pub payload: &'a [u8],
}

impl<'a> Packet<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Packet<'a>> {
        let (&[0x53, 4, id_bytes @ 1..8, address_bytes @ 1..8, _, _, high, low], rest) =
            bytes.split_first_chunk()?
        else {
            return None;
        };
        let (words, rest) = rest.split_at_checked(8 * usize::from(u16::from_be_bytes([high, low])))?;
        let (address_bits, words) = (8 * address_bytes, words.as_chunks().0);
        let head = Packet { address_bits, heap_number: 0, heap_bytes: None, offset: 0, words, payload: &[] };
        let size = |id| head.immediate(id).map(|it| it as usize);
        let packet = Packet {
            heap_number: head.immediate(HEAP_NUMBER)?,
            heap_bytes: size(HEAP_BYTES),
            offset: size(PAYLOAD_OFFSET)?,
            payload: rest.get(..size(PAYLOAD_BYTES)?)?,
            ..head
        };
        let fits = words.len() <= MAX_WORDS && packet.heap_bytes.is_none_or(|it| packet.end() <= it);
        (fits && id_bytes + address_bytes == 8).then_some(packet)
    }

    /// Where the payload ends in the heap's.
    pub fn end(&self) -> usize {
        self.offset + self.payload.len()
    }

    /// Whether it is known to hold a whole heap.
    pub fn is_whole(&self) -> bool {
        self.heap_bytes == Some(self.payload.len())
    }

    /// Whether it holds a whole heap, or begins one whose size is not stated.
    pub fn may_be_whole(&self) -> bool {
        self.is_whole() || (self.offset == 0 && self.heap_bytes.is_none())
    }

    pub fn pointers(&self) -> impl Iterator<Item = Pointer> {
        let bits = self.address_bits;
        self.words.iter().map(|&it| u64::from_be_bytes(it)).map(move |word| Pointer {
            id: word << 1 >> 1 >> bits,
            // Some firmware pads its pointers with zeros, which are not meant as an item at address 0.
            is_immediate: word >> 63 == 1 || word == 0,
            value: word % (1 << bits),
        })
    }

    /// The pointers other than those that place the packet within its heap.
    pub fn item_words(&self) -> impl Iterator<Item = Word> {
        let is_item = |pointer: Pointer| !(HEAP_NUMBER..=PAYLOAD_BYTES).contains(&pointer.id);
        self.pointers().zip(self.words).filter_map(move |(it, &word)| is_item(it).then_some(word))
    }

    pub fn has(&self, id: u64) -> bool {
        self.pointers().any(|it| it.id == id)
    }

    pub fn immediate(&self, id: u64) -> Option<u64> {
        self.pointers().find(|it| it.id == id && it.is_immediate).map(|it| it.value)
    }

    /// Where each item with this id begins in the heap's payload, and where it ends if that is known.
    /// An item runs up to the next, or to the end of the heap. Of two at one address, the first is empty.
    fn extents(&self, id: u64) -> impl Iterator<Item = (usize, Option<usize>)> {
        let addressed = || self.pointers().zip(0..).filter(|(it, _)| !it.is_immediate);
        addressed().filter(move |(it, _)| it.id == id).map(move |(item, index)| {
            let later = addressed().filter(|&(it, other)| (it.value, other) > (item.value, index));
            (item.value as usize, later.map(|(it, _)| it.value as usize).min().or(self.heap_bytes))
        })
    }

    /// The extent of the samples, if the packet points to any.
    pub fn samples_extent(&self, layout: &Layout) -> Option<(usize, Option<usize>)> {
        layout.sample_items().iter().find_map(|&id| self.extents(id).next())
    }

    /// The value of each addressed item with this id, or `None` if it is not all in this packet.
    pub fn values(&self, id: u64) -> impl Iterator<Item = Option<&'a [u8]>> {
        self.extents(id).map(|(start, end)| {
            let end = end.unwrap_or(self.end());
            self.payload.get(start.checked_sub(self.offset)?..end.checked_sub(self.offset)?)
        })
    }

    /// An immediate, or else a big-endian integer in this packet's payload. `described_bits` is its width, if known.
    pub fn number(&self, id: u64, described_bits: Option<u8>) -> Option<Number> {
        if let Some(value) = self.immediate(id) {
            let bits = described_bits.map_or(self.address_bits, |it| it.min(self.address_bits));
            return Some(Number {
                value: value % (1 << bits),
                bits,
                may_be_narrower: described_bits.is_none(),
            });
        }
        let bytes = self.values(id).next()??;
        // With no end in sight, the rest of the number may be in another packet.
        let undescribed_len = self.extents(id).next()?.1.map_or(8, |_| bytes.len());
        let len = described_bits.map_or(undescribed_len, |bits| usize::from(bits / 8));
        let bytes = bytes.get(..len).filter(|_| (1..=8).contains(&len))?;
        Some(Number { value: big_endian(bytes), bits: 8 * len as u8, may_be_narrower: false })
    }
}

pub(super) fn big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// Hands `send` the packets of a heap, whose payload is the values of `items` in order.
/// Every packet repeats all the item pointers, so that a receiver can place it without the others.
pub(super) fn write_heap<E>(
    number: u64,
    immediates: &[(u64, u64)],
    items: &[(u64, &[u8])],
    packet_bytes: usize,
    mut send: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let pointer = |id: u64, value: u64| (id << ADDRESS_BITS) | (value % (1 << ADDRESS_BITS));
    let immediate = |(id, value): (u64, u64)| (1 << 63) | pointer(id, value);
    let total: usize = items.iter().map(|(_, value)| value.len()).sum();
    let place = [(HEAP_NUMBER, number), (HEAP_BYTES, total as u64), (PAYLOAD_OFFSET, 0), (PAYLOAD_BYTES, 0)];
    let mut packet = vec![0x53, 4, 2, 6, 0, 0, 0, (place.len() + immediates.len() + items.len()) as u8];
    packet.extend(place.iter().chain(immediates).flat_map(|&item| immediate(item).to_be_bytes()));
    let mut address = 0;
    for &(id, value) in items {
        packet.extend(pointer(id, address).to_be_bytes());
        address += value.len() as u64;
    }

    let (header, room) = (packet.len(), packet_bytes - packet.len());
    let (mut values, mut value) = (items.iter().map(|&(_, value)| value), &[][..]);
    for offset in (0..total).step_by(room) {
        let len = room.min(total - offset);
        // Only the last two pointers of `place` differ from packet to packet.
        let words: &mut [Word] = packet.as_chunks_mut().0;
        words[place.len() - 1] = immediate((PAYLOAD_OFFSET, offset as u64)).to_be_bytes();
        words[place.len()] = immediate((PAYLOAD_BYTES, len as u64)).to_be_bytes();
        packet.truncate(header);
        while let lacking @ 1.. = header + len - packet.len() {
            if value.is_empty() {
                value = values.next().expect("the values have `total` bytes");
            }
            let (taken, rest) = value.split_at(lacking.min(value.len()));
            packet.extend_from_slice(taken);
            value = rest;
        }
        send(&packet)?;
    }
    Ok(())
}

/// A heap in one packet, however large.
pub(super) fn whole_heap(number: u64, immediates: &[(u64, u64)], items: &[(u64, &[u8])]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_heap(number, immediates, items, usize::MAX, |packet| std::io::Write::write_all(&mut bytes, packet))
        .expect("a vector takes any bytes");
    bytes
}
