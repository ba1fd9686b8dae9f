//! The bugs of the gateway that guessed, each staged as it was found, and the timings that the manual states.

use retune_gateway::Cause;

use crate::digitiser::*;
use crate::oracle::Oracle;
use crate::world::{Setup, World};

/// Ends the run, and checks that the packets that were heard had just these fates, in alphabetical order.
#[track_caller]
pub fn finish(mut world: World, fates: &[&str]) -> Oracle {
    world.silence(0..world.digitisers.len(), FOR_EVER);
    let oracle = world.finish();
    assert!(oracle.broken.is_empty(), "{:?}", oracle.broken);
    assert_eq!(Vec::from_iter(oracle.fates()), fates);
    oracle
}

/// One slice of four antennas, with a standby, after a second. The active gateway is process 0.
fn pair() -> World {
    let mut world = World::new(Setup { standbys: 1, buffer_packets: 1000, close: true, ..Setup::of(&[4]) });
    world.run(SECOND);
    world
}

/// The same, but the active gateway is about to miss three heaps of antenna 3.
fn pair_with_loss() -> World {
    let mut world = pair();
    world.drops = |id, samples| id == 0 && samples.antenna == 3 && samples.taken < SECOND + 3 * HEAP;
    world
}

pub fn lag(world: &World) -> Tick {
    world.around.oracle.truth - world.slices[0].end
}

#[test]
fn a30_a_restart_within_the_wait_makes_no_heap_of_two() {
    let mut world = World::new(Setup::of(&[1]));
    // What is left is the first packet of one heap, and all but the first of the next.
    world.drops = |_, samples| (1..=HEAP).contains(&samples.taken);
    world.run(1).digitisers[0].restart();
    world.run(99);
    let oracle = finish(world, &["Incomplete", "Stream"]);
    assert_eq!((oracle.salvage.len(), oracle.stream.len()), (2, 94));
}

#[test]
fn b29_a_stall_inside_a_heap_loses_nothing() {
    let mut world = World::new(Setup::of(&[1]));
    world.run(10 * HEAP + 1).stall(5 * SECOND);
    world.run(559);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 100);
}

#[test]
fn b39_heaps_of_a_digitiser_that_restarts_in_a_gateways_pause_are_kept() {
    let mut world = World::new(Setup::of(&[1]));
    world.run(20).processes[0].paused_until = 320;
    world.digitisers[0].restart();
    assert!(lag(world.run(290)) >= 290);
    world.run(110);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 420);
}

#[test]
fn b24_a_standby_supplies_what_the_active_gateway_missed() {
    let mut world = pair_with_loss();
    assert_eq!(world.run(SECOND).processes[0].gateway.counts().supplied_samples, position(3 * HEAP));
    assert!(finish(world, &["Stream"]).salvage.is_empty());
}

#[test]
fn b24_a_standby_that_was_paused_for_70_s_salvages_what_only_it_heard() {
    let mut world = pair_with_loss();
    world.processes[1].paused_until = 71 * SECOND;
    assert!(lag(world.run(SECOND)) <= HEAP, "output waits for the standby");
    world.run(70 * SECOND);
    let oracle = finish(world, &["Stream", "Unconfirmed"]);
    assert_eq!(oracle.heard.len() - oracle.stream.len(), 3 * HEAP as usize);
}

#[test]
fn c27_output_goes_on_with_a_paused_standby_and_no_controller() {
    let mut world = pair_with_loss();
    (world.around.controller, world.processes[1].paused_until) = (None, 3 * SECOND);
    assert!(lag(world.run(SECOND)) <= HEAP);
    assert_eq!(world.processes[0].gateway.counts().missing_samples, position(3 * HEAP));
    world.run(2 * SECOND);
    finish(world, &["Stream", "Unconfirmed"]);
}

#[test]
fn c27_a_standby_supplies_samples_with_no_controller() {
    let mut world = pair_with_loss();
    world.around.controller = None;
    world.run(SECOND);
    finish(world, &["Stream"]);
}

