//! The figures of one trial, over its measured part. Times are seconds, and rates bytes a second.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::series::{Series, highest, quantile, ratio, slope};
use super::{FaultMeasure, GROWTH, History, SwitchMeasure, UpdateMeasure};
use crate::record::Event;
use crate::who::{Role, Who};

#[derive(Clone, Debug, Serialize)]
pub struct Measures {
    pub offered_rate: f64,
    /// Of the input whose output reached every consumer.
    pub delivered_rate: f64,
    /// Of nodes and controllers.
    pub cores: usize,
    /// Why the rate does not count as held. Empty if it does.
    pub shortfalls: Vec<String>,
    pub delay: Spread,
    /// By how much delay rose over the measured part, along a robust line.
    pub delay_growth: f64,
    pub longest_stall: f64,
    /// From a sample falling due until it is acknowledged.
    pub acknowledgement: Spread,
    pub refused_bytes: f64,
    pub refused_in_warm_up: f64,
    pub rejections: usize,
    /// How often a supplier took a slice over, in the whole trial. `None` if there are no suppliers.
    pub moved_slices: Option<usize>,
    pub switches: Vec<SwitchMeasure>,
    pub updates: Vec<UpdateMeasure>,
    pub faults: Vec<FaultMeasure>,
    /// The highest resident size of any node, in bytes, since it started.
    pub peak_memory: u64,
    /// The most that any node had in the last third of the time, over that of the first third.
    pub memory_creep: Option<f64>,
    /// Processor seconds for each GB delivered.
    pub cpu_per_gb: Option<f64>,
    pub client_cpu_per_gb: Option<f64>,
    /// The sources' processor seconds for each GB acknowledged: in the library, and in making up the samples.
    pub source_cpu_per_gb: Option<f64>,
    pub generator_cpu_per_gb: Option<f64>,
    /// The cores that the busiest controller kept busy.
    pub controller_load: f64,
    /// The share of the cluster's cores that went to anything else.
    pub foreign_load: f64,
    pub network_per_byte: Option<f64>,
    /// The bytes between hosts, for each byte acknowledged.
    pub crossing_per_byte: Option<f64>,
    /// As a share of all work.
    pub repeated_work: Option<f64>,
    pub notes: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    fn of(values: &[f64]) -> Spread {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| quantile(values.iter().copied(), share));
        Spread { p50, p99, max }
    }
}

impl Measures {
    pub fn of(history: &History) -> Measures {
        let window = history.trial.scenario.load.window();
        let seen = history.seen();
        let length = seen.end - seen.start;
        let delivered = history.delivered_bytes(&seen);
        let cpu = |counts: fn(Role) -> bool| {
            history.cpu.iter().filter(move |(who, _)| counts(who.role)).map(|(_, cpu)| cpu.rise(&seen))
        };
        let cluster_cpu: f64 = cpu(|role| !role.is_client()).sum();
        let counters = Counters::of(history);
        let (acknowledged, making) = (history.acknowledged_bytes(&seen), making(history, &seen));
        let per_byte = |machines: &BTreeMap<&str, Series>| {
            ratio(machines.values().map(|bytes| bytes.rise(&seen)).sum(), acknowledged)
        };
        let switches = history.switches();
        let mut measures = Measures {
            offered_rate: history.trial.rate.0,
            delivered_rate: history.delivered_rate(),
            cores: counters.cores,
            shortfalls: vec![],
            delay: Spread::of(&history.delays(&window)),
            delay_growth: growth(history, &seen),
            longest_stall: history.stall(&(window.start..f64::MAX)),
            acknowledgement: Spread::of(&history.waits(&window)),
            refused_bytes: history.refused(&window),
            refused_in_warm_up: history.refused(&(0.0..window.start)),
            rejections: history.events().filter(|(_, event)| matches!(event, Event::Rejected { .. })).count(),
            moved_slices: (history.trial.scenario.cluster.suppliers > 0).then(|| {
                history
                    .events()
                    .filter(|(_, event)| matches!(event, Event::Adopted { upto: 1.., .. }))
                    .count()
            }),
            updates: history.updates(),
            faults: history.faults(&switches),
            switches,
            peak_memory: highest(memory(history, &(f64::MIN..f64::MAX)).map(|(_, peak)| peak)) as u64,
            memory_creep: {
                let third =
                    |start: f64| highest(memory(history, &(start..start + length / 3.0)).map(|it| it.0));
                ratio(third(seen.end - length / 3.0), third(seen.start))
            },
            cpu_per_gb: ratio(cluster_cpu, delivered / 1e9),
            client_cpu_per_gb: ratio(cpu(Role::is_client).sum(), delivered / 1e9),
            source_cpu_per_gb: ratio(
                cpu(|role| role == Role::Source).sum::<f64>() - making,
                acknowledged / 1e9,
            ),
            generator_cpu_per_gb: ratio(making, acknowledged / 1e9),
            controller_load: highest(cpu(|role| role == Role::Controller)) / length,
            foreign_load: ratio(counters.busy.rise(&seen) - cluster_cpu, counters.cores as f64 * length)
                .unwrap_or(0.0),
            network_per_byte: per_byte(&counters.network),
            crossing_per_byte: per_byte(&counters.crossing),
            repeated_work: ratio(1.0, counters.done.rise(&seen))
                .map(|per| per * counters.repeated.rise(&seen)),
            notes: counters.notes,
        };
        measures.shortfalls = measures.shortfalls(history);
        measures
    }

