//! The five promises, judged from outside.
//!
//! Sources forget what is acknowledged and never send it again. So an output that is right proves that
//! every sample under it survived whatever happened in between, and one that never comes, though all its
//! input was acknowledged, proves a loss.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use serde::Serialize;

use super::{History, Measures, SWITCH_STALL};
use crate::record::{Digest, Entry, Event};
use crate::scenario::Disk;

const PROMISES: [&str; 5] = [
    "acknowledged samples survive",
    "every output is exact, once, in order",
    "a switch without failures stalls output for at most 500 ms",
    "failures and overload cost only time",
    "a node back with an old or empty disk does no harm",
];

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub number: usize,
    pub promise: &'static str,
    pub outcome: Outcome,
    pub evidence: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Kept,
    Broken,
    /// Nothing happened that could have broken it.
    Untested,
}

/// Counts of output tokens, over all consumers.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Checked {
    pub delivered: u64,
    /// Equal to a run in one process.
    pub matched: u64,
    /// Equal to the plain reference as well.
    pub matched_plain: u64,
}

/// All that is amiss in one trial's record.
#[derive(Debug, Default)]
pub struct Audit {
    pub checked: Checked,
    wrong: Vec<String>,
    disorder: Vec<String>,
    lost: Vec<String>,
    stuck: Vec<String>,
    forged: Vec<String>,
}

type Answers<'a> = HashMap<(usize, Range<u64>), &'a str>;

impl Audit {
    /// `answers` has what the checkers found. It may be the trial's own record.
    pub fn of(history: &History, answers: &[Entry]) -> Audit {
        let mut audit = Audit::default();
        audit.compare(history, answers);
        (0..history.received.len()).for_each(|consumer| audit.follow(history, consumer));
        for (at, event) in history.events() {
            match *event {
                Event::Adopted { source, upto } if (upto as f64) < history.acknowledged[source].at(at) => {
                    audit.lost.push(format!(
                        "source{source} came back to only {upto} tokens; more were acknowledged"
                    ));
                }
                Event::Forged { source, ref tokens, accepted: true, .. } => {
                    audit
                        .forged
                        .push(format!("other bytes from source{source} were acknowledged for {tokens:?}"));
                }
                Event::Died { .. } | Event::Rejected { .. } => audit.stuck.extend(event.news()),
                _ => {}
            }
        }
        if history.abandoned.is_none() {
            audit.demand_the_end(history);
        }
        audit
    }

    fn compare(&mut self, history: &History, answers: &[Entry]) {
        let (mut expected, mut plain) = (Answers::new(), Answers::new());
        for Entry { event, .. } in answers {
            match event {
                Event::Expected(it) => expected.insert((it.consumer, it.tokens.clone()), &it.hash),
                Event::Plain(it) => plain.insert((it.consumer, it.tokens.clone()), &it.hash),
                _ => None,
            };
        }
        for (_, event) in history.events() {
            let Event::Got(Digest { consumer, tokens, hash }) = event else { continue };
            let (key, count) = ((*consumer, tokens.clone()), tokens.end - tokens.start);
            let mut complain =
                |what| self.wrong.push(format!("consumer{consumer}: outputs {tokens:?} {what}"));
            self.checked.delivered += count;
            match expected.get(&key) {
                Some(right) if right == hash => self.checked.matched += count,
                Some(_) => complain("differ from a run in one process"),
                None => complain("were not checked"),
            }
            match plain.get(&key) {
                Some(right) if right == hash => self.checked.matched_plain += count,
                Some(_) => complain("differ from the plain reference"),
                None => {}
            }
        }
    }

    /// Each life of a consumer must get consecutive tokens, from where the last left off with its digests.
    fn follow(&mut self, history: &History, own: usize) {
        let (mut next, mut digested) = (0, 0);
        let mut expect = |wanted: u64, got: u64| {
            if got != wanted {
                self.disorder.push(format!("consumer{own} was given output {got} in place of {wanted}"));
            }
        };
        for (_, event) in history.events() {
            match *event {
                Event::Subscribed { consumer, from } if consumer == own => {
                    expect(digested, from);
                    next = from;
                }
                Event::Received { consumer, ref tokens } if consumer == own => {
                    expect(std::mem::replace(&mut next, tokens.end), tokens.start);
                }
                Event::Got(Digest { consumer, ref tokens, .. }) if consumer == own => {
                    expect(std::mem::replace(&mut digested, tokens.end), tokens.start);
                }
                _ => {}
            }
        }
        if history.abandoned.is_none() && digested != history.received[own].last() as u64 {
            self.disorder
                .push(format!("consumer{own} has outputs from {digested} on that were never hashed"));
        }
    }

