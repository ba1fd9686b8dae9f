//! What floods of requests, or of terms, may cost a controller.

use std::time::Instant;

use super::*;
use crate::fixture::{FRAME, RUN, SECRET, build, view_with_sources as view};
use crate::model::view::{Adopted, Head};
use crate::wire::gateway::{Contact, GatewayReport, Health, UnusableSender};
use crate::wire::report::{ClientReport, ConsumerReport};
use crate::wire::request::{Adoption, Origin, Request};
use crate::{Incarnation, Right};

const FRAMES: u64 = 10_000;

fn controller(sources: usize) -> Controller {
    Controller::new(view(sources, FRAMES), Default::default(), String::new(), 0, build, 1, Time::ZERO)
}

/// Each of the links shows `right`, and makes the request a hundred times.
fn flood(controller: &mut Controller, links: std::ops::Range<u64>, right: Right, request: &Request) {
    for client in links {
        controller.accepted(Link::Caller(client), right);
        for id in 1..=100 {
            let origin = Origin { client, version: ViewVersion(u64::MAX), run: Some(RUN) };
            let message = Message::Request { id, origin, request: request.clone().into() };
            controller.receive(controller.now, Link::Caller(client), message, Bytes::new());
        }
    }
}

/// One turn of a shell, which takes a millisecond to send a reply. Returns who got one.
fn turn(controller: &mut Controller, now: &mut Time) -> Vec<Link> {
    let mut answered = Vec::new();
    controller.tick(*now);
    while let Some(effect) = controller.poll(*now) {
        match effect {
            Effect::Commit { .. } => controller.committed(*now),
            Effect::Net(Net::Send { link, message: Message::Reply { .. }, .. }) => {
                answered.push(link);
                *now += ms(1);
            }
            _ => {}
        }
    }
    *now += TICK;
    answered
}

#[test]
fn a_flood_of_queries_is_answered_in_short_turns_and_holds_up_no_other_right() {
    let (mut controller, mut now) = (controller(1), Time::ZERO);
    turn(&mut controller, &mut now);
    flood(&mut controller, 0..50, Right::Watch, &Request::Status);
    flood(&mut controller, 50..51, Right::Control, &Request::Status);
    let turns = Vec::from_iter((0..1000).map(|_| turn(&mut controller, &mut now)));
    assert!(turns.iter().all(|answered| answered.len() < 100));
    assert_eq!(turns[..10].concat().iter().filter(|&&link| link == Link::Caller(50)).count(), 100);
    assert_eq!(turns.concat().len(), 5100);
}

#[test]
fn large_requests_that_wait_take_a_bounded_memory() {
    let (mut controller, strays) = (controller(1), vec![0..0; 4096]);
    let bytes = size_of_val(strays.as_slice());
    let found = Adopted { strays, ..Adopted::default() };
    let adoption = Adoption {
        found,
        roster: ViewVersion(0),
        is_partial: false,
        is_renewal: false,
        needs_jury: true,
        host: None,
    };
    let request =
        Request::Adopt { run: RUN, source: 0, incarnation: Incarnation(1), adoption, secret: SECRET };
    flood(&mut controller, 0..30, Right::Feed, &request);
    assert!((1..=33 << 20).contains(&(controller.callers.pending().len() * bytes)));
}

#[test]
fn a_mark_that_waits_costs_no_more_beside_many_sources() {
    let (acknowledged, note) = (FRAMES * FRAME, "note".to_owned());
    let request = Request::Mark {
        is_last: false,
        run: RUN,
        source: 0,
        incarnation: Incarnation(1),
        acknowledged,
        note,
        end: false,
        secret: SECRET,
    };
    let mut controllers = [1, 2000].map(controller);
    controllers.iter_mut().for_each(|it| flood(it, 0..2, Right::Feed, &request));
    // The least of many short times, which a busy machine does not spoil.
    let mut least = [Duration::MAX; 2];
    for _ in 0..200 {
        for (controller, least) in controllers.iter_mut().zip(&mut least) {
            let began = Instant::now();
            controller.retry_pending();
            *least = began.elapsed().min(*least);
            assert_eq!(controller.callers.pending().len(), 200);
        }
    }
    assert!(least[1] < 5 * least[0], "{least:?}");
}

#[test]
fn the_queries_of_callers_that_have_gone_are_not_answered_and_take_no_room() {
    let (mut controller, mut now) = (controller(1), Time::ZERO);
    flood(&mut controller, 0..3, Right::Watch, &Request::Status);
    [0, 2].into_iter().for_each(|link| controller.lost(now, Link::Caller(link)));
    let answered = Vec::from_iter((0..100).flat_map(|_| turn(&mut controller, &mut now)));
    assert_eq!((answered, controller.callers.query_bytes(Right::Watch)), (vec![Link::Caller(1); 100], 0));
}

