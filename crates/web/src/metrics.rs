//! The status, for Prometheus. Each scrape starts afresh, so what has left the cluster leaves the metrics.

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use retune_client::USUAL_FLAGS;
use retune_client::status::{GatewayStatus, Level, LevelFault, NodeStatus, RunStatus, SourceStatus, Status};

use crate::routes::Site;

const RUN_STATES: [&str; 5] = ["idle", "loading", "running", "ended", "halted"];
const NODE_STATES: [&str; 6] = ["up", "joining", "silent", "down", "draining", "drained"];

/// A name, its help, and how to read it off. Names that end in `_total` are counters.
type Figure<T> = (&'static str, &'static str, fn(&T) -> f64);

const OF_CLUSTER: &[Figure<Status>] = &[
    ("epoch", "The number of the newest plan.", |it| it.epoch.0 as f64),
    ("unreadable_copies", "Copies on disk whose last read failed.", |it| it.unreadable_copies as f64),
    ("single_copies", "Blocks, tables and snapshots on only one node.", |it| it.single_copies as f64),
    ("stale_nodes", "Nodes whose figures are out of date, so that single copies may be uncounted.", |it| {
        it.stale_nodes as f64
    }),
    ("waiting_for", "How many things the status says are being waited for.", |it| {
        it.waiting_for.len() as f64
    }),
];

const OF_RUN: &[Figure<RunStatus>] = &[
    ("ingest_bytes_per_second", "Input being acknowledged.", |it| it.ingest_rate),
    ("output_bytes_per_second", "Input whose output is reaching a consumer.", |it| it.output_rate),
    ("backlog_bytes", "Input whose output has reached no consumer.", |it| it.backlog_bytes as f64),
    ("delay_seconds", "The longest delay of any subscription.", |it| it.delay_seconds),
    ("ingested_positions_total", "All input before this is acknowledged.", |it| it.ingested as f64),
    ("confirmed_positions_total", "All output before this is confirmed.", |it| it.floor as f64),
    ("store_used_ratio", "Of the room for input. At 1, ingress is held.", RunStatus::store_used),
    ("suppliers", "Processes that send the slices which they are given.", |it| it.suppliers.len() as f64),
    ("moved_slices_total", "Moves between suppliers under this leader.", |it| it.moved_slices as f64),
    (
        "missing_stretches",
        "Stretches of input that was or may have been acknowledged, and snapshots and tables, that no node in service has.",
        |it| {
            it.missing.as_ref().map_or(0, |it| {
                let stretches = it.input.iter().map(|it| it.tokens.len()).sum::<usize>();
                stretches + it.unproven.len() + it.snapshot.iter().len() + it.tables.len()
            }) as f64
        },
    ),
    ("waiting_for_lost_input", "Whether output needs any of that.", |it| {
        it.missing.as_ref().is_some_and(|it| it.holds_up_output).into()
    }),
    ("lost_tokens_total", "Tokens of single sources that have been given up.", |it| {
        it.losses.iter().flat_map(|loss| &loss.input).map(|it| it.token_count() as f64).sum()
    }),
    ("tuning", "Whether the tuner is on.", |it| it.tuning.into()),
    ("switching", "Whether a plan is being prepared, or two overlap.", |it| {
        (it.preparing.or(it.undone).is_some() || it.plans.len() > 1).into()
    }),
];

/// The one count of a gateway that can fall, and so is no counter.
const HELD_SAMPLES: &str = "held_samples";

const OF_GATEWAY: &[Figure<GatewayStatus>] = &[
    ("gateway_active", "1 if it writes its antennas, and 0 for a standby.", |it| it.active.into()),
    ("gateway_report_age_seconds", "How long ago it last reported.", |it| it.report_age_seconds),
    ("gateway_held_samples", "Samples in its memory.", |it| {
        it.counts.get(HELD_SAMPLES).map_or(0.0, |&count| count as f64)
    }),
];

