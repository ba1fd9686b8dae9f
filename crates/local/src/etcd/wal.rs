//! Reads how far a member's Raft log goes from its write-ahead log. etcd itself would say so only once it can vote.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;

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
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

const ENTRY: i64 = 2;
const SNAPSHOT: i64 = 5;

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
    /// Whatever cannot be read counts as lost.
    pub fn read(data_dir: &Path) -> LogEnd {
        let files = fs::read_dir(data_dir.join("member/wal")).into_iter().flatten().flatten();
        let mut segments: Vec<_> =
            files.map(|file| file.path()).filter(|path| path.extension() == Some("wal".as_ref())).collect();
        segments.sort();
        // The newest segment may have no entry yet.
        let newest = segments[segments.len().saturating_sub(2)..].iter().flat_map(File::open);
        let records = newest
            .map(BufReader::new)
            .flat_map(|mut file| std::iter::from_fn(move || next_record(&mut file)));
        records.fold(LogEnd::default(), |end, record| end.after(&record).unwrap_or(end))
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

/// A record has its length in the low seven bytes of a word, and is padded to whole words. Zeros follow the last.
fn next_record(file: &mut impl Read) -> Option<Record> {
    let mut word = [0; 8];
    file.read_exact(&mut word).ok()?;
    let length = Some(u64::from_le_bytes(word) & (u64::MAX >> 8)).filter(|&length| length > 0)?;
    let mut bytes = Vec::new();
    file.take(length.next_multiple_of(8)).read_to_end(&mut bytes).ok()?;
    Record::decode(bytes.get(..length as usize)?).ok()
}
