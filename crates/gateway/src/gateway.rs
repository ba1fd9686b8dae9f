//! The state machine's events and effects, and its changes of role.

mod readings;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::asked::Asked;
use crate::ending::Ending;
use crate::intake::Intake;
use crate::mark::Mark;
use crate::origin::UnknownOrigin;
use crate::stamp::Sighting;
use crate::takeover::{Observation, Takeover};
use crate::turn::{MOVE_LEAD, Turn};
use crate::window::Window;
use crate::wraps::{Anchor, Wraps};
use crate::{
    Cause, Closed, Copies, Loan, Misfit, Piece, Progress, Reply, Report, Salvaged, Settings, Summary, Supply,
};

/// How long a standby that is told to stop stays for the cluster to get its samples, which the active gateway may lack.
const STANDBY_LINGER: Duration = Duration::from_secs(10);

/// What the caller is to do with the slice's sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Nothing: another gateway has them.
    Standby,
    /// Open them. Then call [`Gateway::handle_opened`], or [`Gateway::handle_deposed`] if that fails.
    TakingOver,
    /// Send what [`Gateway::poll_closed`] returns.
    Active,
    /// All that was sent is acknowledged. Close the sources if `closes_stream`, and call [`Gateway::salvage_all`].
    Finished { closes_stream: bool },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Standby,
    TakingOver,
    /// The source has been given all before `next`, by this gateway or by a predecessor.
    Active {
        next: u64,
    },
}

/// One gateway of one slice of the array. All times are since one fixed moment, and include pauses of the process.
///
/// Events enter through `handle_*`, and effects leave through `poll_*` and [`phase`](Self::phase). The caller:
///
/// 1. exchanges a [`report`](Self::report) for a reply before the first piece, and then every
///    [`REPORT_INTERVAL`](crate::REPORT_INTERVAL);
/// 2. passes on each packet, and calls [`handle_time`](Self::handle_time) after each batch and when idle;
/// 3. sends each peer a [`summary`](Self::summary) at the same interval, and once more before it exits;
/// 4. empties [`poll_salvage`](Self::poll_salvage) and then [`poll_acquittal`](Self::poll_acquittal), and looks at the
///    phase, after any event.
pub struct Gateway {
    settings: Settings,
    window: Window,
    intake: Intake,
    /// For each lane, who sent the last piece that could get in, unless that has been taken back.
    last_senders: Vec<Option<SocketAddr>>,
    wraps: Wraps,
    unknown_origin: Option<UnknownOrigin>,
    /// The position that the array has passed. Holes become zeros when it is due.
    mark: Mark,
    /// It is `None` while the slice has no other gateway.
    asked: Option<Asked>,
    /// The position that the controller says is acknowledged. A standby releases it only when it is due, which gives
    /// the active gateway time to say what was real.
    stored: Mark,
    /// The end of what predecessors had stored when it last became active. Their gaps must be closed.
    adopted: u64,
    role: Role,
    turn: Option<Turn>,
    /// Where its successor begins. It is `u64::MAX` while there is none.
    end_of_turn: u64,
    takeover: Takeover,
    ending: Ending,
    /// Whether the controller says that the stream has been closed.
    has_stream_ended: bool,
    /// The time up to which all packets have been handled.
    now: Duration,
}

impl Gateway {
    /// A standby that takes samples from position `first` on, which must begin a stretch.
    pub fn new(settings: Settings, first: u64) -> Gateway {
        assert!(settings.frame.is_multiple_of(settings.stretch) && first.is_multiple_of(settings.stretch));
        assert!(settings.stretch.is_multiple_of(settings.alignment));
        assert!(settings.tiling.order().is_none_or(|it| it.samples as u64 == settings.alignment));
        Gateway {
            window: Window::new(settings.clone(), first),
            intake: Intake::new(settings.clone(), first),
            last_senders: vec![None; settings.lanes()],
            wraps: Wraps::new(settings.clone()),
            unknown_origin: None,
            mark: Mark::new(settings.wait, first),
            stored: Mark::new(2 * settings.tolerance(), first),
            asked: None,
            adopted: 0,
            role: Role::Standby,
            turn: None,
            end_of_turn: u64::MAX,
            takeover: Takeover::new(settings.wait),
            ending: Ending::new(&settings),
            has_stream_ended: false,
            now: Duration::ZERO,
            settings,
        }
    }

