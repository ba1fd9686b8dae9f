//! A rolling upgrade. Every process is of this build, but says that it is of an older or a newer release.
//!
//! The simulator knows which release each really stands for, and so checks what the controller concludes.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_protocol::view::{ClusterVersion, Versions};
use retune_protocol::{Identity, Message};

use super::Target;
use crate::observer::Promise;
use crate::process::{Habit, Pid, Seat};
use crate::world::{Host, World};

/// The version that an upgrade ends with.
pub const NEW_VERSION: ClusterVersion = Versions::OURS.newest;
const NEW: Versions = Versions::new(NEW_VERSION.0 - 1, NEW_VERSION.0);
const OLD: Versions = Versions::new(NEW_VERSION.0 - 2, NEW_VERSION.0 - 1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Release {
    Old,
    New,
}

#[derive(Default)]
pub struct Rollout {
    /// Where the new release is installed. It runs there from the next start on.
    installed: BTreeSet<Seat>,
    old_processes: BTreeSet<Pid>,
    pub is_forced: bool,
}

/// A source's seat is the same, whichever habit it has.
fn place(seat: Seat) -> Seat {
    match seat {
        Seat::Source { run, feed, .. } => Seat::Source { run, feed, habit: Habit::Resumes },
        other => other,
    }
}

/// Call as a process starts.
pub fn choose_release(world: &mut World, pid: Pid, seat: Seat) {
    let rollout = &mut world.mischief.rollout;
    if world.scenario.starts_old && seat != Seat::Operator && !rollout.installed.contains(&place(seat)) {
        rollout.old_processes.insert(pid);
    }
}

fn is_old(world: &World, pid: Pid) -> bool {
    world.mischief.rollout.old_processes.contains(&pid)
}

pub fn identity(world: &World, pid: Pid) -> Identity {
    let versions = if is_old(world, pid) { OLD } else { NEW };
    Identity { versions, ..Identity::new(pid as u64, String::new(), pid as u32) }
}

/// What a real caller's shell sends on each link to a controller, if the scenario has several releases.
pub fn hello(world: &World, caller: Pid) -> Option<Message> {
    world.scenario.starts_old.then(|| Message::Hello(Box::new(identity(world, caller))))
}

/// Installs a release where the target runs, and restarts it if it is running.
pub(super) fn install(world: &mut World, target: Target, release: Release, duration: Duration) -> Option<()> {
    let pid = world.find(target);
    let seat = match target {
        Target::Node(node) => Seat::Node(node % world.disks.len()),
        Target::Controller(index) => Seat::Controller(index % world.scenario.controllers),
        _ => place(world.processes[pid?].seat),
    };
    let rollout = &mut world.mischief.rollout;
    match release {
        Release::New => _ = rollout.installed.insert(seat),
        Release::Old => _ = rollout.installed.remove(&seat),
    }
    world.restart(pid?, true, duration);
    Some(())
}

/// A process ends because it does not speak the cluster's version. Its successor is of the new release.
pub fn shut_out(world: &mut World, pid: Pid) {
    let seat = world.processes[pid].seat;
    if !is_old(world, pid) || *world.control.records.view.cluster_version != NEW_VERSION {
        world
            .observer
            .violate(Promise::OneVersion, format!("{seat:?} was refused, but speaks the committed version"));
    }
    world.tally.shut_out += 1;
    world.mischief.rollout.installed.insert(place(seat));
}

/// Call when the new version has been committed.
pub fn check_finished(world: &mut World) {
    world.tally.upgrades += 1;
    let Rollout { old_processes, is_forced, .. } = &world.mischief.rollout;
    // A simulated standby has no link to the leader, so it finds out only when it is elected.
    let is_in_the_way = |&&pid: &&Pid| {
        let process = &world.processes[pid];
        process.is_alive && !is_forced && !matches!(process.host, Host::Controller(_))
    };
    if let Some(&pid) = old_processes.iter().find(is_in_the_way) {
        let what =
            format!("the upgrade was finished while {:?} ran the old release", world.processes[pid].seat);
        world.observer.violate(Promise::OneVersion, what);
    }
}

/// Call with the cluster version in a process's view, after each of its turns.
pub fn check_spoken(world: &mut World, pid: Pid, version: ClusterVersion) {
    if version == NEW_VERSION && is_old(world, pid) {
        let what = format!("{:?} works under a version that it does not speak", world.processes[pid].seat);
        world.observer.violate(Promise::OneVersion, what);
    }
}
