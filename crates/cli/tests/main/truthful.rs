//! Whenever output is late, status says what is being waited for. And a viewer changes nothing.

use retune_client::{Client, ConsumerOptions};
use retune_formats::npy;
use retune_graph::Slice;
use retune_local::Signal;
use serde_json::Value;

use crate::cluster::await_progress;
use crate::local::{Chain, Local, wait_for};
use crate::trickle::Trickle;

/// Every status on the way must explain any delay.
fn await_words(local: &Local, words: &[&str]) {
    local.wait_for(&format!("status to say {words:?}"), |status| {
        let lines = status["waiting_for"].as_array().unwrap().iter().filter_map(Value::as_str);
        let is_late = status["run"]["delay_seconds"].as_f64().unwrap() > 1.5;
        assert!(!is_late || lines.clone().any(|line| line.contains("late for")), "{status:#}");
        words.iter().all(|words| lines.clone().any(|line| line.contains(words)))
    });
}

fn await_silence(local: &Local) {
    local.wait_for("nothing to be waited for", |status| status["waiting_for"] == Value::Array(vec![]));
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

#[test]
fn status_names_a_missing_source_and_a_missing_or_idle_consumer() {
    let (local, runtime) = (Local::up("--nodes 3"), runtime());
    local.retune(&format!("submit {}", Chain::STANDARD.words()));
    await_words(&local, &["only 0 of 16 are fed"]);
    local.retune("feed antennas --sky 1 --until 1100000 --slice antenna=0..8");
    await_words(&local, &["only 8 of 16 are fed"]);
    local.retune("feed antennas --sky 1 --until 1100000 --slice antenna=8..16");
    await_words(&local, &["8..16, which has gone away at token 1100000", "a consumer to connect"]);

    let client = runtime.block_on(Client::open(local.lineup().cluster_file())).unwrap();
    let options = ConsumerOptions { buffered_bytes: 1, ..ConsumerOptions::default() };
    let idle = runtime.block_on(client.consumer("beams", options)).unwrap();
    await_words(&local, &["the consumer to take what it has been sent"]);
    drop(idle);

    let _reader = local.read(Chain::STANDARD);
    let _slow = local.start("feed antennas --sky 1 --slice antenna=0..8 --rate 2MB/s");
    await_words(&local, &["8..16, which has gone away"]);
    let _fast = local.start("feed antennas --sky 1 --slice antenna=8..16 --rate 20MB/s");
    await_words(&local, &["0..8, which is at position"]);
}

#[test]
fn status_names_frozen_nodes_and_falls_silent_when_all_flows() {
    let local = Local::up("--nodes 3");
    local.retune(&format!("submit {}", Chain::STANDARD.words()));
    let source = Trickle::start(&local);
    await_words(&local, &["a consumer to connect"]);
    let nodes = ["node0", "node1", "node2"].map(|it| local.lineup().process(it).unwrap().running().unwrap());
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    let readers = local.read(Chain::STANDARD);
    await_words(&local, &["a second node", "no word from node", "the nodes to work off"]);
    nodes.iter().for_each(|node| node.signal(Signal::CONT));
    await_progress(&local);
    await_silence(&local);
    source.close();
    local.check(Chain::STANDARD, readers, "reference");
    await_silence(&local);
    assert_eq!(local.status()["run"]["delay_seconds"], 0.0);
}

#[test]
fn status_blames_a_frozen_control_store_and_not_the_consumer() {
    let local = Local::up("--nodes 3 --etcd");
    local.retune(&format!("submit {} --lead 0.2", Chain::STANDARD.words()));
    let (source, readers) = (Trickle::start(&local), local.read(Chain::STANDARD));
    await_progress(&local);
    let members = ["etcd0", "etcd1"].map(|it| local.lineup().process(it).unwrap().running().unwrap());
    members.iter().for_each(|member| member.signal(Signal::STOP));
    await_words(&local, &["the control store", "a commit that moves the table horizon"]);
    members.iter().for_each(|member| member.signal(Signal::CONT));
    await_silence(&local);
    source.close();
    local.check(Chain::STANDARD, readers, "reference");
}

#[test]
fn status_names_a_frozen_control_store_whether_the_stream_rests_or_runs_on_without_it() {
    let local = Local::up("--nodes 3 --etcd");
    local.retune(&format!("submit {} --fixed-tables", Chain::STANDARD.words()));
    let members = ["etcd0", "etcd1"].map(|it| local.lineup().process(it).unwrap().running().unwrap());
    let freeze = || {
        members.iter().for_each(|member| member.signal(Signal::STOP));
        await_words(&local, &["the control store"]);
        members.iter().for_each(|member| member.signal(Signal::CONT));
    };
    freeze();
    let (source, readers) = (Trickle::start(&local), local.read(Chain::STANDARD));
    await_progress(&local);
    await_silence(&local);
    freeze();
    await_silence(&local);
    source.close();
    local.check(Chain::STANDARD, readers, "reference");
}

#[test]
fn a_viewer_sees_true_output_and_neither_confirms_nor_holds_any() {
    let (local, runtime, chain) = (Local::up("--nodes 3"), runtime(), Chain::SEARCH);
    local.retune(&format!("submit {}", chain.words()));
    let source = Trickle::start(&local);
    let client = runtime.block_on(Client::open(local.lineup().cluster_file())).unwrap();
    let mut viewer = runtime.block_on(client.viewer("beams", Slice::default(), 64 << 10)).unwrap();
    let mut look = || runtime.block_on(viewer.next()).unwrap();
    let mut seen: Vec<_> = (0..5).map(|_| look().unwrap()).collect();
    let run = &local.status()["run"];
    assert_eq!((&run["floor"], run["subscriptions"].as_array().unwrap().len()), (&Value::from(0), 2));

    // It stops looking, and the floor leaves it behind.
    let readers = local.read(chain);
    wait_for("the viewer to have skipped", || {
        await_progress(&local);
        let (last, next) = (seen.last().unwrap(), look().unwrap());
        let has_skipped = next.first > last.first + last.count;
        seen.push(next);
        has_skipped
    });
    source.close();
    seen.extend(std::iter::from_fn(look));
    local.check(chain, readers, "reference");
    let truth = npy::Reader::open(local.path("true-beams.npy"), viewer.shape()).unwrap();
    assert!(seen.iter().all(|it| it.bytes == truth.read(it.first..it.first + it.count).unwrap()));
    assert!(seen.is_sorted_by(|a, b| a.first + a.count <= b.first));
}