    /// Places, queues or salvages a packet's samples, and returns their lane. The caller must salvage a misfit, since
    /// only it has the packet.
    pub fn handle_piece(&mut self, piece: Piece) -> Result<usize, Misfit> {
        let Piece { arrival, offset, .. } = piece;
        let settings = &self.settings;
        let bearings = self.intake.bearings(arrival, self.window.placed(), self.window.floor());
        let (timestamp, mut expected) = (self.wraps.resolve(&piece, bearings)?, bearings.expected);
        if bearings.clock.is_none() && self.wraps.is_on_time(arrival, timestamp) {
            expected = expected.max(timestamp.saturating_sub(settings.origin) / settings.step);
        }
        let span = piece.locate(settings, timestamp, expected).inspect_err(|_| {
            // A sender of this observation may end it, even if it sends for another slice of a multicast group.
            let position = timestamp.checked_sub(settings.origin).map(|it| it / settings.step);
            if position.is_some_and(|it| it.abs_diff(expected) <= settings.longest_gap) {
                self.ending.hear_samples(arrival, piece.sender);
            }
        })?;
        if let Some(origin) = &mut self.unknown_origin {
            if !origin.is_shown_by(settings, &piece, timestamp) {
                return origin.hold_or_refuse(settings, piece).map(|()| span.lane);
            }
            self.handle_origin_shown();
            return self.handle_piece(piece);
        }
        if span.bytes.len() < piece.bytes.len() {
            let bytes = Bytes::copy_from_slice(&piece.bytes[..piece.bytes.len() - span.bytes.len()]);
            self.window.push_salvage(Salvaged {
                cause: Cause::Late,
                case: None,
                timestamp,
                lane: span.lane,
                offset,
                bytes,
            });
        }
        if !span.bytes.is_empty() {
            let is_last_of_heap = offset + piece.bytes.len() == piece.heap_bytes;
            let end = span.range().end / settings.cell_bytes();
            let rest_of_heap = (piece.heap_bytes - offset - piece.bytes.len()) as u64;
            let heap_end = span.range().end.saturating_add(rest_of_heap) / settings.cell_bytes();
            let heap_start =
                span.range().end.saturating_sub((offset + piece.bytes.len()) as u64) / settings.cell_bytes();
            let seen = Sighting { arrival, end };
            let stamp = self.intake.stamp(span.lane, seen, [heap_start, heap_end], is_last_of_heap);
            // A sender that is this far behind belongs to another observation, and may not end ours.
            if self.window.placed().max(self.window.floor()).saturating_sub(end) <= settings.longest_gap {
                self.ending.hear_samples(arrival, piece.sender);
            }
            if piece.is_layout_known {
                let last_sender = &mut self.last_senders[span.lane];
                // Only the window can say whose samples count, so it must have the other sender's.
                if last_sender.is_some_and(|it| it != piece.sender) {
                    self.intake.admit_first_votes(&mut self.window, self.now);
                }
                if last_sender.is_none_or(|it| it == piece.sender) || !self.window.excludes(span) {
                    *last_sender = Some(piece.sender);
                }
                self.intake.admit(&mut self.window, self.now, stamp, span);
            } else {
                // It cannot wait for the rest of its heap, which might turn out to be early.
                let may_be_early = self.intake.clock().is_ahead(Sighting { end: heap_end, ..seen });
                let is_on_time = !stamp.is_behind && !may_be_early;
                self.window.salvage_span(Cause::Undescribed { is_on_time }, span);
            }
        }
        Ok(span.lane)
    }

