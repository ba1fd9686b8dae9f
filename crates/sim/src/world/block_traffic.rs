//! Counts the copies of input that are sent, by who sends them and how far.

use retune_protocol::Message;
use retune_protocol::block::{Key, Refusal};

use super::{Host, World};
use crate::faults::{machine_of, machine_of_node};
use crate::process::Pid;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct BlockTraffic {
    /// Copies that sources sent to their own machines, and to others.
    pub at_home: u64,
    pub crossed: u64,
    /// Those of either kind that carried the other copy's receipt.
    pub with_receipt: u64,
    pub heads: u64,
    /// Copies that repair sent, and those of them that were stored on a source's behalf.
    pub repaired: u64,
    pub relayed: u64,
    /// Copies, or offers of them, that were refused for want of room.
    pub refused_for_room: u64,
}

impl BlockTraffic {
    pub(crate) fn add(&mut self, other: &BlockTraffic) {
        self.at_home += other.at_home;
        self.crossed += other.crossed;
        self.with_receipt += other.with_receipt;
        self.heads += other.heads;
        self.repaired += other.repaired;
        self.relayed += other.relayed;
        self.refused_for_room += other.refused_for_room;
    }

    /// How many of a block's two copies a source sent over the network, on average.
    pub fn crossings(&self) -> f64 {
        2.0 * self.crossed as f64 / (self.crossed + self.at_home) as f64
    }
}

pub(super) fn count_block(world: &mut World, pid: Pid, to: Host, message: &Message) {
    world.tally.blocks.relayed += u64::from(matches!(message, Message::Relayed { receipt: Ok(_), .. }));
    world.tally.blocks.refused_for_room +=
        u64::from(matches!(message, Message::Refused { why: Refusal::NoRoom, .. }));
    world.tally.blocks.with_receipt += u64::from(matches!(message, Message::Write { partner: Some(_), .. }));
    let Host::Node(node) = to else { return };
    match message {
        Message::Write { .. } if machine_of(world, pid) == Some(machine_of_node(world, node)) => {
            world.tally.blocks.at_home += 1
        }
        Message::Write { .. } => world.tally.blocks.crossed += 1,
        Message::Head { .. } => world.tally.blocks.heads += 1,
        Message::Put(item) if matches!(item.label.key, Key::Input { .. }) => world.tally.blocks.repaired += 1,
        _ => {}
    }
}
