//! Draws a scenario's faults. Each scenario keeps to a few kinds, so that rare pairs of them meet often.

use retune_protocol::Right;
use retune_protocol::node::ReadError;

use super::{Absence, Fault, Return, Target};
use crate::chance::{Chance, ms};
use crate::scenario::{Step, When};
use crate::{Abuse, Scenario};

const KINDS: u32 = 27;

pub fn draw(scenario: &Scenario, chance: &mut Chance) -> Vec<(When, Fault)> {
    let duration = scenario.programs.iter().map(|workload| workload.duration()).sum::<std::time::Duration>();
    let kinds: Vec<u32> = (0..chance.within(1..=8)).map(|_| chance.within(0..KINDS)).collect();
    let mut faults = vec![(When::After(duration * chance.within(0..50) / 100), Fault::Backup)];
    let mut last = When::After(ms(0));
    for _ in 0..chance.within(1..=10) {
        last = match (chance.within(0..10), last) {
            (0..4, _) => When::Switch(
                chance.pick(&[Step::Requested, Step::Proposed, Step::Committed, Step::Retired]),
                chance.within(0..3),
            ),
            // Hard on the heels of the last one, while the cluster is recovering.
            (4..7, When::After(delay)) => When::After(delay + chance.spread(ms(3000))),
            (4..7, same) => same,
            _ => When::After(duration * chance.within(0..110) / 100),
        };
        let kind = chance.pick(&kinds);
        faults.push((last, fault(kind, scenario.nodes, chance)));
    }
    if chance.odds(0.03) {
        faults.push((When::After(duration * chance.within(50..100) / 100), Fault::RollBack));
    }
    for _ in 0..chance.pick(&[0, 0, 0, 1, 3]) {
        let when = if chance.odds(0.5) {
            chance.pick(&faults).0
        } else {
            When::After(duration * chance.within(0..100) / 100)
        };
        faults.push((when, distortion(scenario.nodes, chance)));
    }
    // Drawn apart, so that it takes the place of no other fault.
    let apart = &mut Chance::new(scenario.seed, 8);
    if apart.odds(0.1) {
        let stuck = Fault::StuckDisk(apart.within(0..scenario.nodes), apart.millis(200..8000));
        faults.push((apart.pick(&faults).0, stuck));
    }
    // Beside another fault, since a healthy cluster serves nearly everything from memory.
    let apart = &mut Chance::new(scenario.seed, 14);
    if apart.odds(0.3) {
        let node = apart.odds(0.3).then(|| apart.within(0..scenario.nodes));
        let error = apart.pick(&[ReadError::Io, ReadError::Checksum]);
        let failing = Fault::FailingReads { node, error, duration: apart.millis(200..8000) };
        faults.push((apart.pick(&faults).0, failing));
    }
    let apart = &mut Chance::new(scenario.seed, 21);
    if apart.odds(0.08) {
        let absence = apart.pick(&[
            Absence::Paused,
            Absence::CutOff,
            Absence::Crashed(Return::Intact),
            Absence::Crashed(Return::Stale),
        ]);
        let (when, count, duration) =
            (apart.pick(&faults).0, apart.within(1..=2), apart.millis(4000..10_000));
        faults.push((when, Fault::ForgetHolders { count, absence, accept_loss: false, duration }));
        faults
            .push((when, Fault::RestartSource { feed: apart.within(0..2), contradicts: true, zombie: None }));
    }
    let apart = &mut Chance::new(scenario.seed, 20);
    if apart.odds(0.2) {
        faults.push((apart.pick(&faults).0, misleading(scenario.nodes, apart)));
    }
    let apart = &mut Chance::new(scenario.seed, 16);
    if apart.odds(0.1) {
        let huge = Abuse::HugeField(apart.pick(&[Right::Read, Right::Feed, Right::Control]));
        let abuse = apart.pick(&[huge, Abuse::ParkedRequests, Abuse::UnreadAnswers, Abuse::FalseClaims]);
        faults.push((apart.pick(&faults).0, Fault::Rogue(abuse)));
    }
    faults
}

