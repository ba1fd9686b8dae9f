//! Asks the nodes whether a copy of the embedded store is current, when no other copy confirms it.
//!
//! Commits go on without a copy whose disk fails or hangs, and that copy cannot record that it was left behind. But each
//! node remembers the newest commit that it has seen, and names it when it asks to join. So the controller only listens
//! at first. It changes no file and answers nobody, and a newer copy that returns is therefore still good.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_protocol::view::{Head, Standing, View};
use retune_protocol::{Link, Message, Net, Right, StateMachine, Time, ViewVersion};
use retune_shell::Links;

use crate::store::{Doubt, StoreError};

/// How long further nodes are waited for, once enough have called. An old copy does not even list those that joined later.
const GRACE: Duration = Duration::from_secs(5);
const REMIND_EVERY: Duration = Duration::from_secs(30);

/// Returns once the nodes have confirmed `view`, or fails if one remembers a later commit.
pub async fn confirm(links: &mut Links, view: &View, doubt: Doubt) -> Result<(), StoreError> {
    let mut roll = RollCall::new(links.now(), view.head(), expected_nodes(view), doubt);
    while !roll.is_confirmed(links.now()) {
        let event = links.next(roll.next_tick()).await;
        links.deliver(event, &mut roll);
        while let Some(effect) = roll.poll(links.now()) {
            links.perform(effect, &roll);
        }
        if let Some(node) = roll.ahead {
            return Err(StoreError::Outdated { node });
        }
    }
    Ok(())
}

/// The nodes that were alive, or all members if none was.
fn expected_nodes(view: &View) -> BTreeSet<String> {
    let are_all_down = view.roster.alive().next().is_none();
    let members = view.roster.iter().filter(|(_, member)| member.standing == Standing::Member);
    let expected = members.filter(|&(node, _)| are_all_down || view.roster.is_alive(node));
    expected.map(|(_, member)| member.profile.name.clone()).collect()
}

#[derive(Default)]
struct RollCall {
    head: Head,
    has_both_copies: bool,
    unheard: BTreeSet<String>,
    /// How many more must confirm the copy before the rest may stay away. A node with an empty disk confirms nothing.
    needed: usize,
    settles_at: Option<Time>,
    /// A node that remembers a later commit.
    ahead: Option<String>,
    remind_at: Time,
    to_close: Vec<Link>,
}

impl RollCall {
    fn new(now: Time, head: Head, nodes: BTreeSet<String>, doubt: Doubt) -> RollCall {
        let has_both_copies = doubt == Doubt::CopiesDiffer;
        let (needed, settles_at) = (nodes.len().div_ceil(2).max(1), has_both_copies.then(|| now + GRACE));
        RollCall { head, has_both_copies, needed, settles_at, unheard: nodes, ..RollCall::default() }
    }

    fn hear(&mut self, now: Time, node: String, remembered: Head) {
        let remembers = remembered.version > ViewVersion(0) && remembered.cluster == self.head.cluster;
        if remembers && remembered.version > self.head.version {
            self.ahead = Some(node);
        } else if self.unheard.remove(&node) && remembers {
            self.needed = self.needed.saturating_sub(1);
        }
        if self.needed == 0 || self.unheard.is_empty() {
            self.settles_at.get_or_insert(now + GRACE);
        }
    }

    fn is_confirmed(&self, now: Time) -> bool {
        let is_beyond_doubt = self.has_both_copies && self.needed == 0 && self.unheard.is_empty();
        self.ahead.is_none() && (is_beyond_doubt || self.settles_at.is_some_and(|at| at <= now))
    }
}

impl StateMachine for RollCall {
    type Effect = Net;

    fn accepted(&mut self, _: Link, _: Right) {}

    fn receive(&mut self, now: Time, link: Link, message: Message, _: Bytes) {
        match message {
            Message::Hello(_) => return,
            Message::Join { profile, remembered, .. } => self.hear(now, profile.name, remembered),
            _ => {}
        }
        self.to_close.push(link);
    }

    fn arriving(&mut self, _: Time, _: Link) {}

    fn lost(&mut self, _: Time, _: Link) {}

    fn tick(&mut self, now: Time) {
        if self.settles_at.is_none() {
            tracing::warn!(
                unheard = self.unheard.len(),
                "only one copy of the control store is usable; waiting for the nodes to confirm that it is current"
            );
        }
        self.remind_at = now + REMIND_EVERY;
    }

    fn next_tick(&self) -> Time {
        self.settles_at.map_or(self.remind_at, |at| at.min(self.remind_at))
    }

    fn poll(&mut self, _: Time) -> Option<Net> {
        self.to_close.pop().map(Net::Close)
    }

    fn address(&self, _: NodeId) -> Option<&str> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether version 10 is confirmed at once, and after the grace, if the first of the nodes remember `versions`.
    fn verdicts(doubt: Doubt, listed: usize, versions: &[u64]) -> [bool; 2] {
        let head = |version| Head { cluster: 1, term: 1, version: ViewVersion(version) };
        let mut roll =
            RollCall::new(Time::ZERO, head(10), (0..listed).map(|node| node.to_string()).collect(), doubt);
        for _ in 0..2 {
            for (node, &version) in versions.iter().enumerate() {
                roll.hear(Time::ZERO, node.to_string(), head(version));
            }
        }
        [Time::ZERO, GRACE].map(|now| roll.is_confirmed(now))
    }

    #[test]
    fn it_takes_all_nodes_or_half_that_remember_and_none_that_is_ahead() {
        assert_eq!(verdicts(Doubt::LoneCopy, 4, &[10, 0, 9, 10]), [false, true]);
        assert_eq!(verdicts(Doubt::LoneCopy, 4, &[0; 4]), [false, true]);
        assert_eq!(verdicts(Doubt::LoneCopy, 4, &[10, 9]), [false, true]);
        assert_eq!(verdicts(Doubt::LoneCopy, 4, &[10, 0, 0]), [false, false]);
        assert_eq!(verdicts(Doubt::LoneCopy, 4, &[10, 10, 10, 10, 11]), [false, false]);
    }

    #[test]
    fn a_lone_copy_that_lists_no_node_waits_for_one() {
        assert_eq!(verdicts(Doubt::LoneCopy, 0, &[]), [false, false]);
        assert_eq!(verdicts(Doubt::LoneCopy, 0, &[0]), [false, true]);
        assert_eq!(verdicts(Doubt::LoneCopy, 0, &[0, 11]), [false, false]);
    }

    #[test]
    fn the_newer_of_two_copies_needs_no_node_but_any_may_object() {
        assert_eq!(verdicts(Doubt::CopiesDiffer, 4, &[10, 0, 9, 10]), [true, true]);
        assert_eq!(verdicts(Doubt::CopiesDiffer, 4, &[]), [false, true]);
        assert_eq!(verdicts(Doubt::CopiesDiffer, 0, &[]), [false, true]);
        assert_eq!(verdicts(Doubt::CopiesDiffer, 4, &[11]), [false, false]);
    }
}
