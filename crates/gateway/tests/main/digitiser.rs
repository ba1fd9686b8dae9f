//! Simulated time, and digitisers whose samples say where they came from.
//!
//! A tick is 10 ms, in which each antenna takes one packet's worth of samples. So the simulation counts both times and
//! positions in ticks.

use std::net::SocketAddr;
use std::time::Duration;

pub type Tick = i64;

pub const WAIT: Tick = 20;
pub const REPORT: Tick = 5;
pub const HEAP: Tick = 4;
pub const STRETCH: Tick = 2;
pub const SECOND: Tick = 100;
pub const FOR_EVER: Tick = 1 << 40;

pub const PACKET_SAMPLES: u64 = 8;
pub const SAMPLE_BYTES: usize = 12;
pub const PACKET_BYTES: usize = PACKET_SAMPLES as usize * SAMPLE_BYTES;

pub fn time(ticks: Tick) -> Duration {
    Duration::from_millis(10 * ticks as u64)
}

pub fn position(ticks: Tick) -> u64 {
    ticks as u64 * PACKET_SAMPLES
}

pub fn ticks(position: u64) -> Tick {
    (position / PACKET_SAMPLES) as Tick
}

pub fn address(antenna: usize) -> SocketAddr {
    ([192, 0, 2, antenna as u8], 7148).into()
}

/// A packet's content, into which only the oracle looks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Samples {
    pub antenna: usize,
    /// The position with which they were stamped.
    pub label: Tick,
    /// The position at which they were really taken.
    pub taken: Tick,
}

#[derive(Clone, Copy)]
pub enum Packet {
    Samples(Samples),
    Stop { antenna: usize },
    Descriptors { antenna: usize, fit: bool },
}

#[derive(Clone, Default)]
pub struct Digitiser {
    /// How far its clock is ahead.
    pub error: Tick,
    /// What its error gains each second.
    pub drift: Tick,
    pub silent_until: Tick,
    /// The network holds its packets until then, and delivers them all at once.
    pub delayed_until: Tick,
    /// The label with which its present heap began.
    heap: Option<Tick>,
}

impl Samples {
    pub fn encode(self) -> Vec<u8> {
        let sample = [self.antenna as Tick, self.label, self.taken].map(|it| (it as i32).to_le_bytes());
        sample.as_flattened().repeat(PACKET_SAMPLES as usize)
    }

    /// Panics unless the bytes are those of one packet.
    pub fn decode(bytes: &[u8]) -> Samples {
        let field = |index: usize| Tick::from(i32::from_le_bytes(bytes.as_chunks().0[index]));
        let samples = Samples { antenna: field(0) as usize, label: field(1), taken: field(2) };
        assert_eq!(samples.encode(), bytes, "these bytes are no packet's");
        samples
    }
}

impl Digitiser {
    /// It abandons its heap, and goes on with the next.
    pub fn restart(&mut self) {
        self.heap = None;
    }

    pub fn emit(&mut self, antenna: usize, taken: Tick) -> Option<Samples> {
        if taken % SECOND == 0 {
            self.error += self.drift;
        }
        let label = taken + self.error;
        let offset = label.rem_euclid(HEAP);
        if offset == 0 {
            self.heap = Some(label);
        }
        (self.heap == Some(label - offset)).then_some(Samples { antenna, label, taken })
    }
}
