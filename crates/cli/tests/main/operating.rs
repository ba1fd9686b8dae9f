//! What an operator does to a running cluster, and what happens when its controllers fail.

use retune_formats::npy::{self, Reader};
use retune_graph::{Position, StreamId, TableVersion};
use retune_local::{Role, Signal};

use crate::cluster::{await_progress, under_load};
use crate::local::{Chain, Local, wait_for};

#[test]
fn a_table_changes_at_exactly_its_position() {
    let (local, chain) = (Local::up("--nodes 3"), Chain::STANDARD);
    let loaded = chain.load();
    let (graph, gains) = (&loaded.graph, loaded.graph.table("gains").unwrap());
    let halves = [0.5f32, 0.25].map(f32::to_le_bytes).concat().repeat(graph[gains].shape.elements());
    npy::write_table(local.path("gains.npy"), &graph[gains].shape, &halves).unwrap();
    local.retune(&format!("submit {} --lead 0.2", chain.words()));

    let at = local.status()["run"]["horizon"].as_u64().unwrap() + 100_001;
    local.make_input(1, at + 100_000);
    local.retune(&format!("set gains=gains.npy --at {at}"));
    assert!(local.retune("tables").contains(&at.to_string()));
    local.retune("feed antennas --from in.npy --close");
    local.retune("read beams --to beams.npy");
    assert!(local.refusal("set gains=gains.npy --at 5").contains("earliest"));

    let mut tables = loaded.table_versions().unwrap();
    tables[gains.0].push(TableVersion::new(Position(at), halves.into()));
    let whole = |file, stream: StreamId| {
        let reader = Reader::open(local.path(file), &graph[stream].shape).unwrap();
        reader.read(0..reader.tokens()).unwrap()
    };
    let wanted = retune_reference::run(graph, &tables, &[whole("in.npy", graph.inputs[0].stream)]).unwrap();
    assert!(whole("beams.npy", graph.outputs[0].stream) == wanted[0]);
}

#[test]
fn a_drained_node_can_lose_its_disk_at_the_same_time_as_another() {
    let (local, chain) = (Local::up("--nodes 5"), Chain::SEARCH);
    local.make_input(2, 1_000_000);
    local.retune(&format!("submit {}", chain.words()));
    local.retune("feed antennas --from in.npy --close");
    local.retune("drain node1");
    assert!(local.retune("status").contains("drained"));
    for name in ["node1", "node2"] {
        local.lineup().process(name).unwrap().kill().unwrap();
    }
    local.check(chain, local.read(chain), "run");
    assert!(local.retune("why").contains("node1"));
}

#[test]
fn a_plan_from_a_file_takes_over() {
    let (local, chain) = (Local::up("--nodes 4"), Chain::STANDARD);
    under_load(&local, chain, || {
        local.retune("tune pause");
        local.retune(&format!("plan {} --nodes 4 --layout unfused --save plan.toml", chain.words()));
        local.retune("switch --plan plan.toml");
        await_progress(&local);
        local.retune("switch --stop-the-world");
    });
}

#[test]
fn plans_that_fit_only_one_at_a_time_need_the_world_to_stop() {
    let local = Local::up("--nodes 2 --memory 288MiB --cores 1");
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");
    local.retune(&format!("submit {program} -D antennas=128 -D beams=448 -D integrate=4 --layout dealt"));
    let refusal = local.refusal("switch --layout corner-turn");
    assert!(refusal.contains("--stop-the-world"), "{refusal}");
    local.retune("switch --layout corner-turn --stop-the-world");
}

#[test]
fn a_pinned_plan_returns_with_its_nodes_and_can_be_released() {
    let (local, chain) = (Local::up("--nodes 4"), Chain::STANDARD);
    let is_on = |nodes: &str| {
        let plans = local.status()["run"]["plans"].as_array().unwrap().clone();
        plans.last().unwrap()["summary"].as_str().unwrap().contains(nodes)
    };
    under_load(&local, chain, || {
        local.retune(&format!("plan {} --nodes 4 --layout fetched --save plan.toml", chain.words()));
        assert!(local.retune("tune pin plan.toml").contains("is pinned"));
        assert!(is_on("to 4 nodes") && local.status()["run"]["tuning"] == false);
        local.lineup().process("node2").unwrap().kill().unwrap();
        wait_for("the plan to do without the node", || is_on("to 3 nodes"));
        local.retune("up --dir cluster");
        wait_for("the pinned plan to return", || is_on("to 4 nodes"));
        local.retune("tune release");
        assert!(local.status()["run"]["tuning"] == true);
    });
}

#[test]
fn another_controller_leads_when_the_leader_freezes_or_dies() {
    let local = Local::up("--nodes 3 --etcd");
    let leader = || {
        let pid = local.status()["controller_pid"].as_u64().unwrap() as u32;
        let controllers = local.lineup().processes().into_iter().filter(|it| it.role == Role::Controller);
        controllers.filter_map(|it| it.running()).find(|it| it.pid() == pid).unwrap()
    };
    under_load(&local, Chain::SEARCH, || {
        let frozen = leader();
        frozen.signal(Signal::STOP);
        local.retune("switch");
        await_progress(&local);
        frozen.signal(Signal::CONT);
        leader().signal(Signal::KILL);
        local.retune("switch");
        local.lineup().process("etcd1").unwrap().kill().unwrap();
        local.retune("switch");
    });
}
