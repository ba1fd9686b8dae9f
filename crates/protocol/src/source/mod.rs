//! Ingress: one source's slice of an input, from its first token to an acknowledgement.
//!
//! A position has one content for ever. Within an incarnation that is easy, as it writes each position once.
//! A new incarnation fences the old, surveys the nodes and adopts what it finds before it writes anything.

mod copies;
mod draft;
mod load;
mod strain;
mod survey;
mod writer;

use std::ops::Range;

use bytes::Bytes;
use retune_compiler::NodeId;

pub use self::draft::Draft;
use self::survey::Survey;
use self::writer::{Identity, Writer};
use crate::block::{Key, Refusal};
use crate::client::Client;
use crate::failure::{Failure, check_run, find_endpoint};
use crate::frames::{input_width, source_token_bytes};
use crate::outlook::{Build, Outlook};
use crate::report::{ClientReport, SourceReport};
use crate::request::{Reply, Request};
use crate::rounds::Rounds;
use crate::uplink::{News, Uplink};
use crate::view::RunId;
use crate::{Message, Packing};

/// What earlier incarnations left.
#[derive(Clone, Debug)]
pub struct Found {
    /// How many tokens exist. Sending any of them again is harmless, if the bytes are the same.
    pub extent: u64,
    /// The tokens that exist beyond a gap, in order, and frame by frame.
    pub strays: Vec<Range<u64>>,
    pub note: String,
}

pub struct Source {
    up: Uplink,
    input: String,
    range: Option<Range<usize>>,
    most_bytes: usize,
    packing: Packing,
    run: Option<RunId>,
    phase: Phase,
    mark: Mark,
    rounds: Rounds,
    /// Whether anything has happened that could let it go on.
    stirred: bool,
    failure: Option<Failure>,
}

enum Phase {
    Opening(Option<u64>),
    Surveying(Identity, Survey),
    Adopting(u64, Box<Writer>),
    Writing(Box<Writer>),
}

enum Mark {
    Done,
    Wanted {
        note: String,
        end: bool,
    },
    Requested(u64),
    /// It is about to be refused. Output waits for every source, so it first says that it got as far as the end.
    Parting,
}

impl Source {
    /// `range` is along the input's first axis. It holds at most about `most_bytes` that are not acknowledged.
    pub fn new(
        input: &str,
        range: Option<Range<usize>>,
        most_bytes: usize,
        build: Build,
        seed: u64,
    ) -> Source {
        Source {
            up: Uplink::new(build, seed),
            input: input.into(),
            range,
            most_bytes,
            packing: Packing::default(),
            run: None,
            phase: Phase::Opening(None),
            mark: Mark::Done,
            rounds: Rounds::default(),
            stirred: true,
            failure: None,
        }
    }

    pub fn with_packing(self, packing: Packing) -> Source {
        Source { packing, ..self }
    }

    pub fn outlook(&self) -> &Outlook {
        &self.up.outlook
    }

    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    fn writer(&self) -> Option<&Writer> {
        if let Phase::Writing(writer) = &self.phase { Some(writer) } else { None }
    }

    fn writer_mut(&mut self) -> &mut Writer {
        self.stirred = true;
        let Phase::Writing(writer) = &mut self.phase else { panic!("a source is used only after `found`") };
        writer
    }

    /// `None` until the source may be used.
    pub fn found(&self) -> Option<Found> {
        let writer = self.writer().filter(|writer| writer.has_adopted)?;
        let note =
            self.up.view().sources.get(writer.id.source).map_or(String::new(), |entry| entry.note.clone());
        Some(Found { extent: writer.extent, strays: writer.strays(), note })
    }

    /// Says which token the first `push` starts with. Without this it is token zero.
    pub fn begin(&mut self, token: u64) {
        let writer = self.writer_mut();
        let extent = writer.extent;
        writer.begin(token.min(extent));
        if token > extent {
            let why =
                format!("cannot begin at token {token}: the stream has only {extent}, and may have no gaps");
            self.failure = Some(Failure::Refused(why));
        }
    }

    pub fn has_room(&self) -> bool {
        self.writer().is_some_and(|writer| writer.has_adopted && writer.unsettled_bytes() < self.most_bytes)
    }

    /// The tokens to the end of the current frame. Pushing exactly a frame saves a copy.
    pub fn frame_rest(&self) -> u64 {
        self.writer().map_or(0, Writer::frame_rest)
    }

