//! Processes: each a state machine in a shell, with an inbox and a clock of its own.

mod amending;
mod consumer;
mod controller;
mod filler;
mod memory;
mod node;
mod operator;
mod rogue;
mod source;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_graph::{Graph, Program};
use retune_protocol::block::Label;
use retune_protocol::controller::SideRecords;
use retune_protocol::view::View;
use retune_protocol::{Link, Message, Net, Right, Secret, StateMachine, Time, ViewVersion};

pub(crate) use self::filler::start_fillers;
pub use self::operator::Errand;
pub use self::rogue::{Abuse, make_body};
pub use self::source::Habit;
use crate::chance::ms;
use crate::faults::upgrade::{choose_release, shut_out};
use crate::world::{Event, Host, World};

/// That of every honest source.
pub const SECRET: Secret = Secret([1; 16]);

/// A secret for the next source or filler, by which it tells its own renewal from a successor. If a rogue is to stand for
/// a broken source, all have the one that it knows.
fn new_secret(world: &World) -> Secret {
    let has_rogue = world.scenario.faults.iter().any(|(_, fault)| matches!(fault, crate::Fault::Rogue(_)));
    if has_rogue { SECRET } else { own_secret(world) }
}

fn own_secret(world: &World) -> Secret {
    Secret((world.processes.len() as u128).to_le_bytes())
}

/// An index into the world's processes. It is never used again.
pub type Pid = usize;

thread_local! {
    /// The checks of programs that the process whose turn it is has started.
    static CHECKS: RefCell<Vec<Box<dyn FnOnce() + Send>>> = const { RefCell::new(Vec::new()) };
}

/// A place for a process, which another takes when it dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seat {
    Node(usize),
    Controller(usize),
    Operator,
    Source { run: usize, feed: usize, habit: Habit },
    Filler { source: usize },
    Consumer { run: usize, reading: usize },
    Rogue(Abuse),
}

#[allow(clippy::large_enum_variant)]
pub enum Input {
    Message(Link, Message, Bytes),
    Arriving(Link),
    Lost(Link),
    // For nodes.
    Accepted(Link, Right),
    Node(retune_protocol::node::Event),
    Read(Label),
    Prepare,
    Compute(u64),
    // For controllers, each with its term of office.
    Elected(u64, Box<View>, SideRecords),
    Committed(u64),
    Deposed(u64),
    /// A late copy of a request, for a controller in any term. No connection carries its reply.
    Replay(Link, Message),
    // For the operator.
    Errand(Errand),
    // For consumers.
    StopReading(Duration),
}

pub struct Process {
    pub seat: Seat,
    pub host: Host,
    pub right: Right,
    /// Each link's end of its connection.
    pub links: BTreeMap<Link, usize>,
    pub dials: usize,
    pub paused_until: Time,
    pub is_alive: bool,
    /// Its clock read `origin` at `started`.
    started: Time,
    origin: Time,
    inbox: Vec<Input>,
    wake_at: Time,
    /// `None` once it is dead, and during its own turn.
    shell: Option<Box<dyn Shell>>,
}

/// What a shell can reach during its turn.
pub struct Turn<'a> {
    world: &'a mut World,
    pid: Pid,
    /// By the process's own clock.
    now: Time,
}

trait Shell {
    fn take(&mut self, turn: &mut Turn, input: Input);

    /// Carries out the machine's effects. Returns when to be woken, or `None` to exit.
    fn act(&mut self, turn: &mut Turn) -> Option<Time>;

    /// The version of a node's view, and whether it refuses its controller.
    fn allegiance(&self) -> Option<(ViewVersion, bool)> {
        None
    }
}

impl Process {
    pub fn is_running(&self, now: Time) -> bool {
        self.is_alive && now >= self.paused_until
    }

    pub fn step_clock(&mut self, now: Time, is_forward: bool, by: Duration) {
        let reading = now - self.started + self.origin;
        (self.started, self.origin) =
            (now, if is_forward { reading + by } else { reading.saturating_sub(by) });
    }

    pub fn allegiance(&self) -> Option<(ViewVersion, bool)> {
        self.shell.as_ref()?.allegiance()
    }
}

impl Turn<'_> {
    /// Gives the machine an input from the network.
    fn hear(&self, machine: &mut impl StateMachine, input: Input) {
        match input {
            Input::Message(link, message, body) => machine.receive(self.now, link, message, body),
            Input::Arriving(link) => machine.arriving(self.now, link),
            Input::Lost(link) => machine.lost(self.now, link),
            _ => unreachable!("an input went to the wrong kind of process"),
        }
    }

    fn tick(&self, machine: &mut impl StateMachine) {
        if !self.world.scenario.check_time.is_zero() {
            machine.check_programs_with(|work| CHECKS.with_borrow_mut(|checks| checks.push(work)));
        }
        if machine.next_tick() <= self.now {
            machine.tick(self.now);
        }
    }

    fn perform(&mut self, effect: Net, machine: &impl StateMachine) {
        let address = |node: NodeId| Some(Host::Node(machine.address(node)?.parse().ok()?));
        self.world.perform(self.pid, effect, address);
    }

    fn drain(&mut self, machine: &mut impl StateMachine<Effect = Net>) {
        while let Some(effect) = machine.poll(self.now) {
            self.perform(effect, machine);
        }
    }

    /// Ends a process that does not speak the cluster's version, and has the new release started in its place.
    fn exit_as_shut_out(&mut self) -> Option<Time> {
        shut_out(self.world, self.pid);
        self.world.agenda.after(ms(500), Event::Start(self.world.processes[self.pid].seat));
        None
    }

    /// Sends the process an input after a while.
    fn later(&mut self, delay: Duration, input: Input) {
        self.world.agenda.after(delay, Event::Post(self.pid, input));
    }

    fn trace(&self, what: std::fmt::Arguments) {
        self.world.trace(self.pid, what);
    }
}

