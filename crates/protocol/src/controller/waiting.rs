//! Says what is being waited for. A subscription that is late always gets a line, and so does input that
//! has stopped, or a control store or disk that hangs. When all is well there is none.

use std::time::Duration;

use retune_compiler::{NodeId, bytes_text};

use super::ingest::disks::{are_disks_filled, hosts_too_small};
use super::membership::doubts::last_holders;
use super::observed::Observed;
use super::progress::eviction::late_state;
use crate::machine::ms;
use crate::model::frames::{fed_elements, input_position, input_shape, input_width, position_bytes};
use crate::model::kept_input::KeptInput;
use crate::model::resolved_view::ResolvedRun;
use crate::model::units::unit_end;
use crate::model::view::{Standing, Subscription};
use crate::wire::report::{ConsumerReport, Waiting};
use crate::wire::status::RunStatus;

/// Output is late once its input has been there for this long.
const LATE: Duration = ms(1500);
/// A task is named once it has run for this long.
const LONG_TASK: Duration = ms(3000);
pub(super) const MAX_MENTIONED: usize = 4;

pub(super) fn delay_of(seen: Observed, run: &ResolvedRun, subscription: &Subscription) -> Duration {
    let stream = run.graph.outputs[subscription.output].stream;
    let next = seen.consumer_of(subscription).map_or(subscription.confirmed, |it| it.delivered);
    if next >= run.length(stream) {
        return Duration::ZERO;
    }
    // Output comes in whole units, so none of a unit is due before all its input has come.
    let ends = run.plans.values().map(|it| unit_end(&run.graph, &it.plan, stream, next));
    let last = ends.fold(next + 1, u64::max).min(run.length(stream)) - 1;
    seen.flow().arrivals.age(seen.now, run.graph.position_of(stream, last))
}

/// The nodes that are down and may have taken a block's last copy with them, as far as they are `named`.
fn nodes_away(seen: Observed, named: impl Fn(NodeId) -> bool) -> String {
    let roster = &seen.view().roster;
    seen.names(roster.in_doubt().filter(|&node| roster[node].is_awaited() && named(node)))
}

/// Causes come before their effects. `dissenters` counts the nodes that remember commits which the store has lost.
pub(super) fn waiting_for(
    seen: Observed,
    run: &ResolvedRun,
    status: &RunStatus,
    dissenters: usize,
) -> Vec<String> {
    if let Some(fault) = &status.fault {
        return vec![format!("nothing: the program has halted, as {fault}")];
    }
    let mut lines = Vec::from_iter(waiting_for_commit(seen));
    lines.extend(status.missing.iter().filter(|it| it.holds_up_output).map(ToString::to_string));
    lines.extend(waiting_for_nodes(seen, dissenters));
    lines.extend((0..run.graph.inputs.len()).flat_map(|input| waiting_for_sources(seen, run, status, input)));
    let kept = KeptInput::of(seen.view(), &run.graph).filter(|kept| kept.from < seen.view().marks.ingested);
    let is_first = |last| last < seen.view().marks.ingested && kept.is_none_or(|kept| last <= kept.from);
    let last_removal = run.graph.last_removal().filter(|&last| is_first(last));
    lines.extend(last_removal.map(|last| {
        let last = last.0;
        format!("a guest: no output is left from position {last}, and the input is kept for `retune add`")
    }));
    lines.extend(kept.map(|kept| format!("a guest: {}", kept.describe(&run.graph))));
    lines.extend(waiting_for_room(seen, run));
    let lull = seen.flow().arrivals.lull(seen.now);
    if lines.is_empty() && !run.has_ended() && lull > LATE {
        lines.push(format!("input: the sources have had nothing acknowledged for {} s", lull.as_secs()));
    }
    if !run.has_ended() && lull > LATE {
        lines.extend(waiting_for_hosts(seen));
    }
    if let names = seen.names(last_holders(seen))
        && !names.is_empty()
    {
        lines.push(format!("{names}, which may have the last copy of acknowledged input; keep each disk"));
    }
    lines.extend(waiting_for_tasks(seen, run));
    lines.extend(waiting_for_values(seen));
    let late = seen.view().holding_subscriptions().filter_map(|it| waiting_for_consumer(seen, run, it));
    lines.extend(late.take(MAX_MENTIONED));
    lines.extend(waiting_for_reports(seen));
    lines.extend(waiting_for_new_hosts(seen));
    lines
}

