//! The control log: a draft that is edited freely, and a committed view that alone is ever shown.

use super::Effect;
use crate::outlook::{Build, Outlook};
use crate::view::View;

pub(super) struct Log {
    pub draft: Outlook,
    pub committed: View,
    committing: Option<View>,
}

impl Log {
    pub fn new(view: View, build: Build) -> Log {
        Log { draft: Outlook::new(view.clone(), build), committed: view, committing: None }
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
        self.draft.view.layout().max(self.draft.view.lineage.changed) == self.next()
    }

    pub fn commit(&mut self) -> Option<Effect> {
        if self.committing.is_some() || !self.is_dirty() {
            return None;
        }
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
