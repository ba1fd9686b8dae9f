//! A member of etcd comes back with an old disk.

use std::fs;
use std::process::Command;

use retune_local::{Process, Signal};

use crate::cluster::{await_progress, under_load};
use crate::local::{Chain, Local, wait_for};

fn member(local: &Local, name: &str) -> Process {
    local.lineup().process(name).unwrap()
}

fn await_state(local: &Local, name: &str, state: &str) {
    local.wait_for(&format!("{name} to be {state}"), |status| {
        let mut members = status["store_members"].as_array().unwrap().iter();
        members.any(|member| member["name"] == name && member["state"] == state)
    });
}

/// Kills a member, and puts back a copy of its disk from before some commits.
fn roll_back(local: &Local, member: &Process) {
    let (running, copy) = (member.running().unwrap(), local.path("copy"));
    running.signal(Signal::STOP);
    assert!(Command::new("cp").arg("-a").args([&member.dir, &copy]).status().unwrap().success());
    running.signal(Signal::CONT);
    await_progress(local);
    await_progress(local);
    member.kill().unwrap();
    fs::remove_dir_all(&member.dir).unwrap();
    fs::rename(copy, &member.dir).unwrap();
    fs::write(member.dir.join("member/old-disk"), "").unwrap();
}

fn has_old_disk(member: &Process) -> bool {
    member.dir.join("member/old-disk").exists()
}

#[test]
fn up_has_a_member_with_an_old_disk_learn_again_before_it_votes() {
    let local = Local::up("--nodes 3 --etcd");
    under_load(&local, Chain::STANDARD, || {
        let old = member(&local, "etcd0");
        roll_back(&local, &old);
        local.retune("up --dir cluster");
        assert!(!has_old_disk(&old), "it was started on its old disk");
        // From here on nothing is committed without it.
        member(&local, "etcd1").kill().unwrap();
    });
}

#[test]
fn up_finds_the_old_disk_after_everything_was_down() {
    let local = Local::up("--nodes 3 --etcd");
    under_load(&local, Chain::STANDARD, || {
        let old = member(&local, "etcd1");
        roll_back(&local, &old);
        local.retune("down --dir cluster");
        local.retune("up --dir cluster");
        assert!(!has_old_disk(&old), "it was started on its old disk");
        member(&local, "etcd2").kill().unwrap();
    });
}

#[test]
fn status_names_a_member_that_stays_down_and_rejoin_brings_it_back() {
    let local = Local::up("--nodes 3 --etcd");
    let rejoin = |name: &str, folder: &str| {
        format!("rejoin {name} --data-dir cluster/{folder} --etcd {}", local.lineup().etcd_urls().join(","))
    };
    under_load(&local, Chain::STANDARD, || {
        let mut old = member(&local, "etcd2");
        roll_back(&local, &old);
        await_state(&local, "etcd2", "down");
        assert!(local.retune("status").contains("etcd member etcd2 is down"));
        assert!(local.refusal(&rejoin("etcd1", "etcd2")).contains("is running"));
        assert!(local.refusal(&rejoin("etcd2", "etcd1")).contains("is running"));
        assert!(local.refusal(&rejoin("etcd9", "etcd2")).contains("no member `etcd9`"));

        let command = local.start(&rejoin("etcd2", "etcd2"));
        wait_for("the old data to be moved", || !has_old_disk(&old));
        // As a supervisor would, which starts it again whenever it fails.
        old.words.extend(["--initial-cluster-state".into(), "existing".into()]);
        let mut child = old.start().unwrap();
        wait_for("the member to vote", || {
            if child.try_wait().unwrap().is_some() {
                child = old.start().unwrap();
            }
            local.retune("status --json").matches(r#""state": "up""#).count() == 6
        });
        assert!(command.finish().contains("etcd2 votes again"));
        assert!(old.dir.join("member.old/old-disk").exists());
        member(&local, "etcd0").kill().unwrap();
    });
}
