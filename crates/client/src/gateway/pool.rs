//! What the gateways of one slice have heard between them. There is no I/O and no clock here.
//!
//! Each posts a *notice* at the controller several times a second, which says what it holds. The active gateway sends
//! no zeros where another holds samples, or may be about to. It waits instead, and that other then either adds the
//! samples to its next notice as patches, or takes over if there are too many for that.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::{Hearing, Settings, Settled};
use retune_protocol::request::PostedNotice;
use serde::{Deserialize, Serialize};

use super::backlog::{Backlog, Patch};
use super::holdings::Holdings;
use super::standby::SILENCE_TIMEOUT;

/// A notice has room for so much of each, with the most that one run or patch takes besides its flags or samples.
const MAX_HOLDINGS_BYTES: usize = 48 << 10;
const MAX_PATCH_BYTES: usize = 128 << 10;
const OVERHEAD_BYTES: usize = 16;
/// Output waits this long for samples that a silent gateway is known to hold. It may only be paused.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// It waits this long for those that a silent gateway may have heard since its last notice.
const UNKNOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// It waits this long for the next notice of one that heard nothing of those antennas, in case that has changed.
const NEWS_TIMEOUT: Duration = Duration::from_millis(500);
/// A gateway that has only lost its connection is back within this time. One that is not has exited.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Pool {
    pub backlog: Backlog,
    /// Whether this gateway holds the sources, or is taking them over.
    pub is_active: bool,
    pub hearing: Hearing,
    /// When the listener was found to have stopped, with all that it had settled in the backlog.
    ended_at: Option<Duration>,
    now: Duration,
    /// When the controller last passed on the others' notices.
    read_at: Duration,
    peers: BTreeMap<u64, Peer>,
    settings: Settings,
}

/// The body of a notice.
#[derive(Serialize, Deserialize)]
struct Body {
    is_active: bool,
    holdings: Holdings,
    /// Whether it can tell of no more before the cluster has acknowledged some of those.
    is_full: bool,
    /// As in [`Hearing`].
    reach: Vec<u64>,
    patches: Vec<Patch>,
}

struct Peer {
    body: Body,
    /// How old its notice was when we last got it, and when that was.
    silence: Duration,
    received_at: Duration,
    /// When it was last full. Until then it was the cluster that held it up.
    full_at: Duration,
}

/// How a standby compares with the active gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Comparison {
    /// It has more samples that the other lacks than can go as patches.
    pub is_far_ahead: bool,
    /// It hears digitisers, and the other hears none.
    pub hears_alone: bool,
}

impl Peer {
    fn age(&self, now: Duration) -> Duration {
        self.silence + (now - self.received_at)
    }
}

impl Pool {
    pub fn new(first: u64, settings: &Settings, max_bytes: usize) -> Pool {
        Pool {
            backlog: Backlog::new(first, settings, max_bytes),
            is_active: false,
            hearing: Hearing::default(),
            ended_at: None,
            now: Duration::ZERO,
            read_at: Duration::ZERO,
            peers: BTreeMap::new(),
            settings: settings.clone(),
        }
    }

    /// Time soon stands still while the controller is away, since no gateway can be heard then.
    pub fn advance(&mut self, step: Duration) {
        self.now = (self.now + step).min(self.read_at + UNKNOWN_TIMEOUT);
        self.peers.retain(|_, peer| peer.age(self.now) < PEER_TIMEOUT);
    }

