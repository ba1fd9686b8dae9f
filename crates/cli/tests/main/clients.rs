//! Feeding and reading: in slices, in parts, killed and started again.

use std::fs;
use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use retune_client::{Client, Error, Failure, SourceOptions};
use retune_formats::npy::{Reader, Writer};
use retune_graph::{Elem, Shape};

use crate::local::{Chain, Local, wait_for};

const CHAIN: Chain = Chain::STANDARD;

pub fn running(flags: &str, tokens: u64) -> Local {
    let local = Local::up("--nodes 3");
    local.make_input(tokens, tokens);
    local.retune(&format!("submit {} {flags}", CHAIN.words()));
    local
}

fn beams(count: usize) -> Shape {
    Shape::new(Elem::F32, &[("beam", count), ("channel", 64)])
}

fn contents(local: &Local, file: &str, shape: &Shape) -> Vec<u8> {
    let reader = Reader::open(local.path(file), shape).unwrap();
    reader.read(0..reader.tokens()).unwrap().into()
}

/// Copies some tokens of `in.npy` to a file of their own.
pub fn excerpt(local: &Local, file: &str, tokens: Range<u64>) {
    let shape = CHAIN.input_shape();
    let mut writer = Writer::create(local.path(file), &shape).unwrap();
    writer.append(&Reader::open(local.path("in.npy"), &shape).unwrap().read(tokens).unwrap()).unwrap();
    writer.finish().unwrap();
}

pub fn acknowledged(local: &Local) -> u64 {
    local.status()["run"]["sources"][0]["acknowledged"].as_u64().unwrap_or(0)
}

#[track_caller]
pub fn assert_refused(local: &Local, line: &str, words: &str) {
    let refusal = local.refusal(line);
    assert!(refusal.contains(words), "`retune {line}` said: {refusal}");
}

#[test]
fn each_feed_appends_even_in_the_middle_of_a_frame_and_the_same_file_on_request() {
    let local = running("", 100_003);
    excerpt(&local, "a.npy", 0..40_001);
    excerpt(&local, "b.npy", 40_001..100_003);
    let shape = CHAIN.input_shape();
    let mut whole = Writer::create(local.path("in.npy"), &shape).unwrap();
    for (file, flags) in [("a.npy", ""), ("a.npy", "--again"), ("b.npy", "--close")] {
        local.retune(&format!("feed antennas --from {file} {flags}"));
        whole.append(&contents(&local, file, &shape)).unwrap();
    }
    whole.finish().unwrap();
    local.retune("feed antennas --from b.npy --close");
    assert_refused(&local, "feed antennas --from a.npy --again", "closed");
    local.check(CHAIN, local.read(CHAIN), "reference");
}

#[test]
fn a_killed_feed_and_a_killed_reader_go_on_with_nothing_doubled_or_missing() {
    let local = running("", 4_000_000);
    let written = || Reader::open(local.path("beams.npy"), &beams(8)).map_or(0, |file| file.tokens());
    for _ in 0..3 {
        let (fed, read) = (acknowledged(&local), written());
        let _killed = (local.start("feed antennas --from in.npy --rate 10MB/s --close"), local.read(CHAIN));
        wait_for("both to get further", || {
            let now = acknowledged(&local);
            now == 4_000_000 || now > fed && written() > read
        });
    }
    local.retune("feed antennas --from in.npy --close");
    local.check(CHAIN, local.read(CHAIN), "run");
    // A file that is complete stays so.
    local.check(CHAIN, local.read(CHAIN), "run");
}

#[test]
fn a_refused_feed_leaves_an_interrupted_one_able_to_go_on() {
    let local = running("", 3_000_000);
    excerpt(&local, "other.npy", 1..50_000);
    // It would take a minute and a half, which leaves ample time to interrupt it.
    let killed = local.start("feed antennas --from in.npy --rate 1MB/s");
    wait_for("some input", || acknowledged(&local) > 0);
    drop(killed);
    assert_refused(&local, "feed antennas --from other.npy --at 0", "other bytes");
    local.retune("feed antennas --from in.npy --close");
    local.check(CHAIN, local.read(CHAIN), "run");
}

