//! Delivery: asks the producing nodes for a window of outputs, and hands them on in order, each once.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_compiler::NodeId;
use retune_graph::{Graph, Name, Part, Position, Region, Slice, StreamId, assemble};

use crate::block::checksum;
use crate::client::Client;
use crate::failure::{Failure, check_run, find_endpoint, granted};
use crate::frames::input_width;
use crate::limits::max_standing_requests;
use crate::machine::ms;
use crate::outlook::{Build, Outlook, Running};
use crate::playout::Playout;
use crate::pull::Puller;
use crate::report::{ClientReport, ConsumerReport};
use crate::request::{Reply, Request};
use crate::route::Origin;
use crate::uplink::{News, Uplink};
use crate::view::{RunId, SourceEntry, View};
use crate::{Message, Time};

const MAX_ASKS: usize = 32768;
/// After a stage has failed, outputs from before the failure get this long to stop coming.
const LAST_OUTPUTS: Duration = ms(2000);

/// How many requests a consumer keeps standing, so that all consumers together stay well within what a node allows.
fn max_asks(view: &View) -> usize {
    let memory = view.roster.serving().map(|node| view.roster[node].profile.memory_bytes);
    // Each request goes to a few nodes, so in a large cluster no node gets more than a part of them.
    let spread = (memory.clone().count() / 8).max(1);
    let allowed = max_standing_requests(memory.min().unwrap_or(0)) * spread;
    (allowed / 2 / view.subscriptions.len().max(2)).clamp(1, MAX_ASKS)
}

/// Consecutive tokens of the consumer's slice.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub first: u64,
    pub count: u64,
    pub bytes: Bytes,
    /// Of the plan that it was asked under.
    pub epoch: u64,
}

pub struct Consumer {
    up: Uplink,
    /// A viewer has none.
    subscription: Option<String>,
    /// Whether it skips ahead, instead of failing, when outputs that it has yet to get are released.
    is_best_effort: bool,
    output_name: String,
    slice: Slice,
    from: Option<u64>,
    most_bytes: usize,
    run: Option<RunId>,
    subscribing: Option<u64>,
    reading: Option<Reading>,
    puller: Puller<()>,
    max_asks: usize,
    failure: Option<Failure>,
}

/// `taken <= delivered <= asked`, all in tokens.
struct Reading {
    output: usize,
    stream: StreamId,
    region: Region,
    /// How many tokens the caller lets us buffer.
    fits: u64,
    start: u64,
    taken: u64,
    delivered: u64,
    asked: u64,
    answered: u64,
    confirmed: u64,
    /// The requests that make `confirmed` durable, with what each covers.
    commits: Vec<(u64, u64)>,
    committed: u64,
    /// Answers beyond `delivered` or across it, by first token, with their epochs.
    parts: BTreeMap<u64, Vec<(Part, u64)>>,
    ready: Playout,
    progressed: Time,
}

impl Consumer {
    /// Starts at `from`, or else where the subscription was last confirmed. It asks for no more than
    /// `most_bytes` beyond what has been taken.
    pub fn new(
        subscription: &str,
        output: &str,
        slice: Slice,
        from: Option<u64>,
        most_bytes: usize,
        build: Build,
        seed: u64,
    ) -> Consumer {
        let viewer = Consumer::viewer(output, slice, from, most_bytes, build, seed);
        Consumer { subscription: Some(subscription.into()), is_best_effort: false, ..viewer }
    }

    /// A best-effort subscription holds no input back. Its deliveries have gaps wherever its consumer was too slow.
    pub fn with_best_effort(self, is_best_effort: bool) -> Consumer {
        Consumer { is_best_effort, ..self }
    }

    /// One that only looks, from `from` or else from the newest input on. The controller never hears of it, so it
    /// can neither hold output nor confirm it. When what it has yet to get is released, it skips ahead.
    pub fn viewer(
        output: &str,
        slice: Slice,
        from: Option<u64>,
        most_bytes: usize,
        build: Build,
        seed: u64,
    ) -> Consumer {
        Consumer {
            up: Uplink::new(build, seed),
            subscription: None,
            is_best_effort: true,
            output_name: output.into(),
            slice,
            from,
            most_bytes,
            run: None,
            subscribing: None,
            reading: None,
            puller: Puller::new(),
            max_asks: MAX_ASKS,
            failure: None,
        }
    }