#[test]
fn b25_a_lone_clock_that_is_42_s_ahead_makes_nobody_late() {
    let mut world = World::new(Setup { buffer_packets: 250, ..Setup::of(&[1, 7]) });
    world.digitisers[0].error = 42 * SECOND;
    world.silence(1..8, 10 * SECOND);
    world.run(60 * SECOND);
    let oracle = finish(world, &["Early", "Overflowed", "Stream"]);
    assert!(oracle.heard.iter().all(|it| (it.antenna == 0) == oracle.salvage.contains_key(it)));
}

#[test]
fn b25_a_lone_clock_that_is_right_is_streamed_although_the_rest_never_start() {
    let mut world = World::new(Setup { behind: 10 * SECOND, ..Setup::of(&[1, 7]) });
    world.silence(1..8, FOR_EVER);
    assert!(!world.run(SECOND).processes[0].gateway.is_holding_back(0));
    world.run(4 * SECOND).silence([0], FOR_EVER);
    assert!(world.processes[0].gateway.is_holding_back(0));
    assert!(!world.run(11 * SECOND).processes[0].gateway.is_clock_set());
    assert_eq!(finish(world, &["Stream"]).stream.len(), 500);
}

#[test]
fn b25_a_lone_digitiser_that_is_back_after_42_s_is_believed_at_once() {
    let mut world = World::new(Setup { buffer_packets: 250, ..Setup::of(&[1, 7]) });
    world.run(SECOND).silence(1..8, FOR_EVER);
    world.silence([0], 42 * SECOND);
    world.run(20 * SECOND).elect_leader();
    world.run(25 * SECOND);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 800 + 300);
}

#[test]
fn one_clock_of_eight_that_runs_3_s_ahead_for_2_s_gives_no_wrong_sample() {
    let mut world = World::new(Setup::of(&[8]));
    world.run(SECOND).digitisers[0].error = 3 * SECOND;
    world.run(2 * SECOND).digitisers[0].error = 0;
    world.run(5 * SECOND);
    let oracle = finish(world, &["Early", "Stream"]);
    assert!(oracle.stream.values().all(|it| it.label == it.taken));
    assert_eq!((oracle.salvage.len(), oracle.stream.len()), (200, 8 * 800 - 200));
}

#[test]
fn b37_the_last_heaps_are_stored_if_digitisers_stop_in_turn_after_a_long_stall() {
    let mut world = World::new(Setup::of(&[4]));
    world.run(2 * SECOND).stall(10 * SECOND);
    for (antenna, ticks) in [12 * SECOND, 4, 4].into_iter().enumerate() {
        world.run(ticks).silence([antenna], FOR_EVER);
    }
    world.run(4 * SECOND);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 400 + 404 + 408 + 808);
}

#[test]
fn b38_a_short_scan_after_a_long_break_is_stored_at_a_stop() {
    let mut world = World::new(Setup::of(&[2]));
    world.run(SECOND).silence([0], FOR_EVER);
    world.silence([1], 200 * SECOND);
    world.run(200 * SECOND + 20);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 220);
}

#[test]
fn b38_a_survivor_that_began_100_s_ahead_is_salvaged_at_a_signal_and_stored_at_the_streams_end() {
    for (close, fate) in [(false, "Stopped"), (true, "Stream")] {
        let mut world = World::new(Setup { behind: 100 * SECOND, close, ..Setup::of(&[2]) });
        world.silence([0], FOR_EVER);
        world.run(SECOND).silence([1], FOR_EVER);
        world.send_stop_heap(1);
        assert_eq!(world.run(2 * SECOND).slices[0].has_ended, close);
        assert_eq!(finish(world, &[fate]).heard.len(), 100);
    }
}

#[test]
fn b38_strays_before_a_stop_make_nobody_late_for_the_successor() {
    let mut world = World::new(Setup::of(&[8]));
    world.run(SECOND).silence(1..8, 2 * SECOND);
    world.run(SECOND).digitisers[0].error = 80 * SECOND;
    world.run(2 * HEAP).digitisers[0].error = 0;
    world.silence([0], SECOND - 2 * HEAP);
    world.processes[0].signal(world.around.now);
    assert!(world.run(2 * WAIT + HEAP).processes.is_empty(), "a stop takes twice the wait");
    world.start_gateway(0);
    world.run(2 * SECOND);
    let oracle = finish(world, &["Early", "Stream"]);
    assert_eq!(oracle.salvage.len(), 2 * HEAP as usize);
}

