use super::*;
use crate::ViewVersion;
use crate::model::view::{Member, Profile};
use crate::wire::report::Station;

const RUN: RunId = RunId(1);
const STEP: Duration = ms(20);

/// Nodes that receive their frames one after another, and then compute them one after another.
struct Cluster {
    dealer: Dealer,
    roster: Roster,
    now: Time,
    /// For each node: its time for a frame, and until when it is busy.
    nodes: Vec<(Duration, Time)>,
    silent: Option<NodeId>,
    probing: Option<NodeId>,
    trailing: BTreeMap<NodeId, Trail>,
    /// The time for a frame of the links that take any.
    links: BTreeMap<NodeId, Duration>,
    /// For each node: the frames after those that it was sent, and when it has them.
    arrivals: BTreeMap<NodeId, Vec<(u64, Time)>>,
    /// Every frame takes this much longer to arrive.
    latency: Duration,
    /// By so many frames one source runs ahead of the rest.
    ahead: u64,
    homeless: f64,
    next_frame: u64,
    ingested: u64,
    limit: u64,
    /// The worst time from a frame's arrival to its result.
    delay: Duration,
}

impl Cluster {
    fn new(milliseconds: &[u64]) -> Cluster {
        let member = |index| {
            let profile = Profile { host: format!("host{index}"), ..Profile::default() };
            Member::new(profile, 0, ViewVersion(0))
        };
        Cluster {
            dealer: Dealer::new(RUN, 1, Time::ZERO),
            roster: Roster((0..milliseconds.len()).map(member).collect()),
            now: Time::ZERO,
            nodes: milliseconds.iter().map(|&time| (ms(time), Time::ZERO)).collect(),
            silent: None,
            probing: None,
            trailing: BTreeMap::new(),
            links: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            latency: Duration::ZERO,
            ahead: 0,
            homeless: 1.0,
            next_frame: 0,
            ingested: 0,
            limit: 1 << 20,
            delay: Duration::ZERO,
        }
    }

    /// A frame comes with each step. Returns how many each node computed.
    fn run(&mut self, frames: u64) -> Vec<u64> {
        let mut counts = vec![0; self.nodes.len()];
        for _ in 0..frames {
            self.round();
            let node = self.dealer.log.holders(self.next_frame).expect("it was dealt in time")[0].0 as usize;
            let arrivals = self.arrivals.entry(NodeId(node as u32)).or_default();
            let link_free = arrivals.last().map_or(Time::ZERO, |&(_, when)| when);
            let crossing = self.links.get(&NodeId(node as u32)).copied().unwrap_or_default();
            let arrival = link_free.max(self.now + self.latency) + crossing;
            arrivals.push((self.next_frame + 1, arrival));
            let (each, free) = &mut self.nodes[node];
            *free = arrival.max(*free) + *each;
            (self.delay, self.next_frame) = (self.delay.max(*free - self.now), self.next_frame + 1);
            counts[node] += 1;
        }
        counts
    }

    fn round(&mut self) {
        self.now += STEP;
        let (now, next_frame) = (self.now, self.next_frame + self.ahead);
        for (node, &(each, free)) in (0..).map(NodeId).zip(&self.nodes).filter(|it| Some(it.0) != self.silent)
        {
            let arrivals = self.arrivals.entry(node).or_default();
            let (stored, when) = arrivals.iter().copied().rfind(|&(_, when)| when <= now).unwrap_or_default();
            let last_arrival = arrivals.last().map_or(now, |&(_, when)| when.max(now));
            let load = Load {
                run: RUN,
                dealt: self.dealer.log.cursor(),
                awaited: None,
                next_frame,
                stored,
                stored_ago: now - when,
                is_disk_failing: false,
                processor: Station { queued: free.saturating_sub(last_arrival), per_frame: Some(each) },
                probed_speed: (self.probing == Some(node)).then_some(0.3),
            };
            self.dealer.hear(now, node, load);
        }
        let table = Table {
            roster: &self.roster,
            shares: &Vec::from_iter(self.roster.serving().map(|node| (node, 1))),
            homes: &BTreeMap::new(),
            homeless: self.homeless,
            trails: &self.trailing,
            circuit: None,
            first_frame: 0,
            ingested: self.ingested,
            asked: u64::MAX,
            limit: self.limit,
            span: 1,
            deals_by_queue: true,
        };
        self.dealer.round(now, &table);
    }
}

