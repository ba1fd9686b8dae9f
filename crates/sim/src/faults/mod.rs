//! What can go wrong. Most faults mend themselves after a while. With the others the stream must end all the same.

mod bad_disk;
mod destroy;
mod draw;
mod forget;
mod garble;
mod lie;
mod lost_host;
mod machine;
mod overrule;
mod replay;
pub(crate) mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_protocol::Time;
use retune_protocol::block::Label;
use retune_protocol::node::ReadError;

pub use self::bad_disk::Defect;
pub use self::draw::draw;
pub use self::forget::Absence;
use self::forget::PendingForget;
pub(crate) use self::garble::garble;
pub(crate) use self::lie::falsify;
pub(crate) use self::lost_host::{check_hosts, check_hosts_of_commit};
pub use self::machine::Outage;
pub(crate) use self::machine::{check_spread, machine_of, machine_of_client, machine_of_node};
pub use self::overrule::Successor;
pub(crate) use self::overrule::overrule_if_due;
pub use self::replay::replayed_sender;
pub(crate) use self::replay::{replay, replay_later};
pub use self::upgrade::Release;
use crate::chance::ms;
use crate::process::{Abuse, Errand, Habit, Input, Pid, Seat};
use crate::scenario::{Step, When};
use crate::world::{Cut, Disk, Event, Host, Side, World};

/// Numbers wrap round, so any is valid.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Node(usize),
    Leader,
    Controller(usize),
    Source(usize),
    /// The oldest of a source's processes, which during a move is the one that drains.
    Predecessor(usize),
    /// Whichever started last.
    Filler,
    Consumer(usize),
    Operator,
}

/// The disk that a node comes back with. It is left intact if the last copy of anything would be lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Return {
    Intact,
    /// As it was at the last [`Fault::Backup`], which may have been in an earlier run.
    Stale,
    Empty,
    Never,
}

