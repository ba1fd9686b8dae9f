//! Delta encoding for the two sections that grow with the cluster: the roster and the plans.
//!
//! Every node gets every update. If one node's death sent the whole roster to all the others, the leader's traffic
//! would grow with the square of the cluster, just when it has the most to do.

use std::sync::Arc;

use retune_compiler::Plan;

use super::{PlanEntry, Plans, Section, Update, View};
use crate::ViewVersion;

impl Plans {
    fn entries(&self) -> impl Iterator<Item = &PlanEntry> {
        self.log.iter().chain(&self.proposed)
    }

    /// Those that a view of version `since` has already.
    fn entries_known_at(&mut self, since: ViewVersion) -> impl Iterator<Item = &mut PlanEntry> {
        self.log.iter_mut().chain(&mut self.proposed).filter(move |entry| entry.since <= since)
    }
}

impl Update {
    /// Leaves out the members and the plans that the receiver has.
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
        if let Some(plans) = &mut self.plans {
            for entry in plans.edit(plans.changed).entries_known_at(since) {
                entry.plan = Arc::new(Plan { pieces: Vec::new() });
            }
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
        if let Some(plans) = &mut self.plans {
            for entry in plans.edit(plans.changed).entries_known_at(self.since) {
                if let Some(known) = have.plans.entries().find(|known| known.epoch == entry.epoch) {
                    entry.plan = known.plan.clone();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;
    use retune_graph::Position;

    use super::*;
    use crate::Epoch;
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
        let plan = Arc::new(Plan { pieces: Vec::new() });
        let (mut follower, proposal) = edited(&View::default(), |view, since| {
            let entry = PlanEntry {
                epoch: Epoch(1),
                revision: 0,
                since,
                cut: Position(0),
                plan: plan.clone(),
                held: false,
            };
            view.plans.edit(since).proposed = Some(entry);
        });
        let (_, commit) = edited(&follower, |view, version| {
            let plans = view.plans.edit(version);
            plans.log.extend(plans.proposed.take());
        });
        let has_plan = |plans: &Plans| plans.entries().any(|entry| Arc::ptr_eq(&entry.plan, &plan));
        assert!(has_plan(proposal.plans.as_ref().unwrap()) && !has_plan(commit.plans.as_ref().unwrap()));
        follower.apply(commit);
        assert!(has_plan(&follower.plans) && follower.plans.log.len() == 1);
    }
}
