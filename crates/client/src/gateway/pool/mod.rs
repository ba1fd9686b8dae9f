//! What the gateways of one slice have heard between them. There is no I/O and no clock here.
//!
//! Each tells the others what it holds, in a *notice*, many times a second. The active gateway sends no zeros where
//! another holds samples, or may be about to. It waits instead, and that other then either adds the samples to its
//! next notice as patches, or takes over if there are too many for that.
//!
//! Notices go two ways, so that either may fail: over a direct link, and through the controller, which is how gateways
//! find each other. Patches take the link if it works. A notice is state and not an event, so the newest is all that counts.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::{Hearing, Settings, Settled};
use retune_protocol::request::PostedNotice;

use super::backlog::Backlog;
use super::holdings::Holdings;
use super::notice::{Body, Contact};
use super::room::Room;
use super::standby::SILENCE_TIMEOUT;

/// A notice has room for so much of each, with the most that one run or patch takes besides its flags or samples.
const MAX_HOLDINGS_BYTES: usize = 48 << 10;
const MAX_RELAYED_PATCH_BYTES: usize = 128 << 10;
const MAX_LINKED_PATCH_BYTES: usize = 2 << 20;
const OVERHEAD_BYTES: usize = 16;
/// Further gateways of a slice are ignored.
pub(super) const MAX_PEERS: usize = 32;
/// Output waits this long for samples that a silent gateway holds or may have heard, if the buffer has room. It may
/// only be paused or cut off, and its samples cannot be replaced. The limit is for a machine that is dead for good.
pub(super) const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(60);
/// It waits this long for a gateway that refuses calls, or that speaks but does not settle what it hears.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway whose last notice is this old is silent, and what it has heard since is unknown.
const UNKNOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// It waits this long for the next notice of one that heard nothing of those antennas, in case that has changed.
const NEWS_TIMEOUT: Duration = Duration::from_millis(500);
/// It waits this long for patches over a link when the buffer is about to overflow. A whole backlog waits at once.
const BRIMFUL_TIMEOUT: Duration = Duration::from_millis(100);
/// A gateway that has only lost its connection is back within this time. One that is not has exited.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// A controller that has not answered for this long was away. Once it is back, the others have so long to reach it.
const OUTAGE: Duration = Duration::from_secs(1);
const RETURN_TIMEOUT: Duration = Duration::from_secs(5);
/// A link on which nothing has come for this long does not work.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Pool {
    pub backlog: Backlog,
    /// Whether this gateway holds the sources, or is taking them over.
    pub is_active: bool,
    /// Whether it has been told to stop.
    pub is_stopping: bool,
    pub hearing: Hearing,
    pub room: Room,
    /// As in [`Probe`](retune_protocol::request::Probe).
    pub wanted: u64,
    /// A lone digitiser takes at least so many samples a second, as this gateway or another of its slice has measured.
    pub pace: u64,
    contact: Contact,
    /// The cluster has all samples before this position.
    acknowledged: u64,
    /// When the listener was found to have stopped, with all that it had settled in the backlog.
    ended_at: Option<Duration>,
    now: Duration,
    /// When the controller last passed on the others' notices.
    relayed_at: Duration,
    /// Until then the others may still be on their way back to a controller that was away.
    lenient_until: Duration,
    /// Until then another slice counts as crowded, for want of room that our waiting keeps the cluster from freeing.
    crowding_until: Duration,
    peers: BTreeMap<u64, Peer>,
    settings: Settings,
}

struct Peer {
    /// Its newest notice, less the patches, and whether there were any.
    body: Body,
    has_patched: bool,
    /// For how long it had been silent both ways when we last had news of it.
    silence: Duration,
    /// The same by now, less the time in which its silence meant nothing.
    age: Duration,
    /// When it was last heard over a link. `None` if it has been found to be alive without one since.
    linked_at: Option<Duration>,
    /// Whether nothing listens any more where it used to take our calls.
    is_refusing: bool,
    /// Whether a buffer has been crowded during its present silence. To go on waiting would leave it no slack.
    has_outlasted_buffer: bool,
    /// Until then it was held up by the cluster, was silent, or had no way to be heard.
    excused_at: Duration,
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
    fn is_linked(&self, now: Duration) -> bool {
        self.linked_at.is_some_and(|then| now - then < LINK_TIMEOUT)
    }
}

impl Pool {
    pub fn new(contact: Contact, first: u64, settings: &Settings, max_bytes: usize) -> Pool {
        Pool {
            backlog: Backlog::new(first, settings, max_bytes),
            is_active: false,
            is_stopping: false,
            hearing: Hearing::default(),
            room: Room::default(),
            wanted: 0,
            pace: 0,
            contact,
            acknowledged: 0,
            ended_at: None,
            now: Duration::ZERO,
            relayed_at: Duration::ZERO,
            lenient_until: Duration::ZERO,
            crowding_until: Duration::ZERO,
            peers: BTreeMap::new(),
            settings: settings.clone(),
        }
    }