    /// Whether nothing of the current frame is waiting for the rest.
    pub fn is_between_frames(&self) -> bool {
        self.writer().is_some_and(Writer::is_between_frames)
    }

    pub fn push(&mut self, tokens: Bytes) {
        self.writer_mut().push(tokens);
    }

    /// The same, with the heavy work done already. That is wasted unless the tokens are a whole frame.
    pub fn push_draft(&mut self, draft: Draft) {
        self.writer_mut().push_draft(draft);
    }

    /// Sends the frame that has been begun, so that it too will be acknowledged.
    pub fn flush(&mut self) {
        self.writer_mut().flush();
    }

    /// Every token before this is synced on two nodes, with the bytes that were pushed for it.
    pub fn acknowledged(&self) -> u64 {
        self.writer().map_or(0, |writer| writer.settled.min(writer.checked))
    }

    /// Once all is acknowledged, leaves `note` for the next incarnation, and with `end` ends the stream.
    pub fn mark(&mut self, note: String, end: bool) {
        self.flush();
        self.mark = Mark::Wanted { note, end };
    }

    pub fn marked(&self) -> bool {
        matches!(self.mark, Mark::Done)
    }

    fn advance(&mut self) -> Result<(), Failure> {
        let Some(run) = check_run(&self.up, &mut self.run)? else { return Ok(()) };
        let up = &mut self.up;
        let graph = up.outlook.run.as_ref().expect("the run was checked").graph.clone();
        let reply = |up: &mut Uplink, id| up.reply(id).transpose().map_err(Failure::Refused);
        if let Phase::Opening(request) = &mut self.phase {
            let input = find_endpoint("input", &graph.inputs, &self.input)?;
            let (range, nonce) =
                (self.range.clone().unwrap_or(0..input_width(&graph, input)), up.dice.roll());
            let id = *request.get_or_insert_with(|| up.request(Request::Open { run, input, range, nonce }));
            let Some(Reply::Opened { source, incarnation }) = reply(up, id)? else { return Ok(()) };
            let unknown =
                || Failure::Refused("the controller opened a source that is not in its view".into());
            let token_bytes = source_token_bytes(&graph, up.view().sources.get(source).ok_or_else(unknown)?);
            let id = Identity { run, graph, input, source, incarnation, token_bytes, packing: self.packing };
            self.phase = Phase::Surveying(id, Survey::default());
        }
        let id = match &self.phase {
            Phase::Opening(_) => return Ok(()),
            Phase::Surveying(id, _) => id,
            Phase::Adopting(_, writer) | Phase::Writing(writer) => &writer.id,
        };
        let (source, incarnation) = (id.source, id.incarnation);
        let entry = &up.view().sources[source];
        let (is_first, end) = (entry.adoptions.is_empty(), entry.end);
        if entry.incarnation != incarnation {
            return Err(Failure::Fenced);
        }
        if let Phase::Surveying(id, survey) = &mut self.phase {
            let found = if is_first {
                Some(Default::default())
            } else {
                survey.advance(up, run, source, incarnation)
            };
            // A node that trimmed a frame says nothing of it, so our floor must be as new as theirs.
            let is_current = up.view().marks.first_frame >= survey.first_frame;
            let Some(found) = found.filter(|_| is_current) else { return Ok(()) };
            let (writer, from) = Writer::new(id.clone(), found, up.view())?;
            self.phase = Phase::Adopting(
                up.request(Request::Adopt { run, source, incarnation, from }),
                Box::new(writer),
            );
        }
        if let Phase::Adopting(request, _) = self.phase
            && reply(up, request)?.is_some()
            && let Phase::Adopting(_, writer) = std::mem::replace(&mut self.phase, Phase::Opening(None))
        {
            self.phase = Phase::Writing(writer);
        }
        let Phase::Writing(writer) = &mut self.phase else { return Ok(()) };
        if let Some(end) = end.filter(|&end| writer.cursor > end) {
            return Err(Failure::Refused(format!("the stream was closed after {end} tokens")));
        }
        writer.advance(up)?;
        if writer.cannot_adopt(up.now) {
            // Only a new incarnation can take back what this one has found.
            self.phase = Phase::Opening(None);
            return Ok(());
        }
        let marks = &up.view().marks;
        let is_at_limit = writer.settled >= writer.id.graph.input_before(writer.id.input, marks.limit);
        if let Some(fault) = marks.fault.as_ref().filter(|_| is_at_limit) {
            return Err(Failure::Halted(fault.clone()));
        }
        // The limit follows the floor, which may never pass the end.
        let end = up.view().input_end(writer.id.input);
        let is_cut_short = is_at_limit && (end..writer.cursor).contains(&writer.settled);
        let entry = &up.view().sources[source];
        if is_cut_short && entry.acknowledged >= end {
            return Err(Failure::Ended { end });
        }
        match &self.mark {
            Mark::Done | Mark::Wanted { .. } if is_cut_short => {
                let note = entry.note.clone();
                up.request(Request::Mark { run, source, incarnation, acknowledged: end, note, end: false });
                self.mark = Mark::Parting;
            }
            Mark::Wanted { note, end }
                if writer.checked == writer.cursor && writer.settled >= writer.cursor.max(writer.extent) =>
            {
                let (acknowledged, note, end) = (writer.settled, note.clone(), *end);
                self.mark = Mark::Requested(up.request(Request::Mark {
                    run,
                    source,
                    incarnation,
                    acknowledged,
                    note,
                    end,
                }));
            }
            &Mark::Requested(id) if reply(up, id)?.is_some() => {
                (self.mark, self.stirred) = (Mark::Done, is_cut_short)
            }
            _ => {}
        }
        Ok(())
    }
}

