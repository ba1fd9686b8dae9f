//! How far a gateway with only one digitiser, whose clock nothing outvotes, lets silent slices follow it.
//!
//! They follow that digitiser's pace, but not its jumps, nor whatever took it to where this gateway started. Such
//! doubt only delays output, so a gateway need remember nothing across a restart. It accepts as much as the other
//! slices have got past anyway. If the digitiser stops, it goes on at the pace that the slice's gateways have measured,
//! which no right clock trails. It accepts the rest at once only if nothing else can keep it from losing samples.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use retune_formats::spead::Hearing;
use tokio::time::{Instant, sleep};

use super::room::Room;
use super::shared::SharedPool;
use super::{Monitor, Post};

const STEP: Duration = Duration::from_millis(50);
/// A digitiser that none of its gateways has heard for this long has stopped.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);
/// What is vouched for has reached the readers after so many steps, unless something else holds them up.
const FOLLOW_STEPS: usize = 100;
/// Samples may have been taken so long before the gateway was opened.
const HEAD_START: Duration = Duration::from_secs(1);

/// What a gateway sees at one step.
#[derive(Clone, Default)]
struct Observation {
    /// In samples a second.
    pace: u64,
    hearing: Hearing,
    /// Whether it is active, and has not been told to stop. Any other may be alone in its silence or its backlog.
    speaks_for_slice: bool,
    others_hear: bool,
    room: Room,
    /// How far the slowest reader asks.
    wanted: u64,
}

/// Decides how much doubt to give up.
#[derive(Default)]
struct Patience {
    heard_at: Option<Duration>,
    /// What it vouched for when the silence began to count.
    base: u64,
    /// It is counted in steps, so a pause of this process is no silence.
    silence: Duration,
    /// What was vouched for at each of the last steps.
    vouched: VecDeque<u64>,
}

impl Patience {
    /// The position up to which jumps are to be accepted.
    fn step(&mut self, seen: &Observation) -> u64 {
        let paced = self.paced(seen);
        if self.needs_room(seen) { u64::MAX } else { paced }
    }

    /// Where time has taken a digitiser that has stopped, at least.
    fn paced(&mut self, seen: &Observation) -> u64 {
        let is_heard = std::mem::replace(&mut self.heard_at, seen.hearing.heard_at) != self.heard_at;
        let counts = seen.speaks_for_slice && !is_heard && !seen.others_hear;
        self.silence = if counts { self.silence + STEP } else { Duration::ZERO };
        let Some(stopped_for) = self.silence.checked_sub(STOP_TIMEOUT) else {
            self.base = seen.hearing.vouched;
            return 0;
        };
        self.base.saturating_add((seen.pace as f64 * stopped_for.as_secs_f64()) as u64)
    }

    /// Whether its samples wait for room, the room waits for readers, and the readers wait for more to be vouched for.
    fn needs_room(&mut self, seen: &Observation) -> bool {
        let Hearing { vouched, is_filling, is_crowded, .. } = seen.hearing;
        self.vouched.push_back(vouched);
        if self.vouched.len() > FOLLOW_STEPS {
            self.vouched.pop_front();
        }
        let is_short = (is_filling && seen.room.is_at_limit) || (is_crowded && seen.room.is_lacking());
        seen.speaks_for_slice && is_short && seen.wanted > self.vouched[0]
    }
}

/// The least pace of a digitiser, if a gateway of that age has settled so many of its samples.
fn least_pace(samples: u64, age: Duration) -> u64 {
    (samples as f64 / (HEAD_START + age).as_secs_f64()) as u64
}

