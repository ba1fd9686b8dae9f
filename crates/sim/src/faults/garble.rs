//! Makes well-formed nonsense out of real messages, which reaches far deeper than noise would.

use retune_protocol::Message;
use retune_protocol::request::Request;

use crate::world::World;

const AWKWARD: [u64; 11] =
    [0, 1, 2, 7, 200, 1 << 20, u32::MAX as u64, 1 << 43, 1 << 55, u64::MAX - 1, u64::MAX];

/// Now and then, the message with a few of its numbers changed.
pub fn garble(world: &mut World, message: &Message) -> Option<Message> {
    let has_begun = world.observer.runs[0].began <= world.now();
    if !world.scenario.is_garbled || !has_begun || !world.chance.odds(0.2) {
        return None;
    }
    let mut bytes = postcard::to_stdvec(message).expect("it encodes");
    for _ in 0..world.chance.within(1..=3) {
        let start = world.chance.within(0..bytes.len());
        let len = bytes[start..].iter().position(|byte| byte & 0x80 == 0).map_or(1, |last| last + 1);
        let number = postcard::to_stdvec(&world.chance.pick(&AWKWARD)).expect("it encodes");
        bytes.splice(start..start + len, number);
    }
    match postcard::from_bytes(&bytes).ok()? {
        // Views are believed, as only members can send them. And after a stop there is nothing left to upset.
        Message::Update(_) => None,
        Message::Request { request, .. } if matches!(*request, Request::Stop { .. } | Request::Submit(_)) => {
            None
        }
        // Its reply must not be taken for that of the real one.
        Message::Request { id, origin, request } => {
            Some(Message::Request { id: id | 1 << 63, origin, request })
        }
        garbled => Some(garbled),
    }
}