#[test]
fn a_position_keeps_its_content() {
    let local = running("", 100_000);
    excerpt(&local, "start.npy", 0..60_000);
    excerpt(&local, "end.npy", 50_000..100_000);
    local.retune("feed antennas --from start.npy");
    assert_refused(&local, "feed antennas --from end.npy --at 49999", "other bytes");
    assert_refused(&local, "feed antennas --from end.npy --at 60001", "gap");
    local.retune("feed antennas --from end.npy --at 50000 --close");
    local.check(CHAIN, local.read(CHAIN), "reference");
}

#[test]
fn uneven_sources_and_sliced_readers_add_up_to_the_whole() {
    let local = running("--subscription default --subscription low --subscription piped", 300_000);
    let low = local.start("read beams --subscription low --slice beam=0..3 --to low.npy");
    let piped = local.start("read beams --subscription piped --slice beam=7 --to -");
    let feeds = ["0..1", "1..5", "5..16"].map(|antennas| {
        local.start(&format!("feed antennas --from in.npy --slice antenna={antennas} --close"))
    });
    local.check(CHAIN, local.read(CHAIN), "reference");
    feeds.into_iter().chain([low]).for_each(|command| drop(command.finish()));

    let (all, beam) = (contents(&local, "beams.npy", &beams(8)), beams(1).bytes());
    let part = |beams: Range<usize>| -> Vec<u8> {
        all.chunks(8 * beam).flat_map(|token| &token[beams.start * beam..beams.end * beam]).copied().collect()
    };
    assert!(contents(&local, "low.npy", &beams(3)) == part(0..3));
    assert!(piped.finish_with_bytes() == part(7..8));
}

#[test]
fn the_sky_is_the_same_however_it_is_fed_and_a_new_run_starts_a_new_file() {
    let local = Local::up("--nodes 3");
    let ways = [
        &["--until 150000 --close"][..],
        &[
            "--until 777 --slice antenna=0..9",
            "--until 150000 --slice antenna=9..16 --close",
            "--until 150000 --slice antenna=0..9 --close",
        ],
    ];
    let [whole, pieced] = ways.map(|feeds| {
        local.retune(&format!("submit {}", CHAIN.words()));
        feeds.iter().for_each(|flags| drop(local.retune(&format!("feed antennas --sky 5 {flags}"))));
        local.retune("read beams --to beams.npy --force");
        assert_eq!(local.status()["run"]["subscriptions"][0]["confirmed"], 146);
        local.retune("stop");
        contents(&local, "beams.npy", &beams(8))
    });
    assert!(whole.len() == 146 * beams(8).bytes() && whole == pieced);
}

#[test]
fn output_that_cannot_be_read_again_is_never_overwritten() {
    let local = running("", 100_000);
    local.retune("feed antennas --from in.npy --close");
    local.retune("read beams --to beams.npy");
    fs::copy(local.path("beams.npy"), local.path("copy.npy")).unwrap();
    assert_refused(&local, "read beams --to copy.npy", "already exists");
    assert_refused(&local, "read beams --to beams.npy --slice beam=1", "other output of this run");
    assert!(contents(&local, "copy.npy", &beams(8)) == contents(&local, "beams.npy", &beams(8)));
    local.check(CHAIN, local.read(CHAIN), "reference");
}

#[test]
fn mistakes_are_explained() {
    let local = Local::up("--nodes 2");
    local.make_input(1, 1000);
    for line in ["feed antennas --from in.npy", "read beams --to out.npy", "switch", "set gains=in.npy"] {
        assert_refused(&local, line, "no program is running");
    }
    let submit = format!("submit {} --fixed-tables", CHAIN.words());
    local.retune(&submit);
    assert_refused(&local, &submit, "stop");
    assert_refused(&local, "feed antenas --from in.npy", "`antennas`");
    assert_refused(&local, "feed antennas --from nothing.npy", "nothing.npy");
    assert_refused(&local, "feed antennas --from in.npy --slice antenna=8..17", "no part of");
    assert_refused(&local, "read beams --to out.npy --slice baem=1", "no part of");
    assert_refused(&local, "set gains=in.npy", "complex64");
    assert_refused(&local, "switch --without node7", "node7");
    assert_refused(&local, "drain node7", "node7");

    let reader = local.start("read beams --to out.npy");
    local.wait_for("the reader", |status| status["run"]["subscriptions"][0]["connected"] == true);
    assert_refused(&local, "read beams --to out.npy", "another reader");
    local.retune("stop");
    assert!(reader.outcome().unwrap_err().contains("stopped"));
}