fn waiting_for_reports(seen: Observed) -> Option<String> {
    let alive = seen.view().roster.alive();
    let late = alive.filter(|&node| !seen.membership.detector().is_report_fresh(seen.now, node)).count();
    (late > 1 && seen.membership.detector().doubts_itself(seen.now)).then(|| {
            format!(
                "reports from {late} nodes; with so many late, the controller suspects an overload, and waits longer \
                 before it marks any down"
            )
        })
}

pub(super) fn is_store_hung(seen: Observed) -> bool {
    seen.log.waited(seen.now).is_some_and(|waited| waited > LATE)
}

fn waiting_for_commit(seen: Observed) -> Option<String> {
    let waited = seen.log.waited(seen.now).filter(|_| is_store_hung(seen))?;
    Some(format!("the control store, which has taken no commit for {} s", waited.as_secs()))
}

fn waiting_for_nodes(seen: Observed, dissenters: usize) -> Vec<String> {
    let (view, mut lines) = (seen.view(), Vec::new());
    if dissenters > 0 {
        lines.push(format!(
                "{dissenters} nodes that stay out, because they have seen commits that the control store has lost; \
                 bring back its newest data, or start again with it and the nodes' folders empty"
            ));
    }
    let heard = seen.membership.reports().keys().copied().filter(|&node| !seen.is_quiet(node));
    if let names = seen.names(heard.filter(|&node| seen.membership.has_other_graph(node)))
        && !names.is_empty()
    {
        lines.push(format!(
            "the controller's build of retune on {names}: the one there makes another graph of the program"
        ));
    }
    if view.plans.log.is_empty() {
        lines.push("the tables to reach the nodes".into());
    }
    let answering = view.roster.serving().filter(|&node| !seen.is_quiet(node));
    if answering.clone().count() < 2 {
        lines.push("a second node, because input is acknowledged only on two".into());
    } else if !view.roster.is_safe_on(answering) {
        lines.push(
            "a second host to answer or be marked down, because input is acknowledged only on two".into(),
        );
    }
    let is_scanning =
        view.sources.iter().any(|source| source.adoptions.latest().is_some() && !source.is_decided());
    if let away = nodes_away(seen, |node| view.is_waited_for(node))
        && is_scanning
        && !away.is_empty()
    {
        let why = "which may hold input that a restarted source must not contradict";
        lines.push(format!("{away}, {why} (or `retune give-up`, or `retune forget --accept-loss`)"));
    }
    // A source that has not restarted adopts nothing less than it knows to be acknowledged.
    if let given_up = nodes_away(seen, |node| view.is_passed_over(node))
        && is_scanning
        && !given_up.is_empty()
    {
        lines.push(format!(
            "{given_up}, given up, but with input that a running source may need (or `retune give-up`)"
        ));
    }
    let has_unreadable = |&node: &NodeId| seen.report(node).is_some_and(|it| it.unreadable_copies > 0);
    if let names = seen.names(view.roster.alive().filter(has_unreadable))
        && !names.is_empty()
    {
        lines.push(format!(
            "unreadable blocks on {names}, which are being read again and fetched from other nodes"
        ));
    }
    let troubles = seen.membership.reports().iter().filter_map(|(&node, report)| {
        let (name, why) = (view.roster.name(node), report.disk_trouble.as_ref()?);
        if view.roster.is_alive(node) {
            return Some(format!("the disk of {name}: {why}"));
        }
        let is_told = view.roster[node].standing == Standing::Member && !seen.is_quiet(node);
        is_told.then(|| format!("the disk of {name}: {why}; the node stays down until it works again"))
    });
    lines.extend(troubles.take(MAX_MENTIONED));
    lines
}

