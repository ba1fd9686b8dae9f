//! A node's two parts in [heads](crate::model::heads): as a home it vouches for them, and as a worker it takes them.

use bytes::Bytes;

use super::Storage;
use crate::model::block::{Item, Key, Label};
use crate::model::frames::found_bytes;
use crate::model::heads::HeadRequest;
use crate::node::Context;
use crate::{Link, Message, Secret, SignedReceipt};

/// A head from a source, with the home's receipt for it.
pub(super) struct Head {
    pub label: Label,
    pub secret: Secret,
    pub partner: SignedReceipt,
    /// Whether the body has the checksum that the label gives.
    pub is_intact: bool,
    pub body: Bytes,
}

impl Storage {
    /// A source wants a receipt for the start of a block that has been taken with this `body`.
    pub(super) fn vouch(
        &mut self,
        cx: &mut Context,
        from: Link,
        label: Label,
        body: &Bytes,
        head: HeadRequest,
    ) {
        let (Key::Input { frame, source }, Some(run)) = (label.key, &cx.agent.resolved.run) else { return };
        // A head supersedes every block of an earlier incarnation, so it must have all that was found of those.
        let found = found_bytes(&run.graph, &cx.agent.view().sources[source], frame);
        if (found.max(1)..label.len).contains(&head.len) {
            self.unsigned_heads.insert(label, (from, label.head(body, head)));
            self.sign_head(cx, label);
        }
    }

    /// Gives the receipt for a block's head, if one is owed and the block is synced.
    pub(super) fn sign_head(&mut self, cx: &mut Context, label: Label) {
        if self.block_index.holds(label)
            && let Some((source, head)) = self.unsigned_heads.remove(&label)
            && let Some(receipt) = cx.receipt().filter(|_| cx.is_current(label.run))
        {
            cx.agent.send(source, Message::Vouched { head, receipt: self.receipt_key.sign(head, receipt) });
        }
    }

