//! The nodes that keep one incarnation of a source to one content, if the source is no member and so may be hostile.
//!
//! Any two nodes can acknowledge a block, and the rest hear nothing of it. So a node takes a block only with the votes
//! of a quorum of a *jury*. Any two quorums share a juror, which votes for one content of each frame.
//!
//! A juror that has restarted never votes again, so nothing relies on a disk. Nor does anybody take its seat.
//! A source that is short of jurors begins a new incarnation. Its recovery scan is the handover, since it must repeat all that stands.

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use super::Roster;
use crate::model::block::SourceId;

/// So many, that a large cluster can lose two nodes at once.
pub const MAX_JURORS: usize = 5;
/// Fewer can spare nobody.
const MIN_JURORS: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Jury {
    /// Each juror, and whether the process that was appointed still has its seat.
    seats: Vec<(NodeId, bool)>,
    /// It breaks a tie, so any half that it is in is a quorum. It is named only once half are gone, and never changes.
    chair: Option<NodeId>,
}

/// What a jury can still lose and go on, with what matters most first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Resilience {
    has_quorum: bool,
    spares_a_node: bool,
    /// If need be, once a controller has named a chair.
    spares_a_host: bool,
    spares_a_host_at_once: bool,
}

impl Jury {
    /// Takes nodes in service first, and from as many hosts as it can. Each source begins with other nodes.
    pub(crate) fn appoint(roster: &Roster, source: SourceId) -> Jury {
        let mut nodes = Vec::from_iter(roster.alive());
        let first = source * MAX_JURORS % nodes.len().max(1);
        nodes.rotate_left(first);
        roster.interleave_hosts(&mut nodes);
        let of_size =
            |size| Jury { seats: nodes.iter().take(size).map(|&it| (it, true)).collect(), chair: None };
        // Of equals the last is taken. Four wait for more votes than three, and by themselves can spare no more.
        let sizes =
            [4, MIN_JURORS, MAX_JURORS].into_iter().filter(|&size| size <= nodes.len().max(MIN_JURORS));
        sizes.map(of_size).max_by_key(|jury| jury.resilience(roster)).expect("the smallest is always there")
    }

    /// Those that may vote. That includes one that is marked down, since it has forgotten nothing.
    pub(crate) fn jurors(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().filter(|(_, has_seat)| *has_seat).map(|&(node, _)| node)
    }

    pub(crate) fn has_seat(&self, node: NodeId) -> bool {
        self.seats.contains(&(node, true))
    }

    /// Another process has taken the node's place. The votes of the last one still count.
    pub(crate) fn unseat(&mut self, node: NodeId) {
        self.seats.iter_mut().for_each(|(juror, has_seat)| *has_seat &= *juror != node);
    }

    pub(crate) fn is_quorum(&self, is_voter: impl Fn(NodeId) -> bool) -> bool {
        let voters = self.seats.iter().filter(|&&(node, _)| is_voter(node)).count();
        2 * voters + usize::from(self.chair.is_some_and(is_voter)) > self.seats.len()
    }

    fn lacks_only_a_chair(&self, is_voter: impl Fn(NodeId) -> bool) -> bool {
        self.chair.is_none()
            && 2 * self.seats.iter().filter(|&&(node, _)| is_voter(node)).count() == self.seats.len()
    }

    fn is_present(&self, roster: &Roster, node: NodeId) -> bool {
        self.has_seat(node) && roster.is_alive(node)
    }

    /// The same jury with a chair, if only half of it is present and has none.
    pub(crate) fn with_chair(&self, roster: &Roster) -> Option<Jury> {
        let is_present = |node| self.is_present(roster, node);
        let chair =
            self.jurors().find(|&node| is_present(node)).filter(|_| self.lacks_only_a_chair(is_present))?;
        Some(Jury { chair: Some(chair), ..self.clone() })
    }

    /// Whether enough of its jurors are not marked down.
    pub(crate) fn has_quorum(&self, roster: &Roster) -> bool {
        self.is_quorum(|node| self.is_present(roster, node))
    }

    fn resilience(&self, roster: &Roster) -> Resilience {
        let without_node = |lost| move |node| self.is_present(roster, node) && node != lost;
        let without_host =
            |lost| move |node| self.is_present(roster, node) && !roster.share_a_host(node, lost);
        let all = || self.seats.iter().map(|&(node, _)| node);
        Resilience {
            has_quorum: self.has_quorum(roster),
            spares_a_node: all().map(without_node).all(|rest| self.is_quorum(rest)),
            spares_a_host: all()
                .map(without_host)
                .all(|rest| self.is_quorum(rest) || self.lacks_only_a_chair(rest)),
            spares_a_host_at_once: all().map(without_host).all(|rest| self.is_quorum(rest)),
        }
    }

