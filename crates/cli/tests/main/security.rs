//! Credentials, and callers that mean no good.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use retune_formats::{Noise, npy};
use retune_graph::{Elem, Shape};
use retune_local::Role;
use retune_net::ClusterFile;

use crate::cluster::{await_progress, under_load};
use crate::local::{Chain, Local};

/// A cluster with the credentials in `keys/`. Those in `foreign/` are for another of the same name and address.
fn guarded(etcd: bool, init: &str) -> Local {
    let local = Local::laid_out(3, etcd);
    let open = ClusterFile::read(&local.path("cluster/cluster.toml")).unwrap();
    for dir in ["keys", "foreign"] {
        local.retune(&format!("init --dir {dir} --controllers {} {init}", open.controllers.join(",")));
    }
    let ours = ClusterFile::read(&local.path("keys/cluster.toml")).unwrap();
    let theirs = ClusterFile::read(&local.path("foreign/cluster.toml")).unwrap();
    ours.clone()
        .with_credentials(theirs.credentials.unwrap())
        .write(&local.path("foreign/cluster.toml"))
        .unwrap();
    ClusterFile::new(open.controllers).write(&local.path("open.toml")).unwrap();
    fs::copy(local.path("keys/cluster.toml"), local.path("cluster/cluster.toml")).unwrap();
    local.retune("up --dir cluster");
    local
}

#[test]
fn each_right_does_its_own_job_and_every_other_credential_is_refused() {
    let (local, chain) = (guarded(false, ""), Chain::STANDARD);
    local.make_input(1, 200_000);
    let gains = Shape::new(Elem::Cf32, &[("antenna", 16), ("channel", 64)]);
    npy::write_table(local.path("gains.npy"), &gains, &vec![0; gains.bytes()]).unwrap();
    let (strangers, keys) = (["open", "foreign/cluster"], ["watch", "feed", "read", "control"]);
    let is_refused = |line: &str, file: &str| {
        let refusal = local.refusal(&format!("{line} -c {file}.toml"));
        assert!(refusal.contains("refused") && refusal.contains("credentials"), "{line}, {file}: {refusal}");
    };
    let needs = |right: &str, line: &str| {
        strangers.iter().for_each(|file| is_refused(line, file));
        for other in keys.iter().filter(|&&other| other != right && right != "watch") {
            is_refused(line, &format!("keys/{other}"));
        }
        local.retune(&format!("{line} -c keys/{right}.toml"));
    };
    needs("watch", "status");
    needs("watch", "why");
    needs("control", &format!("submit {}", chain.words()));
    needs("control", "set gains=gains.npy --at 1000000000000");
    fs::remove_file(local.path("gains.npy")).unwrap();
    needs("watch", "tables --save history");
    needs("feed", "feed antennas --from in.npy --close");
    for line in ["switch", "tune pause", "drain node2", "drain node2 --undo"] {
        needs("control", line);
    }
    needs("read", "read beams --to beams.npy");
    local.check(chain, local.read(chain), "reference");
    local.lineup().process("node2").unwrap().kill().unwrap();
    local.wait_for("node2 to be down", |status| status["nodes"][2]["state"] == "down");
    for line in ["forget node2", "unsubscribe default", "stop"] {
        needs("control", line);
    }
    assert!(!local.retune("status").contains("node2"));

    for key in keys {
        assert!(local.refusal(&format!("node --dir guest -c keys/{key}.toml")).contains("only a member"));
    }
    assert!(local.refusal("init --dir keys --controllers a:1").contains("already exists"));
}

#[test]
fn nothing_listens_beyond_loopback_without_credentials() {
    let local = Local::laid_out(2, false);
    for command in ["node", "controller --no-mirror"] {
        assert!(
            local
                .refusal(&format!("{command} --dir exposed --listen 0.0.0.0:0"))
                .contains("without credentials")
        );
    }
}

/// Sends noise to every node and controller, before and after a correct greeting, and returns the
/// connections that were left hanging.
fn vandalise(local: &Local, seed: u64) -> Vec<TcpStream> {
    let shape = Shape::new(Elem::U8, &[("byte", 1000)]);
    let mut hanging = Vec::new();
    for process in local.lineup().processes().iter().filter(|process| process.role != Role::Etcd) {
        for round in 0..20 {
            let mut call = TcpStream::connect(process.address).unwrap();
            let mut greeting = [0; 16];
            call.read_exact(&mut greeting).unwrap();
            let noise = Noise::new(seed, round).make(&shape, 0..100, &shape.whole());
            let bytes = [&greeting[..round % 2 * 16], &noise[..[0, 3, 19, 20, 100_000][round % 5]]].concat();
            let _ = call.write_all(&bytes);
            hanging.push(call);
        }
    }
    hanging
}

fn garbage_costs_nothing(local: Local) {
    let lives = || local.lineup().processes().iter().map(|it| it.running().unwrap()).collect::<Vec<_>>();
    let before = lives();
    under_load(&local, Chain::SEARCH, || {
        for seed in 0..2 {
            let _hanging = vandalise(&local, seed);
            await_progress(&local);
            local.retune("switch");
        }
    });
    assert_eq!(lives(), before);
}

#[test]
fn garbage_costs_an_open_cluster_nothing() {
    garbage_costs_nothing(Local::up("--nodes 3"));
}

#[test]
fn garbage_costs_an_encrypted_cluster_on_etcd_nothing() {
    garbage_costs_nothing(guarded(true, ""));
}

#[test]
fn garbage_costs_a_cluster_with_plain_bulk_nothing() {
    garbage_costs_nothing(guarded(false, "--plain-bulk"));
}
