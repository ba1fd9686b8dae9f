//! Each gateway keeps its own clock.

use retune_array_clock::{ArrayClock, LeaderTime, Report, Vote};

use crate::digitiser::*;
use crate::staged::{finish, four_antennas, lag};
use crate::world::{Setup, World};

#[test]
fn a_lone_antenna_that_falls_behind_is_doubted() {
    let mut world = four_antennas(false);
    world.silence(1..4, FOR_EVER);
    world.silence([0], SECOND);
    world.run(SECOND).digitisers[0].error = -SECOND;
    assert!(lag(world.run(3 * SECOND)) < 2 * SECOND, "output has stopped");
    assert_eq!(finish(world, &["Behind", "Stream"]).believed_wrongly(), []);
}

#[test]
fn changes_of_leader_leave_the_clock_of_a_minority_as_it_is() {
    let mut world = World::new(Setup::of(&[1, 3]));
    world.run(SECOND).silence(1..4, FOR_EVER);
    let reading = |world: &World| world.processes[0].gateway.clock_reading(time(0)).unwrap();
    let before = reading(world.run(SECOND));
    world.around.call_delay = WAIT;
    for _ in 0..5 {
        world.run(2 * SECOND).elect_leader();
    }
    assert_eq!(reading(&world), before);
}

#[test]
fn a_gateway_with_a_majority_follows_a_stall_with_no_controller() {
    let mut world = four_antennas(false);
    world.around.controller = None;
    world.stall(2 * SECOND);
    world.run(4 * SECOND);
    assert_eq!(finish(world, &["Stream"]).stream.len(), 4 * 600);
}

#[test]
fn a_restarted_gateway_has_the_set_clock_although_most_antennas_are_dead() {
    let mut world = World::new(Setup { buffer_packets: 250, ..Setup::of(&[1, 3]) });
    world.run(SECOND).silence(1..4, FOR_EVER);
    world.kill(0);
    world.run(60 * SECOND).start_gateway(0);
    assert!(lag(world.run(SECOND)) <= HEAP && world.processes[1].gateway.is_clock_set());
}

#[test]
fn so_has_one_that_starts_after_an_election_if_another_gateway_has_run_on() {
    let mut world = World::new(Setup::of(&[1, 1, 3]));
    world.run(SECOND).silence(2..5, FOR_EVER);
    world.run(SECOND).kill(0);
    world.elect_leader();
    world.digitisers[0].error = -SECOND / 2;
    world.run(SECOND).start_gateway(0);
    assert!(world.run(3 * SECOND).processes[2].gateway.is_clock_set());
    assert_eq!(world.finish().believed_wrongly(), []);
}

#[test]
fn a_delay_of_the_whole_array_costs_only_the_packets_that_it_loses() {
    let mut world = four_antennas(false);
    world.drops = |_, samples| (4 * SECOND + 2 * WAIT..4 * SECOND + 2 * WAIT + HEAP).contains(&samples.taken);
    world.digitisers.iter_mut().for_each(|it| it.delayed_until = 4 * SECOND + 4 * WAIT);
    world.run(2 * SECOND);
    assert_eq!(finish(world, &["Stream"]).stream.len() as Tick, 4 * (600 - HEAP));
}

#[test]
fn a_playback_that_is_slower_than_the_sample_rate_loses_nothing() {
    for (widths, pause) in [&[4][..], &[2, 2]].into_iter().flat_map(|it| [1, 9, 30].map(|pause| (it, pause)))
    {
        let mut world = World::new(Setup::of(widths));
        world.around.call_delay = 1;
        for _ in 0..100 {
            world.run(STRETCH).stall(pause);
            world.run(pause);
        }
        world.silence(0..4, FOR_EVER);
        world.run(SECOND);
        assert_eq!(finish(world, &["Stream"]).stream.len() as Tick, 4 * 100 * STRETCH, "{widths:?}, {pause}");
    }
}

#[test]
fn a_slow_report_from_inside_a_burst_does_not_hide_the_vote_of_its_end() {
    let mut leader = ArrayClock::new(1);
    let epoch = leader.exchange(time(0), &[], &Report::default(), 0).at.epoch;
    // A heap of 64 ticks arrives from 64 to 66. The first report takes 3 ticks, and the second none.
    let replies = [(65, 68, 32, 65), (70, 70, 64, 66)].map(|(made, read, end, arrival)| {
        let (age, silence) = (time(made - arrival), time(0));
        let report = Report {
            sample_rate: position(SECOND) as f64,
            votes: vec![Vote {
                antennas: 0..1,
                position: position(end),
                age,
                lifetime: time(SECOND),
                silence,
            }],
            echo: Some(LeaderTime { epoch, time: time(made) }),
            ..Report::default()
        };
        leader.exchange(time(read), &[], &report, 0)
    });
    assert_eq!(replies.map(|it| it.bounds.unwrap().surely_reached), [32, 68].map(position));
}
