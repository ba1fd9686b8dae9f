//! State that moves to other nodes, while the rest of its plan stays as it is.

use std::time::Duration;

use retune_protocol::Epoch;
use retune_sim::scale::{Cluster, Overload, Setup};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[test]
fn state_moves_over_cold_paths_in_a_large_cluster_with_no_gap() {
    let loaded = retune_stages::load(concat!(env!("CARGO_MANIFEST_DIR"), "/programs/baseline.toml"), []);
    let mut cluster = Cluster::start(Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: 48.0,
        nodes: 500,
        cores_per_node: 1,
        shared_cores: None,
        sources: 4,
        has_homes: false,
        consumers: 2,
        link_rate: 6e8,
        seed: 1,
    });
    cluster.run(ms(8000));
    cluster.impose(Overload::ColdPaths(ms(2000)));
    cluster.move_state();
    let moving = cluster.run(ms(25_000));
    assert!(moving.oldest_epoch == Epoch(2) && moving.totals.opened > 1000, "it has not moved: {moving:?}");
    assert!(moving.longest_gap < ms(300) && moving.worst_delay < ms(1000), "{moving:?}");
}
