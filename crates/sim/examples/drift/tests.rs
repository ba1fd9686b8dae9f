//! What must hold of the time that slow nodes cost.

use clap::Parser;
use retune_harness::job::Job;
use retune_harness::scenario::Scenario;

use crate::Options;
use crate::cluster::{Cluster, Figures};

/// `rate` is in MB/s, and is `None` flat out.
fn run(scenario: &str, rate: Option<f64>) -> Figures {
    run_seed(scenario, rate, 1)
}

fn run_seed(scenario: &str, rate: Option<f64>, seed: u64) -> Figures {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/tuner");
    let scenario = Scenario::parse(scenario, folder.as_ref()).unwrap();
    let (job, options) = (Job::new(&scenario).unwrap(), Options::parse_from(["drift", "-"]));
    Cluster::new(&scenario, &job, &options, seed).run(rate.map(|rate| rate * 1e6))
}

/// A death shows at once. Slowness has to be told from a pause, for which it gets so many seconds.
const SECONDS_TO_NOTICE: f64 = 2.0;

/// Node 0 has a shard of every piece that has any. `rate` is a load that the other four can carry.
fn a_slow_node_costs_no_more_than_a_dead_one(program: &str, layout: &str, rate: f64) {
    [true, false].into_iter().for_each(|tuner| compare_slow_with_dead(program, layout, rate, tuner));
}

fn compare_slow_with_dead(program: &str, layout: &str, rate: f64, tuner: bool) {
    let harmed = |harm: &str| {
        let cluster = format!(
            "cluster = {{ nodes = 5, core_share = 0.25, disk = '300MB', plan = '{layout}', tuner = {tuner} }}"
        );
        let figures =
            run(&format!("{program}\n{cluster}\nload = {{ warm_up = 5, hold = 30 }}\n{harm}"), Some(rate));
        let worst = |times| figures.course.quantile(times, 1.0, |it| it.delay);
        (worst(5.0..35.0), figures.course.quantile(25.0..35.0, 0.9, |it| it.delay), figures.decisions)
    };
    let (dead_worst, dead_last, _) = harmed("fault = [{ kind = 'kill', on = 'node0', at = 6 }]");
    let fault = |kind, part| {
        format!("fault = [{{ kind = '{kind}', on = 'node0', at = 6, rate = '{}MB/s' }}]", part * rate)
    };
    let slowdown =
        |speed| format!("slowdown = [{{ on = ['node0'], shape = 'constant', speed = {speed}, from = 6 }}]");
    let faults =
        ["link", "slow-disk"].into_iter().flat_map(|kind| [0.005, 0.05, 0.3].map(|part| fault(kind, part)));
    let mut failures = Vec::new();
    for harm in faults.chain([0.05, 0.2].map(slowdown)) {
        let (worst, last, why) = harmed(&harm);
        let story = format!(
            "tuner = {tuner}, {harm}: {worst:.2} s, and at last {last:.2} s; a death costs {dead_worst:.2} and {dead_last:.2}"
        );
        println!("{story}");
        if worst > dead_worst + SECONDS_TO_NOTICE || last > dead_last + 0.25 {
            failures.push(format!("{story}\n{why}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

const SMALL_CHAIN: &str = "define = { antennas = 16, channels = 256, beams = 64 }";

#[test]
fn a_slow_node_costs_no_more_than_a_dead_one_without_state() {
    let program = format!("program = '../../programs/kestrel.toml'\n{SMALL_CHAIN}");
    a_slow_node_costs_no_more_than_a_dead_one(&program, "dealt", 40.0);
}

#[test]
fn a_slow_node_costs_no_more_than_a_dead_one_in_a_corner_turn() {
    let program = format!("program = '../../programs/kestrel.toml'\n{SMALL_CHAIN}");
    a_slow_node_costs_no_more_than_a_dead_one(&program, "corner-turn", 20.0);
}

#[test]
fn a_slow_node_costs_no_more_than_a_dead_one_under_light_state() {
    let program = format!("program = '../../programs/search.toml'\n{SMALL_CHAIN}");
    a_slow_node_costs_no_more_than_a_dead_one(&program, "dealt", 40.0);
}

#[test]
fn a_slow_node_costs_no_more_than_a_dead_one_under_state_in_the_middle() {
    a_slow_node_costs_no_more_than_a_dead_one("program = 'programs/whiten.toml'", "dealt", 40.0);
}

#[test]
fn a_slow_node_costs_no_more_than_a_dead_one_under_heavy_state() {
    a_slow_node_costs_no_more_than_a_dead_one("program = 'programs/sonar.toml'", "dealt", 50.0);
}

#[test]
fn a_paused_plan_outlasts_a_short_crawl_and_takes_back_a_node_after_a_long_one() {
    let switches_beside = |harm: String| {
        let cluster =
            "cluster = { nodes = 5, core_share = 0.25, disk = '300MB', plan = 'dealt', tuner = false }";
        let load = "load = { warm_up = 5, hold = 45 }";
        let figures = run(&format!("program = 'programs/sonar.toml'\n{cluster}\n{load}\n{harm}"), Some(50.0));
        let (why, last) = (&figures.decisions, figures.course.quantile(45.0..50.0, 1.0, |it| it.delay));
        assert!(
            why.contains("routed round") && why.contains("no longer") && last < 0.5,
            "{harm}: {last} s\n{why}"
        );
        figures.switches.len()
    };
    for (seconds, switches) in [(3, 0), (15, 2)] {
        let until = 6 + seconds;
        let harms = [
            format!(
                "fault = [{{ kind = 'link', on = 'node0', at = 6, lasting = {seconds}, rate = '0.25MB/s' }}]"
            ),
            format!(
                "slowdown = [{{ on = ['node0'], shape = 'constant', speed = 0.05, from = 6, until = {until} }}]"
            ),
        ];
        assert_eq!(harms.map(switches_beside), [switches; 2], "for {seconds} s");
    }
}

/// `rate` is 60% of what the program's first plan carries on sound nodes.
fn delay_stays_under_two_seconds_while_pairs_of_nodes_slow_down(program: &str, rate: f64) {
    let figures =
        run(&format!("extends = 'slow-pairs.toml'\nprogram = 'programs/{program}.toml'"), Some(rate));
    let p99 = figures.course.quantile(5.0..65.0, 0.99, |it| it.delay);
    assert!(p99 < 2.0 && (3..=6).contains(&figures.switches.len()), "{p99} s\n{}", figures.decisions);
}

#[test]
fn heavy_state_leaves_slow_nodes_in_time() {
    delay_stays_under_two_seconds_while_pairs_of_nodes_slow_down("sonar", 66.0);
}

#[test]
fn a_program_that_is_all_state_leaves_slow_nodes_in_time() {
    delay_stays_under_two_seconds_while_pairs_of_nodes_slow_down("predictor", 38.0);
}

#[test]
fn output_soon_recovers_when_nodes_with_heavy_state_slow_down() {
    let slumps = (1..=8).map(|seed| {
        let figures = run_seed("extends = 'slow-pairs.toml'", Some(66.0), seed);
        assert!(figures.switches.len() >= 3, "the state did not move\n{}", figures.decisions);
        figures.course.longest_slump(5.0..65.0, 66e6)
    });
    let slump = { slumps }.find(|&slump| slump > SECONDS_TO_NOTICE);
    assert_eq!(slump, None, "output was slow for so many seconds");
}
