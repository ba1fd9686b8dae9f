//! Judges a proposed plan while it runs as a shadow, on what the present plan leaves of the cores and links.
//!
//! A shadow that has kept up with every reader takes over as it is. One that trails may only have had no room, and is
//! then left to `gate.rs`. A reader can hasten a commit, but only the nodes' reports can have a plan withdrawn, since a
//! reader may lie.

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::measurements::Measurements;
use super::refusals::{BEARABLE, MIN_SHARE_OF_LOAD, MIN_SHARE_OF_PRESENT};
use crate::Time;
use crate::controller::observed::Observed;
use crate::estimate::SLACK;
use crate::machine::ms;
use crate::model::succession::Difference;
use crate::model::view::PlanEntry;
use crate::settings::{IDLE_TIMEOUT, MAX_STALL};

/// A shadow that has not kept up is judged this long after the readers have passed its cut, and again after each such
/// round while that leaves a doubt.
const ROUND: Duration = ms(1500);
/// No rehearsal lasts longer than this, even if the readers are slow to reach its cut.
const TIMEOUT: Duration = ms(10_000);
/// A shadow may be on time for a few frames by luck, as when its nodes happen to hold their input. So it must be for
/// two frames a node, but for no more frames than this. If those take longer than this, it stays unproven.
const MAX_PROOF_FRAMES: usize = 16;
const MAX_PROOF_TIME: Duration = ms(5000);
/// A new plan may steadily answer this much later than the old one, if that one is quick enough to bridge the step.
pub(super) const MAX_STEP: Duration = MAX_STALL.saturating_sub(SAME_LAG);
/// Lags that are closer than this count as equal.
pub(super) const SAME_LAG: Duration = ms(50);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// It has kept up for long enough, and takes over from the cut of its rehearsal.
    Proven,
    Flawed(Flaw),
    /// The rehearsal can show neither.
    Unknown,
}

/// Why a plan is withdrawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Its busiest cores would have to work for this share of the time.
    Overloads(f64),
    /// Its frames would come this far apart.
    AnswersRarely(Duration),
    /// One frame would take this much longer than it does now.
    AnswersLate(Duration),
    FillsLink(NodeId),
    /// It would need this share of the node's link.
    OverloadsLink(NodeId, f64),
    Unprobed(NodeId),
    Trails(Duration),
}

impl Flaw {
    pub fn text(self, seen: Observed) -> String {
        let what = match self {
            Flaw::Overloads(load) => format!(
                "needed {:.0}% of its cores to keep up; switch all the same with --force (`force` in Python and HTTP)",
                100.0 * load
            ),
            Flaw::AnswersLate(step) => format!(
                "took {} ms longer over a frame than the present one, so output would stall; split each frame among \
                 more nodes, or switch with --stop-the-world",
                step.as_millis()
            ),
            Flaw::AnswersRarely(period) => {
                format!("could make only one frame in {} ms, so output would stall", period.as_millis())
            }
            Flaw::FillsLink(node) => {
                format!("fell behind, as its data took too long to reach {}", seen.view().roster.name(node))
            }
            Flaw::OverloadsLink(node, load) => format!(
                "would fall behind, as it needs {:.0}% of the link of {}",
                100.0 * load,
                seen.view().roster.name(node)
            ),
            Flaw::Unprobed(node) => format!(
                "needs more of the link of {}, which did not answer when asked to measure it",
                seen.view().roster.name(node)
            ),
            Flaw::Trails(lag) => format!("fell {} ms behind the present one", lag.as_millis()),
        };
        format!("the new plan {what}")
    }
}

/// What is remembered of a rehearsal between ticks.
#[derive(Clone, Copy, Default)]
pub(super) struct Rehearsal {
    /// Whether the plan is wanted even if its cores cannot carry the load.
    is_forced: bool,
    began: Option<Time>,
    /// `None` until the readers have passed its cut.
    round_end: Option<Time>,
    /// Since when no node has found it late.
    on_time_since: Option<Time>,
    /// The worst lag in this round, and in the two before it, the newer first.
    lag: Duration,
    earlier_lags: [Option<Duration>; 2],
    /// Whether it was on time at some moment of this round.
    was_on_time: bool,
}

