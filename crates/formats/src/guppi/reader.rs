//! The blocks of one observation, each placed in time by its `PKTIDX`.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use retune_buffer::Buffer;
use retune_graph::{Shape, overlap};
use retune_strided::{self as strided, Axis};

use super::header::{Format, Header, SECTOR_BYTES, is_blank_from};
use crate::error::on_file;
use crate::recording::{Contents, Counter, Recording, expect_token, unfit};
use crate::stretch::Stretch;
use crate::{Error, Problem};

const CELL_BYTES: usize = 2;
/// So much is still in a cache when it is transposed.
const READ_BYTES: usize = 512 << 10;
/// A system call costs about as much as copying this, so shorter gaps between channels are read too.
const MAX_SKIPPED_BYTES: usize = 2048;
/// A longer gap is taken for a wrong `PKTIDX`.
const MAX_MISSING_BLOCKS: u64 = 1 << 12;

#[derive(Debug)]
pub(crate) struct Reader {
    format: Format,
    /// In order, with no overlaps.
    blocks: Vec<Block>,
}

#[derive(Debug)]
struct Block {
    path: Arc<Path>,
    /// Where its samples begin in the file.
    offset: u64,
    /// `PKTIDX`, and `PKTSTART`, which is that at the stated start.
    index: u64,
    start_index: u64,
    has_dropped_packets: bool,
    /// `NPKT`.
    packets: Option<u64>,
    /// The token that its first sample is, and those that are taken from it. Of an overlap, the earlier copy counts.
    start: u64,
    tokens: Range<u64>,
}

/// What the files' headers have shown so far.
#[derive(Default)]
struct Scan {
    format: Option<Format>,
    source_name: Option<String>,
    /// That of each file's first block. A recorder may copy the next scan's keys into later ones.
    identity: Option<String>,
    blocks: Vec<Block>,
    notes: Vec<String>,
}

impl Scan {
    fn add_file(&mut self, path: Arc<Path>, shape: &Shape) -> Result<(), Problem> {
        let file = File::open(&path)?;
        let (file_bytes, mut start) = (file.metadata()?.len(), 0);
        while let Some(header) = Header::read(&file, start)? {
            let format = header.format()?;
            self.source_name = self.source_name.take().or_else(|| header.source_name());
            if let Some(keys) = self.format.get_or_insert_with(|| format.clone()).difference(&format) {
                return unfit(format!("its block at byte {start} has another {keys} than the first block"));
            }
            if start == 0 && *self.identity.get_or_insert(header.identity()?) != header.identity()? {
                return unfit("it has another SRC_NAME, BEAM or PKTSTART than the first file");
            }
            expect_token(&format.token(), shape)?;
            let offset = start + header.bytes()?;
            if offset + header.block_bytes()? > file_bytes {
                break;
            }
            self.blocks.push(Block {
                path: path.clone(),
                offset,
                index: header.count("PKTIDX")?.unwrap_or(0),
                start_index: header.count("PKTSTART")?.unwrap_or(0),
                // `DROPBLK` is copied from the recorder's status, and may be that of an earlier block.
                has_dropped_packets: header.number("NDROP")?.or(header.number("DROPBLK")?) > Some(0.0),
                packets: header.count("NPKT")?,
                start: 0,
                tokens: 0..0,
            });
            start = offset + header.block_bytes()?;
            // Some recorders pad the samples as well as the header.
            if header.is_padded()? && !matches!(Header::read(&file, start), Ok(Some(_))) {
                start = start.next_multiple_of(SECTOR_BYTES);
            }
        }
        if let rest @ 1.. = file_bytes.saturating_sub(start) {
            // Zeros that a crash has left may begin inside the last block.
            if let Some((block, format)) =
                self.blocks.last_mut().zip(self.format.as_ref()).filter(|_| start > 0)
            {
                let end = block.offset + format.samples * format.token().bytes() as u64;
                block.has_dropped_packets |= is_blank_from(&file, end - 16)?;
            }
            let name = path.display();
            self.notes.push(format!(
                "the last {rest} bytes of {name} are left out, since they are not a whole block"
            ));
        }
        Ok(())
    }
}

