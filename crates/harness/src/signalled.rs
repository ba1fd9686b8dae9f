//! Stops and continues nodes that somebody else started.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::disturbance::Brakes;
use crate::who::{Role, Who};

pub struct SignalledNodes(BTreeMap<Who, Node>);

struct Node {
    /// Unlike its id, this cannot come to mean another process once the node has died.
    process: OwnedFd,
    holds: Cell<usize>,
}

impl SignalledNodes {
    pub fn among(processes: &[(Who, u32)]) -> Result<SignalledNodes> {
        let nodes = processes.iter().filter(|(who, _)| who.role == Role::Node).map(|&(who, pid)| {
            let id = i32::try_from(pid).ok().and_then(Pid::from_raw);
            let process = id.and_then(|id| pidfd_open(id, PidfdFlags::empty()).ok());
            let process = process.with_context(|| format!("cannot reach {who}, as process {pid}"))?;
            Ok((who, Node { process, holds: Cell::new(0) }))
        });
        nodes.collect::<Result<_>>().map(SignalledNodes)
    }
}

impl Brakes for SignalledNodes {
    fn has(&self, node: Who) -> bool {
        self.0.contains_key(&node)
    }

    fn throttle(&self, _: Who, _: f64) -> Result<bool> {
        Ok(false)
    }

    fn hold(&self, node: Who) {
        self.0[&node].change_holds(|holds| holds + 1);
    }

    fn release(&self, node: Who) {
        self.0[&node].change_holds(|holds| holds - 1);
    }
}

impl Node {
    fn change_holds(&self, change: fn(usize) -> usize) {
        self.holds.update(change);
        // A fault may have killed it.
        _ = pidfd_send_signal(&self.process, if self.holds.get() > 0 { Signal::STOP } else { Signal::CONT });
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if self.holds.get() > 0 {
            self.change_holds(|_| 0);
        }
    }
}
