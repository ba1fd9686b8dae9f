//! A simulated gateway process: the real state machine, with a socket, a source and calls to the controller.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;

use rand::Rng;
use retune_formats::spead::Verdict;
use retune_gateway::{
    Closed, Gateway, Phase, Piece, Progress, Reply, Report, Salvaged, Summary, Supply, Timestamp,
};

use crate::descriptors::Gate;
use crate::digitiser::*;
use crate::oracle::{Oracle, Place};
use crate::slice::Slice;
use crate::true_clock::{Said, Told};
use crate::world::{Setup, Surroundings};

/// The most packets that a socket holds, and the most that are read in one tick.
const SOCKET_PACKETS: usize = 400;
const BATCH_PACKETS: usize = 100;
/// How often a source reports to the controller, and so finds out whether it is fenced.
const SOURCE_REPORT: Tick = 15;

#[derive(Clone)]
pub enum LinkMessage {
    Summary(Summary),
    Supply(Supply),
    Verdicts(Vec<Verdict>),
}

enum Call {
    Asking(Report, Said),
    Answering(Reply, Option<Progress>, Told),
}

/// Samples on their way to the nodes.
struct Block {
    lands_at: Tick,
    positions: Range<Tick>,
    real: Vec<(Place, Samples)>,
}

pub struct Process {
    pub id: usize,
    pub slice: usize,
    first_antenna: usize,
    pub gateway: Gateway,
    pub gate: Option<Gate>,
    pub paused_until: Tick,
    pub deaf_until: Tick,
    /// It reaches no node until then.
    pub isolated_until: Tick,
    pub is_signalled: bool,
    pub inbox: Vec<(Tick, LinkMessage)>,
    pub outbox: Vec<LinkMessage>,
    pub has_exited: bool,
    socket: VecDeque<(Tick, Packet)>,
    /// When the call began, when its next leg ends, and that leg.
    call: Option<(Tick, Tick, Call)>,
    opens_at: Option<Tick>,
    /// The source's position, while it is open.
    source: Option<Tick>,
    /// Where its successor begins, and when its source has said that all before that is handed over.
    edge: Option<Tick>,
    relieved_at: Option<Tick>,
    blocks: Vec<Block>,
    first: Tick,
    timely: HashSet<Place>,
    heard_while_active: Vec<Samples>,
    /// What it has salvaged before the verdict, by the number of its case.
    cases: HashMap<u64, Vec<Samples>>,
}

impl Process {
    pub fn new(id: usize, (slice, first_antenna): (usize, usize), gateway: Gateway) -> Process {
        Process {
            id,
            slice,
            first_antenna,
            first: ticks(gateway.floor()),
            gateway,
            gate: None,
            paused_until: 0,
            deaf_until: 0,
            isolated_until: 0,
            is_signalled: false,
            inbox: vec![],
            outbox: vec![],
            has_exited: false,
            socket: VecDeque::new(),
            call: None,
            opens_at: None,
            source: None,
            edge: None,
            relieved_at: None,
            blocks: vec![],
            timely: HashSet::new(),
            heard_while_active: vec![],
            cases: HashMap::new(),
        }
    }

    pub fn receive(&mut self, packet: Packet, around: &Surroundings) {
        if around.now >= self.deaf_until && self.socket.len() < SOCKET_PACKETS {
            self.socket.push_back((around.now, packet));
            if let Packet::Samples(Samples { antenna, label, taken }) = packet
                && self.gateway.is_listening()
                && label == taken
                && taken >= self.first.max(around.oracle.truth - WAIT)
            {
                self.timely.insert((antenna, label));
            }
        }
    }

    pub fn signal(&mut self, now: Tick) {
        self.is_signalled = true;
        self.gateway.handle_signal(time(now));
    }

    pub fn kill(mut self, around: &mut Surroundings) {
        self.gateway.salvage_all();
        let memory = self.take_salvage(&around.setup);
        around.oracle.crashed.extend(memory.into_iter().map(|it| it.1));
    }

