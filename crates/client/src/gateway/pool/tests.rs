use super::*;

const STRETCH: usize = 1024;
const STEP: Duration = Duration::from_millis(50);

/// A gateway of two antennas that has settled these flags, each row as a piece, and hears no more.
fn gateway(is_active: bool, rows: &[[u8; 2]]) -> Pool {
    let settings = Settings {
        antennas: 0..2,
        heap_antennas: 1,
        sample_bytes: 2,
        stretch: STRETCH as u64,
        frame: STRETCH as u64,
        origin: 0,
        wait: STEP,
        longest_gap: 0,
        buffer_bytes: 0,
    };
    let contact = Contact { id: is_active.into(), address: String::new(), is_member: true };
    let mut pool = Pool { is_active, ..Pool::new(contact, 0, &settings, usize::MAX) };
    rows.iter().for_each(|&row| pool.receive(Some(piece(row))));
    pool.advance(STEP);
    pool
}

fn piece(row: [u8; 2]) -> Settled {
    let samples = (0..4 * STRETCH).map(|byte| row[byte / 2 % 2] * (1 + byte % 251) as u8);
    Settled { samples: samples.collect(), flags: row.to_vec().into() }
}

fn posted(from: &Pool) -> PostedNotice {
    PostedNotice { author: 1, age: Duration::ZERO, hung_up_for: None, body: from.relayed_notice() }
}

fn tell(from: &Pool, to: &mut Pool) -> u64 {
    to.read_relayed(&[posted(from)])
}

#[test]
fn two_gateways_that_each_missed_an_antenna_make_a_whole_stretch() {
    let (mut active, mut standby) = (gateway(true, &[[1, 0], [0, 0]]), gateway(false, &[[0, 1], [0, 0]]));
    tell(&standby, &mut active);
    assert!(active.decided(0).is_none());
    tell(&active, &mut standby);
    assert_eq!(standby.compare(), Comparison::default());
    assert_eq!(tell(&standby, &mut active), STRETCH as u64);
    assert_eq!(active.decided(0).unwrap().samples, piece([1, 1]).samples);
    assert_eq!(*active.decided(0).unwrap().flags, [1, 1]);
    assert_eq!(*active.decided(STRETCH as u64).unwrap().flags, [0, 0]);
}

#[test]
fn of_two_gateways_with_long_gaps_only_the_one_that_has_the_earlier_samples_takes_over() {
    let rows = |first, then| [vec![first; 100], vec![then; 300]].concat();
    for (has_earlier, active, standby) in [(true, [0, 0], [1, 1]), (false, [1, 1], [0, 0])] {
        let (active, mut standby) =
            (gateway(true, &rows(active, standby)), gateway(false, &rows(standby, active)));
        tell(&active, &mut standby);
        assert_eq!(standby.compare().is_far_ahead, has_earlier);
    }
}

#[test]
fn zeros_wait_for_a_gateway_that_still_hears_their_antenna_and_for_no_other() {
    for (reach, is_awaited) in [([0, u64::MAX], true), ([u64::MAX, 0], false)] {
        let (mut active, mut standby) = (gateway(true, &[[1, 0]]), gateway(false, &[]));
        standby.hearing.reach = reach.into();
        tell(&standby, &mut active);
        assert_eq!(active.decided(0).is_none(), is_awaited);
        active.read_relayed(&[PostedNotice { age: SILENT_PEER_TIMEOUT, ..posted(&standby) }]);
        assert!(active.decided(0).is_some());
    }
}

#[test]
fn samples_of_a_silent_gateway_are_given_up_late_and_those_of_one_that_has_exited_soon() {
    let (mut active, standby) = (gateway(true, &[[0, 0]]), gateway(false, &[[1, 1]]));
    tell(&standby, &mut active);
    active.advance(10 * PEER_TIMEOUT);
    assert!(active.decided(0).is_none(), "it was the controller that was away");
    let mut silence = UNKNOWN_TIMEOUT;
    while active.decided(0).is_none() {
        active.read_relayed(&[]);
        active.advance(STEP);
        silence += STEP;
    }
    assert_eq!(silence, SILENT_PEER_TIMEOUT);

    tell(&standby, &mut active);
    active.read_relayed(&[PostedNotice { hung_up_for: Some(RECONNECT_TIMEOUT), ..posted(&standby) }]);
    assert!(active.decided(0).is_some());
}

/// The active gateway has missed a heap of an antenna that its standby heard when it fell silent.
fn with_a_silent_standby() -> (Pool, Pool) {
    let (mut active, mut standby) = (gateway(true, &[[1, 0]]), gateway(false, &[]));
    standby.hearing.reach = vec![u64::MAX; 2];
    tell(&standby, &mut active);
    (active, standby)
}

