//! How a block comes to be computed from, although no other node has room for a second copy.
//!
//! A holder that has restarted no longer knows that its block was on two nodes. That the view shows its tokens as
//! acknowledged is not enough, since a hostile source may have had other bytes acknowledged. So it shows the block to a
//! *witness*: a node that checks it against all that it has, keeps its hash, and from then on takes no other bytes for
//! those tokens. Nothing is thus ever computed from bytes that only one node has agreed to.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Node;
use crate::block::{Item, Key, Label, Refusal};
use crate::{Link, Message};

/// The beginnings of the blocks that this node has witnessed, each by its length and hash.
#[derive(Default)]
pub(super) struct Witnessed(BTreeMap<Key, (usize, blake3::Hash)>);

impl Witnessed {
    /// Whether a block, of which `standing` bytes count, repeats what has been witnessed. Of a shorter one nothing can be said.
    pub fn check(&self, label: Label, body: &Bytes, standing: usize) -> Result<(), Refusal> {
        match self.0.get(&label.key) {
            Some(&(len, _)) if standing < len => Err(Refusal::NotNow),
            Some(&(len, hash)) if blake3::hash(&label.unpack(body, 0..len)) != hash => {
                Err(Refusal::Different)
            }
            _ => Ok(()),
        }
    }

    fn insert(&mut self, key: Key, bytes: &[u8]) {
        self.0.insert(key, (bytes.len(), blake3::hash(bytes)));
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}

impl Node {
    /// Only tokens that are acknowledged are witnessed, since an honest source may still replace any others.
    pub(super) fn witness(&mut self, from: Link, label: Label, is_intact: bool, body: Bytes) {
        let outlook = &self.up.outlook;
        let len = outlook.acknowledged_bytes(Item { label, settled: 0 });
        let is_sound = is_intact && self.is_current(label.run) && self.is_wanted(label) && label.fits(&body);
        let agreed = (is_sound && len > 0 && self.witnessed.check(label, &body, len).is_ok())
            .then(|| label.unpack(&body, 0..len))
            .filter(|bytes| self.holdings.agrees(label.key, bytes, |own| outlook.standing_bytes(own)));
        agreed.iter().for_each(|bytes| self.witnessed.insert(label.key, bytes));
        self.up.send(from, Message::Witnessed { label, len: agreed.map_or(0, |bytes| bytes.len()) });
    }