    pub fn open(&mut self, slice: &mut Slice, around: &mut Surroundings) {
        if !slice.strays.is_empty() {
            around.oracle.count("a predecessor left gaps");
        }
        slice.successor = None;
        (slice.holder, slice.reported, self.source) =
            (Some(self.id), (around.now, slice.end), Some(slice.end));
        if let Some(gate) = self.gate.as_mut().filter(|_| around.setup.has_handovers) {
            gate.learn(around.now, &slice.handover, &mut self.gateway, slice);
        }
        self.gateway.handle_opened(time(around.now), position(slice.reach()), position(slice.flagged));
    }

    /// Takes the turn from the holder, if both are fit for that.
    pub fn take_turn(
        &mut self,
        holder: &mut Process,
        slice: &mut Slice,
        around: &mut Surroundings,
    ) -> Option<()> {
        let (earliest, begun) = (self.gateway.earliest_turn()?, holder.source?);
        let frame = position(around.setup.frame);
        let edge = ticks(earliest.max(position(begun.max(slice.reach()))).next_multiple_of(frame));
        (slice.successor, holder.edge, self.source) = (Some((self.id, edge)), Some(edge), Some(edge));
        self.gateway.handle_turn(time(around.now), position(edge));
        around.oracle.heard_beside_peer.extend(holder.heard_while_active.drain(..));
        Some(())
    }

    fn stand_by(&mut self, around: &mut Surroundings) {
        around.oracle.heard_beside_peer.extend(self.heard_while_active.drain(..));
        (self.source, self.edge, self.relieved_at, self.blocks) = (None, None, None, vec![]);
    }

    pub fn step(&mut self, slice: &mut Slice, has_peers: bool, around: &mut Surroundings) {
        let is_report_due = (around.now + self.id as Tick) % REPORT == 0;
        if let Some(gate) = &mut self.gate {
            gate.keep(slice, [slice.holder == Some(self.id), around.now >= self.isolated_until], around);
        }
        // A real gateway's threads wake in any order.
        let reads_first = around.dice.random_bool(0.8);
        if reads_first {
            self.read_socket(around);
        }
        self.call_controller(is_report_due, slice, around);
        self.read_link(slice, around);
        let may_dispute = around.oracle.was_half_ahead && !around.oracle.clock.has_seen_agreement(self.id);
        around.oracle.is_misled |= may_dispute && self.gateway.is_clock_disputed();
        self.write_salvage(around);
        self.feed(slice, around);
        if !reads_first {
            self.read_socket(around);
        }
        self.follow_phase(slice, around);
        self.gateway.handle_links_served(time(around.now), has_peers);
        self.outbox.extend(self.gate.as_ref().map(|it| LinkMessage::Verdicts(it.verdicts())));
        if is_report_due || self.has_exited {
            self.outbox.extend(self.gateway.summary().map(LinkMessage::Summary));
        }
        self.write_salvage(around);
        let memory =
            self.gateway.memory_bytes().max(self.gateway.counts().held_samples as usize * SAMPLE_BYTES);
        around.oracle.demand("bounded", memory <= around.setup.buffer_packets * PACKET_BYTES, memory);
    }