impl Reader {
    /// The files may be in any order.
    pub fn open(paths: &[&Path], shape: &Shape) -> Result<(Reader, Contents), Error> {
        let mut scan = Scan::default();
        paths.iter().try_for_each(|&path| on_file(path, || scan.add_file(path.into(), shape)))?;
        let Some(format) = scan.format.filter(|_| !scan.blocks.is_empty()) else {
            return on_file(paths[0], || unfit("it is cut short, and has no whole block of GUPPI RAW"));
        };
        let mut reader = Reader { format, blocks: scan.blocks };
        let is_inverted = reader.format.bandwidth.map(|it| it < 0.0);
        let since_start = reader.place_blocks(paths.len())?;
        let (holes, mut stated) = (reader.holes(), reader.format.stated);
        let place = since_start.and_then(|it| Some((stated.observation_name(), it.try_into().ok()?)));
        let stretch = stated.start.map(|_| Stretch {
            stream: format!(
                "GUPPI {} {:?}",
                stated.observation_name(),
                (reader.format.bandwidth, scan.identity)
            ),
            span: reader.blocks[0].index..reader.blocks[reader.blocks.len() - 1].index + 1,
            is_first_file: false,
        });
        stated.start.take_if(|_| since_start.is_none());
        let contents = Contents {
            tokens: reader.blocks.last().map_or(0, |it| it.tokens.end),
            token_bytes: shape.bytes(),
            stated,
            tokens_since_start: since_start.unwrap_or(0),
            source_name: scan.source_name,
            place,
            counter: Some(reader.counter()),
            stretch,
            is_inverted,
            has_inverted_channels: is_inverted == Some(true),
            unusual_band: (is_inverted == Some(true)).then_some("a negative OBSBW"),
            bandwidth: reader.format.bandwidth,
            notes: scan.notes,
            damage: holes.first().map(|first| {
                let (count, first) = (holes.iter().map(|it| it.end - it.start).sum::<u64>(), first.start);
                format!(
                    "{count} samples, from number {first} on, are in blocks that are missing (by PKTIDX) \
                     or have dropped packets (by NDROP, NPKT or DROPBLK)"
                )
            }),
            holes: vec![holes],
            ..Contents::default()
        };
        Ok((reader, contents))
    }

    /// Of `PKTIDX`, from one block to the next.
    fn least_rise(&self) -> Option<u64> {
        self.blocks.windows(2).map(|it| it[1].index - it[0].index).filter(|&it| it > 0).min()
    }

    /// One block alone does not show whether `PKTIDX` counts packets or samples.
    fn counter(&self) -> Counter {
        let (format, least) = (&self.format, self.least_rise());
        let step = format.index_step(least).map(|it| format.advance() as f64 / it as f64);
        Counter {
            observation: format!("GUPPI {}", format.stated.observation_name()),
            count: self.blocks[0].index,
            tokens_per_count: step.filter(|_| least.or(format.indices_per_block).is_some()),
            usual_steps: step.into_iter().chain([1.0]).collect(),
            ..Counter::default()
        }
    }

    /// Gives each block its tokens. Returns how many samples after the stated start the first is, if that is known.
    fn place_blocks(&mut self, files: usize) -> Result<Option<i128>, Error> {
        self.blocks.sort_by_key(|it| it.index);
        let least = self.least_rise();
        let Reader { format, blocks } = self;
        let (step, first) = (format.index_step(least), blocks[0].index);
        mark_short_blocks(blocks, format, step);
        blocks[0].tokens = 0..format.samples;
        for next in 1..blocks.len() {
            let [before, after] = &mut blocks[next - 1..=next] else { unreachable!("these are two") };
            let (from, to) = (before.index, after.index);
            let apart = on_file(&after.path, || match (to - from, step.unwrap_or(1)) {
                // Some writers never set it.
                (0, _) if least.is_none() && files == 1 => Ok(1),
                (0, _) => {
                    unfit(format!("a block has the same PKTIDX, {to}, as one of {}", before.path.display()))
                }
                (rise, step) if rise.is_multiple_of(step) && rise / step <= MAX_MISSING_BLOCKS => {
                    Ok(rise / step)
                }
                (_, step) => {
                    unfit(format!("its PKTIDX jumps from {from} to {to}, where a block takes {step}"))
                }
            })?;
            after.start = before.start + apart * format.advance();
            after.tokens = after.start.max(before.tokens.end)..after.start + format.samples;
        }
        let since_start = || {
            let indices = i128::from(first) - i128::from(blocks[0].start_index);
            let step = step.or((indices == 0).then_some(1))?;
            let samples = indices.checked_mul(format.advance().into())?.div_euclid(step.into());
            u64::try_from(samples.abs()).is_ok().then_some(samples)
        };
        Ok(since_start())
    }

    /// A header does not say which of its block's packets were dropped, so none of that block counts as real.
    fn holes(&self) -> Vec<Range<u64>> {
        let gaps = self.blocks.windows(2).map(|it| it[0].tokens.end..it[1].tokens.start);
        let damaged = self.blocks.iter().filter(|it| it.has_dropped_packets).map(|it| it.tokens.clone());
        let mut holes = Vec::from_iter(gaps.filter(|it| !it.is_empty()).chain(damaged));
        holes.sort_by_key(|it| it.start);
        holes
    }

