//! What `bursts` writes, and how a reader gets it back.

/// The numbers in one slot of a token.
pub const FIELDS: usize = 5;

/// What explained an excess of power. A slot that holds no event has 0 in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// A dispersed pulse, which no undispersed change of level explains nearly as well.
    Sweep = 1,
    /// A pulse whose sweep is too short or too faint to be proven.
    Unproven = 2,
    /// A change of level that no sweep fits. It has no `snr`.
    Change = 3,
    /// The rounds were used up. Its `snr` is that of the greatest excess that was left, which may hide fainter bursts.
    Unfinished = 4,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Event {
    pub kind: EventKind,
    pub snr: f32,
    /// The spectrum in which it ends in the lowest channel.
    pub time: i64,
    pub trial: usize,
    pub width: usize,
}

impl Event {
    /// Its time is counted from `origin`, so that an `f32` holds it exactly.
    pub(super) fn to_fields(self, origin: i64) -> [f32; FIELDS] {
        let Event { kind, snr, time, trial, width } = self;
        [kind as u8 as f32, snr, (time - origin) as f32, trial as f32, width as f32]
    }

    pub fn from_fields(fields: [f32; FIELDS], origin: i64) -> Option<Event> {
        use EventKind::*;
        let [code, snr, time, trial, width] = fields;
        let kind = [Sweep, Unproven, Change, Unfinished].into_iter().find(|&it| it as u8 as f32 == code)?;
        Some(Event { kind, snr, time: origin + time as i64, trial: trial as usize, width: width as usize })
    }

    /// The spectra by which its middle comes after the other's, in the highest channel and in the lowest.
    pub fn offsets(&self, other: &Event) -> [f64; 2] {
        let late = (self.time - other.time) as f64 - (self.width as f64 - other.width as f64) / 2.0;
        [late - self.trial as f64 + other.trial as f64, late]
    }

    /// Whether their middles are at most so many spectra apart in every channel.
    pub fn follows(&self, other: &Event, spectra: f64) -> bool {
        self.offsets(other).iter().all(|it| it.abs() <= spectra)
    }
}
