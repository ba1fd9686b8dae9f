//! Checks every field of a message against [`limits`], before anything is kept or computed from it.
//!
//! The matches here name every message and every request, so a new one does not compile until it has its bounds.
//! A field that is left out has a fixed size, and is only ever compared or looked up.

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::{Name, Slice};
use retune_rights::limits::*;
use serde::Serialize;

use crate::model::block::{Item, Key};
use crate::model::deals::MAX_SPARED;
use crate::model::view::{Adopted, Amendment, Amendments, CANDIDATES, MAX_JURORS, Profile, Run, TableEntry};
use crate::wire::report::{
    AwaitedState, ClientReport, ConsumerReport, Meters, NodeReport, SourceReport, Waiting,
};
use crate::wire::request::{Addition, NodeSelection, Request, Submission, Switch, Target};
use crate::{Footprint, Message, ValueRequest, Via};

/// Something is larger than its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{what} is {found}, and may be at most {limit}")]
pub struct OutOfBounds {
    what: &'static str,
    found: u64,
    limit: u64,
}

pub(crate) type Checked = Result<(), OutOfBounds>;

pub(crate) fn at_most<N: TryInto<u64>>(what: &'static str, found: N, limit: N) -> Checked {
    let [found, limit] = [found, limit].map(|number| number.try_into().unwrap_or(u64::MAX));
    if found <= limit { Ok(()) } else { Err(OutOfBounds { what, found, limit }) }
}

/// The size of a value on the wire and in the control store.
pub(crate) fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("plain data encodes")
}

impl Message {
    /// A request is checked by [`Request::check_bounds`] instead, so that its sender can be told what is wrong.
    pub fn check_bounds(&self) -> Checked {
        use Message::*;
        match self {
            Ping { .. } | Pong { .. } | Tell { .. } | Cancel { .. } | Answer { .. } | Follow { .. } => Ok(()),
            AnswerOffer(offer) => {
                at_most("the length of an answer", offer.len, MAX_BODY_BYTES)?;
                at_most("the parts of an answer", offer.parts, MAX_ANSWER_PARTS.min(offer.len))
            }
            AnswerGrant { .. } | AnswerPart { .. } | NotCached { .. } => Ok(()),
            TestLink | Echo { .. } | Echoed { .. } => Ok(()),
            Bid(bid) => check_duration(bid.left.unwrap_or_default()),
            Dealt { batch, .. } => {
                at_most("the number of spared nodes", batch.spared().len(), MAX_SPARED)?;
                batch.frames().try_for_each(check_frame)
            }
            Load(load) => {
                let times =
                    [load.stored_ago, load.processor.queued, load.processor.per_frame.unwrap_or_default()];
                times.into_iter().try_for_each(check_duration).and(check_frame(load.next_frame))
            }
            // Only a controller makes these, and it keeps the view within its budget.
            Update(_) | NoViewYet | Reply { .. } => Ok(()),
            Request { .. } => Ok(()),
            ValueRequest(want) => check_value_request(want),
            Put(item) | Fetched(item) => check_key(item.label.key),
            // No body comes with it, so nothing else bounds the length that the node will reckon with.
            Offer { label, found_on, .. } => {
                at_most("the number of nodes that have a block", found_on.len(), CANDIDATES)?;
                check_key(label.key).and(at_most(
                    "the length of a block",
                    label.plain_body_len(),
                    MAX_OFFERED_BYTES,
                ))
            }
            OfferCopy { item, .. } => check_key(item.label.key).and(at_most(
                "the length of a block",
                item.label.plain_body_len(),
                MAX_OFFERED_BYTES,
            )),
            Grant { label }
            | Coming { label, .. }
            | WithdrawCopy { label }
            | Relay { label, .. }
            | Relayed { label, .. }
            | Vouched { head: label, .. }
            | Message::Head { label, .. }
            | Stored { label, .. }
            | Refused { label, .. }
            | Replicated { label, .. } => check_key(label.key),
            Write { label, votes, .. } => {
                check_key(label.key).and(at_most("the number of votes", votes.len(), MAX_JURORS))
            }
            Ballot { label, .. } | Voted { label, .. } | Acknowledged { label, .. } => check_key(label.key),
            Handover { label, .. } => check_key(label.key),
            AskToYield { earliest_frame } => check_frame(*earliest_frame),
            Release(release) => check_key(release.label.key),
            Fetch { key, .. } | Missing { key } | Kept { key, .. } => check_key(*key),
            RecoveryScan { .. } | Receiving | Elsewhere { .. } => Ok(()),
            // Inventories come from members, and are not kept. The size of a message bounds their length.
            Compare { items, .. } | Compared { have: items, .. } => check_items(items),
            Scanned { page, .. } => page.items.iter().try_for_each(|(item, _)| check_key(item.label.key)),
            Count(question) => {
                question.claims.iter().try_for_each(|(_, claim)| check_adopted(claim))?;
                let probed = question.probed.iter().map(|(_, token)| token);
                question.known.iter().chain(probed).copied().try_for_each(check_token)
            }
            Survey(question) => {
                at_most("the number of blocks in a survey", question.bits(), super::survey::PAGE_BITS)?;
                check_frame(question.frames.end)
            }
            Surveyed(_) => Ok(()),
            Counted(answer) => answer
                .held
                .iter()
                .chain(&answer.replicated)
                .try_for_each(|(_, tokens)| check_token(tokens.end)),
            Hello(identity) => {
                [&identity.host, &identity.release].into_iter().chain(&identity.controller).try_for_each(
                    |name| at_most("the length of a name in a greeting", name.len(), MAX_NAME_BYTES),
                )
            }
            OtherVersion(_) | NotAdmitted(_) | Detour { .. } | OnBehalf { .. } => Ok(()),
            Join { profile, .. } => check_profile(profile),
            Heartbeat { report, .. } => check_node_report(report),
            Watch { report, .. } => match report {
                ClientReport::Nothing => Ok(()),
                ClientReport::Source(report) => check_source_report(report),
                ClientReport::Consumer(report) => check_consumer_report(report),
            },
        }
    }
}

