//! How far the digitisers have got, which is what says when to stop waiting for a heap.
//!
//! It is what most of them agree on, two heaps running. Were it simply the latest timestamp, one stray heap
//! from the future would turn all the samples up to there into zeros.
//!
//! While only a few are heard, the clock goes on at their pace, but does not jump with them. So a digitiser whose
//! own clock is ahead cannot make the others late, even if it starts before them or outlasts a break in their packets.

use std::collections::VecDeque;
use std::time::Duration;

const READ_EVERY: Duration = Duration::from_millis(1);
/// A digitiser that skips up to this many heaps has only lost them on the way.
const MAX_SKIPPED_HEAPS: u64 = 16;
/// A jump that nobody contradicts is believed in the end, since the other digitisers may be dead. That takes so many
/// waits if several have made it, and this long if only one has.
const WAITS_FOR_QUORUM: u32 = 5;
pub(super) const LONE_JUMP_TIMEOUT: Duration = Duration::from_secs(60);
/// A right clock can lead a quorum by one wait for which another's packets trail, and one for which that other counts
/// after its death. The third makes up for a pace that is measured too low.
const WAITS_OF_LEAD: u32 = 3;

pub(super) struct Clock {
    wait: Duration,
    senders: Vec<Option<Sender>>,
    /// When it rose, and to where, for as long as `wait`.
    readings: VecDeque<(Duration, u64)>,
    read_at: Option<Duration>,
    pub heard_at: Option<Duration>,
    pub position: u64,
    /// The furthest that a quorum has agreed on.
    pub agreed: u64,
    overdue: u64,
    /// How far the only digitiser has jumped. Its own gateway has no choice but to follow it, and others should not.
    /// Nothing is known of how it got to where the gateway started, so that counts as a jump too.
    jumped: u64,
    /// The most that it has skipped short of a jump, which may be an error of its clock too. Lost heaps look the same,
    /// so skips are not added up, or a lossy network would make output trail ever further.
    skipped: u64,
}

#[derive(Clone, Copy, Default)]
struct Sender {
    heard_at: Duration,
    /// Where its last two heaps ended.
    ends: [u64; 2],
    /// How far it was ahead of the last quorum. This is never believed.
    error: u64,
    /// The part of that which it gained, without a jump, while the quorum stood still.
    gain: u64,
    /// How far it has jumped ahead since then, and when.
    jump: u64,
    jumped_at: Duration,
    /// For how long nobody was heard just before its last heap, and just before the jumps that make up `jump`.
    silence: Duration,
    silence_before_jump: Duration,
    /// The samples of those heaps that followed on the one before, and the time that they took. So breaks are left out.
    sent: u64,
    timed: Duration,
}

impl Sender {
    fn position(&self) -> u64 {
        self.ends[0].min(self.ends[1])
    }

    /// Its position, less what is not believed.
    fn vote(&self) -> u64 {
        self.position().saturating_sub(self.error + self.jump)
    }

    /// In samples a second. It is the least that it can have had, if no heap was held up for over `wait`.
    fn pace(&self, wait: Duration) -> f64 {
        self.sent as f64 / (self.timed + wait).as_secs_f64()
    }

    /// Whether a right clock would have gone as far as its jump, in the silences before and after.
    fn is_overtaken(&self, now: Duration, pace: f64) -> bool {
        let silence = self.silence_before_jump + now.saturating_sub(self.heard_at);
        pace * silence.as_secs_f64() >= self.jump as f64
    }

    /// The part of `error` that a right clock can have.
    fn fair_lead(&self, wait: Duration) -> u64 {
        let is_small = self.error as f64 <= self.pace(wait) * (wait * WAITS_OF_LEAD).as_secs_f64();
        if is_small { self.error } else { self.gain.min(self.error) }
    }

    /// Disbelieves less, as far as `position` has been shown to be true.
    fn concede(&mut self, position: u64) {
        let lead = self.position().saturating_sub(position);
        self.error = self.error.min(lead);
        if lead - self.error < self.jump {
            (self.jump, self.silence_before_jump) = (lead - self.error, Duration::ZERO);
        }
    }
}

