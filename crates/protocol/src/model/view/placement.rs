//! The ring: which nodes hold a frame that the dealer has not dealt, and which stand in for holders that are gone.
//!
//! It is committed, so everybody can fall back on it when the dealer is silent. Frames go along a shuffled ring, and
//! each is held by its own node and the previous frame's. So the first candidate of a frame also holds the next one,
//! which it will peek into, and partners vary.
//!
//! In a large cluster the ring follows the [`Circuit`], as plans do, so a frame is held near whoever computes it.

use std::sync::{Arc, OnceLock};

use retune_compiler::{Circuit, NodeId, seat};
use serde::{Deserialize, Serialize};

use crate::Nodes;
use crate::model::view::Roster;
use crate::rng::mix;

pub const CANDIDATES: usize = 3;

/// Places in the ring for a node of average share, and so the finest step of a share.
const TURNS: usize = 24;

/// Along a circuit, so many neighbours share out the frames that fall among them.
pub(crate) const DISTRICT: usize = 16;
/// A lap has a frame for every two to four nodes, so this gives each [`TURNS`] or more.
const LAPS: u64 = 4 * TURNS as u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub from_frame: u64,
    /// The nodes that get input, in order, each with a share that goes by the size of its disk.
    pub shares: Vec<(NodeId, u32)>,
    pub circuit: Option<Circuit>,
    #[serde(skip)]
    ring: Arc<OnceLock<Vec<NodeId>>>,
    #[serde(skip)]
    total: OnceLock<u64>,
}

/// By rising frame. The first also covers all before it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placements(pub Vec<Placement>);

impl Placement {
    pub fn new(from_frame: u64, shares: Vec<(NodeId, u32)>, circuit: Option<Circuit>) -> Placement {
        Placement { from_frame, shares, circuit, ring: Arc::default(), total: OnceLock::new() }
    }

    fn includes(&self, node: NodeId) -> bool {
        self.shares.binary_search_by_key(&node, |&(node, _)| node).is_ok()
    }

    /// A node's part of all the shares.
    pub(crate) fn part(&self, node: NodeId) -> f64 {
        let share =
            self.shares.binary_search_by_key(&node, |&(node, _)| node).map_or(0, |at| self.shares[at].1);
        f64::from(share) / self.total().max(1) as f64
    }

    fn total(&self) -> u64 {
        *self.total.get_or_init(|| self.shares.iter().map(|&(_, share)| u64::from(share)).sum())
    }

    fn ring(&self) -> &[NodeId] {
        self.ring.get_or_init(|| {
            let total = self.total();
            let places = (TURNS * self.shares.len()) as u64;
            let turns = self.shares.iter().filter(|&&(_, share)| share > 0);
            let turns: Vec<_> = turns
                .map(|&(node, share)| (node, ((u64::from(share) * places + total / 2) / total).max(1)))
                .collect();
            let mut ring = match self.circuit {
                Some(circuit) if !turns.is_empty() => along(circuit, turns),
                _ => shuffled(&turns),
            };
            separate(&mut ring);
            ring
        })
    }
}

/// A node's turns come evenly: on a full link, a frame that came early would overtake the end of the last one.
/// To vary partners, half the nodes creep forwards and half backwards, and then all creep back.
fn shuffled(turns: &[(NodeId, u64)]) -> Vec<NodeId> {
    let (mut turns, mut times) = (turns.to_vec(), Vec::new());
    turns.sort_unstable_by_key(|&(node, _)| mix(u64::from(node.0)));
    for (rank, &(node, count)) in (0u64..).zip(&turns) {
        // Random phases would bunch, and a node in a bunch would come round after half the usual gap.
        let phase = (rank << 32) / turns.len() as u64;
        times.extend((0..count).map(|turn| {
            let crept = (turn.min(count - turn) << 32) / TURNS as u64;
            let creep = if rank % 2 == 0 { crept } else { (count << 32) - crept };
            ((((turn << 32) + phase + creep) / count) as u32, node)
        }));
    }
    times.sort_unstable();
    times.into_iter().map(|(_, node)| node).collect()
}

