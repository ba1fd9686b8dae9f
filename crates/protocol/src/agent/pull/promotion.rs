//! Gives standing requests another tag or urgency, as when the task that made them is renamed or promoted.

use super::{Puller, queue_of};
use crate::agent::Agent;
use crate::model::route::Origin;
use crate::{Urgency, Via};

impl<T: Copy + Ord> Puller<T> {
    /// Gives the requests of `old` another tag and origin. They go on standing, and their nodes are not told.
    pub fn promote(&mut self, old: T, tag: T, origin: Origin) {
        for id in Vec::from_iter(self.tagged(old)) {
            let request = self.requests.get_mut(&id).expect("a tag lists requests");
            let origin = if request.is_to_mirror() { request.origin } else { origin };
            let place = (request.route.name.tokens.start, id);
            self.queues.entry(queue_of(request)).or_default().order.remove(&place);
            (request.tag, request.origin, request.overtaken) = (tag, origin, None);
            self.queues.entry(queue_of(request)).or_default().order.insert(place);
            self.by_tag.remove(&(old, id));
            self.by_tag.insert((tag, id));
            self.transfers.promote(id, origin.urgency().unwrap_or(Urgency::Live));
            self.is_calm = false;
        }
    }

    /// Tells the nodes that work on the requests of `tag` how urgent those are now.
    pub fn resend(&mut self, agent: &mut Agent, tag: T) {
        for id in Vec::from_iter(self.tagged(tag)) {
            let request = self.requests.get_mut(&id).filter(|it| matches!(it.route.via, Some(Via::Job(_))));
            request.into_iter().for_each(|request| request.resend(agent));
        }
    }
}