impl World {
    pub fn start(&mut self, seat: Seat) {
        let pid = self.processes.len();
        let (host, right) = match seat {
            Seat::Node(index) => (Host::Node(index), Right::Member),
            Seat::Controller(index) => (Host::Controller(index), Right::Member),
            Seat::Operator => (Host::Client(pid), Right::Control),
            Seat::Source { .. } | Seat::Filler { .. } => {
                (Host::Client(pid), self.scenario.right_of_sources())
            }
            Seat::Consumer { .. } if self.scenario.trusts_consumers => (Host::Client(pid), Right::Member),
            Seat::Consumer { .. } => (Host::Client(pid), Right::Read),
            Seat::Rogue(abuse) => (Host::Client(pid), abuse.right()),
        };
        if !matches!(host, Host::Client(_)) {
            if self.network.listeners.contains_key(&host) {
                return;
            }
            self.network.listeners.insert(host, pid);
            if self.network.dark.remove(&host) {
                self.mend_network();
            }
        }
        choose_release(self, pid, seat);
        let shell: Box<dyn Shell> = match seat {
            Seat::Node(index) => Box::new(node::NodeShell::new(self, index, pid)),
            Seat::Controller(_) => Box::<controller::ControllerShell>::default(),
            Seat::Operator => Box::new(operator::OperatorShell::new(self)),
            Seat::Source { run, feed, habit } => {
                Box::new(source::SourceShell::new(self, pid, run, feed, habit))
            }
            Seat::Filler { source } => match filler::FillerShell::new(self, source) {
                Some(shell) => Box::new(shell),
                None => return,
            },
            Seat::Consumer { run, reading } => Box::new(consumer::ConsumerShell::new(self, run, reading)),
            Seat::Rogue(abuse) => Box::new(rogue::RogueShell::new(self, abuse)),
        };
        self.processes.push(Process {
            seat,
            host,
            right,
            links: BTreeMap::new(),
            dials: self.chance.within(0..3),
            paused_until: Time::ZERO,
            is_alive: true,
            started: self.agenda.now,
            origin: ms(self.chance.pick(&[0, 0, 37, 86_400_000])),
            inbox: Vec::new(),
            wake_at: Time::MAX,
            shell: Some(shell),
        });
        self.trace(pid, format_args!("starts"));
        self.wake_by(pid, self.agenda.now);
    }

    /// Without power nobody is told.
    pub fn kill(&mut self, pid: Pid, has_power: bool) {
        let process = &mut self.processes[pid];
        if !std::mem::replace(&mut process.is_alive, false) {
            return;
        }
        (process.shell, process.inbox) = (None, Vec::new());
        let (host, links) = (process.host, process.links.clone());
        self.trace(pid, format_args!("ends"));
        for (link, end) in links {
            if has_power { self.close(pid, link) } else { self.sever(end) }
        }
        self.network.listeners.remove(&host);
        if !has_power {
            self.network.dark.insert(host);
        }
        if let Host::Node(node) = host {
            self.disks[node].witness.take_if(|_| !has_power);
            self.crash_disk(node);
        }
    }

    /// A process takes a moment to wake, so inputs come in batches of any size.
    pub fn post(&mut self, pid: Pid, input: Input) {
        let process = &mut self.processes[pid];
        if process.is_alive {
            process.inbox.push(input);
            self.wake_by(pid, self.agenda.now + self.weather.latency / 2);
        }
    }

    fn wake_by(&mut self, pid: Pid, time: Time) {
        let process = &mut self.processes[pid];
        let time = time.max(process.paused_until);
        if time < process.wake_at {
            process.wake_at = time;
            self.agenda.at(time, Event::Wake(pid));
        }
    }

    pub fn wake(&mut self, pid: Pid) {
        let (process, now) = (&mut self.processes[pid], self.agenda.now);
        if now != process.wake_at || !process.is_alive {
            return;
        }
        process.wake_at = Time::MAX;
        if now < process.paused_until {
            return self.wake_by(pid, now);
        }
        let (mut shell, inbox) =
            (process.shell.take().expect("it is alive"), std::mem::take(&mut process.inbox));
        let mut turn = Turn { now: now - process.started + process.origin, world: self, pid };
        inbox.into_iter().for_each(|input| shell.take(&mut turn, input));
        match shell.act(&mut turn).map(|next| next.saturating_sub(turn.now)) {
            Some(wait) => {
                self.processes[pid].shell = Some(shell);
                self.wake_by(pid, now + wait.clamp(Duration::from_micros(50), ms(10_000)));
            }
            None => self.kill(pid, true),
        }
        for work in CHECKS.take() {
            let time = self.scenario.check_time * self.chance.within(1..=100) / 100;
            self.agenda.after(time, Event::Checked(work));
        }
    }
}

/// Every process builds the same graph, so the last two are remembered.
pub fn build(program: &Program) -> Result<Arc<Graph>, String> {
    thread_local!(static BUILT: RefCell<Vec<(String, Arc<Graph>)>> = const { RefCell::new(Vec::new()) });
    BUILT.with_borrow_mut(|built| {
        if let Some((_, graph)) = built.iter().find(|(text, _)| *text == program.text) {
            return Ok(graph.clone());
        }
        let graph = Arc::new(retune_stages::build(program).map_err(|diagnostic| diagnostic.to_string())?);
        built.insert(0, (program.text.clone(), graph.clone()));
        built.truncate(8);
        Ok(graph)
    })
}