    /// The most that a notice over a link can take.
    pub fn max_notice_bytes(settings: &Settings) -> usize {
        2 * MAX_LINKED_PATCH_BYTES + patch_bytes(settings)
    }

    /// While the controller is away, silence may mean no more than that a link is cut. It then counts only against a
    /// gateway that refuses our calls, and only while output waits.
    pub fn advance(&mut self, step: Duration) {
        let with_controller = step.min((self.relayed_at + UNKNOWN_TIMEOUT).saturating_sub(self.now));
        self.now += step;
        let is_held_up = with_controller < step && self.is_held_up();
        let is_crowded = self.is_crowded();
        for peer in self.peers.values_mut() {
            let counted = if is_held_up && peer.is_refusing { step } else { with_controller };
            peer.age += counted;
            peer.has_outlasted_buffer |= peer.silence >= UNKNOWN_TIMEOUT && is_crowded;
            if counted < step || peer.age >= UNKNOWN_TIMEOUT {
                peer.excused_at = self.now;
            }
        }
        let patience = self.patience();
        self.peers.retain(|_, peer| peer.age < if peer.is_refusing { PEER_TIMEOUT } else { patience });
    }

    /// How long another gateway may be silent. One that is stopping listens no more, so all that is sent while it waits
    /// may be lost. And if it is killed for being slow, so is all that it holds.
    fn patience(&self) -> Duration {
        if self.is_stopping { PEER_TIMEOUT } else { SILENT_PEER_TIMEOUT }
    }

    /// Whether the readers have waited so long for another gateway that other slices may run out of room.
    pub fn may_crowd_others(&self) -> bool {
        let is_old = |(_, received_at)| self.now - received_at >= NEWS_TIMEOUT;
        let floor = self.backlog.floor();
        self.wanted >= floor && self.backlog.get(floor).is_some_and(is_old) && self.is_held_up()
    }

    /// Takes the notices of another slice, of so many antennas.
    pub fn read_other_slice(&mut self, notices: &[PostedNotice], antennas: usize) {
        let fresh = notices.iter().filter(|notice| notice.age < UNKNOWN_TIMEOUT);
        if fresh.filter_map(|it| Body::parse(&it.body, antennas)).any(|it| it.is_active && it.needs_room) {
            self.crowding_until = self.now + UNKNOWN_TIMEOUT;
        }
    }

    fn is_crowded(&self) -> bool {
        self.hearing.is_crowded || self.now < self.crowding_until
    }

    /// A call to that gateway was refused, at an address at which it has answered before.
    pub fn note_refusal(&mut self, id: u64) {
        self.peers.entry(id).and_modify(|peer| peer.is_refusing = true);
    }

    /// Takes the listener's next piece, or `None` after its last.
    pub fn receive(&mut self, piece: Option<Settled>) {
        match piece {
            Some(piece) => self.backlog.push(self.now, piece),
            None => self.ended_at = Some(self.now),
        }
    }

    /// The cluster has all samples before `position`.
    pub fn acknowledge(&mut self, position: u64) {
        self.acknowledged = self.acknowledged.max(position);
        self.backlog.discard_before(position);
    }

    pub fn has_ended(&self) -> bool {
        self.ended_at.is_some()
    }

