//! What the controller has room for: in the view, which must always fit the control store, and in its own queues.
//!
//! Each section of the view has a budget of its own, so filling one never keeps a caller out of another.

use retune_graph::{Rectangle, Slice};
use retune_rights::limits::*;

use super::Callers;
use crate::controller::observed::Observed;
use crate::model::view::{Fills, Profile, SourceEntry, Subscription, TableEntry, Turns, View};
use crate::wire::bounds::{Checked, at_most, encoded_bytes};
use crate::wire::request::{Request, RequestError};
use crate::{Link, Right};

/// Whether the view would stay within its budgets if the request were carried out.
pub fn check_room(view: &View, request: &Request) -> Checked {
    use Request::*;
    let sources = |added| check_sources(view, added);
    let entry_bytes = |input: usize, range: &Rectangle| {
        let is_known = view.sources.iter().any(|old| old.input == input && old.range == *range);
        if is_known { 0 } else { SourceEntry::base_bytes(range) }
    };
    match request {
        Submit(submission) => {
            let tables: usize = submission.tables.iter().map(TableEntry::max_bytes).sum();
            let count = submission.tables.len();
            if tables > MAX_FIRST_TABLES_BYTES {
                at_most(
                    "the number of the program's tables",
                    count,
                    count * MAX_FIRST_TABLES_BYTES / tables,
                )?;
            }
            let whole = Slice::default();
            check_subscriptions(submission.subscriptions.iter().map(|(name, _)| (name, &whole)))
        }
        Open { input, range, .. } => sources(entry_bytes(*input, range)),
        DeclareAbsent(parts) => {
            let note_bytes = |[old, new]: &[String; 2]| new.len().saturating_sub(old.len());
            let added = parts
                .iter()
                .map(|it| entry_bytes(it.input, &it.range) + it.notes.as_ref().map_or(0, note_bytes));
            sources(added.sum())
        }
        Fill { gaps, .. } => sources(gaps.len() * Fills::ENTRY_BYTES),
        // Thousands of these may wait, and be tried with every tick. So they are checked only as they act.
        Adopt { .. } | Mark { .. } => Ok(()),
        Subscribe { name, output, slice, .. } => {
            let others = view.subscriptions.iter().filter(|old| old.name != *name || old.output != *output);
            check_subscriptions(others.map(|old| (&old.name, &old.slice)).chain([(name, slice)]))
        }
        // Expired versions make way for a new one, and plans are checked as they are made.
        StageTable { .. } | Switch(_) => Ok(()),
        // These are checked as they are committed.
        Add(_) | Remove { .. } | GiveUp | WithdrawTables { .. } => Ok(()),
        // Their section keeps to its own limits.
        SubscribeToHistory { .. } | ConfirmHistory { .. } | LeaveHistory { .. } => Ok(()),
        Submitting { .. } | Stop { .. } | Tune { .. } | SetTable { .. } | Drain { .. } | Forget { .. } => {
            Ok(())
        }
        Status | LatestStatus | Why | Stored { .. } | Gateway(_) | Supply(_) | FinishUpgrade { .. } => Ok(()),
        Confirm { .. } | Unsubscribe { .. } | Rejoin { .. } | Renew { .. } => Ok(()),
        // A slice for whose record there is no room stays where it is.
        Succeed { .. } | Yield { .. } => Ok(()),
    }
}

/// The same if the sources grew by so many bytes.
pub fn check_sources(view: &View, added: usize) -> Checked {
    at_most(
        "the size in bytes of all sources with their notes",
        sources_bytes(view) + added,
        MAX_SOURCES_BYTES,
    )
}

/// The record of lost input shares their budget.
fn sources_bytes(view: &View) -> usize {
    view.sources.iter().map(SourceEntry::max_bytes).sum::<usize>()
        + view.turns.count() * Turns::SLICE_BYTES
        + encoded_bytes(&view.losses.given_up)
        + encoded_bytes(&view.ends.resumptions)
}

/// By how many bytes that record may grow.
pub fn room_for_losses(view: &View) -> usize {
    let own = MAX_LOSSES_BYTES.saturating_sub(encoded_bytes(&view.losses.given_up));
    own.min(MAX_SOURCES_BYTES.saturating_sub(sources_bytes(view)))
}

fn check_subscriptions<'a>(all: impl Iterator<Item = (&'a String, &'a Slice)>) -> Checked {
    let bytes = all.map(|(name, slice)| Subscription::max_bytes(name, slice)).sum();
    at_most("the size in bytes of all subscriptions", bytes, MAX_SUBSCRIPTIONS_BYTES)
}

/// The same for a node that joins, in place of any earlier one of its name.
pub fn check_room_for_node(view: &View, profile: &Profile) -> Checked {
    let number = view.roster.number_for(&profile.name);
    let others = view.roster.iter().filter(|&(node, _)| node != number).map(|(_, member)| &member.profile);
    at_most("the number of nodes", others.clone().count() + 1, MAX_NODES)?;
    let bytes = others.chain([profile]).map(Profile::max_bytes).sum();
    at_most("the size in bytes of the list of nodes", bytes, MAX_ROSTER_BYTES)
}

pub fn check_room_to_subscribe(seen: Observed, added: &[Subscription]) -> Result<(), RequestError> {
    let all = seen.view().subscriptions.iter().chain(added);
    check_subscriptions(all.map(|it| (&it.name, &it.slice))).map_err(RequestError::from)
}

impl Callers {
    /// Whether there is room for one more unanswered request: on its link, and among those that need its right.
    pub fn has_room_to_wait(&self, link: Link, request: &Request) -> bool {
        let links =
            self.pending.iter().map(|pending| pending.link).chain(self.owed.iter().map(|owed| owed.1));
        let right = request.right();
        let alike = self.pending.iter().filter(|pending| pending.request.right() == right);
        let is_submission = |request: &Request| matches!(request, Request::Submit(_));
        let submissions = self.pending.iter().filter(|pending| is_submission(&pending.request));
        let caller = self.right_of(link);
        let bytes = match request.is_query() {
            true => self.query_bytes(caller),
            false => alike.clone().map(|pending| pending.request.waiting_bytes()).sum(),
        };
        links.filter(|&it| it == link).count() + self.queries.count(link) < MAX_REQUESTS_PER_LINK
            && (caller == Right::Member || bytes < MAX_WAITING_BYTES)
            && (!is_submission(request) || submissions.count() < MAX_PENDING_SUBMISSIONS)
            && alike.count() < Quota::of(right).pending_requests
    }

    /// The memory that the waiting queries of callers with this right take.
    pub fn query_bytes(&self, right: Right) -> usize {
        self.queries.bytes(right)
    }
}
