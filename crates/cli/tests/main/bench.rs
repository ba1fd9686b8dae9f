//! The short scenarios on real processes, a trial started part by part, and the demo.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::SystemTime;

use serde_json::Value;
use tempfile::TempDir;

use crate::witness::Witness;

/// A matter of timing, which a busy machine cannot be held to.
const SWITCH_STALL_PROMISE: usize = 3;
/// The one time limit of the short scenarios.
const RESTORING: &str = "slowest restoring of copies";

fn retune() -> Command {
    Command::new(env!("CARGO_BIN_EXE_retune"))
}

fn scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/short/{name}.toml"))
}

fn report_in(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)))
}

fn assert_sound(output: &Output) {
    assert_sound_but_for(output, Some(0.0));
}

/// The seconds for which the machine stood still do not count against a time limit. Without, that is not judged.
fn assert_sound_but_for(output: &Output, standstill: Option<f64>) {
    let (report, records) = (report_in(output), String::from_utf8_lossy(&output.stderr));
    for verdict in
        report["promises"].as_array().unwrap().iter().filter(|it| it["number"] != SWITCH_STALL_PROMISE)
    {
        assert_ne!(verdict["outcome"], "broken", "{verdict:#}\n{records}");
    }
    for expectation in report["expectations"].as_array().unwrap() {
        let [measured, limit] = ["measured", "limit"].map(|it| expectation[it].as_f64().unwrap_or(f64::NAN));
        let is_excused =
            expectation["what"] == RESTORING && standstill.is_none_or(|lost| measured <= limit + lost);
        assert!(expectation["met"] == true || is_excused, "{expectation:#}\n{records}");
    }
    assert_ne!(report["outputs"]["matched_plain"], 0);
}

fn bench(name: &str) {
    for _ in 0..6 {
        let mut records = TempDir::with_prefix("retune-records-").unwrap();
        records.disable_cleanup(true);
        let mut command = retune();
        command.arg("bench").arg(scenario(&name.replace('_', "-"))).args(["--seed=1", "--json", "--records"]);
        let witness = Witness::start();
        let output = command.arg(records.path()).output().unwrap();
        let lost = witness.seconds_lost();
        let is_staged = !had_nothing_to_restore(&report_in(&output), records.path(), lost);
        assert_sound_but_for(&output, is_staged.then_some(lost));
        records.disable_cleanup(false);
        if is_staged {
            return;
        }
    }
    panic!("status never counted a single copy");
}

/// At a light load the dealer may give a node no input at all. That is so for about one victim in fifteen.
/// And a standstill leaves third copies. Without such a reason, a status that counts no single copy is wrong.
fn had_nothing_to_restore(report: &Value, records: &Path, standstill: f64) -> bool {
    let is_judged = report["expectations"].as_array().unwrap().iter().any(|it| it["what"] == RESTORING);
    let kill = report["faults"].as_array().unwrap().last().filter(|it| is_judged && it["single_copies"] == 0);
    kill.is_some_and(|kill| standstill > 0.0 || !victim_had_its_share(kill, records))
}

/// Whether it was up, and stored half as much as the average node or more.
fn victim_had_its_share(fault: &Value, records: &Path) -> bool {
    let lines = std::fs::read_to_string(records.join("trial0/statuses.ndjson")).unwrap();
    let mut lines = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let last = lines.rfind(|line| line["at"].as_f64() < fault["began"].as_f64()).unwrap();
    let nodes = last["status"]["nodes"].as_array().unwrap();
    let stored = |node: &Value| node["stored_bytes"].as_u64().unwrap();
    let average = nodes.iter().map(stored).sum::<u64>() / nodes.len() as u64;
    nodes.iter().any(|it| it["name"] == fault["on"][0] && it["state"] == "up" && 2 * stored(it) >= average)
}

macro_rules! scenarios {
    ($($name:ident),* $(,)?) => {
        $(
            #[test]
            fn $name() {
                bench(stringify!($name));
            }
        )*
    };
}

