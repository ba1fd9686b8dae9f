//! A filler: it writes zeros for an absent source until a later incarnation fences it.

use retune_protocol::request::RequestError;
use retune_protocol::{Failure, Packing, Source, StateMachine, Time};

use super::{Input, Seat, Shell, Turn, build, new_secret};
use crate::observer::Promise;
use crate::world::World;

pub struct FillerShell(Source);

impl FillerShell {
    /// `None` unless the source is absent.
    pub fn new(world: &mut World, source: usize) -> Option<FillerShell> {
        let view = &world.control.records.view;
        let entry = view.sources.get(source).filter(|entry| entry.is_absent)?;
        let run = view.run_id()?;
        let input = &world.observer.run(run).graph.inputs[entry.input].name;
        let (seed, max_bytes) = (world.chance.number(), world.chance.pick(&[1, 1 << 20]));
        let packing = if seed.is_multiple_of(2) { Packing::Always } else { Packing::Never };
        world.tally.fillers += 1;
        Some(FillerShell(
            Source::filler(run, input, entry.range.clone(), max_bytes, build, seed, new_secret(world))
                .with_packing(packing)
                .with_right(world.scenario.right_of_sources()),
        ))
    }
}

/// Does what the leading controller's shell would: each absent source gets a filler, unless it has one.
pub fn start_fillers(world: &mut World) {
    for source in 0..world.control.records.view.sources.len() {
        let seat = Seat::Filler { source };
        if world.control.records.view.sources[source].is_absent
            && !world.processes.iter().any(|process| process.is_alive && process.seat == seat)
        {
            world.start(seat);
        }
    }
}

impl Shell for FillerShell {
    fn take(&mut self, turn: &mut Turn, input: Input) {
        turn.hear(&mut self.0, input);
    }

    fn act(&mut self, turn: &mut Turn) -> Option<Time> {
        turn.tick(&mut self.0);
        turn.drain(&mut self.0);
        let Some(failure) = self.0.failure() else { return Some(self.0.next_tick()) };
        turn.trace(format_args!("fails: {failure}"));
        let is_fair = matches!(
            failure,
            Failure::Fenced
                | Failure::Absent
                | Failure::Ended { .. }
                | Failure::Stopped
                | Failure::Rejected(RequestError::NotAbsent)
        );
        if !is_fair {
            turn.world.observer.violate(Promise::Progress, format!("a filler failed: {failure}"));
        }
        None
    }
}
