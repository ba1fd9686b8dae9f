//! What one gateway has been given, and which wrong timestamps it may have believed.
//!
//! A packet that is stamped `e` too late and delayed by `d` arrives just as a right one does that is delayed by `d - e`.
//! So a wrong timestamp may be believed in these cases, and in no other:
//!
//! 1. The gateway had not been told of a set array clock.
//! 2. The packet came within the wait of its timestamp. Right ones that do so must be stored. A heap may leave in one
//!    burst, so that timestamp is the end of any packet of its heap, and the time is that when both had come.
//! 3. The array was not known to have passed its place a wait earlier, so all of it may have stalled or been delayed.
//!    That does not hold for an antenna which has been overdue for over 0.4 s, and has sent nothing in time since.
//! 4. It looks delayed. Its antenna's packets run from it without a gap into one that came in time. Neither just
//!    before it nor soon after that one did the antenna send an early packet, or a second content for a place.

use std::collections::{BTreeMap, HashMap};

use crate::digitiser::*;

/// How near a sign of a wrong clock must be to count. It is a little under the 0.4 s that the manual states.
const SOON: Tick = 38;

#[derive(Default)]
pub struct Evidence {
    packets: BTreeMap<usize, Vec<Heard>>,
    /// The first content of each antenna and label, as when it was taken.
    contents: HashMap<(usize, Tick), Tick>,
    has_had_reply: bool,
    /// Times, each with a position that the array was then known to have passed.
    passed: Vec<(Tick, Tick)>,
}

struct Heard {
    samples: Samples,
    arrival: Tick,
    /// The start of its heap.
    heap: Tick,
    /// By how much it may have been in time. It is negative if it was late.
    margin: Tick,
    may_be_in_time: bool,
    shows_wrong_clock: bool,
}

impl Evidence {
    /// `passed` is the position that both the gateway's clock and the furthest packet of any gateway have passed.
    pub fn note_reply(&mut self, now: Tick, passed: u64) {
        // What was sent before a gateway started cannot be on its way to it.
        let is_first = !std::mem::replace(&mut self.has_had_reply, true) && self.packets.is_empty();
        self.passed.push((if is_first { -FOR_EVER } else { now }, ticks(passed) - 1));
    }

    /// `clock` has the bounds of the gateway's clock, if that is set. `rate` is the stated sample rate over the true one.
    pub fn note_packet(
        &mut self,
        (samples, heap): (Samples, Tick),
        arrival: Tick,
        clock: Option<[u64; 2]>,
        rate: f64,
    ) {
        let lead = |position| samples.label + 1 - ticks(position);
        let leads = clock.map(|[min, max]| [lead(max) - 2, lead(min) + 2]);
        let ([least, most], tolerance) =
            (leads.unwrap_or([-FOR_EVER, FOR_EVER]), (WAIT as f64 * rate.min(1e3)) as Tick);
        if -tolerance <= least && most <= tolerance {
            self.passed.push((arrival, samples.label));
        }
        // An early packet has given its clock away already, and casts no doubt on the right one that comes later.
        let place = self.contents.entry((samples.antenna, samples.label));
        let has_place = samples.label >= 0 && most <= tolerance;
        let is_second = has_place && *place.or_insert(samples.taken) != samples.taken;
        self.packets.entry(samples.antenna).or_default().push(Heard {
            samples,
            arrival,
            heap,
            margin: most + tolerance,
            may_be_in_time: most >= -tolerance,
            shows_wrong_clock: least > tolerance || is_second,
        });
    }

    fn was_passed(&self, heard: &Heard) -> bool {
        self.passed.iter().any(|&(at, end)| at + WAIT + 2 <= heard.arrival && end > heard.samples.label + 1)
    }

    /// Whether the antenna had shown that it is behind when the last of these packets came.
    fn was_lagging(&self, packets: &[Heard]) -> bool {
        let now = packets[packets.len() - 1].arrival;
        let mut behind =
            packets.iter().rev().take_while(|it| !it.may_be_in_time).filter(|it| it.samples.label >= 0);
        behind.any(|it| it.arrival + SOON + 4 <= now && self.was_passed(it))
    }

    /// Which of the cases above lets the gateway believe these samples, if any does.
    pub fn excuse(&self, samples: Samples) -> Option<&'static str> {
        let packets = self.packets.get(&samples.antenna)?;
        packets.iter().enumerate().filter(|(_, it)| it.samples == samples).find_map(|(index, heard)| {
            if heard.may_be_in_time {
                Some("a wrong packet came in time")
            } else if packets.iter().any(|mate| is_in_time_with(heard, mate)) {
                Some("a wrong packet's heap came in time")
            } else if !self.was_passed(heard) && !self.was_lagging(&packets[..=index]) {
                Some("a wrong packet came before the array had passed it")
            } else {
                looks_delayed(packets, index).then_some("a wrong packet looked delayed")
            }
        })
    }
}

fn is_in_time_with(heard: &Heard, mate: &Heard) -> bool {
    let gain = mate.samples.label - heard.samples.label - (mate.arrival - heard.arrival).max(0);
    mate.heap == heard.heap && heard.margin + gain >= 0
}

fn looks_delayed(packets: &[Heard], index: usize) -> bool {
    let Heard { samples, arrival, .. } = packets[index];
    let mut later = Vec::from_iter(packets.iter().filter(|it| it.samples.label > samples.label));
    later.sort_by_key(|it| it.samples.label);
    let mut last = samples.label;
    let run =
        later.iter().take_while(|it| it.samples.label <= std::mem::replace(&mut last, it.samples.label) + 1);
    let caught_up_at = run.filter(|it| it.may_be_in_time).map(|it| it.arrival.max(arrival)).min();
    caught_up_at.is_some_and(|caught_up_at| {
        // The last packet before a silence counts too, however long ago it came.
        let first = packets.partition_point(|it| it.arrival < arrival - SOON).saturating_sub(1);
        !packets[first..].iter().any(|it| it.shows_wrong_clock && it.arrival <= caught_up_at + SOON)
    })
}