#[test]
fn a_sound_pair_salvages_nothing_and_ends_with_the_stream() {
    let mut world = pair();
    (world.network.jitter, world.around.store_delay, world.around.call_delay) = (WAIT / 2, 5, 2);
    world.run(10 * SECOND).silence(0..4, FOR_EVER);
    (0..4).for_each(|antenna| world.send_stop_heap(antenna));
    assert!(world.run(2 * SECOND).processes.is_empty() && world.slices[0].has_ended);
    let oracle = finish(world, &["Stream"]);
    assert!(oracle.salvage.is_empty() && !oracle.tally.contains_key("a standby took over"));
}

#[test]
fn a_standby_takes_over_within_a_second_from_a_gateway_that_is_dead_or_deaf_or_cut_off() {
    let faults: [fn(&mut World); 3] = [
        |world| world.kill(0),
        |world| world.processes[0].deaf_until = FOR_EVER,
        |world| world.processes[0].isolated_until = FOR_EVER,
    ];
    for fault in faults {
        let mut world = pair();
        fault(&mut world);
        let took = (1..SECOND).find(|_| world.run(1).slices[0].holder == Some(1)).expect("a takeover");
        println!("The takeover took {:?}.", time(took));
        world.run(2 * SECOND - took);
        assert_eq!(finish(world, &["Stream"]).stream.len(), 4 * 300);
    }
}

#[test]
fn a_standby_that_hears_somewhat_more_and_has_no_link_salvages_and_does_not_take_over() {
    let mut world = pair_with_loss();
    world.slices[0].cut_until = 2 * SECOND;
    assert_eq!(world.run(2 * SECOND).slices[0].holder, Some(0));
    finish(world, &["Stream", "Unconfirmed"]);
}

#[test]
fn a_slow_controller_costs_no_samples() {
    for slow_from in [0, SECOND] {
        let mut world = World::new(Setup { behind: 4 * SECOND, ..Setup::of(&[1, 3]) });
        world.run(slow_from).around.call_delay = SECOND;
        world.run(20 * SECOND).around.call_delay = 0;
        world.run(3 * SECOND);
        assert!(finish(world, &["Stream"]).longest_round_trip > SECOND);
    }
}

#[test]
fn a_slow_new_leader_inherits_the_clock_that_a_minority_depends_on() {
    let mut world = World::new(Setup::of(&[1, 3]));
    world.run(SECOND).silence(1..4, FOR_EVER);
    world.around.call_delay = SECOND;
    for _ in 0..5 {
        world.run(5 * SECOND).elect_leader();
    }
    world.around.call_delay = 0;
    world.run(15 * SECOND).silence([0], FOR_EVER);
    world.run(15 * SECOND);
    assert!(finish(world, &["Stream"]).longest_round_trip > SECOND);
}

#[test]
fn without_a_sample_rate_a_silence_does_not_count_as_a_wrap_of_the_timestamps() {
    let mut world = World::new(Setup { rate_factor: f64::INFINITY, ..Setup::of(&[2]) });
    world.run(SECOND).silence(0..2, 10 * SECOND);
    world.run(11 * SECOND);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 400);
}

#[test]
fn late_packets_of_a_clock_that_slipped_back_are_doubted_where_they_would_fill_holes() {
    let mut world = World::new(Setup::of(&[8]));
    world.run(2 * SECOND).digitisers[0].error = -SECOND;
    world.run(2 * SECOND).digitisers[0].error = 0;
    world.run(SECOND);
    let oracle = finish(world, &["Behind", "Late", "Stream"]);
    for (samples, cause) in &oracle.salvage {
        assert_eq!(*cause == Cause::Late, oracle.stream.contains_key(&(0, samples.label)));
    }
}

