//! The client that reads back what nodes store: stretches of input, their blocks, and tables.
//!
//! It holds nothing back and tells the controller nothing, so it cannot stall a stream. The price is that what
//! it asks for may be released first.

mod blocks;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_compiler::NodeId;
use retune_graph::{Graph, Name, Part, Writer, assemble};

use self::blocks::Blocks;
use crate::agent::pull::{Answered, Puller};
use crate::agent::{Agent, News};
use crate::client::Client;
use crate::failure::{Failure, check_run};
use crate::machine::ms;
use crate::model::block::{Hash, Key, SourceId, checksum};
use crate::model::content::Content;
use crate::model::frames::{frame_tokens, frames_name, source_token_bytes};
use crate::model::resolved_view::{Build, ResolvedView};
use crate::model::route::Origin;
use crate::model::view::{RunId, View};
use crate::settings::FETCHES_IN_FLIGHT;
use crate::{Link, Message, Time};

const FETCH_TIMEOUT: Duration = ms(1000);

pub struct Retriever {
    agent: Agent,
    run: RunId,
    puller: Puller<u64>,
    /// The answers so far for each stretch.
    stretches: BTreeMap<u64, (Name, Vec<Part>)>,
    next_stretch: u64,
    /// The stretches that are known to be stored.
    stored: BTreeSet<u64>,
    chunks: BTreeMap<Key, Chunk>,
    blocks: Blocks,
}

enum Chunk {
    Wanted { ask_at: Time },
    Here(Bytes),
}

impl Retriever {
    pub fn new(run: RunId, build: Build, seed: u64) -> Retriever {
        let (stretches, stored, chunks, blocks) = Default::default();
        let agent = Agent::new(build, seed);
        Retriever { agent, run, puller: Puller::new(), stretches, next_stretch: 0, stored, chunks, blocks }
    }

    pub fn resolved(&self) -> &ResolvedView {
        &self.agent.resolved
    }

    /// Nothing may be asked for until it is.
    pub fn is_ready(&self) -> Result<bool, Failure> {
        Ok(check_run(&self.agent, self.run)?.is_some())
    }

    /// Asks for a stretch of an input, which need not have come yet. Returns a ticket for [`Retriever::take`].
    pub fn request(&mut self, name: Name) -> u64 {
        self.next_stretch += 1;
        self.puller.request(&mut self.agent, self.next_stretch, Origin::Output, &name);
        self.stretches.insert(self.next_stretch, (name, Vec::new()));
        self.next_stretch
    }

    /// Notes that a stretch has been acknowledged, so that it is awaited even if a shorter slice has ended the stream.
    pub fn note_stored(&mut self, ticket: u64) {
        self.stored.insert(ticket);
    }

    pub fn take(&mut self, ticket: u64) -> Result<Option<Bytes>, Failure> {
        self.is_ready()?;
        let (run, name) =
            (self.agent.resolved.run.as_ref().expect("it is ready"), &self.stretches[&ticket].0);
        if let Some(Range { start: first, end }) = given_up(self.agent.view(), &run.graph, name) {
            return Err(Failure::Lost { first, end });
        }
        if self.puller.is_waiting(ticket) {
            let Writer::Input(input) = run.graph[name.stream].writer else { panic!("only input is stored") };
            let oldest = frame_tokens(&run.graph, input, self.agent.view().marks.first_frame).start;
            let why = match run.length(name.stream) {
                _ if name.tokens.start < oldest => format!(
                    "the input before token {oldest} has been released; `submit --keep SECONDS` keeps more"
                ),
                end if name.tokens.end > end && !self.stored.contains(&ticket) => {
                    format!("the stream has ended after {end} tokens")
                }
                _ => return Ok(None),
            };
            return Err(Failure::Refused(why));
        }
        self.stored.remove(&ticket);
        let (name, parts) = self.stretches.remove(&ticket).expect("it was just seen");
        Ok(Some(assemble(&parts, &name, Buffer::new)))
    }

    /// Asks for the first `tokens` of a source's frame, with their flags. The view must have that source.
    pub fn request_block(&mut self, source: SourceId, frame: u64, tokens: u64) -> Result<(), Failure> {
        self.is_ready()?;
        let graph = &self.agent.resolved.run.as_ref().expect("it is ready").graph;
        let len = tokens as usize * source_token_bytes(graph, &self.agent.view().sources[source]);
        self.blocks.request(Key::Input { frame, source }, len);
        Ok(())
    }

