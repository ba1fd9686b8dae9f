//! How far the stream has got, and the watermarks and table versions that follow from that.
//!
//! Sources report what has been acknowledged, and consumers what they have read. [`StreamProgress`] keeps those reports
//! and turns them into positions and rates. From these, the modules here decide how far each watermark may move, where
//! a subscription starts, and which versions of a table are still needed. `steps/progress.rs` writes those decisions
//! into the view.

pub mod eviction;
pub mod flow;
mod forebears;
pub mod frontier;
pub mod history;
pub mod inheriting;
mod input;
mod leading_sources;
mod loan;
mod readers;
pub mod reports;
mod savers;
pub mod subscriptions;
pub mod table_draft;
pub mod tables;
mod trail;
pub mod watermarks;

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::{Graph, Position};

use self::flow::Flow;
use self::frontier::Frontier;
use self::leading_sources::LeadingSources;
use self::reports::{Client, ClientReports};
use self::tables::Unawaited;
use crate::model::block::SourceId;
use crate::model::view::Watermarks;
use crate::wire::report::ClientReport;
use crate::{Link, Time, ViewVersion};

/// What this leader has heard from clients, and what it has measured of the stream.
#[derive(Default)]
pub struct StreamProgress {
    flow: Flow,
    clients: ClientReports,
    unawaited_tables: Unawaited,
    leading_sources: LeadingSources,
}

impl StreamProgress {
    pub fn flow(&self) -> &Flow {
        &self.flow
    }

    /// Every client's last report, however old. See also `Observed::clients`.
    pub fn clients(&self) -> &ClientReports {
        &self.clients
    }

    /// Forgets what belongs to the run that has been stopped. Clients stay connected, so their reports stay too.
    pub fn end_run(&mut self) {
        (self.flow, self.leading_sources) = Default::default();
    }

    /// `version` is that of the view which the client had when it made the report.
    pub fn keep_report(
        &mut self,
        now: Time,
        link: Link,
        version: ViewVersion,
        is_checking: bool,
        report: ClientReport,
    ) {
        let has_advanced = self.clients.get(&link).is_some_and(|old| {
            old.has_advanced || old.report.answered().is_some_and(|it| Some(it) < report.answered())
        });
        self.clients.insert(link, Client { heard: now, version, is_checking, report, has_advanced });
    }

    pub fn lost(&mut self, link: Link) {
        self.clients.remove(&link);
    }

    /// Records that so many tokens of a source are on two nodes. Returns whether that is more than was known.
    pub fn acknowledge(&mut self, source: SourceId, tokens: u64) -> bool {
        let known = self.flow.acknowledged.entry(source).or_default();
        let is_more = tokens > *known;
        *known = tokens.max(*known);
        is_more
    }

    /// The sources that stay ahead of what the view has `shown` of them, each with its acknowledged tokens.
    pub fn leading_sources(&mut self, now: Time, shown: impl Fn(SourceId) -> u64) -> Vec<(SourceId, u64)> {
        self.leading_sources.look(now, &self.flow.acknowledged, shown)
    }

    /// Records the first frame that a source has not begun to send, as far as that can be true.
    pub fn note_next_frame(&mut self, next_frame: u64, positions_per_frame: u64) {
        let credible = next_frame.min(self.flow.frontier.position().0 / positions_per_frame);
        self.flow.next_frame = self.flow.next_frame.max(credible);
    }

    /// Records when ingress got to `marks.ingested`, which turns the run's `lead` and `keep` into positions.
    pub fn record_ingested(&mut self, now: Time, marks: &Watermarks, lead: Duration, keep: Duration) {
        self.flow.trail.record(now, marks, lead, keep);
    }

    /// Records how far the subscriptions that hold input have `confirmed`, which times the loan to best-effort ones.
    pub fn record_confirmed(&mut self, now: Time, confirmed: Position, marks: &Watermarks) {
        self.flow.loan.record(now, confirmed, marks.ingested);
    }

    /// `done` are the savers that have the next snapshot, and `serving` is the number of nodes in service.
    pub fn time_savers(&mut self, now: Time, marks: &Watermarks, done: &[NodeId], serving: usize) {
        self.flow.savers.follow(now, marks.saving.as_ref(), done, serving);
    }

    /// `stored` is the end of the newest input that is known to be on a node.
    pub fn move_frontier(&mut self, now: Time, graph: &Graph, stored: Position) {
        self.flow.stored.record(now, stored);
        self.flow.frontier = Frontier::new(graph, stored, &self.flow.ingress);
    }

    /// Gives each gauge a reading. `delivered` is how far the foremost reader has got, and `state` how far the quickest
    /// shard with state has.
    pub fn measure(&mut self, now: Time, marks: &Watermarks, delivered: Option<Position>, state: Position) {
        self.flow.state.record(now, state.min(self.flow.frontier.position()));
        self.flow.ingress.record(now, marks.ingested);
        self.flow.arrivals.record(now, marks.ingested, marks.floor);
        self.flow.delivery.record(now, delivered.unwrap_or(marks.floor).min(marks.ingested));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::observed::Scene;
    use crate::fixture;
    use crate::settings::CONTACT_TIMEOUT;

    #[test]
    fn an_acknowledgement_is_never_taken_back_within_its_run() {
        let mut scene = Scene::new(fixture::view_with_sources(1, 100));
        let acknowledged = |scene: &Scene| scene.seen().acknowledged(scene.seen().running(), 0);
        assert_eq!([40, 24, 40].map(|tokens| scene.progress.acknowledge(0, tokens)), [true, false, false]);
        assert_eq!(acknowledged(&scene), 40);
        scene.progress.end_run();
        assert_eq!(acknowledged(&scene), 0);
    }

    #[test]
    fn no_reported_position_is_believed_beyond_the_input() {
        let Scene { now, log, mut progress, .. } = Scene::new(fixture::view());
        let marks = Watermarks { ingested: Position(80), ..Watermarks::default() };
        progress.move_frontier(now, &log.draft.run.unwrap().graph, marks.ingested);
        progress.note_next_frame(u64::MAX, fixture::FRAME);
        progress.measure(now, &marks, Some(Position(u64::MAX)), Position(u64::MAX));
        let Flow { frontier, next_frame, state, delivery, .. } = progress.flow();
        assert_eq!([Position(next_frame * fixture::FRAME), state.position()], [frontier.position(); 2]);
        assert_eq!(delivery.position(), marks.ingested);
    }

    #[test]
    fn a_client_outlasts_a_run_but_not_its_own_silence() {
        let mut scene = Scene::new(fixture::view());
        scene.progress.keep_report(
            scene.now,
            Link::Caller(9),
            Default::default(),
            false,
            ClientReport::Nothing,
        );
        scene.progress.end_run();
        assert_eq!(scene.seen().clients().count(), 1);
        scene.now += CONTACT_TIMEOUT;
        assert_eq!(scene.seen().clients().count(), 0);
    }
}