/// Each duration says how long it lasts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash {
        target: Target,
        has_power: bool,
        disk: Return,
        duration: Duration,
    },
    /// Of every node and controller.
    PowerCut(Duration),
    /// The machine that the target runs on fails, with all its nodes and clients. With no duration it never returns.
    LoseMachine {
        of: Target,
        outage: Outage,
        duration: Option<Duration>,
    },
    /// The node restarts on another machine, with its disk.
    MoveNode {
        node: usize,
        machine: usize,
    },
    Pause(Target, Duration),
    /// Its tasks take this many times as long.
    SlowNode(usize, u32, Duration),
    /// It finishes no kernels for a new plan until the end of this time.
    SlowPreparation(usize, Duration),
    /// The node has so many bytes of memory from its next start on.
    Memory(usize, u64),
    /// A source or consumer reports positions far beyond the stream.
    LieAboutPosition(Target, Duration),
    /// A consumer reports that every new plan keeps needing help.
    FailAllPlans(Target, Duration),
    /// The same, and that no plan but the oldest ever answers it.
    ClingToOldestPlan(Target, Duration),
    /// A consumer reports that every new plan has passed its probation, at once.
    PassAllPlans(Target, Duration),
    /// The machines read a clock that should never step, but a virtual machine's can.
    StepClock {
        target: Target,
        is_forward: bool,
        by: Duration,
    },
    Isolate(Target, Duration),
    Partition(Duration),
    /// The target is not heard, or else does not hear.
    OneWay {
        target: Target,
        is_mute: bool,
        duration: Duration,
    },
    /// Between two processes only.
    CutLink(Target, Target, Duration),
    /// The same for good.
    LoseLink(Target, Target),
    /// The leader does not hear the client, and no detour carries its link either.
    Unheard(Target, Duration),
    /// The target's own calls to nodes go unanswered, as behind a firewall. It reaches the controllers, and can be called.
    Firewall(Target, Duration),
    /// No call to the target gets through, although its own do.
    Unreachable(Target, Duration),
    /// All nodes from this number on are cut off from the controllers, and from nobody else.
    LateBeats(usize, Duration),
    /// Or lossy ones, as TCP turns loss into delay.
    SlowLinks(Target, Duration),
    /// Each message from one node to another takes up to the first duration longer.
    SlowPeerLinks(Duration, Duration),
    BreakConnections(Target),
    FullDisk(usize, Duration),
    FailingSyncs(usize, Duration),
    /// Every read fails, on one node or on all, and no byte is harmed.
    FailingReads {
        node: Option<usize>,
        error: ReadError,
        duration: Duration,
    },
    /// No sync begins.
    StuckDisk(usize, Duration),
    /// No read ends.
    StuckReads(usize, Duration),
    /// For good, under a process that lives on.
    BadDisk(usize, Defect),
    FlipBits(usize),
    /// Not a fault itself: copies every disk and the control store, for later ones to go back to.
    Backup,
    /// Empties a node's disk as soon as `status` says that any one could be lost.
    TrustStatus(usize),
    /// Another leader is elected while the old one goes on.
    Depose,
    /// The leader's way to the store hangs, so it does not learn that another is elected.
    StrandLeader(Duration),
    UncertainCommits(Duration),
    StoreOutage(Duration),
    ControllersDown(Duration),
    /// The control store goes back to its backup. Only safety is promised from then on.
    RollBack,
    /// The old incarnation may go on, cut off for a while, as a zombie.
    RestartSource {
        feed: usize,
        contradicts: bool,
        zombie: Option<Duration>,
    },
    /// Not a fault itself: a process that sends other bytes takes the source's turn, at least so many frames ahead of the clock.
    MoveSlice {
        feed: usize,
        ahead: Option<u64>,
    },
    /// A source dies and stays away. The operator may declare it absent at once, or leave that to the program.
    SourceAway {
        feed: usize,
        is_declared: bool,
        contradicts: bool,
        duration: Duration,
    },
    /// Holders of the newest block go away, and the operator tries to forget them before they return.
    ForgetHolders {
        count: usize,
        absence: Absence,
        accept_loss: bool,
        duration: Duration,
    },
    /// The same with the loss accepted, at the instant when the next block gets its second copy. The first source
    /// dies then too, before it has both receipts, and its successor sends other bytes.
    ForgetNextHolders(Absence, Duration),
    /// So many holders of the newest blocks go at once, even if they take both copies with them.
    LoseHolders {
        count: usize,
        absence: Absence,
        duration: Duration,
    },
    /// The same for the two that have the oldest block, and for those that have the snapshot at the floor.
    LoseOldestHolders(Absence, Duration),
    LoseSavers(Absence, Duration),
    /// The next block that extends a flush reaches one node only, which the scan of this successor misses.
    OverruleInPart(Successor),
    StopReading(usize, Duration),
    /// Once it is drained its disk is emptied.
    Drain(usize, Duration),
    /// The same for all the nodes of a machine, in one request.
    DrainMachine(usize, Duration),
    /// Each node in turn is down for this long.
    RollingRestart(Duration),
    /// The target is down for so long, and comes back as this release. See [`Scenario::starts_old`](crate::Scenario).
    Install(Target, Release, Duration),
    /// Not a fault itself: the operator asks for the new cluster version, again and again until it is committed.
    FinishUpgrade {
        force: bool,
    },
    AddNode,
    /// A client that means harm comes, and leaves after a few seconds.
    Rogue(Abuse),
}

