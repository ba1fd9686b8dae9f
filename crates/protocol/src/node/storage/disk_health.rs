//! Judges a node's own disk, from how its reads and writes end.
//!
//! A failed write or probe begins a *spell* of trouble, during which the disk is probed again and again. The spell
//! ends with a good probe some seconds after the last failure. If it lasts, or if the disk ends no request for as
//! long, the disk has *failed*, and the controller takes the node out of service until the spell is over.
//!
//! A failed read only calls for a probe, since one rotten block does not make a bad disk.
//!
//! A node with several drives is as well as the worst of them. The shell watches each, and says which that is.

use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::node::{Ailment, DriveFault};
use crate::settings::DISK_TIMEOUT;
use crate::wire::report::DiskCondition;

/// A disk in trouble is given no snapshots, so a used-up allowance might otherwise never show that it has room again.
const FAILURE_MEMORY: Duration = ms(5000);
/// A disk has failed once its trouble has lasted this long. A busy one ends a request far more often.
pub const FAILED_AFTER: Duration = ms(7000);
const PROBE_INTERVAL: Duration = ms(250);
/// A spell ends this long after its last failure. That is longer than a node waits to try a table's chunk again.
const MIN_PROBATION: Duration = ms(3000);
/// The time doubles up to this for a disk that fails again soon after it has recovered.
const MAX_PROBATION: Duration = ms(120_000);
const RELAPSE_WITHIN: Duration = ms(600_000);

/// All its times are on `clock`.
#[derive(Default)]
pub(in crate::node) struct DiskHealth {
    pub written_bytes: u64,
    /// It stands still while the process does, since a pause or a starved machine is not the disk's fault.
    clock: Time,
    last_tick: Option<Time>,
    /// Why the last write failed, and when.
    write_error: Option<(String, Time)>,
    has_read_failed: bool,
    is_file_deleted: bool,
    worst_drive: Option<DriveFault>,
    /// Since when requests of each kind have been under way, and none has ended. A probe counts as a write.
    writing_since: Option<Time>,
    reading_since: Option<Time>,
    spell: Option<Spell>,
    probe: Probe,
    /// When the last failed disk recovered, and how long its probation was.
    recovered: Option<(Time, Duration)>,
}

struct Spell {
    began: Time,
    last_failure: Time,
    why: String,
    /// Of the largest write that failed. A nearly full file system would pass a smaller probe.
    bytes: usize,
    /// Whether a probe has passed since the last failure.
    is_passing: bool,
}

#[derive(Default)]
struct Probe {
    is_wanted: bool,
    is_running: bool,
    next: Time,
}

impl Spell {
    fn has_lasted(&self) -> bool {
        self.last_failure >= self.began + FAILED_AFTER
    }
}

impl DiskHealth {
    /// `lull` is how long the process has just been held up. Returns the size of a probe to start, if one is due.
    pub fn tick(&mut self, now: Time, lull: Duration) -> Option<usize> {
        self.clock += now.saturating_sub(self.last_tick.replace(now).unwrap_or(now) + lull);
        if let Some((since, why)) = self.hang(FAILED_AFTER) {
            self.fail(since, why, 0);
        }
        if let Some(why) = self.unreadable_drive() {
            self.fail(self.clock, why, 0);
        }
        let is_wanted = self.probe.is_wanted || self.spell.is_some();
        if !is_wanted || self.probe.is_running || self.clock < self.probe.next {
            return None;
        }
        (self.probe.is_wanted, self.probe.is_running) = (false, true);
        Some(self.spell.as_ref().map_or(0, |spell| spell.bytes))
    }

    /// Says which kinds of request are under way.
    pub fn await_requests(&mut self, is_writing: bool, is_reading: bool) {
        let since = |old: Option<Time>, is_busy: bool| is_busy.then(|| old.unwrap_or(self.clock));
        self.writing_since = since(self.writing_since, is_writing || self.probe.is_running);
        self.reading_since = since(self.reading_since, is_reading);
    }

    pub fn wrote(&mut self) {
        (self.write_error, self.writing_since) = (None, None);
    }

    /// A write found no room in the allowance. That is how a deep backlog ends, and no fault of the disk.
    pub fn found_no_room(&mut self, why: String) {
        (self.write_error, self.writing_since) = (Some((why, self.clock)), None);
    }

    pub fn write_failed(&mut self, why: String, bytes: usize) {
        self.found_no_room(why.clone());
        self.fail(self.clock, why, bytes);
    }

    pub fn read_ended(&mut self, is_good: bool) {
        (self.has_read_failed, self.reading_since) = (!is_good, None);
    }

    /// Has the disk probed, because a block that was thought sound could not be read.
    pub fn suspect(&mut self) {
        self.probe.is_wanted = true;
    }

