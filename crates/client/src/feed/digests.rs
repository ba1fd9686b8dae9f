//! Tells files by their contents.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::record::{Digest, File, Hashing, digest};
use crate::{Result, Samples};

/// [`Hashing::Whole`] is a hash list of pieces of about this size. Digests are stored, so none of these may change.
const PIECE_BYTES: usize = 1 << 20;
/// How many stretches of a file, and how much of each, go into [`Hashing::Sampled`].
const PROBES: u64 = 256;
const PROBE_BYTES: usize = 16 << 10;
/// Up to this size of the slice, the stretches are so long that they cover it.
const MAX_FULLY_PROBED_BYTES: u64 = 64 << 20;

/// What has been hashed of some samples. They are read once, however many of their prefixes are asked for.
#[derive(Default)]
pub(super) struct Digests {
    pieces: Vec<[u8; 32]>,
    known: BTreeMap<(u64, Hashing), Digest>,
}

impl Digests {
    /// The entry that a file of only the first `tokens` would have.
    pub fn of_first(&mut self, samples: &Samples, tokens: u64, hashing: Hashing) -> Result<File> {
        let digest = match (self.known.get(&(tokens, hashing)), hashing) {
            (Some(&known), _) => known,
            (None, Hashing::Whole) => self.whole(samples, tokens)?,
            (None, Hashing::Sampled) => sampled(samples, tokens)?,
        };
        self.known.insert((tokens, hashing), digest);
        Ok(File { tokens, hashing, digest })
    }

    pub fn begins_with(&mut self, samples: &Samples, file: File) -> Result<bool> {
        Ok(samples.tokens() >= Some(file.tokens)
            && self.of_first(samples, file.tokens, file.hashing)? == file)
    }

    fn whole(&mut self, samples: &Samples, tokens: u64) -> Result<Digest> {
        let (length, a_read) =
            (PIECE_BYTES.div_ceil(samples.token_bytes()) as u64, samples.tokens_a_read().max(1));
        let hash = |piece: usize| -> Result<[u8; 32]> {
            let (mut hasher, end) = (blake3::Hasher::new(), tokens.min((piece as u64 + 1) * length));
            for first in (piece as u64 * length..end).step_by(a_read as usize) {
                hasher.update(&samples.read(first..end.min(first + a_read))?);
            }
            Ok(hasher.finalize().into())
        };
        let count = (tokens / length) as usize;
        let more: Result<Vec<_>> = (self.pieces.len()..count).into_par_iter().map(hash).collect();
        self.pieces.extend(more?);
        Ok(digest(
            blake3::Hasher::new()
                .update(self.pieces[..count].as_flattened())
                .update(&hash(count)?)
                .finalize(),
        ))
    }
}

fn sampled(samples: &Samples, tokens: u64) -> Result<Digest> {
    let stretch = match tokens.saturating_mul(samples.token_bytes() as u64) {
        ..=MAX_FULLY_PROBED_BYTES => tokens.div_ceil(PROBES),
        _ => PROBE_BYTES.div_ceil(samples.token_bytes()) as u64,
    };
    let mut hasher = blake3::Hasher::new();
    for probe in 0..=PROBES {
        let first = tokens.saturating_sub(stretch) * probe / PROBES;
        hasher.update(&samples.read(first..tokens.min(first + stretch))?);
    }
    Ok(digest(hasher.finalize()))
}
