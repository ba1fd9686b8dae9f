//! Plays the seeded schedules of speeds and pauses.

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};

use super::Rig;
use crate::outside::quota::PERIOD_MICROSECONDS;
use crate::record::{Event, Log};
use crate::scenario::{Drift, Pauses};
use crate::timetable::sleep;
use crate::who::{Role, Who};

/// Seconds between changes of speed.
const STEP: f64 = 0.25;

impl Rig<'_> {
    /// Goes on for as long as it is awaited, if there is anything to play.
    pub async fn disturb(&self, log: &Log) -> Result<()> {
        let scenario = &self.trial.scenario;
        let drifts = scenario.drifts(self.trial.seed).into_iter().map(|drift| self.drift(drift, log));
        let nodes = || Role::Node.first(scenario.most_nodes());
        let pauses =
            scenario.pauses.iter().flat_map(|pauses| nodes().map(|node| self.pause(pauses, node, log)));
        tokio::try_join!(try_join_all(drifts), async { Ok(join_all(pauses).await) }).map(drop)
    }

    /// Holds a node to this part of its usual speed, if it has a quota.
    pub(super) fn throttle(&self, who: Who, speed: f64) -> Result<()> {
        let cluster = &self.trial.scenario.cluster;
        let share = speed * cluster.core_share;
        let cores = (share < 1.0).then_some(share * cluster.cores as f64);
        Ok(self.member(who).quota.iter().try_for_each(|quota| quota.limit(cores))?)
    }

    async fn drift(&self, drift: Drift, log: &Log) -> Result<()> {
        let (who, mut present) = (drift.node, 1.0);
        loop {
            let now = log.clock.now();
            let speed = (drift.speed(now) * 100.0).round() / 100.0;
            let change = speed - std::mem::replace(&mut present, speed);
            if change != 0.0 {
                log.note(Event::Slowed { who, speed, sudden: change.abs() > 0.2 });
                self.throttle(who, speed)?;
            }
            let period = PERIOD_MICROSECONDS as f64 / 1e6;
            while speed < 1.0 && self.member(who).quota.is_none() && log.clock.now() < now + STEP {
                sleep(period * speed).await;
                self.stop_for(who, period * (1.0 - speed)).await;
            }
            log.clock.until(now + STEP).await;
        }
    }

    async fn pause(&self, pauses: &Pauses, who: Who, log: &Log) {
        for times in pauses.of(who, self.trial.seed) {
            log.clock.until(times.start).await;
            let seconds = times.end - times.start;
            log.note(Event::Paused { who, seconds });
            self.stop_for(who, seconds).await;
        }
    }

    async fn stop_for(&self, who: Who, seconds: f64) {
        self.member(who).hold();
        sleep(seconds).await;
        self.member(who).release();
    }
}
