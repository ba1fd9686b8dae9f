//! What amendments do to a graph's timeline, on random programs with chains of guests and inputs that end unevenly.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_graph::{
    Failure, Fault, Graph, Guest, Inference, MainTerm, Position, Program, StageId, StreamId, TermKind,
};
use retune_stages::random::Case;

const POSITIONS: u64 = 2000;

/// One step in the life of a random program, with the position up to which it must change nothing.
enum Step {
    Amendment(Position),
    Retirement(Position),
}

/// Calls `check` with the graph before and after each of many random amendments, and the ends of its inputs.
fn for_random_amendments(check: impl Fn(&Step, &Graph, &Graph, &[u64]) -> bool) {
    for seed in 0..600 {
        let (mut graph, rng) = (Case::new(seed).graph, &mut ChaCha8Rng::seed_from_u64(seed));
        let ends = Vec::from_iter(graph.inputs.iter().map(|_| rng.random_range(0..POSITIONS)));
        let mut floor = Position(1);
        for id in 0..12 {
            floor.0 += rng.random_range(0..POSITIONS / 8);
            let at = Position(floor.0 + rng.random_range(0..2) * rng.random_range(0..POSITIONS / 8));
            let (step, next) = match rng.random_range(0..4) {
                0 => {
                    let (guest, taps) = Case::guest_of(&graph, rng.random_range(0..1 << 32));
                    let (name, from) = (format!("guest{id}"), at.max(graph.last_arrival()));
                    let guest = Guest { id, name: &name, graph: &guest.graph, taps: &taps, from };
                    (Step::Amendment(from), graph.with_guest(&guest).unwrap())
                }
                1 => (Step::Retirement(floor), graph.with_retirement(floor)),
                _ => {
                    (Step::Amendment(at), graph.with_removal(&[rng.random_range(0..graph.outputs.len())], at))
                }
            };
            assert!(check(&step, &graph, &next, &ends), "seed {seed}, step {id}");
            graph = next;
        }
    }
}

#[test]
fn no_amendment_changes_the_carry_up_to_its_position() {
    for_random_amendments(|step, old, new, ends| {
        let positions = match *step {
            Step::Amendment(at) => [at.0.div_ceil(2), at.0],
            Step::Retirement(floor) => [floor.0, 2 * floor.0],
        };
        let carry = |graph: &Graph, at| graph.carry(&graph.front(Position(at), ends));
        positions.into_iter().all(|at| carry(old, at) == carry(new, at))
    });
}

#[test]
fn retirement_changes_no_count() {
    for_random_amendments(|step, old, new, ends| {
        let counts = |graph: &Graph, at| graph.front(Position(at), ends).firings;
        let Step::Retirement(floor) = *step else { return true };
        [floor.0 / 2, floor.0, 1 << 40].into_iter().all(|at| counts(old, at) == counts(new, at))
    });
}

#[test]
fn a_retired_stage_stays_retired() {
    for_random_amendments(|_, _, new, _| new.planned_stages().all(|stage| !new[stage].reads.is_empty()));
}

fn build(text: &str) -> Graph {
    retune_stages::build(&Program { file: "test.toml".into(), text: text.into(), ..Program::default() })
        .unwrap()
}

/// Its output has `push` tokens for every `pop` of its input.
fn resampling(pop: u64, peek: u64, push: u64) -> Graph {
    build(&format!(
        "[inputs]\nx = \"u8\"\n[stages.s]\nkind = \"scramble\"\nfrom = [\"x\"]\npop = [{pop}]\npeek = [{peek}]\n\
         push = [{push}]\nwrites = [\"u8\"]\n[outputs]\nout = \"s\""
    ))
}

fn join(host: &Graph, id: u64, guest: &Graph, tap: &str, from: u64) -> Graph {
    let (name, taps) = (format!("guest{id}"), [tap.to_owned()]);
    host.with_guest(&Guest { id, name: &name, graph: guest, taps: &taps, from: Position(from) }).unwrap()
}

