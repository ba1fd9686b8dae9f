//! Scales spectra to eight bits, by the mean and standard deviation that each channel has at the start of a file.

/// The levels are fixed by so many tokens. The standard deviation is then right to about 4%.
const TOKENS: u64 = 256;
/// The byte for a channel's mean, and the steps in one standard deviation.
const MEAN: f32 = 128.0;
const STEPS: f64 = 16.0;

#[derive(Debug)]
struct Levels {
    /// For each value of a spectrum.
    moments: Vec<Moments>,
    /// The mean and the steps for each unit, once they have been worked out from those.
    scales: Vec<(f32, f32)>,
}

/// Welford's running mean and variance.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    mean: f64,
    squares: f64,
}

fn floats(spectra: &[u8]) -> impl Iterator<Item = f32> {
    spectra.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}

/// The levels of several files, which are fixed at the same token.
#[derive(Debug)]
pub(crate) struct Quantizer {
    files: Vec<Levels>,
    /// How many tokens it has measured, and how many of them counted.
    measured: u64,
    counted: u64,
}

impl Quantizer {
    pub fn new(files: usize, values: usize) -> Quantizer {
        let levels = |_| Levels { moments: vec![Moments::default(); values], scales: Vec::new() };
        Quantizer { files: (0..files).map(levels).collect(), measured: 0, counted: 0 }
    }

    pub fn is_fixed(&self) -> bool {
        self.counted == TOKENS
    }

    pub fn measured(&self) -> u64 {
        self.measured
    }

    /// Takes the next spectrum of each file, one after the other. Spectra of zeros stand for lost input, and do not count.
    pub fn measure(&mut self, spectra: &[u8]) {
        let spectra = spectra.chunks(spectra.len() / self.files.len()).zip(&mut self.files);
        let mut counts = false;
        for (spectrum, levels) in spectra.filter(|(spectrum, _)| floats(spectrum).any(|value| value != 0.0)) {
            for (value, moments) in
                floats(spectrum).zip(&mut levels.moments).filter(|(value, _)| value.is_finite())
            {
                let step = f64::from(value) - moments.mean;
                moments.count += 1.0;
                moments.mean += step / moments.count;
                moments.squares += step * (f64::from(value) - moments.mean);
            }
            levels.scales.clear();
            counts = true;
        }
        self.measured += 1;
        self.counted += u64::from(counts);
    }

    /// One byte for each float of these spectra of a file.
    pub fn quantize(&mut self, file: usize, spectra: &[u8]) -> Vec<u8> {
        let Levels { moments, scales } = &mut self.files[file];
        if scales.is_empty() {
            scales.extend(moments.iter().map(Moments::scale));
        }
        let mut bytes = Vec::with_capacity(spectra.len() / 4);
        for spectrum in spectra.chunks(4 * scales.len()) {
            bytes.extend(
                floats(spectrum)
                    .zip(&*scales)
                    .map(|(value, (mean, steps))| ((value - mean) * steps + (MEAN + 0.5)) as u8),
            );
        }
        bytes
    }
}

impl Moments {
    fn scale(&self) -> (f32, f32) {
        // A channel that has not varied yet gets the range from zero to twice its value.
        let deviation = if self.squares > 0.0 {
            (self.squares / self.count).sqrt()
        } else {
            self.mean.abs().max(1.0) / 8.0
        };
        (self.mean as f32, (STEPS / deviation) as f32)
    }
}
