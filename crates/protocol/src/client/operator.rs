//! The client that controls and watches: it makes requests, and puts tables on two nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::agent::{Agent, News, ViewRefusal};
use crate::backoff::Backoff;
use crate::client::Client;
use crate::machine::ms;
use crate::model::block::{Hash, Item, Key, Label, TABLE_CHUNK};
use crate::model::resolved_view::{Build, ResolvedView};
use crate::model::view::RunId;
use crate::settings::{FETCHES_IN_FLIGHT, TRANSFER_TIMEOUT, upload_time};
use crate::wire::request::{Reply, Request, RequestError};
use crate::{Carriers, Incarnation, Link, Message, Time};

const CHUNKS_IN_FLIGHT: usize = 2 * FETCHES_IN_FLIGHT;
const REFUSAL_TIMEOUT: Duration = ms(100);
/// A version that the controller is still waiting for after this long is sent again.
const RESEND_TIMEOUT: Duration = ms(15_000);
/// While a table is slowly on its way, the controller is told so this often. It sees only whole ones.
const PROGRESS_INTERVAL: Duration = ms(10_000);

pub struct Operator {
    agent: Agent,
    uploads: BTreeMap<Label, Upload>,
    backoff: Backoff,
    /// When an upload last began or advanced, and when the controller last had reason to know that.
    progressed: Time,
    told: Time,
    telling: Option<u64>,
}

struct Upload {
    bytes: Bytes,
    due: Time,
    sent: BTreeMap<NodeId, Time>,
    stored: BTreeSet<NodeId>,
    /// Since when two nodes have had it.
    done: Option<Time>,
    /// Whether it has been refused or stored before, so that sending it again is no progress.
    is_repeated: bool,
}

impl Operator {
    pub fn new(build: Build, seed: u64) -> Operator {
        Operator {
            agent: Agent::new(build, seed).without_deals(),
            uploads: BTreeMap::new(),
            backoff: Backoff::default(),
            progressed: Time::ZERO,
            told: Time::ZERO,
            telling: None,
        }
    }

    pub fn resolved(&self) -> &ResolvedView {
        &self.agent.resolved
    }

    /// Why the controller is not believed, if it is not. No reply comes meanwhile.
    pub fn refusal(&self) -> Option<ViewRefusal> {
        self.agent.refusal
    }

    /// The request is meant for the run that we know of now, and acts on no other. Returns its number.
    pub fn request(&mut self, request: Request) -> u64 {
        self.agent.request(request)
    }

    /// The same, but meant for `run` if that is given.
    pub fn request_for(&mut self, run: Option<RunId>, request: Request) -> u64 {
        self.agent.request_for(run, request)
    }

    /// Gives up on a request. Returns whether its outcome is unknown; if not, it never acts.
    pub fn withdraw(&mut self, id: u64) -> bool {
        self.agent.withdraw(id)
    }

    /// Goes on to the next controller, in case this one has been deposed.
    pub fn leave_controller(&mut self) {
        self.agent.leave_controller();
    }

    pub fn reply(&mut self, id: u64) -> Option<Result<Reply, RequestError>> {
        self.agent.reply(id)
    }

    pub fn carriers(&self) -> Carriers {
        self.agent.carriers()
    }

    /// For a table version that the controller has been told of. The other nodes fetch it from each other.
    pub fn upload(&mut self, run: RunId, hash: Hash, table: Bytes) {
        (self.progressed, self.told) = (self.agent.now, self.agent.now);
        let is_live = self.agent.view().marks.ingested.0 > 0;
        for (chunk, start) in (0..table.len()).step_by(TABLE_CHUNK).enumerate() {
            let bytes = table.slice(start..table.len().min(start + TABLE_CHUNK));
            let due = self.agent.now + upload_time(if is_live { start } else { 0 });
            let label = Label::new(run, Key::Table { hash, chunk }, Incarnation(0), &bytes);
            self.uploads.insert(
                label,
                Upload {
                    bytes,
                    due,
                    sent: BTreeMap::new(),
                    stored: BTreeSet::new(),
                    done: None,
                    is_repeated: false,
                },
            );
        }
    }

    /// How long ago an upload last began or advanced.
    pub fn upload_lull(&self) -> Duration {
        self.agent.now - self.progressed
    }

