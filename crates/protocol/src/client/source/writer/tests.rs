use retune_compiler::NodeId;
use retune_graph::{Builder, Definition, Edge, Elem, Fault, Firing, Op, Position, Shape};

use super::*;
use crate::model::view::SourceEntry;
use crate::{FlagRow, ViewVersion};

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

/// A frame is four bytes. The writer has gone on while a stray in the second still waits, and no node answers any
/// more. Returns how many of `tokens` it accepts.
fn checked(stray: &'static [u8], tokens: &'static [u8]) -> u64 {
    let (mut writer, mut agent) = beside_a_stray(stray);
    writer.push(Bytes::from(tokens).into());
    writer.advance(&mut agent).unwrap();
    writer.checked
}

fn beside_a_stray(stray: &'static [u8]) -> (Writer, Agent) {
    let (mut builder, byte) = (Builder::default(), || Shape::new(Elem::I8, &[]));
    builder.frame(4).input("x", byte());
    builder.stage("idle", Definition::new(Idle).read(1, 1).write(1, byte()), vec![Edge::new("x")]);
    let id = Identity {
        run: RunId(1),
        graph: Arc::new(builder.output("y", "idle").finish().unwrap()),
        input: 0,
        source: 0,
        incarnation: Incarnation(2),
        secret: Secret([0; 16]),
        token_bytes: 1,
        packing: Packing::default(),
        has_jury: false,
    };
    let mut agent = Agent::new(|_| Err(String::new()), 0);
    agent.resolved.view.sources.edit(ViewVersion(1)).push(SourceEntry::new(0, 0..1));
    let label = Label::new(id.run, id.key(1), Incarnation(1), stray);
    let finding = Finding { label, len: stray.len(), nodes: vec![NodeId(0)], copies: 1 };
    let (mut writer, _) = Writer::new(id, 0, [(1, finding)].into(), agent.view()).unwrap();
    writer.fetched.insert(1, Bytes::from(stray).into());
    writer.advance(&mut agent).unwrap();
    writer.has_adopted = true;
    (writer, agent)
}

