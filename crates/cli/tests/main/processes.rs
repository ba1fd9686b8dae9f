//! Work ends when it is no longer wanted, and processes do not end when they are.

use std::fs;
use std::process::Command;

use retune_local::Signal;

use crate::clients::assert_refused;
use crate::local::{Chain, Local, wait_for};

/// Every token of this stage takes minutes.
const SPIN: &str = "
@stage(independent='antenna', budget=2**30)
def spin(x: Read(ci8['antenna']), y: Write(f32['antenna'])):
    value = f32(x[0].real)
    for turn in range(10**9):
        value = sin(value) + 1
    y[0] = value
";

fn write_spinning_program(local: &Local) {
    fs::write(local.path("spin.py"), SPIN).unwrap();
    let program = "frame = 1024\n[inputs]\nantennas = 'ci8[antenna=16]'\n\
                   [stages.spin]\nkind = 'spin.py'\nfrom = 'antennas'\n[outputs]\nout = 'spin'\n";
    fs::write(local.path("spin.toml"), program).unwrap();
    local.make_input(1, 100_000);
}

/// The fields of `/proc/PID/stat` from the state on.
fn stat(pid: u32) -> Vec<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.rsplit_once(") ").unwrap().1.split(' ').map(String::from).collect()
}

fn send(signal: &str, pid: u32) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{signal} {pid}")]).status().unwrap().success());
}

#[test]
fn a_stage_that_spins_is_named_by_status_and_ended_by_stop() {
    let local = Local::up("--nodes 2 --cores 1");
    write_spinning_program(&local);
    local.retune("submit spin.toml");
    local.retune("feed antennas --from in.npy");
    let reader = local.start("read out --to out.npy");
    local.wait_for("every core to spin", |status| {
        status["waiting_for"].to_string().matches("to compute `spin` at position").count() == 2
    });
    assert_refused(&local, "stop", "have not been read");
    local.retune("stop --discard-unread");
    drop(reader);

    local.retune(&format!("submit {}", Chain::STANDARD.words()));
    local.retune("feed antennas --from in.npy --close");
    local.check(Chain::STANDARD, local.read(Chain::STANDARD), "reference");
}

#[test]
fn ctrl_c_ends_a_stage_that_spins_without_a_cluster() {
    let local = Local::laid_out(2, false);
    write_spinning_program(&local);
    for verb in ["run", "reference"] {
        let command =
            local.start(&format!("{verb} spin.toml --input antennas=in.npy --output out={verb}.npy"));
        let ticks_of_user_time = || stat(command.pid())[11].parse::<u64>().unwrap();
        wait_for("the stage to spin", || ticks_of_user_time() > 30);
        send("INT", command.pid());
        command.outcome().unwrap_err();
    }
}

#[test]
fn a_process_that_is_stopped_when_up_exits_lives_on() {
    let local = Local::up("--nodes 2");
    let [controller, node] = ["controller0", "node0"].map(|name| local.lineup().process(name).unwrap());
    // `up` waits for a node that is stopped to join the new controller, so it cannot exit before we are ready.
    let gate = node.running().unwrap();
    gate.signal(Signal::STOP);
    controller.kill().unwrap();
    let other = local.lineup().process("node1").unwrap();
    other.kill().unwrap();
    let up = local.start("up --dir cluster");
    wait_for("`up` to start the node", || other.running().is_some());
    let victim = other.running().unwrap();
    local.wait_for("the node to join", |status| {
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|node| node["pid"] == victim.pid() && node["state"] == "up")
    });
    victim.signal(Signal::STOP);
    wait_for("the node to stop", || stat(victim.pid())[0] == "T");
    assert_eq!(stat(victim.pid())[1], up.pid().to_string(), "`up` has already exited");

    send("KILL", up.pid());
    up.outcome().unwrap_err();
    // SIGHUP would have come with SIGCONT, before the exit was reported.
    assert!(victim.is_alive() && stat(victim.pid())[0] == "T");
}