    fn tell_of_progress(&mut self) {
        let now = self.agent.now;
        let mut receivers = self.uploads.values().filter(|it| !it.is_repeated).flat_map(|it| it.sent.keys());
        if receivers.any(|&node| self.agent.peers.is_transferring(now, node)) {
            self.progressed = now;
        }
        self.telling.take_if(|&mut id| self.agent.reply(id).is_some());
        if self.telling.is_none()
            && self.progressed >= self.told + PROGRESS_INTERVAL
            && let Some(run) = self.agent.view().run_id()
        {
            (self.telling, self.told) = (Some(self.agent.request(Request::Submitting { run })), now);
        }
    }

    fn send_chunks(&mut self) {
        let (now, view) = (self.agent.now, self.agent.view());
        let is_listed = |key, staged_only: bool| {
            let mut entries = view.tables.iter().filter(|entry| !staged_only || entry.from.is_none());
            matches!(key, Key::Table { hash, .. } if entries.any(|entry| entry.hash == hash))
        };
        // Until the controller has seen it on the nodes and relies on it, both copies may yet be dropped or lost.
        self.uploads.retain(|label, upload| {
            let is_done = upload.stored.len() >= 2;
            if is_done && now >= *upload.done.get_or_insert(now) + RESEND_TIMEOUT {
                (upload.stored, upload.done, upload.is_repeated) = (BTreeSet::new(), None, true);
                upload.due = now;
            }
            let was_sent = is_done || upload.is_repeated;
            view.run_id() == Some(label.run) && is_listed(label.key, was_sent && !view.plans.log.is_empty())
        });
        self.backoff.expire(now);
        let usable = |&node: &NodeId| {
            !self.agent.peers.is_lost(node)
                && !self.agent.peers.is_silent(node)
                && !self.backoff.contains(node)
        };
        let nodes: Vec<NodeId> = view.roster.serving().filter(usable).take(4).collect();
        // Chunks go in the order in which they fell due, so none that is sent again keeps another from its turn.
        let mut due =
            Vec::from_iter(self.uploads.iter_mut().filter(|(_, it)| it.done.is_none() && now >= it.due));
        due.sort_by_key(|(_, upload)| upload.due);
        for (&label, upload) in due.into_iter().take(CHUNKS_IN_FLIGHT) {
            let is_overdue = |&node: &NodeId, sent: &mut Time| {
                now >= *sent + TRANSFER_TIMEOUT && !self.agent.peers.is_transferring(now, node)
            };
            for (node, _) in upload.sent.extract_if(.., is_overdue) {
                self.backoff.begin(node, now + TRANSFER_TIMEOUT, ());
            }
            for &node in nodes.iter().filter(|&&node| !self.backoff.contains(node)) {
                // An update has a deadline, so a copy that was sent to a silent node is not waited for.
                let expected = upload.sent.keys().filter(|&&node| !self.agent.peers.is_silent(node)).count();
                let is_needed = expected + upload.stored.len() < 2;
                if is_needed && !upload.stored.contains(&node) && !upload.sent.contains_key(&node) {
                    upload.sent.insert(node, now);
                    self.agent.send_with(
                        Link::Node(node),
                        Message::Put(Item { label, replicated: 0 }),
                        upload.bytes.clone(),
                    );
                }
            }
            upload.sent.keys().for_each(|&node| self.agent.watch(node));
        }
    }
}

impl Client for Operator {
    fn agent(&self) -> &Agent {
        &self.agent
    }

    fn agent_mut(&mut self) -> &mut Agent {
        &mut self.agent
    }

    fn apply_events(&mut self) {
        while let Some(news) = self.agent.news.pop_front() {
            if let News::Lost(node) = news {
                self.uploads.values_mut().for_each(|upload| _ = upload.sent.remove(&node));
            }
        }
    }

    fn hear(&mut self, node: NodeId, message: Message, _: Bytes) {
        let (Message::Stored { label, .. } | Message::Refused { label, .. }) = message else { return };
        let Some(upload) = self.uploads.get_mut(&label) else { return };
        upload.sent.remove(&node);
        match message {
            Message::Stored { .. } => {
                if upload.stored.insert(node) && !upload.is_repeated {
                    self.progressed = self.agent.now;
                }
            }
            _ => {
                upload.is_repeated = true;
                self.backoff.begin(node, self.agent.now + REFUSAL_TIMEOUT, ())
            }
        }
    }

    fn act(&mut self) {
        if self.agent.out.is_empty() && !self.uploads.is_empty() {
            self.send_chunks();
        }
        self.tell_of_progress();
    }
}