/// Each frame goes to the district where it falls, and there to whoever is next in a shuffled ring of its own.
fn along(circuit: Circuit, mut turns: Vec<(NodeId, u64)>) -> Vec<NodeId> {
    turns.sort_unstable_by_key(|&(node, _)| seat(node));
    let (count, mut total) = (turns.len().div_ceil(DISTRICT), 0);
    let districts = (0..count).map(|index| {
        let ring = shuffled(&turns[index * turns.len() / count..(index + 1) * turns.len() / count]);
        total += ring.len() as u128;
        (total, ring.into_iter().cycle())
    });
    let mut districts: Vec<_> = districts.collect();
    let ring = (0..circuit.lap_frames() * LAPS).filter_map(|frame| {
        let point = (u128::from(circuit.point(frame, 1, 1)) * total) >> 64;
        let district = districts.partition_point(|&(through, _)| through <= point);
        districts[district].1.next()
    });
    ring.collect()
}

/// Neighbours share a frame, so they must differ.
fn separate(ring: &mut [NodeId]) {
    for place in 1..ring.len() {
        if let Some(other) = (place..ring.len()).find(|&other| ring[other] != ring[place - 1]) {
            ring[place..=other].rotate_right(1);
        }
    }
}

impl Placements {
    /// Replaces all from the first frame of `placement` on.
    pub fn append(&mut self, placement: Placement) {
        self.0.retain(|old| old.from_frame < placement.from_frame);
        self.0.push(placement);
    }

    fn index(&self, frame: u64) -> usize {
        self.0.partition_point(|placement| placement.from_frame <= frame).saturating_sub(1)
    }

    pub fn of(&self, frame: u64) -> Option<&Placement> {
        self.0.get(self.index(frame))
    }

    fn ring(&self, frame: u64) -> &[NodeId] {
        self.of(frame).map_or(&[], Placement::ring)
    }

    pub(crate) fn dealt_to(&self, frame: u64) -> Option<NodeId> {
        let ring = self.ring(frame);
        ring.get(frame.checked_rem(ring.len() as u64)? as usize).copied()
    }

    /// Every serving node, best first, with repeats.
    pub fn order<'a>(&'a self, roster: &'a Roster, frame: u64) -> impl Iterator<Item = NodeId> + Clone + 'a {
        let ring = self.ring(frame);
        // The spares repeat with the ring, or every node would in time need a link to every other.
        let places = ring.len().max(1) as u64;
        let first_spare = match self.of(frame).and_then(|placement| placement.circuit) {
            // Whole laps on: in the same district, but not busy with the same frames.
            Some(circuit) => frame % places + circuit.lap_frames() * (1 + mix(frame % places) % (LAPS - 1)),
            None => mix(frame % places),
        };
        let (before, after) = ring.split_at((first_spare % places) as usize);
        let partners =
            self.dealt_to(frame).into_iter().chain(frame.checked_sub(1).and_then(|k| self.dealt_to(k)));
        let spares = after.iter().chain(before).copied();
        partners.chain(spares).filter(|&node| roster.serves(node)).chain(roster.serving())
    }

    /// Whether a node is in service, and is meant to hold input of this frame.
    pub(crate) fn takes_input(&self, roster: &Roster, frame: u64, node: NodeId) -> bool {
        roster.serves(node) && self.of(frame).is_none_or(|it| it.includes(node))
    }

    /// Up to three serving nodes: those of `dealt` that may still have the frame, and then the ring's. They are on
    /// one host only if all serving nodes are. Repair relies on that, and so does the count of single copies.
    pub fn runners(&self, roster: &Roster, frame: u64, dealt: &[NodeId]) -> Nodes {
        let mut chosen = self.runners_on_any_hosts(roster, frame, dealt);
        // The dealer passes over nodes that are slow just now, but a copy on another host is worth the wait.
        if let [first, second, third] = &mut chosen[..]
            && roster.share_a_host(*first, *second)
            && roster.share_a_host(*first, *third)
        {
            *third = self.apart_from(roster, frame, *first).unwrap_or(*third);
        }
        chosen
    }

