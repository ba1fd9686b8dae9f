//! Reading back what the nodes store, without holding up the stream.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use retune_graph::{Graph, Name, Position, Rectangle, Region};
use retune_protocol::block::Hash;
use retune_protocol::frames::{frame_of, frame_tokens};
use retune_protocol::request::{Reply, Request};
use retune_protocol::status::{LostInput, Missing};
use retune_protocol::{Content, Retriever as StateMachine};
use retune_shell::build;

use crate::client::unexpected;
use crate::driver::Driver;
use crate::{Client, Error, Failure, Result};

/// Answers wait in the nodes' memory until they are sent, so only this much is asked for at a time.
pub(crate) const AHEAD_BYTES: usize = 64 << 20;
pub(crate) const AHEAD_FRAMES: usize = 16;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Once open, it waits out any outage, unless it is made [`Retriever::impatient`].
pub struct Retriever {
    client: Client,
    driver: Driver<StateMachine>,
    graph: Arc<Graph>,
    is_impatient: bool,
}

/// A stretch of an input on its way, oldest first, since that is what the nodes will release first.
pub struct Retrieval<'a> {
    retriever: &'a Retriever,
    input: usize,
    region: Region,
    unasked: Range<u64>,
    /// Tickets, with what each stands for.
    asked: VecDeque<(u64, Name)>,
}

impl Client {
    pub async fn retriever(&self) -> Result<Retriever> {
        let (run, graph) = self.run().await?;
        let driver =
            Driver::start(&self.access, self.with_detours(StateMachine::new(run, build, rand::random())));
        driver.until_or_alone(self.patience, |machine| Ok(machine.is_ready()?.then_some(()))).await?;
        Ok(Retriever { client: self.for_run(run), driver, graph, is_impatient: false })
    }

    /// How many tokens there are of a part of an input. That covers all that was acknowledged before
    /// this call, since the nodes are asked.
    pub async fn stored(&self, input: usize, range: impl Into<Rectangle>) -> Result<u64> {
        match self.request(Request::Stored { input, range: range.into() }).await? {
            Reply::Stored { tokens } => Ok(tokens),
            other => Err(unexpected(other)),
        }
    }
}

impl Retriever {
    /// For a command that somebody waits for. It gives up on input that is out of reach for the client's patience.
    pub fn impatient(self) -> Retriever {
        Retriever { is_impatient: true, ..self }
    }

    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// Tokens that have yet to be fed are waited for.
    pub fn input(&self, input: usize, tokens: Range<u64>, region: Region) -> Retrieval<'_> {
        assert!(
            self.graph[self.graph.inputs[input].stream].shape.whole().contains(&region),
            "no such region"
        );
        Retrieval { retriever: self, input, region, unasked: tokens, asked: VecDeque::new() }
    }

    /// Asks for the first `tokens` of a source's frame, with their flags. They are waited for until they are final.
    pub(crate) fn request_block(&self, source: usize, frame: u64, tokens: u64) -> Result<()> {
        Ok(self.driver.act(|machine| machine.request_block(source, frame, tokens))?)
    }

    /// It is `None` if the nodes have released that block.
    pub(crate) async fn take_block(&self, source: usize, frame: u64) -> Result<Option<Content>> {
        self.driver.until(|machine| Ok(machine.take_block(source, frame)?)).await
    }

    /// The contents with this hash, unless nothing needs them any more and the nodes have let them go.
    pub async fn table(&mut self, hash: Hash) -> Result<Option<Bytes>> {
        let fetch = |machine: &mut StateMachine| Ok(machine.is_ready().map(|_| machine.table(hash))?);
        self.driver.until(fetch).await
    }
}