impl Clock {
    pub fn new(senders: usize, wait: Duration, position: u64) -> Clock {
        Clock {
            wait,
            senders: vec![None; senders],
            readings: VecDeque::new(),
            read_at: None,
            heard_at: None,
            position,
            agreed: 0,
            overdue: position,
            jumped: if senders == 1 { position } else { 0 },
            skipped: 0,
        }
    }

    /// `sender` has sent a heap of `length` samples, which ends at `end`.
    pub fn hear(&mut self, now: Duration, sender: usize, end: u64, length: u64) {
        let is_alone = self.senders.len() == 1;
        let sender = self.senders[sender].get_or_insert_default();
        if end == sender.ends[1] {
            return;
        }
        if sender.ends[1] > 0 && end == sender.ends[1] + length {
            sender.sent += length;
            sender.timed += now.saturating_sub(sender.heard_at);
        }
        // A jump shows only at the second heap after a silence.
        let silence = now.saturating_sub(self.heard_at.unwrap_or(now));
        let silence_before = std::mem::replace(&mut sender.silence, silence);
        let before = sender.position();
        (sender.heard_at, sender.ends, self.heard_at) = (now, [sender.ends[1], end], Some(now));
        let skipped = sender.position().saturating_sub(before.max(self.position) + length);
        if skipped > if before == 0 { 0 } else { MAX_SKIPPED_HEAPS * length } {
            let earlier = if sender.jump > 0 { sender.silence_before_jump } else { Duration::ZERO };
            sender.silence_before_jump = earlier + silence_before;
            (sender.jump, sender.jumped_at) = (sender.jump + skipped, now);
            self.jumped += if is_alone { skipped } else { 0 };
        } else if is_alone {
            self.skipped = self.skipped.max(skipped);
        }
        sender.concede(self.position);
    }

    /// By how much the only digitiser's clock may be ahead.
    pub fn doubt(&self) -> u64 {
        self.jumped + self.skipped
    }

    pub fn limit_doubt(&mut self, most: u64) {
        self.jumped = self.jumped.min(most);
        self.skipped = self.skipped.min(most - self.jumped);
    }

    /// Brings `position` and `agreed` up to date.
    pub fn advance(&mut self, now: Duration) {
        let is_due = self.read_at.is_none_or(|then| now.saturating_sub(then) >= READ_EVERY);
        if let Some(heard_at) = self.heard_at.filter(|&heard_at| is_due && Some(heard_at) >= self.read_at) {
            self.read_at = Some(now);
            self.read(heard_at);
        }
        // The greatest time asks for all that is settled, and is no time that has passed.
        if now < Duration::MAX {
            self.believe_overtaken_jumps(now);
        }
        while let Some((_, position)) =
            self.readings.pop_front_if(|(then, _)| now.saturating_sub(*then) >= self.wait)
        {
            self.overdue = position;
        }
    }

    /// Heaps beyond a jump that silence has followed may be strays. They are believed when that can make nobody late.
    fn believe_overtaken_jumps(&mut self, now: Duration) {
        let wait = self.wait;
        let Some(then) = self.heard_at.filter(|&then| now.saturating_sub(then) > wait) else { return };
        let (pace, mut has_changed) = (self.pace(), false);
        for sender in self.senders.iter_mut().flatten().filter(|it| it.jump > 0 && then - it.heard_at <= wait)
        {
            if now - sender.jumped_at >= LONE_JUMP_TIMEOUT && sender.is_overtaken(now, pace) {
                (sender.jump, has_changed) = (0, true);
            }
        }
        if has_changed {
            self.read(then);
        }
    }

    /// The least pace of those that were timed for at least half as long as any, so that a burst of strays has no say.
    fn pace(&self) -> f64 {
        let senders = || self.senders.iter().flatten();
        let longest = senders().map(|sender| sender.timed).max().unwrap_or_default();
        let paces = senders().filter(|it| it.timed >= longest / 2).map(|it| it.pace(self.wait));
        paces.reduce(f64::min).unwrap_or(0.0)
    }

