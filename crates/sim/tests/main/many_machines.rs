//! Cases that stalled on hundreds of machines (F10), staged in the scale model.

use std::time::Duration;

use retune_sim::scale::{Cluster, Figures, Overload, Setup};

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

/// Twelve machines have a node and a source of three antennas each, and a round trip takes 40 ms.
fn twelve_machines(link_rate: f64, frames_per_second: f64, overloads: &[Overload]) -> Cluster {
    let defines = [("antennas".into(), "36".into()), ("beams".into(), "4".into())];
    let loaded =
        retune_stages::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml"), defines);
    let mut cluster = Cluster::start(Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second,
        nodes: 12,
        cores_per_node: 1,
        shared_cores: None,
        sources: 12,
        has_homes: true,
        consumers: 1,
        link_rate,
        seed: 1,
    });
    cluster.impose(Overload::Latency(SECOND / 50));
    overloads.iter().for_each(|&overload| cluster.impose(overload));
    cluster.run(8 * SECOND);
    cluster
}

#[test]
fn a_machine_that_can_only_just_send_its_input_is_left_to_do_that() {
    let figures = twelve_machines(1e8, 40.0, &[Overload::WeakHost(0.025)]).run(12 * SECOND);
    assert!(figures.median_delay < SECOND && figures.p99_delay < 2 * SECOND, "{figures:?}");
}

#[test]
fn links_that_are_nearly_full_or_uneven_are_not_tipped_over_by_relays() {
    for (rate, weakest) in [(39.0, 1.0), (31.0, 0.4)] {
        let figures = twelve_machines(18e6, rate, &[Overload::WeakLinks(weakest)]).run(12 * SECOND);
        assert!(figures.p99_delay < SECOND * 3 / 2, "{figures:?}");
    }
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
