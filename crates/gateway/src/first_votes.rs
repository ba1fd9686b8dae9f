//! The first packets that a gateway hears, which wait until their votes have been counted.
//!
//! Until then the clock is unset, or is one that a delay may have set back. Either would believe clocks that lag.

use std::time::Duration;

use crate::piece::Span;
use crate::stamp::Stamp;
use crate::window::Window;
use crate::{REPORT_INTERVAL, Settings};

/// Within this time all gateways have reported their first votes, and have had the count.
const COUNT_TIME: Duration = REPORT_INTERVAL.saturating_mul(4);

#[derive(Default)]
pub(crate) struct FirstVotes {
    packets: Vec<Packet>,
}

pub(crate) struct Packet {
    pub stamp: Stamp,
    lane: usize,
    start: u64,
    bytes: Box<[u8]>,
}

impl FirstVotes {
    /// Returns false if the window has no room.
    pub fn hold(&mut self, window: &mut Window, stamp: Stamp, Span { lane, start, bytes }: Span) -> bool {
        let has_room = window.reserve(bytes.len() + size_of::<Packet>());
        self.packets.extend(has_room.then(|| Packet { stamp, lane, start, bytes: bytes.into() }));
        has_room
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// Whether no majority is to be expected any more.
    pub fn is_overdue(&self, settings: &Settings, now: Duration) -> bool {
        self.packets.first().is_some_and(|it| now >= it.stamp.seen.arrival + COUNT_TIME.min(settings.wait))
    }

    pub fn release(self, window: &mut Window) -> Vec<Packet> {
        window.free_reserved();
        self.packets
    }
}

impl Packet {
    pub fn span(&self) -> Span<'_> {
        Span { lane: self.lane, start: self.start, bytes: &self.bytes }
    }
}