#[test]
fn frames_that_are_made_out_of_turn_enter_the_stream_in_order() {
    let (local, runtime) = (running("", 500_000), tokio::runtime::Runtime::new().unwrap());
    let (input, readers) =
        (Reader::open(local.path("in.npy"), &CHAIN.input_shape()).unwrap(), local.read(CHAIN));
    let has_packers = std::thread::available_parallelism().unwrap().get() > 1;
    let (overtaken, overtakings) = mpsc::channel();
    runtime.block_on(async {
        let client = Client::open(local.lineup().cluster_file()).await.unwrap();
        let mut source = client.source("antennas", Default::default()).await.unwrap();
        let next = |position: u64, count: u64| input.read(position..position + count).unwrap();
        for _ in 0..2 {
            let (frame, (made, later_is_made)) = (source.frame_rest(), mpsc::channel());
            let (tokens, overtaken) = (next(source.position(), frame), overtaken.clone());
            let slowly = move || {
                if has_packers && later_is_made.recv_timeout(Duration::from_secs(60)).is_ok() {
                    overtaken.send(()).unwrap();
                    std::thread::sleep(Duration::from_millis(100));
                }
                tokens
            };
            source.send_made(frame, slowly).await.unwrap();
            let tokens = next(source.position(), frame);
            source.send_made(frame, move || (made.send(()), tokens).1).await.unwrap();
            // Neither a piece of a frame nor a flush may pass them.
            source.dispatch();
            source.send(next(source.position(), 100)).await.unwrap();
            source.send(next(source.position(), frame - 100)).await.unwrap();
        }
        source.send(next(source.position(), 500_000 - source.position())).await.unwrap();
        source.close().await.unwrap();
    });
    assert_eq!(overtakings.try_iter().count(), if has_packers { 2 } else { 0 });
    local.check(CHAIN, readers, "run");
}

#[test]
fn a_slice_moves_between_running_sources_and_no_sample_is_lost_or_doubled() {
    const TOKENS: u64 = 1_000_000;
    let (local, runtime) = (running("", TOKENS), tokio::runtime::Runtime::new().unwrap());
    let (input, readers) =
        (Reader::open(local.path("in.npy"), &CHAIN.input_shape()).unwrap(), local.read(CHAIN));
    runtime.block_on(async {
        let client = Client::open(local.lineup().cluster_file()).await.unwrap();
        let take_turn = async |earliest| client.take_turn("antennas", Default::default(), earliest).await;
        let refusal = async || take_turn(0).await.err().expect("there is nobody to succeed").to_string();
        assert!(refusal().await.contains("never had a source"));
        let _fixed = client.source("antennas", Default::default()).await.unwrap();
        assert!(refusal().await.contains("can be moved"));

        let options = SourceOptions { is_movable: true, ..Default::default() };
        let mut source = client.source("antennas", options).await.unwrap();
        for ahead in [0, 100_000, 0] {
            let earliest = source.position() + ahead;
            let send_on = async {
                loop {
                    let tokens = input.read(source.position()..source.position() + 1000).unwrap();
                    if let Err(error) = source.send(tokens).await {
                        break error;
                    }
                    tokio::time::sleep(Duration::from_millis(if source.position() < 500_000 {
                        2
                    } else {
                        200
                    }))
                    .await;
                }
            };
            let (ending, successor) = tokio::join!(send_on, take_turn(earliest));
            let (successor, edge) = (successor.unwrap(), source.receipts().end_of_turn().unwrap());
            assert!(matches!(ending, Error::Failed(Failure::HandedOver { at }) if at == edge), "{ending}");
            assert!(
                successor.position() == edge && edge >= earliest && source.receipts().acknowledged() == edge
            );
            source = successor;
        }
        source.send(input.read(source.position()..TOKENS).unwrap()).await.unwrap();
        source.close().await.unwrap();
    });
    assert_eq!(local.status()["run"]["sources"][0]["incarnation"], 2, "a move begins no incarnation");
    local.check(CHAIN, readers, "reference");
}
