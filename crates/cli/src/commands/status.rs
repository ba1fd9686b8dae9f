//! `retune status`

use miette::{IntoDiagnostic, Result};
use retune_client::status::{
    self, Evidence, GatewayStatus, LevelFault, NodeStatus, RunStatus, StageLoad, StoreMember,
    StoreMemberState, UnusableSender,
};

use crate::cluster::ClusterArgs;
use crate::text::{bytes, columns, print, printable};

const MAX_LISTED_FILLS: usize = 8;
const MAX_LISTED_FEEDS: usize = 4;
/// A gateway whose last report is older than this is shown as silent.
const SILENT_GATEWAY_SECONDS: f64 = 1.0;

#[derive(clap::Args)]
pub struct Status {
    /// Print everything, for programs to read
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let mut status =
            cluster.with_client(async |client| client.latest_status().await.into_diagnostic())?;
        // Shorter names first, so that node2 comes before node10.
        status.nodes.sort_by_key(|node| (node.name.len(), node.name.clone()));
        print(&if self.json {
            serde_json::to_string_pretty(&status).into_diagnostic()? + "\n"
        } else {
            describe(&status)
        })
    }
}

fn describe(status: &status::Status) -> String {
    let up = status.nodes.iter().filter(|node| node.state == "up").count();
    let mut lines = vec![format!(
        "{}; {up} of {} nodes up; led by {}",
        status.state,
        status.nodes.len(),
        status.controller
    )];
    if !status.confirmed {
        lines.push("unconfirmed: the control store does not answer, so all this may be out of date".into());
    }
    lines.extend(status.run.iter().flat_map(summary));
    if status.unreadable_copies > 0 {
        lines.push(format!("copies that cannot be read: {}", status.unreadable_copies));
    }
    if status.single_copies > 0 {
        lines.push(format!("blocks with only one copy: {}", status.single_copies));
    }
    if status.stale_nodes > 0 && status.run.is_some() {
        lines.push(format!(
            "nodes whose figures are out of date: {}; blocks with only one copy may be uncounted",
            status.stale_nodes
        ));
    }
    lines.extend(super::upgrade::summary(status));
    lines.extend(status.store_members.iter().filter_map(store_trouble));
    lines.extend(status.waiting_for.iter().map(|what| format!("waiting for {what}")));
    let mut parts = vec![String::from_iter(lines.iter().map(|line| printable(line) + "\n"))];
    parts.extend(status.run.iter().flat_map(clients));
    parts.push(nodes(&status.nodes));
    parts.join("\n")
}

fn store_trouble(StoreMember { name, state }: &StoreMember) -> Option<String> {
    match state {
        StoreMemberState::Up => None,
        StoreMemberState::Learner => Some(format!("etcd member {name} is a learner, and has no vote yet")),
        StoreMemberState::Down if name.starts_with('/') => {
            Some(format!("the control store has a single copy, since {name} cannot be written"))
        }
        StoreMemberState::Down => Some(format!(
            "etcd member {name} is down; start it with `retune etcd` (or `retune up`, if that started it), and never bare"
        )),
    }
}

fn summary(run: &RunStatus) -> Vec<String> {
    let mut lines = vec![
        format!("run {} of {}; the tuner is {}", run.id, run.program, if run.tuning { "on" } else { "off" }),
        format!(
            "in {}/s, out {}/s, backlog {}, held {}, delay {:.1} s",
            bytes(run.ingest_rate as u64),
            bytes(run.output_rate as u64),
            bytes(run.backlog_bytes),
            bytes(run.held_bytes),
            run.delay_seconds
        ),
        format!("positions: confirmed {}, acknowledged {}, admitted {}", run.floor, run.ingested, run.limit),
    ];
    lines.extend(run.capacity.map(|rate| match run.evidence {
        Evidence::Measured => format!("the plan can carry {}/s, as measured flat out", bytes(rate as u64)),
        Evidence::Forecast => format!("the plan can carry about {}/s", bytes(rate as u64)),
        Evidence::Unknown => "what the plan can carry is not known under this load".into(),
    }));
    lines.extend(time_by_stage(&run.stage_loads));
    lines.extend(run.horizon.map(|horizon| format!("tables are final before position {horizon}")));
    lines.extend(
        run.plans.iter().map(|plan| format!("epoch {} from {}: {}", plan.epoch, plan.cut, plan.summary)),
    );
    lines.extend(run.preparing.map(|epoch| format!("epoch {epoch} is being prepared")));
    lines.extend(
        run.on_probation.map(|epoch| format!("epoch {epoch} is on probation, and may yet be undone")),
    );
    lines.extend(
        run.undone.map(|epoch| format!("epoch {epoch} has been undone, and is handing its work back")),
    );
    // All that are still open, and the latest few of the others.
    let (open, mut closed): (Vec<_>, Vec<_>) = run.filled.iter().partition(|filled| filled.end.is_none());
    closed.sort_by_key(|filled| filled.end);
    let older = closed.len().saturating_sub(MAX_LISTED_FILLS);
    lines.extend(
        (older > 0).then(|| format!("{older} earlier stretches are filled with zeros; --json lists them")),
    );
    lines.extend(closed[older..].iter().chain(&open).map(ToString::to_string));
    let older = run.losses.len().saturating_sub(MAX_LISTED_FILLS);
    lines.extend((older > 0).then(|| format!("input was lost {older} times before; --json lists that")));
    lines.extend(run.losses[older..].iter().map(ToString::to_string));
    let resumed = run.resumed.iter().filter(|it| it.follows_a_loss);
    lines.extend(resumed.rev().take(MAX_LISTED_FILLS).map(ToString::to_string));
    // What holds up output is among the things that are waited for.
    lines.extend(run.missing.iter().filter(|it| !it.holds_up_output).map(ToString::to_string));
    lines.extend(run.gateways.iter().flat_map(gateway_trouble));
    lines.extend(run.fault.iter().map(|fault| format!("halted: {fault}")));
    lines
}

