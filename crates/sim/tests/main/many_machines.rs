//! Cases that stalled on hundreds of machines (F10), staged in the scale model.

use std::time::Duration;

use retune_sim::scale::{Cluster, Figures, Setup};

const PROMISE: Duration = Duration::from_millis(500);
const SECOND: Duration = Duration::from_secs(1);

fn start(program: &str, nodes: usize, frames_per_second: f64) -> Cluster {
    let loaded = retune_stages::load(format!("{}/{program}", env!("CARGO_MANIFEST_DIR")), []);
    let mut cluster = Cluster::start(Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second,
        nodes,
        cores_per_node: 1,
        shared_cores: None,
        sources: 4,
        has_homes: false,
        consumers: 2,
        link_rate: 6e8,
        seed: 1,
    });
    cluster.run(4 * SECOND);
    cluster
}

fn assert_smooth(figures: Figures) {
    println!("a gap of {:?}, and a delay of {:?}", figures.longest_gap, figures.worst_delay);
    assert!(figures.plans == 1 && figures.oldest_epoch.0 == 2, "there was no switch: {figures:?}");
    assert!(figures.longest_gap <= PROMISE, "{figures:?}");
}

#[test]
fn state_moves_among_nodes_of_one_core_at_238_frames_a_second() {
    let mut cluster = start("programs/baseline.toml", 100, 238.0);
    cluster.move_state();
    assert_smooth(cluster.run(12 * SECOND));
}

/// The times are those of the run on 200 machines.
#[test]
fn a_switch_while_a_long_backlog_is_cleared_does_not_stall() {
    let mut cluster = start("../../programs/kestrel.toml", 24, 8.0);
    cluster.run_unread(112 * SECOND);
    assert!(cluster.run(4 * SECOND).last_delay > 20 * SECOND, "no backlog was left");
    cluster.switch_to("fetched");
    assert_smooth(cluster.run(15 * SECOND));
}
