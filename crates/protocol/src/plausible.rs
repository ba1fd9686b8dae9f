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
            Message::Settled { label, .. } | Message::Stored { label, .. } => label.key.is_plausible(),
            Message::Fetch { key, .. } => key.is_plausible(),
            Message::Join { profile, .. } => profile.cores < MOST_CORES,
            Message::Watch { report: ClientReport::Source(source), .. } => {
                are_near([source.acknowledged]) && source.next_frame < LAST_FRAME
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
