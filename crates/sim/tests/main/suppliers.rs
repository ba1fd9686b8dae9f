//! Slices that the leader places on suppliers, in the scale model.

use std::time::Duration;

use retune_protocol::Right;
use retune_sim::scale::{Cluster, Figures, Overload, Purpose, Setup};

const SECOND: Duration = Duration::from_secs(1);
const WIDTHS: [usize; 10] = [7, 7, 7, 7, 7, 7, 7, 7, 4, 4];

/// Twelve machines, whose links a wide slice fills to about a quarter.
fn setup() -> Setup {
    with_defines([("antennas", "64"), ("channels", "64"), ("beams", "8"), ("integrate", "256")])
}

fn with_defines(defines: [(&str, &str); 4]) -> Setup {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");
    let loaded = retune_stages::load(path, defines.map(|(name, value)| (name.into(), value.into())));
    Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: 20.0,
        nodes: 12,
        cores_per_node: 4,
        shared_cores: None,
        sources: WIDTHS.len(),
        has_homes: true,
        consumers: 2,
        link_rate: 2e7,
        seed: 1,
    }
}

fn start() -> Cluster {
    let mut cluster = Cluster::start_supplied(setup(), &WIDTHS, Right::Feed);
    cluster.run(3 * SECOND);
    cluster
}

/// How many slices have moved, and the antennas that each of these hosts sends.
fn placement<const N: usize>(cluster: &mut Cluster, hosts: [usize; N]) -> (u64, [usize; N]) {
    let run = cluster.status().run.unwrap();
    let antennas = |host| {
        let theirs =
            run.suppliers.iter().filter(|it| it.host == format!("host{host}")).flat_map(|it| &it.sources);
        theirs.map(|&source| run.sources[source].range).map(|(start, end)| end - start).sum()
    };
    (run.moved_slices, hosts.map(antennas))
}

fn assert_within(figures: Figures, seconds: f64) {
    println!("a delay of {:?}, at last {:?}", figures.worst_delay, figures.last_delay);
    assert!(figures.worst_delay.as_secs_f64() < seconds && figures.last_delay < SECOND, "{figures:?}");
}

#[test]
fn slices_leave_weak_machines_also_while_leaders_change() {
    let mut cluster = start();
    cluster.set_host_speed(1, 0.15);
    assert_within(cluster.run(8 * SECOND), 3.0);
    let (moves, [left]) = placement(&mut cluster, [1]);
    assert!((1..=3).contains(&moves) && left < WIDTHS[1], "{moves} moves left it {left} antennas");

    cluster.set_host_speed(2, 0.15);
    cluster.run(SECOND);
    cluster.impose(Overload::Elections(100 * SECOND));
    assert_within(cluster.run(12 * SECOND), 4.0);
    assert!(placement(&mut cluster, [2]).1 < [WIDTHS[2]]);
}

#[test]
fn a_dead_supplier_is_replaced_whenever_in_a_move_it_dies() {
    for wait in (0..2400).step_by(400) {
        let mut cluster = start();
        cluster.set_host_speed(1, 0.1);
        cluster.run(Duration::from_millis(wait + 1));
        // The predecessor, or both of those that could succeed it.
        let dead = if wait % 800 == 0 { &[1][..] } else { &[10, 11] };
        dead.iter().for_each(|&host| cluster.kill_supplier(host));
        cluster.set_host_speed(1, 1.0);
        assert_within(cluster.run(8 * SECOND), 4.0);
    }
}

#[test]
fn nothing_moves_under_pauses_of_nodes_or_too_much_input() {
    let mut cluster = start();
    cluster.impose(Overload::Pauses(10 * SECOND));
    cluster.run(20 * SECOND);
    assert_eq!(placement(&mut cluster, []).0, 0);
    cluster.lift_overloads();
    cluster.impose(Overload::Input(8.0));
    assert!(cluster.run(10 * SECOND).last_delay > 3 * SECOND, "there was no overload");
    assert_eq!(placement(&mut cluster, []).0, 0);
}

/// Two suppliers of four send the telescope's 268 frames a second, though of few bytes, and a round trip takes 40 ms.
fn at_the_telescopes_pace() -> Cluster {
    let small = with_defines([("antennas", "8"), ("channels", "64"), ("beams", "2"), ("integrate", "64")]);
    let setup = Setup { frames_per_second: 268.0, nodes: 4, consumers: 1, link_rate: 1e9, ..small };
    let mut cluster = Cluster::start_supplied(setup, &[4, 4], Right::Feed);
    cluster.impose(Overload::Latency(SECOND / 50));
    cluster.run(3 * SECOND);
    cluster
}

#[test]
fn a_takeover_costs_no_more_behind_a_backlog() {
    let [shallow, deep] = [1, 16].map(|backlog| {
        let mut cluster = at_the_telescopes_pace();
        cluster.run_unread(backlog * SECOND);
        cluster.pause_supplier(1, SECOND * 3 / 2);
        let figures = cluster.run_unread(4 * SECOND);
        assert_eq!(placement(&mut cluster, [1]), (1, [0]));
        (figures.worst_acknowledgement, figures.node.of(&[Purpose::Repair]).bytes)
    });
    println!("{shallow:?} and {deep:?}");
    assert!(deep.0 < 2 * SECOND && deep.0 < shallow.0 + SECOND / 8, "{deep:?} against {shallow:?}");
    assert!(deep.1 < 1.5 * shallow.1, "{deep:?} against {shallow:?}");
}

#[test]
fn a_supplier_that_only_the_nodes_hear_keeps_its_slice_until_it_stops() {
    let mut cluster = start();
    cluster.mute_supplier(1, 20 * SECOND);
    assert_within(cluster.run(6 * SECOND), 1.5);
    assert_eq!(placement(&mut cluster, []).0, 0);
    cluster.kill_supplier(1);
    assert_within(cluster.run(4 * SECOND), 2.5);
    assert_eq!(placement(&mut cluster, []).0, 1);
}
