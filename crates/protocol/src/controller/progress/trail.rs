//! When ingress reached each position, which turns the seconds of `lead` and `keep` into positions.
//!
//! A recent rate will not do for that. The marks only rise, so one burst would push the horizon too far off,
//! and one pause would release all that was kept.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::model::view::Watermarks;
use crate::settings::{IDLE_TIMEOUT, THROUGHPUT_WINDOW};

/// A shorter gap in the input is ordinary jitter.
const MIN_PAUSE: Duration = ms(250);
/// A pause lasts for as long as the stream is this many times slower than its mean pace.
const SLOWDOWN_IN_A_PAUSE: u128 = 4;

/// A new leader assumes that input has come for so long since the last one's last commit.
const LEADERLESS_TIME: Duration = ms(5000);
/// It goes by that for so long, by when the stream has passed any such guess.
const TAKEOVER_TIME: Duration = ms(8000);

#[derive(Default)]
pub(in crate::controller) struct Trail {
    steps: VecDeque<(Time, u64)>,
    /// The steps of the last `keep`, by a clock on which no gap is longer than [`MIN_PAUSE`].
    kept: VecDeque<(Duration, u64)>,
    /// The first step of the present spell of movement. How long that one took is not known.
    spell_began: Option<Time>,
    /// The lead from before this spell, or from the last leader. It holds until the spell has a pace of its own.
    inherited: u64,
    /// Whether this leader has seen the stream come to rest before.
    has_rested: bool,
    /// When this leader took over a stream that had a pace, and how far it may have got by then.
    takeover: Option<(Time, u64)>,
}

impl Trail {
    pub fn record(&mut self, now: Time, marks: &Watermarks, lead: Duration, keep: Duration) {
        match self.steps.back() {
            None => {
                self.inherited = marks.horizon.0.saturating_sub(marks.ingested.0);
                let reach = marks.ingested.0.saturating_add(self.over(LEADERLESS_TIME, lead));
                self.takeover = (reach > marks.ingested.0).then_some((now, reach));
            }
            Some(&(_, last)) if marks.ingested.0 <= last => return,
            Some(&(then, _)) if now >= then + IDLE_TIMEOUT => {
                // Halving keeps one fast spell from putting updates off for ever, if only short ones follow it.
                if std::mem::replace(&mut self.has_rested, true) {
                    self.inherited /= 2;
                }
                (self.inherited, self.spell_began) = (self.ahead(lead), Some(now));
            }
            Some(_) => _ = self.spell_began.get_or_insert(now),
        }
        let gap = self.steps.back().map_or(Duration::ZERO, |&(then, _)| now - then);
        let flowed = self.kept.back().map_or(Duration::ZERO, |&(flowed, _)| flowed + gap.min(MIN_PAUSE));
        push_step(&mut self.kept, (flowed, marks.ingested.0), keep);
        push_step(&mut self.steps, (now, marks.ingested.0), pace_over(lead));
    }

    /// How far the input may have got after `time`, if this leader has only just taken over.
    ///
    /// It then has no rate of its own. Until the sources have found it, the stream looks at rest, and their first reports
    /// bring all that came during the change. But the lead that it has inherited shows the pace.
    pub fn reach_in_takeover(&self, now: Time, time: Duration, lead: Duration) -> Option<u64> {
        let (_, assumed) = self.takeover.filter(|&(began, _)| now < began + TAKEOVER_TIME)?;
        Some(assumed.max(self.steps.back()?.1).saturating_add(self.over(time, lead)))
    }

    /// The positions that pass in `time`, at the pace that the lead stands for.
    fn over(&self, time: Duration, lead: Duration) -> u64 {
        if lead.is_zero() { 0 } else { (self.ahead(lead) as f64 * time.div_duration_f64(lead)) as u64 }
    }

    /// The last step that is so much older than the newest, unless that was before this leader's time.
    fn before(&self, time: Duration) -> Option<(Time, u64)> {
        let moment = self.steps.back()?.0.checked_sub(time)?;
        Some(self.steps[self.steps.partition_point(|&(then, _)| then <= moment).checked_sub(1)?])
    }

    /// The position from which input is still to be kept.
    pub fn kept_from(&self, keep: Duration) -> u64 {
        match (self.kept.front(), self.kept.back()) {
            (Some(&(oldest, position)), Some(&(newest, _))) if newest - oldest >= keep => position,
            _ => 0,
        }
    }