    /// Takes the listener's next piece, or `None` after its last.
    pub fn receive(&mut self, piece: Option<Settled>) {
        match piece {
            Some(piece) => self.backlog.push(self.now, piece),
            None => self.ended_at = Some(self.now),
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended_at.is_some()
    }

    pub fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    /// Whether patches are on their way, from us or to us.
    pub fn is_patching(&self) -> bool {
        match self.active_peer() {
            Some(active) => self.holdings().surplus(&active.holdings).next().is_some(),
            None => self.live_peers().any(|peer| !peer.patches.is_empty()),
        }
    }

    pub fn notice_body(&self) -> Bytes {
        let holdings = self.holdings();
        let patches = self.active_peer().map_or(Vec::new(), |active| {
            let wanted = holdings.surplus(&active.holdings).take(self.max_patches());
            wanted.filter_map(|(stretch, antenna)| self.backlog.copy(stretch, antenna)).collect()
        });
        let is_full = !self.backlog.has_room() || holdings.end() < self.backlog.end() / self.settings.stretch;
        let body =
            Body { is_active: self.is_active, holdings, is_full, reach: self.reach().collect(), patches };
        postcard::to_stdvec(&body).expect("it is plain data").into()
    }

    /// Returns how many samples they supplied. A gateway that is not among them is remembered all the same, since
    /// the leader may be new.
    pub fn read(&mut self, notices: &[PostedNotice]) -> u64 {
        let (antennas, mut supplied) = (self.settings.antennas.len(), 0);
        self.read_at = self.now;
        for notice in notices {
            let is_there =
                notice.age < PEER_TIMEOUT && notice.hung_up_for.is_none_or(|it| it < RECONNECT_TIMEOUT);
            let body = postcard::from_bytes::<Body>(&notice.body).ok();
            let fits = |body: &Body| body.reach.len() == antennas && body.holdings.is_well_formed(antennas);
            let Some(body) = body.filter(|body| is_there && fits(body)) else {
                self.peers.remove(&notice.author);
                continue;
            };
            if self.is_active {
                supplied += self.backlog.apply(&body.patches);
            }
            let before = self.peers.get(&notice.author).map_or(Duration::ZERO, |peer| peer.full_at);
            let full_at = if body.is_full { self.now } else { before };
            self.peers
                .insert(notice.author, Peer { body, silence: notice.age, received_at: self.now, full_at });
        }
        supplied
    }

    /// The rest of the piece that has `position`, once no other gateway can add to it.
    pub fn decided(&self, position: u64) -> Option<Settled> {
        let (piece, received_at) = self.backlog.get(position)?;
        let rows = piece.flags.chunks(self.settings.antennas.len());
        let holdings = || Holdings::new(position / self.settings.stretch, rows, usize::MAX);
        let is_final = self.peers.is_empty()
            || !piece.flags.contains(&0)
            || !self.is_worth_waiting(&holdings(), received_at, piece.flags.len() as u64);
        is_final.then_some(piece)
    }

    /// Whether another gateway has samples from `position` on, or may soon have.
    pub fn others_reach(&self, position: u64) -> bool {
        let nothing = Holdings::nothing_from(position / self.settings.stretch, self.settings.antennas.len());
        let since = self.ended_at.unwrap_or(self.now);
        self.peers.values().any(|peer| self.can_add(peer, &nothing, since))
    }

    pub fn compare(&self) -> Comparison {
        self.active_peer().map_or(Comparison::default(), |active| Comparison {
            is_far_ahead: self.holdings().lead(&active.holdings) > self.max_patches() as u64,
            hears_alone: self.reach().any(|it| it == u64::MAX) && !active.reach.contains(&u64::MAX),
        })
    }

    fn is_worth_waiting(&self, piece: &Holdings, received_at: Duration, flag_count: u64) -> bool {
        if self.hearing.is_crowded || self.max_patches() == 0 {
            // Patches would come too slowly, and a buffer that overflows loses every antenna.
            return self.live_peers().any(|peer| 2 * peer.holdings.lead(piece) > flag_count);
        }
        self.peers.values().any(|peer| {
            let is_outdated = (self.now - received_at..NEWS_TIMEOUT).contains(&peer.age(self.now));
            let unsettled = peer.body.holdings.end()..u64::MAX;
            self.can_add(peer, piece, received_at) || (is_outdated && piece.lacks(|_| unsettled.clone()))
        })
    }

    /// Whether `peer` holds what `ours` lack, or has yet to settle it. We have waited for that `since` then.
    fn can_add(&self, peer: &Peer, ours: &Holdings, since: Duration) -> bool {
        let Body { holdings, reach, .. } = &peer.body;
        let may_settle = peer.silence < UNKNOWN_TIMEOUT && self.now - since.max(peer.full_at) < PEER_TIMEOUT;
        holdings.surplus(ours).next().is_some()
            || (may_settle && ours.lacks(|antenna| holdings.end()..reach[antenna] / self.settings.stretch))
    }

    fn live_peers(&self) -> impl Iterator<Item = &Body> {
        self.peers.values().filter(|peer| peer.age(self.now) < UNKNOWN_TIMEOUT).map(|peer| &peer.body)
    }

    fn active_peer(&self) -> Option<&Body> {
        // One that was deposed while it was paused still says that it is active.
        let active = self.peers.values().filter(|peer| peer.body.is_active && !self.is_active);
        let newest = active.min_by_key(|peer| peer.age(self.now));
        newest.filter(|peer| peer.silence < SILENCE_TIMEOUT).map(|peer| &peer.body)
    }

    fn reach(&self) -> impl Iterator<Item = u64> {
        let end = if self.has_ended() { self.backlog.end() } else { u64::MAX };
        (0..self.settings.antennas.len())
            .map(move |antenna| self.hearing.reach.get(antenna).map_or(0, |&it| it.min(end)))
    }

    fn holdings(&self) -> Holdings {
        self.backlog.holdings((MAX_HOLDINGS_BYTES / (self.settings.antennas.len() + OVERHEAD_BYTES)).max(1))
    }

    fn max_patches(&self) -> usize {
        MAX_PATCH_BYTES / (self.settings.stretch as usize * self.settings.sample_bytes + OVERHEAD_BYTES)
    }
}

#[cfg(test)]
mod tests {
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
        let mut pool = Pool { is_active, ..Pool::new(0, &settings, usize::MAX) };
        rows.iter().for_each(|&row| pool.receive(Some(piece(row))));
        pool.advance(STEP);
        pool
    }

    fn piece(row: [u8; 2]) -> Settled {
        let samples = (0..4 * STRETCH).map(|byte| row[byte / 2 % 2] * (1 + byte % 251) as u8);
        Settled { samples: samples.collect(), flags: row.to_vec().into() }
    }

    fn posted(from: &Pool) -> PostedNotice {
        PostedNotice { author: 1, age: Duration::ZERO, hung_up_for: None, body: from.notice_body() }
    }

    fn tell(from: &Pool, to: &mut Pool) -> u64 {
        to.read(&[posted(from)])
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
            active.read(&[PostedNotice { age: UNKNOWN_TIMEOUT, ..posted(&standby) }]);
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
            active.read(&[]);
            active.advance(STEP);
            silence += STEP;
        }
        assert_eq!(silence, PEER_TIMEOUT);

        tell(&standby, &mut active);
        active.read(&[PostedNotice { hung_up_for: Some(RECONNECT_TIMEOUT), ..posted(&standby) }]);
        assert!(active.decided(0).is_some());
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
}