    /// A head needs no votes, since the home has checked those of its block. It gets no answer.
    pub(super) fn take_head(&mut self, cx: &mut Context, room: usize, from: Link, head: Head) {
        let Head { label, secret, partner, is_intact, body } = head;
        if !self.receipt_key.has_signed(label, partner) {
            return;
        }
        let is_new = self.block_index.record(label).is_none();
        let may_take = cx.is_current(label.run)
            && !self.is_ahead_of_view(cx, label)
            && self.is_opener(cx, label, secret)
            && self.is_true_label(cx, from, label, &body)
            && self.disk_reserve.admits_head(&self.block_index, label);
        if may_take && is_new {
            self.put(cx, room, None, Item { label, replicated: 0 }, is_intact, body);
        }
        match self.block_index.record(label) {
            Some(held) => {
                held.is_head |= is_new;
                self.pair_with(cx, from, label, partner);
            }
            None => self.note_sighting(cx, label, &[partner.receipt.holder]),
        }
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;

    use super::*;
    use crate::fixture::{RUN, SECRET, build, view_with_sources};
    use crate::model::block::checksum;
    use crate::model::view::{Adopted, Member, Profile, Separation};
    use crate::node::storage::DiskReserve;
    use crate::node::{Event, Node};
    use crate::{Incarnation, Net, ResolvedView, Time, ViewVersion};

    const KEY: Key = Key::Input { frame: 0, source: 0 };
    const SOURCE: Link = Link::Caller(1);

    /// The `me`th of nodes on these hosts. The source's second incarnation has found so many tokens.
    fn node(me: u32, hosts: &str, found: u64) -> Node {
        let profile = Profile { memory_bytes: 1 << 30, disk_bytes: 1 << 30, ..Profile::default() };
        let (mut node, mut view) =
            (Node::new(profile.clone(), None, Vec::new(), build, 1), view_with_sources(1, 8));
        let member = |host: char| {
            Member::new(Profile { host: host.into(), ..profile.clone() }, node.cx.boot, ViewVersion(1))
        };
        view.roster.edit(ViewVersion(1)).0 = hosts.chars().map(member).collect();
        (0..hosts.len() as u32)
            .for_each(|it| view.set_separation(NodeId(it), Separation::Verified, ViewVersion(1)));
        let source = &mut view.sources.edit(ViewVersion(1))[0];
        source.incarnation = Incarnation(2);
        source.adoptions.push(Incarnation(2), Adopted { extent: found, ..Adopted::default() });
        (node.cx.agent.resolved, node.cx.agent.me) = (ResolvedView::new(view, build), Some(NodeId(me)));
        let run = node.cx.agent.resolved.run.as_ref().unwrap();
        node.storage.disk_reserve = DiskReserve::new(&profile, node.cx.agent.view(), run);
        node
    }

    fn label(bytes: &[u8]) -> Label {
        Label::new(RUN, KEY, Incarnation(2), bytes)
    }

    /// Sends `body` as the block `samples!`, and asks for a head of three bytes.
    fn write(home: &mut Node, body: &'static str) {
        let head = Some(HeadRequest { len: 3, crc: checksum(b"sam") });
        let write = Message::Write {
            label: label(b"samples!"),
            secret: SECRET,
            votes: Vec::new(),
            partner: None,
            head,
        };
        home.dispatch(SOURCE, write, body.into(), Some(checksum(body.as_bytes())));
    }

    fn vouched(home: &mut Node) -> Option<(Label, SignedReceipt)> {
        home.cx.agent.out.drain(..).find_map(|net| match net {
            Net::Send { message: Message::Vouched { head, receipt }, .. } => Some((head, receipt)),
            _ => None,
        })
    }

    fn receipt_of_a_home(found: u64) -> Option<(Label, SignedReceipt)> {
        let mut home = node(0, "ab", found);
        write(&mut home, "samples!");
        assert_eq!(vouched(&mut home), None, "it has not synced the block");
        home.handle(Time::ZERO, Event::Written(label(b"samples!"), Ok(())));
        vouched(&mut home)
    }

    #[test]
    fn a_home_vouches_only_for_a_synced_head_that_has_all_that_was_found() {
        let heads = [0, 3, 4].map(|found| receipt_of_a_home(found).map(|(head, _)| head));
        assert_eq!(heads, [Some(label(b"sam")), Some(label(b"sam")), None]);
    }

    #[test]
    fn a_home_vouches_for_no_head_of_a_body_that_it_has_refused() {
        let mut home = node(0, "ab", 0);
        write(&mut home, "samples!");
        home.handle(Time::ZERO, Event::Written(label(b"samples!"), Ok(())));
        assert!(vouched(&mut home).is_some());
        write(&mut home, "nonsense");
        assert_eq!(vouched(&mut home), None);
    }

    /// How many bytes of a head are final once its taker has synced it, if it takes it.
    fn taken(taker: &mut Node, body: &'static str) -> Option<usize> {
        let (label, partner) = (label(body.as_bytes()), receipt_of_a_home(0).unwrap().1);
        taker.dispatch(SOURCE, Message::Head { label, secret: SECRET, partner }, body.into(), None);
        assert_eq!(taker.storage.blocks().latest(KEY)?.replicated, 0, "it has not synced the head");
        taker.handle(Time::ZERO, Event::Written(label, Ok(())));
        assert_eq!(
            taker.storage.blocks().frame(0).count(),
            0,
            "a head is no sign of where its frame has gone"
        );
        Some(taker.storage.blocks().latest(KEY)?.replicated)
    }

    #[test]
    fn a_head_is_final_only_with_a_receipt_for_its_bytes_from_the_present_life_of_another_host() {
        assert_eq!(taken(&mut node(1, "ab", 0), "sam"), Some(3));
        assert_eq!(taken(&mut node(1, "ab", 0), "sim"), None);
        assert_eq!(taken(&mut node(1, "aab", 0), "sam"), Some(0));
        let mut taker = node(1, "ab", 0);
        taker.cx.agent.resolved.view.roster.edit(ViewVersion(2))[NodeId(0)].since = ViewVersion(2);
        assert_eq!(taken(&mut taker, "sam"), Some(0));
    }

    #[test]
    fn no_head_is_taken_from_a_source_that_has_been_replaced() {
        let mut taker = node(1, "ab", 0);
        taker.cx.agent.resolved.view.sources.edit(ViewVersion(2))[0].incarnation = Incarnation(3);
        assert_eq!(taken(&mut taker, "sam"), None);
    }

    #[test]
    fn a_scan_finds_a_head() {
        let mut taker = node(1, "ab", 0);
        taken(&mut taker, "sam");
        let (incarnation, roster) = (Incarnation(2), ViewVersion(1));
        let scan = Message::RecoveryScan { run: RUN, source: 0, incarnation, from_frame: 0, roster };
        taker.dispatch(SOURCE, scan, Bytes::new(), None);
        let Some(Net::Send { message: Message::Scanned { page, .. }, .. }) = taker.cx.agent.out.pop_back()
        else {
            panic!("it did not answer")
        };
        assert!(page.items.iter().map(|(item, _)| item.label).eq([label(b"sam")]));
    }
}