/// The controller passes on the standby's last notice as it ages. Returns its age when the first piece is decided.
fn keep_silent(active: &mut Pool, standby: &Pool, ages: std::ops::Range<Duration>) -> Option<Duration> {
    (0..).map(|step| ages.start + STEP * step).take_while(|age| ages.contains(age)).find(|&age| {
        active.advance(STEP);
        active.read_relayed(&[PostedNotice { age, ..posted(standby) }]);
        active.decided(0).is_some()
    })
}

#[test]
fn a_gateway_that_was_silent_for_most_of_a_minute_supplies_what_it_heard_meanwhile() {
    let (mut active, mut standby) = with_a_silent_standby();
    assert_eq!(keep_silent(&mut active, &standby, STEP..Duration::from_secs(59)), None);

    tell(&standby, &mut active);
    active.advance(NEWS_TIMEOUT);
    assert!(active.decided(0).is_none(), "it has yet to read its socket");
    standby.receive(Some(piece([0, 1])));
    converse(&mut active, &mut standby);
    assert_eq!(*active.decided(0).unwrap().flags, [1, 1]);
}

#[test]
fn a_silent_gateway_is_given_up_in_the_end_or_once_the_buffer_has_been_crowded() {
    let (mut active, standby) = with_a_silent_standby();
    assert_eq!(keep_silent(&mut active, &standby, STEP..Duration::MAX), Some(SILENT_PEER_TIMEOUT));

    let (mut active, standby) = with_a_silent_standby();
    keep_silent(&mut active, &standby, STEP..PEER_TIMEOUT);
    for is_crowded in [true, false] {
        active.hearing.is_crowded = is_crowded;
        assert_eq!(keep_silent(&mut active, &standby, PEER_TIMEOUT..Duration::MAX), Some(PEER_TIMEOUT));
    }
    tell(&standby, &mut active);
    assert_eq!(keep_silent(&mut active, &standby, STEP..2 * PEER_TIMEOUT), None, "it was heard again");
}

#[test]
fn a_silent_gateway_is_given_up_once_the_active_gateway_of_another_slice_is_crowded() {
    for (is_active, is_crowded, age, given_up_at) in [
        (true, true, Duration::ZERO, PEER_TIMEOUT),
        (false, true, Duration::ZERO, SILENT_PEER_TIMEOUT),
        (true, false, Duration::ZERO, SILENT_PEER_TIMEOUT),
        (true, true, UNKNOWN_TIMEOUT, SILENT_PEER_TIMEOUT),
    ] {
        let ((mut active, standby), mut other) = (with_a_silent_standby(), gateway(is_active, &[]));
        assert!(!active.may_crowd_others());
        keep_silent(&mut active, &standby, STEP..PEER_TIMEOUT);
        assert!(active.may_crowd_others());
        (other.hearing.is_crowded, other.room.is_at_limit) = (is_crowded, true);
        active.read_other_slice(&[PostedNotice { age, ..posted(&other) }], 2);
        assert_eq!(keep_silent(&mut active, &standby, PEER_TIMEOUT..Duration::MAX), Some(given_up_at));
    }
}

#[test]
fn a_silent_gateway_is_still_awaited_if_another_slice_is_crowded_only_because_nodes_hang() {
    let ((mut active, standby), mut other) = (with_a_silent_standby(), gateway(true, &[]));
    keep_silent(&mut active, &standby, STEP..PEER_TIMEOUT);
    other.hearing.is_crowded = true;
    active.read_other_slice(&[posted(&other)], 2);
    assert_eq!(keep_silent(&mut active, &standby, PEER_TIMEOUT..Duration::MAX), Some(SILENT_PEER_TIMEOUT));
}

#[test]
fn other_slices_count_only_while_the_readers_wait_for_this_one() {
    let (mut active, mut standby, mut other) =
        (gateway(true, &[[1, 1], [1, 0]]), gateway(false, &[]), gateway(true, &[]));
    standby.hearing.reach = vec![u64::MAX; 2];
    active.acknowledge(STRETCH as u64);
    for _ in 0..20 {
        tell(&standby, &mut active);
        active.advance(STEP);
    }
    assert!(!active.may_crowd_others(), "a reader is further back");
    active.wanted = STRETCH as u64;
    assert!(active.may_crowd_others());

    (other.hearing.is_crowded, other.room.is_at_limit) = (true, true);
    active.read_other_slice(&[posted(&other)], 2);
    assert!(active.decided(STRETCH as u64).is_some());
    assert!(!active.may_crowd_others(), "a slice that stays crowded would end all pooling without a link");
}

