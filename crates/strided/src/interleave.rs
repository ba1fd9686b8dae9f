//! From rows, which each have a few antennas, to tokens, which have all.

use std::array::from_fn;

use bytemuck::{cast, cast_slice};
use wide::{i16x8, u8x16};

/// So many samples of all antennas are put together while they stay in the cache.
const TILE: usize = 1024;
/// The rows that are read side by side, so that tokens are written in whole vectors.
const BAND: usize = 8;
const CACHE_LINE: usize = 64;

/// Fills each token with one cell of each row.
pub fn interleave(rows: &[&[u8]], cell_bytes: usize, tokens: &mut [u8]) {
    let token_bytes = rows.len() * cell_bytes;
    if let [row] = rows {
        return tokens.copy_from_slice(&row[..tokens.len()]);
    }
    for (tile, tokens) in tokens.chunks_mut(TILE * token_bytes).enumerate() {
        let (skipped, length) = (tile * TILE * cell_bytes, tokens.len() / rows.len());
        let (width, mut column) = (rows.len(), 0);
        while column < width {
            let row = |at: usize| &rows[column + at][skipped..];
            // Those of the next band, which after the last is the first of the next tile.
            let next_row = |at: usize| match rows.get(column + BAND + at) {
                Some(row) => (*row, skipped),
                None => (rows[at], skipped + length),
            };
            // Small cells are usual, and a call of `memcpy` for each would be slow.
            column += match (cell_bytes, width - column) {
                (1, 16..) => bytes::<16>(from_fn(row), tokens, width, column),
                (1, 8..) => bytes::<8>(from_fn(row), tokens, width, column),
                (1, 4..) => bytes::<4>(from_fn(row), tokens, width, column),
                (1, 2..) => bytes::<2>(from_fn(row), tokens, width, column),
                (1, _) => cells::<1, 1>(from_fn(row), tokens, width, column),
                (2, BAND..) => squares(from_fn(row), from_fn(next_row), tokens, width, column),
                (2, 2..) => cells::<2, 2>(from_fn(row), tokens, width, column),
                (2, _) => cells::<2, 1>(from_fn(row), tokens, width, column),
                (4, 2..) => cells::<4, 2>(from_fn(row), tokens, width, column),
                (5, BAND..) => cells::<5, BAND>(from_fn(row), tokens, width, column),
                (5, 2..) => cells::<5, 2>(from_fn(row), tokens, width, column),
                (8, 2..) => cells::<8, 2>(from_fn(row), tokens, width, column),
                _ => {
                    for (token, cell) in tokens.chunks_mut(token_bytes).zip(row(0).chunks(cell_bytes)) {
                        token[column * cell_bytes..][..cell_bytes].copy_from_slice(cell);
                    }
                    1
                }
            };
        }
    }
}

/// Interleaves 16 samples of `N` rows at a time, by one perfect shuffle for each doubling of `N`. Returns `N`.
fn bytes<const N: usize>(rows: [&[u8]; N], tokens: &mut [u8], width: usize, column: usize) -> usize {
    let mut blocks = tokens.chunks_exact_mut(16 * width);
    let count = blocks.len();
    let vectors = rows.map(|row| &row.as_chunks::<16>().0[..count]);
    for (index, block) in blocks.by_ref().enumerate() {
        let mut mixed: [u8x16; N] = from_fn(|row| cast(vectors[row][index]));
        for _ in 0..N.ilog2() {
            let before = mixed;
            for at in 0..N / 2 {
                mixed[2 * at] = u8x16::interleave_low(before[at], before[at + N / 2]);
                mixed[2 * at + 1] = u8x16::interleave_high(before[at], before[at + N / 2]);
            }
        }
        let mixed: &[u8] = cast_slice(&mixed);
        if width == N {
            block.copy_from_slice(mixed);
            continue;
        }
        for (token, cells) in block.chunks_exact_mut(width).zip(mixed.as_chunks::<N>().0) {
            token[column..][..N].copy_from_slice(cells);
        }
    }
    cells::<1, N>(rows.map(|row| &row[16 * count..]), blocks.into_remainder(), width, column)
}

/// Transposes eight samples of eight rows at a time, in vector registers. Returns 8.
///
/// Neither side is in the cache, and the processor foresees neither. So this fetches the `next` rows, each from an offset
/// on, and its share of the tokens that follow.
fn squares(
    rows: [&[u8]; BAND],
    next: [(&[u8], usize); BAND],
    tokens: &mut [u8],
    width: usize,
    column: usize,
) -> usize {
    const SQUARE_BYTES: usize = 2 * BAND * BAND;
    let (block_bytes, share) = (2 * BAND * width, tokens.len() + tokens.len() / width * column);
    let mut blocks = tokens.as_chunks_mut::<2>().0.chunks_exact_mut(BAND * width);
    let count = blocks.len();
    let vectors = rows.map(|row| &row.as_chunks::<{ 2 * BAND }>().0[..count]);
    for (index, block) in blocks.by_ref().enumerate() {
        for (row, start) in &next[index % 4 * 2..][..2] {
            prefetch(row, start + index / 4 * CACHE_LINE);
        }
        let later = share + index * SQUARE_BYTES - index * block_bytes;
        prefetch(block.as_flattened(), later);
        prefetch(block.as_flattened(), later + CACHE_LINE);
        let square = i16x8::transpose(from_fn(|row| cast(vectors[row][index])));
        for (token, cells) in block.chunks_exact_mut(width).zip(square) {
            token[column..][..BAND].copy_from_slice(&cast::<_, [[u8; 2]; BAND]>(cells));
        }
    }
    cells::<2, BAND>(
        rows.map(|row| &row[2 * BAND * count..]),
        blocks.into_remainder().as_flattened_mut(),
        width,
        column,
    )
}

/// `offset` may lie beyond the end of `bytes`.
#[allow(unsafe_code)]
#[inline(always)]
fn prefetch(bytes: &[u8], offset: usize) {
    let _address = bytes.as_ptr().wrapping_add(offset);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it accepts any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address.cast())
    }
}

/// Copies the cells of `N` rows one by one. Returns `N`.
fn cells<const CELL: usize, const N: usize>(
    rows: [&[u8]; N],
    tokens: &mut [u8],
    width: usize,
    column: usize,
) -> usize {
    let tokens = tokens.as_chunks_mut::<CELL>().0;
    let count = tokens.len() / width;
    let rows = rows.map(|row| &row.as_chunks::<CELL>().0[..count]);
    for sample in 0..count {
        for (cell, row) in tokens[sample * width + column..][..N].iter_mut().zip(rows) {
            *cell = row[sample];
        }
    }
    N
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_cell_lands_in_its_place() {
        for (width, cell_bytes, samples) in [
            (19, 2, 2126),
            (8, 2, 64),
            (3, 6, 70),
            (19, 5, 1030),
            (1, 3, 9),
            (31, 1, 1061),
            (4, 1, 99),
            (2, 2, 77),
        ] {
            let cell = |row: usize, sample: usize| {
                (0..cell_bytes).map(move |byte| (row * 31 + sample * 7 + byte) as u8)
            };
            let rows: Vec<Vec<u8>> =
                (0..width).map(|row| (0..samples).flat_map(|it| cell(row, it)).collect()).collect();
            let mut tokens = vec![0; width * cell_bytes * samples];
            super::interleave(&rows.iter().map(Vec::as_slice).collect::<Vec<_>>(), cell_bytes, &mut tokens);
            let wanted = (0..samples).flat_map(|sample| (0..width).flat_map(move |row| cell(row, sample)));
            assert!(tokens.into_iter().eq(wanted));
        }
    }
}
