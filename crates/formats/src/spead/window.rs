//! The frames that are still open to heaps, and the decision, made once for each position, of what it holds.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_buffer::Buffer;

use super::Counts;
use super::clock::{Clock, LONE_JUMP_TIMEOUT};
use super::packet::Counter;
use super::transpose::transpose;

/// When all fall silent, heaps this far beyond the clock are still taken for the stream's last.
const LAST_HEAPS: u64 = 16;
/// In a silence, heaps that only some digitisers have sent stay open for so many waits: time for a standby to take over.
const WAITS_FOR_STANDBY: u32 = 32;
/// A digitiser counts as heard for this long after a heap, and `wait` longer.
const HEARING_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub struct Settings {
    /// The antennas that are ours, and how many of them one heap has.
    pub antennas: Range<usize>,
    pub heap_antennas: usize,
    /// Of one sample of one antenna.
    pub sample_bytes: usize,
    /// The samples that one flag stands for. Heaps and frames are whole stretches.
    pub stretch: u64,
    pub frame: u64,
    /// The timestamp of position zero.
    pub origin: u64,
    /// How long a heap may trail the others.
    pub wait: Duration,
    /// The most samples that are ever made up for in one go.
    pub longest_gap: u64,
    pub buffer_bytes: usize,
}

/// Whole stretches, within one frame.
#[derive(Clone, Debug)]
pub struct Settled {
    /// As `[samples][antennas]`.
    pub samples: Bytes,
    /// As `[stretches][antennas]`: 1 where the samples arrived, and 0 where they are zeros in their place.
    pub flags: Bytes,
}

/// What may be expected of the positions that are not settled yet.
#[derive(Clone, Debug, Default)]
pub struct Hearing {
    /// For each antenna, the position from which it will be missing. `u64::MAX` while its digitiser is heard.
    pub reach: Vec<u64>,
    /// The furthest position that a quorum of the digitisers has agreed on.
    pub agreed: u64,
    /// How far other slices may follow. It leaves out a lone digitiser's jumps, unless they have been accepted.
    pub vouched: u64,
    /// When the last heap came, even if it was of no use.
    pub heard_at: Option<Duration>,
    /// Whether the buffer is a quarter full, whether it is three quarters full, and whether it is about to overflow.
    pub is_filling: bool,
    pub is_crowded: bool,
    pub is_brimful: bool,
}

pub(super) struct Window {
    settings: Settings,
    /// Only those in which something has arrived, so an outage takes no memory.
    frames: BTreeMap<u64, Frame>,
    most_frames: usize,
    zeros: Bytes,
    clock: Clock,
    /// A heap near another slice's digitiser is no mistake, even if our clock has not followed that one.
    furthest_other: u64,
    /// For each digitiser, when a heap of its was last used, and where the furthest of those ended.
    used: Vec<Option<(Duration, u64)>>,
    longest_heap: u64,
    settled: u64,
    /// When it was first told to end.
    ending_since: Option<Duration>,
    /// Nothing from here on is ever settled.
    cut: Option<u64>,
}

struct Frame {
    /// As `[groups][samples][antennas of a heap]`, so that a heap is copied in one piece. Rubbish where not flagged.
    samples: Buffer,
    flags: Vec<u8>,
    lacking: usize,
}

impl Settings {
    fn token_bytes(&self) -> usize {
        self.antennas.len() * self.sample_bytes
    }

    fn frame_bytes(&self) -> usize {
        self.frame as usize * self.token_bytes()
    }

    /// Of one sample of one heap.
    fn cell_bytes(&self) -> usize {
        self.heap_antennas * self.sample_bytes
    }

    /// Where one group's stretch lies in a frame. `column` is the place of its first antenna among ours.
    fn samples_at(&self, first: u64, column: usize) -> Range<usize> {
        let start = (column / self.heap_antennas * self.frame as usize + (first % self.frame) as usize)
            * self.cell_bytes();
        start..start + self.stretch as usize * self.cell_bytes()
    }

    fn flags_at(&self, positions: &Range<u64>) -> Range<usize> {
        let flags = |samples: u64| (samples / self.stretch) as usize * self.antennas.len();
        let start = flags(positions.start % self.frame);
        start..start + flags(positions.end - positions.start)
    }

    fn frame_end(&self, position: u64) -> u64 {
        (position / self.frame + 1) * self.frame
    }
}

