//! The frames of some files as one stream, in which each frame has the place that its own header gives it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use retune_buffer::Buffer;
use retune_graph::Shape;
use retune_strided::interleave;

use super::coding::Coding;
use super::index::{Index, MAX_GAP_SECONDS, Run, Thread};
use super::invalid;
use crate::error::on_file;
use crate::recording::{Contents, Counter, Recording, expect_token, unfit};
use crate::time::time_of_elapsed;
use crate::{Error, Expected, Problem, Stated};

/// So much of all threads is still in a cache when it is interleaved. Each gets enough to be worth a system call.
const TILE_BYTES: usize = 512 << 10;
const MIN_ROW_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub(crate) struct Reader {
    paths: Vec<PathBuf>,
    coding: Coding,
    /// The valid frames of each thread, in order and with no overlaps.
    threads: Vec<Vec<Run>>,
    /// Those that the stream has, counted from the start of a second.
    frames: Range<u64>,
}

impl Reader {
    /// The files may hold different times or threads.
    pub fn open(paths: &[&Path], shape: &Shape, expected: &Expected) -> Result<(Reader, Contents), Error> {
        let index = paths.iter().find_map(|path| on_file(path, || Index::like(path)).transpose());
        let mut index = index.unwrap_or_else(|| {
            on_file(paths[0], || unfit("it has no valid frame of VDIF, or begins with zeros"))
        })?;
        let coding = on_file(paths[0], || Coding::new(index.format, shape, expected).or_else(unfit))?;
        for (number, path) in paths.iter().enumerate() {
            on_file(path, || index.add_file(number, path))?;
        }
        let paths = Vec::from_iter(paths.iter().map(PathBuf::from));
        let mut reader = Reader { paths: paths.clone(), coding, threads: Vec::new(), frames: 0..0 };
        let contents = on_file(&paths[0], || reader.place(index, shape, expected.token_rate))?;
        Ok((reader, contents))
    }

