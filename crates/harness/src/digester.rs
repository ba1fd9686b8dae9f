//! Hashes one consumer's outputs frame by frame, however they are cut up when they come.

use crate::job::Job;
use crate::record::Digest;

pub struct Digester<'a> {
    job: &'a Job,
    consumer: usize,
    next: u64,
    hasher: blake3::Hasher,
}

impl<'a> Digester<'a> {
    /// Token number `first` must be the first of its frame.
    pub fn new(job: &'a Job, consumer: usize, first: u64) -> Digester<'a> {
        Digester { job, consumer, next: first, hasher: blake3::Hasher::new() }
    }

    /// Takes the next tokens, and returns the digests of the frames that they complete.
    pub fn add(&mut self, mut bytes: &[u8]) -> Vec<Digest> {
        let (tap, mut digests) = (&self.job.consumers[self.consumer], vec![]);
        let token_bytes = tap.shape.bytes();
        while bytes.len() >= token_bytes {
            let tokens = self.job.tokens_in(tap, self.job.frame_of(tap, self.next));
            let count = (tokens.end - self.next).min((bytes.len() / token_bytes) as u64);
            let (these, rest) = bytes.split_at(count as usize * token_bytes);
            self.hasher.update(these);
            (self.next, bytes) = (self.next + count, rest);
            if self.next == tokens.end {
                let hash = std::mem::take(&mut self.hasher).finalize().to_hex()[..32].into();
                digests.push(Digest { consumer: self.consumer, tokens, hash });
            }
        }
        digests
    }
}