    pub(super) fn was_witnessed(&mut self, label: Label, len: usize) {
        self.repair.copied(label.key);
        if let Some(held) = self.holdings.record(label) {
            held.witnessed = held.witnessed.max(len);
            self.stirred.insert(label.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use retune_compiler::NodeId;
    use retune_graph::{Builder, Definition, Edge, Elem, Fault, Firing, Op, Position, Program, Shape};

    use super::*;
    use crate::frames::block_name;
    use crate::node::Headroom;
    use crate::outlook::Outlook;
    use crate::view::{Adopted, Dealing, Member, Profile, Run, RunId, SourceEntry, View};
    use crate::{Net, Via, Want};

    const KEY: Key = Key::Input { frame: 0, source: 0 };
    const PEER: Link = Link::Node(NodeId(1));

    #[derive(Debug)]
    struct Idle;

    impl Op for Idle {
        fn fire(&self, _: Firing<'_>) -> Result<(), Fault> {
            unreachable!("there is no plan")
        }

        fn seconds(&self) -> f64 {
            1.0
        }
    }

    /// A token is a byte. The second incarnation found three, and has had `acknowledged` by now.
    fn node(acknowledged: u64) -> Node {
        let build = |_: &Program| {
            let mut builder = Builder::default();
            let byte = || Shape::new(Elem::I8, &[]);
            builder.frame(8).input("x", byte());
            builder.stage("idle", Definition::new(Idle).read(1, 1).write(1, byte()), vec![Edge::new("x")]);
            Ok(Arc::new(builder.output("y", "idle").finish().unwrap()))
        };
        let profile = Profile { memory_bytes: 1 << 30, disk_bytes: 1 << 30, ..Profile::default() };
        let (mut node, mut view) = (Node::new(profile.clone(), None, Vec::new(), build, 1), View::default());
        let run = Run {
            id: RunId(1),
            program: Program::default(),
            lead: None,
            hedging: true,
            keep: Duration::ZERO,
            dealing: Dealing::Queue,
            fill_after: Vec::new(),
        };
        let mut source = SourceEntry { incarnation: 2, acknowledged, ..SourceEntry::new(0, 0..1) };
        source.adoptions.push(2, Adopted { from: 0, extent: 3, strays: Vec::new() });
        *view.run.edit(1) = Some(run.packed());
        view.sources.edit(1).push(source);
        view.roster.edit(1).0 = vec![Member::new(profile.clone(), node.boot, 1); 3];
        view.marks.edit(1).limit = Position(80);
        (node.up.outlook, node.up.me) = (Outlook::new(view, build), Some(NodeId(0)));
        node.headroom = Headroom::new(&profile, node.up.view(), node.up.outlook.run.as_ref().unwrap());
        node
    }

    fn label(incarnation: u32, bytes: &[u8]) -> Label {
        Label::new(RunId(1), KEY, incarnation, bytes)
    }

    /// Returns the node's reply, if it has one at once.
    fn tell(node: &mut Node, message: Message, body: &'static [u8]) -> Option<Message> {
        node.dispatch(PEER, message, body.into(), None);
        node.up
            .out
            .drain(..)
            .find_map(|it| if let Net::Send { message, .. } = it { Some(message) } else { None })
    }

    fn put(node: &mut Node, incarnation: u32, bytes: &'static [u8]) -> Result<(), Refusal> {
        let label = label(incarnation, bytes);
        if let Some(Message::Refused { why, .. }) =
            tell(node, Message::Put(Item { label, settled: 0 }), bytes)
        {
            return Err(why);
        }
        node.written(label, Ok(()));
        node.up.out.clear();
        Ok(())
    }

    fn witnessed_len(node: &mut Node, incarnation: u32, bytes: &'static [u8]) -> usize {
        match tell(node, Message::Witness { label: label(incarnation, bytes) }, bytes) {
            Some(Message::Witnessed { len, .. }) => len,
            other => panic!("it replied with {other:?}"),
        }
    }

    fn serves(node: &mut Node, tokens: usize) -> bool {
        let graph = &node.up.outlook.run.as_ref().unwrap().graph;
        let (name, via) = (block_name(graph, &node.up.view().sources[0], 0, tokens), Via::Block(KEY));
        let want =
            Want { id: 0, run: RunId(1), routing: 1, name, via, ahead: Default::default(), urgency: None };
        matches!(tell(node, Message::Want(want), b""), Some(Message::Answer { .. }))
    }

    #[test]
    fn of_a_block_that_is_not_settled_only_the_witnessed_part_that_stands_is_served() {
        let (mut holder, mut witness, old) = (node(8), node(8), b"samples!");
        assert_eq!(put(&mut holder, 1, old), Ok(()));
        assert!(!serves(&mut holder, 1));
        let len = witnessed_len(&mut witness, 1, old);
        tell(&mut holder, Message::Witnessed { label: label(1, old), len }, b"");
        assert!(serves(&mut holder, 3) && !serves(&mut holder, 4));
        assert_eq!(put(&mut witness, 2, b"samovars"), Ok(()));
    }

    #[test]
    fn a_node_witnesses_only_acknowledged_tokens_and_agrees_to_one_content_for_them() {
        let mut witness = node(5);
        assert_eq!(witnessed_len(&mut witness, 2, b"samples"), 5);
        assert_eq!(witnessed_len(&mut witness, 2, b"samovar"), 0);
        assert_eq!(put(&mut witness, 2, b"samovar"), Err(Refusal::Different));

        let mut holder = node(5);
        assert_eq!(put(&mut holder, 2, b"samo"), Ok(()));
        assert_eq!(witnessed_len(&mut holder, 2, b"samples"), 0);
        assert_eq!(witnessed_len(&mut holder, 2, b"samovar"), 5);
    }

    #[test]
    fn a_witness_takes_only_blocks_that_repeat_what_it_saw_until_their_frame_is_freed() {
        let check = |witnessed: &Witnessed, bytes: &'static [u8]| {
            witnessed.check(label(1, bytes), &bytes.into(), bytes.len())
        };
        let mut witnessed = Witnessed::default();
        witnessed.insert(KEY, b"sample");
        witnessed.forget_before(0);
        assert_eq!(check(&witnessed, b"samples"), Ok(()));
        assert_eq!(check(&witnessed, b"simple"), Err(Refusal::Different));
        assert_eq!(check(&witnessed, b"sam"), Err(Refusal::NotNow));
        witnessed.forget_before(1);
        assert_eq!(check(&witnessed, b"simple"), Ok(()));
    }
}
