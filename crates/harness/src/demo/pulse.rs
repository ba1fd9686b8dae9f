//! Finds a dispersed pulse, by summing each beam's power along the curve that the pulse must follow.

/// Power over each channel's usual level, in standard deviations. That hides whatever is steady.
pub struct Excess {
    pub times: usize,
    pub beams: usize,
    pub channels: usize,
    /// By beam, then channel in order of frequency, then time.
    rows: Vec<Vec<f32>>,
}

pub struct Detection {
    pub beam: usize,
    /// The best signal-to-noise of each beam.
    pub strengths: Vec<f32>,
}

impl Excess {
    /// `bytes` are `f32[time, beam, channel]`, with channels in FFT order.
    pub fn new(bytes: &[u8], beams: usize, channels: usize) -> Excess {
        let values = bytes.as_chunks().0;
        let row = |index: usize| {
            let first = index / channels * channels + (index + channels / 2) % channels;
            standardise(
                values[first..].iter().step_by(beams * channels).map(|&it| f32::from_le_bytes(it)).collect(),
            )
        };
        Excess {
            times: values.len() / (beams * channels),
            beams,
            channels,
            rows: (0..beams * channels).map(row).collect(),
        }
    }

    pub fn at(&self, beam: usize, channel: usize, time: usize) -> f32 {
        self.rows[beam * self.channels + channel].get(time).copied().unwrap_or(0.0)
    }

    /// `delay` gives the outputs by which a frequency, in cycles a sample, trails the top of the band.
    pub fn search(&self, delay: impl Fn(f64) -> f64) -> Detection {
        let frequency = |channel| channel as f64 / self.channels as f64 - 0.5;
        let delays: Vec<usize> =
            (0..self.channels).map(|channel| delay(frequency(channel)) as usize).collect();
        let along = |beam, start| {
            let sum: f32 =
                delays.iter().enumerate().map(|(channel, delay)| self.at(beam, channel, start + delay)).sum();
            sum / (self.channels as f32).sqrt()
        };
        let best = |beam| (0..self.times).map(|start| along(beam, start)).fold(0.0, f32::max);
        let strengths: Vec<f32> = (0..self.beams).map(best).collect();
        let beam = (0..self.beams).max_by(|&a, &b| strengths[a].total_cmp(&strengths[b])).unwrap_or(0);
        Detection { beam, strengths }
    }
}

/// By median and quartiles, which the pulse itself does not move.
fn standardise(values: Vec<f32>) -> Vec<f32> {
    const QUARTILES_APART: f32 = 1.349;
    let mut sorted = values.clone();
    sorted.sort_by(f32::total_cmp);
    let quartile = |number: usize| sorted[sorted.len() * number / 4];
    let deviation = ((quartile(3) - quartile(1)) / QUARTILES_APART).max(1.0);
    values.iter().map(|value| (value - quartile(2)) / deviation).collect()
}
