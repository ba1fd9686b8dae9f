//! Each means of harm really does what it says.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use retune_harness::outside::clock_step::FalseClock;
use retune_harness::outside::cores::Cores;
use retune_harness::outside::disk::FaultyDisk;
use retune_harness::outside::network::{Harm, Network, go_private};
use retune_harness::outside::quota::Quota;
use retune_harness::outside::{folder, usage};
use retune_harness::scenario::dice;
use retune_harness::timetable::unix_now;

#[test]
fn clients_keep_off_the_cores_of_the_cluster() {
    let seating = "4-19".parse::<Cores>().unwrap().seat(12, 1);
    assert_eq!(
        (seating.counted().0.len(), seating.clients.to_string(), seating.crowded),
        (13, "17,18,19".into(), false)
    );
    let seating = "0,1".parse::<Cores>().unwrap().seat(12, 1);
    assert_eq!((seating.counted().0.len(), seating.crowded), (2, true));
}

#[test]
fn bits_flip_where_there_is_data() {
    let data = tempfile::tempdir().unwrap();
    let before = [vec![0; 1 << 16], vec![0xff; 1 << 16]].concat();
    fs::write(data.path().join("blocks"), &before).unwrap();
    assert_eq!(folder::flip_bits(data.path(), 5, &mut dice(1, "")).unwrap(), 5);
    let after = fs::read(data.path().join("blocks")).unwrap();
    assert_eq!(after[1 << 16..].iter().map(|byte| byte.count_zeros()).sum::<u32>(), 5);
}

#[test]
fn privileged_power_loss_takes_only_what_was_not_synced() {
    let (mut vanished, mut torn) = (0, 0);
    for seed in 0..30 {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("above/file");
        let disk = FaultyDisk::mount(&root.path().join("beneath"), &root.path().join("above"), seed).unwrap();
        let file = File::create(&path).unwrap();
        file.write_all_at(&[1; 16384], 0).unwrap();
        file.sync_data().unwrap();
        file.write_all_at(&[2; 12288], 4096).unwrap();
        let synchronous = File::options().write(true).custom_flags(nix::libc::O_DSYNC).open(&path).unwrap();
        synchronous.write_all_at(&[3; 4096], 4096).unwrap();
        file.write_all_at(&[4; 8192], 8192).unwrap();
        drop((file, synchronous));
        disk.medium().lose_power().unwrap();

        let bytes = fs::read(&path).unwrap();
        assert_eq!(bytes[..8192], [[1; 4096], [3; 4096]].concat());
        let kept = bytes[8192..].iter().filter(|&&byte| byte == 4).count();
        vanished += usize::from(kept == 0);
        torn += usize::from(kept % 8192 != 0);
    }
    assert!(vanished > 0 && torn > 0, "{vanished} vanished and {torn} tore");
}

#[test]
fn privileged_disks_fill_up_and_fail_to_sync() {
    let root = tempfile::tempdir().unwrap();
    let above = root.path().join("above");
    let disk = FaultyDisk::mount(&root.path().join("beneath"), &above, 1).unwrap();
    let mut file = File::create(above.join("draft")).unwrap();
    fs::rename(above.join("draft"), above.join("file")).unwrap();
    file.write_all(b"doomed").unwrap();
    disk.medium().failing_syncs = true;
    assert_eq!(file.sync_all().unwrap_err().raw_os_error(), Some(Errno::EIO as i32));
    assert_eq!(fs::read(above.join("file")).unwrap(), b"");
    disk.medium().full = true;
    assert_eq!(file.write(b"more").unwrap_err().raw_os_error(), Some(Errno::ENOSPC as i32));
    assert_eq!(fs::read_dir(&above).unwrap().count(), 1);
}