#[test]
fn a_clock_that_slipped_back_gets_nothing_into_frames_that_an_outage_keeps_open() {
    let mut world = World::new(Setup { standbys: 1, buffer_packets: 10_000, ..Setup::of(&[8]) });
    world.run(2 * SECOND).digitisers[0].error = -SECOND;
    world.run(2 * SECOND).around.controller = None;
    world.kill(0);
    assert!(lag(world.run(3 * SECOND)) >= 3 * SECOND, "the frames were closed after all");
    world.elect_leader();
    assert!(lag(world.run(2 * SECOND)) < SECOND, "the standby has not taken over");
    world.silence(0..8, FOR_EVER);
    let oracle = world.finish();
    assert!(oracle.broken.is_empty(), "{:?}", oracle.broken);
    assert_eq!(oracle.stream.values().filter(|it| it.label != it.taken).count(), 0);
}

/// Four antennas after 4 s. An outage has filled the source by then, and so keeps frames open for 4 s more.
pub fn four_antennas(has_outage: bool) -> World {
    let mut world = World::new(Setup::of(&[4]));
    world.run(SECOND).around.full_until = if has_outage { 8 * SECOND } else { 0 };
    world.run(3 * SECOND);
    world
}

/// The same after 10 s. The network has held up the first `delayed` antennas for four times the wait.
fn delayed_path(delayed: usize, has_outage: bool) -> World {
    let mut world = four_antennas(has_outage);
    world.digitisers[..delayed].iter_mut().for_each(|it| it.delayed_until = 4 * SECOND + 4 * WAIT);
    world.run(6 * SECOND);
    world
}

#[test]
fn a_delay_of_the_whole_array_costs_nothing() {
    for has_outage in [false, true] {
        assert_eq!(finish(delayed_path(4, has_outage), &["Stream"]).stream.len(), 4 * 1000);
    }
}

#[test]
fn a_gateway_that_is_paused_during_an_outage_loses_nothing() {
    let mut world = four_antennas(true);
    world.processes[0].paused_until = 4 * SECOND + 4 * WAIT;
    world.run(6 * SECOND);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 4 * 1000);
}

#[test]
fn a_delayed_path_that_catches_up_fills_frames_that_an_outage_keeps_open() {
    assert_eq!(finish(delayed_path(1, true), &["Stream"]).stream.len(), 4 * 1000);
}

#[test]
fn late_packets_of_a_delayed_path_that_catches_up_are_not_doubted() {
    finish(delayed_path(1, false), &["Late", "Stream"]);
}

#[test]
fn a_clock_that_is_put_right_during_an_outage_does_not_vouch_for_its_earlier_packets() {
    let mut world = four_antennas(true);
    world.digitisers[0].error = -SECOND;
    world.run(2 * SECOND).digitisers[0].error = 0;
    world.run(4 * SECOND);
    let oracle = finish(world, &["Behind", "Conflicting", "Stream"]);
    for (samples, cause) in &oracle.salvage {
        assert!(*cause == Cause::Behind || oracle.stream.contains_key(&(0, samples.label)));
    }
    assert!(oracle.stream.values().all(|it| it.label == it.taken));
}

#[test]
fn a_full_buffer_salvages_the_furthest_samples() {
    let mut world = World::new(Setup { buffer_packets: 200, ..Setup::of(&[2]) });
    world.run(SECOND + 2).around.full_until = 4 * SECOND;
    world.run(4 * SECOND - 2);
    let oracle = finish(world, &["Overflowed", "Stream"]);
    let overflowed = oracle.salvage.iter().filter(|it| *it.1 == Cause::Overflowed);
    assert_eq!(overflowed.map(|it| it.0.label).min(), Some(2 * SECOND));
}