    /// The lead in positions. It builds up as the stream keeps moving, so that a short burst does not push
    /// updates far off, and it outlasts a pause.
    pub fn ahead(&self, lead: Duration) -> u64 {
        let (Some(&(now, position)), Some(began)) = (self.steps.back(), self.spell_began) else {
            return self.inherited;
        };
        let (then, earlier) = self.before(pace_over(lead).min(now - began)).unwrap_or((now, position));
        let (moved, time) = (position - earlier, now - then);
        let at_pace = |moved: u64, time: Duration| match time * 2 <= lead {
            true => self.inherited.max(2 * moved),
            false => (moved as f64 * lead.div_duration_f64(time)) as u64,
        };
        // A pause that was too short to end the spell says nothing of the pace either.
        let unbroken = self.pause_since(then).map(|(paused, jump)| at_pace(moved - jump, time - paused));
        at_pace(moved, time).max(unbroken.unwrap_or(0))
    }

    /// The time and the positions of the one pause since `then` that was far longer than any other gap, if there is one.
    ///
    /// It is the longest step, together with the steps on either side over which the stream hardly moved. The last
    /// tokens before a pause may be counted well into it.
    fn pause_since(&self, then: Time) -> Option<(Duration, u64)> {
        let steps: Vec<_> =
            self.steps.range(self.steps.partition_point(|&(time, _)| time < then)..).collect();
        let length = |from: usize, to: usize| (steps[to].0 - steps[from].0, steps[to].1 - steps[from].1);
        let last = steps.len().checked_sub(1)?;
        let longest = (0..last).max_by_key(|&step| length(step, step + 1))?;
        let (all_time, all_moved) = length(0, last);
        let idleness = |(time, moved): (Duration, u64)| {
            let at_pace = all_time.as_nanos() * u128::from(moved) / u128::from(all_moved);
            time.as_nanos() as i128 - (SLOWDOWN_IN_A_PAUSE * at_pace) as i128
        };
        let from = (0..=longest).max_by_key(|&from| idleness(length(from, longest)))?;
        let to = (longest + 1..=last).max_by_key(|&to| idleness(length(longest + 1, to)))?;
        let pause = length(from, to);
        let is_alone = (0..from).chain(to..last).all(|step| length(step, step + 1).0 * 2 <= pause.0);
        (length(longest, longest + 1).0 >= MIN_PAUSE && is_alone).then_some(pause)
    }
}

/// Adds a step, and forgets those before the last one that is `span` older.
fn push_step(steps: &mut VecDeque<(Time, u64)>, step: (Time, u64), span: Duration) {
    steps.push_back(step);
    while steps.get(1).is_some_and(|&(then, _)| step.0 - then >= span) {
        steps.pop_front();
    }
}

fn pace_over(lead: Duration) -> Duration {
    // Over two leads, a stall and the burst after it cancel.
    lead.saturating_mul(2).max(THROUGHPUT_WINDOW)
}

#[cfg(test)]
mod tests {
    use retune_graph::Position;

    use super::*;

    const LEAD: Duration = ms(5000);
    const KEEP: Duration = ms(3000);

    /// Positions are milliseconds of the stream. Returns the lead after each step.
    fn follow(trail: &mut Trail, horizon: u64, steps: impl IntoIterator<Item = (u64, u64)>) -> Vec<u64> {
        let leads = steps.into_iter().map(|(time, position)| {
            let marks = Watermarks {
                ingested: Position(position),
                horizon: Position(horizon),
                ..Watermarks::default()
            };
            trail.record(ms(time), &marks, LEAD, KEEP);
            trail.ahead(LEAD)
        });
        leads.collect()
    }

    fn steady(times: std::ops::Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        times.step_by(50).map(|time| (time, time))
    }

    #[test]
    fn a_new_leader_keeps_the_lead_though_its_first_reading_is_stale() {
        let leads = follow(
            &mut Trail::default(),
            15_000,
            [(12_500, 10_000)].into_iter().chain(steady(12_550..30_000)),
        );
        assert!(leads[1..].iter().all(|lead| lead.abs_diff(5000) <= 1), "{leads:?}");
    }

    #[test]
    fn a_new_leader_expects_input_neither_too_near_nor_far_off_and_never_takes_that_back() {
        for unseen in [500, 3000, 4500] {
            let trail = &mut Trail::default();
            // The sources find it after half a second.
            let reaches = Vec::from_iter((0..8000).step_by(50).map(|now| {
                let truth = 10_000 + unseen + now;
                follow(trail, 15_000, [(now, if now < 500 { 10_000 } else { truth })]);
                let reach = trail.reach_in_takeover(ms(now), ms(7000), LEAD).unwrap();
                assert!((truth + 6990..=truth + 12_000).contains(&reach), "{reach} at {now} ms");
                reach
            }));
            assert!(reaches.windows(2).all(|pair| pair[0] <= pair[1] + 2), "{reaches:?}");
            assert_eq!(trail.reach_in_takeover(ms(8000), ms(7000), LEAD), None);
        }
    }

