//! What the gateways of one slice learn from the controller: how their sources are getting on, and each other's notices.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_rights::limits::{MAX_ALL_NOTICES_BYTES, MAX_NOTICES, MAX_NOTICES_PER_REPLY};

use super::Ingest;
use crate::controller::Pending;
use crate::controller::observed::Observed;
use crate::controller::progress::reports::Client;
use crate::machine::ms;
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{RunId, Watermarks};
use crate::wire::report::ClientReport;
use crate::wire::request::{Notice, PostedNotice, Probe, RequestError, SourceProgress};
use crate::{Link, Time};

/// Longer than any gateway waits for another.
const NOTICE_LIFETIME: Duration = ms(90_000);

/// The last notice of each gateway, oldest first.
#[derive(Default)]
pub struct Notices(VecDeque<Posted>);

/// A range of a gateway's two inputs.
type Slice = (RunId, [usize; 2], Range<usize>);

struct Posted {
    author: u64,
    link: Link,
    slice: Slice,
    at: Time,
    hung_up_at: Option<Time>,
    body: Bytes,
}

impl Notices {
    /// Returns the others of that slice, newest first.
    fn exchange(
        &mut self,
        now: Time,
        author: u64,
        link: Link,
        slice: Slice,
        body: Bytes,
    ) -> Vec<PostedNotice> {
        self.0.retain(|it| (it.author, &it.slice) != (author, &slice) && now < it.at + NOTICE_LIFETIME);
        let others = self.0.iter().rev().filter(|it| it.slice == slice).take(MAX_NOTICES_PER_REPLY);
        let others = others.map(|it| PostedNotice {
            author: it.author,
            age: now - it.at,
            hung_up_for: it.hung_up_at.map(|then| now - then),
            body: it.body.clone(),
        });
        let others = others.collect();
        self.0.push_back(Posted { author, link, slice, at: now, hung_up_at: None, body });
        let mut bytes: usize = self.0.iter().map(|it| it.body.len()).sum();
        while bytes > MAX_ALL_NOTICES_BYTES || self.0.len() > MAX_NOTICES {
            bytes -= self.0.pop_front().map_or(0, |oldest| oldest.body.len());
        }
        others
    }

    pub fn lost(&mut self, now: Time, link: Link) {
        self.0.iter_mut().filter(|it| it.link == link).for_each(|it| _ = it.hung_up_at.get_or_insert(now));
    }
}

impl Ingest {
    pub fn probe(
        &mut self,
        seen: Observed,
        pending: &Pending,
        range: Range<usize>,
        notice: Option<Notice>,
    ) -> Result<Probe, RequestError> {
        let (view, run) = (seen.view(), seen.current(None)?);
        let ids: Vec<_> =
            (0..view.sources.len()).filter(|&source| view.sources[source].range == range).collect();
        let sources = ids.iter().map(|&source| {
            let entry = &view.sources[source];
            // One that is renewing its jury may not have heard its new number yet.
            let is_it = |client: &&Client| {
                matches!(&client.report, ClientReport::Source(report)
                    if (report.run, report.source) == (run.id, source)
                        && [0, 1].into_iter().any(|step| entry.is_opened_by(report.incarnation.wrapping_add(step), report.secret)))
            };
            SourceProgress {
                input: entry.input,
                acknowledged: seen.acknowledged(run, source),
                silence: seen.progress.clients().values().filter(is_it).map(|client| seen.now - client.heard).min(),
                is_absent: entry.is_absent,
                has_ended: entry.end.is_some(),
            }
        });
        let sources: Vec<_> = sources.collect();
        let has_room =
            |it: &SourceProgress| it.acknowledged < run.graph.input_before(it.input, view.marks.limit);
        let are_nodes_sound = view.roster.in_doubt().next().is_none()
            && view
                .roster
                .alive()
                .all(|node| !seen.membership.detector().has_missed_a_heartbeat(seen.now, node));
        let can_store = are_nodes_sound && sources.iter().all(has_room);
        let wanted = wanted(seen, run);

        let Some(Notice { inputs, holds_samples, body }) = notice else {
            return Ok(Probe { sources, can_store, wanted, notices: Vec::new() });
        };
        let slice = (run.id, inputs, range);
        if holds_samples {
            let its_own = ids.into_iter().zip(&sources).filter(|(_, it)| inputs.contains(&it.input));
            its_own.for_each(|(source, _)| self.absences.excuse(seen.now, source));
        }
        let notices = self.notices.exchange(seen.now, pending.origin.client, pending.link, slice, body);
        Ok(Probe { sources, can_store, wanted, notices })
    }
}