    pub fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    /// Whether another gateway heard any digitiser, when we last had news of it.
    pub fn others_hear(&self) -> bool {
        self.peers.values().any(|peer| peer.body.reach.contains(&u64::MAX))
    }

    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.peers.values().map(|peer| &peer.body.contact)
    }

    /// Whether that gateway is heard through the controller, and not over a link.
    pub fn is_only_relayed(&self, id: u64) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.linked_at.is_none() && peer.age < NEWS_TIMEOUT)
    }

    /// Whether patches are on their way, from us to that gateway or back.
    pub fn is_patching_with(&self, id: u64) -> bool {
        self.peers.get(&id).filter(|peer| peer.age < UNKNOWN_TIMEOUT).is_some_and(|peer| {
            peer.has_patched
                || (peer.body.is_active && self.holdings().surplus(&peer.body.holdings).next().is_some())
        })
    }

    /// Whether any are on their way through the controller.
    pub fn is_relaying_patches(&self) -> bool {
        self.peers.iter().any(|(&id, peer)| !self.reaches_by_link(peer) && self.is_patching_with(id))
    }

    /// The notice to post at the controller.
    pub fn relayed_notice(&self) -> Bytes {
        self.notice(self.active_peer().filter(|peer| !self.reaches_by_link(peer)), self.max_relayed_patches())
    }

    /// The notice to send over the link to that gateway.
    pub fn linked_notice(&self, to: u64) -> Bytes {
        // We may be active too, as when a takeover waits for the controller.
        self.notice(self.peers.get(&to).filter(|peer| peer.body.is_active), self.max_linked_patches())
    }

    /// Takes what the controller has passed on, and returns how many samples that supplied. A gateway that is not
    /// among them is remembered all the same, since the leader may be new.
    pub fn read_relayed(&mut self, notices: &[PostedNotice]) -> u64 {
        let (now, mut supplied) = (self.now, 0);
        if now - std::mem::replace(&mut self.relayed_at, now) >= OUTAGE {
            self.lenient_until = now + RETURN_TIMEOUT;
        }
        for notice in notices {
            let Some(body) = Body::parse(&notice.body, self.settings.antennas.len()) else { continue };
            let id = body.contact.id;
            // Even if it has exited, since we may never hear the digitiser ourselves.
            self.pace = self.pace.max(body.pace);
            let is_stale = notice.age >= UNKNOWN_TIMEOUT || notice.hung_up_for.is_some();
            if is_stale && now < self.lenient_until && self.peers.contains_key(&id) {
                continue;
            }
            let link_silence = self.peers.get(&id).and_then(|peer| peer.linked_at).map(|then| now - then);
            let silence = notice.age.min(link_silence.unwrap_or(Duration::MAX));
            // One that was heard over a link after it hung up has lost only the controller.
            let has_exited = notice.hung_up_for.is_some_and(|it| {
                it >= RECONNECT_TIMEOUT
                    && link_silence.is_none_or(|silence| silence + RECONNECT_TIMEOUT / 2 >= it)
            });
            if has_exited || silence >= self.patience() {
                self.peers.remove(&id);
                continue;
            }
            supplied += self.read(body, silence);
            if let Some(peer) = self.peers.get_mut(&id) {
                peer.linked_at.take_if(|then| now - *then >= notice.age + LINK_TIMEOUT);
            }
        }
        supplied
    }

    /// Takes a notice that gateway `from` has sent over a link. `None` if it is none, or else the samples supplied.
    pub fn read_linked(&mut self, from: u64, notice: &[u8]) -> Option<u64> {
        let body =
            Body::parse(notice, self.settings.antennas.len()).filter(|body| body.contact.id == from)?;
        let supplied = self.read(body, Duration::ZERO);
        self.peers.get_mut(&from)?.linked_at = Some(self.now);
        Some(supplied)
    }

    /// The rest of the piece that has `position`, once no other gateway can add to it.
    pub fn decided(&self, position: u64) -> Option<Settled> {
        let (piece, received_at) = self.backlog.get(position)?;
        let rows = piece.flags.chunks(self.settings.antennas.len());
        let is_final = self.peers.is_empty() || !piece.flags.contains(&0) || {
            let holdings = Holdings::new(position / self.settings.stretch, rows, usize::MAX);
            let flag_count = piece.flags.len() as u64;
            !self.peers.values().any(|peer| self.is_worth_waiting(peer, &holdings, received_at, flag_count))
        };
        is_final.then_some(piece)
    }

    /// Whether another gateway has samples from `position` on, or may soon have.
    pub fn others_reach(&self, position: u64) -> bool {
        let nothing = Holdings::nothing_from(position / self.settings.stretch, self.settings.antennas.len());
        let since = self.ended_at.unwrap_or(self.now);
        self.peers.values().any(|peer| self.can_add(peer, &nothing, since))
    }

    pub fn compare(&self) -> Comparison {
        self.active_peer().map_or(Comparison::default(), |peer| {
            let max_patches = if self.reaches_by_link(peer) {
                self.max_linked_patches()
            } else {
                self.max_relayed_patches()
            };
            Comparison {
                is_far_ahead: self.holdings().lead(&peer.body.holdings) > max_patches as u64,
                hears_alone: self.reach().any(|it| it == u64::MAX) && !peer.body.reach.contains(&u64::MAX),
            }
        })
    }

    /// It has patches for what `recipient` lacks.
    fn notice(&self, recipient: Option<&Peer>, max_patches: usize) -> Bytes {
        let holdings = self.holdings();
        let patches = recipient.map_or(Vec::new(), |peer| {
            let wanted = holdings.surplus(&peer.body.holdings).take(max_patches);
            wanted.filter_map(|(stretch, antenna)| self.backlog.copy(stretch, antenna)).collect()
        });
        let body = Body {
            contact: self.contact.clone(),
            written_at: self.now,
            is_active: self.is_active,
            acknowledged: self.acknowledged,
            linked: self
                .peers
                .iter()
                .filter(|(_, peer)| peer.is_linked(self.now))
                .map(|(&id, _)| id)
                .collect(),
            is_full: !self.backlog.has_room() || holdings.end() < self.backlog.end() / self.settings.stretch,
            holdings,
            reach: self.reach().collect(),
            vouched: self.hearing.vouched,
            pace: self.pace,
            needs_room: self.hearing.is_crowded && self.room.is_lacking(),
            patches,
        };
        postcard::to_stdvec(&body).expect("it is plain data").into()
    }

    /// Returns how many samples it supplied.
    fn read(&mut self, mut body: Body, silence: Duration) -> u64 {
        let (id, patches) = (body.contact.id, std::mem::take(&mut body.patches));
        let supplied = if self.is_active { self.backlog.apply(&patches) } else { 0 };
        self.acknowledge(body.acknowledged);
        let has_patched = !patches.is_empty();
        let mut peer = match self.peers.remove(&id) {
            Some(known) if known.body.written_at > body.written_at => known,
            Some(known) => Peer { body, has_patched, ..known },
            None if self.peers.len() >= MAX_PEERS => return supplied,
            None => Peer {
                body,
                has_patched,
                silence,
                age: silence,
                linked_at: None,
                is_refusing: false,
                has_outlasted_buffer: false,
                excused_at: Duration::ZERO,
            },
        };
        peer.is_refusing &= silence >= NEWS_TIMEOUT;
        peer.has_outlasted_buffer &= silence >= UNKNOWN_TIMEOUT;
        (peer.silence, peer.age) = (silence, silence);
        if peer.body.is_full || silence >= UNKNOWN_TIMEOUT {
            peer.excused_at = self.now;
        }
        self.peers.insert(id, peer);
        supplied
    }

    /// Whether the cluster has all that we have sent, and the next piece waits for another gateway.
    fn is_held_up(&self) -> bool {
        self.is_active && !self.backlog.is_empty() && self.decided(self.backlog.floor()).is_none()
    }

    fn is_worth_waiting(
        &self,
        peer: &Peer,
        piece: &Holdings,
        received_at: Duration,
        flag_count: u64,
    ) -> bool {
        let waited = self.now - received_at;
        let has_time = if peer.is_linked(self.now) {
            !self.hearing.is_brimful || waited < BRIMFUL_TIMEOUT
        } else {
            !self.is_crowded() && self.max_relayed_patches() > 0
        };
        if !has_time {
            // Patches would come too slowly, and a buffer that overflows loses every antenna.
            return peer.age < UNKNOWN_TIMEOUT && 2 * peer.body.holdings.lead(piece) > flag_count;
        }
        let is_outdated = (waited..NEWS_TIMEOUT).contains(&peer.age);
        let unsettled = peer.body.holdings.end()..u64::MAX;
        self.can_add(peer, piece, received_at) || (is_outdated && piece.lacks(|_| unsettled.clone()))
    }

    /// Whether `peer` holds what `ours` lack, or has yet to settle it. We have waited for that `since` then.
    fn can_add(&self, peer: &Peer, ours: &Holdings, since: Duration) -> bool {
        let Body { holdings, reach, .. } = &peer.body;
        let may_settle = !peer.has_outlasted_buffer && self.now - since.max(peer.excused_at) < PEER_TIMEOUT;
        let may_supply = !peer.has_outlasted_buffer || peer.age < PEER_TIMEOUT;
        (may_supply && holdings.surplus(ours).next().is_some())
            || (may_settle && ours.lacks(|antenna| holdings.end()..reach[antenna] / self.settings.stretch))
    }

    fn reaches_by_link(&self, peer: &Peer) -> bool {
        peer.body.linked.contains(&self.contact.id)
    }

    fn active_peer(&self) -> Option<&Peer> {
        // One that was deposed while it was paused still says that it is active.
        let active = self.peers.values().filter(|peer| peer.body.is_active && !self.is_active);
        active.min_by_key(|peer| peer.age).filter(|peer| peer.silence < SILENCE_TIMEOUT)
    }

    fn reach(&self) -> impl Iterator<Item = u64> {
        let end = if self.has_ended() { self.backlog.end() } else { u64::MAX };
        (0..self.settings.antennas.len())
            .map(move |antenna| self.hearing.reach.get(antenna).map_or(0, |&it| it.min(end)))
    }

    fn holdings(&self) -> Holdings {
        self.backlog.holdings(max_runs(self.settings.antennas.len()))
    }

    fn max_relayed_patches(&self) -> usize {
        MAX_RELAYED_PATCH_BYTES / patch_bytes(&self.settings)
    }

    fn max_linked_patches(&self) -> usize {
        (MAX_LINKED_PATCH_BYTES / patch_bytes(&self.settings)).max(1)
    }
}

/// Of the holdings in one notice.
pub(super) fn max_runs(antennas: usize) -> usize {
    (MAX_HOLDINGS_BYTES / (antennas + OVERHEAD_BYTES)).max(1)
}

fn patch_bytes(settings: &Settings) -> usize {
    settings.stretch as usize * settings.sample_bytes + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests;