    fn place(&mut self, index: Index, shape: &Shape, token_rate: Option<f64>) -> Result<Contents, Problem> {
        let (Index { mut threads, mut notes, file_bytes, unreadable_frames, format, .. }, frame_tokens) =
            (index, self.coding.frame_tokens());
        let seconds = seconds(threads.values())?;
        let highest = threads.values().flat_map(|it| &it.valid).map(|it| it.frames.end).max().unwrap_or(0);
        // An invalid frame counts only if it is near the valid ones, in time and in its number.
        threads.retain(|_, thread| {
            let count: u64 = thread.invalid.iter().map(|it| it.frames.end - it.frames.start).sum();
            let near = seconds.start - MAX_GAP_SECONDS.min(count)..seconds.end + MAX_GAP_SECONDS.min(count);
            thread.invalid.retain(|it| near.contains(&it.second) && it.frames.end <= highest + count);
            !(thread.valid.is_empty() && thread.invalid.is_empty())
        });
        invalid::drop_out_of_order(&mut threads, highest);
        let runs = || threads.values().flat_map(|it| it.valid.iter().chain(&it.invalid));
        let first_second = runs().map(|it| it.second).min().unwrap_or(0);
        let is_one_second = runs().all(|it| it.second == first_second);
        let numbered = runs().map(|it| it.frames.end).max().unwrap_or(0);
        let frame_rate =
            self.frame_rate(highest, (!is_one_second).then_some(numbered), token_rate, &mut notes)?;
        for run in threads.values_mut().flat_map(|it| it.valid.iter_mut().chain(&mut it.invalid)) {
            let before = (run.second - first_second) * frame_rate.unwrap_or(0);
            run.frames = before + run.frames.start..before + run.frames.end;
        }
        invalid::drop_distant(&mut threads, unreadable_frames);
        invalid::drop_stale_threads(&mut threads);
        self.check_token(threads.len(), shape)?;
        notes.extend(self.unplaced_ends(&threads, &file_bytes));

        let (any, all) = extents(threads.values());
        // A recorder may begin or end between the frames of one time.
        let [is_start_cut, is_end_cut] =
            [all.start == any.start + 1, all.end + 1 == any.end].map(|it| it && !all.is_empty());
        self.frames = any.start + u64::from(is_start_cut)..any.end - u64::from(is_end_cut);
        for (_, end) in [(is_start_cut, "first"), (is_end_cut, "last")].into_iter().filter(|it| it.0) {
            notes.push(format!(
                "the {end} {frame_tokens} samples are left out, since not all threads have them"
            ));
        }
        let ids = Vec::from_iter(threads.keys().copied());
        let are_lower = BTreeSet::from_iter(threads.values().filter_map(|it| it.is_lower_sideband));
        for (id, thread) in threads {
            self.threads.push(self.without_repeats(id, thread.valid)?);
        }
        let holes = Vec::from_iter(self.threads.iter().map(|runs| self.holes(runs)));
        let (rate, since_start) = (frame_rate.map(|it| it * frame_tokens), self.frames.start * frame_tokens);
        let since_1970 = rate.and_then(|it| first_second.checked_mul(it)?.checked_add(since_start));
        Ok(Contents {
            tokens: (self.frames.end - self.frames.start) * frame_tokens,
            token_bytes: shape.bytes(),
            stated: Stated {
                sample_rate: rate.map(|it| it as f64),
                frequency: None,
                start: time_of_elapsed(first_second),
            },
            tokens_since_start: since_start.into(),
            place: Some(match rate.zip(since_1970) {
                Some((rate, first)) => (format!("VDIF at {rate}"), first),
                None => (format!("VDIF in {first_second}"), since_start),
            }),
            counter: Some(Counter {
                observation: "VDIF".into(),
                count: first_second,
                tokens_after: since_start,
                tokens_per_count: rate.map(|it| it as f64),
                ..Counter::default()
            }),
            is_inverted: are_lower.first().copied().filter(|_| are_lower.len() == 1),
            unusual_band: are_lower.contains(&true).then_some("threads of a lower sideband"),
            unsigned_bandwidth: rate.filter(|_| format.sample_rates().next().is_some()).map(|rate| {
                let samples = rate / frame_tokens * format.samples() * format.channels as u64;
                samples as f64 / if format.is_complex { 1.0 } else { 2.0 }
            }),
            begins_inside_sample: is_start_cut,
            notes,
            damage: damage(&ids, &holes, frame_tokens),
            holes,
            threads: ids,
            packing: self.coding.packing(),
            ..Contents::default()
        })
    }

    /// Says what lies before the stream's first frame in its file, and after its last.
    fn unplaced_ends(&self, threads: &BTreeMap<u16, Thread>, file_bytes: &[u64]) -> Vec<String> {
        let frame_bytes = self.coding.format.frame_bytes as u64;
        let runs = || threads.values().flat_map(|it| it.valid.iter().chain(&it.invalid));
        let of = |file| runs().filter(move |it| it.file == file);
        let first = runs().min_by_key(|it| it.frames.start).map(|it| it.file);
        let last = runs().max_by_key(|it| it.frames.end).map(|it| it.file);
        let ends = [
            first.and_then(|file| Some(("first", file, of(file).map(|it| it.offset).min()?))),
            last.and_then(|file| {
                Some(("last", file, file_bytes[file] - of(file).map(Run::last_offset).max()? - 1))
            }),
        ];
        let note = |(end, file, bytes): (&str, usize, u64)| {
            let (count, name) = (bytes / frame_bytes, self.paths[file].display());
            format!(
                "the {end} {count} frames of {name} are left out, since they have neither samples nor a true time"
            )
        };
        ends.into_iter().flatten().filter(|it| it.2 >= frame_bytes).map(note).collect()
    }

    fn check_token(&self, threads: usize, shape: &Shape) -> Result<(), Problem> {
        let found =
            match shape.axis("pol").map(|it| shape.axes[it].len).filter(|&it| threads.is_multiple_of(it)) {
                Some(pols) => self.coding.token(&[("antenna", threads / pols), ("pol", pols)]),
                None => self.coding.token(&[("antenna", threads)]),
            };
        expect_token(&found, shape)
    }

