//! SPEAD, in which digitisers send samples over UDP: packets become heaps, and heaps become a stream.
//! `sender` goes the other way, for outputs.
//!
//! There is no I/O and no clock here. docs/formats.md says which items a heap must have.

mod clock;
mod heaps;
mod packet;
mod sender;
mod stops;
mod transpose;
mod window;

use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;

use self::heaps::{Heap, Heaps};
use self::packet::Packet;
pub use self::sender::{DEFAULT_PACKET_BYTES, MIN_PACKET_BYTES, Packetizer};
use self::stops::Stops;
use self::window::Window;
pub use self::window::{Hearing, Settings, Settled};

/// The items of a heap, with the numbers that MeerKAT's digitisers give them.
const TIMESTAMP: u64 = 0x1600;
const FIRST_ANTENNA: u64 = 0x3101;
const SAMPLES: u64 = 0x3300;
const STREAM_CONTROL: u64 = 0x6;
const STOP: u64 = 2;

/// What became of all that was sent. Samples are counted for each antenna.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Counts {
    pub real_samples: u64,
    /// Settled as flagged zeros.
    pub missing_samples: u64,
    /// Those of the missing that another gateway has supplied.
    pub supplied_samples: u64,
    /// Heard, and not settled yet. What a gateway still holds at its end is dropped.
    pub held_samples: u64,
    pub packets: u64,
    pub malformed_packets: u64,
    /// From addresses that may not send.
    pub foreign_packets: u64,
    /// Those that were used. The rest of the counts are of heaps that were not.
    pub heaps: u64,
    pub repeated: u64,
    /// Some of their packets never came.
    pub incomplete: u64,
    /// Their place had been settled.
    pub late: u64,
    /// The buffer was full, because the cluster was not taking samples.
    pub overflowed: u64,
    /// Their antennas, length or timestamp made no sense.
    pub misfit: u64,
    /// What was wrong with the last of those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_misfit: Option<String>,
}

impl Counts {
    fn misfit(&mut self, why: String) {
        self.misfit += 1;
        self.last_misfit = Some(why);
    }
}

/// Where a packet came from, and when it reached the machine. Only the gaps between such times count.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub sender: SocketAddr,
    pub time: Duration,
}

/// Takes packets as they come, and gives each position once, in order. Times are since any fixed moment.
pub struct Receiver {
    heaps: Heaps,
    window: Window,
    counts: Counts,
    stops: Stops,
}

impl Receiver {
    /// All before position `first` is settled already.
    pub fn new(settings: Settings, first: u64) -> Receiver {
        let heaps = Heaps::new(settings.wait, settings.buffer_bytes);
        let stops = Stops::new(settings.wait);
        Receiver { heaps, window: Window::new(settings, first), counts: Counts::default(), stops }
    }

    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    /// For a packet that is dropped because of who sent it.
    pub fn count_foreign(&mut self) {
        self.counts.packets += 1;
        self.counts.foreign_packets += 1;
    }

    pub fn receive(&mut self, now: Duration, sender: SocketAddr, bytes: &[u8]) {
        self.receive_queued(now, Arrival { sender, time: now }, bytes);
    }

    /// For a packet that may have lain in a socket. `now` leaves out the time for which we did not run.
    pub fn receive_queued(&mut self, now: Duration, arrival: Arrival, bytes: &[u8]) {
        let sender = arrival.sender;
        self.counts.packets += 1;
        let Some(packet) = Packet::parse(bytes) else {
            self.counts.malformed_packets += 1;
            return;
        };
        let Some(heap) = self.heaps.add(now, arrival, packet, &mut self.counts) else { return };
        let Heap { items, payload } = &heap;
        if items.number(STREAM_CONTROL, payload) == Some(STOP) {
            self.stops.hear_stop(now, sender);
        }
        // Other heaps have descriptors, or news for somebody else.
        let Some(samples) = items.bytes(SAMPLES, payload) else { return };
        let antenna = items.number(FIRST_ANTENNA, payload).unwrap_or(0);
        let Some(timestamp) = items.counter(TIMESTAMP, payload) else {
            return self.counts.misfit(format!("it has no timestamp, which is item {TIMESTAMP:#x}"));
        };
        if self.window.add(now, timestamp, antenna, samples, &mut self.counts) {
            self.stops.hear_samples(now, sender);
        }
    }

    pub fn hearing(&mut self, now: Duration) -> Hearing {
        self.window.hearing(now)
    }

    /// Accepts a lone digitiser's jumps as far as `position`. [`Hearing::vouched`] goes on from there at its pace.
    pub fn accept(&mut self, position: u64) {
        self.window.accept(position);
    }

    /// Tells it how far other digitisers of the array have got, which matters when all of ours are silent.
    ///
    /// One that is in doubt may be at `furthest`. If it is right, ours will come back there, however far ahead that is.
    pub fn follow(&mut self, now: Duration, position: u64, furthest: u64) {
        self.window.follow(now, position, furthest);
    }

    /// The next stretch whose content is decided. Until it is asked for, latecomers can still get in.
    pub fn settle(&mut self, now: Duration) -> Option<Settled> {
        self.heaps.expire(now, self.window.openness(now), &mut self.counts);
        self.window.settle(now, &mut self.counts)
    }

    /// Settles nothing beyond the newest heap so far. Heaps before that still get their time to arrive, so a
    /// gateway that stops puts no zeros where its successor has samples.
    ///
    /// If it holds heaps beyond a jump that is in doubt, call it again until that is decided, or a minute has passed.
    /// At the end of the stream the jump is believed at once, since nobody can be made late any more.
    pub fn cut_off(&mut self, now: Duration, is_end_of_stream: bool) {
        self.window.cut_off(now, is_end_of_stream);
    }

    /// Whether it has been cut off, and no more heaps are to be expected before the cut.
    pub fn has_reached_cut(&mut self, now: Duration) -> bool {
        self.window.has_reached_cut(now)
    }

    /// Whether the senders have said that the stream stops, and all have since fallen silent.
    pub fn has_stopped(&self, now: Duration) -> bool {
        self.stops.is_end(now) && self.window.is_silent(now)
    }
}
