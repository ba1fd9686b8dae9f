//! No command destroys a file, repeats itself or ignores a flag without being told to.

use std::fs;

use crate::clients::{acknowledged, assert_refused, excerpt, running};
use crate::local::{Chain, Local, wait_for};

const CHAIN: Chain = Chain::STANDARD;

fn bytes(local: &Local, file: &str) -> Vec<u8> {
    fs::read(local.path(file)).unwrap()
}

/// The command is refused, names `--force`, and leaves `file` as it was.
#[track_caller]
fn assert_spares(local: &Local, line: &str, file: &str) {
    let before = bytes(local, file);
    assert_refused(local, line, "--force");
    assert!(bytes(local, file) == before, "`retune {line}` changed {file}");
}

#[test]
fn read_and_dump_overwrite_only_by_force_and_write_only_the_named_format() {
    let local = running("", 100_000);
    local.retune("feed antennas --from in.npy --close");
    fs::write(local.path("beam5.fil"), "somebody's notes").unwrap();
    fs::write(local.path("beam5.dada"), "somebody's notes").unwrap();
    excerpt(&local, "beams.npy", 0..10);
    assert_spares(&local, "read beams --to beam{beam}.dada", "beam5.dada");
    assert_spares(&local, "read beams --to beams.npy", "beams.npy");
    assert_spares(&local, "read beams --to beam{beam}.fil", "beam5.fil");
    assert_spares(&local, "dump --from 0 -o beams.npy", "beams.npy");
    for name in ["out.vdif", "out.fits", "out"] {
        assert_refused(&local, &format!("read beams --to {name} --force"), ".npy or .fil or .dada");
    }
    assert_refused(&local, "dump --from 0 -o out.fits", ".dada or .npy");
    assert_refused(&local, "read beams --to out.npy --start 2027-01-04T10:00:00Z", "no effect");
    let names = ["out.vdif", "out.fits", "out", "out.npy", "beam0.fil"];
    assert!(names.iter().all(|name| !local.path(name).exists()));

    local.retune("dump --from 0 -o beams.npy --force");
    assert!(bytes(&local, "beams.npy") == bytes(&local, "in.npy"));
    // The second finds its own file, and must keep it.
    for _ in 0..2 {
        local.check(CHAIN, vec![local.start("read beams --to beams.npy --force")], "run");
    }
    let run = format!("run {} --input antennas=in.npy --output beams=beams.npy", CHAIN.words());
    assert_spares(&local, &run, "beams.npy");
    local.retune("stop");
    local.retune(&format!("submit {}", CHAIN.words()));
    assert_spares(&local, "read beams --to beams.npy", "beams.npy");
}

#[test]
fn a_stream_that_has_ended_and_been_read_gives_an_empty_result_only_by_force() {
    let local = running("", 100_000);
    local.retune("feed antennas --from in.npy --close");
    local.check(CHAIN, local.read(CHAIN), "run");
    assert_refused(&local, "read beams --to second.npy", "--force");
    assert_refused(&local, "read beams --to -", "has ended");
    assert!(!local.path("second.npy").exists());
    local.retune("read beams --to second.npy --force");
    assert!(bytes(&local, "second.npy").starts_with(b"\x93NUMPY"));
}

#[test]
fn a_file_is_fed_once_however_often_the_command_is_repeated() {
    // The slow feed would take a minute and a half, which leaves ample time to interrupt it.
    let local = running("", 3_000_000);
    excerpt(&local, "a.npy", 0..40_001);
    excerpt(&local, "b.npy", 40_001..3_000_000);
    local.retune("feed antennas --from a.npy");
    assert_refused(&local, "feed antennas --from a.npy", "--again");
    let killed = local.start("feed antennas --from b.npy --rate 1MB/s");
    wait_for("some of the second file", || acknowledged(&local) > 40_001);
    drop(killed);
    assert!(acknowledged(&local) < 3_000_000, "the feed was not interrupted");
    assert_refused(&local, "feed antennas --from a.npy", "--again");
    local.retune("feed antennas --from b.npy");
    for file in ["a.npy", "b.npy"] {
        assert_refused(&local, &format!("feed antennas --from {file} --close"), "--again");
    }
    local.retune("feed antennas --close");
    local.check(CHAIN, local.read(CHAIN), "run");
}

