//! The decoder: a frame's header, its message, and the packed form of a block.

use bytes::Bytes;
use retune_net::{HEADER_BYTES, Header, Limits, Right};
use retune_protocol::Message;
use retune_protocol::block::{Item, checksum};

/// The input is a frame. Its checksums are put right first, as any hostile peer could.
pub fn run(input: &[u8]) {
    let Some((header, rest)) = input.split_first_chunk::<HEADER_BYTES>() else { return };
    let _ = Header::parse(header, &Limits::default());
    let head_bytes = u32::from_le_bytes(header.as_chunks().0[1]) as usize;
    let (head, body) = rest.split_at(head_bytes.min(rest.len()));
    let header = signed(*header, head);
    for right in Right::ALL {
        let limits = Limits::default().for_right(right);
        if let Ok(header) = Header::parse(&header, &limits) {
            assert!(header.head_bytes <= limits.head_bytes && header.body_bytes <= limits.body_bytes);
        }
    }
    let Ok(message) = Header::parse(&header, &Limits::default()).and_then(|it| it.decode::<Message>(head))
    else {
        return;
    };
    let _ = (message.right(), message.check_bounds());
    let encoded = postcard::to_stdvec(&message).expect("it encodes");
    let again: Message = postcard::from_bytes(&encoded).expect("what was encoded decodes");
    assert_eq!(postcard::to_stdvec(&again).expect("it encodes"), encoded);
    match message {
        Message::Request { request, .. } => _ = request.check_bounds(),
        Message::Put(Item { label, .. }) | Message::Write { label, .. } if label.fits(body) => {
            let body = Bytes::copy_from_slice(body);
            let samples = label.without_flags(&body).len();
            assert!(samples <= 2 * label.len + 4096, "a block may be far smaller than its body");
            assert!(body.len() - samples <= 8 * label.len, "a block may be far smaller than its flags");
            let (whole, part) = (label.content(&body, label.len).bytes, label.len / 3..label.len / 2);
            assert_eq!(label.unpack(&body, part.clone()), whole[part]);
        }
        _ => {}
    }
}

fn signed(mut header: [u8; HEADER_BYTES], head: &[u8]) -> [u8; HEADER_BYTES] {
    header[12..16].copy_from_slice(&checksum(head).to_le_bytes());
    let sum = checksum(&header[..16]);
    header[16..].copy_from_slice(&sum.to_le_bytes());
    header
}

/// One frame for each kind of message.
pub fn seeds() -> Vec<Vec<u8>> {
    let frames = crate::script::samples(0).into_iter().map(|step| {
        let head = postcard::to_stdvec(&step.message).expect("it encodes");
        [[1, head.len() as u32, 0, 0, 0].map(u32::to_le_bytes).as_flattened(), &head].concat()
    });
    frames.collect()
}