fn waiting_for_sources(seen: Observed, run: &ResolvedRun, status: &RunStatus, input: usize) -> Vec<String> {
    let (graph, name) = (&run.graph, &run.graph.inputs[input].name);
    let sources = status.sources.iter().filter(|source| source.input == *name);
    let (fed, all) = (fed_elements(graph, &seen.view().sources, input), input_shape(graph, input).elements());
    if fed < all {
        let has_whole_rows = sources.clone().all(|source| source.other_axes.0.is_empty());
        let (each, unit) =
            if has_whole_rows { (all / input_width(graph, input), "") } else { (1, " elements") };
        return vec![format!("sources of `{name}`: only {} of {}{unit} are fed", fed / each, all / each)];
    }
    // Inputs go in step, so a source can also trail one of another input.
    let position = |input, tokens: u64| input_position(graph, input, tokens.min(run.bounds.ends[input])).0;
    let all = seen.view().sources.iter().zip(&status.sources);
    let furthest = all.map(|(entry, source)| position(entry.input, source.acknowledged)).max().unwrap_or(0);
    let lag = seen.flow().ingress.over(LATE) + graph.frame;
    let has_stopped = seen.flow().arrivals.lull(seen.now) > LATE;
    let lines = sources.filter(|source| source.acknowledged < run.bounds.ends[input]).filter_map(|source| {
        let ((start, end), at) = (source.range, position(input, source.acknowledged));
        let trouble = match source.connected {
            _ if source.absent && has_stopped && at < furthest => "is absent, and not yet filled".into(),
            _ if source.absent => return None,
            false if has_stopped => format!("has gone away at token {}", source.acknowledged),
            _ if at + lag < furthest => format!("is at position {at} of {furthest}"),
            _ => return None,
        };
        Some(format!("the source of `{name}` {start}..{end}{}, which {trouble}", source.other_axes))
    });
    lines.take(MAX_MENTIONED).collect()
}

fn waiting_for_hosts(seen: Observed) -> Vec<String> {
    let lines = hosts_too_small(seen).into_iter().map(|host| {
        format!(
            "room on host `{host}`, which is too small for its copy of the input; \
             add nodes there, or `retune drain --host {host}`"
        )
    });
    lines.take(MAX_MENTIONED).collect()
}

fn waiting_for_new_hosts(seen: Observed) -> Option<String> {
    let waiting = seen.view().roster.iter().filter(|(_, member)| member.awaits_room());
    let host = &waiting.clone().next()?.1.profile.host;
    let names = seen.names(waiting.map(|(node, _)| node));
    Some(format!(
        "room on host `{host}`, which is too small for its copy of the input; all input lies on one host, and no more goes to \
         {names}; add nodes there, or `retune drain --host {host}`"
    ))
}

fn waiting_for_room(seen: Observed, run: &ResolvedRun) -> Option<String> {
    let (view, graph) = (seen.view(), &run.graph);
    // The limit never falls, so the disks of a cluster that has shrunk fill up before it is reached.
    let has_stopped = !run.has_ended() && seen.flow().arrivals.lull(seen.now) > LATE;
    if view.marks.ingested < view.marks.limit && !(has_stopped && are_disks_filled(seen, run)) {
        return None;
    }
    let position = |it: &&Subscription| graph.position_of(graph.outputs[it.output].stream, it.confirmed);
    let is_unfinished = |it: &&Subscription| it.confirmed < run.length(graph.outputs[it.output].stream);
    let hindmost = view.holding_subscriptions().filter(is_unfinished).min_by_key(position);
    // A snapshot above the floor lies where every subscription has confirmed, so none of those keeps the floor down.
    let saving = view.marks.saving.as_ref().filter(|(position, _)| *position > view.marks.floor);
    let whom = match (saving, hindmost.filter(|it| position(it) < view.marks.ingested)) {
        (Some((position, savers)), _) => match late_state(seen).and_then(|late| late.stages.first().copied())
        {
            Some(stage) => format!("the state of `{}` to reach position {}", graph[stage].name, position.0),
            None => {
                format!("{} to store the snapshot at position {}", seen.names(savers.clone()), position.0)
            }
        },
        (None, Some(Subscription { name, output, confirmed, .. })) => {
            format!(
                "the subscription `{name}` to confirm `{}` beyond {confirmed}",
                graph.outputs[*output].name
            )
        }
        _ => "the floor to rise".into(),
    };
    Some(format!("{whom}: the disks are full, so ingress is held"))
}

