//! Times a shadow against live output, token for token, to tell whether it keeps up.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::estimate::SLACK;
use crate::machine::ms;

/// A shadow has kept up once it has been at most [`SLACK`] behind for this long, and for so many units.
/// What it is behind at the commit is the stall of the switch.
const MIN_STREAK: Duration = ms(700);
const MIN_UNITS: usize = 4;
/// Between the halves of that time, it may have lost this share of the time on live output, and this much by chance.
const MAX_DRIFT: f64 = 0.05;
const JITTER: Duration = ms(10);

#[derive(Default)]
pub(super) struct Race {
    /// When each side had all tokens before some end, as far as the other has yet to get there.
    live: VecDeque<(u64, Time)>,
    shadow: VecDeque<(u64, Time)>,
    /// For each unit of the streak, when it was delivered, and by how many seconds the shadow was later.
    streak: Vec<(Time, f64)>,
    is_steady: bool,
}

impl Race {
    pub fn live_reached(&mut self, now: Time, end: u64) {
        if self.live.back().is_none_or(|&(last, _)| end > last) {
            self.live.push_back((end, now));
            self.compare();
        }
    }

    pub fn shadow_reached(&mut self, now: Time, end: u64) {
        self.shadow.push_back((end, now));
        self.compare();
    }

    fn compare(&mut self) {
        while let Some(&(end, answered)) = self.shadow.front()
            && let Some(delivered) = self.delivery_of(end)
        {
            self.shadow.pop_front();
            self.live.retain(|&(live, _)| live >= end);
            match answered > delivered + SLACK {
                true => self.streak.clear(),
                false => self.streak.push((delivered, answered.as_secs_f64() - delivered.as_secs_f64())),
            }
            self.is_steady = is_steady(&self.streak);
        }
    }

    fn delivery_of(&self, end: u64) -> Option<Time> {
        self.live.iter().find(|&&(live, _)| live >= end).map(|&(_, time)| time)
    }

    /// `awaited` is the end of the shadow's oldest unanswered unit.
    pub fn has_kept_up(&self, now: Time, awaited: Option<u64>) -> bool {
        self.is_steady && awaited.and_then(|end| self.delivery_of(end)).is_none_or(|due| now <= due + SLACK)
    }
}

/// Chance only ever makes an answer later, so the least lag of each half shows the trend.
fn is_steady(streak: &[(Time, f64)]) -> bool {
    let &[(first, _), .., (last, _)] = streak else { return false };
    let least = |half: &[(Time, f64)]| half.iter().map(|&(_, lag)| lag).fold(f64::INFINITY, f64::min);
    let (earlier, later) = streak.split_at(streak.len() / 2);
    let allowed = (last - first).mul_f64(MAX_DRIFT / 2.0) + JITTER;
    streak.len() >= MIN_UNITS
        && last >= first + MIN_STREAK
        && least(later) - least(earlier) <= allowed.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Live output has a token every 100 ms. Returns the first at which a shadow with these lags has kept up.
    fn kept_up_at(lag: impl Fn(i64) -> i64) -> Option<i64> {
        let mut race = Race::default();
        (1..30).find(|&token| {
            let [live, shadow] = [0, lag(token)].map(|lag| ms((5000 + 100 * token + lag) as u64));
            race.live_reached(live, token as u64);
            race.shadow_reached(shadow, token as u64);
            race.has_kept_up(live.max(shadow), None)
        })
    }

    #[test]
    fn a_shadow_must_be_close_or_ahead_for_a_while() {
        assert_eq!([-400, 0, 150, 151].map(|lag| kept_up_at(|_| lag)), [Some(8), Some(8), Some(8), None]);
        assert_eq!(kept_up_at(|token| if token == 5 { 200 } else { 0 }), Some(13));
    }

    #[test]
    fn one_that_is_ahead_but_losing_ground_has_not_kept_up() {
        assert_eq!(kept_up_at(|token| 15 * token - 600), None);
    }

    #[test]
    fn one_that_has_stopped_answering_no_longer_keeps_up() {
        let mut race = Race::default();
        (1..=10).for_each(|token| race.live_reached(ms(100 * token), token));
        (1..10).for_each(|token| race.shadow_reached(ms(100 * token), token));
        assert_eq!([1150, 1151].map(|now| race.has_kept_up(ms(now), Some(10))), [true, false]);
    }
}
