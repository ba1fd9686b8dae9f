//! The ways in which the model's cluster can be overloaded.

use std::str::FromStr;
use std::time::Duration;

use super::process::Input;
use super::store::Store;
use super::{CLIENT_STEP, Cluster, FIRST_NODE, Figures, LEADER};
use crate::chance::Chance;

#[derive(Clone, Copy, Debug)]
pub enum Overload {
    /// The leader's processor runs at this speed.
    Leader(f64),
    /// The processors of all nodes do.
    Nodes(f64),
    /// Each source gets a processor for a moment, only this often. With zero it always has one.
    Sources(Duration),
    /// Those of every fifth node do.
    Stragglers(f64),
    /// The first source shares the processor that serves the first node's messages. That node runs at this speed.
    WeakHost(f64),
    /// Each node stops about this often, for 20 ms to 3 s, as in the main job.
    Pauses(Duration),
    /// The last node stops for this long, even if overloads are lifted meanwhile.
    Outage(Duration),
    /// The last source does.
    SourceOutage(Duration),
    /// Every message between machines takes this much longer.
    Latency(Duration),
    /// This part of those messages wait for a lost packet to be sent again.
    Losses(f64),
    /// This part of the paths between machines carry very little, for a few seconds at a time.
    SlowPaths(f64),
    /// This part of them carry nothing, for two seconds at a time.
    StalledPaths(f64),
    /// The nodes' links have speeds from this up to the full one.
    UnevenLinks(f64),
    /// Every fourth node's link receives at this speed, and those machines have sources like any other.
    WeakLinks(f64),
    /// No connection carries more bytes a second than this, however idle the links are.
    Connections(f64),
    /// Every commit takes this long.
    Store(Duration),
    /// The input comes at so many times its rate.
    Input(f64),
    /// Every connection to the leader breaks this often.
    Reconnections(Duration),
    /// A new leader takes over this often.
    Elections(Duration),
    /// The first packet on a path that has been idle is late by up to this long.
    ColdPaths(Duration),
}

/// Such as `leader=0.02` or `store=3`. Times are in seconds.
impl FromStr for Overload {
    type Err = String;

    fn from_str(text: &str) -> Result<Overload, String> {
        let (kind, number) = text.split_once('=').ok_or("expected a kind, `=` and a number")?;
        let number: f64 = number.parse().ok().filter(|&it| it > 0.0).ok_or("expected a number above 0")?;
        let time = Duration::try_from_secs_f64(number).map_err(|error| error.to_string())?;
        Ok(match kind {
            "leader" => Overload::Leader(number),
            "nodes" => Overload::Nodes(number),
            "sources" => Overload::Sources(time),
            "stragglers" => Overload::Stragglers(number),
            "weak-host" => Overload::WeakHost(number),
            "pauses" => Overload::Pauses(time),
            "outage" => Overload::Outage(time),
            "source-outage" => Overload::SourceOutage(time),
            "latency" => Overload::Latency(time),
            "losses" => Overload::Losses(number),
            "slow-paths" => Overload::SlowPaths(number),
            "stalled-paths" => Overload::StalledPaths(number),
            "uneven-links" => Overload::UnevenLinks(number),
            "weak-links" => Overload::WeakLinks(number),
            "connections" => Overload::Connections(number),
            "store" => Overload::Store(time),
            "input" => Overload::Input(number),
            "reconnections" => Overload::Reconnections(time),
            "elections" => Overload::Elections(time),
            "cold" => Overload::ColdPaths(time),
            _ => {
                return Err(
                    "the kinds are leader, nodes, stragglers, weak-host, pauses, outage, sources, store, \
                     source-outage, input, latency, losses, slow-paths, stalled-paths, uneven-links, \
                     weak-links, connections, reconnections, elections and cold"
                        .into(),
                );
            }
        })
    }
}