#[test]
fn a_guest_takes_a_version_at_the_same_token_as_its_host_wherever_it_starts() {
    for (pop, push) in [(1000, 1), (7, 3), (2, 3), (1, 1)] {
        for from in [0, 1, 5, 2560, 3000, (1 << 50) + 1] {
            // Each guest copies the one before it, so its firings are the host's tokens from `first` on.
            let (mut graph, mut tapped, mut first) = (resampling(pop, pop, push), "out".to_owned(), 0);
            let turns_before = |position: u64| (position * push).div_ceil(pop);
            for id in 0..4 {
                let from = from + 11 * id;
                graph = join(&graph, id, &resampling(1, 1, 1), &tapped, from);
                first += graph.taps(id).next().unwrap().2;
                assert_eq!(first, turns_before(from), "guest {id} at {from}");
                let stage = StageId(graph.stages.len() - 1);
                for position in (from..from + 2100).map(Position) {
                    let firing = graph.first_firing_from(stage, position);
                    assert_eq!(
                        first + firing,
                        turns_before(position.0),
                        "guest {id} at {from}, {position:?}"
                    );
                    let turn = graph.table_positions(stage, &(firing..firing + 1)).start;
                    assert_eq!(turn.0, (first + firing) * pop / push);
                }
                tapped = format!("guest{id}.out");
            }
        }
    }
}

#[test]
fn an_output_that_is_handed_over_reaches_the_first_token_of_the_guest() {
    for (pop, peek) in [(1, 1), (1, 8), (4, 4), (4, 32)] {
        let stage = resampling(pop, peek, 1);
        for at in [100, 101, 103] {
            let graph = join(&stage, 0, &stage, "x", at);
            let ended = graph.with_removal(&[0], graph.handover(0, Position(at), None).at);
            assert_eq!(
                ended.outputs[0].life.max_count(),
                at.div_ceil(pop),
                "pop {pop}, peek {peek}, at {at}"
            );
            // Nobody takes over anywhere else, or from the guest itself.
            assert_eq!(graph.handover(0, Position(at + 1), None).at, Position(at + 1));
            assert_eq!(graph.handover(1, Position(at), None).at, Position(at));
        }
    }
}

#[test]
fn an_output_ends_at_the_soonest_fault_of_a_position() {
    let spread = join(&resampling(1, 1, 6), 0, &resampling(1, 1, 1), "out", 0);
    let end_after = |firings: &[u64]| {
        let graph = firings.iter().fold(spread.clone(), |graph, &firing| {
            let fault =
                graph.locate(Fault::new(firing, "it was made to fail"), graph.stages.kept().last().unwrap());
            graph.with_fault(&[1], Position(10), &fault)
        });
        assert_eq!(graph.outputs[0].life.removal, None);
        graph.outputs[1].life.removal.map(|it| (it.at.0, it.whole_until.0, it.count))
    };
    assert_eq!(end_after(&[65]), Some((11, 10, 65)));
    assert_eq!(end_after(&[65, 62]), Some((11, 10, 62)));
    assert_eq!(end_after(&[65, 62, 60]), Some((10, 10, 60)));
    // The floor has passed this one.
    assert_eq!(end_after(&[7]), Some((10, 10, 60)));
}

fn replace(host: &Graph, id: u64, guest: &Graph, from: u64) -> Graph {
    let both = join(host, id, guest, "x", from);
    let removals = both.handovers(id, Position(from));
    stated(removals.into_iter().fold(both, |graph, end| graph.with_removal(&[end.output], end.at)), &[])
}

/// Each main program of a run that an earlier release stored, with its start. Retirement must not change them.
fn mains_after(graph: &Graph, failures: &[Failure]) -> Vec<(Option<u64>, u64)> {
    let infer = |graph| Inference { graph, past_takeovers: &[], failures: failures.into() }.mains(0);
    let retired = graph.with_retirement(Position(1 << 40));
    assert_eq!(infer(graph), infer(&retired));
    infer(graph).iter().map(|main| (main.guest, main.from.0)).collect()
}

fn mains(graph: &Graph) -> Vec<(Option<u64>, u64)> {
    mains_after(graph, &[])
}

/// With a term for each of those.
fn stated(mut graph: Graph, failures: &[Failure]) -> Graph {
    let term = |(guest, from)| MainTerm { guest, from: Position(from), kind: TermKind::Scan };
    let terms = mains_after(&graph, failures).into_iter().skip(1).map(term).collect();
    graph.succession.set_terms(&[terms]);
    graph
}