    fn demand_the_end(&mut self, history: &History) {
        let (job, end) = (&history.trial.job, history.trial.end());
        let happened = |wanted: Event| history.events().any(|(_, event)| *event == wanted);
        let mut safe = end;
        for (source, (tap, acknowledged)) in job.sources.iter().zip(&history.acknowledged).enumerate() {
            let (have, all) = (acknowledged.last() as u64, job.tokens_before(tap, end));
            safe = safe.min(job.position_of(tap, have));
            if have != all || !happened(Event::Closed { source }) {
                self.stuck
                    .push(format!("source{source} never finished: {have} of {all} tokens were acknowledged"));
            }
        }
        for (consumer, (tap, received)) in job.consumers.iter().zip(&history.received).enumerate() {
            let (have, all) = (received.last() as u64, job.tokens_before(tap, end));
            let owed = have..job.tokens_before(tap, safe);
            if !owed.is_empty() {
                self.lost.push(format!(
                    "consumer{consumer} never got outputs {owed:?}, whose input was acknowledged"
                ));
            } else if have > all {
                self.disorder
                    .push(format!("consumer{consumer} got {have} outputs, of a stream that has {all}"));
            } else if !happened(Event::Ended { consumer }) {
                self.stuck
                    .push(format!("consumer{consumer} never saw the end: it has {have} of {all} outputs"));
            }
        }
    }

    /// Adds another trial's findings.
    pub fn absorb(&mut self, other: Audit) {
        self.checked.delivered += other.checked.delivered;
        self.checked.matched += other.checked.matched;
        self.checked.matched_plain += other.checked.matched_plain;
        self.wrong.extend(other.wrong);
        self.disorder.extend(other.disorder);
        self.lost.extend(other.lost);
        self.stuck.extend(other.stuck);
        self.forged.extend(other.forged);
    }

    pub fn verdicts(&self, measures: &Measures) -> Vec<Verdict> {
        let clean: Vec<_> = measures.switches.iter().filter(|switch| !switch.disturbed).collect();
        let stalls = clean.iter().filter(|switch| switch.smoothness.stall > SWITCH_STALL);
        let stalls = stalls.map(|it| {
            format!("the switch to plan {} stalled output for {:.3} s", it.epoch, it.smoothness.stall)
        });
        let stalls: Vec<_> = stalls.collect();
        let failures = measures.faults.iter().filter(|fault| fault.kind.is_failure()).count();
        let returns =
            measures.faults.iter().filter(|it| it.kind.disk() != Disk::Intact && it.ended.is_some()).count();
        let harm = |tested: bool| if tested { [&self.wrong[..], &self.lost].concat() } else { vec![] };
        let Checked { delivered, matched, matched_plain } = self.checked;
        let cases = [
            (self.lost.clone(), delivered > 0, format!("through {failures} failures")),
            (
                [&self.wrong[..], &self.disorder, &self.forged, &self.lost].concat(),
                delivered > 0,
                format!(
                    "{matched} of {delivered} match a run in one process, {matched_plain} the plain reference"
                ),
            ),
            (stalls, !clean.is_empty(), format!("{} undisturbed switches", clean.len())),
            (
                [harm(failures > 0), self.stuck.clone()].concat(),
                delivered > 0,
                format!("through {failures} failures"),
            ),
            (harm(returns > 0), returns > 0, format!("{returns} such returns")),
        ];
        let verdict = |(index, (findings, tested, basis)): (usize, (Vec<String>, bool, String))| {
            let (outcome, evidence) = match tested {
                _ if !findings.is_empty() => (Outcome::Broken, abridge(findings)),
                true => (Outcome::Kept, vec![basis]),
                false => (Outcome::Untested, vec![]),
            };
            Verdict { number: index + 1, promise: PROMISES[index], outcome, evidence }
        };
        cases.into_iter().enumerate().map(verdict).collect()
    }
}

fn abridge(mut findings: Vec<String>) -> Vec<String> {
    const SHOWN: usize = 5;
    let mut seen = BTreeSet::new();
    findings.retain(|finding| seen.insert(finding.clone()));
    let more = findings.len().saturating_sub(SHOWN);
    findings.truncate(SHOWN);
    findings.extend((more > 0).then(|| format!("and {more} more")));
    findings
}
