//! How low each gateway's array clock may be, and whether it must be set. It goes only by what has really been heard.
//!
//! The oracle excuses a wrong packet that a gateway's clock made look right. Without this, a clock that was wrongly low or
//! unset would excuse itself. One that is too high needs no such check, since early zeros and packets go by the true time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::digitiser::*;

/// A packet of a short heap may still be a vote for so long after it has been read.
const VOTE_LIFE: Tick = 2 * WAIT;
/// A vote that is no older than this is surely live.
const FRESH: Tick = 2 * REPORT;

#[derive(Default)]
pub struct TrueClock {
    /// For each voter: when any gateway read its recent packets, and by how much each was stamped ahead of its arrival.
    leads: Vec<VecDeque<(Tick, Tick)>>,
    gateways: BTreeMap<usize, Follower>,
    leader: Leader,
}

#[derive(Default)]
struct Follower {
    /// The least lead that its clock may show. It is `None` if that may be unset.
    least: Option<Tick>,
    /// Whether it has surely seen a majority agree.
    has_seen_agreement: bool,
    /// The furthest label of each lane, and for each voter when the last packet arrived that went further.
    furthest: BTreeMap<usize, Tick>,
    voted_at: BTreeMap<usize, Tick>,
    /// When the recent ones of those packets arrived, with their voters.
    votes: VecDeque<(Tick, usize)>,
    /// Since when it has read each packet in the tick of its arrival, and when it last did.
    prompt: [Tick; 2],
    /// The leader that it has had a reply from.
    term: Option<Tick>,
}

#[derive(Default)]
struct Leader {
    term: Tick,
    voted_at: BTreeMap<usize, Tick>,
    /// The least lead that it may pass on as agreed, if it must know one.
    least: Option<Tick>,
}

/// What a report must say.
pub struct Said {
    term: Option<Tick>,
    voted_at: BTreeMap<usize, Tick>,
    least: Option<Tick>,
}

/// What a reply must say: the least lead of an agreed clock, and whether a majority agrees on that now.
pub struct Told {
    term: Tick,
    least: Option<(Tick, bool)>,
}

impl TrueClock {
    pub fn new(voters: usize) -> TrueClock {
        TrueClock { leads: vec![VecDeque::new(); voters], ..TrueClock::default() }
    }

    /// The gateway `id` reads, at `now`, a packet that arrived at `arrival`. Both are true positions.
    pub fn hear(
        &mut self,
        id: usize,
        voter: usize,
        samples: Samples,
        arrival: Tick,
        now: Tick,
        round_trip: Tick,
    ) {
        self.leads[voter].push_back((now, samples.label + 1 - arrival));
        let gateway = self.gateways.entry(id).or_default();
        let furthest = gateway.furthest.entry(samples.antenna).or_insert(-1);
        if samples.label > std::mem::replace(furthest, samples.label.max(*furthest)) {
            gateway.voted_at.insert(voter, arrival);
            gateway.votes.push_back((arrival, voter));
        }
        // A majority of late votes sets any clock back.
        let mut lows =
            Vec::from_iter((0..self.leads.len()).filter_map(|it| Some(self.range(it, now, round_trip)?[0])));
        lows.sort_unstable();
        if let Some(&low) = lows.get(self.leads.len() / 2) {
            let clocks = self.gateways.values_mut().map(|it| &mut it.least).chain([&mut self.leader.least]);
            clocks.flatten().for_each(|least| *least = low.min(*least));
        }
    }

