//! The view: all that the controller has committed. Every process follows it, a little behind.
//!
//! An old view can waste time but cannot make an answer wrong.

mod adoptions;
mod amendments;
mod bookmarks;
mod budget;
mod cluster_version;
mod compacted;
mod deflated;
mod delta;
mod ends;
mod fence;
mod fills;
mod fingerprint;
mod format;
mod history;
mod inheritance;
mod jury;
mod losses;
mod packed_plan;
mod placement;
mod program;
mod request_log;
mod roster;
mod run;
mod source_hosts;
mod spread;
mod switches;
mod table_hash;
mod term_history;
mod turns;

use std::ops::Deref;
use std::sync::Arc;

use retune_compiler::NodeId;
use retune_graph::{Front, Graph, Position};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_TOKEN;
use crate::model::block::Key;
use crate::{Epoch, Time, ViewVersion};

pub use adoptions::*;
pub use amendments::*;
pub use bookmarks::Bookmarks;
pub use cluster_version::*;
pub use compacted::*;
pub use ends::*;
pub use fence::*;
pub use fills::*;
pub use fingerprint::*;
pub use format::*;
pub use history::*;
pub use inheritance::*;
pub use jury::*;
pub use losses::*;
pub use packed_plan::*;
pub use placement::*;
pub use program::*;
pub use request_log::*;
pub use roster::*;
pub use run::*;
pub use source_hosts::*;
pub use spread::*;
pub use switches::*;
pub use term_history::*;
pub use turns::*;

/// A part of the view that is stored and sent only when it changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Section<T> {
    /// The version in which it last changed.
    pub changed: ViewVersion,
    value: Arc<T>,
}

impl<T> Deref for Section<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Clone> Section<T> {
    pub fn edit(&mut self, version: ViewVersion) -> &mut T {
        self.changed = version;
        Arc::make_mut(&mut self.value)
    }
}

