//! Which views are believed, and how one is got from a peer when the controller does not send it.

use std::time::Duration;

use super::keep_alive::any_neighbour;
use super::{Agent, MYSELF, News};
use crate::estimate::SLACK;
use crate::machine::ms;
use crate::model::view::{OtherVersion, Roster, Update, Versions, View};
use crate::{Link, Message, Time, ViewVersion};

/// How long the controller gets to tell us of a version before we ask a peer: if we need it, and if not.
const NEEDED_VIEW: Duration = SLACK;
pub(super) const OTHER_VIEW: Duration = ms(1000);

/// Why a process does not follow the controller. It keeps the view that it had, and all that it has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewRefusal {
    #[error(
        "the controller's history does not continue ours: its store was rolled back, or we have missed \
         hundreds of its leaders"
    )]
    RolledBack,
    #[error("the controller belongs to another cluster than this process and its data")]
    OtherCluster,
    #[error(
        "this build of retune does not make the same graph of the running program as the build that started it; use \
         that one until the run is stopped"
    )]
    OtherGraph,
    /// This one never ends.
    #[error(transparent)]
    OtherVersion(OtherVersion),
}

/// Someone has a newer view than ours.
pub(super) struct Rumour {
    version: ViewVersion,
    from: Link,
    ask_at: Time,
}

impl Agent {
    pub(super) fn update(&mut self, link: Link, update: Update) {
        let version = self.view().version();
        // The first view comes from the controller, because only that one is sure to be fresh.
        let trusted = link == Link::Controller || (matches!(link, Link::Node(_)) && version > ViewVersion(0));
        if !trusted || update.since > version || matches!(self.refusal, Some(ViewRefusal::OtherVersion(_))) {
            return;
        }
        let lineage = update.lineage.as_ref().unwrap_or(&self.view().lineage);
        if lineage.head(update.head.version) != update.head
            || !lineage.extends(update.head.version, self.head)
        {
            // A peer or a deposed leader may simply be behind. A newer term that is behind has forgotten.
            if link == Link::Controller && !self.view().lineage.extends(version, update.head) {
                self.refusal = Some(if update.head.cluster == self.head.cluster {
                    ViewRefusal::RolledBack
                } else {
                    ViewRefusal::OtherCluster
                });
            } else if link == Link::Controller && update.head.term != self.head.term {
                // It would answer requests by what it last knew, such as that our run does not exist.
                self.hang_up(link);
            }
            return;
        }
        self.refusal.take_if(|refusal| *refusal != ViewRefusal::OtherGraph);
        if update.head.version > version {
            let mut new = self.view().clone();
            new.apply(update.clone());
            // The controller would have refused us, but a peer does not know our release.
            if *new.cluster_version > Versions::OURS.newest {
                self.refusal =
                    Versions::OURS.check(*new.cluster_version).err().map(ViewRefusal::OtherVersion);
                return;
            }
            if !self.resolved.can_follow(&new) && !self.start_check(&new) {
                // A peer's is not kept, since we hear of its version again.
                if link == Link::Controller {
                    self.checking.hold(Message::Update(Box::new(update)));
                }
                return;
            }
            let may_differ = [new.run.changed, new.amendments.changed, new.fingerprint.changed]
                .iter()
                .any(|&it| it > version);
            if may_differ && !self.resolved.agrees_with(&new) {
                self.refusal = Some(ViewRefusal::OtherGraph);
                return;
            }
            self.refusal = None;
            let old = std::mem::replace(&mut self.resolved.view, new);
            self.head = update.head;
            if !self.view().routes_as(&old) {
                self.routing = self.view().routing();
            }
            if self.view().amendments.changed != old.amendments.changed {
                self.last_ending = self.last_ending.max(self.view().amendments.last_ending());
            }
            self.resolved.refresh();
            self.check_proposed_guest();
            if self.view().roster.changed != old.roster.changed {
                self.neighbours.take();
                self.redial_restarted(&old);
            }
            self.follow_run(&old);
            self.news.push_back(News::View(Box::new(old)));
        }
        if link == Link::Controller {
            self.found_leader();
        }
    }

    fn redial_restarted(&mut self, old: &View) {
        let new = &self.resolved.view.roster;
        let boot = |roster: &Roster, node| roster.get(node).map(|member| member.boot);
        let restarted: Vec<_> =
            self.peers.known().filter(|&node| boot(new, node) != boot(&old.roster, node)).collect();
        for node in restarted {
            self.hang_up(Link::Node(node));
            self.peers.pardon(self.now, node);
        }
    }

    /// Notes that we cannot go on until we have `version`, which `from` has.
    pub fn need_view(&mut self, from: Link, version: ViewVersion) {
        self.hear_of(from, version, NEEDED_VIEW);
    }

    pub(super) fn hear_of(&mut self, from: Link, version: ViewVersion, wait: Duration) {
        let (mine, ask_at) = (self.view().version(), self.now + wait);
        if version > mine && self.rumour.as_ref().is_none_or(|old| old.version <= mine || ask_at < old.ask_at)
        {
            self.rumour = Some(Rumour { version, from, ask_at });
        }
    }

    pub(super) fn chase_rumour(&mut self) {
        let (now, version) = (self.now, self.view().version());
        if let Some(rumour) =
            self.rumour.take_if(|rumour| now >= rumour.ask_at).filter(|r| r.version > version)
        {
            // A caller may be a client, whose word on the view is not taken.
            let teller = Some(rumour.from).filter(|from| matches!(from, Link::Node(_)));
            if let Some(link) = teller.or_else(|| any_neighbour(self).map(Link::Node)) {
                self.send(link, Message::Tell { have: self.view().head() });
            }
            self.rumour = Some(Rumour { from: MYSELF, ask_at: now + NEEDED_VIEW * 2, ..rumour });
        }
    }
}
