//! What a block of input holds: tokens, and the flags that say which of them are real.
//!
//! Zeros that arrived look like those that stand for a loss, so only their source can tell them apart. It states that
//! in the block itself, and whoever has the tokens then has their flags.
//!
//! Flags are kept for runs of bytes, and know nothing of stretches. So a block may be cut after any token.

use std::ops::Range;

use bytes::Bytes;
use crc_fast::Digest;
use retune_buffer::Buffer;
use retune_graph::Graph;
use serde::{Deserialize, Serialize};

use crate::model::block::CHECKSUM;
use crate::model::frames::input_shape;

/// Tokens beyond so many runs of a block get no row. That bounds the memory which a node needs to read a list.
const MAX_RUNS: usize = 1 << 18;

/// The most that a run takes in a list, besides the bits of its row.
const RUN_BYTES: usize = 8;

/// Whole tokens of one source, with their flags.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Content {
    pub bytes: Bytes,
    pub flags: BlockFlags,
}

/// One token's flags. It has a bit for each that is 0, so that a real token's row is empty however wide it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FlagRow(Vec<u8>);

/// The flags of a block's tokens. Those of a source that states none have no row.
///
/// It is stored. Equal flags have one form, since neighbouring runs differ and the last has a row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockFlags(Vec<Run>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    /// The byte of the block at which it ends.
    end: usize,
    row: Option<FlagRow>,
}

/// What a label says of its block's flags. It is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FlagsForm {
    /// No token has any, as in all blocks of releases before cluster version 31.
    #[default]
    Absent,
    /// This usual case needs no list, which would cost a copy of the block and another page of disk.
    AllReal,
    /// The body ends with a [`BlockFlags`] of so many bytes.
    Listed { len: u32 },
}

impl Content {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn slice(&self, bytes: Range<usize>) -> Content {
        Content { flags: self.flags.slice(bytes.clone()), bytes: self.bytes.slice(bytes) }
    }

    /// Takes off the first `len` bytes, and returns them.
    pub fn split_to(&mut self, len: usize) -> Content {
        let first = self.slice(0..len);
        *self = self.slice(len..self.len());
        first
    }

    /// What a label says of it: the form of its flags, and its `crc`.
    pub(crate) fn checksum(&self) -> (FlagsForm, u32) {
        let ((form, list), mut sum) = (self.flags.encode(self.len()), Digest::new(CHECKSUM));
        sum.update(&self.bytes);
        sum.update(&list);
        (form, sum.finalize() as u32)
    }

    pub fn join(pieces: &[Content]) -> Content {
        let (mut buffer, mut flags) =
            (Buffer::new(pieces.iter().map(Content::len).sum()), BlockFlags::default());
        pieces.iter().fold(0, |at, piece| {
            buffer[at..][..piece.len()].copy_from_slice(&piece.bytes);
            piece.flags.rows().for_each(|(it, row)| flags.push(at + it.start..at + it.end, row.clone()));
            at + piece.len()
        });
        Content { bytes: buffer.freeze(), flags }
    }
}

/// The body that has these samples, packed or not, and this list of flags.
pub(crate) fn with_list(samples: Bytes, list: Vec<u8>) -> Bytes {
    if list.is_empty() { samples } else { Content::join(&[samples, list.into()].map(Content::from)).bytes }
}

impl From<Bytes> for Content {
    fn from(bytes: Bytes) -> Content {
        Content { bytes, flags: BlockFlags::default() }
    }
}

impl FlagRow {
    /// From a byte for each flag, as an input of flags has them.
    pub fn new(flags: &[u8]) -> FlagRow {
        let used = flags.iter().rposition(|&it| it == 0).map_or(0, |last| last + 1);
        let byte = |flags: &[u8]| flags.iter().rev().fold(0, |bits, &it| bits << 1 | u8::from(it == 0));
        FlagRow(flags[..used].chunks(8).map(byte).collect())
    }

