//! The census: one [survey](super::survey) after another, for as long as there is a run, and what they agree on.
//!
//! A thing is *missing* once two surveys in a row have found it on no node. Each has its own time, from the survey that
//! first missed it, and only a survey that finds it clears that.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use super::survey::{Findings, Survey, Thing};
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::settings::{RETRY_INTERVAL, heartbeat_interval};
use crate::wire::survey::{Answer, Question};
use crate::{Link, Time};

/// With nothing amiss, each page of a survey is followed by a rest of so many heartbeats. So the census adds a tenth to
/// the messages that the leader gets, however large the cluster and however deep the backlog.
const CALM_REST: u32 = 10;

#[derive(Default)]
pub(super) struct Census {
    survey: Option<Survey>,
    /// When the last survey began or ended, and how many pages the last whole one had.
    rested_since: Time,
    pages: u32,
    /// Those of the last survey, if that was under the present roster.
    latest: Option<Findings>,
    /// Those on which the last two under one roster agree.
    pub confirmed: Findings,
    first_missed: BTreeMap<Thing, Time>,
    /// Those of them that were only gaps, of which no acknowledgement was known.
    gaps: Vec<(SourceId, u64)>,
    /// Somebody waits for two surveys that begin at this time or later.
    wanted_since: Option<Time>,
}

impl Census {
    /// Carries the surveys on. Returns the question, and the links of the nodes to send it to now.
    pub fn advance(&mut self, seen: Observed) -> Option<(&Question, Vec<Link>)> {
        let (run, roster) = (seen.log.draft.run.as_ref()?, seen.view().roster.changed);
        self.survey.take_if(|survey| survey.roster != roster);
        self.latest.take_if(|latest| latest.roster != roster);
        if let Some(survey) = &mut self.survey
            && let Some(findings) = survey.advance(seen, run)
        {
            (self.rested_since, self.pages, self.survey) = (seen.now, survey.pages, None);
            self.record(seen.now, findings);
        }
        // The draft may still be edited under the version of its roster.
        if self.survey.is_none() && roster <= seen.log.committed.version() && self.is_due(seen) {
            (self.survey, self.rested_since) = (Some(Survey::new(seen, run)), seen.now);
        }
        Some(self.survey.as_mut()?.due_question(seen))
    }

    fn record(&mut self, now: Time, findings: Findings) {
        let mut old = std::mem::take(&mut self.first_missed);
        // A gap that has since been acknowledged may have been on two nodes until a moment ago.
        for (source, frame) in std::mem::replace(&mut self.gaps, findings.gaps.blocks().collect()) {
            if findings.missing.contains(source, frame) {
                old.remove(&Thing::Block(source, frame));
            } else if findings.unknown.contains(&Thing::Block(source, frame)) {
                self.gaps.push((source, frame));
            }
        }
        let still = findings.unknown.iter().filter_map(|thing| Some((*thing, *old.get(thing)?)));
        let missed = findings.missed().map(|thing| (thing, *old.get(&thing).unwrap_or(&now)));
        self.first_missed = missed.chain(still).collect();
        if let Some(earlier) = &self.latest {
            self.confirmed = earlier.confirmed_by(&findings);
        }
        self.latest = Some(findings);
    }

    fn is_due(&self, seen: Observed) -> bool {
        let is_calm = seen.view().losses.suspects.is_empty();
        let is_urgent = match &self.latest {
            Some(latest) if self.confirmed.roster == latest.roster => latest.has_news_for(&self.confirmed),
            latest => !is_calm || latest.as_ref().is_some_and(|it| !it.is_clear()),
        };
        let page = heartbeat_interval(seen.view().roster.0.len()) * self.pages.max(1);
        let rest = if is_calm { page * CALM_REST } else { page.max(RETRY_INTERVAL) };
        is_urgent
            || self.wanted_since.is_some_and(|since| self.confirmed.began < since)
            || seen.now >= self.rested_since + rest
    }

    pub fn hear(&mut self, node: NodeId, answer: Answer) {
        self.survey.iter_mut().for_each(|survey| survey.hear(node, answer.clone()));
    }

    /// Whether two surveys agree that began at `since` or later, under the present roster. If not, it hurries.
    pub fn is_fresh(&mut self, seen: Observed, since: Time) -> bool {
        self.wanted_since = self.wanted_since.max(Some(since));
        self.is_current(seen) && self.confirmed.began >= since
    }

    pub fn is_current(&self, seen: Observed) -> bool {
        self.confirmed.roster == seen.view().roster.changed
    }

    /// Since when no survey has found it. `None` if the last one did.
    pub fn missed_since(&self, thing: Thing) -> Option<Time> {
        self.first_missed.get(&thing).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    #[test]
    fn a_gap_that_is_acknowledged_and_then_missed_gets_a_time_of_its_own() {
        let (mut census, block) = (Census::default(), || [(0, 7)].into_iter().collect());
        for now in [1000, 2000] {
            census.record(ms(now), Findings { gaps: block(), ..Findings::default() });
            assert_eq!(census.missed_since(Thing::Block(0, 7)), Some(ms(1000)));
        }
        for now in [30_000, 31_000] {
            census.record(ms(now), Findings { missing: block(), ..Findings::default() });
            assert_eq!(census.missed_since(Thing::Block(0, 7)), Some(ms(30_000)));
        }
    }
}