    /// Takes the bytes in which the next pieces probably lie. Those pieces are not read now.
    /// Empty [`poll_copies`](Self::poll_copies) afterwards.
    pub fn handle_loan(&mut self, loan: Loan) {
        self.window.lend(loan);
    }

    /// Work for any thread, without the machine.
    pub fn poll_copies(&mut self) -> Option<Copies> {
        self.window.poll_copies()
    }

    /// Takes what is known of the senders' pace, which only ever chooses among the wraps of a timestamp.
    pub fn handle_anchor(&mut self, anchor: Anchor) {
        self.wraps.set_anchor(anchor);
    }

    /// Notes that nobody has stated the slice's origin. No heap is placed until something shows that it is zero.
    pub fn handle_unknown_origin(&mut self) {
        self.unknown_origin = Some(UnknownOrigin::new(self.window.floor()));
    }

    /// Notes that the senders are known to count from position zero.
    pub fn handle_origin_shown(&mut self) {
        for (piece, bytes) in self.unknown_origin.take().into_iter().flat_map(UnknownOrigin::into_held) {
            if self.handle_piece(Piece { bytes: &bytes, ..piece }).is_err() {
                self.salvage_unplaced(piece, bytes);
            }
        }
    }

    /// Whether it waits for something to show its origin.
    pub fn is_origin_unknown(&self) -> bool {
        self.unknown_origin.is_some()
    }

    /// Whether it has refused heaps for want of an origin, and has placed none.
    pub fn needs_origin(&self) -> bool {
        self.unknown_origin.as_ref().is_some_and(UnknownOrigin::has_refused)
    }

    /// Salvages the pieces that have waited in vain for the origin.
    fn expire_unplaced(&mut self, now: Duration) {
        let expired = self.unknown_origin.as_mut().map(|it| it.remove_expired(&self.settings, now));
        expired.into_iter().flatten().for_each(|(piece, bytes)| self.salvage_unplaced(piece, bytes));
    }

    fn salvage_unplaced(&mut self, Piece { timestamp, corner, offset, .. }: Piece, bytes: Box<[u8]>) {
        let lane = self.settings.tiling.lane_at(corner).expect("only pieces of the slice are held");
        let (cause, timestamp) = (Cause::Misread, timestamp.value);
        self.window.push_salvage(Salvaged {
            cause,
            case: None,
            timestamp,
            lane,
            offset,
            bytes: bytes.into(),
        });
    }

    /// How many seconds ago position zero was sampled, if the array clock is set and the controller answers.
    pub fn stream_age(&self, now: Duration) -> Option<f64> {
        let [position, _] = self.clock_reading(now).filter(|_| self.intake.is_leader_answering(now))?;
        Some(position as f64 / self.settings.sample_rate?)
    }

    /// The last sender whose samples a lane may hold.
    pub fn sender_of(&self, lane: usize) -> Option<SocketAddr> {
        self.last_senders[lane]
    }

    /// Takes back the pieces of a lane, as far as they have not been sent on.
    pub fn handle_misread(&mut self, lane: usize) {
        self.last_senders[lane] = None;
        self.intake.admit_first_votes(&mut self.window, self.now);
        self.window.salvage_misread(lane, None);
    }

    /// Takes back all pieces from a position on, since the program now reads them otherwise. Those that have been sent
    /// on go too, or they would be sent again by the next source.
    pub fn handle_misread_from(&mut self, position: u64) {
        self.intake.admit_first_votes(&mut self.window, self.now);
        (0..self.settings.lanes()).for_each(|lane| self.window.salvage_misread(lane, Some(position)));
    }

    /// Notes that a sender has said that its stream stops.
    pub fn handle_stop_heap(&mut self, arrival: Duration, sender: SocketAddr) {
        self.ending.hear_stop(arrival, sender);
    }

    /// Notes that some slice of the input has been closed at `end`. Once this slice has got there, that counts as a
    /// stop from all its senders. So call it again from time to time.
    pub fn handle_input_end(&mut self, end: u64) {
        let reached = self.mark.position().max(self.window.floor());
        if reached.next_multiple_of(self.settings.stretch) >= end {
            self.ending.hear_input_end();
        }
    }