#[derive(Default)]
pub struct Mischief {
    /// When the last fault so far will have mended.
    pub healed_at: Time,
    pub rolled_back: Option<Time>,
    pub rollout: upgrade::Rollout,
    pub(crate) hosts: lost_host::HostCheck,
    /// The node processes that knew more than the store does after it was rolled back.
    witnesses: Vec<Pid>,
    steps: BTreeMap<Step, usize>,
    /// Nodes that never come back, and those that are being drained, with until when.
    gone: BTreeSet<usize>,
    draining: BTreeMap<usize, Time>,
    /// Nodes whose disks will never take a write again, but keep what they have.
    unwritable: BTreeSet<usize>,
    /// Nodes that the operator is to forget: whether it accepts the loss of their blocks, and when they return.
    forgetting: BTreeMap<usize, (bool, Time)>,
    /// A [`Fault::ForgetNextHolders`] that waits for its block.
    pending_forget: Option<PendingForget>,
    overruling: Option<overrule::Awaited>,
    /// By how much each node is slowed, and until when.
    slow: BTreeMap<usize, (u32, Time)>,
    /// The nodes that start with another memory than the scenario's.
    pub memory_bytes: BTreeMap<usize, u64>,
    /// Until when each node is slow to prepare, and each client lies.
    unprepared: BTreeMap<usize, Time>,
    lying: BTreeMap<Pid, Time>,
    lying_about_plans: BTreeMap<Pid, (Fault, Time)>,
    /// The machine of each node that has moved.
    moved: BTreeMap<usize, usize>,
    trusting: Option<usize>,
    has_lost_holders: bool,
    flipped: Vec<Label>,
    /// For each node whose disk has lost something, the first process number that can know of it.
    destroyed: BTreeMap<usize, Pid>,
}

impl World {
    pub fn lay_out_faults(&mut self) {
        self.mischief.healed_at = self.now();
        for &(when, fault) in &self.scenario.faults {
            if let When::After(delay) = when {
                self.agenda.after(delay, Event::Fault(fault));
            }
        }
    }

    pub fn reach(&mut self, step: Step) {
        let count = self.mischief.steps.entry(step).or_default();
        for &(_, fault) in
            self.scenario.faults.iter().filter(|&&(when, _)| when == When::Switch(step, *count))
        {
            let delay = if self.chance.odds(0.3) { Duration::ZERO } else { self.chance.spread(ms(150)) };
            self.agenda.after(delay, Event::Fault(fault));
        }
        *count += 1;
    }

    pub fn slowdown(&self, node: usize) -> u32 {
        self.mischief
            .slow
            .get(&node)
            .filter(|&&(_, until)| self.now() < until)
            .map_or(1, |&(factor, _)| factor)
    }

    pub fn preparation_delay(&self, node: usize) -> Duration {
        self.mischief.unprepared.get(&node).map_or(Duration::ZERO, |until| until.saturating_sub(self.now()))
    }

    /// The newest live process that fits.
    fn find(&self, target: Target) -> Option<Pid> {
        let run = self.observer.runs.iter().position(|record| !record.is_stopped)?;
        let workload = &self.observer.runs[run].workload;
        let mut fitting =
            self.processes.iter().enumerate().filter(|(_, process)| process.is_alive).filter_map(
                |(pid, process)| {
                    let fits = match (target, process.seat) {
                        (Target::Node(wanted), Seat::Node(node)) => wanted % self.disks.len() == node,
                        (Target::Leader, _) => self.control.leader == Some(pid),
                        (
                            Target::Source(wanted) | Target::Predecessor(wanted),
                            Seat::Source { run: of, feed, .. },
                        ) => (run, wanted % workload.feeds.len()) == (of, feed),
                        (Target::Consumer(wanted), Seat::Consumer { run: of, reading }) => {
                            (run, wanted % workload.readings.len()) == (of, reading)
                        }
                        (Target::Controller(wanted), Seat::Controller(index)) => {
                            wanted % self.scenario.controllers == index
                        }
                        (Target::Filler, Seat::Filler { .. }) => true,
                        (target, seat) => target == Target::Operator && seat == Seat::Operator,
                    };
                    fits.then_some(pid)
                },
            );
        if matches!(target, Target::Predecessor(_)) { fitting.next() } else { fitting.next_back() }
    }

    fn side(&self, target: Target) -> Option<Side> {
        Some(Side::Only(self.processes[self.find(target)?].host))
    }

    /// Returns when it ends.
    fn lasts(&mut self, duration: Duration) -> Time {
        self.mischief.healed_at = self.mischief.healed_at.max(self.now() + duration);
        self.now() + duration
    }

