//! The loop round the state machine: events in, effects out.

use std::convert::Infallible;

use retune_net::{Listener, Security};
use retune_protocol::ReceiptKey;
use retune_protocol::StateMachine;
use retune_protocol::ViewRefusal;
use retune_protocol::node::{Effect, Event, Headroom, Node};
use retune_protocol::report::Meters;
use retune_protocol::view::RunId;
use retune_shell::Links;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::overhead::Overhead;
use crate::reader::Reads;
use crate::recovery::{MEMO_FILE, Recovered, attach_witnesses, recover};
use crate::workers::Workers;
use crate::writer::{Change, Writer};
use crate::{Error, Settings, meters};

/// Runs a node for ever. Give it a runtime with one thread, and make a panic end the process.
///
/// There is no orderly shutdown, because whatever a node has promised is already on its disk.
pub async fn serve(settings: Settings) -> Result<Infallible, Error> {
    for drive in &settings.drives {
        crate::check_allowance(settings.cores, settings.memory_bytes, drive.bytes)?;
    }
    retune_exec::compile_in_turns_beyond(settings.compiling_bytes());
    let security = Security::new(&settings.cluster)?;
    let Recovered { mut store, labels, memo, unreadable } = recover(&settings)?;
    let listener = Listener::bind(&settings.listen, &security).await?;
    let profile = settings.profile(listener.address());
    tracing::info!(name = profile.name, address = profile.address, blocks = labels.len(), "started");

    let mut links = Links::new(security, &settings.cluster.controllers, settings.limits());
    links.use_cores(settings.cores);
    links.listen(listener);
    let (answers, events) = unbounded_channel();
    let (outcomes, disk_events) = unbounded_channel();
    let credentials = settings.cluster.credentials.as_ref();
    let receipt_key = credentials.map_or_else(ReceiptKey::default, |it| ReceiptKey(it.receipt_key()));
    let mut node = Node::new(profile, memo, labels, retune_shell::build, rand::random())
        .with_receipt_key(receipt_key)
        .with_unreadable(unreadable);
    node.check_programs_with(retune_shell::spawn_checker);
    if let Some(predecessor) = attach_witnesses(&mut store, &settings, node.boot()) {
        node.inherit_disk_from(predecessor);
    }
    let mut shell = Shell {
        node,
        links,
        events,
        disk_events,
        workers: Workers::start(settings.cores, &store.reader(), &answers),
        reads: Reads::start(&store, &answers),
        writer: Writer::new(store, outcomes),
        overhead: Overhead::new(settings.memory_bytes),
        settings,
        run: None,
        headroom: None,
        refusal: None,
        link_refusal: None,
        disk_trouble: None,
    };
    // A write would keep the release that made a store of format 1 from opening it, so that waits for the first view.
    if !shell.settings.dir().join(MEMO_FILE).exists() {
        shell.writer.start();
    }
    Err(shell.run().await)
}

struct Shell {
    settings: Settings,
    run: Option<RunId>,
    /// What the writer was last told to keep.
    headroom: Option<Headroom>,
    node: Node,
    links: Links,
    events: UnboundedReceiver<Event>,
    disk_events: UnboundedReceiver<Vec<Event>>,
    workers: Workers,
    reads: Reads,
    writer: Writer,
    /// What the log last said of each, so that it is said once.
    refusal: Option<ViewRefusal>,
    link_refusal: Option<String>,
    disk_trouble: Option<String>,
    overhead: Overhead,
}

impl Shell {
    /// Returns only if the controller refuses this release.
    async fn run(mut self) -> Error {
        loop {
            self.links.discard_blocks_over(self.node.largest_block_bytes());
            let from_network = tokio::select! {
                event = self.links.next(self.node.next_tick()) => event,
                Some(event) = self.events.recv() => {
                    self.handle(event);
                    None
                }
                Some(events) = self.disk_events.recv() => {
                    events.into_iter().for_each(|event| self.handle(event));
                    None
                }
            };
            while let Ok(events) = self.disk_events.try_recv() {
                events.into_iter().for_each(|event| self.handle(event));
            }
            while let Ok(event) = self.events.try_recv() {
                self.handle(event);
            }
            self.meter();
            self.links.deliver(from_network, &mut self.node);
            while let Some(effect) = self.node.poll(self.links.now()) {
                self.perform(effect);
            }
            self.keep_headroom();
            self.writer.flush();
            // Once the node has joined, a refusal more likely comes from a stranger on a dead controller's port.
            if self.node.resolved().view.version().0 > 0 {
                self.writer.start();
            } else if let Some(why) = self.links.version_refusal(self.settings.cluster.controllers.len()) {
                return Error::Refused(why.into());
            }
            if let Some(why) = changed(&mut self.link_refusal, self.links.refusal()) {
                tracing::warn!("cannot connect to a controller: {why}");
            }
            let said = std::mem::replace(&mut self.refusal, self.node.refusal());
            match self.refusal {
                Some(ViewRefusal::OtherVersion(why)) => return why.into(),
                Some(why) if said != Some(why) => tracing::warn!("not following the controller: {why}"),
                _ => {}
            }
        }
    }