    /// Whether a new one could lose more, and a recovery scan would wait for nobody. The next loss may come when there is no
    /// controller, and a renewal needs one.
    pub(crate) fn is_worth_renewing(&self, roster: &Roster, source: SourceId) -> bool {
        roster.in_doubt().next().is_none()
            && roster.alive().nth(MIN_JURORS - 1).is_some()
            && Jury::appoint(roster, source).resilience(roster) > self.resilience(roster)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewVersion;
    use crate::model::view::{Member, Profile, State};

    fn roster(hosts: &str) -> Roster {
        let member =
            |host: char| Member::new(Profile { host: host.into(), ..Profile::default() }, 0, ViewVersion(1));
        Roster(hosts.chars().map(member).collect())
    }

    fn without_host(roster: &Roster, host: char) -> Roster {
        let mut rest = roster.clone();
        let lost = rest.0.iter_mut().filter(|member| member.profile.host.contains(host));
        lost.for_each(|member| member.state = State::Down);
        rest
    }

    #[test]
    fn a_jury_outlives_any_one_of_three_hosts() {
        for hosts in ["aaaabbbbcccc", "aaaabc", "aabc"] {
            for (source, host) in (0..12).flat_map(|source| ['a', 'b', 'c'].map(|host| (source, host))) {
                let jury = Jury::appoint(&roster(hosts), source);
                assert!(jury.has_quorum(&without_host(&roster(hosts), host)), "{hosts}: {jury:?}");
            }
        }
    }

    #[test]
    fn with_a_chair_it_outlives_either_of_two_hosts() {
        for (hosts, host) in ["aabb", "aaaaabbb"].into_iter().flat_map(|it| [(it, 'a'), (it, 'b')]) {
            let (jury, rest) = (Jury::appoint(&roster(hosts), 0), without_host(&roster(hosts), host));
            assert!(jury.with_chair(&roster(hosts)).is_none() && !jury.has_quorum(&rest));
            assert!(jury.with_chair(&rest).is_some_and(|jury| jury.has_quorum(&rest)));
        }
    }

    #[test]
    fn any_two_quorums_meet_whichever_nodes_go_and_return() {
        for hosts in ["a", "ab", "abc", "aabb", "abcde"] {
            let (all, sets) = (roster(hosts), 0..1u32 << hosts.len());
            let is_in = |set: u32| move |node: NodeId| set >> node.0 & 1 == 1;
            let only = |set| {
                let mut rest = all.clone();
                let lost = all.iter().filter(|&(node, _)| !is_in(set)(node));
                lost.for_each(|(node, _)| rest[node].state = State::Down);
                rest
            };
            for (first, second) in sets.clone().flat_map(|first| sets.clone().map(move |it| (first, it))) {
                let (mut jury, mut quorums) = (Jury::appoint(&all, 0), Vec::new());
                for present in [u32::MAX, first, second] {
                    jury = jury.with_chair(&only(present)).unwrap_or(jury);
                    quorums.extend(sets.clone().filter(|&set| jury.is_quorum(is_in(set))));
                }
                assert!(quorums.iter().all(|a| quorums.iter().all(|b| a & b != 0)), "{jury:?}");
            }
        }
    }

    #[test]
    fn a_jury_is_renewed_once_it_can_spare_nobody_and_a_new_one_could() {
        let (all, two) = (roster("abc"), without_host(&roster("abc"), 'a'));
        let mut jury = Jury::appoint(&all, 0);
        assert!(!jury.is_worth_renewing(&all, 0));
        jury.unseat(NodeId(0));
        assert!(jury.has_quorum(&two) && !jury.is_worth_renewing(&two, 0));
        assert!(jury.is_worth_renewing(&all, 0));
        jury.unseat(NodeId(1));
        assert!(!jury.has_quorum(&all));
    }

    #[test]
    fn it_is_also_renewed_once_it_depends_on_one_host() {
        for (hosts, is_renewed) in [("aabbcc", true), ("abcdef", false)] {
            let mut jury = Jury::appoint(&roster(hosts), 0);
            jury.unseat(NodeId(4));
            assert_eq!(jury.is_worth_renewing(&roster(hosts), 0), is_renewed);
        }
    }
}
