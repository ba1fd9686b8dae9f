//! Drifting speeds and heavy-tailed pauses, drawn from the seed. The system never sees these schedules.

use std::f64::consts::TAU;
use std::ops::Range;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::{Scenario, dice};
use crate::who::{Role, Who};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slowdown {
    /// How many nodes. The seed picks them, and no node is in two slowdowns.
    #[serde(default)]
    pub nodes: usize,
    /// Instead of `nodes`: exactly these.
    #[serde(default)]
    pub on: Vec<Who>,
    pub shape: Curve,
    /// The lowest speed, as a share of full speed.
    pub speed: f64,
    pub period: Option<f64>,
    #[serde(default)]
    pub from: f64,
    pub until: Option<f64>,
    /// Whether the sources beside each node share its quota, as on a machine whose cores are being stolen.
    // It has no gain: it stages another trouble. Off because it needs control groups. See journal/placing-sources.md.
    #[serde(default)]
    pub whole_host: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Curve {
    /// Slow throughout.
    Constant,
    /// Slow for half of each period.
    Steps,
    /// Down and up again in straight lines.
    Ramps,
    Waves,
    /// Slow for a random part of each period.
    Flapping,
}

/// Every node stops dead now and then. Lengths follow a Pareto law, cut off at `longest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pauses {
    /// The mean time between one node's pauses.
    pub every: f64,
    pub shortest: f64,
    pub longest: f64,
    /// The lower, the heavier the tail.
    pub exponent: f64,
}

/// One node's speed over time.
#[derive(Clone, Debug)]
pub struct Drift {
    pub node: Who,
    slowdown: Slowdown,
    /// A time at which every periodic curve is at its lowest.
    trough: f64,
    seed: u64,
}

impl Slowdown {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!((self.nodes == 0) != self.on.is_empty(), "a slowdown needs either `nodes` or `on`");
        ensure!((0.05..=1.0).contains(&self.speed), "a slowdown's `speed` must be between 0.05 and 1");
        let timed = self.shape == Curve::Constant || self.period.is_some_and(|period| period > 0.0);
        ensure!(timed, "a slowdown of any shape but \"constant\" needs a positive `period`");
        ensure!(
            self.shape != Curve::Constant || self.period.is_none(),
            "a \"constant\" slowdown has no `period`"
        );
        ensure!(
            self.until.is_none_or(|until| until > self.from),
            "a slowdown's `until` must be after its `from`"
        );
        Ok(())
    }
}

impl Scenario {
    /// All curves share one trough, and it lies in the first half of the measured part. So the least capacity is the
    /// same for every seed, and not even a shortened trial escapes it.
    pub fn drifts(&self, seed: u64) -> Vec<Drift> {
        let mut rng = dice(seed, "drift");
        let trough = self.load.warm_up + rng.random_range(0.1..0.5) * self.load.hold;
        let mut nodes: Vec<Who> = Role::Node.first(self.cluster.nodes).collect();
        nodes.shuffle(&mut rng);
        // Plans tend to pair nodes that are next in order, so the first two to be slowed always are.
        let next = (nodes[0].number + 1) % nodes.len();
        let neighbour = nodes.iter().position(|node| node.number == next).expect("every number is there");
        nodes.swap(1, neighbour);
        let named = || self.slowdowns.iter().flat_map(|it| it.on.iter().map(move |&node| (node, it.clone())));
        nodes.retain(|&node| named().all(|(other, _)| other != node));
        let slowdowns = self.slowdowns.iter().flat_map(|slowdown| vec![slowdown.clone(); slowdown.nodes]);
        let all = nodes.into_iter().zip(slowdowns).chain(named());
        all.map(|(node, slowdown)| Drift { node, slowdown, trough, seed }).collect()
    }
}

impl Drift {
    pub fn is_of_whole_host(&self) -> bool {
        self.slowdown.whole_host
    }

    pub fn speed(&self, time: f64) -> f64 {
        let Slowdown { shape, speed, period, from, until, .. } = self.slowdown;
        if time < from || until.is_some_and(|until| time >= until) {
            return 1.0;
        }
        let periods = (time - self.trough) / period.unwrap_or(1.0);
        let from_trough = (periods - periods.round()).abs();
        let height = match shape {
            Curve::Constant => 0.0,
            Curve::Steps => f64::from(from_trough >= 0.25),
            Curve::Ramps => 2.0 * from_trough,
            Curve::Waves => (1.0 - (TAU * from_trough).cos()) / 2.0,
            Curve::Flapping => {
                let mut rng = dice(self.seed, format_args!("flap {} {}", self.node, periods.round() as i64));
                f64::from(from_trough >= rng.random_range(0.1..0.4))
            }
        };
        speed + (1.0 - speed) * height
    }
}

impl Pauses {
    pub(super) fn validate(&self) -> Result<()> {
        let positive =
            [self.every, self.shortest, self.longest, self.exponent].iter().all(|&value| value > 0.0);
        ensure!(positive, "every setting of `pauses` must be positive");
        Ok(())
    }

    /// When `node` is stopped, in order and without end.
    pub fn of(&self, node: Who, seed: u64) -> impl Iterator<Item = Range<f64>> + use<> {
        let Pauses { every, shortest, longest, exponent } = *self;
        let mut rng = dice(seed, format_args!("pauses {node}"));
        let mut free = 0.0;
        std::iter::repeat_with(move || {
            let start = free - every * (1.0 - rng.random::<f64>()).ln();
            free = start + longest.min(shortest / (1.0 - rng.random::<f64>()).powf(1.0 / exponent));
            start..free
        })
    }
}