impl Request {
    /// Whether the view has room for what it adds is for the controller to say.
    pub fn check_bounds(&self) -> Checked {
        use Request::*;
        match self {
            Stop { .. } | Tune { .. } | Status | LatestStatus | Why | Renew { .. } => Ok(()),
            Open { range, .. } | Stored { range, .. } => check_axes(range.ranges().count()),
            DeclareAbsent(parts) => {
                at_most("the size of the parts to fill", encoded_bytes(parts), MAX_SOURCES_BYTES)?;
                parts.iter().try_for_each(|part| {
                    let note = part.notes.as_ref().map_or(0, |[_, new]| new.len());
                    at_most("the length of a note", note, MAX_TEXT_BYTES)?;
                    check_axes(part.range.ranges().count())
                })
            }
            Submitting { .. } | FinishUpgrade { .. } | GiveUp => Ok(()),
            Gateway(report) => report.check_bounds(),
            Supply(report) => report.check_bounds(),
            Fill { gaps, .. } => {
                at_most("the number of gaps to fill", gaps.len(), MAX_FILLS)?;
                let bounds = gaps.iter().flat_map(|gap| [gap.start, gap.end]);
                bounds.take((2 * gaps.len()).saturating_sub(1)).try_for_each(check_token)
            }
            Rejoin { at, .. } => check_token(*at),
            Succeed { range, earliest_frame, .. } => {
                check_axes(range.ranges().count()).and(check_frame(*earliest_frame))
            }
            Yield { edge, .. } => check_frame(*edge),
            Submit(submission) => check_submission(submission),
            Switch(switch) => check_switch(switch),
            Add(addition) => check_addition(addition),
            Remove { name, at, next, drop, .. } => {
                check_table_names(drop)?;
                at_most("the length of an output's name", name.len(), MAX_TEXT_BYTES)?;
                check_names("the length of the next guests' names", next)?;
                check_token(at.map_or(0, |at| at.0))
            }
            StageTable { entry, .. } => check_table(entry),
            WithdrawTables { positions, .. } => {
                at_most("the number of versions to withdraw", positions.len(), MAX_TABLE_VERSIONS)
            }
            SetTable { at, .. } => check_token(at.map_or(0, |at| at.0)),
            Drain { selection: NodeSelection { nodes, hosts }, .. } => {
                at_most("the number of nodes to drain", nodes.len() + hosts.len(), MAX_NODES)?;
                nodes.iter().chain(hosts).try_for_each(|name| check_node_name(name))
            }
            Forget { node, .. } => check_node_name(node),
            Adopt { adoption, .. } => check_adopted(&adoption.found),
            Mark { acknowledged, note, .. } => {
                check_token(*acknowledged)?;
                at_most("the length of a source's note", note.len(), MAX_TEXT_BYTES)
            }
            Subscribe { name, slice, from, .. } => {
                check_subscription_name(name)?;
                check_slice(slice)?;
                check_token(from.unwrap_or(0))
            }
            Confirm { name, confirmed, .. } => check_subscription_name(name).and(check_token(*confirmed)),
            Unsubscribe { name } | SubscribeToHistory { name } | LeaveHistory { name } => {
                check_subscription_name(name)
            }
            ConfirmHistory { name, updates, .. } => {
                check_subscription_name(name)?;
                at_most("the number of versions to confirm", updates.len(), MAX_TABLE_VERSIONS)
            }
        }
    }
}

fn check_token(token: u64) -> Checked {
    at_most("a position in the stream", token, MAX_TOKEN - 1)
}