#[test]
fn the_home_of_a_source_that_trails_gets_no_frames_until_that_has_caught_up() {
    let mut cluster = Cluster::new(&[40; 6]);
    cluster.run(100);
    let trail = |excess| Trail { excess: ms(excess), usual: ms(100) };
    cluster.trailing = [(NodeId(0), trail(190)), (NodeId(1), trail(50))].into();
    cluster.run(20);
    let counts = cluster.run(2000);
    assert!(counts[0] == 0 && counts[1] > 300, "{counts:?}");
    cluster.trailing.clear();
    assert!(cluster.run(600)[0] > 60);
}

/// Twelve nodes whose links take these times for a frame, which comes every 20 ms.
fn with_links(milliseconds: impl Fn(u32) -> u64) -> Cluster {
    let links = (0..12).map(|node| (NodeId(node), ms(milliseconds(node)))).collect();
    Cluster { links, homeless: 0.0, ..Cluster::new(&[30; 12]) }
}

/// Runs until the weights have settled, and then counts 2,000 frames.
fn settled(cluster: &mut Cluster) -> Vec<u64> {
    cluster.run(1000);
    cluster.delay = Duration::ZERO;
    cluster.run(2000)
}

#[test]
fn equal_links_that_are_nearly_full_get_equal_shares_and_have_no_queue() {
    let mut cluster = with_links(|_| 220);
    let counts = settled(&mut cluster);
    assert!(counts.iter().all(|count| (160..174).contains(count)), "{counts:?}");
    assert!(cluster.delay < ms(300), "{:?}", cluster.delay);
}

#[test]
fn weak_links_get_what_the_others_cannot_carry_and_have_little_queue() {
    // The nine others can carry 45 of the 50 frames a second, and these three another six.
    let mut cluster = with_links(|node| if node < 3 { 500 } else { 200 });
    let counts = settled(&mut cluster);
    assert!(counts[..3].iter().all(|count| (60..82).contains(count)), "{counts:?}");
    assert!(cluster.delay < ms(1500), "{:?}", cluster.delay);
}

#[test]
fn a_link_that_crawls_is_only_tried_and_gets_its_share_again_once_it_has_recovered() {
    let mut cluster = with_links(|node| if node == 0 { 2000 } else { 150 });
    assert!(settled(&mut cluster)[0] <= 3);
    cluster.links.insert(NodeId(0), ms(150));
    cluster.run(2000);
    assert!(settled(&mut cluster)[0] > 150);
}

#[test]
fn a_node_whose_link_is_slow_shares_a_backlog_unless_it_would_store_far_too_late() {
    let links = [(NodeId(0), ms(800)), (NodeId(1), ms(2000))].into();
    let mut cluster = Cluster { links, homeless: 0.0, ..Cluster::new(&[200; 6]) };
    // It takes some frames to measure a link, and one now and then to see whether it has recovered.
    cluster.run(100);
    let counts = cluster.run(600);
    assert!(counts[0] >= 5 && counts[1] <= 1, "{counts:?}");
}

#[test]
fn a_node_that_gets_none_of_its_frames_is_only_tried_although_spares_store_them_at_once() {
    let mut cluster = with_links(|node| if node == 0 { 1_000_000 } else { 10 });
    let mut step = || {
        cluster.ingested = cluster.next_frame;
        cluster.run(1)[0]
    };
    // That is under a tenth of an even share.
    let frames: u64 = (0..2000).map(|_| step()).sum();
    assert!((2..17).contains(&frames), "it was dealt {frames}");
}