#[test]
fn privileged_quota_slows_a_process() {
    let quota = Quota::new().unwrap();
    quota.limit(Some(0.2)).unwrap();
    let mut spinner = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
    quota.admit(spinner.id()).unwrap();
    let (started, before) = (Instant::now(), usage::of_process(spinner.id()).unwrap().cpu);
    std::thread::sleep(Duration::from_secs(1));
    let share = (usage::of_process(spinner.id()).unwrap().cpu - before) / started.elapsed().as_secs_f64();
    spinner.kill().and_then(|()| spinner.wait()).unwrap();
    assert!(share < 0.3, "it had {share} of a core");
}

#[test]
fn privileged_clock_step_moves_one_process() {
    let root = tempfile::tempdir().unwrap();
    let clock = FalseClock::new(root.path().join("clock")).unwrap();
    clock.set(-3600.0).unwrap();
    let date = Command::new("date").arg("+%s").envs(clock.environment()).output().unwrap().stdout;
    assert!(
        (unix_now() - String::from_utf8(date).unwrap().trim().parse::<f64>().unwrap() - 3600.0).abs() < 60.0
    );
}

/// Sends each line of its input to its peer, and prints the size of whatever it gets.
struct Talker(Child, std::sync::mpsc::Receiver<String>);

impl Talker {
    fn new(host: u16, connect: &str) -> Talker {
        let relay = "
print('ready', flush=True)
def listen():
    for line in peer.makefile(): print(len(line) - 1, flush=True)
threading.Thread(target=listen, daemon=True).start()
for line in sys.stdin: peer.sendall(b'x' * int(line) + b'\\n')";
        let script = format!("import socket, sys, threading\n{connect}{relay}");
        let mut python = Command::new("python3");
        python.args(["-c", &script]).gid(host.into()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let (mut child, (tell, heard)) = (python.spawn().unwrap(), std::sync::mpsc::channel());
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| tell.send(line)));
        Talker(child, heard)
    }

    fn say(&mut self, bytes: usize) {
        writeln!(self.0.stdin.as_mut().unwrap(), "{bytes}").unwrap();
    }

    fn hears(&self, seconds: f64) -> bool {
        self.1.recv_timeout(Duration::from_secs_f64(seconds)).is_ok()
    }
}

impl Drop for Talker {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn privileged_network_cuts_slows_and_delays() {
    let test = || {
        go_private().unwrap();
        let mut network = Network::new(vec![1, 2, 3]).unwrap();
        let mut server = Talker::new(
            1,
            "s = socket.create_server(('127.0.0.1', 9)); print(flush=True); peer = s.accept()[0]",
        );
        assert!(server.hears(60.0));
        let mut caller = Talker::new(2, "peer = socket.create_connection(('127.0.0.1', 9))");
        assert!(caller.hears(60.0) && server.hears(60.0));

        let bystander = network
            .impose(vec![
                Harm::Cut { from: vec![3], to: vec![1, 2] },
                Harm::Cut { from: vec![1, 2], to: vec![3] },
            ])
            .unwrap();
        for (cut, forward) in [((1, 2), true), ((2, 1), false)] {
            let (deaf, hearing) =
                if forward { (&mut caller, &mut server) } else { (&mut server, &mut caller) };
            let harm = network.impose(vec![Harm::Cut { from: vec![cut.0], to: vec![cut.1] }]).unwrap();
            deaf.say(1);
            hearing.say(1);
            assert!(hearing.hears(60.0) && !deaf.hears(0.3));
            network.heal(&harm).unwrap();
            assert!(deaf.hears(60.0));
        }
        network.heal(&bystander).unwrap();

        for (rate, loss, delay, bytes) in
            [(Some(2e6), 0.0, 0.0, 1_500_000), (None, 0.0, 0.4, 1), (None, 0.999_999, 0.0, 1)]
        {
            let harm = network.impose(vec![Harm::Link { host: 1, rate, loss, delay }]).unwrap();
            let started = Instant::now();
            caller.say(bytes);
            let early = server.hears(0.3);
            assert!(
                !early || started.elapsed().as_secs_f64() >= 0.4,
                "{rate:?} {loss} {delay} had no effect"
            );
            network.heal(&harm).unwrap();
            assert!(early || server.hears(60.0));
        }
    };
    std::thread::spawn(test).join().unwrap();
}
