//! The report, for people and as JSON.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::judge::*;
use crate::record::Entry;
use crate::scenario::{BOUNDLESS, FULL_HOLD};
use crate::trial::Trial;
use crate::who::list;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub nodes: usize,
    pub warm_up: f64,
    pub hold: f64,
    /// The most p99 delay at which a rate counted as held.
    pub max_p99: f64,
    pub disturbed: bool,
    pub in_memory: bool,
    pub encrypted: bool,
    /// Whether the rate was held for too short a time to count as sustained.
    pub shortened: bool,
    /// Whether the rate is the outcome of a search, and not one that was asked for.
    pub searched: bool,
    /// The offered rate if it was held, in bytes a second.
    pub rate: Option<f64>,
    pub rate_per_core: Option<f64>,
    #[serde(flatten)]
    pub measures: Measures,
    pub outputs: Checked,
    pub promises: Vec<Verdict>,
    pub expectations: Vec<Expectation>,
    /// Every trial on the way, in order.
    pub trials: Vec<Attempt>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub timeline: Vec<Second>,
    pub passed: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Attempt {
    /// `None` for a probe, whose sources keep pace with the output.
    pub offered_rate: Option<f64>,
    pub delivered_rate: f64,
    pub hold: f64,
    pub shortfalls: Vec<String>,
}

impl Report {
    /// `earlier` is what was found in other trials on the way to this one.
    pub fn new(trial: &Trial, record: &[Entry], answers: &[Entry], earlier: Audit) -> Report {
        let (scenario, history) = (&trial.scenario, History::new(trial, record));
        let measures = Measures::of(&history);
        let mut audit = Audit::of(&history, answers);
        audit.absorb(earlier);
        let (promises, expectations) = (audit.verdicts(&measures), expectations(&history, &measures));
        let kept = promises.iter().all(|verdict| verdict.outcome != Outcome::Broken);
        let rate = (measures.held() && kept).then_some(trial.rate.0);
        Report {
            seed: trial.seed,
            nodes: scenario.cluster.nodes,
            warm_up: scenario.load.warm_up,
            hold: scenario.load.hold,
            max_p99: scenario.load.max_p99,
            disturbed: scenario.is_disturbed(),
            in_memory: scenario.cluster.in_memory,
            encrypted: scenario.cluster.encrypted,
            shortened: scenario.load.hold < FULL_HOLD,
            searched: false,
            rate,
            rate_per_core: rate.filter(|_| measures.cores > 0).map(|rate| rate / measures.cores as f64),
            measures,
            outputs: audit.checked,
            passed: kept && expectations.iter().all(|it| it.met),
            promises,
            expectations,
            trials: vec![],
            timeline: timeline(&history),
        }
    }

    fn headline(&self) -> String {
        let Measures { offered_rate, cores, shortfalls, .. } = &self.measures;
        if *offered_rate == BOUNDLESS.0 {
            return "flat out, so nothing falls due, and delays mean nothing".into();
        }
        let per_core = self.rate_per_core.map(|rate| format!(", {} a core over {cores} cores", speed(rate)));
        let outcome = match self.rate {
            Some(_) if self.shortened => format!("held for {} s: too short to count as sustained", self.hold),
            Some(_) if self.max_p99 != DEADLINE => {
                format!("sustained for {} s with p99 delay within {} s", self.hold, self.max_p99)
            }
            Some(_) => format!("sustained for {} s", self.hold),
            None if shortfalls.is_empty() => "does not count: a promise was broken".into(),
            None => format!("offered, and not held: {}", shortfalls.join("; ")),
        };
        format!("{}{}, {outcome}", speed(*offered_rate), per_core.unwrap_or_default())
    }

