//! What the guards of etcd's members tell each other while there is no majority, and who may start on the strength of it.

use serde::{Deserialize, Serialize};

use super::choose;
use super::wal::LogEnd;

/// What a guard tells whoever calls it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Report {
    pub name: String,
    pub log: LogEnd,
    pub is_running: bool,
    pub is_rejoining: bool,
}

/// Of three members one is rejoining, one is empty, and the third has the newest log. So that one has every commit,
/// unless its disk has gone back too, which only a person can know.
///
/// No majority can form without the empty one, and its members cannot be changed without a majority. So the learner
/// stops, in case it has just been promoted, and on that person's word the empty one starts under its old identity.
/// Only the third can then be elected, and it commits nothing until the empty one has its whole log.
/// (`--force-new-cluster` would drop the commits that the third has stored but not yet heard to be commits.)
///
/// If two are empty, the second counts as the learner, and rejoins once there is a majority. The third may then lack
/// the last commits. Nodes refuse a controller that has gone back on one which they have seen.
#[derive(Clone, Copy)]
pub(super) struct Impasse<'a> {
    pub learner: &'a Report,
    pub empty: &'a Report,
}

impl Impasse<'_> {
    pub fn among(reports: &[Report]) -> Option<Impasse<'_>> {
        let last_empty = || reports.iter().rfind(|it| it.log == LogEnd::default());
        let learner = reports.iter().find(|it| it.is_rejoining).or_else(last_empty)?;
        let mut voters =
            Vec::from_iter(reports.iter().filter(|it| !it.is_rejoining && it.name != learner.name));
        voters.sort_by_key(|it| it.log);
        let [empty, third] = voters[..] else { return None };
        let has_all = third.log.has_seen_a_leader() && third.log >= learner.log;
        (reports.len() == 3 && empty.log == LogEnd::default() && has_all)
            .then_some(Impasse { learner, empty })
    }
}

/// A rejoining member whose log is newer than every voter's. It may have died between its promotion and the removal of
/// its marker, with a commit whose other holder has gone back to an old disk.
pub(super) fn learner_ahead(reports: &[Report]) -> Option<&Report> {
    let newest = reports.iter().filter(|it| !it.is_rejoining).map(|it| it.log).max()?;
    reports.iter().find(|it| it.log > newest)
}

/// Whether the stopped member of this name, one of three, can give up its vote without putting a commit at risk.
///
/// That is so if another runs whose log is at least as new as the rest. Once ours counts as rejoining, no majority can
/// form without that one, so no older log can win, even if the oldest disk has gone back. A member stops before it
/// asks, and goes by one that runs, so two never give way to each other.
pub(super) fn may_give_way(reports: &[Report], name: &str) -> bool {
    let running = Vec::from_iter(reports.iter().filter(|it| it.is_running));
    let [other] = running[..] else { return false };
    reports.len() == 3
        && other.name != name
        && reports.iter().all(|it| !it.is_rejoining && it.log.has_seen_a_leader() && it.log <= other.log)
        && reports.iter().any(|it| it.name != name && must_wait(reports, &it.name))
}

/// Whether the member of this name must leave it to the others to form a majority.
pub(super) fn must_wait(reports: &[Report], name: &str) -> bool {
    let own = reports.iter().find(|report| report.name == name).expect("it is one of the members");
    let is_empty = own.log == LogEnd::default() && reports.iter().any(|it| it.log.has_seen_a_leader());
    if own.is_rejoining || is_empty {
        return true;
    }
    // A learner has no vote, so every other member is needed for a majority, and the newest log wins.
    if reports.iter().any(|report| report.is_rejoining) && learner_ahead(reports).is_none() {
        return false;
    }
    // The oldest waits even if another's etcd has failed: that one may start next time, and the two outvote the newest.
    let logs: Vec<LogEnd> = reports.iter().map(|report| report.log).collect();
    let oldest = choose(&logs, |member| reports[member].is_running);
    oldest.is_ok_and(|oldest| oldest.is_some_and(|member| reports[member].name == name))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(member: usize, index: u64, is_rejoining: bool) -> Report {
        Report {
            name: member.to_string(),
            log: LogEnd { term: index.min(2), index },
            is_running: false,
            is_rejoining,
        }
    }

    /// Which of three stopped members wait, given where their logs end.
    fn waiting(indices: [u64; 3], rejoining: Option<usize>) -> [bool; 3] {
        let report = |member: usize| report(member, indices[member], rejoining == Some(member));
        [0, 1, 2].map(|member| must_wait(&[0, 1, 2].map(report), &member.to_string()))
    }

    #[test]
    fn a_majority_starts_and_it_has_the_newest_log() {
        assert_eq!(waiting([90, 50, 40], None), [false, false, true]);
        assert_eq!(waiting([90, 50, 50], None), [false, true, false]);
        assert_eq!(waiting([90, 90, 90], None), [false; 3]);
        assert_eq!(waiting([0, 0, 0], None), [false; 3]);
        assert_eq!(waiting([90, 50, 90], Some(2)), [false, false, true]);
        assert_eq!(waiting([60, 50, 90], Some(2)), [false, true, true]);
    }

    #[test]
    fn a_failing_member_gives_way_only_to_a_running_one_that_has_its_whole_log() {
        let gives_way = |indices: [u64; 3], running: &[usize]| {
            let report =
                |it: usize| Report { is_running: running.contains(&it), ..report(it, indices[it], false) };
            may_give_way(&[0, 1, 2].map(report), "0")
        };
        assert!(gives_way([90, 90, 50], &[1]) && gives_way([80, 90, 50], &[1]));
        assert!(!gives_way([91, 90, 50], &[1]), "the oldest may have lost the other copy of a commit");
        assert!(!gives_way([90, 90, 50], &[]), "the other may fail too");
        assert!(!gives_way([90, 90, 0], &[1]), "an empty member cannot take its place");
        assert!(!gives_way([90, 90, 90], &[1]), "nobody waits for it");
    }

    #[test]
    fn empty_members_never_outvote_one_that_has_a_log() {
        assert_eq!(waiting([90, 0, 0], None), [false, true, true]);
    }

    #[test]
    fn an_empty_member_votes_only_if_the_one_other_voter_has_the_newest_log() {
        let is_impasse = |indices: &[u64], rejoining: &[usize]| {
            let reports =
                (0..indices.len()).map(|member| report(member, indices[member], rejoining.contains(&member)));
            Impasse::among(&Vec::from_iter(reports)).is_some()
        };
        assert!(is_impasse(&[0, 0, 90], &[1]));
        assert!(is_impasse(&[90, 90, 0], &[1]));
        assert!(!is_impasse(&[0, 91, 90], &[1]), "it may have been promoted, and hold a commit");
        assert!(is_impasse(&[0, 0, 90], &[]), "two disks are lost");
        assert!(!is_impasse(&[0, 50, 90], &[]), "two can form a majority");
        assert!(!is_impasse(&[0, 0, 0], &[]), "the members are new");
        assert!(!is_impasse(&[0, 0, 0], &[1]));
        assert!(!is_impasse(&[50, 0, 90], &[1]));
        assert!(!is_impasse(&[0, 0, 90, 90, 90], &[1]));
    }
}
