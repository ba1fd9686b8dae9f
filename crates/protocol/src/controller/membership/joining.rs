//! Decides whether a node that calls may join, and under which number.

use retune_compiler::NodeId;

use super::doubts::new_doubt;
use crate::controller::ingest::small_hosts::must_await_room;
use crate::controller::observed::Observed;
use crate::model::view::{Member, Profile, State};
use crate::{JoinRefusal, Link, ViewVersion};

/// A node that may join.
pub struct Joining {
    pub node: NodeId,
    /// Its new entry in the roster, unless the process is the one that is listed already.
    pub new_process: Option<Member>,
}

/// A refusal has a reason if the node is to be told one. `is_fresh` says that the process has had no view yet.
pub fn judge_join(
    seen: Observed,
    link: Link,
    profile: Profile,
    boot: u64,
    predecessor: Option<u64>,
    is_fresh: bool,
) -> Result<Joining, Option<JoinRefusal>> {
    // In the roster, an empty name marks a number that is free.
    if profile.name.is_empty() {
        tracing::warn!(address = profile.address, "a node without a name cannot join");
        return Err(None);
    }
    let roster = &seen.view().roster;
    let node = roster.number_for(&profile.name);
    let old = roster.get(node).cloned();
    let is_taken =
        seen.membership.detector().link(node).is_some_and(|other| other != link) && !seen.is_quiet(node);
    // A process that has just locked the same folder has outlived the old one. But two machines may give the
    // same host and path, so one that has been displaced must not take the name back in that way.
    let is_rival = |old: &Member| {
        (&old.profile.host, old.profile.dir.first()) != (&profile.host, profile.dir.first())
            || (old.boot != boot && !is_fresh)
    };
    if is_taken && old.as_ref().is_some_and(is_rival) {
        tracing::warn!(name = profile.name, "a second node wants a name that is in use");
        return Err(Some(JoinRefusal::NameTaken));
    }
    if old.as_ref().is_some_and(|old| old.boot == boot) {
        return Ok(Joining { node, new_process: None });
    }
    let is_disk_proven = old.as_ref().is_some_and(|old| Some(old.boot) == predecessor);
    tracing::info!(
        node = profile.name,
        address = profile.address,
        restarted = old.is_some(),
        is_disk_proven,
        "joined"
    );
    // Without proof it may have come back with an old or empty disk. A proof says nothing of earlier restarts.
    let may_have_lost_blocks = |old: &&Member| {
        old.is_relied_on() && (!is_disk_proven || old.doubt.is_some_and(|doubt| doubt.has_restarted))
    };
    let doubt = old.as_ref().filter(may_have_lost_blocks).and_then(|_| new_doubt(seen, true));
    // One that may hold blocks cannot join as drained. If its host is too small, it is drained from this commit on.
    let awaits_room =
        !old.as_ref().is_some_and(Member::is_relied_on) && must_await_room(seen, node, &profile);
    let state = if awaits_room { State::Drained } else { State::Up };
    let shrunk = match old {
        Some(old) if profile.memory_bytes < old.profile.memory_bytes => seen.log.next(),
        old => old.map_or(ViewVersion(0), |old| old.shrunk),
    };
    let member = Member {
        doubt,
        shrunk,
        state,
        was_drained: awaits_room,
        ..Member::new(profile, boot, seen.log.next())
    };
    Ok(Joining { node, new_process: Some(member) })
}
