//! Machines, which nodes and clients share, and which fail as a whole. A node reports its machine as its host.

use std::time::Duration;

use retune_protocol::block::Key;

use super::{Fault, Return, Target};
use crate::Scenario;
use crate::chance::{Chance, ms};
use crate::observer::Promise;
use crate::process::{Habit, Pid, Seat};
use crate::world::{Event, Side, World};

/// The random streams for these faults, and for the machines of clients.
const FAULT_STREAM: u64 = 30;
const CLIENT_STREAM: u64 = 31;

/// How a machine fails. Its disks keep what was synced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outage {
    /// Its processes die, and their connections are closed.
    Crash,
    /// Its processes die, and nobody is told.
    PowerLoss,
    /// Its processes go on, and reach only each other.
    CutOff,
}

impl Scenario {
    /// Puts several nodes on each machine, and has machines fail beside the faults that it has, which must be some.
    pub fn with_machine_faults(mut self) -> Scenario {
        let chance = &mut Chance::new(self.seed, FAULT_STREAM);
        self.neighbours = chance.within(2..=(self.nodes / 2).max(2));
        for _ in 0..chance.within(1..=3) {
            let (when, node) = (chance.pick(&self.faults).0, chance.within(0..self.nodes));
            let loss = Fault::LoseMachine {
                of: chance.pick(&[Target::Source(node), Target::Source(node), Target::Node(node)]),
                outage: chance.pick(&[Outage::Crash, Outage::PowerLoss, Outage::CutOff]),
                duration: Some(chance.millis(200..10_000)),
            };
            let moving = Fault::MoveNode { node, machine: chance.within(0..self.machines()) };
            self.faults.push((when, if chance.odds(0.2) { moving } else { loss }));
        }
        self
    }

    fn machines(&self) -> usize {
        self.nodes.div_ceil(self.neighbours)
    }
}

pub(crate) fn machine_of_node(world: &World, node: usize) -> usize {
    world.mischief.moved.get(&node).copied().unwrap_or(node / world.scenario.neighbours)
}

pub(crate) fn machine_of_client(world: &World, pid: Pid) -> usize {
    let stream = CLIENT_STREAM + ((pid as u64) << 32);
    Chance::new(world.scenario.seed, stream).within(0..world.scenario.machines())
}

/// Controllers, fillers, rogues and the operator have machines of their own.
pub(crate) fn machine_of(world: &World, pid: Pid) -> Option<usize> {
    match world.processes[pid].seat {
        Seat::Node(node) => Some(machine_of_node(world, node)),
        Seat::Source { .. } | Seat::Consumer { .. } => Some(machine_of_client(world, pid)),
        _ => None,
    }
}

/// A standby elsewhere takes over from each of the machine's sources at once, and sends other bytes.
pub(super) fn lose_machine(
    world: &mut World,
    of: Target,
    outage: Outage,
    duration: Option<Duration>,
) -> Option<()> {
    let machine = machine_of(world, world.find(of)?)?;
    let is_on_it = |&pid: &Pid| world.processes[pid].is_alive && machine_of(world, pid) == Some(machine);
    let pids = Vec::from_iter((0..world.processes.len()).filter(is_on_it));
    check_spread(world);
    world.tally.machines_lost += 1;
    if outage == Outage::CutOff {
        let mask = pids.iter().fold(0, |mask, &pid| mask | world.processes[pid].host.mask());
        let duration = duration.expect("a cut must heal, or the machine's consumers could never finish");
        world.cut_both_ways(Side::Half(mask, true), Side::Half(mask, false), None, duration);
    } else {
        pids.iter().for_each(|&pid| world.kill(pid, outage == Outage::Crash));
    }
    let back = duration.map(|duration| world.lasts(duration));
    for pid in pids {
        match (world.processes[pid].seat, back) {
            (Seat::Source { run, feed, .. }, _) => {
                world.start(Seat::Source { run, feed, habit: Habit::Contradicts })
            }
            _ if outage == Outage::CutOff => {}
            (seat @ Seat::Node(_), Some(back)) => world.agenda.at(back, Event::Start(seat)),
            (Seat::Node(_), None) => {}
            (seat, _) => world.start(seat),
        }
    }
    Some(())
}

pub(super) fn move_node(world: &mut World, node: usize, machine: usize) {
    world.mischief.moved.insert(node, machine);
    world.crash_node(node, true, Return::Intact, ms(100));
}

/// If the control store says that a host can be spared, no acknowledged block may have been synced only there.
pub(crate) fn check_spread(world: &mut World) {
    let view = &world.control.records.view;
    let labels = world.disks.iter().flat_map(|disk| disk.image.blocks.keys());
    let mut kept = labels.filter(|label| {
        view.run_id() == Some(label.run)
            && matches!(label.key, Key::Input { frame, .. } if frame >= view.marks.first_frame)
    });
    let stranded = kept.find(|&&label| {
        let holders = world.observer.holders_if_needed(label);
        let numbers = holders.iter().filter_map(|node| view.roster.find(&format!("n{node}")));
        holders.len() >= 2 && view.can_spare(numbers)
    });
    if let Some(label) = stranded {
        let what = format!("{:?} has been on one host only, which the view says can be spared", label.key);
        world.observer.violate(Promise::TwoCopies, what);
    }
}
