//! A checksum of all that the state machines do in a simulation. `cargo xtask same` compares it between commits.
//!
//! Values are hashed as postcard encodes them. That encoding has no names in it, so renaming a type or a field
//! leaves the digest as it was, while reordering fields or variants changes it.

use crc_fast::{CrcAlgorithm, Digest};
use retune_protocol::Link;
use serde::Serialize;

use super::World;
use crate::Scenario;
use crate::process::Pid;

impl Scenario {
    /// Runs the scenario, and returns a checksum of every message, closed link, commit and disk effect in it, each
    /// with its time and its process. A scenario that breaks a promise has a digest too.
    pub fn digest(&self) -> u64 {
        let digest = Some(Digest::new(CrcAlgorithm::Crc64Nvme));
        let mut world = World { digest, ..World::new(self.clone(), false) };
        world.run_catching_panics();
        let has_failed = world.observer.violation.is_some();
        world.add_to_digest(0, "end", &has_failed, &[]);
        world.digest.expect("it was set above").finalize()
    }
}

impl World {
    /// Adds one effect of a process. Only [`Scenario::digest`] pays for this, since encoding everything is slow.
    pub fn add_to_digest(&mut self, pid: Pid, kind: &str, head: &impl Serialize, body: &[u8]) {
        let Some(digest) = &mut self.digest else { return };
        let effect = (self.agenda.now, pid, kind, head, body.len());
        digest.update(&postcard::to_stdvec(&effect).expect("it encodes"));
        digest.update(body);
    }
}

/// A link's kind and number. Links never cross the wire, so they have no encoding of their own.
pub fn encodable(link: Link) -> (u8, u64) {
    match link {
        Link::Controller => (0, 0),
        Link::Node(node) => (1, node.0.into()),
        Link::Caller(number) => (2, number),
        Link::Onward { caller, .. } => (3, caller),
    }
}
