//! What floods of small messages may cost a node, and which receipts it believes.

use super::*;
use crate::fixture::{RUN, SECRET, build, view_with_sources as view};
use crate::limits::max_standing_requests;
use crate::model::block::{Holder, Receipt};
use crate::model::view::{Head, Jury, Member, View};
use crate::node::{Event, Node};
use crate::{Net, ResolvedView, Right, StateMachine, Time, ViewVersion};

const MEMORY_BYTES: u64 = 64 << 20;
const BLOCK_BYTES: usize = 1 << 20;
const WATCHER: Link = Link::Caller(0);
const SOURCE: Link = Link::Caller(1);
const MEMBER: Link = Link::Caller(2);

fn node(mut view: View) -> Node {
    let profile = Profile { memory_bytes: MEMORY_BYTES, disk_bytes: 1 << 30, ..Profile::default() };
    let mut node = Node::new(profile.clone(), None, Vec::new(), build, 1);
    view.roster.edit(ViewVersion(1)).0 = vec![Member::new(profile, node.cx.boot, ViewVersion(1))];
    let jury = Jury::appoint(&view.roster, 0);
    view.sources.edit(ViewVersion(1)).iter_mut().for_each(|source| source.jury = Some(jury.clone()));
    (node.cx.agent.resolved, node.cx.agent.me) = (ResolvedView::new(view, build), Some(NodeId(0)));
    node.storage.largest_block_bytes = BLOCK_BYTES;
    node.accepted(WATCHER, Right::Watch);
    node.accepted(SOURCE, Right::Feed);
    node
}

/// Gives it the messages in one batch, and returns what it then does.
fn flood(node: &mut Node, link: Link, messages: impl IntoIterator<Item = Message>) -> Vec<Effect> {
    messages.into_iter().for_each(|message| node.receive(Time::ZERO, link, message, Bytes::new()));
    std::iter::from_fn(|| node.poll(Time::ZERO)).collect()
}

fn sent(effects: &[Effect]) -> impl Iterator<Item = &Message> {
    effects
        .iter()
        .filter_map(|it| if let Effect::Net(Net::Send { message, .. }) = it { Some(message) } else { None })
}

fn reads(effects: &[Effect]) -> Vec<Label> {
    effects.iter().filter_map(|it| if let Effect::Read(label) = it { Some(*label) } else { None }).collect()
}

fn label(frame: u64, source: SourceId, len: usize) -> Label {
    Label { len, ..Label::new(RUN, Key::Input { frame, source }, Incarnation(1), b"").with_digest(b"") }
}

/// They are all on its disk, and none in memory.
fn node_with_blocks(count: u64) -> Node {
    let mut node = node(view(1, count));
    node.storage
        .block_index
        .recover((0..count).map(|frame| (label(frame, 0, BLOCK_BYTES), BLOCK_BYTES)).collect());
    node
}

fn fetches(frames: std::ops::Range<u64>) -> impl Iterator<Item = Message> {
    frames.map(|frame| Message::Fetch { run: RUN, key: Key::Input { frame, source: 0 } })
}

#[test]
fn a_watchers_fetches_take_the_disk_neither_from_tasks_nor_from_a_source() {
    let mut node = node_with_blocks(200);
    assert_eq!(reads(&flood(&mut node, WATCHER, fetches(0..100))).len(), 1);
    assert!(node.compute.can_read(&node.cx, &node.storage));
    assert_eq!(reads(&flood(&mut node, SOURCE, fetches(199..200))), [label(199, 0, BLOCK_BYTES)]);
}

#[test]
fn a_member_that_fetches_a_backlog_gets_all_of_it_and_no_faster_than_it_reads() {
    let (mut node, body) = (node_with_blocks(200), Bytes::from(vec![0; BLOCK_BYTES]));
    let (mut messages, mut fetched) = (Vec::from_iter(fetches(0..200)), 0);
    for _ in 0..200 {
        let (mut effects, mut unread) = (flood(&mut node, MEMBER, std::mem::take(&mut messages)), Vec::new());
        while !effects.is_empty() {
            reads(&effects)
                .into_iter()
                .for_each(|it| node.handle(Time::ZERO, Event::Read(it, Ok(body.clone()))));
            unread.append(&mut effects);
            effects = flood(&mut node, MEMBER, []);
        }
        let blocks = sent(&unread).filter(|it| matches!(it, Message::Fetched(_))).count();
        assert!(blocks * BLOCK_BYTES <= MEMORY_BYTES as usize / 8, "it holds {blocks} blocks");
        fetched += blocks;
        messages.push(Message::Ping { version: ViewVersion(0) });
    }
    assert_eq!(fetched, 200);
}

#[test]
fn a_member_that_reads_nothing_keeps_no_block_from_a_source_or_another_member() {
    let (mut node, body) = (node_with_blocks(1200), Bytes::from(vec![0; BLOCK_BYTES]));
    let mut fetch = |link, frames| {
        let (mut effects, mut unread) = (flood(&mut node, link, fetches(frames)), Vec::new());
        while !effects.is_empty() {
            for label in reads(&effects) {
                node.handle(Time::ZERO, Event::Read(label, Ok(body.clone())));
            }
            unread.append(&mut effects);
            effects = flood(&mut node, link, []);
        }
        unread
    };
    let _unread = [fetch(MEMBER, 0..100), fetch(MEMBER, 100..1190)];
    for (link, frame) in [(SOURCE, 1198), (Link::Caller(3), 1199)] {
        let effects = fetch(link, frame..frame + 1);
        let is_it =
            |it: &Message| matches!(it, Message::Fetched(it) if it.label == label(frame, 0, BLOCK_BYTES));
        assert!(sent(&effects).any(is_it));
    }
}

