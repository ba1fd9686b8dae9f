//! Judges a proposed plan that no rehearsal has proven or found flawed, since it had no room or there was none.
//!
//! The cores are judged by the times that nodes measured for its tasks, or else by the cost model. The links are judged
//! by its bytes and their rates. Each node that it gives more bytes probes its link for that.
//! No plan is refused for a link before a second probe of it.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Compiled, LinkBytes, NodeId, demand};

use super::measurements::Measurements;
use super::planner::Planner;
use super::refusals::MIN_SHARE_OF_PRESENT;
use super::rehearsal::{Flaw, SAME_LAG, stall};
use crate::Time;
use crate::machine::ms;
use crate::wire::report::ProbedRate;

/// A link is judged only if the plan gives it this many times its present bytes. There must be a way out of a full one.
const MORE_BYTES: f64 = 1.1;
/// A probe looks for this many times the rate that is needed, since the pace of the input varies.
const HEADROOM: f64 = 2.0;
/// Any link is taken to have this many bytes a second. Below it, even a probe's shortest padding is late.
const LEAST_RATE: f64 = 80e3;
const ASK_INTERVAL: Duration = ms(400);
/// A verdict waits no longer than this for a probe.
const PROBE_TIMEOUT: Duration = ms(10_000);

#[derive(Debug, Default)]
pub(in crate::controller) struct Gate {
    links: BTreeMap<NodeId, LinkNeed>,
    /// How much more work, and how many more bytes, an output waits for than under the present plan.
    added_seconds: f64,
    added_bytes: f64,
    /// `None` unless probes have been asked for.
    next_ask: Option<Time>,
    /// Since when a verdict has waited for them.
    awaited_since: Option<Time>,
}

/// What the plan needs of one node's link. Rates are in bytes a second.
#[derive(Clone, Copy, Debug, Default)]
struct LinkNeed {
    /// For a frame. Each is zero unless it is more than at present.
    bytes: LinkBytes,
    /// By the timings of its input.
    timed_rate: f64,
    asked_rate: f64,
    probed: Option<ProbedRate>,
    /// Whether a verdict has had it probed again.
    was_doubted: bool,
}

impl Planner {
    pub(super) fn gate_for(&self, new: &Compiled) -> Gate {
        let Some(present) = self.present_plan() else { return Gate::default() };
        let before = demand(present, self.measured_basis.as_ref().unwrap_or(&self.measured));
        let after = demand(new, &self.measured);
        let more =
            |after: f64, before: f64| f64::from(after > MORE_BYTES * before) * after * new.graph.frame as f64;
        let links = self.measured.nodes.iter().filter_map(|node| {
            let (after, before) =
                (after.links[&node.id], before.links.get(&node.id).copied().unwrap_or_default());
            let bytes = LinkBytes {
                all: more(after.all, before.all),
                from_nodes: more(after.from_nodes, before.from_nodes),
            };
            let need = LinkNeed { bytes, timed_rate: node.link_rate, ..LinkNeed::default() };
            (bytes.all + bytes.from_nodes >= 1.0).then_some((node.id, need))
        });
        Gate {
            links: links.collect(),
            added_seconds: after.serial_seconds - before.serial_seconds,
            added_bytes: (after.serial_bytes - before.serial_bytes).max(0.0),
            ..Gate::default()
        }
    }

    /// By the cost model, how much longer the cores take over one output under `new` than they do now.
    pub(super) fn forecast_step(&self, new: &Compiled) -> Duration {
        Duration::try_from_secs_f64(self.gate_for(new).added_seconds).unwrap_or_default()
    }
}

impl Gate {
    /// The nodes that are now to be asked to probe their links, and for what rates.
    pub(super) fn probes_due(&mut self, now: Time, measured: &Measurements) -> Vec<(NodeId, u64)> {
        if Some(now) < self.next_ask {
            return Vec::new();
        }
        self.next_ask = Some(now + ASK_INTERVAL);
        let due = self.links.iter_mut().filter_map(|(&node, link)| {
            let needed = link.needed_rate(self.added_bytes, measured);
            let is_due = link
                .probed
                .is_none_or(|it| !it.is_full && link.asked_rate.max(it.bytes_per_second as f64) < needed);
            (is_due && needed > LEAST_RATE).then(|| {
                link.asked_rate = HEADROOM * needed;
                (node, link.asked_rate as u64)
            })
        });
        due.collect()
    }

    pub(super) fn hear(&mut self, node: NodeId, rate: ProbedRate) {
        self.links.entry(node).and_modify(|link| link.probed = Some(rate));
    }

    /// For the plan as it would run on `nodes`. `None` while their probes are under way.
    pub(super) fn judge(
        &mut self,
        now: Time,
        measured: &Measurements,
        nodes: &[NodeId],
    ) -> Option<Result<(), Flaw>> {
        if self.next_ask.is_none() {
            return Some(self.verdict(measured, nodes));
        }
        let is_flawed = self.verdict(measured, nodes).is_err();
        let mut unprobed = None;
        for (&node, link) in self.links.iter_mut().filter(|(node, _)| nodes.contains(node)) {
            if is_flawed && link.full_rate().is_some() && !link.was_doubted {
                (link.probed, link.was_doubted, self.awaited_since) = (None, true, None);
            }
            let is_wanted = link.needed_rate(self.added_bytes, measured) > LEAST_RATE;
            unprobed = unprobed.or((is_wanted && link.probed.is_none()).then_some(node));
        }
        let Some(node) = unprobed else { return Some(self.verdict(measured, nodes)) };
        let has_timed_out = now >= *self.awaited_since.get_or_insert(now) + PROBE_TIMEOUT;
        has_timed_out.then_some(Err(Flaw::Unprobed(node)))
    }