impl Retrieval<'_> {
    /// The same as [`Retrieval::next`], with zeros for tokens that have been released. It also says whether they have.
    pub async fn next_or_zeros(&mut self) -> Result<Option<(Bytes, bool)>> {
        let (Retriever { client, graph, .. }, input) = (self.retriever, self.input);
        let is_released = |token| frame_of(graph, input, token) < client.view().marks.first_frame;
        let tokens = if self.asked.is_empty() && !self.unasked.is_empty() && is_released(self.unasked.start) {
            self.next_frame()
        } else {
            match self.next().await {
                Err(error @ Error::Failed(Failure::Refused(_))) => {
                    self.asked.pop_front_if(|(_, name)| is_released(name.tokens.start)).ok_or(error)?.1.tokens
                }
                outcome => return Ok(outcome?.map(|it| (it, false))),
            }
        };
        let name = Name { stream: graph.inputs[input].stream, tokens, region: self.region.clone() };
        Ok(Some((vec![0; graph.bytes(&name)].into(), true)))
    }

    /// Takes the rest of a frame out of the tokens that have not been asked for.
    fn next_frame(&mut self) -> Range<u64> {
        let (graph, start) = (&self.retriever.graph, self.unasked.start);
        self.unasked.start =
            frame_tokens(graph, self.input, frame_of(graph, self.input, start)).end.min(self.unasked.end);
        start..self.unasked.start
    }

    /// The next tokens, a frame at most.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let Retriever { client, driver, graph, is_impatient } = self.retriever;
        while !self.unasked.is_empty()
            && self.asked.len() < AHEAD_FRAMES
            && self.asked.iter().map(|(_, name)| graph.bytes(name)).sum::<usize>() < AHEAD_BYTES
        {
            let tokens = self.next_frame();
            let name = Name { stream: graph.inputs[self.input].stream, tokens, region: self.region.clone() };
            self.asked.push_back((driver.act(|machine| machine.request(name.clone())), name));
        }
        let Some((ticket, wanted)) = self.asked.front() else { return Ok(None) };
        let (ticket, end) = (*ticket, wanted.tokens.end);
        let last = graph.position_of(wanted.stream, end - 1);
        let take = || async move {
            tokio::select! {
                biased;
                taken = driver.until(move |machine| Ok(machine.take(ticket)?)) => taken,
                error = out_of_reach(client, last, graph, wanted), if *is_impatient => Err(error),
            }
        };
        let mut taken = take().await;
        if let Err(Error::Failed(Failure::Refused(_))) = taken {
            let part = Rectangle::of_region(&graph[graph.inputs[self.input].stream].shape, &self.region);
            if client.stored(self.input, part).await.is_ok_and(|stored| stored >= end) {
                driver.act(|machine| machine.note_stored(ticket));
                taken = take().await;
            }
        }
        let bytes = taken?;
        self.asked.pop_front();
        Ok(Some(bytes))
    }
}

/// Returns once the leader has found that some of `wanted` is on no node, or the client's patience has run out with the nodes that may hold `position` down, or with no controller.
/// Input that is yet to come is waited for, unless no node is left to take it.
async fn out_of_reach(client: &Client, position: Position, graph: &Graph, wanted: &Name) -> Error {
    let mut hopeful_at = Instant::now();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let is_stored = position < client.view().marks.ingested;
        let (nodes, missing) = match client.latest_status().await {
            Ok(status) => (status.nodes, status.run.and_then(|run| run.missing)),
            Err(error @ Error::Unreachable { .. }) if is_stored => return error,
            Err(_) => (vec![], None),
        };
        let lost = nodes.iter().filter(|it| matches!(&*it.state, "down" | "silent"));
        let lost = Vec::from_iter(lost.map(|it| &*it.name));
        let is_wanted =
            |it: &LostInput| it.names(graph).into_iter().flatten().any(|it| it.overlap(wanted).is_some());
        if let Some(Missing { nodes, input, .. }) = missing
            && let Some(input) = input.into_iter().find(is_wanted)
        {
            return Error::Rejected(format!(
                "sample {} is out of reach: no node in service has {input}, which was lost with {}; try again if one \
                 comes back with its disk",
                position.0,
                nodes.join(", ")
            ));
        }
        if lost.len() < if is_stored { nodes.len().clamp(1, 2) } else { nodes.len().max(1) } {
            hopeful_at = Instant::now();
        } else if hopeful_at.elapsed() > client.patience {
            return Error::Rejected(format!(
                "sample {} is out of reach while these nodes are down: {}; try again once they are back",
                position.0,
                lost.join(", ")
            ));
        }
    }
}
