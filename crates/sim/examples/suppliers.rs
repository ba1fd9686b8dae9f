//! Runs the telescope's exchange in the model of a large cluster, with suppliers, and prints the delay of its output.
//! Blocks, links and the load of a machine are as on 200 machines, however many there are.

use std::time::Duration;

use clap::Parser;
use retune_protocol::Right;
use retune_sim::scale::{Cluster, Overload, Setup};

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 50)]
    nodes: usize,
    /// Frames a second. The default is that of 22 GB/s.
    #[arg(long, default_value_t = 328.0)]
    frames: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Impose these from the first frame on.
    #[arg(long, value_delimiter = ',', default_value = "latency=0.02,losses=0.001")]
    under: Vec<Overload>,
    /// One round for each of these speeds, for which another machine with a wide slice runs at it.
    #[arg(long, value_delimiter = ',', default_value = "1")]
    speeds: Vec<f64>,
    /// Impose these at the start of each round. For example: outage=2
    #[arg(long, value_delimiter = ',')]
    each: Vec<Overload>,
    /// Of each round.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

fn main() {
    let Options { nodes, frames, seed, under, speeds, each, seconds } = Options::parse();
    let widths = [vec![3; nodes * 72 / 100], vec![2; nodes / 5]].concat();
    let defines = [("antennas", widths.iter().sum::<usize>()), ("beams", 8)];
    let loaded = retune_stages::load(PROGRAM, defines.map(|(name, value)| (name.into(), value.to_string())));
    let setup = Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: frames,
        nodes,
        cores_per_node: 4,
        shared_cores: None,
        sources: widths.len(),
        has_homes: true,
        consumers: 2,
        link_rate: 280e6,
        seed,
    };
    let mut cluster = Cluster::start_supplied(setup, &widths, Right::Member);
    under.into_iter().for_each(|overload| cluster.impose(overload));
    cluster.run(WARM_UP);
    for (host, speed) in speeds.into_iter().enumerate() {
        cluster.set_host_speed(host, speed);
        each.iter().for_each(|&overload| cluster.impose(overload));
        let it = cluster.run(Duration::from_secs(seconds));
        cluster.set_host_speed(host, 1.0);
        let moves = cluster.status().run.map_or(0, |run| run.moved_slices);
        println!(
            "speed {speed}: delay {:.2?} at the median, {:.2?} at p99, {:.2?} at worst; acknowledgement {:.2?} at worst; \
             nodes fetched {:.4} bytes a byte; {moves} moves so far",
            it.median_delay, it.p99_delay, it.worst_delay, it.worst_acknowledgement, it.fetched_per_byte
        );
    }
}