impl Frame {
    fn interleave(&self, settings: &Settings, positions: &Range<u64>, zeros: &[u8]) -> Settled {
        let (token_bytes, flags) = (settings.token_bytes(), &self.flags[settings.flags_at(positions)]);
        let mut samples = Buffer::new((positions.end - positions.start) as usize * token_bytes);
        let stretches = samples.chunks_mut(settings.stretch as usize * token_bytes);
        let firsts = positions.clone().step_by(settings.stretch as usize);
        for ((tokens, flags), first) in stretches.zip(flags.chunks(settings.antennas.len())).zip(firsts) {
            let rows = (0..flags.len()).step_by(settings.heap_antennas).map(|column| {
                let place = settings.samples_at(first, column);
                if flags[column] == 1 { &self.samples[place] } else { &zeros[place] }
            });
            transpose(&rows.collect::<Vec<_>>(), settings.cell_bytes(), tokens);
        }
        Settled { samples: samples.freeze(), flags: Bytes::copy_from_slice(flags) }
    }
}

impl Window {
    pub fn new(settings: Settings, first: u64) -> Window {
        assert!(settings.frame.is_multiple_of(settings.stretch) && first.is_multiple_of(settings.stretch));
        let digitisers = settings.antennas.len() / settings.heap_antennas;
        Window {
            frames: BTreeMap::new(),
            most_frames: (settings.buffer_bytes / settings.frame_bytes()).max(2),
            zeros: Buffer::zeroed(settings.frame_bytes()).freeze(),
            clock: Clock::new(digitisers, settings.wait, first),
            furthest_other: 0,
            used: vec![None; digitisers],
            longest_heap: 0,
            settled: first,
            ending_since: None,
            cut: None,
            settings,
        }
    }

    /// The positions of a heap, and the place of its first antenna among ours.
    fn locate(&self, timestamp: u64, antenna: u64, bytes: usize) -> Result<(Range<u64>, usize), String> {
        let Settings { antennas, heap_antennas, sample_bytes, stretch, origin, longest_gap, .. } =
            &self.settings;
        let column = usize::try_from(antenna).ok().and_then(|antenna| antenna.checked_sub(antennas.start));
        let Some(column) =
            column.filter(|column| *column < antennas.len() && column.is_multiple_of(*heap_antennas))
        else {
            return Err(format!("antenna {antenna} begins no group of {heap_antennas} in {antennas:?}"));
        };
        let (first, stretch_bytes) = (timestamp - origin, *stretch as usize * heap_antennas * sample_bytes);
        let ahead = first.saturating_sub(self.clock.position.max(self.furthest_other));
        if bytes == 0 || !bytes.is_multiple_of(stretch_bytes) {
            Err(format!("its samples take {bytes} bytes, which is no multiple of {stretch_bytes}"))
        } else if !first.is_multiple_of(*stretch) {
            Err(format!("timestamp {timestamp} is no multiple of {stretch} after the origin, {origin}"))
        } else if ahead > *longest_gap {
            Err(format!("timestamp {timestamp} is {ahead} samples ahead, which is over the longest gap"))
        } else {
            Ok((first..first + (bytes / heap_antennas / sample_bytes) as u64, column))
        }
    }

    /// The timestamp of the clock's position.
    fn expected(&self) -> u64 {
        self.settings.origin.saturating_add(self.clock.position)
    }

    /// Tells whether a heap with some timestamp, and of at most so many bytes, may still be in time.
    pub fn openness(&mut self, now: Duration) -> impl Fn(Counter, usize) -> bool {
        let first_open = self.settings.origin.saturating_add(self.clock.overdue(now).max(self.settled));
        move |timestamp, bytes| {
            let first = timestamp.unwrap_near(self.expected(), self.settings.longest_gap);
            first.saturating_add((bytes / self.settings.cell_bytes()) as u64) > first_open
        }
    }