    /// The position, or a lone digitiser's if that is further. A jump is doubted before it is read.
    pub fn doubted_position(&self) -> u64 {
        match self.senders[..] {
            [Some(lone)] => self.position.max(lone.position()),
            _ => self.position,
        }
    }

    /// Whether a digitiser that was live when the last heap came has jumped beyond `position`, and is neither believed
    /// nor contradicted yet.
    pub fn doubts_beyond(&self, position: u64) -> bool {
        let mut live = self.heard_at.into_iter().flat_map(|then| self.live(then));
        live.any(|sender| sender.jump > 0 && sender.vote() + sender.jump > position)
    }

    /// Believes all jumps that nobody has contradicted.
    pub fn believe_jumps(&mut self) {
        self.senders.iter_mut().flatten().for_each(|sender| sender.jump = 0);
        self.heard_at.into_iter().for_each(|then| self.read(then));
    }

    /// The position that the senders had passed `wait` ago.
    pub fn overdue(&mut self, now: Duration) -> u64 {
        self.advance(now);
        self.overdue
    }

    /// How far every sender had got that was live when the last heap came. Zero, unless they were a quorum.
    pub fn reached_by_all(&self) -> u64 {
        let live = || self.heard_at.into_iter().flat_map(|then| self.live(then));
        let reached = live().map(|sender| sender.ends[0].max(sender.ends[1])).min();
        reached.filter(|_| self.is_quorum(live().count())).unwrap_or(0)
    }

    /// How far the senders had got that outlasted the others. The clock trails them, as those counted for a while more.
    pub fn reached_by_survivors(&self) -> u64 {
        let live = self.heard_at.into_iter().flat_map(|then| self.live(then));
        live.map(|sender| sender.vote() + sender.fair_lead(self.wait)).max().unwrap_or(0)
    }

    /// Half of the digitisers, but never one alone among several.
    fn is_quorum(&self, count: usize) -> bool {
        count >= self.senders.len().div_ceil(2).max(2).min(self.senders.len())
    }

    fn live(&self, now: Duration) -> impl Iterator<Item = &Sender> {
        self.senders.iter().flatten().filter(move |sender| now - sender.heard_at <= self.wait)
    }

    fn read(&mut self, now: Duration) {
        let (wait, overdue) = (self.wait, self.overdue);
        let mut positions: Vec<u64> = self.live(now).map(Sender::position).collect();
        // One that is so far behind that its heaps are of no use must not hold up the rest, unless most are with it.
        if 2 * positions.iter().filter(|&&position| position < overdue).count() <= positions.len() {
            positions.retain(|&position| position >= overdue);
        }
        let (count, is_quorum) = (positions.len(), self.is_quorum(positions.len()));
        let live = self.senders.iter_mut().flatten().filter(|sender| now - sender.heard_at <= wait);
        if is_quorum {
            let agreed = lower_median(positions);
            // A sender's first heap after a break still counts at its old position, and that outvotes nobody.
            if agreed >= self.position {
                live.for_each(|sender| {
                    let error = sender.position().saturating_sub(agreed);
                    let gain = sender.gain + error.saturating_sub(sender.error + sender.jump);
                    (sender.error, sender.jump) = (error, 0);
                    sender.gain = if agreed > self.agreed { 0 } else { gain };
                });
            }
            self.agreed = self.agreed.max(agreed);
            return self.raise(now, agreed);
        }
        let timeout = if count > 1 { wait * WAITS_FOR_QUORUM } else { LONE_JUMP_TIMEOUT };
        let votes = live.filter(|sender| count > 1 || positions.contains(&sender.position())).map(|sender| {
            if now - sender.jumped_at >= timeout {
                sender.jump = 0;
            }
            sender.vote()
        });
        let position = lower_median(votes.collect());
        self.raise(now, position);
    }

    pub fn raise(&mut self, now: Duration, position: u64) {
        if position > self.position {
            self.position = position;
            self.readings.push_back((now, position));
        }
    }
}

fn lower_median(mut values: Vec<u64>) -> u64 {
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable(middle).1
}