fn check_frame(frame: u64) -> Checked {
    at_most("the number of a frame", frame, MAX_FRAME - 1)
}

/// Its stretches must be in order, since they are searched by halving.
fn check_adopted(found: &Adopted) -> Checked {
    let mut last = found.extent;
    for next in found.strays.iter().flat_map(|stray| [stray.start, stray.end]) {
        at_most("a token that a survey lists before another", std::mem::replace(&mut last, next), next)?;
    }
    check_frame(found.from).and(check_token(last))
}

fn check_duration(duration: Duration) -> Checked {
    at_most("a time in seconds", duration.as_secs(), MAX_DURATION.as_secs())
}

fn check_subscription_name(name: &str) -> Checked {
    at_most("the length of a subscription's name", name.len(), MAX_NAME_BYTES)
}

fn check_node_name(name: &str) -> Checked {
    at_most("the length of a node's name", name.len(), MAX_NAME_BYTES)
}

fn check_nodes(nodes: &[NodeId]) -> Checked {
    at_most("the length of a list of nodes", nodes.len(), MAX_NODES)
}

pub(crate) fn check_axes(axes: usize) -> Checked {
    at_most("the number of a token's axes", axes, MAX_AXES)
}

fn check_slice(slice: &Slice) -> Checked {
    check_axes(slice.0.len())?;
    slice.0.keys().try_for_each(|axis| at_most("the length of an axis's name", axis.len(), MAX_NAME_BYTES))
}

fn check_key(key: Key) -> Checked {
    match key {
        Key::Input { frame, .. } => check_frame(frame),
        Key::Snapshot { position, .. } => check_token(position.0),
        Key::Table { .. } | Key::Spill { .. } | Key::Handover { .. } => Ok(()),
    }
}

fn check_items(items: &[Item]) -> Checked {
    items.iter().try_for_each(|item| check_key(item.label.key))
}

fn check_value_request(want: &ValueRequest) -> Checked {
    let Name { tokens, region, .. } = &want.name;
    check_token(tokens.end)?;
    check_axes(region.0.len())?;
    at_most("the number of nodes that were asked first", want.ahead.len(), MAX_NODES_AHEAD)?;
    match want.via {
        Via::Block(key) => check_key(key),
        // A task is looked up in its plan, which knows how far its units go.
        Via::Job(_) | Via::Cache => Ok(()),
    }
}

fn check_profile(profile: &Profile) -> Checked {
    let Profile { name, address, host, pid: _, dir, cores, memory_bytes, disk_bytes, footprint } = profile;
    let Footprint { page_bytes, journal_bytes, index_bytes } = *footprint;
    let overhead = page_bytes.max(journal_bytes).max(index_bytes);
    at_most("the overhead of a block", overhead, MAX_BLOCK_OVERHEAD_BYTES)?;
    check_node_name(name)?;
    at_most("the length of a host's name", host.len(), MAX_NAME_BYTES)?;
    at_most("the length of a node's address or folder", address.len().max(dir.text_bytes()), MAX_TEXT_BYTES)?;
    at_most("the number of a node's cores", *cores as u64, MAX_CORES)?;
    at_most("a node's memory or disk", *memory_bytes.max(disk_bytes), MAX_COUNT)
}

/// The controller keeps one report for each node, and only a member can send one.
fn check_node_report(report: &NodeReport) -> Checked {
    check_nodes(&report.silent)?;
    check_frame(report.exposed_until)?;
    let awaited = report.awaited_state.as_ref().map_or(0, |it| it.stages.len());
    at_most("the number of stages that a snapshot waits for", awaited, AwaitedState::MAX_STAGES)?;
    at_most("the number of stages that are timed", report.usage.meters.stages.len(), Meters::MAX_STAGES)?;
    at_most("the number of blocks with one copy", report.single_copies, MAX_COUNT)?;
    at_most("the number of unreadable blocks", report.unreadable_copies, MAX_COUNT)?;
    report.waiting.iter().try_for_each(check_waiting)
}

fn check_source_report(report: &SourceReport) -> Checked {
    check_token(report.acknowledged)?;
    check_frame(report.next_frame)
}

fn check_consumer_report(report: &ConsumerReport) -> Checked {
    check_subscription_name(&report.subscription)?;
    check_token(report.confirmed.max(report.delivered).max(report.answered.0))?;
    report.waiting.iter().try_for_each(check_waiting)
}

fn check_waiting(waiting: &Waiting) -> Checked {
    at_most("the length of what is waited for", waiting.what.len(), MAX_TEXT_BYTES)?;
    check_nodes(&waiting.on)
}