    /// What a heap has from the origin on. It may have begun some stretches before.
    fn since_origin<'a>(&self, timestamp: u64, samples: &'a [u8]) -> Option<(u64, &'a [u8])> {
        let early = self.settings.origin.saturating_sub(timestamp);
        let rest = samples.get(usize::try_from(early).ok()?.checked_mul(self.settings.cell_bytes())?..)?;
        let is_of_use = early == 0 || (early.is_multiple_of(self.settings.stretch) && !rest.is_empty());
        is_of_use.then_some((timestamp + early, rest))
    }

    /// Returns whether the heap belongs to this stream, whether or not it could be used.
    pub fn add(
        &mut self,
        now: Duration,
        timestamp: Counter,
        antenna: u64,
        samples: &[u8],
        counts: &mut Counts,
    ) -> bool {
        let expected = self.expected();
        let timestamp = timestamp.unwrap_near(expected, self.settings.longest_gap);
        let is_of_our_time = timestamp.abs_diff(expected) <= self.settings.longest_gap;
        let Some((timestamp, samples)) = self.since_origin(timestamp, samples) else {
            counts.late += 1;
            return false;
        };
        let (positions, column) = match self.locate(timestamp, antenna, samples.len()) {
            Ok(place) => place,
            Err(why) => {
                counts.misfit(why);
                // It may be for another slice that shares our multicast group.
                return is_of_our_time;
            }
        };
        let (digitiser, length) = (column / self.settings.heap_antennas, positions.end - positions.start);
        self.clock.hear(now, digitiser, positions.end, length);
        self.longest_heap = self.longest_heap.max(length);
        let stretch = self.settings.stretch;
        let stretch_bytes = stretch as usize * self.settings.cell_bytes();
        let (mut is_used, mut has_room) = (false, true);
        for (first, samples) in positions.clone().step_by(stretch as usize).zip(samples.chunks(stretch_bytes))
        {
            if first >= self.settled {
                has_room &= self.make_room(first / self.settings.frame, counts);
                if has_room && self.put(first, column, samples) {
                    is_used = true;
                    counts.held_samples += stretch * self.settings.heap_antennas as u64;
                }
            }
        }
        if is_used {
            counts.heaps += 1;
            let furthest = self.used[digitiser].map_or(0, |(_, end)| end).max(positions.end);
            self.used[digitiser] = Some((now, furthest));
        } else if !has_room {
            counts.overflowed += 1;
        } else if positions.end <= self.settled {
            counts.late += 1;
        } else {
            counts.repeated += 1;
        }
        is_used || is_of_our_time
    }

    /// The youngest frame gives way, or else strays from the future could fill the buffer for good.
    fn make_room(&mut self, number: u64, counts: &mut Counts) -> bool {
        if !self.frames.contains_key(&number) && self.frames.len() >= self.most_frames {
            let Some(last) = self.frames.last_entry().filter(|last| *last.key() > number) else {
                return false;
            };
            let frame = last.remove();
            let samples = (frame.flags.len() - frame.lacking) as u64 * self.settings.stretch;
            counts.held_samples -= samples;
            let heaps = (samples / self.settings.heap_antennas as u64 / self.longest_heap).min(counts.heaps);
            (counts.heaps, counts.overflowed) = (counts.heaps - heaps, counts.overflowed + heaps);
        }
        true
    }

    /// Returns false if that stretch has come before. The first to come stands.
    fn put(&mut self, first: u64, column: usize, samples: &[u8]) -> bool {
        let settings = &self.settings;
        let frame = self.frames.entry(first / settings.frame).or_insert_with(|| {
            let flags = vec![0; (settings.frame / settings.stretch) as usize * settings.antennas.len()];
            Frame { samples: Buffer::new(settings.frame_bytes()), lacking: flags.len(), flags }
        });
        let flags = &mut frame.flags[settings.flags_at(&(first..first + settings.stretch))];
        let flags = &mut flags[column..][..settings.heap_antennas];
        if flags[0] == 1 {
            return false;
        }
        flags.fill(1);
        frame.lacking -= flags.len();
        frame.samples[settings.samples_at(first, column)].copy_from_slice(samples);
        true
    }

    pub fn hearing(&mut self, now: Duration) -> Hearing {
        // Nothing else reads the clock while no settled frames are taken, which is just when the buffer fills.
        self.clock.advance(now);
        let Settings { wait, frame, heap_antennas, .. } = self.settings;
        let near_end = self.near_end();
        let reach = |used: &Option<(Duration, u64)>| match *used {
            Some((then, _)) if now.saturating_sub(then) < wait + HEARING_TIMEOUT => u64::MAX,
            Some((_, end)) => end.min(near_end),
            None => 0,
        };
        // Frames from the future give way to others, so they crowd nothing out.
        let due = || self.frames.range(..=self.clock.position / frame).count();
        let holds = |count| self.frames.len() >= count && due() >= count;
        let [is_filling, is_crowded, is_brimful] =
            [2, 6, 7].map(|eighths| holds((self.most_frames * eighths).div_ceil(8)));
        Hearing {
            reach: self.used.iter().flat_map(|used| repeat_n(reach(used), heap_antennas)).collect(),
            agreed: self.clock.agreed,
            vouched: self.reached().saturating_sub(self.clock.doubt()),
            heard_at: self.clock.heard_at,
            is_filling,
            is_crowded,
            is_brimful,
        }
    }

    pub fn accept(&mut self, position: u64) {
        self.clock.limit_doubt(self.reached().saturating_sub(position));
    }

    fn reached(&self) -> u64 {
        self.clock.doubted_position().max(self.settled)
    }

    pub fn follow(&mut self, now: Duration, position: u64, furthest: u64) {
        self.furthest_other = furthest;
        self.clock.raise(now, position - position % self.settings.stretch);
    }

    pub fn cut_off(&mut self, now: Duration, is_end_of_stream: bool) {
        if self.cut.is_some() {
            return;
        }
        self.clock.advance(now);
        if self.clock.doubts_beyond(self.near_end()) {
            if is_end_of_stream {
                self.clock.believe_jumps();
            } else if now - *self.ending_since.get_or_insert(now) < LONE_JUMP_TIMEOUT {
                // A signal decides nothing: to believe strays would make every digitiser late for our successor.
                return;
            }
        }
        let near = self.near_end().max(self.clock.reached_by_survivors() + LAST_HEAPS * self.longest_heap);
        self.cut = Some(self.last_heard_by(near).max(self.clock.position));
    }

    pub fn has_reached_cut(&mut self, now: Duration) -> bool {
        let Some(cut) = self.cut else { return false };
        self.is_silent(now) || self.settled.max(self.clock.overdue(now)) >= cut
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        self.clock.heard_at.is_none_or(|then| now.saturating_sub(then) >= self.settings.wait)
    }

    /// Heaps that end beyond this are strays.
    fn near_end(&self) -> u64 {
        self.clock.position.max(self.settled) + LAST_HEAPS * self.longest_heap
    }

    /// Where the last heaps end, now that no more are coming.
    fn last_heard(&self) -> u64 {
        self.last_heard_by(self.near_end())
    }

    fn last_heard_by(&self, near: u64) -> u64 {
        let Settings { frame, stretch, antennas, .. } = &self.settings;
        let mut stretches = self.frames.range(..near.div_ceil(*frame)).rev().flat_map(|(number, open)| {
            let rows = open.flags.chunks(antennas.len()).enumerate().rev();
            rows.filter(|(_, row)| row.contains(&1))
                .map(move |(row, _)| number * frame + (row as u64 + 1) * stretch)
        });
        stretches.find(|&end| end <= near).unwrap_or(0)
    }

    pub fn settle(&mut self, now: Duration, counts: &mut Counts) -> Option<Settled> {
        let (number, frame_end) = (self.settled / self.settings.frame, self.settings.frame_end(self.settled));
        let overdue = self.clock.overdue(now);
        let end = if overdue >= frame_end || self.frames.get(&number).is_some_and(|frame| frame.lacking == 0)
        {
            frame_end
        } else if self.is_silent(now) {
            // It may be we who went deaf, between two digitisers' heaps. A standby would then have the rest.
            let is_long = |then| now.saturating_sub(then) >= self.settings.wait * WAITS_FOR_STANDBY;
            let is_ending = self.cut.is_some() || self.clock.heard_at.is_some_and(is_long);
            let common = if is_ending { u64::MAX } else { self.clock.reached_by_all() };
            self.last_heard().min(common).max(overdue).min(frame_end)
        } else {
            return None;
        };
        let end = end.min(self.cut.unwrap_or(end));
        let positions = Some(self.settled..end).filter(|positions| !positions.is_empty())?;
        let flags = self.settings.flags_at(&positions);
        let settled = match self.frames.get(&number) {
            Some(frame) => frame.interleave(&self.settings, &positions, &self.zeros),
            None => Settled {
                samples: self.zeros.slice(..(end - self.settled) as usize * self.settings.token_bytes()),
                flags: self.zeros.slice(..flags.len()),
            },
        };
        if end == frame_end {
            self.frames.remove(&number);
        }
        let real = settled.flags.iter().filter(|&&flag| flag == 1).count() as u64;
        counts.real_samples += real * self.settings.stretch;
        counts.held_samples -= real * self.settings.stretch;
        counts.missing_samples += (settled.flags.len() as u64 - real) * self.settings.stretch;
        self.settled = end;
        Some(settled)
    }
}
