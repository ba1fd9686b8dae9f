//! Plays the seeded schedules of speeds and pauses.

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};

use crate::outside::quota::PERIOD_MICROSECONDS;
use crate::record::{Event, Log};
use crate::scenario::{Drift, Pauses};
use crate::timetable::sleep;
use crate::trial::Trial;
use crate::who::{Role, Who};

/// Seconds between changes of speed.
const STEP: f64 = 0.25;

/// The means of slowing and stopping some of a trial's nodes.
pub trait Brakes {
    fn has(&self, node: Who) -> bool;
    /// Holds a node to this part of its usual speed by a quota. Returns false if it has no quota.
    fn throttle(&self, node: Who, speed: f64) -> Result<bool>;
    /// Stops a node until each call has been matched by one of `release`.
    fn hold(&self, node: Who);
    fn release(&self, node: Who);
}

pub struct Disturbance<'a> {
    pub trial: &'a Trial,
    pub brakes: &'a dyn Brakes,
}

impl Disturbance<'_> {
    /// Goes on for as long as it is awaited, if there is anything to play.
    pub async fn play(&self, log: &Log) -> Result<()> {
        let scenario = &self.trial.scenario;
        let drifts = scenario.drifts(self.trial.seed).into_iter().filter(|it| self.brakes.has(it.node));
        let drifts = drifts.map(|drift| self.drift(drift, log));
        let nodes = || Role::Node.first(scenario.most_nodes()).filter(|&node| self.brakes.has(node));
        let pauses =
            scenario.pauses.iter().flat_map(|pauses| nodes().map(|node| self.pause(pauses, node, log)));
        tokio::try_join!(try_join_all(drifts), async { Ok(join_all(pauses).await) }).map(drop)
    }

    async fn drift(&self, drift: Drift, log: &Log) -> Result<()> {
        let (who, mut present, mut has_quota) = (drift.node, 1.0, false);
        loop {
            let now = log.clock.now();
            let speed = (drift.speed(now) * 100.0).round() / 100.0;
            let change = speed - std::mem::replace(&mut present, speed);
            if change != 0.0 {
                log.note(Event::Slowed { who, speed, sudden: change.abs() > 0.2 });
                has_quota = self.brakes.throttle(who, speed)?;
            }
            let period = PERIOD_MICROSECONDS as f64 / 1e6;
            while speed < 1.0 && !has_quota && log.clock.now() < now + STEP {
                sleep(period * speed).await;
                self.stop_for(who, period * (1.0 - speed)).await;
            }
            log.clock.until(now + STEP).await;
        }
    }

    async fn pause(&self, pauses: &Pauses, who: Who, log: &Log) {
        // A disturber may be started late, for a node that has been restarted.
        let began = log.clock.now();
        for times in pauses.of(who, self.trial.seed).skip_while(|times| times.end < began) {
            log.clock.until(times.start).await;
            let seconds = times.end - times.start;
            log.note(Event::Paused { who, seconds });
            self.stop_for(who, seconds).await;
        }
    }

    async fn stop_for(&self, who: Who, seconds: f64) {
        self.brakes.hold(who);
        sleep(seconds).await;
        self.brakes.release(who);
    }
}
