//! Passes over all the requests of a client, a few at a time, after an event could not afford to look at them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use super::serve::Asker;
use crate::node::clients::Clients;
use crate::{Link, Time, ValueRequest};

/// The clients some of whose requests have been passed over.
#[derive(Default)]
pub(super) struct Reviews(BTreeMap<Link, Review>);

/// One pass over all the requests of a client.
struct Review {
    /// The id of the last that was looked at.
    last: Option<u64>,
    /// Whether another pass must follow, since more has changed.
    is_outdated: bool,
}

impl Reviews {
    pub fn links(&self) -> impl Iterator<Item = Link> + '_ {
        self.0.keys().copied()
    }

    pub fn add(&mut self, link: Link) {
        let review = self.0.entry(link).or_insert(Review { last: None, is_outdated: false });
        review.is_outdated = review.last.is_some();
    }

    /// Those of `askers` that may be looked at now. The links of the others are reviewed.
    pub fn affordable(&mut self, now: Time, clients: &mut Clients, askers: &BTreeSet<Asker>) -> Vec<Asker> {
        let (mut chosen, mut rest) = (Vec::new(), askers.range(..));
        while let Some(&asker @ (link, _)) = rest.next() {
            if clients.may_look(now, link) {
                chosen.push(asker);
            } else {
                self.add(link);
                rest = askers.range((Excluded((link, u64::MAX)), Unbounded));
            }
        }
        chosen
    }

    /// The next request of the link's review, if it has not ended.
    pub fn next(&mut self, link: Link, requests: &BTreeMap<Asker, ValueRequest>) -> Option<Asker> {
        let review = self.0.get_mut(&link)?;
        let from = review.last.map_or(Included((link, 0)), |id| Excluded((link, id)));
        let next = requests.range((from, Included((link, u64::MAX)))).next().map(|(&asker, _)| asker);
        review.last = next.map(|(_, id)| id);
        if next.is_none() && !std::mem::take(&mut review.is_outdated) {
            self.0.remove(&link);
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::{Name, Region, StreamId};

    use super::*;
    use crate::model::block::Key;
    use crate::model::view::RunId;
    use crate::{Right, Via, ViewVersion};

    #[test]
    fn a_crowd_of_requests_is_looked_at_in_part_and_then_reviewed_until_none_was_missed() {
        let (mut clients, mut reviews) = (Clients::new(1 << 30), Reviews::default());
        let [watcher, reader] = [0, 1].map(Link::Caller);
        clients.accept(watcher, Right::Watch);
        clients.accept(reader, Right::Read);
        let askers: BTreeSet<Asker> = (0..10_000).map(|id| (watcher, id)).chain([(reader, 0)]).collect();
        let chosen = reviews.affordable(Time::ZERO, &mut clients, &askers);
        assert!(chosen.len() < 2000 && chosen.contains(&(reader, 0)));

        let via = Via::Block(Key::Input { frame: 0, source: 0 });
        let request = ValueRequest {
            id: 0,
            run: RunId(1),
            routing: ViewVersion(0),
            name: Name { stream: StreamId(0), tokens: 0..1, region: Region::default() },
            via,
            ahead: Default::default(),
            urgency: None,
            is_repeat: false,
        };
        let requests = askers.iter().map(|&asker| (asker, request.clone())).collect();
        assert_eq!(reviews.next(watcher, &requests), Some((watcher, 0)));
        reviews.add(watcher);
        for left in [9999, 10_000, 0] {
            assert_eq!(std::iter::from_fn(|| reviews.next(watcher, &requests)).count(), left);
        }
    }
}