#[test]
fn an_overloaded_gateway_passes_on_runs_of_whole_frames() {
    let mut world =
        World::new(Setup { buffer_packets: 64 * 5 * HEAP as usize, frame: 5 * HEAP, ..Setup::of(&[1]) });
    // Once the buffer is full, the cluster takes one frame for every two that come.
    world.around.full_until = FOR_EVER;
    world.run(20 * SECOND + HEAP);
    let mut acknowledged = 0;
    for _ in 0..50 {
        acknowledged += 5 * HEAP;
        world.processes[0].gateway.handle_acknowledged(position(acknowledged));
        world.run(10 * HEAP);
    }
    let counts = world.processes[0].gateway.counts();
    let taken = ticks(counts.real_samples + counts.held_samples) - 64 * 5 * HEAP;
    // Each freed frame would otherwise be taken just after its first heap.
    assert!(counts.overflowed > 0 && taken >= 50 * 5 * HEAP - 25 * HEAP, "{taken}");
}

#[test]
fn whole_frames_close_at_once_and_zeros_soon_after_the_wait() {
    for (loss, dead) in [(0.0, 0), (0.01, 0), (0.0, 4), (0.0, 11)] {
        let mut world = World::new(Setup { frame: STRETCH, ..Setup::of(&[4, 4, 4]) });
        world.run(SECOND).silence(0..dead, FOR_EVER);
        world.network.loss = loss;
        // The votes of digitisers that have just died hold the front back for one more wait.
        let at_first = std::mem::take(&mut world.run(SECOND).around.oracle.delays);
        assert!(at_first[0].iter().all(|it| *it <= 2 * WAIT + 2 * REPORT));
        let is_sound = loss == 0.0 && dead == 0;
        let delays = &mut world.run(20 * SECOND).around.oracle.delays[usize::from(is_sound)];
        delays.sort();
        let (median, worst) = (delays[delays.len() / 2], delays[delays.len() - 1]);
        println!("Loss {loss}, {dead} of 12 dead: median {:?}, worst {:?}", time(median), time(worst));
        // A process may look for closed frames just before it reads its socket, which costs a tick.
        assert!(worst <= if is_sound { 1 } else { WAIT + 2 * REPORT });
    }
}

#[test]
fn a_reply_does_not_close_what_a_paused_gateway_has_yet_to_read() {
    for pause in 4 * SECOND - 2 * REPORT..4 * SECOND - REPORT {
        let mut world = World::new(Setup { rate_factor: f64::INFINITY, ..Setup::of(&[1, 1, 3]) });
        world.silence(2..5, FOR_EVER);
        world.run(SECOND).processes[0].paused_until = SECOND + pause;
        world.run(5 * SECOND);
        assert_eq!(finish(world, &["Stream"]).stream.len(), 2 * 600);
    }
}

#[test]
fn a_silent_slice_catches_up_with_what_a_gateway_stored_after_its_last_report() {
    let mut world = World::new(Setup { frame: STRETCH, ..Setup::of(&[1, 1]) });
    world.silence([1], FOR_EVER);
    world.run(SECOND + STRETCH).silence([0], FOR_EVER);
    assert_eq!(world.run(2).slices[0].end, SECOND + STRETCH);
    world.kill(0);
    assert_eq!(world.run(SECOND).slices[1].end, SECOND);
    world.start_gateway(0);
    assert_eq!(world.run(SECOND).slices[1].end, SECOND + STRETCH);
    finish(world, &["Stream"]);
}

/// Only the packets that arrive within the wait of their timestamps cannot be told from right ones.
#[test]
fn a_clock_that_is_ahead_on_a_delayed_path_does_not_vouch_for_its_overdue_packets() {
    let mut world = four_antennas(true);
    world.digitisers[0].error = SECOND / 2;
    world.run(WAIT).digitisers[0].delayed_until = 4 * SECOND + WAIT + 3 * SECOND / 2;
    world.run(6 * SECOND);
    let wrong = world.finish().stream.values().filter(|it| it.label != it.taken).count();
    assert!(wrong as Tick <= 3 * WAIT, "{wrong} wrong packets were believed");
}