    fn read_socket(&mut self, around: &mut Surroundings) {
        if !self.gateway.is_listening() {
            for (_, packet) in self.socket.drain(..) {
                if let Packet::Samples(unread) = packet {
                    self.timely.remove(&(unread.antenna, unread.label));
                }
            }
        }
        for (arrival, packet) in self.socket.drain(..self.socket.len().min(BATCH_PACKETS)) {
            match packet {
                Packet::Stop { antenna } => self.gateway.handle_stop_heap(time(arrival), address(antenna)),
                Packet::Descriptors { antenna, fit } => {
                    self.gate.iter_mut().for_each(|it| _ = it.admits(antenna, arrival, Some(fit)));
                    around.oracle.contradicted.extend((!fit).then_some((Some(self.id), antenna)));
                }
                Packet::Samples(Samples { antenna, label, .. })
                    if self.gate.as_mut().is_some_and(|it| !it.admits(antenna, arrival, None)) =>
                {
                    self.timely.remove(&(antenna, label));
                }
                Packet::Samples(samples) => {
                    around.oracle.hear(samples, around.setup.behind + arrival, self.gateway.is_clock_set());
                    let clock = self.gateway.clock_reading(time(arrival));
                    Process::check_clock(self.id, samples, arrival, clock, around);
                    let evidence = around.oracle.evidence.entry(self.id).or_default();
                    let heap = samples.label - samples.label.rem_euclid(around.setup.layout.heap());
                    evidence.note_packet((samples, heap), arrival, clock, around.setup.rate_factor);
                    if self.source.is_none()
                        || self.edge.is_some()
                        || self.gateway.is_preceded()
                        || self.gateway.counts().supplied_samples > 0
                    {
                        around.oracle.heard_beside_peer.insert(samples);
                    } else {
                        self.heard_while_active.push(samples);
                    }
                    let Setup { layout, origin, .. } = around.setup;
                    let (offset, bits) = (samples.label.rem_euclid(layout.heap()), layout.timestamp_bits());
                    let timestamp = origin.strict_add_signed(
                        (samples.label - offset) * (PACKET_SAMPLES * layout.step()) as i64,
                    );
                    if timestamp == 1 << 32 {
                        around.oracle.count("timestamps wrapped");
                    }
                    let piece = Piece {
                        sender: address(samples.antenna),
                        arrival: time(arrival),
                        timestamp: Timestamp {
                            value: timestamp & u64::MAX >> (64 - bits),
                            bits,
                            may_be_narrower: false,
                        },
                        corner: layout.corner(samples.antenna),
                        heap_bytes: layout.heap() as usize * PACKET_BYTES,
                        is_layout_known: true,
                        offset: offset as usize * PACKET_BYTES,
                        bytes: &samples.encode(),
                    };
                    self.gateway.handle_piece(piece).unwrap();
                }
            }
        }
        self.gateway.handle_time(time(self.socket.front().map_or(around.now, |unread| unread.0)));
        if self.socket.is_empty() && self.gateway.is_listening() {
            let Oracle { clock, truth, longest_round_trip, .. } = &mut around.oracle;
            clock.count(self.id, *truth, *longest_round_trip);
        }
    }

    /// Demands that the gateway's `clock` is no lower than the votes allow, before that can excuse a packet.
    fn check_clock(
        id: usize,
        samples: Samples,
        arrival: Tick,
        clock: Option<[u64; 2]>,
        around: &mut Surroundings,
    ) {
        let (oracle, arrival) = (&mut around.oracle, around.setup.behind + arrival);
        let lead = clock.map(|[least, _]| ticks(least) - arrival);
        let is_true = around.setup.rate_factor > 1.001 || oracle.clock.allows(id, lead);
        oracle.demand("a true clock", is_true, (id, lead));
        let voter = samples.antenna / oracle.lanes_per_antenna;
        oracle.clock.hear(id, voter, samples, arrival, oracle.truth, oracle.longest_round_trip);
    }

    fn call_controller(&mut self, is_due: bool, slice: &Slice, around: &mut Surroundings) {
        let now = around.now;
        if is_due && self.call.is_none() {
            let arrives_at = now + around.dice.random_range(0..=around.call_delay);
            self.call = Some((
                now,
                arrives_at,
                Call::Asking(self.gateway.report(time(now)), around.oracle.clock.report(self.id)),
            ));
        }
        while let Some((asked_at, _, call)) = self.call.take_if(|it| it.1 <= now) {
            around.oracle.longest_round_trip = around.oracle.longest_round_trip.max(now - asked_at);
            match (call, &mut around.controller) {
                (Call::Asking(..), None) => {}
                (Call::Asking(report, said), Some((clock, started_at))) => {
                    // Each leader has a time of its own.
                    let reply =
                        clock.exchange(time(now + 7 * *started_at), &[], &report, position(around.ingested));
                    let Oracle { clock, truth, longest_round_trip, .. } = &mut around.oracle;
                    let told = clock.answer(*started_at, said, *truth, *longest_round_trip);
                    let answer = Call::Answering(reply, slice.progress(now, now >= around.full_until), told);
                    self.call =
                        Some((asked_at, now + around.dice.random_range(0..=around.call_delay), answer));
                }
                (Call::Answering(reply, progress, told), _) => {
                    around.oracle.clock.tell(self.id, told, around.oracle.longest_round_trip);
                    if now - asked_at > WAIT {
                        around.oracle.count("a reply took longer than the wait");
                    }
                    self.gateway.handle_reply(time(asked_at), time(now), reply, progress);
                    let clock = self.gateway.report(time(now)).position.unwrap_or(reply.start);
                    around
                        .oracle
                        .evidence
                        .entry(self.id)
                        .or_default()
                        .note_reply(now, reply.furthest.min(clock));
                }
            }
        }
    }