impl Rehearsal {
    pub fn new(is_forced: bool) -> Rehearsal {
        Rehearsal { is_forced, ..Rehearsal::default() }
    }

    /// For another plan that is proposed for the same purpose.
    pub fn restarted(self) -> Rehearsal {
        Rehearsal::new(self.is_forced)
    }

    /// Call with every tick once the plan is prepared. `is_reached` says whether the readers have passed its cut.
    pub fn judge(
        &mut self,
        now: Time,
        measured: &Measurements,
        is_reached: bool,
        has_kept_up: bool,
    ) -> Option<Verdict> {
        let has_timed_out = now >= *self.began.get_or_insert(now) + TIMEOUT;
        self.round_end = self.round_end.or(is_reached.then_some(now + round(measured)));
        self.lag = self.lag.max(measured.lag);
        self.was_on_time |= measured.lag <= SLACK;
        let flaw = stall(measured, measured.step()).or(overload(measured).filter(|_| !self.is_forced));
        self.on_time_since = self.on_time_since.or(Some(now)).filter(|_| is_reached && measured.lag <= SLACK);
        let on_time = self.on_time_since.map(|since| now - since);
        let is_proven = on_time.is_some_and(|time| is_proof(time, measured));
        let is_on_time = is_proven || on_time >= Some(MAX_PROOF_TIME);
        if flaw.is_none() && has_kept_up && is_proven {
            return Some(Verdict::Proven);
        }
        if flaw.is_none() && ((has_kept_up && is_on_time) || has_no_more_to_show(measured)) {
            return Some(Verdict::Unknown);
        }
        if !has_timed_out && self.round_end.is_none_or(|end| now < end) {
            return None;
        }
        let verdict = flaw.map(Verdict::Flawed).or(self.judge_lag(measured, is_on_time, has_timed_out));
        self.earlier_lags = [Some(std::mem::take(&mut self.lag)), self.earlier_lags[0]];
        (self.round_end, self.was_on_time) = (Some(now + round(measured)), false);
        verdict
    }

    /// At the end of a round, for a plan that its cores could carry.
    fn judge_lag(&self, measured: &Measurements, is_on_time: bool, is_last: bool) -> Option<Verdict> {
        let is_harmless =
            measured.link_bound.is_none() && ((self.lag <= SLACK && is_on_time) || measured.is_crowded_out);
        // Nodes see a lag only to within a heartbeat, so it takes two rounds to show that one grows slowly.
        let is_steady = self.earlier_lags[1].is_some_and(|earlier| self.lag <= earlier + SAME_LAG);
        let may_catch_up = self.earlier_lags[0].is_none_or(|earlier| self.lag + SAME_LAG < earlier);
        // One peak says little, even if it lies across the end of a round. Peaks that go on fail the last round.
        let may_be_chance = self.was_on_time && measured.link_bound.is_none();
        // The last round may have been cut short.
        let worst = self.lag.max(self.earlier_lags[0].filter(|_| is_last).unwrap_or_default());
        let withdrawn = Verdict::Flawed(measured.link_bound.map_or(Flaw::Trails(worst), Flaw::FillsLink));
        // Once it is live, a plan that is short of a link would also be in the way of the bridge.
        match self.lag <= if measured.link_bound.is_some() { BEARABLE } else { MAX_STEP } {
            _ if measured.is_being_timed => is_last.then_some(withdrawn),
            _ if is_harmless => Some(Verdict::Unknown),
            true if is_steady && (self.lag > SLACK || is_on_time) => Some(Verdict::Unknown),
            true => is_last.then_some(if worst <= BEARABLE { Verdict::Unknown } else { withdrawn }),
            false => (!(may_catch_up || may_be_chance) || is_last).then_some(withdrawn),
        }
    }
}