scenarios![
    switches,
    stateful,
    drift,
    kills_in_switches,
    old_disks,
    flipped_bits,
    clients,
    suppliers,
    everything_killed,
    control,
    updates,
    privileged_updates,
    privileged_power,
    privileged_network,
    privileged_forger,
    privileged_control,
    privileged_full_repair,
    privileged_full_second_node,
    privileged_deaf_leader,
];

#[test]
fn input_goes_on_until_the_switches_and_updates_are_through() {
    for name in ["switches", "updates"] {
        let words = ["--seed=1", "--json", "--undisturbed", "--hold=1"];
        let output = retune().arg("bench").arg(scenario(name)).args(words).output().unwrap();
        assert_sound(&output);
        assert!(report_in(&output)["hold"].as_f64().unwrap() > 5.0);
    }
}

/// Brings its cluster down when dropped.
struct Cluster(TempDir);

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = retune().arg("down").arg("--dir").arg(self.0.path()).output();
    }
}

#[test]
fn parts_started_one_by_one_give_the_same_report() {
    let (cluster, records) = (Cluster(TempDir::new().unwrap()), TempDir::new().unwrap());
    assert!(
        retune().args(["up", "--nodes=3", "--dir"]).arg(cluster.0.path()).output().unwrap().status.success()
    );
    let retune_there = || {
        let mut command = retune();
        command.arg("-c").arg(cluster.0.path().join("cluster.toml"));
        command
    };
    let part = |folder: &str, words: &[&str]| {
        let mut command = retune_there();
        command.arg("bench").arg(scenario("small")).args(["--hold=2", "--records"]);
        command.arg(records.path().join(folder)).args(words);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let finish = |parts: Vec<Child>| {
        for output in parts.into_iter().map(|part| part.wait_with_output().unwrap()) {
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
    };
    // Nodes touch their memory before a submit returns, and nobody can say how long a machine takes for that. So we
    // do as the conductor advises. The first start leaves no time at all, so that this is always tried.
    let has_run = [0, 8, 32, 128].into_iter().any(|seconds| {
        let start = format!("--start={}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + seconds);
        let play = |role| part(role, &["--seed=1", &start, "--role", role]);
        let conductor = play("conductor");
        let mut others = Vec::from(["source0", "source1", "source2", "consumer0", "consumer1"].map(play));
        let watch = format!("--watch=node0={}", std::process::id());
        others.push(part("meter", &["--seed=1", &start, "--role=meter", &watch]));
        let conducted = conductor.wait_with_output().unwrap();
        if conducted.status.success() {
            finish(others);
            return true;
        }
        others.iter_mut().for_each(|part| _ = part.kill().and_then(|()| part.wait()));
        let complaint = String::from_utf8_lossy(&conducted.stderr);
        assert!(complaint.contains("give a later --start"), "{complaint}");
        assert!(retune_there().args(["stop", "--discard-unread"]).output().unwrap().status.success());
        std::fs::remove_dir_all(records.path()).unwrap();
        false
    });
    assert!(has_run, "the program was never submitted in time");
    let check =
        |seed| ["0/2", "1/2"].map(|share| part("checkers", &[seed, "--role=checker", "--share", share]));
    let report = || part("", &["--seed=1", "--role=report", "--json"]).wait_with_output().unwrap();
    finish(check("--seed=1").into());
    assert_sound(&report());
    assert_ne!(report_in(&report())["peak_memory"], 0);

    // Against other samples, the same record must fail.
    std::fs::remove_dir_all(records.path().join("checkers")).unwrap();
    finish(check("--seed=2").into());
    assert!(!report().status.success());
    assert_eq!(report_in(&report())["outputs"]["matched"], 0);
}

#[test]
fn the_demo_finds_the_pulse() {
    let folder = TempDir::new().unwrap();
    let output = retune().arg("demo").current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    // There are more if the machine is so slow that the input has to go on for the switch.
    let said = String::from_utf8_lossy(&output.stdout);
    assert!((305..2000).any(|all| said.contains(&format!("\n{all} of {all} outputs matched"))), "{said}");
    assert!(std::fs::read(folder.path().join("pulse.png")).unwrap().starts_with(b"\x89PNG"));
}
