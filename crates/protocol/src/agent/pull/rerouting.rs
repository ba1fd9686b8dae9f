//! Routes standing requests again. For whoever pulls, this is the whole of a switch.

use std::cmp::Reverse;

use super::Puller;
use crate::Via;
use crate::agent::Agent;
use crate::settings::MAX_ITEMS_PER_TICK;

impl<T: Copy + Ord> Puller<T> {
    pub(super) fn reroute_all(&mut self, agent: &mut Agent) {
        self.stale = self.requests.keys().rev().copied().collect();
        self.stale.sort_by_cached_key(|id| Reverse(self.requests[id].position(agent)));
        self.reroute(agent);
    }

    pub(super) fn reroute(&mut self, agent: &mut Agent) {
        // One ask can become dozens under a new plan. Making them all at once would keep the oldest from its answer.
        let mut made = 0;
        while made < MAX_ITEMS_PER_TICK
            && let Some(id) = self.stale.pop()
        {
            let Some(request) = self.requests.get(&id).filter(|it| !it.is_to_mirror()) else { continue };
            let (tag, origin) = (request.tag, request.origin);
            let routes = self.routes(agent, origin, &request.route.name);
            made += routes.len();
            let request = self.requests.get_mut(&id).expect("it was just found");
            // The nodes give an unchanged job its new name too, so they need not be told.
            if let Some(Via::Job(job)) = &mut request.route.via {
                *job = agent.resolved.canonical(*job);
            }
            if let [route] = &routes[..]
                && route.leads_as(&request.route)
                && !request.has_spared_stand_in(agent)
            {
                let old = std::mem::replace(&mut request.route.undealt, route.undealt);
                old.map(|frame| self.undealt.remove(&(frame, id)));
                self.undealt.extend(route.undealt.map(|frame| (frame, id)));
                request.keep(agent);
            } else {
                // The new request goes first, so that a node that gets both does not drop work in between.
                routes.into_iter().for_each(|route| _ = self.add(agent, tag, origin, route));
                self.end(agent, id);
            }
        }
    }
}
