//! Delta encoding for the sections that grow with the cluster and change often: the roster, the plans and the turns.
//!
//! Every node gets every update. If one node's death sent the whole roster to all the others, the leader's traffic
//! would grow with the square of the cluster, just when it has the most to do.

use std::sync::Arc;

use retune_compiler::{NodeId, Plan};
use serde::{Deserialize, Serialize};

use super::{PackedPlan, PlanEntry, Plans, Section, Update, View};
use crate::Epoch;

/// The parts of [`Plans`] that name every node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedPlans {
    /// The plans that the receiver lacks.
    new: Vec<(Epoch, Vec<u8>)>,
    /// One bit for each node.
    basis: Vec<u8>,
}

fn to_bits(nodes: &[NodeId]) -> Vec<u8> {
    let mut bits = vec![0; nodes.iter().max().map_or(0, |last| last.0 as usize / 8 + 1)];
    nodes.iter().for_each(|node| bits[node.0 as usize / 8] |= 1 << (node.0 % 8));
    bits
}

fn from_bits(bits: &[u8]) -> Vec<NodeId> {
    (0..8 * bits.len()).filter(|id| bits[id / 8] >> (id % 8) & 1 == 1).map(|id| NodeId(id as u32)).collect()
}

impl Plans {
    fn entries(&self) -> impl Iterator<Item = &PlanEntry> {
        self.log.iter().chain(&self.proposed)
    }

    fn entries_mut(&mut self) -> impl Iterator<Item = &mut PlanEntry> {
        self.log.iter_mut().chain(&mut self.proposed)
    }
}

impl Update {
    /// Leaves out the members, turns and plans that the receiver has, and packs the other plans.
    pub(super) fn abridge(&mut self) {
        let since = self.since;
        if let Some(roster) = &self.roster {
            let changed = roster.iter().filter(|(_, member)| member.changed > since);
            if changed.clone().nth(roster.0.len() / 2).is_none() {
                let members = changed.map(|(node, member)| (node, member.clone())).collect();
                self.members = Some(Section { changed: roster.changed, value: Arc::new(members) });
                self.roster = None;
            }
        }
        if let Some(turns) = &mut self.turns {
            turns.value = Arc::new(turns.abridged(since));
        }
        if let Some(plans) = &mut self.plans {
            let (plans, mut new) = (plans.edit(plans.changed), Vec::new());
            for entry in plans.entries_mut() {
                let plan = std::mem::replace(&mut entry.plan, Arc::new(Plan { pieces: Vec::new() }));
                new.extend((entry.since > since).then(|| (entry.epoch, entry.packed.of(&plan).to_vec())));
            }
            self.packed = Some(PackedPlans { new, basis: to_bits(&std::mem::take(&mut plans.basis)) });
        }
    }

    /// Puts back what was left out, from a view that is at least as new as `self.since`.
    pub(super) fn expand(&mut self, have: &View) {
        if let Some(members) = self.members.take().filter(|members| members.changed > have.roster.changed) {
            let roster = &mut self.roster.insert(have.roster.clone()).edit(members.changed).0;
            for (node, member) in members.iter().cloned() {
                match roster.get_mut(node.0 as usize) {
                    Some(place) => *place = member,
                    None => roster.push(member),
                }
            }
        }
        if let Some(turns) = &mut self.turns {
            turns.edit(turns.changed).expand(&have.turns);
        }
        if let (Some(plans), Some(PackedPlans { new, basis })) = (&mut self.plans, self.packed.take()) {
            let plans = plans.edit(plans.changed);
            plans.basis = from_bits(&basis);
            for entry in plans.entries_mut() {
                let plan = match new.iter().find(|(epoch, _)| *epoch == entry.epoch) {
                    Some((_, packed)) => PackedPlan::unpack(packed).map(Arc::new),
                    None => have.plans.entries().find(|it| it.epoch == entry.epoch).map(|it| it.plan.clone()),
                };
                entry.plan = plan.unwrap_or_else(|| entry.plan.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::{Crew, Piece};
    use retune_graph::Position;

    use super::*;
    use crate::ViewVersion;
    use crate::model::view::{Member, Profile, State};
    use crate::wire::bounds::encoded_bytes;

    fn member(index: u32, version: ViewVersion) -> Member {
        Member::new(Profile { name: format!("node{index}"), ..Profile::default() }, 0, version)
    }

    /// Makes the next version, and returns it with the update that leads to it.
    fn edited(old: &View, edit: impl FnOnce(&mut View, ViewVersion)) -> (View, Update) {
        let (mut new, version) = (old.clone(), old.version().next());
        edit(&mut new, version);
        new.roster.edit(version).date_changes(&old.roster, version);
        let mut update = new.update_since(old.version());
        update.abridge();
        (new, update)
    }

    #[test]
    fn a_death_and_a_newcomer_among_a_thousand_take_a_few_bytes_and_give_the_same_roster() {
        let (mut follower, _) = edited(&View::default(), |view, version| {
            view.roster.edit(version).0 = (0..1000).map(|index| member(index, version)).collect()
        });
        let (leader, update) = edited(&follower, |view, version| {
            view.roster.edit(version)[NodeId(7)].state = State::Down;
            view.roster.edit(version).0.push(member(1000, version));
        });
        assert!(encoded_bytes(&update) < 200);
        follower.apply(update);
        assert!(follower.roster.0 == leader.roster.0 && follower.version() == leader.version());
    }

    #[test]
    fn a_plan_is_sent_when_it_is_proposed_and_not_again_when_it_is_committed() {
        let piece = Piece { stages: Vec::new(), span: 1, tile: 1, crew: Crew::Holders };
        let (plan, basis) = (Arc::new(Plan { pieces: vec![piece] }), [0, 7, 8, 999].map(NodeId));
        let (mut follower, proposal) = edited(&View::default(), |view, since| {
            let entry = PlanEntry {
                epoch: Epoch(1),
                revision: 0,
                since,
                cut: Position(0),
                plan: plan.clone(),
                held: false,
                packed: PackedPlan::default(),
            };
            view.plans.edit(since).proposed = Some(entry);
        });
        let (_, commit) = edited(&follower, |view, version| {
            let plans = view.plans.edit(version);
            plans.log.extend(plans.proposed.take());
            plans.basis = basis.into();
        });
        assert_eq!([&proposal, &commit].map(|update| update.packed.as_ref().unwrap().new.len()), [1, 0]);
        let mut newcomer = View::default();
        newcomer.apply(proposal);
        follower.apply(commit);
        assert_eq!(newcomer.plans.proposed.as_ref().unwrap().plan, plan);
        assert!(Arc::ptr_eq(&follower.plans.log[0].plan, &plan) && follower.plans.basis == basis);
    }
}
