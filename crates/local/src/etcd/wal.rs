//! Reads how far a member's Raft log goes from its write-ahead log. etcd itself would say so only once it can vote.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;

use crc_fast::{CrcAlgorithm, Digest};
use prost::Message;
use serde::{Deserialize, Serialize};

/// The last entry of a log, or zeros if there is none. As in Raft's elections, the greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    /// The CRC-32C of the data of all records so far.
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

const ENTRY: i64 = 2;
/// Opens a segment, with the checksum at the end of the one before.
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
const SECTOR_BYTES: usize = 512;

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

impl LogEnd {
    /// Whatever cannot be read counts as lost. So does the whole of a damaged log, since etcd will not start on it.
    pub fn read(data_dir: &Path) -> LogEnd {
        // A record that is just being written can look damaged once.
        LogEnd::read_sound(data_dir).or_else(|| LogEnd::read_sound(data_dir)).unwrap_or_default()
    }

    fn read_sound(data_dir: &Path) -> Option<LogEnd> {
        let files = fs::read_dir(data_dir.join("member/wal")).into_iter().flatten().flatten();
        let mut segments: Vec<_> =
            files.map(|file| file.path()).filter(|path| path.extension() == Some("wal".as_ref())).collect();
        segments.sort();
        // The newest segment may have no entry yet.
        let mut newest = segments[segments.len().saturating_sub(2)..].iter().flat_map(File::open);
        newest.try_fold(LogEnd::default(), |end, file| end.after_segment(BufReader::new(file)))
    }

    /// `None` if the segment is damaged.
    fn after_segment(mut self, mut file: impl Read) -> Option<LogEnd> {
        let (mut checksum, mut offset) = (0, 0);
        while let Some((bytes, length)) = next_frame(&mut file) {
            offset += size_of::<u64>();
            let Some(record) = Record::decode(&bytes[..length]).ok().filter(|it| it.follows(checksum)) else {
                return is_torn(&bytes, offset).then_some(self);
            };
            offset += bytes.len();
            checksum = record.checksum;
            self = self.after(&record).unwrap_or(self);
        }
        Some(self)
    }

    /// Term 1 has only the entries that each member writes for itself when it first starts.
    pub fn has_seen_a_leader(self) -> bool {
        self.term > 1
    }

    fn after(self, record: &Record) -> Option<LogEnd> {
        match record.kind {
            ENTRY => Entry::decode(&*record.data).ok().map(|Entry { term, index }| LogEnd { term, index }),
            SNAPSHOT => {
                let Snapshot { term, index } = Snapshot::decode(&*record.data).ok()?;
                Some(self.max(LogEnd { term, index }))
            }
            _ => None,
        }
    }
}

impl Record {
    fn follows(&self, checksum: u32) -> bool {
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, u64::from(!checksum));
        digest.update(&self.data);
        self.kind == CHECKSUM || digest.finalize() == u64::from(self.checksum)
    }
}

/// By etcd's rule, a record was torn by a power cut if its part of any sector is all zeros. etcd ends its log there.
fn is_torn(bytes: &[u8], offset: usize) -> bool {
    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
    rest.chunks(SECTOR_BYTES).chain([first]).any(|part| part.iter().all(|&byte| byte == 0))
}

/// A record has its length in the low seven bytes of a word, and is padded to whole words. Zeros follow the last.
fn next_frame(file: &mut impl Read) -> Option<(Vec<u8>, usize)> {
    let mut word = [0; 8];
    file.read_exact(&mut word).ok()?;
    let length = Some(u64::from_le_bytes(word) & (u64::MAX >> 8)).filter(|&length| length > 0)?;
    let mut bytes = Vec::new();
    file.take(length.next_multiple_of(8)).read_to_end(&mut bytes).ok()?;
    (bytes.len() as u64 >= length).then_some((bytes, length as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_log_ends_early_and_a_damaged_one_is_lost() {
        let (mut log, mut digest) = (Vec::new(), Digest::new(CrcAlgorithm::Crc32Iscsi));
        for index in 1..=100 {
            let data = Entry { term: 2, index }.encode_to_vec();
            digest.update(&data);
            let record = Record { kind: ENTRY, checksum: digest.finalize() as u32, data }.encode_to_vec();
            log.extend((record.len() as u64).to_le_bytes());
            log.extend(record);
            log.resize(24 * index as usize, 0);
        }
        let end = |log: &[u8]| LogEnd::default().after_segment(log).map(|end| end.index);
        assert_eq!(end(&log), Some(100));
        log[SECTOR_BYTES..2 * SECTOR_BYTES].fill(0);
        assert_eq!(end(&log), Some(21));
        log[20] ^= 1;
        assert_eq!(end(&log), None);
    }
}
