//! What a node checks before it takes a source's word. A source is no member, and may be hostile.
//!
//! Any two nodes can acknowledge a block, so a third cannot see that a frame has bytes already. It knows from the view:
//!
//! - Only the client that has the frame's [turn](crate::model::view::Turns) in the newest incarnation may write,
//!   which it proves by its [`Secret`].
//! - It may write only once the controller has checked and recorded how many tokens it inherited.
//! - It must repeat those tokens, so a node that lacks them first fetches a copy to compare them with.
//! - For any other tokens it needs the votes of its [`Jury`](crate::model::view::Jury).
//! - Its labels must have digests, or two nodes might take other bytes for the same.
//!
//! Nor is a block replicated on a source's word. That takes the signed receipts of two nodes.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Storage;
use crate::model::block::{Holder, Item, Key, Label, Refusal};
use crate::model::frames::{found_bytes, frame_tokens, source_token_bytes};
use crate::model::heads::HeadRequest;
use crate::model::view::SourceEntry;
use crate::node::Context;
use crate::settings::RETRY_INTERVAL;
use crate::{Link, Message, Nodes, Secret, SignedReceipt, Time, ViewVersion, Vote, timeline};

/// Offers beyond these are refused at once.
const MAX_DEFERRED_OFFERS: usize = 1024;

/// Offers that wait for a newer view or for a copy. A refusal would send the source on to node after node.
#[derive(Default)]
pub(super) struct DeferredOffers(BTreeMap<(Link, Key), Offer>);

struct Offer {
    label: Label,
    found_on: Nodes,
    version: ViewVersion,
    moved_in: ViewVersion,
    until: Time,
    has_fetched: bool,
}

/// A block from a source, with its proofs that it may be written.
pub(super) struct Write {
    pub label: Label,
    pub secret: Secret,
    pub votes: Vec<Vote>,
    pub partner: Option<SignedReceipt>,
    pub head: Option<HeadRequest>,
    /// Whether the body has the checksum that the label gives.
    pub is_intact: bool,
    pub body: Bytes,
}

impl DeferredOffers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An offer of another block under the same key stays, since its source still waits for an answer.
    fn close(&mut self, link: Link, label: Label) {
        if self.0.get(&(link, label.key)).is_some_and(|offer| offer.label == label) {
            self.0.remove(&(link, label.key));
        }
    }

    pub fn lost(&mut self, link: Link) {
        self.0.retain(|&(from, _), _| from != link);
    }
}

impl Storage {
    pub(super) fn offered(
        &mut self,
        cx: &mut Context,
        room: usize,
        from: Link,
        label: Label,
        found_on: Nodes,
        [version, moved_in]: [ViewVersion; 2],
    ) {
        timeline::block(label, "offered");
        self.deferred.0.remove(&(from, label.key));
        let until = cx.agent.now + RETRY_INTERVAL;
        self.consider_offer(
            cx,
            room,
            from,
            Offer { label, found_on, version, moved_in, until, has_fetched: false },
        );
    }

    pub(super) fn resume_offers(&mut self, cx: &mut Context, room: usize) {
        for ((from, _), offer) in std::mem::take(&mut self.deferred.0) {
            self.consider_offer(cx, room, from, offer);
        }
    }

    /// An offer is refused for all that its block would be, except want of memory, which a grant waits for.
    fn consider_offer(&mut self, cx: &mut Context, room: usize, from: Link, mut offer: Offer) {
        let label = offer.label;
        let outcome = self
            .admit(cx, room, Item { label, replicated: 0 }, 0, true)
            .and_then(|()| self.check_write(cx, from, label));
        if outcome == Err(Refusal::NoCopy) && !std::mem::replace(&mut offer.has_fetched, true) {
            self.fetch_to_compare(cx, label, &offer.found_on);
        }
        let may_find_room = outcome == Err(Refusal::NoRoom) && offer.version > cx.agent.view().version();
        if may_find_room {
            cx.agent.hurry();
        }
        cx.agent.need_view(from, offer.moved_in);
        let may_mend = may_find_room
            || offer.moved_in > cx.agent.view().version()
            || outcome == Err(Refusal::NoCopy)
            || (outcome.is_err() && self.is_ahead_of_view(cx, label));
        if may_mend && cx.agent.now < offer.until && self.deferred.0.len() < MAX_DEFERRED_OFFERS {
            self.deferred.0.insert((from, label.key), offer);
            return;
        }
        let queue = |()| self.grant_queue.offer(from, label).then_some(()).ok_or(Refusal::NotNow);
        if let Err(why) = outcome.and_then(queue) {
            cx.agent.send(from, Message::Refused { label, why });
        }
    }

