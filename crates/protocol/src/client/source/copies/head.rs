//! The source's part in [heads](crate::model::heads).

use bytes::Bytes;
use retune_compiler::NodeId;

use super::{Block, Copies, State};
use crate::agent::Agent;
use crate::model::block::{Key, Label};
use crate::model::heads::HeadRequest;
use crate::{Link, Message, Secret, SignedReceipt};

/// A head for which the home has signed.
pub(super) struct Head {
    pub taker: NodeId,
    pub label: Label,
    pub body: Bytes,
    pub partner: SignedReceipt,
}

impl Head {
    /// Nothing is queued for a node that is silent. It fetches the look-ahead if it still has a use for it.
    pub fn send(self, agent: &mut Agent, secret: Secret) {
        let Head { taker, label, body, partner } = self;
        if !agent.peers.is_silent(taker) {
            agent.send_with(Link::Node(taker), Message::Head { label, secret, partner }, body);
        }
    }
}

impl Copies {
    /// A head follows the previous frame's block to its taker, so that it holds up no older input.
    pub fn vouched(&mut self, agent: &mut Agent, label: Label, partner: SignedReceipt) {
        let Key::Input { frame, source } = label.key else { return };
        let request = Some(HeadRequest { len: label.len, crc: label.crc });
        let block = self.blocks.get_mut(&frame).filter(|it| it.label.incarnation == label.incarnation);
        let Some(block) = block.filter(|it| it.head == request && !it.is_vouched) else { return };
        let is_holder = |node| block.copies.iter().any(|copy| copy.node == node);
        let Some(taker) = agent.resolved.head_taker(frame, source).filter(|&it| !is_holder(it)) else {
            return;
        };
        block.is_vouched = true;
        let head = Head { taker, label, body: block.label.head_body(&block.body, label.len).1, partner };
        let has_left =
            |it: &Block| it.copies.iter().any(|copy| copy.node == taker && copy.state != State::Offered);
        match self.blocks.get_mut(&(frame - 1)).filter(|previous| !has_left(previous)) {
            Some(previous) => previous.next_head = Some(Box::new(head)),
            None => head.send(agent, self.secret),
        }
    }
}

impl Block {
    pub(super) fn point_taker_to(&self, agent: &mut Agent, receipts: [SignedReceipt; 2]) {
        let &Block { label, is_vouched, ref copies, .. } = self;
        let Key::Input { frame, source } = label.key else { return };
        // A node that waits in vain for the head then fetches it.
        if !is_vouched
            && agent.resolved.head_tokens(frame, source).is_some()
            && let Some(taker) = agent.resolved.head_taker(frame, source)
            && copies.iter().all(|copy| copy.node != taker)
        {
            agent.send(Link::Node(taker), Message::Acknowledged { label, receipts });
        }
    }
}
