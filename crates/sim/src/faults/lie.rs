//! Untrue reports to the controller: a client that says it is far ahead or badly served, or a node that understates its memory.

use retune_protocol::Message;
use retune_protocol::report::ClientReport;

use super::Fault;
use crate::process::Pid;
use crate::world::World;

/// In tokens, positions or frames.
const FAR: u64 = 1_000_000_000;

/// The message as its sender would have it believed.
pub fn falsify(world: &mut World, sender: Pid, mut message: Message) -> Message {
    if let (Message::Join { profile, .. }, Some(bytes)) = (&mut message, world.scenario.declared_memory_bytes)
    {
        profile.memory_bytes = bytes;
    }
    if let Message::Watch { report: ClientReport::Consumer(consumer), .. } = &mut message
        && let Some(&(lie, until)) = world.mischief.lying_about_plans.get(&sender)
        && world.now() < until
    {
        let plans = &world.control.records.view.plans;
        let newest = plans.log.iter().skip(1).next_back().map(|entry| entry.epoch);
        world.tally.lies += u64::from(newest.is_some());
        consumer.failed = newest.filter(|_| !matches!(lie, Fault::PassAllPlans(..)));
        if let (Fault::PassAllPlans(..), Some(newest)) = (lie, newest) {
            consumer.epoch = newest;
        }
        if let (Fault::ClingToOldestPlan(..), Some(oldest)) = (lie, plans.log.first()) {
            consumer.epoch = oldest.epoch;
        }
    }
    if let Message::Watch { report, .. } = &mut message
        && world.mischief.lying.get(&sender).is_some_and(|&until| world.now() < until)
    {
        match report {
            ClientReport::Source(source) => source.next_frame += FAR,
            ClientReport::Consumer(consumer) => {
                consumer.answered.0 += FAR;
                consumer.delivered += world.chance.pick(&[0, FAR]);
            }
            ClientReport::Nothing => return message,
        }
        world.tally.lies += 1;
    }
    message
}