    pub fn probed(&mut self, outcome: Result<(), String>) {
        (self.probe.is_running, self.probe.next) = (false, self.clock + PROBE_INTERVAL);
        self.writing_since = None;
        if let Some(why) = outcome.err().or(self.unreadable_drive()) {
            return self.fail(self.clock, why, 0);
        }
        let (None, Some(spell)) = (self.hang(DISK_TIMEOUT), &mut self.spell) else { return };
        spell.is_passing = true;
        let probation = match self.recovered {
            Some((when, last)) if spell.has_lasted() && spell.began < when + RELAPSE_WITHIN => {
                MAX_PROBATION.min(2 * last)
            }
            _ => MIN_PROBATION,
        };
        if self.clock >= spell.last_failure + probation {
            if spell.has_lasted() {
                self.recovered = Some((self.clock, probation));
            }
            self.spell = None;
        }
    }

    pub fn condition(&self) -> DiskCondition {
        let is_readable = !self.is_out_of_reach();
        match &self.spell {
            Some(spell) if spell.has_lasted() && spell.is_passing => DiskCondition::OnProbation,
            Some(spell) if spell.has_lasted() => {
                DiskCondition::Failed { is_readable, lasted: spell.last_failure - spell.began }
            }
            None if self.hang(DISK_TIMEOUT).is_none() => DiskCondition::Sound,
            _ => DiskCondition::Suspect,
        }
    }

    /// Whether the disk itself is to blame for reads that fail, so that more of them would show nothing.
    pub fn fails_to_read(&self) -> bool {
        self.has_read_failed && self.spell.is_some()
    }

    /// Whether reads hang, or fail on a disk that passes no probe.
    fn is_out_of_reach(&self) -> bool {
        let fails_probes = self.spell.as_ref().is_some_and(|spell| !spell.is_passing);
        (self.has_read_failed && fails_probes)
            || self.read_wait() > DISK_TIMEOUT
            || self.unreadable_drive().is_some()
    }

    pub fn drives_checked(&mut self, worst: Option<DriveFault>) {
        self.worst_drive = worst;
    }

    /// The words for it, if there is one.
    fn unreadable_drive(&self) -> Option<String> {
        match &self.worst_drive {
            Some(DriveFault { ailment: Ailment::Unreadable(why), dir }) => Some(format!("{dir}: {why}")),
            _ => None,
        }
    }

    /// The longest that the node, or any one of its drives, has ended no read.
    fn read_wait(&self) -> Duration {
        match self.worst_drive {
            Some(DriveFault { ailment: Ailment::Reading(wait), .. }) => {
                wait.max(self.waited(self.reading_since))
            }
            _ => self.waited(self.reading_since),
        }
    }

    pub fn file_checked(&mut self, is_deleted: bool) {
        self.is_file_deleted = is_deleted;
    }

    /// Whether its blocks are copies to rely on: they can be read, and would outlast the process.
    pub fn holds_copies(&self) -> bool {
        !self.is_out_of_reach() && !self.is_file_deleted
    }

    /// What is wrong, in words.
    pub fn trouble(&self) -> Option<String> {
        let failed = self.spell.as_ref().filter(|spell| spell.has_lasted() || self.has_read_failed);
        let refused = self.write_error.clone().filter(|&(_, when)| self.clock < when + FAILURE_MEMORY);
        let hung = self.hang(DISK_TIMEOUT).map(|(_, why)| why);
        let why = self.unreadable_drive().or(refused.map(|(why, _)| why));
        let why = why.or(hung).or(failed.map(|spell| spell.why.clone()))?;
        Some(match &self.worst_drive {
            Some(DriveFault { ailment: Ailment::Cramped, dir }) => {
                format!("{why} (the file system of {dir} has less room than its --disk)")
            }
            _ => why,
        })
    }

    fn waited(&self, since: Option<Time>) -> Duration {
        since.map_or(Duration::ZERO, |since| self.clock - since)
    }

    /// Since when no request of some kind has ended, if that is longer than `timeout`, and the words for it.
    fn hang(&self, timeout: Duration) -> Option<(Time, String)> {
        let kinds = [(self.waited(self.writing_since), "write"), (self.read_wait(), "read")];
        let (wait, kind) = kinds.into_iter().find(|&(wait, _)| wait > timeout)?;
        let drive = match &self.worst_drive {
            Some(DriveFault { ailment: Ailment::Writing(_) | Ailment::Reading(_), dir }) => {
                format!("{dir}: ")
            }
            _ => String::new(),
        };
        Some((
            self.clock.saturating_sub(wait),
            format!("{drive}no {kind} has ended for {} s", wait.as_secs()),
        ))
    }

