//! The main job on real processes, sockets and disks.

use std::fs;

use retune_local::{Process, Role, Signal};
use serde_json::Value;

use crate::local::{Chain, Local};
use crate::trickle::Trickle;

fn floor(status: &Value) -> u64 {
    status["run"]["floor"].as_u64().unwrap()
}

fn nodes(status: &Value) -> &[Value] {
    status["nodes"].as_array().unwrap()
}

/// Output of input that had not been acknowledged when this was called is computed, read and confirmed.
pub fn await_progress(local: &Local) {
    let ingested = local.status()["run"]["ingested"].as_u64().unwrap();
    local.wait_for("the floor to rise", |status| floor(status) > ingested);
}

/// Runs `events` while input flows and output is read, and then checks every output.
pub fn under_load(local: &Local, chain: Chain, events: impl FnOnce()) {
    local.retune(&format!("submit {}", chain.words()));
    let (readers, source) = (local.read(chain), Trickle::start(local));
    await_progress(local);
    events();
    await_progress(local);
    source.close();
    local.check(chain, readers, "reference");
}

#[test]
fn one_program_after_another_gives_the_reference_and_down_leaves_nothing() {
    let local = Local::up("--nodes 4");
    for (seed, chain) in [(1, Chain::STANDARD), (2, Chain::SEARCH), (3, Chain::STANDARD)] {
        local.make_input(seed, 200_000 + 1001 * seed);
        local.retune(&format!("submit {}", chain.words()));
        local.retune("feed antennas --from in.npy --close");
        local.check(chain, local.read(chain), "reference");
        local.retune("stop");
        chain.outputs().iter().for_each(|name| fs::remove_file(local.path(&format!("{name}.npy"))).unwrap());
    }
    local.wait_for("the nodes to drop their blocks", |status| {
        nodes(status).iter().all(|node| node["blocks"] == 0)
    });

    let running: Vec<_> =
        local.lineup().processes().iter().map(|process| process.running().unwrap()).collect();
    running[1].signal(Signal::STOP);
    local.retune("down --dir cluster");
    assert!(running.iter().all(|process| !process.is_alive()));
}

fn twenty_switches(chain: Chain) {
    let local = Local::up("--nodes 12");
    under_load(&local, chain, || {
        for layout in ["corner-turn", "dealt"].repeat(10) {
            let before = local.status()["epoch"].as_u64();
            local.retune(&format!("switch --layout {layout}"));
            assert!(local.status()["epoch"].as_u64() > before);
        }
    });
}

#[test]
fn the_standard_chain_is_exact_through_twenty_switches() {
    twenty_switches(Chain::STANDARD);
}

#[test]
fn the_search_chain_is_exact_through_twenty_switches() {
    twenty_switches(Chain::SEARCH);
}

fn kill_everything_twice(flags: &str, chain: Chain) {
    let local = Local::up(flags);
    under_load(&local, chain, || {
        for _ in 0..2 {
            let running: Vec<_> = local.lineup().processes().iter().filter_map(Process::running).collect();
            running.iter().for_each(|process| process.signal(Signal::KILL));
            local.retune("up --dir cluster");
            await_progress(&local);
        }
    });
}

#[test]
fn the_standard_chain_goes_on_after_every_process_is_killed() {
    kill_everything_twice("--nodes 4", Chain::STANDARD);
}

#[test]
fn the_search_chain_goes_on_after_every_process_is_killed_etcd_too() {
    kill_everything_twice("--nodes 4 --etcd", Chain::SEARCH);
}

#[test]
fn acknowledged_input_needs_neither_its_source_nor_any_one_disk() {
    let local = Local::up("--nodes 4");
    local.make_input(4, 500_000);
    local.retune(&format!("submit {}", Chain::SEARCH.words()));
    local.retune("feed antennas --from in.npy --close");
    local.retune("down --dir cluster");
    fs::remove_dir_all(local.path("cluster/node1")).unwrap();
    local.retune("up --dir cluster");
    local.check(Chain::SEARCH, local.read(Chain::SEARCH), "reference");
}

