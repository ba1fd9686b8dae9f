//! The control log: a draft that is edited freely, and a committed view that alone is ever shown.

use std::time::Duration;

use super::Effect;
use crate::Time;
use crate::outlook::{Build, Outlook};
use crate::view::View;

pub(super) struct Log {
    pub draft: Outlook,
    pub committed: View,
    committing: Option<View>,
    /// When the last commit was asked for.
    pub asked: Time,
}

impl Log {
    pub fn new(view: View, build: Build) -> Log {
        Log { draft: Outlook::new(view.clone(), build), committed: view, committing: None, asked: Time::ZERO }
    }

    /// The version that edits made now will have.
    pub fn next(&self) -> u64 {
        self.committing.as_ref().unwrap_or(&self.committed).version() + 1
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
        let (expect, view) = (self.committed.version(), self.committing.insert(self.draft.view.clone()));
        Some(Effect::Commit { expect, version: view.version(), entries: view.update_since(expect).entries() })
    }

    /// Returns the view before.
    pub fn confirm(&mut self) -> View {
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