#[test]
fn run_and_reference_replace_their_own_output_and_nothing_else() {
    let local = Local::laid_out(2, false);
    local.make_input(1, 10_000);
    let line = |verb, file| format!("{verb} {} --input antennas=in.npy --output beams={file}", CHAIN.words());
    for verb in ["run", "reference", "run"] {
        local.retune(&line(verb, "out.npy"));
    }
    local.retune(&line("run", "/dev/null"));
    excerpt(&local, "out.npy", 0..10);
    assert_spares(&local, &line("reference", "out.npy"), "out.npy");
    local.retune(&line("reference", "out.npy --force"));
    assert_refused(&local, &line("run", "./in.npy --force"), "named twice");
    assert_refused(&local, &line("run", "out.fits"), ".npy");

    fs::write(local.path("in.npy"), bytes(&local, "in.npy").repeat(2)).unwrap();
    assert_refused(&local, &line("run", "out.npy"), "bytes follow the array");
}

#[test]
fn a_saved_plan_replaces_only_the_same_plan() {
    let local = Local::laid_out(2, false);
    let line = |flags| format!("plan {} --nodes 3 --save {flags}", CHAIN.words());
    local.retune(&line("a.plan --layout dealt"));
    local.retune(&line("a.plan --layout dealt"));
    assert_spares(&local, &line("a.plan --layout unfused"), "a.plan");
    local.retune(&line("a.plan --layout unfused --force"));
    assert_refused(&local, &line("kestrel.toml --force"), "is the program");
}

#[test]
fn a_flag_that_would_be_ignored_is_refused() {
    let local = Local::laid_out(2, false);
    let calm = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/calm.toml");
    fs::create_dir(local.path("keys")).unwrap();
    for file in ["keys/watch.token", "mine.png"] {
        fs::write(local.path(file), "precious").unwrap();
    }
    let cases = [
        ("check kestrel.toml -D beams=2 -D beams=4", "both 2 and 4"),
        ("read beams --to - --slice beam=1 --slice beam=2", "twice"),
        ("feed antennas --close --rate 1MB/s", "--from"),
        ("gateway antennas --listen 127.0.0.1:0 --interface 127.0.0.1", "multicast"),
        (&format!("bench {calm} --stop-the-world"), "`switches`"),
        ("demo --picture pulse.jpg", ".png"),
        ("demo --picture mine.png", "--force"),
        ("init --dir keys --controllers a:1", "already exists"),
    ];
    cases.into_iter().for_each(|(line, words)| assert_refused(&local, line, words));
}

#[test]
fn a_file_that_differs_in_one_byte_is_another_file() {
    let local = running("", 400_000);
    let mut other = bytes(&local, "in.npy");
    other[30_000] ^= 1;
    fs::write(local.path("other.npy"), other).unwrap();
    local.retune("feed antennas --from in.npy");
    local.retune("feed antennas --from other.npy");
    assert_eq!(acknowledged(&local), 800_000);
}

#[test]
fn a_file_that_has_grown_since_it_was_fed_is_not_appended_from_its_start() {
    let local = running("", 100_000);
    excerpt(&local, "growing.npy", 0..40_001);
    local.retune("feed antennas --from growing.npy");
    excerpt(&local, "growing.npy", 0..100_000);
    assert_refused(&local, "feed antennas --from growing.npy", "--at");
    local.retune("feed antennas --from growing.npy --at 0 --close");
    local.check(CHAIN, local.read(CHAIN), "run");
}

#[test]
fn read_does_not_go_on_with_a_file_that_somebody_has_replaced() {
    let local = running("", 400_000);
    excerpt(&local, "a.npy", 0..200_000);
    excerpt(&local, "b.npy", 200_000..400_000);
    let confirmed = || local.status()["run"]["subscriptions"][0]["confirmed"].as_u64().unwrap();
    local.retune("feed antennas --from a.npy");
    let killed = local.start("read beams --to beams.npy");
    wait_for("some output", || confirmed() > 0);
    drop(killed);
    let interrupted = bytes(&local, "beams.npy");
    local.retune("feed antennas --from b.npy --close");

    // Other output of the same shape. It is longer, so going on from its end would release what nobody has read.
    let other = Local::laid_out(2, false);
    other.make_input(7, 300_000);
    other.retune(&format!("run {} --input antennas=in.npy --output beams=beams.npy", CHAIN.words()));
    fs::write(local.path("beams.npy"), bytes(&other, "beams.npy")).unwrap();
    assert_spares(&local, "read beams --to beams.npy", "beams.npy");

    fs::write(local.path("beams.npy"), interrupted).unwrap();
    local.check(CHAIN, vec![local.start("read beams --to beams.npy")], "run");
}
