//! Which nodes should hold each frame.
//!
//! Frames are dealt along a shuffled ring, and each is held by its own node and the previous frame's. So the
//! first candidate of a frame also holds the next one, which it will peek into, and partners vary.
//!
//! In a large cluster the ring follows the [`Circuit`], as plans do, so a frame is held near whoever computes it.
//!
//! A placement is only advice. Safety rests on any two nodes having a block, wherever they are in the ring,
//! and a block in the wrong place is handed over by ordinary repair.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use retune_compiler::{Circuit, NodeId, is_trickle, seat};
use serde::{Deserialize, Serialize};

use crate::Nodes;
use crate::dice::mix;
use crate::view::Roster;

pub const CANDIDATES: usize = 3;

/// Places in the ring for a node of average share, and so the finest step of a share.
const TURNS: usize = 24;
/// A node with fewer has been given less because it is slow.
const LIGHT_TURNS: u64 = 20;
/// A node on trial is sent one frame while a usual node has so many turns.
const TRIAL_LAPS: u64 = 8;

/// Along a circuit, so many neighbours share out the frames that fall among them.
const DISTRICT: usize = 16;
/// A lap has a frame for every two to four nodes, so this gives each [`TURNS`] or more.
const LAPS: u64 = 4 * TURNS as u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub from_frame: u64,
    pub shares: Vec<(NodeId, u32)>,
    pub circuit: Option<Circuit>,
    /// The place in the ring of frame zero.
    offset: u64,
    /// Nodes that were found too slow before these frames were stored. Spares take their turns.
    passed_over: Vec<NodeId>,
    #[serde(skip)]
    ring: Arc<OnceLock<Vec<NodeId>>>,
    #[serde(skip)]
    on_trial: Arc<OnceLock<Vec<NodeId>>>,
}

/// By rising frame. The first also covers all before it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placements(pub Vec<Placement>);

impl Placement {
    pub fn new(from_frame: u64, shares: Vec<(NodeId, u32)>, circuit: Option<Circuit>) -> Placement {
        let (ring, on_trial) = Default::default();
        Placement { from_frame, shares, circuit, offset: 0, passed_over: Vec::new(), ring, on_trial }
    }

    /// They are left out of the ring, since frames that had to go round them would bunch on others.
    fn on_trial(&self) -> &[NodeId] {
        self.on_trial.get_or_init(|| {
            let largest = self.shares.iter().map(|&(_, share)| share).max().unwrap_or(0);
            let trickles = self.shares.iter().filter(|&&(_, share)| share > 0 && is_trickle(share, largest));
            let mut nodes: Vec<NodeId> = trickles.map(|&(node, _)| node).collect();
            nodes.sort_unstable();
            nodes
        })
    }

    fn is_on_trial(&self, node: NodeId) -> bool {
        self.on_trial().binary_search(&node).is_ok()
    }

    /// The node on trial that is this frame's third candidate, if it is the turn of any.
    fn tried(&self, frame: u64) -> Option<NodeId> {
        let count = self.on_trial().len() as u64;
        let gap = (TRIAL_LAPS * self.shares.len() as u64).checked_div(count)?;
        frame.is_multiple_of(gap).then(|| self.on_trial()[(frame / gap % count) as usize])
    }