/// Fills the gap, has the nodes release the stray, and then sends and flushes each piece.
fn after_release(pieces: &[&'static str]) -> Result<u64, Failure> {
    let (mut writer, mut agent) = beside_a_stray(b"left");
    writer.push(Bytes::from("gap ").into());
    writer.advance(&mut agent).unwrap();
    agent.resolved.view.marks.edit(ViewVersion(2)).first_frame = 2;
    writer.advance(&mut agent).unwrap();
    for &piece in pieces {
        writer.push(Bytes::from(piece).into());
        writer.flush();
        writer.advance(&mut agent)?;
    }
    assert_eq!(writer.released.stray(4).is_some(), writer.checked < 8);
    Ok(writer.checked)
}

#[test]
fn other_bytes_are_refused_although_the_stray_has_been_freed() {
    assert_eq!(after_release(&["left"]), Ok(8));
    assert_eq!(after_release(&["le"]), Ok(6));
    assert_eq!(after_release(&["le", "", "ft new"]), Ok(12));
    for pieces in [&["lift"][..], &["li"], &["le", "n"]] {
        assert_eq!(after_release(pieces), Err(Failure::Different { first: 4, end: 8 }));
    }
}

#[test]
fn released_tokens_are_never_acknowledged_but_may_be_skipped() {
    let repeat = |skipped_before| {
        let (Writer { id, .. }, mut agent) = beside_a_stray(b"left");
        agent.resolved.view.marks.edit(ViewVersion(2)).first_frame = 2;
        let (mut writer, _) = Writer::new(id, 0, BTreeMap::new(), agent.view()).unwrap();
        writer.begin(1);
        writer.released.skip_before(skipped_before);
        writer.push(Bytes::from("ap left new").into());
        (writer.advance(&mut agent), writer.checked)
    };
    assert_eq!(repeat(0), (Err(Failure::Released { end: 8 }), 1));
    assert_eq!(repeat(7), (Err(Failure::Released { end: 8 }), 4));
    assert_eq!(repeat(8), (Ok(()), 12));
}

#[test]
fn found_tokens_keep_their_flags_in_a_longer_block() {
    let (mut writer, mut agent) = beside_a_stray(b"le");
    let mut ours = Content::from(Bytes::from("gap left"));
    ours.flags.push(0..8, FlagRow::new(&[0]));
    writer.push(ours);
    writer.advance(&mut agent).unwrap();
    let flags = writer.copies.tokens(1).unwrap().flags;
    assert_eq!([0, 1, 2, 3].map(|it| flags.row_at(it).is_some()), [false, false, true, true]);
}

#[test]
fn a_stray_that_still_waits_is_compared_although_its_only_holder_is_lost() {
    assert_eq!(checked(b"left", b"gap left new"), 12);
    assert_eq!(checked(b"le", b"gap left new"), 12);
    assert_eq!(checked(b"left", b"gap lift new"), 4);
}

/// Two tokens of the second frame are acknowledged, and that is kept only for dumps. The scan has found `start` of it.
fn inside_a_kept_frame(start: &'static str) -> (Writer, Agent) {
    let (Writer { id, .. }, mut agent) = beside_a_stray(b"left");
    let view = &mut agent.resolved.view;
    view.sources.edit(ViewVersion(2))[0].acknowledged = 6;
    view.sources.edit(ViewVersion(2)).push(SourceEntry { end: Some(6), ..SourceEntry::new(0, 1..2) });
    let marks = view.marks.edit(ViewVersion(2));
    (marks.first_frame, marks.floor) = (1, Position(40));
    let label = Label::new(id.run, id.key(1), Incarnation(1), start.as_bytes());
    let finding = Finding { label, len: start.len(), nodes: vec![NodeId(0), NodeId(1)], copies: 2 };
    let found = (!start.is_empty()).then_some((1, finding)).into_iter().collect();
    let (mut writer, _) = Writer::new(id, 0, found, agent.view()).unwrap();
    writer.fetched.insert(1, Bytes::from(start).into());
    writer.advance(&mut agent).unwrap();
    assert_eq!(writer.extent, 6);
    (writer, agent)
}

/// The block of the second frame, once the caller has sent `tokens` from token `first` on.
fn sent_inside_a_kept_frame(start: &'static str, first: u64, tokens: &'static str) -> Result<Bytes, Failure> {
    let (mut writer, mut agent) = inside_a_kept_frame(start);
    // What it has adopted is stored.
    writer.copies.drop_before(2);
    writer.begin(first);
    writer.push(Bytes::from(tokens).into());
    writer.advance(&mut agent).map(|()| writer.copies.tokens(1).unwrap().bytes)
}

#[test]
fn a_source_that_goes_on_inside_a_kept_frame_keeps_its_start() {
    assert_eq!(sent_inside_a_kept_frame("le", 6, "ft"), Ok("left".into()));
    assert_eq!(sent_inside_a_kept_frame("le", 4, "left"), Ok("left".into()));
    assert_eq!(sent_inside_a_kept_frame("le", 4, "lift"), Err(Failure::Different { first: 4, end: 6 }));
}

#[test]
fn nothing_takes_the_place_of_a_start_that_only_absent_nodes_have() {
    for found in ["", "l"] {
        assert!(matches!(sent_inside_a_kept_frame(found, 6, "ft"), Err(Failure::Refused(_))));
        assert_eq!(sent_inside_a_kept_frame(found, 4, "lift"), Err(Failure::Released { end: 6 }));
    }
}

#[test]
fn a_fill_puts_no_zeros_over_the_start_of_a_kept_frame() {
    for (found, block) in [("le", Some("le\0\0".into())), ("", None)] {
        let (mut writer, mut agent) = inside_a_kept_frame(found);
        writer.fill(&mut agent, 8, 1 << 20);
        assert_eq!((writer.extent, writer.copies.tokens(1).map(|it| it.bytes)), (8, block));
    }
}
