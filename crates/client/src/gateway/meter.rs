//! Measures each feed's power and clipping. It looks at a fixed amount of samples a second, whatever their rate.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use retune_formats::{FlagGrid, Unpacking};
use retune_gateway::Closed;
use retune_graph::Slice;
use retune_protocol::gateway::{Health, Level};
use retune_stages::chain::Numbers;

/// A look takes about so many real numbers, spread over the piece of the stream that is being sent.
const LOOK_NUMBERS: usize = 1 << 15;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// The levels are those of the looks of so long.
const WINDOW: Duration = Duration::from_secs(5);

pub(super) struct Meter {
    numbers: Option<Numbers>,
    /// The places of a token that are looked at.
    taps: Vec<Tap>,
    /// The antenna and the polarisation of each.
    feeds: Vec<(u32, u32)>,
    token_bytes: usize,
    stretch: u64,
    flags_in_row: usize,
    /// Oldest first, each with the sums of every feed.
    looks: Mutex<VecDeque<(Instant, Vec<Sums>)>>,
}

struct Tap {
    offset: usize,
    flag: usize,
    feed: usize,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    numbers: u32,
    clipped: u32,
    squares: f32,
}

fn look_bytes(numbers: Numbers) -> usize {
    LOOK_NUMBERS * numbers.bits() / 8
}

impl Meter {
    /// It measures nothing if the samples are not [`Numbers`].
    pub fn new(grid: &FlagGrid, slice: &Slice, unpacking: Option<&Unpacking>) -> Meter {
        let (whole, token) = (grid.token(), grid.token().sliced(slice));
        let (numbers, region) = (Numbers::of(whole, unpacking), whole.region(slice).0);
        let place_bytes = numbers.map_or(token.bytes(), |it| it.place_bytes());
        // An odd step meets both polarisations, also if they are the fastest axis.
        let step = (token.bytes().div_ceil(numbers.map_or(1, look_bytes)) | 1) * place_bytes;
        let places = (0..token.bytes()).step_by(step).map(|offset| {
            let (mut rest, mut feed, mut flag, mut stride) = (offset / token.elem.bytes(), (0, 0), 0, 1);
            for (number, (axis, range)) in whole.axes.iter().zip(&region).enumerate().rev() {
                let (at, span) = (range.start + rest % range.len(), grid.span(&axis.name));
                rest /= range.len();
                flag += (at / span - range.start / span) * stride;
                stride *= range.end.div_ceil(span) - range.start / span;
                match (number, axis.name.as_str()) {
                    (0, _) => feed.0 = at as u32,
                    (_, "pol") => feed.1 = at as u32,
                    _ => {}
                }
            }
            (offset, flag, feed)
        });
        let feeds = Vec::from_iter(BTreeSet::from_iter(places.clone().map(|it| it.2)));
        let tap = |(offset, flag, feed)| Tap { offset, flag, feed: feeds.partition_point(|&it| it < feed) };
        Meter {
            numbers,
            taps: places.map(tap).collect(),
            feeds,
            token_bytes: token.bytes(),
            stretch: grid.stretch(),
            flags_in_row: grid.flags().sliced(&grid.covering(slice)).elements(),
            looks: Mutex::default(),
        }
    }

    /// The tokens of a piece of the stream, which it may look at on their way.
    pub fn samples_of(&self, closed: Closed) -> Bytes {
        let (positions, flags) = (closed.positions.clone(), closed.flags.clone());
        let tokens = closed.into_samples();
        self.observe(Instant::now(), positions, &tokens, &flags);
        tokens
    }

    /// Takes the tokens at some positions, with a row of flags for each stretch. Only real samples count.
    fn observe(&self, now: Instant, positions: Range<u64>, tokens: &[u8], flags: &[u8]) {
        let mut looks = self.looks.lock().expect("no holder panics");
        let is_due = looks.back().is_none_or(|(last, _)| now >= *last + LOOK_INTERVAL);
        let Some(numbers) = self.numbers.filter(|_| is_due) else { return };
        let (mut sums, bytes) = (vec![Sums::default(); self.feeds.len()], numbers.place_bytes());
        // An odd step cannot keep to one phase of a tone whose period is a power of two.
        let step =
            (tokens.len() / self.token_bytes * self.taps.len() * bytes).div_ceil(look_bytes(numbers)) | 1;
        for (token, position) in tokens.chunks(self.token_bytes).zip(positions.clone()).step_by(step) {
            let row = (position / self.stretch - positions.start / self.stretch) as usize;
            for tap in self.taps.iter().filter(|it| flags.get(row * self.flags_in_row + it.flag) == Some(&1))
            {
                for number in numbers.read(&token[tap.offset..][..bytes]) {
                    let sums = &mut sums[tap.feed];
                    sums.numbers += 1;
                    sums.clipped += u32::from(number.abs() >= 1.0);
                    sums.squares += number * number;
                }
            }
        }
        looks.retain(|(at, _)| now < *at + WINDOW);
        looks.push_back((now, sums));
    }