    #[test]
    fn a_stall_and_the_burst_after_it_cancel() {
        let trail = &mut Trail::default();
        follow(trail, 0, steady(0..20_000));
        assert!(follow(trail, 0, steady(22_000..40_000)).iter().all(|lead| lead.abs_diff(5000) <= 1));
    }

    #[test]
    fn the_lead_outlasts_a_pause_whether_or_not_the_sources_catch_up() {
        for skipped in [0, 5000] {
            let trail = &mut Trail::default();
            follow(trail, 0, steady(0..20_000));
            let leads = follow(trail, 0, steady(25_000..40_000).map(|(time, at)| (time, at - skipped)));
            assert!(leads.iter().all(|lead| lead.abs_diff(5000) <= 1), "{leads:?}");
        }
    }

    #[test]
    fn the_lead_outlasts_a_pause_that_is_too_short_to_be_a_rest() {
        for pause in [500, 2000, 2900] {
            let trail = &mut Trail::default();
            follow(trail, 0, steady(0..20_000));
            let leads = follow(trail, 0, steady(20_000..40_000).map(|(time, at)| (time + pause, at)));
            assert!(leads.iter().all(|lead| lead.abs_diff(5000) <= 1), "{leads:?}");
        }
    }

    #[test]
    fn the_lead_outlasts_a_pause_with_a_few_tokens_in_it() {
        for crumbs in [&[1350][..], &[900, 1800], &[1300, 1350, 1400], &[400, 800, 1200, 1600, 2000, 2400]] {
            let trail = &mut Trail::default();
            follow(trail, 0, steady(0..20_001));
            let crumbs = crumbs.iter().zip(1..).map(|(time, count)| (20_000 + time, 20_000 + 5 * count));
            let rest = steady(20_050..40_000).map(|(time, at)| (time + 2700, at));
            let leads = follow(trail, 0, crumbs.chain(rest));
            assert!(leads.iter().all(|lead| lead.abs_diff(5000) <= 1), "{leads:?}");
        }
    }

    #[test]
    fn a_leader_that_takes_over_in_a_pause_keeps_the_lead() {
        for first_readings in [&[(0, 10_000)][..], &[(0, 10_000), (50, 10_050)]] {
            let trail = &mut Trail::default();
            follow(trail, 15_000, first_readings.iter().copied());
            let leads = follow(trail, 15_000, steady(10_100..30_000));
            assert!(leads.iter().all(|lead| lead.abs_diff(5000) <= 1), "{leads:?}");
        }
    }

    #[test]
    fn regular_gaps_are_part_of_the_pace() {
        let bursts = steady(0..30_000).filter(|(time, _)| time % 1000 < 200);
        let positions = bursts.zip(0..).map(|((time, _), step)| (time, 250 * step));
        assert_eq!(follow(&mut Trail::default(), 0, positions).last(), Some(&5000));
    }

    #[test]
    fn the_lead_of_a_steady_spell_fades_if_only_small_bursts_follow() {
        let trail = &mut Trail::default();
        follow(trail, 0, steady(0..20_000));
        let leads = follow(trail, 0, (1..=4).map(|burst| (20_000 + 60_000 * burst, 20_000 + burst)));
        assert_eq!(leads, [5000, 2500, 1250, 625]);
    }

    #[test]
    fn a_pause_releases_nothing() {
        let trail = &mut Trail::default();
        follow(trail, 0, steady(0..10_001).chain([(60_000, 10_000)]));
        assert_eq!(trail.kept_from(KEEP), 7000);
    }

    #[test]
    fn what_was_kept_outlasts_a_pause_and_is_then_released_at_the_usual_pace() {
        for pause in [1000, 2900, 60_000] {
            let trail = &mut Trail::default();
            let after = |times| steady(times).map(|(time, at)| (time + pause, at));
            follow(trail, 0, steady(0..10_001).chain(after(10_050..10_501)));
            assert_eq!(trail.kept_from(KEEP), 7700);
            follow(trail, 0, after(10_550..14_001));
            assert_eq!(trail.kept_from(KEEP), 11_000);
        }
    }
}
