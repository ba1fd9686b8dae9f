//! The one function that decides whether a heap's timestamp is believed, for the stream and for dumps alike.
//!
//! - An early packet condemns its heap.
//! - A heap of which a packet came in time is believed.
//! - So is a late one if the whole array was as late: the clock goes back to it, or its antenna comes in time again.
//! - One that others have overtaken is believed only if its antenna then filled every place, once, until it caught up.
//!   A network that has held packets up does so. A wrong clock stays behind, or leaves a gap, or stamps a place twice,
//!   or runs on into packets that are early.

use std::time::Duration;

use crate::Settings;
use crate::clock::Clock;
use crate::ledger::{Ledger, SIGN_REACH};
use crate::stamp::{Heap, Sighting};
use crate::votes::LONGEST_HEAP;

/// How long an antenna has to catch up after an overtaken heap.
const CATCH_UP_TIME: Duration = Duration::from_secs(10);

/// Only `Believed`, `Early` and `Unproven` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Believed,
    /// It is ahead of an unset clock, which will reach it.
    Unreached,
    /// It is ahead of a set clock, but a majority may yet move that.
    Ahead,
    /// It is ahead of a clock that has had time to follow it.
    Early,
    /// It is believed unless a packet that condemns it is about to come. Zeros wait for that.
    Unfinished,
    /// It is late, and nothing has shown why.
    Behind,
    /// Its antenna has caught up, but may yet give a sign of a wrong clock.
    CaughtUp,
    /// It is late, and a wrong clock explains that as well as a slow network does.
    Unproven,
}

pub(crate) fn judge(
    heap: &Heap,
    lane: &Ledger,
    clock: &Clock,
    settings: &Settings,
    now: Duration,
) -> Verdict {
    if !clock.is_set() {
        let seen = Sighting { arrival: now.max(heap.last_arrival), end: heap.reach };
        return if clock.is_ahead(seen) { Verdict::Unreached } else { Verdict::Believed };
    }
    if heap.was_ahead && clock.is_ahead(heap.best) {
        let deadline = heap.best.arrival + 2 * settings.tolerance();
        return if now >= deadline && clock.has_counted(deadline) { Verdict::Early } else { Verdict::Ahead };
    }
    // Its sender may send each packet as it is sampled, or these are the first of a burst that is early. The rest can show
    // that for as long as the heap's end is ahead of the clock.
    let ends_ahead = |arrival| clock.is_ahead(Sighting { arrival, end: heap.end });
    let may_be_shown = !heap.was_behind && ends_ahead(now) && now < heap.first_arrival + LONGEST_HEAP;
    if ends_ahead(heap.last_arrival) && (may_be_shown || now < heap.first_arrival + settings.burst()) {
        return Verdict::Unfinished;
    }
    if !heap.was_behind {
        Verdict::Believed
    } else if heap.is_overtaken {
        judge_overtaken(heap, lane, clock, settings, now)
    } else if !clock.is_behind(heap.best) || lane.timely_end > heap.bytes.end {
        Verdict::Believed
    } else {
        Verdict::Behind
    }
}

fn judge_overtaken(heap: &Heap, lane: &Ledger, clock: &Clock, settings: &Settings, now: Duration) -> Verdict {
    // A clock that has just slipped back by a heap fills that heap's holes, and shows itself by a second content.
    let is_sole = lane.second_at.is_none_or(|it| it + settings.burst() < heap.first_arrival);
    if is_sole && (heap.has_timely_mate || lane.has_timely_mate(heap, settings.rate())) {
        return if now < heap.first_arrival + settings.burst() {
            Verdict::Unfinished
        } else {
            Verdict::Believed
        };
    }
    let has_caught_up = || {
        let run = lane.heard.within(heap.bytes.start..u64::MAX).next();
        run.is_some_and(|run| {
            let last = Sighting { arrival: lane.late_at, end: run.end / settings.cell_bytes() };
            let trails_by = lane.furthest_then.saturating_sub(last.end) as f64;
            let is_level_with_array = trails_by <= settings.rate() * settings.wait.as_secs_f64();
            run.start == heap.bytes.start
                && lane.timely.within(heap.bytes.end..run.end).next().is_some()
                && (!clock.is_behind(last) || is_level_with_array)
        })
    };
    match heap.caught_up_at {
        // The rest of its heap may yet come in time.
        None if !clock.is_behind(Sighting { arrival: now, end: heap.end }) => Verdict::Behind,
        _ if heap.bytes.start < lane.suspect_end => Verdict::Unproven,
        Some(then) if now >= then + SIGN_REACH => Verdict::Believed,
        Some(_) => Verdict::CaughtUp,
        None if has_caught_up() => Verdict::CaughtUp,
        None if now >= heap.last_arrival + CATCH_UP_TIME => Verdict::Unproven,
        None => Verdict::Behind,
    }
}