/// Tasks that have been on a core for long, as one is when a written stage spins.
fn waiting_for_tasks(seen: Observed, run: &ResolvedRun) -> Vec<String> {
    let roster = &seen.view().roster;
    let lines = roster.alive().filter_map(|node| {
        let report = seen.report(node).filter(|report| report.run == Some(run.id))?;
        let task = report.longest_task.filter(|task| task.elapsed > LONG_TASK)?;
        let piece =
            run.plans.get(&task.epoch).and_then(|it| Some((it.plan.pieces.get(task.piece)?, &it.graph)));
        let (piece, graph) = piece?;
        let stages: Vec<_> = piece.stages.iter().map(|&stage| &*graph[stage].name).collect();
        Some(format!(
            "{} to compute `{}` at position {}: the task has run for {} s",
            roster.name(node),
            stages.join(" + "),
            task.position.0,
            task.elapsed.as_secs()
        ))
    });
    lines.take(MAX_MENTIONED).collect()
}

/// The oldest things that nodes and consumers have asked for.
fn waiting_for_values(seen: Observed) -> Vec<String> {
    let by_nodes = seen.view().roster.alive().filter_map(|node| seen.report(node)?.waiting.as_ref());
    let by_consumers = seen.consumers().filter_map(|(consumer, _)| consumer.waiting.as_ref());
    // Requests stand ahead of their input, and that part of the wait is nobody's fault.
    let due = |waiting: &Waiting| waiting.waited.min(seen.flow().arrivals.age(seen.now, waiting.position));
    let mut waits: Vec<&Waiting> = by_nodes.chain(by_consumers).filter(|it| due(it) > LATE).collect();
    waits.sort_by_key(|waiting| (waiting.position, &waiting.what));
    waits.dedup_by_key(|waiting| &waiting.what);
    let away = nodes_away(seen, |_| true);
    let elsewhere = if away.is_empty() { away } else { format!("; it may be only on {away} (down)") };
    let lines = waits.into_iter().take(MAX_MENTIONED).map(|waiting| {
        let Waiting { position, what, on, .. } = waiting;
        let silent = seen.names(on.iter().copied().filter(|&node| seen.is_quiet(node)));
        let silent = if silent.is_empty() { silent } else { format!("; no word from {silent}") };
        let (on, seconds) = (seen.names(on.iter().copied()), due(waiting).as_secs());
        format!("{what} at position {}, asked of {on} for {seconds} s{silent}{elsewhere}", position.0)
    });
    lines.collect()
}

fn waiting_for_consumer(seen: Observed, run: &ResolvedRun, subscription: &Subscription) -> Option<String> {
    let delay = Some(delay_of(seen, run, subscription)).filter(|&delay| delay > LATE)?;
    let (name, output) = (&subscription.name, &run.graph.outputs[subscription.output]);
    let whom = match seen.consumer_of(subscription) {
        None => "a consumer to connect".into(),
        Some(ConsumerReport { waiting: None, delivered, .. })
            if run.graph.position_of(output.stream, *delivered) >= seen.log.committed.marks.ingested =>
        {
            "a commit that moves the table horizon".into()
        }
        Some(ConsumerReport { waiting: None, .. }) => "the consumer to take what it has been sent".into(),
        Some(ConsumerReport { waiting: Some(Waiting { position, .. }), .. }) => {
            let positions = seen.view().marks.ingested.0.saturating_sub(position.0);
            let bytes = positions as f64 * position_bytes(&run.graph);
            format!("the nodes to work off {} of input", bytes_text(bytes as u64))
        }
    };
    Some(format!("{whom}: `{}` is {} s late for the subscription `{name}`", output.name, delay.as_secs()))
}
