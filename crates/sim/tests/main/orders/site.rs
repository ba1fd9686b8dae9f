//! A run on the [`Rig`], with the operator's commands.

use std::time::Duration;

use bytes::Bytes;
use retune_graph::{Position, Program, Slice, input_tap};
use retune_protocol::request::{
    Addition, Carrying, Reply, Request, RequestError, Submission, Switch, TableSource,
};
use retune_protocol::view::{Dealing, Run, RunId, TableEntry};
use retune_protocol::{Consumer, Right, Secret, Source};
use retune_sim::build;

use super::commands::{Join, Leave};
use super::recipe::{FLAG_STRETCH, Recipe, sample};
use super::rig::{Reader, Rig};

const RUN: RunId = RunId(1);
const SUBSCRIPTION: &str = "default";
const AMPLE: usize = 1 << 20;

pub struct Site {
    pub rig: Rig,
    /// The position up to which the inputs have been sent.
    pub fed: u64,
    /// If set, the leader changes this long after the next `add`, `replace`, `remove` or `set` is asked for.
    pub election: Option<Duration>,
    /// What each of the rig's readers reads.
    outputs: Vec<String>,
}

fn program(recipe: &Recipe) -> Program {
    Program { file: "program.toml".into(), text: recipe.text(), ..Program::default() }
}

fn held_outputs(recipe: &Recipe) -> Vec<(String, usize)> {
    Vec::from_iter((0..recipe.outputs().len()).map(|output| (SUBSCRIPTION.into(), output)))
}

fn position(reply: Result<Reply, RequestError>) -> Result<u64, String> {
    match reply.map_err(|why| why.to_string())? {
        Reply::Amended { at } | Reply::TableSet { from: at } => Ok(at.0),
        other => panic!("the reply is {other:?}"),
    }
}

impl Site {
    /// Submits the program, and opens its sources and readers.
    pub fn new(recipe: &Recipe, nodes: usize, seed: u64) -> Site {
        let mut site = Site { rig: Rig::new(nodes, seed), fed: 0, election: None, outputs: Vec::new() };
        let run = Run {
            id: RUN,
            program: program(recipe),
            lead: Some(Duration::from_millis(100)),
            hedging: true,
            keep: Duration::ZERO,
            dealing: Dealing::Queue,
            fill_after: Vec::new(),
        };
        let tables = Vec::from_iter(recipe.gains.map(|it| site.entry(0, it, TableEntry::FROM_THE_PROGRAM)));
        let submission = Submission {
            run,
            tables: tables.clone(),
            subscriptions: held_outputs(recipe),
            first_plan: Switch::default(),
            tune: false,
            give_up_after: None,
        };
        site.order(Request::Submit(submission)).expect("the program is sound");
        tables.iter().zip(recipe.gains).for_each(|(entry, gains)| site.upload(entry, gains));
        site.rig.until("the first plan", |rig| !rig.operators[0].resolved().view.plans.log.is_empty());
        for input in ["x"].into_iter().chain(recipe.has_flags.then_some("flags")) {
            let source = Source::new(RUN, input, None, AMPLE, build, site.rig.seed(), Secret([1; 16]));
            site.rig.sources.push(source.with_right(Right::Member));
        }
        site.rig.until("the sources to open", |rig| rig.sources.iter().all(|it| it.found().is_some()));
        site.rig.sources.iter_mut().for_each(|source| source.begin(0));
        recipe.outputs().into_iter().for_each(|output| site.read(output.into()));
        site
    }

    fn entry(&mut self, table: usize, gains: i32, origin: &str) -> TableEntry {
        TableEntry::new(self.rig.seed(), table, &gains.to_le_bytes(), origin.into())
    }

    fn upload(&mut self, entry: &TableEntry, gains: i32) {
        self.rig.operators[0].upload(RUN, entry.hash, Bytes::copy_from_slice(&gains.to_le_bytes()));
    }

    /// Returns the update.
    fn stage(&mut self, table: usize, gains: i32, origin: &str) -> Result<u64, String> {
        let entry = self.entry(table, gains, origin);
        self.order(Request::StageTable { run: RUN, entry: entry.clone() }).map_err(|why| why.to_string())?;
        self.upload(&entry, gains);
        Ok(entry.update)
    }

    /// Returns the request's number.
    pub fn ask(&mut self, operator: usize, request: Request) -> u64 {
        self.rig.operators[operator].request(request)
    }

    #[track_caller]
    pub fn reply(&mut self, operator: usize, id: u64) -> Result<Reply, RequestError> {
        let (mut reply, late) = (None, self.rig.now + Duration::from_secs(40));
        self.rig.until("a reply", |rig| {
            reply = rig.operators[operator].reply(id);
            reply.is_some() || rig.now > late
        });
        reply.unwrap_or_else(|| match self.order(Request::LatestStatus) {
            Ok(Reply::Status(status)) => panic!("an order waits for {:?}", status.waiting_for),
            other => panic!("an order waits, and the status is {other:?}"),
        })
    }

    #[track_caller]
    pub fn order(&mut self, request: Request) -> Result<Reply, RequestError> {
        let is_change =
            matches!(request, Request::Add(_) | Request::Remove { .. } | Request::SetTable { .. });
        let id = self.ask(0, request);
        if let Some(delay) = self.election.take_if(|_| is_change) {
            self.rig.pass(delay);
            self.rig.elect();
        }
        self.reply(0, id)
    }