/// Between rare frames no shadow is late, so a round must have two of them.
fn round(measured: &Measurements) -> Duration {
    Duration::try_from_secs_f64(2.0 / measured.output_rate)
        .map_or(ROUND, |time| time.clamp(ROUND, TIMEOUT / 2))
}

fn is_proof(on_time: Duration, measured: &Measurements) -> bool {
    let frames = MAX_PROOF_FRAMES.min(2 * measured.workers);
    on_time.as_secs_f64() * measured.output_rate >= frames as f64
}

/// A shadow of unchanged tasks would be the live work itself, and beside a plan at its limit it would get no room.
/// Shards that only move need not even be timed then, since heirs can relieve a slow owner only after the commit.
fn has_no_more_to_show(measured: &Measurements) -> bool {
    match measured.difference {
        Difference::Nothing => !measured.present.period.is_zero(),
        Difference::Owners => measured.is_at_limit(),
        Difference::Structure => measured.is_at_limit() && measured.is_timed && measured.link_bound.is_none(),
    }
}

/// Why output would stall under the proposed plan however smoothly that took over, if it would. There must be a way out
/// of a plan that is as slow. `step` is how much later it answers.
pub(super) fn stall(
    measured @ &Measurements { proposed, present, .. }: &Measurements,
    step: Duration,
) -> Option<Flaw> {
    if measured.is_unread {
        return None;
    }
    let can_bridge = present.latency <= BEARABLE && !measured.is_at_limit();
    if step > if can_bridge { MAX_STEP } else { BEARABLE } {
        return Some(Flaw::AnswersLate(step));
    }
    let spacing = Duration::try_from_secs_f64(measured.input_rate.max(measured.output_rate).recip()).ok()?;
    (is_slower(measured) && proposed.period > spacing + BEARABLE)
        .then_some(Flaw::AnswersRarely(proposed.period))
}

fn is_slower(measured: &Measurements) -> bool {
    measured.proposed.period.mul_f64(MIN_SHARE_OF_LOAD) > measured.present.period
}

fn overload(measured @ &Measurements { proposed, present, .. }: &Measurements) -> Option<Flaw> {
    let is_enough = measured.load() * MIN_SHARE_OF_LOAD <= 1.0
        || (measured.is_at_limit() && proposed.period.mul_f64(MIN_SHARE_OF_PRESENT) <= present.period);
    (is_slower(measured) && !is_enough).then(|| Flaw::Overloads(measured.load()))
}

/// Whether any reader has more output to come.
pub(super) fn has_readers(seen: Observed) -> bool {
    seen.consumers().any(|(reader, stream)| reader.delivered < seen.running().length(stream))
}

/// Whether there is live work that a shadow could be timed against.
pub(super) fn is_flowing(seen: Observed) -> bool {
    let has_input =
        seen.view().marks.ingested > Position(0) && seen.flow().arrivals.lull(seen.now) < IDLE_TIMEOUT;
    has_input || seen.flow().delivery.rate() > 0.0
}