    /// The gateway has read all that has arrived. If it has done so for a while, it has counted the votes of that time.
    pub fn count(&mut self, id: usize, now: Tick, round_trip: Tick) {
        let gateway = self.gateways.entry(id).or_default();
        gateway.prompt = [if gateway.prompt[1] + 1 >= now { gateway.prompt[0] } else { now }, now];
        let is_prompt = gateway.prompt[0] + FRESH <= now;
        while gateway.votes.pop_front_if(|it| it.0 < now - FRESH).is_some() {}
        // Each count is within an interval, so the votes must have been there for that long.
        let voters =
            BTreeSet::from_iter(gateway.votes.iter().filter(|it| it.0 <= now - REPORT).map(|it| it.1));
        let agreed = self.agreed(voters.into_iter(), now, round_trip).filter(|_| is_prompt);
        let gateway = self.gateways.get_mut(&id).expect("it has just been entered");
        gateway.least = gateway.least.max(agreed);
        gateway.has_seen_agreement |= agreed.is_some();
    }

    pub fn report(&mut self, id: usize) -> Said {
        let Follower { term, ref voted_at, least, .. } = *self.gateways.entry(id).or_default();
        Said { term, voted_at: voted_at.clone(), least }
    }

    /// The leader that began at `term` answers a report.
    pub fn answer(&mut self, term: Tick, said: Said, now: Tick, round_trip: Tick) -> Told {
        if self.leader.term != term {
            self.leader = Leader { term, ..Leader::default() };
        }
        if said.term == Some(term) {
            for (voter, then) in said.voted_at {
                let known = self.leader.voted_at.entry(voter).or_insert(then);
                *known = then.max(*known);
            }
            // Only a clock that is known exactly must be passed on.
            self.leader.least = self.leader.least.or(said.least.filter(|_| round_trip == 0));
        }
        let fresh = self.leader.voted_at.iter().filter(|it| *it.1 >= now - FRESH).map(|it| *it.0);
        let live = self.agreed(fresh, now, round_trip);
        self.leader.least = live.or(self.leader.least);
        Told { term, least: self.leader.least.map(|it| (it, live.is_some())) }
    }

    pub fn tell(&mut self, id: usize, Told { term, least }: Told, round_trip: Tick) {
        let gateway = self.gateways.entry(id).or_default();
        let is_known = gateway.term.replace(term) == Some(term);
        match least.map(|(least, is_live)| (least - 2 * round_trip, is_live)) {
            Some((least, true)) if is_known => {
                (gateway.least, gateway.has_seen_agreement) = (gateway.least.max(Some(least)), true)
            }
            // It may have been set already, by votes that are long past.
            Some(_) => gateway.least = gateway.least.or(Some(-FOR_EVER)),
            None => {}
        }
    }

    /// Whether a gateway's clock may show this `lead`, which is `None` if it is unset.
    pub fn allows(&self, id: usize, lead: Option<Tick>) -> bool {
        lead >= self.gateways.get(&id).and_then(|it| it.least).map(|least| least - 2)
    }

    /// Whether it can know that a half which runs ahead is the wrong one.
    pub fn has_seen_agreement(&self, id: usize) -> bool {
        self.gateways.get(&id).is_some_and(|it| it.has_seen_agreement)
    }

    /// The least and the greatest lead that a voter's vote may have.
    fn range(&self, voter: usize, now: Tick, round_trip: Tick) -> Option<[Tick; 2]> {
        let recent = self.leads[voter].iter().rev().take_while(|it| it.0 + VOTE_LIFE + 2 * round_trip >= now);
        recent.map(|it| [it.1; 2]).reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])])
    }

    /// A lead that a majority has surely reached, if that of these live `voters` surely agrees.
    fn agreed(&self, voters: impl Iterator<Item = usize>, now: Tick, round_trip: Tick) -> Option<Tick> {
        let mut ranges = Vec::from_iter(voters.filter_map(|it| self.range(it, now, round_trip)));
        ranges.sort_unstable_by(|a, b| b.cmp(a));
        let majority = self.leads.len() / 2 + 1;
        let near = |low: Tick| {
            ranges.iter().filter(move |it| it[0] >= low && it[1] + 2 * round_trip <= low + WAIT / 2)
        };
        ranges.iter().map(|it| it[0]).find(|&low| near(low).count() >= majority)
    }
}