    fn figures(&self) -> Vec<(&'static str, String)> {
        let it = &self.measures;
        let known = |value: Option<f64>| value.map_or("unknown".into(), |value| format!("{value:.2}"));
        let worst =
            |of: fn(&SwitchMeasure) -> f64| milliseconds(it.switches.iter().map(of).fold(0.0, f64::max));
        let mut switches = format!("{}", it.switches.len());
        if !it.switches.is_empty() {
            switches += &format!(
                ", {} on request; commit to first output at worst {}",
                it.switches.iter().filter(|switch| switch.requested).count(),
                worst(|switch| switch.takeover),
            );
        }
        let folders =
            if self.in_memory { "in memory, so they would not survive a power cut" } else { "on disk" };
        let calm = if self.disturbed { "disturbed" } else { "undisturbed" };
        let mut figures = vec![
            ("cluster", format!("{} nodes, {calm}; data folders {folders}; seed {}", self.nodes, self.seed)),
            ("rate", self.headline()),
            ("delivered", speed(it.delivered_rate)),
            ("delay", format!("{}; trend {:+.0} ms", it.delay, it.delay_growth * 1e3)),
            ("acknowledgement", it.acknowledgement.to_string()),
            ("longest stall", milliseconds(it.longest_stall)),
            ("refused", format!("{} ({} in warm-up)", size(it.refused_bytes), size(it.refused_in_warm_up))),
            ("switches", switches),
        ];
        let in_switches = summary(it.switches.iter().map(|switch| switch.smoothness).collect());
        let without = summary(it.switches.iter().filter_map(|switch| switch.without_switch).collect());
        figures.extend(in_switches.map(|text| ("  in them", text)));
        figures.extend(without.map(|text| ("  without any", text)));
        figures.extend(it.moved_slices.map(|moves| ("slices moved", moves.to_string())));
        figures.extend([
            (
                "peak memory",
                format!(
                    "{} a node; last third over first {}",
                    size(it.peak_memory as f64),
                    known(it.memory_creep)
                ),
            ),
            (
                "processor",
                format!(
                    "{} core-s a GB; clients {} more; busiest controller {:.2} cores",
                    known(it.cpu_per_gb),
                    known(it.client_cpu_per_gb),
                    it.controller_load
                ),
            ),
            (
                "sources",
                format!(
                    "{} core-s a GB, and {} to make up the samples",
                    known(it.source_cpu_per_gb),
                    known(it.generator_cpu_per_gb)
                ),
            ),
            (
                "network",
                format!(
                    "{} bytes for each input byte, {} of them between hosts",
                    known(it.network_per_byte),
                    known(it.crossing_per_byte)
                ),
            ),
            (
                "repeated work",
                it.repeated_work.map_or("unknown".into(), |share| format!("{:.1}%", share * 100.0)),
            ),
        ]);
        figures
    }
}

/// The median and the worst of each figure.
fn summary(stretches: Vec<Smoothness>) -> Option<String> {
    let spread = |mut values: Vec<f64>, is_more_worse: bool, text: fn(f64) -> String| {
        values.sort_by(|a, b| if is_more_worse { a.total_cmp(b) } else { b.total_cmp(a) });
        let spread = |&worst| format!("{} (at worst {})", text(values[values.len() / 2]), text(worst));
        values.last().map_or("unknown".into(), spread)
    };
    let stall = spread(stretches.iter().map(|it| it.stall).collect(), true, milliseconds);
    let slip = spread(stretches.iter().filter_map(|it| it.slip).collect(), true, milliseconds);
    let rate = spread(stretches.iter().filter_map(|it| it.least_rate).collect(), false, percent);
    (!stretches.is_empty()).then(|| format!("stall {stall}, slip {slip}, least rate {rate}"))
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if !self.timeline.is_empty() {
            writeln!(f, "second  in MB out MB  delay    ack  stall  cores mem MB")?;
            self.timeline.iter().try_for_each(|second| writeln!(f, "{second}"))?;
            writeln!(f)?;
        }
        let mut row = |label: &str, text: &dyn Display| writeln!(f, "{label:<16} {text}");
        self.trials.iter().filter(|_| self.trials.len() > 1).try_for_each(|trial| row("trial", trial))?;
        self.figures().iter().try_for_each(|(label, text)| row(label, text))?;
        if !self.timeline.is_empty() {
            self.measures.switches.iter().try_for_each(|switch| row("switch", switch))?;
        }
        self.measures.updates.iter().try_for_each(|update| row("update", update))?;
        self.measures.faults.iter().try_for_each(|fault| row("fault", fault))?;
        self.measures.notes.iter().try_for_each(|note| row("note", note))?;
        if self.measures.foreign_load > 0.05 {
            let percent = self.measures.foreign_load * 100.0;
            row("note", &format!("other processes took {percent:.0}% of the cluster's cores"))?;
        }
        for Verdict { number, promise, outcome, evidence } in &self.promises {
            let word = match outcome {
                Outcome::Kept => "kept",
                Outcome::Broken => "BROKEN",
                Outcome::Untested => "not tested",
            };
            row(&format!("promise {number}"), &format!("{word}: {promise}"))?;
            evidence.iter().try_for_each(|line| row("", &format!("  {line}")))?;
        }
        self.expectations.iter().try_for_each(|Expectation { what, limit, measured, met }| {
            let measured = (measured * 1e3).round() / 1e3;
            row(if *met { "met" } else { "MISSED" }, &format!("{what}: {measured}, of at most {limit}"))
        })
    }
}

