//! From heaps, which each have a few antennas, to tokens, which have all.

use std::array::from_fn;

use bytemuck::cast;
use wide::i16x8;

/// So many samples of all antennas are put together while they stay in the cache.
const TILE: usize = 1024;
/// The rows that are read side by side, so that tokens are written in whole vectors.
const BAND: usize = 8;

/// Fills each token with one cell of each row.
pub(crate) fn transpose(rows: &[&[u8]], cell_bytes: usize, tokens: &mut [u8]) {
    let token_bytes = rows.len() * cell_bytes;
    for (tile, tokens) in tokens.chunks_mut(TILE * token_bytes).enumerate() {
        let skipped = tile * TILE * cell_bytes;
        // One antenna in a heap is usual, and a call of `memcpy` for each two bytes would be slow.
        if cell_bytes == 2 {
            let (bands, rest) = rows.as_chunks::<BAND>();
            let tokens = tokens.as_chunks_mut().0;
            for (index, band) in bands.iter().enumerate() {
                squares(band.map(|row| &row[skipped..]), tokens, rows.len(), index * BAND);
            }
            for (index, row) in rest.iter().enumerate() {
                pairs([&row[skipped..]], tokens, rows.len(), bands.len() * BAND + index);
            }
            continue;
        }
        for (index, row) in rows.iter().enumerate() {
            for (token, cell) in tokens.chunks_mut(token_bytes).zip(row[skipped..].chunks(cell_bytes)) {
                token[index * cell_bytes..][..cell_bytes].copy_from_slice(cell);
            }
        }
    }
}

/// Transposes eight samples of eight rows at a time, in vector registers.
fn squares(rows: [&[u8]; BAND], tokens: &mut [[u8; 2]], width: usize, column: usize) {
    let mut blocks = tokens.chunks_exact_mut(BAND * width);
    let count = blocks.len();
    let vectors = rows.map(|row| &row.as_chunks::<{ 2 * BAND }>().0[..count]);
    for (index, block) in blocks.by_ref().enumerate() {
        let square = i16x8::transpose(from_fn(|row| cast(vectors[row][index])));
        for (token, cells) in block.chunks_exact_mut(width).zip(square) {
            token[column..][..BAND].copy_from_slice(&cast::<_, [[u8; 2]; BAND]>(cells));
        }
    }
    pairs(rows.map(|row| &row[2 * BAND * count..]), blocks.into_remainder(), width, column);
}

fn pairs<const N: usize>(rows: [&[u8]; N], tokens: &mut [[u8; 2]], width: usize, column: usize) {
    let count = tokens.len() / width;
    let rows = rows.map(|row| &row.as_chunks::<2>().0[..count]);
    for sample in 0..count {
        let cells: [_; N] = from_fn(|row| rows[row][sample]);
        tokens[sample * width + column..][..N].copy_from_slice(&cells);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_cell_lands_in_its_place() {
        for (width, cell_bytes, samples) in [(19, 2, 2126), (8, 2, 64), (3, 6, 70)] {
            let cell = |row: usize, sample: usize| {
                (0..cell_bytes).map(move |byte| (row * 31 + sample * 7 + byte) as u8)
            };
            let rows: Vec<Vec<u8>> =
                (0..width).map(|row| (0..samples).flat_map(|it| cell(row, it)).collect()).collect();
            let mut tokens = vec![0; width * cell_bytes * samples];
            super::transpose(&rows.iter().map(Vec::as_slice).collect::<Vec<_>>(), cell_bytes, &mut tokens);
            let wanted = (0..samples).flat_map(|sample| (0..width).flat_map(move |row| cell(row, sample)));
            assert!(tokens.into_iter().eq(wanted));
        }
    }
}