    fn graph(&self) -> &retune_graph::Graph {
        &self.rig.operators[0].resolved().run.as_ref().expect("the program runs").graph
    }

    /// Stages the guest's table.
    pub fn addition(&mut self, join: &Join) -> Result<Request, String> {
        let origin = join.given.map_or(TableEntry::FROM_THE_PROGRAM, |_| "an array");
        let (table, gains) =
            (self.graph().tables.len(), join.recipe.gains.map(|it| join.given.unwrap_or(it)));
        let tables = Vec::from_iter(gains.map(|gains| self.stage(table, gains, origin)).transpose()?);
        let taps = [join.reads.as_deref().unwrap_or("x")].into_iter();
        let taps = taps.chain(join.recipe.has_flags.then_some("flags"));
        Ok(Request::Add(Addition {
            id: self.rig.seed(),
            name: join.name.clone(),
            program: program(&join.recipe),
            taps: Vec::from_iter(taps.map(|tap| if join.replaces { input_tap(tap) } else { tap.into() })),
            at: join.at.map(Position),
            tables,
            subscriptions: held_outputs(&join.recipe),
            is_best_effort: false,
            force: true,
            replaces: join.replaces,
            mends: join.mends.clone(),
            carrying: Carrying {
                carry: Vec::from_iter(join.carries.clone().map(|theirs| ("gains".into(), theirs))),
                drop: Vec::from_iter(join.drops.then(|| "gains".into())),
                sources: Vec::from_iter(
                    gains.map(|_| join.given.map_or(TableSource::Program, |_| TableSource::Given)),
                ),
            },
        }))
    }

    /// Returns its start, and reads its outputs.
    pub fn join(&mut self, join: Join) -> Result<u64, String> {
        let request = self.addition(&join)?;
        let start = position(self.order(request))?;
        let first = format!("{}.out", join.name);
        self.rig.until("news of the guest", |rig| {
            rig.operators[0].resolved().run.as_ref().is_some_and(|run| run.graph.output(&first).is_some())
        });
        join.recipe.outputs().into_iter().for_each(|output| self.read(format!("{}.{output}", join.name)));
        Ok(start)
    }

    pub fn removal(Leave { name, at, discards, next, drops }: Leave) -> Request {
        let (next, drop) = (Vec::from_iter(next), Vec::from_iter(drops.then(|| "gains".into())));
        Request::Remove { name, at: at.map(Position), discard_unread: discards, next, drop }
    }

    pub fn remove(&mut self, leave: Leave) -> Result<u64, String> {
        position(self.order(Site::removal(leave)))
    }

    pub fn set(&mut self, table: &str, gains: i32, at: Option<u64>) -> Result<u64, String> {
        let table = self.graph().table(table).ok_or("the run has no such table")?.0;
        let update = self.stage(table, gains, "an array")?;
        position(self.order(Request::SetTable { run: RUN, update, at: at.map(Position) }))
    }

    fn read(&mut self, output: String) {
        let seed = self.rig.seed();
        let consumer = Consumer::new(RUN, SUBSCRIPTION, &output, Slice::default(), None, AMPLE, build, seed);
        self.rig.readers.push(Reader { consumer, tokens: Vec::new() });
        self.outputs.push(output);
        let has_begun = |it: &Reader| it.consumer.start().is_some() || it.consumer.failure().is_some();
        self.rig.until("the subscription", |rig| rig.readers.last().is_some_and(has_begun));
    }

    /// Sends the inputs up to a position, and does not wait.
    pub fn send(&mut self, until: u64) {
        for (source, every) in self.rig.sources.iter_mut().zip([1, FLAG_STRETCH]) {
            let tokens = (self.fed / every..until / every).flat_map(|index| sample(index).to_le_bytes());
            source.push(Bytes::from_iter(tokens));
            source.flush();
        }
        self.fed = until;
    }

    /// The same, and waits until the leader knows of it.
    pub fn feed(&mut self, until: u64) {
        self.send(until);
        let known = until - until % FLAG_STRETCH;
        self.rig.until("the input", |rig| rig.view().marks.ingested.0 >= known);
    }

    /// Ends the stream at a position, and waits for every reader.
    #[track_caller]
    pub fn finish(&mut self, until: u64) {
        self.send(until);
        self.rig.sources.iter_mut().for_each(|source| source.mark(String::new(), true));
        let is_done = |it: &Reader| it.consumer.ended() || it.consumer.failure().is_some();
        self.rig.until("the readers to end", |rig| rig.readers.iter().all(is_done));
    }

    pub fn reader(&self, output: &str) -> &Reader {
        &self.rig.readers[self.outputs.iter().position(|it| it == output).expect("it is read")]
    }

    /// What the reader of an output has had.
    #[track_caller]
    pub fn tokens(&self, output: &str) -> &[i32] {
        let reader = self.reader(output);
        assert!(reader.consumer.failure().is_none(), "`{output}`: {:?}", reader.consumer.failure());
        &reader.tokens
    }

    /// Waits a few seconds for a fault to end an output.
    pub fn fails_soon(&mut self, output: &str) -> bool {
        let index = self.outputs.iter().position(|it| it == output).expect("it is read");
        let has_failed = |rig: &Rig| rig.readers[index].consumer.guest_end().is_some();
        let end = self.rig.now + Duration::from_secs(3);
        self.rig.until("the fault", |rig| has_failed(rig) || rig.now > end);
        has_failed(&self.rig)
    }
}
