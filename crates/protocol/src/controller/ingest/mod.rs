//! The controller's part in taking input: sources, their gaps and ends, and the dealing of frames.
//!
//! No sample passes through the controller. [`Ingest`] decides which nodes get each frame, which sources are absent,
//! and whether a source may resume or end where it says. For the last two it polls the nodes about what they hold.
//! `steps/ingest.rs` sends its questions and deals, and writes its decisions into the view's list of sources.

mod absence;
pub mod dealer;
mod dealing;
pub mod disks;
pub mod endings;
mod gateways;
mod inventory_poll;
mod silence;
pub mod small_hosts;
pub mod sources;
pub mod successors;
mod supply;

use std::time::Duration;

use self::absence::Absences;
use self::dealer::Dealer;
use self::gateways::Gateways;
use self::inventory_poll::InventoryPolls;
use self::silence::Silences;
use self::successors::Successors;
use self::supply::Supply;
use crate::model::block::SourceId;
use crate::model::deals::DealLog;
use crate::model::view::View;
use crate::wire::report::SourceReport;
use crate::{Link, Time};

/// What this leader knows of the input beyond what the view says.
pub struct Ingest {
    /// There is one for as long as the committed view has a run.
    dealer: Option<Dealer>,
    absences: Absences,
    silences: Silences,
    inventory_polls: InventoryPolls,
    gateways: Gateways,
    supply: Supply,
    successors: Successors,
}

impl Ingest {
    /// For a new leader. `view` and `deals` are what the control store holds.
    pub fn new(now: Time, view: &View, deals: DealLog) -> Ingest {
        Ingest {
            dealer: view.run_id().map(|run| Dealer::resume(run, deals, view.version().next().0, now)),
            absences: Absences::of_new_leader(now),
            silences: Silences::of_new_leader(now),
            inventory_polls: InventoryPolls::default(),
            gateways: Gateways::default(),
            supply: Supply::default(),
            successors: Successors::default(),
        }
    }

    /// Forgets what belongs to the run that has been stopped. The dealer goes on until the stop is committed.
    pub fn end_run(&mut self) {
        (self.absences, self.silences, self.inventory_polls, self.gateways, self.supply) = Default::default();
        self.successors = Successors::default();
    }

    /// Records a source's report. `has_advanced` says that more of its tokens are acknowledged than before.
    pub fn hear_source(&mut self, now: Time, report: &SourceReport, has_advanced: bool) {
        self.dealer.iter_mut().for_each(|dealer| dealer.hear_source(now, report));
        self.absences.hear(now, report);
        self.silences.hear_source(now, report.source);
        if has_advanced {
            self.absences.excuse(now, report.source);
        }
    }

    /// A source that has just been opened gets its full time before it counts as absent.
    pub fn opened(&mut self, now: Time, source: SourceId) {
        self.absences.excuse(now, source);
        self.silences.hear_source(now, source);
    }

    /// The controller itself did not run for this long, which is held against no source.
    pub fn discount(&mut self, pause: Duration) {
        self.absences.discount(pause);
    }

    pub fn lost(&mut self, link: Link) {
        self.gateways.lost(link);
        self.successors.lost(link);
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;

    use super::*;
    use crate::controller::log::edit;
    use crate::controller::observed::Scene;
    use crate::controller::requests::NotDone;
    use crate::controller::requests::Pending;
    use crate::fixture;
    use crate::machine::ms;
    use crate::model::view::Subscription;
    use crate::wire::inventory_poll::Answer;
    use crate::wire::request::{Origin, Request, RequestError};

    /// A plain `stop` of a run that has three nodes and one open source.
    struct Stop {
        scene: Scene,
        ingest: Ingest,
        pending: Pending,
    }

    impl Stop {
        /// The leader knows of so many acknowledged tokens.
        fn new(acknowledged: u64) -> Stop {
            let mut view = View { roster: fixture::view().roster, ..fixture::view_with_sources(1, 100) };
            view.sources.edit(view.version())[0].acknowledged = acknowledged;
            view.subscriptions.edit(view.version()).push(Subscription::of_first_reader(0, 0));
            let origin = Origin { client: 1, version: view.version(), run: view.run_id() };
            let pending =
                Pending::new(Time::ZERO, Link::Caller(9), 1, origin, Request::Stop { discard_unread: false });
            Stop {
                ingest: Ingest::new(Time::ZERO, &view, DealLog::default()),
                scene: Scene::new(view),
                pending,
            }
        }

        /// The nodes have said once that they hold nothing.
        fn after_first_poll() -> Stop {
            let mut stop = Stop::new(0);
            assert_eq!((stop.may_act(), stop.pending.holds_input), (Ok(false), false));
            assert_eq!((stop.poll(0), stop.pending.holds_input), (Ok(false), true));
            stop
        }

        fn may_act(&mut self) -> Result<bool, RequestError> {
            match self.ingest.check_stop(self.scene.seen(), &mut self.pending) {
                Ok(()) => Ok(true),
                Err(NotDone::Waiting(_)) => Ok(false),
                Err(NotDone::Refused(why)) => Err(why),
            }
        }

        fn commit_is_stopping(&mut self, is_stopping: bool) {
            *edit!(self.scene, is_stopping) = is_stopping;
            self.scene.commit();
        }

        /// Takes the poll that is wanted, in which every node shows so many tokens, and tries the request again.
        fn poll(&mut self, tokens: u64) -> Result<bool, RequestError> {
            self.scene.now += ms(50);
            self.ingest.begin_wanted_poll(self.scene.seen());
            let answer = Answer { began: self.scene.now, held: vec![(0, 0..tokens)], ..Answer::default() };
            (0..3).for_each(|node| _ = self.ingest.hear_answer(NodeId(node), answer.clone()));
            self.may_act()
        }
    }

    #[test]
    fn a_stop_acts_only_on_answers_since_which_the_nodes_have_taken_no_input() {
        let mut stop = Stop::after_first_poll();
        stop.commit_is_stopping(true);
        assert_eq!([stop.may_act(), stop.poll(0)], [Ok(false), Ok(true)]);
        for is_stopping in [false, true] {
            stop.commit_is_stopping(is_stopping);
            assert_eq!(stop.may_act(), Ok(false));
        }
        assert_eq!(stop.poll(0), Ok(true));
    }

    #[test]
    fn a_refusal_counts_the_tokens_that_no_source_has_reported_yet() {
        let mut stop = Stop::new(4);
        assert_eq!(stop.may_act(), Ok(false));
        assert!(stop.poll(8).unwrap_err().to_string().starts_with("8 tokens of `y` have not been read"));
    }

    #[test]
    fn if_the_nodes_do_not_answer_a_refusal_says_that_its_count_is_the_least() {
        let mut stop = Stop::new(4);
        assert_eq!(stop.may_act(), Ok(false));
        stop.scene.now += ms(10_000);
        let refusal = stop.may_act().unwrap_err().to_string();
        assert!(refusal.starts_with("4 tokens of `y`") && refusal.contains("there may be more"), "{refusal}");
    }

    #[test]
    fn input_that_is_stored_after_the_first_poll_refuses_the_stop() {
        let mut stop = Stop::after_first_poll();
        stop.commit_is_stopping(true);
        assert!(stop.poll(8).unwrap_err().to_string().starts_with("8 tokens of `y` have not been read"));
    }
}