fn wanted(seen: Observed, run: &ResolvedRun) -> u64 {
    let view = seen.view();
    let readers = view.holding_subscriptions().filter_map(|subscription| {
        let stream = run.graph.outputs[subscription.output].stream;
        let consumer = seen.consumer_of(subscription);
        let next = consumer.map_or(subscription.confirmed, |it| it.delivered);
        let position = |token| run.graph.position_of(stream, token).0;
        (next < run.length(stream)).then(|| Reader {
            last: next.checked_sub(1).map_or(0, position),
            next: position(next),
            is_connected: consumer.is_some(),
        })
    });
    if run.has_subscribers(view) { wanted_by(&Vec::from_iter(readers), &view.marks) } else { 0 }
}

/// A subscription that holds input, with the positions of the last token that it has and of the next.
#[derive(Clone, Copy)]
struct Reader {
    last: u64,
    next: u64,
    is_connected: bool,
}

/// How far the slowest reader asks. One program may read two outputs, and leave one alone while it waits for a token
/// of the rarer. So a connected reader also counts as asking for the token that another awaits across its position,
/// unless the cluster has no room to get there.
fn wanted_by(readers: &[Reader], marks: &Watermarks) -> u64 {
    let asked = |it: &Reader| it.next.saturating_add(marks.window);
    let connected = || readers.iter().filter(|it| it.is_connected);
    let slowest = connected().map(asked).min().unwrap_or(u64::MAX);
    let awaited = connected().filter(|it| it.last <= slowest && it.next < marks.limit.0);
    let wanted = awaited.map(|it| it.next).fold(slowest, u64::max);
    readers.iter().filter(|it| !it.is_connected).map(asked).fold(wanted, u64::min)
}

#[cfg(test)]
mod tests {
    use retune_graph::Position;

    use super::*;

    #[test]
    fn the_slowest_reader_may_be_waiting_for_one_rare_token_that_there_is_room_for() {
        let marks = Watermarks { window: 10, limit: Position(1000), ..Watermarks::default() };
        let reader = |last, next, is_connected| Reader { last, next, is_connected };
        let beside = |other| wanted_by(&[reader(100, 101, true), other], &marks);
        assert_eq!(beside(reader(100, 600, true)), 600);
        assert_eq!(beside(reader(100, 600, false)), 111, "nobody waits for it");
        assert_eq!(beside(reader(100, 1000, true)), 111, "it cannot come before the slowest goes on");
        assert_eq!(beside(reader(400, 800, true)), 111, "it has let one pass");
        assert_eq!(beside(reader(500, 501, true)), 111, "the other is only further on");
        let beside_one_away = [reader(100, 101, false), reader(100, 600, true)];
        assert_eq!(wanted_by(&beside_one_away, &marks), 111, "the token would not bring it back");
    }

    #[test]
    fn a_gateway_gets_the_last_notice_of_each_other_of_its_slice() {
        let mut notices = Notices::default();
        let post = |notices: &mut Notices, now, author, range, body: &'static str| {
            let others = notices.exchange(
                ms(now),
                author,
                Link::Caller(author),
                (RunId(1), [0, 1], range),
                body.into(),
            );
            others.into_iter().map(|it| (it.body, it.age, it.hung_up_for)).collect::<Vec<_>>()
        };
        post(&mut notices, 0, 1, 0..4, "old");
        post(&mut notices, 10, 1, 0..4, "new");
        post(&mut notices, 10, 2, 4..8, "elsewhere");
        notices.lost(ms(20), Link::Caller(1));
        assert_eq!(post(&mut notices, 50, 3, 0..4, ""), [("new".into(), ms(40), Some(ms(30)))]);
        assert_eq!(post(&mut notices, 100_000, 3, 0..4, ""), []);
    }
}
