//! The state machine behind a lock, with the salvage file and the counts that go with it.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use retune_formats::spead::{self, Arrival, Handler, Refusal, Verdict};
use retune_gateway::{Gateway as Machine, Piece, Settings, Timestamp};
use retune_graph::Shape;
use tokio::sync::Notify;

use super::counts::Counts;
use super::decoder::Decoder;
use super::programs::Programs;
use super::salvager::Salvager;
use super::unusable::UnusableSenders;

/// The sender of samples that only a standby has supplied.
const UNKNOWN_SENDER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Watches a gateway from another task, or stops it.
#[derive(Clone)]
pub struct Monitor(pub(super) Arc<Shared>);

pub(super) struct Shared {
    /// Whoever needs both locks takes this one first.
    decoder: Mutex<Decoder>,
    state: Mutex<State>,
    changed: Notify,
    pub abandoned: Notify,
    /// The operator has asked it to take the turn.
    pub ordered: Notify,
    epoch: Instant,
}

pub(super) struct State {
    pub machine: Machine,
    pub salvager: Salvager,
    pub programs: Programs,
    settings: Settings,
    /// The input's token, if other slices may share the socket, as in a multicast group.
    shared_token: Option<Shape>,
    lanes: Vec<Lane>,
    counts: Counts,
    unusable: UnusableSenders,
}

/// What is known of the heaps of one part of the slice.
struct Lane {
    /// The first that they have.
    antenna: usize,
    /// Who sent the last, and when.
    sender: SocketAddr,
    heard_at: Duration,
}

impl Monitor {
    pub fn counts(&self) -> Counts {
        self.0.counts()
    }

    /// The same, or `None` in the moment in which the first packets have been heard and not yet judged.
    pub fn judged_counts(&self) -> Option<Counts> {
        let state = self.0.lock();
        (!state.machine.is_holding_first_votes()).then(|| self.0.counts_in(&state))
    }

    /// The gateway hands over all up to the newest heap that it has, and returns. The stream stays open for the next.
    pub fn stop(&self) {
        self.0.change(|machine, now| machine.handle_signal(now));
    }

    /// A standby that hears the senders takes the turn of the active gateway, with no stall. Any other gateway does nothing.
    pub fn take_turn(&self) {
        self.0.ordered.notify_waiters();
    }

    /// The gateway waits for the cluster no longer. It salvages all that it holds, and returns an error.
    pub fn abandon(&self) {
        self.0.abandoned.notify_one();
    }
}

impl Shared {
    /// The machine's time counts from `epoch`.
    pub fn new(
        settings: Settings,
        first: u64,
        decoder: Decoder,
        salvager: Salvager,
        shared_token: Option<Shape>,
        epoch: Instant,
    ) -> Shared {
        let lane = |lane| Lane {
            antenna: settings.tiling.ranges_of(lane)[0].start,
            sender: UNKNOWN_SENDER,
            heard_at: Duration::ZERO,
        };
        let state = State {
            machine: Machine::new(settings.clone(), first),
            salvager,
            programs: Programs::default(),
            shared_token,
            lanes: (0..settings.tiling.lanes()).map(lane).collect(),
            counts: Counts::default(),
            unusable: UnusableSenders::default(),
            settings,
        };
        Shared {
            decoder: Mutex::new(decoder),
            state: Mutex::new(state),
            changed: Notify::new(),
            abandoned: Notify::new(),
            ordered: Notify::new(),
            epoch,
        }
    }

    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// It works after a panic too, so that the samples can still be salvaged.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn decoder(&self) -> MutexGuard<'_, Decoder> {
        self.decoder.lock()
    }

    pub fn verdicts(&self) -> Vec<Verdict> {
        self.decoder().verdicts()
    }

    /// Takes another gateway's verdicts. Then it salvages the samples that any verdict puts in doubt, so that they
    /// are neither supplied nor stored.
    pub fn learn(&self, verdicts: &[Verdict]) {
        let (mut decoder, mut state, now) = (self.decoder(), self.lock(), self.now());
        decoder.handle_verdicts(now, verdicts);
        state.take_back_misread(&decoder);
        state.save_salvage(now);
    }

    /// Gives the machine an event, with the present time.
    pub fn change<T>(&self, event: impl FnOnce(&mut Machine, Duration) -> T) -> T {
        let (mut state, now) = (self.lock(), self.now());
        let result = event(&mut state.machine, now);
        state.save_salvage(now);
        self.wake();
        result
    }

    pub fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Polls the machine after each change, until that gives something.
    pub async fn until<T>(&self, mut poll: impl FnMut(&mut Machine) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = poll(&mut self.lock().machine) {
                return result;
            }
            changed.await;
        }
    }

    pub fn counts(&self) -> Counts {
        self.counts_in(&self.lock())
    }

    fn counts_in(&self, state: &State) -> Counts {
        Counts {
            stream: state.machine.counts(),
            salvage: state.salvager.counts(),
            unusable_senders: state.unusable.list(self.now()),
            ..state.counts.clone()
        }
    }
}

