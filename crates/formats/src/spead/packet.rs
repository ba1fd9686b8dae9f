//! One packet of SPEAD version 4, in any flavour with 64-bit item pointers.

pub(super) const HEAP_NUMBER: u64 = 1;
pub(super) const HEAP_BYTES: u64 = 2;
pub(super) const PAYLOAD_OFFSET: u64 = 3;
pub(super) const PAYLOAD_BYTES: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Pointer {
    id: u64,
    /// If not, the value is where the item begins in the heap's payload.
    is_immediate: bool,
    value: u64,
    /// The width of `value`, which the flavour sets.
    bits: u8,
}

/// A number that was sent in so many bits, and so may have wrapped.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Counter {
    value: u64,
    bits: u8,
}

impl Counter {
    /// Fewer bits than this are taken for a short way to write a small number.
    const MIN_WRAPPING_BITS: u8 = 32;

    /// The number with these low bits that is nearest to `expected`, as in serial number arithmetic (RFC 1982).
    /// One that is up to `max_ahead` beyond it is preferred, as long as that leaves some room for latecomers.
    pub fn unwrap_near(self, expected: u64, max_ahead: u64) -> u64 {
        if !(Self::MIN_WRAPPING_BITS..64).contains(&self.bits) {
            return self.value;
        }
        let period = 1u64 << self.bits;
        let ahead = self.value.wrapping_sub(expected) % period;
        let is_ahead = ahead <= max_ahead.clamp(period / 2, period - period / 16);
        let earlier = expected.checked_sub(period - ahead).filter(|_| !is_ahead);
        earlier.unwrap_or(expected.saturating_add(ahead))
    }
}

#[derive(Debug, Default)]
pub(super) struct Items(pub Vec<Pointer>);

pub(super) struct Packet<'a> {
    pub heap: u64,
    pub heap_bytes: usize,
    pub offset: usize,
    pub items: Items,
    pub payload: &'a [u8],
}

impl Packet<'_> {
    pub fn parse(bytes: &[u8]) -> Option<Packet<'_>> {
        let (&[0x53, 4, id_bytes @ 1..8, address_bytes @ 1..8, _, _, high, low], rest) =
            bytes.split_first_chunk()?
        else {
            return None;
        };
        let (pointers, rest) = rest.split_at_checked(8 * usize::from(u16::from_be_bytes([high, low])))?;
        let pointers = pointers.as_chunks().0.iter().map(|&word| {
            let (word, bits) = (u64::from_be_bytes(word), 8 * address_bytes);
            Pointer {
                id: word << 1 >> 1 >> bits,
                is_immediate: word >> 63 == 1,
                value: word % (1 << bits),
                bits,
            }
        });
        let mut items = Items(pointers.collect());
        let length = |id| usize::try_from(items.number(id, &[])?).ok();
        let (heap, heap_bytes) = (items.number(HEAP_NUMBER, &[])?, length(HEAP_BYTES)?);
        let (offset, payload) = (length(PAYLOAD_OFFSET)?, rest.get(..length(PAYLOAD_BYTES)?)?);
        items.0.retain(|pointer| !(HEAP_NUMBER..=PAYLOAD_BYTES).contains(&pointer.id));
        (id_bytes + address_bytes == 8 && offset + payload.len() <= heap_bytes).then_some(Packet {
            heap,
            heap_bytes,
            offset,
            items,
            payload,
        })
    }
}

impl Items {
    /// An item runs up to the next, or to the end of the heap.
    pub fn bytes<'a>(&self, id: u64, payload: &'a [u8]) -> Option<&'a [u8]> {
        let addressed = || self.0.iter().filter(|pointer| !pointer.is_immediate);
        let start = addressed().find(|pointer| pointer.id == id)?.value;
        let end = addressed().map(|pointer| pointer.value).filter(|&other| other > start).min();
        payload.get(start as usize..end.map_or(payload.len(), |end| end as usize))
    }

    pub fn number(&self, id: u64, payload: &[u8]) -> Option<u64> {
        Some(self.counter(id, payload)?.value)
    }

    /// Immediate, or else big-endian in the payload.
    pub fn counter(&self, id: u64, payload: &[u8]) -> Option<Counter> {
        let pointer = self.0.iter().find(|pointer| pointer.id == id)?;
        if pointer.is_immediate {
            return Some(Counter { value: pointer.value, bits: pointer.bits });
        }
        let bytes = self.bytes(id, payload).filter(|bytes| (1..=8).contains(&bytes.len()))?;
        let value = bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        Some(Counter { value, bits: 8 * bytes.len() as u8 })
    }
}
