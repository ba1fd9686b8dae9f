//! The bytes of one message: a header, a head (the message itself, in postcard) and a body (bulk bytes).
//!
//! The header is five little-endian `u32`: kind, head length, body length, the head's checksum, and the
//! checksum of those four, so that a damaged length is never acted on. Bodies are left to their owners
//! to check, who know their names.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Limits, LinkError};

pub const HEADER_BYTES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Message = 1,
    /// Last words: the head is a string that says why the link is being closed.
    Refusal = 2,
    /// A message whose body lies in the link's [arena](crate::arena). A `u32` offset stands in its place.
    Shared = 3,
    /// The oldest body in the arena has been read. Nothing follows the header.
    Released = 4,
}

#[derive(Debug)]
pub struct Header {
    pub kind: Kind,
    pub head_bytes: usize,
    pub body_bytes: usize,
    head_checksum: u32,
}

pub const CHECKSUM: crc_fast::CrcAlgorithm = crc_fast::CrcAlgorithm::Crc32Iscsi;

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CHECKSUM, bytes) as u32
}

fn check_sizes(head_bytes: usize, body_bytes: usize, limits: &Limits) -> Result<(), LinkError> {
    for (bytes, limit) in [(head_bytes, limits.head_bytes), (body_bytes, limits.body_bytes)] {
        let limit = limit.min(u32::MAX as usize);
        if bytes > limit {
            return Err(LinkError::Oversized { bytes, limit });
        }
    }
    Ok(())
}

/// Replaces what `frame` holds with all that comes before the body.
pub fn encode(
    frame: &mut Vec<u8>,
    kind: Kind,
    message: &impl Serialize,
    body_bytes: usize,
    limits: &Limits,
) -> Result<(), LinkError> {
    frame.clear();
    frame.resize(HEADER_BYTES, 0);
    postcard::to_io(message, &mut *frame).expect("messages are plain data");
    let (header, head) = frame.split_at_mut(HEADER_BYTES);
    check_sizes(head.len(), body_bytes, limits)?;
    let fields = [kind as u32, head.len() as u32, body_bytes as u32, checksum(head)].map(u32::to_le_bytes);
    let fields = fields.as_flattened();
    header[..16].copy_from_slice(fields);
    header[16..].copy_from_slice(&checksum(fields).to_le_bytes());
    Ok(())
}

impl Header {
    pub fn parse(bytes: &[u8; HEADER_BYTES], limits: &Limits) -> Result<Header, LinkError> {
        let field = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        if field(4) != checksum(&bytes[..16]) {
            return Err(LinkError::Malformed("a damaged header"));
        }
        let kind = [Kind::Message, Kind::Refusal, Kind::Shared, Kind::Released]
            .into_iter()
            .find(|&kind| kind as u32 == field(0));
        let kind = kind.ok_or(LinkError::Malformed("an unknown kind of frame"))?;
        let (head_bytes, body_bytes) = (field(1) as usize, field(2) as usize);
        check_sizes(head_bytes, body_bytes, limits)?;
        Ok(Header { kind, head_bytes, body_bytes, head_checksum: field(3) })
    }

    pub fn decode<M: DeserializeOwned>(&self, head: &[u8]) -> Result<M, LinkError> {
        if checksum(head) != self.head_checksum {
            return Err(LinkError::Malformed("a damaged message"));
        }
        let unreadable = LinkError::Malformed("a message that cannot be read");
        match self.kind {
            Kind::Refusal => Err(postcard::from_bytes(head).map_or(unreadable, LinkError::Forbidden)),
            _ => match postcard::take_from_bytes(head) {
                Ok((message, [])) => Ok(message),
                _ => Err(unreadable),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    type Message = (u64, String, Vec<Option<Vec<u32>>>, BTreeMap<u16, bool>);

    fn read(frame: &[u8]) -> Result<Message, LinkError> {
        let (header, rest) = frame.split_first_chunk().ok_or(LinkError::Closed)?;
        let header = Header::parse(header, &Limits::default())?;
        header.decode(rest.get(..header.head_bytes).ok_or(LinkError::Closed)?)
    }

    proptest! {
        #[test]
        fn a_frame_reads_back_unless_any_bit_of_it_flips(message: Message, at: prop::sample::Index) {
            let mut frame = Vec::new();
            encode(&mut frame, Kind::Message, &message, 7, &Limits::default()).unwrap();
            prop_assert_eq!(read(&frame).unwrap(), message);
            let bit = at.index(frame.len() * 8);
            frame[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(read(&frame).is_err());
        }

        /// A hostile peer can get the checksums right, and must then be stopped by the decoder itself.
        #[test]
        fn any_head_is_read_or_refused(head in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..64)) {
            for kind in [Kind::Message, Kind::Refusal] {
                let header = Header { kind, head_bytes: head.len(), body_bytes: 0, head_checksum: checksum(&head) };
                let _ = header.decode::<Message>(&head);
            }
        }
    }
}