    pub fn outlook(&self) -> &Outlook {
        &self.up.outlook
    }

    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    /// The index at which it began, once the subscription is there. A best-effort consumer may have skipped since.
    pub fn start(&self) -> Option<u64> {
        self.reading.as_ref().map(|reading| reading.start)
    }

    /// The index of the next token to be taken, once the subscription is there.
    pub fn position(&self) -> Option<u64> {
        self.reading.as_ref().map(|reading| reading.taken)
    }

    pub fn take(&mut self) -> Option<Delivery> {
        let reading = self.reading.as_mut()?;
        let delivery = reading.ready.take(self.up.now)?;
        reading.taken += delivery.count;
        Some(delivery)
    }

    /// Whether the stream has ended and all of it has been taken.
    pub fn ended(&self) -> bool {
        let run = self.up.outlook.run.as_ref().filter(|run| Some(run.id) == self.run);
        self.reading
            .as_ref()
            .zip(run)
            .is_some_and(|(reading, run)| reading.taken >= run.length(reading.stream))
    }

    /// Lets the cluster forget what only tokens before `index` need. It hears of this with the next beat.
    pub fn confirm(&mut self, index: u64) {
        if let Some(reading) = &mut self.reading {
            reading.confirmed = reading.confirmed.max(index.min(reading.taken));
        }
    }

    /// Makes the confirmations so far durable; see [`Consumer::committed`].
    pub fn commit(&mut self) {
        if let (Some(run), Some(reading), Some(name)) =
            (self.run, &mut self.reading, self.subscription.clone())
        {
            let (output, confirmed) = (reading.output, reading.confirmed);
            reading
                .commits
                .push((self.up.request(Request::Confirm { run, name, output, confirmed }), confirmed));
        }
    }

    /// Gives up on the requests that have no reply. Returns whether the outcome of any is unknown.
    pub fn withdraw_requests(&mut self) -> bool {
        self.up.withdraw_all()
    }

    pub fn committed(&self) -> u64 {
        self.reading.as_ref().map_or(0, |reading| reading.committed)
    }

    fn advance(&mut self) -> Result<(), Failure> {
        let Some(run) = check_run(&self.up, &mut self.run)? else { return Ok(()) };
        if self.reading.is_none() {
            self.reading = self.subscribe(run)?;
            // The controller must know that we read before it chooses a cut.
            if self.reading.is_some() {
                self.up.hurry();
            }
        }
        let Some(reading) = &mut self.reading else { return Ok(()) };
        while let Some(&(id, covers)) = reading.commits.first()
            && let Some(reply) = self.up.reply(id)
        {
            reply.map_err(Failure::Refused)?;
            reading.commits.remove(0);
            reading.committed = covers;
        }
        let (view, running) = (self.up.view(), self.up.outlook.run.as_ref().expect("the run was checked"));
        let (graph, stream) = (&running.graph, reading.stream);
        if reading.delivered < graph.written(&running.floor, stream) {
            if let Some(name) = self.subscription.as_ref().filter(|_| !self.is_best_effort) {
                let why =
                    "was removed, or is confirmed by another consumer, so the outputs it needs are gone";
                return Err(Failure::Refused(format!("the subscription `{name}` {why}")));
            }
            // Well clear of the floor, which would otherwise overtake it again before the first answer.
            let clear = Position(view.marks.floor.0 + view.marks.window / 2).min(view.marks.ingested);
            reading.skip_to(graph.written(&graph.front(clear, &running.bounds.ends), stream));
            self.puller.clear(&mut self.up);
            return Ok(());
        }
        if reading.delivered >= running.length(stream) {
            reading.ready.finish();
        }
        if let Some(fault) =
            view.marks.fault.as_ref().filter(|_| self.up.now > reading.progressed + LAST_OUTPUTS)
            && reading.ready.is_empty()
        {
            return Err(Failure::Halted(fault.clone()));
        }
        let Some(plan) = view.plans.log.last().and_then(|entry| running.plans.get(&entry.epoch)) else {
            return Ok(());
        };
        let rate = graph[stream].rate;
        let window = (u128::from(view.marks.window) * u128::from(rate.count) / u128::from(rate.per)) as u64;
        let window = window + reading.ready.held(self.up.now);
        let until = (reading.taken + window.min(reading.fits).max(1)).min(running.length(stream));
        let sure = graph.written(&running.ingested, stream);
        let sure = if sure < running.length(stream) && may_outrun(graph, view, &self.slice) {
            sure
        } else {
            u64::MAX
        };
        // Whole units are asked for, as each request costs a node the same however little it names.
        let (graph, plan) = (graph.clone(), plan.clone());
        let span = plan.plan.pieces.iter().map(|piece| piece.span).min().expect("a plan has pieces");
        while reading.asked < until && self.puller.len() < self.max_asks {
            let unit_end = Position((graph.position_of(stream, reading.asked).0 / span + 1) * span);
            let end = graph.written(&graph.front(unit_end, &graph.open_ends()), stream);
            if end > sure {
                break;
            }
            let name = Name { stream, tokens: reading.asked..end, region: reading.region.clone() };
            self.puller.want(&mut self.up, (), Origin::Output, &name);
            reading.asked = end;
        }
        Ok(())
    }