#[test]
fn overdue_packets_of_a_clock_that_is_ahead_stay_out_of_dumps_however_long_the_delay() {
    let cases = [(SECOND / 2, 3 * SECOND / 2), (SECOND, 5 * SECOND / 2), (3 * SECOND / 10, 3 * SECOND)];
    for ((error, delay), has_outage) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = four_antennas(has_outage);
        world.digitisers[0].error = error;
        world.run(WAIT).digitisers[0].delayed_until = 4 * SECOND + WAIT + delay;
        world.run(6 * SECOND);
        let oracle = world.finish();
        let merged = oracle.salvage.iter().filter(|(_, cause)| **cause == Cause::Late).map(|(it, _)| it);
        let wrong = oracle.stream.values().chain(merged).filter(|it| it.label != it.taken).count();
        assert!(wrong as Tick <= 3 * WAIT, "{wrong} wrong packets were believed, {error} ticks ahead");
    }
}

#[test]
fn a_clock_that_slips_back_does_not_fill_the_holes_that_its_antenna_left_earlier() {
    for has_outage in [false, true] {
        let mut world = four_antennas(has_outage);
        world.silence([0], 2 * WAIT);
        world.run(SECOND).digitisers[0].error = -SECOND;
        world.run(5 * SECOND);
        let oracle = world.finish();
        assert_eq!(oracle.fate(&Samples { antenna: 0, label: 4 * SECOND, taken: 5 * SECOND }), "Behind");
        assert_eq!(oracle.believed_wrongly(), []);
    }
}

#[test]
fn a_gateway_that_was_paused_or_deaf_does_not_believe_a_clock_that_is_behind() {
    for (paused_until, deaf_until) in [(6 * SECOND, 0), (0, 6 * SECOND)] {
        let mut world = four_antennas(false);
        world.digitisers[3].error = -3 * WAIT;
        let process = &mut world.run(SECOND).processes[0];
        (process.paused_until, process.deaf_until) = (paused_until, deaf_until);
        world.run(3 * SECOND);
        let oracle = world.finish();
        assert_eq!(
            oracle.fate(&Samples { antenna: 3, label: 6 * SECOND - 3 * WAIT, taken: 6 * SECOND }),
            "Behind"
        );
        assert!(oracle.stream.values().all(|it| it.label == it.taken));
    }
}

#[test]
fn reordering_does_not_let_a_clock_that_is_ahead_vouch_for_its_overdue_packets() {
    let mut world = four_antennas(true);
    (world.digitisers[0].error, world.digitisers[0].delayed_until) = (SECOND, 6 * SECOND);
    world.network.jitter = 2;
    world.run(6 * SECOND);
    let oracle = world.finish();
    assert_eq!(oracle.fate(&Samples { antenna: 0, label: 5 * SECOND, taken: 4 * SECOND }), "Behind");
    assert!(oracle.believed_wrongly().iter().all(|it| it.label >= 6 * SECOND - WAIT - 2));
}

#[test]
fn a_clock_that_is_known_to_be_behind_is_not_believed_while_the_others_are_silent_or_held() {
    for is_held in [false, true] {
        let mut world = four_antennas(false);
        world.digitisers[0].error = -SECOND;
        for other in &mut world.run(2 * SECOND).digitisers[1..] {
            *(if is_held { &mut other.delayed_until } else { &mut other.silent_until }) = 9 * SECOND;
        }
        world.run(5 * SECOND);
        let oracle = world.finish();
        assert_eq!(oracle.fate(&Samples { antenna: 0, label: 7 * SECOND, taken: 8 * SECOND }), "Behind");
        assert_eq!(oracle.believed_wrongly(), []);
    }
}

#[test]
fn a_restarted_gateway_does_not_believe_a_clock_that_is_behind_because_it_hears_that_first() {
    let mut world = four_antennas(false);
    world.digitisers[0].error = -SECOND;
    world.kill(0);
    world.run(2 * SECOND).silence(1..4, 2 * WAIT);
    // A real gateway has its first reply before it takes a packet.
    world.silence([0], 2 * REPORT);
    world.start_gateway(0);
    world.run(2 * SECOND);
    let (oracle, taken) = (world.finish(), 6 * SECOND + WAIT);
    assert_eq!(oracle.fate(&Samples { antenna: 0, label: taken - SECOND, taken }), "Behind");
    assert_eq!(oracle.believed_wrongly(), []);
}

