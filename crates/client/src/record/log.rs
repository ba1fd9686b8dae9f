//! The part of a slice's record that says which files it has been fed.

use std::ops::Range;

use retune_formats::Counter;
use serde::{Deserialize, Serialize};

use super::Scan;

/// A log keeps at least so many of each, however little room it has. Release d8f0b98b kept no more.
pub(super) const MIN_FILES: usize = 16;
pub(super) const MIN_OBSERVATIONS: usize = 8;
pub(super) const MIN_SCANS: usize = 8;

pub(crate) type Digest = [u8; 6];

pub(crate) fn digest(hash: blake3::Hash) -> Digest {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Hashing {
    /// That of cluster version 29, which leaves out most of a file of over 64 MiB.
    Sampled,
    Whole,
}

/// The samples of one feed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct File {
    pub tokens: u64,
    pub hashing: Hashing,
    pub digest: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FeedLog {
    /// Those that were begun, oldest first.
    #[serde(with = "runs")]
    pub(super) files: Vec<File>,
    pub(super) newest: Newest,
    /// Oldest first.
    pub(super) observations: Vec<Observation>,
    /// In order. They do not overlap.
    pub(super) scans: Vec<Scan>,
    pub(super) forgotten: Option<Forgotten>,
    /// Of the ids of the threads in the last VDIF file.
    pub(super) threads: Option<Digest>,
}

/// Where an observation lies in the stream, going by the last of its files that was begun. See [`Counter`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Observation {
    pub name: Digest,
    /// Its counter had this value at `token`.
    pub count: u64,
    pub token: i128,
    pub tokens_per_count: Option<f64>,
}

/// Bounds on the entries that have been dropped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Forgotten {
    /// None had a sample of a later time.
    pub until: Option<i128>,
    /// The scans among them lay within these tokens.
    pub scans: Range<u64>,
}

/// Where the newest file lies, in tokens of the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Newest {
    Unfinished {
        start: u64,
    },
    /// The end may lie among zeros, if those stood in for the source while the file was due.
    Finished {
        end: u64,
    },
    /// There is none, or something else was sent after a part of it.
    #[default]
    Unknown,
}

/// What the earlier files of an observation say of putting another at some token.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Place {
    Fits,
    /// It belongs at this token.
    Elsewhere(i128),
    /// It is not known how many tokens its counter has passed since.
    Unknown,
}

impl FeedLog {
    pub fn files(&self) -> &[File] {
        &self.files
    }

    pub fn scans(&self) -> &[Scan] {
        &self.scans
    }

    /// The tokens whose times may have been dropped.
    pub fn forgotten_scans(&self) -> Range<u64> {
        self.forgotten.as_ref().map_or(0..0, |it| it.scans.clone())
    }

    /// Whether the dropped entries may have been of an observation that began at this time.
    pub fn may_have_forgotten(&self, began: Option<i128>) -> bool {
        self.forgotten.as_ref().is_some_and(|it| began <= it.until)
    }

    /// The latest time that any sample is known to have.
    pub fn last_time(&self) -> Option<i128> {
        self.scans.iter().map(Scan::last_time).max().max(self.forgotten.as_ref().and_then(|it| it.until))
    }

    /// For a file that would begin at `token`. `None` unless a file of its observation is remembered.
    pub fn judge(&self, counter: &Counter, token: u64) -> Option<Place> {
        let known = self.observations.iter().find(|it| it.name == name_of(counter))?;
        let counts = (i128::from(counter.count) - i128::from(known.count)) as f64;
        let place = |step: f64| {
            let since = ((counts * step).round() as i128).saturating_add(counter.tokens_after.into());
            let at = known.token.saturating_add(since);
            let fits = at.abs_diff(token.into()) <= (counter.slack as f64 * step).round() as u128;
            if fits { Place::Fits } else { Place::Elsewhere(at) }
        };
        Some(match (known.tokens_per_count, counter.tokens_per_count) {
            (Some(earlier), Some(ours)) if earlier != ours => Place::Unknown,
            (Some(step), _) | (_, Some(step)) => place(step),
            _ if counts == 0.0 => place(0.0),
            _ if counter.usual_steps.iter().any(|&it| place(it) == Place::Fits) => Place::Fits,
            _ => Place::Unknown,
        })
    }

    /// Where the newest file begins, if its feed has not finished.
    pub fn unfinished_start(&self) -> Option<u64> {
        if let Newest::Unfinished { start } = self.newest { Some(start) } else { None }
    }

    pub fn has_unfinished(&self) -> bool {
        self.unfinished_start().is_some()
    }

    /// Where the newest file ends, or will once it is finished.
    pub fn end(&self) -> Option<u64> {
        match self.newest {
            Newest::Unfinished { start } => Some(start.saturating_add(self.files.last()?.tokens)),
            Newest::Finished { end } => Some(end),
            Newest::Unknown => None,
        }
    }

    pub fn finished_end(&self) -> Option<u64> {
        self.end().filter(|_| !self.has_unfinished())
    }

    pub fn begin(&mut self, file: File, start: u64) {
        self.files.push(file);
        self.newest = Newest::Unfinished { start };
    }

    /// Drops the times of the tokens from `end` on.
    pub fn cut_scans(&mut self, end: u64) {
        self.scans.retain_mut(|scan| {
            scan.tokens.end = scan.tokens.end.min(end);
            !scan.tokens.is_empty()
        });
    }

