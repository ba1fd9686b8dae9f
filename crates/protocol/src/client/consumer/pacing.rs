//! Decides when a [bridge](super::bridge) asks the old plan for tokens that the new one is late with.
//!
//! The old plan is asked for one batch at a time, with a pause after each. Output is then a little slower than the
//! input, so delay rises until the new plan wins. Asking the old plan for everything would double the load for ever.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::settings::THROUGHPUT_WINDOW;

/// How much later than usual an output may be, before the old plan is asked for it.
const TAKEOVER_TIMEOUT: Duration = ms(100);
/// The first batch is one unit. Each is twice the one before, up to this much of the stream.
const MAX_BATCH: Duration = ms(400);
/// A new plan with state must redo all that the old one does beyond the cut, so one that is slower would never catch up
/// with whole batches. After this long, the old plan is asked for one unit at a time.
const HEAD_START: Duration = ms(1000);
const MIN_DELIVERIES: usize = 8;

/// Decides when to ask the old plan, and for how much. All counts are in tokens.
#[derive(Default)]
pub(super) struct Pacing {
    /// When output came that needed no bridge, and how much had come by then. Stretches of other output are cut out.
    history: VecDeque<(Time, u64)>,
    /// Whether output has come since that the history leaves out.
    is_interrupted: bool,
    /// Since when the next token has been waited for.
    waiting_since: Option<Time>,
    /// Whether its input had come by then, which shows that the old plan takes longer than the spacing over a unit.
    had_input: bool,
    /// How much further apart outputs have turned out to be than the history says.
    extra_spacing: Duration,
    /// When the old plan was first asked, since the new one last answered.
    began: Option<Time>,
    /// The end of the newest batch, and its size.
    asked: u64,
    batch: u64,
}

impl Pacing {
    /// The plan in charge has answered, and `delivered` tokens are in.
    pub fn plan_answered(&mut self, now: Time, delivered: u64) {
        // Left in, a bridge of some seconds would count as one spacing, and the next late output would be waited for too long.
        if let Some(&(then, before)) = self.history.back().filter(|_| self.is_interrupted) {
            for (time, count) in &mut self.history {
                (*time, *count) = (*time + (now - then), *count + (delivered - before));
            }
        }
        (self.waiting_since, self.extra_spacing, self.began, self.asked, self.batch) = Default::default();
        self.is_interrupted = false;
        self.history.pop_back_if(|&mut (then, _)| then == now);
        self.history.push_back((now, delivered));
        while self.history.len() > MIN_DELIVERIES && self.history[0].0 + THROUGHPUT_WINDOW < now {
            self.history.pop_front();
        }
    }

    /// The old plan has answered first.
    pub fn old_plan_answered(&mut self) {
        self.is_interrupted = true;
    }

    /// Call while token `delivered` is awaited from a new plan. Returns how many tokens to ask the old plan for, if
    /// it is time. `unit` is the least that is worth asking for, and `has_input` says whether that can be computed yet.
    pub fn poll(&mut self, now: Time, delivered: u64, unit: u64, has_input: bool) -> Option<u64> {
        if delivered < self.asked {
            return None;
        }
        let (spacing, max_batch) = self.usual_pace().unwrap_or_default();
        if self.waiting_since.is_none() {
            self.had_input = has_input;
        }
        // The old plan would have begun the first unit beyond the cut already. If it waited out a long spacing too,
        // the gap would be that spacing and all its own time.
        let is_prompt = self.began.is_none() && self.had_input;
        let spacing = if is_prompt { spacing.min(TAKEOVER_TIMEOUT) } else { spacing };
        if now < *self.waiting_since.get_or_insert(now) + spacing + self.extra_spacing + TAKEOVER_TIMEOUT {
            return None;
        }
        // If the old plan were always asked ahead of the input, there would be no pause, and it might win for ever.
        if !has_input {
            self.extra_spacing += TAKEOVER_TIMEOUT;
            return None;
        }
        self.batch = (2 * self.batch).min(max_batch).max(unit);
        self.began.get_or_insert(now);
        Some(self.batch)
    }

    /// Like [`Pacing::poll`], if the old plan is at work on token `delivered` already. There is nothing to wait for.
    pub fn keep_going(&mut self, now: Time, delivered: u64, unit: u64) -> Option<u64> {
        (delivered >= self.asked).then(|| {
            self.began.get_or_insert(now);
            unit
        })
    }