    fn fail(&mut self, since: Time, why: String, bytes: usize) {
        let (began, largest) =
            self.spell.as_ref().map_or((since, 0), |old| (old.began.min(since), old.bytes));
        self.spell = Some(Spell {
            began,
            last_failure: self.clock,
            why,
            bytes: bytes.max(largest),
            is_passing: false,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Rig {
        disk: DiskHealth,
        now: Time,
    }

    impl Rig {
        /// Lets time pass. A probe passes if it is no larger than `room`.
        fn run(&mut self, milliseconds: u64, room: Option<usize>) {
            for _ in 0..=milliseconds / 50 {
                if let Some(bytes) = self.disk.tick(self.now, Duration::ZERO) {
                    self.disk.probed(if Some(bytes) <= room { Ok(()) } else { Err("no".into()) });
                }
                self.now += ms(50);
            }
            self.now -= ms(50);
        }

        fn has_failed(&self) -> bool {
            matches!(self.disk.condition(), DiskCondition::Failed { .. })
        }
    }

    const SOUND: Option<usize> = Some(usize::MAX);

    #[test]
    fn a_disk_that_hangs_is_in_trouble_and_a_slow_or_idle_one_is_not() {
        let mut rig = Rig::default();
        for _ in 0..10 {
            rig.disk.await_requests(true, false);
            rig.run(1000, SOUND);
            assert_eq!(rig.disk.trouble(), None);
            rig.disk.wrote();
        }
        rig.run(50_000, SOUND);
        assert_eq!(rig.disk.trouble(), None);
        for _ in 0..4 {
            rig.disk.await_requests(true, false);
            rig.run(1000, SOUND);
        }
        assert_eq!(rig.disk.trouble().as_deref(), Some("no write has ended for 4 s"));
        rig.disk.wrote();
        assert_eq!(rig.disk.trouble(), None);
    }

    #[test]
    fn a_very_slow_disk_a_paused_process_and_a_used_allowance_are_no_failure() {
        let mut rig = Rig::default();
        for _ in 0..10 {
            rig.disk.await_requests(true, true);
            rig.run(6000, SOUND);
            rig.now += ms(60_000);
            rig.disk.tick(rig.now, ms(60_000));
            assert!(!rig.has_failed());
            rig.disk.found_no_room("full".into());
            rig.disk.read_ended(true);
        }
    }

    #[test]
    fn a_read_that_hangs_fails_the_disk_although_probes_pass() {
        let mut rig = Rig::default();
        rig.disk.await_requests(false, true);
        rig.run(60_000, SOUND);
        assert!(matches!(rig.disk.condition(), DiskCondition::Failed { is_readable: false, .. }));
        rig.disk.read_ended(true);
        rig.run(3500, SOUND);
        assert_eq!(rig.disk.condition(), DiskCondition::Sound);
    }

    #[test]
    fn good_reads_and_probes_do_not_hide_a_bad_drive() {
        for ailment in [Ailment::Reading(ms(8000)), Ailment::Unreadable("no".into())] {
            let mut rig = Rig::default();
            rig.run(10_000, SOUND);
            rig.disk.drives_checked(Some(DriveFault { ailment, dir: "/b".into() }));
            for _ in 0..8 {
                rig.disk.read_ended(true);
                assert!(!rig.disk.holds_copies() && rig.disk.trouble().unwrap().starts_with("/b: no"));
                rig.run(1000, SOUND);
            }
            assert!(matches!(rig.disk.condition(), DiskCondition::Failed { is_readable: false, .. }));
            rig.disk.drives_checked(None);
            rig.run(3500, SOUND);
            assert!(rig.disk.holds_copies() && rig.disk.condition() == DiskCondition::Sound);
        }
    }

    #[test]
    fn rotten_blocks_fail_a_disk_only_if_probes_fail_too() {
        for room in [SOUND, None] {
            let mut rig = Rig::default();
            for _ in 0..8 {
                rig.disk.read_ended(false);
                rig.disk.suspect();
                rig.run(1000, room);
            }
            assert_eq!(rig.has_failed(), room.is_none());
        }
    }

    #[test]
    fn a_full_disk_returns_once_it_has_room_for_what_failed_and_later_each_time() {
        let mut rig = Rig::default();
        for probation in [3000, 6000, 12_000] {
            rig.disk.write_failed("full".into(), 1000);
            rig.run(6000, Some(999));
            assert_eq!(rig.disk.condition(), DiskCondition::Suspect);
            rig.run(20_000, Some(999));
            assert!(matches!(rig.disk.condition(), DiskCondition::Failed { is_readable: true, .. }));
            rig.run(probation - 500, Some(1000));
            assert_eq!(rig.disk.condition(), DiskCondition::OnProbation);
            rig.run(1000, Some(1000));
            assert_eq!(rig.disk.condition(), DiskCondition::Sound);
        }
    }
}