/// The controller is given a false picture of the cluster.
fn misleading(nodes: usize, chance: &mut Chance) -> Fault {
    let (node, any, duration) = (chance.within(0..nodes), target(nodes, chance), chance.millis(1000..12_000));
    let client = chance.pick(&[Target::Source(node), Target::Consumer(node)]);
    chance.pick(&[
        Fault::LieAboutPosition(client, duration),
        Fault::SlowPreparation(node, duration),
        Fault::Firewall(any, duration),
        Fault::Unreachable(Target::Node(node), duration),
        Fault::LateBeats(node, duration),
    ])
}

/// Time itself goes wrong for one process.
fn distortion(nodes: usize, chance: &mut Chance) -> Fault {
    let (target, is_forward) = (target(nodes, chance), chance.odds(0.6));
    let by = if is_forward && chance.odds(0.3) { ms(3_600_000) } else { chance.spread(ms(10_000)) };
    let slow = Fault::SlowNode(chance.within(0..nodes), chance.within(2..30), chance.millis(200..5000));
    chance.pick(&[Fault::StepClock { target, is_forward, by }, slow])
}

fn target(nodes: usize, chance: &mut Chance) -> Target {
    match chance.within(0..12) {
        0..7 => Target::Node(chance.within(0..nodes)),
        7 => Target::Leader,
        8..10 => Target::Source(chance.within(0..6)),
        10 => Target::Consumer(chance.within(0..6)),
        _ => chance.pick(&[Target::Leader, Target::Operator]),
    }
}

fn fault(kind: u32, nodes: usize, chance: &mut Chance) -> Fault {
    let (node, any, has_power) = (chance.within(0..nodes), target(nodes, chance), chance.odds(0.5));
    let duration = if chance.odds(0.5) { chance.spread(ms(8000)) } else { chance.millis(200..5000) };
    let outage = if chance.odds(0.05) { ms(60_000) } else { duration };
    match kind {
        0..2 => Fault::Crash { target: any, has_power, disk: Return::Intact, duration },
        2..5 => {
            let disk =
                chance.pick(&[Return::Stale, Return::Stale, Return::Empty, Return::Empty, Return::Never]);
            Fault::Crash { target: Target::Node(node), has_power, disk, duration }
        }
        5 => Fault::PowerCut(duration),
        6 => Fault::Pause(any, duration),
        7 => Fault::Isolate(any, duration),
        8 => Fault::Partition(duration),
        9 => Fault::OneWay { target: any, is_mute: has_power, duration },
        10 => Fault::CutLink(any, target(nodes, chance), duration),
        11 => Fault::SlowLinks(any, duration),
        12 => Fault::BreakConnections(any),
        13 => Fault::FullDisk(node, duration),
        14 => Fault::FailingSyncs(node, duration),
        15 => Fault::FlipBits(node),
        16 => Fault::TrustStatus(node),
        17 => chance.pick(&[
            Fault::Depose,
            Fault::Crash { target: Target::Leader, has_power, disk: Return::Intact, duration },
        ]),
        18 => Fault::UncertainCommits(duration),
        19 => chance.pick(&[Fault::StoreOutage(outage), Fault::ControllersDown(outage)]),
        20..23 => Fault::RestartSource {
            feed: chance.within(0..2),
            contradicts: chance.odds(0.7),
            zombie: has_power.then_some(duration),
        },
        23 => {
            let crash =
                Fault::Crash { target: Target::Consumer(node), has_power, disk: Return::Intact, duration };
            chance.pick(&[Fault::StopReading(node, duration), crash])
        }
        24 => Fault::Drain(node, chance.millis(1000..8000)),
        25 => Fault::RollingRestart(duration / 4),
        _ => Fault::AddNode,
    }
}
