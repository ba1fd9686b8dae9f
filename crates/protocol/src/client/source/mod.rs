//! Ingress: one source's slice of an input, from its first token to an acknowledgement.
//!
//! A position has one content for ever. Within an incarnation that is easy, as it writes each position once.
//! A new incarnation fences the old, scans the nodes and adopts what it finds before it writes anything.

mod ballots;
mod block;
mod choice;
mod copies;
mod draft;
mod filling;
mod flight;
mod gaps;
mod handover;
mod home_use;
mod lanes;
mod mark;
mod opening;
mod recovery_scan;
mod released;
mod renewal;
mod standby;
mod turn;
mod writer;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_graph::Rectangle;

pub use self::draft::Draft;
use self::filling::{Filling, Role};
use self::handover::Handover;
use self::mark::Mark;
use self::opening::Phase;
use self::turn::OwnTurn;
use self::writer::Writer;
use crate::agent::keep_alive::KeepAlive;
use crate::agent::{Agent, News};
use crate::client::Client;
use crate::failure::{Failure, check_run};
use crate::machine::ms;
use crate::model::block::{Key, Refusal};
use crate::model::content::Content;
use crate::model::frames::positions_around;
use crate::model::resolved_view::{Build, ResolvedView};
use crate::model::view::{HostId, RunId};
use crate::wire::report::{ClientReport, FlagsAhead, SourceReport};
use crate::{Link, Message, Packing, Right, Secret, Time, ViewVersion};

/// A source that a node has fenced waits this long for the view, in order to tell its caller why.
const FENCE_VIEW_TIMEOUT: Duration = ms(500);
/// A source that is held up tells so many nodes, on as many hosts as it can. An inventory poll may miss one host, and
/// another may be out of reach.
const WITNESSES: usize = 3;

/// What earlier incarnations left.
#[derive(Clone, Debug)]
pub struct Found {
    /// How many tokens exist. Those that the nodes still have may be sent again, with the same bytes.
    pub extent: u64,
    /// The tokens that exist beyond a gap, in order, and frame by frame.
    pub strays: Vec<Range<u64>>,
    /// The tokens that are zeros because the source was absent. Sending any of them is refused.
    pub filled: Vec<Range<u64>>,
    pub note: String,
    /// The last that any of them gave to [`Source::leave_handover`].
    pub handover: Option<Bytes>,
}

pub struct Source {
    agent: Agent,
    input: String,
    range: Option<Rectangle>,
    most_bytes: usize,
    packing: Packing,
    is_member: bool,
    host: Option<HostId>,
    run: RunId,
    secret: Secret,
    /// Whether it waits to be given a slice.
    is_standby: bool,
    /// Whether its caller begins after all that is acknowledged.
    is_resuming: bool,
    phase: Phase,
    /// The request for a renewal, when the next may be made, and the writer that the caller uses until it is over.
    renewal: Option<u64>,
    next_renewal: Time,
    predecessor: Option<Box<Writer>>,
    /// The version of the roster under which its jury was last found good enough.
    jury_kept_under: ViewVersion,
    mark: Mark,
    /// The token at which this incarnation has told the controller that it stops.
    left_at: Option<u64>,
    handover: Handover,
    turn: OwnTurn,
    role: Role,
    /// A fill that it ends goes on at least to this token.
    earliest_rejoin: u64,
    filling: Filling,
    /// When a node first said that a later incarnation has begun. The view will say whose that is.
    fenced_at: Option<Time>,
    keep_alive: KeepAlive,
    /// How many tokens its last report said were acknowledged.
    reported: u64,
    /// Whether its caller has tokens that it has not pushed yet.
    is_gathering: bool,
    /// It is `None` unless its tokens are flags that may be ahead of their samples.
    flags_ahead: Option<FlagsAhead>,
    /// Whether anything has happened that could let it go on.
    dirty: bool,
    failure: Option<Failure>,
}

