//! Disks that go bad for good. Nothing heals them, so the stream must end without them.

use retune_protocol::Time;
use retune_protocol::node::ReadError;

use crate::world::World;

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
}

impl World {
    /// `None` if the disk has the last copy of something that the defect would put out of reach.
    pub(super) fn spoil_disk(&mut self, node: usize, defect: Defect) -> Option<()> {
        let is_readable = matches!(defect, Defect::Full | Defect::FailingSyncs | Defect::StuckSyncs);
        let mut labels = self.disks[node].image.blocks.keys();
        (is_readable || labels.all(|&label| self.may_destroy(node, label))).then_some(())?;
        let disk = &mut self.disks[node];
        match defect {
            Defect::Full => disk.full_until = NEVER,
            Defect::FailingSyncs => disk.failing_until = NEVER,
            Defect::StuckSyncs => disk.stuck_until = NEVER,
            Defect::Dead => disk.is_dead = true,
            Defect::Hung => (disk.stuck_until, disk.reads_stuck_until) = (NEVER, NEVER),
            Defect::StuckReads => disk.reads_stuck_until = NEVER,
            Defect::Garbled => disk.failing_reads = Some((ReadError::Checksum, NEVER)),
        }
        if !is_readable {
            disk.image.is_lost = true;
            disk.image.blocks.keys().for_each(|&label| self.observer.destroyed(label));
            self.mischief.destroyed.insert(node, usize::MAX);
            self.mischief.gone.insert(node);
        } else {
            self.mischief.unwritable.insert(node);
        }
        self.tally.bad_disks += 1;
        Some(())
    }
}