const OF_FEED: &[Figure<Level>] = &[
    (
        "feed_power_ratio",
        "The mean square of its real numbers in the last five seconds, where full scale is 1.",
        |it| it.power.into(),
    ),
    ("feed_clipped_ratio", "The fraction of those that were at full scale.", |it| it.clipped.into()),
    ("feed_clipping", "1 if that is over 3%.", |it| (it.fault == Some(LevelFault::Clipping)).into()),
    ("feed_weak", "1 if it has at most a tenth of the median feed's power.", |it| {
        (it.fault == Some(LevelFault::Weak)).into()
    }),
];

const OF_NODE: &[Figure<NodeStatus>] = &[
    ("node_share_ratio", "Its fraction of new input.", |it| it.share),
    ("node_stored_bytes", "On its disk.", |it| it.stored_bytes as f64),
    ("node_memory_bytes", "The part of its memory budget in use.", |it| it.memory_bytes as f64),
    ("node_queued_tasks", "Tasks that wait for a core.", |it| it.usage.queue as f64),
    ("node_busy_seconds_total", "Time on its workers.", |it| it.usage.busy.as_secs_f64()),
    ("node_wasted_seconds_total", "Time on results that nobody took.", |it| it.usage.wasted.as_secs_f64()),
    ("node_disk_busy_seconds_total", "Time in writes and syncs.", |it| {
        it.usage.meters.disk_busy.as_secs_f64()
    }),
    ("node_received_bytes_total", "From the network.", |it| it.usage.meters.received_bytes as f64),
    ("node_sent_bytes_total", "To the network.", |it| it.usage.meters.sent_bytes as f64),
];

/// Succeeds even with no leader, so that Prometheus can tell that from a controller that is down.
pub async fn scrape(site: Site) -> impl IntoResponse {
    let (page, sight) = (Page::default(), site.monitor.look().await);
    page.add("leader_reachable", "Whether a leading controller answers.", [], [([], sight.is_ok().into())]);
    if let Ok(sight) = sight {
        page.cluster(&sight.status);
        page.nodes(&sight.status.nodes);
        sight.status.run.iter().for_each(|run| page.run(run));
    }
    let text = TextEncoder::new().encode_to_string(&page.0.gather()).expect("no family is empty");
    ([(CONTENT_TYPE, TEXT_FORMAT)], text)
}

#[derive(Default)]
struct Page(Registry);

impl Page {
    fn cluster(&self, status: &Status) {
        OF_CLUSTER.iter().for_each(|(name, help, read)| self.add(name, help, [], [([], read(status))]));
        let states = RUN_STATES.map(|state| ([state.into()], (status.state == state).into()));
        self.add("state", "1 for the state that the run is in.", ["state"], states);
        let count = |state| status.nodes.iter().filter(|node| node.state == state).count() as f64;
        self.add("nodes", "Nodes in each state.", ["state"], NODE_STATES.map(|it| ([it.into()], count(it))));
    }

    fn run(&self, run: &RunStatus) {
        OF_RUN.iter().for_each(|(name, help, read)| self.add(name, help, [], [([], read(run))]));
        let open = run.sources.iter().filter(|source| source.end.is_none());
        let sources = open.map(|it| {
            (
                [it.input.clone(), format!("{}..{}{}", it.range.0, it.range.1, it.other_axes)],
                it.connected.into(),
            )
        });
        self.add("source_connected", "For each source that has not closed.", ["input", "range"], sources);
        let delays =
            run.subscriptions.iter().map(|it| ([it.name.clone(), it.output.clone()], it.delay_seconds));
        let help = "The age of the input of the oldest output that it lacks.";
        self.add("subscription_delay_seconds", help, ["subscription", "output"], delays);
        let ended = run.outputs.iter().filter(|it| it.evicted || it.fault.is_some());
        let ended =
            ended.map(|it| ([it.name.clone(), if it.evicted { "evicted" } else { "fault" }.into()], 1.0));
        self.add(
            "guest_output_ended",
            "1 if its guest has failed or was evicted.",
            ["output", "cause"],
            ended,
        );
        self.gateways(&run.gateways, &run.sources);
    }