    fn subscribe(&mut self, run: RunId) -> Result<Option<Reading>, Failure> {
        let graph = self.up.outlook.run.as_ref().expect("the run was checked").graph.clone();
        let output = find_endpoint("output", &graph.outputs, &self.output_name)?;
        let stream = graph.outputs[output].stream;
        let shape = &graph[stream].shape;
        for (axis, range) in &self.slice.0 {
            let len = shape.axis(axis).map(|index| shape.axes[index].len);
            if range.is_empty() || len.is_none_or(|len| range.end > len) {
                let why = len.map_or("has no such axis".into(), |len| format!("has only 0..{len}"));
                return Err(Failure::Refused(format!(
                    "cannot take {axis} {range:?}: `{}` {why}",
                    self.output_name
                )));
            }
        }
        let Some(from) = self.first_token(run, output)? else { return Ok(None) };
        let region = shape.region(&self.slice);
        let fits = (self.most_bytes / (region.elements() * shape.elem.bytes())) as u64;
        Ok(Some(Reading {
            output,
            stream,
            region,
            fits,
            start: from,
            taken: from,
            delivered: from,
            asked: from,
            answered: from,
            confirmed: from,
            commits: Vec::new(),
            committed: 0,
            parts: BTreeMap::new(),
            ready: Playout::new(fits),
            progressed: self.up.now,
        }))
    }

    fn first_token(&mut self, run: RunId, output: usize) -> Result<Option<u64>, Failure> {
        let Some(name) = &self.subscription else {
            let Running { graph, ingested, .. } = self.up.outlook.run.as_ref().expect("the run was checked");
            let newest = graph.written(ingested, graph.outputs[output].stream);
            return Ok(Some(self.from.map_or(newest, |from| from.min(newest))));
        };
        let request = || Request::Subscribe {
            run,
            name: name.clone(),
            output,
            slice: self.slice.clone(),
            from: self.from,
            is_best_effort: self.is_best_effort,
        };
        let id = *self.subscribing.get_or_insert_with(|| self.up.request(request()));
        match granted(&mut self.up, id)? {
            Some(Reply::Subscribed { from }) => Ok(Some(from)),
            _ => Ok(None),
        }
    }

    fn progress(&self) -> Option<ConsumerReport> {
        let (reading, run) = (self.reading.as_ref()?, self.up.outlook.run.as_ref()?);
        let subscription = self.subscription.clone()?;
        self.failure.is_none().then(|| ConsumerReport {
            run: run.id,
            subscription,
            output: reading.output,
            confirmed: reading.confirmed,
            delivered: reading.delivered,
            answered: run.graph.position_of(reading.stream, reading.answered),
            waiting: self.puller.waiting(&self.up),
        })
    }

    fn fail(&mut self, failure: Failure) {
        self.failure = Some(failure);
        self.puller.clear(&mut self.up);
    }
}