#[test]
fn a_replacement_is_the_main_program_from_its_start_and_a_guest_beside_it_never_is() {
    let (program, trial) = (resampling(16, 64, 3), resampling(1, 500, 1));
    let graph = replace(&join(&program, 1, &trial, "x", 100), 2, &program, 1001);
    let graph = replace(&join(&graph, 3, &trial, "x", 1010), 4, &program, 3000);
    assert_eq!(mains(&graph), [(None, 0), (Some(2), 1001), (Some(4), 3000)]);
    assert_eq!([1000, 1001].map(|at| graph.main_at(0, Position(at)).guest), [None, Some(2)]);
    let cancelled = replace(&graph, 5, &program, 2000);
    assert_eq!(mains(&cancelled), [(None, 0), (Some(2), 1001), (Some(5), 2000)]);
    assert_eq!(replace(&graph, 5, &program, 3000).main_at(0, Position(3000)).guest, Some(5));
    assert_eq!(replace(&program, 1, &program, 0).main_at(0, Position(0)).guest, Some(1));
}

#[test]
fn a_guest_that_is_left_alone_becomes_the_main_program_and_stays_so_after_its_end() {
    let program = resampling(16, 64, 3);
    let graph = join(&program, 1, &program, "x", 100).with_removal(&[0], Position(1000));
    assert_eq!(mains(&graph), [(None, 0), (Some(1), 1000)]);
    let resumed = replace(&graph.with_removal(&[1], Position(1500)), 2, &program, 4000);
    assert_eq!(mains(&resumed), [(None, 0), (Some(1), 1000), (Some(2), 4000)]);
}

#[test]
fn a_program_that_replaces_itself_expects_the_same_samples() {
    let program = build(
        "inputs.x = \"u8[antenna=2]\"\nstages.unpack = { from = \"x\", bits = 2 }\n\
         stages.channelize = { from = \"unpack\", channels = 4, taps = 2 }\noutputs.out = \"channelize\"",
    );
    // Gateways compare this text before they link.
    let expected =
        |graph| format!("{:?}", retune_stages::expected_of(graph, 0, Position(500), &Default::default()));
    let replaced = replace(&program, 1, &program, 100).with_retirement(Position(400));
    assert!(expected(&program).contains("channels: Some(1)"));
    assert_eq!(expected(&replaced), expected(&program));
}

#[test]
fn an_heir_that_starts_just_where_the_old_program_ends_comes_before_an_older_guest() {
    let program = resampling(1, 1, 1);
    let beside = join(&program, 1, &resampling(1, 500, 1), "x", 100);
    let by_hand = join(&beside, 2, &program, "x", 3000).with_removal(&[0], Position(3000));
    for graph in [replace(&beside, 2, &program, 3000), by_hand] {
        assert_eq!(mains(&graph), [(None, 0), (Some(2), 3000)]);
    }
}

/// Ends the output of a guest that has only one, as a fault in its last stage does.
fn fail(graph: &Graph, output: usize, at: u64) -> Graph {
    let stage = graph.writer(graph.outputs[output].stream).unwrap();
    let firing = graph.front(Position(at), &graph.open_ends()).firings[stage.0];
    graph.with_fault(
        &[output],
        Position(at),
        &graph.locate(Fault::new(firing, "it was made to fail"), &graph[stage]),
    )
}

#[test]
fn a_mend_comes_before_the_guests_that_ran_beside_the_failed_scan() {
    // The scan's step and start, the monitor's start, the fault, and the mend's start. The first program's step is 16.
    for (step, scan, monitor, fault, mend) in [
        (16, 256, 512, 2575, 2560),
        (16, 256, 512, 2575, 2570),
        (1, 256, 2567, 2567, 2567),
        (1, 2560, 2560, 2560, 2560),
        (16, 2560, 2560, 2575, 2560),
        (1, 2563, 512, 2567, 2576),
    ] {
        let (copy, program) = (resampling(1, 1, 1), resampling(step, step, 1));
        let graph = join(&resampling(16, 16, 1), 1, &program, "x", scan);
        let graph = graph.with_removal(&[0], graph.handover(0, Position(scan), None).at);
        let failed = fail(&join(&graph, 2, &copy, "x", monitor), 1, fault);
        let failures =
            [Failure { stream: failed.outputs[1].stream, next_stream: StreamId(failed.streams.len()) }];
        assert_eq!(stated(failed.clone(), &failures).main_at(0, Position(5000)).guest, Some(2));
        let mended = join(&join(&failed, 3, &program, "x", mend), 4, &copy, "x", mend);
        let guests = Vec::from_iter(mains_after(&mended, &failures).into_iter().map(|it| it.0));
        assert_eq!(guests, [None, Some(1), Some(3)], "a scan from {scan} that fails at {fault}");
        let late = join(&failed, 3, &program, "x", 3000);
        assert_eq!(stated(late, &failures).main_at(0, Position(5000)).guest, Some(2));
    }
}
