//! The state machine behind a lock, with the salvage file and the counts that go with it.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use retune_formats::spead::{self, Arrival, Decoder, Handler, Refusal, Verdict};
use retune_gateway::{Gateway as Machine, Piece, Settings, Timestamp};
use tokio::sync::Notify;

use super::counts::Counts;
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
    epoch: Instant,
}

pub(super) struct State {
    pub machine: Machine,
    pub salvager: Salvager,
    settings: Settings,
    /// If other slices may share the socket, as in a multicast group, how many antennas the input has. Otherwise 0.
    shared_antennas: usize,
    /// Who last sent each antenna of the slice.
    senders: Vec<SocketAddr>,
    /// For each antenna, whether a piece has been taken since its pieces were last taken back as misread.
    has_pieces: Vec<bool>,
    counts: Counts,
    unusable: UnusableSenders,
}

impl Monitor {
    pub fn counts(&self) -> Counts {
        self.0.counts()
    }

    /// The gateway hands over all up to the newest heap that it has, and returns. The stream stays open for the next.
    pub fn stop(&self) {
        self.0.change(|machine, now| machine.handle_signal(now));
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
        shared_antennas: usize,
        epoch: Instant,
    ) -> Shared {
        let state = State {
            machine: Machine::new(settings.clone(), first),
            salvager,
            shared_antennas,
            senders: vec![UNKNOWN_SENDER; settings.antennas.len()],
            has_pieces: vec![false; settings.antennas.len()],
            counts: Counts::default(),
            unusable: UnusableSenders::default(),
            settings,
        };
        Shared {
            decoder: Mutex::new(decoder),
            state: Mutex::new(state),
            changed: Notify::new(),
            abandoned: Notify::new(),
            epoch,
        }
    }

    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// It works after a panic too, so that the samples can still be salvaged.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn decoder(&self) -> MutexGuard<'_, Decoder> {
        self.decoder.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn verdicts(&self) -> Vec<Verdict> {
        self.decoder().verdicts()
    }

    /// Takes another gateway's verdicts. Then it salvages the samples that any verdict puts in doubt, so that they
    /// are neither supplied nor stored.
    pub fn learn(&self, verdicts: &[Verdict]) {
        let (mut decoder, mut state, now) = (self.decoder(), self.lock(), self.now());
        decoder.handle_verdicts(now, verdicts);
        for (index, antenna) in state.settings.antennas.clone().enumerate() {
            if state.has_pieces[index] && decoder.may_have_misread(state.senders[index], antenna as u64) {
                state.has_pieces[index] = false;
                state.machine.handle_misread(antenna);
            }
        }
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
        let state = self.lock();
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

    /// Passes what the machine has salvaged on to the file.
    pub fn save_salvage(&mut self, time: Duration) {
        while let Some(salvaged) = self.machine.poll_salvage() {
            let sender = self.senders[salvaged.antenna as usize - self.settings.antennas.start];
            self.unusable.note_salvage(Arrival { sender, time }, &salvaged);
            self.salvager.save_samples(
                Arrival { sender, time },
                &salvaged,
                &self.settings,
                self.spare_bytes(),
            );
        }
    }

    /// The memory that the machine may use and does not. It may salvage its whole buffer at once.
    fn spare_bytes(&self) -> usize {
        self.settings.buffer_bytes.saturating_sub(self.machine.memory_bytes())
    }
}

impl Handler for State {
    fn piece(&mut self, piece: spead::Piece) -> Result<(), Refusal> {
        let spead::Piece { arrival: Arrival { sender, time }, timestamp, antenna, offset, bytes, .. } = piece;
        let Settings { antennas, heap_antennas, sample_bytes, stretch, .. } = &self.settings;
        // A heap of no stated size reaches at least to the end of the stretch in which this packet ends.
        let stretch_bytes = *stretch as usize * heap_antennas * sample_bytes;
        let heap_bytes =
            piece.heap_bytes.unwrap_or((offset + bytes.len()).max(1).next_multiple_of(stretch_bytes));
        let timestamp = Timestamp { value: timestamp.value, bits: timestamp.bits };
        let piece = Piece { sender, arrival: time, timestamp, antenna, heap_bytes, offset, bytes };
        let antenna = antenna as usize;
        match self.machine.handle_piece(piece) {
            Ok(()) => {
                self.senders[antenna - antennas.start] = sender;
                self.has_pieces[antenna - antennas.start] = true;
                if self.machine.is_holding_back(antenna) {
                    self.unusable.note_held_back(Arrival { sender, time }, antenna);
                }
            }
            Err(_) if antenna < self.shared_antennas && !antennas.contains(&antenna) => {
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
        self.unusable.note_refusal(arrival, refusal, self.senders.contains(&arrival.sender));
        self.context(arrival, datagram);
    }

    fn context(&mut self, arrival: Arrival, datagram: &[u8]) {
        self.salvager.save_datagram(arrival, datagram, self.spare_bytes());
    }
}
