//! Which machines are left to do nothing but send their sources' blocks.
//!
//! Every frame waits for every source. So if one trails the others and its machine is slow, the nodes there are *spared*: they
//! are dealt no frames, and the source passes its home over. Its workers relay the second copies, each to the previous
//! frame's worker, which then needs no head. So the machine sends each byte once, and receives none.
//!
//! That input crosses the network twice, which full links cannot afford. So the later the usual source is, the further
//! one must trail it. And a machine with sound cores is never spared, since its home costs its link nothing.
//!
//! Only a trial shows whether a machine has recovered, and a trial that fails makes output late. So each spell is
//! longer than the last, until the machine has kept up for a while.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use super::lateness::Trail;
use crate::machine::ms;
use crate::model::deals::MAX_SPARED;
use crate::{Nodes, Time, timeline};

/// A source trails if it is twice as late as the median one of its input, and this much more.
const MARGIN: Duration = ms(100);
/// It must do so for this long while its node is weak, unless that is on trial.
const PATIENCE: Duration = ms(400);
/// A node's cores are slow if they take so many times the usual time for a frame.
pub(super) const SLOW_CORES: f64 = 1.4;
/// A spell lasts for so long after the source has caught up.
const MIN_SPELL: Duration = ms(2000);
const MAX_SPELL: Duration = ms(64_000);
const GROWTH: u32 = 4;
/// A trial has succeeded after this long.
const TRIAL: Duration = ms(5000);
/// At most one node in so many is spared, since the others do its work.
const NODES_PER_SPARED: usize = 6;

#[derive(Default)]
pub(super) struct Sparing {
    /// Since when each node has been weak, beside a source that trails.
    suspects: BTreeMap<NodeId, Time>,
    /// Those that last, and those whose trials do.
    spells: BTreeMap<NodeId, Spell>,
}

struct Spell {
    length: Duration,
    until: Time,
}

impl Sparing {
    /// Returns the nodes to spare, of so many `nodes`. One `is_weak` if its cores are slow, and no frame is on its way
    /// to it, which would be reason enough for its source to trail.
    pub fn review(
        &mut self,
        now: Time,
        trails: &BTreeMap<NodeId, Trail>,
        is_weak: impl Fn(NodeId) -> bool,
        nodes: usize,
    ) -> Nodes {
        let is_trailing = |node: &NodeId| trails.get(node).is_some_and(|it| it.excess > it.usual + MARGIN);
        let suspects = trails.keys().filter(|&node| is_trailing(node) && is_weak(*node));
        self.suspects = suspects.map(|&node| (node, *self.suspects.get(&node).unwrap_or(&now))).collect();
        self.spells.retain(|_, spell| now < spell.until + TRIAL);
        for node in trails.keys().copied().filter(is_trailing) {
            let length = match self.spells.get(&node) {
                Some(spell) if now < spell.until => spell.length,
                Some(spell) => (spell.length * GROWTH).min(MAX_SPELL),
                None if self.suspects.get(&node).is_some_and(|&since| now >= since + PATIENCE) => MIN_SPELL,
                None => continue,
            };
            self.spells.insert(node, Spell { length, until: now + length });
        }
        let mut spared = Nodes::from_iter(self.spells.iter().filter(|it| now < it.1.until).map(|it| *it.0));
        spared.sort_by_key(|node| Reverse((is_trailing(node), self.spells[node].until)));
        spared.truncate((nodes / NODES_PER_SPARED).min(MAX_SPARED));
        timeline::sparing(trails, &spared);
        spared
    }
}

#[cfg(test)]
mod tests {
    use super::super::lateness::Lateness;
    use super::*;

    /// Six machines have a source each, and those are so many milliseconds late. Only the last has sound cores.
    fn spared(sparing: &mut Sparing, now: u64, lateness: [u64; 6]) -> Nodes {
        let (mut reports, mut trails) = (Lateness::default(), BTreeMap::new());
        (0..12).for_each(|source| reports.record(source % 6, ms(lateness[source % 6])));
        let homes = [0, 1, 2, 3, 4, 5].map(|node| [NodeId(node)]);
        reports.add_trails(&Vec::from_iter(homes.iter().map(|it| &it[..]).enumerate()), &mut trails);
        sparing.review(ms(now), &trails, |node| node != NodeId(5), 6)
    }

    #[test]
    fn spells_grow_while_trials_fail_and_begin_afresh_once_one_has_succeeded() {
        let mut sparing = Sparing::default();
        let seconds = [0, 4, 14, 48, 114, 190].map(|start| {
            [0, 500].iter().for_each(|it| _ = spared(&mut sparing, 1000 * start + it, [0, 0, 200, 0, 0, 0]));
            (1..).find(|it| spared(&mut sparing, 1000 * (start + it) + 500, [0; 6]).is_empty()).unwrap()
        });
        assert_eq!(seconds, [2, 8, 32, 64, 64, 2]);
    }

    #[test]
    fn only_a_few_weak_machines_are_spared_and_none_for_a_moment_or_where_all_sources_are_late() {
        let after = |time, lateness| {
            let mut sparing = Sparing::default();
            spared(&mut sparing, 0, lateness);
            spared(&mut sparing, time, lateness)
        };
        assert_eq!(after(400, [50, 50, 900, 50, 900, 50])[..], [NodeId(2)]);
        assert!(after(300, [50, 50, 900, 50, 50, 50]).is_empty());
        assert!(after(400, [400, 400, 900, 400, 400, 400]).is_empty());
        assert!(after(400, [50, 50, 50, 50, 50, 900]).is_empty());
    }
}
