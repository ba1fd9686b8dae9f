//! Runs the model of a large cluster, and prints its traffic. docs/scale.md has commands to try.

use std::time::Duration;

use clap::Parser;
use retune_sim::scale::{Cluster, Count, Figures, Overload, Purpose, Setup, Totals};
use serde_json::json;

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");

#[derive(Parser)]
struct Options {
    /// One run for each of these sizes.
    #[arg(long, value_delimiter = ',', required = true)]
    nodes: Vec<usize>,
    #[arg(long, default_value_t = 1)]
    cores: usize,
    /// Put all nodes on one machine with so many cores.
    // This, `--from-start` and `--overload` each add a limit to the model, and have no gain to measure. Off so that it shows
    // a sound cluster of separate machines. Turn them on to study a crowded machine, or a recovery. No
    // journal entry covers them: see docs/scale.md.
    #[arg(long)]
    shared_cores: Option<usize>,
    #[arg(long, default_value_t = 64)]
    sources: usize,
    /// Put each source on the machine of a node.
    #[arg(long, conflicts_with = "shared_cores")]
    homes: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 2)]
    consumers: usize,
    /// Frames a second.
    #[arg(long, default_value_t = 238.0)]
    frames: f64,
    /// Frames a second for each node, so that the input grows with the cluster.
    #[arg(long, conflicts_with = "frames")]
    frames_per_node: Option<f64>,
    /// GB/s of each link, each way.
    #[arg(long, default_value_t = 0.6)]
    link: f64,
    /// It must have one input, and one output with a token for each frame.
    #[arg(long, default_value = PROGRAM)]
    program: String,
    /// A parameter of the program.
    #[arg(short = 'D', value_name = "NAME=VALUE")]
    defines: Vec<String>,
    /// The first layout, and any to switch to in turn. `moved` is the same plan with its state on other nodes.
    #[arg(long, value_delimiter = ',', default_value = "dealt")]
    layouts: Vec<String>,
    /// Of each measurement, and of the warm-up before the first.
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// During those switches, the first packet on an idle path is late by up to so many milliseconds.
    #[arg(long, default_value_t = 0)]
    cold: u64,
    /// Impose these on the network from the submission on. For example: latency=0.02,uneven-links=0.3
    #[arg(long, value_delimiter = ',')]
    from_submit: Vec<Overload>,
    /// Impose these from the first frame on. For example: latency=0.02,losses=0.003,pauses=10
    #[arg(long, value_delimiter = ',')]
    from_start: Vec<Overload>,
    /// Then impose these, lift them, and wait for the cluster to recover. For example: leader=0.02,store=3
    #[arg(long, value_delimiter = ',')]
    overload: Vec<Overload>,
    /// The seconds for which they last.
    #[arg(long, default_value_t = 30)]
    lasting: u64,
    /// Print only the control traffic of the first layout, as a line of JSON for each size.
    #[arg(long, conflicts_with = "overload")]
    json: bool,
}

