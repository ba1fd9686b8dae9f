//! Untrue reports to the controller: a client that says it is far ahead or badly served, or a node that understates its memory.

use retune_protocol::report::{ClientReport, TrialReport};
use retune_protocol::{Epoch, Message};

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
    if let Message::Watch { report: ClientReport::Consumer(consumer), .. } = &message
        && let Some(trial) =
            consumer.trial.filter(|_| !world.mischief.lying_about_trials.contains_key(&sender))
    {
        world.tally.most_helps = world.tally.most_helps.max(trial.helps);
    }
    if let Message::Watch { report: ClientReport::Consumer(consumer), .. } = &mut message
        && let Some(&(lie, until)) = world.mischief.lying_about_trials.get(&sender)
        && world.now() < until
    {
        let log = &world.control.records.view.plans.log;
        let [oldest, newest] = [log.first(), log.last()].map(|it| it.map_or(Epoch(0), |entry| entry.epoch));
        let complaint = |epoch| TrialReport { epoch, helps: u32::MAX };
        world.tally.lies += u64::from(consumer.trial.is_some());
        (consumer.epoch, consumer.trial) = match lie {
            Fault::ClingToOldestPlan(..) if log.len() > 2 => {
                (oldest, Some(TrialReport { epoch: newest, helps: 0 }))
            }
            Fault::NeverPassTrials(..) | Fault::ClingToOldestPlan(..) => (oldest, Some(complaint(newest))),
            Fault::PassAllTrials(..) => (newest, None),
            _ => (consumer.epoch, consumer.trial.map(|trial| complaint(trial.epoch))),
        };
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