/// Whether the plan has kept up with every reader that has come near its cut.
pub(super) fn has_kept_up(seen: Observed, plan: &PlanEntry) -> bool {
    let (run, window) = (seen.running(), seen.view().marks.window);
    let near = seen.consumers().filter(|&(reader, stream)| {
        reader.delivered < run.length(stream)
            && run.graph.position_of(stream, reader.delivered).0.saturating_add(window) > plan.cut.0
    });
    near.map(|(reader, _)| reader.kept_up == Some(plan.epoch)).reduce(|all, it| all && it).unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use super::super::measurements::Speed;
    use super::*;

    fn speed(period: u64, latency: u64) -> Speed {
        Speed { period: ms(period), latency: ms(latency) }
    }

    /// Ten frames a second load the cores to 70% under either plan.
    fn busy() -> Measurements {
        let (proposed, present) = (speed(70, 200), speed(70, 200));
        Measurements {
            proposed,
            present,
            is_timed: true,
            input_rate: 10.0,
            output_rate: 10.0,
            ..Measurements::default()
        }
    }

    /// The first verdict, and after how many milliseconds it comes, for a shadow whose lag follows from the time.
    fn verdict(is_forced: bool, measured: Measurements, lag: impl Fn(u64) -> u64) -> (u64, Verdict) {
        let mut rehearsal = Rehearsal::new(is_forced);
        let mut judge =
            |now| rehearsal.judge(ms(now), &Measurements { lag: ms(lag(now)), ..measured }, true, false);
        (0..).step_by(100).find_map(|now| Some((now, judge(now)?))).unwrap()
    }

    #[test]
    fn a_shadow_that_falls_behind_is_withdrawn_unless_live_work_was_in_its_way() {
        let falling = |measured| verdict(false, measured, |now| now / 4);
        assert_eq!(falling(busy()), (3000, Verdict::Flawed(Flaw::Trails(ms(750)))));
        let crowded = Measurements { is_crowded_out: true, ..busy() };
        assert_eq!(falling(crowded), (1500, Verdict::Unknown));
        let bound = Measurements { link_bound: Some(NodeId(3)), ..crowded };
        assert_eq!(falling(bound), (3000, Verdict::Flawed(Flaw::FillsLink(NodeId(3)))));
    }

    #[test]
    fn a_steady_step_in_delay_is_accepted_up_to_a_limit() {
        let steady = |lag| verdict(false, busy(), |_| lag).1;
        assert_eq!([450, 500].map(steady), [Verdict::Unknown, Verdict::Flawed(Flaw::Trails(ms(500)))]);
    }

    #[test]
    fn a_shadow_of_rare_frames_is_watched_for_longer() {
        let at = |rate| Measurements { workers: 4, input_rate: rate, output_rate: rate, ..busy() };
        assert_eq!([10.0, 3.0, 0.5].map(|rate| verdict(false, at(rate), |_| 0).0), [1500, 3000, 8000]);
    }

    #[test]
    fn a_shadow_that_is_catching_up_gets_more_time() {
        assert_eq!(verdict(false, busy(), |now| 2000_u64.saturating_sub(now / 2)), (4500, Verdict::Unknown));
    }

    #[test]
    fn one_peak_of_lag_does_not_withdraw_a_plan_but_peaks_that_go_on_do() {
        let peak = |now: u64, from: u64| if (from..from + 950).contains(&now) { now - from } else { 0 };
        for from in (0..4000).step_by(100) {
            let lag = |now| peak(now, from).max(if now < 300 { 200 } else { 0 });
            assert_eq!(verdict(false, busy(), lag).1, Verdict::Unknown, "{from}");
        }
        assert!(matches!(verdict(false, busy(), |now| peak(now % 1200, 0)).1, Verdict::Flawed(_)));
    }

    #[test]
    fn force_excuses_a_plan_that_overloads_its_cores_but_not_one_that_would_stall() {
        let taking = |proposed, is_forced| {
            verdict(is_forced, Measurements { proposed, is_crowded_out: true, ..busy() }, |now| now / 2).1
        };
        assert_eq!(taking(speed(200, 200), false), Verdict::Flawed(Flaw::Overloads(2.0)));
        assert_eq!(taking(speed(200, 200), true), Verdict::Unknown);
        assert_eq!(taking(speed(500, 500), true), Verdict::Flawed(Flaw::AnswersRarely(ms(500))));
        assert_eq!(taking(speed(70, 900), true), Verdict::Flawed(Flaw::AnswersLate(ms(700))));
    }

    #[test]
    fn behind_a_backlog_a_plan_is_committed_once_it_has_been_timed_and_not_before() {
        let behind = Measurements { has_backlog: true, is_crowded_out: true, ..busy() };
        assert_eq!(verdict(false, behind, |now| now), (0, Verdict::Unknown));
        let untimed = Measurements { is_timed: false, is_being_timed: true, ..behind };
        assert_eq!(verdict(false, untimed, |now| now), (10_000, Verdict::Flawed(Flaw::Trails(TIMEOUT))));
    }
}