    fn handle(&mut self, event: Event) {
        match &event {
            Event::Finished { ticket, .. } => self.workers.finished(*ticket),
            Event::Written(_, result) => {
                let why = result.as_ref().err().map(ToString::to_string);
                if let Some(why) = changed(&mut self.disk_trouble, why.as_deref()) {
                    tracing::warn!("cannot store a block: {why}");
                }
            }
            _ => {}
        }
        self.node.handle(self.links.now(), event);
    }

    fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::Net(net) => self.links.perform(net, &self.node),
            Effect::Write(label, bytes) => {
                self.keep_headroom();
                self.writer.set_near_end(self.node.near_end());
                self.writer.send(Change::Write(label, bytes));
            }
            Effect::Free(label) => self.writer.send(Change::Free(label)),
            Effect::Remember(memo) => self.writer.remember(memo),
            Effect::SyncMemo => self.writer.send(Change::SyncMemo),
            Effect::ProbeDisk { bytes } => self.writer.send(Change::Probe(bytes)),
            Effect::Read(label) => self.reads.send(label),
            Effect::Prepare { run, shards, tables } => {
                self.reserve(run);
                self.workers.prepare(run, shards, tables);
            }
            Effect::Run(work) => self.workers.run(work),
            Effect::Probe => self.workers.probe(),
            Effect::Abandon { ticket } => self.workers.abandon(ticket),
        }
    }

    /// Takes what a run will use before its input comes, and what a plan will use before this node says that it is
    /// ready for it. Both are given back afterwards.
    fn reserve(&mut self, run: Option<RunId>) {
        let graph = self.node.resolved().run.as_ref().map(|run| &run.graph);
        let (memory, disk) =
            graph.map_or((0, 0), |it| self.settings.working_set(it, self.node.shard_bytes()));
        self.workers.reserve(memory, self.settings.cores);
        if std::mem::replace(&mut self.run, run) != run {
            self.keep_headroom();
            self.writer.send(Change::Reserve(disk));
        }
    }

    /// The room that the floor needs in order to rise is taken before any block's.
    fn keep_headroom(&mut self) {
        if let Some(headroom) = self.node.headroom()
            && self.headroom.replace(headroom) != Some(headroom)
        {
            self.writer.send(Change::KeepHeadroom(headroom));
        }
    }

    /// Just before a tick, which may report the readings.
    fn meter(&mut self) {
        if self.links.now() < self.node.next_tick() {
            return;
        }
        self.workers.tick();
        let client_bytes = self.links.client_bytes();
        self.node.meter_client_links(client_bytes);
        let (traffic, resident) = (self.links.total(), meters::resident());
        let other_bytes = self.overhead.review(resident, client_bytes as u64);
        let graph = self.node.resolved().run.as_ref().map(|run| &*run.graph);
        let (buffer_bytes, shortfall) = self.settings.buffer_bytes(graph, other_bytes, client_bytes);
        retune_buffer::limit(buffer_bytes);
        self.node.meter_shortfall(shortfall);
        self.node.meter(Meters {
            processor: meters::process_time(),
            workers: self.workers.time(),
            stages: self.workers.stage_times(),
            resident_bytes: resident.bytes,
            received_bytes: traffic.received_bytes,
            sent_bytes: traffic.sent_bytes,
            disk_busy: self.writer.busy(),
        });
    }
}

/// `now`, if it is news.
fn changed<'a>(last: &mut Option<String>, now: Option<&'a str>) -> Option<&'a str> {
    if last.as_deref() == now {
        return None;
    }
    *last = now.map(String::from);
    now
}