/// `--json` lists more.
const MAX_LISTED_KERNELS: usize = 8;

fn time_by_stage(loads: &[StageLoad]) -> Option<String> {
    let total = Some(loads.iter().map(|load| load.cores).sum::<f64>()).filter(|&total| total > 0.0)?;
    let parts = loads.iter().take(MAX_LISTED_KERNELS).map(|StageLoad { stages, cores }| {
        let name = match &stages[..] {
            [] => "moving data".into(),
            [first, _, _, _, .., last] => format!("{first} + {} more + {last}", stages.len() - 2),
            _ => stages.join(" + "),
        };
        format!("{name} {:.0}%", 100.0 * cores / total)
    });
    Some(format!("{total:.2} cores are at work: {}", Vec::from_iter(parts).join(", ")))
}

/// An antenna is named if less of it arrives. The dashboard and the alert have the same limit.
const POOR_SHARE: f32 = 0.99;

fn gateway_trouble(gateway: &GatewayStatus) -> impl Iterator<Item = String> {
    let name = format!("the gateway of {} at {}", slice_name(gateway), gateway.link);
    let unsaved = gateway.counts.get("unsaved").filter(|&&count| count > 0);
    let unsaved = unsaved.map(|count| format!("{name} has lost {count} packets that it could not salvage"));
    let senders =
        gateway.unusable_senders.iter().map(move |UnusableSender { sender, cause, cure, .. }| {
            format!("{name} cannot use the sender {sender}: {cause}; {cure}")
        });
    let poor = Vec::from_iter(gateway.arrived.iter().zip(gateway.range.0..).filter(|it| *it.0 < POOR_SHARE));
    let worst = poor.iter().min_by(|one, other| one.0.total_cmp(other.0)).filter(|_| gateway.active);
    let lacking = worst.map(|&(share, antenna)| {
        let (count, all, percent) = (poor.len(), gateway.arrived.len(), (100.0 * share).floor());
        format!(
            "{} lacks samples of {count} of {all} antennas; {percent}% of antenna {antenna} arrive",
            slice_name(gateway)
        )
    });
    let faults = [(LevelFault::Clipping, "clip"), (LevelFault::Weak, "are weak")].map(|(fault, words)| {
        let feeds = Vec::from_iter(gateway.levels.iter().filter(|it| it.fault == Some(fault)));
        let named = feeds.iter().take(MAX_LISTED_FEEDS).map(|it| {
            let (power, percent) = (decibels(it.power), 100.0 * it.clipped);
            format!("antenna {} pol {} at {power} dBFS, {percent:.1}% clipped", it.antenna, it.pol)
        });
        let (count, all, named) = (feeds.len(), gateway.levels.len(), Vec::from_iter(named).join("; "));
        (count > 0).then(|| format!("{count} of the {all} feeds of {} {words}: {named}", slice_name(gateway)))
    });
    senders.chain(unsaved).chain(lacking).chain(faults.into_iter().flatten())
}

fn decibels(power: f32) -> String {
    format!("{:.1}", 10.0 * power.log10())
}

fn slice_name(gateway: &GatewayStatus) -> String {
    format!("{} {}..{}{}", gateway.input, gateway.range.0, gateway.range.1, gateway.other_axes)
}