#[test]
fn the_pace_outlasts_the_gateway_that_measured_it() {
    let [mut first, mut second, mut third] = [true, false, true].map(|is_active| gateway(is_active, &[]));
    first.pace = 1000;
    second.read_relayed(&[PostedNotice { hung_up_for: Some(PEER_TIMEOUT), ..posted(&first) }]);
    assert!(!second.has_peers());
    tell(&second, &mut third);
    assert_eq!(third.pace, 1000);
}

#[test]
fn the_encoding_of_a_notice_changes_only_with_the_protocols_version() {
    let mut pool = gateway(true, &[[1, 0]]);
    (pool.hearing.reach, pool.hearing.vouched, pool.pace) = (vec![5, 6], 7, 8);
    assert_eq!(
        pool.relayed_notice()[..],
        [1, 0, 1, 0, 128, 225, 235, 23, 1, 0, 0, 0, 1, 1, 2, 1, 0, 0, 2, 5, 6, 7, 8, 0, 0],
        "raise `Message::VERSION` too, or gateways of two builds would run side by side and pool nothing"
    );
}

#[test]
fn a_gateway_that_is_stopping_gives_up_a_silent_one_sooner() {
    let (mut active, standby) = with_a_silent_standby();
    active.is_stopping = true;
    assert_eq!(keep_silent(&mut active, &standby, STEP..Duration::MAX), Some(PEER_TIMEOUT));
}

#[test]
fn a_long_outage_of_the_nodes_does_not_cost_samples_for_which_a_notice_has_no_room() {
    let patchy = [[1, 0], [0, 1]].repeat(MAX_HOLDINGS_BYTES / OVERHEAD_BYTES / 2);
    let (mut active, mut standby) = (gateway(true, &patchy), gateway(false, &patchy));
    let position = active.backlog.end();
    active.receive(Some(piece([0, 1])));
    standby.receive(Some(piece([1, 1])));
    standby.hearing.reach = vec![u64::MAX; 2];
    while active.now < 2 * PEER_TIMEOUT {
        tell(&standby, &mut active);
        active.advance(10 * STEP);
    }
    assert!(active.decided(position).is_none());

    active.backlog.discard_before(position);
    standby.backlog.discard_before(position);
    tell(&active, &mut standby);
    tell(&standby, &mut active);
    assert_eq!(*active.decided(position).unwrap().flags, [1, 1]);
}

#[test]
fn with_a_crowded_buffer_it_waits_only_for_most_of_a_piece() {
    let (mut active, standby) = (gateway(true, &[[1, 0], [0, 0]]), gateway(false, &[[1, 1], [1, 1]]));
    active.hearing.is_crowded = true;
    tell(&standby, &mut active);
    assert!(active.decided(0).is_some() && active.decided(STRETCH as u64).is_none());
}

#[test]
fn the_stream_does_not_end_before_another_gateways_last_samples() {
    let (mut active, standby) = (gateway(true, &[[1, 1]]), gateway(false, &[[1, 1], [0, 1], [0, 0]]));
    tell(&standby, &mut active);
    assert!(active.others_reach(STRETCH as u64) && !active.others_reach(2 * STRETCH as u64));
}

/// One exchange over a link. Returns how many samples it supplied.
fn converse(active: &mut Pool, standby: &mut Pool) -> u64 {
    standby.read_linked(active.contact.id, &active.linked_notice(standby.contact.id)).unwrap();
    active.read_linked(standby.contact.id, &standby.linked_notice(active.contact.id)).unwrap()
}

/// A pair whose standby hears both antennas, long after the controller has gone.
fn without_controller(has_link: bool) -> (Pool, Pool) {
    let (mut active, mut standby) = (gateway(true, &[]), gateway(false, &[]));
    standby.hearing.reach = vec![u64::MAX; 2];
    tell(&standby, &mut active);
    if has_link {
        converse(&mut active, &mut standby);
    }
    active.advance(10 * PEER_TIMEOUT);
    (active, standby)
}

/// How long the first piece waits, up to ten times the longest timeout.
fn wait(active: &mut Pool) -> Duration {
    let began = active.now;
    while active.decided(0).is_none() && active.now - began < 10 * PEER_TIMEOUT {
        active.advance(STEP);
    }
    active.now - began
}

#[test]
fn with_no_controller_a_link_carries_patches_and_acknowledgements() {
    let (mut active, mut standby) = without_controller(true);
    active.receive(Some(piece([1, 0])));
    standby.receive(Some(piece([0, 1])));
    assert!(active.decided(0).is_none());
    assert_eq!(converse(&mut active, &mut standby), STRETCH as u64);
    assert_eq!(active.decided(0).unwrap().samples, piece([1, 1]).samples);

    active.acknowledge(STRETCH as u64);
    converse(&mut active, &mut standby);
    assert!(standby.backlog.is_empty());
}