    /// How many frames a second has. It has `least` or more. If the stream goes on into another second, it has as many
    /// as were `counted`, unless the last of each second are lost in all threads.
    fn frame_rate(
        &self,
        least: u64,
        counted: Option<u64>,
        token_rate: Option<f64>,
        notes: &mut Vec<String>,
    ) -> Result<Option<u64>, Problem> {
        let (format, frame_tokens) = (self.coding.format, self.coding.frame_tokens());
        let expected =
            token_rate.map(|it| it / frame_tokens as f64).filter(|it| it.fract() == 0.0).map(|it| it as u64);
        if let Some(likeliest) = format.sample_rates().next() {
            let whole = format.sample_rates().filter(|it| it.is_multiple_of(format.samples()));
            let stated = Vec::from_iter(whole.map(|it| it / format.samples()).filter(|&it| it >= least));
            let confirmed = expected.filter(|it| stated.contains(it));
            return confirmed.or(stated.first().copied()).map(Some).ok_or_else(|| {
                Problem::Unfit(format!(
                    "its headers state {likeliest} samples a second, which does not fit frames of {} samples \
                     that are numbered up to {}",
                    format.samples(),
                    least - 1
                ))
            });
        }
        let Some(counted) = counted else { return Ok(expected.filter(|&it| it >= least)) };
        Ok(expected.filter(|it| (least..2 * counted).contains(it)).or_else(|| {
            notes.push(format!(
                "the headers state no rate, so a second is taken to end with frame {}, after {} samples",
                counted - 1,
                counted * frame_tokens
            ));
            Some(counted)
        }))
    }

    /// Sorts a thread's runs. A network may repeat a frame, but two that differ cannot both be right.
    fn without_repeats(&self, id: u16, mut runs: Vec<Run>) -> Result<Vec<Run>, Problem> {
        let copies = |run: &Run, frame| {
            let file = File::open(&self.paths[run.file])?;
            let read = |offset| {
                let mut bytes = vec![0; self.coding.format.frame_bytes];
                file.read_exact_at(&mut bytes, offset).map(|()| bytes)
            };
            run.find_all(&file, frame)?.into_iter().map(read).collect::<std::io::Result<BTreeSet<_>>>()
        };
        runs.sort_by_key(|it| it.frames.start);
        let mut kept: Vec<Run> = Vec::new();
        for mut run in runs {
            run.clip(self.frames.clone());
            let end = kept.last().map_or(0, |it| it.frames.end);
            for frame in run.frames.start..run.frames.end.min(end) {
                let earlier = copies(&kept[kept.partition_point(|it| it.frames.end <= frame)], frame)?;
                if earlier.len() > 1 || earlier != copies(&run, frame)? {
                    let path = &self.paths[run.file];
                    let (offset, name) = (run.find(&File::open(path)?, frame)?, path.display());
                    return unfit(format!(
                        "thread {id} has two different frames for one time, of which one is at byte {offset} of {name}"
                    ));
                }
            }
            run.clip(end..u64::MAX);
            kept.extend((!run.frames.is_empty()).then_some(run));
        }
        Ok(kept)
    }

    /// The tokens for which a thread has no valid frame.
    fn holes(&self, runs: &[Run]) -> Vec<Range<u64>> {
        let token = |frame| (frame - self.frames.start) * self.coding.frame_tokens();
        let starts = [self.frames.start].into_iter().chain(runs.iter().map(|it| it.frames.end));
        let ends = runs.iter().map(|it| it.frames.start).chain([self.frames.end]);
        starts
            .zip(ends)
            .filter(|(start, end)| start < end)
            .map(|(start, end)| token(start)..token(end))
            .collect()
    }