    /// The reverse.
    pub fn write_to(&self, flags: &mut [u8]) {
        for (index, flag) in flags.iter_mut().enumerate() {
            *flag = self.0.get(index / 8).map_or(1, |bits| !bits >> (index % 8) & 1);
        }
    }
}

impl BlockFlags {
    /// Gives a row to some `bytes`, which must lie beyond all that have one.
    pub fn push(&mut self, bytes: Range<usize>, row: FlagRow) {
        let (end, is_full) = (self.end(), self.0.len() >= MAX_RUNS);
        assert!(end <= bytes.start, "flags are given in order");
        match self.0.last_mut() {
            _ if bytes.is_empty() => {}
            Some(last) if end == bytes.start && last.row.as_ref() == Some(&row) => last.end = bytes.end,
            _ if is_full => {}
            _ => {
                self.0.extend((end < bytes.start).then_some(Run { end: bytes.start, row: None }));
                self.0.push(Run { end: bytes.end, row: Some(row) });
            }
        }
    }

    pub fn row_at(&self, byte: usize) -> Option<&FlagRow> {
        self.0.get(self.0.partition_point(|run| run.end <= byte))?.row.as_ref()
    }

    /// Whether any of these bytes has a row.
    pub fn has_any(&self, bytes: Range<usize>) -> bool {
        !self.slice(bytes).0.is_empty()
    }

    pub fn slice(&self, bytes: Range<usize>) -> BlockFlags {
        let (mut flags, mut start) = (BlockFlags::default(), 0);
        for run in &self.0[self.0.partition_point(|run| run.end <= bytes.start)..] {
            let end = run.end.min(bytes.end) - bytes.start;
            run.row.iter().for_each(|row| flags.push(start..end, row.clone()));
            if end == bytes.len() {
                break;
            }
            start = end;
        }
        flags
    }

    fn end(&self) -> usize {
        self.0.last().map_or(0, |run| run.end)
    }

    fn rows(&self) -> impl Iterator<Item = (Range<usize>, &FlagRow)> {
        let starts = [0].into_iter().chain(self.0.iter().map(|run| run.end));
        starts.zip(&self.0).filter_map(|(start, run)| Some((start..run.end, run.row.as_ref()?)))
    }

    /// What the label of a block of `len` bytes says of them, and the list with which its body ends.
    pub(crate) fn encode(&self, len: usize) -> (FlagsForm, Vec<u8>) {
        match &self.0[..] {
            [] => (FlagsForm::Absent, Vec::new()),
            [Run { end, row: Some(row) }] if *end == len && row.0.is_empty() => {
                (FlagsForm::AllReal, Vec::new())
            }
            _ => {
                let list = postcard::to_stdvec(self).expect("flags always encode");
                (FlagsForm::Listed { len: list.len().try_into().expect("no block is so long") }, list)
            }
        }
    }

    /// The reverse. It refuses all that [`BlockFlags::encode`] would not have given.
    pub(crate) fn decode(form: FlagsForm, list: &[u8], len: usize) -> Option<BlockFlags> {
        let told = match form {
            FlagsForm::Absent => return Some(BlockFlags::default()),
            FlagsForm::AllReal => BlockFlags(vec![Run { end: len, row: Some(FlagRow::default()) }]),
            FlagsForm::Listed { .. } => {
                // The last push may add two runs.
                postcard::from_bytes(list).ok().filter(|&runs: &usize| runs <= MAX_RUNS + 1)?;
                postcard::from_bytes(list).ok()?
            }
        };
        if !told.0.is_sorted_by_key(|run| run.end) || told.end() > len {
            return None;
        }
        let flags = told.slice(0..len);
        let (our_form, our_list) = flags.encode(len);
        (our_form == form && our_list == list).then_some(flags)
    }
}

impl FlagsForm {
    /// The most bytes that a list can need for each of its block's, which is when each has a run of its own.
    const MAX_LIST_RATIO: usize = 8;

    pub fn list_len(self) -> usize {
        if let FlagsForm::Listed { len } = self { len as usize } else { 0 }
    }