    fn read_link(&mut self, slice: &Slice, around: &mut Surroundings) {
        for (_, message) in self.inbox.extract_if(.., |it| it.0 <= around.now) {
            match message {
                LinkMessage::Summary(mut summary) => {
                    self.gateway.handle_summary(&summary);
                    while let Some(supply) = self.gateway.poll_supply(&mut summary) {
                        self.outbox.push(LinkMessage::Supply(supply));
                    }
                }
                LinkMessage::Verdicts(verdicts) => self
                    .gate
                    .iter_mut()
                    .for_each(|it| it.learn(around.now, &verdicts, &mut self.gateway, slice)),
                LinkMessage::Supply(supply) => self.gateway.handle_supply(&supply),
            }
        }
    }

    fn feed(&mut self, slice: &mut Slice, around: &mut Surroundings) {
        let (Some(mut next), now) = (self.source, around.now) else { return };
        let (is_holder, edge) = (slice.holder == Some(self.id), self.edge.unwrap_or(FOR_EVER));
        let is_successor = slice.successor.is_some_and(|it| it.0 == self.id);
        while next <= edge {
            if let Some(&end) = slice.strays.get(&next) {
                next = end;
                continue;
            }
            // The last block of a gap may have joined the strays to the rest.
            next = if is_holder { next.max(slice.end) } else { next };
            let gap_end = slice.strays.range(next..).next().map_or(u64::MAX, |it| position(*it.0));
            let has_room = self.blocks.len() < 64;
            let Some(closed) = has_room.then(|| self.gateway.poll_closed(position(next)..gap_end)).flatten()
            else {
                break;
            };
            assert_eq!(closed.positions.start, position(next));
            next = ticks(closed.positions.end);
            self.send(closed, slice, around);
        }
        self.source = Some(next);
        // It may have closed a frame beyond the edge before it learns of that.
        self.edge.inspect(|&edge| self.gateway.handle_successor(position(edge)));
        if is_holder {
            slice.flagged = slice.end.min(edge);
        }
        if is_holder || is_successor {
            let open_at = around.full_until.max(self.isolated_until);
            for block in
                self.blocks.extract_if(.., |it| it.lands_at.max(open_at) <= now && it.positions.end <= edge)
            {
                slice.store(block.positions);
                around.oracle.stream.extend(block.real);
            }
        }
        if is_holder {
            self.gateway.handle_acknowledged(position(slice.end.min(edge)));
        }
        if is_holder
            && around.controller.is_some()
            && let Some((id, _)) = slice.successor.take_if(|_| slice.end >= edge)
        {
            (slice.holder, slice.reported, self.relieved_at) = (Some(id), (now, edge), Some(now));
        }
        if let Some(relieved_at) = self.relieved_at {
            if now >= relieved_at + 2 * REPORT {
                around.oracle.count("a gateway was relieved");
                self.stand_by(around);
                self.gateway.handle_relieved();
            }
        } else if self.gateway.must_give_up_turn() || (is_successor && slice.has_ended) {
            around.oracle.count("a turn was given up");
            self.stand_by(around);
            self.gateway.handle_deposed();
        } else if now % SOURCE_REPORT == 0 {
            if is_holder && around.controller.is_some() {
                slice.reported = (now, slice.end.min(edge));
            } else if !is_holder && !is_successor {
                around.oracle.count("a gateway was deposed");
                self.stand_by(around);
                self.gateway.handle_deposed();
            }
        }
    }