    fn shortfalls(&self, history: &History) -> Vec<String> {
        let shortfalls = [
            history.abandoned.map(String::from),
            (self.delivered_rate == 0.0).then(|| "nothing was delivered".into()),
            (self.refused_bytes > 0.0 || self.rejections > 0).then(|| "input was refused".into()),
            (self.delay.p99 > history.trial.scenario.load.max_p99)
                .then(|| format!("p99 delay was {:.2} s", self.delay.p99)),
            (self.delay_growth > GROWTH).then(|| format!("delay grew by {:.2} s", self.delay_growth)),
        ];
        shortfalls.into_iter().flatten().collect()
    }

    pub fn held(&self) -> bool {
        self.shortfalls.is_empty()
    }
}

#[derive(Default)]
struct Counters<'a> {
    cores: usize,
    notes: Vec<String>,
    network: BTreeMap<&'a str, Series>,
    crossing: BTreeMap<&'a str, Series>,
    busy: Series,
    done: Series,
    repeated: Series,
}

impl<'a> Counters<'a> {
    fn of(history: &History<'a>) -> Counters<'a> {
        let mut counters = Counters::default();
        for (at, event) in history.events() {
            match event {
                Event::Network { machine, bytes } => {
                    counters.network.entry(machine).or_default().raise(at, *bytes as f64)
                }
                Event::Crossing { machine, bytes } => {
                    counters.crossing.entry(machine).or_default().raise(at, *bytes as f64)
                }
                Event::Cores { busy } => counters.busy.raise(at, *busy),
                Event::Work { done, repeated } => {
                    counters.done.raise(at, *done);
                    counters.repeated.raise(at, *repeated);
                }
                Event::Setting { cores, notes } => {
                    counters.cores += cores;
                    counters.notes.extend(notes.iter().cloned());
                }
                _ => {}
            }
        }
        counters
    }
}

/// The processor seconds that sources spent on making up samples.
fn making(history: &History, during: &Range<f64>) -> f64 {
    let events = history.events().filter(|(at, _)| during.contains(at));
    events.map(|(_, event)| if let Event::Made { seconds, .. } = event { *seconds } else { 0.0 }).sum()
}

/// Each reading of a node's memory: present and peak.
fn memory(history: &History, during: &Range<f64>) -> impl Iterator<Item = (f64, f64)> {
    history.events().filter(|(at, _)| during.contains(at)).filter_map(|(_, event)| match *event {
        Event::Usage { who: Who { role: Role::Node, .. }, memory, peak, .. } => {
            Some((memory as f64, peak as f64))
        }
        _ => None,
    })
}

fn growth(history: &History, during: &Range<f64>) -> f64 {
    const SLICES: usize = 60;
    let width = (during.end - during.start) / SLICES as f64;
    let medians = (0..SLICES).filter_map(|slice| {
        let start = during.start + slice as f64 * width;
        let delays = history.delays(&(start..start + width));
        (!delays.is_empty()).then(|| (slice as f64, quantile(delays, 0.5)))
    });
    slope(&medians.collect::<Vec<_>>()) * SLICES as f64
}

/// One second of a trial.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub start: u64,
    pub acknowledged_bytes: f64,
    pub delivered_bytes: f64,
    /// The worst, of what fell due in it.
    pub delay: f64,
    pub acknowledgement: f64,
    pub stall: f64,
    /// Cores that the cluster kept busy.
    pub busy: f64,
    /// Of the largest node.
    pub memory: f64,
    pub events: Vec<String>,
}

pub fn timeline(history: &History) -> Vec<Second> {
    let second = |start: u64| {
        let during = start as f64..start as f64 + 1.0;
        let cluster = history.cpu.iter().filter(|(who, _)| !who.role.is_client());
        Second {
            start,
            acknowledged_bytes: history.acknowledged_bytes(&during),
            delivered_bytes: history.delivered_bytes(&during),
            delay: highest(history.delays(&during)),
            acknowledgement: highest(history.waits(&during)),
            stall: history.stall(&during),
            busy: cluster.map(|(_, cpu)| cpu.rise(&during)).sum(),
            memory: highest(memory(history, &during).map(|(memory, _)| memory)),
            events: history
                .events()
                .filter(|(at, _)| during.contains(at))
                .filter_map(|it| it.1.news())
                .collect(),
        }
    };
    (0..history.end.ceil() as u64).map(second).collect()
}