impl State {
    /// Counts a datagram, which goes no further unless its sender `is_admitted`.
    pub fn count_packet(&mut self, arrival: Arrival, is_admitted: bool) {
        self.counts.packets += 1;
        if !is_admitted {
            self.counts.foreign_packets += 1;
            self.unusable.note_foreign(arrival);
        }
    }

    /// Salvages the open samples of senders that have turned out to have another layout.
    pub fn take_back_misread(&mut self, decoder: &Decoder) {
        for (index, lane) in self.lanes.iter().enumerate() {
            if self
                .machine
                .sender_of(index)
                .is_some_and(|it| decoder.may_have_misread(it, lane.antenna as u64))
            {
                self.machine.handle_misread(index);
            }
        }
    }

    /// Whether the samples of any further frame would fit neither the buffer nor the salvage file.
    pub fn loses_new_frames(&mut self, now: Duration) -> bool {
        self.machine.is_full() && self.salvager.is_refusing(now, self.spare_bytes())
    }

    /// Passes what the machine has salvaged on to the file.
    pub fn save_salvage(&mut self, time: Duration) {
        self.save_salvage_of(None, time);
    }

    /// An `undescribed` sender does not count as that of its lane.
    fn save_salvage_of(&mut self, undescribed: Option<SocketAddr>, time: Duration) {
        while let Some(salvaged) = self.machine.poll_salvage() {
            let Lane { sender, antenna, .. } = self.lanes[salvaged.lane];
            let sender = undescribed.filter(|_| salvaged.cause.is_undescribed()).unwrap_or(sender);
            self.unusable.note_salvage(Arrival { sender, time }, salvaged.cause, antenna);
            self.salvager.save_samples(
                Arrival { sender, time },
                &salvaged,
                &self.settings,
                self.spare_bytes(),
            );
        }
        while let Some(case) = self.machine.poll_acquittal() {
            self.salvager.save_acquittal(Arrival { sender: UNKNOWN_SENDER, time }, case, self.spare_bytes());
        }
    }

    /// The memory that the machine may use and does not. It may salvage its whole buffer at once.
    fn spare_bytes(&self) -> usize {
        self.settings.buffer_bytes.saturating_sub(self.machine.memory_bytes())
    }
}

impl Handler for State {
    fn piece(&mut self, piece: spead::Piece) -> Result<(), Refusal> {
        let spead::Piece { arrival: Arrival { sender, time }, timestamp, corner, offset, bytes, .. } = piece;
        let Settings { tiling, alignment, .. } = &self.settings;
        // A heap of no stated size reaches at least to the end of the stretch in which this packet ends.
        let least_bytes =
            || (offset + bytes.len()).max(1).next_multiple_of(*alignment as usize * tiling.cell_bytes());
        let heap_bytes = piece.heap_bytes.unwrap_or_else(least_bytes);
        let spead::Number { value, bits, may_be_narrower } = timestamp;
        let timestamp = Timestamp { value, bits, may_be_narrower };
        let piece = Piece {
            sender,
            arrival: time,
            timestamp,
            corner,
            heap_bytes,
            offset,
            bytes,
            is_layout_known: piece.is_layout_known,
        };
        let is_within =
            |token: &Shape| token.axes.iter().zip(corner).all(|(axis, start)| start < axis.len as u64);
        match self.machine.handle_piece(piece) {
            Ok(_) if !piece.is_layout_known => {
                self.unusable.note_undescribed(Arrival { sender, time });
                self.save_salvage_of(Some(sender), time);
            }
            Ok(index) => {
                let lane = &mut self.lanes[index];
                (lane.sender, lane.heard_at) = (sender, time);
                if self.machine.is_holding_back(index) {
                    self.unusable.note_held_back(Arrival { sender, time }, lane.antenna);
                }
            }
            Err(_) if self.shared_token.as_ref().is_some_and(is_within) && !tiling.contains(corner) => {
                self.counts.other_slices += 1
            }
            Err(misfit) => return Err(Refusal::Misfit(misfit.to_string())),
        }
        Ok(())
    }

    fn stop(&mut self, arrival: Arrival) {
        self.machine.handle_stop_heap(arrival.time, arrival.sender);
    }

    fn refuse(&mut self, arrival: Arrival, datagram: &[u8], refusal: &Refusal) {
        self.counts.count_refusal(refusal);
        let lanes = self.lanes.iter().filter(|it| it.sender == arrival.sender);
        let silence = lanes.map(|it| arrival.time.saturating_sub(it.heard_at)).min();
        self.unusable.note_refusal(arrival, refusal, silence);
        if matches!(refusal, Refusal::Misdescribed(_) | Refusal::KnownMisdescribed(_) | Refusal::Undescribed)
        {
            self.salvager.save_contradiction(arrival, self.spare_bytes());
        }
        self.context(arrival, datagram);
    }

    fn context(&mut self, arrival: Arrival, datagram: &[u8]) {
        self.salvager.save_datagram(arrival, datagram, self.spare_bytes());
    }
}
