//! The answers that a node has offered, and keeps until their askers grant or cancel them.
//!
//! Each counts against its asker as an unread answer does, so those who grant nothing cannot fill the memory.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::serve::Asker;
use crate::limits::MAX_ANSWER_PARTS;
use crate::node::Context;
use crate::{AnswerOffer, Epoch, Link, Message};

/// An answer is sent unasked if so many of its length fit in one part. It takes less time than a round trip would.
const SMALL_ANSWERS_PER_PART: usize = 16;

pub(super) struct Offers {
    /// The parts that have yet to be sent, by their numbers.
    unsent: BTreeMap<Asker, BTreeMap<usize, Bytes>>,
    part_bytes: usize,
}

impl Offers {
    pub fn new(part_bytes: usize) -> Offers {
        Offers { unsent: BTreeMap::new(), part_bytes }
    }

    pub fn len(&self) -> usize {
        self.unsent.len()
    }

    pub fn contains(&self, asker: Asker) -> bool {
        self.unsent.contains_key(&asker)
    }

    pub fn is_large(&self, body: &Bytes) -> bool {
        body.len() > self.part_bytes / SMALL_ANSWERS_PER_PART
    }

    /// The offer takes the place of its request among those that a client may have standing.
    pub fn offer(&mut self, cx: &mut Context, asker: Asker, body: Bytes, crc: u32, epoch: Option<Epoch>) {
        // Rounded down, since an answer in one part need not be copied together.
        let parts = (body.len() / self.part_bytes).clamp(1, MAX_ANSWER_PARTS);
        let offer =
            AnswerOffer { id: asker.1, len: body.len(), parts, crc, epoch, ending: cx.agent.last_ending() };
        self.unsent.insert(asker, (0..parts).map(|part| (part, body.slice(offer.part(part)))).collect());
        cx.agent.send(asker.0, Message::AnswerOffer(offer));
    }

    pub fn send_part(&mut self, cx: &mut Context, asker @ (link, id): Asker, part: usize) {
        let Some(unsent) = self.unsent.get_mut(&asker) else { return };
        let Some(body) = unsent.remove(&part) else { return };
        cx.clients.note_reading(cx.agent.now, link);
        cx.agent.send_with(link, Message::AnswerPart { id, part }, body);
        if unsent.is_empty() {
            self.withdraw(cx, asker);
        }
    }

    pub fn withdraw(&mut self, cx: &mut Context, asker: Asker) {
        if self.unsent.remove(&asker).is_some() {
            cx.clients.remove_request(asker.0);
        }
    }

    pub fn withdraw_all(&mut self, cx: &mut Context, link: Link) {
        let offers = self.unsent.extract_if((link, 0)..=(link, u64::MAX), |_, _| true);
        offers.for_each(|_| cx.clients.remove_request(link));
    }
}
