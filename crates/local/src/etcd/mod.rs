//! Decides which member of etcd may not vote on the strength of its disk, and has it rejoin as a learner.
//!
//! A disk that was put back from a copy looks like that of a member that was merely down. So every member that is
//! down and whose log is behind another's rejoins, unless the majority needs it. Of three, that is at most one:
//! the member with the oldest log. The other two have all that was committed, if only one disk has gone back.

mod guard;
mod reports;
mod wal;

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use retune_controller::store::{EtcdAccess, EtcdMembers, set_aside_in};

pub use self::guard::Guard;
use self::wal::LogEnd;
use crate::{Error, Lineup, Process, Result, Role, at};

/// A member keeps so many commits in memory, and 5,000 more. By default it is 100,000, and each may have 100 kB.
pub(crate) const SNAPSHOT_COUNT: u32 = 1000;
/// How long a learner may take to catch up.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The return of one member. A marker file lasts as long as that does, so the next `up` knows if it was cut short.
pub struct Rejoin {
    members: EtcdMembers,
    process: Process,
    peer_url: String,
}

impl Rejoin {
    pub fn new(lineup: &Lineup, member: usize) -> Result<Rejoin> {
        let members = EtcdMembers::new(EtcdAccess { members: lineup.etcd_urls(), tls: None });
        Ok(Rejoin {
            members: members.map_err(|error| Error::Etcd(error.into()))?,
            process: lineup.processes().swap_remove(member),
            peer_url: lineup.etcd_peer_url(member),
        })
    }

    /// Makes the member, which must be stopped, a learner. It can then be started with `--initial-cluster-state existing`.
    pub async fn readmit(&mut self) -> Result<()> {
        let marker = marker(&self.process);
        File::create(&marker).and_then(|file| file.sync_all()).map_err(at(&marker))?;
        Ok(self.members.readmit(&self.peer_url, &self.process.dir).await?)
    }

    /// Gives the member its vote back once it has caught up, and calls `keep_running` meanwhile.
    pub async fn promote(&mut self, mut keep_running: impl FnMut() -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + PROMOTION_TIMEOUT;
        let on_refusal = async |_: &mut EtcdMembers, refusal| {
            if Instant::now() < deadline { keep_running() } else { Err(Error::from(refusal)) }
        };
        self.members.promote(&self.peer_url, on_refusal).await?;
        let (marker, _) = (marker(&self.process), fs::remove_dir_all(set_aside_in(&self.process.dir)));
        fs::remove_file(&marker).map_err(at(&marker))
    }
}

/// Beside the member's folder, since that may be lost.
fn marker(member: &Process) -> PathBuf {
    member.dir.with_extension("rejoining")
}

/// The member that must rejoin, if any. Members come first among the processes.
pub(crate) fn must_rejoin(
    processes: &[Process],
    is_running: impl Fn(usize) -> bool,
) -> Result<Option<usize>> {
    let members: Vec<_> = processes.iter().filter(|process| process.role == Role::Etcd).collect();
    if let Some(unfinished) = members.iter().position(|member| marker(member).exists()) {
        // It may have been promoted, and hold a commit whose other holder has gone back to an old disk.
        let own = LogEnd::read(&members[unfinished].dir);
        let mut others = (0..members.len()).filter(|&member| member != unfinished);
        if !others.clone().all(&is_running) && others.all(|member| LogEnd::read(&members[member].dir) < own) {
            let member = members[unfinished];
            return Err(Error::LearnerAhead { name: member.name.clone(), marker: marker(member) });
        }
        return Ok(Some(unfinished));
    }
    if (0..members.len()).all(&is_running) {
        return Ok(None);
    }
    choose(&members.iter().map(|member| LogEnd::read(&member.dir)).collect::<Vec<_>>(), is_running)
}

fn choose(logs: &[LogEnd], is_running: impl Fn(usize) -> bool) -> Result<Option<usize>> {
    let Some(newest) = logs.iter().max().filter(|log| log.has_seen_a_leader()) else { return Ok(None) };
    let behind = (0..logs.len()).filter(|&member| !is_running(member) && logs[member] < *newest);
    match behind.clone().filter(|&member| logs[member] == LogEnd::default()).count() {
        0 | 1 => Ok(behind.min_by_key(|&member| logs[member])),
        _ => Err(Error::EtcdLost),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(logs: [(u64, u64); 3], running: &[usize]) -> Result<Option<usize>> {
        choose(&logs.map(|(term, index)| LogEnd { term, index }), |member| running.contains(&member))
    }

    #[test]
    fn the_stopped_member_with_the_oldest_log_rejoins() {
        assert_eq!(chosen([(2, 90), (2, 50), (2, 89)], &[0, 2]).unwrap(), Some(1));
        assert_eq!(chosen([(2, 90), (2, 50), (2, 89)], &[0, 1]).unwrap(), Some(2));
        assert_eq!(chosen([(3, 80), (3, 81), (2, 99)], &[]).unwrap(), Some(2));
        assert_eq!(chosen([(0, 0), (2, 9), (2, 9)], &[]).unwrap(), Some(0));
    }

    #[test]
    fn members_that_have_missed_nothing_just_start() {
        assert_eq!(chosen([(2, 90); 3], &[]).unwrap(), None);
        assert_eq!(chosen([(0, 0); 3], &[]).unwrap(), None);
        assert_eq!(chosen([(1, 3), (0, 0), (0, 0)], &[0]).unwrap(), None);
    }

    #[test]
    fn two_empty_members_may_not_outvote_the_third() {
        assert!(matches!(chosen([(0, 0), (2, 90), (0, 0)], &[1]), Err(Error::EtcdLost)));
    }
}