#[test]
fn with_no_controller_a_gateway_is_given_up_only_if_it_refuses_calls() {
    let (soon, never) = (PEER_TIMEOUT - UNKNOWN_TIMEOUT, 10 * PEER_TIMEOUT);
    for (has_link, refuses, expected) in [(true, true, soon), (true, false, never), (false, false, never)] {
        let (mut active, standby) = without_controller(has_link);
        if refuses {
            active.note_refusal(standby.contact.id);
        }
        active.receive(Some(piece([1, 0])));
        assert_eq!(wait(&mut active), expected);
    }
}

#[test]
fn a_refusal_is_forgotten_once_the_gateway_is_heard() {
    let (mut active, mut standby) = without_controller(true);
    active.note_refusal(standby.contact.id);
    converse(&mut active, &mut standby);
    active.receive(Some(piece([1, 0])));
    assert_eq!(wait(&mut active), 10 * PEER_TIMEOUT);
}

#[test]
fn a_gateway_has_time_to_get_back_to_a_controller_that_was_away() {
    // A short silence counts only if the buffer has been crowded in it.
    for (age, hung_up_for, is_crowded) in [
        (UNKNOWN_TIMEOUT, None, true),
        (PEER_TIMEOUT, None, true),
        (SILENT_PEER_TIMEOUT, None, false),
        (STEP, Some(OUTAGE), false),
    ] {
        let (mut active, standby) = without_controller(false);
        active.receive(Some(piece([1, 0])));
        let returned_at = active.now;
        while active.decided(0).is_none() {
            active.read_relayed(&[PostedNotice { age, hung_up_for, ..posted(&standby) }]);
            active.hearing.is_crowded = is_crowded;
            active.advance(STEP);
            active.hearing.is_crowded = false;
        }
        assert_eq!(active.now - returned_at, RETURN_TIMEOUT + STEP);
    }
}

#[test]
fn patches_go_through_the_controller_only_once_the_link_is_cut() {
    let (mut active, mut standby) = (gateway(true, &[]), gateway(false, &[]));
    converse(&mut active, &mut standby);
    active.receive(Some(piece([1, 0])));
    standby.receive(Some(piece([1, 1])));
    for (silence, supplied) in [(STEP, 0), (LINK_TIMEOUT, STRETCH as u64)] {
        active.advance(silence);
        tell(&active, &mut standby);
        assert_eq!(tell(&standby, &mut active), supplied);
    }
    assert!(active.is_only_relayed(standby.contact.id));
}

#[test]
fn what_the_controller_last_heard_of_a_gateway_does_not_overrule_its_link() {
    let (mut active, mut standby) = (gateway(true, &[[1, 0]]), gateway(false, &[]));
    let old = PostedNotice { age: PEER_TIMEOUT, hung_up_for: Some(PEER_TIMEOUT), ..posted(&standby) };
    standby.advance(STEP);
    standby.hearing.reach = vec![u64::MAX; 2];
    converse(&mut active, &mut standby);
    active.advance(NEWS_TIMEOUT);
    active.read_relayed(&[old]);
    assert!(active.decided(0).is_none());
}

#[test]
fn a_crowded_buffer_waits_for_a_link_and_one_about_to_overflow_does_so_briefly() {
    for (is_brimful, expected) in [(false, LINK_TIMEOUT), (true, BRIMFUL_TIMEOUT)] {
        let (mut active, mut standby) = without_controller(true);
        converse(&mut active, &mut standby);
        active.hearing = Hearing { is_crowded: true, is_brimful, ..Hearing::default() };
        active.receive(Some(piece([1, 0])));
        assert_eq!(wait(&mut active), expected);
    }
}

#[test]
fn a_notice_that_is_larger_than_any_real_one_is_not_kept() {
    let is_kept = |enlarge: fn(&mut Body)| {
        let mut body = Body::parse(&gateway(false, &[[1, 1]]).relayed_notice(), 2).unwrap();
        enlarge(&mut body);
        gateway(true, &[]).read_linked(0, &postcard::to_stdvec(&body).unwrap()).is_some()
    };
    fn runs(count: usize) -> Holdings {
        Holdings::new(0, [&[0, 1][..], &[1, 0]].into_iter().cycle(), count)
    }
    assert!(is_kept(|body| (body.holdings, body.linked) = (runs(max_runs(2)), vec![0; MAX_PEERS])));
    assert!(!is_kept(|body| body.holdings = runs(100_000)));
    assert!(!is_kept(|body| body.linked = vec![0; 100_000]));
    assert!(!is_kept(|body| body.contact.address = "a".repeat(100_000)));
}