    /// Of the feeds that have lately had real samples.
    pub fn levels(&self, now: Instant) -> Vec<Level> {
        let looks = self.looks.lock().expect("no holder panics");
        // Two bits are meant to spend a third of their time at the outer levels.
        let can_clip = self.numbers.is_some_and(|it| it.bits() > 2);
        let levels = self.feeds.iter().enumerate().filter_map(|(feed, &(antenna, pol))| {
            let recent = || looks.iter().filter(|(at, _)| now < *at + WINDOW).map(|(_, sums)| sums[feed]);
            let numbers = Some(recent().map(|it| it.numbers).sum::<u32>()).filter(|&it| it > 0)? as f32;
            let clipped = if can_clip { recent().map(|it| it.clipped).sum::<u32>() as f32 } else { 0.0 };
            let power = recent().map(|it| it.squares).sum::<f32>() / numbers;
            Some(Level { antenna, pol, power, clipped: clipped / numbers, fault: None })
        });
        levels.take(Health::MAX_ANTENNAS).collect()
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::Program;

    use super::*;

    /// For antennas 1 and 2, with a flag for each antenna and polarisation in every two tokens.
    fn meter(token: &str, unpack: &str) -> Meter {
        let first =
            if unpack.is_empty() { "kind = 'copy'".into() } else { format!("kind = 'unpack', {unpack}") };
        let text = format!(
            "[inputs]\nx = '{token}'\nf = {{ token = 'u8[antenna=4, pol=2]', every = 2 }}\n[stages]\n\
             y = {{ from = 'x', {first} }}\ng = {{ from = 'f', kind = 'copy' }}\n[outputs]\na = 'y'\nb = 'g'"
        );
        let program = Program { file: "a.toml".into(), text, defines: [].into(), includes: [].into() };
        let graph = retune_stages::load_program(program).unwrap().graph;
        let expected = retune_stages::expected_of(&graph, 0, Default::default(), &Default::default());
        let slice = Slice([("antenna".into(), 1..3)].into());
        Meter::new(&FlagGrid::of(&graph, 0, 1).unwrap(), &slice, expected.unpackings.first())
    }

    /// Each feed's antenna, polarisation, power and share of clipped numbers.
    fn levels(meter: &Meter, token: &[u8], flags: [u8; 4]) -> Vec<(u32, u32, f32, f32)> {
        let now = Instant::now();
        meter.observe(now, 6..8, &token.repeat(2), &flags);
        assert_eq!(meter.levels(now + WINDOW), []);
        let rounded = |it: f32| (it * 1e3).round() / 1e3;
        meter
            .levels(now)
            .iter()
            .map(|it| (it.antenna, it.pol, rounded(it.power), rounded(it.clipped)))
            .collect()
    }

    #[test]
    fn every_width_is_measured_against_its_own_full_scale_and_lost_samples_do_not_count() {
        let bytes = [127, 0, -127i8 as u8, -127i8 as u8, 9, 9, 0, 0];
        let found = levels(&meter("ci8[antenna=4, pol=2]", ""), &bytes, [1, 1, 0, 1]);
        assert_eq!(found, [(1, 0, 0.5, 0.5), (1, 1, 1.0, 1.0), (2, 1, 0.0, 0.0)]);

        let wide = [i16::MIN, 16384, 127, 0].map(i16::to_le_bytes).concat();
        let found = levels(&meter("i16[antenna=4, pol=2]", ""), &wide, [1, 1, 1, 0]);
        assert_eq!(found, [(1, 0, 1.0, 1.0), (1, 1, 0.25, 0.0), (2, 0, 0.0, 0.0)]);

        // These are 511, 0, 0 and -256.
        let ten = [0b0111_1111, 0b1100_0000, 0, 0b0000_0011, 0].repeat(4);
        let found = levels(&meter("u8[antenna=4, pol=2, byte=5]", "bits = 10"), &ten, [0, 0, 0, 1]);
        assert_eq!(found, [(2, 1, 0.313, 0.25)]);

        let two = meter("u8[antenna=4, pol=2]", "bits = 2, coding = 'odd'");
        assert_eq!(levels(&two, &[0b0001_1011; 4], [1, 0, 0, 0]), [(1, 0, 0.556, 0.0)]);
        assert_eq!(levels(&meter("f32[antenna=4, pol=2]", ""), &[1; 16], [1; 4]), []);
    }

    #[test]
    fn a_large_token_is_sampled_in_every_feed() {
        let meter = meter("ci8[antenna=4, channel=16384, pol=2]", "");
        let found = levels(&meter, &[127, 127, 0, 0].repeat(2 * 16384), [1; 4]);
        assert_eq!(found, [(1, 0, 1.0, 1.0), (1, 1, 0.0, 0.0), (2, 0, 1.0, 1.0), (2, 1, 0.0, 0.0)]);
        assert!(meter.taps.len() * 2 <= LOOK_NUMBERS);
    }
}