fn main() {
    let options = Options::parse();
    let defines = options.defines.iter().map(|it| it.split_once('=').expect("a parameter is NAME=VALUE"));
    let defines: Vec<_> = defines.map(|(name, value)| (name.into(), value.into())).collect();
    let loaded =
        retune_stages::load(&options.program, defines).unwrap_or_else(|error| panic!("{}", error.render()));
    let duration = Duration::from_secs(options.seconds);
    for &nodes in &options.nodes {
        let setup = Setup {
            program: loaded.program.clone(),
            layout: options.layouts[0].clone(),
            frames_per_second: options.frames_per_node.map_or(options.frames, |each| each * nodes as f64),
            nodes,
            cores_per_node: options.cores,
            shared_cores: options.shared_cores,
            sources: options.sources,
            has_homes: options.homes,
            consumers: options.consumers,
            link_rate: options.link * 1e9,
            seed: options.seed,
        };
        let (mut cluster, submitting) = Cluster::start_under(setup, &options.from_submit);
        options.from_start.iter().for_each(|&overload| cluster.impose(overload));
        if options.json {
            cluster.run(duration);
            println!("{}", control_traffic(nodes, &cluster.run(duration)));
            continue;
        }
        println!("submitting took {submitting:.2?}");
        print(&format!("{nodes} nodes, warming up"), &cluster.run(duration));
        print(&format!("{nodes} nodes"), &cluster.run(duration));
        for layout in &options.layouts[1..] {
            cluster.impose(Overload::ColdPaths(Duration::from_millis(options.cold)));
            if layout == "moved" {
                cluster.move_state()
            } else {
                cluster.switch_to(layout)
            }
            print(&format!("{nodes} nodes, switching to {layout}"), &cluster.run(duration));
        }
        if !options.overload.is_empty() {
            options.overload.iter().for_each(|&overload| cluster.impose(overload));
            for _ in 0..options.lasting.div_ceil(options.seconds) {
                print("overloaded", &cluster.run(duration));
            }
            cluster.lift_overloads();
            let seconds = cluster.recover(Duration::from_secs(1), Duration::from_secs(60));
            let delays: Vec<_> =
                seconds.iter().map(|it| format!("{:.1}", it.last_delay.as_secs_f64())).collect();
            let marked_down: u64 = seconds.iter().map(|it| it.marked_down).sum();
            println!("lifted: {marked_down} more marked down; delay after each second: {}", delays.join(" "));
        }
    }
}

fn control_traffic(nodes: usize, figures: &Figures) -> serde_json::Value {
    let [leader, node, source] = [figures.leader, figures.node, figures.source].map(|traffic| {
        let Count { messages, bytes } = traffic.of(&Purpose::CONTROL);
        json!({ "messages": messages, "bytes": bytes })
    });
    json!({
        "nodes": nodes, "leader": leader, "node": node, "source": source, "frames": figures.frames,
        "worst_delay": figures.worst_delay.as_secs_f64(),
        "leader_cores": figures.leader_cores, "dealer_cores": figures.dealer_cores,
    })
}

fn print(title: &str, figures: &Figures) {
    let Figures { frames, worst_delay, last_delay, leader_cores, dealer_cores, marked_down, .. } = figures;
    let Figures { plans, dials, median_delay, .. } = figures;
    println!(
        "{title}: {frames} frames; delay {worst_delay:.2?} at worst, {last_delay:.2?} at the end; {marked_down} marked \
         down, {plans} plans, {dials} dials; the leader took {leader_cores:.3} of a core, {dealer_cores:.3} to deal"
    );
    let Totals { view_bytes, pings, opened, closed } = figures.totals;
    println!(
        "  views took {} kB; nodes sent {pings} pings, opened {opened} links and closed {closed}",
        view_bytes / 1000
    );
    let Figures { p99_delay, longest_gap, oldest_epoch, worst_acknowledgement, fetched_per_byte, .. } =
        figures;
    println!(
        "  median delay {median_delay:.2?}; p99 delay {p99_delay:.2?}; longest gap {longest_gap:.2?}; \
         acknowledgement {worst_acknowledgement:.2?} at worst; nodes fetched {fetched_per_byte:.3} bytes for each of \
         input; the oldest plan is {oldest_epoch}"
    );
    let purposes = Purpose::ALL.map(|purpose| format!("{:>18}", format!("{purpose:?}")));
    println!("  messages, kB a second{}", purposes.concat());
    for (who, traffic) in [("leader", figures.leader), ("node", figures.node), ("source", figures.source)] {
        let counts = Purpose::ALL.map(|purpose| traffic.of(&[purpose]));
        let counts = counts.map(|count| format!("{:9.1}{:9.1}", count.messages, count.bytes / 1e3));
        println!("  {who:21}{}", counts.concat());
    }
}
