//! An overload of any kind may slow a large cluster, but it ends when its cause does.

use std::time::Duration;

use retune_sim::scale::{Cluster, Figures, Overload, Purpose, Setup};

const SECOND: Duration = Duration::from_secs(1);
const NODES: usize = 200;
const FRAMES_PER_SECOND: f64 = 10.0;

/// The standard chain, on nodes that share a core among sixty.
fn setup(nodes: usize, defines: [(&str, &str); 3]) -> Setup {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");
    let loaded = retune_stages::load(path, defines.map(|(name, value)| (name.into(), value.into())));
    Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: FRAMES_PER_SECOND,
        nodes,
        cores_per_node: 1,
        shared_cores: Some(nodes / 60),
        sources: 4,
        has_homes: false,
        consumers: 1,
        link_rate: 1e9,
        seed: 1,
    }
}

/// The small shape.
fn cluster(nodes: usize) -> Cluster {
    let mut cluster =
        Cluster::start(setup(nodes, [("antennas", "64"), ("channels", "256"), ("beams", "32")]));
    cluster.run(3 * SECOND);
    cluster
}

/// Imposes the overloads for 30 s, and demands that the cluster is well again 20 s after. Returns the figures of the
/// overload's second half.
fn survive(overloads: &[Overload]) -> Figures {
    let mut cluster = cluster(NODES);
    overloads.iter().for_each(|&overload| cluster.impose(overload));
    let (early, late) = (cluster.run(15 * SECOND), cluster.run(15 * SECOND));
    cluster.lift_overloads();
    let seconds = cluster.recover(SECOND, 20 * SECOND);
    let after = cluster.run(3 * SECOND);
    assert!(after.worst_delay < SECOND && after.nodes_down == 0, "it has not recovered: {after:?}");
    let marked_down: u64 = seconds.iter().chain([&early, &late]).map(|figures| figures.marked_down).sum();
    assert!(marked_down <= NODES as u64 / 10, "{marked_down} living nodes were marked down");
    assert_eq!(cluster.status().stale_nodes, 0);
    late
}

#[test]
fn starved_nodes_go_on_working_and_recover() {
    let overloaded = survive(&[Overload::Nodes(0.02)]);
    assert!(overloaded.last_delay > 15 * SECOND, "the nodes kept up");
    assert!(overloaded.frames >= 10, "retries took all of their time: {overloaded:?}");
}

#[test]
fn sources_that_wait_for_a_processor_do_not_hold_each_other_up() {
    let setup = setup(2, [("antennas", "512"), ("channels", "1024"), ("beams", "4")]);
    let mut cluster = Cluster::start(Setup { sources: 171, cores_per_node: 8, shared_cores: None, ..setup });
    cluster.run(2 * SECOND);
    cluster.impose(Overload::Sources(SECOND / 5));
    cluster.run(3 * SECOND);
    let starved = cluster.run(5 * SECOND);
    assert!(starved.worst_acknowledgement > SECOND / 5, "the sources never waited: {starved:?}");
    assert!(starved.frames as f64 >= 0.9 * 5.0 * FRAMES_PER_SECOND, "{starved:?}");
}

/// With an offer, a grant and an acknowledgement for each copy, and a ballot for each juror, it would take twenty.
#[test]
fn a_narrow_block_with_a_jury_takes_few_messages() {
    let (sources, frames_per_second) = (16, 600.0);
    let setup = setup(16, [("antennas", "48"), ("channels", "128"), ("beams", "4")]);
    let mut cluster =
        Cluster::start(Setup { sources, frames_per_second, cores_per_node: 4, shared_cores: None, ..setup });
    cluster.run(SECOND);
    let messages = cluster.run(SECOND).source.of(&[Purpose::Ingress]).messages / frames_per_second;
    assert!((10.0..13.5).contains(&messages), "a block took {messages} messages");
}

#[test]
fn a_starved_leader_recovers() {
    let overloaded = survive(&[Overload::Leader(0.01)]);
    assert!(overloaded.dials > 0, "nobody gave up on the leader");
}

#[test]
fn starved_nodes_under_a_starved_leader_and_a_slow_store_recover() {
    let overloaded = survive(&[Overload::Nodes(0.02), Overload::Leader(0.02), Overload::Store(4 * SECOND)]);
    assert!(overloaded.last_delay > 15 * SECOND, "the cluster kept up");
}

#[test]
fn a_store_that_is_slower_than_the_horizon_holds_output_up_only_while_it_is() {
    assert!(survive(&[Overload::Store(12 * SECOND)]).worst_delay > 2 * SECOND, "output never waited");
}

#[test]
fn the_backlog_of_too_much_input_is_worked_off() {
    let overloaded = survive(&[Overload::Nodes(0.2), Overload::Input(12.0)]);
    assert!(overloaded.last_delay > 5 * SECOND, "the nodes kept up");
}

#[test]
fn a_storm_of_reconnections_passes() {
    let overloaded = survive(&[Overload::Reconnections(SECOND / 2), Overload::Leader(0.2)]);
    assert!(overloaded.dials >= 15 * NODES as u64, "the nodes dialled only {} times", overloaded.dials);
}

#[test]
fn a_storm_of_elections_passes() {
    let overloaded = survive(&[Overload::Elections(SECOND), Overload::Leader(0.2)]);
    assert!(overloaded.dials >= 10 * NODES as u64, "the nodes dialled only {} times", overloaded.dials);
}

#[test]
fn a_leader_that_is_behind_says_that_its_figures_are_stale() {
    let mut cluster = cluster(NODES);
    assert_eq!(cluster.status().stale_nodes, 0);
    cluster.impose(Overload::Leader(0.02));
    cluster.run(3 * SECOND);
    let status = cluster.status();
    // Their beats keep arriving, so only the age of what the beats carry can show it.
    let heard_late = status.nodes.iter().filter(|node| node.state == "up" && node.stale).count();
    assert!(heard_late >= NODES / 4 && status.stale_nodes >= heard_late, "{heard_late} were heard late");
    assert!(status.waiting_for.iter().any(|line| line.contains("suspects an overload")));
}

#[test]
fn three_times_the_nodes_send_the_leader_no_more_heartbeats() {
    let [small, large] = [NODES, 3 * NODES].map(|nodes| {
        let mut cluster = cluster(nodes);
        // While the horizon's lead builds up, it is broadcast now and then.
        cluster.run(7 * SECOND);
        cluster.run(2 * SECOND)
    });
    let messages = |figures: &Figures| figures.leader.of(&Purpose::CONTROL).messages;
    assert!(large.frames >= 15, "the stream stood still");
    assert!(messages(&large) < 1.1 * messages(&small), "{} against {}", messages(&large), messages(&small));
}

#[test]
fn a_corner_turn_costs_each_node_few_bytes_of_views_and_few_pings() {
    let mut cluster = cluster(NODES);
    let resting = cluster.run(5 * SECOND).totals;
    cluster.switch_to("corner-turn");
    let (switching, after) = (cluster.run(5 * SECOND), cluster.run(5 * SECOND));
    assert!(switching.plans == 1 && after.frames >= 45, "it has not switched: {switching:?}");
    assert!(switching.totals.view_bytes < resting.view_bytes + 2000 * NODES, "{switching:?}");
    assert!(after.totals.pings < 5 * 15 * NODES, "{after:?}");
}
