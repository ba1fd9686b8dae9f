//! A controller's shell: it stands by, or leads with a machine that lives for one term of office.

use std::time::Duration;

use bytes::Bytes;
use retune_protocol::controller::{BackgroundJob, Controller, Effect};
use retune_protocol::{Message, Net, StateMachine, Time};

use super::{Input, Shell, Turn, build};
use crate::faults::upgrade::{check_spoken, identity};
use crate::world::Commit;

#[derive(Default)]
pub struct ControllerShell {
    leading: Option<(u64, Controller)>,
    /// Each with when another thread would have finished it.
    jobs: Vec<(Time, BackgroundJob)>,
}

impl ControllerShell {
    fn step_down(&mut self, turn: &mut Turn) {
        if let Some((term, _)) = self.leading.take() {
            turn.trace(format_args!("steps down"));
            self.jobs.clear();
            let (world, pid) = (&mut *turn.world, turn.pid);
            world.processes[pid].links.clone().into_keys().for_each(|link| world.close(pid, link));
            world.control.leader.take_if(|_| world.control.elections == term);
        }
    }
}

impl Shell for ControllerShell {
    fn take(&mut self, turn: &mut Turn, input: Input) {
        match (input, &mut self.leading) {
            (Input::Elected(term, view, side_records), _) => {
                self.step_down(turn);
                turn.trace(format_args!("leads"));
                let seed = turn.world.chance.number();
                self.leading = Some((
                    term,
                    Controller::new(
                        *view,
                        side_records,
                        "controller".into(),
                        turn.pid as u32,
                        build,
                        seed,
                        turn.now,
                    )
                    .keeping_slow_nodes(turn.world.scenario.keeps_slow_nodes)
                    .with_identity(identity(turn.world, turn.pid), 1),
                ));
            }
            (Input::Committed(term), Some((ours, controller))) if term == *ours => {
                controller.committed(turn.now)
            }
            (Input::Deposed(term), Some((ours, _))) if term == *ours => self.step_down(turn),
            (Input::Replay(link, message), Some((_, controller))) => {
                controller.receive(turn.now, link, message, Bytes::new())
            }
            (Input::Committed(_) | Input::Deposed(_), _)
            | (Input::Arriving(_) | Input::Lost(_) | Input::Replay(..), None) => {}
            (Input::Message(link, ..), None) => turn.world.close(turn.pid, link),
            // It may have been closed by an earlier input of this batch, and then nothing more is heard of it.
            (Input::Message(link, ..), _) if !turn.world.processes[turn.pid].links.contains_key(&link) => {}
            (input, Some((_, controller))) => turn.hear(controller, input),
            (_, None) => unreachable!("an input went to the wrong kind of process"),
        }
    }

    fn act(&mut self, turn: &mut Turn) -> Option<Time> {
        let Some((term, controller)) = &mut self.leading else { return Some(Time::MAX) };
        if turn.world.scenario.starts_old && controller.refusal().is_some() {
            return turn.exit_as_shut_out();
        }
        check_spoken(turn.world, turn.pid, *controller.resolved().view.cluster_version);
        for (_, job) in self.jobs.extract_if(.., |(due, _)| *due <= turn.now) {
            controller.finish_job(turn.now, job.run());
        }
        turn.tick(controller);
        while let Some(effect) = controller.poll(turn.now) {
            match effect {
                Effect::Net(effect) => {
                    if let Net::Send { message: Message::Dealt { batch, echo: None }, .. } = &effect {
                        let (world, deals) = (&mut *turn.world, batch.deals().len() as u64);
                        let by_ring =
                            batch.deals().iter().filter(|deal| deal.holders.is_empty()).count() as u64;
                        world.tally.deals += deals - by_ring;
                        world.tally.deals_to_the_ring += by_ring;
                        world.tally.stale_deals += if world.control.elections > *term { deals } else { 0 };
                    }
                    turn.perform(effect, controller)
                }
                Effect::BackgroundJob(job) => {
                    // Mostly a few milliseconds, and now and then so long that the cluster has moved on.
                    let draw = turn.world.chance.number();
                    let millis = 1 + (draw >> 8) % if draw.is_multiple_of(16) { 600 } else { 8 };
                    self.jobs.push((turn.now + Duration::from_millis(millis), job));
                }
                Effect::Commit { expect, version, entries } => {
                    turn.world.add_to_digest(turn.pid, "commit", &(expect, version, &entries), &[]);
                    turn.world.commit(Commit { pid: turn.pid, term: *term, expect, version, entries });
                }
            }
        }
        Some(self.jobs.iter().map(|(due, _)| *due).fold(controller.next_tick(), Time::min))
    }
}
