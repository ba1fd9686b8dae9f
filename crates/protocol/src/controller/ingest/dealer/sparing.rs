//! Which machines are left to do nothing but send their sources' blocks.
//!
//! Every frame waits for every source. So if one goes on trailing the others, the nodes beside it are *spared*: they are
//! dealt no frames, and the source passes its home over. Its workers relay the second copies, each to the previous
//! frame's worker, which then needs no head. So the machine sends each byte once, and receives none.
//!
//! That input crosses the network twice, which full links cannot afford. So the later the usual source is, the further
//! one must trail it, and the weights get time to relieve a machine first.
//!
//! Only a trial shows whether a machine has recovered, and a trial that fails makes output late. So each spell is
//! longer than the last, until the machine has kept up for a while.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::deals::MAX_SPARED;
use crate::{Nodes, Time, timeline};

/// A source trails if it is twice as late as the median one of its input, and this much more.
const MARGIN: Duration = ms(100);
/// It must do so for this long, unless its machine is on trial.
const PATIENCE: Duration = ms(500);
/// A spell lasts for so long after the source has caught up.
const MIN_SPELL: Duration = ms(2000);
const MAX_SPELL: Duration = ms(64_000);
const GROWTH: u32 = 4;
/// A trial has succeeded after this long.
const TRIAL: Duration = ms(5000);
/// At most one node in so many is spared, since the others do its work.
const NODES_PER_SPARED: usize = 6;

/// The sources of one input that have not ended, each with the nodes beside it.
pub(in crate::controller) type Sources<'a> = Vec<(SourceId, &'a [NodeId])>;

#[derive(Default)]
pub(super) struct Sparing {
    /// How far each source was behind the foremost, at its last report.
    lateness: BTreeMap<SourceId, Duration>,
    /// Since when a source beside each node has trailed without a break.
    trailing: BTreeMap<NodeId, Time>,
    /// Those that last, and those whose trials do.
    spells: BTreeMap<NodeId, Spell>,
}

struct Spell {
    length: Duration,
    until: Time,
}

impl Sparing {
    pub fn hear(&mut self, source: SourceId, lateness: Duration) {
        self.lateness.insert(source, lateness);
    }

    /// Returns the nodes to spare, of so many `nodes`.
    pub fn review(&mut self, now: Time, inputs: &[Sources], nodes: usize) -> Nodes {
        let trailing = inputs.iter().flat_map(|sources| self.beside_trailing(sources));
        self.trailing = trailing.map(|node| (node, *self.trailing.get(&node).unwrap_or(&now))).collect();
        self.spells.retain(|_, spell| now < spell.until + TRIAL);
        for (&node, &since) in &self.trailing {
            let length = match self.spells.get(&node) {
                Some(spell) if now < spell.until => spell.length,
                Some(spell) => (spell.length * GROWTH).min(MAX_SPELL),
                None if now >= since + PATIENCE => MIN_SPELL,
                None => continue,
            };
            self.spells.insert(node, Spell { length, until: now + length });
        }
        let mut spared = Nodes::from_iter(self.spells.iter().filter(|it| now < it.1.until).map(|it| *it.0));
        spared.sort_by_key(|node| Reverse(self.spells[node].until));
        spared.truncate((nodes / NODES_PER_SPARED).min(MAX_SPARED));
        timeline::sparing(self.lateness.values(), &spared);
        spared
    }

    fn beside_trailing(&self, sources: &Sources) -> Vec<NodeId> {
        let lateness = |source| self.lateness.get(&source).copied().unwrap_or_default();
        let mut all = Vec::from_iter(sources.iter().map(|&(source, _)| lateness(source)));
        let middle @ 1.. = all.len() / 2 else { return Vec::new() };
        let bound = 2 * *all.select_nth_unstable(middle).1 + MARGIN;
        let late = sources.iter().filter(|&&(source, _)| lateness(source) > bound);
        late.flat_map(|&(_, beside)| beside).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOMES: [[NodeId; 1]; 6] =
        [[NodeId(0)], [NodeId(1)], [NodeId(2)], [NodeId(3)], [NodeId(4)], [NodeId(5)]];

    /// Six machines have a source each, and those are so many milliseconds late.
    fn spared(sparing: &mut Sparing, now: u64, lateness: [u64; 6]) -> Nodes {
        (0..6).for_each(|source| sparing.hear(source, ms(lateness[source])));
        sparing.review(ms(now), &[(0..6).map(|source| (source, &HOMES[source][..])).collect()], 6)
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
    fn only_a_few_are_spared_and_none_for_a_moment_or_where_all_are_late() {
        let after = |time, lateness| {
            let mut sparing = Sparing::default();
            spared(&mut sparing, 0, lateness);
            spared(&mut sparing, time, lateness)
        };
        assert_eq!(after(500, [50, 50, 900, 50, 900, 50])[..], [NodeId(2)]);
        assert!(after(400, [50, 50, 900, 50, 50, 50]).is_empty());
        assert!(after(500, [400, 400, 900, 400, 400, 400]).is_empty());
    }
}
