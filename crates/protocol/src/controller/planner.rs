//! Work that takes too long for the controller's own thread: the search for a plan, and the tuner's decisions.
//!
//! The controller hands its shell an [`Errand`] as an effect, and goes on answering and dealing. An errand owns copies of
//! all that it needs. Its [`ErrandOutcome`] comes back as an event, and is dropped if the cluster has moved on meanwhile.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Layout, Machines, NodeId, Search};
use retune_graph::Graph;
use retune_tuner::{Decision, Tuner};

use crate::Time;
use crate::machine::ms;
use crate::view::RunId;

/// A search serves for this long. After that, what it assumed of the nodes' speeds is out of date.
const SEARCH_LIFETIME: Duration = ms(2000);

pub struct Errand(Box<dyn FnOnce() -> ErrandOutcome + Send>);

pub struct ErrandOutcome(pub(super) Finished);

pub(super) enum Finished {
    Search(Question, Box<Search>),
    /// The tuner as it is after deciding.
    Decision(Box<Tuner>, Option<Decision>),
}

/// What a search is for.
#[derive(Clone, PartialEq)]
pub(super) struct Question {
    pub run: RunId,
    pub nodes: Vec<NodeId>,
    pub layouts: Vec<Layout>,
}

/// Keeps at most one search under way, and the recent ones.
#[derive(Default)]
pub(super) struct Planner {
    errands: VecDeque<Errand>,
    is_searching: bool,
    /// Each with when it ended.
    searches: Vec<(Time, Question, Box<Search>)>,
}

impl Errand {
    /// This may take seconds. Give the result to [`super::Controller::finish_errand`].
    pub fn run(self) -> ErrandOutcome {
        self.0()
    }
}

impl fmt::Debug for Errand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Errand")
    }
}

impl Planner {
    pub fn send(&mut self, work: impl FnOnce() -> Finished + Send + 'static) {
        self.errands.push_back(Errand(Box::new(|| ErrandOutcome(work()))));
    }

    pub fn poll(&mut self) -> Option<Errand> {
        self.errands.pop_front()
    }

    pub fn is_searching(&self) -> bool {
        self.is_searching
    }

    pub fn search_for(&self, question: &Question) -> Option<&Search> {
        self.searches.iter().find(|(_, asked, _)| asked == question).map(|(.., search)| &**search)
    }

    /// Starts a search, unless one is under way. A first plan is simply the best. A later one must suit the plans that
    /// it overlaps, which only the controller can judge, so then every candidate is made.
    pub fn begin(&mut self, question: Question, graph: Arc<Graph>, machines: Machines, is_first: bool) {
        if std::mem::replace(&mut self.is_searching, true) {
            return;
        }
        self.send(move || {
            let search = Box::new(Search::new(graph, machines));
            if is_first {
                drop(search.best_where(&question.layouts, |_| true))
            } else {
                search.exhaust(&question.layouts)
            }
            Finished::Search(question, search)
        });
    }

    pub fn finish(&mut self, now: Time, question: Question, search: Box<Search>) {
        self.is_searching = false;
        self.searches.push((now, question, search));
    }

    pub fn forget_old(&mut self, now: Time) {
        self.searches.retain(|(ended, ..)| now < *ended + SEARCH_LIFETIME);
    }

    /// For when a plan has been proposed, after which other things are wanted of the next.
    pub fn forget_all(&mut self) {
        self.searches.clear();
    }
}