pub(super) async fn vouch(
    post: &Post,
    pool: &SharedPool,
    monitor: &Monitor,
    opened_at: Instant,
) -> Infallible {
    let antennas = post.settings.antennas.len();
    if antennas > post.settings.heap_antennas {
        return std::future::pending().await;
    }
    let mut patience = Patience::default();
    loop {
        let ingested = post.client.view().marks.ingested.0;
        // After a pause our clock must catch up first, or it would go on from the others' position by that much.
        sleep(STEP).await;
        let pace = least_pace(monitor.counts().real_samples / antennas as u64, opened_at.elapsed());
        pool.change(|pool| pool.pace = pool.pace.max(pace));
        let seen = pool.look(|pool| Observation {
            pace: pool.pace,
            hearing: monitor.hearing(),
            speaks_for_slice: pool.is_active && !pool.is_stopping,
            others_hear: pool.others_hear(),
            room: pool.room,
            wanted: pool.wanted,
        });
        monitor.accept(patience.step(&seen).max(ingested));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 1000;

    /// Its digitiser has been heard from its opening until `last`.
    fn active(age: Duration, last: Option<Duration>) -> Observation {
        let heard_at = last.min(Some(age));
        let samples = heard_at.map_or(0, |time| (time.as_secs_f64() * RATE as f64) as u64);
        let hearing = Hearing { heard_at, vouched: samples, ..Hearing::default() };
        Observation {
            pace: least_pace(samples, heard_at.unwrap_or(age)),
            hearing,
            speaks_for_slice: true,
            wanted: u64::MAX,
            ..Observation::default()
        }
    }

    fn times(until: Duration) -> impl Iterator<Item = Duration> {
        (1..).map(|step| STEP * step).take_while(move |&time| time < until)
    }

    /// How long it takes to accept anything, if that is under two minutes.
    fn wait(patience: &mut Patience, seen: impl Fn(Duration) -> Observation) -> Option<Duration> {
        times(2 * STOP_TIMEOUT).find(|&time| patience.step(&seen(time)) > 0)
    }

    #[test]
    fn a_minute_after_the_last_heap_it_goes_on_nearly_as_fast_as_time_but_never_faster() {
        let (mut patience, last) = (Patience::default(), Duration::from_secs(10));
        for time in times(100 * STOP_TIMEOUT) {
            let seconds = patience.step(&active(time, Some(last))) as f64 / RATE as f64;
            let most = time.checked_sub(last + STOP_TIMEOUT).map_or(0.0, |it| (last + it).as_secs_f64());
            assert!((0.9 * most..=most).contains(&seconds), "{seconds} after {time:?}");
        }
    }

    #[test]
    fn nothing_is_accepted_while_the_digitiser_is_heard_or_if_it_never_was() {
        for last in [None, Some(Duration::MAX)] {
            assert_eq!(wait(&mut Patience::default(), |time| active(time, last)), None);
        }
    }

    #[test]
    fn the_silence_of_a_standby_or_beside_one_that_hears_does_not_count() {
        let (mut patience, active) = (Patience::default(), |time| active(time, Some(STEP)));
        assert_eq!(wait(&mut patience, |time| Observation { speaks_for_slice: false, ..active(time) }), None);
        assert_eq!(wait(&mut patience, |time| Observation { others_hear: true, ..active(time) }), None);
        assert_eq!(wait(&mut patience, active), Some(STOP_TIMEOUT));
    }

    fn short_of_room(age: Duration, is_filling: bool, is_crowded: bool, room: (bool, bool)) -> Observation {
        let mut seen = active(age, Some(age));
        (seen.hearing.is_filling, seen.hearing.is_crowded) = (is_filling, is_crowded);
        (0..100).for_each(|_| seen.room.step(room.0, room.1));
        seen
    }

    #[test]
    fn doubt_ends_when_the_active_gateway_needs_the_room() {
        let ends = |speaks_for_slice, is_filling, is_crowded, room| {
            let seen = Observation { speaks_for_slice, ..short_of_room(STEP, is_filling, is_crowded, room) };
            Patience::default().step(&seen) == u64::MAX
        };
        let [at_limit, refused, neither] = [(true, false), (false, true), (false, false)];
        assert!(ends(true, true, false, at_limit) && ends(true, true, true, refused));
        assert!(!ends(true, true, true, neither), "the nodes only hang");
        assert!(!ends(true, true, false, refused) && !ends(true, true, false, neither));
        assert!(!ends(true, false, false, at_limit) && !ends(false, true, true, at_limit));
    }

    #[test]
    fn doubt_does_not_end_while_a_reader_is_far_short_of_what_is_vouched_for() {
        for (lag, ends) in [(4 * RATE, true), (6 * RATE, false)] {
            let seen = |time| {
                let seen = short_of_room(time, time >= STOP_TIMEOUT, false, (true, false));
                Observation { wanted: seen.hearing.vouched.saturating_sub(lag), ..seen }
            };
            assert_eq!(wait(&mut Patience::default(), seen), ends.then_some(STOP_TIMEOUT));
        }
    }
}
