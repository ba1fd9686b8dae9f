//! Finds the acknowledgements that a silent source has not told this leader of.
//!
//! A source gets its acknowledgements from the nodes, and may die before a leader has heard of the last. The output of
//! that input can depend on the marks, so the nodes are asked for as long as an unfinished source is silent. One that a
//! supplier could replace is asked about sooner and more often, since it is not fenced while its blocks still arrive.
//!
//! The question is that of an [inventory poll](crate::wire::inventory_poll). But only what the answers show is used,
//! never what they lack, so a round need not be conclusive. It therefore neither delays nor replaces a request's poll.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;

use super::inventory_poll::{Stretches, plain_question};
use super::supply::PATIENCE;
use crate::Time;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::settings::CONTACT_TIMEOUT;
use crate::wire::inventory_poll::{Answer, Question};

/// Rounds get rarer with the length of the silence, down to one in this time. They never end, since a source that is
/// only cut off from the leader may store more at any time.
const MAX_INTERVAL: Duration = ms(10_000);

#[derive(Default)]
pub(super) struct Silences {
    /// When the leader began to listen, and when each source was last heard or opened.
    began: Time,
    heard: BTreeMap<SourceId, Time>,
    /// Those that are about to be replaced for their silence.
    doubted: BTreeSet<SourceId>,
    /// The name of the last round, which is about when it began.
    round: Option<Time>,
    answered: BTreeSet<NodeId>,
    /// What its answers have shown to be on two nodes, and whether some of that has yet to be taken.
    replicated: Stretches,
    has_news: bool,
}

impl Silences {
    pub fn of_new_leader(now: Time) -> Silences {
        Silences { began: now, ..Silences::default() }
    }

    pub fn hear_source(&mut self, now: Time, source: SourceId) {
        self.heard.insert(source, now);
    }

    /// The unfinished sources that are silent, each with how long it has been.
    fn silent<'a>(&'a self, seen: Observed<'a>) -> impl Iterator<Item = (SourceId, Duration)> {
        seen.view().sources.iter().enumerate().filter_map(move |(source, entry)| {
            let run = seen.log.draft.run.as_ref()?;
            let silence = seen.now.saturating_sub(*self.heard.get(&source).unwrap_or(&self.began));
            let is_silent = (silence >= CONTACT_TIMEOUT || self.doubted.contains(&source))
                && entry.end.is_none()
                && seen.acknowledged(run, source) < run.bounds.ends[entry.input];
            is_silent.then_some((source, silence))
        })
    }

    /// Begins a round if one is due, and returns what to ask every node. `poll` is when the newest inventory poll began.
    pub fn due_question(
        &mut self,
        seen: Observed,
        poll: Option<Time>,
        doubted: BTreeSet<SourceId>,
    ) -> Option<Question> {
        self.doubted = doubted;
        let shortest = self.silent(seen).map(|(_, silence)| silence).min()?;
        let interval = match self.doubted.is_empty() {
            true => (shortest / 4).clamp(CONTACT_TIMEOUT, MAX_INTERVAL),
            false => PATIENCE / 2,
        };
        // An answer names its question by this time. No poll may count ours, since it may have asked for more, and no
        // later poll can begin in the past.
        let began = seen.now - Duration::from_nanos(1);
        if poll == Some(began) || self.round.is_some_and(|last| seen.now < last + interval) {
            return None;
        }
        let question = Question { began, ..plain_question(seen) };
        (question.version <= seen.log.committed.version()).then(|| {
            (self.round, self.replicated) = (Some(began), Stretches::new(seen));
            self.answered.clear();
            question
        })
    }

    /// Keeps an answer to the last round, and hands back any other.
    pub fn hear_answer(&mut self, node: NodeId, answer: Answer) -> Option<Answer> {
        if self.round != Some(answer.began) {
            return Some(answer);
        }
        if self.answered.insert(node) {
            self.has_news |= !answer.replicated.is_empty();
            self.replicated.add(answer.replicated);
        }
        None
    }

    /// How many tokens of each silent source are on two nodes, if answers have come since the last call.
    pub fn take_findings(&mut self, seen: Observed) -> Vec<(SourceId, u64)> {
        let has_news = std::mem::take(&mut self.has_news);
        let Some(run) = seen.log.draft.run.as_ref().filter(|_| has_news) else { return Vec::new() };
        let extent = |source| self.replicated.first_gap(source, seen.acknowledged(run, source));
        self.silent(seen).map(|(source, _)| (source, extent(source))).collect()
    }
}