    /// Whether the old plan has served for longer than [`HEAD_START`].
    pub fn has_had_head_start(&self, now: Time) -> bool {
        self.began.is_some_and(|began| now > began + HEAD_START)
    }

    /// The old plan has been asked for all before `end`.
    pub fn asked_until(&mut self, end: u64) {
        (self.asked, self.waiting_since) = (end, None);
    }

    /// The mean time between deliveries, and the tokens in [`MAX_BATCH`].
    fn usual_pace(&self) -> Option<(Duration, u64)> {
        let (&(start, first), &(end, last)) = (self.history.front()?, self.history.back()?);
        let spacing = (end - start).checked_div(self.history.len() as u32 - 1)?;
        Some((spacing, ((last - first) as f64 * MAX_BATCH.div_duration_f64(end - start)) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten tokens have come, one every 50 ms, the last at 500 ms.
    fn flowing() -> Pacing {
        let mut pacing = Pacing::default();
        (1..=10).for_each(|count| pacing.plan_answered(ms(50 * count), count));
        pacing
    }

    #[test]
    fn the_old_plan_is_asked_only_once_an_output_is_late() {
        let mut pacing = flowing();
        assert_eq!([500, 649, 650].map(|now| pacing.poll(ms(now), 10, 1, true)), [None, None, Some(1)]);
        pacing.asked_until(11);
        assert_eq!(pacing.poll(ms(5000), 10, 1, true), None);
    }

    #[test]
    fn a_long_spacing_is_not_waited_out_at_the_cut_if_the_input_had_come_already() {
        for had_input in [false, true] {
            let mut pacing = Pacing::default();
            (1..=4).for_each(|count| pacing.plan_answered(ms(250 * count), count));
            assert_eq!(pacing.poll(ms(1000), 4, 1, had_input), None);
            assert_eq!(pacing.poll(ms(1200), 4, 1, true), had_input.then_some(1));
        }
    }

    #[test]
    fn batches_grow_to_a_limit_and_start_afresh_once_the_new_plan_has_answered() {
        let (mut pacing, mut delivered, mut batches) = (flowing(), 10, Vec::new());
        for now in 500..1300 {
            if let Some(batch) = pacing.poll(ms(now), delivered, 1, true) {
                delivered += batch;
                pacing.asked_until(delivered);
                batches.push(batch);
            }
        }
        assert_eq!(batches, [1, 2, 4, 8, 8]);
        pacing.plan_answered(ms(1300), delivered + 1);
        assert_eq!([1300, 2000].map(|now| pacing.poll(ms(now), delivered + 1, 1, true)), [None, Some(1)]);
    }

    #[test]
    fn the_time_in_which_the_old_plan_helped_does_not_count_as_spacing() {
        let mut pacing = flowing();
        pacing.old_plan_answered();
        pacing.plan_answered(ms(7000), 140);
        let batches = [7000, 7149, 7150].map(|now| pacing.poll(ms(now), 140, 1, true));
        assert_eq!(batches, [None, None, Some(1)]);
    }

    #[test]
    fn the_head_start_runs_from_the_first_batch_until_the_new_plan_answers() {
        let mut pacing = flowing();
        assert_eq!(
            [500, 650, 1500].map(|now| pacing.poll(ms(now), 10, 1, true).is_some()),
            [false, true, true]
        );
        assert_eq!([1650, 1651].map(|now| pacing.has_had_head_start(ms(now))), [false, true]);
        pacing.plan_answered(ms(1700), 11);
        assert!(!pacing.has_had_head_start(ms(5000)));
    }

    #[test]
    fn delay_rises_even_if_the_input_has_slowed_down_since_the_pace_was_measured() {
        // A token's input now comes every second, and the old plan takes 300 ms over it.
        let input_at = |token: u64| 500 + 1000 * (token - 9);
        let (mut pacing, mut now, mut delay) = (flowing(), 500, 0);
        for token in 10..30 {
            while pacing.poll(ms(now), token, 1, now >= input_at(token)).is_none() {
                now += 10;
            }
            pacing.asked_until(token + 1);
            now = now.max(input_at(token)) + 300;
            delay = now - input_at(token);
        }
        assert!(delay > 2000, "a new plan that answers after 2 s would never win against {delay} ms");
    }
}