    /// The same, without the search of the whole roster for a second host.
    pub(crate) fn runners_on_any_hosts(&self, roster: &Roster, frame: u64, dealt: &[NodeId]) -> Nodes {
        let is_willing = |&node: &NodeId| self.takes_input(roster, frame, node);
        let mut chosen: Nodes = dealt.iter().copied().filter(is_willing).take(CANDIDATES).collect();
        if chosen.len() < CANDIDATES {
            self.complete(roster, frame, &mut chosen);
        }
        chosen
    }

    /// Adds the next nodes in the order, those of further hosts first if they are nearby.
    fn complete(&self, roster: &Roster, frame: u64, chosen: &mut Nodes) {
        for node in self.order(roster, frame).take(TURNS) {
            if chosen.len() < CANDIDATES && chosen.iter().all(|&other| !roster.share_a_host(other, node)) {
                chosen.push(node);
            }
        }
        let mut rest = self.order(roster, frame);
        while chosen.len() < CANDIDATES
            && let Some(node) = rest.find(|node| !chosen.contains(node))
        {
            chosen.push(node);
        }
    }

    /// A serving node on another host than `near`. The ring may have none nearby, or have been made before any came.
    /// They then share out its places, in such a way that one which comes or goes moves no block between the others.
    fn apart_from(&self, roster: &Roster, frame: u64, near: NodeId) -> Option<NodeId> {
        let is_apart = |&node: &NodeId| !roster.share_a_host(near, node);
        self.order(roster, frame).take(TURNS).find(is_apart).or_else(|| {
            let place = mix(frame % self.ring(frame).len().max(1) as u64);
            roster.serving().filter(is_apart).min_by_key(|node| mix(place ^ u64::from(node.0)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::ViewVersion;
    use crate::model::view::{Member, Profile};

    #[test]
    fn a_frame_that_was_dealt_to_one_host_has_a_candidate_on_another() {
        let member =
            |host: &str| Member::new(Profile { host: host.into(), ..Profile::default() }, 0, ViewVersion(1));
        let roster = Roster(["a", "a", "a", "b"].map(member).into());
        let shares = (0..4).map(|node| (NodeId(node), 1000));
        let placements = Placements(vec![Placement::new(0, shares.collect(), None)]);
        assert_eq!(placements.runners(&roster, 5, &[0, 1, 2].map(NodeId))[..], [0, 1, 3].map(NodeId));
    }

    #[test]
    fn a_host_that_the_ring_lacks_has_a_candidate_of_every_frame_and_its_nodes_share_them() {
        let member =
            |host: &str| Member::new(Profile { host: host.into(), ..Profile::default() }, 0, ViewVersion(1));
        let roster = Roster(["a", "a", "a", "b", "b"].map(member).into());
        let shares = (0..3).map(|node| (NodeId(node), 1000));
        let placements = Placements(vec![Placement::new(0, shares.collect(), None)]);
        for dealt in [&[][..], &[NodeId(2), NodeId(0)], &[0, 1, 2].map(NodeId)] {
            let thirds = (0..100).map(|frame| placements.runners(&roster, frame, dealt)[2]);
            assert_eq!(BTreeSet::from_iter(thirds), [3, 4].map(NodeId).into(), "{dealt:?}");
        }
    }

    #[test]
    fn equal_nodes_come_round_evenly_and_change_partners() {
        for nodes in [8, 10, 11, 12, 15] {
            let shares = (0..nodes).map(|node| (NodeId(node), 1000));
            let (placement, lap) = (Placement::new(0, shares.collect(), None), nodes as usize);
            let dealt = placement.ring().repeat(2);
            assert!(dealt.windows(lap - 1).all(|frames| !frames[1..].contains(&frames[0])), "{dealt:?}");
            for node in (0..nodes).map(NodeId) {
                let partners = dealt.windows(2).filter(|pair| pair.contains(&node)).flatten();
                assert!(partners.collect::<BTreeSet<_>>().len() > lap / 2, "{node:?} in {dealt:?}");
            }
        }
    }
}