    /// Records when the newest file was taken. It joins the last scan if it follows that without a break.
    pub fn add_scan(&mut self, scan: Scan) {
        let Range { start, end } = scan.tokens;
        self.cut_scans(start);
        match self.scans.last_mut() {
            Some(last)
                if last.tokens.end == start
                    && last.band == scan.band
                    && [start, end].iter().all(|&it| last.agrees_at(&scan, it) == Some(true)) =>
            {
                (last.tokens.end, last.rate) = (end, last.rate.or(scan.rate));
            }
            _ => self.scans.push(scan),
        }
    }

    /// Records that a file with this counter begins at `token`.
    pub fn place(&mut self, counter: &Counter, token: u64) {
        let name = name_of(counter);
        let earlier = self.observations.extract_if(.., |it| it.name == name).last();
        self.observations.push(Observation {
            name,
            count: counter.count,
            token: i128::from(token) - i128::from(counter.tokens_after),
            tokens_per_count: counter.tokens_per_count.or(earlier.and_then(|it| it.tokens_per_count)),
        });
    }

    /// Whether an earlier VDIF file had other threads than these.
    pub fn has_other_threads(&self, threads: &[u16]) -> bool {
        self.threads.zip(digest_of_threads(threads)).is_some_and(|(earlier, ours)| earlier != ours)
    }

    pub fn set_threads(&mut self, threads: &[u16]) {
        self.threads = digest_of_threads(threads).or(self.threads);
    }

    /// All of the newest file is in the stream.
    pub fn finish(&mut self) {
        self.newest = self.end().map_or(Newest::Unknown, |end| Newest::Finished { end });
    }

    /// Something that is no file has ended at this token, among zeros, so whatever comes next begins there.
    pub fn finish_at(&mut self, end: u64) {
        self.newest = Newest::Finished { end };
    }

    /// Something else is sent, after which no file can be resumed.
    pub fn abandon(&mut self) {
        if self.has_unfinished() {
            self.newest = Newest::Unknown;
        }
    }

    /// Drops the entry that is least missed, if any may go. The first file and scan stay, since a script that is run
    /// again begins with those.
    pub(super) fn forget_one(&mut self) -> bool {
        let mut forgotten = Forgotten { until: self.last_time(), scans: self.forgotten_scans() };
        if self.files.len() > MIN_FILES {
            self.files.remove(1);
        } else if self.observations.len() > MIN_OBSERVATIONS {
            self.observations.remove(0);
        } else if self.scans.len() > MIN_SCANS {
            forgotten.scans =
                self.scans[0].tokens.end..self.scans.remove(1).tokens.end.max(forgotten.scans.end);
        } else {
            return false;
        }
        self.forgotten = Some(forgotten);
        true
    }
}

fn digest_of_threads(ids: &[u16]) -> Option<Digest> {
    (!ids.is_empty())
        .then(|| digest(blake3::hash(&Vec::from_iter(ids.iter().flat_map(|it| it.to_le_bytes())))))
}

fn name_of(counter: &Counter) -> Digest {
    digest(blake3::hash(counter.observation.as_bytes()))
}

/// Run-length encoding of the files' lengths, which are mostly the same.
mod runs {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Digest, File, Hashing};

    type Run = (u64, Hashing, Vec<Digest>);

    pub fn serialize<S: Serializer>(files: &[File], out: S) -> Result<S::Ok, S::Error> {
        let runs = files.chunk_by(|a, b| (a.tokens, a.hashing) == (b.tokens, b.hashing));
        let run = |it: &[File]| (it[0].tokens, it[0].hashing, it.iter().map(|file| file.digest).collect());
        Vec::<Run>::from_iter(runs.map(run)).serialize(out)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<File>, D::Error> {
        let files = |(tokens, hashing, digests): Run| {
            digests.into_iter().map(move |digest| File { tokens, hashing, digest })
        };
        Ok(Vec::<Run>::deserialize(from)?.into_iter().flat_map(files).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;

    #[test]
    fn a_long_log_with_no_room_is_short_and_keeps_its_first_and_latest_files() {
        let file = |number: u64| File {
            tokens: 1 << 48,
            hashing: Hashing::Whole,
            digest: digest(blake3::hash(&number.to_le_bytes())),
        };
        let counter = |observation: u64| Counter {
            observation: observation.to_string(),
            count: u64::MAX,
            tokens_after: 0,
            slack: 0,
            tokens_per_count: Some(1.0),
            usual_steps: Vec::new(),
        };
        let mut record = Record::default();
        (0..100).for_each(|number| record.log.begin(file(number), u64::MAX));
        assert!(record.fit(0).len() < 512);
        (0..100).for_each(|observation| record.log.place(&counter(observation), 0));
        assert!(record.fit(0).len() < 800);
        for start in u64::MAX - 100..u64::MAX {
            let time = retune_formats::Timestamp::MAX.as_nanosecond();
            record.log.add_scan(Scan {
                tokens: start..start + 1,
                time,
                rate: Some(1e-3),
                band: <_>::default(),
            });
        }
        let note = record.fit(0);
        assert!(note.len() < 1400);

        let log = Record::parse(&note).log;
        assert_eq!(log, record.log);
        assert!(log.files.iter().copied().eq([0].into_iter().chain(85..100).map(file)));
        assert!(log.scans.iter().map(|it| u64::MAX - it.tokens.start).eq([100, 7, 6, 5, 4, 3, 2, 1]));
        assert_eq!([91, 92].map(|it| log.judge(&counter(it), 0)), [None, Some(Place::Fits)]);
        assert_eq!(log.unfinished_start(), Some(u64::MAX));
    }
}
