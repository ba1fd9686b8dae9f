//! Which machines are left to do nothing but send their sources' blocks.
//!
//! Every frame waits for every source. So if one trails the others, the nodes beside it are *spared*: they are dealt no
//! frames, and the source passes its home over. Its workers relay the second copies, each to the previous frame's
//! worker, which then needs no head. So the machine sends each byte once, and receives none.
//!
//! Only a trial shows whether a machine has recovered, and a trial that fails makes output late. So each spell is
//! longer than the last, until the machine has kept up for a while.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::machine::ms;
use crate::model::deals::MAX_SPARED;
use crate::{Nodes, Time};

/// A spell lasts for so long after the source has caught up. The first is short, since most sources trail only by chance.
const MIN_SPELL: Duration = ms(1000);
const MAX_SPELL: Duration = ms(64_000);
const GROWTH: u32 = 4;
/// A trial has succeeded after this long.
const TRIAL: Duration = ms(5000);
/// At most one node in so many is spared, since the others do its work, and its input crosses the network twice.
const NODES_PER_SPARED: usize = 6;

#[derive(Default)]
pub(super) struct Sparing(BTreeMap<NodeId, Spell>);

struct Spell {
    length: Duration,
    until: Time,
}

impl Sparing {
    /// Takes the nodes whose sources trail now, each with by how many frames. Returns those to spare, of so many `nodes`.
    pub fn review(&mut self, now: Time, trailing: &BTreeMap<NodeId, u64>, nodes: usize) -> Nodes {
        self.0.retain(|_, spell| now < spell.until + TRIAL);
        for &node in trailing.keys() {
            let spell = self.0.entry(node).or_insert(Spell { length: MIN_SPELL, until: Time::MAX });
            if now >= spell.until {
                spell.length = (spell.length * GROWTH).min(MAX_SPELL);
            }
            spell.until = now + spell.length;
        }
        let mut spared = Nodes::from_iter(self.0.iter().filter(|it| now < it.1.until).map(|it| *it.0));
        spared.sort_by_key(|node| Reverse((self.0[node].length, trailing.get(node))));
        spared.truncate((nodes / NODES_PER_SPARED).min(MAX_SPARED));
        spared
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spells_grow_while_trials_fail_and_begin_afresh_once_one_has_succeeded() {
        let (mut sparing, trailing) = (Sparing::default(), [(NodeId(0), 9)].into());
        let seconds = [0, 2, 7, 24, 89, 160].map(|start| {
            sparing.review(ms(1000 * start), &trailing, 6);
            (1..).find(|it| sparing.review(ms(1000 * (start + it)), &BTreeMap::new(), 6).is_empty()).unwrap()
        });
        assert_eq!(seconds, [1, 4, 16, 64, 64, 1]);
    }

    #[test]
    fn if_many_sources_trail_only_the_worst_few_are_relieved() {
        let trailing = (0..5).map(|node| (NodeId(node), u64::from(node))).collect();
        assert_eq!(Sparing::default().review(ms(0), &trailing, 12)[..], [NodeId(4), NodeId(3)]);
        assert!(Sparing::default().review(ms(0), &trailing, 5).is_empty());
    }
}
