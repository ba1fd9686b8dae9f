//! Requests that reach a controller twice, or long after their sender has given up.

use std::time::Duration;

use retune_protocol::request::Request;
use retune_protocol::{Link, Message};

use crate::chance::ms;
use crate::process::{Input, Pid};
use crate::world::{Event, World};

/// Long enough for the leader to change, or for the next run to begin.
const MAX_DELAY: Duration = ms(20_000);
/// Copies arrive on a link numbered from here by their author, which no connection's number reaches.
const FIRST_LINK: u64 = 1 << 40;
/// Set in the number of a request that was abandoned, so that it is not taken for a copy of the real one.
const ABANDONED: u64 = 1 << 62;

/// Whose copies arrive on `link`, if it is such a link.
pub fn replayed_sender(link: Link) -> Option<Pid> {
    let Link::Caller(number) = link else { return None };
    number.checked_sub(FIRST_LINK).map(|pid| pid as Pid)
}

/// Now and then, has a request that `pid` is sending arrive again later.
pub fn replay_later(world: &mut World, pid: Pid, message: &Message) {
    let Message::Request { id, origin, request } = message else { return };
    if world.scenario.is_calm || request.is_query() {
        return;
    }
    if world.chance.odds(0.3) {
        let delay = world.chance.spread(MAX_DELAY);
        world.agenda.after(delay, Event::Replay(pid, message.clone()));
    }
    // An earlier attempt to stop this run, which the operator gave up on and which no controller has seen.
    if matches!(**request, Request::Stop { .. }) {
        let abandoned = Message::Request { id: id | ABANDONED, origin: *origin, request: request.clone() };
        let delay = world.chance.millis(0..3000);
        world.agenda.after(delay, Event::Replay(pid, abandoned));
    }
}

pub fn replay(world: &mut World, sender: Pid, message: Message) {
    let leader = world.control.leader.filter(|_| world.scenario.replays_requests);
    let (Some(leader), Message::Request { origin, .. }) = (leader, &message) else { return };
    let running = world.control.records.view.run_id();
    world.tally.replays += 1;
    world.tally.replays_in_a_later_run += u64::from(origin.run.is_some() && running > origin.run);
    // A node may have carried it for a client, and its answer is judged as that client's.
    let author = world.observer.author(origin.client).unwrap_or(sender);
    world.post(leader, Input::Replay(Link::Caller(FIRST_LINK + author as u64), message));
}
