//! Checks the programs of a view beside the event loop, since that can take seconds.
//!
//! A guest is checked while it is only proposed, and the view goes on meanwhile. A view that has committed a program
//! which we have yet to check is held back, and so is all that the controller says after it.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::time::Duration;

use super::{Agent, News, TICK};
use crate::machine::{Spawn, ms};
use crate::model::revisions::{ProgramError, Revisions};
use crate::model::view::{RunId, View};
use crate::{Link, Message, Time};

pub(super) struct Checking {
    spawn: Spawn,
    check: Option<Check>,
    /// Updates and replies from the present connection to the controller, in order.
    held: VecDeque<Message>,
}

/// One runs at a time.
struct Check {
    run: RunId,
    began: Time,
    outcome: Receiver<Result<Revisions, ProgramError>>,
}

impl Default for Checking {
    fn default() -> Checking {
        Checking { spawn: |work| work(), check: None, held: VecDeque::new() }
    }
}

impl Checking {
    /// Returns the message unless it must wait behind an update that is held back.
    pub fn pass(&mut self, link: Link, message: Message) -> Option<Message> {
        let is_ordered =
            link == Link::Controller && matches!(message, Message::Update(_) | Message::Reply { .. });
        if is_ordered && !self.held.is_empty() {
            self.hold(message);
            return None;
        }
        Some(message)
    }

    pub fn hold(&mut self, message: Message) {
        self.held.push_back(message);
    }

    /// The next connection begins again from the view that we have.
    pub fn lose_controller(&mut self) {
        self.held.clear();
    }

    pub fn is_busy(&self) -> bool {
        self.check.is_some()
    }

    /// When to look for the outcome. Most checks take a moment, and a client waits for its first.
    pub fn next_look(&self, now: Time) -> Time {
        let wait = |check: &Check| ((now - check.began) / 4).clamp(ms(1), TICK);
        self.check.as_ref().map_or(Duration::MAX, |check| now + wait(check))
    }
}

impl Agent {
    pub fn check_programs_with(&mut self, spawn: Spawn) {
        self.checking.spawn = spawn;
    }

    /// Starts to check the programs of `view`, unless another check is under way. Returns whether that has ended already.
    pub(super) fn start_check(&mut self, view: &View) -> bool {
        let Some(run) = view.run_id().filter(|_| !self.checking.is_busy()) else { return false };
        let (work, (sender, outcome)) = (self.resolved.check_for(view.clone()), sync_channel(1));
        (self.checking.spawn)(Box::new(move || _ = sender.send(work())));
        self.checking.check = Some(Check { run, began: self.now, outcome });
        let has_ended = self.collect_check();
        self.next_tick = self.next_tick.min(self.checking.next_look(self.now));
        has_ended
    }

    /// Returns whether a check has just ended, and the resolved view has what it made.
    fn collect_check(&mut self) -> bool {
        let Some(Check { run, outcome, .. }) = &self.checking.check else { return false };
        match outcome.try_recv() {
            Ok(outcome) => self.resolved.learn(*run, outcome),
            Err(TryRecvError::Empty) => return false,
            Err(TryRecvError::Disconnected) => panic!("checking a program has panicked"),
        }
        self.checking.check = None;
        true
    }

    /// Call with each new view, and when a check has ended.
    pub(super) fn check_proposed_guest(&mut self) {
        if self.resolved.lacks_proposed_guest() && self.start_check(&self.view().clone()) {
            self.resolved.refresh();
        }
    }

    /// Takes up what has waited for a check, if that has ended.
    pub(super) fn resume_after_check(&mut self) {
        if !self.collect_check() {
            return;
        }
        let (old, news) = (self.view().clone(), std::mem::take(&mut self.news));
        for message in std::mem::take(&mut self.checking.held) {
            if self.is_connected() {
                self.take(Link::Controller, message);
            }
        }
        self.resolved.refresh();
        self.check_proposed_guest();
        // Whoever hears of a view compares it with the present one, so several updates must count as one.
        let later = std::mem::replace(&mut self.news, news);
        self.news.extend(later.into_iter().filter(|it| !matches!(it, News::View(_))));
        self.news.push_back(News::View(Box::new(old)));
    }
}