#[test]
fn nodes_die_return_and_join_while_the_stream_runs() {
    let local = Local::up("--nodes 4");
    under_load(&local, Chain::SEARCH, || {
        local.lineup().process("node0").unwrap().kill().unwrap();
        await_progress(&local);
        local.wait_for("the death to be noticed", |status| {
            nodes(status).iter().any(|node| node["state"] != "up")
        });
        assert!(local.retune("up --dir cluster --nodes 6").contains("processes started: 3"));
        local.retune("switch --without node1 --without node2");
        let has_joined = |node: &&Value| node["state"] == "up" || node["state"] == "silent";
        assert_eq!(nodes(&local.status()).iter().filter(has_joined).count(), 6);
        // Any node shows as silent for the moment in which a beat of its is late.
        local.wait_for("all six to be up", |status| {
            nodes(status).iter().filter(|node| node["state"] == "up").count() == 6
        });
    });
}

#[test]
fn a_long_stream_stays_within_the_allowances() {
    const MIB: u64 = 1 << 20;
    let local = Local::up("--nodes 3 --memory 128MiB --disk 48MiB --cores 1");
    local.make_input(6, 512 * MIB / 32);
    local.retune(&format!("submit {}", Chain::SEARCH.words()));
    let feed = local.start("feed antennas --from in.npy --close");
    // With nobody reading, the disks fill and ingress has to wait.
    local.wait_for("ingress to reach its limit", |status| {
        let [ingested, limit] = ["ingested", "limit"].map(|mark| status["run"][mark].as_u64().unwrap());
        ingested > 0 && ingested + status["run"]["frame"].as_u64().unwrap() >= limit
    });
    local.check(Chain::SEARCH, local.read(Chain::SEARCH), "run");
    feed.finish();

    for node in local.lineup().processes().iter().filter(|process| process.role == Role::Node) {
        let status = fs::read_to_string(format!("/proc/{}/status", node.running().unwrap().pid())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_bytes = 1024 * peak.trim_end_matches("kB").trim().parse::<u64>().unwrap();
        assert!(peak_bytes <= 128 * MIB, "{} held {peak_bytes} bytes", node.name);
        assert!(fs::metadata(node.dir.join("blocks")).unwrap().len() <= 48 * MIB);
    }
}

#[test]
fn a_node_joins_from_a_settings_file_and_cannot_share_a_folder() {
    let local = Local::up("--nodes 2");
    fs::write(local.path("node.toml"), "name = 'guest'\ndir = 'elsewhere'\nmemory = '1GiB'\ncores = 1\n")
        .unwrap();
    let _guest = local.start("node --settings node.toml");
    local.wait_for("the guest to join", |status| nodes(status).iter().any(|node| node["name"] == "guest"));
    let refusal = local.start("node --settings node.toml --name twin").outcome().unwrap_err();
    assert!(refusal.contains("another process"), "{refusal}");
}

#[test]
fn a_member_of_etcd_that_lost_its_disk_learns_again_and_then_votes() {
    let local = Local::up("--nodes 3 --etcd");
    under_load(&local, Chain::STANDARD, || {
        let [emptied, other] = ["etcd0", "etcd1"].map(|name| local.lineup().process(name).unwrap());
        emptied.kill().unwrap();
        fs::remove_dir_all(&emptied.dir).unwrap();
        local.retune("up --dir cluster");
        // From here on nothing is committed without the member that was emptied.
        other.kill().unwrap();
    });
}

#[test]
fn a_program_that_cannot_fit_the_disks_is_turned_down() {
    let local = Local::up("--nodes 3 --disk 8MiB");
    let refusal = local.start(&format!("submit {}", Chain::SEARCH.words())).outcome().unwrap_err();
    assert!(refusal.contains("--disk"), "{refusal}");
    assert_eq!(local.status()["state"], "idle");
}
