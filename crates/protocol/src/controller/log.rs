//! The control log: a draft that is edited freely, and a committed view that alone is ever shown.

use std::time::Duration;

use super::Effect;
use crate::limits::MAX_COMMIT_BYTES;
use crate::model::deals::DealLog;
use crate::model::resolved_view::{Build, ResolvedRun, ResolvedView};
use crate::model::view::{Bookmarks, Progress, RequestLog, View};
use crate::wire::request::Origin;
use crate::{Right, Time, ViewVersion};

/// What the control store holds beside the view.
#[derive(Default)]
pub struct SideRecords {
    pub(super) deals: DealLog,
    pub(super) bookmarks: Bookmarks,
}

impl SideRecords {
    pub fn from_entries(entries: &[(String, Vec<u8>)], view: &View) -> SideRecords {
        SideRecords {
            deals: DealLog::from_entries(entries, view.run_id()),
            bookmarks: Bookmarks::from_entries(entries),
        }
    }
}

pub(super) struct Log {
    pub draft: ResolvedView,
    pub committed: View,
    pub bookmarks: Bookmarks,
    committing: Option<View>,
    /// The draft's graphs and plans as they were for each of those two. It may since have forgotten them.
    committed_run: Option<ResolvedRun>,
    committing_run: Option<ResolvedRun>,
    /// When the last commit was asked for.
    pub asked: Time,
    /// The version of this term's first commit. Until that is done, another leader may be ahead of us.
    pub term_began: ViewVersion,
}

impl Log {
    pub fn new(view: View, build: Build) -> Log {
        let draft = ResolvedView::new(view.clone(), build);
        let committed_run = draft.run.clone();
        Log {
            term_began: view.version().next(),
            draft,
            committed: view,
            bookmarks: Bookmarks::default(),
            committing: None,
            committed_run,
            committing_run: None,
            asked: Time::ZERO,
        }
    }

    pub fn begin_term(&mut self, term: u64, mut bookmarks: Bookmarks) {
        bookmarks.begin_term(&self.committed, self.term_began);
        let history = self.draft.view.lineage.edit(self.term_began);
        history.begin_term(term, self.term_began);
        history.trim(&bookmarks.of_nodes(), &bookmarks.of_clients());
        self.bookmarks = bookmarks;
    }

    pub fn committed_resolved(&self) -> ResolvedView {
        self.draft.with_view(self.committed.clone(), self.committed_run.clone())
    }

    /// The version that edits made now will have.
    pub fn next(&self) -> ViewVersion {
        self.committing.as_ref().unwrap_or(&self.committed).version().next()
    }

    /// Until its first commit, a leader cannot be sure that its term is the newest.
    pub fn has_term_begun(&self) -> bool {
        self.committed.version() >= self.term_began
    }

    pub fn is_dirty(&self) -> bool {
        self.draft.view.version() == self.next()
    }

    /// Whether more than the marks has changed. Only that is worth a commit at once.
    pub fn is_urgent(&self) -> bool {
        self.draft.view.routing().max(self.draft.view.lineage.changed) == self.next()
    }

    /// How long the commit under way has taken so far.
    pub fn waited(&self, now: Time) -> Option<Duration> {
        self.committing.as_ref().map(|_| now - self.asked)
    }

    pub fn commit(&mut self, now: Time) -> Option<Effect> {
        if self.committing.is_some() || !self.is_dirty() {
            return None;
        }
        self.asked = now;
        let version = self.next();
        if self.draft.view.roster.changed == version {
            self.draft.view.roster.edit(version).date_changes(&self.committed.roster, version);
        }
        self.committing_run.clone_from(&self.draft.run);
        let (expect, view) = (self.committed.version(), self.committing.insert(self.draft.view.clone()));
        let mut entries = view.update_since(expect).entries();
        // The view's sections may fill a commit by themselves.
        if entries.iter().map(|(_, value)| value.len()).sum::<usize>() < MAX_COMMIT_BYTES / 4 * 3 {
            entries.extend(self.bookmarks.take_entry());
        }
        Some(Effect::Commit { expect, version: view.version(), entries })
    }

    /// The draft's record of the requests that need `right`.
    pub fn request_log(&self, right: Right) -> &RequestLog {
        let view = &self.draft.view;
        match right {
            Right::Feed => &view.feed_ledger,
            Right::Read => &view.read_ledger,
            _ => &view.control_ledger,
        }
    }

    pub fn record(&mut self, right: Right, origin: &Origin, id: u64, progress: Progress) {
        let (version, view) = (self.next(), &mut self.draft.view);
        let request_log = match right {
            Right::Feed => &mut view.feed_ledger,
            Right::Read => &mut view.read_ledger,
            _ => &mut view.control_ledger,
        };
        request_log.edit(version).record(origin, id, progress, version);
        // Followers are not sent the request logs, and learn of a version only from a section that changed in it.
        view.marks.edit(version);
    }

    /// Returns the view before.
    pub fn confirm(&mut self) -> View {
        self.committed_run = self.committing_run.take();
        std::mem::replace(&mut self.committed, self.committing.take().expect("a commit was asked for"))
    }
}

/// Opens one section of the draft for change.
macro_rules! edit {
    ($controller:expr, $section:ident) => {{
        let version = $controller.log.next();
        $controller.log.draft.view.$section.edit(version)
    }};
}
pub(super) use edit;