macro_rules! sections {
    ($($(#[$on_the_wire:meta])* $name:ident: $kind:ty,)*) => {
        #[derive(Clone, Debug, Default)]
        pub struct View {
            $(pub $name: Section<$kind>,)*
        }

        /// The sections that changed after version `since`.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub struct Update {
            pub since: ViewVersion,
            pub head: Head,
            /// The leader's, as it sent this. Zero from anybody else.
            pub clock: Time,
            $($(#[$on_the_wire])* pub $name: Option<Section<$kind>>,)*
            /// In place of the roster, if few of its members have changed.
            pub members: Option<Section<Vec<(NodeId, Member)>>>,
            /// What has been taken out of `plans`, in a shorter form.
            pub packed: Option<delta::PackedPlans>,
        }

        impl View {
            pub fn version(&self) -> ViewVersion {
                ViewVersion(0)$(.max(self.$name.changed))*
            }

            pub fn update_since(&self, since: ViewVersion) -> Update {
                $(let $name = (self.$name.changed > since).then(|| self.$name.clone());)*
                Update { since, head: self.head(), clock: Time::ZERO, members: None, packed: None, $($name,)* }
            }

            pub(crate) fn apply(&mut self, mut update: Update) {
                update.expand(self);
                $(if let Some(section) = update.$name.filter(|new| new.changed > self.$name.changed) {
                    self.$name = section;
                })*
            }

            /// Reads back what [`Update::entries`] gave to the control store.
            pub fn from_entries(entries: &[(String, Vec<u8>)]) -> Result<View, postcard::Error> {
                let mut view = View::default();
                for (key, value) in entries {
                    $(if key == stringify!($name) {
                        view.$name = postcard::from_bytes(value)?;
                    })*
                }
                Ok(view)
            }
        }

        impl Update {
            /// Keys and values for the control store.
            pub fn entries(&self) -> Vec<(String, Vec<u8>)> {
                // The first commit of every term changes the lineage.
                let mut entries = Vec::from_iter(self.lineage.is_some().then(format::entry));
                $(if let Some(section) = &self.$name {
                    let value = postcard::to_stdvec(section).expect("a section always encodes");
                    entries.push((stringify!($name).to_owned(), value));
                })*
                entries
            }
        }
    };
}

sections! {
    lineage: TermHistory,
    cluster_version: ClusterVersion,
    roster: Roster,
    spread: Spread,
    run: Option<Run>,
    amendments: Amendments,
    // Of the graph with all those amendments. A run that format 9 stored has none until it gets a leader.
    fingerprint: Option<Fingerprint>,
    plans: Plans,
    placements: Placements,
    sources: Vec<SourceEntry>,
    source_hosts: SourceHosts,
    turns: Turns,
    losses: Losses,
    ends: Ends,
    tables: Vec<TableEntry>,
    inheritance: Inheritance,
    subscriptions: Vec<Subscription>,
    marks: Watermarks,
    // Set while a plain `stop` makes sure that nothing is unread. Nodes take no new input meanwhile.
    is_stopping: bool,
    // One for each right, so that a flood of one kind of request cannot evict the others.
    control_ledger: RequestLog,
    feed_ledger: RequestLog,
    read_ledger: RequestLog,
    // Only the next leader needs these, and reads them from the store.
    #[serde(skip)]
    history: HistorySubscriptions,
    #[serde(skip)]
    intents: Intents,
    #[serde(skip)]
    switches: Switches,
}

impl View {
    /// The nodes that the newest plan counts on for more memory than they may have.
    pub(crate) fn shrunk_nodes(&self) -> impl Iterator<Item = NodeId> {
        let has_shrunk =
            |&node: &NodeId| self.plans.log.last().is_some_and(|it| self.roster.has_shrunk(node, it));
        self.plans.basis.iter().copied().filter(has_shrunk)
    }

    /// Whether a node is to be spared the tasks of a plan, for which it may have too little memory. If no node is left
    /// that is known to fit, all are asked, and each decides for itself.
    pub(crate) fn is_spared(&self, node: NodeId, epoch: Epoch) -> bool {
        let is_fit = |&other: &NodeId| self.roster.serves(other) && !self.may_be_too_small(other, epoch);
        self.may_be_too_small(node, epoch) && self.plans.basis.iter().any(is_fit)
    }

    /// Whether a node has shrunk since a plan was made, or is smaller than all that the newest plan is known to fit.
    pub(crate) fn may_be_too_small(&self, node: NodeId, epoch: Epoch) -> bool {
        let (roster, Plans { log, basis, .. }) = (&self.roster, &*self.plans);
        let Some(plan) = log.iter().find(|entry| entry.epoch == epoch) else { return false };
        let memory = |node| roster.get(node).map(|member| member.profile.memory_bytes);
        let has_lost_memory = |node| roster.get(node).is_some_and(|member| member.shrunk > plan.since);
        let is_small_outsider = || {
            log.last().is_some_and(|newest| newest.epoch == epoch)
                && basis.binary_search(&node).is_err()
                && basis.iter().all(|&other| memory(other) > memory(node) || has_lost_memory(other))
        };
        roster.has_shrunk(node, plan) || is_small_outsider()
    }

    /// The epoch of the newest plan, if the one before it is fit to take all its work back.
    pub(crate) fn undoable(&self) -> Option<Epoch> {
        let [.., old, new] = self.plans.log.as_slice() else { return None };
        let is_lost = |node: NodeId| {
            let is_in_service =
                self.roster.get(node).is_some_and(|it| matches!(it.state, State::Up | State::Draining));
            !is_in_service || self.roster.has_shrunk(node, old)
        };
        let teams = old.plan.pieces.iter().flat_map(|piece| piece.crew.teams()).filter(|team| team.share > 0);
        let mut owners = teams.flat_map(|team| &team.shards).filter_map(|shard| shard.nodes.first());
        let is_alike = old.revision == new.revision && !new.held && new.cut > Position(0);
        (is_alike && !owners.any(|&node| is_lost(node))).then_some(new.epoch)
    }

    /// How many positions a plan has in hand when every node is busy.
    pub(crate) fn in_flight(&self, entry: &PlanEntry) -> u64 {
        let spans = entry.plan.pieces.iter().map(|piece| {
            let shards = piece.crew.teams().first().map_or(1, |team| team.shards.len());
            piece.span.saturating_mul(self.plans.basis.len().div_ceil(shards) as u64)
        });
        spans.max().unwrap_or(0).min(self.marks.window)
    }

    pub fn head(&self) -> Head {
        self.lineage.head(self.version())
    }

    /// Whether this view is `other`, or descends from it.
    pub fn continues(&self, other: &View) -> bool {
        self.lineage.extends(self.version(), other.head())
    }

    /// The last version that changed whom to ask for what. Others only moved marks.
    pub fn routing(&self) -> ViewVersion {
        self.routing_without_plans().max(self.plans.changed)
    }

    /// Whether every request goes where it went under `old`. A plan may have been proposed or withdrawn since.
    pub(crate) fn routes_as(&self, old: &View) -> bool {
        let term = |entry: &PlanEntry| (entry.epoch, entry.cut, entry.held);
        self.routing_without_plans() == old.routing_without_plans()
            && (self.plans.changed == old.plans.changed
                || (self.plans.basis == old.plans.basis
                    && self.plans.log.len() == old.plans.log.len()
                    && self.plans.running().map(term).eq(old.plans.running().map(term))))
    }

    /// The last version that changed whom to ask for what, other than by a plan.
    pub(crate) fn routing_without_plans(&self) -> ViewVersion {
        let changes = [
            &self.roster.changed,
            &self.run.changed,
            &self.amendments.changed,
            &self.placements.changed,
            &self.is_stopping.changed,
            &self.marks.last_expulsion,
        ];
        changes
            .into_iter()
            .fold(self.sources.changed.max(self.tables.changed), |last, changed| last.max(*changed))
    }

    pub fn run_id(&self) -> Option<RunId> {
        self.run.as_ref().map(|run| run.id)
    }

    pub fn snapshot_key(&self, position: Position, chunk: usize) -> Key {
        Key::Snapshot { position, revision: self.snapshot_revision(position), chunk }
    }

    /// It rises whenever an amendment or a loss changes the carry at `position`, so old chunks are never mixed with new.
    pub fn snapshot_revision(&self, position: Position) -> usize {
        self.amendments.revision_at(position) + self.losses.version_at(position).0 as usize
    }

    /// An input ends where the shortest of its sources does. `u64::MAX` while none has.
    pub fn input_end(&self, input: usize) -> u64 {
        let sources = self.sources.iter().filter(|source| source.input == input);
        sources.filter_map(|source| source.end).min().unwrap_or(u64::MAX)
    }

    /// All that can be made of the acknowledged input.
    ///
    /// Once that is the whole input, this reaches beyond the mark, which stays at the end. What a guest that starts
    /// there makes of its initial tokens lies just after it.
    pub fn ingested_front(&self, graph: &Graph) -> Front {
        let (ingested, inputs) = (self.marks.ingested, 0..graph.inputs.len());
        let ends = Vec::from_iter(inputs.clone().map(|input| self.input_end(input)));
        let is_whole = inputs.into_iter().all(|input| graph.input_before(input, ingested) >= ends[input]);
        graph.front(if is_whole { Position(MAX_TOKEN) } else { ingested }, &ends)
    }

    /// The subscriptions for which input is held until they confirm its output.
    pub(crate) fn holding_subscriptions(&self) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().filter(|subscription| !subscription.is_best_effort)
    }

    /// What to send to someone who has `have`.
    pub(crate) fn update_for(&self, have: Head) -> Update {
        let mut update = self.update_since(have.version);
        // Only controllers need the request logs, and they read them from the store.
        (update.control_ledger, update.feed_ledger, update.read_ledger) = (None, None, None);
        if have.term != update.head.term {
            update.lineage = Some(self.lineage.clone());
        }
        update.abridge();
        update
    }
}
