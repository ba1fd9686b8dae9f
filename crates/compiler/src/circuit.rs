//! Keeps work near its input in a large cluster, so that the peers of a node do not grow with the cluster.
//!
//! Nodes sit round a circle, each taking room by its share, and the stream goes round it in laps. Holders and the
//! teams of every piece are dealt by this one rule, so all who touch a frame sit close together. That needs no
//! agreement on teams or shares: it holds for input stored under an older plan, and while shares drift.

use crate::NodeId;

/// 2^64 over the golden ratio. Its multiples fall more evenly round the circle than any others.
const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

/// So many nodes can all afford links to each other.
const SMALL_CLUSTER: usize = 64;
/// Enough for 16,000 nodes. It bounds the ring that a placement must build.
const MOST_DOUBLINGS: u8 = 12;

/// Where a node sits. Nodes that joined together, as those of one host or rack do, sit far apart.
pub fn seat(node: NodeId) -> u64 {
    u64::from(node.0).wrapping_mul(GOLDEN)
}

/// How the stream goes round the circle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Circuit {
    doublings: u8,
}

impl Circuit {
    /// A frame lies two to four nodes on from the last. Longer laps would come to each team in longer bursts.
    /// A small cluster has none.
    pub fn of(nodes: usize) -> Option<Circuit> {
        (nodes > SMALL_CLUSTER).then(|| Circuit { doublings: (nodes.next_power_of_two() / 4).ilog2() as u8 })
    }

    pub fn lap_frames(self) -> u64 {
        1 << self.doublings.min(MOST_DOUBLINGS)
    }

    /// How far round the circle a unit falls, out of 2^64. Each lap is shifted by a part of a unit, so that every
    /// point gets its turn.
    pub fn point(self, unit: u64, span: u64, frame: u64) -> u64 {
        let (start, lap) =
            (u128::from(unit) * u128::from(span), u128::from(frame) * u128::from(self.lap_frames()));
        let shift = u128::from(scatter((start / lap) as u64) >> 32) * u128::from(span);
        (((((start % lap) << 32) + shift) / lap) as u64) << 32
    }
}

/// Where a unit falls without a circuit, out of 2^64: as far as can be from those before it.
pub(crate) fn scatter(unit: u64) -> u64 {
    unit.wrapping_mul(GOLDEN)
}
