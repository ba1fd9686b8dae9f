//! A node's part in an [inventory poll](crate::wire::inventory_poll), and in a [survey].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::Storage;
use super::block_index::keys;
use crate::machine::ms;
use crate::model::block::{Item, Key, Label, SourceId};
use crate::model::frames::{block_name, frame_of, frame_tokens};
use crate::node::Context;
use crate::wire::inventory_poll::{Answer, Question};
use crate::wire::report::SourceReport;
use crate::wire::survey;
use crate::{Link, Message, Time};

/// An answer lists so many stretches exactly, and at most one more for each source.
const MAX_STRETCHES: usize = 4096;
/// A source that waits says so several times in this time.
const WAITING_TIMEOUT: Duration = ms(1000);

/// What a node remembers for inventory polls.
#[derive(Default)]
pub(super) struct Respondent {
    /// When each source last said that it waits for the cluster.
    waiting: BTreeMap<SourceId, Time>,
}

impl Storage {
    pub(super) fn hear_source(&mut self, cx: &Context, report: &SourceReport) {
        let is_latest = cx.agent.view().is_sent_by(report.source, report.incarnation, report.secret);
        if report.is_busy && is_latest && cx.is_current(report.run) {
            self.respondent.waiting.insert(report.source, cx.agent.now);
        }
    }

    /// The leader asks again if it gets no answer.
    pub(super) fn answer_inventory_poll(&mut self, cx: &mut Context, question: Question) {
        let (view, Some(run)) = (cx.agent.view(), &cx.agent.resolved.run) else { return };
        if !cx.is_current(question.run) || view.version() < question.version {
            return;
        }
        let known = view.sources.iter().zip(&question.known);
        let first_frame = known.map(|(entry, &known)| frame_of(&run.graph, entry.input, known)).min();
        let synced = self.block_index.held.range(keys(first_frame.unwrap_or(u64::MAX)..u64::MAX));
        let synced = synced.map(|(_, held)| held.item);
        let all =
            || synced.clone().chain(self.block_index.writing()).chain(self.block_index.quarantine().items());
        let unknown_tokens = |label: Label, len| {
            let Key::Input { frame, source } = label.key else { return None };
            let tokens = block_name(&run.graph, view.sources.get(source)?, frame, len).tokens;
            let is_news = !tokens.is_empty() && tokens.end > *question.known.get(source)?;
            (is_news && label.run == run.id).then_some((source, tokens))
        };
        let standing = |item| cx.agent.resolved.standing_bytes(item);
        let held = stretches(all().filter_map(|item| unknown_tokens(item.label, standing(item))));
        let replicated =
            synced.clone().filter_map(|item| unknown_tokens(item.label, item.replicated.min(standing(item))));
        let replicated = stretches(replicated.take(MAX_STRETCHES));
        let damaged = BTreeSet::from_iter(self.block_index.quarantine().damaged().map(|item| item.label));
        let probe = |&(source, token): &(SourceId, u64)| {
            let entry = view.sources.get(source)?;
            let frame = frame_of(&run.graph, entry.input, token);
            let key = Key::Input { frame, source };
            let items =
                self.block_index.all_under(key).chain(self.block_index.held.get(&key).map(|it| it.item));
            let has_token = |&item: &Item| {
                item.label.run == run.id
                    && block_name(&run.graph, entry, frame, standing(item)).tokens.contains(&token)
            };
            Some(((source, token), items.filter(has_token).map(|it| damaged.contains(&it.label)).min()?))
        };
        let probed = question.probed.iter().filter_map(probe).collect();
        let claims = BTreeMap::from_iter(question.claims);
        let mut omitted = BTreeMap::new();
        for item in all().filter(|_| !claims.is_empty()) {
            if let Some((source, tokens)) = unknown_tokens(item.label, standing(item))
                && claims.get(&source).is_some_and(|claim| claim.omits(tokens))
            {
                *omitted.entry(source).or_insert(true) &= damaged.contains(&item.label);
            }
        }
        let omitted = omitted.into_iter().collect();

        let (now, respondent) = (cx.agent.now, &mut self.respondent);
        respondent.waiting.retain(|_, heard| now < *heard + WAITING_TIMEOUT);
        let waiting = respondent.waiting.keys().copied().collect();
        cx.agent.send(
            Link::Controller,
            Message::Counted(Answer { began: question.began, held, replicated, probed, omitted, waiting }),
        );
    }

    /// The leader asks again if it gets no answer. Only what can be read now is shown. A read that hangs never fails,
    /// so such a disk's blocks stay in the index.
    pub(super) fn answer_survey(&self, cx: &mut Context, question: survey::Question) {
        let (view, Some(run)) = (cx.agent.view(), &cx.agent.resolved.run) else { return };
        if !cx.is_current(question.run) || view.version() < question.version || question.frames.is_empty() {
            return;
        }
        let mut answer = question.empty_answer();
        let synced = self.block_index.held.range(keys(question.frames.clone())).map(|(_, held)| held.item);
        let is_readable = self.disk.condition().is_readable();
        let synced = synced.filter(|item| is_readable || self.block_index.is_cached(item.label.key));
        for item in synced.chain(self.block_index.writing()) {
            let Key::Input { frame, source } = item.label.key else { continue };
            let Some((entry, &known)) = view.sources.get(source).zip(question.known.get(source)) else {
                continue;
            };
            let all = frame_tokens(&run.graph, entry.input, frame);
            let wanted = if all.contains(&known) && known > all.start { known } else { all.end };
            let held = block_name(&run.graph, entry, frame, cx.agent.resolved.standing_bytes(item)).tokens;
            if item.label.run == run.id && question.frames.contains(&frame) && held.end >= wanted {
                let (byte, bit) = question.place(source, frame);
                answer.held[byte] |= bit;
            }
        }
        cx.agent.send(Link::Controller, Message::Surveyed(answer));
    }
}

/// Joins the blocks of each source that follow one another. The result may cover more tokens, but never fewer.
fn stretches(blocks: impl Iterator<Item = (SourceId, Range<u64>)>) -> Vec<(SourceId, Range<u64>)> {
    let mut stretches: Vec<(SourceId, Range<u64>)> = Vec::new();
    let mut last_of: BTreeMap<SourceId, usize> = BTreeMap::new();
    for (source, tokens) in blocks {
        let is_full = stretches.len() >= MAX_STRETCHES;
        match last_of.get(&source).map(|&index| &mut stretches[index].1) {
            Some(last) if is_full || last.end == tokens.start => {
                *last = last.start.min(tokens.start)..last.end.max(tokens.end);
            }
            _ => {
                last_of.insert(source, stretches.len());
                stretches.push((source, tokens));
            }
        }
    }
    stretches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_joined_and_gaps_are_kept() {
        let blocks = [(0, 0..4), (1, 0..4), (0, 4..8), (1, 8..12), (0, 12..14)];
        assert_eq!(stretches(blocks.into_iter()), [(0, 0..8), (1, 0..4), (1, 8..12), (0, 12..14)]);
    }

    #[test]
    fn a_long_backlog_makes_a_short_list_that_leaves_nothing_out() {
        let blocks = (0..100_000).map(|frame| (0, 2 * frame..2 * frame + 1)).chain([(1, 5..6)]);
        let listed = stretches(blocks);
        assert_eq!(listed[MAX_STRETCHES - 1..], [(0, 2 * MAX_STRETCHES as u64 - 2..199_999), (1, 5..6)]);
    }
}