impl Client for Source {
    fn up(&self) -> &Uplink {
        &self.up
    }

    fn up_mut(&mut self) -> &mut Uplink {
        &mut self.up
    }

    fn digest(&mut self) {
        self.stirred = true;
        while let Some(news) = self.up.news.pop_front() {
            if let (News::Lost(node), Phase::Writing(writer)) = (news, &mut self.phase) {
                writer.copies.lost(node);
            }
        }
    }

    fn hear(&mut self, node: NodeId, message: Message, body: Bytes) {
        match (message, &mut self.phase) {
            (
                Message::Surveyed { incarnation, items, writing, damaged, receipt, first_frame },
                Phase::Surveying(id, survey),
            ) if incarnation == id.incarnation => {
                survey.answer(node, receipt, [items, writing, damaged], first_frame);
            }
            (Message::Stored { label, receipt }, Phase::Writing(writer)) => {
                match label.incarnation > writer.id.incarnation {
                    true => self.failure = Some(Failure::Fenced),
                    false => writer.copies.stored(self.up.now, node, label, receipt),
                }
            }
            (Message::Forwarded { label, to, receipt }, Phase::Writing(writer)) => {
                writer.copies.forwarded(node, to, label, receipt);
            }
            (Message::Refused { label, why }, Phase::Writing(writer)) => match (why, label.key) {
                _ if label.incarnation != writer.id.incarnation => {}
                (Refusal::Fenced, _) => self.failure = Some(Failure::Fenced),
                (Refusal::Different, Key::Input { frame, .. }) => {
                    let Range { start: first, end } = writer.id.tokens(frame);
                    self.failure = Some(Failure::Different { first, end });
                }
                _ => writer.copies.refused(self.up.now, node, label),
            },
            (Message::Fetched(item), Phase::Writing(writer)) => {
                if let Key::Input { frame, .. } = item.label.key {
                    writer.fetched(frame, item.label, body);
                }
            }
            _ => {}
        }
    }

    fn watch(&mut self) {
        if let Phase::Writing(writer) = &mut self.phase {
            writer.copies.watch(&mut self.up);
            self.rounds.tick(&mut self.up, |up| up.view().roster.serving().collect());
        }
    }

    fn report(&mut self) -> ClientReport {
        let (Phase::Writing(writer), None) = (&mut self.phase, &self.failure) else {
            return ClientReport::Nothing;
        };
        ClientReport::Source(SourceReport {
            run: writer.id.run,
            source: writer.id.source,
            incarnation: writer.id.incarnation,
            acknowledged: writer.settled,
            next_frame: writer.copies.next_frame,
            puts: writer.copies.take_usage(),
            silent: self.up.peers.accused(self.up.now),
        })
    }

    fn act(&mut self) {
        if std::mem::take(&mut self.stirred) && self.failure.is_none() {
            self.failure = self.advance().err();
        }
    }
}