    pub(super) fn write(&mut self, cx: &mut Context, room: usize, from: Link, write: Write) {
        let Write { label, secret, votes, partner, head, is_intact, body } = write;
        self.received(cx, from, label);
        let outcome = match self.check_write(cx, from, label) {
            Ok(()) | Err(Refusal::NoCopy) if !self.is_opener(cx, label, secret) => {
                // It may be a successor of which we have yet to hear.
                cx.agent.need_view(from, cx.agent.view().version().next());
                Err(Refusal::NotNow)
            }
            Ok(()) if is_intact && !self.is_true_label(cx, from, label, &body) => Err(Refusal::NotNow),
            Ok(()) if cx.clients.contains(from) && !self.is_agreed(cx, label, &votes) => Err(Refusal::NotNow),
            outcome => outcome,
        };
        if outcome == Err(Refusal::NoCopy) {
            self.fetch_to_compare(cx, label, &Nodes::new());
        }
        let is_taken = match outcome {
            Ok(()) => self.put(cx, room, Some(from), Item { label, replicated: 0 }, is_intact, body.clone()),
            Err(why) => {
                cx.agent.send(from, Message::Refused { label, why });
                false
            }
        };
        let is_taken = is_taken && self.block_index.record(label).is_some();
        if is_taken {
            self.grant_queue.locate(from, || cx.is_home_of(label.key));
            head.into_iter().for_each(|head| self.vouch(cx, from, label, &body, head));
            partner.into_iter().for_each(|theirs| self.pair_with(cx, from, label, theirs));
        }
    }

    /// Another node's receipt has come with a block that we have taken. It counts once our copy is synced.
    pub(super) fn pair_with(&mut self, cx: &mut Context, from: Link, label: Label, theirs: SignedReceipt) {
        let Some(ours) = cx.receipt() else { return };
        match self.block_index.holds(label) {
            true => self.acknowledged(cx, from, label, [self.receipt_key.sign(label, ours), theirs]),
            false => _ = self.early_receipts.insert(label, (from, theirs)),
        }
    }

    /// The receipts count by the same rules as at an honest source. If they do not, the holders find out for themselves.
    pub(super) fn acknowledged(
        &mut self,
        cx: &mut Context,
        from: Link,
        label: Label,
        receipts: [SignedReceipt; 2],
    ) {
        self.grant_queue.close(from, label);
        self.deferred.close(from, label);
        let holders = receipts.map(|it| it.receipt.holder);
        if holders[0].node == holders[1].node
            || !receipts.iter().all(|&it| self.receipt_key.has_signed(label, it))
        {
            return;
        }
        cx.agent.hear_of_ending(from, receipts[0].receipt.ending.max(receipts[1].receipt.ending));
        let roster = &cx.agent.view().roster;
        let newest = receipts[0].receipt.needs_view.max(receipts[1].receipt.needs_view);
        if newest <= cx.agent.view().version()
            && cx.agent.view().may_pair(holders[0].node, holders[1].node)
            && holders.iter().all(|&it| roster.vouches_for(it) && roster.serves(it.node))
        {
            self.replicated(cx, label, holders);
            self.note_sighting(cx, label, &holders);
        } else if self.block_index.has(label) {
            cx.agent.need_view(from, newest);
            self.repair.schedule(label.key, cx.agent.now);
        }
    }

    /// Others have a block, or its head. If we lack it, whoever waits for it here need not first find that it is overdue.
    /// Without a home that would be wasted, since another runner has the whole frame.
    pub(super) fn note_sighting(&mut self, cx: &Context, label: Label, holders: &[Holder]) {
        if self.block_index.latest(label.key).is_none_or(|ours| ours.label.len < label.len)
            && self.is_wanted(cx, label)
            && cx.agent.resolved.home_of(label.key).is_some()
        {
            let news = holders.iter().filter(|it| self.sightings.note(label.key, it.node));
            self.dirty.extend(news.map(|_| label.key));
        }
    }

    pub(super) fn is_true_label(&self, cx: &Context, from: Link, label: Label, body: &[u8]) -> bool {
        match label.digest {
            Some(_) => label == label.with_digest(body),
            None => !cx.clients.contains(from),
        }
    }

