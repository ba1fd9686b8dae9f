//! Turns away numbers that no honest run can reach, so that the arithmetic behind need not fear overflow.

use crate::block::Key;
use crate::report::ClientReport;
use crate::request::Request;
use crate::{Message, Via};

/// Fifty years of the fastest input that we know of.
pub(crate) const LAST_TOKEN: u64 = 1 << 56;
const LAST_FRAME: u64 = 1 << 44;
const MOST_CORES: usize = 1 << 16;

impl Key {
    fn is_plausible(&self) -> bool {
        match *self {
            Key::Input { frame, .. } => frame < LAST_FRAME,
            Key::Snapshot { position, .. } => position.0 < LAST_TOKEN,
            Key::Table { .. } => true,
        }
    }
}

fn are_near<const N: usize>(tokens: [u64; N]) -> bool {
    tokens.iter().all(|&token| token < LAST_TOKEN)
}

impl Message {
    pub(crate) fn is_plausible(&self) -> bool {
        match self {
            Message::Want(want) => {
                are_near([want.name.tokens.end])
                    && !matches!(want.via, Via::Block(key) if !key.is_plausible())
            }
            Message::Put(item) | Message::Fetched(item) => item.label.key.is_plausible(),
            Message::Forward { label, .. }
            | Message::Settled { label, .. }
            | Message::Stored { label, .. } => label.key.is_plausible(),
            Message::Fetch { key, .. } => key.is_plausible(),
            Message::Join { profile, .. } => profile.cores < MOST_CORES,
            Message::Watch { report: ClientReport::Source(source), .. } => {
                are_near([source.acknowledged])
                    && source.next_frame < LAST_FRAME
                    && source.puts.iter().all(|puts| puts.blocks.max(puts.diverted) < 1 << 32)
            }
            Message::Watch { report: ClientReport::Consumer(consumer), .. } => {
                are_near([consumer.confirmed, consumer.delivered, consumer.answered.0])
            }
            _ => true,
        }
    }
}

impl Request {
    pub(crate) fn is_plausible(&self) -> bool {
        match *self {
            Request::Mark { acknowledged: token, .. }
            | Request::Confirm { confirmed: token, .. }
            | Request::Subscribe { from: Some(token), .. } => are_near([token]),
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases * 100))]

        /// Small bytes are valid tags and lengths, and so lead deep into a message. What the machines make of
        /// those that decode is tried in the simulator.
        #[test]
        fn any_bytes_are_refused_or_make_a_message_that_can_be_judged_and_sent_on(
            tag in 0..32u8,
            rest in prop::collection::vec(prop_oneof![8 => 0..3u8, 2 => 0..20u8, 1 => any::<u8>(), 1 => Just(0xff)], 0..200),
        ) {
            if let Ok(message) = postcard::from_bytes::<Message>(&[&[tag], &rest[..]].concat()) {
                let _ = (message.right(), message.is_plausible());
                let bytes = postcard::to_stdvec(&message).unwrap();
                let again: Message = postcard::from_bytes(&bytes).unwrap();
                prop_assert_eq!(postcard::to_stdvec(&again).unwrap(), bytes);
            }
        }
    }
}