#[test]
fn many_sources_cannot_fill_a_juror_with_ballots_beyond_the_limit() {
    let (sources, limit) = (200, 2);
    let mut node = node(view(sources, limit));
    let mut votes = |frames: std::ops::Range<u64>| {
        let labels = frames.flat_map(|frame| (0..sources).map(move |source| label(frame, source, 1)));
        let effects = flood(
            &mut node,
            SOURCE,
            labels.map(|label| Message::Ballot { label, secret: SECRET, is_shown: false }),
        );
        sent(&effects).filter(|it| matches!(it, Message::Voted { vote: Some(_), .. })).count()
    };
    assert_eq!(votes(limit..250), max_standing_requests(MEMORY_BYTES));
    assert_eq!(votes(0..limit), limit as usize * sources);
}

#[test]
fn a_flood_of_questions_does_not_have_the_view_encoded_without_end() {
    let mut node = node(view(2000, 1));
    let mut bytes_for = |link| {
        let effects = flood(&mut node, link, vec![Message::Tell { have: Head::default() }; 256]);
        sent(&effects).map(crate::wire::bounds::encoded_bytes).sum::<usize>()
    };
    assert!([WATCHER, SOURCE].into_iter().all(|link| (1 << 20..2 << 20).contains(&bytes_for(link))));
    assert!(bytes_for(MEMBER) > 10 << 20);
}

#[test]
fn a_flood_of_scans_does_not_have_a_long_backlog_searched_without_end() {
    let mut node = node(view(2, 1));
    node.storage.block_index.recover((0..20_000).map(|frame| (label(frame, 0, 1), 1)).collect());
    let scan = Message::RecoveryScan {
        run: RUN,
        source: 1,
        incarnation: Incarnation(1),
        from_frame: 0,
        roster: ViewVersion(1),
    };
    // Each takes 19,999 lookups, so five leave a little of the 100,000 that are saved up.
    assert_eq!(sent(&flood(&mut node, SOURCE, vec![scan.clone(); 256])).count(), 6);
    node.receive(Time::from_secs(1), SOURCE, scan, Bytes::new());
    assert_eq!(sent(&flood(&mut node, SOURCE, [])).count(), 1);
}

#[test]
fn a_scan_lists_all_the_blocks_of_its_source_and_no_others() {
    let labels = (0..40).flat_map(|frame| (0..5).map(move |source| (frame, source)));
    let labels = labels
        .filter(|&(frame, source)| frame >> source & 1 == 1)
        .map(|(frame, source)| label(frame, source, 1));
    let mut node = node(view(5, 1));
    node.storage.block_index.recover(labels.clone().map(|label| (label, 1)).collect());
    for source in 0..5 {
        let effects = flood(
            &mut node,
            SOURCE,
            [Message::RecoveryScan {
                run: RUN,
                source,
                incarnation: Incarnation(1),
                from_frame: 3,
                roster: ViewVersion(1),
            }],
        );
        let Some(Message::Scanned { page, .. }) = sent(&effects).next() else { panic!("it did not answer") };
        let is_due = |it: &Label| matches!(it.key, Key::Input { frame: 3.., source: its } if its == source);
        assert!(page.items.iter().map(|(item, _)| item.label).eq(labels.clone().filter(is_due)));
    }
}

#[test]
fn a_receipt_that_comes_with_a_block_counts_only_if_it_is_genuine_and_once_the_block_is_synced() {
    let (label, since) =
        (Label::new(RUN, Key::Input { frame: 0, source: 0 }, Incarnation(1), b"samples!"), ViewVersion(1));
    for (key, signer, replicated) in [([0; 32], 1, label.len), ([1; 32], 1, 0), ([0; 32], 0, 0)] {
        let mut node = node(view(1, 8));
        let mut view = node.cx.agent.view().clone();
        view.roster.edit(since).0.push(Member::new(
            Profile { host: "other".into(), ..node.cx.profile.clone() },
            1,
            since,
        ));
        node.cx.agent.resolved = ResolvedView::new(view, build);
        let run = node.cx.agent.resolved.run.as_ref().unwrap();
        node.storage.disk_reserve = DiskReserve::new(&node.cx.profile, node.cx.agent.view(), run);

        let receipt = Receipt {
            holder: Holder { node: NodeId(signer), since },
            roster: since,
            needs_view: since,
            ending: since,
        };
        let partner = Some(ReceiptKey(key).sign(label, receipt));
        let write = Message::Write { label, secret: SECRET, votes: Vec::new(), partner, head: None };
        node.receive(Time::ZERO, MEMBER, write, "samples!".into());
        assert_eq!(node.storage.blocks().latest(label.key), Some(Item { label, replicated: 0 }));
        node.handle(Time::ZERO, Event::Written(label, Ok(())));
        assert_eq!(node.storage.blocks().latest(label.key), Some(Item { label, replicated }));
    }
}
