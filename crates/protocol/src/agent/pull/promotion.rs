//! Shadow requests, which a [`Puller`] keeps apart from the others until they are promoted.

use super::{Puller, queue_of};
use crate::agent::Agent;
use crate::model::route::Origin;
use crate::{Urgency, Via};

impl<T: Copy + Ord> Puller<T> {
    /// How many of the requests are shadows.
    pub fn shadows(&self) -> usize {
        let queues = self.queues.iter().filter(|&(&(.., is_shadow), _)| is_shadow);
        queues.map(|(_, queue)| queue.order.len()).sum()
    }

    /// Whether any shadow's answer has been offered and has yet to come, and whether a more urgent one has.
    pub fn shadow_transfers(&self) -> (bool, bool) {
        (
            self.transfers.has(Urgency::Shadow),
            self.transfers.has(Urgency::Live) || self.transfers.has(Urgency::Replay),
        )
    }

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