impl Cluster {
    /// It lasts until [`Cluster::lift_overloads`].
    pub fn impose(&mut self, overload: Overload) {
        match overload {
            Overload::Leader(speed) => self.set_speed(LEADER..LEADER + 1, speed),
            Overload::Nodes(speed) => self.set_speed(FIRST_NODE..FIRST_NODE + self.setup.nodes, speed),
            Overload::Sources(period) => {
                for &(pid, ..) in &self.feeds {
                    self.processes[pid].scheduling_period = Some(period).filter(|it| !it.is_zero());
                }
            }
            Overload::Stragglers(speed) => {
                let nodes = FIRST_NODE..FIRST_NODE + self.setup.nodes;
                nodes.step_by(5).for_each(|pid| self.set_speed(pid..pid + 1, speed));
            }
            Overload::WeakHost(speed) => {
                let shared = self.processes[FIRST_NODE].processors[0];
                self.processes[self.feeds[0].0].processors[0] = shared;
                self.set_speed(FIRST_NODE..FIRST_NODE + 1, speed);
            }
            Overload::Pauses(every) => self.pauses = Some((every, Chance::new(self.setup.seed, 0))),
            Overload::Outage(duration) => self.pause(FIRST_NODE + self.setup.nodes - 1, duration),
            Overload::ColdPaths(delay) => self.network.paths.set_max_delay(delay),
            Overload::SourceOutage(duration) => self.pause(self.feeds[self.feeds.len() - 1].0, duration),
            Overload::Latency(latency) => self.network.impairments.latency = latency,
            Overload::Losses(part) => self.network.impairments.losses = part,
            Overload::SlowPaths(part) => self.network.impairments.slow_paths = part,
            Overload::StalledPaths(part) => self.network.impairments.stalled_paths = part,
            Overload::Connections(rate) => self.network.impairments.connection_rate = rate,
            Overload::UnevenLinks(slowest) => {
                // The last nodes are the slowest, since they are the ones without sources.
                for node in 0..self.setup.nodes {
                    let speed = 1.0 - (1.0 - slowest) * node as f64 / self.setup.nodes as f64;
                    self.network.set_link_speed(FIRST_NODE + node, speed);
                }
            }
            Overload::WeakLinks(speed) => {
                let nodes = FIRST_NODE..FIRST_NODE + self.setup.nodes;
                nodes.step_by(4).for_each(|pid| self.network.set_receiving_speed(pid, speed));
            }
            Overload::Store(delay) => self.store.set_delay(delay),
            Overload::Input(times) => self.frames_per_second = self.setup.frames_per_second * times,
            Overload::Reconnections(_) | Overload::Elections(_) => {
                self.storm = Some((overload, self.now()));
                self.blow();
            }
        }
    }

    pub fn lift_overloads(&mut self) {
        [
            Overload::Leader(1.0),
            Overload::Nodes(1.0),
            Overload::Sources(Duration::ZERO),
            Overload::Store(Store::USUAL_DELAY),
            Overload::Input(1.0),
            Overload::ColdPaths(Duration::ZERO),
            Overload::Latency(Duration::ZERO),
            Overload::Losses(0.0),
            Overload::SlowPaths(0.0),
            Overload::StalledPaths(0.0),
            Overload::UnevenLinks(1.0),
            Overload::Connections(f64::INFINITY),
        ]
        .into_iter()
        .for_each(|usual| self.impose(usual));
        (self.storm, self.pauses) = (None, None);
    }

    /// Runs until output is less than `delay` behind and no node is down, or else for `timeout`.
    /// Returns the figures of each second.
    pub fn recover(&mut self, delay: Duration, timeout: Duration) -> Vec<Figures> {
        let mut seconds = Vec::new();
        while (seconds.len() as u64) < timeout.as_secs()
            && seconds.last().is_none_or(|last: &Figures| last.worst_delay >= delay || last.nodes_down > 0)
        {
            seconds.push(self.run(Duration::from_secs(1)));
        }
        seconds
    }

    fn set_speed(&mut self, pids: std::ops::Range<usize>, speed: f64) {
        let processors = self.processes[pids].iter().flat_map(|process| process.processors);
        processors.for_each(|processor| self.processors[processor].set_speed(speed));
    }

    /// Call with each step of the clients.
    pub(super) fn draw_pauses(&mut self) {
        let Some((every, chance)) = &mut self.pauses else { return };
        if chance.odds((self.setup.nodes as f64 * CLIENT_STEP.div_duration_f64(*every)).min(1.0)) {
            let seconds = (0.02 * chance.within(1e-9..1f64).powf(-1.0 / 1.2)).min(3.0);
            let node = chance.within(0..self.setup.nodes);
            self.pause(FIRST_NODE + node, Duration::from_secs_f64(seconds));
        }
    }

    /// Breaks every connection to the leader, if the next gust of a storm is due.
    pub(super) fn blow(&mut self) {
        let now = self.now();
        let Some((storm @ (Overload::Reconnections(every) | Overload::Elections(every)), _)) =
            self.storm.filter(|&(_, due)| now >= due)
        else {
            return;
        };
        self.storm = Some((storm, now + every));
        if matches!(storm, Overload::Elections(_)) {
            self.processes[LEADER].machine = self.elect();
        }
        for end in self.network.ends(LEADER).into_iter().flat_map(|end| [end, end.peer()]) {
            self.post(self.network.owner(end).0, Input::Lost(end));
        }
    }
}
