//! Hedged requests for look-ahead: what the next frame's worker is late to send is also requested from the sources' homes.
//!
//! That worker sends all sources' look-ahead over one connection, which competes with dozens that carry input and gets
//! no more than each of them. On a busy link it can take several times as long as the frame itself. The homes have one
//! connection each, but cost a message each way for every source, so they are not asked first.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use super::pending_request::PendingRequest;
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::Key;
use crate::model::frames::frame_tokens;
use crate::settings::ANSWER_PART_BYTES;
use crate::{Time, Via};

/// Look-ahead is late so long after half of the frame before it has come. That is about the time that the rest takes on
/// a busy link, so an overload that makes both frames late does not have all look-ahead sent twice.
const TIMEOUT: Duration = ms(350);

#[derive(Default)]
pub(super) struct LookAheadHedges(BTreeMap<u64, FrameStart>);

/// What is awaited of the start of one frame.
#[derive(Default)]
struct FrameStart {
    /// The standing requests, each with its block's home.
    homes: BTreeMap<u64, NodeId>,
    /// How many have been made, and how many blocks of the frame before have come.
    requests: usize,
    earlier_blocks: usize,
    deadline: Option<Time>,
}

fn frame_of<T>(request: &PendingRequest<T>) -> Option<u64> {
    let Some(Via::Block(Key::Input { frame, .. })) = request.route.via else { return None };
    Some(frame)
}

impl LookAheadHedges {
    /// Watches a new request, if it is for a share of more look-ahead than one connection carries at once.
    pub fn add<T>(&mut self, agent: &Agent, request: &PendingRequest<T>) {
        let Some(Via::Block(key @ Key::Input { frame, source })) = request.route.via else { return };
        let Some(run) = &agent.resolved.run else { return };
        let name = &request.route.name;
        let bytes = name.token_count() as usize * run.graph[name.stream].shape.bytes();
        if bytes > ANSWER_PART_BYTES
            && run.hedging
            && !request.is_shadow()
            && name.tokens.end < frame_tokens(&run.graph, agent.view().sources[source].input, frame).end
            && request.is_for_own_frame(agent)
            && let Some(home) = agent.resolved.home_of(key)
        {
            self.watch(frame, request.id, home);
        }
    }

    fn watch(&mut self, frame: u64, id: u64, home: NodeId) {
        let start = self.0.entry(frame).or_default();
        start.homes.insert(id, home);
        start.requests += 1;
    }

    pub fn remove<T>(&mut self, request: &PendingRequest<T>) {
        if let Some(frame) = frame_of(request)
            && let Some(start) = self.0.get_mut(&frame)
            && start.homes.remove(&request.id).is_some()
            && start.homes.is_empty()
        {
            self.0.remove(&frame);
        }
    }

    pub fn note_answer<T>(&mut self, now: Time, request: &PendingRequest<T>) {
        let Some(start) = frame_of(request).and_then(|frame| self.0.get_mut(&(frame + 1))) else { return };
        start.earlier_blocks += 1;
        if 2 * start.earlier_blocks >= start.requests {
            start.deadline.get_or_insert(now + TIMEOUT);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.0.values().all(|start| start.deadline.is_none())
    }

    /// The requests that have become late, each with the home to ask.
    pub fn take_late(&mut self, now: Time) -> impl Iterator<Item = (u64, NodeId)> {
        let late = self.0.extract_if(.., move |_, start| start.deadline.is_some_and(|it| it <= now));
        late.flat_map(|(_, start)| start.homes)
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::{Name, StreamId};

    use super::super::Puller;
    use super::*;
    use crate::fixture::{build, view};
    use crate::model::resolved_view::ResolvedView;
    use crate::model::route::{Origin, Route};
    use crate::{Link, Message, Net};

    const WORKER: NodeId = NodeId(1);
    const HOME: NodeId = NodeId(2);

    fn route(frame: u64, source: usize) -> Route {
        let name = Name { stream: StreamId(0), tokens: 1 << 20..1 << 21, region: Default::default() };
        let via = Some(Via::Block(Key::Input { frame, source }));
        Route { name, via, nodes: [WORKER, HOME].into_iter().collect(), width: 1, undealt: None, rival: None }
    }

    /// The requests that a tick at this time has the home answer, whatever the worker does.
    fn hedged(puller: &mut Puller<()>, agent: &mut Agent, now: Time) -> Vec<u64> {
        agent.advance(now);
        puller.tick(agent);
        let ids = agent.out.drain(..).filter_map(|sent| match sent {
            Net::Send { link: Link::Node(HOME), message: Message::ValueRequest(request), .. } => {
                request.ahead.is_empty().then_some(request.id)
            }
            _ => None,
        });
        ids.collect()
    }

    #[test]
    fn homes_are_asked_once_for_what_is_still_missing_well_after_half_of_the_frame_before() {
        let (mut agent, mut puller) = (Agent::new(build, 1), Puller::new());
        agent.resolved = ResolvedView::new(view(), build);
        for source in 0..4 {
            puller.add(&mut agent, (), Origin::Output, route(8, source));
            puller.look_ahead.watch(8, puller.next_id, HOME);
        }
        let earlier = PendingRequest::new(0, (), Origin::Output, route(7, 0));
        puller.look_ahead.note_answer(ms(0), &earlier);
        assert_eq!(hedged(&mut puller, &mut agent, ms(500)), [0; 0]);

        puller.look_ahead.note_answer(ms(500), &earlier);
        puller.remove(2);
        assert_eq!(hedged(&mut puller, &mut agent, ms(499) + TIMEOUT), [0; 0]);
        assert!(!puller.is_idle());
        assert_eq!(hedged(&mut puller, &mut agent, ms(500) + TIMEOUT), [1, 3, 4]);
        assert_eq!(hedged(&mut puller, &mut agent, ms(520) + TIMEOUT), [0; 0]);
    }
}