    /// It is `Some(None)` if the nodes have released that block, or it has been given up.
    pub fn take_block(&mut self, source: SourceId, frame: u64) -> Result<Option<Option<Content>>, Failure> {
        self.is_ready()?;
        let (key, view) = (Key::Input { frame, source }, self.agent.view());
        let is_released = frame < view.marks.first_frame || view.is_zeros(key);
        let content = self.blocks.take(key);
        if is_released {
            self.blocks.cancel(key);
        }
        Ok((content.is_some() || is_released).then_some(content))
    }

    /// Asks for a version of a table, until its chunks are here. It is `Some(None)` if the nodes have let it go.
    pub fn table(&mut self, hash: Hash) -> Option<Option<Bytes>> {
        let entry = self.agent.view().tables.iter().find(|entry| entry.hash == hash && !entry.expired);
        let Some(entry) = entry else {
            self.chunks.clear();
            return Some(None);
        };
        for chunk in 0..entry.chunks() {
            self.chunks.entry(Key::Table { hash, chunk }).or_insert(Chunk::Wanted { ask_at: Time::ZERO });
        }
        let here = self
            .chunks
            .values()
            .map(|chunk| if let Chunk::Here(bytes) = chunk { Some(&**bytes) } else { None });
        let bytes = here.collect::<Option<Vec<_>>>()?.concat();
        self.chunks.clear();
        Some(Some(bytes.into()))
    }

    fn fetch_chunks(&mut self) {
        let (agent, run) = (&mut self.agent, self.run);
        let wanted = self.chunks.iter_mut().filter_map(|(&key, chunk)| match chunk {
            Chunk::Wanted { ask_at } => Some((key, ask_at)),
            Chunk::Here(_) => None,
        });
        for (key, ask_at) in wanted.take(FETCHES_IN_FLIGHT) {
            let nodes = agent.resolved.view.roster.serving().filter(|&node| !agent.peers.is_lost(node));
            let is_due =
                ask_at.is_zero() || (agent.now >= *ask_at && !agent.peers.is_any_transferring(agent.now));
            if let Some(node) = is_due.then(|| agent.rng.pick(nodes)).flatten() {
                *ask_at = agent.now + FETCH_TIMEOUT;
                agent.send(Link::Node(node), Message::Fetch { run, key });
            }
        }
    }
}

/// The first stretch that has been given up of which `name` has a part. Nodes answer with zeros for it.
fn given_up(view: &View, graph: &Graph, name: &Name) -> Option<Range<u64>> {
    let losses = view.losses.given_up.iter().filter(|loss| !loss.is_summary);
    let names = losses
        .flat_map(|loss| loss.blocks.stretches())
        .map(|(source, frames)| frames_name(graph, &view.sources[source], frames));
    names.filter(|lost| lost.overlap(name).is_some()).map(|lost| lost.tokens).min_by_key(|it| it.start)
}

impl Client for Retriever {
    fn agent(&self) -> &Agent {
        &self.agent
    }

    fn agent_mut(&mut self) -> &mut Agent {
        &mut self.agent
    }

    fn apply_events(&mut self) {
        if self.is_ready().is_err() {
            self.puller.clear(&mut self.agent);
        }
        while let Some(news) = self.agent.news.pop_front() {
            // Nodes drop the requests that were made before then.
            if matches!(&news, News::View(old) if old.marks.last_expulsion != self.agent.view().marks.last_expulsion)
                && self.is_ready() == Ok(true)
            {
                self.puller.clear(&mut self.agent);
                for (&ticket, (name, parts)) in &mut self.stretches {
                    parts.clear();
                    self.puller.request(&mut self.agent, ticket, Origin::Output, name);
                }
            }
            self.puller.hear(&mut self.agent, &news);
        }
    }

    fn hear(&mut self, node: NodeId, message: Message, body: Bytes) {
        match message {
            Message::Fetched(item) if matches!(item.label.key, Key::Input { .. }) => {
                self.blocks.fetched(&self.agent, self.run, node, item, &body);
            }
            Message::Missing { key } => self.blocks.missing(self.agent.now, node, key),
            Message::Fetched(item) if item.label.describes(&body.clone().into()) => {
                self.chunks.entry(item.label.key).and_modify(|chunk| *chunk = Chunk::Here(body));
            }
            message => {
                let sum = Some(checksum(&body));
                if let Some(Answered { tag, value, .. }) =
                    self.puller.answer(&mut self.agent, node, message, body, sum)
                {
                    self.stretches.entry(tag).and_modify(|(_, parts)| parts.push(value.open()));
                }
            }
        }
    }

    fn watch(&mut self) {
        self.puller.tick(&mut self.agent);
    }

    fn act(&mut self) {
        self.puller.grant(&mut self.agent);
        if self.agent.out.is_empty() {
            self.fetch_chunks();
        }
        if self.is_ready() == Ok(true) {
            self.blocks.ask(&mut self.agent, self.run);
        }
    }
}