    fn ring(&self) -> &[NodeId] {
        self.ring.get_or_init(|| {
            let total: u64 = self.shares.iter().map(|&(_, share)| u64::from(share)).sum();
            let places = (TURNS * self.shares.len()) as u64;
            let turns = self.shares.iter().filter(|&&(node, share)| share > 0 && !self.is_on_trial(node));
            let turns: Vec<_> = turns
                .map(|&(node, share)| (node, ((u64::from(share) * places + total / 2) / total).max(1)))
                .collect();
            let light =
                turns.iter().filter(|&&(_, count)| count < LIGHT_TURNS).map(|&(node, _)| node).collect();
            let mut ring = match self.circuit {
                Some(circuit) if !turns.is_empty() => along(circuit, turns),
                _ => shuffled(&turns),
            };
            separate(&mut ring, &light);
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

/// Neighbours share a frame. So they must differ, and one of them should be quick enough to compute it.
fn separate(ring: &mut [NodeId], light: &BTreeSet<NodeId>) {
    for place in 1..ring.len() {
        let before = ring[place - 1];
        let mut nearby = (place..ring.len()).filter(|&other| ring[other] != before).take(TURNS);
        let suits = |&other: &usize| !(light.contains(&before) && light.contains(&ring[other]));
        if let Some(other) = nearby.clone().find(suits).or(nearby.next()) {
            ring[place..=other].rotate_right(1);
        }
    }
}

impl Placements {
    /// Replaces all from the first frame of `placement` on. Its ring is turned so that it begins with the nodes
    /// that have waited longest. Begun just anywhere, it would deal one node several frames in a row.
    pub fn append(&mut self, mut placement: Placement) {
        let from = placement.from_frame;
        self.0.retain(|old| old.from_frame < from);
        // Along a circuit, the frame decides the place.
        if placement.circuit.is_none() {
            let (ring, lap) = (placement.ring(), placement.shares.len());
            let recent = (1..=from.min(lap as u64)).rev();
            let ago: BTreeMap<NodeId, u64> =
                recent.filter_map(|ago| Some((self.dealt_to(from - ago)?, ago))).collect();
            let crowding = |first: &usize| -> u64 {
                let turns = (0..).zip(ring.iter().cycle().skip(*first).take(lap));
                let gaps = turns.filter_map(|(ahead, node)| Some(ahead + ago.get(node)?));
                gaps.map(|gap: u64| (lap as u64).saturating_sub(gap).pow(3)).sum()
            };
            let places = ring.len().max(1) as u64;
            let first = (0..ring.len()).min_by_key(crowding).unwrap_or(0) as u64;
            placement.offset = (first + places - from % places) % places;
        }
        self.0.push(placement);
    }

    /// Takes the frames from `from` on away from the nodes that are now on trial. Sources go beyond a frame's
    /// candidates only for a node that is gone, so with two slow ones all that they hold would have to wait.
    pub fn relieve(&mut self, from: u64) {
        let (first, Some(newest)) = (self.index(from), self.0.last()) else { return };
        let slow = newest.on_trial().to_vec();
        for index in (first..self.0.len() - 1).rev() {
            let mut relieved = self.0[index].clone();
            let is_dealt =
                |node: &NodeId| !relieved.is_on_trial(*node) && !relieved.passed_over.contains(node);
            let dealt: Vec<NodeId> = slow.iter().copied().filter(is_dealt).collect();
            relieved.passed_over.extend(&dealt);
            if relieved.from_frame >= from {
                self.0[index] = relieved;
            } else if !dealt.is_empty() {
                self.0.insert(index + 1, Placement { from_frame: from, ..relieved });
            }
        }
    }

    fn index(&self, frame: u64) -> usize {
        self.0.partition_point(|placement| placement.from_frame <= frame).saturating_sub(1)
    }

    fn of(&self, frame: u64) -> Option<&Placement> {
        self.0.get(self.index(frame))
    }

    fn ring(&self, frame: u64) -> &[NodeId] {
        self.of(frame).map_or(&[], Placement::ring)
    }

    /// Whether the node is a candidate only so that it shows when it has recovered.
    pub fn is_on_trial(&self, node: NodeId, frame: u64) -> bool {
        self.of(frame).is_some_and(|placement| placement.is_on_trial(node))
    }

    fn dealt_to(&self, frame: u64) -> Option<NodeId> {
        let placement = self.of(frame)?;
        let ring = placement.ring();
        ring.get(frame.wrapping_add(placement.offset).checked_rem(ring.len() as u64)? as usize).copied()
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
        let tried = self.of(frame).and_then(|placement| placement.tried(frame));
        let spares = tried.into_iter().chain(after.iter().chain(before).copied());
        let passed_over = self.of(frame).map_or(&[][..], |placement| &placement.passed_over);
        let is_willing = |node: &NodeId| roster.serves(*node) && !passed_over.contains(node);
        partners.chain(spares).filter(is_willing).chain(roster.serving())
    }

    /// Up to three serving nodes, on different hosts if there are any nearby in the order.
    pub fn candidates(&self, roster: &Roster, frame: u64) -> Nodes {
        let host = |node| roster.get(node).map(|member| &member.profile.host);
        let mut chosen = Nodes::new();
        for node in self.order(roster, frame).take(TURNS) {
            if chosen.len() < CANDIDATES && chosen.iter().all(|&other| host(other) != host(node)) {
                chosen.push(node);
            }
        }
        let mut rest = self.order(roster, frame);
        while chosen.len() < CANDIDATES
            && let Some(node) = rest.find(|node| !chosen.contains(node))
        {
            chosen.push(node);
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_nodes_come_round_evenly_and_change_partners() {
        for (nodes, on_trial) in [(8, 0), (12, 0), (12, 1), (12, 2), (16, 1)] {
            let shares = (0..nodes).map(|node| (NodeId(node), if node < on_trial { 1 } else { 1000 }));
            let (placement, lap) = (Placement::new(0, shares.collect(), None), (nodes - on_trial) as usize);
            let dealt = placement.ring().repeat(2);
            assert!(dealt.windows(lap - 1).all(|frames| !frames[1..].contains(&frames[0])), "{dealt:?}");
            for node in (on_trial..nodes).map(NodeId) {
                let partners = dealt.windows(2).filter(|pair| pair.contains(&node)).flatten();
                assert!(partners.collect::<BTreeSet<_>>().len() > lap / 2, "{node:?} in {dealt:?}");
            }
        }
    }

    #[test]
    fn new_shares_deal_no_node_frames_close_together() {
        let shares = |round: u64| {
            (0..12).map(move |node| (NodeId(node), 95 + (mix(round << 8 | u64::from(node)) % 10) as u32))
        };
        let mut placements = Placements::default();
        for round in 0..100 {
            placements.append(Placement::new(round * 17, shares(round).collect(), None));
        }
        let dealt: Vec<_> = (0..1700).map(|frame| placements.dealt_to(frame)).collect();
        assert!(dealt.windows(5).all(|frames| !frames[1..].contains(&frames[0])));
    }
}