impl Source {
    /// With no `range` it has whole tokens. It holds at most about `most_bytes` that are not acknowledged.
    pub fn new(
        run: RunId,
        input: &str,
        range: Option<Rectangle>,
        most_bytes: usize,
        build: Build,
        seed: u64,
        secret: Secret,
    ) -> Source {
        Source {
            agent: Agent::new(build, seed),
            input: input.into(),
            range,
            most_bytes,
            packing: Packing::default(),
            is_member: false,
            host: None,
            run,
            secret,
            is_standby: false,
            is_resuming: false,
            phase: Phase::Opening(None),
            renewal: None,
            next_renewal: Time::ZERO,
            predecessor: None,
            jury_kept_under: ViewVersion(0),
            mark: Mark::Done,
            left_at: None,
            handover: Handover::default(),
            turn: OwnTurn::default(),
            role: Role::Real,
            earliest_rejoin: 0,
            filling: Filling::Undecided,
            fenced_at: None,
            keep_alive: KeepAlive::default(),
            reported: 0,
            is_gathering: false,
            flags_ahead: None,
            dirty: true,
            failure: None,
        }
    }

    /// One that writes zeros for an absent source, as far as the others have got, until it is fenced.
    /// It takes no tokens.
    pub fn filler(
        run: RunId,
        input: &str,
        range: Rectangle,
        most_bytes: usize,
        build: Build,
        seed: u64,
        secret: Secret,
    ) -> Source {
        Source { role: Role::Filler, ..Source::new(run, input, Some(range), most_bytes, build, seed, secret) }
    }

    /// Makes it one that takes tokens on behalf of an absent source, before a filler begins. The source stays absent.
    /// It fails if a fill is open already.
    pub fn standing_in(self) -> Source {
        Source { role: Role::StandIn, ..self }
    }

    /// Makes it one whose caller repeats no acknowledged token. It then opens as quickly behind any backlog. If the caller
    /// does go back, those tokens may be refused as [`Failure::Released`].
    pub fn resuming(self) -> Source {
        Source { is_resuming: true, ..self }
    }

    pub fn with_earliest_rejoin(self, earliest_rejoin: u64) -> Source {
        Source { earliest_rejoin, ..self }
    }

    pub fn with_packing(self, packing: Packing) -> Source {
        Source { packing, ..self }
    }

    /// Says which right it has. A member is trusted, which spares it some work.
    pub fn with_right(self, right: Right) -> Source {
        Source { is_member: right == Right::Member, ..self }
    }

    /// Says which host it runs on. Without this it has no home.
    pub fn with_host(self, host: &str) -> Source {
        Source { host: Some(HostId::of(host)), ..self }
    }

    /// Whether a node runs on the same machine.
    pub fn is_beside(&self, node: NodeId) -> bool {
        self.host.is_some_and(|host| self.agent.resolved.homes.on(host).contains(&node))
    }

    pub fn resolved(&self) -> &ResolvedView {
        &self.agent.resolved
    }

    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    fn writer(&self) -> Option<&Writer> {
        if let Phase::Writing(writer) = &self.phase { Some(writer) } else { self.predecessor.as_deref() }
    }

    fn writer_mut(&mut self) -> &mut Writer {
        self.dirty = true;
        match &mut self.phase {
            Phase::Writing(writer) => writer,
            _ => self.predecessor.as_mut().expect("a source is used only after `found`"),
        }
    }

    /// `None` until the source may be used.
    pub fn found(&self) -> Option<Found> {
        let writer =
            self.writer().filter(|_| self.filling == Filling::Done && self.turn.note_scan.is_none())?;
        let entry = self.agent.view().sources.get(writer.id.source)?;
        let (note, filled) = (entry.note.clone(), entry.fills.ranges().collect());
        Some(Found {
            extent: writer.extent,
            strays: writer.strays(),
            filled,
            note,
            handover: self.handover.found(),
        })
    }

    /// The bytes of the stray that begins at `token`, until the caller has passed it.
    pub fn stray(&self, token: u64) -> Option<Bytes> {
        Some(self.writer()?.released.stray(token)?.bytes.clone())
    }