    /// Whether a quorum of the jury has voted for a block, or it only repeats what the incarnation found.
    fn is_agreed(&self, cx: &Context, label: Label, votes: &[Vote]) -> bool {
        let (Key::Input { frame, source }, Some(run)) = (label.key, &cx.agent.resolved.run) else {
            return false;
        };
        let entry = &cx.agent.view().sources[source];
        let has_voted =
            |node| votes.iter().any(|&it| it.node == node && self.receipt_key.has_voted(label, it));
        label.len <= found_bytes(&run.graph, entry, frame)
            || entry.jury.as_ref().is_some_and(|jury| jury.is_quorum(has_voted))
    }

    pub(super) fn is_opener(&self, cx: &Context, label: Label, secret: Secret) -> bool {
        let Key::Input { frame, source } = label.key else { return false };
        let turn = cx.agent.view().turn_in(source, label.incarnation, secret);
        // The first sender may have to adopt what its predecessors wrote.
        turn.is_some_and(|turn| frame < turn.frames.end && (turn.is_first || frame >= turn.frames.start))
    }

    /// Whether we have yet to hear that the block's incarnation may write.
    pub(super) fn is_ahead_of_view(&self, cx: &Context, label: Label) -> bool {
        let Key::Input { source, .. } = label.key else { return false };
        let is_ahead = |entry: &SourceEntry| {
            label.incarnation >= entry.incarnation && entry.adoptions.latest() < Some(label.incarnation)
        };
        cx.is_current(label.run) && cx.agent.view().sources.get(source).is_none_or(is_ahead)
    }

    /// Whether the incarnation may write, and we have all that its block must repeat.
    fn check_write(&mut self, cx: &mut Context, from: Link, label: Label) -> Result<(), Refusal> {
        if self.is_ahead_of_view(cx, label) {
            cx.agent.need_view(from, cx.agent.view().version().next());
            return Err(Refusal::NotNow);
        }
        let (Key::Input { frame, source }, Some(run), true) =
            (label.key, &cx.agent.resolved.run, cx.is_current(label.run) && self.is_wanted(cx, label))
        else {
            return Err(Refusal::NotNow);
        };
        let entry = &cx.agent.view().sources[source];
        if label.incarnation < entry.incarnation {
            return Err(Refusal::Fenced);
        }
        // Of its own tokens only whole frames count. Or it could not add to a flushed one while the holders are away.
        let tokens = frame_tokens(&run.graph, entry.input, frame);
        let fixed_bytes = match tokens.end <= cx.agent.resolved.acknowledged(source) {
            true => (tokens.end - tokens.start) as usize * source_token_bytes(&run.graph, entry),
            false => found_bytes(&run.graph, entry, frame),
        };
        // A block that has yet to be compared itself proves nothing.
        let unsynced = self.block_index.unsynced(label.key).map(|(item, _)| item);
        let own = self.block_index.held.get(&label.key).map(|held| held.item).into_iter().chain(unsynced);
        let own_bytes = own.map(|it| cx.agent.resolved.standing_bytes(it)).max().unwrap_or(0);
        if cx.clients.contains(from) && own_bytes < fixed_bytes { Err(Refusal::NoCopy) } else { Ok(()) }
    }

    fn fetch_to_compare(&mut self, cx: &mut Context, Label { run, key, .. }: Label, found_on: &Nodes) {
        let candidates = cx.agent.resolved.holders_of(key);
        for &node in found_on.iter().filter(|node| !candidates.contains(node)) {
            if Some(node) != cx.agent.me && cx.agent.view().roster.is_readable(node) {
                cx.agent.send(Link::Node(node), Message::Fetch { run, key });
            }
        }
        self.fetch_input(cx, run, key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::model::view::RunId;

    #[test]
    fn the_acknowledgement_of_an_earlier_block_leaves_the_offer_of_its_successor() {
        let (link, key) = (Link::Caller(1), Key::Input { frame: 9, source: 0 });
        let [earlier, label] = [1, 2].map(|it| Label::new(RunId(1), key, Incarnation(it), &[]));
        let (found_on, version, moved_in) = Default::default();
        let offer = Offer { label, found_on, version, moved_in, until: Time::ZERO, has_fetched: false };
        let mut deferred = DeferredOffers([((link, key), offer)].into());
        deferred.close(link, earlier);
        assert!(!deferred.is_empty());
        deferred.close(link, label);
        assert!(deferred.is_empty());
    }
}