    fn cut(&mut self, from: Side, to: Side, delay: Option<Duration>, duration: Duration) {
        let until = self.lasts(duration);
        self.network.cuts.push((Cut { from, to, delay }, until));
        self.agenda.at(until, Event::MendNetwork);
    }

    fn block_calls(&mut self, from: Side, to: Side, duration: Duration) {
        let until = self.lasts(duration);
        self.network.firewalls.push((from, to, until));
        self.agenda.at(until, Event::MendNetwork);
    }

    fn cut_both_ways(&mut self, a: Side, b: Side, delay: Option<Duration>, duration: Duration) {
        self.cut(a, b, delay, duration);
        self.cut(b, a, delay, duration);
    }

    fn restart(&mut self, pid: Pid, has_power: bool, duration: Duration) {
        self.kill(pid, has_power);
        let (seat, back) = (self.processes[pid].seat, self.lasts(duration));
        let seat = match seat {
            Seat::Source { run, feed, .. } => {
                Seat::Source { run, feed, habit: self.chance.pick(&[Habit::Resumes, Habit::Repeats]) }
            }
            other => other,
        };
        self.agenda.at(back, Event::Start(seat));
    }

    fn restart_all(&mut self, which: impl Fn(Host) -> bool, has_power: bool, duration: Duration) {
        for (_, pid) in self.network.listeners.clone().into_iter().filter(|&(host, _)| which(host)) {
            let stagger = self.chance.spread(ms(2000));
            self.restart(pid, has_power, duration + stagger);
        }
    }

    fn send_operator(&mut self, delay: Duration, errand: Errand) -> Option<()> {
        self.agenda.after(delay, Event::Post(self.find(Target::Operator)?, Input::Errand(errand)));
        Some(())
    }

    fn disk(&mut self, node: usize) -> &mut Disk {
        let count = self.disks.len();
        &mut self.disks[node % count]
    }

    pub fn inflict(&mut self, fault: Fault) {
        self.note(format_args!("FAULT {fault:?}"));
        if self.mischief.rolled_back.is_none() && self.try_inflict(fault).is_some() && fault != Fault::Backup
        {
            self.lasts(Duration::ZERO);
            self.tally.faults += 1;
            self.tally.seeds_with_a_fault_in_a_switch |= u64::from(self.observer.is_switching());
        }
    }