    /// Gives up on the requests that have no reply. Returns whether the outcome of any is unknown.
    pub fn withdraw_requests(&mut self) -> bool {
        self.agent.withdraw_all()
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
        } else if token < self.turn.start {
            let why =
                format!("cannot begin at token {token}: this source's turn begins at {}", self.turn.start);
            self.failure = Some(Failure::Refused(why));
        }
    }

    /// Leaves out whichever tokens before `token` the nodes have released by the time that they are pushed. Without
    /// this, they end the source with [`Failure::Released`]. It is for a caller that knows them to be in the stream.
    pub fn skip_released_before(&mut self, token: u64) {
        self.writer_mut().released.skip_before(token);
    }

    pub fn has_room(&self) -> bool {
        self.has_room_within(self.most_bytes)
    }

    /// The same, for a caller that sets the bound anew each time.
    pub fn has_room_within(&self, most_bytes: usize) -> bool {
        let end = self.end_of_turn().unwrap_or(u64::MAX);
        let has_room = |writer: &Writer| writer.cursor < end && writer.has_room(most_bytes);
        self.filling == Filling::Done && self.writer().is_some_and(has_room)
    }

    /// The tokens to the end of the current frame. Pushing exactly a frame saves a copy.
    pub fn frame_rest(&self) -> u64 {
        self.writer().map_or(0, Writer::frame_rest)
    }

    /// Whether nothing of the current frame is waiting for the rest.
    pub fn is_between_frames(&self) -> bool {
        self.writer().is_some_and(Writer::is_between_frames)
    }

    /// Tokens that an earlier incarnation left keep the flags that it gave them.
    pub fn push(&mut self, tokens: impl Into<Content>) {
        self.writer_mut().push(tokens.into());
    }

    /// The same, with the heavy work done already. That is wasted unless the tokens are a whole frame.
    pub fn push_draft(&mut self, draft: Draft) {
        self.writer_mut().push_draft(draft);
    }

    /// Says whether the caller holds tokens that it will soon push. A source that does is not absent.
    pub fn set_gathering(&mut self, is_gathering: bool) {
        self.is_gathering = is_gathering;
    }

    /// A caller whose flags may be ahead of their samples says this first, and again after each change of the sources.
    pub fn set_flags_ahead(&mut self, flags_ahead: FlagsAhead) {
        self.flags_ahead = Some(flags_ahead);
    }

    /// Sends the frame that has been begun, so that it too will be acknowledged.
    pub fn flush(&mut self) {
        self.writer_mut().flush();
    }

    /// Every token before this is synced on two nodes, with the bytes that were pushed for it.
    pub fn acknowledged(&self) -> u64 {
        let own = self.writer().map_or(0, |writer| writer.replicated.min(writer.checked));
        self.turn.preceded.unwrap_or(own).min(self.end_of_turn().unwrap_or(u64::MAX))
    }

    /// Once all is acknowledged, leaves `note` for the next incarnation, and with `end` ends the stream.
    pub fn mark(&mut self, note: String, end: bool) {
        self.flush();
        self.mark = Mark::Wanted { note, end, is_last: false };
    }

    /// The same, for a source that stops while the stream stays open. Its successor then knows that it has missed nothing,
    /// whichever disks are lost. If this source does go on, it first becomes a new incarnation.
    pub fn leave(&mut self, note: String) {
        self.flush();
        self.mark = Mark::Wanted { note, end: false, is_last: true };
    }

    /// Leaves `note` without waiting for what has been pushed. It returns false, and does nothing, during another mark.
    pub fn amend_note(&mut self, note: &str) -> bool {
        let is_free = self.marked();
        if is_free {
            (self.mark, self.dirty) = (Mark::Amending(note.into()), true);
        }
        is_free
    }

    /// Leaves a note with the nodes, for all later incarnations. It replaces any earlier one, must not be empty, and
    /// needs no controller.
    pub fn leave_handover(&mut self, note: Bytes) {
        self.handover.leave(note);
        self.dirty = true;
    }

    /// Whether the last such note is synced on two nodes.
    pub fn is_handed_over(&self) -> bool {
        self.handover.is_safe(&self.agent)
    }

    pub fn marked(&self) -> bool {
        matches!(self.mark, Mark::Done)
    }

    /// Whether it is at work, and so not absent. But once the next token of a sparse input lies beyond the limit, the
    /// leader takes this to mean that the stream has got there, and fills the others up to it. So it must be sending then.
    fn is_busy(&self) -> bool {
        let is_out_of_reach = |writer: &Writer| {
            let (owed, shown) = positions_around(&writer.id.graph, writer.id.input, writer.replicated);
            owed >= self.agent.view().marks.limit.0 && owed.saturating_sub(shown) >= writer.id.graph.frame
        };
        let is_at_work = self.filling != Filling::Done
            || self.is_gathering
            || !self.marked()
            || self.predecessor.is_some();
        self.writer().is_some_and(Writer::is_sending)
            || (is_at_work && !self.writer().is_some_and(is_out_of_reach))
    }

    /// The leader may not hear us, and asks the nodes before it has zeros recorded in our place.
    fn tell_witnesses(&mut self, report: &SourceReport) {
        let (view, peers) = (self.agent.view(), &self.agent.peers);
        let input = view.sources.get(report.source).map(|entry| entry.input);
        if view.run.as_ref().and_then(|run| *run.fill_after.get(input?)?).is_none() {
            return;
        }
        let is_heard = |&node: &NodeId| !peers.is_lost(node) && !peers.is_silent(node);
        let (have, mut nodes) = (view.head(), Vec::from_iter(view.roster.alive().filter(is_heard)));
        let first = report.source * WITNESSES % nodes.len().max(1);
        nodes.rotate_left(first);
        view.roster.interleave_hosts(&mut nodes);
        for node in nodes.into_iter().take(WITNESSES) {
            // One that is out of reach must be found silent, so that another takes its place.
            self.agent.watch(node);
            self.agent.send(
                Link::Node(node),
                Message::Watch {
                    have,
                    heard: None,
                    is_checking: false,
                    report: ClientReport::Source(report.clone()),
                },
            );
        }
    }

    fn advance(&mut self) -> Result<(), Failure> {
        let Some(run) = check_run(&self.agent, self.run)?.filter(|_| !self.is_standby) else { return Ok(()) };
        self.take_over(run)?;
        self.scan_for_note();
        if self.renewal.is_none()
            && self.fenced_at.is_some_and(|since| self.agent.now > since + FENCE_VIEW_TIMEOUT)
        {
            return Err(Failure::Fenced);
        }
        if self.left_at.is_some() {
            return self.come_back();
        }
        let (agent, Phase::Writing(writer)) = (&mut self.agent, &mut self.phase) else { return Ok(()) };
        if self.turn.is_outdated {
            return Ok(());
        }
        self.handover.send(agent, &writer.id, self.turn.until().is_some());
        if let Some(end) = agent.view().sources[writer.id.source].end.filter(|&end| writer.cursor > end) {
            return Err(Failure::Refused(format!("the stream was closed after {end} tokens")));
        }
        writer.advance(agent)?;
        if writer.cannot_adopt(agent.now) && !writer.has_adopted && self.renewal.is_none() {
            // Only a new incarnation can take back what this one has found.
            self.renew(true);
            return Ok(());
        }
        if self.renewal.is_none() {
            self.settle_fills()?;
            self.leave_mark()?;
            self.consider_renewal();
        }
        self.report_drained();
        Ok(())
    }
}