impl Display for Attempt {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.offered_rate {
            None => write!(f, "a probe delivered {}", speed(self.delivered_rate)),
            Some(rate) if self.shortfalls.is_empty() => {
                write!(f, "{} for {} s: held", speed(rate), self.hold)
            }
            Some(rate) => write!(f, "{} for {} s: {}", speed(rate), self.hold, self.shortfalls.join("; ")),
        }
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50, self.p99, self.max].map(milliseconds);
        write!(f, "p50 {p50}, p99 {p99}, max {max}")
    }
}

impl Display for Smoothness {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "stall {}", milliseconds(self.stall))?;
        self.slip.iter().try_for_each(|&slip| write!(f, ", slip {}", milliseconds(slip)))?;
        self.least_rate.iter().try_for_each(|&rate| write!(f, ", least rate {}", percent(rate)))
    }
}

impl Display for SwitchMeasure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "at {:.1} s to plan {}: {}", self.during.start, self.epoch, self.smoothness)?;
        self.without_switch.iter().try_for_each(|calm| write!(f, "; without a switch: {calm}"))
    }
}

impl Display for UpdateMeasure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let stall = milliseconds(self.stall);
        write!(f, "at position {}, {:.2} s after it was asked for; stall {stall}", self.from, self.wait)
    }
}

impl Display for FaultMeasure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let inside = if self.inside_switch { ", inside a switch" } else { "" };
        let (on, stall) = (list(&self.on), milliseconds(self.stall));
        write!(f, "at {:.1} s{inside}: {} ({on}); stall {stall}", self.began, self.kind)?;
        if self.recovery > 0.0 {
            write!(f, ", delay back under {DEADLINE} s after {:.1} s", self.recovery)?;
        }
        if self.single_copies > 0 {
            write!(f, "; {} blocks had one copy", self.single_copies)?;
            self.restored.iter().try_for_each(|after| write!(f, ", and none after {after:.1} s"))?;
        }
        self.explanation.iter().try_for_each(|line| write!(f, "; status said: waiting for {line}"))?;
        Ok(())
    }
}

impl Display for Second {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [taken, given, memory] =
            [self.acknowledged_bytes, self.delivered_bytes, self.memory].map(|it| it / 1e6);
        let Second { start, delay, acknowledgement, stall, busy, .. } = self;
        write!(
            f,
            "{start:6} {taken:6.0} {given:6.0} {delay:6.2} {acknowledgement:6.2} {stall:6.2} {busy:6.1}"
        )?;
        write!(f, " {memory:6.0}  {}", self.events.join("; "))
    }
}

pub fn speed(rate: f64) -> String {
    format!("{}/s", size(rate))
}

fn size(bytes: f64) -> String {
    format!("{:.1} MB", bytes / 1e6)
}

fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

fn milliseconds(seconds: f64) -> String {
    format!("{:.0} ms", seconds * 1e3)
}