#[test]
fn a_delay_of_the_whole_array_costs_nothing_although_it_ends_out_of_order() {
    for (jitter, phase) in [0, REPORT].into_iter().flat_map(|it| (0..REPORT).map(move |phase| (it, phase))) {
        let mut world = four_antennas(false);
        world.digitisers.iter_mut().for_each(|it| it.delayed_until = 4 * SECOND + 4 * WAIT + phase);
        world.network.jitter = jitter;
        world.run(4 * WAIT + phase - 2).digitisers.iter_mut().for_each(|it| it.delayed_until = 0);
        world.run(8 * SECOND - world.around.now);
        assert_eq!(finish(world, &["Stream"]).stream.len(), 4 * 800);
    }
}

#[test]
fn a_clock_that_repeats_timestamps_while_the_others_are_silent_is_not_taken_for_a_stall() {
    let mut world = four_antennas(false);
    world.silence(1..4, 4 * SECOND);
    world.run(SECOND).digitisers[0].error = -8 * HEAP;
    world.run(4 * SECOND);
    let (oracle, taken) = (world.finish(), 7 * SECOND);
    assert_eq!(oracle.fate(&Samples { antenna: 0, label: taken - 8 * HEAP, taken }), "Behind");
    assert_eq!(oracle.believed_wrongly(), []);
}

/// The antenna's timely packets go on without a gap while the late ones come, so its clock has not slipped.
#[test]
fn a_late_stretch_that_comes_among_timely_packets_is_not_doubted() {
    let mut world = four_antennas(false);
    for _ in 0..SECOND {
        world.digitisers[0].delayed_until = world.around.now + 3 * SECOND;
        world.run(1);
    }
    world.digitisers[0].delayed_until = 0;
    world.run(5 * SECOND);
    let salvage = world.finish().salvage;
    assert!(salvage.len() as Tick >= SECOND);
    let doubted = salvage.values().filter(|cause| cause.is_doubted()).count();
    assert!(doubted == 0, "{doubted} right packets are left out of dumps");
}

/// Its packets fill the hole exactly, as those of the last test do. But no timely ones come meanwhile.
#[test]
fn a_clock_that_slips_back_into_a_long_hole_gets_no_longer_wait() {
    let mut world = four_antennas(false);
    world.silence([0], SECOND);
    world.run(3 * SECOND).digitisers[0].error = -3 * SECOND;
    world.run(SECOND).digitisers[0].error = 0;
    world.run(2 * SECOND);
    let mut salvage = world.finish().salvage;
    salvage.retain(|it, _| it.label != it.taken);
    assert_eq!(salvage.len() as Tick, SECOND);
    assert!(salvage.values().filter(|cause| !cause.is_doubted()).count() as Tick <= 2 * WAIT + 1);
}

/// The cluster takes nothing for a while, so the buffer fills before, while or after the late stretch comes.
#[test]
fn a_late_stretch_is_not_doubted_because_the_buffer_fills() {
    let doubted = [1000, 2000, 3000].map(|buffer_packets| {
        let mut world = World::new(Setup { buffer_packets, ..Setup::of(&[4]) });
        world.run(SECOND).around.full_until = 10 * SECOND;
        world.run(SECOND);
        for _ in 0..SECOND {
            world.digitisers[0].delayed_until = world.around.now + 3 * SECOND;
            world.run(1);
        }
        world.digitisers[0].delayed_until = 0;
        world.run(9 * SECOND);
        let salvage = world.finish().salvage;
        assert!(salvage.values().any(|cause| *cause == Cause::Overflowed), "the buffer never filled");
        salvage.values().filter(|cause| cause.is_doubted()).count()
    });
    assert_eq!(doubted, [0; 3], "right packets are left out of dumps");
}

#[test]
fn a_standby_salvages_what_only_it_hears_of_a_clock_that_has_slipped_back() {
    let mut world = pair();
    world.drops = |id, samples| id == 0 && samples.label != samples.taken;
    world.run(SECOND).digitisers[3].error = -SECOND;
    world.run(10 * HEAP).digitisers[3].error = 0;
    world.run(2 * SECOND);
    assert_eq!(finish(world, &["Late", "Stream"]).salvage.len() as Tick, 10 * HEAP);
}