fn gateways(gateways: &[GatewayStatus]) -> String {
    let rows = gateways.iter().map(|it| {
        let role = if it.active { "active" } else { "standby" }.to_string()
            + if it.report_age_seconds > SILENT_GATEWAY_SECONDS { ", silent" } else { "" };
        let [real, missing, salvaged] = ["real_samples", "missing_samples", "salvaged_samples"]
            .map(|name| it.counts.get(name).map_or("?".into(), u64::to_string));
        let powers = || it.levels.iter().map(|level| level.power);
        let range = powers().reduce(f32::min).zip(powers().reduce(f32::max));
        let power = range.map_or("-".into(), |(low, high)| format!("{}..{}", decibels(low), decibels(high)));
        [slice_name(it), role, real, missing, salvaged, it.listening.clone(), it.link.clone(), power]
    });
    columns(["GATEWAY", "ROLE", "REAL", "MISSING", "SALVAGED", "LISTENING", "LINK", "DBFS"], rows)
}

fn clients(run: &RunStatus) -> Vec<String> {
    let presence = |connected| if connected { "connected" } else { "away" }.to_string();
    let sources = run.sources.iter().enumerate().map(|(index, source)| {
        let state = match source.end {
            Some(_) => "closed".into(),
            None if source.absent => "absent, filled with zeros".into(),
            None => match run.suppliers.iter().find(|it| it.sources.contains(&index)) {
                Some(it) => format!("supplied from {}, {:.2} s late", it.host, it.late_seconds),
                None => presence(source.connected),
            },
        };
        [
            format!("{} {}..{}{}", source.input, source.range.0, source.range.1, source.other_axes),
            source.acknowledged.to_string(),
            state,
        ]
    });
    let subscriptions = run.subscriptions.iter().map(|it| {
        let state = presence(it.connected) + if it.best_effort { ", best effort" } else { "" };
        [it.name.clone(), it.output.clone(), it.confirmed.to_string(), state]
    });
    let histories = run.history_subscriptions.iter().map(|it| {
        let state = format!("unsaved versions: {}", it.unsaved_versions);
        [it.name.clone(), "(tables)".into(), it.horizon.to_string(), state]
    });
    let subscriptions = Vec::from_iter(subscriptions.chain(histories));
    let outputs = run.outputs.iter().map(|it| {
        let until = it.until.map_or(String::new(), |until| until.to_string());
        let state = match (&it.fault, it.tokens) {
            _ if it.evicted => "evicted, as its best-effort guest fell behind".into(),
            (Some(fault), _) => format!("ended, as {fault}"),
            (None, Some(tokens)) => format!("removed, with {tokens} tokens in all"),
            (None, None) => "going on".into(),
        };
        [it.name.clone(), it.from.to_string(), until, state]
    });
    let is_amended = run.outputs.iter().any(|it| it.until.is_some() || it.name.contains('.'));
    let tables = [
        is_amended.then(|| columns(["OUTPUT", "FROM", "UNTIL", "STATE"], outputs)),
        (!run.sources.is_empty()).then(|| columns(["SOURCE", "ACKNOWLEDGED", "STATE"], sources)),
        (!run.suppliers.is_empty()).then(|| {
            let (all, idle) = (run.suppliers.len(), run.suppliers.iter().filter(|it| it.sources.is_empty()));
            format!("suppliers: {all}, idle: {}, slices moved: {}\n", idle.count(), run.moved_slices)
        }),
        (!run.gateways.is_empty()).then(|| gateways(&run.gateways)),
        (!subscriptions.is_empty())
            .then(|| columns(["SUBSCRIPTION", "OUTPUT", "CONFIRMED", "STATE"], subscriptions)),
    ];
    tables.into_iter().flatten().collect()
}

fn nodes(nodes: &[NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        [
            node.name.clone(),
            node.state.clone()
                + if node.catching_up { ", catching up" } else { "" }
                + if node.stale && node.state == "up" { ", stale" } else { "" },
            format!("{:.0}%", node.share * 100.0),
            node.speed.map_or("?".into(), |speed| format!("{speed:.2}"))
                + &node.blame.as_ref().map_or(String::new(), |blame| format!(", slow {blame}")),
            node.blocks.to_string(),
            bytes(node.stored_bytes),
            bytes(node.memory_bytes),
            node.address.clone(),
        ]
    });
    columns(["NODE", "STATE", "SHARE", "SPEED", "BLOCKS", "DISK", "MEMORY", "ADDRESS"], rows)
}