    /// Whether a block of `len` bytes could need so long a list.
    pub(crate) fn suits(self, len: usize) -> bool {
        self.list_len() <= len.saturating_mul(FlagsForm::MAX_LIST_RATIO)
    }
}

/// The longest list that a gateway or a feed gives a block of so many `tokens`, each with so many `elements` of an input.
/// It is 0 unless the program has an input that could take their flags.
pub(crate) fn max_list_bytes(graph: &Graph, input: usize, tokens: u64, elements: usize) -> usize {
    let list_bytes = |flags: usize| {
        let runs = tokens.div_ceil(graph.flag_stretch(input, flags)?) as usize + 1;
        let span = input_shape(graph, input).elements() / input_shape(graph, flags).elements();
        Some(runs.min(MAX_RUNS + 1) * (RUN_BYTES + elements.div_ceil(span).div_ceil(8)))
    };
    (0..graph.inputs.len()).filter_map(list_bytes).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROWS: [Option<&[u8]>; 3] = [None, Some(&[1; 10]), Some(&[1, 0, 1, 1, 1, 1, 1, 1, 0, 1])];

    /// Five tokens of two bytes, each with the row of one ternary digit.
    fn content(pattern: usize) -> (Content, Vec<Option<&'static [u8]>>) {
        let (rows, mut flags) =
            (Vec::from_iter((0..5).map(|it| ROWS[pattern / 3_usize.pow(it) % 3])), BlockFlags::default());
        for (token, row) in rows.iter().enumerate() {
            row.iter().for_each(|row| flags.push(2 * token..2 * token + 2, FlagRow::new(row)));
        }
        (Content { bytes: (0..10).collect(), flags }, rows)
    }

    #[test]
    fn each_token_keeps_its_flags_wherever_a_block_is_cut_and_joined() {
        for (whole, rows) in (0..243).map(content) {
            for cut in 0..=5 {
                let mut rest = whole.clone();
                let head = rest.split_to(2 * cut);
                for (part, rows) in [(&head, &rows[..cut]), (&rest, &rows[cut..])] {
                    let (form, list) = part.flags.encode(part.len());
                    assert!(form.suits(part.len()));
                    let flags = BlockFlags::decode(form, &list, part.len()).unwrap();
                    for (token, row) in rows.iter().enumerate() {
                        let mut read = [7; 10];
                        let read = flags.row_at(2 * token).map(|it| it.write_to(&mut read)).map(|()| read);
                        assert_eq!(read.as_ref().map(|it| &it[..]), *row);
                    }
                    assert_eq!(flags.row_at(part.len()), None);
                }
                assert_eq!(Content::join(&[head, rest]), whole);
            }
        }
    }

    #[test]
    fn only_a_block_with_a_loss_or_with_flags_for_a_part_has_a_list() {
        let form = |pattern| content(pattern).0.flags.encode(10);
        assert_eq!([0, 121].map(form), [(FlagsForm::Absent, vec![]), (FlagsForm::AllReal, vec![])]);
        assert_eq!(form(242), (FlagsForm::Listed { len: 6 }, vec![1, 10, 1, 2, 2, 1]));
        assert_eq!(form(3), (FlagsForm::Listed { len: 6 }, vec![2, 2, 0, 4, 1, 0]));
    }

    #[test]
    fn a_list_that_no_source_would_write_is_refused() {
        let decode = |list: &[u8]| BlockFlags::decode(FlagsForm::Listed { len: list.len() as u32 }, list, 10);
        assert!(decode(&[2, 2, 0, 4, 1, 0]).is_some());
        let lists: [&[u8]; 7] = [
            &[0],
            &[1, 11, 1, 0],
            &[2, 4, 0, 2, 1, 0],
            &[2, 2, 1, 0, 4, 1, 0],
            &[2, 2, 1, 0, 4, 0],
            &[2, 2, 0, 4, 1, 0, 9],
            &[2, 2, 0, 4],
        ];
        assert!(lists.into_iter().all(|list| decode(list).is_none()));
    }
}