    /// Has the oracle judge what the gateway has closed, and sends it to the nodes.
    fn send(&mut self, closed: Closed, slice: &Slice, around: &mut Surroundings) {
        let positions = ticks(closed.positions.start)..ticks(closed.positions.end);
        let (flags, tokens, oracle) = (closed.flags.clone(), closed.into_samples(), &mut around.oracle);
        let (width, mut real) = (slice.antennas.len(), vec![]);
        assert_eq!(flags.len(), ((positions.end - positions.start) / STRETCH) as usize * width);
        // At the end of the stream, the timestamps under an unset clock are believed.
        let believes_all =
            !self.gateway.is_listening() && !self.gateway.is_clock_set() && around.has_sent_stop;
        oracle.is_outvoted |= believes_all && positions.end + WAIT > oracle.truth;
        for (start, flags) in positions.clone().step_by(STRETCH as usize).zip(flags.chunks(width)) {
            oracle.delays[usize::from(!flags.contains(&0))].push(oracle.truth - start - STRETCH);
            for (column, antenna) in slice.antennas.clone().enumerate() {
                if flags[column] == 0 {
                    oracle.judge_zeros((antenna, start), &self.timely);
                }
                let cells = tokens
                    .chunks(SAMPLE_BYTES)
                    .skip(position(start - positions.start) as usize * width + column);
                let cells = Vec::from_iter(cells.step_by(width).take(position(STRETCH) as usize));
                for tick in start..start + STRETCH {
                    let bytes = around.setup.layout.packet(&cells, (tick - start) as usize);
                    if flags[column] == 0 {
                        oracle.demand("exact", bytes.iter().all(|it| *it == 0), (antenna, tick));
                    } else {
                        let samples = Samples::decode(&bytes);
                        oracle.judge_real((antenna, tick), samples);
                        real.push(((antenna, tick), samples));
                    }
                }
            }
        }
        let lands_at = around.now + around.dice.random_range(0..=around.store_delay);
        self.blocks.push(Block { lands_at, positions, real });
    }

    fn follow_phase(&mut self, slice: &mut Slice, around: &mut Surroundings) {
        match self.gateway.phase() {
            Phase::Standby | Phase::Active => {}
            Phase::TakingOver if around.now < *self.opens_at.get_or_insert(around.now + REPORT) => {}
            Phase::TakingOver => {
                self.opens_at = None;
                if around.controller.is_some() && !slice.has_ended {
                    around.oracle.count("a standby took over");
                    self.open(slice, around);
                } else {
                    self.gateway.handle_deposed();
                }
            }
            Phase::Finished { closes_stream } => {
                if closes_stream && slice.holder == Some(self.id) {
                    around.oracle.count("stop heaps ended a stream");
                    around.oracle.demand("no end without a stop heap", around.has_sent_stop, self.id);
                    (slice.has_ended, slice.reported) = (true, (around.now, slice.end));
                }
                if self.gateway.counts().supplied_samples > 0 {
                    around.oracle.count("a standby supplied samples");
                }
                self.gateway.salvage_all();
                assert_eq!((self.gateway.memory_bytes(), self.gateway.counts().held_samples), (0, 0));
                self.has_exited = true;
            }
        }
    }

    fn write_salvage(&mut self, around: &mut Surroundings) {
        for (salvaged, samples) in self.take_salvage(&around.setup) {
            around.oracle.save(&salvaged, samples);
            salvaged.case.inspect(|case| self.cases.entry(*case).or_default().push(samples));
        }
        while let Some(case) = self.gateway.poll_acquittal() {
            self.cases.remove(&case).into_iter().flatten().for_each(|it| around.oracle.acquit(it));
        }
    }

    /// Splits what the gateway has salvaged into packets, and checks that it says rightly where each belongs.
    fn take_salvage(&mut self, setup: &Setup) -> Vec<(Salvaged, Samples)> {
        let mut packets = vec![];
        while let Some(salvaged) = self.gateway.poll_salvage() {
            let counted = salvaged.timestamp.wrapping_sub(setup.origin).cast_signed();
            let first = counted / (PACKET_SAMPLES * setup.layout.step()) as Tick
                + salvaged.offset.div_ceil(PACKET_BYTES) as Tick;
            // A standby may have supplied only a part of a packet, and a part does not count as saving it.
            let skipped = salvaged.offset.next_multiple_of(PACKET_BYTES) - salvaged.offset;
            let whole = salvaged.bytes.get(skipped..).unwrap_or_default().chunks_exact(PACKET_BYTES);
            for (label, bytes) in (first..).zip(whole) {
                let samples = Samples::decode(bytes);
                assert_eq!((samples.antenna, samples.label), (self.first_antenna + salvaged.lane, label));
                packets.push((salvaged.clone(), samples));
            }
        }
        packets
    }
}
