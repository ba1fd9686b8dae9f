//! The dealer's one rule: each node's weight, from the queues that have been measured at it.
//!
//! A machine has two queues. One is for its link and disk: the time that its frames take to arrive, and that by which
//! a source beside it trails the others. The other is for its cores. Only an *excess* over the other machines' counts,
//! so whatever delays every frame alike, such as a slow source or a long path, changes no weight.
//!
//! It is a proportional and integral controller. A weight falls at once with the excess of either queue. The node's
//! *trust* falls slowly while that of the first lasts, so a weak link ends up with its part and no standing queue.
//! Cores need no trust, since a node knows their time for a frame.
//!
//! Every excess is taken in units of the *loop time*, from a deal until its frame has usually arrived. An excess of
//! one halves a weight. A sharper response would oscillate, and this one is flat near zero, where most is noise.
//! So the rule needs no tuning to a network, and tends to plain turns under overload.

/// A trail counts double, since every frame waits for that source.
const TRAIL_FACTOR: f64 = 2.0;
/// Trust falls while the excess is over this part of the loop time, and rises while it is under.
const TOLERANCE: f64 = 0.25;
/// By what part trust changes in a second, for each loop time of the difference. Without news it rises by `RECOVERY`,
/// unless a moderate excess is still remembered, against which only trust spaces out the trials.
/// If the loop time is over a second, these are for each loop time, since a change shows no sooner.
const GAIN: f64 = 0.5;
const RECOVERY: f64 = 0.08;
const MIN_TRUST: f64 = 0.05;
/// No node's share keeps its cores busier than this, while others have time to spare.
const MAX_BUSY: f64 = 0.75;
/// Input must be stored in time whatever the backlog, so nodes that have none must not be sent all of it.
const MIN_CORES_FACTOR: f64 = 0.03;
/// A processor is slow below this part of the others' speed. On crowded cores none has full speed, and all need trials.
const SLOW_PROCESSOR: f64 = 0.8;
/// In rounds of turns: the most that waiting counts for against an excess that needs no trial.
const MAX_CREDIT: f64 = 1.5;
/// In seconds.
const HOPELESS_EXCESS: f64 = 1.0;

/// What has been measured of one node, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    pub transit: f64,
    /// Whether a frame is on its way to it, or has just arrived.
    pub is_news: bool,
    /// By how much a source beside it trails the others.
    pub trail: f64,
    /// The work that waits for its cores, and their time for one more frame.
    pub queued: f64,
    pub per_frame: f64,
    /// Their speed, if that is low. The node then measures it without frames.
    pub probed_speed: Option<f64>,
    /// For how long it has owed a report, and said nothing.
    pub silence: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Weight {
    trust: f64,
    /// The trust, or less if the node's cores could not keep up with that.
    share: f64,
    /// The factors for those queues that only a frame can show to have gone, and for those that are measured anyway.
    tried: f64,
    observed: Option<f64>,
    /// It would store a frame so late that a node whose disk has its share is the better choice.
    pub is_hopeless: bool,
    /// Its link or disk is so slow that it should not also hold the frame after each of its own.
    pub is_crawling: bool,
}

impl Default for Weight {
    fn default() -> Weight {
        Weight { trust: 1.0, share: 1.0, tried: 1.0, observed: None, is_hopeless: false, is_crawling: false }
    }
}

/// The stream, as of one round.
pub(super) struct Pace {
    /// Frames a second.
    pub rate: f64,
    /// Seconds from a deal until its frame sets out, and since the last weighing.
    pub lead: f64,
    pub elapsed: f64,
}

impl Weight {
    /// How near it is to having no excess, from 0 to 1.
    pub fn health(&self) -> f64 {
        self.tried * self.observed.unwrap_or(1.0)
    }

    pub fn fitness(&self) -> f64 {
        self.share * self.health()
    }

    /// Its claim to the next frame, if it has `waited` for so many. A node's turn comes at about the `total` of the shares.
    ///
    /// Waiting makes up for any low weight in the end, and that is how a node is tried again. It makes up for little of
    /// what is known without a trial, whose frame would only be late.
    pub fn claim(&self, waited: f64, total: f64) -> f64 {
        let claim = waited * self.share * self.tried;
        self.observed.map_or(claim, |factor| factor * claim.min(MAX_CREDIT * total))
    }
}

/// Brings the nodes' weights up to date. Returns the sum of their shares.
pub(super) fn weigh(nodes: &mut [(Reading, &mut Weight)], pace: Pace) -> f64 {
    let total = |nodes: &[(Reading, &mut Weight)]| nodes.iter().map(|(_, it)| it.share).sum::<f64>();
    // Nodes count by their shares, so that what is usual is what most frames meet.
    let quantile = |part: f64, of: fn(&Reading) -> f64| {
        let mut values = Vec::from_iter(nodes.iter().map(|(reading, weight)| (of(reading), weight.share)));
        values.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut left = part * total(nodes);
        let is_reached = |&(_, share): &(f64, f64)| {
            left -= share;
            left <= 0.0
        };
        values.into_iter().find(is_reached).map_or(0.0, |(value, _)| value)
    };
    let (usual_transit, usual_trail) = (quantile(0.5, |it| it.transit), quantile(0.0, |it| it.trail));
    let usual_work = quantile(0.25, |it| it.queued + it.per_frame);
    let usual_speed = -quantile(0.25, |it| -it.probed_speed.unwrap_or(1.0));
    let loop_time = pace.lead + usual_transit;
    let falloff = |excess: f64| 1.0 / (1.0 + (excess.max(0.0) / loop_time).powi(2));
    // A share of one brings a frame this often.
    let interval = total(nodes).max(1.0) / pace.rate;
    for (reading, weight) in nodes.iter_mut() {
        let (transit, trail) =
            (reading.transit - usual_transit, TRAIL_FACTOR * (reading.trail - usual_trail));
        // Noise must raise trust as readily as it lowers it, or equal nodes would drift apart.
        let error = (TOLERANCE - (transit + trail) / loop_time).clamp(-1.0, 0.5);
        let slope = if reading.is_news {
            GAIN * error
        } else {
            RECOVERY * f64::from(error > 0.0 || weight.is_hopeless)
        };
        weight.trust =
            (weight.trust * (1.0 + slope * pace.elapsed / loop_time.max(1.0))).clamp(MIN_TRUST, 1.0);
        weight.share = weight.trust.min(MAX_BUSY * interval / reading.per_frame);

        // Slow cores are worth using once the others' links have queues. Their measure is exact, and counts for more.
        let work = reading.queued + reading.per_frame - usual_work;
        let sharpness = loop_time / (loop_time - usual_transit / 2.0);
        let cores = falloff((work + transit.min(0.0)) * sharpness).max(MIN_CORES_FACTOR);
        let is_probed = reading.probed_speed.is_some_and(|speed| speed < SLOW_PROCESSOR * usual_speed);
        let (tried, probed) = if is_probed { (1.0, cores) } else { (cores, 1.0) };
        weight.is_hopeless = transit + trail + reading.silence > HOPELESS_EXCESS;
        weight.is_crawling = transit > loop_time;
        // A slow link is worth using once the others' cores have a backlog. Until then each trial makes some output
        // late, so a second factor spaces them out.
        let late = transit + if weight.is_hopeless { 0.0 } else { (work + loop_time).min(0.0) };
        weight.tried = falloff(late) * falloff(late / 2.0) * tried;
        weight.observed = Some(falloff(trail) * falloff(reading.silence) * probed).filter(|&it| it < 1.0);
    }
    total(nodes)
}