fn check_submission(submission: &Submission) -> Checked {
    let Submission { run, tables, subscriptions, first_plan, .. } = submission;
    at_most("the size of the program in bytes", encoded_bytes(run), MAX_PROGRAM_BYTES)?;
    check_duration(run.keep.max(run.lead.unwrap_or_default()))?;
    run.fill_after
        .iter()
        .chain([&submission.give_up_after])
        .flatten()
        .copied()
        .try_for_each(check_duration)?;
    tables.iter().try_for_each(check_table)?;
    subscriptions.iter().try_for_each(|(name, _)| check_subscription_name(name))?;
    check_switch(first_plan)
}

pub(crate) fn check_packed_run(run: &Run) -> Checked {
    at_most(
        "the size of the program in bytes, when compressed,",
        encoded_bytes(run),
        MAX_PACKED_PROGRAM_BYTES,
    )
}

fn check_addition(addition: &Addition) -> Checked {
    let Addition { name, program, taps, at, tables, subscriptions, mends, carrying, .. } = addition;
    check_table_names(carrying.carry.iter().flat_map(|(mine, theirs)| [mine, theirs]).chain(&carrying.drop))?;
    at_most("the number of a guest's tables", carrying.sources.len(), tables.len())?;
    check_names("the length of a mended guest's name", mends)?;
    at_most("the length of a guest's name", name.len(), MAX_NAME_BYTES)?;
    at_most("the size of the guest in bytes", encoded_bytes(&(program, taps)), MAX_PROGRAM_BYTES / 4)?;
    at_most("the number of a guest's tables", tables.len(), MAX_GUEST_TABLES)?;
    check_token(at.map_or(0, |at| at.0))?;
    subscriptions.iter().try_for_each(|(name, _)| check_subscription_name(name))
}

fn check_names<'a>(what: &'static str, names: impl IntoIterator<Item = &'a String>) -> Checked {
    at_most(what, names.into_iter().map(|name| name.len() + 1).sum(), MAX_TEXT_BYTES)
}

fn check_table_names<'a>(names: impl IntoIterator<Item = &'a String>) -> Checked {
    let bytes = names.into_iter().map(|name| name.len() + 1).sum();
    at_most("the length of the tables' names", bytes, crate::limits::MAX_TABLES_BYTES)
}

/// Whether there is room for the `next` amendments, and then to remove so many outputs. Guests leave a quarter of the
/// room to removals and faults.
pub(crate) fn check_amendments(amendments: &Amendments, next: &[Amendment], outputs: usize) -> Checked {
    const ENTRY_BYTES: usize = 32;
    let reserve = if let [Amendment::Add(_)] = next { MAX_AMENDMENTS_BYTES / 4 } else { 0 };
    let bytes = encoded_bytes(&(amendments.log(), &amendments.succession, next))
        + (outputs + next.len()) * ENTRY_BYTES;
    at_most("the size in bytes of the run's amendments", bytes, MAX_AMENDMENTS_BYTES - reserve)
}

fn check_switch(switch: &Switch) -> Checked {
    at_most("the number of nodes to leave out", switch.without.len(), MAX_NODES)?;
    switch.without.iter().try_for_each(|name| check_node_name(name))?;
    match &switch.to {
        Target::Best => Ok(()),
        Target::Layout(name) => at_most("the length of a layout's name", name.len(), MAX_NAME_BYTES),
        Target::Plan(plan) => check_plan(plan),
    }
}

pub(crate) fn check_plan(plan: &retune_compiler::Plan) -> Checked {
    at_most("the size of the plan in bytes", encoded_bytes(plan), MAX_PLAN_BYTES)
}

fn check_table(entry: &TableEntry) -> Checked {
    at_most("the length of a table's origin", entry.origin.len(), MAX_TEXT_BYTES)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn what_a_scan_found_must_be_in_order() {
        let check = |extent, strays| check_adopted(&Adopted { from: 0, extent, strays }).is_ok();
        assert!(check(4, vec![8..12, 16..17]));
        assert!(!check(4, vec![16..17, 8..12]) && !check(9, vec![8..12, 16..17]));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases * 100))]

        /// Small bytes are valid tags and lengths, and so lead deep into a message. What the machines make of
        /// those that decode is tried in the simulator.
        #[test]
        fn any_bytes_are_refused_or_make_a_message_that_can_be_judged_and_sent_on(
            tag in 0..32u8,
            rest in prop::collection::vec(prop_oneof![8 => 0..3u8, 2 => 0..20u8, 1 => any::<u8>(), 1 => Just(0xff)], 0..200),
        ) {
            if let Ok(message) = postcard::from_bytes::<Message>(&[&[tag], &rest[..]].concat()) {
                let _ = (message.right(), message.check_bounds());
                let bytes = postcard::to_stdvec(&message).unwrap();
                let again: Message = postcard::from_bytes(&bytes).unwrap();
                prop_assert_eq!(postcard::to_stdvec(&again).unwrap(), bytes);
            }
        }
    }
}