    /// Lets time pass. Every packet that arrived before `now` must have been handled, or zeros could take its place.
    ///
    /// So pass the time before a read that emptied the socket, or else the arrival of the last packet that was read.
    pub fn handle_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.expire_unplaced(self.now);
        let (needs_origin, standby_end) = (self.needs_origin(), self.standby_end());
        let Gateway { now, ref mut intake, ref mut window, .. } = *self;
        intake.handle_time(window, now);
        self.stored.advance(now);
        self.mark.advance_up_to(now, self.asked.as_ref().map_or(u64::MAX, Asked::position));
        if let Some(end) = standby_end {
            window.release(end.min(if window.is_crowded() {
                self.stored.position()
            } else {
                self.stored.due()
            }));
        }
        if let Some(turn) = self.turn.as_ref().filter(|turn| window.floor() >= turn.edge) {
            window.acknowledge(turn.acknowledged);
        }
        if !self.ending.is_listening() {
            return;
        }
        // Zeros would bind the slice to an origin that is not known.
        if !needs_origin {
            // A reply may be newer than the packets that are still in the socket, and those must get their wait.
            let (passed, known_since) = intake.passed(now);
            self.mark.raise(known_since, passed);
        }
        let due = self.settings.sample_rate.map(|_| intake.clock().position(now + self.settings.tolerance()));
        let furthest = window.placed().min(due.unwrap_or(u64::MAX));
        if let Some(mut cut) = self.ending.advance(now, furthest, standby_end.is_none()) {
            if self.ending.closes_stream() && !intake.clock().is_set() {
                intake.believe_all(window, now);
                cut = window.placed();
            }
            self.mark.rest_at(cut);
            self.mark.raise(now, self.adopted);
        }
    }

    /// The end of the positions that other gateways send, for which this one only stands by.
    fn standby_end(&self) -> Option<u64> {
        if matches!(self.role, Role::Active { .. }) { Some(self.turn.as_ref()?.edge) } else { Some(u64::MAX) }
    }

    /// Tells the gateway to hand over what it has and finish. The stream stays open for its successor.
    pub fn handle_signal(&mut self, now: Duration) {
        self.ending.signal(now);
    }

    /// What to tell the controller's clock now.
    pub fn report(&self, now: Duration) -> Report {
        // A predecessor may have stored more than it ever reported, and silent slices must catch up with that.
        self.intake.report(now, self.role != Role::Standby, self.adopted)
    }

    /// Takes the answer to the report made at `asked_at`. `progress` is `None` if nobody has opened both sources yet.
    pub fn handle_reply(
        &mut self,
        asked_at: Duration,
        now: Duration,
        reply: Reply,
        progress: Option<Progress>,
    ) {
        self.intake.handle_reply(asked_at, now, &reply);
        let front = reply.furthest.min(self.intake.clock().position(now));
        let heard = self.intake.last_heard().max(self.window.placed()).max(self.adopted);
        self.ending.hear_front(now, front, heard, self.role != Role::Standby);
        self.intake.review(&mut self.window, self.now);
        if self.role == Role::Standby && progress.is_none_or(|it| self.observe(now, it, reply.is_active_deaf))
        {
            self.role = Role::TakingOver;
        }
        if let Some((turn, progress)) = self.turn.take_if(|_| progress.is_some()).zip(progress) {
            let is_stuck = self.observe(now, progress, reply.is_active_deaf);
            let is_drained = progress.acknowledged.min(progress.flagged) >= turn.edge;
            if is_drained && self.floor() >= turn.edge {
                self.window.acknowledge(turn.acknowledged);
            } else {
                self.turn = Some(Turn { is_predecessor_stuck: is_stuck && !is_drained, ..turn });
            }
        }
    }

    /// Follows the active gateway's progress, and returns whether to take over from it.
    fn observe(&mut self, now: Duration, progress: Progress, is_active_deaf: bool) -> bool {
        let Progress { acknowledged, flagged, has_ended, .. } = progress;
        self.stored.raise(now, acknowledged);
        self.has_stream_ended = has_ended;
        // The floor is ahead of the controller if the active gateway is cut off only from that.
        let has_work = self.window.closable_end(acknowledged, &self.mark).max(self.window.floor())
            > acknowledged
            || flagged < acknowledged
            || self.ending.would_close_stream(self.now);
        let has_real_samples = self.window.has_real_samples(acknowledged);
        let seen = Observation { progress, is_active_deaf, has_work, has_real_samples };
        !has_ended && self.takeover.should_take_over(now, seen)
    }

    /// Makes the gateway active, now that it has opened the sources.
    ///
    /// `reach` is the end of the last sample that the cluster has, even beyond a gap. `flagged` is the same for the
    /// flags, as a position of the samples. Gaps before `flagged` get zeros, since their flags say so already.
    pub fn handle_opened(&mut self, now: Duration, reach: u64, flagged: u64) {
        self.window.set_active(true);
        self.window.release(flagged);
        let next = reach.max(self.window.floor()).next_multiple_of(self.settings.stretch);
        // A predecessor's gaps must close even if nobody sends now.
        self.wait_afresh(now, self.mark.position().max(next));
        (self.role, self.adopted) = (Role::Active { next }, next);
    }

    /// The earliest position from which a standby can take the turn of the active gateway. `None` if it hears too little.
    pub fn earliest_turn(&self) -> Option<u64> {
        let (placed, rate) = (self.window.placed(), self.settings.sample_rate.unwrap_or(0.0));
        let is_fit =
            self.role == Role::Standby && self.is_listening() && self.ending.signalled_at().is_none();
        (is_fit && placed >= self.floor().max(1)).then(|| placed + (rate * MOVE_LEAD.as_secs_f64()) as u64)
    }

    /// Makes the gateway active from `edge` on, where both its sources have taken the turn.
    pub fn handle_turn(&mut self, now: Duration, edge: u64) {
        self.window.set_active(true);
        self.wait_afresh(now, self.mark.position());
        self.role = Role::Active { next: edge };
        self.turn = Some(Turn { edge, acknowledged: 0, is_predecessor_stuck: false });
    }

    /// Notes that a successor sends from `edge` on.
    pub fn handle_successor(&mut self, edge: u64) {
        self.end_of_turn = edge;
    }

    /// Whether its predecessor has yet to drain.
    pub fn is_preceded(&self) -> bool {
        self.turn.is_some()
    }

    /// Whether the caller is to drop the sources and call [`Gateway::handle_deposed`], since the edge may never be reached.
    pub fn must_give_up_turn(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| {
            let is_unused = self.role == Role::Active { next: turn.edge } && self.floor() < turn.edge;
            let is_overdue = self.ending.signalled_at().is_some_and(|it| self.now >= it + STANDBY_LINGER);
            turn.is_predecessor_stuck || is_overdue || (is_unused && !self.is_listening())
        })
    }

    /// Makes the gateway a standby, because it has lost the sources or could not open them.
    pub fn handle_deposed(&mut self) {
        self.stand_by();
        self.takeover.handle_deposed();
    }

    /// The same, because it has handed its turn over.
    pub fn handle_relieved(&mut self) {
        self.stand_by();
        self.takeover = Takeover::new(self.settings.wait);
    }

    fn stand_by(&mut self) {
        (self.role, self.turn, self.end_of_turn) = (Role::Standby, None, u64::MAX);
        self.window.set_active(false);
    }

    /// All holes wait afresh, for the standbys.
    fn wait_afresh(&mut self, now: Duration, position: u64) {
        self.mark = Mark::new(self.settings.wait, self.window.floor());
        self.mark.raise(now, position);
    }

    /// The start of `wanted`, if its content is decided. Until it is asked for, stragglers still get in.
    ///
    /// `wanted` begins at the source's position. It ends where a predecessor's samples begin again, or at `u64::MAX`.
    pub fn poll_closed(&mut self, wanted: Range<u64>) -> Option<Closed> {
        let Role::Active { next } = &mut self.role else { return None };
        (!self.intake.is_holding_first_votes()).then_some(())?;
        let wanted = wanted.start..wanted.end.min(self.end_of_turn);
        self.window.close(wanted, &self.mark).inspect(|closed| *next = closed.positions.end.max(*next))
    }

    /// Takes the position that this gateway's own source of samples has had acknowledged, also just after opening it.
    pub fn handle_acknowledged(&mut self, position: u64) {
        if let Some(turn) = &mut self.turn {
            turn.acknowledged = position;
            self.stored.raise(self.now, position);
        } else if matches!(self.role, Role::Active { .. }) {
            self.window.acknowledge(position);
        }
    }

    /// Notes that the caller has made the calls that were due on its links. While it `has_peers`, time in which it
    /// does not, as in a pause, does not count towards their wait.
    pub fn handle_links_served(&mut self, now: Duration, has_peers: bool) {
        let new = || Asked::new(self.settings.wait, now, self.mark.position());
        self.asked = has_peers.then(|| self.asked.take().unwrap_or_else(new));
        self.asked.iter_mut().for_each(|it| it.note_turn(now, self.mark.position()));
    }

    /// What to tell the other gateways of the slice, if this one is active.
    pub fn summary(&self) -> Option<Summary> {
        matches!(self.role, Role::Active { .. }).then(|| self.window.summary(self.mark.position()))
    }

    /// Takes the active gateway's summary. Answer it with [`poll_supply`](Self::poll_supply).
    pub fn handle_summary(&mut self, summary: &Summary) {
        if let Some(end) = self.standby_end() {
            if summary.real.iter().any(|it| !it.is_empty()) {
                self.handle_origin_shown();
            }
            self.window.handle_summary(summary, end);
        }
    }

    /// The next answer to a summary. Call it until it returns `None`, or a newer summary has come.
    pub fn poll_supply(&self, summary: &mut Summary) -> Option<Supply> {
        self.window.supply(summary)
    }

    pub fn handle_supply(&mut self, supply: &Supply) {
        self.window.handle_supply(supply, self.mark.position());
    }

    /// Salvages all that the gateway still holds. Call it before any exit, also after an error.
    pub fn salvage_all(&mut self) {
        self.expire_unplaced(Duration::MAX);
        self.intake.finish(&mut self.window, self.now);
        self.window.salvage_all();
    }

    pub fn poll_salvage(&mut self) -> Option<Salvaged> {
        self.window.poll_salvage()
    }

    /// The next [case](Salvaged::case) of salvaged samples whose timestamp is now believed, so that they may fill a dump.
    pub fn poll_acquittal(&mut self) -> Option<u64> {
        self.window.poll_acquittal()
    }

    pub fn phase(&self) -> Phase {
        match self.role {
            Role::Standby if self.has_standby_finished() => Phase::Finished { closes_stream: false },
            Role::Standby => Phase::Standby,
            Role::TakingOver => Phase::TakingOver,
            Role::Active { next } => {
                // Once it has got to its successor's edge, only that one can close the stream.
                let is_at_edge = next >= self.end_of_turn;
                if self.is_listening()
                    || (is_at_edge && self.ending.closes_stream())
                    || self.must_give_up_turn()
                    || !self.mark.is_resting()
                    || self.floor() < next.min(self.end_of_turn)
                    || (!is_at_edge && self.window.closable_end(next, &self.mark) > next)
                {
                    Phase::Active
                } else {
                    Phase::Finished { closes_stream: self.ending.closes_stream() }
                }
            }
        }
    }

    fn has_standby_finished(&self) -> bool {
        let may_leave = |signalled_at| !self.holds_samples() || self.now >= signalled_at + STANDBY_LINGER;
        (self.has_stream_ended && self.window.floor() >= self.settings.stretch_start(self.stored.position()))
            || (!self.is_listening() && self.ending.signalled_at().is_some_and(may_leave))
    }
}
