//! A source is replaced while the copy of a block that its successor will overrule in part is on its way.
//!
//! The source has flushed the start of a frame. Only one node, the *stale* one, gets more of that frame. As it sends a
//! copy to a *partner* it is cut off, so the successor's scan finds only the start. The copy arrives after the adoption,
//! and the partner's receipt reaches the stale node before any word of that.

use std::time::Duration;

use retune_protocol::block::{Key, Label};
use retune_protocol::{Message, ViewVersion};

use super::{machine_of, machine_of_node};
use crate::chance::ms;
use crate::process::{Errand, Habit, Pid, Seat};
use crate::world::{Event, Host, Side, World};

/// The stale node is back before it is marked down, which would change the roster.
const CUT_OFF: Duration = ms(2700);
/// The old source's links to the other nodes stay cut until long after it has been replaced.
const SHUNNED: Duration = ms(20_000);
/// Long enough for the partner to hear of the adoption.
const VIEW_DELAY: Duration = ms(250);

/// Who takes over from the source.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Successor {
    /// A source with other bytes, after the first has died.
    Source,
    /// The same while the first goes on. It has asked the stale node for a relay, and so gets the partner's receipt.
    SourceBesideZombie,
    Filler,
}

/// What a [`Fault::OverruleInPart`](super::Fault::OverruleInPart) waits for.
#[derive(Clone, Copy)]
pub(super) enum Awaited {
    LongerBlock(Successor),
    Copy { successor: Successor, label: Label, source: Pid },
    Adoption { label: Label, stale: Host, partner: Host },
    Receipt { label: Label, stale: Host, adopted: ViewVersion },
}

/// Call with each message, before it is on its way.
pub(crate) fn overrule_if_due(world: &mut World, pid: Pid, to: Host, message: &Message) {
    let (Some(awaited), from) = (world.mischief.overruling, world.processes[pid].host) else { return };
    world.mischief.overruling = match (awaited, message) {
        // Only a source that has lost its home asks for relays.
        (Awaited::LongerBlock(Successor::SourceBesideZombie), Message::Write { .. }) => {
            if matches!(to, Host::Node(node) if machine_of(world, pid) == Some(machine_of_node(world, node)))
            {
                world.cut_both_ways(Side::Only(from), Side::Only(to), None, SHUNNED);
            }
            Some(awaited)
        }
        (Awaited::LongerBlock(successor), &Message::Write { label, .. } | &Message::Relay { label, .. })
            if extends_a_flush(world, label) =>
        {
            world.cut_both_ways(Side::Only(from), Side::Half(from.mask() | to.mask(), false), None, SHUNNED);
            if successor != Successor::SourceBesideZombie {
                world.processes[pid].paused_until = world.lasts(SHUNNED);
            }
            Some(Awaited::Copy { successor, label, source: pid })
        }
        (Awaited::Copy { successor, label, source }, Message::Put(item)) if item.label == label => {
            let side = from.mask() | to.mask() | world.processes[source].host.mask();
            world.cut_both_ways(Side::Only(from), Side::Half(side, false), None, CUT_OFF);
            world.cut(Side::Only(from), Side::Only(to), None, CUT_OFF);
            replace(world, source, successor);
            Some(Awaited::Adoption { label, stale: from, partner: to })
        }
        (Awaited::Adoption { label, stale, partner }, Message::Offer { label: new, .. })
            if new.incarnation > label.incarnation =>
        {
            // The successor's own block would otherwise reach the partner first.
            world.cut(Side::Only(from), Side::All, None, CUT_OFF);
            let mended = world.now() + VIEW_DELAY;
            for (cut, until) in &mut world.network.cuts {
                if matches!((cut.from, cut.to), (Side::Only(a), Side::Only(b)) if (a, b) == (stale, partner))
                {
                    *until = mended;
                }
            }
            world.agenda.at(mended, Event::MendNetwork);
            Some(Awaited::Receipt { label, stale, adopted: world.control.records.view.sources.changed })
        }
        (Awaited::Receipt { label, stale, adopted }, Message::Stored { label: stored, .. })
            if (*stored, to) == (label, stale) =>
        {
            let known = world.network.listeners.get(&stale).and_then(|&it| world.processes[it].allegiance());
            let is_overruled = world.observer.is_overruled_in_part(label, &world.control.records.view);
            world.tally.receipts_to_the_unaware += u64::from(is_overruled && known < Some((adopted, false)));
            None
        }
        _ => Some(awaited),
    };
}

/// Whether a shorter block of the same frame is on two disks, and no longer one is on any.
fn extends_a_flush(world: &World, label: Label) -> bool {
    let is_sibling =
        |it: &&Label| (it.run, it.key, it.incarnation) == (label.run, label.key, label.incarnation);
    let lens =
        world.disks.iter().filter_map(|disk| disk.image.blocks.keys().rfind(is_sibling)).map(|it| it.len);
    let longest = lens.clone().max().filter(|&len| len < label.len);
    matches!(label.key, Key::Input { .. }) && lens.filter(|&len| Some(len) == longest).count() >= 2
}

fn replace(world: &mut World, source: Pid, successor: Successor) {
    let Seat::Source { run, feed, .. } = world.processes[source].seat else { return };
    let start = Event::Start(Seat::Source { run, feed, habit: Habit::Contradicts });
    if successor != Successor::SourceBesideZombie {
        world.kill(source, false);
    }
    if successor == Successor::Filler {
        world.send_operator(Duration::ZERO, Errand::DeclareAbsent { run, feed });
    }
    world.agenda.after(if successor == Successor::Filler { 3 * CUT_OFF } else { Duration::ZERO }, start);
}
