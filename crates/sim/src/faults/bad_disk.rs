//! Disks that go bad for good. Nothing heals them, so the stream must end without them.

use retune_protocol::Time;
use retune_protocol::node::ReadError;

use crate::world::{Disk, World};

/// Later than any simulation ends.
const NEVER: Time = Time::from_secs(1 << 30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// No write finds room.
    Full,
    /// Most syncs fail.
    FailingSyncs,
    StuckSyncs,
    /// Every read and write fails.
    Dead,
    /// No read or write ends.
    Hung,
    /// Writes succeed, but no read ends.
    StuckReads,
    /// Writes succeed, but every read has a wrong checksum.
    Garbled,
}

impl Defect {
    pub const ALL: [Defect; 7] = {
        use Defect::*;
        [Full, FailingSyncs, StuckSyncs, Dead, Hung, StuckReads, Garbled]
    };

    fn is_readable(self) -> bool {
        matches!(self, Defect::Full | Defect::FailingSyncs | Defect::StuckSyncs)
    }
}

impl Disk {
    /// Puts its defects in force. A passing fault or an emptied folder would otherwise heal them.
    pub(super) fn apply_defects(&mut self) {
        for &defect in &self.defects {
            match defect {
                Defect::Full => self.full_until = NEVER,
                Defect::FailingSyncs => self.failing_until = NEVER,
                Defect::StuckSyncs => self.stuck_until = NEVER,
                Defect::Dead => self.is_dead = true,
                Defect::Hung => (self.stuck_until, self.reads_stuck_until) = (NEVER, NEVER),
                Defect::StuckReads => self.reads_stuck_until = NEVER,
                Defect::Garbled => self.failing_reads = Some((ReadError::Checksum, NEVER)),
            }
            self.image.is_lost |= !defect.is_readable();
        }
    }
}

/// `None` if the disk has the last copy of something that the defect would put out of reach.
pub(super) fn spoil_disk(world: &mut World, node: usize, defect: Defect) -> Option<()> {
    let mut labels = world.disks[node].image.blocks.keys();
    (defect.is_readable() || labels.all(|&label| world.may_destroy(node, label))).then_some(())?;
    let disk = &mut world.disks[node];
    disk.defects.push(defect);
    disk.apply_defects();
    if defect.is_readable() {
        world.mischief.unwritable.insert(node);
    } else {
        disk.image.blocks.keys().for_each(|&label| world.observer.destroyed(label));
        world.mischief.destroyed.insert(node, usize::MAX);
        world.mischief.gone.insert(node);
    }
    world.tally.bad_disks += 1;
    Some(())
}
