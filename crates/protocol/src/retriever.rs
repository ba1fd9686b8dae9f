//! The client that reads back what nodes store: stretches of input, and tables.
//!
//! It holds nothing back and tells the controller nothing, so it cannot stall a stream. The price is that what
//! it asks for may be released first.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_compiler::NodeId;
use retune_graph::{Name, Part, Writer, assemble};

use crate::block::{Hash, Key, checksum};
use crate::client::Client;
use crate::failure::{Failure, check_run};
use crate::frames::frame_tokens;
use crate::machine::ms;
use crate::outlook::{Build, Outlook};
use crate::pull::Puller;
use crate::route::Origin;
use crate::settings::FETCHES_IN_FLIGHT;
use crate::uplink::Uplink;
use crate::view::RunId;
use crate::{Link, Message, Time};

const FETCH_TIMEOUT: Duration = ms(1000);

pub struct Retriever {
    up: Uplink,
    run: RunId,
    puller: Puller<u64>,
    /// The answers so far for each stretch.
    stretches: BTreeMap<u64, (Name, Vec<Part>)>,
    next_stretch: u64,
    chunks: BTreeMap<Key, Chunk>,
}

enum Chunk {
    Wanted { ask_at: Time },
    Here(Bytes),
}

impl Retriever {
    pub fn new(run: RunId, build: Build, seed: u64) -> Retriever {
        let (stretches, chunks) = Default::default();
        let up = Uplink::new(build, seed);
        Retriever { up, run, puller: Puller::new(), stretches, next_stretch: 0, chunks }
    }

    pub fn outlook(&self) -> &Outlook {
        &self.up.outlook
    }

    /// Nothing may be asked for until it is.
    pub fn is_ready(&self) -> Result<bool, Failure> {
        Ok(check_run(&self.up, self.run)?.is_some())
    }

    /// Asks for a stretch of an input, which need not have come yet. Returns a ticket for [`Retriever::take`].
    pub fn want(&mut self, name: Name) -> u64 {
        self.next_stretch += 1;
        self.puller.want(&mut self.up, self.next_stretch, Origin::Output, &name);
        self.stretches.insert(self.next_stretch, (name, Vec::new()));
        self.next_stretch
    }

    pub fn take(&mut self, ticket: u64) -> Result<Option<Bytes>, Failure> {
        self.is_ready()?;
        let (run, name) = (self.up.outlook.run.as_ref().expect("it is ready"), &self.stretches[&ticket].0);
        if self.puller.is_waiting(ticket) {
            let Writer::Input(input) = run.graph[name.stream].writer else { panic!("only input is stored") };
            let oldest = frame_tokens(&run.graph, input, self.up.view().marks.first_frame).start;
            let why = match run.length(name.stream) {
                _ if name.tokens.start < oldest => format!(
                    "the input before token {oldest} has been released; `submit --keep SECONDS` keeps more"
                ),
                end if name.tokens.end > end => format!("the stream has ended after {end} tokens"),
                _ => return Ok(None),
            };
            return Err(Failure::Refused(why));
        }
        let (name, parts) = self.stretches.remove(&ticket).expect("it was just seen");
        Ok(Some(assemble(&parts, &name, Buffer::new)))
    }

    /// Asks for a version of a table, until its chunks are here. It is `Some(None)` if the nodes have let it go.
    pub fn table(&mut self, hash: Hash) -> Option<Option<Bytes>> {
        let entry = self.up.view().tables.iter().find(|entry| entry.hash == hash && !entry.expired);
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
        let (up, run) = (&mut self.up, self.run);
        let wanted = self.chunks.iter_mut().filter_map(|(&key, chunk)| match chunk {
            Chunk::Wanted { ask_at } => Some((key, ask_at)),
            Chunk::Here(_) => None,
        });
        for (key, ask_at) in wanted.take(FETCHES_IN_FLIGHT) {
            let nodes = up.outlook.view.roster.serving().filter(|&node| !up.peers.is_lost(node));
            let is_due = ask_at.is_zero() || (up.now >= *ask_at && !up.peers.is_any_transferring(up.now));
            if let Some(node) = is_due.then(|| up.dice.pick(nodes)).flatten() {
                *ask_at = up.now + FETCH_TIMEOUT;
                up.send(Link::Node(node), Message::Fetch { run, key });
            }
        }
    }
}

impl Client for Retriever {
    fn up(&self) -> &Uplink {
        &self.up
    }

    fn up_mut(&mut self) -> &mut Uplink {
        &mut self.up
    }

    fn digest(&mut self) {
        if self.is_ready().is_err() {
            self.puller.clear(&mut self.up);
        }
        while let Some(news) = self.up.news.pop_front() {
            self.puller.hear(&mut self.up, &news);
        }
    }

    fn hear(&mut self, node: NodeId, message: Message, body: Bytes) {
        match message {
            Message::Answer { id, crc, .. } => {
                if let Some((ticket, parcel)) =
                    self.puller.answer(&mut self.up, node, id, checksum(&body) == crc, body)
                {
                    self.stretches.entry(ticket).and_modify(|(_, parts)| parts.push(parcel.open()));
                }
            }
            Message::Fetched(item) if item.label.describes(&body) => {
                self.chunks.entry(item.label.key).and_modify(|chunk| *chunk = Chunk::Here(body));
            }
            _ => {}
        }
    }

    fn watch(&mut self) {
        self.puller.tick(&mut self.up);
    }

    fn act(&mut self) {
        if self.up.out.is_empty() {
            self.fetch_chunks();
        }
    }
}