#[test]
fn what_delays_every_frame_alike_changes_no_share() {
    let mut cluster = with_links(|_| 200);
    cluster.run(200);
    cluster.latency = ms(1500);
    let counts = cluster.run(1200);
    assert!(counts.iter().all(|count| (92..108).contains(count)), "{counts:?}");
}

/// One source gets ten seconds ahead of the others, while the first three links take so long for a frame.
fn with_a_source_ahead(weak: u64) -> Cluster {
    let mut cluster = with_links(|node| if node < 3 { weak } else { 150 });
    settled(&mut cluster);
    for _ in 0..125 {
        cluster.ahead += 4;
        cluster.run(1);
    }
    cluster
}

#[test]
fn a_source_that_runs_far_ahead_of_the_others_leaves_the_shares_as_they_were() {
    for (weak, worst) in [(150, ms(300)), (400, ms(1000))] {
        let mut cluster = with_a_source_ahead(weak);
        cluster.run(2000);
        assert!(cluster.delay < worst, "{:?}", cluster.delay);
    }
}

/// As in the simulator, which this crate cannot use.
fn open_bug(number: &str, holds: bool) {
    assert!(!holds, "this test no longer shows the open bug {number}, so take its mark off");
}

#[test]
fn links_that_weaken_are_relieved_although_a_source_runs_far_ahead() {
    let mut cluster = with_a_source_ahead(150);
    cluster.links.extend((0..3).map(|node| (NodeId(node), ms(400))));
    cluster.run(2000);
    open_bug("F68", cluster.delay < ms(2000));
}

#[test]
fn a_large_node_among_small_ones_gets_frames_by_its_size() {
    // It can compute 20 frames a second, and each of the others four.
    let mut cluster = Cluster::new(&[50, 250, 250, 250, 250, 250, 250, 250, 250, 250]);
    let counts = settled(&mut cluster);
    assert!((640..=800).contains(&counts[0]) && cluster.delay < ms(600), "{counts:?} {:?}", cluster.delay);
}

#[test]
fn near_capacity_each_node_gets_frames_by_its_speed_and_no_queue_grows() {
    let mut cluster = Cluster::new(&[105, 105, 105, 105, 105, 300]);
    // The slow node is rightly left out until the others have queues.
    cluster.run(200);
    let counts = cluster.run(2000);
    assert!((90..140).contains(&counts[5]), "{counts:?}");
    assert!(cluster.delay < ms(600), "{:?}", cluster.delay);
}

#[test]
fn with_room_to_spare_equal_nodes_take_turns_and_a_slow_one_is_only_tried() {
    let counts = Cluster::new(&[40, 40, 40, 40, 40, 600]).run(2000);
    assert!(
        counts[..5].iter().all(|count| (360..440).contains(count)) && (1..20).contains(&counts[5]),
        "{counts:?}"
    );
}

#[test]
fn a_slow_node_is_tried_only_when_it_has_waited_for_its_turn() {
    // Three seconds slower than the others, so its turn comes after a minute.
    assert_eq!(Cluster::new(&[40, 40, 40, 40, 40, 3040]).run(2000)[5], 0);
}

#[test]
fn a_node_that_measures_its_slow_processor_by_itself_is_not_tried() {
    let mut cluster = Cluster { probing: Some(NodeId(5)), ..Cluster::new(&[40, 40, 40, 40, 40, 600]) };
    assert_eq!(cluster.run(2000)[5], 0);
}

#[test]
fn the_spare_is_seldom_the_node_that_gets_the_next_frame() {
    let mut cluster = Cluster::new(&[60; 8]);
    cluster.run(200);
    let holders = |frame| cluster.dealer.log.holders(frame).unwrap();
    assert!((0..199).filter(|&frame| holders(frame)[2] == holders(frame + 1)[0]).count() < 20);
}