impl Client for Source {
    fn agent(&self) -> &Agent {
        &self.agent
    }

    fn agent_mut(&mut self) -> &mut Agent {
        &mut self.agent
    }

    fn apply_events(&mut self) {
        self.dirty = true;
        while let Some(news) = self.agent.news.pop_front() {
            match (news, &mut self.phase) {
                (News::Lost(node), Phase::Writing(writer)) => writer.copies.lost(node),
                (News::Silent(node), Phase::Writing(writer)) => writer.copies.fell_silent(node),
                (News::View(old), Phase::Writing(writer))
                    if self.agent.view().may_have_lost_copies_since(&old) =>
                {
                    writer.restore_open_frame()
                }
                _ => {}
            }
        }
    }

    fn hear(&mut self, node: NodeId, message: Message, body: Bytes) {
        match (message, &mut self.phase) {
            (Message::Scanned { handover, incarnation, page, receipt, first_frame }, phase)
                if phase.identity().is_some_and(|id| id.incarnation == incarnation) =>
            {
                let scan = if let Phase::Scanning(_, scan) = phase {
                    Some(scan)
                } else {
                    self.turn.note_scan.as_mut()
                };
                let Some(scan) = scan else { return };
                scan.answer(node, receipt, page, first_frame);
                handover.into_iter().for_each(|label| self.handover.find(label, body.clone()));
            }
            (Message::Stored { label, receipt }, _) if matches!(label.key, Key::Handover { .. }) => {
                self.handover.stored(label, receipt.receipt.holder)
            }
            (Message::Stored { label, receipt }, Phase::Writing(writer)) => {
                match label.incarnation > writer.id.incarnation {
                    true => _ = self.fenced_at.get_or_insert(self.agent.now),
                    false => writer.copies.stored(&self.agent, node, label, receipt),
                }
            }
            (Message::Vouched { head, receipt }, Phase::Writing(writer)) => {
                writer.copies.vouched(&mut self.agent, head, receipt)
            }
            (Message::Voted { label, vote }, Phase::Writing(writer)) => {
                writer.copies.ballots.count(self.agent.now, node, label, vote)
            }
            (Message::Relayed { label, receipt }, Phase::Writing(writer)) => {
                writer.copies.relayed(&mut self.agent, node, label, receipt)
            }
            (Message::Grant { label }, Phase::Writing(writer)) => {
                writer.copies.granted(&mut self.agent, node, label)
            }
            (Message::Refused { label, why }, Phase::Writing(writer)) => match (why, label.key) {
                _ if label.incarnation != writer.id.incarnation => {}
                (Refusal::Fenced, _) => _ = self.fenced_at.get_or_insert(self.agent.now),
                (Refusal::Different, Key::Input { frame, .. }) => {
                    let Range { start: first, end } = writer.id.tokens(frame);
                    self.failure = Some(Failure::Different { first, end });
                }
                (Refusal::NoCopy, Key::Input { frame, .. }) => {
                    writer.adopt_again(self.agent.now, frame, label);
                    writer.copies.refused(&mut self.agent, node, label, why);
                }
                _ => writer.copies.refused(&mut self.agent, node, label, why),
            },
            (Message::Missing { key: Key::Input { frame, .. } }, Phase::Writing(writer)) => {
                writer.missing(self.agent.now, frame)
            }
            (Message::Fetched(item), Phase::Writing(writer)) => {
                if let Key::Input { frame, .. } = item.label.key {
                    writer.fetched(&self.agent.resolved, frame, item, body);
                }
            }
            _ => {}
        }
    }