    /// Reads tokens from sample `first` on of a block that is `[time][antenna][channel][pol]`.
    fn read_time_major(&self, block: &Block, first: usize, into: &mut [u8]) -> Result<(), Problem> {
        let Format { antennas, pols, channels, .. } = self.format;
        let row_bytes = channels * pols * CELL_BYTES;
        File::open(&block.path)?.read_exact_at(into, block.offset + (first * antennas * row_bytes) as u64)?;
        let mut pairs = vec![[0; 2 * CELL_BYTES]; channels];
        for row in into.chunks_mut(row_bytes).filter(|_| pols == 2) {
            pairs.as_flattened_mut().copy_from_slice(row);
            let (one, other) = row.as_chunks_mut::<CELL_BYTES>().0.split_at_mut(channels);
            for ((one, other), &pair) in one.iter_mut().zip(other).zip(&pairs) {
                let pair = u32::from_le_bytes(pair);
                (*one, *other) = ((pair as u16).to_le_bytes(), ((pair >> 16) as u16).to_le_bytes());
            }
        }
        Ok(())
    }

    /// The same for a block that is `[antenna][channel][time][pol]`.
    fn read_channel_major(&self, block: &Block, first: usize, into: &mut [u8]) -> Result<(), Problem> {
        let (Format { antennas, pols, channels, samples, .. }, file) =
            (self.format.clone(), File::open(&block.path)?);
        let count = into.len() / (antennas * pols * channels * CELL_BYTES);
        let [skipped, wanted, stored] = [first, count, samples as usize].map(|it| it * pols * CELL_BYTES);
        let pitch = if stored - wanted <= MAX_SKIPPED_BYTES { stored } else { wanted };
        let band = (READ_BYTES / pitch).max(1).next_multiple_of(32).min(channels);
        let mut buffer = Buffer::new(band * pitch);
        for (antenna, channel) in
            (0..antennas).flat_map(|it| (0..channels).step_by(band).map(move |at| (it, at)))
        {
            let band = band.min(channels - channel);
            let rows = &mut buffer[..(band - 1) * pitch + wanted];
            let offsets =
                (block.offset + ((antenna * channels + channel) * stored + skipped) as u64..).step_by(stored);
            for (rows, offset) in
                rows.chunks_mut(if pitch == stored { usize::MAX } else { pitch }).zip(offsets)
            {
                file.read_exact_at(rows, offset)?;
            }
            let axes = [
                Axis { len: band, from: pitch / CELL_BYTES, to: 1 },
                Axis { len: count, from: pols, to: antennas * pols * channels },
                Axis { len: pols, from: 1, to: channels },
            ];
            strided::copy(
                rows,
                &mut into[(antenna * pols * channels + channel) * CELL_BYTES..],
                CELL_BYTES,
                &axes,
            );
        }
        Ok(())
    }
}

/// Some recorders count a lost packet only when a later one of its block comes. So only `NPKT` shows a block that has
/// lost its last packets.
fn mark_short_blocks(blocks: &mut [Block], format: &Format, step: Option<u64>) {
    let most = blocks.iter().filter_map(|it| it.packets).max();
    let (Some(most @ 1..), Some(packet_bytes)) = (most, format.packet_bytes) else { return };
    let packets = |samples: u64| samples * format.token().bytes() as u64 / packet_bytes;
    // Unless `PKTIDX` bears `PKTSIZE` out, a block may have been made of packets of another form.
    let least = step.filter(|&it| it == packets(format.advance())).unwrap_or(0);
    let whole = most.clamp(least, packets(format.samples));
    for block in blocks {
        // They do not count packet 0.
        block.has_dropped_packets |= block.packets.is_some_and(|it| it + u64::from(block.index == 0) < whole);
    }
}

impl Recording for Reader {
    fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        let token_bytes = self.format.token().bytes();
        let (wanted, mut filled) = (first..first + (into.len() / token_bytes) as u64, 0);
        let read = if self.format.is_time_major { Self::read_time_major } else { Self::read_channel_major };
        for block in &self.blocks[self.blocks.partition_point(|it| it.tokens.end <= first)..] {
            let Some(shared) = overlap(&block.tokens, &wanted) else { break };
            let [start, end] = [shared.start, shared.end].map(|it| (it - first) as usize * token_bytes);
            into[std::mem::replace(&mut filled, end)..start].fill(0);
            let skipped = (shared.start - block.start) as usize;
            on_file(&block.path, || read(self, block, skipped, &mut into[start..end]))?;
        }
        into[filled..].fill(0);
        Ok(())
    }
}