#[test]
fn a_frames_second_holder_computes_the_frame_before() {
    let mut cluster = Cluster::new(&[60; 6]);
    cluster.run(100);
    let holders = |frame| cluster.dealer.log.holders(frame).unwrap();
    assert!((1..100).all(|frame| holders(frame)[1] == holders(frame - 1)[0] && holders(frame).len() == 3));
}

#[test]
fn a_node_that_falls_silent_gets_nothing_beyond_what_was_dealt_ahead() {
    let mut cluster = Cluster::new(&[60; 6]);
    cluster.run(100);
    cluster.silent = Some(NodeId(2));
    cluster.run(15);
    assert_eq!(cluster.run(200)[2], 0);
}

#[test]
fn frames_that_went_by_the_ring_while_the_dealer_was_held_up_stay_there() {
    let mut cluster = Cluster::new(&[60; 6]);
    cluster.run(100);
    let end = cluster.dealer.next_frame();
    (cluster.now, cluster.next_frame) = (cluster.now + 100 * STEP, 200);
    for _ in 0..50 {
        cluster.round();
        cluster.next_frame += 1;
    }
    let is_by_ring = |frame| cluster.dealer.log.holders(frame).unwrap().is_empty();
    assert!((end..220).all(is_by_ring) && !is_by_ring(cluster.dealer.next_frame() - 1));
}

#[test]
fn a_backlog_fills_the_disks_evenly_whatever_the_speeds() {
    let mut cluster = Cluster { limit: 600, ..Cluster::new(&[20, 20, 20, 20, 200, 200]) };
    cluster.run(600);
    let held = Vec::from_iter(cluster.roster.serving().map(|node| cluster.dealer.held.of(node)));
    assert!(held.iter().all(|&frames| frames <= 204), "{held:?}");
}

#[test]
fn the_home_of_a_source_that_trails_is_spared_even_when_the_others_have_run_to_the_limit() {
    // The others would all store a frame later than it would.
    let links = (1..12).map(|node| (NodeId(node), ms(100 + 10 * u64::from(node)))).collect();
    let mut cluster = Cluster { limit: 1200, links, ..Cluster::new(&[40; 12]) };
    cluster.trailing = [(NodeId(0), Trail { excess: ms(20_000), usual: ms(100) })].into();
    assert_eq!(cluster.run(1200)[0], 0);
    let held = Vec::from_iter(cluster.roster.serving().map(|node| cluster.dealer.held.of(node)));
    assert!(held.iter().all(|&frames| frames <= 240), "{held:?}");
}

#[test]
fn a_quick_node_that_is_full_is_the_spare_of_slow_holders() {
    let mut cluster = Cluster { limit: 600, ..Cluster::new(&[20, 20, 900, 900, 900, 900]) };
    cluster.run(600);
    let has_quick = |frame| cluster.dealer.log.holders(frame).unwrap().iter().any(|node| node.0 < 2);
    // The quick ones are full after 200 frames.
    assert_eq!((200..600).find(|&frame| !has_quick(frame)), None);
}

/// Nodes that have served a run know their speeds, and the first frames of the next may all come at once.
#[test]
fn the_first_frames_of_a_second_run_are_spread_over_the_nodes() {
    let workers = |milliseconds: fn(u64) -> u64| {
        let mut cluster = Cluster::new(&Vec::from_iter((0..200).map(milliseconds)));
        (0..200).for_each(|_| cluster.round());
        let worker = |frame| cluster.dealer.log.holders(frame).expect("it is dealt in advance")[0];
        std::collections::BTreeSet::from_iter((0..200).map(worker)).len()
    };
    let (equal, uneven) = (workers(|_| 300), workers(|node| 200 + node));
    assert!(equal > 190 && uneven > 190, "{equal} equal nodes got frames, and {uneven} uneven ones");
}