    fn gateways(&self, gateways: &[GatewayStatus], sources: &[SourceStatus]) {
        let names = |it: &GatewayStatus| {
            [it.input.clone(), format!("{}..{}{}", it.range.0, it.range.1, it.other_axes), it.link.clone()]
        };
        for (name, help, read) in OF_GATEWAY {
            self.add(
                name,
                help,
                ["input", "range", "gateway"],
                gateways.iter().map(|it| (names(it), read(it))),
            );
        }
        let counts = gateways.iter().flat_map(|it| {
            it.counts.iter().filter(|(name, _)| *name != HELD_SAMPLES).map(move |(name, &count)| {
                let [input, range, gateway] = names(it);
                ([input, range, gateway, name.clone()], count as f64)
            })
        });
        let labels = ["input", "range", "gateway", "count"];
        self.add("gateway_counts_total", "The counts of packets and samples that it prints.", labels, counts);
        let shares = gateways.iter().filter(|it| it.active).flat_map(|it| {
            it.arrived.iter().zip(it.range.0..).map(move |(&share, antenna)| {
                let [input, range, gateway] = names(it);
                ([input, range, gateway, antenna.to_string()], share.into())
            })
        });
        // Nobody reports for a slice that zeros stand in for.
        let filled = sources.iter().filter(|it| it.absent && it.input != USUAL_FLAGS).flat_map(|it| {
            let range = format!("{}..{}{}", it.range.0, it.range.1, it.other_axes);
            (it.range.0..it.range.1).map(move |antenna| {
                ([it.input.clone(), range.clone(), String::new(), antenna.to_string()], 0.0)
            })
        });
        let help = "The fraction of an antenna's samples of the last five seconds that arrived.";
        self.add(
            "antenna_arrived_ratio",
            help,
            ["input", "range", "gateway", "antenna"],
            shares.chain(filled),
        );
        let feeds = || {
            gateways.iter().flat_map(|it| {
                it.levels.iter().map(move |level| {
                    let [input, range, gateway] = names(it);
                    ([input, range, gateway, level.antenna.to_string(), level.pol.to_string()], level)
                })
            })
        };
        for (name, help, read) in OF_FEED {
            let labels = ["input", "range", "gateway", "antenna", "pol"];
            self.add(name, help, labels, feeds().map(|(names, level)| (names, read(level))));
        }
        let senders = gateways.iter().flat_map(|it| {
            it.unusable_senders.iter().cloned().map(move |sender| {
                let [input, range, gateway] = names(it);
                ([input, range, gateway, sender.sender, sender.cause, sender.cure], 1.0)
            })
        });
        let labels = ["input", "range", "gateway", "sender", "cause", "cure"];
        self.add("gateway_unusable_sender", "1 while it cannot use that sender's packets.", labels, senders);
    }

    fn nodes(&self, nodes: &[NodeStatus]) {
        let alive = || nodes.iter().filter(|node| node.state != "down");
        for (name, help, read) in OF_NODE {
            self.add(name, help, ["node"], alive().map(|node| ([node.name.clone()], read(node))));
        }
        let states = nodes.iter().map(|node| ([node.name.clone(), node.state.clone()], 1.0));
        self.add("node_state", "1, with the state that it is in.", ["node", "state"], states);
        let speeds = alive().filter_map(|node| Some(([node.name.clone()], node.speed?)));
        self.add("node_speed_ratio", "Its measured speed, where a median node has 1.", ["node"], speeds);
        let slow = alive().filter_map(|node| Some(([node.name.clone(), node.blame.clone()?], 1.0)));
        self.add("node_slow", "1 while its processor, link or disk counts as slow.", ["node", "blame"], slow);
    }

    fn add<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        rows: impl IntoIterator<Item = ([String; N], f64)>,
    ) {
        let (options, rows) = (Opts::new(name, help).namespace("retune"), rows.into_iter());
        let registered = if name.ends_with("_total") {
            CounterVec::new(options, &labels).and_then(|family| {
                rows.for_each(|(labels, value)| family.with_label_values(&labels).inc_by(value));
                self.0.register(Box::new(family))
            })
        } else {
            GaugeVec::new(options, &labels).and_then(|family| {
                rows.for_each(|(labels, value)| family.with_label_values(&labels).set(value));
                self.0.register(Box::new(family))
            })
        };
        registered.expect("the names are valid and distinct");
    }
}