    /// Decodes into `row` from byte `start` on of a thread's payloads, taken end to end. `open` is the last file read.
    fn read_row(
        &self,
        runs: &[Run],
        mut start: u64,
        mut row: &mut [u8],
        payload: &mut [u8],
        open: &mut Option<(usize, File)>,
    ) -> Result<(), Error> {
        let (payload_bytes, growth) = (payload.len() as u64, self.coding.growth());
        while !row.is_empty() {
            let (frame, skipped) = (start / payload_bytes, start % payload_bytes);
            let len = ((payload_bytes - skipped) as usize).min(row.len() / growth);
            let cells = row.split_off_mut(..len * growth).expect("it is no longer than the row");
            match runs
                .get(runs.partition_point(|it| it.frames.end <= frame))
                .filter(|it| it.frames.start <= frame)
            {
                None => cells.fill(0),
                Some(run) => on_file(&self.paths[run.file], || {
                    let file = match open {
                        Some((number, file)) if *number == run.file => file,
                        _ => &mut open.insert((run.file, File::open(&self.paths[run.file])?)).1,
                    };
                    let offset = run.find(file, frame)? + self.coding.format.header_bytes as u64 + skipped;
                    file.read_exact_at(&mut payload[..len], offset)?;
                    self.coding.decode(&payload[..len], cells);
                    Ok(())
                })?,
            }
            start += len as u64;
        }
        Ok(())
    }
}

impl Recording for Reader {
    fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        let (threads, cell_bytes, growth) =
            (self.threads.len(), self.coding.cell_bytes(), self.coding.growth());
        let row_bytes = (TILE_BYTES / threads).max(MIN_ROW_BYTES).next_multiple_of(cell_bytes);
        // A row may begin and end inside a byte of the payload. The spare room also keeps rows in different cache sets.
        let pitch = row_bytes + 64;
        let (mut rows, mut open) = (Buffer::new(threads * pitch), None);
        let mut payload = Buffer::new(self.coding.format.payload_bytes());
        let start = (self.frames.start * self.coding.frame_tokens() + first) * cell_bytes as u64;
        for (tokens, start) in into.chunks_mut(threads * row_bytes).zip((start..).step_by(row_bytes)) {
            let skipped = start as usize % growth;
            let len = (skipped + tokens.len() / threads).next_multiple_of(growth);
            for (runs, row) in self.threads.iter().zip(rows.chunks_mut(pitch)) {
                self.read_row(runs, start / growth as u64, &mut row[..len], &mut payload, &mut open)?;
            }
            interleave(&Vec::from_iter(rows.chunks(pitch).map(|it| &it[skipped..])), cell_bytes, tokens);
        }
        Ok(())
    }
}

/// The seconds from the first valid frame to the last.
fn seconds<'a>(threads: impl Iterator<Item = &'a Thread>) -> Result<Range<u64>, Problem> {
    let seconds = BTreeSet::from_iter(threads.flat_map(|it| &it.valid).map(|it| it.second));
    let mut pairs = seconds.iter().zip(seconds.iter().skip(1));
    if let Some(pair) = pairs.find(|&(before, after)| after - before > MAX_GAP_SECONDS) {
        let [before, after] = [pair.0, pair.1].map(|&it| time_of_elapsed(it).unwrap_or_default());
        return unfit(format!(
            "its frames jump from {before} to {after}; correct their times, or split it there"
        ));
    }
    let ends = seconds.first().zip(seconds.last());
    ends.map_or_else(
        || unfit("it is cut short or invalid, and has no whole valid frame"),
        |(&first, &last)| Ok(first..last + 1),
    )
}

/// The frames from the start of the earliest thread to the end of the latest, and those within every thread's reach.
fn extents<'a>(threads: impl Iterator<Item = &'a Thread>) -> (Range<u64>, Range<u64>) {
    let hull = |one: Range<u64>, other: Range<u64>| one.start.min(other.start)..one.end.max(other.end);
    let reach = |it: &Thread| it.valid.iter().chain(&it.invalid).map(|it| it.frames.clone()).reduce(hull);
    let reaches = Vec::from_iter(threads.filter_map(reach));
    let all = reaches.iter().fold(0..u64::MAX, |all, it| all.start.max(it.start)..all.end.min(it.end));
    (reaches.into_iter().reduce(hull).unwrap_or_default(), all)
}

fn damage(ids: &[u16], holes: &[Vec<Range<u64>>], frame_tokens: u64) -> Option<String> {
    let (first, id) =
        holes.iter().zip(ids).filter_map(|(holes, id)| Some((holes.first()?.start, id))).min()?;
    let count = holes.iter().flatten().map(|it| it.end - it.start).sum::<u64>() / frame_tokens;
    Some(format!("{count} of the frames are invalid or missing, the first at sample {first} of thread {id}"))
}