    /// `None` if its target is not there.
    fn try_inflict(&mut self, fault: Fault) -> Option<()> {
        match fault {
            Fault::Crash { target: Target::Operator, .. } => return None,
            Fault::Crash { target, has_power, disk, duration } => {
                match self.processes[self.find(target)?].seat {
                    Seat::Node(node) => self.crash_node(node, has_power, disk, duration),
                    _ => self.restart(self.find(target)?, has_power, duration),
                }
            }
            Fault::PowerCut(duration) => self.restart_all(|_| true, false, duration),
            Fault::LoseMachine { of, outage, duration } => machine::lose_machine(self, of, outage, duration)?,
            Fault::MoveNode { node, machine } => machine::move_node(self, node % self.disks.len(), machine),
            Fault::Pause(target, duration) => {
                let pid = self.find(target)?;
                self.processes[pid].paused_until = self.lasts(duration).max(self.processes[pid].paused_until);
            }
            Fault::SlowNode(node, factor, duration) => {
                let until = self.lasts(duration);
                self.mischief.slow.insert(node % self.disks.len(), (factor, until));
            }
            Fault::SlowPreparation(node, duration) => {
                let until = self.lasts(duration);
                self.mischief.unprepared.insert(node % self.disks.len(), until);
            }
            Fault::Memory(node, bytes) => _ = self.mischief.memory_bytes.insert(node, bytes),
            Fault::LieAboutPosition(target, duration) => {
                let (pid, until) = (self.find(target)?, self.lasts(duration));
                self.mischief.lying.insert(pid, until);
            }
            Fault::FailAllPlans(target, duration)
            | Fault::ClingToOldestPlan(target, duration)
            | Fault::PassAllPlans(target, duration) => {
                let (pid, until) = (self.find(target)?, self.lasts(duration));
                self.mischief.lying_about_plans.insert(pid, (fault, until));
            }
            Fault::StepClock { target, is_forward, by } => {
                let (pid, now) = (self.find(target)?, self.now());
                self.processes[pid].step_clock(now, is_forward, by);
                self.lasts(if is_forward { Duration::ZERO } else { by });
            }
            Fault::Isolate(target, duration) => {
                self.cut_both_ways(self.side(target)?, Side::All, None, duration)
            }
            Fault::LoseLink(a, b) => {
                let (a, b) = (self.side(a)?, self.side(b)?);
                let cuts = [(a, b), (b, a)].map(|(from, to)| (Cut { from, to, delay: None }, Time::MAX));
                self.network.cuts.extend(cuts);
            }
            Fault::Partition(duration) => {
                let mask = self.chance.number();
                self.cut_both_ways(Side::Half(mask, true), Side::Half(mask, false), None, duration);
            }
            Fault::OneWay { target, is_mute: true, duration } => {
                self.cut(self.side(target)?, Side::All, None, duration)
            }
            Fault::OneWay { target, duration, .. } => self.cut(Side::All, self.side(target)?, None, duration),
            Fault::CutLink(from, to, duration) => self.cut(self.side(from)?, self.side(to)?, None, duration),
            Fault::Unheard(client, duration) => {
                let (client, leader) = (self.side(client)?, self.side(Target::Leader)?);
                self.network.barred_detours.push((client, self.now() + duration));
                self.cut(client, leader, None, duration)
            }
            Fault::Firewall(target, duration) => {
                self.block_calls(self.side(target)?, Side::NodesFrom(0), duration)
            }
            Fault::Unreachable(target, duration) => self.block_calls(Side::All, self.side(target)?, duration),
            Fault::LateBeats(first, duration) => {
                for controller in (0..self.scenario.controllers).map(Host::Controller) {
                    self.cut_both_ways(Side::NodesFrom(first), Side::Only(controller), None, duration);
                }
            }
            Fault::SlowLinks(target, duration) => {
                self.cut_both_ways(self.side(target)?, Side::All, Some(ms(1500)), duration)
            }
            Fault::SlowPeerLinks(delay, duration) => {
                self.cut(Side::NodesFrom(0), Side::NodesFrom(0), Some(delay), duration)
            }
            Fault::BreakConnections(target) => {
                for end in self.processes[self.find(target)?].links.clone().into_values() {
                    let side = self.chance.within(0..2);
                    self.sever(end ^ side);
                }
            }
            Fault::FullDisk(node, duration) => self.disk(node).full_until = self.lasts(duration),
            Fault::FailingSyncs(node, duration) => self.disk(node).failing_until = self.lasts(duration),
            Fault::FailingReads { node, error, duration } => {
                let spell = Some((error, self.lasts(duration)));
                match node {
                    Some(node) => self.disk(node).failing_reads = spell,
                    None => self.disks.iter_mut().for_each(|disk| disk.failing_reads = spell),
                }
            }
            Fault::StuckDisk(node, duration) => self.disk(node).stuck_until = self.lasts(duration),
            Fault::StuckReads(node, duration) => self.disk(node).reads_stuck_until = self.lasts(duration),
            Fault::BadDisk(node, defect) => bad_disk::spoil_disk(self, node % self.disks.len(), defect)?,
            Fault::FlipBits(node) => self.flip_bits(node % self.disks.len())?,
            Fault::Backup => {
                self.disks.iter_mut().for_each(|disk| disk.backup = disk.image.clone());
                self.control.backup = self.control.records.clone();
            }
            Fault::TrustStatus(node) => self.mischief.trusting = Some(node % self.disks.len()),
            Fault::Depose => self.depose(),
            Fault::StrandLeader(duration) => {
                self.control.stranded = Some((self.control.leader?, self.lasts(duration)))
            }
            Fault::UncertainCommits(duration) => self.control.uncertain_until = self.lasts(duration),
            Fault::StoreOutage(duration) => self.control.down_until = self.lasts(duration),
            Fault::ControllersDown(duration) => {
                self.restart_all(|host| matches!(host, Host::Controller(_)), true, duration)
            }
            Fault::RollBack => self.roll_back()?,
            Fault::RestartSource { feed, contradicts, zombie } => {
                let pid = self.find(Target::Source(feed))?;
                let Seat::Source { run, feed, .. } = self.processes[pid].seat else { return None };
                match zombie {
                    // It still reaches some nodes, but perhaps no controller that could tell it to stop.
                    Some(duration) => {
                        let half = Side::Half(self.chance.number(), true);
                        self.cut_both_ways(Side::Only(Host::Client(pid)), half, None, duration);
                    }
                    None => self.kill(pid, true),
                }
                self.start(Seat::Source {
                    run,
                    feed,
                    habit: if contradicts { Habit::Contradicts } else { Habit::Repeats },
                });
            }
            Fault::MoveSlice { feed, ahead } => {
                let Seat::Source { run, feed, .. } = self.processes[self.find(Target::Source(feed))?].seat
                else {
                    return None;
                };
                self.start(Seat::Source { run, feed, habit: Habit::Succeeds { ahead } });
            }
            Fault::SourceAway { feed, is_declared, contradicts, duration } => {
                let pid = self.find(Target::Source(feed))?;
                let Seat::Source { run, feed, .. } = self.processes[pid].seat else { return None };
                self.kill(pid, true);
                self.lasts(duration);
                let habit = if contradicts { Habit::Contradicts } else { Habit::Resumes };
                self.agenda.after(duration, Event::Start(Seat::Source { run, feed, habit }));
                if is_declared {
                    self.post(
                        self.find(Target::Operator)?,
                        Input::Errand(Errand::DeclareAbsent { run, feed }),
                    );
                }
            }
            Fault::ForgetHolders { count, absence, accept_loss, duration } => {
                self.forget_holders(count, absence, accept_loss, duration)?
            }
            Fault::ForgetNextHolders(absence, duration) => {
                self.mischief.pending_forget =
                    Some(PendingForget { after: self.newest_block()?, absence, duration })
            }
            Fault::LoseHolders { count, absence, duration } => {
                self.lose_holders(count, true, absence, duration)?
            }
            Fault::LoseOldestHolders(absence, duration) => self.lose_holders(2, false, absence, duration)?,
            Fault::LoseSavers(absence, duration) => self.lose_savers(absence, duration),
            Fault::OverruleInPart(by) => self.mischief.overruling = Some(overrule::Awaited::LongerBlock(by)),
            Fault::StopReading(reading, duration) => {
                self.lasts(duration);
                self.post(self.find(Target::Consumer(reading))?, Input::StopReading(duration));
            }
            Fault::Drain(node, duration) => self.drain(vec![node % self.disks.len()], duration)?,
            Fault::DrainMachine(machine, duration) => {
                let nodes = (0..self.disks.len()).filter(|&node| machine_of_node(self, node) == machine);
                self.drain(nodes.collect(), duration)?
            }
            Fault::RollingRestart(duration) => {
                for node in 0..self.disks.len().min(12) {
                    let crash = Fault::Crash {
                        target: Target::Node(node),
                        has_power: true,
                        disk: Return::Intact,
                        duration,
                    };
                    self.agenda.after((duration + ms(300)) * node as u32, Event::Fault(crash));
                }
            }
            Fault::Install(target, release, duration) => upgrade::install(self, target, release, duration)?,
            Fault::FinishUpgrade { force } => {
                self.mischief.rollout.is_forced |= force;
                self.send_operator(Duration::ZERO, Errand::FinishUpgrade { force })?
            }
            Fault::Rogue(abuse) => self.start(Seat::Rogue(abuse)),
            Fault::AddNode => {
                self.disks.push(Disk::default());
                self.start(Seat::Node(self.disks.len() - 1));
            }
        }
        self.disks.iter_mut().for_each(Disk::apply_defects);
        Some(())
    }
}
