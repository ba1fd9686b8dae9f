//! What a node does when its view changes, or it loses a peer.

use super::{Effect, Node};
use crate::uplink::News;
use crate::view::View;

impl Node {
    pub(super) fn digest(&mut self) {
        self.is_unsettled = true;
        while let Some(news) = self.up.news.pop_front() {
            match &news {
                News::View(old) => self.follow(old),
                &News::Lost(node) => {
                    self.repair.lost(node);
                    self.forwards.lost(&mut self.up, node);
                }
                _ => {}
            }
            self.work.puller.hear(&mut self.up, &news);
        }
    }

    fn follow(&mut self, old: &View) {
        let view = self.up.view().clone();
        let has_joined = self.up.me.is_none() && self.join();
        if self.up.me.is_none() {
            return;
        }
        let is_new_run = view.run_id() != old.run_id() || has_joined;
        if is_new_run {
            self.work.clear(&mut self.up);
            self.fences.clear();
            (self.results, self.snapshots, self.repair) = Default::default();
        }
        self.trim(is_new_run);
        if is_new_run
            || view.roster.changed != old.roster.changed
            || view.placements.changed != old.placements.changed
        {
            self.repair.review(&self.up, &self.holdings);
            self.work.forget_passed_over(&self.up);
        }
        if is_new_run || view.tables.changed != old.tables.changed {
            self.tables.take_stock(&self.up, &self.holdings);
        }
        if let Some(run) = &self.up.outlook.run {
            self.results.drop_before(&run.graph.first_needed(&run.floor));
        }
        if view.plans.changed != old.plans.changed {
            self.greet_teammates();
        }
        let are_bounds_new =
            view.plans.changed != old.plans.changed || view.sources.changed != old.sources.changed;
        let mut orphans = self.work.revise(&mut self.up, are_bounds_new);
        if is_new_run {
            orphans.extend(self.demand.wants.keys());
        }
        self.reconsider(orphans);
        self.snapshots.pull(&mut self.up, &mut self.work.puller, &self.holdings);
    }

    /// Opens the links that a proposed plan will need most, while the old plan still runs.
    fn greet_teammates(&mut self) {
        let (Some(proposed), Some(me)) = (self.up.view().plans.proposed.clone(), self.up.me) else { return };
        for team in proposed.plan.pieces.iter().flat_map(|piece| piece.crew.teams()) {
            let nodes = || team.shards.iter().flat_map(|shard| &shard.nodes).copied();
            if nodes().any(|node| node == me) {
                nodes().for_each(|node| self.up.watch(node));
            }
        }
    }

    /// Blocks from before the restart are looked at only now, with a view that is sure to be fresh.
    fn join(&mut self) -> bool {
        let view = self.up.view();
        let me = view.roster.find(&self.profile.name).filter(|&me| view.roster[me].boot == self.boot);
        let recovered = me.map_or(Vec::new(), |_| std::mem::take(&mut self.chores.recovered));
        let (current, old): (Vec<_>, Vec<_>) =
            recovered.into_iter().partition(|label| view.run_id() == Some(label.run));
        self.holdings.recover(current);
        self.holdings.out.extend(old.into_iter().map(Effect::Free));
        self.up.me = me;
        me.is_some()
    }
}
