//! How much a slow drift of the levels explains, such as a ripple that moves across the band, or else one step of each.
//!
//! A drift is a straight line for each channel in each stretch of time. Stretches are counted from the window's end.

use super::changes::{PARTS, part};
use super::levels::Residuals;

/// The spectra in the shortest stretch. A window is a whole number of those.
pub(super) const SHORTEST: usize = 64;
/// Lines fit some noise too. A drift is credited only with what it explains beyond so many standard deviations of that.
const CHANCE: f64 = 5.0;

pub(super) struct Drift {
    pub stretch: usize,
    /// It compares with the square of a significance.
    pub explained: f32,
}

/// A new gain for each channel, as after a calibration. Some rise and some fall, so no one change of level fits it.
pub(super) struct Step {
    /// The first spectrum that has them.
    pub time: usize,
    pub explained: f32,
}

/// The sums that a least-squares line needs.
#[derive(Clone, Copy, Default)]
struct Moments {
    /// Of the variances, times 1, the time and its square.
    weights: [f64; 3],
    /// Of the residuals, times 1 and the time.
    values: [f64; 2],
}

impl Moments {
    fn of(values: &[f32], variances: &[f32], start: usize) -> Moments {
        let mut sums = Moments::default();
        for (time, (&value, &variance)) in (start..).zip(values.iter().zip(variances)) {
            let (time, value, weight) = (time as f64, f64::from(value), f64::from(variance));
            let weights = [weight, weight * time, weight * time * time];
            sums = sums.plus(&Moments { weights, values: [value, value * time] });
        }
        sums
    }

    fn plus(self, other: &Moments) -> Moments {
        Moments {
            weights: std::array::from_fn(|it| self.weights[it] + other.weights[it]),
            values: std::array::from_fn(|it| self.values[it] + other.values[it]),
        }
    }

    /// The sum of squares that the line takes away, if there is enough to draw one through.
    fn explained(&self) -> Option<f64> {
        let ([count, times, squares], [sum, moment]) = (self.weights, self.values);
        let (spread, tilt) = (squares - times * times / count, moment - sum * times / count);
        (count >= 8.0 && spread >= 8.0).then(|| sum * sum / count + tilt * tilt / spread)
    }
}

pub(super) fn best_drift(residuals: &Residuals) -> Drift {
    let stretches = residuals.length() / SHORTEST;
    let channels = Vec::from_iter((0..residuals.channels()).map(|channel| {
        let (values, variances) = residuals.channel(channel);
        let from = |start| Moments::of(&values[start..][..SHORTEST], &variances[start..][..SHORTEST], start);
        Vec::from_iter((0..stretches).map(|index| from(index * SHORTEST)))
    }));
    // A faint drift shows only once neighbouring channels are summed.
    let parts = Vec::from_iter((0..PARTS).map(|index| {
        let members = &channels[part(index, channels.len())];
        let sum = |stretch: usize| members.iter().fold(Moments::default(), |sum, it| sum.plus(&it[stretch]));
        Vec::from_iter((0..stretches).map(sum))
    }));
    let mut best = Drift { stretch: SHORTEST, explained: 0.0 };
    for joined in [8, 4, 2, 1] {
        for rows in [&channels, &parts] {
            let cells = rows.iter().flat_map(|row| row.rchunks(joined));
            let lines = cells.filter_map(|it| it.iter().fold(Moments::default(), Moments::plus).explained());
            let (sum, freedom) = lines.fold((0.0, 0.0), |(sum, freedom), it| (sum + it, freedom + 2.0));
            let explained = beyond_chance(sum, freedom);
            if explained > best.explained {
                best = Drift { stretch: joined * SHORTEST, explained };
            }
        }
    }
    best
}

pub(super) fn best_step(residuals: &Residuals) -> Step {
    let mut squares = vec![0.0; residuals.length()];
    for (values, variances) in (0..residuals.channels()).map(|it| residuals.channel(it)) {
        let (all, mut sum, mut count) = (variances.iter().map(|&it| f64::from(it)).sum::<f64>(), 0.0, 0.0);
        for (square, (&value, &variance)) in squares.iter_mut().zip(values.iter().zip(variances)) {
            // A channel's residuals add up to nothing, so the sum of the later ones follows from that of the earlier.
            *square += sum * sum * all / f64::max(count * (all - count), all.max(1.0));
            (sum, count) = (sum + f64::from(value), count + f64::from(variance));
        }
    }
    let time = (0..squares.len()).max_by(|&a, &b| squares[a].total_cmp(&squares[b])).unwrap_or(0);
    Step { time, explained: beyond_chance(squares[time], residuals.channels() as f64) }
}

fn beyond_chance(squares: f64, freedom: f64) -> f32 {
    (squares - freedom - CHANCE * f64::sqrt(2.0 * freedom)) as f32
}