#[test]
fn the_readers_of_a_thousand_subscriptions_are_found_without_a_search() {
    let [mut few, mut many] = [1, 1].map(controller);
    for (controller, readers) in [(&mut few, 1), (&mut many, 1000)] {
        for number in 0..1000 {
            controller.subscribe(RUN, format!("s{number}"), 0, Default::default(), None, true).unwrap();
        }
        for number in 0..readers {
            let report = ConsumerReport {
                start: 0,
                run: RUN,
                subscription: format!("s{number}"),
                output: 0,
                confirmed: 0,
                delivered: 0,
                answered: Default::default(),
                epoch: Epoch(0),
                failed: None,
                waiting: None,
            };
            controller.progress.keep_report(
                Time::ZERO,
                Link::Caller(number),
                ViewVersion(0),
                false,
                ClientReport::Consumer(report),
            );
        }
    }
    many.lost(Time::ZERO, Link::Caller(7));
    many.progress.keep_report(Time::ZERO, Link::Caller(8), ViewVersion(0), false, ClientReport::Nothing);
    // The least of many short times, which a busy machine does not spoil.
    let mut least = [Duration::MAX; 2];
    for _ in 0..200 {
        for ((controller, readers), least) in [(&few, 1), (&many, 998)].into_iter().zip(&mut least) {
            let (began, subscriptions) = (Instant::now(), controller.view().subscriptions.iter());
            assert_eq!(subscriptions.filter_map(|it| controller.observed().consumer_of(it)).count(), readers);
            *least = began.elapsed().min(*least);
        }
    }
    assert!(least[1] < 80 * least[0], "{least:?}");
}

fn gateway_report(votes: usize, unusable_senders: usize) -> Request {
    let vote = retune_array_clock::Vote { antennas: 0..1, ..Default::default() };
    Request::Gateway(Box::new(GatewayReport {
        inputs: [0, 0],
        parts: [(0..1).into(), (0..1).into()],
        holds_samples: true,
        is_active: true,
        contact: Contact { id: 1, address: String::new(), is_member: false },
        clock: Some(retune_array_clock::Report { votes: vec![vote; votes], ..Default::default() }),
        health: Some(Health {
            unusable: vec![UnusableSender::default(); unusable_senders],
            ..Health::default()
        }),
    }))
}

#[test]
fn the_reports_of_gateways_are_answered_without_a_commit() {
    let (mut controller, mut now, mut replies) = (controller(1), Time::ZERO, 0);
    turn(&mut controller, &mut now);
    flood(&mut controller, 0..40, Right::Feed, &gateway_report(1, 1));
    while let Some(effect) = controller.poll(now) {
        assert!(!matches!(effect, Effect::Commit { .. }));
        if let Effect::Net(Net::Send { message: Message::Reply { reply, .. }, .. }) = effect {
            replies += usize::from(reply.is_ok());
        }
    }
    assert_eq!(replies, 4000);
    assert!(!controller.log.is_dirty());
}

#[test]
fn the_report_of_a_gateway_is_bounded_and_needs_the_right_to_feed() {
    assert_eq!(gateway_report(1, 16).right(), Right::Feed);
    assert!(gateway_report(1, 16).check_bounds().is_ok());
    assert!(gateway_report(2, 16).check_bounds().is_err(), "its one antenna has voted twice");
    assert!(gateway_report(1, 17).check_bounds().is_err());
}

#[test]
fn nodes_and_readers_that_miss_hundreds_of_terms_can_still_follow() {
    let mut store = std::collections::BTreeMap::new();
    let (mut view, mut heads) = (view(1, FRAMES), [Head::default(); 4]);
    // Three nodes and a reader leave after these terms.
    let last_terms = [5, 400, 1500, 800];
    for term in 1..=1500 {
        let records = SideRecords::from_entries(&Vec::from_iter(store.clone()), &view);
        let mut leader = Controller::new(view, records, String::new(), 0, build, term, Time::ZERO);
        if term == 1 {
            leader.subscribe(RUN, "reader".into(), 0, Default::default(), None, true).unwrap();
        }
        let mut commit = |leader: &mut Controller| {
            leader.confirmation();
            while let Some(effect) = leader.poll(Time::ZERO) {
                if let Effect::Commit { entries, .. } = effect {
                    store.extend(entries);
                    leader.committed(Time::ZERO);
                }
            }
        };
        commit(&mut leader);
        let present = (0..4).filter(|&index| term <= last_terms[index]);
        for index in present.clone() {
            let have = heads[index];
            let message = if index < 3 {
                let profile = crate::view::Profile { name: format!("late{index}"), ..Default::default() };
                Message::Join { profile, boot: 1, predecessor: None, have, remembered: have }
            } else {
                let report = ClientReport::Consumer(ConsumerReport {
                    start: 0,
                    run: RUN,
                    subscription: "reader".into(),
                    output: 0,
                    confirmed: 0,
                    delivered: 0,
                    answered: Default::default(),
                    epoch: Epoch(0),
                    failed: None,
                    waiting: None,
                });
                Message::Watch { have, heard: None, is_checking: false, report }
            };
            leader.receive(Time::ZERO, Link::Caller(index as u64), message, Bytes::new());
        }
        commit(&mut leader);
        view = leader.log.committed.clone();
        present.for_each(|index| heads[index] = view.head());
        assert!(heads.iter().all(|&head| view.lineage.extends(view.version(), head)), "after term {term}");
    }
    view.check_budgets().unwrap();
}