    /// By the probes that have been answered.
    fn verdict(&self, measured: &Measurements, nodes: &[NodeId]) -> Result<(), Flaw> {
        let is_judged = |(node, link): &(&NodeId, &LinkNeed)| {
            nodes.contains(node) && link.needed_rate(self.added_bytes, measured) > LEAST_RATE
        };
        let links = || self.links.iter().filter(is_judged);
        let slowest = links().map(|(_, link)| link.rate_between_nodes()).fold(f64::INFINITY, f64::min);
        let loads = links().map(|(&node, link)| (node, link.load(measured)));
        let overload = loads.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|&(_, load)| load > 1.0);
        let overload = overload.map(|(node, load)| Flaw::OverloadsLink(node, load));
        let step = self.step(measured, slowest);
        overload.or_else(|| stall(measured, step)).map_or(Ok(()), Err)
    }

    /// How much later than the present plan it would answer.
    fn step(&self, measured: &Measurements, link_rate: f64) -> Duration {
        let on_cores = match measured.is_timed {
            true => measured.proposed.latency.as_secs_f64() - measured.present.latency.as_secs_f64(),
            false => self.added_seconds.max(measured.step().as_secs_f64()),
        };
        Duration::try_from_secs_f64((on_cores + self.added_bytes / link_rate).max(0.0))
            .unwrap_or(Duration::MAX)
    }
}

impl LinkNeed {
    /// The rate at which the link would carry the plan, and `added_bytes` would delay an output by next to nothing.
    fn needed_rate(&self, added_bytes: f64, measured: &Measurements) -> f64 {
        (self.bytes.all.max(self.bytes.from_nodes) * measured.pace())
            .max(added_bytes / SAME_LAG.as_secs_f64())
    }

    fn full_rate(&self) -> Option<f64> {
        self.probed.filter(|it| it.is_full).map(|it| it.bytes_per_second as f64)
    }

    fn best_rate(&self) -> f64 {
        self.timed_rate.max(self.probed.unwrap_or_default().bytes_per_second as f64)
    }

    /// Sources may have a quicker way to the node than other nodes have.
    fn rate_between_nodes(&self) -> f64 {
        self.full_rate().unwrap_or(self.best_rate())
    }

    /// The share of the link that the plan would fill.
    fn load(&self, measured: &Measurements) -> f64 {
        let seconds =
            (self.bytes.all / self.best_rate()).max(self.bytes.from_nodes / self.rate_between_nodes());
        // On cores at their limit, a quick link seems to carry just what it is given.
        let is_uncertain = measured.is_at_limit() && self.full_rate().is_none();
        seconds * measured.pace() * if is_uncertain { MIN_SHARE_OF_PRESENT } else { 1.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    /// A frame puts 100 kB more on a link whose input comes at 1 GB/s. Ten frames come a second.
    fn asked(added_bytes: f64) -> (Gate, Measurements) {
        let link = LinkNeed {
            bytes: LinkBytes { all: 3e5, from_nodes: 1e5 },
            timed_rate: 1e9,
            ..LinkNeed::default()
        };
        let mut gate = Gate { links: [(NODE, link)].into(), added_bytes, ..Gate::default() };
        let measured = Measurements { input_rate: 10.0, output_rate: 10.0, ..Measurements::default() };
        assert_eq!(gate.probes_due(ms(0), &measured).len(), 1);
        (gate, measured)
    }

    fn verdict(added_bytes: f64, bytes_per_second: u64, is_full: bool) -> Result<(), Flaw> {
        let (mut gate, measured) = asked(added_bytes);
        let mut answer = || {
            gate.hear(NODE, ProbedRate { bytes_per_second, is_full });
            gate.judge(ms(100), &measured, &[NODE])
        };
        answer().or_else(answer).unwrap()
    }

    #[test]
    fn a_link_must_carry_the_bytes_and_pass_a_frame_in_time() {
        assert_eq!(verdict(1e5, 500_000, true), Err(Flaw::OverloadsLink(NODE, 2.0)));
        assert_eq!(verdict(1e5, 2_000_000, true), Ok(()));
        assert_eq!(verdict(1e6, 2_000_000, true), Err(Flaw::AnswersLate(ms(500))));
        assert_eq!(verdict(1e8, 100_000_000, false), Ok(()));
    }

    #[test]
    fn no_answer_to_a_probe_is_no_evidence() {
        let (mut gate, measured) = asked(0.0);
        assert_eq!(gate.judge(ms(100), &measured, &[NODE]), None);
        assert_eq!(gate.judge(ms(100) + PROBE_TIMEOUT, &measured, &[NODE]), Some(Err(Flaw::Unprobed(NODE))));
    }

    #[test]
    fn tasks_that_were_never_timed_are_judged_by_the_cost_model() {
        let mut gate = Gate { added_seconds: 2.0, ..Gate::default() };
        let verdict =
            |is_timed| gate.judge(ms(0), &Measurements { is_timed, ..Measurements::default() }, &[]).unwrap();
        assert_eq!([false, true].map(verdict), [Err(Flaw::AnswersLate(ms(2000))), Ok(())]);
    }
}