/// Whether a slice may be computed without some source, and so beyond where that one ends the stream.
fn may_outrun(graph: &Graph, view: &View, slice: &Slice) -> bool {
    graph.inputs.iter().enumerate().any(|(input, endpoint)| {
        let axis = graph[endpoint.stream].shape.axes.first();
        let is_whole =
            |source: &SourceEntry| source.input == input && source.range.len() == input_width(graph, input);
        axis.is_some_and(|axis| slice.0.contains_key(&axis.name)) && !view.sources.iter().any(is_whole)
    })
}

impl Reading {
    fn skip_to(&mut self, token: u64) {
        self.parts.clear();
        self.ready = Playout::new(self.fits);
        (self.taken, self.delivered, self.asked) = (token, token, token);
    }

    fn accept(&mut self, part: Part, epoch: u64, up: &Uplink) {
        let Some(run) = &up.outlook.run else { return };
        self.answered = self.answered.max(part.name.tokens.end);
        self.parts.entry(part.name.tokens.start).or_default().push((part, epoch));
        loop {
            // Parts never overlap, so the next token is whole once their regions add up.
            let here = || self.parts.range(..=self.delivered).flat_map(|(_, parts)| parts);
            if here().map(|(part, _)| part.name.region.elements()).sum::<usize>() < self.region.elements() {
                return;
            }
            let end = here().map(|(part, _)| part.name.tokens.end).min().expect("there are parts");
            let epoch = here().map(|&(_, epoch)| epoch).max().expect("there are parts");
            let name = Name { stream: self.stream, tokens: self.delivered..end, region: self.region.clone() };
            let parts: Vec<Part> = here().map(|(part, _)| part.clone()).collect();
            let bytes = assemble(&parts, &name, Buffer::new);
            let delivery = Delivery { first: self.delivered, count: name.token_count(), bytes, epoch };
            self.ready.push(up.now, up.view(), run.graph.position_of(self.stream, self.delivered), delivery);
            let used: Vec<u64> = self.parts.range(..=self.delivered).map(|(&first, _)| first).collect();
            for first in used {
                let mut parts = self.parts.remove(&first).unwrap_or_default();
                parts.retain(|(part, _)| part.name.tokens.end > end);
                if !parts.is_empty() {
                    self.parts.insert(first, parts);
                }
            }
            (self.delivered, self.progressed) = (end, up.now);
        }
    }
}

impl Client for Consumer {
    fn up(&self) -> &Uplink {
        &self.up
    }

    fn up_mut(&mut self) -> &mut Uplink {
        &mut self.up
    }

    fn digest(&mut self) {
        if self.failure.is_none()
            && let Err(failure) = check_run(&self.up, &mut self.run)
        {
            self.fail(failure);
        }
        while let Some(news) = self.up.news.pop_front() {
            if matches!(news, News::View(_)) {
                self.max_asks = max_asks(self.up.view());
            }
            // What has not been taken yet may come from an expelled node's input, so it is asked for again.
            if let (News::View(old), Some(reading)) = (&news, &mut self.reading)
                && old.marks.last_expulsion != self.up.view().marks.last_expulsion
            {
                reading.skip_to(reading.taken);
                self.puller.clear(&mut self.up);
            }
            self.puller.hear(&mut self.up, &news);
        }
    }

    fn hear(&mut self, node: NodeId, message: Message, body: Bytes) {
        if let Message::Answer { id, crc, epoch } = message
            && let Some(((), parcel)) =
                self.puller.answer(&mut self.up, node, id, checksum(&body) == crc, body)
            && let Some(reading) = &mut self.reading
        {
            reading.accept(parcel.open(), epoch.unwrap_or(0), &self.up);
        }
    }

    fn watch(&mut self) {
        self.puller.tick(&mut self.up);
    }

    fn report(&mut self) -> ClientReport {
        self.progress().map_or(ClientReport::Nothing, ClientReport::Consumer)
    }

    fn act(&mut self) {
        if self.up.out.is_empty()
            && self.failure.is_none()
            && let Err(failure) = self.advance()
        {
            self.fail(failure);
        }
    }
}
