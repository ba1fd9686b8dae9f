use retune_graph::{Program, StageId};

use super::*;
use crate::ViewVersion;
use crate::fixture::{build, view};
use crate::model::resolved_view::ResolvedView;

#[test]
fn a_pointer_is_followed_and_the_link_is_closed_only_once_no_request_stands_on_it() {
    use crate::{Link, Message, Net};

    let (mut agent, mut puller, mut view) = (Agent::new(build, 1), Puller::new(), view());
    let members = &mut view.roster.edit(ViewVersion(1)).0;
    members.resize(200, members[0].clone());
    (agent.resolved, agent.me) = (ResolvedView::new(view, build), Some(NodeId(0)));
    let near = crate::agent::keep_alive::neighbours(&agent);
    let far = (1..).map(NodeId).find(|node| !near.contains(node)).unwrap();
    let name = Name { stream: StreamId(0), tokens: 0..1, region: Default::default() };
    let via = Some(Via::Block(Key::Input { frame: 0, source: 0 }));
    puller.add(
        &mut agent,
        (),
        Origin::Output,
        Route { name, via, nodes: near[..1].into(), width: 1, undealt: None, rival: None },
    );
    agent.out.clear();

    agent.receive(Time::ZERO, Link::Node(near[0]), Message::Elsewhere { id: 1, node: far });
    let news = agent.news.pop_front().unwrap();
    puller.hear(&mut agent, &news);
    agent.advance(ms(60_000));
    agent.close_idle_links(1 << 30, puller.nodes());
    let far = Link::Node(far);
    assert!(
        matches!(agent.out.make_contiguous(), [Net::Send { link, message: Message::ValueRequest(_), .. }] if *link == far)
    );

    puller.cancel(&mut agent, ());
    agent.out.clear();
    agent.advance(ms(120_000));
    agent.close_idle_links(1 << 30, puller.nodes());
    assert!(matches!(agent.out.make_contiguous(), [Net::Close(link)] if *link == far));
}

#[test]
fn a_request_that_a_node_has_dropped_is_sent_again_once_the_view_has_changed() {
    for is_dropped_first in [false, true] {
        let (mut agent, mut puller) = (Agent::new(build, 1), Puller::new());
        agent.resolved = ResolvedView::new(view(), build);
        let graph = build(&Program::default()).unwrap();
        let stream = graph[StageId(0)].writes[0].stream;
        puller.request(
            &mut agent,
            (),
            Origin::Output,
            &Name { stream, tokens: 0..1, region: graph[stream].shape.whole() },
        );
        let node = puller.requests[&1].relied_on().unwrap();
        agent.out.clear();
        let sent = [is_dropped_first, !is_dropped_first, true].map(|is_dropped| {
            match is_dropped {
                true => _ = puller.answer(&mut agent, node, Message::NotCached { id: 1 }, Bytes::new(), None),
                false => puller.reroute_all(&mut agent),
            }
            std::mem::take(&mut agent.out).len()
        });
        assert_eq!(sent, [0, 1, 0]);
    }
}

#[test]
fn a_stand_in_that_is_spared_after_it_was_asked_is_replaced() {
    let (mut agent, mut puller) = (Agent::new(build, 1), Puller::new());
    let mut view = view();
    view.roster.edit(ViewVersion(1))[NodeId(0)].shrunk = ViewVersion(1);
    agent.resolved = ResolvedView::new(view, build);
    let graph = build(&Program::default()).unwrap();
    let stream = graph[StageId(0)].writes[0].stream;
    let name = Name { stream, tokens: 0..8, region: graph[stream].shape.whole() };
    puller.request(&mut agent, (), Origin::Output, &name);
    let asked =
        |puller: &Puller<()>| puller.requests.values().next().and_then(PendingRequest::relied_on).unwrap();

    let (first, old) = (asked(&puller), agent.view().clone());
    agent.resolved.view.roster.edit(ViewVersion(2))[first].shrunk = ViewVersion(2);
    puller.hear(&mut agent, &News::View(Box::new(old)));
    assert!(![NodeId(0), first].contains(&asked(&puller)));
}