    fn hear_leader(&mut self, message: Message) {
        if let Message::AskToYield { earliest_frame } = message {
            self.turn.asked = Some(earliest_frame);
        }
    }

    fn watch(&mut self) {
        if let Phase::Writing(writer) = &mut self.phase {
            writer.copies.tick(&mut self.agent);
        }
        // Only the first round is quick, so it must not be spent before the nodes are known.
        let has_view = self.agent.resolved.run.is_some();
        if (self.is_standby && has_view) || matches!(self.phase, Phase::Writing(_)) {
            self.keep_alive.tick(&mut self.agent, |agent| agent.view().roster.serving().collect());
        }
    }

    fn report(&mut self) -> ClientReport {
        let Some(id) = self.phase.identity().filter(|_| self.failure.is_none()) else {
            return ClientReport::Nothing;
        };
        let report = SourceReport {
            run: id.run,
            source: id.source,
            incarnation: id.incarnation,
            secret: id.secret,
            acknowledged: self.writer().map_or(0, |writer| writer.replicated),
            is_busy: self.is_busy(),
            next_frame: self.writer().map_or(0, |writer| writer.copies.next_frame()),
            sent: self.writer().map(|writer| writer.checked.max(writer.extent)),
            is_movable: self.turn.is_movable,
            stored_frames: self.stored_frames(),
            flags_ahead: self
                .flags_ahead
                .unwrap_or(FlagsAhead { as_of: self.agent.view().sources.changed, until: 0 }),
        };
        if std::mem::replace(&mut self.reported, report.acknowledged) == report.acknowledged && report.is_busy
        {
            self.tell_witnesses(&report);
        }
        ClientReport::Source(report)
    }

    /// A cluster of one host has no homes.
    fn has_home(&self, node: NodeId) -> bool {
        let roster = &self.agent.view().roster;
        self.is_beside(node) && roster.iter().any(|(other, _)| !roster.share_a_host(node, other))
    }

    fn act(&mut self) {
        if std::mem::take(&mut self.dirty) && self.failure.is_none() {
            self.failure = self.advance().err();
        }
    }
}
