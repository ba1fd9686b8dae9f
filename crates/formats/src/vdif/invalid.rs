//! Which invalid frames may lengthen the stream, or add a thread to it.
//!
//! Some recorders mark a lost packet by setting the invalid bit in whatever header their ring buffer held. So such a
//! header is believed only as far as the frame's place in its file bears it out.

use std::collections::BTreeMap;
use std::ops::Range;

use super::index::{Run, Thread};

/// The first and last of some valid frames: in time, as a second and a number, and by their offsets in each file.
struct Reach {
    first: (u64, u64),
    last: (u64, u64),
    offsets: BTreeMap<usize, (u64, u64)>,
}

impl Reach {
    fn of<'a>(runs: impl Iterator<Item = &'a Run>) -> Option<Reach> {
        let mut reach = Reach { first: (u64::MAX, 0), last: (0, 0), offsets: BTreeMap::new() };
        for run in runs {
            reach.first = reach.first.min((run.second, run.frames.start));
            reach.last = reach.last.max((run.second, run.frames.end - 1));
            let (first, last) = reach.offsets.entry(run.file).or_insert((u64::MAX, 0));
            (*first, *last) = (run.offset.min(*first), run.last_offset().max(*last));
        }
        (!reach.offsets.is_empty()).then_some(reach)
    }
}

/// Gives `keep` each thread's invalid runs, with the reach of its valid frames, or of all threads' if it has none.
fn for_each_thread(threads: &mut BTreeMap<u16, Thread>, keep: impl Fn(&mut Vec<Run>, &Reach)) {
    let Some(all) = Reach::of(threads.values().flat_map(|it| &it.valid)) else { return };
    for thread in threads.values_mut() {
        keep(&mut thread.invalid, Reach::of(thread.valid.iter()).as_ref().unwrap_or(&all));
    }
}

/// Drops those that are earlier than all valid frames but lie after one in their file, and likewise at the end.
/// Frames may have been reordered, though, so they stay if other frames bear their time out.
///
/// `numbers` is how many frames a second is known to have.
pub(super) fn drop_out_of_order(threads: &mut BTreeMap<u16, Thread>, numbers: u64) {
    let Some(all) = Reach::of(threads.values().flat_map(|it| &it.valid)) else { return };
    for thread in threads.values_mut() {
        let own = Reach::of(thread.valid.iter());
        // A stale header takes the place of a true one, which leaves a gap unless it is at the file's end.
        let is_whole = own.is_some() && has_no_gap(thread, numbers);
        thread.invalid.retain(|run| {
            own.as_ref().unwrap_or(&all).offsets.get(&run.file).is_none_or(|&(first, last)| {
                let is_early = (run.second, run.frames.start) < all.first && run.offset >= first;
                let is_late = (run.second, run.frames.end - 1) > all.last && run.last_offset() <= last;
                !(is_early || is_late) || (is_whole && first < run.last_offset() && run.offset < last)
            })
        });
    }
}

fn has_no_gap(thread: &Thread, numbers: u64) -> bool {
    let mut runs = Vec::from_iter(thread.valid.iter().chain(&thread.invalid));
    runs.sort_by_key(|it| (it.second, it.frames.start));
    runs.is_sorted_by(|one, next| match next.second - one.second {
        0 => next.frames.start <= one.frames.end,
        1 => next.frames.start == 0 && one.frames.end >= numbers,
        _ => false,
    })
}

/// Of placed runs, drops those that would lengthen the stream by more frames than the files have for that.
pub(super) fn drop_distant(threads: &mut BTreeMap<u16, Thread>, unreadable_frames: u64) {
    for_each_thread(threads, |runs, reach| {
        let (start, end) = (reach.first.1, reach.last.1 + 1);
        let earliest = start.saturating_sub(count(runs, 0..start) + unreadable_frames);
        let latest = end + count(runs, end..u64::MAX) + unreadable_frames;
        runs.retain(|it| earliest <= it.frames.start && it.frames.end <= latest);
    });
}

/// Drops each thread that has only a few invalid frames, which may all stand for frames that other threads lack.
/// That of a dead digitiser has frames throughout.
pub(super) fn drop_stale_threads(threads: &mut BTreeMap<u16, Thread>) {
    let Some(reach) = Reach::of(threads.values().flat_map(|it| &it.valid)) else { return };
    let (start, end) = (reach.first.1, reach.last.1 + 1);
    let frames = |it: &Thread| count(&it.valid, start..end) + count(&it.invalid, start..end);
    let live = Vec::from_iter(threads.values().filter(|it| !it.valid.is_empty()).map(frames));
    let lacking: u64 = live.iter().map(|&it| (end - start).saturating_sub(it)).sum();
    let few = lacking.min(live.iter().max().unwrap_or(&0) / 2);
    threads.retain(|_, it| !it.valid.is_empty() || frames(it) > few);
}

fn count(runs: &[Run], within: Range<u64>) -> u64 {
    runs.iter()
        .map(|it| it.frames.end.min(within.end).saturating_sub(it.frames.start.max(within.start)))
        .sum()
}
